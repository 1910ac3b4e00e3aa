//! An image's names, in memory, as its layers change them.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};

use super::{ImportError, invalid, stream::Budget};

const WHITEOUT: &str = ".wh.";
/// After the prefix of a whiteout, this hides all that lower layers have in its folder.
const OPAQUE: &str = ".wh..opq";
/// This also bounds the recursion.
const MAX_DEPTH: usize = 255;
/// These three are as in Linux.
const MAX_SYMLINKS: usize = 40;
const MAX_NAME_BYTES: usize = 255;
const MAX_PATH_BYTES: usize = 4095;

pub(super) struct Tree<'a> {
    root: Folder,
    layer: usize,
    budget: &'a Budget,
}

#[derive(Default)]
struct Folder {
    /// Each node comes with the last layer that made it, or anything under it.
    names: BTreeMap<String, (usize, Node)>,
    /// The last layer that hid all that lower ones had here. Doing so again would find nothing.
    cleared_in: usize,
    /// This is 0 if no layer has an entry for the folder itself.
    time_s: i64,
}

enum Node {
    Folder(Folder),
    Leaf(Leaf),
}

#[derive(Clone)]
pub(super) enum Leaf {
    /// Where its bytes wait. Hard links have the same path.
    File(PathBuf),
    /// Its target, and its time in seconds.
    Symlink(String, i64),
}

impl<'a> Tree<'a> {
    pub(super) fn new(budget: &'a Budget) -> Self {
        Self { root: Folder::default(), layer: 0, budget }
    }

    pub(super) fn begin_layer(&mut self) {
        self.layer += 1;
    }

    /// A folder that is there already keeps its contents.
    pub(super) fn make_folder(&mut self, path: &str, time_s: i64) -> Result<(), ImportError> {
        let layer = self.layer;
        let Some((folder, name)) = self.place(path)? else { return Ok(()) };
        let contents = match folder.names.remove(name) {
            Some((_, Node::Folder(contents))) => contents,
            _ => Folder::default(),
        };
        folder.names.insert(name.into(), (layer, Node::Folder(Folder { time_s, ..contents })));
        Ok(())
    }

    /// Replaces whatever is at a path, or with `None` only removes it.
    pub(super) fn set(&mut self, path: &str, leaf: Option<Leaf>) -> Result<(), ImportError> {
        if let Some(Leaf::Symlink(target, _)) = &leaf {
            if target.is_empty() || target.len() > MAX_PATH_BYTES || target.contains('\0') {
                return Err(invalid(format_args!("the symlink {path:?} has no valid target")));
            }
            self.budget.spend_name(target.len())?;
        }
        let layer = self.layer;
        let (folder, name) =
            self.place(path)?.ok_or_else(|| invalid("its root is not a folder"))?;
        match leaf {
            Some(leaf) => folder.names.insert(name.into(), (layer, Node::Leaf(leaf))),
            None => folder.names.remove(name),
        };
        Ok(())
    }

    /// Applies an entry if it is a whiteout, and says whether it was.
    pub(super) fn apply_whiteout(&mut self, path: &str) -> Result<bool, ImportError> {
        let Some(hidden) = split(path)?.and_then(|it| it.1.strip_prefix(WHITEOUT)) else {
            return Ok(false);
        };
        if self.is_under_new_leaf(path) {
            return Ok(true);
        }
        let layer = self.layer;
        let Some((folder, _)) = self.place(path)? else { return Ok(false) };
        if hidden == OPAQUE {
            folder.clear_older(layer);
        } else if folder.names.get_mut(hidden).is_some_and(|entry| !keep_newer(entry, layer)) {
            folder.names.remove(hidden);
        }
        Ok(true)
    }

    /// Where a file or a symlink replaces a folder, umoci goes on to white out what was in that.
    fn is_under_new_leaf(&self, path: &str) -> bool {
        let mut folder = &self.root;
        for name in path.split('/').filter(|name| !["", "."].contains(name)) {
            match folder.names.get(name) {
                Some((_, Node::Folder(inner))) => folder = inner,
                entry => return entry.is_some_and(|(made_in, _)| *made_in == self.layer),
            }
        }
        false
    }

    /// What a hard link to this path would be. It is `None` if that is not in the tree.
    pub(super) fn leaf(&self, path: &str) -> Result<Option<Leaf>, ImportError> {
        let Some((parent, name)) = split(path)? else { return Ok(None) };
        let mut folder = Some(&self.root);
        for name in self.resolve(parent)? {
            folder = folder.and_then(|it| match it.names.get(&name)? {
                (_, Node::Folder(inner)) => Some(inner),
                _ => None,
            });
        }
        Ok(match folder.and_then(|it| it.names.get(name)) {
            Some((_, Node::Leaf(leaf))) => Some(leaf.clone()),
            _ => None,
        })
    }

