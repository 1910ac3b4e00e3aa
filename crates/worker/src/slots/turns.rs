//! The node's half of the rule for progress: an attempt that has begun never waits for a slot for ever.
//!
//! The holders may never end until it has run, even if they are another job's, whose own parent waits
//! elsewhere behind this one's children. So whatever its rank, it gets short *turns*. A node gives one at a time,
//! to each user in rotation, and all together take at most a tenth of one slot.

use std::{collections::BTreeMap, time::Duration};

use kiln_types::{AttemptId, JobId, Phase};
use tokio::time::Instant;

use super::{
    JobQueue, Slots,
    entry::{LEAF, QueueKey, QueueReason},
};
use crate::signal::SlotHold;

const TURN: Duration = Duration::from_millis(100);
/// The next turn begins only after this many times as long as the last one took.
const REST_FACTOR: u32 = 9;
/// How long a parent or a woken attempt waits for a turn. It may need only a moment.
const URGENT_WAITS: Duration = Duration::from_millis(500);
const PREEMPTED_WAITS: Duration = Duration::from_secs(2);
/// A large job's suspended leaf takes no turns from a modest user until it has waited this long in all.
/// Most tasks end sooner, and so run at full speed.
const WAITS_BEHIND_MODEST: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Turns {
    /// The attempt that has its turn, or gets the next slot for it.
    pub(super) current: Option<AttemptId>,
    /// The attempt that has given up its slot for the turn, and gets it back afterwards.
    pub(super) lender: Option<AttemptId>,
    rests_until: Option<Instant>,
    count: u64,
}

/// A job's place in the rotation.
#[derive(Default)]
pub(super) struct JobTurns {
    /// The number of its latest turn, among the node's.
    latest: u64,
    goes_to_oldest: bool,
}

impl Turns {
    /// Ends the attempt's turn, if it has one, in which it held a slot for `held`.
    pub(super) fn end(&mut self, id: AttemptId, held: Duration) {
        if self.current.take_if(|current| *current == id).is_some() {
            // It is not the others' fault if a guest is slow to yield.
            self.rests_until = Some(Instant::now() + held.min(10 * TURN) * REST_FACTOR);
        }
    }
}

impl Slots {
    /// Ends the current turn if its time is up, or begins the next if one is due.
    pub(crate) fn give_turns(&mut self) {
        if let Some(id) = self.turns.current {
            if self.holders.get(&id).is_some_and(|since| since.elapsed() >= TURN) {
                self.entries[&id].signal.set_hold(SlotHold::YieldRequested);
            }
        } else if self.turns.rests_until.is_none_or(|end| end <= Instant::now())
            && let Some(id) = self.next_in_turn()
            && let Some(job) = self.jobs.get_mut(&id.task.job)
        {
            self.turns.count += 1;
            self.turns.current = Some(id);
            job.turns =
                JobTurns { latest: self.turns.count, goes_to_oldest: !job.turns.goes_to_oldest };
            self.turns.lender = self.victim();
            if let Some(victim) = self.turns.lender {
                self.entries[&victim].signal.set_hold(SlotHold::YieldRequested);
            }
        }
    }

    fn next_in_turn(&self) -> Option<AttemptId> {
        let is_lender_modest = self.victim().is_some_and(|it| self.share_rank(it).is_modest);
        let holds_back = |key: &QueueKey, id: AttemptId| {
            is_lender_modest
                && key.level == LEAF
                && !self.share_rank(id).is_modest
                && self.entries[&id].time_in(Phase::Queueing) < WAITS_BEHIND_MODEST
        };
        let due = |job: &JobId| Some((&self.jobs[job], self.jobs[job].next_in_turn(holds_back)?));
        let due = Vec::from_iter(self.queued_jobs.iter().filter_map(due));
        let mut latest_by_user = BTreeMap::new();
        for job in self.jobs.values().filter(|_| !due.is_empty()) {
            let latest = latest_by_user.entry(job.share_rank.user).or_insert(0);
            *latest = job.turns.latest.max(*latest);
        }
        let place = |job: &JobQueue| (latest_by_user[&job.share_rank.user], job.turns.latest);
        due.into_iter().min_by_key(|(job, _)| place(job)).map(|(_, id)| id)
    }
}

impl JobQueue {
    /// Every other turn goes to the first in the queue, so that a parent need not wait for all its
    /// children to have theirs. The rest go to whichever has waited longest, so that none is left out.
    fn next_in_turn(&self, holds_back: impl Fn(&QueueKey, AttemptId) -> bool) -> Option<AttemptId> {
        let mut due = (self.queue.iter())
            .filter(|(key, (id, since))| is_due(key, since.elapsed()) && !holds_back(key, *id));
        match self.turns.goes_to_oldest {
            true => due.min_by_key(|(key, _)| key.number),
            false => due.next(),
        }
        .map(|(_, &(id, _))| id)
    }
}

fn is_due(key: &QueueKey, waited: Duration) -> bool {
    match key.reason {
        QueueReason::Fresh => false,
        QueueReason::Preempted if key.level == LEAF => waited > PREEMPTED_WAITS,
        QueueReason::Preempted | QueueReason::Woken => waited > URGENT_WAITS,
    }
}
