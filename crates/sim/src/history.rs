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

use crate::{machine::network::Machine, now};

#[derive(Clone, Default)]
pub(crate) struct History(Arc<Mutex<Record>>);

#[derive(Default)]
pub(crate) struct Record {
    /// The attempts that started.
    pub runs: BTreeMap<AttemptId, Run>,
    pub parents: BTreeMap<TaskId, TaskId>,
    /// The tasks that may take the result of another with the same spec.
    pub cached: BTreeMap<TaskId, SpecHash>,
    /// The stragglers that a leader asked to have a twin, each with where in the log it asked.
    pub twinned: BTreeSet<(AttemptId, u64)>,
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
    pub joins: Vec<Joined>,
    pub cancels: Vec<Cancel>,
    /// When each machine was dead, paused, cut off from another or slowed.
    pub troubles: Vec<Trouble>,
    /// For each shard, the hash of its log up to each length that some replica has applied.
    pub logs: BTreeMap<(ShardId, u64), u64>,
    /// The same for its state, at some lengths.
    pub states: BTreeMap<(ShardId, u64), u64>,
    /// What was seen to be wrong there and then.
    pub complaints: Vec<String>,
    totals: Totals,
}

pub(crate) struct Run {
    pub machine: Machine,
    pub started: Duration,
    /// When the guest last computed.
    pub active: Duration,
    pub ended: Option<Duration>,
    /// Each child, with its spec's hash.
    pub spawned: Vec<(TaskId, SpecHash)>,
    /// What it offered as its result.
    pub finished: Option<Outcome>,
}

pub(crate) struct Joined {
    pub task: TaskId,
    pub outcome: Outcome,
    /// `None` for a client.
    pub by: Option<AttemptId>,
    /// The job's outputs, each with the attempt that wrote it. Only clients see these.
    pub published: Option<BTreeMap<String, String>>,
}

pub(crate) struct Cancel {
    pub task: TaskId,
    /// `None` for a client.
    pub by: Option<AttemptId>,
    pub acknowledged: Option<Duration>,
}

pub(crate) struct Trouble {
    pub machine: Machine,
    pub from: Duration,
    pub until: Duration,
    pub kind: TroubleKind,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TroubleKind {
    Paused,
    Unreachable,
    /// Another machine is cut off, and may be the leader.
    Bystander,
}

impl History {
    pub fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock()
    }

    pub fn count(&self, what: &'static str) {
        self.lock().totals.add(what, 1);
    }

    pub fn complain(&self, complaint: String) {
        tracing::error!("{complaint}");
        self.lock().complaints.push(complaint);
    }

    pub fn all_ended(&self) -> bool {
        self.lock().runs.values().all(|run| run.ended.is_some())
    }

    /// Notes a cancel, and returns the way to note its acknowledgement.
    pub fn cancelling(&self, task: TaskId, by: Option<AttemptId>) -> impl FnOnce() {
        tracing::debug!(%task, ?by, "cancelling");
        let mut record = self.lock();
        let index = record.cancels.len();
        record.cancels.push(Cancel { task, by, acknowledged: None });
        move || {
            tracing::debug!(%task, "cancelled");
            self.lock().cancels[index].acknowledged = Some(now());
            self.count("cancels acknowledged");
        }
    }
}

impl Record {
    /// The task, and then its ancestors.
    pub fn lineage(&self, task: TaskId) -> impl Iterator<Item = TaskId> {
        std::iter::successors(Some(task), |task| self.parents.get(task).copied())
    }

    pub fn is_troubled(&self, machine: Machine) -> bool {
        let mut troubles = self.troubles.iter().filter(|it| it.kind != TroubleKind::Bystander);
        troubles.any(|trouble| trouble.machine == machine && now() < trouble.until)
    }

    pub fn take_totals(&mut self) -> Totals {
        std::mem::take(&mut self.totals)
    }
}

/// How many times each sort of thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals(BTreeMap<&'static str, u64>);

impl Totals {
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

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10} {what}"))
    }
}
