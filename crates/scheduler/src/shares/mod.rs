//! The waiting tasks, by user and then by job, and how many slots each of those has.

mod delay;
mod overhead;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, hash_map::Entry},
    ops::Bound::{Excluded, Included, Unbounded},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_protocol::{UserDemand, session::FairShareRank};
use kiln_types::{JobId, NodeId, Priority, ShardId, TaskId};
use siphasher::sip::SipHasher13;

use self::overhead::{Overhead, YOUNG_FOR};
use crate::{
    Farm, Needs, Policy, UserShare, WaitingTask,
    fairness::FairLevel,
    queue::{QueuePosition, TaskQueue},
};

/// With at most this many users, the fair level is recomputed for every round of placement. With
/// more, it is recomputed at each tick.
const FEW_USERS: usize = 32;
/// Gossip covers only this many of the largest users. Smaller ones are within their share anyway.
const USERS_REPORTED: usize = 64;

/// A user may have a million classes of needs that no node can meet now. So a round of placement looks
/// at about this many from the front of their queue, and then at a window that moves through the rest.
const FRONT_CLASSES: usize = 32;
const WINDOW_CLASSES: usize = 512;

/// Bids are made for at most this many users, and this many classes of needs.
const BID_USERS: usize = 32;
const BID_CLASSES: usize = 8;

/// A task may overtake this many equal ones for each slot, to run near its inputs.
pub(crate) const MAX_LEAD_PER_SLOT: u64 = 24;

/// A node claims at most this many tasks for each of its slots, besides those that it can start now.
const MAX_CLAIMS_PER_SLOT: usize = 3;

/// A user counts as modest only while they want at most this fraction of the slots: one in six.
const MODEST_PART: u64 = 6;
/// The most tasks that a [small](FairShareRank::is_small) job has running or waiting.
const SMALL_JOB_TASKS: u64 = 32;

/// A job with more waiting tasks than this goes behind its equals whenever it is given a slot. A smaller
/// one keeps its place, or thousands of those would all begin before any had ended.
const FEW_WAITING_TASKS: usize = 16;

/// A job's place among its user's: its priority, how many slots it has, and since when it has waited for its turn.
type JobRank = (Reverse<Priority>, u32, u64, JobId);

/// The waiting tasks of every user and job, and the slots that each is using.
pub(crate) struct Shares {
    policy: Arc<Policy>,
    /// The live jobs whose priority is not the default.
    priorities: HashMap<JobId, Priority>,
    users: BTreeMap<Arc<str>, UserQueues>,
    /// The users that have a waiting task.
    users_waiting: BTreeSet<Arc<str>>,
    places: HashMap<TaskId, (Arc<str>, QueueClass, QueuePosition)>,
    delayed: delay::Delayed,
    waiting_by_needs: BTreeMap<Needs, u64>,
    /// The tasks that count towards a share.
    charged: HashMap<(TaskId, NodeId), Charge>,
    /// Those of them that are young, by when they were placed.
    young: BTreeSet<(Instant, TaskId, NodeId)>,
    other_shards: BTreeMap<ShardId, BTreeMap<Arc<str>, UserDemand>>,
    level: FairLevel,
    level_is_due: bool,
    /// The lowest priority among the users who have or want a slot in any shard.
    lowest_priority: i32,
    arrivals: u64,
    /// The farm's slots at the last [`Self::refresh`].
    slots: u64,
    ticked_at: Option<Instant>,
}

struct Charge {
    user: Arc<str>,
    slots: u32,
    /// When the task was placed, unless that was by an earlier leader, or it is a parent.
    placed_at: Option<Instant>,
    /// Its expected end, if that is in its job's slack.
    end: Option<Instant>,
}

#[derive(Default)]
struct UserQueues {
    running: u64,
    /// How many of those have only just been placed.
    young: u64,
    /// When a task of its was last placed, by [`Shares::arrivals`].
    last_served: u64,
    overhead: Overhead,
    waiting: u64,
    jobs: BTreeMap<JobId, JobQueues>,
    /// How many of them have a low priority.
    low_jobs: u64,
    /// Its jobs that have a waiting task: the most urgent first, then the one with the fewest slots, then the oldest.
    order: BTreeSet<JobRank>,
    /// Where in `order` the window begins, unless that is at the front.
    window_from: Option<JobRank>,
}

