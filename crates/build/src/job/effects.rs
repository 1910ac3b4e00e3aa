//! Works out, for each place that a step changed, what it found there and what it left.

use std::fs;

use kiln_ninja::EdgeId;

use super::Job;
use crate::{
    disk::{PYTHON_CACHE, State, is_bookkeeping},
    fetch::{Change, Fetched},
    paths,
    write::{Effect, Effects},
};

impl Job<'_, '_> {
    pub(super) fn effects(&mut self, id: EdgeId, fetched: &Fetched) -> Effects {
        let mut effects = Effects::new();
        for place in &fetched.removed {
            self.effect(&mut effects, place).left = State::Missing;
        }
        for (place, change) in &fetched.changes {
            self.add_change(&mut effects, place, change);
        }
        // A folder that was removed is there again if something is left in it.
        let filled = effects.iter().filter(|it| it.1.left != State::Missing);
        let above = filled.flat_map(|it| paths::ancestors(it.0).skip(1));
        let is_removed = |it: &&str| effects.get(*it).is_some_and(|it| it.left == State::Missing);
        for folder in Vec::from_iter(above.filter(is_removed).map(String::from)) {
            self.effect(&mut effects, &folder).left = State::Folder;
        }
        let declared = self.build.project.step(id).into_iter().flat_map(|it| it.files());
        let is_spare = |place: &String| {
            effects.get(place).is_some_and(|it| self.build.is_own(place, &it.found))
        };
        for place in Vec::from_iter(declared.map(|it| self.resolver.place(it)).filter(is_spare)) {
            self.effect(&mut effects, &place).is_spare = true;
        }
        effects
    }

    fn effect<'a>(&self, effects: &'a mut Effects, place: &str) -> &'a mut Effect {
        effects.entry(place.into()).or_insert_with(|| self.writer.no_effect(place))
    }

    fn add_change(&self, effects: &mut Effects, place: &str, change: &Change) {
        let effect = self.effect(effects, place);
        match change {
            Change::Removed => {
                effect.left = State::Missing;
                for inner in self.writer.unsent_below(place) {
                    self.effect(effects, inner).left = State::Missing;
                }
            }
            Change::Folder => effect.left = State::Folder,
            Change::Symlink(to) => effect.left = State::Symlink(self.build.mapping.inward(to)),
            Change::Mode(mode) => effect.mode = Some(*mode),
            Change::File { object, executable, staged } => {
                effect.left = State::File { handle: object.handle, executable: *executable };
                (effect.blob, effect.staged) = (Some(object.clone()), staged.clone());
            }
            Change::HardLinks(others) => {
                for name in others.iter().map(String::as_str).chain([place]) {
                    effects
                        .get_mut(name)
                        .into_iter()
                        .for_each(|it| _ = it.first_name.get_or_insert(place.into()));
                }
            }
        }
    }

    /// Whether a step may have left the only copy of a file where no result keeps it.
    pub(super) fn would_lose_a_file(&self, fetched: &Fetched, effects: &Effects) -> bool {
        effects.iter().filter(|it| it.1.displaces_work()).any(|(place, effect)| {
            let path = self.build.mapping.outward(place);
            fetched.has_dropped_any
                || fetched.in_scratch.may_hold(path[1..].as_ref(), effect.left == State::Missing)
        })
    }

    /// Whether a step changed or moved a file that has a name which it was not shown.
    pub(super) fn would_part_a_link(&self, id: EdgeId, effects: &Effects) -> bool {
        let is_compile = self.build.project.step(id).is_some_and(|it| self.build.is_compile(it));
        !is_compile
            && kiln_files::linked_elsewhere(effects.keys())
                .iter()
                .any(|&it| effects[it].displaces_work())
    }

    /// Whether a step may have moved something that has extended attributes, which a result lacks.
    pub(super) fn would_lose_tags(effects: &Effects) -> bool {
        effects.iter().any(|(place, effect)| {
            matches!(effect.found, State::File { .. } | State::Folder)
                && effect.left == State::Missing
                && !effect.is_spare
                && fs::File::open(place).is_ok_and(|it| !kiln_files::tags_of(&it).is_empty())
        })
    }

    /// What is here and was kept from the step, but would be replaced, or would go with its folder.
    pub(super) fn unshown_in(&self, effects: &Effects, fetched: &Fetched) -> Vec<String> {
        let shown = &self.fetcher.shown;
        let withheld = shown.withheld.read();
        let kept_from_steps = |place: &str| {
            let mut inside =
                paths::ancestors(place).take_while(|it| !shown.choice.folders.contains(*it));
            let top = inside.find(|it| {
                let name = paths::split(it).1;
                withheld.contains_key(*it)
                    || is_bookkeeping(name)
                    || [PYTHON_CACHE, kiln_files::MARK].contains(&name)
            });
            top.filter(|_| fs::symlink_metadata(place).is_ok()).map(String::from)
        };
        let added = effects.iter().filter(|it| it.1.found == State::Missing);
        let mut unshown = Vec::from_iter(added.filter_map(|it| kept_from_steps(it.0)));
        let is_folder = |it: &&String| effects.get(*it).is_some_and(|it| it.found == State::Folder);
        for folder in fetched.removed.iter().filter(is_folder) {
            let entries = fs::read_dir(folder).into_iter().flatten().flatten();
            let places = entries.map(|it| it.path().to_string_lossy().into_owned());
            let is_unsendable =
                |it: &str| it.contains('\u{fffd}') || shown.choice.folders.contains(it);
            let left_behind = places.filter(|it| !effects.contains_key(it));
            unshown.extend(
                left_behind.filter(|it| kept_from_steps(it).is_some() || is_unsendable(it)),
            );
        }
        unshown
    }
}
