//! Keeps a task marked `cache` out of placement until it is known that no equal task will do.
//!
//! A task that finds an equal one under way only waits, and looks again. It never joins that task's
//! job, so a cancel there stops nothing here: this task then takes the key and runs.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use kiln_ledger::{Command, State as TaskState};
use kiln_placement::Waiting;
use kiln_protocol::{Claim, ClaimKeys, Leaders, Progress, session::fit_in_frame};
use kiln_types::{Outcome, ShardId, SpecHash, TaskId};
use tokio::time::Instant;

use super::{Leader, Then};
use crate::{
    search::{Found, Search},
    state::{Change, State},
};

const SEARCH_BATCH: usize = 1_000;
/// A task that waits for an equal one looks again after an eighth of its wait so far, or this.
const LOOK_AGAIN_WITHIN: Duration = Duration::from_millis(250);
/// Two tasks could each wait for an ancestor of the other. This ends that.
const SHARE_AT_MOST: Duration = Duration::from_secs(600);
/// Equal tasks that all fail would otherwise each wait for all before it.
const MAX_OWNERS_AWAITED: usize = 2;
/// A task does not wait for one that is queued in a job this many times the size of its own.
const MUCH_LARGER: u64 = 16;

#[derive(Default)]
pub(super) struct Reuse {
    seekers: HashMap<TaskId, Seeker>,
    unsent: Vec<Claim>,
    /// Claims by tasks that have taken a result.
    renewals: Vec<Claim>,
    later: BTreeSet<(Instant, TaskId)>,
    /// Keys that this shard has given out, and whose entry in the log has not committed. They are
    /// answered before it does, since a claim that is lost costs only a miss.
    unlogged: HashMap<SpecHash, TaskId>,
    unproposed: Vec<(SpecHash, TaskId)>,
}

struct Seeker {
    key: SpecHash,
    waiting: Waiting,
    since: Instant,
    /// The equal tasks that it has waited for. All but the last ended with no result to share.
    awaited: Vec<TaskId>,
}

impl Seeker {
    /// Notes that it would wait for `owner`, and says whether it still has the patience.
    fn awaits(&mut self, owner: TaskId) -> bool {
        if self.awaited.last() != Some(&owner) {
            self.awaited.push(owner);
        }
        self.awaited.len() <= MAX_OWNERS_AWAITED && self.since.elapsed() < SHARE_AT_MOST
    }
}

impl Reuse {
    pub(super) fn seek(&mut self, key: SpecHash, waiting: Waiting) {
        self.unsent.push(Claim { key, task: waiting.task, displaces: None });
        let (since, awaited) = (Instant::now(), Vec::new());
        self.seekers.insert(waiting.task, Seeker { key, waiting, since, awaited });
    }

    pub(super) fn is_seeking(&self, task: TaskId) -> bool {
        self.seekers.contains_key(&task)
    }

    pub(super) fn forget(&mut self, task: TaskId) {
        self.seekers.remove(&task);
    }

    pub(super) fn on_logged(&mut self, owners: Vec<(SpecHash, TaskId)>) {
        for (key, owner) in owners {
            if self.unlogged.get(&key) == Some(&owner) {
                self.unlogged.remove(&key);
            }
        }
    }
}

impl Leader {
    /// As the keys' shard: answers who owns each.
    pub(crate) fn claim_keys(&mut self, state: &State, claims: Vec<Claim>) -> Vec<TaskId> {
        let reuse = &mut self.dispatch.reuse;
        let claim = |Claim { key, task, displaces }| {
            let owner = reuse.unlogged.get(&key).copied().or_else(|| state.index.owner(&key));
            owner.filter(|&owner| Some(owner) != displaces).unwrap_or_else(|| {
                reuse.unlogged.insert(key, task);
                reuse.unproposed.push((key, task));
                task
            })
        };
        claims.into_iter().map(claim).collect()
    }

    /// As the owners' shard: answers how far each has got.
    pub(crate) fn progress(&self, state: &State, tasks: Vec<(SpecHash, TaskId)>) -> Vec<Progress> {
        let progress = |(key, id): (SpecHash, TaskId)| {
            let job = state.ledger.recall(id.job);
            let task = job.as_ref().and_then(|job| job.tasks.get(&id));
            // A child's id follows from its spec, but a job's can be used again once it has expired.
            let root = task.filter(|_| id.is_root());
            if root.is_some_and(|root| root.spec.reuse_key() != key) {
                return Progress::Gone;
            }
            let is_tainted = task.is_some_and(|task| task.is_tainted);
            let queued = Progress::Queued { job_tasks: open_tasks(state, id) };
            match task.map(|task| &task.state) {
                Some(_) if is_tainted => Progress::Gone,
                Some(TaskState::Ended(Outcome::Succeeded(it))) => Progress::Succeeded(it.clone()),
                Some(TaskState::Running(_) | TaskState::Parked) => Progress::Running,
                Some(TaskState::Waiting) => queued,
                None if self.dispatch.knows(id) => queued,
                None => (job.as_ref().and_then(|job| job.kept_result(id)))
                    .map_or(Progress::Gone, |result| Progress::Succeeded(result.into())),
                Some(TaskState::Ended(_)) => Progress::Gone,
            }
        };
        let mut answers: Vec<_> = tasks.into_iter().map(progress).collect();
        answers.truncate(fit_in_frame(answers.iter()));
        answers
    }

