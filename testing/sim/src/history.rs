//! What clients and guests saw, with times from their own clocks. None of it is the ledger's
//! verdict.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
    time::Duration,
};

use kiln_types::{AttemptId, JobId, Outcome, ShardId, SpecHash, TaskId};
use parking_lot::{Mutex, MutexGuard};

use crate::{commits::Commits, machine::network::Machine, now, outages::Outages};

#[derive(Clone, Default)]
pub(crate) struct History(Arc<Mutex<HistoryData>>);

#[derive(Default)]
pub(crate) struct HistoryData {
    /// The attempts that started.
    pub runs: BTreeMap<AttemptId, AttemptRun>,
    pub parents: BTreeMap<TaskId, TaskId>,
    /// For each timer, the earliest time at which it may fire.
    pub timers: BTreeMap<TaskId, Duration>,
    /// The steps of pipelines that the client may cancel.
    pub deploys: Vec<TaskId>,
    /// The tasks that may take the result of another with the same spec.
    pub cached: BTreeMap<TaskId, SpecHash>,
    /// The stragglers that a leader proposed a speculative attempt for, each with where in the log it asked.
    pub speculated: BTreeSet<(AttemptId, u64)>,
    /// Each task that a leader assigned, with where in the log it did. This counts attempts that never began.
    pub assigned: BTreeSet<(TaskId, u64)>,
    /// The machines whose nodes a leader has ever given up.
    pub lost_machines: BTreeSet<Machine>,
    /// Every attempt that reached a node.
    pub received: BTreeSet<AttemptId>,
    /// The attempts that are on a node now, started or not.
    pub present: BTreeMap<AttemptId, Machine>,
    /// Those of them that are taking time of their own, not waiting for Kiln.
    pub working: BTreeSet<AttemptId>,
    /// How many tasks waited for a node, when the leaders were last asked.
    pub tasks_waiting: u64,
    /// The jobs whose submit was accepted.
    pub jobs: Vec<JobId>,
    /// Every outcome that anyone was given.
    pub joins: Vec<JoinRecord>,
    pub cancels: Vec<CancelRecord>,
    /// When each machine was dead, paused, cut off from another or slowed.
    pub fault_windows: Vec<FaultWindow>,
    /// For each shard, the hash of its log up to each length that some replica has applied.
    pub logs: BTreeMap<(ShardId, u64), u64>,
    /// The same for its state, at some lengths.
    pub states: BTreeMap<(ShardId, u64), u64>,
    pub outages: Outages,
    /// The longest that leaders have been made to wait between two rounds.
    pub longest_round: Duration,
    /// What a simulation of [consensus alone](crate::Layers::Consensus) has committed.
    pub commits: Commits,
    /// Who is at work and who waits, in [`Scenario::Waits`](crate::Scenario::Waits).
    pub waits: crate::waits::Waits,
    /// Violations that were noticed during the run, rather than by the final checks.
    pub violations: Vec<String>,
    totals: EventCounts,
}

pub(crate) struct AttemptRun {
    pub machine: Machine,
    pub started: Duration,
    /// When the guest last computed.
    pub active: Duration,
    pub ended: Option<Duration>,
    /// Which of its task's tries it is part of, and how many retries the task is allowed.
    pub try_number: u32,
    pub retries: u32,
    /// What its choices depend on, besides its spec, its try and what it is told. An ordinary guest has zero.
    pub whim: u32,
    /// What it was told and what it did, each with the time.
    pub steps: Vec<(Duration, Step)>,
    /// What it saw that no run without restarts could show. It must then not be accepted.
    pub misled_by: Option<&'static str>,
    /// What it offered as its result.
    pub finished: Option<Outcome>,
}

/// One item of a parent's event history, as the guest itself sees it.
#[derive(Clone, PartialEq)]
pub(crate) enum Step {
    /// It has begun a wait with this limit, whose answer is the next step.
    Wait(Option<Duration>),
    Heard(Vec<TaskId>),
    Read(Duration),
    Spawn(TaskId),
    Cancel(TaskId),
    StartTimer(Duration),
    StopTimer(TaskId),
}

impl Step {
    pub fn is_command(&self) -> bool {
        matches!(self, Self::Spawn(_) | Self::Cancel(_))
    }
}

impl AttemptRun {
    pub fn children(&self) -> impl Iterator<Item = TaskId> {
        self.steps.iter().filter_map(|(_, step)| match step {
            Step::Spawn(child) => Some(*child),
            _ => None,
        })
    }
}

pub(crate) struct JoinRecord {
    pub task: TaskId,
    pub outcome: Outcome,
    /// `None` for a client.
    pub by: Option<AttemptId>,
    /// The job's outputs, each with the attempt that wrote it. Only clients see these.
    pub published: Option<BTreeMap<String, String>>,
}

pub(crate) struct CancelRecord {
    pub task: TaskId,
    /// `None` for a client.
    pub by: Option<AttemptId>,
    pub began: Duration,
    pub acknowledged: Option<Duration>,
}

pub(crate) struct FaultWindow {
    pub machine: Machine,
    pub from: Duration,
    pub until: Duration,
    pub kind: FaultKind,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FaultKind {
    Paused,
    Unreachable,
    /// Another machine is cut off, and may be the leader.
    Bystander,
}

impl History {
    pub fn lock(&self) -> MutexGuard<'_, HistoryData> {
        self.0.lock()
    }

    pub fn count(&self, what: &'static str) {
        self.lock().totals.add(what, 1);
    }

    pub fn report_violation(&self, violation: String) {
        tracing::error!("{violation}");
        self.lock().violations.push(violation);
    }

    pub fn all_ended(&self) -> bool {
        self.lock().runs.values().all(|run| run.ended.is_some())
    }

    /// Notes a cancel, and returns the way to note its acknowledgement.
    pub fn cancelling(&self, task: TaskId, by: Option<AttemptId>) -> impl FnOnce() {
        tracing::debug!(%task, ?by, "cancelling");
        let mut record = self.lock();
        let index = record.cancels.len();
        record.cancels.push(CancelRecord { task, by, began: now(), acknowledged: None });
        move || {
            tracing::debug!(%task, "cancelled");
            self.lock().cancels[index].acknowledged = Some(now());
            self.count("cancels acknowledged");
        }
    }
}

impl HistoryData {
    /// The task, and then its ancestors.
    pub fn lineage(&self, task: TaskId) -> impl Iterator<Item = TaskId> {
        std::iter::successors(Some(task), |task| self.parents.get(task).copied())
    }

    pub fn is_faulty(&self, machine: Machine) -> bool {
        let mut fault_windows =
            self.fault_windows.iter().filter(|it| it.kind != FaultKind::Bystander);
        fault_windows
            .any(|fault_window| fault_window.machine == machine && now() < fault_window.until)
    }

    pub fn take_totals(&mut self) -> EventCounts {
        std::mem::take(&mut self.totals)
    }
}

/// How many times each sort of thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventCounts(BTreeMap<&'static str, u64>);

impl EventCounts {
    /// How many times `what` happened.
    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, what: &'static str, count: usize) {
        *self.0.entry(what).or_default() += count as u64;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(what, count)| *self.0.entry(what).or_default() += count);
    }
}

impl fmt::Display for EventCounts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10} {what}"))
    }
}
