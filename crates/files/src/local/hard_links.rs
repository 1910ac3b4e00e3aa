//! Adds to a scan the tables that say which of its names are one file.

use std::{collections::HashMap, io, path::PathBuf};

use kiln_format::hard_links::{TABLE, tables};

use super::{EntryKind, ScannedEntry};

/// One name of a file that has several.
#[derive(Clone, Debug)]
pub struct LinkedName {
    /// The file's device and inode.
    pub file: (u64, u64),
    /// It is relative to what was scanned.
    pub path: PathBuf,
}

impl ScannedEntry {
    /// A file whose other names are all outside the scan gets no row.
    pub fn add_hard_links(
        &mut self,
        names: &[LinkedName],
        previous: Option<&Self>,
    ) -> io::Result<()> {
        let mut files = HashMap::<_, Vec<String>>::new();
        for name in names {
            files.entry(name.file).or_default().extend(name.path.to_str().map(String::from));
        }
        let row = |(name, to): (String, String)| Self {
            name: name.into(),
            kind: EntryKind::Symlink(to.into()),
            content: None,
        };
        let made = tables(files.into_values()).into_iter().map(|(folder, table)| {
            let rows = table.into_iter().map(row).collect();
            (PathBuf::from(folder + TABLE), EntryKind::MadeFolder(rows))
        });
        self.add(made.collect(), previous)
    }
}
