//! Remembers the secrets that private files have had, since copies outlive a change of password.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Write},
    path::PathBuf,
};

/// A file whose tokens change every hour must not make the list endless.
const MAX_VALUES: usize = 1024;

/// The values of each private file, the latest last.
#[derive(Clone, Default, PartialEq)]
pub struct Former(pub BTreeMap<String, Vec<Vec<u8>>>);

fn path(build_folder: &str) -> Option<PathBuf> {
    let name = blake3::hash(build_folder.as_bytes()).to_hex();
    Some(kiln_client::state_dir()?.join("secrets").join(format!("{name}.key")))
}

impl Former {
    pub fn load(build_folder: &str) -> Self {
        let bytes = path(build_folder).and_then(|it| fs::read(it).ok()).unwrap_or_default();
        Self(postcard::from_bytes(&bytes).unwrap_or_default())
    }

    pub fn add(&mut self, place: &str, current: &[Vec<u8>]) {
        let values = self.0.entry(place.into()).or_default();
        values.retain(|it| !current.contains(it));
        values.extend_from_slice(current);
        values.drain(..values.len().saturating_sub(MAX_VALUES));
    }

    /// Only its owner may read the file.
    pub fn save(&self, build_folder: &str) -> io::Result<()> {
        let path = path(build_folder).ok_or(io::Error::other("there is no home folder"))?;
        fs::create_dir_all(path.with_file_name(""))?;
        let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
        file.write_all(&postcard::to_stdvec(&self.0).map_err(io::Error::other)?)?;
        file.as_file().sync_all()?;
        Ok(file.persist(path).map(drop)?)
    }
}
