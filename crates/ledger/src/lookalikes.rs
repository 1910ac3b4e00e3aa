//! Promise 4, for a step that comes back with other arguments.
//!
//! A fresh start or a retry may give a step other arguments, and so another first id. So while a parent has
//! yet to spawn again a child that a client has cancelled, each new child with that entrypoint is a
//! *lookalike*, and is cancelled too. It is spared only if its arguments, but for their handles, are those of
//! a sibling that was not cancelled. A lookalike of a cancelled task's ancestor runs, but its own children
//! are all lookalikes.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::{Spec, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Job, Task};

/// A cancel notes this many of a task's earlier siblings, so that it does not stall the shard.
const MAX_NOTED_SIBLINGS: usize = 32_768;
const VERDICT_BYTES: u64 = 24;
const PARENT_BYTES: u64 = 128;

/// A hash of the entrypoints from below a job's root down to a task.
type Role = [u8; 8];
/// A hash of a task's arguments, but for their handles.
type Outline = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum CancelVerdict {
    Spared,
    AboveCancelled,
    Cancelled,
}

/// It is empty unless a client has cancelled an inner task of the job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lookalikes {
    /// The ancestors of cancelled tasks and their lookalikes, by first id.
    parents: BTreeMap<TaskId, WatchedParent>,
    /// The gravest verdict on any task of each role and outline, and of each role.
    verdicts: BTreeMap<(Role, Option<Outline>), CancelVerdict>,
    /// The marked children that each parent's latest attempt has yet to spawn.
    missing: BTreeMap<TaskId, BTreeSet<(Role, TaskId)>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct WatchedParent {
    role: Role,
    /// The first ids of its children that are cancelled, or are above one that is.
    marked: BTreeSet<(Role, TaskId)>,
    is_lookalike: bool,
}

fn hash(first: &[u8], second: &[u8]) -> [u8; 8] {
    let hash = blake3::Hasher::new().update(first).update(second).finalize();
    std::array::from_fn(|at| hash.as_bytes()[at])
}

fn role_below(parent: Role, spec: &Spec) -> Role {
    hash(&parent, spec.entrypoint.as_bytes())
}

fn outline(spec: &Spec) -> Option<Outline> {
    Some(hash(&[], &spec.args.value))
}

impl Lookalikes {
    pub(crate) fn room_bytes(&self) -> u64 {
        self.verdicts.len() as u64 * VERDICT_BYTES + self.parents.len() as u64 * PARENT_BYTES
    }

    pub(crate) fn note_end(&mut self, id: TaskId) {
        self.missing.remove(&id);
    }

    fn note(&mut self, role: Role, spec: &Spec, verdict: CancelVerdict) {
        for key in [(role, outline(spec)), (role, None)] {
            let gravest = self.verdicts.entry(key).or_insert(verdict);
            *gravest = verdict.max(*gravest);
        }
    }

    fn watch(&mut self, first_id: TaskId, role: Role) -> &mut WatchedParent {
        self.parents.entry(first_id).or_insert_with(|| WatchedParent { role, ..Default::default() })
    }
}

impl Job {
    fn as_watched_parent(&self, id: TaskId) -> Option<&WatchedParent> {
        let parents = Some(&self.lookalikes.parents).filter(|it| !it.is_empty())?;
        parents.get(&self.first_id(id))
    }

    /// Call this before each attempt of the task begins.
    pub(crate) fn expect_marked_children(&mut self, id: TaskId) {
        let marked = self.as_watched_parent(id).map(|it| (id, it.marked.clone()));
        self.lookalikes.missing.extend(marked);
    }

    /// Call this for each spawn, whether or not the child is new.
    pub(crate) fn note_not_missing(&mut self, parent: TaskId, id: TaskId, spec: &Spec) {
        if let Some(role) = self.as_watched_parent(parent).map(|it| role_below(it.role, spec)) {
            let mark = (role, self.first_id(id));
            self.lookalikes.missing.entry(parent).and_modify(|it| _ = it.remove(&mark));
        }
    }

    /// Whether a child that has just been added may be one that a client has cancelled.
    pub(crate) fn looks_cancelled(&mut self, parent: TaskId, id: TaskId) -> bool {
        let Some(watched) = self.as_watched_parent(parent) else { return false };
        let spec = self.tasks[&id].spec.clone();
        let role = role_below(watched.role, &spec);
        let missing = self.lookalikes.missing.get(&parent);
        let next_missing = missing.and_then(|it| it.range((role, id.job.root())..).next());
        let is_in_its_place =
            next_missing.is_some_and(|it| it.0 == role) && self.selves_of(id).count() == 1;
        if watched.is_lookalike || is_in_its_place {
            return !self.judge_lookalikes(vec![(role, id)]).is_empty();
        }
        self.lookalikes.note(role, &spec, CancelVerdict::Spared);
        false
    }

