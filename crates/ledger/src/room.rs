//! What jobs take of the replicas' disks and memory, from their submit until they are archived. A
//! replica that cannot write its log stops, so the ledger takes nothing that would not fit.
//!
//! A job fails if its own user has reached their *limit*. If it is others who have the room, the job is
//! *short*: the attempt whose spawn or result did not fit is taken away, and the job's tasks are *held*
//! until there is room. Whatever has the room may only be slow or held up by a fault, so no job fails for
//! that, however long it takes. `journal/ledger-room.md` shows that no limit would do.
//!
//! Jobs free room only by ending, so they must not all wait for each other. As in the banker's algorithm,
//! all users but the largest therefore keep within a *pool*, which is the room less one user's limit. The
//! largest can always go on to that limit, and once their jobs have ended the next largest can.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use kiln_protocol::{Liveness, events::Action};
use kiln_types::{Failure, JobId, Object, Refusal, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Effect, Ledger, TaskState};

/// About what a task takes in a snapshot with one attempt, besides its spec and outcome.
pub(crate) const TASK_BYTES: u64 = 384;
/// The same, for the record of each further attempt.
pub(crate) const ATTEMPT_BYTES: u64 = 64;
/// Disks that are nearly full of something else must not stop ordinary builds.
const LEAST_ROOM_BYTES: u64 = 64 << 20;
/// Every replica also has all of it in memory.
const MAX_ROOM_BYTES: u64 = 16 << 30;
/// More than `quota.rs` lets a user have, which leaves something for their abandoned tries.
const MAX_LIMIT_BYTES: u64 = 5 << 30;
/// A job is accepted only if it could grow by this much at once.
const HEADROOM_BYTES: u64 = 256 << 10;
/// How many held tasks one command lets go, so that a large job does not stall the leader.
const RELEASE_STEP: usize = if cfg!(test) { 64 } else { 4_096 };
/// How long a job that [`Verdict::WaitsForOwnRecords`] does so, as a write to a full store does.
const MAX_IDLE_WAIT: Duration = Duration::from_secs(600);
/// A user's limit is not held below this for the pool's sake, if the pool still has [`LEAST_POOL_BYTES`].
const FULL_LIMIT_BYTES: u64 = 2 << 30;
const LEAST_POOL_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Room {
    /// As a leader last measured it.
    measured_bytes: Option<u64>,
    by_job: BTreeMap<JobId, JobRoom>,
    by_user: BTreeMap<Arc<str>, UserRoom>,
    total_bytes: u64,
    /// The part of that which is in jobs that have ended.
    ended_bytes: u64,
    /// The most that one user has in live jobs.
    largest_bytes: u64,
    shortages: BTreeMap<JobId, Shortage>,
    /// Whether some job may no longer be short.
    is_review_due: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct JobRoom {
    size_bytes: u64,
    /// The limit when it was accepted. It does not fail for less, whatever fills the disks afterwards.
    limit_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct UserRoom {
    size_bytes: u64,
    /// The part that is in jobs which have ended.
    ended_bytes: u64,
}

impl UserRoom {
    fn live_bytes(&self) -> u64 {
        self.size_bytes - self.ended_bytes
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Shortage {
    /// The most that has not fitted. It is `None` once there is room, while the held tasks are let go.
    needed_bytes: Option<u64>,
    held: BTreeSet<TaskId>,
    /// The retention clock when the largest user was first seen to have this much.
    #[serde(default)]
    idle_since: Option<(Duration, u64)>,
}

/// Whether a job may grow.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Fits,
    WaitsForOthers,
    /// Its own user's finished jobs, which have yet to be stored, take the rest of their limit.
    WaitsForOwnRecords,
    /// The disks have lost so much room that not even the largest user can go on.
    WaitsForDisks,
    PastLimit,
}

impl Room {
    pub(crate) fn measured_bytes(&self) -> Option<u64> {
        self.measured_bytes
    }

    pub(crate) fn open(&mut self, user: &Arc<str>, job: JobId, size_bytes: u64) {
        let limit_bytes = self.measured_bytes.map_or(0, |_| self.limit_bytes());
        self.by_job.insert(job, JobRoom { size_bytes: 0, limit_bytes });
        self.take(user, job, size_bytes);
    }

    pub(crate) fn take(&mut self, user: &Arc<str>, job: JobId, size_bytes: u64) {
        self.by_job.entry(job).or_default().size_bytes += size_bytes;
        self.total_bytes += size_bytes;
        let own = self.by_user.entry(user.clone()).or_default();
        let was_smaller = own.live_bytes() < self.largest_bytes;
        own.size_bytes += size_bytes;
        if own.live_bytes() >= self.largest_bytes {
            self.largest_bytes = own.live_bytes();
            self.is_review_due |= was_smaller;
        }
    }

    /// A live job has dropped some markers or timers.
    pub(crate) fn shrink(&mut self, user: &str, job: JobId, size_bytes: u64) {
        if let (Some(own), Some(job)) = (self.by_user.get_mut(user), self.by_job.get_mut(&job)) {
            own.size_bytes -= size_bytes;
            job.size_bytes -= size_bytes;
            self.total_bytes -= size_bytes;
            (self.largest_bytes, self.is_review_due) = (self.measure_largest(), true);
        }
    }

    /// The job has ended, and keeps its room until it is archived.
    pub(crate) fn close(&mut self, user: &str, job: JobId) {
        self.shortages.remove(&job);
        if let (Some(own), Some(job)) = (self.by_user.get_mut(user), self.by_job.get(&job)) {
            own.ended_bytes += job.size_bytes;
            self.ended_bytes += job.size_bytes;
            self.is_review_due |= own.live_bytes() + job.size_bytes >= self.largest_bytes;
        }
    }

    pub(crate) fn give_back(&mut self, user: &str, job: JobId) {
        let Some(own) = self.by_user.get_mut(user) else { return };
        let freed_bytes = self.by_job.remove(&job).map_or(0, |it| it.size_bytes);
        own.size_bytes -= freed_bytes;
        own.ended_bytes -= freed_bytes;
        self.ended_bytes -= freed_bytes;
        self.total_bytes -= freed_bytes;
        self.is_review_due = true;
        if own.size_bytes == 0 {
            self.by_user.remove(user);
        }
    }

    /// Whether it counts exactly these jobs.
    #[cfg(test)]
    pub(crate) fn counts<'a>(&self, jobs: impl Iterator<Item = &'a JobId>) -> bool {
        self.by_job.keys().eq(jobs)
            && self.total_bytes == self.by_job.values().map(|it| it.size_bytes).sum::<u64>()
            && self.ended_bytes == self.by_user.values().map(|it| it.ended_bytes).sum::<u64>()
            && self.largest_bytes == self.measure_largest()
    }

    /// Checks that the user has room for a new job, and for their others to go on beside it. A user's only
    /// job is let in to wait instead.
    pub(crate) fn check_job(&self, user: &str, size_bytes: u64) -> Result<(), Refusal> {
        let own = self.of(user);
        if own.size_bytes + size_bytes > self.limit_bytes() {
            return Err(refusal(self.limit_bytes()));
        }
        let may_queue = own.size_bytes == 0 && self.may_queue(size_bytes);
        if !may_queue && !self.fits(own, size_bytes + own.size_bytes / 4 + HEADROOM_BYTES) {
            let limit = "live work for now, since other users' jobs have the rest of the room on \
                         the disks of the shard's replicas";
            return Err(Refusal::TooMuchLiveWork { limit: limit.into() });
        }
        Ok(())
    }

    fn judge(&self, user: &str, job: JobId, size_bytes: u64, margin_bytes: u64) -> Verdict {
        let (own, limit_bytes) = (self.of(user), self.limit_of(job));
        if own.live_bytes() + size_bytes > limit_bytes {
            Verdict::PastLimit
        } else if own.size_bytes + size_bytes > limit_bytes {
            Verdict::WaitsForOwnRecords
        } else if self.fits(own, size_bytes + margin_bytes) {
            Verdict::Fits
        } else if own.live_bytes() >= self.largest_bytes
            && self.total_bytes - self.ended_bytes + size_bytes + margin_bytes
                > self.size_bytes() / 8 * 9
        {
            Verdict::WaitsForDisks
        } else {
            Verdict::WaitsForOthers
        }
    }

    /// Whether a small job may queue for room. Those that do share a sixteenth more than there is.
    fn may_queue(&self, size_bytes: u64) -> bool {
        let most_bytes = self.size_bytes() / 16 * 17;
        let pooled_bytes = self.total_bytes - self.ended_bytes - self.largest_bytes;
        size_bytes <= HEADROOM_BYTES
            && self.total_bytes.max(pooled_bytes + self.limit_bytes()) + size_bytes <= most_bytes
    }

    /// Whether the others leave this user room for `size_bytes` more. Jobs that have ended take room, but
    /// are no part of the pool, since they need no more in order to free it.
    fn fits(&self, own: UserRoom, size_bytes: u64) -> bool {
        let (room_bytes, after_bytes) = (self.size_bytes(), self.total_bytes + size_bytes);
        let pool_bytes = room_bytes - self.limit_bytes();
        let live_bytes = self.total_bytes - self.ended_bytes;
        let may_reach_limit = own.live_bytes() >= self.largest_bytes
            || live_bytes - own.live_bytes() <= pool_bytes / 4 * 3;
        // The eighth keeps such a user going when the disks have lost a little room. But others' finished
        // jobs may stay for long, so with many of those they leave half of the pool free.
        let kept_bytes =
            (2 * (self.ended_bytes - own.ended_bytes)).min(room_bytes / 8 + pool_bytes / 2);
        if may_reach_limit && after_bytes + kept_bytes <= room_bytes / 8 * 9 {
            return true;
        }
        // A user's share of the pool is at most the square of the share that stays free. So however
        // many take all that they can, they leave some for the next.
        let free_bytes = (pool_bytes.saturating_sub(live_bytes - self.largest_bytes + size_bytes))
            .min(room_bytes.saturating_sub(after_bytes));
        u128::from(own.size_bytes + size_bytes) * u128::from(pool_bytes)
            <= u128::from(free_bytes).pow(2)
    }

    fn of(&self, user: &str) -> UserRoom {
        self.by_user.get(user).copied().unwrap_or_default()
    }

    fn measure_largest(&self) -> u64 {
        self.by_user.values().map(UserRoom::live_bytes).max().unwrap_or(0)
    }

    fn size_bytes(&self) -> u64 {
        self.measured_bytes.unwrap_or(u64::MAX).clamp(LEAST_ROOM_BYTES, MAX_ROOM_BYTES)
    }

    fn limit_bytes(&self) -> u64 {
        let full_bytes = self.size_bytes().saturating_sub(LEAST_POOL_BYTES).min(FULL_LIMIT_BYTES);
        (self.size_bytes() / 4 * 3).max(full_bytes).min(MAX_LIMIT_BYTES)
    }

    fn limit_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |it| it.limit_bytes).max(self.limit_bytes())
    }
}

