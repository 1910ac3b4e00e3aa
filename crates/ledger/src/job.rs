//! What the ledger records of a job and of each of its tasks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use indexmap::IndexMap;
use kiln_protocol::{Counts, session::RecomputeTarget, watch::TaskHistory};
use kiln_types::{
    Hint, JobKey, Near, NodeRef, Object, Outcome, Payload, Publication, Spec, SpecHash, TaskId,
    WriterId,
};
use serde::{Deserialize, Serialize};

use crate::{Activity, restarts::TaskRestarts};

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
    /// The named objects that the job has published. It is empty until the job has succeeded.
    pub published: BTreeMap<String, Object>,
    pub(crate) key: Option<JobKey>,
    /// The names that accepted attempts have published, in order of acceptance. They stay hidden
    /// until the job succeeds.
    pub(crate) staged: Vec<(TaskId, Publication)>,
    /// Maps a task to the parked tasks that wait for it, not counting its parent.
    pub(crate) parked_on: BTreeMap<TaskId, BTreeSet<TaskId>>,
    /// Maps each writer of packs to the task that would have to run again if those packs were lost.
    /// It is emptied when the job ends.
    pub(crate) writers: BTreeMap<WriterId, TaskId>,
    /// The total size of the job's specs, results, logs and staged names.
    pub(crate) size_bytes: u64,
    /// The total size of `staged`.
    pub(crate) staged_bytes: u64,
}

/// All that the ledger records of one task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    /// What it runs.
    pub spec: Arc<Spec>,
    /// The nodes that held its inputs when it was spawned.
    pub near: Vec<Near>,
    /// Predictions from an earlier job. The scheduler uses them, and the ledger only stores them.
    pub hint: Hint,
    /// The reuse key of an earlier task whose result is valid for this one too, if the spawn named
    /// one. It is cleared if this task runs after all.
    pub equivalent: Option<Box<SpecHash>>,
    /// `None` for the root.
    pub parent: Option<TaskId>,
    /// The task that it runs again, if its only purpose is to bring back a lost result.
    pub recomputes: Option<Arc<RecomputeTarget>>,
    /// How many ancestors it has.
    pub depth: u32,
    /// How many times its ancestors had waited for all their children before it was spawned.
    pub stage: u32,
    /// Whether it is waiting, running or has ended.
    pub state: TaskState,
    /// The number of its latest attempt.
    pub attempts: u32,
    /// The log of the attempt that ended it.
    pub log: Option<Box<Object>>,
    /// Whether its outcome may depend on circumstances, and not on its spec alone. Such an outcome
    /// is never reused, and taints each task that joins it.
    pub is_tainted: bool,
    /// What has happened to it, for people who watch.
    pub history: TaskHistory,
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
    pub(crate) restarts: TaskRestarts,
    /// Attempts that failed and were retried.
    pub(crate) failures: u32,
    /// Nodes that died under it since it last made progress.
    pub(crate) crashes: u32,
    /// Attempts that could not find some data, since it last made progress.
    pub misses: u32,
}

/// The stages that a task passes through, from its spawn to its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskState {
    /// It needs a node.
    Waiting,
    /// It has one live attempt, or two if the first is a straggler.
    Running(Vec<LiveAttempt>),
    /// It needs no node until something that it waits for ends.
    Parked,
    /// It is a root that will have this outcome once the rest of its job has been cancelled.
    Ending(Outcome),
    /// It has its outcome, for good.
    Ended(Outcome),
}

