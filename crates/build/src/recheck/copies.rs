//! Saves a file that the user may have edited, before a recheck replaces it.

use std::{fs, os::unix::fs::DirBuilderExt, path::PathBuf};

use crate::{
    Event,
    build::Build,
    disk::State,
    error::{At, Error, Result},
    paths,
};

impl Build<'_> {
    /// Returns the copy's path, if there is a file at `place`.
    pub(super) fn save_copy(&self, place: &str) -> Result<Option<PathBuf>> {
        let State::File { handle, .. } = self.disk.state(place) else { return Ok(None) };
        let no_home =
            || Error::Refused(format!("there is no home folder in which to save {place}"));
        let top = self.options.edits_folder.as_ref().ok_or_else(no_home)?;
        let folder = top.join(&blake3::Hash::from(handle.hash).to_hex()[..16]);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).at(&folder)?;
        let (copy, partial) = (
            folder.join(paths::split(place).1),
            tempfile::NamedTempFile::new_in(&folder).at(&folder)?,
        );
        fs::copy(place, &partial).and_then(|_| partial.as_file().sync_all()).at(&copy)?;
        partial.persist(&copy).at(&copy)?;
        Ok(Some(copy))
    }

    pub(super) fn save_edited_output(&self, place: &str) -> Result<()> {
        if let Some(copy) = self.save_copy(place)? {
            (self.tell)(Event::Warning(format!(
                "{place} was changed after its step ran, and is made again; the old file is now {}",
                copy.display()
            )));
        }
        Ok(())
    }
}
