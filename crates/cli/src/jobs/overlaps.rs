//! Refuses a result that may be wrong because two mounts reach the same files here.
//!
//! Each mount is a copy of its own. That makes no difference unless the program changes something by
//! one path and looks at it by the other. `journal/overlay-and-linux.md` has the alternatives.

use std::{
    collections::HashMap,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use kiln_client::{Client, Error};
use kiln_files::Originals;
use kiln_types::Item;

use super::{exec::CommandResult, write_back::list};

/// The mounts that came from this machine, by paths that lead through no symlink.
pub(super) struct Overlaps(Originals);

impl Overlaps {
    /// `None` if the program sees each local file at only one path.
    pub fn of(originals: &Originals) -> Option<Self> {
        let mut this = Self(originals.clone());
        for mount in &mut this.0.mounts {
            mount.path = mount.path.canonicalize().unwrap_or(mount.path.clone());
        }
        let places =
            HashMap::<&Path, _>::from_iter(this.0.mounts.iter().map(|it| (&*it.path, &it.inside)));
        let has_any = this.0.mounts.iter().any(|mount| {
            let place_in =
                |outer| Some(places.get(outer)?.join(mount.path.strip_prefix(outer).ok()?));
            mount.path.ancestors().filter_map(place_in).any(|it| it != mount.inside)
        });
        has_any.then_some(this)
    }

    /// The result must list what the program looked at.
    pub async fn check(&self, client: &Client, output: &CommandResult) -> Result<()> {
        let (observed, removed) =
            tokio::try_join!(list(client, &output.observed), list(client, &output.removed))?;
        let rows = observed.split_terminator('\0').filter_map(|it| it.split_at_checked(1));
        let mut letters = HashMap::<&Path, String>::new();
        for (letter, path) in rows.chain(removed.split_terminator('\0').map(|it| ("r", it))) {
            *letters.entry(path.as_ref()).or_default() += letter;
        }
        let has = |path: &Path, letter| letters.get(path).is_some_and(|it| it.contains(letter));
        let root = output.files.object().clone().into();
        let left = client.files().with_all_below("".as_ref(), root).await.map_err(Error::from)?;
        let written = left.iter().filter(|it| has(&it.0, 'm') || !matches!(it.1, Item::Folder(_)));
        let removed = letters.keys().copied().filter(|it| has(it, 'r'));
        let places = self.0.mounts.iter().flat_map(|it| self.other_paths(&it.inside));
        let gone_along = Vec::from_iter(places.filter(|it| it.ancestors().any(|it| has(it, 'r'))));
        for path in written.map(|it| &it.0).chain(&gone_along).map(|it| &**it).chain(removed) {
            let Some(local) = self.local_path(path) else { continue };
            let has_come_or_gone = has(path, 'm') || path.ancestors().any(|it| has(it, 'r'));
            // A table of hard links has made one file of all of its paths.
            if !has_come_or_gone && local.metadata().is_ok_and(|it| it.nlink() > 1) {
                continue;
            }
            let was_seen = |other: &PathBuf| {
                letters.contains_key(&**other)
                    || has_come_or_gone && other.parent().is_some_and(|it| has(it, 'l'))
                    || other.ancestors().any(|it| has(it, 'r'))
            };
            if let Some(other) = self.other_paths(path).into_iter().find(was_seen) {
                bail!(
                    "two mounts each hold a copy of {}, which the program changed as /{} and also \
                     used as /{}, so its result was discarded; mount it once, or use one of those paths",
                    local.display(),
                    path.display(),
                    other.display()
                );
            }
        }
        Ok(())
    }

    fn local_path(&self, path: &Path) -> Option<PathBuf> {
        self.0.showing(path).map(|(mount, rest)| mount.path.iter().chain(rest).collect())
    }

    /// Where else the program sees what it sees at `path`.
    fn other_paths(&self, path: &Path) -> Vec<PathBuf> {
        let Some(local) = self.local_path(path) else { return Vec::new() };
        let mounts = self.0.mounts.iter();
        let all = mounts.filter_map(|it| {
            Some(it.inside.iter().chain(local.strip_prefix(&it.path).ok()?).collect())
        });
        all.filter(|it: &PathBuf| it != path && self.local_path(it).as_ref() == Some(&local))
            .collect()
    }
}