/// An attempt that has not been fenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveAttempt {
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
            hint: Hint::default(),
            equivalent: None,
            parent: None,
            recomputes: None,
            depth: 0,
            stage: 0,
            state: TaskState::Waiting,
            attempts: 0,
            log: None,
            is_tainted: false,
            history: TaskHistory::default(),
            children: Vec::new(),
            open_children: 0,
            waves: 0,
            spawned_by: 0,
            accepted: None,
            disowned: Vec::new(),
            restarts: TaskRestarts::default(),
            failures: 0,
            crashes: 0,
            misses: 0,
        }
    }

    /// A child has been spawned or has ended, so earlier crashes and misses no longer count.
    pub(crate) fn note_progress(&mut self) {
        self.crashes = 0;
        self.misses = 0;
    }

    /// How it ended, if it has.
    pub fn outcome(&self) -> Option<&Outcome> {
        match &self.state {
            TaskState::Ended(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// Its result, if tasks with an equal spec may take it.
    pub fn reusable_result(&self) -> Option<&Arc<Payload>> {
        let Some(Outcome::Succeeded(result)) = self.outcome() else { return None };
        (self.spec.options.cache && !self.is_tainted).then_some(result)
    }

    /// Its live attempts.
    pub fn live(&self) -> &[LiveAttempt] {
        match &self.state {
            TaskState::Running(live) => live,
            _ => &[],
        }
    }

    /// Whether any of its attempts has spawned.
    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    /// Whether any of its children is unfinished.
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
        let result = match &self.state {
            TaskState::Ending(outcome) | TaskState::Ended(outcome) => outcome.objects(),
            _ => &[],
        };
        self.spec.objects().chain(result).chain(self.logs())
    }

    /// The logs of its accepted attempt, and of those that were retried.
    pub fn logs(&self) -> impl Iterator<Item = &Object> {
        let retried = self.history.attempts.iter().filter_map(|attempt| attempt.log.as_deref());
        self.log.as_deref().into_iter().chain(retried)
    }
}

impl Job {
    /// How its root ended, if it has.
    pub fn outcome(&self) -> Option<&Outcome> {
        self.tasks.first()?.1.outcome()
    }

    /// Copies a finished job with only its root task, which is all that a join of the job needs.
    pub fn without_inner_tasks(&self) -> Self {
        let root = |(&id, root): (&TaskId, &Task)| {
            (id, Task { children: Vec::new(), disowned: Vec::new(), ..root.clone() })
        };
        Self {
            user: self.user.clone(),
            tasks: self.tasks.first().map(root).into_iter().collect(),
            activity: self.activity.clone(),
            published: self.published.clone(),
            staged: Vec::new(),
            parked_on: BTreeMap::new(),
            writers: BTreeMap::new(),
            ..*self
        }
    }

    /// The objects that the job has published or staged. Any others that it refers to belong to its
    /// tasks.
    pub fn outputs(&self) -> impl Iterator<Item = &Object> {
        self.published.values().chain(self.staged.iter().map(|(_, staged)| &staged.object))
    }

    /// Promise 2, for effects: a staged name becomes visible only if the job has succeeded and each
    /// ancestor's accepted attempt spawned the task that staged it.
    pub(crate) fn reveal_publications(&mut self) {
        if matches!(self.outcome(), Some(Outcome::Succeeded(_)))
            && let Some((_, root)) = self.tasks.first()
        {
            self.published.append(&mut self.names_staged_under(root.accepted));
        }
        self.staged = Vec::new();
    }

    /// The names that the job would show if `root_attempt` were its root's accepted attempt.
    pub fn names_staged_under(&self, root_attempt: Option<u32>) -> BTreeMap<String, Object> {
        if self.staged.is_empty() {
            return BTreeMap::new();
        }
        // Parents come before their children, so one pass settles every task.
        let mut wanted = Vec::with_capacity(self.tasks.len());
        for task in self.tasks.values() {
            let parent = task.parent.and_then(|parent| self.tasks.get_full(&parent));
            wanted.push(parent.is_none_or(|(index, _, parent)| {
                let accepted = if parent.parent.is_none() { root_attempt } else { parent.accepted };
                wanted[index] && accepted == Some(task.spawned_by)
            }));
        }
        let is_wanted = |task| self.tasks.get_index_of(task).is_some_and(|index| wanted[index]);
        let staged = self.staged.iter().filter(|(task, _)| is_wanted(task));
        staged.map(|(_, it)| (it.name.clone(), it.object.clone())).collect()
    }
}
