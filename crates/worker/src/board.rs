//! All that a worker keeps track of: its attempts, its slots and its link to each shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kiln_ledger::Action;
use kiln_protocol::session::{RUN_LEASE, Start};
use kiln_types::{AttemptId, Outcome, ShardId, TaskId};
use tokio::time::Instant;

use crate::{Config, eviction::Waiters, link::Link, signal::Signal, slots::Slots};

pub(crate) const TEND_QUEUE_EVERY: Duration = Duration::from_millis(50);
const TEND_LEASES_EVERY: Duration = Duration::from_millis(500);
/// A parent that has held a slot for less than this is taken to be only spawning and joining.
const PARENT_COMPUTES_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Board {
    /// The attempts that may still act. One that is stopped leaves at once.
    pub(crate) attempts: BTreeMap<AttemptId, Record>,
    pub(crate) slots: Slots,
    pub(crate) waiters: Waiters,
    links: Vec<Link>,
}

pub(crate) struct Record {
    pub(crate) signal: Arc<Signal>,
    pub(crate) received: Instant,
    pub(crate) started: bool,
    is_parent: bool,
    /// The tasks that it waits for, each with whether it is a child.
    pub(crate) open: BTreeMap<TaskId, bool>,
    /// Outcomes that it has not collected.
    pub(crate) ended: Vec<(TaskId, Outcome)>,
    /// The number of its latest act.
    pub(crate) last_act: u64,
    pub(crate) memory_bytes: u64,
    /// Its place among the waiters, while it is one.
    pub(crate) waiting: Option<u64>,
}

impl Board {
    pub(crate) fn new(config: &Config, shard_count: u16) -> Self {
        Self {
            attempts: BTreeMap::new(),
            slots: Slots::new(config.info.slots),
            waiters: Waiters::new(config.max_waiting_guests, config.info.memory_bytes),
            links: ShardId::all(shard_count).map(|_| Link::default()).collect(),
        }
    }

    pub(crate) fn link(&mut self, shard: ShardId) -> &mut Link {
        &mut self.links[usize::from(shard.0)]
    }

    pub(crate) fn shard_of(&self, attempt: AttemptId) -> ShardId {
        attempt.task.job.shard(self.links.len() as u16)
    }

    pub(crate) fn link_of(&mut self, attempt: AttemptId) -> &mut Link {
        self.link(self.shard_of(attempt))
    }

    /// How soon [`Self::tend`] may have something to do, if no other attempt comes.
    pub(crate) fn tend_within(&self) -> Option<Duration> {
        if self.slots.is_unsettled() {
            return Some(TEND_QUEUE_EVERY);
        }
        (!self.attempts.is_empty()).then_some(TEND_LEASES_EVERY)
    }

    pub(crate) fn load_changed(&self) {
        self.links
            .iter()
            .filter(|link| link.wants_load(self.slots.free()))
            .for_each(|link| link.news.notify_one());
    }

    pub(crate) fn admit(&mut self, start: &Start) -> Arc<Signal> {
        let (id, signal) = (start.attempt, Arc::<Signal>::default());
        self.slots.admit(id, signal.clone(), start.standing);
        self.slots.expect(id, start.expected);
        if start.has_open_children {
            self.slots.note_resuming(id);
        }
        let record = Record {
            signal: signal.clone(),
            received: Instant::now(),
            started: false,
            is_parent: false,
            open: BTreeMap::new(),
            ended: Vec::new(),
            last_act: 0,
            memory_bytes: 0,
            waiting: None,
        };
        self.attempts.insert(id, record);
        self.load_changed();
        signal
    }

    /// Sends an action, unless the attempt has been stopped.
    pub(crate) fn act(&mut self, id: AttemptId, action: Action) {
        let shard = self.shard_of(id);
        if let Some(record) = self.attempts.get_mut(&id) {
            record.last_act = self.links[usize::from(shard.0)].push(id, action);
        }
    }

    /// Ends an attempt from this side, with its last action.
    pub(crate) fn retire(&mut self, id: AttemptId, action: Action) {
        self.act(id, action);
        self.stop(id);
    }