    /// The folder that a path is in, which is made if need be, and its name. The root has none.
    fn place<'p>(&mut self, path: &'p str) -> Result<Option<(&mut Folder, &'p str)>, ImportError> {
        let Some((parent, name)) = split(path)? else { return Ok(None) };
        self.budget.spend_name(name.len())?;
        let names = self.resolve(parent)?;
        let mut folder = &mut self.root;
        for name in names {
            if !folder.names.contains_key(&name) {
                self.budget.spend_name(name.len())?;
            }
            let entry = folder.names.entry(name).or_insert((0, Node::Folder(Folder::default())));
            entry.0 = self.layer;
            let Node::Folder(inner) = &mut entry.1 else {
                return Err(invalid(format_args!("{path:?} is inside a file")));
            };
            folder = inner;
        }
        Ok(Some((folder, name)))
    }

    /// Follows the symlinks in a folder's path, as a process whose root was the image would.
    fn resolve(&self, path: &str) -> Result<Vec<String>, ImportError> {
        let mut to_visit = Vec::from_iter(path.rsplit('/'));
        // Each name so far, with its folder if that exists.
        let mut visited: Vec<(&str, Option<&Folder>)> = Vec::new();
        let mut symlinks = 0;
        while let Some(name) = to_visit.pop() {
            let folder = visited.last().map_or(Some(&self.root), |it| it.1);
            match (name, folder.and_then(|it| Some(&it.names.get(name)?.1))) {
                ("" | ".", _) => {}
                ("..", _) => drop(visited.pop()),
                (_, Some(Node::Leaf(Leaf::Symlink(target, _)))) => {
                    symlinks += 1;
                    self.budget.spend_bytes(target.len() as u64)?;
                    visited.truncate(if target.starts_with('/') { 0 } else { visited.len() });
                    to_visit.extend(target.rsplit('/'));
                }
                (_, Some(Node::Folder(inner))) => visited.push((name, Some(inner))),
                _ => visited.push((name, None)),
            }
            if symlinks > MAX_SYMLINKS || visited.len() >= MAX_DEPTH || name.len() > MAX_NAME_BYTES
            {
                return Err(invalid(format_args!("{path:?} is too long, or its symlinks loop")));
            }
        }
        Ok(visited.into_iter().map(|it| it.0.to_owned()).collect())
    }

    /// Makes the tree on disk. Each path leads only through folders that this has just made.
    pub(super) fn write(&self, root: &Path) -> io::Result<()> {
        write(&self.root, root)
    }
}

impl Folder {
    fn clear_older(&mut self, layer: usize) {
        if std::mem::replace(&mut self.cleared_in, layer) != layer {
            self.names.retain(|_, entry| keep_newer(entry, layer));
        }
    }
}

/// Removes what lower layers have under an entry, and says whether the entry itself stays. A
/// whiteout never hides anything of its own layer, wherever in that it comes.
fn keep_newer((made_in, node): &mut (usize, Node), layer: usize) -> bool {
    if let Node::Folder(inner) = node {
        inner.clear_older(layer);
    }
    *made_in == layer
}

/// A path's folder and its last name, unless it is the root.
fn split(path: &str) -> Result<Option<(&str, &str)>, ImportError> {
    let is_bad = |name: &str| name == ".." || name.len() > MAX_NAME_BYTES || name.contains('\0');
    if path.len() > MAX_PATH_BYTES || path.split('/').any(is_bad) {
        return Err(invalid(format_args!("{:.200} is not a valid path", format!("{path:?}"))));
    }
    let mut path = path;
    loop {
        match path.rsplit_once('/').unwrap_or(("", path)) {
            ("", "" | ".") => return Ok(None),
            (parent, "" | ".") => path = parent,
            found => return Ok(Some(found)),
        }
    }
}

fn write(folder: &Folder, path: &Path) -> io::Result<()> {
    fs::create_dir(path)?;
    // AUFS keeps the targets of hard links in such a folder.
    let mut shown = folder.names.iter().filter(|it| !it.0.starts_with(WHITEOUT));
    shown.try_for_each(|(name, (_, node))| match node {
        Node::Folder(inner) => write(inner, &path.join(name)),
        Node::Leaf(Leaf::File(spooled)) => fs::hard_link(spooled, path.join(name)),
        Node::Leaf(Leaf::Symlink(target, time_s)) => {
            symlink(target, path.join(name)).and_then(|()| set_time(&path.join(name), *time_s))
        }
    })?;
    set_time(path, folder.time_s)
}

pub(super) fn set_time(path: &Path, time_s: i64) -> io::Result<()> {
    let time = Timespec { tv_sec: time_s, tv_nsec: 0 };
    let times = Timestamps { last_access: time, last_modification: time };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}
