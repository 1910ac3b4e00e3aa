//! Keeps a task marked `cache` out of placement until it is known that no earlier result will do.
//!
//! The leader searches for a stored result, and at the same time claims the task's reuse key. If an
//! equal task has claimed that key first, it is the key's *owner*. The later task then waits for the
//! owner's result, and checks on it from time to time. It never joins the owner's job, so cancelling
//! that job does it no harm: it just takes the key over, and runs.
//!
//! It also takes the key from an owner that is queued, and would start much later than it could. First
//! it *recalls* the owner from the queue, to wait for its result instead, so that they still run only once.
//!
//! A large job's task may then wait in the same way for one that is only `similar`.

mod similar;
mod unsent;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_ledger::{Ledger, Task};
use kiln_protocol::{KeyClaim, TaskProgress, session::next_frame};
use kiln_types::{Equivalent, JobId, Payload, Spec, SpecHash, TaskId};

use self::{
    similar::{SimilarLookup, SimilarTasks},
    unsent::UnsentQueries,
};
use crate::{Decision, Shares, WaitingTask, tasks::find};

/// The most tasks in one search.
const SEARCH_BATCH: usize = 1_000;
/// Each search holds up to a few megabytes of results, until the log has room for them.
const SEARCHES_PER_USER: usize = 4;
/// A task checks on its key's owner after an eighth of its wait so far, and at least this often.
const CHECK_AGAIN_WITHIN: Duration = Duration::from_millis(250);
/// No task waits for longer than this, unless its owner only computes. Two tasks could each be waiting
/// for an ancestor of the other, and this limit breaks that deadlock.
const MAX_WAIT: Duration = Duration::from_secs(600);
/// A recalled task leaves this long for the other to claim its key.
const MAKES_WAY_FOR: Duration = Duration::from_millis(500);
/// Another user can hold their tasks up on purpose, so they are waited for only briefly. A whole job waits
/// for the first of these times while they are queued. A task waits for the second while one is running, and
/// once one has done so in vain, the rest of its job does not.
const WAIT_FOR_FOREIGN_QUEUED: Duration = Duration::from_secs(2);
const WAIT_FOR_FOREIGN_RUNNING: Duration = Duration::from_secs(20);
/// Those times grow by this much for each unfinished task in the waiter's job. A large job would take
/// that long anyway, and two users who start the same build should still share its work.
const WAIT_FOR_FOREIGN_PER_TASK: Duration = Duration::from_millis(5);
/// A task waits for at most this many owners in turn. Otherwise equal tasks that all fail would run
/// one after another.
const MAX_OWNERS_AWAITED: usize = 2;
/// A task does not wait for an owner that is queued in a job this many times the size of its own.
const MUCH_LARGER: u64 = 16;
/// How many of a task's ancestors are checked for being its owner. A chain of tasks can be a million
/// deep, and the check is made for every waiter.
const NEAREST_ANCESTORS: u32 = 128;

/// A task that would take an earlier result.
#[derive(Clone, Debug)]
pub struct ReuseRequest {
    /// The task.
    pub task: TaskId,
    /// From [`Spec::reuse_key`].
    pub key: SpecHash,
    /// Another task whose result is as good, if its parent's node found one.
    pub equivalent: Option<Equivalent>,
    /// Whether to look for such a task again, since one may have ended meanwhile.
    pub seeks_equivalent: bool,
    /// What it would run.
    pub spec: Arc<Spec>,
}

/// One task's part of a search.
pub struct SearchQuery {
    /// Its claim to its reuse key.
    pub claim: KeyClaim,
    /// The result to look for, or `None` if the task is only checking on its key's owner.
    pub wanted: Option<ReuseRequest>,
    /// The task to recall, if that still owns the key.
    pub recalls: Option<TaskId>,
}

/// What a search found for one task.
pub enum SearchResult {
    /// There is an earlier result, which may be [private](Task::is_private).
    Result(Arc<Payload>, bool),
    /// There is no result, and this other task owns the key.
    Owner(TaskId, TaskProgress),
    /// There is neither a result nor another owner, so the task should run.
    Nothing,
    /// It is not known whether there is a result, so the task must be looked up again.
    Unknown,
}

#[derive(Default)]
pub(crate) struct ReuseLookups {
    lookups: HashMap<TaskId, PendingLookup>,
    /// The users who have a search under way, or tasks that wait for one.
    queues: BTreeMap<Arc<str>, SearchQueue>,
    /// When each task that waits for an owner checks on it next.
    next_checks: BTreeSet<(Instant, TaskId)>,
    foreign_waits: HashMap<JobId, ForeignWaits>,
    similar: HashMap<JobId, SimilarTasks>,
    /// The farm's, at the last tick.
    free_slots: u64,
}

