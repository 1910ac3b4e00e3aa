//! The first stage of an upload: reads files in order, and cuts them into batches of chunks.

use std::{
    io::{self, Read},
    ops::Range,
};

use bytes::Bytes;
use kiln_format::Boundaries;
use kiln_types::Object;
use tokio::sync::mpsc;

use super::read_buffer::ReadBuffer;
use crate::{StoreError, error::Result, read::inline_bytes};

const BATCH_STEPS: usize = 8192;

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
pub(super) enum UploadStep<C> {
    Chunk(C),
    /// A step that starts or ends an entry of a folder.
    Boundary(Boundary),
}

impl<C> UploadStep<C> {
    pub fn map<D>(self, change: impl FnOnce(C) -> D) -> UploadStep<D> {
        match self {
            Self::Chunk(chunk) => UploadStep::Chunk(change(chunk)),
            Self::Boundary(boundary) => UploadStep::Boundary(boundary),
        }
    }
}

pub(super) enum Boundary {
    Stored { name: String, executable: bool, object: Object },
    EndFile { name: String, executable: bool },
    Symlink { name: String, to: String },
    StartFolder { name: String },
    EndFolder,
}

pub(super) type UploadBatch<C> = Vec<UploadStep<C>>;

/// Cuts `pieces` on a thread of its own, which stops when the receiver is dropped.
pub(super) fn cut(
    pieces: impl Iterator<Item = io::Result<Piece>> + Send + 'static,
) -> mpsc::Receiver<Result<UploadBatch<Bytes>>> {
    let (batches, receiver) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let buffer = ReadBuffer::default();
        let mut cutter = Cutter { batches, steps: Vec::new(), buffer };
        let outcome = pieces.into_iter().try_for_each(|piece| cutter.add(piece?));
        if let Err(error) = outcome.and_then(|()| cutter.send()) {
            _ = cutter.batches.blocking_send(Err(StoreError::Local(error.to_string())));
        }
    });
    receiver
}

struct Cutter {
    batches: mpsc::Sender<Result<UploadBatch<Bytes>>>,
    /// The next batch. Its chunks lie in `buffer`.
    steps: UploadBatch<Range<usize>>,
    buffer: ReadBuffer,
}

impl Cutter {
    fn add(&mut self, piece: Piece) -> io::Result<()> {
        let boundary = match piece {
            Piece::File { name, executable, bytes } => {
                let named = |it: io::Error| io::Error::new(it.kind(), format!("{name}: {it}"));
                self.add_file(bytes).map_err(named)?;
                Boundary::EndFile { name, executable }
            }
            Piece::Symlink { name, to } => Boundary::Symlink { name, to },
            Piece::StartFolder { name } => Boundary::StartFolder { name },
            Piece::EndFolder => Boundary::EndFolder,
            Piece::Stored { name, executable, object } => match inline_bytes(&object) {
                Some(bytes) => {
                    self.add_file(&bytes[..]).map(|()| Boundary::EndFile { name, executable })?
                }
                None => Boundary::Stored { name, executable, object },
            },
        };
        self.steps.push(UploadStep::Boundary(boundary));
        if self.steps.len() >= BATCH_STEPS { self.send() } else { Ok(()) }
    }

    fn add_file(&mut self, mut bytes: impl Read) -> io::Result<()> {
        let (mut boundaries, mut is_ended) = (Boundaries::default(), false);
        while !is_ended {
            if self.buffer.is_full() {
                self.send()?;
            }
            is_ended = self.buffer.read_from(&mut bytes)? == 0;
            while let Some(len_bytes) = boundaries.next_len_bytes(self.buffer.uncut(), is_ended) {
                self.steps.push(UploadStep::Chunk(self.buffer.cut(len_bytes)));
            }
        }
        Ok(())
    }

    fn send(&mut self) -> io::Result<()> {
        let bytes = self.buffer.take_cut();
        let batch = self.steps.drain(..).map(|step| step.map(|range| bytes.slice(range))).collect();
        self.batches.blocking_send(Ok(batch)).or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}