fn refusal(limit_bytes: u64) -> Refusal {
    let limit = format!(
        "{limit_bytes} bytes in jobs that are live or have only just ended, which is what the \
         disks of the shard's replicas have room for"
    );
    Refusal::TooMuchLiveWork { limit }
}

impl Ledger {
    /// Whether the job waits for room, or is just going on after such a wait.
    pub fn is_short_of_room(&self, job: JobId) -> bool {
        self.room.shortages.contains_key(&job)
    }

    /// How many jobs are short of room.
    pub fn short_job_count(&self) -> usize {
        self.room.shortages.len()
    }

    /// Whether the task must not be given a node yet. [`Effect::Ready`] says when it may.
    pub fn is_held(&self, id: TaskId) -> bool {
        self.room.shortages.get(&id.job).is_some_and(|it| it.held.contains(&id))
            || self.seats.awaited_by(id).is_some()
    }

    /// About what an action that is no repeat would add to the ledger, if anything.
    pub(crate) fn growth_bytes(action: &Action) -> Option<u64> {
        match action {
            Action::Spawn(spawn) => Some(TASK_BYTES + spawn.spec.size_bytes() as u64),
            Action::Reserve { .. } => Some(TASK_BYTES),
            Action::Record(markers) => Some(markers.bytes.len() as u64),
            Action::Finish(report) => Some(
                (report.size_bytes() + report.log.as_ref().map_or(0, Object::size_bytes)) as u64,
            ),
            _ => None,
        }
    }

