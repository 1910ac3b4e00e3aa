//! Tracks how much each user stores, and may store. Only shard 0's accounts are used.
//!
//! Once a period the collector does a *recount*, which charges each pack to its users afresh.
//! Between recounts, nodes report what users write. All figures count one copy of the data.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use crate::types::{FIRST_OPERATOR, PackId, WriterId};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::catalog::{AttemptWrites, Reply, RunId, attempts::TrackedAttempts};

/// The quota value that means no limit.
pub(crate) const UNLIMITED_BYTES: u64 = u64::MAX;

/// How many copies of everything the disks must have room for.
pub(crate) const COPIES: u64 = 3;
/// All nodes together may write this fraction of a user's remaining room before they report it.
const UNREPORTED_DIVISOR: u64 = 4;
/// A job keeps the default quota that it was accepted under until only this fraction of the disks is left.
const RESERVE_DIVISOR: u64 = 8;
/// What faults have had written again is left out of a user's usage, up to this fraction of their quota.
const REPEATS_DIVISOR: u64 = 2;
/// Further repeats, and temporary writes, go in a pool of this fraction of the room that other users
/// leave. A user may have half of what they leave of that.
const POOL_DIVISOR: u64 = 4;
/// The copies of an uploaded pack arrive within a few packs of each other.
const REMEMBERED_UPLOADS: usize = 64;
/// Once an uploaded pack has this many copies, further ones are charged and not remembered.
const REMEMBERED_COPIES: usize = 16;
/// Further packs that a user takes up in one period are charged to each task that needs them.
const REMEMBERED_TAKEN_UP: usize = 32_768;
/// A user has one `Spend` in flight on each node, and few are committed without an answer.
const REMEMBERED_SPENDS: usize = 256;

/// A change to the accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AccountCommand {
    /// Replies with [`Reply::Allowance`], [`Reply::OverQuota`] or [`Reply::OverQuotaForNow`].
    Spend(Spend),
    /// Asks to keep a pack that `user` is uploading. Each holder asks. The first three copies are
    /// charged once, and each further one a third as much. Replies with [`Reply::Uploaded`], or
    /// refuses likewise. A repeat, which has
    /// the same random `id`, is not a further copy.
    Upload { user: Arc<str>, pack: PackId, id: u64, size_bytes: u64 },
    /// Takes back an `Upload` whose holder could not store its copy.
    Refund { user: Arc<str>, pack: PackId, id: u64, size_bytes: u64 },
    /// Asks to charge for exempt packs of `user`'s, each with its size, that an output needs. Those
    /// that another task has just taken up are not charged again. Replies as `Spend` does.
    TakeUp { user: Arc<str>, packs: Vec<(PackId, u32)>, accepted_quota_bytes: u64 },
    /// Says how much of other users' data all of `user`'s pins need.
    Borrow { user: Arc<str>, size_bytes: u64 },
    /// Starts a recount, which will include everything that has been reported so far. It is ignored
    /// unless its `round` is the highest yet.
    BeginRecount { round: u64 },
    /// Replaces the previous recount, and all that was reported before this one began, with these
    /// figures. It is ignored unless `round` is the one that is under way. If it `looks_back`,
    /// its attempts include those that have written since the previous recount began.
    EndRecount { round: u64, figures: Vec<(Arc<str>, Recounted)>, looks_back: bool },
    /// Sets a user's quota or, with `None`, goes back to the default. It is outdated if any quota
    /// has been set since `seen_version`.
    SetQuota { user: Arc<str>, quota_bytes: Option<u64>, seen_version: u64 },
}

/// Reports what a node's tasks have written for a user, and asks to write more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spend {
    /// Whose tasks they are.
    pub(crate) user: Arc<str>,
    /// It is random. A repeat, which has the same, is not charged again.
    pub(crate) id: u64,
    /// What has not been reported yet.
    pub(crate) written_bytes: u64,
    /// The attempts that wrote most of that, each with its part.
    pub(crate) written_by: Vec<(AttemptWrites, u64)>,
    /// The size of the next write.
    pub(crate) wanted_bytes: u64,
    /// Its attempt, as it will be after that write.
    pub(crate) wanted_by: Option<AttemptWrites>,
    /// The user's default quota when that attempt's job was accepted.
    pub(crate) accepted_quota_bytes: u64,
}