    /// Notes a client's cancel. Returns the tasks that may already have taken the cancelled one's place.
    pub(crate) fn mark_cancelled(&mut self, id: TaskId) -> Vec<TaskId> {
        let line = Vec::from_iter(self.lineage(id));
        let (mut parent_role, mut lookalikes) = (Role::default(), Vec::new());
        for (&child, &parent) in line.iter().zip(line.iter().skip(1)).rev() {
            let spec = self.tasks[&child].spec.clone();
            let role = role_below(parent_role, &spec);
            // No attempt spawns a recomputation.
            if self.tasks[&child].recomputes.is_none() {
                self.mark(parent, parent_role, child, role);
                let verdict = match child == id {
                    true => CancelVerdict::Cancelled,
                    false => CancelVerdict::AboveCancelled,
                };
                self.lookalikes.note(role, &spec, verdict);
                for parent in self.renewals.ids_of(parent) {
                    let found = self.spawned_in_place_of(parent, child, role).unwrap_or_default();
                    lookalikes.extend(found.into_iter().map(|it| (role, it)));
                }
            }
            parent_role = role;
        }
        self.judge_lookalikes(lookalikes)
    }

    fn mark(&mut self, parent: TaskId, parent_role: Role, child: TaskId, role: Role) {
        if self.as_watched_parent(parent).is_none() {
            let siblings = self.tasks[&parent].children.iter().take(MAX_NOTED_SIBLINGS);
            let siblings = siblings.map(|it| &self.tasks[it]);
            for Task { spec, .. } in siblings.filter(|it| it.is_known_beside(&self.tasks[&child])) {
                self.lookalikes.note(role_below(parent_role, spec), spec, CancelVerdict::Spared);
            }
        }
        let (parent, child) = (self.first_id(parent), self.first_id(child));
        self.lookalikes.watch(parent, parent_role).marked.insert((role, child));
    }

    /// If the latest attempt of `parent` has not spawned `marked`, notes that. It then gives the children
    /// with the same entrypoint that have only ever been spawned without it.
    fn spawned_in_place_of(
        &mut self,
        parent: TaskId,
        marked: TaskId,
        role: Role,
    ) -> Option<Vec<TaskId>> {
        let own = self.selves_of(marked).filter(|it| it.parent == Some(parent));
        let last_spawned_by = own.map(|it| it.spawned_by).max().unwrap_or(0);
        let lacks_it = |it: &&Task| it.decided().is_none() && it.attempts > last_spawned_by;
        let children = self.tasks.get(&parent).filter(lacks_it)?.children.iter().copied();
        let is_lookalike = |id: &TaskId| {
            let is_known =
                |it: &Task| self.selves_of(marked).any(|other| it.is_known_beside(other));
            self.tasks[id].spec.entrypoint == self.tasks[&marked].spec.entrypoint
                && !self.selves_of(*id).any(is_known)
        };
        let spawned = children.rev().filter(|it| self.tasks[it].recomputes.is_none());
        let later = spawned.take_while(|it| self.tasks[it].first_spawned_by > last_spawned_by);
        let (found, mark) = (later.filter(is_lookalike).collect(), (role, self.first_id(marked)));
        self.lookalikes.missing.entry(parent).or_default().insert(mark);
        Some(found)
    }

    /// Returns those of these lookalikes and their descendants that must be cancelled.
    fn judge_lookalikes(&mut self, mut lookalikes: Vec<(Role, TaskId)>) -> Vec<TaskId> {
        let mut cancelled = Vec::new();
        while let Some((role, id)) = lookalikes.pop() {
            let (task, first_id) = (&self.tasks[&id], self.first_id(id));
            let keys = [(role, outline(&task.spec)), (role, None)];
            match keys.iter().find_map(|it| self.lookalikes.verdicts.get(it)) {
                None | Some(CancelVerdict::Spared) => {}
                Some(CancelVerdict::Cancelled) => cancelled.push(id),
                Some(CancelVerdict::AboveCancelled) => {
                    self.lookalikes.watch(first_id, role).is_lookalike = true;
                    let below = |it: &TaskId| (role_below(role, &self.tasks[it].spec), *it);
                    lookalikes.extend(task.children.iter().map(below));
                }
            }
        }
        cancelled
    }

    /// The task under each of the ids that it has had.
    pub(crate) fn selves_of(&self, id: TaskId) -> impl Iterator<Item = &Task> {
        self.renewals.ids_of(id).into_iter().filter_map(|it| self.tasks.get(&it))
    }
}

impl Task {
    /// Whether it is a sibling that was there while `other` was still wanted, and so has not replaced that.
    fn is_known_beside(&self, other: &Self) -> bool {
        self.parent == other.parent && self.first_spawned_by <= other.spawned_by
    }
}
