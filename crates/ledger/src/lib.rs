//! A shard's jobs and their task trees, as a pure state machine: a [`LedgerCommand`] goes in, and
//! [`Effect`]s come out. There is no I/O and no clock here, and every replica computes the same.
//!
//! Two rules make the rest simple. A task that has ended never changes again. And every command is
//! safe to apply twice, so whoever is unsure just sends it again.

mod alarms;
mod attempts;
mod command;
mod compiler_deaths;
mod eligibility;
mod event_history;
mod fresh_starts;
mod history;
mod job;
mod led_time;
mod open_jobs;
mod privacy;
mod quota;
mod recompute;
mod rerun;
mod reservations;
mod restarts;
mod retention;
mod room;
mod roster;
mod seats;
mod sweep;
mod task_table;
mod tree;
mod tries;
mod upgrade;

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_protocol::events::{Action, AttemptEvent};
use kiln_types::{AttemptId, JobId, JobKey, Outcome, TaskId};
use serde::{Deserialize, Serialize};

pub use command::{Effect, LedgerCommand, Submission};
pub use event_history::End;
pub use history::Activity;
pub use job::{Job, LiveAttempt, Task, TaskState};
pub use recompute::Recomputations;
pub use rerun::StandIn;
pub use retention::{
    Archival, ArchiveBatch, ArchiveSegment, ArchivedJob, JobArchive, JobContent, JobPins,
    Relisting, Restoration, RestoredJob, SegmentBlob, SegmentBlock, TaskContent,
};
pub use roster::{Restarts, Roster, RosterMember};
pub use seats::Seats;
pub use task_table::{ScannedTask, TaskTable};

/// Jobs are shared between copies of the ledger, so a snapshot costs memory only for the jobs that
/// change while it is being written.
type Jobs = imbl::OrdMap<JobId, Arc<Job>>;

/// All that one shard knows of its jobs and of the cluster's nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    roster: Roster,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    jobs: Jobs,
    /// The job that each user-chosen key names. A key may outlive its job for a while, and then
    /// finds nothing.
    #[serde(deserialize_with = "kiln_types::decode_map")]
    keys: imbl::OrdMap<JobKey, JobId>,
    quotas: quota::Quotas,
    room: room::Room,
    retention: retention::FinishedJobs,
    sweeps: sweep::Sweeps,
    /// The jobs that have not ended, in order of submit time. The order is used only for listings.
    live_jobs: BTreeSet<(u64, JobId)>,
    /// The time stamp of the log entry that is being applied. It is used only for tasks' histories.
    stamp_unix_us: u64,
    /// A job that was submitted before this began in format 7, whose guests had other times and
    /// randomness. It is used only to keep a new leader from recording its results as today's.
    #[serde(default)]
    upgraded_unix_us: u64,
    /// The shard's clock at the latest entry. It counts only time that leaders have measured.
    #[serde(default)]
    clock: Duration,
    /// How much of that is not [led time](Self::led_time).
    #[serde(default)]
    leaderless: Duration,
    /// When the open jobs fail in led time, unless their clients report.
    #[serde(default)]
    leases: alarms::Alarms,
    /// The roots of the jobs that have deadlines, by when they fail in led time.
    #[serde(default)]
    deadlines: BTreeSet<(Duration, TaskId)>,
    #[serde(default)]
    alarms: alarms::Alarms,
    #[serde(default)]
    seats: Seats,
    /// The effects of the command that is being applied. It is empty between commands.
    #[serde(skip)]
    effects: Vec<Effect>,
}

