//! The first stage of an upload: reads files in order, and cuts them into batches of chunks.

use std::{
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use kiln_format::Boundaries;
use kiln_types::Object;
use tokio::sync::mpsc;

use super::block::Block;
use crate::{StoreError, error::Result, read::inline_bytes};

const BATCH_STEPS: usize = 8192;

/// Up to three times this many files are open at once.
const FILES_AHEAD: usize = 48;

/// One step of a walk over what is to be stored. The first piece is the root, whose name is
/// ignored. A folder's contents follow it, in byte order of name.
#[allow(missing_docs)]
pub enum Piece {
    File {
        name: String,
        executable: bool,
        bytes: Box<dyn Read + Send>,
    },
    Symlink {
        name: String,
        to: String,
    },
    StartFolder {
        name: String,
    },
    EndFolder,
    /// A file or a folder that the cluster has already.
    Stored {
        name: String,
        executable: bool,
        object: Object,
    },
}

/// Like a [`Piece`], with files cut up. `C` is a chunk, before or after it is hashed.
pub(super) enum Step<C> {
    Chunk(C),
    Mark(Mark),
}

impl<C> Step<C> {
    pub fn map<D>(self, change: impl FnOnce(C) -> D) -> Step<D> {
        match self {
            Self::Chunk(chunk) => Step::Chunk(change(chunk)),
            Self::Mark(mark) => Step::Mark(mark),
        }
    }
}

pub(super) enum Mark {
    Stored { name: String, executable: bool, object: Object },
    EndFile { name: String, executable: bool },
    Symlink { name: String, to: String },
    StartFolder { name: String },
    EndFolder,
}

pub(super) type Batch<C> = Vec<Step<C>>;

/// Cuts `pieces` on a thread of its own, which stops when the receiver is dropped.
pub(super) fn cut(
    pieces: impl Iterator<Item = io::Result<Piece>> + Send + 'static,
) -> mpsc::Receiver<Result<Batch<Bytes>>> {
    let (batches, receiver) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let block = Block::default();
        let mut cutter = Cutter { batches, steps: Vec::new(), block };
        let outcome = pieces.into_iter().try_for_each(|piece| cutter.add(piece?));
        if let Err(error) = outcome.and_then(|()| cutter.send()) {
            _ = cutter.batches.blocking_send(Err(StoreError::Local(error.to_string())));
        }
    });
    receiver
}

struct Cutter {
    batches: mpsc::Sender<Result<Batch<Bytes>>>,
    /// The next batch. Its chunks lie in `block`.
    steps: Batch<Range<usize>>,
    block: Block,
}

impl Cutter {
    fn add(&mut self, piece: Piece) -> io::Result<()> {
        let mark = match piece {
            Piece::File { name, executable, bytes } => {
                self.add_file(bytes).map_err(|error| in_path(Path::new(&name), error))?;
                Mark::EndFile { name, executable }
            }
            Piece::Symlink { name, to } => Mark::Symlink { name, to },
            Piece::StartFolder { name } => Mark::StartFolder { name },
            Piece::EndFolder => Mark::EndFolder,
            Piece::Stored { name, executable, object } => match inline_bytes(&object) {
                Some(bytes) => {
                    self.add_file(&bytes[..]).map(|()| Mark::EndFile { name, executable })?
                }
                None => Mark::Stored { name, executable, object },
            },
        };
        self.steps.push(Step::Mark(mark));
        if self.steps.len() >= BATCH_STEPS { self.send() } else { Ok(()) }
    }

    fn add_file(&mut self, mut bytes: impl Read) -> io::Result<()> {
        let (mut boundaries, mut is_ended) = (Boundaries::default(), false);
        while !is_ended {
            if self.block.is_full() {
                self.send()?;
            }
            is_ended = self.block.read_from(&mut bytes)? == 0;
            while let Some(len_bytes) = boundaries.next_len_bytes(self.block.uncut(), is_ended) {
                self.steps.push(Step::Chunk(self.block.cut(len_bytes)));
            }
        }
        Ok(())
    }

    fn send(&mut self) -> io::Result<()> {
        let bytes = self.block.take_cut();
        let batch = self.steps.drain(..).map(|step| step.map(|range| bytes.slice(range))).collect();
        self.batches.blocking_send(Ok(batch)).or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}

/// Like [`walk`], on a thread of its own, so that opening files does not hold up reading them.
pub(super) fn walk_ahead(root: PathBuf) -> impl Iterator<Item = io::Result<Piece>> {
    let (groups, mut receiver) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let mut pieces = walk(root).peekable();
        while pieces.peek().is_some()
            && groups.blocking_send(Vec::from_iter(pieces.by_ref().take(FILES_AHEAD))).is_ok()
        {
        }
    });
    std::iter::from_fn(move || receiver.blocking_recv()).flatten()
}

/// Walks a file or a folder. Only `root` itself is followed if it is a symlink.
fn walk(root: PathBuf) -> impl Iterator<Item = io::Result<Piece>> {
    // `None` ends a folder.
    let mut stack = vec![Some(root)];
    let mut is_root = true;
    std::iter::from_fn(move || {
        let Some(path) = stack.pop()? else { return Some(Ok(Piece::EndFolder)) };
        Some(
            visit(&path, std::mem::take(&mut is_root), &mut stack).map_err(|it| in_path(&path, it)),
        )
    })
}

fn visit(path: &Path, is_root: bool, stack: &mut Vec<Option<PathBuf>>) -> io::Result<Piece> {
    let text =
        |text: Option<&str>| text.map(String::from).ok_or(io::Error::other("not UTF-8; rename it"));
    let (metadata, name) = match is_root {
        true => (fs::metadata(path)?, path.display().to_string()),
        false => (fs::symlink_metadata(path)?, text(path.file_name().and_then(|it| it.to_str()))?),
    };
    if metadata.is_dir() {
        let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        stack.push(None);
        stack.extend(names.into_iter().rev().map(|name| Some(path.join(name))));
        Ok(Piece::StartFolder { name })
    } else if metadata.is_symlink() {
        Ok(Piece::Symlink { name, to: text(fs::read_link(path)?.to_str())? })
    } else if metadata.is_file() || is_root {
        let executable = metadata.permissions().mode() & 0o100 != 0;
        Ok(Piece::File { name, executable, bytes: Box::new(File::open(path)?) })
    } else {
        Err(io::Error::other("not a file, a folder or a symlink; remove it"))
    }
}

fn in_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
