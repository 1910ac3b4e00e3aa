//! Lists the names that a command looked up, listed or removed, by the paths that they first had.

use super::{FileSystem, FileType, FsNodeId, Pages, ROOT};
use crate::{Halt, WasiHost};

impl FileSystem {
    pub(crate) fn begin_observing(&mut self) {
        self.observed = Some(Default::default());
    }

    pub(super) fn letter_for(&self, found: Option<FsNodeId>) -> char {
        match found.map(|it| self[it].kind()) {
            Some(FileType::File) => 'f',
            Some(FileType::Folder) => 'd',
            Some(FileType::Symlink) => 's',
            None => 'm',
        }
    }

    /// Adds a row for a folder or a `name` in it, unless the guest made that folder.
    pub(super) fn observe(
        &mut self,
        host: &mut impl WasiHost,
        letter: char,
        folder: FsNodeId,
        name: Option<&str>,
    ) -> Result<(), Halt> {
        if self.observed.is_none() || folder != ROOT && self[folder].origin.is_none() {
            return Ok(());
        }
        let folder = self.first_path(folder, None);
        let path = Vec::from_iter(folder.as_deref().into_iter().chain(name)).join("/");
        if self.observed.as_mut().is_some_and(|it| it.insert(format!("{letter}{path}\0"))) {
            self.account.charge(host, 2 * (size_of::<String>() + path.len()) as u64)?;
        }
        Ok(())
    }

    pub(crate) fn observed(&self) -> Pages {
        let mut list = Pages::default();
        for row in self.observed.iter().flatten() {
            list.write(list.len(), row.as_bytes());
        }
        list
    }
}
