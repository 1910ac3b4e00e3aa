//! Blobs and trees that a Python program holds outside a task. `sdk/python/kiln/_program.py` is the other end.
//!
//! They are read by the code of `kiln put`, and written by that of `kiln get`. Each is described by a
//! walk over it, and the bytes that no cluster has are in a *spool*, which is a file with no name.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{Client, Error};
use kiln_files::{LocalPath, stage_pieces};
use kiln_format::{BlobHasher, Link, Packer, TreeBuilder};
use kiln_store::Piece;
use kiln_types::{Handle, Item, Object, PackId};
use serde::{Deserialize, Serialize};

use crate::{Context, jobs::outputs::download_guard, objects::fetch};

const COPY_BYTES: usize = 1 << 20;
const LOOKUPS_AT_ONCE: usize = 32;
/// A handle does not depend on where its records are.
const NO_PACK: PackId = PackId([0; 16]);

/// One step of a walk, as a [`Piece`] is. Only a snapshot's rows have the handles of files and folders.
#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Row {
    File { name: String, executable: bool, offset: u64, size: u64, handle: Option<String> },
    Symlink { name: String, to: String },
    Start { name: String },
    End { handle: Option<String> },
    Stored { name: String, executable: bool, handle: String, source: InTree },
}

/// A stored object. One that is inside a tree can be found only by its `path` from that tree's `root`.
#[derive(Serialize, Deserialize)]
pub struct InTree {
    root: String,
    path: String,
}

/// A blob or a tree, whose parts may be in a cluster or in the spool.
#[derive(Deserialize)]
pub struct Description {
    spool: PathBuf,
    rows: Vec<Row>,
}

impl InTree {
    pub async fn object(&self, client: &Client) -> Result<Object> {
        let (root, path) = (client.resolve(self.root.parse()?).await?, &self.path);
        if path.is_empty() {
            return Ok(root);
        }
        let found = client.store().lookup(&root, path).await.map_err(Error::from)?;
        match found.map(|entry| entry.item) {
            Some(Item::File { object, .. } | Item::Folder(object)) => Some(object),
            _ => None,
        }
        .with_context(|| format!("{} has nothing at {path}", root.handle))
    }
}

impl Description {
    /// The handle that it has once it is stored.
    pub fn handle(&self) -> Result<Handle> {
        let pieces = self.pieces(self.stored().map(|(it, _)| Ok(it.parse::<Handle>()?.into())))?;
        Ok(walk(&mut pieces.into_iter().map(Ok), io::sink())?.0)
    }

    pub async fn store(&self, client: &Client) -> Result<Object> {
        if let [Row::Stored { source, .. }] = &self.rows[..] {
            return source.object(client).await;
        }
        let pieces = self.located_pieces(client).await?.into_iter().map(Ok);
        let store = client.store().labelled("an argument from Python");
        Ok(store.put_items(pieces, |_| ()).await.map_err(Error::from)?.object)
    }

    /// Writes it as `kiln get` does. That needs a cluster only if a part of it is stored.
    pub async fn write(&self, context: &Context, path: &Path) -> Result<()> {
        let client = match self.stored().next() {
            Some(_) => Some(context.connect().await?),
            None => None,
        };
        let pieces = match &client {
            Some(client) => self.located_pieces(client).await?,
            None => self.pieces(std::iter::empty())?,
        };
        let store = client.as_ref().map(Client::store);
        fetch(stage_pieces(store, self.handle()?, pieces, path, download_guard()))
            .await
            .map(std::mem::forget)
    }

    fn stored(&self) -> impl Iterator<Item = (&String, &InTree)> {
        self.rows.iter().filter_map(|row| match row {
            Row::Stored { handle, source, .. } => Some((handle, source)),
            _ => None,
        })
    }

    async fn located_pieces(&self, client: &Client) -> Result<Vec<Piece>> {
        let lookups = Vec::from_iter(self.stored().map(|(_, source)| source.object(client)));
        let found: Vec<_> = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        self.pieces(found.into_iter().map(Ok))
    }

