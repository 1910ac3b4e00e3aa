//! The waiting tasks, by user and then by job, and how many slots each of those has.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use kiln_types::{JobId, NodeId, ShardId, TaskId};
use siphasher::sip::SipHasher13;

use crate::{Length, Needs, Policy, Share, Standing, Usage, Waiting, fairness::Level};

/// Up to this many users, the fair level is found afresh for every round of placement.
const FEW_USERS: usize = 32;
/// A leader tells the others of this many users. Smaller ones are within any share.
const USERS_REPORTED: usize = 64;

/// A task's tier, its length, and its order of arrival.
type Place = (i64, Reverse<Length>, u64);

/// Who waits, and who has what.
pub struct Shares {
    policy: Arc<Policy>,
    users: BTreeMap<Arc<str>, User>,
    /// The users that have a waiting task.
    wanting: BTreeSet<Arc<str>>,
    places: HashMap<TaskId, (Arc<str>, Needs, Place)>,
    charged: HashMap<(TaskId, NodeId), Arc<str>>,
    elsewhere: BTreeMap<ShardId, BTreeMap<Arc<str>, Usage>>,
    level: Level,
    level_is_due: bool,
    /// Of the users that have or want a slot in any shard.
    lowest_priority: i32,
    arrivals: u64,
}

#[derive(Default)]
struct User {
    running: u64,
    waiting: u64,
    jobs: BTreeMap<JobId, Job>,
    /// Its jobs that have a waiting task: the one with the fewest slots first, then the oldest.
    order: BTreeSet<(u32, u64, JobId)>,
}

struct Job {
    arrival: u64,
    running: u32,
    /// Kept apart by class of needs, so that a task that no node can take now holds up no unlike one.
    queues: BTreeMap<Needs, BTreeMap<Place, Waiting>>,
}

/// A user's place in the line for the next slot. The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    priority: Reverse<i32>,
    load: u64,
    first_job: u64,
    pub(crate) user: Arc<str>,
}

fn largest(mut users: Vec<Usage>) -> Vec<Usage> {
    users.sort_by_key(|usage| Reverse(usage.running + usage.waiting));
    users.truncate(USERS_REPORTED);
    users
}

impl Shares {
    pub(crate) fn new(policy: Arc<Policy>) -> Self {
        Self {
            policy,
            users: BTreeMap::new(),
            wanting: BTreeSet::new(),
            places: HashMap::new(),
            charged: HashMap::new(),
            elsewhere: BTreeMap::new(),
            level: Level::AMPLE,
            level_is_due: true,
            lowest_priority: i32::MAX,
            arrivals: 0,
        }
    }

    /// How many tasks wait.
    pub fn waiting(&self) -> usize {
        self.places.len()
    }

    /// How many tasks wait for each set of labels.
    pub fn waiting_by_labels(&self) -> BTreeMap<&BTreeSet<String>, u64> {
        let users = self.wanting.iter().filter_map(|name| self.users.get(name));
        let mut counts = BTreeMap::new();
        for (needs, queue) in users.flat_map(|user| user.jobs.values()).flat_map(|job| &job.queues)
        {
            *counts.entry(&needs.labels).or_default() += queue.len() as u64;
        }
        counts
    }

    /// How many tasks wait in the same job as `task`.
    pub(crate) fn waiting_in(&self, task: &Waiting) -> usize {
        let job = self.users.get(&task.user).and_then(|user| user.jobs.get(&task.task.job));
        job.map_or(0, |job| job.queues.values().map(BTreeMap::len).sum())
    }

    /// Whether this task waits.
    pub fn is_waiting(&self, task: TaskId) -> bool {
        self.places.contains_key(&task)
    }

