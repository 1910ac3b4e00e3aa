//! What the ledger records of a job and of each of its tasks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::{Counts, events::Commands, session::RecomputeTarget, watch::TaskHistory};
use kiln_types::{
    Equivalent, Hint, JobKey, JobOptions, JobSecret, Near, NodeRef, Object, Outcome, Payload,
    Publication, Rules, Spec, TaskId, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::{
    Activity, TaskTable,
    compiler_deaths::CompilerDeaths,
    event_history::Recorded,
    fresh_starts::FreshStarts,
    open_jobs::EndOrder,
    recompute::{AttemptWriters, Writer},
    restarts::{TaskRestarts, Weight},
    upgrade::Inherited,
};

/// A tree of tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// Who owns it.
    pub user: Arc<str>,
    /// Whether its tasks may reuse earlier results.
    pub reuse: bool,
    /// Its name, who may see it, and how urgent it is.
    #[serde(default)]
    pub options: JobOptions,
    /// When it fails, by the shard's clock, if it has a deadline.
    #[serde(default)]
    pub(crate) due: Option<Duration>,
    /// The rules under which it began, which its guests keep.
    #[serde(default = "Rules::unstated")]
    pub rules: Rules,
    /// It is erased when the job ends, so that no archive has it.
    #[serde(default)]
    pub secret: JobSecret,
    /// Its user's default storage quota when it was accepted. Its writes are held to no less.
    pub default_quota_bytes: u64,
    /// In the order that they were spawned, so the root is first.
    pub tasks: TaskTable,
    /// Its totals.
    pub counts: Counts,
    /// What it is doing, for people who watch.
    pub activity: Activity,
    /// The named objects that the job has published. It is empty until the job has succeeded.
    pub published: BTreeMap<String, Object>,
    pub(crate) key: Option<JobKey>,
    /// The names that accepted attempts have published. They stay hidden until the job succeeds.
    pub(crate) staged: Vec<(TaskId, Publication)>,
    /// The root's attempt whose guest has returned, if it has said so. While that is live, the names
    /// that it would show do not change.
    pub(crate) returned: Option<u32>,
    /// Maps a task to the parked tasks that wait for it, not counting its parent.
    pub(crate) parked_on: BTreeMap<TaskId, BTreeSet<TaskId>>,
    /// Maps each writer of packs to the task that would have to run again if those packs were lost.
    /// It is emptied when the job ends.
    pub(crate) writers: BTreeMap<WriterId, Writer>,
    /// Those of the unfinished parents, which move to `writers` when they succeed.
    #[serde(default)]
    pub(crate) attempt_writers: BTreeMap<TaskId, AttemptWriters>,
    #[serde(default)]
    pub(crate) fresh_starts: FreshStarts,
    /// The markers of each task's present try, if it has recorded any.
    #[serde(default)]
    pub(crate) markers: BTreeMap<TaskId, Arc<Recorded>>,
    /// How many ends of its tasks it has numbered.
    #[serde(default)]
    pub(crate) end_count: u64,
    /// It is empty unless the job is open and live.
    #[serde(default, deserialize_with = "kiln_types::decode_map")]
    pub(crate) end_order: EndOrder,
    /// The total size of the job's specs, results, logs, staged names and markers.
    pub(crate) size_bytes: u64,
    /// What counts against the job's limits: all its tasks but those of abandoned tries.
    pub(crate) wanted: Weight,
    #[serde(default)]
    pub(crate) inherited: Inherited,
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
    /// An earlier task whose result is valid for this one too, if the spawn named one. It is
    /// cleared if this task runs after all.
    pub equivalent: Option<Box<Equivalent>>,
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
    /// Whether its result may hold random bytes, so that only its own user may reuse it.
    #[serde(default)]
    pub is_private: bool,
    /// What has happened to it, for people who watch.
    pub history: TaskHistory,
    pub(crate) children: Vec<TaskId>,
    pub(crate) open_children: u32,
    /// How many times it has spawned again after all its children had ended.
    pub(crate) waves: u32,
    /// The latest attempt of its parent that spawned it.
    pub(crate) spawned_by: u32,
    /// What it adds to its job.
    pub(crate) weight: Weight,
    /// The attempt whose result was accepted.
    pub(crate) accepted: Option<u32>,
    /// How many of its tries have been abandoned.
    #[serde(default)]
    pub(crate) try_number: u32,
    /// How many of those were abandoned for another reason than a failure.
    #[serde(default)]
    pub(crate) unplanned_tries: u8,
    /// How many of its first `children` belong to those tries.
    #[serde(default)]
    pub(crate) abandoned_children: u32,
    /// Stands for the tries that its ancestors were in when it was spawned. See [`Job::salt_of`].
    #[serde(default)]
    pub(crate) salt: u32,
    /// The commands that its present try has made.
    #[serde(default)]
    pub(crate) commands: Commands,
    /// Whether its spec only stands in for one whose arguments had yet to be stored. See `reservations.rs`.
    #[serde(default)]
    pub(crate) is_reserved: bool,
    /// Whether a client has cancelled a task below it.
    #[serde(default)]
    pub(crate) has_cancelled_step: bool,
    /// Its place among the ends of its job's tasks, once it has ended.
    #[serde(default)]
    pub(crate) end_number: u64,
    /// What the shard's clock said then.
    #[serde(default)]
    pub(crate) end_clock_ns: u64,
    pub(crate) restarts: TaskRestarts,
    /// Attempts that failed and were retried.
    pub(crate) failures: u32,
    /// Nodes that died under it since it last made progress.
    pub(crate) crashes: u32,
    /// If it is a suspect, the attempt against which a crash would count.
    pub(crate) on_trial: Option<u32>,
    /// Whether its attempt, if that is a suspect's, has shared its node with another.
    #[serde(default)]
    pub(crate) has_company: bool,
    /// Set if the compiler has died of its module since it last made progress.
    pub(crate) compiler_deaths: Option<Box<CompilerDeaths>>,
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
    /// It will have this outcome once its unfinished descendants have been cancelled.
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
            weight: Weight { tasks: 1, size_bytes: spec.size_bytes() as u64, staged_bytes: 0 },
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
            is_private: false,
            history: TaskHistory::default(),
            children: Vec::new(),
            open_children: 0,
            waves: 0,
            spawned_by: 0,
            accepted: None,
            try_number: 0,
            unplanned_tries: 0,
            abandoned_children: 0,
            salt: 0,
            commands: Commands::default(),
            is_reserved: false,
            has_cancelled_step: false,
            end_number: 0,
            end_clock_ns: 0,
            restarts: TaskRestarts::default(),
            failures: 0,
            crashes: 0,
            on_trial: None,
            has_company: false,
            compiler_deaths: None,
            misses: 0,
        }
    }

    /// A child has been spawned or has ended, so earlier crashes and misses no longer count.
    pub(crate) fn note_progress(&mut self) {
        self.crashes = 0;
        self.misses = 0;
        self.compiler_deaths = None;
    }

    /// How it ended, if it has.
    pub fn outcome(&self) -> Option<&Outcome> {
        match &self.state {
            TaskState::Ended(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// Whether its outcome is from an attempt of its own, and was neither reused nor imposed.
    pub fn has_accepted_attempt(&self) -> bool {
        self.accepted.is_some()
    }

    /// The outcome that it has, or will have once a sweep has finished.
    pub(crate) fn decided(&self) -> Option<&Outcome> {
        match &self.state {
            TaskState::Ending(outcome) | TaskState::Ended(outcome) => Some(outcome),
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

    /// The children of all its tries, in the order in which they were spawned.
    pub fn children(&self) -> &[TaskId] {
        &self.children
    }

    /// Whether any of its children is unfinished.
    pub fn has_open_children(&self) -> bool {
        self.open_children > 0
    }

    /// The objects that its spec, result and logs refer to.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let result = self.decided().map_or(&[][..], Outcome::objects);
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
        let root =
            |(&id, root): (&TaskId, &Task)| (id, Task { children: Vec::new(), ..root.clone() });
        Self {
            user: self.user.clone(),
            options: self.options.clone(),
            tasks: self.tasks.first().map(root).into_iter().collect(),
            activity: self.activity.clone(),
            published: self.published.clone(),
            staged: Vec::new(),
            parked_on: BTreeMap::new(),
            writers: BTreeMap::new(),
            attempt_writers: BTreeMap::new(),
            fresh_starts: FreshStarts::default(),
            markers: BTreeMap::new(),
            end_order: EndOrder::new(),
            inherited: Inherited::default(),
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
    ///
    /// Of equal names, a task's own wins over its descendants', and those under a later child win
    /// over those under an earlier one. The order in which tasks ended does not decide, since it
    /// differs from run to run. But a name from below a task that failed never
    /// replaces one that has no failure above it.
    pub fn names_staged_under(&self, root_attempt: Option<u32>) -> BTreeMap<String, Object> {
        let mut by_task = BTreeMap::<_, Vec<_>>::new();
        self.staged.iter().for_each(|(task, it)| by_task.entry(task).or_default().push(it));
        let mut lead_to_names = BTreeSet::new();
        for &&id in by_task.keys() {
            let line = std::iter::successors(Some(id), |it| self.tasks.get(it)?.parent);
            line.take_while(|&it| lead_to_names.insert(it)).for_each(drop);
        }
        let (mut names, mut unvisited) = (BTreeMap::new(), Vec::from_iter(self.tasks.first()));
        let mut failed = VecDeque::new();
        while !by_task.is_empty() {
            let has_failed =
                |it: &mut (_, &Task)| matches!(it.1.decided(), Some(Outcome::Failed(_)));
            failed.extend(std::iter::from_fn(|| unvisited.pop_if(has_failed)));
            let Some((id, task)) = unvisited.pop().or_else(|| failed.pop_front()) else { break };
            for Publication { name, object } in by_task.remove(id).into_iter().flatten().rev() {
                names.entry(name.clone()).or_insert_with(|| object.clone());
            }
            let accepted = if id.is_root() { root_attempt } else { task.accepted };
            let children = task.children.iter().filter(|id| lead_to_names.contains(id));
            let children = children.filter_map(|id| self.tasks.get_key_value(id));
            unvisited.extend(children.filter(|(_, child)| accepted == Some(child.spawned_by)));
        }
        names
    }
}
