//! A view is one command's inputs, as a read-only folder of the one FUSE file system.
//!
//! Its folders and symlinks are nodes that no other view has. So the kernel's caches start empty,
//! and each first lookup, miss and listing arrives here and is recorded. Its files are nodes that
//! views share, so that their pages are cached once. Reads of those pages never arrive, so finding
//! a file counts as reading all of it.
//!
//! `layout` places the mounts, this file looks things up in them, and `found` keeps the answers.
//! `server` takes the kernel's requests, in the format of `wire`, and `files` counts shared nodes.
//! `proc` is the command's `/proc`, which is no input, and `chance` is a compile's random devices.

mod chance;
mod files;
mod found;
mod hard_links;
mod layout;
mod left_times;
mod modes;
mod observed;
mod proc;
mod reached;
mod server;
mod time_zone;
mod wire;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use kiln_command::MACHINE_MARKER;
use kiln_format::{
    hard_links::TABLE,
    times::{LIST_TIMES, PathKey, time_in_row},
};
use kiln_observation::{ObjectId, PAGE_LEN, Recorder};
use kiln_types::{Item, Object};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustix::fs::FileType;
use tokio::{runtime::Handle, sync::Semaphore};
use tokio_util::sync::CancellationToken;

pub use self::reached::{Reached, ReachedFile};
use self::{
    chance::Chance,
    found::{Body, Folder, Node},
    hard_links::PlacedTable,
    layout::{Content, Layout, Terms},
    proc::Proc,
    time_zone::TimeZone,
    wire::{Attributes, Listed},
};
pub(crate) use self::{
    found::{Found, Index},
    left_times::Dated,
    proc::{OWN_LINKS, PROCESSES},
    server::{OpenView, Server},
};
use crate::{Command, Error, Source, SourceError};

/// The names in a view's top folder.
pub(crate) const ROOT: &str = "root";
pub(crate) const PROC: &str = "proc";
pub(crate) const STDIN: &str = "stdin";
/// Process 1 looks this up once it has opened a withheld input. Later requests for that are the command's.
pub(crate) const STDIN_IS_OPEN: &str = "stdin-is-open";

/// A node id has this many bits for its index in its view, and the view's number above those.
const INDEX_BITS: u32 = 24;
/// Stands for the path of a view's top folder, which no command sees.
const TOP: PathKey = PathKey(0);
/// This bounds the memory that one command's reads take in its owner.
const READS_AT_ONCE: usize = 64;

/// Why a view has stopped answering. From then on its command gets errors that it must not act on.
pub(crate) enum Halt {
    Source(SourceError),
    Machine(io::Error),
    /// What the owner keeps for the command is over the command's limit.
    Memory,
    Misuse(String),
    /// The command has asked something of a standard input that is a withheld file.
    WantedStdin,
    /// The command is being killed, or has ended.
    Ended,
}

pub(crate) struct View {
    source: Arc<dyn Source>,
    runtime: Handle,
    limit_bytes: u64,
    pub(crate) proc: Proc,
    pub(crate) chance: Chance,
    pub(crate) lists_observed: bool,
    pub(crate) lists_unread: bool,
    /// The table of the files that have names in several mounts.
    between_mounts: Option<PlacedTable>,
    /// The table of modes.
    modes: Option<ObjectId>,
    /// This is `None` once the command has ended.
    found: Mutex<Option<Found>>,
    halt: Mutex<Option<Halt>>,
    halted: CancellationToken,
    reads: Semaphore,
    has_read: AtomicBool,
}

impl View {
    pub(crate) fn new(
        command: &Command,
        processor: &str,
        recorder: Recorder,
        source: Arc<dyn Source>,
    ) -> Result<Self, Error> {
        let mut layout = Layout::of(command, &recorder)?;
        let between_mounts =
            layout.take_table(TABLE).map(|rows| PlacedTable { rows, prefix_bytes: 0 });
        let modes = layout.take_table(kiln_format::modes::TABLE);
        let top = Folder {
            tree: None,
            layout: Some(Arc::new(layout)),
            terms: Terms::default(),
            is_scratch: false,
            parent_path: TOP,
            prefix: "".into(),
            tables: Vec::new(),
        };
        let mut found = Found::new(recorder, Node::folder(TOP, top), TimeZone::of(command));
        found.lists_times_apart = command.lists_times;
        if command.lists_times
            || command.lists_observed && command.env.iter().any(|it| it.0 == LIST_TIMES)
        {
            found.list_times();
        }
        Ok(Self {
            source,
            runtime: Handle::current(),
            limit_bytes: command.limits.memory_bytes,
            proc: Proc::new(processor, command.limits),
            chance: Chance::default(),
            lists_observed: command.lists_observed,
            lists_unread: command.env.iter().any(|it| it.0 == kiln_command::LIST_UNREAD),
            between_mounts,
            modes,
            found: Mutex::new(Some(found)),
            halt: Mutex::default(),
            halted: CancellationToken::new(),
            reads: Semaphore::new(READS_AT_ONCE),
            has_read: AtomicBool::new(false),
        })
    }

