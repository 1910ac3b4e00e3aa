//! Tries the tasks that are suspected of killing nodes, so that none fails for another's crash.
//!
//! A crash counts against a suspect only while it is *on trial*. Until then it *stands by*. Two
//! things would make a trial unfair:
//!
//! - The node may crash by itself. So it must first have stayed up without the suspect, for longer
//!   with each crash that has counted.
//! - Another task may kill it. So a suspect that one more crash would fail has the node to itself.
//!   Before that, suspects run side by side, since most are innocent.

use std::{sync::Arc, time::Duration};

use kiln_protocol::events::Action;
use kiln_types::{AttemptId, Stopped};
use tokio::time::{Instant, sleep, sleep_until};

use super::Attempt;
use crate::{Runner, state::WorkerState};

/// How long a node must have been up for a suspect's last chance. For each earlier chance, a quarter
/// of that for the next will do.
const LONGEST_UPTIME: Duration = Duration::from_secs(600);
/// A suspect that has stood by for this long is handed back, since another node may be readier.
const LONGEST_STANDBY: Duration = Duration::from_secs(30);
/// A suspect that has had the node to itself for this long keeps others off it no more.
const LONGEST_ISOLATION: Duration = Duration::from_secs(600);
const CHECK_EVERY: Duration = Duration::from_secs(1);

impl Attempt {
    /// Gives a suspect to `runner` once its trial would be fair. `chances` more crashes would fail it.
    pub(crate) async fn run_on_trial(self, runner: Arc<dyn Runner>, chances: u32) {
        let is_last = chances <= 1;
        let (shared, id) = (self.shared.clone(), self.id);
        if self.await_uptime(chances).await.is_err() {
            return;
        }
        if !self.with_state(|state| state.begin_trial(id, is_last)) {
            return self.turn_away().await;
        }
        // A crash that came before the ledger had heard would not count.
        let heard = self.until_outbox(|outbox| outbox.pending_attempts().all(|it| it != id));
        match self.unless_stopped(heard).await {
            Ok(()) => runner.run(self),
            Err(Stopped) => drop(self),
        }
        if is_last {
            // One that waits for other tasks may need them to run here.
            let is_running =
                || shared.state.lock().attempts.get(&id).is_some_and(|it| it.waiting.is_none());
            let began = Instant::now();
            while is_running() && began.elapsed() < LONGEST_ISOLATION {
                sleep(CHECK_EVERY).await;
            }
            shared.state.lock().end_isolation();
        }
    }

    /// Hands back an attempt that has come while a suspect has the node to itself. It pauses first,
    /// in case the node is chosen again.
    pub(crate) async fn turn_away(self) {
        _ = self.unless_stopped(sleep(CHECK_EVERY)).await;
    }

    async fn await_uptime(&self, chances: u32) -> Result<(), Stopped> {
        let uptime = LONGEST_UPTIME / 4_u32.saturating_pow(chances.saturating_sub(1));
        let (ready, patience) = (self.shared.began + uptime, Instant::now() + LONGEST_STANDBY);
        if Instant::now() < ready {
            // If that brings more than the node has slots for, those left queueing are handed back.
            self.count_as_load(false);
            self.unless_stopped(sleep_until(ready.min(patience))).await?;
            self.count_as_load(true);
        }
        if ready <= patience { Ok(()) } else { Err(Stopped) }
    }
}

impl WorkerState {
    /// Returns false if the node is another suspect's.
    fn begin_trial(&mut self, id: AttemptId, is_last: bool) -> bool {
        if self.slots.is_isolating || !self.attempts.contains_key(&id) {
            return false;
        }
        if is_last {
            self.slots.is_isolating = true;
            for other in Vec::from_iter(self.attempts.keys().copied().filter(|&it| it != id)) {
                match self.attempts[&other].was_isolated {
                    // Two long suspects would otherwise displace each other for ever.
                    true => self.send_event(other, Action::StandBy(true)),
                    false => self.end_attempt(other, Action::Release),
                }
            }
            self.attempts.entry(id).and_modify(|record| record.was_isolated = true);
        }
        self.send_event(id, Action::StandBy(false));
        true
    }

    fn end_isolation(&mut self) {
        self.slots.is_isolating = false;
        let tried = self.attempts.iter().filter(|(_, record)| record.was_isolated);
        for id in Vec::from_iter(tried.map(|(&id, _)| id)) {
            self.send_event(id, Action::StandBy(false));
        }
        self.load_changed();
    }
}