/// What a recount has found of one user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recounted {
    /// What they are charged for.
    pub(crate) usage: StorageUsage,
    /// Their largest attempts that may still be writing, or whose garbage is still charged.
    pub(crate) attempts: Vec<AttemptWrites>,
    /// How much of each of those is not in `usage`, or is there as a pin or a finished job's although
    /// it was temporary.
    pub(crate) unpaid_bytes: BTreeMap<WriterId, u64>,
    /// Whether some of those have been left out.
    pub(crate) has_more_attempts: bool,
    /// Their pins need no more than this of other users' data.
    pub(crate) most_borrowed_bytes: u64,
    /// The part of that which is in `usage`, since its writers have let it go.
    pub(crate) taken_over_bytes: u64,
}

/// What one user is charged for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StorageUsage {
    /// What they have put or pinned.
    pub(crate) pinned_bytes: u64,
    /// The results and published objects of their finished jobs.
    pub(crate) finished_bytes: u64,
    /// The arguments and results of their live jobs' tasks.
    pub(crate) running_bytes: u64,
    /// What they wrote recently, and what waits to be collected.
    pub(crate) recent_bytes: u64,
}

impl StorageUsage {
    /// All of it.
    pub(crate) fn total_bytes(&self) -> u64 {
        let parts = [self.pinned_bytes, self.finished_bytes, self.running_bytes, self.recent_bytes];
        parts.into_iter().fold(0, u64::saturating_add)
    }
}

/// One user's account, as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    /// Whose it is.
    pub(crate) user: Arc<str>,
    /// What they store.
    pub(crate) usage: StorageUsage,
    /// The room that is set aside for what they have pinned and others still pay for.
    pub(crate) reserved_bytes: u64,
    /// What they may store now.
    pub(crate) quota_bytes: u64,
    /// Whether the quota is the default, and not one that an operator has set.
    pub(crate) is_default: bool,
}

/// Why a write or a pin was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "{user} stores {used_bytes} bytes, and more would pass their storage quota of {quota_bytes}; \
     see `kiln usage`, then free some with `kiln delete` or `kiln unpin`, or ask an operator for more"
)]
pub(crate) struct OverQuota {
    pub(crate) user: Arc<str>,
    pub(crate) used_bytes: u64,
    pub(crate) quota_bytes: u64,
}

impl Statement {
    /// How much room would be left after storing `more_bytes`.
    pub(crate) fn room_after(&self, more_bytes: u64) -> Result<u64, OverQuota> {
        let room_bytes = self.quota_bytes.checked_sub(self.used_bytes().saturating_add(more_bytes));
        room_bytes.ok_or_else(|| self.refusal())
    }

    fn used_bytes(&self) -> u64 {
        self.usage.total_bytes().saturating_add(self.reserved_bytes)
    }

