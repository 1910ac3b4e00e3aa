//! Admits new jobs no faster than old ones end, once a shard has many.
//!
//! Each live job costs memory and a waiting join, and the leader handles submits before it places
//! tasks. So a shard that took every job that it was offered would finish fewer, the more it was offered,
//! and its backlog would outlast the flood by minutes. Submits wait here instead, or in their clients.
//!
//! The usual limit leaves room to fill every slot at once, and to queue more. Two things lower it:
//!
//! - Small jobs are many seconds of work for a leader, and never fill the slots. So while a shard is
//!   ending jobs quickly, its limit follows the slots that are in use.
//! - If the jobs of the users who wait keep ending, those users are soon let in, and a queue gains them
//!   nothing. The shard is then *turning over*, and queues only half a second's work for its slots.
//!
//! A farm that is full of long tasks is not overloaded, and nobody could wait for one to end. So a shard
//! that is not turning over admits 100 jobs a second past its limit. But jobs that share the slots may go minutes
//! without ending, however short their tasks. While waiting users' *tasks* keep ending, those places go only to
//! users who have no live job.

mod line;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiln_ledger::Ledger;
use kiln_scheduler::Scheduler;
use kiln_types::{JobId, JobKey};
use tokio::{sync::oneshot, time::Instant};

use self::line::{Line, WaitingSubmit};

/// Submits are admitted at once until a shard has this many more live jobs than its part of the slots.
const AMPLE_JOBS: u64 = 1_000;
/// Past that, this many are admitted at each tick, unless the shard is turning over.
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
/// A shard is turning over if this many jobs of waiting users have ended in the last [`TURNOVER_SPAN`].
const TURNOVER_ENDS: usize = 5;
const TURNOVER_SPAN: Duration = Duration::from_secs(5);
/// It then queues this part of the jobs that end in that span, and at least [`FEW_JOBS`].
const TURNOVER_QUEUED_PART: u64 = 10;
/// Waiting users' tasks keep ending if this many have in the last [`TURNOVER_SPAN`].
const TASK_ENDS: usize = 25;
/// Past its limit, it admits one job for this many that end. So its backlog shrinks, and no user is shut out.
const ENDS_PER_EXTRA_JOB: usize = 4;

pub(super) struct Admission {
    shard_count: u16,
    line: Line,
    /// Every ticket is a clone of this one, so its reference count says how many are out.
    ticket: AdmissionTicket,
    /// When the latest jobs ended: at most [`QUICK_ENDS`], within [`QUICK_SPAN`].
    ends: VecDeque<Instant>,
    /// When jobs of waiting users ended, within [`TURNOVER_SPAN`].
    turnover: VecDeque<Instant>,
    /// When their latest [`TASK_ENDS`] tasks did.
    task_ends: VecDeque<Instant>,
    /// How many jobs have ended that have let no other in.
    unused_end_count: usize,
}

/// Held by a submit that is on its way to the ledger. It counts as a live job until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct AdmissionTicket(Arc<()>);

/// A submit that asks to be let in.
pub(crate) struct Applicant {
    pub(crate) user: Arc<str>,
    pub(crate) job: JobId,
    pub(crate) key: Option<JobKey>,
    /// How long its client says that it has been trying.
    pub(crate) waited: Duration,
}

impl Admission {
    pub(super) fn new(shard_count: u16) -> Self {
        let (line, ticket, ends, turnover, task_ends) = Default::default();
        Self { shard_count, line, ticket, ends, turnover, task_ends, unused_end_count: 0 }
    }

    pub(super) fn is_flooded(&self) -> bool {
        self.ends.len() == QUICK_ENDS && self.ends[0].elapsed() < FLOOD_SPAN
    }

    pub(super) fn on_task_ended(&mut self, ledger: &Ledger, job: JobId) {
        if self.has_waiting_owner(ledger, job) {
            self.task_ends.push_front(Instant::now());
            self.task_ends.truncate(TASK_ENDS);
        }
    }

    fn has_waiting_owner(&self, ledger: &Ledger, job: JobId) -> bool {
        !self.line.is_empty() && ledger.job(job).is_some_and(|it| self.line.has_user(&it.user))
    }

    pub(super) fn on_job_ended(&mut self, ledger: &Ledger, job: JobId) {
        if self.ends.len() == QUICK_ENDS {
            self.ends.pop_front();
        }
        self.ends.push_back(Instant::now());
        if !self.line.is_empty() {
            self.unused_end_count += 1;
            self.turnover.extend(self.has_waiting_owner(ledger, job).then(Instant::now));
        }
    }