    /// Adds a task, unless it waits already.
    pub fn enqueue(&mut self, waiting: Waiting) {
        if self.places.contains_key(&waiting.task) {
            return;
        }
        self.arrivals += 1;
        let user = waiting.user.clone();
        let place = (waiting.tier, Reverse(waiting.length), self.arrivals);
        self.places.insert(waiting.task, (user.clone(), waiting.needs.class(), place));
        self.update(&user, waiting.task.job, (0, 1), |job| {
            job.queues.entry(waiting.needs.class()).or_default().insert(place, waiting);
        });
    }

    /// Takes a task out, and says whether it waited.
    pub fn withdraw(&mut self, task: TaskId) -> bool {
        let Some((user, needs, place)) = self.places.remove(&task) else { return false };
        self.update(&user, task.job, (0, -1), |job| {
            let Some(queue) = job.queues.get_mut(&needs) else { return };
            queue.remove(&place);
            if queue.is_empty() {
                job.queues.remove(&needs);
            }
        });
        true
    }

    /// Counts a task on a node towards its user's share, unless it is counted already.
    pub fn charge(&mut self, user: &Arc<str>, task: TaskId, node: NodeId) {
        if self.charged.insert((task, node), user.clone()).is_none() {
            self.update(user, task.job, (1, 0), |job| job.running += 1);
        }
    }

    /// Stops counting a task that has left its node, or that mostly waits there.
    pub fn release(&mut self, task: TaskId, node: NodeId) {
        if let Some(user) = self.charged.remove(&(task, node)) {
            self.update(&user, task.job, (-1, 0), |job| job.running -= 1);
        }
    }

    /// The claim of a job's tasks that have a node already.
    pub fn standing(&self, user: &str, job: JobId) -> Standing {
        self.standing_with(user, job, 0)
    }

    /// This shard's largest users, for the other shards.
    pub fn usage(&self) -> Vec<Usage> {
        let usage = |(name, user): (&Arc<str>, &User)| Usage {
            user: name.clone(),
            running: user.running,
            waiting: user.waiting,
        };
        largest(self.users.iter().map(usage).collect())
    }

    /// For each of `shards`, the largest users of all the others together.
    pub fn usage_besides(
        &self,
        shards: impl Iterator<Item = ShardId>,
    ) -> Vec<(ShardId, Vec<Usage>)> {
        let (here, mut totals) = (self.usage(), BTreeMap::<_, (u64, u64)>::new());
        for usage in self.elsewhere.values().flat_map(BTreeMap::values).chain(&here) {
            let total = totals.entry(&usage.user).or_default();
            *total = (total.0 + usage.running, total.1 + usage.waiting);
        }
        let besides = |shard| {
            let rest = totals.iter().map(|(&user, &(running, waiting))| {
                let own = self.elsewhere.get(&shard).and_then(|users| users.get(user));
                let own = own.map_or((0, 0), |own| (own.running, own.waiting));
                Usage { user: user.clone(), running: running - own.0, waiting: waiting - own.1 }
            });
            (shard, largest(rest.filter(|it| it.running + it.waiting > 0).collect()))
        };
        shards.map(besides).collect()
    }

    /// Replaces what is known of another shard's users.
    pub fn hear(&mut self, shard: ShardId, usage: Vec<Usage>) {
        let by_user = usage.into_iter().map(|usage| (usage.user.clone(), usage));
        self.elsewhere.insert(shard, by_user.collect());
    }

    /// Call now and then: with many users, the fair level is found only this often.
    pub fn tick(&mut self, slots: u64) {
        self.level_is_due = true;
        self.refresh(slots);
    }

    pub(crate) fn refresh(&mut self, slots: u64) {
        if !std::mem::take(&mut self.level_is_due) && self.users.len() > FEW_USERS {
            return;
        }
        let here = self.users.iter().map(|(name, user)| (name, user.running + user.waiting));
        let elsewhere = self.elsewhere.values().flatten();
        let mut wanted = BTreeMap::<&str, u64>::new();
        for (user, count) in here.chain(elsewhere.map(|(name, it)| (name, it.running + it.waiting)))
        {
            *wanted.entry(user).or_default() += count;
        }
        let demands = wanted.into_iter().map(|(user, count)| (self.share(user), count));
        let demands: Vec<_> = demands.collect();
        self.lowest_priority = demands.iter().map(|it| it.0.priority).min().unwrap_or(i32::MAX);
        self.level = Level::find(slots, demands);
    }

