//! Measures tasks and commits for the metrics, from what the ledger has noted anyway.

use std::time::Duration;

use kiln_ledger::{Ledger, Task};
use kiln_net::{Peer, Role};
use kiln_protocol::{
    meters::{JobOutcomes, Meters},
    watch::{Fate, TaskStatus},
};
use kiln_types::{FailureKind, Outcome, Phase, Span, TaskId};

use super::Leader;
use crate::archive::references::failing_code;

const MAX_USERS: usize = 10_000;
/// Further users are counted together under this name, which no credential can have.
const OTHER_USERS: &str = "(others)";

impl Leader {
    /// Call this when an entry that this leader proposed has been applied.
    pub(super) fn measure_commit(&mut self, ledger: &Ledger) {
        let now = Duration::from_micros(self.proposals.unix_us());
        self.meters.commits.record(now.saturating_sub(ledger.latest_stamp()));
    }

    /// Call this when a task has ended.
    pub(super) fn measure_task(&mut self, ledger: &Ledger, id: TaskId) {
        let Some((job, task)) = ledger.job(id.job).zip(ledger.task(id)) else { return };
        if task.spec.options.is_for_client() {
            return;
        }
        let (Meters { queueing, tasks, users, jobs, .. }, history) =
            (&mut self.meters, &task.history);
        let is_named = users.len() < MAX_USERS || users.contains_key(&job.user);
        let user =
            users.entry(if is_named { job.user.clone() } else { OTHER_USERS.into() }).or_default();
        if id.is_root() {
            count_outcome(jobs, task);
            count_outcome(&mut user.jobs, task);
        }
        let computing: Span = history.attempts.iter().map(|it| it.phases[Phase::Computing]).sum();
        user.slot_time += Duration::from(computing);
        user.tasks_reused += u64::from(history.status == TaskStatus::Reused);
        let accepted = history.attempts.iter().find(|it| it.fate == Fate::Accepted);
        // A task that took an earlier result was as short as can be.
        if accepted.is_some() || history.status == TaskStatus::Reused {
            self.commit_pace
                .note(accepted.map_or(Duration::ZERO, |it| (it.ended - it.began).into()));
        }
        if let Some((first, accepted)) = history.attempts.first().zip(accepted) {
            user.tasks_run += 1;
            queueing
                .record((first.began - history.spawned + accepted.phases[Phase::Queueing]).into());
            tasks.record((accepted.ended - accepted.began).into());
        }
    }

    pub(crate) fn meters_for(&self, asker: &Peer) -> Meters {
        let mut meters = self.meters.clone();
        meters.users.retain(|name, _| asker.role != Role::User || **name == asker.name);
        meters
    }
}

fn count_outcome(jobs: &mut JobOutcomes, root: &Task) {
    *match root.outcome() {
        Some(Outcome::Succeeded(_)) if failing_code(root).is_none() => &mut jobs.succeeded,
        Some(Outcome::Failed(it)) if it.kind == FailureKind::Deadline => {
            &mut jobs.deadline_exceeded
        }
        Some(Outcome::Cancelled) => &mut jobs.cancelled,
        _ => &mut jobs.failed,
    } += 1;
}
