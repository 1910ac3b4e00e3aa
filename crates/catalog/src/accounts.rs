//! Tracks how much each user stores, and may store. Only shard 0's accounts are used.
//!
//! Once a period the collector does a *recount*, which charges each pack to its users afresh.
//! Between recounts, nodes report what users write. All figures count one copy of the data.

use std::{collections::VecDeque, sync::Arc};

use imbl::OrdMap;
use kiln_types::{FIRST_OPERATOR, PackId};
use serde::{Deserialize, Serialize};

use crate::Reply;

/// The quota value that means no limit.
pub const UNLIMITED_BYTES: u64 = u64::MAX;

/// How many copies of everything the disks must have room for.
pub(crate) const COPIES: u64 = 3;
/// All nodes together may write this fraction of a user's remaining room before they report it.
const UNREPORTED_DIVISOR: u64 = 4;
/// The copies of an uploaded pack arrive within a few packs of each other.
const REMEMBERED_UPLOADS: usize = 64;
/// A user has one `Spend` in flight on each node, and few are committed without an answer.
const REMEMBERED_SPENDS: usize = 256;
/// The most users in [`Allowances`], so that it is no larger than the catalog's other answers.
const MAX_ALLOWANCES: usize = 4096;

/// A change to the accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum AccountCommand {
    /// Reports what a node's tasks have written for `user`, and asks to write more. Replies with
    /// [`Reply::Allowance`] or [`Reply::OverQuota`]. A repeat, which has the same random `id`, is
    /// not charged again.
    Spend { user: Arc<str>, id: u64, written_bytes: u64, wanted_bytes: u64 },
    /// Asks to keep a pack that `user` is uploading. Each holder asks. The first three copies are
    /// charged once, and each further one a third as much. Replies likewise.
    Upload { user: Arc<str>, pack: PackId, size_bytes: u64 },
    /// Starts a recount, which will include everything that has been reported so far.
    BeginRecount,
    /// Replaces the previous recount, and all that was reported before this one began, with these
    /// figures.
    EndRecount(Vec<(Arc<str>, StorageUsage)>),
    /// Sets a user's quota or, with `None`, goes back to the default. It is outdated if any quota
    /// has been set since `seen_version`.
    SetQuota { user: Arc<str>, quota_bytes: Option<u64>, seen_version: u64 },
}

/// What one user is charged for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageUsage {
    /// What they have put or pinned.
    pub pinned_bytes: u64,
    /// The results and published objects of their finished jobs.
    pub finished_bytes: u64,
    /// The arguments and results of their live jobs' tasks.
    pub running_bytes: u64,
    /// What they wrote recently, and what waits to be collected.
    pub recent_bytes: u64,
}

impl StorageUsage {
    /// All of it.
    pub fn total_bytes(&self) -> u64 {
        let parts = [self.pinned_bytes, self.finished_bytes, self.running_bytes, self.recent_bytes];
        parts.into_iter().fold(0, u64::saturating_add)
    }
}

/// One user's account, as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// Whose it is.
    pub user: Arc<str>,
    /// What they store.
    pub usage: StorageUsage,
    /// What they may store now.
    pub quota_bytes: u64,
    /// Whether the quota is the default, and not one that an operator has set.
    pub is_default: bool,
}

/// What one node may write for each user if it cannot ask first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// How many bytes may go unreported, for each user who has an account.
    pub by_user: Vec<(Arc<str>, u64)>,
    /// How many recounts have ended.
    pub recounts: u64,
}

/// Why a write or a pin was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "{user} stores {used_bytes} bytes, and more would pass their storage quota of {quota_bytes}; \
     see `kiln usage`, then free some with `kiln delete` or `kiln unpin`, or ask an operator for more"
)]
#[allow(missing_docs, reason = "the message documents them")]
pub struct OverQuota {
    pub user: Arc<str>,
    pub used_bytes: u64,
    pub quota_bytes: u64,
}