    /// From now on the attempt cannot start or act, and its guest ends at the next checkpoint.
    pub(crate) fn stop(&mut self, id: AttemptId) {
        self.stop_waiting(id);
        self.set_memory(id, 0);
        let Some(record) = self.attempts.remove(&id) else { return };
        record.signal.stop();
        self.slots.withdraw(id);
        let link = self.link_of(id);
        link.cancelling.retain(|_, parent| *parent != id);
        for task in record.open.keys() {
            let Some(waiting) = link.awaited.get_mut(task) else { continue };
            waiting.retain(|&other| other != id);
            if waiting.is_empty() {
                link.awaited.remove(task);
            }
        }
        self.load_changed();
    }

    /// Makes the outcome of `task` come to the attempt.
    pub(crate) fn expect(&mut self, id: AttemptId, task: TaskId, is_child: bool) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        record.is_parent |= is_child;
        if record.open.insert(task, is_child).is_none() {
            self.link_of(id).awaited.entry(task).or_default().push(id);
        }
    }

    pub(crate) fn on_ended(&mut self, shard: ShardId, task: TaskId, outcome: &Outcome) {
        for id in self.link(shard).awaited.remove(&task).unwrap_or_default() {
            self.stop_waiting(id);
            let Some(record) = self.attempts.get_mut(&id) else { continue };
            record.open.remove(&task);
            record.ended.push((task, outcome.clone()));
            record.signal.wake();
        }
    }

    pub(crate) fn on_cancelled(&mut self, shard: ShardId, child: TaskId) {
        let parent = self.link(shard).cancelling.remove(&child);
        if let Some(record) = parent.and_then(|parent| self.attempts.get(&parent)) {
            record.signal.wake();
        }
    }

    pub(crate) fn has_attempts_in(&self, shard: ShardId) -> bool {
        self.attempts.keys().any(|&id| self.shard_of(id) == shard)
    }

    pub(crate) fn computing_parents(&self, shard: ShardId) -> Vec<AttemptId> {
        let parents = self.attempts.iter().filter(|(_, record)| record.is_parent).map(|it| *it.0);
        let computes = |&id: &AttemptId| self.slots.has_computed_for(id, PARENT_COMPUTES_AFTER);
        parents.filter(|&id| self.shard_of(id) == shard).filter(computes).collect()
    }

    /// What to tell a shard's leader that this node has.
    pub(crate) fn attempts_in(&mut self, shard: ShardId) -> Vec<AttemptId> {
        let mut ids: BTreeSet<_> = self.link(shard).actors().collect();
        ids.extend(self.attempts.keys().filter(|&&id| self.shard_of(id) == shard));
        ids.into_iter().collect()
    }

    /// Closes the slots and gives up every attempt. Says whether all that had been done already,
    /// and the shards have it.
    pub(crate) fn hand_all_back(&mut self) -> bool {
        let was_closed = std::mem::replace(&mut self.slots.is_closed, true);
        for id in Vec::from_iter(self.attempts.keys().copied()) {
            self.retire(id, Action::Release);
        }
        self.load_changed();
        was_closed && self.links.iter().all(|link| link.actors().next().is_none())
    }

    /// Gives up attempts whose lease has lapsed, and those that another node could start sooner.
    pub(crate) fn tend(&mut self, lapsed: impl Fn(ShardId) -> bool) {
        self.slots.make_way_for_woken();
        let mut doomed = self.slots.overdue();
        if ShardId::all(self.links.len() as u16).any(&lapsed) {
            // An attempt may come just before the grant that lets it start.
            let is_due = |record: &Record| record.started || record.received.elapsed() > RUN_LEASE;
            let due = self.attempts.iter().filter(|(_, record)| is_due(record)).map(|(&id, _)| id);
            doomed.extend(due.filter(|&id| lapsed(self.shard_of(id))));
        }
        doomed.into_iter().for_each(|id| self.retire(id, Action::Release));
        self.load_changed();
    }
}
