//! What one command has found in its view so far.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use kiln_format::times::{PathKey, UNDATED_NS};
use kiln_observation::{ObjectId, Recorder};
use kiln_types::Object;

use super::{
    Halt, INDEX_BITS, ROOT,
    hard_links::PlacedTable,
    layout::{Layout, Terms},
    time_zone::TimeZone,
    wire::{Attributes, Listed},
};
use crate::copied_up::Fragile;

/// Roughly how much memory each of these takes, including its share of the tables.
const NODE_BYTES: u64 = 512;
const LISTED_BYTES: u64 = 96;

/// The index of a node in its view. The top folder's is 0.
pub(crate) type Index = usize;

pub(crate) struct Found {
    pub(crate) recorder: Recorder,
    pub(super) nodes: Vec<Node>,
    /// The files that it may read, by their shared node ids.
    pub(super) files: HashMap<u64, Index>,
    /// The files that it has found at these paths, and must not change unless they were copied up.
    pub(crate) fragile: Vec<(String, Fragile)>,
    /// Its umask, if it has a table of modes.
    pub(super) umask: Option<u32>,
    /// Whether process 1 has finished opening a standard input that is withheld.
    pub(super) is_stdin_open: bool,
    pub(super) time_zone: TimeZone,
    pub(super) own_bytes: u64,
    /// When it began, if the times that it leaves are to be listed.
    pub(super) lists_times_since_ns: Option<i64>,
    /// Whether that is in a list of their own, and not after what it looked at.
    pub(crate) lists_times_apart: bool,
}

pub(super) struct Node {
    pub(super) attributes: Attributes,
    pub(super) body: Body,
    /// The names in a folder that have been looked up, and exist.
    pub(super) names: HashMap<Box<str>, Index>,
    /// Those that do not exist, if they are to be listed.
    pub(super) missing_names: HashSet<Box<str>>,
    pub(super) listing: Option<Arc<[Listed]>>,
    /// This is known only of a file whose mount notes reads. No other view shares such a file.
    pub(super) was_read: Option<bool>,
    /// Whether it is in a mount other than the image.
    pub(super) is_mounted: bool,
    /// Whether the command has asked for its extended attributes, or the overlay has, to copy it up.
    pub(super) had_attributes_listed: bool,
}

pub(super) enum Body {
    Folder(Folder),
    /// With its row in the recorder.
    File(Object, ObjectId),
    Symlink(String),
    WithheldStdin,
}

#[derive(Clone)]
pub(super) struct Folder {
    pub(super) tree: Option<ObjectId>,
    /// The mounts under it, which hide what its tree has at their paths.
    pub(super) layout: Option<Arc<Layout>>,
    pub(super) terms: Terms,
    pub(super) is_scratch: bool,
    pub(super) parent_path: PathKey,
    /// Its path without the first `/`. This is empty, or ends with one.
    pub(super) prefix: Arc<str>,
    /// The tables of hard links above it in its mount, outermost first.
    pub(super) tables: Vec<PlacedTable>,
}

impl Node {
    pub(super) fn folder(path: PathKey, folder: Folder) -> Self {
        Self::new(Attributes::of_folder(path), Body::Folder(folder))
    }

    pub(super) fn symlink(path: PathKey, target: String) -> Self {
        let (mode, size_bytes) = (libc::S_IFLNK | 0o777, target.len() as u64);
        Self::new(
            Attributes { path, mode, size_bytes, time_ns: UNDATED_NS.into(), links: 1 },
            Body::Symlink(target),
        )
    }

    pub(super) fn file(path: PathKey, object: Object, row: ObjectId, is_executable: bool) -> Self {
        let mode = libc::S_IFREG | if is_executable { 0o755 } else { 0o644 };
        let (size_bytes, time_ns) = (object.handle.len_bytes, path.time_of(object.handle).into());
        Self::new(Attributes { path, mode, size_bytes, time_ns, links: 1 }, Body::File(object, row))
    }

    /// It is not empty, so that the kernel passes reads on.
    pub(super) fn withheld_stdin(path: PathKey) -> Self {
        let mode = libc::S_IFREG | 0o644;
        Self::new(
            Attributes { path, mode, size_bytes: 1, time_ns: UNDATED_NS.into(), links: 1 },
            Body::WithheldStdin,
        )
    }

    fn new(attributes: Attributes, body: Body) -> Self {
        let (names, missing_names, listing, was_read) = Default::default();
        let (is_mounted, had_attributes_listed) = (false, false);
        Self {
            attributes,
            body,
            names,
            missing_names,
            listing,
            was_read,
            is_mounted,
            had_attributes_listed,
        }
    }
}

