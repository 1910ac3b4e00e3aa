//! Delay scheduling: a task whose nodes are all busy may wait for one of them, though others are free.
//!
//! It waits only within its job's *slack*: while some task of the job that is already running is
//! expected to outlast it by far. So a job whose tasks' times are unknown never waits, and nor does
//! one that is limited by its total work. A delayed task still counts as waiting.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use kiln_types::{NodeId, TaskId};

use super::{JobQueues, QueueClass, Shares};
use crate::{WaitingTask, queue::QueuePosition};

/// A delayed task, and all that wait with it, could take this many times as long as expected and
/// still not hold their job up.
const MARGIN: u32 = 2;

/// Allows for the round trips between a slot's coming free and a woken task's starting in it.
const START_MS: u64 = 50;
/// With less slack than this, nothing waits.
const MIN_SLACK: Duration = Duration::from_secs(2);

/// The figures from which a job's slack is computed.
#[derive(Default)]
pub(super) struct Slack {
    /// When the paths from its running tasks are expected to end, for those that have run before.
    pub(super) ends: BTreeSet<(Instant, TaskId)>,
    /// The sum of [`work_ms`] for its waiting tasks.
    pub(super) waiting_ms: u64,
}

/// The delayed tasks of all jobs, by each node that they wait for.
pub(super) type Delayed = BTreeMap<(NodeId, QueuePosition), TaskId>;

pub(super) fn entries(
    task: &WaitingTask,
    place: QueuePosition,
) -> impl Iterator<Item = ((NodeId, QueuePosition), TaskId)> {
    task.near.iter().map(move |near| ((near.node, place), task.task))
}

/// How long a task is expected to take up a slot. A new one may take all of its path.
pub(super) fn work_ms(task: &WaitingTask) -> u64 {
    task.last_run.map_or(task.length.path_ms(), |run| run.computed.ms()) as u64 + START_MS
}

/// When the path from a task that starts `now` is expected to end, if that could give others slack.
pub(super) fn expected_end(task: &WaitingTask, now: Instant) -> Option<Instant> {
    let path = Duration::from(task.last_run.map(|run| run.span + run.after)?);
    now.checked_add(path).filter(|_| path > MIN_SLACK)
}

impl JobQueues {
    pub(super) fn can_delay(&self, task: &WaitingTask, now: Instant) -> bool {
        let (Some(&(end, _)), Some(run)) = (self.slack.ends.last(), task.last_run) else {
            return false;
        };
        let backlog = Duration::from_millis(self.slack.waiting_ms) / self.running.max(1);
        let needed = backlog.max(run.span.into()) * MARGIN + Duration::from(run.after) + MIN_SLACK;
        needed <= end.saturating_duration_since(now)
    }
}

impl Shares {
    pub(crate) fn can_delay(&self, task: &WaitingTask, now: Instant) -> bool {
        self.job_of(task).is_some_and(|job| job.can_delay(task, now))
    }

    /// Sets a task aside until [`Self::wake`] is called for one of its nodes, or its slack is gone.
    pub(crate) fn delay(&mut self, task: TaskId) {
        self.set_delayed(task, true);
    }

    /// Puts up to `count` of the tasks that wait for `node` back in their places, longest first.
    pub(crate) fn wake(&mut self, node: NodeId, count: usize) {
        let from_node = self.delayed.range((node, QueuePosition::FIRST)..);
        let tasks =
            from_node.take_while(|(key, _)| key.0 == node).take(count).map(|(_, &task)| task);
        Vec::from_iter(tasks).into_iter().for_each(|task| self.set_delayed(task, false));
    }

    fn set_delayed(&mut self, task: TaskId, is_delayed: bool) {
        if let Some((waiting, place)) = self.remove(task) {
            self.insert(QueueClass { needs: waiting.needs.class(), is_delayed }, place, waiting);
        }
    }
}
