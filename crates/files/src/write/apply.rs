//! Makes a set of changes, all or none. `kiln exec`, `run` and `get` all write through this.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
};

use super::{
    change::{Change, Content, Found, Refusal, leads_nowhere},
    journal,
    moves::{Action, Move},
    plan::plan,
    staging::Site,
};

/// Changes that have been made. They can be undone for as long as their [`Site`] lives.
pub struct Applied {
    moves: Vec<Move>,
    /// Whether a later command undoes them if this one is killed halfway.
    is_journaled: bool,
}

impl Applied {
    /// Each path from which something was taken, and where that is now.
    pub(super) fn displaced(&self) -> impl Iterator<Item = (&Path, &Path)> {
        self.moves.iter().filter_map(|it| Some((&*it.path, &*it.old()?.kept)))
    }

    /// The paths at which something was done.
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.moves.iter().map(|it| &*it.path)
    }
}

impl Site {
    /// Makes all of `changes`, or none. Their paths are from the target.
    pub fn apply(&self, changes: &BTreeMap<PathBuf, Change>) -> Result<Applied, Refusal> {
        let moves = plan(self, changes)?;
        let is_in_place = changes.values().any(|it| matches!(it.found, Found::Shown(_)));
        // By the next command, a whole folder may have the user's files in it.
        let has_tree =
            moves.iter().filter_map(Move::arrival).any(|it| it.content == Content::Folder);
        let is_journaled = is_in_place && !has_tree && !moves.is_empty();
        let applied = Applied { moves, is_journaled };
        self.begin(&applied)?;
        let (moves, mut begun_count) = (&applied.moves, 0);
        let mut begun = moves.iter().inspect(|_| begun_count += 1);
        let named = |it: &Move, done: Result<_, _>| done.map_err(|e| self.refusal_at(&it.path, e));
        let made = begun
            .try_for_each(|it| named(it, it.make(&self.target)))
            .and_then(|()| Ok(self.sync_moved(&applied)?))
            .and_then(|()| moves.iter().try_for_each(|it| named(it, it.verify(&self.target))));
        let Err(refusal) = made else { return Ok(self.end(&applied).map(|()| applied)?) };
        match self.roll_back(&applied, begun_count) {
            Ok(()) => Err(refusal),
            Err(error) => Err(io::Error::other(format!("{refusal}; {error}")).into()),
        }
    }

    /// Takes back all of `applied`, or none of it if something that it left has been changed since.
    /// What was applied later at the same paths must have been undone.
    pub fn undo(&self, applied: &Applied) -> Result<(), Refusal> {
        let mut later = BTreeSet::new();
        for last in applied.moves.iter().rev().filter(|it| later.insert(&it.path)) {
            let Action::Swap { old, new } = &last.action else { continue };
            let (now, left) = (Content::at(&self.target, &last.path), new.as_ref());
            let may_be_gone = left.is_none() || old.as_ref().is_none_or(|it| it.is_spare);
            if left.map(|it| &it.content) != Some(&now) && !(may_be_gone && now == Content::Nothing)
            {
                return Err(Refusal::Changed(self.path.join(&last.path)));
            }
        }
        self.begin(applied)?;
        Ok(self.roll_back(applied, applied.moves.len())?)
    }

    fn begin(&self, applied: &Applied) -> io::Result<()> {
        if applied.is_journaled { journal::write(self, &applied.moves) } else { Ok(()) }
    }

    fn end(&self, applied: &Applied) -> io::Result<()> {
        if applied.is_journaled { journal::remove(self) } else { Ok(()) }
    }

    /// Undoes the first `count` moves.
    fn roll_back(&self, applied: &Applied, count: usize) -> io::Result<()> {
        let moves = &applied.moves[..count];
        for it in moves.iter().rev() {
            it.undo(&self.target).map_err(|error| {
                let error = self.error_at(&it.path, error);
                io::Error::other(format!("the next command here will put back the old files, since this one cannot: {error}"))
            })?;
        }
        let trouble = journal::rescue_all(&self.target, &self.path, moves, false)?;
        _ = self.sync_moved(applied);
        self.end(applied)?;
        trouble.map_or(Ok(()), Err)
    }

    /// Names, in `refusal`, a path that is relative to the target.
    pub(super) fn refusal_at(&self, path: &Path, refusal: Refusal) -> Refusal {
        match refusal {
            Refusal::Changed(_) => Refusal::Changed(self.path.join(path)),
            Refusal::InUse(_) => Refusal::InUse(self.path.join(path)),
            Refusal::Failed(error) => self.error_at(path, error).into(),
        }
    }

    fn sync_moved(&self, applied: &Applied) -> io::Result<()> {
        let folders = BTreeSet::from_iter(applied.paths().filter_map(Path::parent));
        let annexes = self.annexes.lock();
        if self.is_synced_as_a_whole(folders.len()) && annexes.is_empty() {
            return self.sync_all();
        }
        folders.into_iter().try_for_each(|path| {
            match self.target.descend(path).and_then(|folder| folder.sync()) {
                Err(error) if leads_nowhere(&error) => Ok(()),
                // A folder that may be written to but not read cannot be opened for this.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    annexes.values().map(|it| &it.site).chain([self]).try_for_each(Site::sync_all)
                }
                synced => synced.map_err(|error| self.error_at(path, error)),
            }
        })
    }
}
