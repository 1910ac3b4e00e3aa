//! Runs the tasks that are suspected of killing nodes one at a time.
//!
//! A crash counts against every task that was on the node. If the same few have no other node, they
//! would all be failed with the one that is to blame. So a node tries one suspect at a time, whatever
//! their shards, and tells the ledgers that the others are standing by.

use std::time::Duration;

use kiln_protocol::events::Action;
use kiln_types::Stopped;
use tokio::time::{Instant, sleep};

use super::Attempt;

/// A trial begins this long after its turn has come. That gives the suspects of other shards, which
/// reach a node at about the same time, the chance to stand by.
const SETTLE_FOR: Duration = Duration::from_secs(1);
/// A suspect that has run for this long keeps the others waiting no more.
const LONGEST_TRIAL: Duration = Duration::from_secs(600);

impl Attempt {
    /// Waits until no other suspect is on trial. Returns the trial itself, which must be awaited while
    /// the attempt runs.
    pub(crate) async fn await_trial(&self) -> Result<impl Future<Output = ()> + use<>, Stopped> {
        self.count_as_load(false);
        self.stand_by(true);
        let turn = self.unless_stopped(self.shared.trial.clone().lock_owned()).await?;
        self.unless_stopped(sleep(SETTLE_FOR)).await?;
        self.stand_by(false);
        // A crash that came before the ledger had heard would not count.
        let heard = self.until_outbox(|outbox| outbox.pending_attempts().all(|it| it != self.id));
        self.unless_stopped(heard).await?;
        self.count_as_load(true);

        let (shared, id) = (self.shared.clone(), self.id);
        Ok(async move {
            // One that waits for other tasks may be waiting for another suspect.
            let is_running =
                || shared.state.lock().attempts.get(&id).is_some_and(|it| it.waiting.is_none());
            let began = Instant::now();
            while is_running() && began.elapsed() < LONGEST_TRIAL {
                sleep(SETTLE_FOR).await;
            }
            drop(turn);
        })
    }

    fn stand_by(&self, is_standing_by: bool) {
        self.with_state(|state| state.send_event(self.id, Action::StandBy(is_standing_by)));
    }
}