    /// Whether the job may grow by this much now. If not, it has become short, or has failed.
    pub(crate) fn finds_room(&mut self, id: JobId, size_bytes: u64) -> bool {
        let Some(job) = self.job(id) else { return false };
        match self.room.judge(&job.user, id, size_bytes, 0) {
            Verdict::Fits => return true,
            Verdict::PastLimit => self.fail_for_room(id, self.room.limit_of(id)),
            Verdict::WaitsForOthers | Verdict::WaitsForOwnRecords | Verdict::WaitsForDisks => {
                let shortage = self.room.shortages.entry(id).or_default();
                shortage.needed_bytes = shortage.needed_bytes.max(Some(size_bytes));
            }
        }
        false
    }

    /// Holds a waiting task if its job is short, since its work would be thrown away. Says whether it did.
    pub(crate) fn hold_if_short(&mut self, id: TaskId) -> bool {
        let Some(shortage) = self.room.shortages.get_mut(&id.job) else { return false };
        match shortage.needed_bytes {
            Some(_) => shortage.held.insert(id),
            None => shortage.held.remove(&id),
        };
        shortage.needed_bytes.is_some()
    }

    /// Lets some held tasks go, if their jobs have room now. Every command ends with this.
    pub(crate) fn review_room(&mut self) {
        if !mem::take(&mut self.room.is_review_due) {
            return;
        }
        self.room.largest_bytes = self.room.measure_largest();
        let mut released = Vec::new();
        for (id, verdict) in self.judge_shortages() {
            let Some(shortage) = self.room.shortages.get_mut(&id) else { continue };
            // A job that is past its limit fails when it tries again.
            if matches!(verdict, Verdict::Fits | Verdict::PastLimit) {
                (shortage.needed_bytes, shortage.idle_since) = (None, None);
                let count = RELEASE_STEP - released.len();
                released.extend(std::iter::from_fn(|| shortage.held.pop_first()).take(count));
                match shortage.held.is_empty() {
                    true => _ = self.room.shortages.remove(&id),
                    false => self.room.is_review_due = true,
                }
            }
        }
        released.retain(|&id| self.task(id).is_some_and(|it| it.state == TaskState::Waiting));
        self.effects.extend(released.into_iter().map(Effect::Ready));
    }

