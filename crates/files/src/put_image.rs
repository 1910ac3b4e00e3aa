//! Stores a root file system as an image, with the settings that `kiln_format::image` describes.
//!
//! They are added to the scan as entries that are on no disk. So the index knows them too, and an
//! image that has not changed costs what any other such folder does.

use std::{
    io,
    path::{Path, PathBuf},
};

use kiln_format::{image, times::PathKey};
use kiln_objects::{Progress, Stored};

use crate::{
    LocalFiles, LocalPath, Result,
    local::{Detail, EntryKind, ScannedEntry},
    put_times::modified_ns,
};

/// The endings of files whose times say whether something that was compiled from them, and installed
/// beside them, is fresh: in Python, Emacs, Guile, Racket, GNAT and GHC. A compiler sees only those,
/// since a time that differs between two machines keeps them from sharing results.
const DATED_ENDINGS: [&str; 12] = [
    ".py",
    ".el",
    ".el.gz",
    ".elc",
    ".scm",
    ".go",
    ".rkt",
    ".zo",
    ".ads",
    ".adb",
    ".ali",
    "package.cache",
];

/// What an image has besides the files of its folder.
#[derive(Default)]
pub struct ImageAdditions {
    /// The variables that its commands start with, each as `NAME=VALUE`.
    pub env: Vec<String>,
    /// Files to add, by their paths from the root, with their bytes.
    pub files: Vec<(PathBuf, Vec<u8>)>,
}

impl LocalFiles {
    /// Stores the folder `root` as an image. Whatever it has already is kept, as is the table of
    /// times of an image that was downloaded.
    pub async fn put_image(
        &self,
        root: LocalPath,
        ImageAdditions { env, mut files }: ImageAdditions,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        let (path, settings) = (root.path.clone(), Path::new(image::FOLDER));
        if !env.is_empty() {
            let text = String::from_iter(env.iter().flat_map(|it| [it, "\0"]));
            files.push((settings.join(image::ENV), text.into()));
        }
        let amend = move |root: &mut ScannedEntry, previous: Option<&ScannedEntry>| {
            if !matches!(root.kind, EntryKind::Folder { .. }) {
                return Err(io::Error::other(
                    "an image is a folder or a tree's handle; `kiln image import` makes one of an archive",
                ));
            }
            let tables =
                [image::TIMES, image::REAL_TIMES].into_iter().zip(rows_of_times(root, &path)?);
            let times = tables
                .filter(|(_, rows)| !rows.is_empty())
                .map(|(name, rows)| (settings.join(name), EntryKind::MadeFolder(rows)));
            let files = files
                .iter()
                .map(|(path, bytes)| (path.clone(), EntryKind::MadeFile(bytes.clone())));
            root.add(times.chain(files).collect(), previous)
        };
        Ok(self.put_amended(root, Detail::Everything, amend, progress).await?.0)
    }
}

/// Those of the files that have [`DATED_ENDINGS`], and those of everything below the root.
fn rows_of_times(root: &ScannedEntry, path: &Path) -> io::Result<[Vec<ScannedEntry>; 2]> {
    let (mut dated, mut all) = (Vec::new(), Vec::new());
    let mut unvisited = vec![(PathKey::root(), path.to_owned(), root)];
    while let Some((key, path, folder)) = unvisited.pop() {
        for entry in folder.children() {
            let name = entry.name.to_string_lossy();
            let (key, path) = (key.child(&name), path.join(&entry.name));
            let row = modified_ns(&path)?.map(|time_ns| row(key, time_ns));
            match entry.kind {
                EntryKind::Folder { .. } => unvisited.push((key, path, entry)),
                EntryKind::File { .. } if DATED_ENDINGS.iter().any(|it| name.ends_with(it)) => {
                    dated.extend(row.clone());
                }
                _ => {}
            }
            all.extend(row);
        }
    }
    Ok([dated, all].map(|mut rows| {
        rows.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        rows.dedup_by(|a, b| a.name == b.name);
        rows
    }))
}

/// As [`kiln_format::times::row`].
fn row(path: PathKey, time_ns: i128) -> ScannedEntry {
    let kind = EntryKind::Symlink(time_ns.to_string().into());
    ScannedEntry { name: path.name().into(), kind, content: None }
}