    pub(super) fn send_searches(&mut self) {
        for (shard, claims) in by_shard(&mut self.dispatch.reuse.unsent, &self.leaders) {
            for claims in claims.chunks(SEARCH_BATCH).map(<[_]>::to_vec) {
                let search =
                    Search { leaders: self.leaders.clone(), outside: self.outside.clone() };
                self.later(async move {
                    let found = search.run(shard, claims).await;
                    move |leader: &mut Self, state: &State| leader.on_found(state, found)
                });
            }
        }
    }

    fn on_found(&mut self, state: &State, found: Vec<(Claim, Found)>) {
        let now = Instant::now();
        for (claim, found) in found {
            let Some(seeker) = self.dispatch.reuse.seekers.get_mut(&claim.task) else { continue };
            let waited = now - seeker.since;
            match found {
                Found::Owner(owner, Progress::Succeeded(result)) => {
                    let claim = Claim { displaces: Some(owner), ..claim };
                    self.propose(
                        vec![Command::Reuse { task: claim.task, result }],
                        Then::Reused(claim),
                    );
                }
                Found::Owner(owner, Progress::Gone) if claim.displaces.is_none() => {
                    self.dispatch.reuse.unsent.push(Claim { displaces: Some(owner), ..claim });
                }
                Found::Owner(owner, progress)
                    if is_worth_waiting(state, claim.task, owner, &progress)
                        && seeker.awaits(owner) =>
                {
                    let at = now + (waited / 8).min(LOOK_AGAIN_WITHIN);
                    self.dispatch.reuse.later.insert((at, claim.task));
                }
                Found::Owner(..) | Found::Nothing => {
                    let seeker = self.dispatch.reuse.seekers.remove(&claim.task);
                    seeker
                        .into_iter()
                        .for_each(|it| self.dispatch.placement.shares.enqueue(it.waiting));
                }
            }
        }
    }

    /// The task that took a result becomes its key's owner, because its job will be kept for longer.
    pub(super) fn on_reused(&mut self, state: &State, claim: Claim) {
        self.dispatch.reuse.forget(claim.task);
        // It may have been cancelled first, or its spawn refused.
        if let Some(Outcome::Succeeded(_)) = state.ledger.outcome(claim.task) {
            self.dispatch.reuse.renewals.push(claim);
        }
    }

    pub(super) fn tend_reuse(&mut self, now: Instant) {
        let reuse = &mut self.dispatch.reuse;
        while let Some(&(_, task)) = reuse.later.first().filter(|(at, _)| *at <= now) {
            reuse.later.pop_first();
            let key = reuse.seekers.get(&task).map(|seeker| seeker.key);
            reuse.unsent.extend(key.map(|key| Claim { key, task, displaces: None }));
        }
        for owners in std::mem::take(&mut reuse.unproposed).chunks(SEARCH_BATCH) {
            self.propose_change(Change::Index(owners.to_vec()), Then::Indexed(owners.to_vec()));
        }
        for (shard, claims) in by_shard(&mut self.dispatch.reuse.renewals, &self.leaders) {
            self.notify(ClaimKeys { shard, claims });
        }
    }
}

fn open_tasks(state: &State, task: TaskId) -> u64 {
    state.ledger.job(task.job).map_or(1, |job| job.counts.tasks - job.counts.ended)
}

fn is_worth_waiting(state: &State, task: TaskId, owner: TaskId, progress: &Progress) -> bool {
    let parent = |&id: &TaskId| state.ledger.task(id)?.parent;
    let is_ancestor = || std::iter::successors(Some(task), parent).any(|id| id == owner);
    match *progress {
        Progress::Queued { job_tasks } => job_tasks <= MUCH_LARGER * open_tasks(state, task),
        Progress::Running => owner.job != task.job || !is_ancestor(),
        Progress::Succeeded(_) | Progress::Gone => false,
    }
}

/// Takes `claims`, and sorts them by the shard that owns each key.
fn by_shard(claims: &mut Vec<Claim>, leaders: &Leaders) -> BTreeMap<ShardId, Vec<Claim>> {
    let mut sorted = BTreeMap::<_, Vec<_>>::new();
    for claim in claims.drain(..) {
        sorted.entry(ShardId::of(&claim.key.0, leaders.shard_count())).or_default().push(claim);
    }
    sorted
}
