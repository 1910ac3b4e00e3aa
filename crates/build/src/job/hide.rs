//! Chooses the old outputs that are [`Hidden`], and keeps track of which are Kiln's own.

use ahash::AHashSet;
use kiln_ninja::EdgeId;
use rayon::prelude::*;

use super::{Job, observed::Seen};
use crate::{
    build::Build,
    disk::State,
    paths::{Resolver, is_within},
    project::Step,
    shown::Hidden,
    stale::Survey,
    write::Effects,
};

/// What comes before the path of a file that is about to be emptied or removed.
const OVERWRITERS: [&str; 6] = [" -o", " -MF", " -MT", " -MQ", "rm -f", " -E remove"];

/// Whether the first thing that `line` does with `path` is to write over it without looking.
fn overwrites(line: &str, path: &str) -> bool {
    let ends_word = |it: char| it.is_whitespace() || "<>;&|'\"".contains(it);
    let is_whole = |&(at, _): &(usize, _)| {
        line[at + path.len()..].chars().next().is_none_or(ends_word)
            && line[..at].ends_with(|it| ends_word(it) || "/=".contains(it))
    };
    let Some((at, _)) = line.match_indices(path).find(is_whole) else { return false };
    let before = line[..at].trim_end_matches([' ', '\'', '"']);
    let is_emptied = before.strip_suffix('>').is_some_and(|it| !it.ends_with(['>', '<']));
    let words = Vec::from_iter(line.split(' '));
    let is_copied_over =
        matches!(words[..], ["cp", from, to] if to == path && !from.starts_with('-'));
    is_emptied || is_copied_over || OVERWRITERS.iter().any(|it| before.ends_with(it))
}

impl Build<'_> {
    pub(crate) fn outputs_to_hide(&self, survey: &Survey, edges: &[EdgeId]) -> Hidden {
        let mut resolver = Resolver::new(&self.project.folder);
        let steps = self.stale_steps(survey, edges).filter(|it| !self.retried.contains(&it.id));
        let mut places = |step: Step| Vec::from_iter(step.files().map(|it| resolver.place(it)));
        let steps = Vec::from_iter(steps.map(|it| (it, places(it))));
        Hidden(steps.into_par_iter().flat_map_iter(|it| self.hidden_from(it.0, it.1)).collect())
    }

    /// A step that saw only some of its old outputs would be in a state that no build leaves.
    fn hidden_from(&self, step: Step, places: Vec<String>) -> Vec<(String, State)> {
        let files = places.into_iter().map(|it| (self.disk.state(&it), it));
        let mut files = Vec::from_iter(files.map(|(state, place)| (place, state)));
        let is_inside = |place: &str| is_within(place, &self.project.folder);
        let is_blind = |path| overwrites(&step.command.line, path) && self.known(step).is_some();
        // Any other program may add to its output what can no longer be made again, as `tar r` does.
        let is_remade = |place| {
            self.is_compile(step)
                || !step.command.restat && self.memory.habits.derived.contains(place)
        };
        let are_spare = step.files().zip(&files).all(|(path, (place, state))| match state {
            State::Missing => true,
            State::File { .. } if is_inside(place) => {
                self.is_own(place, state) && is_remade(place) || is_blind(path)
            }
            _ => false,
        });
        files.retain(|it| is_inside(&it.0) && (are_spare || it.1 == State::Missing));
        files
    }

    /// Takes for Kiln's own what steps on this machine have made from a secret, in place of `spare`.
    /// It can never be shown, and would otherwise keep its step here for good.
    pub(crate) fn adopt_derived(&mut self, spare: Hidden) {
        for place in spare.0.into_keys().filter(|it| self.memory.habits.derived.contains(it)) {
            if let State::File { handle, .. } = self.disk.state(&place) {
                self.memory.own_outputs.insert(place, handle);
            }
        }
    }

    pub(super) fn is_own(&self, place: &str, state: &State) -> bool {
        let own = self.memory.own_outputs.get(place);
        matches!(state, State::File { handle, .. } if own == Some(handle))
    }
}

impl Job<'_, '_> {
    /// Whether a step gets another try, in which it sees its old outputs. If it has not written one,
    /// there is no telling whether it would have kept it, read it or removed it.
    pub(super) fn wants_old_output(
        &mut self,
        id: EdgeId,
        seen: &Seen,
        effects: &Effects,
        has_failed: bool,
    ) -> bool {
        let (build, hidden) = (&mut *self.build, &self.fetcher.shown.hidden);
        let Some(step) = build.project.step(id) else { return false };
        let was_sought =
            |place: &str| seen.facts.iter().any(|&it| build.memory.fact(it).0 == place);
        let is_wanted = |place: String| {
            matches!(hidden.0.get(&place), Some(State::File { .. }))
                && !effects.contains_key(&place)
                && (!has_failed || was_sought(&place))
        };
        step.files().map(|it| self.resolver.place(it)).any(is_wanted) && build.retried.insert(id)
    }

    /// Notes the outputs that a step could make again out of nothing. It could not if it changed other
    /// files too: it may have moved one into its output, or noted there what is in that.
    pub(super) fn note_own_outputs(&mut self, id: EdgeId, effects: &Effects) {
        let declared = self.build.project.step(id).into_iter().flat_map(Step::files);
        let declared = AHashSet::from_iter(declared.map(|it| self.resolver.place(it)));
        let is_pure = effects.iter().all(|(place, it)| match declared.contains(place) {
            _ if it.changes_nothing() || it.left == State::Folder => true,
            is_declared => is_declared && (it.is_spare || it.found == State::Missing),
        });
        for place in declared {
            let Some(effect) = effects.get(&place).filter(|it| !it.changes_nothing()) else {
                continue;
            };
            let own = &mut self.build.memory.own_outputs;
            match effect.left {
                State::File { handle, .. } if is_pure => own.insert(place, handle),
                _ => own.remove(&place),
            };
        }
    }
}

#[test]
fn only_what_is_emptied_or_removed_first_is_overwritten() {
    let blind = ["cc -MF out.d -o out a.c", "cat a >out", "rm -f out && ar r out a", "cp a out"];
    assert!(blind.iter().all(|it| overwrites(it, "out")));
    let others = ["cat a >>out", "ar r out a", "cat ./out a >t; cat t >out", "cp -n a out", "make"];
    assert!(!others.iter().any(|it| overwrites(it, "out")));
}
