//! Tries the tasks that are suspected of killing nodes, so that none fails for another's crash.
//!
//! A crash counts against a suspect only while it is *on trial*. Until then it *stands by*. Two
//! things would make a trial unfair:
//!
//! - The node may crash by itself. So it must first have stayed up without the suspect, for longer
//!   with each crash that has counted.
//! - Another task may kill it. So a suspect fails only for a node that it has had to itself, and no other
//!   task starts there until the ledger knows that it has company. Most suspects are innocent, so the
//!   node is cleared only for one that has survived such a crash in company.

use std::{sync::Arc, time::Duration};

use kiln_protocol::{
    events::Action,
    session::{Start, Suspicion},
};
use kiln_types::{AttemptId, Stopped};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Attempt;
use crate::{Runner, slots::AwayReason, state::WorkerState};

/// A suspect that has stood by for this long is handed back, since another node may be readier.
const LONGEST_STANDBY: Duration = Duration::from_secs(30);
/// So is an attempt that a suspect has kept out for this long.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Whether an attempt could have had any effect on its node yet.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Presence {
    KeptOut,
    LetIn,
    /// The node was cleared for it. It is not cleared again meanwhile, or two could displace each other for ever.
    LetInAlone,
}

/// A suspect that a crash would fail, as far as its ledger knows.
pub(crate) struct Solitude {
    suspect: AttemptId,
    /// Other attempts are kept out until then.
    until: Instant,
    is_ending: bool,
}

impl Attempt {
    /// Gives the attempt to `runner` once that is fair to it, if it is a suspect, and to any other suspect.
    /// This runs on the sessions' thread, so it never blocks on the worker's lock.
    pub(crate) async fn run_fairly(
        mut self,
        runner: Arc<dyn Runner>,
        suspicion: Option<Suspicion>,
    ) {
        match self.await_entry(suspicion).await {
            Ok(()) => runner.run(self),
            Err(Stopped) => {
                let shared = self.shared.clone();
                self.remove_from(&mut *shared.state.lock_patiently().await);
            }
        }
    }

    async fn await_entry(&self, suspicion: Option<Suspicion>) -> Result<(), Stopped> {
        if let Some(suspicion) = suspicion {
            self.await_uptime(suspicion.least_uptime()).await?;
        }
        let entered = async {
            while !self.shared.state.lock_patiently().await.enter(self.id, suspicion) {
                sleep(LONGEST_WAIT / 50).await;
            }
        };
        self.unless_stopped(timeout(LONGEST_WAIT, entered)).await?.map_err(|_| Stopped)?;
        if suspicion.is_some() {
            // A crash that came before the ledger had heard would not count.
            self.unless_stopped(self.until_heard()).await?;
        }
        Ok(())
    }

    async fn until_heard(&self) {
        let state = &self.shared.state;
        let drained = state.lock_patiently().await.outbox(self.shard).drained.clone();
        loop {
            let drained = drained.notified();
            let is_other = |it| it != self.id;
            if state.lock_patiently().await.outbox(self.shard).pending_attempts().all(is_other) {
                return;
            }
            drained.await;
        }
    }

    async fn stay_away(&self, reason: AwayReason) {
        let mut state = self.shared.state.lock_patiently().await;
        if !self.signal.is_stopped() {
            state.slots.release_slot(self.id, reason);
            state.load_changed();
        }
    }

    async fn await_uptime(&self, uptime: Duration) -> Result<(), Stopped> {
        let (ready, patience) = (self.shared.began + uptime, Instant::now() + LONGEST_STANDBY);
        if Instant::now() < ready {
            // If that brings more than the node has slots for, those left queueing are handed back.
            self.stay_away(AwayReason::Waiting).await;
            self.unless_stopped(sleep_until(ready.min(patience))).await?;
            self.stay_away(AwayReason::Fetching).await;
        }
        if ready <= patience { Ok(()) } else { Err(Stopped) }
    }
}

impl WorkerState {
    /// Whether an attempt that arrives now must go through [`Attempt::run_fairly`].
    pub(crate) fn must_keep_out(&self, start: &Start) -> bool {
        start.suspicion.is_some() || self.solitude.is_some()
    }

    /// Lets an attempt in, and begins its trial if it is a suspect. Returns false if it must wait.
    fn enter(&mut self, id: AttemptId, suspicion: Option<Suspicion>) -> bool {
        if !self.attempts.contains_key(&id) || !self.end_solitude() {
            return false;
        }
        let mut presence = Presence::LetIn;
        if let Some(time_alone) = suspicion.and_then(Suspicion::time_alone) {
            if !time_alone.is_zero() && self.clear_node() {
                presence = Presence::LetInAlone;
            }
            if self.attempts.values().all(|it| it.presence == Presence::KeptOut) {
                let until = Instant::now() + time_alone;
                self.solitude = Some(Solitude { suspect: id, until, is_ending: false });
            } else {
                self.send_event(id, Action::HasCompany);
            }
        }
        if suspicion.is_some() {
            self.send_event(id, Action::StandBy(false));
        }
        self.attempts.entry(id).and_modify(|record| record.presence = presence);
        true
    }

    /// Hands back every attempt that has been let in, unless the node was cleared for one of them.
    fn clear_node(&mut self) -> bool {
        if self.attempts.values().any(|it| it.presence == Presence::LetInAlone) {
            return false;
        }
        let present = self.attempts.iter().filter(|(_, it)| it.presence == Presence::LetIn);
        for id in Vec::from_iter(present.map(|(&id, _)| id)) {
            self.end_attempt(id, Action::Release);
        }
        true
    }

    /// Tells the ledger that a lone suspect is about to have company, once it has had its time. Returns
    /// true when no ledger would fail a task for a crash of this node.
    fn end_solitude(&mut self) -> bool {
        let Some(Solitude { suspect, until, is_ending }) = self.solitude else { return true };
        // One that waits for other tasks may need them to run here, unless it has only yet to hear that
        // they have ended.
        let is_at_work = (self.attempts.get(&suspect))
            .is_some_and(|it| it.waiting.is_none() || !self.is_caught_up(suspect));
        if is_at_work && !is_ending && Instant::now() < until {
            return false;
        }
        if !is_ending {
            self.solitude = Some(Solitude { suspect, until, is_ending: true });
            self.send_event(suspect, Action::HasCompany);
        }
        let is_heard = self.outbox_of(suspect).pending_attempts().all(|it| it != suspect);
        self.solitude.take_if(|_| is_heard).is_some()
    }
}