/// What one job's waits for other users' tasks have cost it.
#[derive(Default)]
struct ForeignWaits {
    /// For how long any of its tasks has waited for one that was queued.
    for_queued: Duration,
    counted_until: Option<Instant>,
    has_waited_in_vain: bool,
}

impl ForeignWaits {
    /// A task that has been waiting `since` then finds its owner queued.
    fn count_queued(&mut self, since: Instant, now: Instant) -> Duration {
        let from = self.counted_until.replace(now).map_or(since, |until| until.max(since));
        self.for_queued += (now - from).min(2 * CHECK_AGAIN_WITHIN);
        self.for_queued
    }
}

/// One user's searches.
#[derive(Default)]
struct SearchQueue {
    unsent: UnsentQueries,
    searches_under_way: usize,
}

/// A task that is looking for a result to reuse.
pub(crate) struct PendingLookup {
    wanted: ReuseRequest,
    /// What goes to placement if none is found.
    waiting: WaitingTask,
    since: Instant,
    /// The owners that it has waited for. All but the last ended with no result to share.
    awaited: Vec<TaskId>,
    /// Whether any search for it has finished.
    has_answer: bool,
    /// A task recalls at most one other, and none if it has been recalled. So the key cannot go back and forth.
    may_recall: bool,
    /// Whether it has been recalled, and has yet to check who has its key.
    is_making_way: bool,
    /// Set once it has found neither a result nor an equal task.
    similar: Option<SimilarLookup>,
}

/// What a lookup does next.
enum LookupStep {
    /// It looks for a result and claims the key, for the first time.
    FirstLookUp,
    /// It only claims its similarity key, for the first time.
    ClaimSimilar,
    /// It looks for a result and claims the key, which it may take from the given owner.
    LookUp { displaces: Option<TaskId> },
    /// It only asks how far the key's owner has got.
    CheckOnOwner { recalls: Option<TaskId> },
    /// It only takes the key from an owner that has ended.
    TakeKey { from: TaskId },
}

/// What a task does about the owner of its key.
enum Verdict {
    Wait,
    /// It tries to take the key, so that equal tasks wait for it instead.
    TakeOver,
    Run,
}

impl PendingLookup {
    fn new(
        spec: &Arc<Spec>,
        equivalent: Option<Equivalent>,
        waiting: WaitingTask,
        now: Instant,
    ) -> Self {
        let (task, key, spec) = (waiting.task, spec.reuse_key(), spec.clone());
        Self {
            wanted: ReuseRequest { task, key, equivalent, seeks_equivalent: false, spec },
            waiting,
            since: now,
            awaited: Vec::new(),
            has_answer: false,
            may_recall: true,
            is_making_way: false,
            similar: None,
        }
    }

    /// The key that it claims.
    fn key(&self) -> SpecHash {
        self.similar.as_ref().map_or(self.wanted.key, |it| it.key)
    }

    /// Notes that `owner` has the key and has got as far as `progress`, and decides what to do.
    fn judge(
        &mut self,
        ledger: &Ledger,
        foreign_waits: &mut HashMap<JobId, ForeignWaits>,
        (owner, progress): (TaskId, TaskProgress),
        now: Instant,
    ) -> Verdict {
        let (task, waited) = (self.wanted.task, now - self.since);
        let own_tasks = open_tasks(ledger, task);
        let foreign = |least| MAX_WAIT.min(least + WAIT_FOR_FOREIGN_PER_TASK * own_tasks as u32);
        let has_waited_enough = match progress {
            TaskProgress::Gone => true,
            TaskProgress::Recording => waited >= MAX_WAIT,
            TaskProgress::Queued { job_tasks, labels, memory_bytes, is_foreign } => {
                let needs = &self.waiting.needs;
                let is_harder =
                    memory_bytes > needs.memory_bytes || !labels.is_subset(&needs.labels);
                let mut in_all =
                    || foreign_waits.entry(task.job).or_default().count_queued(self.since, now);
                if is_harder
                    || job_tasks > MUCH_LARGER * own_tasks
                    || is_foreign && in_all() >= foreign(WAIT_FOR_FOREIGN_QUEUED)
                {
                    return Verdict::TakeOver;
                }
                waited >= MAX_WAIT
            }
            TaskProgress::Running { .. } if is_near_ancestor(ledger, owner, task) => true,
            TaskProgress::Running { is_foreign: true, .. } => {
                let waits = foreign_waits.entry(task.job).or_default();
                waits.has_waited_in_vain |= waited >= foreign(WAIT_FOR_FOREIGN_RUNNING);
                waits.has_waited_in_vain
            }
            TaskProgress::Running { may_wait, .. } => may_wait && waited >= MAX_WAIT,
        };
        if self.awaited.last() != Some(&owner) {
            self.awaited.push(owner);
        }
        match has_waited_enough || self.awaited.len() > MAX_OWNERS_AWAITED {
            true => Verdict::Run,
            false => Verdict::Wait,
        }
    }
}