    /// `stored` has the object of each [`Row::Stored`].
    fn pieces(&self, mut stored: impl Iterator<Item = Result<Object>>) -> Result<Vec<Piece>> {
        let spool = Arc::new(File::open(&self.spool)?);
        let piece = |row: &Row| {
            Ok(match *row {
                Row::File { ref name, executable, offset, size, .. } => {
                    let bytes = Box::new(Spooled { spool: spool.clone(), offset }.take(size));
                    Piece::File { name: name.clone(), executable, bytes }
                }
                Row::Symlink { ref name, ref to } => {
                    Piece::Symlink { name: name.clone(), to: to.clone() }
                }
                Row::Start { ref name } => Piece::StartFolder { name: name.clone() },
                Row::End { .. } => Piece::EndFolder,
                Row::Stored { ref name, executable, .. } => {
                    let object = stored.next().context("a stored object needs a cluster")??;
                    Piece::Stored { name: name.clone(), executable, object }
                }
            })
        };
        self.rows.iter().map(piece).collect()
    }
}

/// Copies the bytes that a put of `local` would store into `spool`, and describes them.
pub fn snapshot(local: LocalPath, spool: &Path) -> Result<Vec<Row>> {
    Ok(local.read(|pieces| walk(pieces, File::create(spool)?))?.1)
}

/// Computes each handle, and copies each file to `spool`. The rows leave out stored pieces.
fn walk(
    pieces: &mut dyn Iterator<Item = io::Result<Piece>>,
    mut spool: impl Write,
) -> io::Result<(Handle, Vec<Row>)> {
    let (mut packer, mut open) = (Packer::new(NO_PACK, 1), Vec::<(String, TreeBuilder)>::new());
    let (mut rows, mut offset, mut buffer) = (Vec::new(), 0, vec![0; COPY_BYTES]);
    let unbalanced = || io::Error::other("the description is not of one file or folder");
    loop {
        let (name, executable, handle) = match pieces.next().ok_or_else(unbalanced)?? {
            Piece::StartFolder { name } => {
                rows.push(Row::Start { name: name.clone() });
                open.push((name, TreeBuilder::default()));
                continue;
            }
            Piece::Symlink { name, to } => {
                rows.push(Row::Symlink { name: name.clone(), to: to.clone() });
                let (_, folder) = open.last_mut().ok_or_else(unbalanced)?;
                folder.push_symlink(&mut packer, name, to).map_err(io::Error::other)?;
                continue;
            }
            Piece::EndFolder => {
                let (name, folder) = open.pop().ok_or_else(unbalanced)?;
                let handle = folder.finish(&mut packer).map_err(io::Error::other)?.handle();
                rows.push(Row::End { handle: Some(handle.to_string()) });
                (name, false, handle)
            }
            Piece::File { name, executable, bytes } => {
                let handle = copy(bytes, &mut spool, &mut buffer)?;
                let (size, text) = (handle.len_bytes, Some(handle.to_string()));
                rows.push(Row::File { name: name.clone(), executable, offset, size, handle: text });
                offset += size;
                (name, executable, handle)
            }
            Piece::Stored { name, executable, object } => (name, executable, object.handle),
        };
        let Some((_, folder)) = open.last_mut() else { return Ok((handle, rows)) };
        let root = Link::root(handle, NO_PACK);
        folder.push(&mut packer, name, root, executable).map_err(io::Error::other)?;
    }
}

fn copy(mut bytes: impl Read, spool: &mut impl Write, buffer: &mut [u8]) -> io::Result<Handle> {
    let mut hasher = BlobHasher::default();
    while let len_bytes @ 1.. = bytes.read(buffer)? {
        spool.write_all(&buffer[..len_bytes])?;
        hasher.update(&buffer[..len_bytes]).map_err(io::Error::other)?;
    }
    hasher.finish().map_err(io::Error::other)
}

/// Reads a spool from some place, with no position that other readers share.
struct Spooled {
    spool: Arc<File>,
    offset: u64,
}

impl Read for Spooled {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len_bytes = self.spool.read_at(buffer, self.offset)?;
        self.offset += len_bytes as u64;
        Ok(len_bytes)
    }
}
