//! Gathers the permissions of local files, for the table that [`kiln_format::modes`] describes.

use std::collections::BTreeMap;

use kiln_format::{
    modes::{PERMISSIONS, UMASK, row, usual},
    times::PathKey,
};
use kiln_types::TreeEntry;
use rustix::fs::FileType;

use crate::linux::umask;

/// The modes that a command is to see. Its methods take a whole `st_mode`.
#[derive(Default)]
pub struct ModeTable(BTreeMap<PathKey, u32>);

impl ModeTable {
    /// What a file that is made here gets, unless its maker chooses. A folder counts as executable.
    pub fn usual(is_executable: bool) -> u32 {
        usual(umask(), is_executable)
    }

    /// Whether this is [`Self::usual`] for its kind.
    pub fn is_usual(mode: u32) -> bool {
        Self::default().shown(PathKey::root(), mode) == mode & PERMISSIONS
    }

    /// Notes a mode. There is no need to if it is the usual one, and its executable bit is in a tree.
    pub fn insert(&mut self, path: PathKey, mode: u32) {
        self.0.insert(path, mode & PERMISSIONS);
    }

    /// The permissions that a command sees at `path`, if what is there has `mode` by now.
    pub fn shown(&self, path: PathKey, mode: u32) -> u32 {
        match (FileType::from_raw_mode(mode), self.0.get(&path)) {
            (FileType::RegularFile | FileType::Directory, Some(&noted)) => noted,
            (FileType::RegularFile, None) => Self::usual(mode & 0o100 != 0),
            (FileType::Directory, None) => Self::usual(true),
            _ => mode & PERMISSIONS,
        }
    }

    /// The entries of its tree, in order.
    pub fn rows(&self) -> Vec<TreeEntry> {
        let rows = self.0.iter().map(|(path, &mode)| row(path.name(), mode));
        rows.chain([row(UMASK.into(), umask())]).collect()
    }
}
