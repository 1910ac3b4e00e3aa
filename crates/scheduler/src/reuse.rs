//! Keeps a task marked `cache` out of placement until it is known that no earlier result will do.
//!
//! The leader searches for a stored result, and at the same time claims the task's reuse key. If an
//! equal task has claimed that key first, it is the key's *owner*. The later task then waits for the
//! owner's result, and checks on it from time to time. It never joins the owner's job, so cancelling
//! that job does it no harm: it just takes the key over, and runs.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_ledger::Ledger;
use kiln_protocol::{KeyClaim, TaskProgress, session::next_frame};
use kiln_types::{Equivalent, Payload, Spec, SpecHash, TaskId};

use crate::{Decision, Shares, WaitingTask};

/// The most tasks in one search.
const SEARCH_BATCH: usize = 1_000;
/// Each search holds up to a few megabytes of results, until the log has room for them.
const SEARCHES_PER_USER: usize = 4;
/// A task checks on its key's owner after an eighth of its wait so far, and at least this often.
const CHECK_AGAIN_WITHIN: Duration = Duration::from_millis(250);
/// No task waits for an owner for longer than this. Two tasks could each be waiting for an ancestor
/// of the other, and this limit breaks that deadlock.
const MAX_WAIT: Duration = Duration::from_secs(600);
/// Another user can hold their task up on purpose, so it is waited for only briefly: for the first of
/// these times while it is queued, and for the second while it is running.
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
    /// What it would run.
    pub spec: Arc<Spec>,
}

/// One task's part of a search.
pub struct SearchQuery {
    /// Its claim to its reuse key.
    pub claim: KeyClaim,
    /// The result to look for, or `None` if the task is only checking on its key's owner.
    pub wanted: Option<ReuseRequest>,
}

/// What a search found for one task.
pub enum SearchResult {
    /// There is an earlier result.
    Result(Arc<Payload>),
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
}

/// One user's searches.
#[derive(Default)]
struct SearchQueue {
    unsent: VecDeque<SearchQuery>,
    searches_under_way: usize,
}

/// A task that is looking for a result to reuse.
struct PendingLookup {
    wanted: ReuseRequest,
    /// What goes to placement if none is found.
    waiting: WaitingTask,
    since: Instant,
    /// The owners that it has waited for. All but the last ended with no result to share.
    awaited: Vec<TaskId>,
    /// Whether any search for it has finished.
    has_answer: bool,
}

/// What a lookup does next.
enum LookupStep {
    /// It looks for a result and claims the key, which it may take from the given owner.
    LookUp { displaces: Option<TaskId> },
    /// It only asks how far the key's owner has got.
    CheckOnOwner,
}

impl PendingLookup {
    /// Notes that `owner` has the key, and says whether to go on waiting for it.
    fn keeps_waiting_for(&mut self, owner: TaskId, max_wait: Duration, now: Instant) -> bool {
        if self.awaited.last() != Some(&owner) {
            self.awaited.push(owner);
        }
        self.awaited.len() <= MAX_OWNERS_AWAITED && now - self.since < max_wait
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
        let wanted = ReuseRequest { task, key: spec.reuse_key(), equivalent, spec: spec.clone() };
        let lookup =
            PendingLookup { wanted, waiting, since: now, awaited: Vec::new(), has_answer: false };
        self.lookups.insert(task, lookup);
        self.queue(task, LookupStep::LookUp { displaces: None });
    }

    pub(crate) fn is_pending(&self, task: TaskId) -> bool {
        self.lookups.contains_key(&task)
    }

    /// The only task that is looking for a result, if its first search has yet to start and no
    /// equivalent task is known.
    pub(crate) fn lone_new_lookup(&self) -> Option<&WaitingTask> {
        let task = self.queues.values().find_map(|queue| queue.unsent.front())?.claim.task;
        let lookup = self.lookups.get(&task).filter(|_| self.lookups.len() == 1)?;
        (!lookup.has_answer && lookup.wanted.equivalent.is_none()).then_some(&lookup.waiting)
    }