impl Statement {
    /// How much room would be left after storing `more_bytes`.
    pub fn room_after(&self, more_bytes: u64) -> Result<u64, OverQuota> {
        let (used_bytes, quota_bytes) = (self.usage.total_bytes(), self.quota_bytes);
        let room_bytes = quota_bytes.checked_sub(used_bytes.saturating_add(more_bytes));
        room_bytes.ok_or_else(|| OverQuota { user: self.user.clone(), used_bytes, quota_bytes })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StorageAccounts {
    by_user: OrdMap<Arc<str>, StorageAccount>,
    /// The sum of every account's [`StorageAccount::counted_bytes`].
    total_bytes: u64,
    /// All nodes' disk budgets together.
    disk_bytes: u64,
    node_count: u64,
    /// How many recounts have ended.
    recounts: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StorageAccount {
    quota_bytes: Option<u64>,
    /// The last recount, with all that has been reported since.
    usage: StorageUsage,
    /// The part of `usage` that was reported after the current recount began, and that it may
    /// therefore miss.
    uncounted_bytes: u64,
    /// The latest packs that they have uploaded, each with how many copies.
    uploads: VecDeque<(PackId, u64)>,
    /// The ids of their latest spends, each with whether it was allowed.
    spends: VecDeque<(u64, bool)>,
    /// Their quota as it was when they were last allowed to write.
    last_quota_bytes: Option<u64>,
}

impl StorageAccount {
    /// How much this account reduces other users' default quotas. A user can be charged past their
    /// quota, because for one period what they wrote during a recount may count twice. That excess
    /// must not affect other users.
    fn counted_bytes(&self) -> u64 {
        self.usage.total_bytes().min(self.last_quota_bytes.unwrap_or(u64::MAX))
    }
}

impl StorageAccounts {
    pub(crate) fn apply(&mut self, command: AccountCommand) -> Reply {
        match command {
            AccountCommand::Spend { user, id, written_bytes, wanted_bytes } => {
                return self.spend_once(user, id, written_bytes, wanted_bytes);
            }
            AccountCommand::Upload { user, pack, size_bytes } => {
                return self.upload(user, pack, size_bytes);
            }
            AccountCommand::BeginRecount => self.update_all(|_, account| {
                account.uncounted_bytes = 0;
                // The recount drops the charge for a pack that was never stored, so that charge
                // cannot cover further copies.
                account.uploads.clear();
            }),
            AccountCommand::EndRecount(figures) => self.end_recount(figures),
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

    /// One user's, or those of all who store something or have been given a quota.
    pub(crate) fn statements(&self, user: Option<Arc<str>>) -> Vec<Statement> {
        match user {
            Some(user) => vec![self.statement(&user)],
            None => self.by_user.keys().map(|user| self.statement(user)).collect(),
        }
    }

    pub(crate) fn allowances(&self) -> Allowances {
        let allowance = |user: &Arc<str>| {
            (user.clone(), self.allowance_bytes(self.statement(user).room_after(0).unwrap_or(0)))
        };
        let by_user = self.by_user.keys().take(MAX_ALLOWANCES).map(allowance).collect();
        Allowances { by_user, recounts: self.recounts }
    }

    /// One node's share of what a user who has this much room may write unreported.
    fn allowance_bytes(&self, room_bytes: u64) -> u64 {
        room_bytes / UNREPORTED_DIVISOR / self.node_count.max(1)
    }

    fn statement(&self, user: &Arc<str>) -> Statement {
        let account = self.by_user.get(user);
        let usage = account.map_or_else(StorageUsage::default, |account| account.usage);
        let chosen = account.and_then(|account| account.quota_bytes);
        let quota_bytes = chosen.unwrap_or_else(|| self.default_quota_bytes(user));
        Statement { user: user.clone(), usage, quota_bytes, is_default: chosen.is_none() }
    }

    /// Half of the space that the other users leave. So however many users fill their quotas, the
    /// free space is at least what any one of them stores.
    fn default_quota_bytes(&self, user: &str) -> u64 {
        if user == FIRST_OPERATOR || self.disk_bytes == 0 {
            return UNLIMITED_BYTES;
        }
        let capacity_bytes = self.disk_bytes / self.node_count.clamp(1, COPIES);
        let own_bytes = self.by_user.get(user).map_or(0, StorageAccount::counted_bytes);
        capacity_bytes.saturating_sub(self.total_bytes.saturating_sub(own_bytes)) / 2
    }

    fn spend_once(
        &mut self,
        user: Arc<str>,
        id: u64,
        written_bytes: u64,
        wanted_bytes: u64,
    ) -> Reply {
        let mut spends = self.by_user.get(&user).into_iter().flat_map(|account| &account.spends);
        match spends.find(|it| it.0 == id) {
            Some((_, true)) => {
                let room_bytes = self.statement(&user).room_after(0).unwrap_or(0);
                return Reply::Allowance(self.allowance_bytes(room_bytes));
            }
            Some((_, false)) => {}
            None => self.charge(&user, written_bytes),
        }
        let reply = self.spend(&user, wanted_bytes);
        let spends = &mut self.by_user.entry(user).or_default().spends;
        spends.push_front((id, matches!(reply, Reply::Allowance(_))));
        spends.truncate(REMEMBERED_SPENDS);
        reply
    }

    fn spend(&mut self, user: &Arc<str>, wanted_bytes: u64) -> Reply {
        let statement = self.statement(user);
        match statement.room_after(wanted_bytes) {
            Ok(room_bytes) => {
                self.update(user, |account| account.last_quota_bytes = Some(statement.quota_bytes));
                self.charge(user, wanted_bytes);
                Reply::Allowance(self.allowance_bytes(room_bytes))
            }
            Err(refusal) => Reply::OverQuota(refusal),
        }
    }

    fn upload(&mut self, user: Arc<str>, pack: PackId, size_bytes: u64) -> Reply {
        let mut uploads = self.by_user.get(&user).into_iter().flat_map(|account| &account.uploads);
        let copies = uploads.find(|it| it.0 == pack).map_or(0, |it| it.1);
        let reply = match copies {
            0 => self.spend(&user, size_bytes),
            1..COPIES => Reply::Allowance(0),
            _ => self.spend(&user, size_bytes.div_ceil(COPIES)),
        };
        if let Reply::Allowance(_) = reply {
            let uploads = &mut self.by_user.entry(user).or_default().uploads;
            uploads.retain(|it| it.0 != pack);
            uploads.push_front((pack, copies + 1));
            uploads.truncate(REMEMBERED_UPLOADS);
        }
        reply
    }

    fn charge(&mut self, user: &Arc<str>, size_bytes: u64) {
        self.update(user, |StorageAccount { usage, uncounted_bytes, .. }| {
            usage.recent_bytes = usage.recent_bytes.saturating_add(size_bytes);
            *uncounted_bytes = uncounted_bytes.saturating_add(size_bytes);
        });
    }

    /// Changes one account, and the total with it.
    fn update(&mut self, user: &Arc<str>, change: impl FnOnce(&mut StorageAccount)) {
        let account = self.by_user.entry(user.clone()).or_default();
        let others_bytes = self.total_bytes.saturating_sub(account.counted_bytes());
        change(account);
        self.total_bytes = others_bytes.saturating_add(account.counted_bytes());
    }

    fn end_recount(&mut self, figures: Vec<(Arc<str>, StorageUsage)>) {
        let figures = std::collections::BTreeMap::from_iter(figures);
        figures.keys().for_each(|user| self.charge(user, 0));
        self.update_all(|user, account| {
            account.usage = figures.get(user).copied().unwrap_or_default();
            let recent_bytes = &mut account.usage.recent_bytes;
            *recent_bytes = recent_bytes.saturating_add(account.uncounted_bytes);
        });
        let totals = self.by_user.values().map(StorageAccount::counted_bytes);
        self.total_bytes = totals.fold(0, u64::saturating_add);
        self.recounts += 1;
    }

    /// Changes every account, and drops those that are left with no usage and no quota of their
    /// own.
    fn update_all(&mut self, change: impl Fn(&str, &mut StorageAccount)) {
        let update = |(user, mut account): (Arc<str>, StorageAccount)| {
            change(&user, &mut account);
            let is_needed = account.usage.total_bytes() > 0 || account.quota_bytes.is_some();
            is_needed.then_some((user, account))
        };
        self.by_user = std::mem::take(&mut self.by_user).into_iter().filter_map(update).collect();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    /// Room for 1,000 bytes, in three copies.
    fn accounts() -> StorageAccounts {
        let mut accounts = StorageAccounts::default();
        accounts.set_disks([1000; 3].into_iter());
        accounts
    }

    fn may_write(accounts: &mut StorageAccounts, user: &str, wanted_bytes: u64) -> bool {
        static ID: AtomicU64 = AtomicU64::new(0);
        let id = ID.fetch_add(1, Relaxed);
        let spend = AccountCommand::Spend { user: user.into(), id, written_bytes: 0, wanted_bytes };
        matches!(accounts.apply(spend), Reply::Allowance(_))
    }

    #[test]
    fn greedy_users_leave_room_for_another() {
        let mut accounts = accounts();
        for user in ["a", "b", "c", "a", "b", "c"] {
            while may_write(&mut accounts, user, 10) {}
        }
        assert_eq!(accounts.total_bytes, 870);
        assert!(may_write(&mut accounts, "alice", 60));
    }

    #[test]
    fn a_recount_replaces_only_what_was_reported_before_it_began() {
        let mut accounts = accounts();
        assert!(may_write(&mut accounts, "ada", 300));
        accounts.apply(AccountCommand::BeginRecount);
        assert!(may_write(&mut accounts, "ada", 20));
        let counted = StorageUsage { pinned_bytes: 100, ..StorageUsage::default() };
        accounts.apply(AccountCommand::EndRecount(vec![("ada".into(), counted)]));
        assert_eq!(
            accounts.statement(&"ada".into()).usage,
            StorageUsage { recent_bytes: 20, ..counted }
        );
    }

    #[test]
    fn a_user_who_is_charged_past_their_quota_takes_no_more_of_the_others_room() {
        let mut accounts = accounts();
        // The recount sees what they wrote after it began, which is therefore charged twice.
        accounts.apply(AccountCommand::BeginRecount);
        assert!(may_write(&mut accounts, "mallory", 500));
        let counted = StorageUsage { running_bytes: 500, ..StorageUsage::default() };
        accounts.apply(AccountCommand::EndRecount(vec![("mallory".into(), counted)]));
        assert!(!may_write(&mut accounts, "mallory", 1));
        assert!(may_write(&mut accounts, "alice", 250));
    }

    #[test]
    fn the_copies_of_an_upload_are_charged_once() {
        let mut accounts = accounts();
        let upload =
            AccountCommand::Upload { user: "ada".into(), pack: PackId([1; 16]), size_bytes: 400 };
        (0..3).for_each(|_| assert!(matches!(accounts.apply(upload.clone()), Reply::Allowance(_))));
        assert_eq!(accounts.total_bytes, 400);
    }

    #[test]
    fn a_charge_that_a_recount_has_dropped_pays_for_no_later_copy() {
        let mut accounts = accounts();
        let upload =
            AccountCommand::Upload { user: "ada".into(), pack: PackId([1; 16]), size_bytes: 400 };
        accounts.apply(upload.clone());
        accounts.apply(AccountCommand::BeginRecount);
        let counted = StorageUsage { pinned_bytes: 1, ..StorageUsage::default() };
        accounts.apply(AccountCommand::EndRecount(vec![("ada".into(), counted)]));
        accounts.apply(upload);
        assert_eq!(accounts.total_bytes, 401);
    }

    #[test]
    fn an_upload_to_every_node_meets_the_quota() {
        let mut accounts = accounts();
        let upload =
            AccountCommand::Upload { user: "ada".into(), pack: PackId([1; 16]), size_bytes: 300 };
        let replies = (0..100).map(|_| accounts.apply(upload.clone()));
        assert_eq!(replies.filter(|it| matches!(it, Reply::Allowance(_))).count(), 5);
    }
}