    fn refusal(&self) -> OverQuota {
        let (used_bytes, quota_bytes) = (self.used_bytes(), self.quota_bytes);
        OverQuota { user: self.user.clone(), used_bytes, quota_bytes }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StorageAccounts {
    #[serde(deserialize_with = "crate::types::decode_map")]
    by_user: OrdMap<Arc<str>, StorageAccount>,
    /// The sum of every account's [`StorageAccount::counted_bytes`].
    total_bytes: u64,
    /// The sum of every account's [`StorageAccount::pooled_bytes`].
    pooled_bytes: u64,
    /// All nodes' disk budgets together.
    disk_bytes: u64,
    node_count: u64,
    /// How many recounts have ended.
    recounts: u64,
    /// The latest recount to have begun, and whether it is still under way.
    round: Option<(u64, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StorageAccount {
    quota_bytes: Option<u64>,
    /// The last recount, with all that has been reported since.
    usage: StorageUsage,
    /// The part of `usage` that was reported after the current recount began, and that it may
    /// therefore miss.
    uncounted_bytes: u64,
    attempts: TrackedAttempts,
    borrowed: Borrowed,
    /// The exempt packs that have been charged since the latest recount began.
    taken_up: OrdSet<PackId>,
    /// The latest packs that they have uploaded, each with the ids of its copies.
    uploads: VecDeque<(PackId, Vec<u64>)>,
    /// The ids of their latest spends, each with whether it was allowed.
    spends: VecDeque<(u64, bool)>,
    /// Their quota as it was when they were last allowed to write.
    last_quota_bytes: Option<u64>,
    /// Their share of the pool for garbage, as it was then.
    last_share_bytes: u64,
}

/// How much of other users' data one user's pins need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Borrowed {
    /// The most that a pin's check has found since the latest recount began, and in the period
    /// before. No recount lowers these, since it may have begun before the pin was made.
    recent_bytes: [u64; 2],
    /// What earlier checks found. As pins end, recounts bring it down.
    older_bytes: u64,
    taken_over_bytes: u64,
}

impl Borrowed {
    fn size_bytes(&self) -> u64 {
        self.recent_bytes.into_iter().fold(self.older_bytes, u64::max)
    }

    /// Of two figures that are close together, either may be the later.
    fn note(&mut self, size_bytes: u64) {
        (self.older_bytes, self.recent_bytes[0]) = (0, self.recent_bytes[0].max(size_bytes));
    }

    fn begin_recount(&mut self) {
        let [latest_bytes, earlier_bytes] = self.recent_bytes;
        self.older_bytes = self.older_bytes.max(earlier_bytes);
        self.recent_bytes = [0, latest_bytes];
    }
}

impl StorageAccount {
    fn charge(&mut self, size_bytes: u64, by: &[(AttemptWrites, u64)]) {
        let size_bytes = size_bytes.saturating_sub(self.attempts.report(by));
        self.usage.recent_bytes = self.usage.recent_bytes.saturating_add(size_bytes);
        self.uncounted_bytes = self.uncounted_bytes.saturating_add(size_bytes);
    }

    fn end_recount(&mut self, found: &Recounted, looks_back: bool) {
        let is_complete = looks_back && !found.has_more_attempts;
        let tracked = self.attempts.end_recount(&found.attempts, &found.unpaid_bytes, is_complete);
        let missed_bytes = self
            .uncounted_bytes
            .saturating_sub(tracked.seen_bytes)
            .saturating_add(tracked.missed_bytes);
        let recent_bytes = found.usage.recent_bytes.saturating_add(missed_bytes);
        self.usage = StorageUsage { recent_bytes, ..found.usage };
        self.borrowed.taken_over_bytes = found.taken_over_bytes;
        self.borrowed.older_bytes = self.borrowed.older_bytes.min(found.most_borrowed_bytes);
    }

    /// A recount that has begun since has forgotten the upload, and will drop its charge.
    fn refund(&mut self, run: RunId, pack: PackId, id: u64, size_bytes: u64) {
        let upload = self.uploads.iter_mut().find(|it| it.0 == pack && it.1.contains(&id));
        let Some((_, ids)) = upload else { return };
        ids.retain(|&it| it != id);
        let size_bytes = cost_of_copy(ids.len(), size_bytes);
        self.attempts.refund(run, size_bytes);
        self.usage.recent_bytes = self.usage.recent_bytes.saturating_sub(size_bytes);
        self.uncounted_bytes = self.uncounted_bytes.saturating_sub(size_bytes);
    }

    /// What is in their usage, but is only temporary or repeated. A live job may need both repeats,
    /// as when a parent has given one to each of two children.
    fn garbage_bytes(&self) -> u64 {
        let (attempts, StorageUsage { recent_bytes, running_bytes, .. }) =
            (&self.attempts, self.usage);
        let size_bytes = attempts.repeated_bytes().saturating_add(attempts.temporary_bytes());
        size_bytes.min(recent_bytes.saturating_add(running_bytes))
    }

    fn pooled_bytes(&self) -> u64 {
        self.garbage_bytes().min(self.last_share_bytes)
    }

    /// How much this account reduces other users' default quotas. A user can be charged past their
    /// quota, because for one period some of what they wrote during a recount may count twice. That
    /// excess must not affect other users.
    fn counted_bytes(&self) -> u64 {
        self.usage.total_bytes().min(self.last_quota_bytes.unwrap_or(u64::MAX))
    }
}

/// What one more copy of an uploaded pack is charged.
fn cost_of_copy(earlier_count: usize, size_bytes: u64) -> u64 {
    match earlier_count as u64 {
        0 => size_bytes,
        1..COPIES => 0,
        _ => size_bytes.div_ceil(COPIES),
    }
}

impl StorageAccounts {
    pub(crate) fn apply(&mut self, command: AccountCommand) -> Reply {
        match command {
            AccountCommand::Spend(spend) => return self.spend_once(&spend),
            AccountCommand::Upload { user, pack, id, size_bytes } => {
                return self.upload(user, pack, id, size_bytes);
            }
            AccountCommand::Refund { user, pack, id, size_bytes } => {
                let run = self.uploads_run();
                self.update(&user, |account| account.refund(run, pack, id, size_bytes));
            }
            AccountCommand::Borrow { user, size_bytes } => {
                self.update(&user, |account| account.borrowed.note(size_bytes));
            }
            AccountCommand::TakeUp { user, packs, accepted_quota_bytes } => {
                return self.take_up(user, packs, accepted_quota_bytes);
            }
            AccountCommand::BeginRecount { round } => self.begin_recount(round),
            AccountCommand::EndRecount { round, figures, looks_back } => {
                self.end_recount(round, figures, looks_back)
            }
            AccountCommand::SetQuota { user, quota_bytes, .. } => {
                self.by_user.entry(user).or_default().quota_bytes = quota_bytes;
            }
        }
        Reply::Done
    }

    pub(crate) fn set_disks(&mut self, budgets_bytes: impl Iterator<Item = u64>) {
        let add = |(count, sum): (u64, u64), bytes| (count + 1, sum.saturating_add(bytes));
        (self.node_count, self.disk_bytes) = budgets_bytes.fold((0, 0), add);
    }

    /// One node's share of what a user who has this much room may write unreported.
    fn allowance_bytes(&self, room_bytes: u64) -> u64 {
        room_bytes / UNREPORTED_DIVISOR / self.node_count.max(1)
    }

    fn statement(&self, user: &Arc<str>) -> Statement {
        self.statement_of(user, self.by_user.get(user).unwrap_or(&StorageAccount::default()), 0)
    }

    /// As it would be if the user's account were `account`, for a job that was accepted under this
    /// default quota.
    fn statement_of(
        &self,
        user: &Arc<str>,
        account: &StorageAccount,
        accepted_quota_bytes: u64,
    ) -> Statement {
        let default_bytes = || self.default_quota_bytes(user, accepted_quota_bytes);
        let quota_bytes = account.quota_bytes.unwrap_or_else(default_bytes);
        let (mut usage, is_default) = (account.usage, account.quota_bytes.is_none());
        let repeated_bytes = account.attempts.repeated_bytes().min(quota_bytes / REPEATS_DIVISOR);
        let free_bytes = account.garbage_bytes().min(repeated_bytes + self.share_bytes(user));
        usage.running_bytes -= free_bytes.saturating_sub(usage.recent_bytes);
        usage.recent_bytes = usage.recent_bytes.saturating_sub(free_bytes);
        let (size_bytes, taken_over_bytes) =
            (account.borrowed.size_bytes(), account.borrowed.taken_over_bytes);
        // A default quota grows by half of whatever others release.
        let reserved_bytes = size_bytes.saturating_sub(taken_over_bytes) >> u8::from(is_default);
        Statement { user: user.clone(), usage, reserved_bytes, quota_bytes, is_default }
    }

    /// Half of the space that the other users leave. So however many users fill their quotas, the
    /// free space is at least what any one of them stores. But a job that has been accepted must
    /// not fail for what others store afterwards, as long as the disks can take both.
    fn default_quota_bytes(&self, user: &str, accepted_quota_bytes: u64) -> u64 {
        if user == FIRST_OPERATOR || self.disk_bytes == 0 {
            return UNLIMITED_BYTES;
        }
        let left_bytes = self.left_bytes(user);
        let most_bytes = left_bytes.saturating_sub(self.capacity_bytes() / RESERVE_DIVISOR);
        (left_bytes / 2).max(accepted_quota_bytes.min(most_bytes))
    }

    fn capacity_bytes(&self) -> u64 {
        self.disk_bytes / self.node_count.clamp(1, COPIES)
    }

    /// The space that the other users leave.
    fn left_bytes(&self, user: &str) -> u64 {
        let own_bytes = self.by_user.get(user).map_or(0, StorageAccount::counted_bytes);
        self.capacity_bytes().saturating_sub(self.total_bytes.saturating_sub(own_bytes))
    }

    /// The user's share of the pool for garbage.
    fn share_bytes(&self, user: &str) -> u64 {
        let own_bytes = self.by_user.get(user).map_or(0, StorageAccount::pooled_bytes);
        let others_bytes = self.pooled_bytes.saturating_sub(own_bytes);
        (self.left_bytes(user) / POOL_DIVISOR).saturating_sub(others_bytes) / 2
    }

    fn uploads_run(&self) -> RunId {
        RunId::of_uploads(self.round.map_or(0, |(round, _)| round))
    }

    fn spend_once(&mut self, spend: &Spend) -> Reply {
        let Spend { user, id, written_bytes, written_by, .. } = spend;
        let mut spends = self.by_user.get(user).into_iter().flat_map(|account| &account.spends);
        match spends.find(|it| it.0 == *id) {
            Some((_, true)) => {
                let room_bytes = self.statement(user).room_after(0).unwrap_or(0);
                return Reply::Allowance(self.allowance_bytes(room_bytes));
            }
            Some((_, false)) => {}
            None => self.update(user, |account| account.charge(*written_bytes, written_by)),
        }
        let reply = self.spend(spend);
        let spends = &mut self.by_user.entry(user.clone()).or_default().spends;
        spends.push_front((*id, matches!(reply, Reply::Allowance(_))));
        spends.truncate(REMEMBERED_SPENDS);
        reply
    }

    /// Charges for the wanted write, if it fits.
    fn spend(&mut self, spend: &Spend) -> Reply {
        let &Spend { ref user, wanted_bytes, wanted_by, accepted_quota_bytes, .. } = spend;
        let mut account = self.by_user.get(user).cloned().unwrap_or_default();
        let refusal = self.statement_of(user, &account, accepted_quota_bytes).refusal();
        account.charge(wanted_bytes, wanted_by.map(|it| (it, wanted_bytes)).as_slice());
        wanted_by.into_iter().for_each(|it| account.attempts.note_asked(it.writer));
        let after = self.statement_of(user, &account, accepted_quota_bytes);
        // It is no use for a temporary write to wait for its own attempt's to be collected.
        let own = wanted_by.filter(|it| it.run == RunId::TEMPORARY);
        let own_bytes = own.map_or(0, |it| it.size_bytes.saturating_sub(self.share_bytes(user)));
        let lasting_bytes =
            account.usage.total_bytes() - account.garbage_bytes().saturating_sub(own_bytes);
        match after.room_after(0) {
            Ok(room_bytes) => {
                account.last_quota_bytes = Some(after.quota_bytes);
                account.last_share_bytes = self.share_bytes(user);
                self.update(user, |it| *it = account);
                Reply::Allowance(self.allowance_bytes(room_bytes))
            }
            Err(_) if lasting_bytes.saturating_add(after.reserved_bytes) <= after.quota_bytes => {
                Reply::OverQuotaForNow(refusal)
            }
            Err(_) => Reply::OverQuota(refusal),
        }
    }

    fn take_up(
        &mut self,
        user: Arc<str>,
        mut packs: Vec<(PackId, u32)>,
        accepted_quota_bytes: u64,
    ) -> Reply {
        if let Some(account) = self.by_user.get(&user) {
            packs.retain(|(pack, _)| !account.taken_up.contains(pack));
        }
        let wanted_bytes = packs.iter().map(|it| u64::from(it.1)).sum();
        let spend = Spend { user, wanted_bytes, accepted_quota_bytes, ..Spend::default() };
        let reply = self.spend(&spend);
        if let Reply::Allowance(_) = reply {
            let taken_up = &mut self.by_user.entry(spend.user).or_default().taken_up;
            let room = REMEMBERED_TAKEN_UP.saturating_sub(taken_up.len());
            taken_up.extend(packs.into_iter().take(room).map(|(pack, _)| pack));
        }
        reply
    }

    fn upload(&mut self, user: Arc<str>, pack: PackId, id: u64, size_bytes: u64) -> Reply {
        let mut uploads = self.by_user.get(&user).into_iter().flat_map(|account| &account.uploads);
        let mut ids = uploads.find(|it| it.0 == pack).map_or(Vec::new(), |it| it.1.clone());
        let (run, wanted_bytes) = (self.uploads_run(), cost_of_copy(ids.len(), size_bytes));
        if ids.contains(&id) {
            return Reply::Uploaded(run);
        }
        if wanted_bytes > 0 {
            let none = TrackedAttempts::default();
            let attempts = self.by_user.get(&user).map_or(&none, |account| &account.attempts);
            let wanted_by = Some(attempts.uploads_after(run, wanted_bytes));
            match self.spend(&Spend {
                user: user.clone(),
                wanted_bytes,
                wanted_by,
                ..Spend::default()
            }) {
                Reply::Allowance(_) => {}
                refusal => return refusal,
            }
        }
        ids.push(id);
        ids.truncate(REMEMBERED_COPIES);
        let uploads = &mut self.by_user.entry(user).or_default().uploads;
        uploads.retain(|it| it.0 != pack);
        uploads.push_front((pack, ids));
        uploads.truncate(REMEMBERED_UPLOADS);
        Reply::Uploaded(run)
    }

    /// Changes one account, and the total with it.
    fn update(&mut self, user: &Arc<str>, change: impl FnOnce(&mut StorageAccount)) {
        let account = self.by_user.entry(user.clone()).or_default();
        let others_bytes = self.total_bytes.saturating_sub(account.counted_bytes());
        let others_pooled_bytes = self.pooled_bytes.saturating_sub(account.pooled_bytes());
        change(account);
        self.pooled_bytes = others_pooled_bytes.saturating_add(account.pooled_bytes());
        self.total_bytes = others_bytes.saturating_add(account.counted_bytes());
    }

    fn begin_recount(&mut self, round: u64) {
        if self.round.is_some_and(|(latest, _)| latest >= round) {
            return;
        }
        self.round = Some((round, true));
        self.update_all(|_, account| {
            account.uncounted_bytes = 0;
            account.attempts.begin_recount();
            account.borrowed.begin_recount();
            account.taken_up.clear();
            // The recount drops the charge for a pack that was never stored, so that charge
            // cannot cover further copies.
            account.uploads.clear();
        });
    }

    fn end_recount(&mut self, round: u64, figures: Vec<(Arc<str>, Recounted)>, looks_back: bool) {
        if self.round != Some((round, true)) {
            return;
        }
        self.round = Some((round, false));
        let (figures, none) = (BTreeMap::from_iter(figures), Recounted::default());
        figures.keys().for_each(|user| self.update(user, |_| {}));
        self.update_all(|user, account| {
            account.end_recount(figures.get(user).unwrap_or(&none), looks_back)
        });
        let totals = self.by_user.values().map(StorageAccount::counted_bytes);
        self.total_bytes = totals.fold(0, u64::saturating_add);
        let pooled = self.by_user.values().map(StorageAccount::pooled_bytes);
        self.pooled_bytes = pooled.fold(0, u64::saturating_add);
        self.recounts += 1;
    }

    /// Changes every account, and drops those that are left with no usage and no quota of their
    /// own.
    fn update_all(&mut self, change: impl Fn(&str, &mut StorageAccount)) {
        let update = |(user, mut account): (Arc<str>, StorageAccount)| {
            change(&user, &mut account);
            let is_needed = account.usage.total_bytes() > 0
                || account.borrowed.size_bytes() > 0
                || account.quota_bytes.is_some();
            is_needed.then_some((user, account))
        };
        self.by_user = std::mem::take(&mut self.by_user).into_iter().filter_map(update).collect();
    }
}
