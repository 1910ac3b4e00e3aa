//! Decides which attempts may compute. A free slot goes to the job with the best fair-share rank,
//! and a job that is within its share may preempt one with a worse rank.

mod entry;
mod preemption;
mod queue_depth;
mod stranded;
mod time_slicing;
mod turns;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::session::{FairShareRank, NodeLoad, RUN_LEASE};
use kiln_types::{AttemptId, Hint, JobId, Phase, Phases};
use tokio::time::Instant;

pub(crate) use self::entry::AwayReason;
use self::{
    entry::{LEAF, QueueKey, QueueReason, SlotEntry, SlotStatus},
    preemption::Victim,
    queue_depth::QueueDepth,
    turns::{JobTurns, Turns},
};
use crate::signal::{AttemptSignal, SlotHold};

const FEW_JOBS: usize = 8;

pub(crate) struct Slots {
    count: usize,
    entries: HashMap<AttemptId, SlotEntry>,
    jobs: BTreeMap<JobId, JobQueue>,
    /// The attempts that hold a slot, each with when it got it.
    holders: BTreeMap<AttemptId, Instant>,
    /// The attempts that are away to fetch data.
    fetching: BTreeSet<AttemptId>,
    /// The jobs that have an attempt in their queue.
    queued_jobs: BTreeSet<JobId>,
    /// How many attempts hold a slot, are queued for one, or are fetching, and their extra cores.
    demand: i32,
    /// The holders' extra cores.
    extra_cores: usize,
    /// The job of the attempt that last lowered the demand.
    pub(crate) last_to_leave: Option<JobId>,
    request_count: u64,
    /// What [`Self::heaviest`] gives, until an attempt's status or a job's rank changes.
    known_heaviest: OnceCell<Option<Victim>>,
    peak: u32,
    turns: Turns,
    pub(crate) queue_depth: QueueDepth,
    /// Set once the node is shutting down. It then reports no free slots.
    pub(crate) is_closed: bool,
}

/// One job's attempts that are queued for a slot.
#[derive(Default)]
struct JobQueue {
    share_rank: FairShareRank,
    entry_count: usize,
    turns: JobTurns,
    queue: BTreeMap<QueueKey, (AttemptId, Instant)>,
}

impl Slots {
    pub(crate) fn new(count: u32) -> Self {
        Self {
            count: count as usize,
            entries: HashMap::new(),
            jobs: BTreeMap::new(),
            holders: BTreeMap::new(),
            fetching: BTreeSet::new(),
            queued_jobs: BTreeSet::new(),
            demand: 0,
            extra_cores: 0,
            last_to_leave: None,
            request_count: 0,
            known_heaviest: OnceCell::new(),
            peak: 0,
            turns: Turns::default(),
            queue_depth: QueueDepth::new(count),
            is_closed: false,
        }
    }

    /// Registers a new attempt as fetching. It is expected to request a slot soon.
    pub(crate) fn admit(
        &mut self,
        id: AttemptId,
        signal: Arc<AttemptSignal>,
        share_rank: FairShareRank,
    ) {
        let now = Instant::now();
        let entry = SlotEntry {
            signal,
            status: SlotStatus::Away(AwayReason::Fetching),
            since: now,
            spent: Phases::default(),
            forgiven_wait: Duration::ZERO,
            expected: Duration::ZERO,
            urgency: 0,
            has_held: false,
            resumes: false,
            was_promised_slot: false,
            depth: 0,
            is_parent: false,
            lends: false,
            has_lent: false,
            extra_cores: 0,
            fetching_since: Some(now),
        };
        self.entries.insert(id, entry);
        self.fetching.insert(id);
        self.demand += 1;
        self.jobs.entry(id.task.job).or_default().entry_count += 1;
        self.note_share_rank(id.task.job, share_rank);
    }

    /// Sets the expected length of the path from the attempt's start to its job's end. Within a
    /// job, the attempt with the longest path runs first and is preempted last.
    pub(crate) fn set_expected_path(&mut self, id: AttemptId, expected: Duration) {
        self.entries.entry(id).and_modify(|entry| entry.expected = expected);
    }

    /// An attempt that may be on its job's critical path is a later victim than any that is not, however long.
    /// So no leader that has expected an ordinary victim is given it.
    pub(crate) fn set_urgency(&mut self, id: AttemptId, hint: &Hint) {
        let urgency = 64 * (u8::from(hint.is_urgent()) + u8::from(hint.is_critical()));
        self.entries.entry(id).and_modify(|entry| entry.urgency = urgency);
    }

