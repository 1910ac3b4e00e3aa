//! Saves the files that a recheck replaces.

use std::{
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use crate::{
    Event,
    build::Build,
    disk::State,
    error::{At, Error, Result},
    paths,
};

impl Build<'_> {
    /// Returns the copy's path, if there is a file at `place`.
    pub(super) fn save_file(&self, place: &str) -> Result<Option<PathBuf>> {
        let State::File { handle, .. } = self.disk.state(place) else { return Ok(None) };
        let no_home = || Error::Refused("there is no home folder in which to save edits".into());
        let folder = self.options.edits_folder.as_ref().ok_or_else(no_home)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder).at(folder)?;
        let (name, file) = (paths::split(place).1.as_ref(), fs::File::open(place).at(place)?);
        kiln_files::save_edit(folder, name, handle, file).at(place).map(Some)
    }

    pub(super) fn tell_of_remake(&self, place: &str, copy: &Path) {
        (self.tell)(Event::Warning(format!(
            "{place} was changed after its step ran, and is made again; the old file is now {}",
            copy.display()
        )));
    }
}
