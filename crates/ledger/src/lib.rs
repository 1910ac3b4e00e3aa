//! A shard's jobs and their task trees, as a pure state machine: a [`Command`] goes in, and
//! [`Effect`]s come out. There is no I/O and no clock here, and every replica computes the same.
//!
//! Two rules make the rest simple. A task that has ended never changes again. And every command is
//! safe to apply twice, so whoever is unsure just sends it again.

mod attempts;
mod command;
mod eligibility;
mod history;
mod job;
mod quota;
mod rerun;
mod retention;
mod roster;
mod sealed;
mod tree;

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc};

use kiln_types::{AttemptId, JobId, Outcome, TaskId};
use serde::{Deserialize, Serialize};

pub use command::{Act, Action, Command, Effect, Near, Report, Spawn, Submission};
pub use history::{Activity, AttemptRecord, Fate, History, Status};
pub use job::{Counts, Job, Live, State, Task};
pub use rerun::StandIn;
pub use roster::{Health, Member, Roster};

/// Shared, so that a copy for a snapshot costs only the jobs that change while it is written.
type Jobs = imbl::OrdMap<JobId, Arc<Job>>;

/// All that one shard knows of its jobs and of the cluster's nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    roster: Roster,
    jobs: Jobs,
    quotas: quota::Quotas,
    retention: retention::Retention,
    /// The jobs that have not ended, by when they were submitted. No rule reads the order.
    live_jobs: BTreeSet<(u64, JobId)>,
    /// Only for people who watch.
    stamp_unix_us: u64,
    /// Empty between commands.
    #[serde(skip)]
    effects: Vec<Effect>,
}

impl Ledger {
    /// Applies one committed command, and adds what follows from it to `effects`.
    pub fn apply(&mut self, command: Command, effects: &mut Vec<Effect>) {
        let note = history::Note::of(&command);
        match command {
            Command::Join(info) => self.join(info),
            Command::Lose { node, health } => self.lose(node, health),
            Command::Submit(submission) => self.submit(submission),
            Command::Assign { task, node } => self.assign(task, node),
            Command::Twin { of, node } => self.twin(of, node),
            Command::Act(act) => self.act(act),
            Command::Reuse { task, result } => self.reuse(task, result),
            Command::Cancel { task } => self.cancel_for_client(task),
            Command::Expire { finished_before } => self.expire(finished_before),
            Command::Drain { node, draining } => self.roster.set_draining(node, draining),
            Command::Forget(node) => {
                self.roster.forget(node);
                self.refuse_unplaceable();
            }
        }
        self.chronicle(note);
        self.retention.enforce(&mut self.jobs);
        effects.append(&mut self.effects);
    }

    /// The cluster's nodes.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Every job that has not ended, in order of id.
    pub fn unfinished_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().map(Arc::as_ref).filter(|job| job.outcome().is_none())
    }

    /// A job that is live, or has only just ended. To answer for an older one, use [`Self::recall`].
    pub fn job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(Arc::as_ref)
    }

    /// A task of such a job.
    pub fn task(&self, id: TaskId) -> Option<&Task> {
        self.jobs.get(&id.job)?.tasks.get(&id)
    }

    /// How such a task ended, if it has.
    pub fn outcome(&self, id: TaskId) -> Option<&Outcome> {
        self.task(id)?.outcome()
    }

    /// Whether the ledger would accept what this attempt does.
    pub fn is_live(&self, attempt: AttemptId) -> bool {
        self.task(attempt.task)
            .is_some_and(|task| task.live().iter().any(|live| live.number == attempt.number))
    }

    fn task_mut(&mut self, id: TaskId) -> Option<&mut Task> {
        self.jobs.get_mut(&id.job).map(Arc::make_mut)?.tasks.get_mut(&id)
    }
}