    /// A short job needs a margin to go on, or its parents would start again for each byte that is freed.
    fn judge_shortages(&self) -> Vec<(JobId, Verdict)> {
        let judge = |(&id, shortage): (&JobId, &Shortage)| {
            let user = &self.job(id)?.user;
            let margin_bytes = self.room.of(user).size_bytes / 8;
            let verdict =
                shortage.needed_bytes.map(|it| self.room.judge(user, id, it, margin_bytes));
            Some((id, verdict.unwrap_or(Verdict::Fits)))
        };
        self.room.shortages.iter().filter_map(judge).collect()
    }

    /// Call this whenever the retention clock moves. A job fails if its own results have filled the disks, or
    /// its user's finished jobs cannot be stored although the stores are up.
    pub(crate) fn end_idle_wait(&mut self) {
        self.room.is_review_due = true;
        let Some((id, verdict)) = self.largest_overdue_job() else { return };
        let limit = if verdict == Verdict::WaitsForDisks {
            "live work: the job's own results have filled the disks of the shard's replicas"
        } else {
            "live work for now: for ten minutes, your finished jobs have found no room in your \
             storage quota or on the disks; free some with `kiln delete`"
        };
        self.end(id.root(), Failure::from(Refusal::TooMuchLiveWork { limit: limit.into() }).into());
    }

    /// Times each short job's wait, which begins again whenever the largest user's live work changes.
    fn largest_overdue_job(&mut self) -> Option<(JobId, Verdict)> {
        let (now, largest_bytes) = (self.retention_clock(), self.room.largest_bytes);
        let time = |since: &mut Option<(Duration, u64)>, is_waiting: bool| {
            since.take_if(|&mut (_, seen_bytes)| !is_waiting || seen_bytes != largest_bytes);
            is_waiting.then(|| now - since.get_or_insert((now, largest_bytes)).0)
        };
        let (mut overdue, can_store) = (Vec::new(), self.are_stores_up());
        for (id, verdict) in self.judge_shortages() {
            let Some(shortage) = self.room.shortages.get_mut(&id) else { continue };
            let is_stuck = verdict == Verdict::WaitsForDisks
                || verdict == Verdict::WaitsForOwnRecords && can_store;
            let stuck_for = time(&mut shortage.idle_since, is_stuck);
            if stuck_for >= Some(MAX_IDLE_WAIT) {
                overdue.push((id, verdict));
            }
        }
        overdue.retain(|&(id, verdict)| {
            let fails = verdict != Verdict::WaitsForDisks || self.has_filled_disks(id);
            if !fails && let Some(shortage) = self.room.shortages.get_mut(&id) {
                shortage.idle_since = None;
            }
            fails
        });
        let size_of = |id| self.room.by_job.get(&id).map(|it| it.size_bytes);
        overdue.into_iter().max_by_key(|&(id, _)| (size_of(id), id))
    }

    /// Whether the job's own results take as much of each disk as the room has lost since it was accepted.
    /// Only its end would free those.
    fn has_filled_disks(&self, id: JobId) -> bool {
        let Some(job) = self.job(id) else { return false };
        let own_bytes =
            job.tasks.summaries().map(|it| it.stored_bytes).fold(0, u64::saturating_add);
        let store_count = self.roster.members().filter(|it| it.info.disk_bytes > 0).count() as u64;
        own_bytes / store_count.max(2) * 2 > self.room.limit_of(id) - self.room.limit_bytes()
    }

    /// Whether so few of the nodes that store are down that it cannot be why a record has no place.
    fn are_stores_up(&self) -> bool {
        let stores = || self.roster.members().filter(|it| it.info.disk_bytes > 0);
        let down_count = stores().filter(|it| it.liveness != Liveness::Up).count();
        down_count * 8 <= stores().count()
    }

    pub(crate) fn resize_room(&mut self, size_bytes: u64) {
        (self.room.measured_bytes, self.room.is_review_due) = (Some(size_bytes), true);
    }

    fn fail_for_room(&mut self, id: JobId, limit_bytes: u64) {
        self.end(id.root(), Failure::from(refusal(limit_bytes)).into());
    }
}
