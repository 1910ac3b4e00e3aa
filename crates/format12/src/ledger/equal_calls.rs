//! Promise 2, for branches of one parent that make equal calls.
//!
//! Equal calls are numbered in the order in which they are made. An attempt that is not shown just what the
//! earlier ones saw may make them in another order. So a child is a *guess* if something else has woken its
//! parent than when it was first spawned. If an attempt's equal calls could have exchanged children, that
//! attempt does not count, and the next runs them again.

use std::collections::BTreeMap;

use crate::protocol::{Spawn, SpawnCause};
use crate::types::{AttemptId, Rules, Spec, SpecHash, TaskId};
use serde::{Deserialize, Serialize};

use crate::ledger::{Job, Ledger, Task};

/// Each mix-up costs a restart. After this many in a row, all the children that could cause another run again.
const MAX_MIX_UPS_IN_A_ROW: u32 = 8;
/// A parent that goes on restarting, and cannot be shown what it saw, would run them again for ever.
const MAX_MIX_UPS: u32 = 64;

/// What is known of the equal calls of one parent that has started again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Guesses {
    /// The attempt that has made `calls`.
    attempt: u32,
    /// The first of each kind of call whose child was not certain.
    calls: BTreeMap<SpecHash, DoubtfulCall>,
    mix_ups: u32,
    mix_ups_in_a_row: u32,
    /// The attempt that had the last.
    mixed_up_in: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct DoubtfulCall {
    birth_order: u32,
    /// Why its child was first spawned, unless that is new.
    first_cause: Option<SpawnCause>,
    /// Why the call was made before any renewal, and why it is made now.
    #[serde(default)]
    moments: Option<[SpawnCause; 2]>,
}

impl DoubtfulCall {
    /// New children are as good as each other, and so are those that were spawned at one moment. Calls that
    /// were made together, and now are again, stay so even if one has been renewed.
    fn is_interchangeable_with(self, other: Self) -> bool {
        self.first_cause == other.first_cause && self.first_cause != Some(SpawnCause::UNKNOWN)
            || self.moments == other.moments && self.moments.is_some()
    }
}

fn is_same_moment(then: SpawnCause, now: SpawnCause) -> bool {
    [then, now].contains(&SpawnCause::INEVITABLE) || then == now && now != SpawnCause::UNKNOWN
}

impl Job {
    /// Whether equal calls of this spec may share one result anyway.
    fn may_share(&self, spec: &Spec) -> bool {
        self.reuse && spec.options.cache
    }

    fn as_doubtful(&self, attempt: AttemptId, spawn: &Spawn) -> Option<DoubtfulCall> {
        // A recomputation's result is compared with the original's.
        let parent = self.tasks.get(&attempt.task).filter(|it| it.recomputes.is_none())?;
        let child = self.tasks.get(&spawn.child);
        let is_doubtful = match child {
            Some(it) => {
                it.is_unclaimed_by(attempt.number) && !is_same_moment(it.cause, spawn.cause)
            }
            // Only a renewed child can be followed by an equal one that is not new.
            None => {
                spawn.cause != SpawnCause::INEVITABLE
                    && (self.guesses.contains_key(&attempt.task) || !parent.disowned.is_empty())
            }
        };
        (is_doubtful && !self.may_share(&spawn.spec)).then(|| DoubtfulCall {
            birth_order: parent.spawn_count,
            first_cause: child.map(|it| it.cause),
            moments: None,
        })
    }

    fn moments_of(&self, parent: TaskId, spawn: &Spawn, hash: SpecHash) -> Option<[SpawnCause; 2]> {
        let is_new = !self.tasks.contains_key(&spawn.child);
        let id = if is_new { self.renewals.next_first_id(parent, hash) } else { spawn.child };
        let selves = self.selves_of(id).filter(|it| it.parent == Some(parent));
        let moments = [selves.min_by_key(|it| it.first_spawned_by)?.cause, spawn.cause];
        (!moments.contains(&SpawnCause::UNKNOWN)).then_some(moments)
    }

    /// The children of `parent` that a later attempt could be given as guesses.
    fn guessable_children(&self, parent: TaskId) -> impl Iterator<Item = (TaskId, &Task)> {
        let children = self.tasks[&parent].children.iter().map(|&id| (id, &self.tasks[&id]));
        children.filter(|(_, it)| {
            it.spawned_by > 0
                && !it.is_replaced
                && it.cause != SpawnCause::INEVITABLE
                && !self.may_share(&it.spec)
        })
    }
}

impl Ledger {
    /// Call this before each spawn. Returns `Some` if it has ended the attempt instead.
    pub(crate) fn stop_if_mixed_up(&mut self, attempt: AttemptId, spawn: &Spawn) -> Option<()> {
        let AttemptId { task: parent, number } = attempt;
        let job = self.job(parent.job).filter(|_| number > 1 && self.rules >= Rules::Format11)?;
        let (call, hash) = (job.as_doubtful(attempt, spawn)?, job.renewals.first_hash(&spawn.spec));
        let moments = job.moments_of(parent, spawn, hash).filter(|_| self.rules >= Rules::Format12);
        let call = DoubtfulCall { moments, ..call };
        let job = self.job_mut(parent.job)?;
        let guesses = job.guesses.entry(parent).or_default();
        if std::mem::replace(&mut guesses.attempt, number) != number {
            guesses.calls.clear();
        }
        let first = *guesses.calls.entry(hash).or_insert(call);
        if first.birth_order == call.birth_order || first.is_interchangeable_with(call) {
            return None;
        }
        // An attempt between the two may have given way.
        let is_in_a_row = number <= guesses.mixed_up_in + 2;
        guesses.mix_ups_in_a_row = if is_in_a_row { guesses.mix_ups_in_a_row + 1 } else { 1 };
        (guesses.mix_ups, guesses.mixed_up_in) = (guesses.mix_ups + 1, number);
        let (count, count_in_a_row) = (guesses.mix_ups, guesses.mix_ups_in_a_row);

        let is_mixed_up = |(_, it): &(TaskId, &Task)| {
            (it.spawned_by < number || it.birth_order >= first.birth_order)
                && it.spec.args.value == spawn.spec.args.value
                && job.renewals.first_hash(&it.spec) == hash
        };
        let mixed_up = || job.guessable_children(parent).filter(is_mixed_up).map(|it| it.0);
        let marked = mixed_up().find(|&it| job.is_marked(parent, it));
        let again = match count_in_a_row < MAX_MIX_UPS_IN_A_ROW {
            true => Vec::from_iter(mixed_up()),
            false => Vec::from_iter(job.guessable_children(parent).map(|it| it.0)),
        };
        match marked {
            Some(marked) => self.fail_for_lookalike(marked),
            None if count < MAX_MIX_UPS => self.restart_without(attempt, again),
            None => {
                let message = format!(
                    "a task has started again {MAX_MIX_UPS} times, and Kiln could not tell its equal \
                     calls of `{}` apart; give them different arguments",
                    spawn.spec.entrypoint
                );
                self.fail_beyond_recovery(parent, message)
            }
        }
    }
}
