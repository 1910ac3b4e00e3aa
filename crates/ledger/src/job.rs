//! What the ledger records of a job and of each of its tasks.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use indexmap::IndexMap;
use kiln_types::{NodeRef, Object, Outcome, Publication, Spec, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Activity, History, Near};

/// A tree of tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// Who owns it.
    pub user: Arc<str>,
    /// Whether its tasks may reuse earlier results.
    pub reuse: bool,
    /// In the order that they were spawned, so the root is first.
    pub tasks: IndexMap<TaskId, Task>,
    /// Its totals.
    pub counts: Counts,
    /// What it is doing, for people who watch.
    pub activity: Activity,
    /// Its outputs. Empty until it has succeeded.
    pub published: BTreeMap<String, Object>,
    /// The encoded results of the tasks that have been trimmed, and that others may reuse.
    pub(crate) kept: IndexMap<TaskId, Bytes>,
    /// Whether a client has cancelled any of its tasks.
    pub(crate) was_meddled_with: bool,
    /// What accepted attempts have published, in the order that they were accepted.
    pub(crate) staged: Vec<(TaskId, Publication)>,
    /// For a task, the parked tasks other than its parent that wait for it.
    pub(crate) parked_on: BTreeMap<TaskId, Vec<TaskId>>,
    /// What its specs and results weigh together.
    pub(crate) size_bytes: u64,
    /// What all that it has staged weighs.
    pub(crate) staged_bytes: u64,
}

/// A job's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Tasks accepted.
    pub tasks: u64,
    /// Tasks that have an outcome.
    pub ended: u64,
    /// Attempts assigned.
    pub attempts: u64,
    /// Tasks that took an earlier result.
    pub reused: u64,
    /// Tasks that have children and no outcome.
    pub parents: u64,
}

/// One node of a job's tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    /// What it runs.
    pub spec: Arc<Spec>,
    /// Where its inputs were when it was spawned.
    pub near: Vec<Near>,
    /// `None` for the root.
    pub parent: Option<TaskId>,
    /// How many ancestors it has.
    pub depth: u32,
    /// How many times its ancestors had waited for all their children before it was spawned.
    pub stage: u32,
    /// Where it is in its life.
    pub state: State,
    /// The number of its latest attempt.
    pub attempts: u32,
    /// The log of the attempt that ended it.
    pub log: Option<Box<Object>>,
    /// Whether its result may owe something to a client's cancel of another task, and not to its
    /// spec alone. Such a result must not be reused.
    pub is_tainted: bool,
    /// What has happened to it, for people who watch.
    pub history: History,
    pub(crate) children: Vec<TaskId>,
    pub(crate) open_children: u32,
    /// How many times it has spawned again after all its children had ended.
    pub(crate) waves: u32,
    /// The latest attempt of its parent that spawned it.
    pub(crate) spawned_by: u32,
    /// The attempt whose result was accepted.
    pub(crate) accepted: Option<u32>,
    /// Cancelled children that later attempts must not reattach to.
    pub(crate) disowned: Vec<TaskId>,
    /// Attempts that failed and were retried.
    pub(crate) failures: u32,
    /// Nodes that died under it since it last made progress.
    pub(crate) crashes: u32,
    /// Attempts that could not find some data, since it last made progress.
    pub misses: u32,
}

/// Where a task is in its life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It needs a node.
    Waiting,
    /// It has one live attempt, or two if the first is a straggler.
    Running(Vec<Live>),
    /// It needs no node until something that it waits for ends.
    Parked,
    /// It has its outcome, for good.
    Ended(Outcome),
}

/// An attempt that has not been fenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Live {
    /// Its number.
    pub number: u32,
    /// Where it runs.
    pub node: NodeRef,
}

impl Task {
    pub(crate) fn new(spec: Arc<Spec>) -> Self {
        Self {
            spec,
            near: Vec::new(),
            parent: None,
            depth: 0,
            stage: 0,
            state: State::Waiting,
            attempts: 0,
            log: None,
            is_tainted: false,
            history: History::default(),
            children: Vec::new(),
            open_children: 0,
            waves: 0,
            spawned_by: 0,
            accepted: None,
            disowned: Vec::new(),
            failures: 0,
            crashes: 0,
            misses: 0,
        }
    }

    /// How it ended, if it has.
    pub fn outcome(&self) -> Option<&Outcome> {
        match &self.state {
            State::Ended(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// Its live attempts.
    pub fn live(&self) -> &[Live] {
        match &self.state {
            State::Running(live) => live,
            _ => &[],
        }
    }

    /// Whether any of its attempts has spawned.
    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    /// Whether any of its children has no outcome yet.
    pub fn has_open_children(&self) -> bool {
        self.open_children > 0
    }

    /// The children that earlier attempts cancelled. A new attempt skips these ids, and so starts
    /// such a child afresh; otherwise a superseded attempt's cancel would show.
    pub fn disowned(&self) -> &[TaskId] {
        &self.disowned
    }

    /// The objects that its spec, result and logs refer to.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let result = self.outcome().map_or(&[][..], Outcome::objects);
        let retried = self.history.attempts.iter().filter_map(|attempt| attempt.log.as_deref());
        self.spec.objects().chain(result).chain(self.log.as_deref()).chain(retried)
    }
}

impl Job {
    /// How its root ended, if it has.
    pub fn outcome(&self) -> Option<&Outcome> {
        self.tasks.first()?.1.outcome()
    }

    /// The objects that it has published or staged. With its tasks', these are all that it needs.
    pub fn outputs(&self) -> impl Iterator<Item = &Object> {
        self.published.values().chain(self.staged.iter().map(|(_, staged)| &staged.object))
    }

    /// Promise 2, for effects: a staged name becomes visible only if the job has succeeded and each
    /// ancestor's accepted attempt spawned the task that staged it.
    pub(crate) fn reveal_publications(&mut self) {
        let staged = std::mem::take(&mut self.staged);
        if staged.is_empty() || !matches!(self.outcome(), Some(Outcome::Succeeded(_))) {
            return;
        }
        // Parents come before their children, so one pass settles every task.
        let mut wanted = Vec::with_capacity(self.tasks.len());
        for task in self.tasks.values() {
            let parent = task.parent.and_then(|parent| self.tasks.get_full(&parent));
            wanted.push(parent.is_none_or(|(index, _, parent)| {
                wanted[index] && parent.accepted == Some(task.spawned_by)
            }));
        }
        for (task, Publication { name, object }) in staged {
            if self.tasks.get_index_of(&task).is_some_and(|index| wanted[index]) {
                self.published.insert(name, object);
            }
        }
    }
}