    /// Marks the attempt as a restarted parent or an overdue task, which queues as a woken one does.
    pub(crate) fn mark_resuming(&mut self, id: AttemptId) {
        self.entries.entry(id).and_modify(|entry| entry.resumes = true);
    }

    pub(crate) fn mark_promised(&mut self, id: AttemptId) {
        self.entries.entry(id).and_modify(|entry| entry.was_promised_slot = true);
    }

    /// Counts an attempt as load on several slots, so that no other starts on those. One that has
    /// begun may still use them, since it may be what the others wait for.
    pub(crate) fn set_cores(&mut self, id: AttemptId, cores: usize) {
        let Some(entry) = self.entries.get_mut(&id).filter(|it| it.extra_cores == 0) else {
            return;
        };
        entry.extra_cores = cores.min(self.count).saturating_sub(1);
        self.demand += entry.extra_cores as i32 * i32::from(entry.status.is_demand());
        self.extra_cores += entry.extra_cores * usize::from(entry.status == SlotStatus::Holding);
    }

    pub(crate) fn set_depth(&mut self, id: AttemptId, depth: u32) {
        self.entries.entry(id).and_modify(|entry| entry.depth = depth);
    }

    /// A parent goes ahead of its job's deeper tasks. One that resumes stays a parent, since it may
    /// have children that it has yet to spawn again.
    pub(crate) fn set_is_parent(&mut self, id: AttemptId, is_parent: bool) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.is_parent = is_parent || entry.is_parent && entry.resumes;
        }
    }

    pub(crate) fn set_share_rank(&mut self, job: JobId, share_rank: FairShareRank) {
        self.note_share_rank(job, share_rank);
        self.assign_slots();
    }

    /// Updates a job's rank, and copies the user's figures to all of that user's jobs. If their
    /// figures were of different ages, a job could be preempted by one that it outranks, get the
    /// slot straight back, and spin.
    fn note_share_rank(&mut self, id: JobId, share_rank: FairShareRank) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        job.share_rank = share_rank;
        self.known_heaviest.take();
        for job in self.jobs.values_mut().filter(|job| job.share_rank.user == share_rank.user) {
            job.share_rank.priority = share_rank.priority;
            job.share_rank.user_load = share_rank.user_load;
            job.share_rank.is_modest = share_rank.is_modest;
        }
    }

    /// Queues the attempt for a slot. If it holds one now, it gives that up and queues like any
    /// other.
    pub(crate) fn request(&mut self, id: AttemptId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if let Some(since) = entry.fetching_since.take() {
            self.queue_depth.fetch.record(since.elapsed());
        }
        if !matches!(entry.status, SlotStatus::Queued(_)) {
            self.request_count += 1;
            let reason = match entry.status {
                SlotStatus::Holding => QueueReason::Preempted,
                _ if entry.has_held || entry.resumes => QueueReason::Woken,
                _ => QueueReason::Fresh,
            };
            let is_ahead = entry.is_parent || reason == QueueReason::Woken;
            entry.lends &= reason == QueueReason::Preempted;
            let level = if is_ahead && !entry.lends { entry.depth } else { LEAF };
            let path = if entry.lends { Duration::ZERO } else { entry.expected };
            let key = QueueKey::new(level, reason, path, self.request_count);
            self.set_status(id, SlotStatus::Queued(key));
            self.assign_slots();
        }
    }

    pub(crate) fn release_slot(&mut self, id: AttemptId, reason: AwayReason) {
        self.set_status(id, SlotStatus::Away(reason));
        self.assign_slots();
    }

    /// Takes a stopped attempt out of the queue. If it holds a slot, it keeps that until its guest
    /// has ended.
    pub(crate) fn withdraw(&mut self, id: AttemptId) {
        if !self.holders.contains_key(&id) {
            self.set_status(id, SlotStatus::Away(AwayReason::Waiting));
        }
    }

    /// An attempt that was expected back soon no longer counts as load, until it requests a slot.
    pub(crate) fn stop_expecting(&mut self, id: AttemptId) {
        if self.fetching.contains(&id) {
            self.set_status(id, SlotStatus::Away(AwayReason::Waiting));
        }
    }

    pub(crate) fn remove(&mut self, id: AttemptId) {
        self.release_slot(id, AwayReason::Waiting);
        let Some(job) = self.entries.remove(&id).and(self.jobs.get_mut(&id.task.job)) else {
            return;
        };
        job.entry_count -= 1;
        if job.entry_count == 0 {
            self.jobs.remove(&id.task.job);
        }
    }

    /// How long the attempt has held a slot, and since when if it holds one now.
    pub(crate) fn held_time(&self, id: AttemptId) -> (Duration, Option<Instant>) {
        let held =
            self.entries.get(&id).map_or(Duration::ZERO, |entry| entry.spent[Phase::Computing]);
        (held, self.holders.get(&id).copied())
    }

    /// What the attempt is doing, and for how long it has been.
    pub(crate) fn phase(&self, id: AttemptId) -> Option<(Phase, Duration)> {
        self.entries.get(&id).map(|entry| (entry.status.phase(), entry.since.elapsed()))
    }

    pub(crate) fn awaits_permit(&self, id: AttemptId) -> bool {
        self.entries.get(&id).is_some_and(|it| it.status == SlotStatus::Away(AwayReason::Permit))
    }

    /// The time that the attempt has spent in each phase so far.
    pub(crate) fn phases(&self, id: AttemptId) -> Option<Phases> {
        let &SlotEntry { status, since, mut spent, .. } = self.entries.get(&id)?;
        status.count(since.elapsed(), &mut spent);
        Some(Phases(spent.0.map(Into::into)))
    }

    /// Whether the attempt holds or wants a slot, and has had one for longer than `least`.
    pub(crate) fn has_computed_for(&self, id: AttemptId, least: Duration) -> bool {
        let (held, since) = self.held_time(id);
        self.entries.get(&id).is_some_and(|entry| !matches!(entry.status, SlotStatus::Away(_)))
            && held + since.map_or(Duration::ZERO, |since| since.elapsed()) > least
    }

    pub(crate) fn peak(&mut self, reset: bool) -> u32 {
        let next = if reset { self.holders.len() as u32 } else { self.peak };
        std::mem::replace(&mut self.peak, next)
    }

    /// The number of slots minus the demand for them, which is negative when attempts are queued.
    pub(crate) fn free(&self) -> i32 {
        if self.is_closed { 0 } else { self.count as i32 - self.demand }
    }

    /// How many attempts it wants queued.
    pub(crate) fn queue_target(&self) -> u32 {
        if self.is_closed { 0 } else { self.queue_depth.target(Instant::now()) }
    }

    /// How many more attempts it would take, to run or to queue.
    pub(crate) fn room(&self) -> u32 {
        self.queue_target().saturating_add_signed(self.free())
    }

    /// Whether `count` is more than half of the slots.
    pub(crate) fn are_most(&self, count: i32) -> bool {
        count > self.count as i32 / 2
    }

    /// The load, for telling whether it has changed. Among many jobs the heaviest is costly to find, and
    /// is left out. Those change the number of free slots often enough to have it reported.
    pub(crate) fn rough_load(&self) -> NodeLoad {
        let free = self.free();
        if free <= 0 && self.jobs.len() <= FEW_JOBS {
            return self.load(&[]);
        }
        NodeLoad { free, ahead: self.queue_target(), ..NodeLoad::default() }
    }

    /// The load. `coming` lists the slots that are kept for tasks which have yet to arrive, with their ranks.
    /// They bear only on the victim.
    pub(crate) fn load(&self, coming: &[(FairShareRank, u32)]) -> NodeLoad {
        let victim = match coming {
            _ if self.is_closed => None,
            [] => *self.known_heaviest.get_or_init(|| self.heaviest(&[])),
            _ => self.heaviest(coming),
        };
        NodeLoad {
            free: self.free(),
            ahead: self.queue_target(),
            heaviest: victim.map(|it| (it.rank, it.slots)),
            victim_length: victim.map(|it| it.length).unwrap_or_default(),
            ..NodeLoad::default()
        }
    }

    /// Whether a queued attempt may soon be overdue, or the target queue depth has yet to decay to
    /// zero.
    pub(crate) fn needs_frequent_checks(&self) -> bool {
        self.free() < 0 || self.queue_target() > 0
    }

    /// The attempts that have never run and have queued for too long, which should go to another
    /// node. One that resumes stays, and gets turns. One that has been outranked of its slot waits much longer,
    /// since it [moves](Self::stranded) as soon as there is a better place.
    pub(crate) fn overdue(&self) -> Vec<AttemptId> {
        let queues = self.queued_jobs.iter().flat_map(|job| &self.jobs[job].queue);
        let limit = |id| match self.entries[id].was_promised_slot {
            true => RUN_LEASE,
            false => self.queue_depth.window(),
        };
        let fresh = queues.filter(|(key, _)| key.reason == QueueReason::Fresh);
        let overdue = fresh.filter(|(_, (id, since))| since.elapsed() > limit(id));
        overdue.map(|(_, &(id, _))| id).collect()
    }

    fn assign_slots(&mut self) {
        while self.holders.len() < self.count
            && let Some(next) = self.next_to_run()
            && (self.holders.len() + self.extra_cores < self.count || !self.is_fresh(next))
        {
            self.set_status(next, SlotStatus::Holding);
        }
        if self.jobs.len() > 1 {
            self.preempt();
        }
    }

    fn is_fresh(&self, id: AttemptId) -> bool {
        matches!(self.entries[&id].status, SlotStatus::Queued(key) if key.reason == QueueReason::Fresh)
    }

    fn next_to_run(&self) -> Option<AttemptId> {
        if let Some(id) = self.turns.current.or(self.turns.lender)
            && !self.holders.contains_key(&id)
        {
            return Some(id);
        }
        let heads = self.queued_jobs.iter().map(|job| &self.jobs[job]).filter_map(|job| {
            let (key, &(id, _)) = job.queue.first_key_value()?;
            Some((job.share_rank, key, id))
        });
        let first = heads.min_by_key(|&(share_rank, key, _)| (share_rank.sort_key(), key));
        first.map(|(.., id)| self.next_in_rotation(id).unwrap_or(id))
    }

    fn share_rank(&self, id: AttemptId) -> FairShareRank {
        self.jobs[&id.task.job].share_rank
    }

    /// Every change of an attempt's status goes through here, which keeps the counts and indexes
    /// consistent.
    fn set_status(&mut self, id: AttemptId, to: SlotStatus) {
        let (Some(entry), Some(job)) = (self.entries.get_mut(&id), self.jobs.get_mut(&id.task.job))
        else {
            return;
        };
        let now = Instant::now();
        self.known_heaviest.take();
        let change = i32::from(to.is_demand()) - i32::from(entry.status.is_demand());
        self.demand += change * (1 + entry.extra_cores as i32);
        if change < 0 {
            self.last_to_leave = Some(id.task.job);
        }
        let lasted = now - std::mem::replace(&mut entry.since, now);
        entry.status.count(lasted, &mut entry.spent);
        if entry.status == SlotStatus::Holding && lasted > stranded::WAIT_IS_OVER_AFTER {
            entry.forgiven_wait = entry.spent[Phase::Queueing];
        }
        if !matches!(to, SlotStatus::Queued(_)) {
            self.turns.lender.take_if(|lender| *lender == id);
        }
        if to != SlotStatus::Holding {
            let has_held = entry.status == SlotStatus::Holding;
            self.turns.end(id, if has_held { lasted } else { Duration::ZERO });
        }
        match std::mem::replace(&mut entry.status, to) {
            SlotStatus::Away(_) => drop(self.fetching.remove(&id)),
            SlotStatus::Queued(key) => drop(job.queue.remove(&key)),
            SlotStatus::Holding => {
                self.holders.remove(&id);
                self.extra_cores -= entry.extra_cores;
                entry.signal.set_hold(SlotHold::None);
                if !std::mem::replace(&mut entry.has_held, true) {
                    self.queue_depth.count_one(now);
                }
            }
        }
        match to {
            SlotStatus::Away(AwayReason::Fetching | AwayReason::Permit) => {
                self.fetching.insert(id);
            }
            SlotStatus::Away(AwayReason::Storing) => {
                self.queue_depth.record_slot_time(entry.spent[Phase::Computing])
            }
            SlotStatus::Away(_) => {}
            SlotStatus::Queued(key) => drop(job.queue.insert(key, (id, now))),
            SlotStatus::Holding => {
                entry.lends = false;
                self.holders.insert(id, now);
                self.extra_cores += entry.extra_cores;
                self.peak = self.peak.max(self.holders.len() as u32);
                entry.signal.set_hold(SlotHold::Held);
            }
        }
        match job.queue.is_empty() {
            true => self.queued_jobs.remove(&id.task.job),
            false => self.queued_jobs.insert(id.task.job),
        };
    }
}

#[cfg(test)]
mod tests;
