//! One job's tasks: who waits for whom, who starts next, and how each ended.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use super::{
    attempt::{self, failure},
    declared::Declared,
};
use crate::{
    ErrorKind,
    executor::Outcome,
    sys::{self, TaskId},
};

/// Enough that a few tasks which spin cannot keep the rest from starting.
const LEAST_SLOTS: usize = 8;

/// What makes two tasks equal: the entrypoint, and the value and tables of the arguments.
type ReuseKey = (&'static str, Vec<u8>, Vec<sys::ObjectId>, Vec<TaskId>);

enum Reuse {
    /// One task is working the result out, and these wait for it.
    Awaited(Vec<TaskId>),
    Known(sys::Received),
}

pub(super) struct Farm {
    state: Mutex<State>,
    changed: Condvar,
    slots: usize,
}

#[derive(Default)]
pub(super) struct State {
    tasks: Vec<Task>,
    queue: VecDeque<TaskId>,
    computing: usize,
    reusable: BTreeMap<ReuseKey, Reuse>,
    pub attempts: BTreeMap<&'static str, usize>,
    pub published: BTreeMap<String, sys::Object>,
}

pub(super) struct Task {
    pub declared: Declared,
    pub args: sys::Sent,
    pub outcome: Option<Outcome>,
    watchers: Vec<TaskId>,
    /// The rest belongs to its latest attempt.
    pub children: BTreeSet<TaskId>,
    pub live_children: u32,
    pub awaited: BTreeSet<TaskId>,
    pub ended: Vec<sys::Ended>,
}

impl Farm {
    /// A farm whose first task, number 0, is already computing.
    pub fn new() -> Arc<Self> {
        let mut state = State { computing: 1, ..State::default() };
        let (value, objects, tasks) = Default::default();
        state.add(Declared::FIRST, sys::Sent { value, objects, tasks });
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Self {
            state: state.into(),
            changed: Condvar::new(),
            slots: cores.max(LEAST_SLOTS),
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes a change, then starts and wakes whoever can now go on.
    pub fn change<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        let result = change(&mut state);
        while state.computing < self.slots {
            let Some(id) = state.queue.pop_front() else { break };
            if !state.must_run(id) {
                continue;
            }
            match attempt::start(self.clone(), id) {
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
    pub fn wait_until(self: &Arc<Self>, id: TaskId, timeout: Duration, ready: fn(&Task) -> bool) {
        let is_waiting =
            |state: &mut State| state.task(id).outcome.is_none() && !ready(state.task(id));
        self.change(State::free_slot);
        let waited = self.changed.wait_timeout_while(self.lock(), timeout, is_waiting);
        waited.unwrap_or_else(PoisonError::into_inner).0.computing += 1;
    }
}

impl Task {
    fn reuse_key(&self) -> Option<ReuseKey> {
        let sys::Sent { value, objects, tasks } = self.declared.cache.then(|| self.args.clone())?;
        Some((self.declared.name, value, objects, tasks))
    }
}

impl State {
    pub fn task(&mut self, id: TaskId) -> &mut Task {
        &mut self.tasks[id as usize]
    }

    fn add(&mut self, declared: Declared, args: sys::Sent) -> TaskId {
        let (outcome, watchers, children, live_children, awaited, ended) = Default::default();
        self.tasks.push(Task {
            declared,
            args,
            outcome,
            watchers,
            children,
            live_children,
            awaited,
            ended,
        });
        self.tasks.len() as TaskId - 1
    }

    pub fn free_slot(&mut self) {
        self.computing -= 1;
    }

    pub fn spawn(&mut self, parent: TaskId, declared: Declared, args: sys::Sent) -> TaskId {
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
        for watcher in std::mem::take(&mut self.task(id).watchers) {
            let watcher = self.task(watcher);
            if watcher.awaited.remove(&id) {
                watcher.live_children -= u32::from(watcher.children.contains(&id));
                watcher.ended.push(sys::Ended { task: id, outcome: outcome.clone() });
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

    /// Whether the task needs an attempt: it has not ended, and no equal task answers for it.
    fn must_run(&mut self, id: TaskId) -> bool {
        if self.task(id).outcome.is_some() {
            return false;
        }
        let Some(key) = self.task(id).reuse_key() else { return true };
        match self.reusable.get_mut(&key) {
            Some(Reuse::Awaited(waiting)) => waiting.push(id),
            Some(Reuse::Known(result)) => {
                let outcome = Ok(result.clone());
                self.end(id, outcome);
            }
            None => return self.reusable.insert(key, Reuse::Awaited(Vec::new())).is_none(),
        }
        false
    }

    /// Keeps an attempt's result for equal tasks, and queues those that waited for it.
    pub fn share(&mut self, id: TaskId, outcome: &Outcome) {
        let Some(key) = self.task(id).reuse_key() else { return };
        if let Some(Reuse::Awaited(waiting)) = self.reusable.remove(&key) {
            self.queue.extend(waiting);
        }
        if let Ok(result) = outcome {
            self.reusable.insert(key, Reuse::Known(result.clone()));
        }
    }

    /// Queues another attempt of a task that failed, if it asked for one.
    pub fn retry(&mut self, id: TaskId) -> bool {
        let task = self.task(id);
        let Some(retries) = task.declared.retries.checked_sub(1) else { return false };
        task.declared.retries = retries;
        (task.live_children, task.awaited, task.ended) = Default::default();
        for child in std::mem::take(&mut task.children) {
            self.end(child, Err(cancelled()));
        }
        self.queue.push_back(id);
        true
    }
}

pub(super) fn cancelled() -> sys::Failure {
    failure(ErrorKind::Cancelled, "cancelled")
}
