//! The record that a cluster's folder keeps of who was added or revoked from it.
//!
//! A farm that loses shard 0's commits loses revocations, and no backup knows of later ones. The operator's
//! folder is elsewhere, so they are taken from there. A name only moves forwards, so the order of the lines
//! does not matter, and an old line does no harm.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use kiln_protocol::backup::Enrolment;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, manifest::SavedName};

/// The file `name-changes.jsonl` in a cluster's folder. It is only ever appended to.
pub struct NameChanges {
    folder: PathBuf,
    path: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct NameChange {
    /// A folder may be used again for an unrelated cluster.
    authority: u64,
    name: SavedName,
}

impl NameChanges {
    /// The record in `folder`, which need not have one yet.
    pub fn of(folder: &Path) -> Self {
        Self { folder: folder.into(), path: folder.join("name-changes.jsonl") }
    }

    /// Durably notes where some names now stand in the cluster whose authority has this id.
    pub fn add(&self, authority: u64, names: impl IntoIterator<Item = Enrolment>) -> Result<()> {
        let change = |it: Enrolment| NameChange { authority, name: it.into() };
        self.append(&Vec::from_iter(names.into_iter().map(change)))
    }

    /// Adds all that `other` has.
    pub fn inherit(&self, other: &Self) -> Result<()> {
        self.append(&other.read()?)
    }

    /// Every line about the cluster whose authority has this id.
    pub fn under(&self, authority: u64) -> Result<Vec<Enrolment>> {
        let lines = self.read()?.into_iter().filter(|it| it.authority == authority);
        Ok(lines.map(|it| Enrolment::from(&it.name)).collect())
    }

    fn append(&self, changes: &[NameChange]) -> Result<()> {
        let line = |it| serde_json::to_string(it).expect("plain data always encodes") + "\n";
        let opened = File::options().append(true).create(true).mode(0o600).open(&self.path);
        let mut file = opened.map_err(Error::at(&self.path))?;
        let mut write = || {
            file.write_all(String::from_iter(changes.iter().map(line)).as_bytes())?;
            file.sync_all()?;
            File::open(&self.folder)?.sync_all()
        };
        write().map_err(Error::at(&self.path))
    }

    /// A damaged line may have been a revocation, so it is not skipped.
    fn read(&self) -> Result<Vec<NameChange>> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(Error::at(&self.path))?,
        };
        let lines = bytes.split(|&it| it == b'\n').zip(1..).filter(|it| !it.0.is_empty());
        let parse = |(line, number)| {
            serde_json::from_slice(line)
                .or(Err(Error::DamagedNameChange(self.path.clone(), number)))
        };
        lines.map(parse).collect()
    }
}

#[cfg(test)]
#[allow(clippy::unwrap_used)]
mod tests {
    use kiln_net::{Principal, Role};

    use super::*;
    use crate::Names;

    fn person(name: &str, generation: u32, role: Option<Role>) -> Enrolment {
        Enrolment { subject: Principal::Person(name.into()), generation, role }
    }

    #[test]
    fn a_name_goes_to_its_latest_standing_under_the_same_authority() {
        let (folder, user) = (tempfile::tempdir().unwrap(), Some(Role::User));
        let changes = NameChanges::of(folder.path());
        for it in [person("ada", 1, user), person("ada", 1, None), person("bob", 0, user)] {
            changes.add(7, [it]).unwrap();
        }
        changes.add(8, [person("ada", 2, None)]).unwrap();
        let mut names = Names::from_iter([person("ada", 0, user), person("bob", 1, None)]);
        names.extend(changes.under(7).unwrap());
        let names = Vec::from_iter(names.iter());
        assert_eq!(names, [person("ada", 1, user), person("bob", 1, None)]);
    }

    #[test]
    fn a_line_that_was_cut_short_is_named_and_not_skipped() {
        let folder = tempfile::tempdir().unwrap();
        let changes = NameChanges::of(folder.path());
        fs::write(&changes.path, "{\"auth").unwrap();
        changes.add(7, [person("ada", 1, None)]).unwrap();
        assert!(matches!(changes.read(), Err(Error::DamagedNameChange(_, 1))));
    }
}
