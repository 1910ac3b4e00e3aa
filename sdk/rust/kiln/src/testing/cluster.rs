//! One job's tasks: who waits for whom, who starts next, and how each ended.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use super::{
    declared::TaskSettings,
    failures::{cancelled, failure, is_circumstantial},
};
use crate::{
    Content, ErrorKind,
    executor::Outcome,
    sys::{self, TaskId},
};

/// Enough that a few tasks which spin cannot keep the rest from starting.
const LEAST_SLOTS: usize = 8;

/// What makes two tasks equal: the crate and entrypoint, and the value and tables of the arguments.
type ReuseKey = ([&'static str; 2], Vec<u8>, Vec<sys::ObjectId>, Vec<TaskId>);

/// Starts an attempt of a task on a thread of its own.
type StartAttempt = fn(Arc<TestCluster>, TaskId) -> io::Result<()>;

enum ReuseState {
    /// One task is computing the result, and these tasks wait for it.
    Awaited(Vec<TaskId>),
    Known(sys::Received),
}

pub(super) struct TestCluster {
    state: Mutex<JobState>,
    changed: Condvar,
    slots: usize,
    start_attempt: StartAttempt,
}

#[derive(Default)]
pub(super) struct JobState {
    tasks: Vec<TaskState>,
    queue: VecDeque<TaskId>,
    computing: usize,
    reusable: BTreeMap<ReuseKey, ReuseState>,
    /// What each attempt so far has run.
    pub attempts: Vec<TaskSettings>,
}

pub(super) struct TaskState {
    pub declared: TaskSettings,
    pub args: sys::Sent,
    pub outcome: Option<Outcome>,
    /// What it has published, once it has succeeded.
    pub published: BTreeMap<String, Content>,
    watchers: Vec<TaskId>,
    /// This field and the following ones describe the task's latest attempt.
    pub is_tainted: bool,
    pub children: BTreeSet<TaskId>,
    pub live_children: u32,
    pub awaited: BTreeSet<TaskId>,
    pub ended: VecDeque<sys::Ended>,
    /// Its running timers, by when they are due. One that is too long for an `Instant` has `None`.
    pub timers: BTreeMap<TaskId, Option<Instant>>,
}

impl TestCluster {
    /// A cluster whose first task, number 0, is already computing.
    pub fn new(start_attempt: StartAttempt) -> Arc<Self> {
        let mut state = JobState { computing: 1, ..JobState::default() };
        state.add(
            TaskSettings::FIRST,
            sys::Sent { value: Vec::new(), objects: Vec::new(), tasks: Vec::new() },
        );
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Self {
            state: state.into(),
            changed: Condvar::new(),
            slots: cores.max(LEAST_SLOTS),
            start_attempt,
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, JobState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes a change, then starts and wakes whoever can now go on.
    pub fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut JobState) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state);
        while state.computing < self.slots {
            let Some(id) = state.queue.pop_front() else { break };
            if !state.must_run(id) {
                continue;
            }
            match (self.start_attempt)(self.clone(), id) {
                Ok(()) => state.computing += 1,
                Err(error) => {
                    let outcome = Err(failure(ErrorKind::NoEligibleNode, error));
                    state.share(id, &outcome);
                    state.end(id, outcome);
                }
            }
        }
        self.changed.notify_all();
        result
    }

    /// Gives up task `id`'s slot until it is `ready`, is cancelled, or has waited for `timeout`.
    pub fn wait_until(
        self: &Arc<Self>,
        id: TaskId,
        timeout: Duration,
        ready: fn(&TaskState) -> bool,
    ) {
        let is_waiting =
            |state: &mut JobState| state.task(id).outcome.is_none() && !ready(state.task(id));
        self.change(JobState::free_slot);
        let waited = self.changed.wait_timeout_while(self.lock(), timeout, is_waiting);
        waited.unwrap_or_else(PoisonError::into_inner).0.computing += 1;
    }
}

impl TaskState {
    /// When its next timer is due, and which that is.
    pub fn next_timer(&self) -> Option<(Instant, TaskId)> {
        self.timers.iter().filter_map(|(&id, &deadline)| Some((deadline?, id))).min()
    }

    /// Call this before adding to `ended` or taking from it, which keeps that in order of time.
    pub fn fire_timers(&mut self) {
        while let Some((_, task)) = self.next_timer().filter(|it| it.0 <= Instant::now()) {
            self.timers.remove(&task);
            let nothing =
                sys::Received { value: Vec::new(), objects: Vec::new(), tasks: Vec::new() };
            self.ended.push_back(sys::Ended { task, outcome: Ok(nothing) });
        }
    }

    fn reuse_key(&self) -> Option<ReuseKey> {
        let sys::Sent { value, objects, tasks } = self.declared.cache.then(|| self.args.clone())?;
        Some(([self.declared.crate_name, self.declared.name], value, objects, tasks))
    }
}

impl JobState {
    pub fn task(&mut self, id: TaskId) -> &mut TaskState {
        &mut self.tasks[id as usize]
    }

    fn add(&mut self, declared: TaskSettings, args: sys::Sent) -> TaskId {
        self.tasks.push(TaskState {
            declared,
            args,
            outcome: None,
            published: BTreeMap::new(),
            watchers: Vec::new(),
            is_tainted: false,
            children: BTreeSet::new(),
            live_children: 0,
            awaited: BTreeSet::new(),
            ended: VecDeque::new(),
            timers: BTreeMap::new(),
        });
        self.tasks.len() as TaskId - 1
    }

    /// The job's outputs so far. A task's names win over its descendants', and a later child's over an
    /// earlier one's. Those below a failed task come last. Nothing counts below a cancelled task, or an
    /// attempt that was retried.
    pub fn published(&self) -> BTreeMap<String, Content> {
        let (mut names, mut unvisited, mut failed) = (BTreeMap::new(), vec![0], VecDeque::new());
        let has_failed = |id: &mut TaskId| matches!(self.tasks[*id as usize].outcome, Some(Err(_)));
        while let Some(id) = unvisited.pop().or_else(|| failed.pop_front()) {
            let task = &self.tasks[id as usize];
            for (name, content) in &task.published {
                names.entry(name.clone()).or_insert_with(|| content.clone());
            }
            if !matches!(&task.outcome, Some(Err(failure)) if failure.code == cancelled().code) {
                unvisited.extend(&task.children);
            }
            failed.extend(std::iter::from_fn(|| unvisited.pop_if(has_failed)));
        }
        names
    }

    pub fn free_slot(&mut self) {
        self.computing -= 1;
    }

    pub fn spawn(&mut self, parent: TaskId, declared: TaskSettings, args: sys::Sent) -> TaskId {
        let child = self.add(declared, args);
        self.queue.push_back(child);
        self.task(parent).children.insert(child);
        self.task(parent).live_children += 1;
        self.watch(parent, child);
        child
    }

    pub fn watch(&mut self, watcher: TaskId, id: TaskId) {
        self.task(watcher).awaited.insert(id);
        self.task(id).watchers.push(watcher);
        self.tell_watchers(id);
    }

    fn tell_watchers(&mut self, id: TaskId) {
        let Some(outcome) = self.task(id).outcome.clone() else { return };
        let is_tainted = self.task(id).is_tainted || outcome.as_ref().is_err_and(is_circumstantial);
        for watcher in std::mem::take(&mut self.task(id).watchers) {
            let watcher = self.task(watcher);
            if watcher.awaited.remove(&id) {
                watcher.is_tainted |= is_tainted;
                watcher.live_children -= u32::from(watcher.children.contains(&id));
                watcher.fire_timers();
                watcher.ended.push_back(sys::Ended { task: id, outcome: outcome.clone() });
            }
        }
    }

    /// Ends the task unless it has ended, and cancels its unfinished descendants.
    pub fn end(&mut self, id: TaskId, outcome: Outcome) {
        let mut ending = vec![(id, outcome)];
        while let Some((id, outcome)) = ending.pop() {
            let task = self.task(id);
            if task.outcome.is_none() {
                task.outcome = Some(outcome);
                ending.extend(task.children.iter().map(|&child| (child, Err(cancelled()))));
                self.tell_watchers(id);
            }
        }
    }

    /// Whether the task needs an attempt. It does not if it has ended, or if an equal task supplies
    /// its result.
    fn must_run(&mut self, id: TaskId) -> bool {
        if self.task(id).outcome.is_some() {
            return false;
        }
        let Some(key) = self.task(id).reuse_key() else { return true };
        match self.reusable.get_mut(&key) {
            Some(ReuseState::Awaited(waiting)) => waiting.push(id),
            Some(ReuseState::Known(result)) => {
                let outcome = Ok(result.clone());
                self.end(id, outcome);
            }
            None => {
                self.reusable.insert(key, ReuseState::Awaited(Vec::new()));
                return true;
            }
        }
        false
    }

    /// Keeps an attempt's result for equal tasks, and queues those that waited for it.
    pub fn share(&mut self, id: TaskId, outcome: &Outcome) {
        let Some(key) = self.task(id).reuse_key() else { return };
        if let Some(ReuseState::Awaited(waiting)) = self.reusable.remove(&key) {
            self.queue.extend(waiting);
        }
        if let (Ok(result), false) = (outcome, self.task(id).is_tainted) {
            self.reusable.insert(key, ReuseState::Known(result.clone()));
        }
    }

    /// Queues another attempt of a task that failed, if it asked for one.
    pub fn retry(&mut self, id: TaskId) -> bool {
        let task = self.task(id);
        let Some(retries) = task.declared.retries.checked_sub(1) else { return false };
        task.declared.retries = retries;
        task.is_tainted = false;
        task.live_children = 0;
        task.awaited.clear();
        task.ended.clear();
        task.timers.clear();
        for child in std::mem::take(&mut task.children) {
            self.end(child, Err(cancelled()));
        }
        self.queue.push_back(id);
        true
    }
}