impl Found {
    pub(super) fn new(recorder: Recorder, top: Node, time_zone: TimeZone) -> Self {
        Self {
            recorder,
            nodes: vec![top],
            files: HashMap::new(),
            fragile: Vec::new(),
            umask: None,
            is_stdin_open: false,
            time_zone,
            own_bytes: 0,
            lists_times_since_ns: None,
            lists_times_apart: false,
        }
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.own_bytes + self.recorder.size_bytes() as u64
    }

    pub(super) fn node(&self, index: Index) -> Result<&Node, Halt> {
        self.nodes.get(index).ok_or(Halt::Ended)
    }

    pub(super) fn folder(&self, index: Index) -> Result<(Folder, PathKey), Halt> {
        match self.node(index)? {
            Node { body: Body::Folder(folder), attributes, .. } => {
                Ok((folder.clone(), attributes.path))
            }
            _ => Err(Halt::Ended),
        }
    }

    /// Adds a node to a folder, unless a lookup beside this one has just done so.
    pub(super) fn add(&mut self, folder: Index, name: &str, node: Node) -> Result<Index, Halt> {
        let index = self.nodes.len();
        if let Some(known) = self.child(folder, name) {
            return Ok(known);
        } else if index >> INDEX_BITS != 0 {
            return Err(Halt::Memory);
        }
        let body_bytes = match &node.body {
            Body::Symlink(target) => target.len(),
            Body::Folder(it) => it.prefix.len() + size_of_val(&*it.tables),
            _ => 0,
        };
        self.own_bytes += NODE_BYTES + (name.len() + body_bytes) as u64;
        self.time_zone.note_lookup(name);
        self.nodes[folder].names.insert(name.into(), index);
        self.nodes.push(node);
        Ok(index)
    }

    pub(super) fn keep_miss(&mut self, folder: Index, name: &str) {
        if !self.is_all_scratch(folder) && self.nodes[folder].missing_names.insert(name.into()) {
            self.own_bytes += LISTED_BYTES + name.len() as u64;
        }
    }

    pub(super) fn keep_listing(&mut self, folder: Index, listing: Arc<[Listed]>) {
        self.own_bytes += listing.iter().map(|it| LISTED_BYTES + it.name.len() as u64).sum::<u64>();
        self.nodes[folder].listing = Some(listing);
    }

    pub(super) fn keep_fragile(&mut self, path: String, file: Fragile) {
        self.own_bytes += (size_of::<(String, Fragile)>() + 2 * path.len()) as u64;
        self.fragile.push((path, file));
    }

    /// Notes that the command has mapped the file at `path`, if the inputs have one there.
    pub(crate) fn keep_mapped(&mut self, path: String) {
        if self.at(&path).is_some_and(|it| matches!(self.nodes[it].body, Body::File(..))) {
            self.keep_fragile(path.clone(), Fragile::Mapped(path));
        }
    }

    fn at(&self, path: &str) -> Option<Index> {
        path.split('/').try_fold(self.root()?, |folder, name| self.child(folder, name))
    }

    /// All that has been found, each after its folder's prefix and its name.
    pub(super) fn entries(&self) -> impl Iterator<Item = (&str, &str, &Node)> {
        let folders = self.nodes.iter().filter_map(|node| match &node.body {
            Body::Folder(folder) => Some((&*folder.prefix, &node.names)),
            _ => None,
        });
        folders.flat_map(move |(prefix, names)| {
            names.iter().map(move |(name, &it)| (prefix, &**name, &self.nodes[it]))
        })
    }

    /// The command's root folder.
    pub(crate) fn root(&self) -> Option<Index> {
        self.child(0, ROOT)
    }

    /// What the inputs have at a name. An overlay looks a name up before it changes it, so this
    /// knows of all that a command has replaced or removed.
    pub(crate) fn child(&self, folder: Index, name: &str) -> Option<Index> {
        self.nodes.get(folder)?.names.get(name).copied()
    }

    pub(crate) fn is_folder(&self, index: Index) -> bool {
        self.folder(index).is_ok()
    }

    /// Whether what is written in a folder is thrown away, except in the mounts under it.
    pub(crate) fn is_scratch(&self, index: Index) -> bool {
        self.folder(index).is_ok_and(|it| it.0.is_scratch)
    }

    /// Whether this is a scratch folder with no mount under it.
    pub(crate) fn is_all_scratch(&self, index: Index) -> bool {
        let has_no_mounts = |it: &Folder| it.layout.as_ref().is_none_or(|it| !it.has_mounts());
        self.folder(index).is_ok_and(|(it, _)| it.is_scratch && has_no_mounts(&it))
    }
}
