//! Has `kiln_files` make those of a confined run's changes that the rule allows, all or none.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{MetadataExt, symlink},
    path::PathBuf,
};

use ahash::{AHashMap, AHashSet};
use kiln_files::{Access, Change, Found, Refusal, Site};

use super::layers::Captured;
use crate::{
    disk::{State, nanoseconds},
    paths,
    recheck::Outcome,
    write::{content, set_time},
};

impl Captured {
    /// `found` has the places to write, and what each must still hold. Each file gets the time that
    /// the command left on it. Only the step's `own` files can become more public than they are.
    pub fn write(
        &self,
        (folder, tops): (&str, &[String]),
        found: &Outcome,
        own: &AHashSet<String>,
    ) -> Result<(), Refusal> {
        let tops = tops.iter().map(|it| paths::relative(it, folder)).collect();
        let site = Site::open(folder.as_ref(), tops)?;
        let (mut changes, mut times_ns) = (BTreeMap::new(), Vec::new());
        // Where each file of the layers is to be found here, so that its other names can be links.
        let mut firsts = AHashMap::<u64, PathBuf>::new();
        let (same, others): (Vec<_>, _) = found.iter().partition(|it| self.outcome[it.0] == *it.1);
        for (index, (place, old)) in same.into_iter().chain(others).enumerate() {
            let (new, mut staged, mut access) = (&self.outcome[place], None, Access::Untouched);
            if let Some(source) = self.sources.get(place) {
                let (left, name) = (source.symlink_metadata()?, format!("left-{index}"));
                let (mode, path) = (left.mode() & 0o7777, site.staging_path().join(&name));
                let time_ns = nanoseconds(left.mtime(), left.mtime_nsec());
                let first = firsts.get(&left.ino());
                let inode = |it: &PathBuf| fs::metadata(it).ok().map(|it| (it.dev(), it.ino()));
                let has_arrived = match new {
                    State::Folder => false,
                    _ if old == new && first.is_none_or(|it| inode(it) == inode(&place.into())) => {
                        false
                    }
                    State::Symlink(target) => symlink(target, &path).map(|()| true)?,
                    _ if first.is_some_and(|it| fs::hard_link(it, &path).is_ok()) => true,
                    _ => fs::copy(source, &path).and(set_time(&path, time_ns)).map(|()| true)?,
                };
                firsts.entry(left.ino()).or_insert(if has_arrived { path } else { place.into() });
                times_ns.extend((left.is_file() && !has_arrived).then_some((place, time_ns)));
                staged = has_arrived.then(|| name.into());
                access = if own.contains(place) { Access::Exact } else { Access::Chosen }(mode);
            }
            let (found, left) = (Found::Shown(content(old)), content(new));
            changes.insert(paths::relative(place, folder), Change { found, left, staged, access });
        }
        changes.retain(|path, _| path.file_name().is_some());
        site.apply(&changes)?;
        let dated: io::Result<()> =
            times_ns.iter().try_for_each(|it| set_time(it.0.as_ref(), it.1));
        Ok(dated?)
    }
}
