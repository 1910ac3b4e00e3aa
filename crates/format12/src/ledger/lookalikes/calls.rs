//! Compares a new call with those that its parent is known to make.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{Rules, TaskId};
use serde::{Deserialize, Serialize};

use crate::ledger::Job;

const ENTRY_BYTES: u64 = 48;

/// A hash of some of a call.
pub(super) type Key = [u8; 8];

/// The ways in which two calls can be alike.
#[derive(Clone, Copy)]
pub(super) struct Keys {
    pub(super) exact: Key,
    /// Its entrypoint and arguments, but for their handles.
    outline: Key,
    pub(super) entrypoint: Key,
}

impl Keys {
    pub(super) fn of(job: &Job, id: TaskId) -> Self {
        let spec = &job.tasks[&id].spec;
        let shorten = |hash: &[u8; 32]| std::array::from_fn(|at| hash[at]);
        let entrypoint = blake3::hash(spec.entrypoint.as_bytes());
        let outline = blake3::keyed_hash(entrypoint.as_bytes(), &spec.args.value);
        Self {
            exact: shorten(&job.renewals.first_hash(spec).0),
            outline: shorten(outline.as_bytes()),
            entrypoint: shorten(entrypoint.as_bytes()),
        }
    }

    pub(super) fn closest_first(self) -> [Key; 3] {
        [self.exact, self.outline, self.entrypoint]
    }
}

impl Job {
    /// Of some tasks that are each like one step by some key, the one that is closer than all the others.
    /// One entrypoint may serve many steps, so that alone counts only once lost data has changed the job's values.
    pub(super) fn closest_of(
        &self,
        candidates: &[(TaskId, Key)],
        rules: Rules,
    ) -> Option<(TaskId, Key)> {
        let distance = |&(id, by): &(TaskId, Key)| {
            Keys::of(self, id).closest_first().iter().position(|&key| key == by)
        };
        let least = candidates.iter().map(distance).min()?;
        let mut closest = candidates.iter().copied().filter(|it| distance(it) == least);
        let (id, by) = closest.next().filter(|_| closest.next().is_none())?;
        let is_entrypoint_enough = rules < Rules::Format12 || self.has_started_afresh();
        (is_entrypoint_enough || by != Keys::of(self, id).entrypoint).then_some((id, by))
    }
}

/// What the known calls that are most like a new one say of it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Likeness {
    /// None of them is marked.
    Unmarked,
    /// There is only one, which is the marked `step`.
    Only { step: TaskId, by: Key },
    /// There are several, and some are marked.
    Unclear,
}

/// The calls that one parent is known to make.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct KnownCalls {
    /// The step that has each key, or `None` if several do.
    steps: BTreeMap<Key, Option<TaskId>>,
    marked: BTreeSet<Key>,
}

impl KnownCalls {
    pub(super) fn room_bytes(&self) -> u64 {
        (self.steps.len() + self.marked.len()) as u64 * ENTRY_BYTES
    }

    pub(super) fn note(&mut self, keys: Keys, step: TaskId) {
        for key in keys.closest_first() {
            self.steps.entry(key).or_insert(Some(step)).take_if(|it| *it != step);
        }
    }

    /// Notes that there may be others like this call.
    pub(super) fn note_unseen(&mut self, keys: Keys) {
        self.steps.extend(keys.closest_first().map(|key| (key, None)));
    }

    pub(super) fn mark(&mut self, keys: Keys, step: TaskId) {
        self.note(keys, step);
        self.marked.extend(keys.closest_first());
    }

    pub(super) fn compare(&self, keys: Keys) -> Likeness {
        let closest = keys.closest_first().iter().find_map(|key| self.steps.get_key_value(key));
        match closest.filter(|(key, _)| self.marked.contains(*key)) {
            None => Likeness::Unmarked,
            Some((&by, &Some(step))) => Likeness::Only { step, by },
            Some((_, None)) => Likeness::Unclear,
        }
    }
}
