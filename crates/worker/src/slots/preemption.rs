//! Which holder of a slot is asked to make way, and for whom.

use std::{cmp::Reverse, time::Duration};

use kiln_types::{AttemptId, Phase};
use tokio::time::Instant;

use super::{Slots, seat::Reason};
use crate::signal::Hold;

/// How long a woken attempt waits for a slot before it takes one from its own job.
const WOKEN_WAITS: Duration = Duration::from_millis(250);
/// Preemption stops once this many started guests for each slot wait to resume.
const MAX_SUSPENDED_PER_SLOT: usize = 4;

impl Slots {
    /// A woken parent must not wait behind its own children for ever: it may be about to cancel
    /// them, or to spawn work for idle nodes.
    pub(crate) fn make_way_for_woken(&self) {
        for job in &self.asking {
            let Some((ticket, (_, since))) = self.jobs[job].queue.first_key_value() else {
                continue;
            };
            let of_job = self.preemptible().filter(|(id, _)| id.task.job == *job);
            if ticket.reason == Reason::Woken
                && since.elapsed() > WOKEN_WAITS
                && let Some((victim, _)) = of_job.max_by_key(|&(_, since)| since)
            {
                self.seats[&victim].signal.set_hold(Hold::Wanted);
            }
        }
    }

    /// Asks one holder to make way for each queued attempt that outranks it.
    pub(super) fn preempt(&mut self) {
        let mut jobs: Vec<_> = self.asking.iter().map(|job| &self.jobs[job]).collect();
        jobs.retain(|job| job.standing.entitled);
        jobs.sort_by_key(|job| job.standing.rank());
        let claims = jobs.iter().flat_map(|job| job.queue.keys().map(|_| job.standing));
        let making_way = self.holders.len() - self.preemptible().count();
        for claim in claims.skip(making_way) {
            match self.victim().filter(|&victim| claim.preempts(&self.standing(victim))) {
                Some(victim) => self.seats[&victim].signal.set_hold(Hold::Wanted),
                None => return,
            }
        }
    }

    /// Of the heaviest job's attempts, the one that has run least and is not known to be long: a
    /// long one is likelier to be what its job is waiting for.
    pub(super) fn victim(&self) -> Option<AttemptId> {
        let holders = self.preemptible();
        let youngest = |&(id, since): &(AttemptId, Instant)| {
            let held = self.seats[&id].spent[Phase::Computing] + since.elapsed();
            (self.standing(id).rank(), Reverse(held.max(self.seats[&id].expected)))
        };
        let (victim, _) = holders.max_by_key(youngest)?;
        let queue = self.jobs[&victim.task.job].queue.keys();
        let limit = MAX_SUSPENDED_PER_SLOT * self.count;
        let suspended =
            queue.take(limit).take_while(|ticket| ticket.reason != Reason::Fresh).count();
        (suspended < limit && !self.memory_is_full).then_some(victim)
    }

    pub(super) fn preemptible(&self) -> impl Iterator<Item = (AttemptId, Instant)> {
        let holders = self.holders.iter().map(|(&id, &since)| (id, since));
        holders.filter(|(id, _)| self.seats[id].signal.is(Hold::Held))
    }
}
