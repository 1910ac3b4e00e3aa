//! Admits new jobs no faster than old ones end, once a shard has many.
//!
//! Each live job costs memory and a waiting join, and the leader handles submits before it places
//! tasks. So a shard that took every job that it was offered would finish fewer, the more it was offered.
//!
//! The usual limit leaves room to fill every slot at once. But that many small jobs are many seconds of
//! work for a leader, and never fill the slots. So while a shard is ending jobs quickly, its limit
//! follows the slots that are in use.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
    time::Duration,
};

use kiln_ledger::Ledger;
use kiln_protocol::JOIN_POLL;
use kiln_scheduler::Scheduler;
use kiln_types::{JobId, JobKey};
use tokio::{sync::oneshot, time::Instant};

/// Submits are admitted at once until a shard has this many more live jobs than its part of the slots.
const AMPLE_JOBS: u64 = 1_000;
/// Past that, this many are still admitted at each tick, which is 100 a second. A farm that is full of
/// long tasks is not overloaded, and should queue work.
const JOBS_PER_TICK: usize = 5;
/// Past either of these, only users with fewer than [`FEW_JOBS`] live jobs are admitted.
const MAX_LIVE_JOBS: u64 = 50_000;
const MAX_LIVE_TASKS: u64 = 8_000_000;
const FEW_JOBS: u64 = 16;
/// A shard is ending jobs quickly if this many have ended in the last [`QUICK_SPAN`].
const QUICK_ENDS: usize = 50;
const QUICK_SPAN: Duration = Duration::from_secs(1);
/// Such a shard may have this many more live jobs than its part of the slots that are in use.
const QUICK_JOBS: u64 = 200;
/// A shard is flooded with small jobs if [`QUICK_ENDS`] have ended within this long.
const FLOOD_SPAN: Duration = Duration::from_millis(200);

pub(super) struct Admission {
    shard_count: u16,
    /// The submits that wait, by user. The network bounds how many calls each caller has open.
    waiting: BTreeMap<Arc<str>, VecDeque<WaitingSubmit>>,
    /// Users take turns, in order of name.
    last_admitted: Arc<str>,
    /// Every ticket is a clone of this one, so its reference count says how many are out.
    ticket: AdmissionTicket,
    /// When the latest jobs ended: at most [`QUICK_ENDS`], within [`QUICK_SPAN`].
    ends: VecDeque<Instant>,
}

/// Held by a submit that is on its way to the ledger. It counts as a live job until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct AdmissionTicket(Arc<()>);

struct WaitingSubmit {
    job: JobId,
    key: Option<JobKey>,
    since: Instant,
    reply: oneshot::Sender<Option<AdmissionTicket>>,
}

impl Admission {
    pub(super) fn new(shard_count: u16) -> Self {
        Self {
            shard_count,
            waiting: BTreeMap::new(),
            last_admitted: "".into(),
            ticket: AdmissionTicket::default(),
            ends: VecDeque::new(),
        }
    }

    pub(super) fn is_flooded(&self) -> bool {
        self.ends.len() == QUICK_ENDS && self.ends[0].elapsed() < FLOOD_SPAN
    }

    pub(super) fn on_job_ended(&mut self) {
        if self.ends.len() == QUICK_ENDS {
            self.ends.pop_front();
        }
        self.ends.push_back(Instant::now());
    }

    /// Replies with a ticket once the job may be submitted, or with none if that takes too long.
    pub(super) fn request(
        &mut self,
        ledger: &Ledger,
        scheduler: &Scheduler,
        user: Arc<str>,
        job: JobId,
        key: Option<JobKey>,
        reply: oneshot::Sender<Option<AdmissionTicket>>,
    ) {
        if is_taken(ledger, scheduler, job, key) {
            _ = reply.send(Some(self.ticket.clone()));
            return;
        }
        let submit = WaitingSubmit { job, key, since: Instant::now(), reply };
        self.waiting.entry(user).or_default().push_back(submit);
        self.admit_while_there_is_room(ledger, scheduler);
    }

    pub(super) fn admit_while_there_is_room(&mut self, ledger: &Ledger, scheduler: &Scheduler) {
        while !self.waiting.is_empty() && self.has_room(ledger, scheduler) {
            self.admit_next(|_| true);
        }
    }

    /// Admits a few jobs although there is no room, and turns away those that have waited too long.
    pub(super) fn tick(&mut self, ledger: &Ledger, scheduler: &Scheduler, now: Instant) {
        self.ends.retain(|&ended| now < ended + QUICK_SPAN);
        if self.waiting.is_empty() {
            return;
        }
        self.admit_while_there_is_room(ledger, scheduler);
        let is_full =
            ledger.live_job_count() >= MAX_LIVE_JOBS || ledger.live_task_count() >= MAX_LIVE_TASKS;
        for _ in 0..JOBS_PER_TICK {
            self.admit_next(|user| !is_full || ledger.live_job_count_of(user) < FEW_JOBS);
        }

        let mut late = Vec::new();
        self.waiting.retain(|_, queue| {
            let late_count = queue.partition_point(|it| it.since + JOIN_POLL <= now);
            late.extend(queue.drain(..late_count));
            !queue.is_empty()
        });
        for WaitingSubmit { job, key, reply, .. } in late {
            _ = reply.send(is_taken(ledger, scheduler, job, key).then(|| self.ticket.clone()));
        }
    }

    /// Admits the oldest submit of the next user in turn who `is_eligible`, if there is one.
    fn admit_next(&mut self, is_eligible: impl Fn(&str) -> bool) -> Option<()> {
        let later = self.waiting.range::<str, _>((Excluded(&*self.last_admitted), Unbounded));
        let (user, _) = later.chain(&self.waiting).find(|(user, _)| is_eligible(user))?;
        self.last_admitted = user.clone();
        let queue = self.waiting.get_mut(&self.last_admitted)?;
        _ = queue.pop_front()?.reply.send(Some(self.ticket.clone()));
        if queue.is_empty() {
            self.waiting.remove(&self.last_admitted);
        }
        Some(())
    }

    fn has_room(&self, ledger: &Ledger, scheduler: &Scheduler) -> bool {
        let (slots, more_jobs) = match self.ends.len() {
            QUICK_ENDS => (scheduler.slots_in_use(), QUICK_JOBS),
            _ => (scheduler.slots(), AMPLE_JOBS),
        };
        let tickets_out = Arc::strong_count(&self.ticket.0) as u64 - 1;
        ledger.live_job_count() + tickets_out < slots / u64::from(self.shard_count) + more_jobs
    }
}

/// Promise 5: the client of a job that is in the ledger, or has been proposed, is never told that the
/// job was turned away.
fn is_taken(ledger: &Ledger, scheduler: &Scheduler, job: JobId, key: Option<JobKey>) -> bool {
    ledger.find_job(job, key).is_some() || scheduler.is_pending(job.root())
}
