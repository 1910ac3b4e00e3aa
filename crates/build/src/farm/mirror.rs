//! The part of this machine's file system that steps see, at its own paths, on top of any `--image`.
//!
//! A copy of a [`Mirror`] is cheap and shares all that has not changed, so each batch keeps the one that
//! its steps saw. Each file and folder remembers where it is stored. So an upload reads only the files
//! that are new, and rewrites only the folders above them.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use kiln_client::{Client, Error};
use kiln_files::{ModeTable, ProvedStamp};
use kiln_format::times::{self, PathKey};
use kiln_objects::Piece;
use kiln_types::{Home, Item, Object, TreeEntry};
use parking_lot::Mutex;
use rustix::{
    fs::{Mode, OFlags, Stat},
    time::{ClockId, clock_gettime},
};
use serde::{Deserialize, Serialize};

use super::{
    image::{Territory, is_systems},
    paths,
    remembered::SentFile,
};

const PAGE_LEN: usize = 1024;
/// Twice the kernel's longest tick, and the tick of file systems that keep whole seconds.
const TICK_NS: i64 = 20_000_000;
const SLOW_TICK_NS: i64 = 2_000_000_000;
const LABEL: &str = "a build's files";

pub fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}

pub fn now_ns() -> i64 {
    let now = clock_gettime(ClockId::Realtime);
    nanoseconds(now.tv_sec, now.tv_nsec)
}

/// Names one state of a file. A program can set `modified_ns` back, but not `changed_ns`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub inode: (u64, u64),
    pub len_bytes: i64,
    pub mode: u32,
    pub modified_ns: i64,
    pub changed_ns: i64,
}

impl Stamp {
    pub fn of(stat: &Stat) -> Self {
        Self {
            inode: (stat.st_dev, stat.st_ino),
            len_bytes: stat.st_size,
            mode: stat.st_mode,
            modified_ns: nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64),
            changed_ns: nanoseconds(stat.st_ctime, stat.st_ctime_nsec as i64),
        }
    }

    pub fn at(place: &str) -> Option<Self> {
        rustix::fs::lstat(place).ok().as_ref().map(Self::of)
    }

    /// Waits until any further write must change it. One in the same tick of the clock would not.
    pub fn settle(self) {
        let tick_ns = if self.changed_ns % 1_000_000_000 == 0 { SLOW_TICK_NS } else { TICK_NS };
        let wait_ns = self.changed_ns + tick_ns - now_ns();
        std::thread::sleep(Duration::from_nanos(wait_ns.clamp(0, tick_ns) as u64));
    }
}

/// Where something is stored, once it is. Copies of a mirror share this.
type Stored = Arc<Mutex<Option<Object>>>;

/// What shows a later build that a file has not changed, if that could be proved when it was first read.
type Proof = Arc<OnceLock<Option<ProvedStamp>>>;

#[derive(Clone)]
pub enum Node {
    File {
        stamp: Stamp,
        stored: Stored,
        proof: Proof,
    },
    Symlink {
        stamp: Stamp,
        target: String,
    },
    /// A made file, of which steps see the length, the mode and the time, but only zeros. That is enough for
    /// a step that replaces it unread.
    Blank {
        stamp: Stamp,
        stored: Stored,
    },
    /// A file that this machine does not have.
    Text(Arc<str>),
    Folder(Arc<Folder>),
}

#[derive(Clone, Default)]
pub struct Folder {
    pub entries: BTreeMap<String, Node>,
    stored: Stored,
}

#[derive(Clone)]
pub struct Mirror(Node);

impl Default for Mirror {
    fn default() -> Self {
        Self(Node::folder())
    }
}

impl Node {
    pub fn folder() -> Self {
        Self::Folder(Arc::default())
    }

    /// `sent` has its bytes, if they are known to be stored.
    pub fn file(stamp: Stamp, sent: Option<SentFile>) -> Self {
        let proof = sent.as_ref().and_then(|it| it.proof).map(|it| OnceLock::from(Some(it)));
        let stored = Arc::new(Mutex::new(sent.map(|it| it.object)));
        Self::File { stamp, stored, proof: Arc::new(proof.unwrap_or_default()) }
    }

    /// Its entries, for a change. What was no folder becomes an empty one.
    fn entries_mut(&mut self) -> &mut BTreeMap<String, Self> {
        if !matches!(self, Self::Folder(_)) {
            *self = Self::folder();
        }
        let Self::Folder(folder) = self else { unreachable!("it has just become a folder") };
        let folder = Arc::make_mut(folder);
        folder.stored = Stored::default();
        &mut folder.entries
    }
}

fn names(place: &str) -> impl Iterator<Item = &str> {
    place.split('/').filter(|it| !it.is_empty())
}

