//! Generates a workload's source trees, a file at a time.

use std::{
    collections::HashMap,
    io::{self, Cursor, Read},
    sync::Arc,
};

use kiln_store::Piece;
use serde::Deserialize;

/// A file's length after its includes, the seed of those bytes, and the names that it includes.
#[derive(Deserialize)]
pub struct SourceFile(u64, u64, Vec<String>);

/// Files by path. One that is `None` has been deleted.
type Files = HashMap<Arc<str>, Option<Arc<SourceFile>>>;

/// How to make one tree.
pub struct Sources {
    /// In the order of a walk: by each part of the path in turn.
    files: Vec<(Arc<str>, Arc<SourceFile>)>,
    is_original: bool,
}

impl Sources {
    /// The tree that is `original` with each of `changes` made in turn.
    pub fn new<'a>(original: &Files, changes: impl Iterator<Item = &'a Files>) -> Self {
        let (mut files, mut is_original) = (original.clone(), true);
        for changed in changes {
            files.extend(changed.clone());
            is_original = false;
        }
        let mut files: Vec<_> =
            files.into_iter().filter_map(|(path, file)| Some((path, file?))).collect();
        files.sort_unstable_by(|(a, _), (b, _)| a.split('/').cmp(b.split('/')));
        Self { files, is_original }
    }

    pub fn is_original(&self) -> bool {
        self.is_original
    }

    /// The steps of a walk over the tree.
    pub fn pieces(&self) -> impl Iterator<Item = io::Result<Piece>> + Send + use<> {
        let (mut open_folders, mut files) = (Vec::new(), self.files.clone().into_iter());
        let mut is_ended = false;
        let steps = std::iter::from_fn(move || match files.next() {
            Some((path, file)) => Some(step_to(&mut open_folders, &path, &file)),
            None if std::mem::replace(&mut is_ended, true) => None,
            None => Some((0..=open_folders.len()).map(|_| Piece::EndFolder).collect()),
        });
        [Piece::StartFolder { name: String::new() }].into_iter().chain(steps.flatten()).map(Ok)
    }
}

/// Leaves and enters folders until the file's own is open, and then gives the file.
fn step_to(open_folders: &mut Vec<String>, path: &str, file: &SourceFile) -> Vec<Piece> {
    let mut folders: Vec<_> = path.split('/').map(String::from).collect();
    let name = folders.pop().unwrap_or_default();
    let shared = open_folders.iter().zip(&folders).take_while(|(open, next)| open == next).count();
    let mut pieces: Vec<_> = (shared..open_folders.len()).map(|_| Piece::EndFolder).collect();
    pieces.extend(folders[shared..].iter().map(|name| Piece::StartFolder { name: name.clone() }));
    pieces.push(Piece::File { name, executable: false, bytes: Box::new(file.bytes()) });
    *open_folders = folders;
    pieces
}

impl SourceFile {
    fn bytes(&self) -> impl Read + Send + use<> {
        let Self(len_bytes, seed, includes) = self;
        let head: String = includes.iter().flat_map(|name| [name, "\n"]).chain(["\n"]).collect();
        let body = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        Cursor::new(head).chain(body.take(*len_bytes))
    }
}