impl ReuseLookups {
    /// Holds a task back. [`Self::start_searches`] puts it in a search, and [`Self::on_found`] takes the answer.
    pub(crate) fn start_lookup(
        &mut self,
        spec: &Arc<Spec>,
        equivalent: Option<Equivalent>,
        waiting: WaitingTask,
        now: Instant,
    ) {
        let task = waiting.task;
        if !task.is_root() {
            self.similar.entry(task.job).or_default().child_count += 1;
        }
        self.lookups.insert(task, PendingLookup::new(spec, equivalent, waiting, now));
        self.queue(task, LookupStep::FirstLookUp);
    }

    /// Takes one of `user`'s tasks out of the queue to wait for an equal one, unless it has had an attempt.
    pub(crate) fn recall(
        &mut self,
        ledger: &Ledger,
        shares: &mut Shares,
        user: &str,
        id: TaskId,
        now: Instant,
    ) {
        let Some((job, task)) = find(ledger, id) else { return };
        let may_reuse = job.reuse && task.spec.options.cache && task.recomputes.is_none();
        if *job.user == *user && may_reuse && task.attempts == 0 && shares.withdraw(id) {
            let waiting = WaitingTask::from_ledger(id, job, task);
            let lookup = self.start_lookup_later(task, waiting, MAKES_WAY_FOR, now);
            (lookup.may_recall, lookup.is_making_way) = (false, true);
        }
    }

    /// Holds a task back, and after `pause` checks who has its key.
    pub(crate) fn start_lookup_later(
        &mut self,
        task: &Task,
        waiting: WaitingTask,
        pause: Duration,
        now: Instant,
    ) -> &mut PendingLookup {
        let (id, equivalent) = (waiting.task, task.equivalent.as_deref().copied());
        let lookup = PendingLookup::new(&task.spec, equivalent, waiting, now);
        self.next_checks.insert((now + pause, id));
        self.lookups.entry(id).or_insert(PendingLookup { has_answer: true, ..lookup })
    }

    pub(crate) fn is_making_way(&self, task: TaskId) -> bool {
        self.lookups.get(&task).is_some_and(|lookup| lookup.is_making_way)
    }

    pub(crate) fn is_pending(&self, task: TaskId) -> bool {
        self.lookups.contains_key(&task)
    }

    /// The only task that is looking for a result, if its first search has yet to start and no
    /// equivalent task is known.
    pub(crate) fn lone_new_lookup(&self) -> Option<&WaitingTask> {
        let task = self.queues.values().find_map(|queue| queue.unsent.first())?.claim.task;
        let lookup = self.lookups.get(&task).filter(|_| self.lookups.len() == 1)?;
        (!lookup.has_answer && lookup.wanted.equivalent.is_none()).then_some(&lookup.waiting)
    }

    pub(crate) fn forget(&mut self, task: TaskId) {
        self.lookups.remove(&task);
    }

    pub(crate) fn forget_job(&mut self, job: JobId) {
        self.foreign_waits.remove(&job);
        self.similar.remove(&job);
    }

    /// Queues the checks on owners that are due.
    pub(crate) fn tick(&mut self, free_slots: u64, now: Instant) {
        self.free_slots = free_slots;
        while let Some(&(_, task)) = self.next_checks.first().filter(|(at, _)| *at <= now) {
            self.next_checks.pop_first();
            self.queue(task, LookupStep::CheckOnOwner { recalls: None });
        }
    }

    fn queue(&mut self, task: TaskId, step: LookupStep) {
        let Some(lookup) = self.lookups.get_mut(&task) else { return };
        lookup.is_making_way = false;
        let (wanted, displaces, recalls) = match step {
            LookupStep::FirstLookUp => (Some(lookup.wanted.clone()), None, None),
            LookupStep::ClaimSimilar => (None, None, None),
            LookupStep::LookUp { displaces } => (Some(lookup.wanted.clone()), displaces, None),
            LookupStep::CheckOnOwner { recalls } => (None, None, recalls),
            LookupStep::TakeKey { from } => (None, Some(from), None),
        };
        let awaited = lookup.awaited.last().copied();
        let claim = KeyClaim { key: lookup.key(), task, displaces, awaited };
        let queue = self.queues.entry(lookup.waiting.user.clone()).or_default();
        let query = SearchQuery { claim, wanted, recalls };
        match step {
            LookupStep::FirstLookUp | LookupStep::ClaimSimilar => {
                queue.unsent.push_ranked(query, &lookup.waiting)
            }
            _ => queue.unsent.push(query),
        }
    }