    pub(crate) fn forget(&mut self, task: TaskId) {
        self.lookups.remove(&task);
    }

    /// Queues the checks on owners that are due.
    pub(crate) fn tick(&mut self, now: Instant) {
        while let Some(&(_, task)) = self.next_checks.first().filter(|(at, _)| *at <= now) {
            self.next_checks.pop_first();
            self.queue(task, LookupStep::CheckOnOwner);
        }
    }

    fn queue(&mut self, task: TaskId, step: LookupStep) {
        let Some(lookup) = self.lookups.get(&task) else { return };
        let (wanted, displaces) = match step {
            LookupStep::LookUp { displaces } => (Some(lookup.wanted.clone()), displaces),
            LookupStep::CheckOnOwner => (None, None),
        };
        let claim = KeyClaim { key: lookup.wanted.key, task, displaces };
        let queue = self.queues.entry(lookup.waiting.user.clone()).or_default();
        queue.unsent.push_back(SearchQuery { claim, wanted });
    }

    /// Starts as many searches as each user may have under way. This is done for each
    /// [`SchedulerEvent::Schedule`](crate::SchedulerEvent::Schedule).
    pub(crate) fn start_searches(&mut self, out: &mut Vec<Decision>) {
        self.queues.retain(|user, queue| {
            while queue.searches_under_way < SEARCHES_PER_USER && !queue.unsent.is_empty() {
                let batch = queue.unsent.drain(..queue.unsent.len().min(SEARCH_BATCH));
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
        for (KeyClaim { task, key, displaces }, found) in found {
            // The search may have been for a submit that was refused, whose id another has taken.
            let lookup = self.lookups.get_mut(&task).filter(|lookup| lookup.wanted.key == key);
            let Some(lookup) = lookup else { continue };
            lookup.has_answer = true;
            match found {
                SearchResult::Result(result) => hits.push_back((task, result)),
                SearchResult::Unknown => self.queue(task, LookupStep::LookUp { displaces }),
                // The owner may have stored its result since this task last looked.
                SearchResult::Owner(owner, TaskProgress::Gone) if displaces.is_none() => {
                    self.queue(task, LookupStep::LookUp { displaces: Some(owner) });
                }
                SearchResult::Owner(owner, progress)
                    if lookup.keeps_waiting_for(
                        owner,
                        max_wait(ledger, task, owner, progress),
                        now,
                    ) =>
                {
                    let pause = ((now - lookup.since) / 8).min(CHECK_AGAIN_WITHIN);
                    self.next_checks.insert((now + pause, task));
                }
                SearchResult::Owner(..) | SearchResult::Nothing => {
                    if let Some(lookup) = self.lookups.remove(&task) {
                        shares.enqueue(lookup.waiting);
                    }
                }
            }
        }
        out.extend(std::iter::from_fn(|| next_frame(&mut hits)).map(Decision::Reuse));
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

/// How long `task` may wait in all for `owner`, which has got as far as `progress`.
fn max_wait(ledger: &Ledger, task: TaskId, owner: TaskId, progress: TaskProgress) -> Duration {
    let own_tasks = open_tasks(ledger, task);
    let foreign = |least| MAX_WAIT.min(least + WAIT_FOR_FOREIGN_PER_TASK * own_tasks as u32);
    match progress {
        TaskProgress::Gone => Duration::ZERO,
        TaskProgress::Queued { job_tasks, .. } if job_tasks > MUCH_LARGER * own_tasks => {
            Duration::ZERO
        }
        TaskProgress::Running { .. } if is_near_ancestor(ledger, owner, task) => Duration::ZERO,
        TaskProgress::Queued { is_foreign: true, .. } => foreign(WAIT_FOR_FOREIGN_QUEUED),
        TaskProgress::Running { is_foreign: true } => foreign(WAIT_FOR_FOREIGN_RUNNING),
        TaskProgress::Queued { .. } | TaskProgress::Running { .. } => MAX_WAIT,
    }
}