    /// Fails all of the view's requests, now and later. A process cannot die while one is waiting.
    pub(crate) fn halt(&self, why: Halt) {
        let mut halt = self.halt.lock();
        if !self.halted.is_cancelled() {
            *halt = Some(why);
            self.halted.cancel();
        }
    }

    pub(crate) async fn halted(&self) {
        self.halted.cancelled().await;
    }

    /// Halts it, and gives the first reason for which it was halted.
    pub(crate) fn end(&self) -> Halt {
        self.halt(Halt::Ended);
        self.halt.lock().take().unwrap_or(Halt::Ended)
    }

    pub(crate) fn take_found(&self) -> Option<Found> {
        self.found.lock().take()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.found.lock().as_ref().map_or(0, Found::size_bytes)
    }

    pub(crate) fn found(&self) -> Result<MappedMutexGuard<'_, Found>, Halt> {
        let found = MutexGuard::try_map(self.found.lock(), Option::as_mut).or(Err(Halt::Ended))?;
        if found.size_bytes() > self.limit_bytes { Err(Halt::Memory) } else { Ok(found) }
    }

    async fn lookup(&self, parent: Index, name: &str) -> Result<Option<Index>, Halt> {
        let (folder, parent_path) = self.found()?.folder(parent)?;
        let layout = folder.layout.as_ref().and_then(|it| it.inner.get(name)).cloned();
        let content = layout.as_ref().map_or(Content::Inherited, |it| it.content);
        let (id, terms, is_scratch) = match (content, folder.tree) {
            (Content::Mounted { object, terms }, _) => {
                self.found()?.recorder.observe_entry(object);
                (Some(object), terms, false)
            }
            (Content::Inherited, _) if parent == 0 && name != ROOT => {
                return self.look_up_withheld(name);
            }
            // Only a listing tells a user's entry from a table.
            (Content::Inherited, Some(tree))
                if name == TABLE && !self.observe_listing(tree).await?.contains_key(TABLE) =>
            {
                return Ok(None);
            }
            (Content::Inherited, Some(tree)) => {
                (Some(self.observe(tree, name).await?), folder.terms, false)
            }
            (Content::Inherited, None) => (None, Terms::default(), false),
            (Content::Hidden, _) => return Ok(None),
            (Content::Scratch, _) => (None, Terms::default(), true),
        };
        let item = self.found().map(|it| id.and_then(|id| it.recorder.item(id).cloned()))?;
        let path = path_key(parent, parent_path, name);
        let leads_to_zone = self.found()?.time_zone.lies_below(&folder.prefix, name);
        let is_mount = matches!(content, Content::Mounted { .. });
        let must_be_folder = layout.is_some() && !is_mount;
        let tables = match (content, &item) {
            (Content::Inherited, Some(_)) => self.tables(&folder).await?,
            _ => Vec::new(),
        };
        let inner = |tree, tables| {
            let prefix =
                if parent == 0 { "".into() } else { format!("{}{name}/", folder.prefix).into() };
            Node::folder(
                path,
                Folder { tree, layout, terms, is_scratch, parent_path, prefix, tables },
            )
        };
        let node = match (id, item) {
            (_, Some(Item::Symlink(target))) if must_be_folder => {
                let why = format!("a mount's path leads through {name:?}, a symlink to {target:?}");
                return Err(Halt::Misuse(why));
            }
            (tree, Some(Item::Folder(_))) => inner(tree, tables),
            (_, item) if must_be_folder || item.is_none() && leads_to_zone => inner(None, tables),
            (_, Some(Item::Symlink(target))) => {
                self.with_links(Node::symlink(path, target), &tables, &folder.prefix, name).await?
            }
            (Some(id), Some(Item::File { object, executable, .. })) => {
                self.found()?.recorder.observe_whole(id);
                let was_read = terms.notes_reads.then_some(false);
                let file = Node {
                    was_read,
                    ..Node::file(path, object, id, executable || is_mount && parent != 0)
                };
                if parent == 0 {
                    file
                } else {
                    self.with_links(file, &tables, &folder.prefix, name).await?
                }
            }
            _ => return self.miss(parent, name),
        };
        self.add(parent, name, node, terms).await.map(Some)
    }

    /// Gives a node that has just been found its time and its mode, and adds it to its folder.
    async fn add(
        &self,
        parent: Index,
        name: &str,
        mut node: Node,
        terms: Terms,
    ) -> Result<Index, Halt> {
        let path = path_key(parent, self.found()?.node(parent)?.attributes.path, name);
        node.is_mounted = terms.has_modes && parent != 0;
        self.date(&mut node, path, terms).await?;
        self.give_mode(&mut node, path, terms).await?;
        self.found()?.add(parent, name, node)
    }

    fn look_up_withheld(&self, name: &str) -> Result<Option<Index>, Halt> {
        let mut found = self.found()?;
        found.is_stdin_open |= name == STDIN_IS_OPEN;
        (name == STDIN)
            .then(|| found.add(0, name, Node::withheld_stdin(PathKey::stdin())))
            .transpose()
    }

    fn miss(&self, parent: Index, name: &str) -> Result<Option<Index>, Halt> {
        let mut found = self.found()?;
        found.time_zone.note_lookup(name);
        if self.lists_observed {
            found.keep_miss(parent, name);
        }
        Ok(None)
    }

    /// Tells a caller that the command has asked about the machine, of which it gets a made-up account.
    fn note_look_in_proc(&self, name: &str) -> Result<(), Halt> {
        let root = self.found()?.root().filter(|_| proc::describes_machine(name));
        root.map_or(Ok(()), |it| self.miss(it, &MACHINE_MARKER[1..]).map(drop))
    }

    /// Gives a node the time that its mount's table has for it, if there is one.
    async fn date(&self, node: &mut Node, path: PathKey, terms: Terms) -> Result<(), Halt> {
        let is_dated = terms.notes_reads || !node.is_mounted || matches!(node.body, Body::File(..));
        if let Some(table) = terms.times.filter(|_| is_dated)
            && let Some(row) = self.row(table, &path.name()).await?
            && let Some(time_ns) = time_in_row(&row)
        {
            node.attributes.time_ns = time_ns;
        }
        Ok(())
    }

    async fn row(&self, table: ObjectId, name: &str) -> Result<Option<String>, Halt> {
        let row = self.observe(table, name).await?;
        Ok(match self.found()?.recorder.item(row) {
            Some(Item::Symlink(target)) => Some(target.clone()),
            _ => None,
        })
    }

    /// What the inode of a file that has been listed derives from, if it has several names.
    async fn linked_inode(&self, folder: &Folder, name: &str) -> Result<Option<PathKey>, Halt> {
        let mount = folder.layout.as_ref().and_then(|it| it.inner.get(name));
        let (id, tables) = match (mount.map(|it| it.content), folder.tree) {
            (Some(Content::Mounted { object, .. }), _) => (Some(object), &[][..]),
            (_, Some(tree)) => (self.found()?.recorder.child(tree, name), &*folder.tables),
            _ => return Ok(None),
        };
        let Some((link, id)) = self.link(tables, &folder.prefix, name).await?.zip(id) else {
            return Ok(None);
        };
        self.found()?.recorder.observe_whole(id);
        Ok(Some(link.inode(self.object(id)?.handle)))
    }

    /// Looks up a name in a tree, records that, and gives its row in the recorder.
    async fn observe(&self, tree: ObjectId, name: &str) -> Result<ObjectId, Halt> {
        let known = self.found()?.recorder.child(tree, name);
        let item = match known {
            Some(_) => None,
            None => self.source.lookup(&self.object(tree)?, name).await.map_err(Halt::Source)?,
        };
        let recorder = &mut self.found()?.recorder;
        let id = recorder.add_child(tree, name, item);
        recorder.observe_entry(id);
        Ok(id)
    }

    fn object(&self, id: ObjectId) -> Result<Object, Halt> {
        self.found()?.recorder.granted(id).cloned().ok_or(Halt::Ended)
    }

    /// Lists all of a folder at once, as an overlay reads all of it before it shows any.
    async fn list(&self, index: Index) -> Result<Arc<[Listed]>, Halt> {
        if let Some(listing) = self.found()?.node(index)?.listing.clone() {
            return Ok(listing);
        }
        let (mut folder, own_path) = self.found()?.folder(index)?;
        folder.tables = self.tables(&folder).await?;
        let mut kinds = match folder.tree {
            Some(tree) => self.observe_listing(tree).await?,
            None => BTreeMap::new(),
        };
        for (name, mount) in folder.layout.iter().flat_map(|it| &it.inner) {
            let kind = match mount.content {
                Content::Mounted { object, .. } => {
                    let recorder = &mut self.found()?.recorder;
                    recorder.observe_entry(object);
                    recorder.item(object).map(kind_of)
                }
                Content::Hidden => {
                    kinds.remove(name);
                    continue;
                }
                _ => None,
            };
            kinds.insert(name.clone(), kind.unwrap_or(FileType::Directory));
        }
        let dots = [(".", own_path), ("..", folder.parent_path)].map(|(name, path)| Listed {
            name: name.into(),
            path,
            kind: FileType::Directory,
        });
        let mut listing = Vec::from(dots);
        for (name, kind) in kinds {
            let linked =
                if kind.is_file() { self.linked_inode(&folder, &name).await? } else { None };
            listing.push(Listed { path: linked.unwrap_or(own_path.child(&name)), name, kind });
        }
        let listing = Arc::<[Listed]>::from(listing);
        self.found()?.keep_listing(index, listing.clone());
        Ok(listing)
    }

    async fn observe_listing(&self, tree: ObjectId) -> Result<BTreeMap<String, FileType>, Halt> {
        let object = self.object(tree)?;
        let mut kinds = BTreeMap::<String, _>::new();
        loop {
            let after = kinds.last_key_value().map(|it| it.0.clone());
            let page = self.source.list(&object, after.as_deref(), PAGE_LEN);
            let (page, count) = (page.await.map_err(Halt::Source)?, kinds.len());
            kinds.extend(page.iter().map(|it| (it.name.clone(), kind_of(&it.item))));
            self.found()?.recorder.observe_page(tree, &after.unwrap_or_default(), page);
            if kinds.len() - count < PAGE_LEN {
                return Ok(kinds);
            }
        }
    }

    /// The file that has this shared node id, if this view has found it. It is about to be read.
    fn file(&self, node: u64) -> Option<(Object, ObjectId)> {
        let mut found = self.found.lock();
        let found = found.as_mut()?;
        let node = found.nodes.get_mut(*found.files.get(&node)?)?;
        node.was_read = node.was_read.and(Some(true));
        match &node.body {
            Body::File(object, row) => Some((object.clone(), *row)),
            _ => None,
        }
    }

    async fn read(&self, file: &Object, row: ObjectId, range: Range<u64>) -> Result<Bytes, Halt> {
        let range = range.start..range.end.min(file.handle.len_bytes);
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if range.start == 0 {
            self.source.opening(file, &mut self.found()?.recorder.ancestors(row));
        }
        let _turn = self.reads.acquire().await;
        self.has_read.store(true, Relaxed);
        let bytes = self.source.read(file, range.clone()).await.map_err(Halt::Source)?;
        // The kernel would take a short read for the end of the file, in every view.
        match bytes.len() as u64 == range.end - range.start {
            true => Ok(bytes),
            false => Err(Halt::Source("a read gave the wrong number of bytes".into())),
        }
    }
}

fn path_key(parent: Index, parent_path: PathKey, name: &str) -> PathKey {
    match (parent, name) {
        (0, ROOT) => PathKey::root(),
        (0, STDIN) => PathKey::stdin(),
        _ => parent_path.child(name),
    }
}

fn kind_of(item: &Item) -> FileType {
    match item {
        Item::File { .. } => FileType::RegularFile,
        Item::Folder(_) => FileType::Directory,
        Item::Symlink(_) => FileType::Symlink,
    }
}