    pub(crate) fn turns(&self) -> impl Iterator<Item = Turn> {
        self.wanting.iter().filter_map(|user| self.turn(user))
    }

    pub(crate) fn turn(&self, name: &Arc<str>) -> Option<Turn> {
        let &(_, first_job, _) = self.users.get(name)?.order.first()?;
        let share = self.share(name);
        let load = share.load(self.running(name));
        Some(Turn { priority: Reverse(share.priority), load, first_job, user: name.clone() })
    }

    /// The tasks that a user could have placed next, best first, with the claim that each has.
    pub(crate) fn candidates(&self, name: &str) -> impl Iterator<Item = (&Waiting, Standing)> {
        let user = self.users.get(name).into_iter();
        let jobs = user.flat_map(|user| user.order.iter().map(|(.., id)| (*id, &user.jobs[id])));
        jobs.flat_map(move |(id, job)| {
            let mut heads: Vec<_> =
                job.queues.values().filter_map(BTreeMap::first_key_value).collect();
            heads.sort_by_key(|&(place, _)| place);
            let standing = self.standing_with(name, id, 1);
            heads.into_iter().map(move |(_, waiting)| (waiting, standing))
        })
    }

    /// A job's standing if it had `more` slots than it has.
    fn standing_with(&self, name: &str, job: JobId, more: u32) -> Standing {
        let (share, user) = (self.share(name), self.users.get(name));
        let user_slots = self.running(name) + u64::from(more);
        let job_load =
            user.and_then(|user| user.jobs.get(&job)).map_or(0, |job| job.running) + more;
        let fair_slots = self.level.slots_for(share);
        let jobs = user.map_or(1, |user| user.jobs.len().max(1)) as u64;
        Standing {
            priority: share.priority,
            user_load: share.load(user_slots),
            job_load,
            user: SipHasher13::new().hash(name.as_bytes()),
            // A user that is over its share may still move slots from its large job to its small one.
            // And its count takes in tasks that are only queued, so a lower priority may hold a slot
            // even when it seems to have them all.
            entitled: user_slots <= fair_slots
                || share.priority > self.lowest_priority && fair_slots > 0
                || u64::from(job_load) * jobs.max(2) <= fair_slots.min(user_slots),
        }
    }

    fn share(&self, user: &str) -> Share {
        self.policy.get(user).copied().unwrap_or_default()
    }

    /// In the whole cluster.
    fn running(&self, user: &str) -> u64 {
        let elsewhere = self.elsewhere.values().filter_map(|shard| shard.get(user));
        let here = self.users.get(user).map_or(0, |user| user.running);
        here + elsewhere.map(|usage| usage.running).sum::<u64>()
    }

    /// Changes a job, adds `(running, waiting)` to its user's counts, and keeps the indexes true.
    fn update(
        &mut self,
        name: &Arc<str>,
        id: JobId,
        by: (i64, i64),
        change: impl FnOnce(&mut Job),
    ) {
        let user = self.users.entry(name.clone()).or_default();
        user.running = user.running.saturating_add_signed(by.0);
        user.waiting = user.waiting.saturating_add_signed(by.1);
        let new_job = || Job { arrival: self.arrivals, running: 0, queues: BTreeMap::new() };
        let job = user.jobs.entry(id).or_insert_with(new_job);
        user.order.remove(&(job.running, job.arrival, id));
        change(job);
        if !job.queues.is_empty() {
            user.order.insert((job.running, job.arrival, id));
        } else if job.running == 0 {
            user.jobs.remove(&id);
        }
        match user.waiting {
            0 => self.wanting.remove(name),
            _ => self.wanting.insert(name.clone()),
        };
        if user.jobs.is_empty() {
            self.users.remove(name);
        }
    }
}
