//! Lets two large builds of nearly equal snapshots share their work while both are running.
//!
//! Their tasks have different reuse keys, since each is given its whole snapshot. Whether two are equivalent
//! is known only once one has run, and has left a record of what it read. So a task that has no result and no
//! equal goes on to claim its [similarity key](Spec::similarity_key). If a task of another job has that, it
//! waits for that one to end, and then looks for an equivalent again.
//!
//! A wait that finds nothing delays the task by the other's whole run. So only a large job waits, and only
//! while it would have to queue for slots anyway, or while its waits are paying.
//!
//! Another user's job is waited for as a whole, for as long as it keeps giving results. Most of its tasks are
//! queued, and may be for minutes, so the time that one of them has taken says nothing.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_ledger::Ledger;
use kiln_protocol::{KeyClaim, TaskProgress};
use kiln_types::{Payload, Spec, SpecHash, TaskId};

use super::{
    LookupStep, ReuseLookups, SearchResult, Verdict, WAIT_FOR_FOREIGN_RUNNING, open_tasks,
};
use crate::Shares;

/// A job with fewer unfinished tasks neither claims similarity keys nor waits.
const LEAST_OPEN_TASKS: u64 = 32;
/// A job's size is not judged until a task has waited this long, since its parents may still be spawning.
const GROWS_FOR: Duration = Duration::from_millis(500);
/// Once this many of a job's waits have ended, their results decide whether its other tasks wait.
const LEAST_SAMPLES: u64 = 8;
/// Waits pay while there are at most this many in vain for each that finds a result.
const VAIN_PER_HIT: u64 = 3;
/// A whole build may be waiting, so its tasks check on their owners less often than equal tasks do.
const LEAST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A task's record is stored a little after its result. So one that has ended is asked after this often.
const LOOKS: u8 = 3;

/// What one job has learnt of similar tasks.
#[derive(Default)]
pub(super) struct SimilarTasks {
    /// The similarity keys that its tasks have claimed. If several have one key, that says nothing of what
    /// they read, and only the first goes by it.
    keys: HashSet<SpecHash>,
    /// How many of its children have been looked up.
    pub(super) child_count: u64,
    hit_count: u64,
    vain_count: u64,
    last_hit: Option<Instant>,
    /// Whether any task that it has waited for has been seen to run.
    has_seen_running: bool,
}

impl SimilarTasks {
    /// Whether the jobs that it waits for are at work, as a task that has waited `since` then sees it.
    fn is_being_served(&self, since: Instant, now: Instant) -> bool {
        let quiet = now - self.last_hit.map_or(since, |it| it.max(since));
        self.has_seen_running && quiet < WAIT_FOR_FOREIGN_RUNNING
    }

    fn is_worth_waiting(&self, is_short_of_slots: bool) -> bool {
        match self.hit_count + self.vain_count {
            ..LEAST_SAMPLES => is_short_of_slots,
            _ => self.vain_count <= VAIN_PER_HIT * self.hit_count,
        }
    }
}

/// A lookup that has moved on from its reuse key to its similarity key.
pub(super) struct SimilarLookup {
    pub(super) key: SpecHash,
    /// How often it has looked for a result since the key's owner ended.
    look_count: u8,
    /// Whether the last search looked for a result, and did not only check on the owner.
    has_just_looked: bool,
}

impl ReuseLookups {
    /// Call this when a task has neither a result nor an equal. It runs, unless a similar task may be under way.
    pub(super) fn run_unless_similar(
        &mut self,
        ledger: &Ledger,
        shares: &mut Shares,
        task: TaskId,
        now: Instant,
    ) {
        let Some(lookup) = self.lookups.get_mut(&task) else { return };
        // Children are looked up before their spawns commit, so the ledger may know of only a few.
        let child_count = self.similar.get(&task.job).map_or(0, |it| it.child_count);
        let ended_count = ledger.job(task.job).map_or(0, |it| it.counts.ended);
        let is_large = open_tasks(ledger, task).max(child_count.saturating_sub(ended_count))
            >= LEAST_OPEN_TASKS;
        let key = is_large.then_some(&*lookup.wanted.spec).and_then(Spec::similarity_key);
        match key.filter(|&key| self.similar.entry(task.job).or_default().keys.insert(key)) {
            Some(key) => {
                lookup.similar = Some(SimilarLookup { key, look_count: 0, has_just_looked: false });
                (lookup.since, lookup.wanted.seeks_equivalent) = (now, true);
                lookup.awaited.clear();
                self.queue(task, LookupStep::ClaimSimilar);
            }
            None => self.run(shares, task),
        }
    }