impl Mirror {
    pub fn get(&self, place: &str) -> Option<&Node> {
        names(place).try_fold(&self.0, |node, name| match node {
            Node::Folder(folder) => folder.entries.get(name),
            _ => None,
        })
    }

    /// Puts `node` at `place`, with the folders above it, or removes what is there.
    pub fn set(&mut self, place: &str, node: Option<Node>) {
        let (folder, name) = paths::split(place);
        if name.is_empty() || node.is_none() && self.get(place).is_none() {
            return;
        }
        let entries = names(folder).fold(self.0.entries_mut(), |entries, name| {
            entries.entry(name.into()).or_insert_with(Node::folder).entries_mut()
        });
        match node {
            Some(node) => entries.insert(name.into(), node),
            None => entries.remove(name),
        };
    }

    /// Everything below the root, each folder before its entries.
    pub fn walk(&self, mut visit: impl FnMut(&str, &Node)) {
        fn walk(node: &Node, place: &str, visit: &mut impl FnMut(&str, &Node)) {
            let Node::Folder(folder) = node else { return };
            for (name, node) in &folder.entries {
                let place = paths::join(place, name);
                visit(&place, node);
                walk(node, &place, visit);
            }
        }
        walk(&self.0, "/", &mut visit);
    }

    /// The folders in the root.
    pub fn tops(&self) -> impl Iterator<Item = String> {
        let Node::Folder(root) = &self.0 else { unreachable!("the root is never replaced") };
        let folders = root.entries.iter().filter(|it| matches!(it.1, Node::Folder(_)));
        folders.map(|it| paths::join("/", it.0))
    }

    /// Stores it, on top of `image` if there is one. The project's folders hide the image's.
    pub async fn store(
        &self,
        client: &Client,
        image: Option<&Object>,
        territory: &Territory,
    ) -> Result<Object, Error> {
        match self.try_to_store(client, image, territory).await {
            Ok(root) => return Ok(root),
            // The farm may have lost something that it had, and the files are all still here.
            Err(_) => self.walk(|_, node| match node {
                Node::File { stored, .. } | Node::Blank { stored, .. } => *stored.lock() = None,
                Node::Folder(folder) => *folder.stored.lock() = None,
                Node::Symlink { .. } | Node::Text(_) => {}
            }),
        }
        self.try_to_store(client, image, territory).await
    }

    async fn try_to_store(
        &self,
        client: &Client,
        image: Option<&Object>,
        territory: &Territory,
    ) -> Result<Object, Error> {
        if let (Node::Folder(root), None) = (&self.0, image)
            && let Some(object) = root.stored.lock().clone()
        {
            return Ok(object);
        }
        let mut upload = Upload::default();
        upload.add(client, territory, "/".into(), &self.0, image.cloned()).await?;
        let store = client.store().labelled(LABEL);
        let pieces = upload.pieces.into_iter().map(Ok);
        let (root, links) = store.upload(pieces, store.patience(), |_| ()).await?;
        // A root that the cluster had already comes with no other link.
        if links.len() == upload.cells.len() {
            for (cell, link) in upload.cells.iter().zip(links) {
                let home = Home::Pack { pack: link.pack, holders: Vec::new() };
                cell.lock().get_or_insert(Object { handle: link.handle(), home });
            }
        }
        Ok(root.object)
    }

    /// Stores a table of its times and a table of its modes.
    pub async fn store_tables(&self, client: &Client) -> Result<(Object, Object), Error> {
        let (mut times, mut modes) = (Vec::new(), ModeTable::default());
        self.walk(|place, node| {
            let stamp = match node {
                Node::File { stamp, .. }
                | Node::Symlink { stamp, .. }
                | Node::Blank { stamp, .. } => Some(*stamp),
                Node::Folder(_) | Node::Text(_) => Stamp::at(place),
            };
            let Some(stamp) = stamp else { return };
            let key = names(place).fold(PathKey::root(), PathKey::child);
            times.push(times::row(key, stamp.modified_ns.into()));
            if !ModeTable::is_usual(stamp.mode) {
                modes.insert(key, stamp.mode);
            }
        });
        let store = client.store().labelled(LABEL);
        let (times, modes) = tokio::try_join!(store.put_tree(times), store.put_tree(modes.rows()))?;
        Ok((times.object, modes.object))
    }
}

#[derive(Default)]
struct Upload {
    pieces: Vec<Piece>,
    /// One for each file and folder among the pieces, in the order in which they end.
    cells: Vec<Stored>,
}

