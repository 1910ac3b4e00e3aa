//! Finds where the folders that a program moved have gone.
//!
//! A WASI program's result says so. A native one's names only the inputs that were renamed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ffi::OsStr,
    path::{Path, PathBuf},
};

use super::Draft;
use crate::write::{
    Originals,
    change::{Content, Found},
    staging::Site,
};

/// The names in each folder.
type Entries<'a> = HashMap<&'a Path, Vec<&'a OsStr>>;

pub(super) struct MovedFolders<'a> {
    /// The old path of each, by its new one.
    pub(super) sources: HashMap<&'a Path, PathBuf>,
    /// The inputs that were renamed, perhaps with a folder above them, and have not been found.
    pub(super) lost: HashSet<&'a Path>,
    /// The folders that the program left, which were not there before, and may be new or any of those.
    pub(super) strays: BTreeSet<&'a Path>,
}

impl<'a> MovedFolders<'a> {
    /// `files` has the new and the old path of each file that was moved.
    pub(super) fn find(
        draft: &'a Draft,
        site: &Site,
        originals: &Originals,
        files: &'a [(&'a Path, PathBuf)],
    ) -> Self {
        let removed = HashSet::<_>::from_iter(draft.removed_folders.iter().map(|it| &**it));
        let left = draft.changes.iter().filter(|it| it.1.left == Content::Folder).map(|it| &**it.0);
        let is_made =
            |it: &&Path| removed.contains(it) || Content::at(&site.target, it) != Content::Folder;
        let mut this = Self {
            sources: HashMap::new(),
            lost: removed.iter().copied().filter(|it| draft.may_have_moved(it)).collect(),
            strays: left.filter(is_made).collect(),
        };
        for to in this.strays.clone() {
            originals.source_of(to).into_iter().for_each(|from| this.pair(to, from));
        }
        this.pair_by_files(draft, files);
        this.pair_by_parents();
        this.pair_by_entries(draft);
        this.pair_by_parents();
        this
    }

    fn pair(&mut self, to: &'a Path, from: PathBuf) {
        self.strays.remove(to);
        self.lost.remove(&*from);
        self.sources.insert(to, from);
    }

    /// Takes those of `pairs` that share neither path with another.
    fn pair_if_sole(&mut self, pairs: BTreeSet<(&'a Path, &'a Path)>) {
        let mut counts = HashMap::<_, [usize; 2]>::new();
        for &(to, from) in &pairs {
            counts.entry(to).or_default()[0] += 1;
            counts.entry(from).or_default()[1] += 1;
        }
        let sole = pairs.into_iter().filter(|it| counts[it.0][0] == 1 && counts[it.1][1] == 1);
        sole.for_each(|(to, from)| self.pair(to, from.into()));
    }

    fn pair_by_files(&mut self, draft: &Draft, files: &'a [(&'a Path, PathBuf)]) {
        let pairs = files.iter().flat_map(|(to, from)| {
            // What was renamed by itself says nothing of the folders above it.
            let carried = to.ancestors().zip(from.ancestors());
            let carried = carried.take_while(|it| !draft.was_renamed(it.1));
            let folders = carried.map_while(|it| it.0.parent().zip(it.1.parent()));
            folders.take_while(|it| self.strays.contains(it.0) && self.lost.contains(it.1))
        });
        self.pair_if_sole(pairs.collect());
    }

    fn pair_by_parents(&mut self) {
        for to in self.strays.clone() {
            let parent = to.parent().and_then(|it| self.sources.get(it));
            let from = parent.zip(to.file_name()).map(|(parent, name)| parent.join(name));
            if let Some(from) = from.filter(|it| self.lost.contains(&**it)) {
                self.pair(to, from);
            }
        }
    }

    /// Pairs a renamed folder with the only one that has just its names in it.
    fn pair_by_entries(&mut self, draft: &'a Draft) {
        let (mut before, mut after) = (Entries::new(), Entries::new());
        for (path, change) in &draft.changes {
            let Some((folder, name)) = path.parent().zip(path.file_name()) else { continue };
            if matches!(&change.found, Found::Shown(old) if *old != Content::Nothing) {
                before.entry(folder).or_default().push(name);
            }
            if change.left != Content::Nothing {
                after.entry(folder).or_default().push(name);
            }
        }
        let mut alike = BTreeMap::<_, [Vec<&Path>; 2]>::new();
        // Any folder may be an empty one that has since been filled.
        for &to in self.strays.iter().filter(|it| after.contains_key(*it) || self.strays.len() == 1)
        {
            alike.entry(after.get(to)).or_default()[0].push(to);
        }
        for &from in self.lost.iter().filter(|it| draft.was_renamed(it)) {
            alike.entry(before.get(from)).or_default()[1].push(from);
        }
        for [to, from] in alike.into_values() {
            if let ([to], [from]) = (&*to, &*from) {
                self.pair(to, from.into());
            }
        }
    }
}