impl UserQueues {
    /// How many slots its running tasks are using.
    fn slots(&self) -> u64 {
        self.overhead.slots_of(self.running, self.young)
    }

    /// The jobs from `first` on, until they have had this many classes of needs.
    fn jobs_from(&self, first: Option<JobRank>, classes: usize) -> impl Iterator<Item = JobRank> {
        let ranks = self.order.range((first.map_or(Unbounded, Included), Unbounded));
        let mut seen = 0;
        ranks.copied().take_while(move |(.., id)| {
            let fits = seen < classes;
            seen += self.jobs[id].queues.len();
            fits
        })
    }
}

struct JobQueues {
    priority: Priority,
    arrival: u64,
    running: u32,
    waiting: usize,
    slack: delay::Slack,
    queues: BTreeMap<QueueClass, TaskQueue>,
}

impl JobQueues {
    fn rank(&self, id: JobId) -> JobRank {
        (Reverse(self.priority), self.running, self.arrival, id)
    }

    fn remove(&mut self, class: &QueueClass, place: QueuePosition) -> Option<WaitingTask> {
        let queue = self.queues.get_mut(class)?;
        let waiting = queue.remove(place)?;
        if queue.is_empty() {
            self.queues.remove(class);
        }
        self.slack.waiting_ms -= delay::work_ms(&waiting);
        Some(waiting)
    }

    /// The heads of each class's queue, in priority order. Delayed tasks that can afford to keep
    /// waiting are left out.
    fn heads(&self, now: Instant) -> impl Iterator<Item = &WaitingTask> {
        let heads = self.queues.iter().flat_map(|(class, queue)| {
            queue.heads().filter(|(_, task)| !class.is_delayed || !self.can_delay(task, now))
        });
        let mut heads = Vec::from_iter(heads);
        heads.sort_by_key(|&(place, _)| place);
        heads.into_iter().map(|(_, task)| task)
    }
}

/// A job has one queue for each class, so that a task that cannot be placed does not block tasks
/// with other needs.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct QueueClass {
    needs: Needs,
    is_delayed: bool,
}

/// A user's place in the line for the next slot. The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    priority: Reverse<i32>,
    load: u64,
    /// When its first job arrived or it was last served, whichever is later. Otherwise older jobs would
    /// keep all the slots for as long as those are fewer than the users who want them.
    waiting_since: u64,
    pub(crate) user: Arc<str>,
}

/// The number that stands for a user in [`FairShareRank::user`].
pub fn user_id(name: &str) -> u64 {
    SipHasher13::new().hash(name.as_bytes())
}

fn largest(mut users: Vec<UserDemand>) -> Vec<UserDemand> {
    users.sort_by_key(|usage| Reverse(usage.slots + usage.waiting));
    users.truncate(USERS_REPORTED);
    users
}

impl Shares {
    pub(crate) fn new(policy: Arc<Policy>) -> Self {
        Self {
            policy,
            priorities: HashMap::new(),
            users: BTreeMap::new(),
            users_waiting: BTreeSet::new(),
            places: HashMap::new(),
            delayed: BTreeMap::new(),
            waiting_by_needs: BTreeMap::new(),
            charged: HashMap::new(),
            young: BTreeSet::new(),
            other_shards: BTreeMap::new(),
            level: FairLevel::UNLIMITED,
            level_is_due: true,
            lowest_priority: i32::MAX,
            arrivals: 0,
            slots: 0,
            ticked_at: None,
        }
    }

    pub(crate) fn set_policy(&mut self, policy: Arc<Policy>) {
        (self.policy, self.level_is_due) = (policy, true);
    }

    /// Call this before a job has any task here, and with the default once it has ended.
    pub(crate) fn set_priority(&mut self, user: &Arc<str>, id: JobId, priority: Priority) {
        let earlier = match priority {
            Priority::Normal => self.priorities.remove(&id),
            _ => self.priorities.insert(id, priority),
        };
        if earlier.unwrap_or_default() != priority {
            self.update(user, id, (0, 0), |job| job.priority = priority);
        }
    }

    fn priority_of(&self, job: JobId) -> Priority {
        self.priorities.get(&job).copied().unwrap_or_default()
    }

    /// Makes room for this many more waiting tasks, so that none waits for a large table to grow.
    pub(crate) fn reserve(&mut self, tasks: usize) {
        self.places.reserve(tasks);
    }

