//! Has what a program moved keep its [`Tags`], which no tree holds.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
};

use kiln_types::Handle;

use super::{Draft, moved_folders::MovedFolders};
use crate::{
    Folder,
    linux::{Tags, set_tags, tags_of},
    write::{
        Originals,
        change::{Content, Found},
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

    /// The one that ends most like `path`, unless there is a tie.
    fn most_like(&self, path: &'a Path) -> Option<&'a Path> {
        let key = Vec::from_iter(path.iter().rev());
        let near = [self.0.range(..key.clone()).next_back(), self.0.range(key.clone()..).next()];
        let likeness =
            |other: &[&OsStr]| key.iter().zip(other).take_while(|it| it.0 == it.1).count();
        let ending = &key[..near.into_iter().flatten().map(|it| likeness(it.0)).max()?];
        let mut best = self.0.range(ending.to_vec()..).take_while(|it| it.0.starts_with(ending));
        best.next().filter(|_| best.next().is_none()).map(|it| *it.1)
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
        let files = self.changes.iter().filter(|(path, it)| match &it.found {
            Found::Shown(old @ Content::File(_)) => *old != it.left || self.has_made_way(path),
            _ => false,
        });
        let displaced = files.map(|it| it.0).chain(&self.removed_folders);
        let tags = BTreeMap::<&Path, _>::from_iter(
            displaced.filter_map(|path| Some((&**path, tags_at(&site.target, path)?))),
        );
        if tags.is_empty() {
            return Ok(HashMap::new());
        }
        let moves = self.moved_files(originals);
        let folders = MovedFolders::find(self, site, originals, &moves);
        let moves = self.with_files_of(&folders, &moves);
        for (to, from) in &moves {
            if let Some((tags, staged)) = tags.get(&**from).zip(self.changes[*to].staged.as_ref()) {
                set_at(&site.staging, staged, tags).map_err(|it| site.error_at(to, it))?;
            }
        }
        // A folder that stays at its path keeps its tags there.
        let lost_folder = tags.keys().copied().find(|&it| {
            folders.lost.contains(it)
                && self.changes[it].left != Content::Folder
                && !folders.strays.is_empty()
        });
        if let Some(path) = lost_folder.or_else(|| self.lost_file(tags.keys().copied(), &moves)) {
            let why = "the program may have moved this, which would lose its extended attributes; move \
                or remove it in a command of its own, or on this machine";
            return Err(site.error_at(path, io::Error::other(why)));
        }
        let tags_of = |to: &Path| tags.get(&**folders.sources.get(to)?).cloned();
        Ok(self.changes.keys().filter_map(|to| Some((&**to, tags_of(to)?))).collect())
    }

    /// Adds to `moves` the inputs that came with a folder, whether they were edited or have equals.
    fn with_files_of<'a>(
        &'a self,
        folders: &MovedFolders,
        moves: &[(&'a Path, PathBuf)],
    ) -> HashMap<&'a Path, PathBuf> {
        let taken = HashSet::<_>::from_iter(moves.iter().map(|it| &it.1));
        let inputs = self.changes.iter().filter(|it| self.edited.contains(it.0));
        let carried = inputs.filter(|it| it.1.staged.is_some()).filter_map(|(to, change)| {
            let from = folders.sources.get(to.parent()?)?.join(to.file_name()?);
            let Found::Shown(old @ Content::File(_)) = &self.changes.get(&from)?.found else {
                return None;
            };
            let is_it = *old == change.left || !taken.contains(&from);
            (is_it && self.may_have_moved(&from) && !self.was_renamed(&from))
                .then(|| (&**to, from, *old == change.left))
        });
        let (equal, edited): (Vec<_>, Vec<_>) = carried.partition(|it| it.2);
        let settled = HashSet::<_>::from_iter(equal.iter().map(|it| &it.1));
        // Later entries take the place of earlier ones.
        let mut all = HashMap::from_iter(edited.into_iter().map(|it| (it.0, it.1)));
        all.extend(moves.iter().filter(|it| !settled.contains(&it.1)).cloned());
        all.extend(equal.into_iter().map(|it| (it.0, it.1)));
        all
    }

    /// One of `paths` whose file is not among `moves`, though it may be an input that is left elsewhere.
    fn lost_file<'a>(
        &self,
        paths: impl Iterator<Item = &'a Path>,
        moves: &HashMap<&Path, PathBuf>,
    ) -> Option<&'a Path> {
        let (arrived, taken): (HashSet<_>, HashSet<_>) =
            moves.iter().map(|(to, from)| (*to, &**from)).unzip();
        let strays = self.changes.iter().filter(|(path, change)| {
            matches!(change.left, Content::File(_))
                && self.edited.contains(*path)
                && !arrived.contains(&***path)
        });
        let strays = Vec::from_iter(strays.map(|it| &**it.0));
        let has_new_stray = strays.iter().any(|it| self.is_new(it));
        let is_file = |it: &Path| matches!(self.changes[it].found, Found::Shown(Content::File(_)));
        paths.filter(|it| is_file(it) && !taken.contains(it)).find(|&path| {
            self.is_gone(path) && has_new_stray
                || self.may_have_moved(path) && strays.iter().any(|&it| it != path)
        })
    }

    /// Each new path with the old one. A native program's result does not give that, so it is one that had
    /// the same bytes, or else one that is left over.
    fn moved_files(&self, originals: &Originals) -> Vec<(&Path, PathBuf)> {
        let changed =
            self.changes.iter().filter(|it| it.1.found != Found::Shown(it.1.left.clone()));
        let mut by_bytes = HashMap::<(Handle, bool), Endings>::new();
        for (path, change) in changed.clone() {
            if let Found::Shown(Content::File(old)) = change.found {
                by_bytes.entry((old, self.may_have_moved(path))).or_default().add(path);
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
        let files = files.filter(|it| self.is_gone(it) || self.may_have_moved(it));
        files.filter(|it| !taken.contains(**it)).for_each(|it| rest.add(it));
        for path in rewritten {
            moves.extend(rest.most_like(path).map(|it| (path, it.into())));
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
