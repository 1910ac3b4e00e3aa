//! Tries the tasks that are suspected of killing nodes, so that none fails for another's crash.
//!
//! A crash counts against a suspect only while it is *on trial*. Until then it *stands by*. Two
//! things would make a trial unfair:
//!
//! - The node may crash by itself. So it must first have stayed up without the suspect, for longer
//!   with each crash that has counted.
//! - Another task may kill it. So the ledger is told what runs beside a suspect that one more crash would
//!   fail, and a node begins one such *last trial* at a time. Other tasks run as usual, since most
//!   suspects are innocent.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiln_protocol::{
    events::{Action, Company},
    session::uptime_for_trial,
};
use kiln_types::{AttemptId, Stopped};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Attempt;
use crate::{Runner, WorkerShared, state::WorkerState};

/// A suspect that has stood by for this long is handed back, since another node may be readier.
const LONGEST_STANDBY: Duration = Duration::from_secs(30);
/// A last trial that has taken this long keeps no other from beginning.
const LONGEST_EXCLUSION: Duration = Duration::from_secs(600);
/// How long an attempt waits for the ledger to hear that it runs beside a suspect.
const LONGEST_NOTICE: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// How far a suspect's trial has come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Trial {
    NotBegun,
    UnderWay,
    /// It runs, but stands by for a later suspect's last trial.
    Adjourned,
}

#[derive(Default)]
pub(crate) struct LastTrials {
    /// The suspects that have begun theirs, each with what its ledger has been told.
    company: BTreeMap<AttemptId, Company>,
    /// The one that keeps others from beginning.
    exclusive: Option<AttemptId>,
}

impl LastTrials {
    pub(crate) fn are_under_way(&self) -> bool {
        !self.company.is_empty()
    }
}

impl Attempt {
    /// Gives a suspect to `runner` once its trial would be fair. `chances` more crashes would fail it.
    pub(crate) async fn run_on_trial(self, runner: Arc<dyn Runner>, chances: u32) {
        let is_last = chances <= 1;
        let (shared, id) = (self.shared.clone(), self.id);
        if self.await_uptime(chances).await.is_err() {
            return;
        }
        if !self.with_state(|state| state.begin_trial(id, is_last)) {
            // It pauses before it is handed back, in case the node is chosen again.
            self.count_as_load(false);
            _ = self.unless_stopped(sleep(CHECK_EVERY)).await;
            return;
        }
        // A crash that came before the ledger had heard would not count.
        let heard = self.until_outbox(|outbox| outbox.pending_attempts().all(|it| it != id));
        match self.unless_stopped(heard).await {
            Ok(()) => self.run_beside_suspects(runner).await,
            Err(Stopped) => drop(self),
        }
        if is_last {
            follow_last_trial(&shared, id).await;
        }
    }

    /// Gives the attempt to `runner` once no suspect would be blamed if it crashed the node.
    pub(crate) async fn run_beside_suspects(self, runner: Arc<dyn Runner>) {
        self.shared.state.lock_patiently().await.review_company();
        let heard = async {
            while self.shared.state.lock_patiently().await.has_unheard_company() {
                sleep(LONGEST_NOTICE / 100).await;
            }
        };
        _ = timeout(LONGEST_NOTICE, heard).await;
        runner.run(self);
    }

    async fn await_uptime(&self, chances: u32) -> Result<(), Stopped> {
        let uptime = uptime_for_trial(chances);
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

async fn follow_last_trial(shared: &WorkerShared, id: AttemptId) {
    let began = Instant::now();
    loop {
        sleep(CHECK_EVERY).await;
        let mut state = shared.state.lock_patiently().await;
        let is_waiting = state.attempts.get(&id).map(|record| record.waiting.is_some());
        // One that waits for other tasks may need them to run here.
        if is_waiting != Some(false) || began.elapsed() >= LONGEST_EXCLUSION {
            state.end_exclusion(id);
        }
        state.review_company();
        if is_waiting.is_none() {
            return;
        }
    }
}

impl WorkerState {
    /// Returns false if it must wait for another suspect's last trial.
    fn begin_trial(&mut self, id: AttemptId, is_last: bool) -> bool {
        if self.last_trials.exclusive.is_some() && is_last || !self.attempts.contains_key(&id) {
            return false;
        }
        if is_last {
            self.set_last_trials(Trial::Adjourned);
            self.last_trials.exclusive = Some(id);
            self.last_trials.company.insert(id, Company::Alone);
        }
        self.attempts.entry(id).and_modify(|record| record.trial = Some(Trial::UnderWay));
        self.review_company();
        self.send_event(id, Action::StandBy(false));
        true
    }

    fn end_exclusion(&mut self, id: AttemptId) {
        if self.last_trials.exclusive.take_if(|it| *it == id).is_some() {
            self.set_last_trials(Trial::UnderWay);
        }
    }

    fn set_last_trials(&mut self, trial: Trial) {
        for id in Vec::from_iter(self.last_trials.company.keys().copied()) {
            if self.attempts.get_mut(&id).is_some_and(|it| it.trial.replace(trial) != Some(trial)) {
                self.send_event(id, Action::StandBy(trial == Trial::Adjourned));
            }
        }
    }

    /// Tells the ledger of each suspect on its last trial if what runs beside it has changed.
    fn review_company(&mut self) {
        self.last_trials.company.retain(|id, _| self.attempts.contains_key(id));
        for id in Vec::from_iter(self.last_trials.company.keys().copied()) {
            let others =
                self.attempts.iter().filter(|(other, it)| **other != id && it.waiting.is_none());
            let each = others.map(|(_, record)| match record.trial {
                Some(Trial::NotBegun) => Company::Alone,
                Some(Trial::Adjourned) | None => Company::Bystanders,
                Some(Trial::UnderWay) => Company::Suspects,
            });
            let company = each.max().unwrap_or_default();
            if self.last_trials.company.insert(id, company) != Some(company) {
                self.send_event(id, Action::Beside(company));
            }
        }
    }

    fn has_unheard_company(&self) -> bool {
        self.last_trials.company.keys().any(|&id| !self.is_caught_up(id))
    }
}
