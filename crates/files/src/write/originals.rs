//! What a program was given, and where on this machine that came from.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, Metadata},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kiln_types::Object;

use crate::folder::Folder;

/// A file or a folder on this machine, from which a part of a tree was derived.
#[derive(Clone, Debug)]
pub struct Original {
    /// The part's relative path in the tree.
    pub inside: PathBuf,
    /// Where the original is.
    pub path: PathBuf,
    /// What it was when it was stored.
    pub object: Object,
}

/// Where on this machine the parts of a tree came from.
#[derive(Clone, Debug, Default)]
pub struct Originals {
    /// What the program was given.
    pub mounts: Vec<Original>,
    /// The paths in the tree of the mounts that did not come from this machine.
    pub other_mounts: Vec<PathBuf>,
    /// The path that each thing first had, if the program moved it, by its path in the tree.
    pub moves: HashMap<PathBuf, PathBuf>,
}

impl Original {
    /// Whether its part of a tree that is written to the folder `target` lands on itself.
    pub fn is_in_place(&self, target: &Path) -> bool {
        let there = target.join(&self.inside);
        real(&there) == real(&self.path)
            || Folder::open(&there).is_ok_and(|it| it.is_at(&self.path))
    }

    /// Whether any part of a tree that is written to the folder `target` can land on it.
    pub fn overlaps(&self, target: &Path) -> bool {
        let (own, real_target) = (real(&self.path), real(target));
        own.starts_with(&real_target) || real_target.starts_with(own) || self.is_in_place(target)
    }
}

/// Where `path` leads, or would if its last names were there.
pub fn real(path: &Path) -> PathBuf {
    let path = PathBuf::from_iter(path);
    let resolve = |above: &Path| {
        let real = Path::new(".").join(above).canonicalize().ok()?;
        Some(PathBuf::from_iter(real.iter().chain(path.strip_prefix(above).ok()?)))
    };
    path.ancestors().find_map(resolve).unwrap_or(path.clone())
}

impl Originals {
    /// Where the symlinks in the mounts that are in place in `target` lead, unless that is above them.
    pub(super) fn link_ends(&self, target: &Path) -> HashSet<PathBuf> {
        let mounts = self.mounts.iter().filter(|it| it.is_in_place(target));
        let (mut unlisted, mut ends) =
            (Vec::from_iter(mounts.map(|it| real(&it.path))), HashSet::new());
        while let Some(folder) = unlisted.pop() {
            for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
                match entry.file_type() {
                    Ok(kind) if kind.is_dir() => unlisted.push(entry.path()),
                    Ok(kind) if kind.is_symlink() => {
                        ends.extend(Some(real(&entry.path())).filter(|it| !folder.starts_with(it)));
                    }
                    _ => {}
                }
            }
        }
        ends
    }

    /// The mode for a new file or folder at `path`: that of its original if it has one, as with `cp`.
    pub(super) fn mode_for_copy(&self, path: &Path, default: u32) -> u32 {
        let original = self.moved_to(path).or_else(|| self.first_at(path));
        let Some(original) = original else { return default };
        let mode = original.mode() & if original.is_file() { 0o777 } else { default };
        mode | default & 0o700 | default & (mode & 0o044) >> 2
    }

    /// The most access that the file at `path` may take over from one that it replaces.
    pub(super) fn mode_limit(&self, path: &Path) -> u32 {
        let limit = |it: Metadata| it.mode() | 0o7700 | (it.mode() & 0o044) >> 2;
        self.moved_to(path).map_or(u32::MAX, limit)
    }

    /// The original of what was moved to `path`, by itself or in a folder.
    fn moved_to(&self, path: &Path) -> Option<Metadata> {
        self.first_at(&self.source_of(path)?)
    }

    /// The path that it had.
    pub(super) fn source_of(&self, path: &Path) -> Option<PathBuf> {
        let (to, from) = path.ancestors().find_map(|it| self.moves.get_key_value(it))?;
        Some(PathBuf::from_iter(from.iter().chain(path.strip_prefix(to).ok()?)))
    }

    /// The original of what was at `path` when the program began.
    fn first_at(&self, path: &Path) -> Option<Metadata> {
        let (mount, rest) = self.around(path).into_iter().next()?;
        fs::metadata(PathBuf::from_iter(mount.path.iter().chain(rest))).ok()
    }

    /// The mounts around `path`, from the innermost outwards, each with the rest of the path.
    pub(super) fn around<'a>(&self, path: &'a Path) -> Vec<(&Original, &'a Path)> {
        let mounts = self.mounts.iter().rev();
        let around = mounts.filter_map(|it| Some((it, path.strip_prefix(&it.inside).ok()?)));
        let mut around = Vec::from_iter(around);
        around.sort_by_key(|(_, rest)| rest.iter().count());
        around
    }

    /// The mount of which the program saw `path`, if that is from this machine.
    pub fn showing<'a>(&self, path: &'a Path) -> Option<(&Original, &'a Path)> {
        let (mount, rest) = self.around(path).into_iter().next()?;
        let covers = |it: &PathBuf| path.starts_with(it) && it.starts_with(&mount.inside);
        (!self.other_mounts.iter().any(covers)).then_some((mount, rest))
    }
}