    /// How many tasks wait.
    pub(crate) fn waiting(&self) -> usize {
        self.places.len()
    }

    /// How many tasks wait for each set of labels.
    pub(crate) fn waiting_by_labels(&self) -> BTreeMap<&BTreeSet<String>, u64> {
        let mut counts = BTreeMap::new();
        for (needs, count) in &self.waiting_by_needs {
            *counts.entry(&needs.labels).or_default() += count;
        }
        counts
    }

    /// How many tasks wait whose needs `are_met`.
    pub(crate) fn waiting_if(&self, are_met: impl Fn(&Needs) -> bool) -> u64 {
        self.waiting_by_needs.iter().filter(|it| are_met(it.0)).map(|it| it.1).sum()
    }

    /// How many tasks wait in the same job as `task`.
    pub(crate) fn waiting_in(&self, task: &WaitingTask) -> usize {
        self.job_of(task).map_or(0, |job| job.waiting)
    }

    fn job_of(&self, task: &WaitingTask) -> Option<&JobQueues> {
        self.users.get(&task.user)?.jobs.get(&task.task.job)
    }

    /// Whether this task waits.
    pub(crate) fn is_waiting(&self, task: TaskId) -> bool {
        self.places.contains_key(&task)
    }

    /// Whether this task counts towards a share for a slot on this node.
    pub(crate) fn is_charged(&self, task: TaskId, node: NodeId) -> bool {
        self.charged.contains_key(&(task, node))
    }

    /// Adds a task, unless it waits already.
    pub(crate) fn enqueue(&mut self, waiting: WaitingTask) {
        if self.places.contains_key(&waiting.task) {
            return;
        }
        self.arrivals += 1;
        let length = Reverse(waiting.length);
        let place = QueuePosition { tier: waiting.tier, length, arrival: self.arrivals };
        self.insert(QueueClass { needs: waiting.needs.class(), is_delayed: false }, place, waiting);
    }

    fn insert(&mut self, class: QueueClass, place: QueuePosition, waiting: WaitingTask) {
        *self.waiting_by_needs.entry(waiting.needs.clone()).or_default() += 1;
        if class.is_delayed {
            self.delayed.extend(delay::entries(&waiting, place));
        }
        let user = waiting.user.clone();
        self.places.insert(waiting.task, (user.clone(), class.clone(), place));
        self.update(&user, waiting.task.job, (0, 1), |job| {
            job.slack.waiting_ms += delay::work_ms(&waiting);
            job.queues.entry(class).or_default().insert(place, waiting);
        });
    }

    /// Moves a task to the back of another tier, if it waits.
    pub(crate) fn set_tier(&mut self, task: TaskId, tier: i64) {
        let waiting = self.places.get(&task).and_then(|(user, class, place)| {
            self.users.get(user)?.jobs.get(&task.job)?.queues.get(class)?.get(place).cloned()
        });
        if let Some(waiting) = waiting.filter(|waiting| waiting.tier != tier) {
            self.withdraw(task);
            self.enqueue(WaitingTask { tier, ..waiting });
        }
    }

    /// Takes a task out, and says whether it waited.
    pub(crate) fn withdraw(&mut self, task: TaskId) -> bool {
        self.remove(task).is_some()
    }