impl Upload {
    /// `below` is the image's folder at that place, if it has one.
    fn add<'a>(
        &'a mut self,
        client: &'a Client,
        territory: &'a Territory,
        place: String,
        node: &'a Node,
        below: Option<Object>,
    ) -> BoxFuture<'a, Result<(), Error>> {
        async move {
            let name = paths::split(&place).1.to_owned();
            match node {
                Node::Symlink { target, .. } => self.add_item(name, Item::Symlink(target.clone())),
                Node::Text(text) => {
                    let bytes = Box::new(io::Cursor::new(text.to_string()));
                    self.pieces.push(Piece::File { name, executable: false, bytes });
                    self.cells.push(Stored::default());
                }
                Node::File { stamp, stored, .. } | Node::Blank { stamp, stored } => {
                    let executable = stamp.mode & 0o100 != 0;
                    self.pieces.push(match (stored.lock().clone(), node) {
                        (Some(object), _) => Piece::Stored { name, executable, object },
                        (None, Node::File { proof, .. }) => {
                            let bytes = Box::new(Source::Unopened(place, *stamp, proof.clone()));
                            Piece::File { name, executable, bytes }
                        }
                        (None, _) => {
                            let bytes = Box::new(io::repeat(0).take(stamp.len_bytes as u64));
                            Piece::File { name, executable, bytes }
                        }
                    });
                    self.cells.push(stored.clone());
                }
                Node::Folder(folder) => {
                    let below = below.filter(|_| !territory.is_projects(&place));
                    // What is merged with the image is not remembered, since the image may change.
                    let cell =
                        if below.is_some() { Stored::default() } else { folder.stored.clone() };
                    let stored = cell.lock().clone();
                    if let Some(object) = stored {
                        self.add_item(name, Item::Folder(object));
                        return Ok(());
                    }
                    self.pieces.push(Piece::StartFolder { name });
                    let mut entries = BTreeMap::<String, (Option<Item>, Option<&Node>)>::new();
                    if let Some(below) = &below {
                        let listed = list(client, below).await?.into_iter();
                        entries.extend(listed.map(|it| (it.name, (Some(it.item), None))));
                    }
                    for (name, node) in &folder.entries {
                        entries.entry(name.clone()).or_default().1 = Some(node);
                    }
                    for (name, entry) in entries {
                        let (node, below) = match entry {
                            (Some(Item::Folder(tree)), Some(node)) => (node, Some(tree)),
                            (_, Some(node)) => (node, None),
                            (item, None) => {
                                self.add_item(name, item.expect("each entry has one or the other"));
                                continue;
                            }
                        };
                        self.add(client, territory, paths::join(&place, &name), node, below)
                            .await?;
                    }
                    self.pieces.push(Piece::EndFolder);
                    self.cells.push(cell);
                }
            }
            Ok(())
        }
        .boxed()
    }

    fn add_item(&mut self, name: String, item: Item) {
        let (object, executable) = match item {
            Item::Symlink(to) => return self.pieces.push(Piece::Symlink { name, to }),
            Item::File { object, executable } => (object, executable),
            Item::Folder(object) => (object, false),
        };
        self.pieces.push(Piece::Stored { name, executable, object });
        self.cells.push(Stored::default());
    }
}

/// A file that is opened only when its turn comes.
///
/// One that no longer has its stamp is cut short, since a step may have written it. No result that
/// has seen it will be accepted, and the other steps need not suffer.
enum Source {
    Unopened(String, Stamp, Proof),
    Open(File, Stamp),
    Changed,
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Self::Unopened(place, stamp, proof) = self {
            stamp.settle();
            let flags = OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
            *self = match rustix::fs::open(&**place, flags, Mode::empty()) {
                Ok(file) if Stamp::of(&rustix::fs::fstat(&file)?) == *stamp => {
                    let file = File::from(file);
                    proof.get_or_init(|| ProvedStamp::of(&file, is_systems(place)));
                    Self::Open(file, *stamp)
                }
                Err(error) if Stamp::at(place) == Some(*stamp) => {
                    return Err(io::Error::other(format!("{place}: {error}")));
                }
                _ => Self::Changed,
            };
        }
        let Self::Open(file, stamp) = self else { return Ok(0) };
        let len_bytes = file.read(buffer)?;
        // A write changes the stamp before it changes the bytes.
        if Stamp::of(&rustix::fs::fstat(file)?) == *stamp {
            return Ok(len_bytes);
        }
        *self = Self::Changed;
        Ok(0)
    }
}

/// All the entries of a stored folder.
pub async fn list(client: &Client, tree: &Object) -> Result<Vec<TreeEntry>, Error> {
    let mut entries = Vec::<TreeEntry>::new();
    loop {
        let after = entries.last().map(|it| it.name.as_str());
        let page = client.store().list(tree, after, PAGE_LEN).await?;
        let is_last = page.len() < PAGE_LEN;
        entries.extend(page);
        if is_last {
            return Ok(entries);
        }
    }
}
