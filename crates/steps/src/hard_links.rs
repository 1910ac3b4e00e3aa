//! Keeps the tables of hard links in views true.
//!
//! A table is a folder of symlinks, as `kiln_format::hard_links` describes, so one step's rows are laid
//! over another's like any files. A command that changes a linked file leaves all of its names, with
//! new rows. So it is enough to remove the old rows of each file that a command leaves.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::Item;

/// The name of a folder's table of hard links. `kiln-format` is too large for the driver to use.
pub const HARD_LINKS: &str = ".kiln-hard-links";

/// The rows of all the tables that have been seen, by the paths of their files.
#[derive(Default)]
pub(crate) struct LinkRows {
    rows: HashMap<String, BTreeSet<String>>,
    /// The folders whose sent tables have been added.
    pub(crate) known_folders: HashSet<String>,
}

impl LinkRows {
    /// `folder` is empty, or ends with a `/`.
    pub(crate) fn add(&mut self, folder: &str, table: &[(String, Item)]) {
        for (name, item) in table {
            if let (Some(key), Item::Symlink(path)) = (name.strip_suffix(".path"), item) {
                let rows = self.rows.entry(format!("{folder}{path}")).or_default();
                rows.insert(format!("{folder}{HARD_LINKS}/{key}"));
            }
        }
    }

    pub(crate) fn of(&self, file: &str) -> impl Iterator<Item = &String> {
        self.rows.get(file).into_iter().flatten()
    }
}