    /// Starts as many searches as each user may have under way. This is done for each
    /// [`SchedulerEvent::Schedule`](crate::SchedulerEvent::Schedule).
    pub(crate) fn start_searches(&mut self, out: &mut Vec<Decision>) {
        self.queues.retain(|user, queue| {
            while queue.searches_under_way < SEARCHES_PER_USER && !queue.unsent.is_empty() {
                let batch = std::iter::from_fn(|| queue.unsent.pop()).take(SEARCH_BATCH);
                let batch = batch.filter(|it| self.lookups.contains_key(&it.claim.task));
                out.push(Decision::Search { user: user.clone(), queries: batch.collect() });
                queue.searches_under_way += 1;
            }
            queue.searches_under_way > 0
        });
    }

    pub(crate) fn end_search(&mut self, user: &str) {
        debug_assert!(self.queues.contains_key(user), "{user} had no search under way");
        if let Some(queue) = self.queues.get_mut(user) {
            queue.searches_under_way -= 1;
        }
    }

    /// Decides for each task of a search whether it takes a result, waits, looks again or runs.
    pub(crate) fn on_found(
        &mut self,
        ledger: &Ledger,
        shares: &mut Shares,
        found: Vec<(KeyClaim, SearchResult)>,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let mut hits = VecDeque::new();
        for (claim @ KeyClaim { task, key, displaces, .. }, found) in found {
            // The search may have been for a submit that was refused, whose id another has taken.
            let lookup = self.lookups.get_mut(&task).filter(|lookup| lookup.key() == key);
            let Some(lookup) = lookup else { continue };
            lookup.has_answer = true;
            match found {
                found if lookup.similar.is_some() => {
                    self.on_similar_found(ledger, shares, (claim, found), now, &mut hits)
                }
                SearchResult::Result(result, is_private) => {
                    hits.push_back((task, result, is_private))
                }
                SearchResult::Unknown => self.queue(task, LookupStep::LookUp { displaces }),
                // The owner may have stored its result since this task last looked.
                SearchResult::Owner(owner, TaskProgress::Gone) if displaces.is_none() => {
                    self.queue(task, LookupStep::LookUp { displaces: Some(owner) });
                }
                SearchResult::Owner(owner, progress) => {
                    match lookup.judge(ledger, &mut self.foreign_waits, (owner, progress), now) {
                        Verdict::Wait => {
                            let pause = ((now - lookup.since) / 8).min(CHECK_AGAIN_WITHIN);
                            self.next_checks.insert((now + pause, task));
                        }
                        Verdict::TakeOver if std::mem::take(&mut lookup.may_recall) => {
                            self.queue(task, LookupStep::CheckOnOwner { recalls: Some(owner) });
                        }
                        Verdict::TakeOver if displaces.is_none() => {
                            self.queue(task, LookupStep::LookUp { displaces: Some(owner) });
                        }
                        Verdict::TakeOver | Verdict::Run => self.run(shares, task),
                    }
                }
                SearchResult::Nothing => self.run_unless_similar(ledger, shares, task, now),
            }
        }
        out.extend(std::iter::from_fn(|| next_frame(&mut hits)).map(Decision::Reuse));
    }

    fn run(&mut self, shares: &mut Shares, task: TaskId) {
        if let Some(lookup) = self.lookups.remove(&task) {
            shares.enqueue(lookup.waiting);
        }
    }
}

/// How many tasks of `task`'s job have not ended.
pub(crate) fn open_tasks(ledger: &Ledger, task: TaskId) -> u64 {
    ledger.job(task.job).map_or(1, |job| job.counts.tasks - job.counts.ended)
}

/// Waiting for an ancestor is pointless, because the ancestor is waiting for the task. One that is too
/// far up to be found here is waited for anyway, until [`MAX_WAIT`] has passed.
fn is_near_ancestor(ledger: &Ledger, owner: TaskId, task: TaskId) -> bool {
    let depth = |id| ledger.task(id).filter(|_| owner.job == task.job).map(|it| it.depth);
    let steps = depth(task).and_then(|below| below.checked_sub(depth(owner)?));
    let mut ancestors = std::iter::successors(Some(task), |&id| ledger.task(id)?.parent);
    steps.is_some_and(|it| it < NEAREST_ANCESTORS && ancestors.nth(it as usize) == Some(owner))
}