    /// Like [`Self::on_found`], for one task that has claimed its similarity key.
    pub(super) fn on_similar_found(
        &mut self,
        ledger: &Ledger,
        shares: &mut Shares,
        (KeyClaim { task, displaces, .. }, found): (KeyClaim, SearchResult),
        now: Instant,
        hits: &mut VecDeque<(TaskId, Arc<Payload>, bool)>,
    ) {
        let Some(lookup) = self.lookups.get_mut(&task) else { return };
        let Some(similar) = &mut lookup.similar else { return };
        let (job, has_waited) =
            (self.similar.entry(task.job).or_default(), !lookup.awaited.is_empty());
        let has_just_looked = std::mem::take(&mut similar.has_just_looked);
        match found {
            SearchResult::Result(result, is_private) => {
                (job.hit_count, job.last_hit) = (job.hit_count + 1, Some(now));
                // The other job is making progress, so its user is not holding this one up.
                self.foreign_waits.remove(&task.job);
                hits.push_back((task, result, is_private));
            }
            SearchResult::Unknown if has_waited => {
                self.queue(task, LookupStep::LookUp { displaces })
            }
            SearchResult::Unknown | SearchResult::Nothing => {
                job.vain_count += u64::from(has_waited);
                self.run(shares, task);
            }
            // The owner had ended before this task came, so its parent's node has seen that one's record.
            SearchResult::Owner(owner, TaskProgress::Gone) if !has_waited => match displaces {
                None => self.queue(task, LookupStep::TakeKey { from: owner }),
                Some(_) => self.run(shares, task),
            },
            SearchResult::Owner(_, TaskProgress::Gone) if similar.look_count >= LOOKS => {
                job.vain_count += 1;
                self.run(shares, task);
            }
            SearchResult::Owner(_, TaskProgress::Gone) if has_just_looked => {
                self.next_checks.insert((now + LEAST_PAUSE / 2, task));
            }
            SearchResult::Owner(owner, TaskProgress::Gone) => {
                (similar.look_count, similar.has_just_looked) = (similar.look_count + 1, true);
                // Until the last look the key is left alone, so that other waiters look too.
                let displaces = (similar.look_count == LOOKS).then_some(owner);
                self.queue(task, LookupStep::LookUp { displaces });
            }
            SearchResult::Owner(owner, mut progress) => {
                let waited = now - lookup.since;
                let is_growing = waited < GROWS_FOR;
                if let (true, TaskProgress::Queued { job_tasks, .. }) = (is_growing, &mut progress)
                {
                    *job_tasks = 0;
                }
                // Parents do not wait for each other. Their children do.
                let is_parent = matches!(progress, TaskProgress::Running { may_wait: true, .. });
                job.has_seen_running |=
                    matches!(progress, TaskProgress::Running { may_wait: false, .. });
                if let TaskProgress::Queued { is_foreign, .. }
                | TaskProgress::Running { is_foreign, .. } = &mut progress
                {
                    *is_foreign &= !job.is_being_served(lookup.since, now);
                }
                let is_short_of_slots = is_growing || open_tasks(ledger, task) > self.free_slots;
                let waits = !is_parent
                    && job.is_worth_waiting(is_short_of_slots)
                    && matches!(
                        lookup.judge(ledger, &mut self.foreign_waits, (owner, progress), now),
                        Verdict::Wait
                    );
                let pause = (waited / 4).clamp(LEAST_PAUSE, LONGEST_PAUSE);
                match waits {
                    true => _ = self.next_checks.insert((now + pause, task)),
                    false => self.run(shares, task),
                }
            }
        }
    }
}
