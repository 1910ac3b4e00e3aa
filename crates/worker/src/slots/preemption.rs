//! Chooses which holder of a slot must yield it, and to whom.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kiln_protocol::session::Length;
use kiln_types::{AttemptId, JobId, Phase};
use tokio::time::Instant;

use super::{
    FairShareRank, Slots,
    entry::{LEAF, QueueReason, SlotStatus},
    time_slicing::are_peers,
};
use crate::signal::SlotHold;

/// How long an attempt waits for a slot before it takes one from its own job.
const WOKEN_WAITS: Duration = Duration::from_millis(250);
/// How long a parent that computes keeps its slot from a task that has begun, and how long it then lends it.
const LOAN: Duration = Duration::from_secs(1);

/// The job that a better-ranked new attempt would preempt.
#[derive(Clone, Copy)]
pub(super) struct Victim {
    pub(super) rank: FairShareRank,
    /// How many slots it will hold once the preemptions under way are complete.
    pub(super) slots: u32,
    /// The length of its shortest attempt here.
    pub(super) length: Length,
}

impl Slots {
    /// A task that has begun cannot move to another node. So if all its job's slots here are held by
    /// parents that compute for long, they lend it those half of the time.
    pub(crate) fn lend_parents_slots(&mut self) {
        for job in Vec::from_iter(self.queued_jobs.iter().copied()) {
            let queue = self.jobs[&job].queue.iter();
            let begun = queue.filter(|(key, _)| key.reason != QueueReason::Fresh);
            let (lenders, waiters): (Vec<_>, Vec<_>) = begun
                .map(|(&key, &(id, since))| (key, id, since))
                .partition(|it| self.entries[&it.1].lends);
            for (mut key, id, _) in lenders.into_iter().filter(|(.., since)| since.elapsed() > LOAN)
            {
                self.entries.entry(id).and_modify(|entry| entry.lends = false);
                key.level = self.entries[&id].depth;
                self.set_status(id, SlotStatus::Queued(key));
            }
            let of_job = || self.preemptible().filter(|(id, _)| id.task.job == job);
            if waiters.is_empty() || of_job().any(|(id, _)| !self.entries[&id].is_parent) {
                continue;
            }
            let due = of_job().filter(|(_, since)| since.elapsed() > LOAN).min_by_key(|it| it.1);
            if let Some(entry) = due.and_then(|(id, _)| self.entries.get_mut(&id)) {
                (entry.lends, entry.has_lent) = (true, true);
                entry.signal.set_hold(SlotHold::YieldRequested);
            }
        }
    }

    /// Preempts an attempt of the same job for each woken attempt or parent that has queued for too long.
    /// It may be about to cancel the holders, or to spawn work for idle nodes. A woken attempt leaves
    /// alone the parents that may be its ancestors, and a preempted parent takes only from deeper tasks,
    /// unless it has lent its slot.
    pub(crate) fn preempt_for_woken(&self) {
        for job in &self.queued_jobs {
            let Some((key, (waiter, since))) = self.jobs[job].queue.first_key_value() else {
                continue;
            };
            let of_job = self.preemptible().filter(|(id, _)| id.task.job == *job);
            let holders = of_job.map(|(id, since)| (&self.entries[&id], since, id));
            let reclaims = self.entries[waiter].has_lent && key.level != LEAF;
            let takeable = holders.filter(|(holder, ..)| match key.reason {
                QueueReason::Woken => !holder.is_parent || holder.depth >= key.level,
                QueueReason::Preempted => holder.depth > key.level || reclaims && !holder.is_parent,
                QueueReason::Fresh => false,
            });
            if since.elapsed() > WOKEN_WAITS
                && let Some((.., victim)) =
                    takeable.map(|(it, since, id)| (!it.is_parent, it.depth, since, id)).max()
            {
                self.entries[&victim].signal.set_hold(SlotHold::YieldRequested);
            }
        }
    }

