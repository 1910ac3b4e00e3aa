//! Has what a program moved keep its [`Tags`], which no tree holds.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
};

use kiln_types::Handle;

use super::Draft;
use crate::{
    Folder,
    linux::{Tags, set_tags, tags_of},
    write::{
        Originals,
        change::{Content, Found, stat_at},
        staging::Site,
    },
};

/// Paths by their names in reverse, so that those which end alike are neighbours.
#[derive(Default)]
struct Endings<'a>(BTreeMap<Vec<&'a OsStr>, &'a Path>);

impl<'a> Endings<'a> {
    fn add(&mut self, path: &'a Path) {
        self.0.insert(path.iter().rev().collect(), path);
    }

    fn most_like(&self, path: &'a Path) -> Option<&'a Path> {
        let key = Vec::from_iter(path.iter().rev());
        let near = [self.0.range(..key.clone()).next_back(), self.0.range(key.clone()..).next()];
        let likeness =
            |other: &[&OsStr]| key.iter().zip(other).take_while(|it| it.0 == it.1).count();
        near.into_iter().flatten().max_by_key(|it| likeness(it.0)).map(|it| *it.1)
    }
}

impl Draft {
    /// Tags the staged files, and returns the tags for the new folders. Fails if it cannot tell where
    /// something with tags has gone.
    pub(super) fn carry_tags(
        &self,
        site: &Site,
        originals: &Originals,
    ) -> io::Result<HashMap<&Path, Tags>> {
        let displaced = self.changes.iter().filter(|(_, it)| {
            matches!(&it.found, Found::Shown(old @ (Content::File(_) | Content::Folder)) if *old != it.left)
        });
        let tags = HashMap::<&Path, _>::from_iter(
            displaced.filter_map(|(path, _)| Some((&**path, tags_at(&site.target, path)?))),
        );
        let (mut of_folders, mut paired) = (HashMap::new(), HashSet::new());
        if tags.is_empty() {
            return Ok(of_folders);
        }
        let is_free = |it: &Path| matches!(stat_at(&site.target, it), Ok(None));
        let moves = self.moved_files(originals);
        for (to, from) in &moves {
            if let Some((tags, staged)) = tags.get(&**from).zip(self.changes[*to].staged.as_ref()) {
                set_at(&site.staging, staged, tags).map_err(|it| site.error_at(to, it))?;
            }
            paired.extend([*to, from]);
            let folders = to.ancestors().zip(from.ancestors()).skip(1);
            for (to, from) in folders.take_while(|it| is_free(it.0) && self.is_gone(it.1)) {
                of_folders.extend(tags.get(from).map(|it| (to, it.clone())));
                paired.extend([to, from]);
            }
        }
        let filled = HashSet::<_>::from_iter(self.changes.keys().filter_map(|it| it.parent()));
        let is_unexplained = |it: &Path| !paired.contains(it) && !filled.contains(it);
        let new = self.changes.iter().filter(|it| is_unexplained(it.0) && is_free(it.0));
        let has_folder = new.clone().any(|it| it.1.left == Content::Folder);
        let has_file = new.clone().any(|it| self.edited.contains(it.0));
        let may_be_moved = |it: &Path| match self.changes[it].found {
            Found::Shown(Content::Folder) => has_folder,
            _ => has_file,
        };
        let mut gone = tags.keys().filter(|it| self.is_gone(it) && is_unexplained(it));
        let Some(path) = gone.find(|it| may_be_moved(it)) else { return Ok(of_folders) };
        let why = "the program may have moved this, which would lose its extended attributes; move or \
            remove it in a command of its own, or on this machine";
        Err(site.error_at(path, io::Error::other(why)))
    }

    /// Each new path with the old one. A native program's result does not give that, so it is the most
    /// similar that had the same bytes, or else the only one that is left or has the same name.
    fn moved_files(&self, originals: &Originals) -> Vec<(&Path, PathBuf)> {
        let changed =
            self.changes.iter().filter(|it| it.1.found != Found::Shown(it.1.left.clone()));
        let mut by_bytes = HashMap::<(Handle, bool), Endings>::new();
        for (path, change) in changed.clone() {
            if let Found::Shown(Content::File(old)) = change.found {
                by_bytes
                    .entry((old, path.ancestors().any(|it| self.was_renamed(it))))
                    .or_default()
                    .add(path);
            }
        }
        let kept =
            self.unchanged.iter().filter_map(|(path, _)| match self.changes.get(path)?.left {
                Content::File(handle) => Some((handle, &**path)),
                _ => None,
            });
        let kept = HashMap::<_, _>::from_iter(kept);
        let (mut moves, mut rewritten) = (Vec::new(), Vec::new());
        for (path, change) in changed {
            let Content::File(left) = change.left else { continue };
            let is_input = self.edited.contains(path);
            let renamed = by_bytes.get(&(left, true));
            let equal = renamed.or(by_bytes.get(&(left, false)).filter(|_| self.is_new(path)));
            let equal = equal.filter(|_| is_input).and_then(|it| it.most_like(path));
            let linked = kept.get(&left).copied().filter(|_| is_input && self.is_new(path));
            match originals.source_of(path).or(equal.or(linked).map(PathBuf::from)) {
                Some(source) => moves.push((&**path, source)),
                None => rewritten.extend((is_input && self.is_new(path)).then_some(&**path)),
            }
        }
        let (taken, mut rest) =
            (HashSet::<_>::from_iter(moves.iter().map(|it| it.1.clone())), Endings::default());
        let files = by_bytes.values().flat_map(|it| it.0.values());
        files.filter(|it| self.is_gone(it) && !taken.contains(**it)).for_each(|it| rest.add(it));
        for path in rewritten {
            let is_sure = |it: &&Path| rest.0.len() == 1 || it.file_name() == path.file_name();
            moves.extend(rest.most_like(path).filter(is_sure).map(|it| (path, it.into())));
        }
        moves
    }

    fn is_new(&self, path: &Path) -> bool {
        self.changes.get(path).is_some_and(|it| it.found == Found::Shown(Content::Nothing))
    }

    fn is_gone(&self, path: &Path) -> bool {
        self.changes.get(path).is_some_and(|it| it.left == Content::Nothing)
    }
}

fn tags_at(root: &Folder, path: &Path) -> Option<Tags> {
    let (folder, name) = root.locate(path).ok()?;
    Some(tags_of(&folder.open_file(name).ok()?)).filter(|it| !it.is_empty())
}

pub(super) fn set_at(root: &Folder, path: &Path, tags: &Tags) -> io::Result<()> {
    let (folder, name) = root.locate(path)?;
    set_tags(&folder.open_file(name)?, tags)
}