    fn remove(&mut self, task: TaskId) -> Option<(WaitingTask, QueuePosition)> {
        let (user, class, place) = self.places.remove(&task)?;
        let waiting = self.update(&user, task.job, (0, -1), |job| job.remove(&class, place))?;
        match self.waiting_by_needs.get_mut(&waiting.needs) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = self.waiting_by_needs.remove(&waiting.needs),
        }
        if class.is_delayed {
            delay::entries(&waiting, place).for_each(|(key, _)| _ = self.delayed.remove(&key));
        }
        Some((waiting, place))
    }

    /// Takes out a task that has been given a node, and charges it. Returns what [`Self::put_back`] needs.
    pub(crate) fn start(
        &mut self,
        task: TaskId,
        node: NodeId,
        farm: &Farm,
        now: Instant,
    ) -> Option<(WaitingTask, QueuePosition)> {
        self.end_turn_if_large(task);
        let (waiting, place) = self.remove(task)?;
        let (slots, end) =
            (farm.slots_for(node, waiting.cores), delay::expected_end(&waiting, now));
        let user = waiting.user.clone();
        self.add_charge(task, node, Charge { user, slots, placed_at: Some(now), end });
        Some((waiting, place))
    }

    /// Gives a task its place in the queue again, since its node had no room after all.
    pub(crate) fn put_back(&mut self, waiting: WaitingTask, place: QueuePosition) {
        self.insert(QueueClass { needs: waiting.needs.class(), is_delayed: false }, place, waiting);
    }

    fn end_turn_if_large(&mut self, task: TaskId) {
        let Some((user, ..)) = self.places.get(&task) else { return };
        if self.users[user].jobs[&task.job].waiting > FEW_WAITING_TASKS {
            self.arrivals += 1;
            let arrival = self.arrivals;
            self.update(&user.clone(), task.job, (0, 0), |job| job.arrival = arrival);
        }
    }

    /// Counts a task on a node towards its user's share, unless it is counted already.
    pub(crate) fn charge(&mut self, user: &Arc<str>, task: TaskId, node: NodeId, slots: u32) {
        let charge = Charge { user: user.clone(), slots, placed_at: None, end: None };
        self.add_charge(task, node, charge);
    }

    fn add_charge(&mut self, task: TaskId, node: NodeId, charge: Charge) {
        if let Entry::Vacant(entry) = self.charged.entry((task, node)) {
            let (user, end, placed_at) = (charge.user.clone(), charge.end, charge.placed_at);
            let slots = entry.insert(charge).slots;
            self.update(&user, task.job, (slots.into(), 0), |job| {
                job.running += slots;
                if let Some(end) = end {
                    job.slack.ends.insert((end, task));
                }
            });
            if let (Some(at), Some(user)) = (placed_at, self.users.get_mut(&user)) {
                user.young += u64::from(self.young.insert((at, task, node)));
                self.arrivals += 1;
                user.last_served = self.arrivals;
            }
        }
    }

    /// Learns its user's overhead from an attempt that has ended, and that kept a slot from others for
    /// `used`. Call this before [`Self::release`].
    pub(crate) fn note_end(&mut self, task: TaskId, node: NodeId, used: Duration, now: Instant) {
        if let Some(Charge { user, placed_at: Some(placed_at), .. }) =
            self.charged.get(&(task, node))
            && let Some(user) = self.users.get_mut(user)
        {
            user.overhead.record((now - *placed_at).saturating_sub(used));
        }
    }

    /// Stops counting a task that has left its node, or that mostly waits there.
    pub(crate) fn release(&mut self, task: TaskId, node: NodeId) {
        if let Some(Charge { user, slots, end, placed_at }) = self.charged.remove(&(task, node)) {
            if let (Some(at), Some(user)) = (placed_at, self.users.get_mut(&user)) {
                user.young -= u64::from(self.young.remove(&(at, task, node)));
            }
            self.update(&user, task.job, (-i64::from(slots), 0), |job| {
                job.running -= slots;
                if let Some(end) = end {
                    job.slack.ends.remove(&(end, task));
                }
            });
        }
    }

    /// The fair-share rank of a job's running tasks.
    pub(crate) fn share_rank(&self, user: &str, job: JobId) -> FairShareRank {
        self.share_rank_with(user, job, 0)
    }

    /// This shard's largest users, for the other shards.
    pub(crate) fn usage(&self) -> Vec<UserDemand> {
        let usage = |(name, user): (&Arc<str>, &UserQueues)| UserDemand {
            user: name.clone(),
            slots: user.slots(),
            waiting: user.waiting,
            jobs: user.jobs.len() as u64,
            low_jobs: user.low_jobs,
        };
        largest(self.users.iter().map(usage).collect())
    }

    /// For each of `shards`, sums the demand in all other shards, and returns the largest users.
    pub(crate) fn usage_besides(
        &self,
        shards: impl Iterator<Item = ShardId>,
    ) -> Vec<(ShardId, Vec<UserDemand>)> {
        let counts = |it: &UserDemand| [it.slots, it.waiting, it.jobs, it.low_jobs];
        let (here, mut totals) = (self.usage(), BTreeMap::<_, [u64; 4]>::new());
        for usage in self.other_shards.values().flat_map(BTreeMap::values).chain(&here) {
            let total = totals.entry(&usage.user).or_default();
            total.iter_mut().zip(counts(usage)).for_each(|(total, count)| *total += count);
        }
        let besides = |shard| {
            let rest = totals.iter().map(|(&user, total)| {
                let own = self.other_shards.get(&shard).and_then(|users| users.get(user));
                let own = own.map(counts).unwrap_or_default();
                let [slots, waiting, jobs, low_jobs] =
                    std::array::from_fn(|at| total[at] - own[at]);
                UserDemand { user: user.clone(), slots, waiting, jobs, low_jobs }
            });
            (shard, largest(rest.filter(|it| it.slots + it.waiting > 0).collect()))
        };
        shards.map(besides).collect()
    }

    /// Replaces what is known of another shard's users.
    pub(crate) fn set_remote_demand(&mut self, shard: ShardId, usage: Vec<UserDemand>) {
        let by_user = usage.into_iter().map(|usage| (usage.user.clone(), usage));
        self.other_shards.insert(shard, by_user.collect());
    }

    /// Ages users' overheads, and recomputes the fair level however many users there are.
    pub(crate) fn tick(&mut self, slots: u64, now: Instant) {
        let elapsed = now - self.ticked_at.replace(now).unwrap_or(now);
        self.users.values_mut().for_each(|user| user.overhead.decay(elapsed, user.running));
        while self.young.first().is_some_and(|&(at, ..)| at + YOUNG_FOR < now)
            && let Some((_, task, node)) = self.young.pop_first()
        {
            let name = self.charged.get(&(task, node)).map(|charge| &charge.user);
            name.and_then(|name| self.users.get_mut(name)).into_iter().for_each(|it| it.young -= 1);
        }
        self.level_is_due = true;
        self.refresh(slots);
    }

    pub(crate) fn refresh(&mut self, slots: u64) {
        self.slots = slots;
        if !std::mem::take(&mut self.level_is_due) && self.users.len() > FEW_USERS {
            return;
        }
        let here = self.users.iter().map(|(name, user)| (name, user.slots() + user.waiting));
        let other_shards = self.other_shards.values().flatten();
        let mut wanted = BTreeMap::<&str, u64>::new();
        for (user, count) in
            here.chain(other_shards.map(|(name, it)| (name, it.slots + it.waiting)))
        {
            *wanted.entry(user).or_default() += count;
        }
        let demands = wanted.into_iter().map(|(user, count)| (self.share(user), count));
        let demands: Vec<_> = demands.collect();
        self.lowest_priority = demands.iter().map(|it| it.0.priority).min().unwrap_or(i32::MAX);
        self.level = FairLevel::find(slots, demands);
    }

    pub(crate) fn turns(&self) -> impl Iterator<Item = Turn> {
        self.users_waiting.iter().filter_map(|user| self.turn(user))
    }

    pub(crate) fn turn(&self, name: &Arc<str>) -> Option<Turn> {
        let user = self.users.get(name)?;
        let &(.., first_job, _) = user.order.first()?;
        let waiting_since = first_job.max(user.last_served);
        let share = self.share(name);
        let load = share.load(self.slots_of(name));
        Some(Turn { priority: Reverse(share.priority), load, waiting_since, user: name.clone() })
    }

    /// The user's tasks that could be placed next, in priority order, each with the fair-share rank
    /// that it would have.
    pub(crate) fn candidates(
        &self,
        name: &str,
        now: Instant,
    ) -> impl Iterator<Item = (&WaitingTask, FairShareRank)> {
        let user = self.users.get(name).into_iter();
        let jobs = user.flat_map(|user| {
            let front = user.jobs_from(None, user.window_from.map_or(0, |_| FRONT_CLASSES));
            let ranks = front.chain(user.jobs_from(user.window_from, WINDOW_CLASSES));
            ranks.map(|(.., id)| (id, &user.jobs[&id]))
        });
        jobs.flat_map(move |(id, job)| {
            let share_rank = self.share_rank_with(name, id, 1);
            job.heads(now).map(move |waiting| (waiting, share_rank))
        })
    }

    /// The first few classes of needs among the waiting tasks, in the order of their turns. Each has the
    /// rank that its first task would have. It is empty only if no task waits.
    pub(crate) fn next_ranks(&self, now: Instant) -> Vec<(Needs, FairShareRank)> {
        let mut turns = BinaryHeap::from_iter(self.turns().map(Reverse));
        let mut next = Vec::<(Needs, _)>::new();
        for Reverse(Turn { user, .. }) in std::iter::from_fn(|| turns.pop()).take(BID_USERS) {
            let candidates = self.candidates(&user, now).take(BID_CLASSES);
            let mut own = Vec::from_iter(candidates.map(|(it, rank)| (it.needs.clone(), rank)));
            // Delayed tasks are no candidates, but must hear when their nodes have room.
            if let Some(&(.., job)) = self.users[&user].order.first().filter(|_| own.is_empty()) {
                own.push((Needs::default(), self.share_rank_with(&user, job, 1)));
            }
            for (needs, rank) in own {
                if next.len() < BID_CLASSES && next.iter().all(|(known, _)| *known != needs) {
                    next.push((needs, rank));
                }
            }
        }
        next
    }

    /// Which task to give `node`, which has been chosen for the candidate `first`.
    pub(crate) fn task_for(&self, first: &WaitingTask, node: NodeId) -> TaskId {
        let nearer = || {
            let (_, class, _) = self.places.get(&first.task)?;
            let queue = self.job_of(first)?.queues.get(class)?;
            queue.nearer_task(node, MAX_LEAD_PER_SLOT * self.slots)
        };
        nearer().filter(|it| it.needs == first.needs).unwrap_or(first).task
    }

    /// Lets `node` claim the siblings that follow `task`, up to its proportional share of the job's
    /// waiting tasks. Call this before [`Self::start`].
    pub(crate) fn claim_siblings(&mut self, task: TaskId, node: NodeId, farm: &Farm) -> Option<()> {
        let (user, class, place) = self.places.get(&task)?;
        let job = self.users.get_mut(user)?.jobs.get_mut(&task.job)?;
        let (free, slots) = farm.free_and_total_slots(node)?;
        let even_part = job.waiting * slots / farm.slots().max(1) as usize;
        let more = even_part.min(MAX_CLAIMS_PER_SLOT * slots);
        job.queues.get_mut(class).map(|queue| queue.claim_after(*place, node, free, more))
    }

    /// None of the user's candidates could be placed, so the next round looks at others.
    pub(crate) fn move_window(&mut self, name: &str) {
        let Some(user) = self.users.get_mut(name) else { return };
        let last = user.jobs_from(user.window_from, WINDOW_CLASSES).last();
        user.window_from =
            last.and_then(|last| user.order.range((Excluded(last), Unbounded)).next().copied());
    }

    /// A job's fair-share rank if it had `more` slots than it has.
    fn share_rank_with(&self, name: &str, job: JobId, more: u32) -> FairShareRank {
        let (share, user) = (self.share(name), self.users.get(name));
        let user_slots = self.slots_of(name) + u64::from(more);
        let waiting_elsewhere: u64 = self.in_other_shards(name).map(|usage| usage.waiting).sum();
        let waiting = user.map_or(0, |user| user.waiting) + waiting_elsewhere;
        let wanted_slots = user_slots + waiting.saturating_sub(more.into());
        let queues = user.and_then(|user| user.jobs.get(&job));
        let job_load = queues.map_or(0, |job| job.running) + more;
        let job_tasks = queues.map_or(0, |job| u64::from(job.running) + job.waiting as u64);
        let fair_slots = self.level.slots_for(share);
        let is_modest = wanted_slots <= fair_slots.min(self.slots / MODEST_PART);
        let jobs_elsewhere: u64 = self.in_other_shards(name).map(|usage| usage.jobs).sum();
        let jobs = user.map_or(1, |user| user.jobs.len().max(1)) as u64 + jobs_elsewhere;
        let job_priority = self.priority_of(job);
        let outranks_own = || match job_priority {
            Priority::Low => false,
            Priority::Normal => {
                user.is_some_and(|it| it.low_jobs > 0)
                    || self.in_other_shards(name).any(|it| it.low_jobs > 0)
            }
            Priority::High => jobs > 1,
        };
        FairShareRank {
            priority: share.priority,
            job_priority,
            user_load: share.load(user_slots),
            user_weight: share.weight.get(),
            job_load,
            user: user_id(name),
            is_modest,
            is_small: job_tasks <= SMALL_JOB_TASKS
                && (is_modest || wanted_slots <= SMALL_JOB_TASKS),
            // A job is entitled in three cases. Its user is within their share. Or a user of lower
            // priority is active, and may hold slots while this user's tasks are only queued. Or
            // the job has less than its part of its own user's slots.
            // It also is if it may outrank another of that user's jobs.
            entitled: user_slots <= fair_slots
                || outranks_own()
                || share.priority > self.lowest_priority && fair_slots > 0
                || u64::from(job_load) * jobs.max(2) <= fair_slots.min(user_slots),
        }
    }

    fn share(&self, user: &str) -> UserShare {
        self.policy.get(user).copied().unwrap_or_default()
    }

    /// How many slots the user's tasks are using, in all shards together.
    fn slots_of(&self, user: &str) -> u64 {
        let here = self.users.get(user).map_or(0, UserQueues::slots);
        here + self.in_other_shards(user).map(|usage| usage.slots).sum::<u64>()
    }

    fn in_other_shards(&self, user: &str) -> impl Iterator<Item = &UserDemand> {
        self.other_shards.values().filter_map(move |shard| shard.get(user))
    }

    /// Changes a job, adds to its user's counts, and keeps the indexes true.
    fn update<T>(
        &mut self,
        name: &Arc<str>,
        id: JobId,
        (more_running, more_waiting): (i64, i64),
        change: impl FnOnce(&mut JobQueues) -> T,
    ) -> T {
        let user = self.users.entry(name.clone()).or_default();
        let is_low = |job: &JobQueues| u64::from(job.priority == Priority::Low);
        user.low_jobs -= user.jobs.get(&id).filter(|_| user.low_jobs > 0).map_or(0, is_low);
        user.running = user.running.saturating_add_signed(more_running);
        user.waiting = user.waiting.saturating_add_signed(more_waiting);
        let new_job = || JobQueues {
            priority: self.priorities.get(&id).copied().unwrap_or_default(),
            arrival: self.arrivals,
            running: 0,
            waiting: 0,
            slack: delay::Slack::default(),
            queues: BTreeMap::new(),
        };
        let job = user.jobs.entry(id).or_insert_with(new_job);
        user.order.remove(&job.rank(id));
        job.waiting = job.waiting.saturating_add_signed(more_waiting as isize);
        let result = change(job);
        debug_assert_eq!(
            job.waiting == 0,
            job.queues.is_empty(),
            "job {id} has miscounted its queue"
        );
        if !job.queues.is_empty() {
            user.order.insert(job.rank(id));
        }
        match job.queues.is_empty() && job.running == 0 {
            true => _ = user.jobs.remove(&id),
            false => user.low_jobs += is_low(job),
        }
        match user.waiting {
            0 => self.users_waiting.remove(name),
            _ => self.users_waiting.insert(name.clone()),
        };
        if user.jobs.is_empty() {
            self.users.remove(name);
        }
        result
    }
}