    /// Replies with a ticket once the job may be submitted, or with none if that takes too long.
    pub(super) fn request(
        &mut self,
        ledger: &Ledger,
        scheduler: &Scheduler,
        applicant: Applicant,
        reply: oneshot::Sender<Option<AdmissionTicket>>,
    ) {
        if is_taken(ledger, scheduler, &applicant) {
            _ = reply.send(Some(self.ticket.clone()));
            return;
        }
        self.line.enter(WaitingSubmit { applicant, since: Instant::now(), reply });
        self.admit_while_there_is_room(ledger, scheduler);
    }

    pub(super) fn admit_while_there_is_room(&mut self, ledger: &Ledger, scheduler: &Scheduler) {
        while !self.line.is_empty() && self.has_room(ledger, scheduler) {
            self.unused_end_count = 0;
            self.admit_next(|_| true);
        }
    }

    /// Admits a few jobs although there is no room, and turns away those that have waited too long.
    pub(super) fn tick(&mut self, ledger: &Ledger, scheduler: &Scheduler, now: Instant) {
        self.ends.retain(|&ended| now < ended + QUICK_SPAN);
        while self.turnover.pop_front_if(|ended| *ended + TURNOVER_SPAN <= now).is_some() {}
        self.admit_while_there_is_room(ledger, scheduler);
        let is_full =
            ledger.live_job_count() >= MAX_LIVE_JOBS || ledger.live_task_count() >= MAX_LIVE_TASKS;
        let earned = self.unused_end_count / ENDS_PER_EXTRA_JOB;
        self.unused_end_count %= ENDS_PER_EXTRA_JOB;
        let do_tasks_end =
            self.task_ends.get(TASK_ENDS - 1).is_some_and(|&at| now < at + TURNOVER_SPAN);
        let (count, below_jobs) = match (self.is_turning_over(), is_full) {
            (false, _) if do_tasks_end => (JOBS_PER_TICK, 1),
            (false, false) => (JOBS_PER_TICK, u64::MAX),
            (false, true) => (JOBS_PER_TICK, FEW_JOBS),
            (true, false) => (earned, u64::MAX),
            (true, true) => (earned, FEW_JOBS),
        };
        for _ in 0..count {
            self.admit_next(|user| ledger.live_job_count_of(user) < below_jobs);
        }
        for WaitingSubmit { applicant, reply, .. } in self.line.take_late(now) {
            _ = reply.send(is_taken(ledger, scheduler, &applicant).then(|| self.ticket.clone()));
        }
    }

    fn admit_next(&mut self, is_eligible: impl Fn(&str) -> bool) {
        if let Some(submit) = self.line.take_next(is_eligible) {
            _ = submit.reply.send(Some(self.ticket.clone()));
        }
    }

    fn is_turning_over(&self) -> bool {
        self.turnover.len() >= TURNOVER_ENDS
    }

    fn has_room(&self, ledger: &Ledger, scheduler: &Scheduler) -> bool {
        let tickets_out = Arc::strong_count(&self.ticket.0) as u64 - 1;
        let is_within = |slots, more_jobs| {
            ledger.live_job_count() + tickets_out < slots / u64::from(self.shard_count) + more_jobs
        };
        let queued_jobs = (self.turnover.len() as u64 / TURNOVER_QUEUED_PART).max(FEW_JOBS);
        // While no task waits, the slots may be able to take more. A few jobs at a time find that out.
        let is_wanted = !self.is_turning_over()
            || is_within(scheduler.slots_in_use(), queued_jobs)
            || scheduler.waiting() == 0 && tickets_out < queued_jobs;
        is_wanted
            && match self.ends.len() {
                QUICK_ENDS => is_within(scheduler.slots_in_use(), QUICK_JOBS),
                _ => is_within(scheduler.slots(), AMPLE_JOBS),
            }
    }
}

/// Promise 5: the client of a job that is in the ledger, or has been proposed, is never told that the
/// job was turned away.
fn is_taken(
    ledger: &Ledger,
    scheduler: &Scheduler,
    &Applicant { job, key, .. }: &Applicant,
) -> bool {
    ledger.find_job(job, key).is_some() || scheduler.is_pending(job.root())
}