    /// Asks one holder to yield for each queued attempt that outranks it.
    pub(super) fn preempt(&mut self) {
        if self.queued_jobs.is_empty() || self.preemptible().next().is_none() {
            return;
        }
        let mut jobs: Vec<_> = self.queued_jobs.iter().map(|job| &self.jobs[job]).collect();
        jobs.retain(|job| job.share_rank.entitled);
        jobs.sort_by_key(|job| job.share_rank.sort_key());
        let claims =
            jobs.iter().flat_map(|job| job.queue.keys().map(|it| (job.share_rank, it.reason)));
        let yielding_count = self.holders.len() - self.preemptible().count();
        for (claim, reason) in claims.skip(yielding_count) {
            let Some(victim) = self.victim().filter(|&it| claim.preempts(&self.share_rank(it)))
            else {
                return;
            };
            let awaits_slice = reason == QueueReason::Preempted
                && are_peers(claim, self.share_rank(victim))
                && self.is_time_slicing();
            if !awaits_slice {
                self.entries[&victim].signal.set_hold(SlotHold::YieldRequested);
            }
        }
    }

    /// The next victim, once the tasks that are `coming` have taken their slots.
    ///
    /// An attempt that waits for its module or its data keeps other work away, as one that computes
    /// does. So it counts too, or a user could fill the node with attempts that never become ready.
    pub(super) fn heaviest(&self, coming: &[(FairShareRank, u32)]) -> Option<Victim> {
        let mut claims = BTreeMap::<_, usize>::new();
        for id in self.holders.keys().chain(&self.fetching) {
            *claims.entry(id.task.job).or_default() += 1;
        }
        for id in self.queued_jobs.iter().filter(|id| self.jobs[id].share_rank.entitled) {
            *claims.entry(*id).or_default() += self.jobs[id].queue.len();
        }
        let present = claims.iter().map(|(&id, &it)| (self.jobs[&id].share_rank, it, Some(id)));
        let coming = coming.iter().map(|&(rank, slots)| (rank, slots as usize, None));
        let mut claims = Vec::from_iter(present.chain(coming));
        claims.sort_by_key(|(rank, ..)| rank.sort_key());
        let served = claims.into_iter().scan(self.count, |left, (rank, claimed, job)| {
            let slots = claimed.min(*left);
            *left -= slots;
            (slots > 0).then_some((rank, slots as u32, job))
        });
        let (rank, slots, job) = served.last()?;
        Some(Victim { rank, slots, length: job.map_or(Length::MAX, |it| self.least_length_in(it)) })
    }

    /// An attempt that has already run for longer than was expected is likely to run on. A parent has all its
    /// ancestors waiting for it.
    fn least_length_in(&self, job: JobId) -> Length {
        let present = self.holders.keys().chain(&self.fetching).filter(|id| id.task.job == job);
        let lengths = present.map(|id| &self.entries[id]).map(|entry| match entry.is_parent {
            true => Length::MAX,
            false => Length::of(entry.expected.max(entry.time_in(Phase::Computing)))
                .longer_by(entry.urgency),
        });
        lengths.min().unwrap_or_default()
    }

    /// The holder to preempt: of the worst-ranked job's attempts, the one with the shortest path
    /// left to its job's end. An attempt that has already run for long is assumed to run on,
    /// whatever its estimate was.
    ///
    /// No job is immune. Preemption cannot pile up a job's guests, since those that are suspended
    /// resume before any more of them start.
    pub(super) fn victim(&self) -> Option<AttemptId> {
        let holders = self.preemptible();
        let least_urgent = |&(id, since): &(AttemptId, Instant)| {
            let held = self.entries[&id].spent[Phase::Computing] + since.elapsed();
            let left = self.entries[&id].expected.saturating_sub(held).max(held / 4);
            (self.share_rank(id).sort_key(), Reverse(left))
        };
        holders.max_by_key(least_urgent).map(|(victim, _)| victim)
    }

    /// The holders that have not been asked to yield yet, each with when it got its slot. One that
    /// has its turn is left out, since it will soon yield anyway.
    pub(super) fn preemptible(&self) -> impl Iterator<Item = (AttemptId, Instant)> {
        let holders = self.holders.iter().map(|(&id, &since)| (id, since));
        let holders = holders.filter(|&(id, _)| self.turns.current != Some(id));
        holders.filter(|(id, _)| self.entries[id].signal.is(SlotHold::Held))
    }
}
