//! Lets new jobs in no faster than old ones end, once a shard has many.
//!
//! Each live job costs memory and a waiting join, and taking one in comes before running any. So a
//! shard that took all that it was offered would do less the more it was asked.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use kiln_protocol::JOIN_POLL;
use kiln_types::JobId;
use tokio::{sync::oneshot, time::Instant};

use super::Leader;
use crate::state::State;

/// Submits go straight in until a shard has this many more live jobs than its part of the slots.
const AMPLE_JOBS: u64 = 1_000;
/// Past that, this many still go in at each tick: 100 a second. A farm that is full of long tasks is
/// not overloaded, and should queue work.
const JOBS_PER_TICK: usize = 5;
/// Past either of these, only a user with few jobs gets in.
const MAX_LIVE_JOBS: u64 = 50_000;
const MAX_LIVE_TASKS: u64 = 2_000_000;
const FEW_JOBS: u64 = 16;

/// The submits that wait, by user. The network bounds how many calls each caller has open.
#[derive(Default)]
pub(super) struct Intake {
    waiting: BTreeMap<Arc<str>, VecDeque<Applicant>>,
    last_served: Arc<str>,
    tickets: Ticket,
}

/// Counts as a live job until it is dropped, for a submit that is on its way to the ledger.
#[derive(Clone, Default)]
pub(crate) struct Ticket(Arc<()>);

struct Applicant {
    job: JobId,
    since: Instant,
    reply: oneshot::Sender<Option<Ticket>>,
}

impl Intake {
    /// Lets in the oldest submit of the next user in turn who `is_welcome`, if there is one.
    fn serve(&mut self, is_welcome: impl Fn(&str) -> bool) -> Option<()> {
        let later = self.waiting.range::<str, _>((Excluded(&*self.last_served), Unbounded));
        let (user, _) = later.chain(&self.waiting).find(|(user, _)| is_welcome(user))?;
        self.last_served = user.clone();
        let queue = self.waiting.get_mut(&self.last_served)?;
        _ = queue.pop_front()?.reply.send(Some(self.tickets.clone()));
        if queue.is_empty() {
            self.waiting.remove(&self.last_served);
        }
        Some(())
    }
}

impl Leader {
    /// Replies with a ticket once the job may be submitted, or with none if that takes too long.
    pub(crate) fn await_ticket(
        &mut self,
        state: &State,
        user: Arc<str>,
        job: JobId,
        reply: oneshot::Sender<Option<Ticket>>,
    ) {
        if self.has_taken(state, job) {
            _ = reply.send(Some(self.intake.tickets.clone()));
            return;
        }
        let applicant = Applicant { job, since: Instant::now(), reply };
        self.intake.waiting.entry(user).or_default().push_back(applicant);
        self.fill_room(state);
    }

    pub(super) fn fill_room(&mut self, state: &State) {
        while !self.intake.waiting.is_empty() && self.has_room(state) {
            self.intake.serve(|_| true);
        }
    }

    pub(super) fn tend_intake(&mut self, state: &State, now: Instant) {
        if self.intake.waiting.is_empty() {
            return;
        }
        self.fill_room(state);
        let ledger = &state.ledger;
        let is_full =
            ledger.live_job_count() >= MAX_LIVE_JOBS || ledger.live_task_count() >= MAX_LIVE_TASKS;
        for _ in 0..JOBS_PER_TICK {
            self.intake.serve(|user| !is_full || ledger.live_job_count_of(user) < FEW_JOBS);
        }

        let mut late = Vec::new();
        self.intake.waiting.retain(|_, queue| {
            let late_count = queue.partition_point(|it| it.since + JOIN_POLL <= now);
            late.extend(queue.drain(..late_count));
            !queue.is_empty()
        });
        for Applicant { job, reply, .. } in late {
            _ = reply.send(self.has_taken(state, job).then(|| self.intake.tickets.clone()));
        }
    }

    fn has_room(&self, state: &State) -> bool {
        let slots = self.dispatch.placement.farm.slots() / u64::from(self.leaders.shard_count());
        let entering = Arc::strong_count(&self.intake.tickets.0) as u64 - 1;
        state.ledger.live_job_count() + entering < slots + AMPLE_JOBS
    }

    /// Promise 5: a job that is in the ledger, or has been proposed, is never said to be turned away.
    fn has_taken(&self, state: &State, job: JobId) -> bool {
        state.ledger.has_job(job) || self.dispatch.knows(job.root())
    }
}