/// How many slots ten long tasks count for at this age, just after forty short ones have ended.
#[cfg(test)]
fn slots_after_a_burst(age_ms: u64) -> u64 {
    let (mut shares, user) = (Shares::new(Arc::default()), Arc::<str>::from("ada"));
    let (began, node) = (Instant::now(), NodeId([0; 8]));
    let task = |number| JobId([0; 16]).root().child(kiln_types::SpecHash([0; 32]), number);
    let charge = |at| Charge { user: user.clone(), slots: 1, placed_at: Some(at), end: None };
    (0..10).for_each(|long| shares.add_charge(task(long), node, charge(began)));
    let [placed, ended] = [age_ms - 500, age_ms].map(|ms| began + Duration::from_millis(ms));
    shares.tick(100, placed);
    for short in 10..50 {
        shares.add_charge(task(short), node, charge(placed));
        shares.note_end(task(short), node, Duration::ZERO, ended);
        shares.release(task(short), node);
    }
    shares.slots_of(&user)
}

#[test]
fn bursts_of_short_tasks_do_not_hide_long_ones() {
    assert_eq!(slots_after_a_burst(5_500), 10);
}

/// Expected to fail: see `journal/bugs/k28-bursts-hide-long-tasks.md`.
#[test]
#[should_panic = "some are hidden"]
fn bursts_of_short_tasks_do_not_hide_long_ones_that_have_just_begun() {
    assert_eq!(slots_after_a_burst(2_500), 10, "some are hidden");
}