impl Ledger {
    /// Applies one committed command, and adds what follows from it to `effects`.
    pub fn apply(&mut self, command: LedgerCommand, effects: &mut Vec<Effect>) {
        debug_assert!(self.effects.is_empty());
        let details = history::CommandDetails::of(&command);
        let has_finished = match &command {
            LedgerCommand::Attempt(AttemptEvent {
                attempt,
                action: Action::Finish(_) | Action::Park { .. },
            }) => Some(*attempt),
            _ => None,
        };
        match command {
            LedgerCommand::Join(info) => self.join(info),
            LedgerCommand::Introduce { info, outlived } => self.introduce(info, outlived),
            LedgerCommand::Lose { node, liveness } => self.lose(node, liveness),
            LedgerCommand::Submit(submission) => self.submit(submission),
            LedgerCommand::Assign { task, node } => self.assign(task, node),
            LedgerCommand::Speculate { of, node } => self.speculate(of, node),
            LedgerCommand::Attempt(event) => self.apply_event(event),
            LedgerCommand::Reuse { task, result, is_private } => {
                self.reuse(task, result, is_private)
            }
            LedgerCommand::Recompute { task, writer } => _ = self.recompute(task, writer),
            LedgerCommand::StartAfresh { needer, writer } => self.start_afresh(needer, writer),
            LedgerCommand::Cancel { task } => self.cancel(task),
            LedgerCommand::AddTask { task, spec } => self.add_task(task, spec),
            LedgerCommand::Report(report) => self.take_report(report),
            LedgerCommand::SetPriority { job, priority } => self.set_priority(job, priority),
            LedgerCommand::TakeSeats { limit, tally } => self.take_seats(&limit, tally),
            LedgerCommand::FreeSeats(stopped) => self.free_seats(stopped),
            LedgerCommand::Sweep(job) => self.sweep(job),
            LedgerCommand::Archive(archival) => self.archive_jobs(*archival),
            LedgerCommand::Restore(restoration) => self.restore(*restoration),
            LedgerCommand::MoveKeys(keys) => self.move_keys(keys),
            LedgerCommand::FreeKey(key, job) => self.free_key(key, job),
            LedgerCommand::Relist(relisting) => self.relist(*relisting),
            LedgerCommand::NoteRepeat { job, key, user } => self.note_repeat(job, key, user),
            LedgerCommand::Delete { job, user } => self.delete(job, user),
            LedgerCommand::Pin { job, owner, change } => self.change_pin(job, owner, change),
            LedgerCommand::Expire { now, keep } => self.expire(now, keep),
            LedgerCommand::Drain { node, draining, version } => {
                self.roster.set_draining(node, draining, version)
            }
            LedgerCommand::SetRoom { size_bytes } => self.resize_room(size_bytes),
            LedgerCommand::CountRestart(node) => self.roster.count_restart(node),
            LedgerCommand::ForgetRestarts(node) => self.roster.forget_restarts(node),
            LedgerCommand::ForgetTransient(node) => self.forget_transient(node),
            LedgerCommand::SetPool { name, shape, version } => self.set_pool(name, shape, version),
            LedgerCommand::Forget(node) => {
                self.roster.forget(node);
                self.refuse_unplaceable();
            }
        }
        self.review_room();
        self.review_seats(has_finished);
        self.update_history(details);
        effects.append(&mut self.effects);
    }

    /// The cluster's nodes.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// What the replicas' disks have room for, as a leader last said.
    pub fn room_bytes(&self) -> Option<u64> {
        self.room.measured_bytes()
    }

    /// Every job that has not ended, in order of id.
    pub fn unfinished_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().map(Arc::as_ref).filter(|job| job.outcome().is_none())
    }

    /// The jobs that are live or recent, in order of id from `first` on.
    pub fn jobs_from(&self, first: JobId) -> impl Iterator<Item = (JobId, &Job)> {
        self.jobs.range(first..).map(|(&id, job)| (id, job.as_ref()))
    }

    /// A job that is live, or has only just ended. An older one is in the [archive](Self::archive).
    pub fn job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(Arc::as_ref)
    }

    /// Like [`Self::job`], but the result can be read on another thread. If the job changes
    /// meanwhile, the ledger changes a copy of it.
    pub fn shared_job(&self, id: JobId) -> Option<Arc<Job>> {
        self.jobs.get(&id).cloned()
    }

    /// Returns the existing job that has this id or key. A submit that finds one starts no new job.
    pub fn find_job(&self, id: JobId, key: Option<JobKey>) -> Option<JobId> {
        let named = key.and_then(|key| self.keys.get(&key).copied());
        [id].into_iter().chain(self.found_by(id)).chain(named).find(|&job| self.has_job(job))
    }

    /// Returns a task, if its job is live or recent.
    pub fn task(&self, id: TaskId) -> Option<&Task> {
        self.jobs.get(&id.job)?.tasks.get(&id)
    }

    /// Returns a task's outcome, if the task has ended and its job is live or recent.
    pub fn outcome(&self, id: TaskId) -> Option<&Outcome> {
        self.task(id)?.outcome()
    }

    /// Whether the attempt has been assigned and has not ended or been fenced. The ledger accepts
    /// events only from a live attempt.
    pub fn is_live(&self, attempt: AttemptId) -> bool {
        self.task(attempt.task)
            .is_some_and(|task| task.live().iter().any(|live| live.number == attempt.number))
    }

    /// Whether the attempt's outcome is its task's, and its job is live or recent.
    pub fn is_accepted(&self, attempt: AttemptId) -> bool {
        self.task(attempt.task).is_some_and(|task| task.accepted == Some(attempt.number))
    }

    fn job_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(&id).map(Arc::make_mut)
    }

    /// For a job that the caller has found already.
    fn live_job_mut(&mut self, id: JobId) -> &mut Job {
        self.job_mut(id).expect("the job is in the ledger")
    }

    fn task_mut(&mut self, id: TaskId) -> Option<&mut Task> {
        self.job_mut(id.job)?.tasks.get_mut(&id)
    }
}
