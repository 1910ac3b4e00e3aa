//! Says how much each user keeps, and whether they may keep more. Only shard 0's accounts are used.
//!
//! The collector's *recount* finds what each user's pins and jobs keep. **Only that can get a
//! request refused.** All else can only make it wait: what has been admitted since the recount, and
//! the *loose* packs that nothing keeps. So those figures may count the same bytes any number of
//! times, and a lost attempt or a repeated request needs no correction.
//!
//! All figures count one copy of the data.

mod table;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kiln_types::{FIRST_OPERATOR, PackId};
use serde::{Deserialize, Serialize};

use self::table::AccountTable;
use crate::Reply;

/// The quota value that means no limit.
pub const UNLIMITED_BYTES: u64 = u64::MAX;

/// How many copies pins and finished jobs have.
pub(crate) const COPIES: u64 = 3;
/// How many copies the rest of what tasks write has.
const INNER_COPIES: u64 = 2;
/// All nodes together may admit this fraction of a user's remaining room without asking.
const UNASKED_DIVISOR: u64 = 4;
/// A job keeps the default quota that it was accepted under until only this fraction of the disks is left.
const RESERVE_DIVISOR: u64 = 8;
/// With their loose packs, a user may pass their quota by this fraction of what the others leave.
const MARGIN_DIVISOR: u64 = 8;
/// Restarted parents' leftovers are excused up to this many quotas, since a guest can have itself restarted.
const EXCUSED_QUOTAS: u64 = 4;
/// A request's repeats, and the copies of an uploaded pack, arrive close together.
const REMEMBERED_REQUESTS: usize = 256;
/// The most users in [`Allowances`], so that it is no larger than the catalog's other answers.
const MAX_ALLOWANCES: usize = 4096;

/// A change to the accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum AccountCommand {
    /// Replies with [`Reply::Admitted`], [`Reply::OverQuota`] or [`Reply::OverQuotaForNow`].
    Admit(Admission),
    /// Says how much of other users' data all of `user`'s pins need.
    Borrow { user: Arc<str>, size_bytes: u64 },
    /// Starts a recount, which will stand for all that has been admitted so far. Replies with
    /// [`Reply::Round`]. One recount in each of the collector's periods `is_periodic`.
    BeginRecount { is_periodic: bool },
    /// Replaces the previous recount with these figures, unless a later `round` has begun.
    EndRecount { round: u64, figures: Vec<(Arc<str>, Recounted)> },
    /// Sets a user's quota or, with `None`, goes back to the default. It is outdated if any quota
    /// has been set since `seen_version`.
    SetQuota { user: Arc<str>, quota_bytes: Option<u64>, seen_version: u64 },
    /// Sets a user's quota as a backup has it, unless it has ever been set or lifted here.
    RestoreQuota { user: Arc<str>, quota_bytes: u64 },
}

/// Asks whether a user has room for some bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// From [`Self::id`]. A repeat of a request that was admitted has the same, and need not wait for itself.
    pub id: u64,
    /// Whose they are.
    pub user: Arc<str>,
    /// What is to be done with them.
    pub purpose: Purpose,
    /// How many there are.
    pub size_bytes: u64,
    /// The user's default quota when the job was accepted, or zero.
    pub accepted_quota_bytes: u64,
    /// Until this many recounts have ended, what live jobs keep only makes it wait. Since the last
    /// recount a job may have ended, or a restart may have turned its objects into leftovers.
    #[serde(default)]
    pub awaited_recounts: u64,
}

impl Admission {
    const REQUEST_BITS: u32 = 32;

    /// Makes an id from two random numbers: one for all of a writer's requests, and one for this.
    pub fn id(writer: u64, request: u64) -> u64 {
        writer << Self::REQUEST_BITS | request >> (u64::BITS - Self::REQUEST_BITS)
    }

    pub(crate) fn writer(&self) -> u64 {
        self.id >> Self::REQUEST_BITS
    }
}

/// What an [`Admission`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A job is about to keep packs that have been written.
    Keep,
    /// One holder is about to store its copy of this uploaded pack. The first three copies count
    /// once, and each further one a third as much.
    Upload(PackId),
    /// A task is about to write a pack, which is loose until a job keeps it.
    Write {
        /// All that its writer will then have loose.
        loose_bytes: u64,
        /// Whether that need only fit in the quota and the margin together.
        may_use_margin: bool,
    },
}

/// What a recount has found of one user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recounted {
    /// What they are charged for.
    pub usage: StorageUsage,
    /// What their tasks have written and nothing keeps: it is still being written, or is garbage.
    pub loose_bytes: u64,
    /// The part of `usage.running_bytes` that only tasks which a restarted parent has not spawned again keep,
    /// or that another user wrote and has let go.
    #[serde(default)]
    pub leftover_bytes: u64,
    /// Their pins need no more than this of other users' data.
    pub most_borrowed_bytes: u64,
    /// The part of that which is in `usage`, since its writers have let it go.
    pub taken_over_bytes: u64,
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
    /// What they have just stored or used, and uploads that wait to be collected.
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
    /// The part of `usage.recent_bytes` that no recount has confirmed.
    pub unsettled_bytes: u64,
    /// The room that is set aside for what they have pinned and others still pay for.
    pub reserved_bytes: u64,
    /// What they may store now.
    pub quota_bytes: u64,
    /// Whether the quota is the default, and not one that an operator has set.
    pub is_default: bool,
}

/// What one node may admit for each user without asking.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// The bytes, for users who have an account. If they are too many, it has those with the least.
    pub by_user: Vec<(Arc<str>, u64)>,
    /// The bytes for any other user.
    pub others_bytes: u64,
    /// The default quota of a user who stores nothing, or zero if no node has joined.
    pub default_quota_bytes: u64,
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
        let (used_bytes, quota_bytes) = (self.used_bytes(), self.quota_bytes);
        let room_bytes = quota_bytes.checked_sub(used_bytes.saturating_add(more_bytes));
        room_bytes.ok_or_else(|| OverQuota { user: self.user.clone(), used_bytes, quota_bytes })
    }

    /// The same with only what the last recount found, which alone is a reason to refuse.
    pub fn settled(&self) -> Self {
        let recent_bytes = self.usage.recent_bytes.saturating_sub(self.unsettled_bytes);
        let usage = StorageUsage { recent_bytes, ..self.usage };
        Self { usage, unsettled_bytes: 0, ..self.clone() }
    }

    fn used_bytes(&self) -> u64 {
        self.usage.total_bytes().saturating_add(self.reserved_bytes)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StorageAccounts {
    by_user: AccountTable,
    /// All nodes' disk budgets together.
    disk_bytes: u64,
    node_count: u64,
    /// How many recounts have ended.
    recounts: u64,
    /// How many have begun.
    #[serde(default)]
    rounds: u64,
    /// Whether a request has had to wait since the last began.
    #[serde(default)]
    is_recount_wanted: bool,
    /// The users whose quotas an operator has put back to the default, which no restore may undo.
    #[serde(default)]
    lifted: BTreeSet<Arc<str>>,
    /// Those whom the registry has enrolled as operators. They have no default quota.
    #[serde(default)]
    operators: BTreeSet<Arc<str>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StorageAccount {
    quota_bytes: Option<u64>,
    /// What the last recount found.
    usage: StorageUsage,
    #[serde(default)]
    loose_bytes: u64,
    #[serde(default)]
    leftover_bytes: u64,
    /// What has been admitted since the latest recount began.
    #[serde(default)]
    admitted: Admitted,
    /// What was admitted before that, if that recount has not ended.
    #[serde(default)]
    being_counted: Admitted,
    borrowed: Borrowed,
    #[serde(default)]
    ceilings: Ceilings,
}

/// An account's totals as they stood at its latest admission. A recount finds some of what was admitted
/// while it ran, which is then counted twice. The account has not grown by that, so it takes no more
/// than these from other users' room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Ceilings {
    kept_bytes: u64,
    written_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Admitted {
    kept_bytes: u64,
    written_bytes: u64,
    /// The latest requests' ids, each with its pack if it was an upload.
    requests: VecDeque<(u64, Option<PackId>)>,
}

impl Admitted {
    fn add(&mut self, more: Self) {
        self.kept_bytes = self.kept_bytes.saturating_add(more.kept_bytes);
        self.written_bytes = self.written_bytes.saturating_add(more.written_bytes);
        self.requests.extend(more.requests);
        self.requests.drain(..self.requests.len().saturating_sub(REMEMBERED_REQUESTS));
    }
}

/// How much of other users' data one user's pins need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Borrowed {
    /// The most that a pin's check has found in this period, and in the one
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

    fn begin_period(&mut self) {
        let [latest_bytes, earlier_bytes] = self.recent_bytes;
        self.older_bytes = self.older_bytes.max(earlier_bytes);
        self.recent_bytes = [0, latest_bytes];
    }
}

/// How much of what accounts have on the disks is counted.
#[derive(Clone, Copy)]
enum Extent {
    /// What the last recount found to be kept.
    Settled,
    /// That, and what has been admitted to be kept since.
    Admitted,
    /// That, and all that is loose.
    Written,
}

impl Extent {
    const ALL: [Self; 3] = [Self::Settled, Self::Admitted, Self::Written];
}

/// What accounts have on the disks, by how many copies it has.
#[derive(Clone, Copy, Default)]
struct Stored {
    lasting_bytes: u64,
    inner_bytes: u64,
    /// This gets no third copy, unless a later admission lets a job keep it.
    loose_bytes: u64,
}

impl Stored {
    fn combined(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            lasting_bytes: combine(self.lasting_bytes, other.lasting_bytes),
            inner_bytes: combine(self.inner_bytes, other.inner_bytes),
            loose_bytes: combine(self.loose_bytes, other.loose_bytes),
        }
    }
}

impl StorageAccount {
    fn unsettled_bytes(&self) -> u64 {
        self.admitted.kept_bytes.saturating_add(self.being_counted.kept_bytes)
    }

    /// What may be on the disks besides `usage`.
    fn unkept_bytes(&self) -> u64 {
        let parts = [self.admitted.written_bytes, self.being_counted.written_bytes];
        parts.into_iter().fold(self.loose_bytes, u64::saturating_add)
    }

    fn admit(&mut self, cost: Admitted) {
        let (is_kept, is_written) = (cost.kept_bytes > 0, cost.written_bytes > 0);
        self.admitted.add(cost);
        let settled_bytes = self.usage.total_bytes();
        if is_kept {
            self.ceilings.kept_bytes = settled_bytes.saturating_add(self.unsettled_bytes());
        }
        if is_written {
            self.ceilings.written_bytes = settled_bytes.saturating_add(self.unkept_bytes());
        }
    }

    /// What it takes from other users' room.
    fn stored(&self, extent: Extent) -> Stored {
        let running_bytes = self.usage.running_bytes;
        let up_to = |ceiling_bytes: u64| ceiling_bytes.saturating_sub(self.usage.total_bytes());
        let (unsettled_bytes, loose_bytes) = match extent {
            Extent::Settled => (0, 0),
            Extent::Admitted => (self.unsettled_bytes().min(up_to(self.ceilings.kept_bytes)), 0),
            // What has been admitted is among what has been written.
            Extent::Written => (
                0,
                self.unkept_bytes().min(up_to(self.ceilings.written_bytes)).max(self.loose_bytes),
            ),
        };
        let lasting_bytes = self.usage.total_bytes().saturating_sub(running_bytes);
        Stored {
            lasting_bytes: lasting_bytes.saturating_add(unsettled_bytes),
            inner_bytes: running_bytes,
            loose_bytes,
        }
    }

    /// What its live jobs are charged. They would have no leftovers if nothing had restarted, so those
    /// may take half of the room beyond the quota.
    fn charged_running_bytes(&self, quota_bytes: u64, left_bytes: u64) -> u64 {
        let most_bytes = (left_bytes.saturating_sub(quota_bytes) / 2)
            .min(quota_bytes.saturating_mul(EXCUSED_QUOTAS));
        self.usage.running_bytes.saturating_sub(self.leftover_bytes.min(most_bytes))
    }

    /// What a request would add.
    fn cost_of(&self, &Admission { id, purpose, size_bytes, .. }: &Admission) -> Admitted {
        let earlier = self.admitted.requests.iter().chain(&self.being_counted.requests);
        if earlier.clone().any(|it| it.0 == id) {
            return Admitted::default();
        }
        let (kept_bytes, written_bytes, pack) = match purpose {
            Purpose::Keep => (size_bytes, 0, None),
            Purpose::Write { .. } => (0, size_bytes, None),
            Purpose::Upload(pack) => {
                let size_bytes = match earlier.filter(|it| it.1 == Some(pack)).count() as u64 {
                    0 => size_bytes,
                    1..COPIES => 0,
                    _ => size_bytes.div_ceil(COPIES),
                };
                (size_bytes, size_bytes, Some(pack))
            }
        };
        Admitted { kept_bytes, written_bytes, requests: [(id, pack)].into() }
    }

    fn end_recount(&mut self, found: &Recounted) {
        (self.usage, self.loose_bytes) = (found.usage, found.loose_bytes);
        self.leftover_bytes = found.leftover_bytes.min(found.usage.running_bytes);
        self.being_counted = Admitted::default();
        self.borrowed.taken_over_bytes = found.taken_over_bytes;
        self.borrowed.older_bytes = self.borrowed.older_bytes.min(found.most_borrowed_bytes);
    }

    fn is_empty(&self) -> bool {
        let figures = [self.usage.total_bytes(), self.unkept_bytes(), self.unsettled_bytes()];
        figures == [0; 3] && self.borrowed.size_bytes() == 0 && self.quota_bytes.is_none()
    }
}

/// All accounts, with what they take of the disks at each [`Extent`].
struct Totals<'a> {
    accounts: &'a StorageAccounts,
    stored: [Stored; 3],
}

/// One user's statement, under the quota that follows from one [`Extent`] of the others' data.
struct Limit {
    statement: Statement,
    margin_bytes: u64,
}

impl Limit {
    fn check(&self, request: &Admission, cost: &Admitted) -> Result<u64, OverQuota> {
        match request.purpose {
            Purpose::Write { loose_bytes, may_use_margin: true } => {
                self.room_after_loose(loose_bytes)
            }
            Purpose::Write { loose_bytes, .. } => self.statement.settled().room_after(loose_bytes),
            _ => self.statement.settled().room_after(cost.kept_bytes),
        }
    }

    /// The room for writes, which may use the margin, of a user who has this much loose.
    fn room_after_loose(&self, loose_bytes: u64) -> Result<u64, OverQuota> {
        let settled = self.statement.settled();
        let quota_bytes = settled.quota_bytes.saturating_add(self.margin_bytes);
        let room_bytes = Statement { quota_bytes, ..settled }.room_after(loose_bytes);
        room_bytes.map_err(|over| OverQuota { quota_bytes: self.statement.quota_bytes, ..over })
    }
}

impl Totals<'_> {
    fn limit(&self, user: &Arc<str>, extent: Extent, accepted_quota_bytes: u64) -> Limit {
        let none = StorageAccount::default();
        let account = self.accounts.by_user.get(user).unwrap_or(&none);
        let others =
            self.stored[extent as usize].combined(account.stored(extent), u64::saturating_sub);
        let left_bytes = self.accounts.left_bytes(others);
        let default_bytes =
            || self.accounts.default_quota_bytes(user, left_bytes, accepted_quota_bytes);
        let (is_default, unsettled_bytes) =
            (account.quota_bytes.is_none(), account.unsettled_bytes());
        let recent_bytes = account.usage.recent_bytes.saturating_add(unsettled_bytes);
        let borrowed_bytes =
            account.borrowed.size_bytes().saturating_sub(account.borrowed.taken_over_bytes);
        let quota_bytes = account.quota_bytes.unwrap_or_else(default_bytes);
        let running_bytes = account.charged_running_bytes(quota_bytes, left_bytes);
        let statement = Statement {
            user: user.clone(),
            usage: StorageUsage { recent_bytes, running_bytes, ..account.usage },
            unsettled_bytes,
            // A default quota grows by half of whatever others release.
            reserved_bytes: borrowed_bytes >> u8::from(is_default),
            quota_bytes,
            is_default,
        };
        Limit { statement, margin_bytes: left_bytes / MARGIN_DIVISOR }
    }

    /// Fails if the request would not fit beside what the last recount found its user to keep.
    fn check(&self, request: &Admission, cost: &Admitted) -> Result<u64, OverQuota> {
        self.limit(&request.user, Extent::Settled, request.accepted_quota_bytes)
            .check(request, cost)
    }

    /// Whether the request would pass [`Self::check`] if its user had no live job.
    fn fits_without_live_jobs(&self, request: &Admission, cost: &Admitted) -> bool {
        let mut limit = self.limit(&request.user, Extent::Settled, request.accepted_quota_bytes);
        limit.statement.usage.running_bytes = 0;
        limit.check(request, cost).is_ok()
    }

    /// Fails if the request might not fit, once all that is in doubt has been counted.
    fn check_now(&self, request: &Admission, cost: &Admitted) -> Result<u64, OverQuota> {
        let &Admission { ref user, accepted_quota_bytes, .. } = request;
        match request.purpose {
            Purpose::Write { .. } => {
                self.room_to_write(user, cost, Extent::Written, accepted_quota_bytes)
            }
            Purpose::Keep => self.room_to_keep(user, cost, accepted_quota_bytes),
            // It adds to the disks too. But a client cannot wait long, so not for others' garbage.
            Purpose::Upload(_) => self
                .room_to_write(user, cost, Extent::Admitted, accepted_quota_bytes)
                .and(self.room_to_keep(user, cost, accepted_quota_bytes)),
        }
    }

    fn room_to_keep(
        &self,
        user: &Arc<str>,
        cost: &Admitted,
        accepted_quota_bytes: u64,
    ) -> Result<u64, OverQuota> {
        let limit = self.limit(user, Extent::Admitted, accepted_quota_bytes);
        limit.statement.room_after(cost.kept_bytes)
    }

    fn room_to_write(
        &self,
        user: &Arc<str>,
        cost: &Admitted,
        of_others: Extent,
        accepted_quota_bytes: u64,
    ) -> Result<u64, OverQuota> {
        let unkept_bytes = self.accounts.by_user.get(user).map_or(0, StorageAccount::unkept_bytes);
        let limit = self.limit(user, of_others, accepted_quota_bytes);
        limit.room_after_loose(unkept_bytes.saturating_add(cost.written_bytes))
    }

    /// One node's share of what may be admitted for the user without asking, after `cost`.
    fn allowance_bytes(&self, user: &Arc<str>, cost: &Admitted) -> u64 {
        let rooms =
            [self.room_to_keep(user, cost, 0), self.room_to_write(user, cost, Extent::Written, 0)];
        let [to_keep_bytes, to_write_bytes] = rooms.map(|room| room.unwrap_or(0));
        to_keep_bytes.min(to_write_bytes) / UNASKED_DIVISOR / self.accounts.node_count.max(1)
    }
}

impl StorageAccounts {
    /// `clock_ms` is the catalog's.
    pub(crate) fn apply(&mut self, command: AccountCommand, clock_ms: u64) -> Reply {
        match command {
            AccountCommand::Admit(request) => return self.admit(&request, clock_ms),
            AccountCommand::Borrow { user, size_bytes } => {
                self.by_user.update(user, |it| it.borrowed.note(size_bytes));
            }
            AccountCommand::BeginRecount { is_periodic } => return self.begin_recount(is_periodic),
            AccountCommand::EndRecount { round, figures } => self.end_recount(round, figures),
            AccountCommand::SetQuota { user, quota_bytes, .. } => {
                self.lifted.extend(quota_bytes.is_none().then(|| user.clone()));
                self.by_user.update(user, |it| it.quota_bytes = quota_bytes);
            }
            AccountCommand::RestoreQuota { user, .. } if self.was_quota_set(&user) => {}
            AccountCommand::RestoreQuota { user, quota_bytes } => {
                self.by_user.update(user, |it| it.quota_bytes = Some(quota_bytes));
            }
        }
        Reply::Done
    }

    pub(crate) fn set_operator(&mut self, user: &str, is_operator: bool) {
        _ = if is_operator {
            self.operators.insert(user.into())
        } else {
            self.operators.remove(user)
        };
    }

    pub(crate) fn was_quota_set(&self, user: &str) -> bool {
        self.lifted.contains(user)
            || self.by_user.get(user).is_some_and(|it| it.quota_bytes.is_some())
    }

    pub(crate) fn set_disks(&mut self, budgets_bytes: impl Iterator<Item = u64>) {
        let add = |(count, sum): (u64, u64), bytes| (count + 1, sum.saturating_add(bytes));
        (self.node_count, self.disk_bytes) = budgets_bytes.fold((0, 0), add);
    }

    /// One user's, or those of all who store something or have been given a quota.
    pub(crate) fn statements(&self, user: Option<Arc<str>>) -> Vec<Statement> {
        let totals = self.totals();
        let statement = |user: &Arc<str>| totals.limit(user, Extent::Settled, 0).statement;
        match user {
            Some(user) => vec![statement(&user)],
            None => self.by_user.users().map(statement).collect(),
        }
    }

    pub(crate) fn allowances(&self) -> Allowances {
        let (totals, nothing) = (self.totals(), Admitted::default());
        let allowance = |user: &Arc<str>| (user.clone(), totals.allowance_bytes(user, &nothing));
        let mut by_user = Vec::from_iter(self.by_user.users().map(allowance));
        by_user.sort_by_key(|&(_, size_bytes)| size_bytes);
        let unlisted_bytes = by_user.get(MAX_ALLOWANCES).map_or(u64::MAX, |it| it.1);
        by_user.truncate(MAX_ALLOWANCES);
        if self.disk_bytes == 0 {
            return Allowances { by_user, recounts: self.recounts, ..Allowances::default() };
        }
        // No user has an empty name.
        let newcomer = Arc::from("");
        Allowances {
            by_user,
            others_bytes: totals.allowance_bytes(&newcomer, &nothing).min(unlisted_bytes),
            default_quota_bytes: totals.limit(&newcomer, Extent::Settled, 0).statement.quota_bytes,
            recounts: self.recounts,
        }
    }

    pub(crate) fn is_recount_wanted(&self) -> bool {
        self.is_recount_wanted
    }

    fn totals(&self) -> Totals<'_> {
        Totals { accounts: self, stored: Extent::ALL.map(|extent| self.by_user.stored(extent)) }
    }

    /// The room that `others` leave if all that they keep gets three copies. Much never does, so this is at
    /// least half of what is really free.
    fn left_bytes(&self, others: Stored) -> u64 {
        let (copies, inner_bytes) = (self.copies(), others.inner_bytes);
        let taken_by =
            |size_bytes: u64| size_bytes.saturating_mul(INNER_COPIES.min(copies)) / copies;
        let fixed_bytes = others.lasting_bytes.saturating_add(taken_by(others.loose_bytes));
        let beside_fixed_bytes = self.capacity_bytes().saturating_sub(fixed_bytes);
        let free_bytes = beside_fixed_bytes.saturating_sub(taken_by(inner_bytes));
        beside_fixed_bytes.saturating_sub(inner_bytes).max(free_bytes / 2)
    }

    /// Half of the space that the other users leave. So however many users fill their quotas, the
    /// free space is at least what any one of them stores. But a job that has been accepted must
    /// not fail for what others store afterwards, as long as the disks can take both.
    fn default_quota_bytes(&self, user: &str, left_bytes: u64, accepted_quota_bytes: u64) -> u64 {
        if user == FIRST_OPERATOR || self.operators.contains(user) || self.disk_bytes == 0 {
            return UNLIMITED_BYTES;
        }
        let most_bytes = left_bytes.saturating_sub(self.capacity_bytes() / RESERVE_DIVISOR);
        (left_bytes / 2).max(accepted_quota_bytes.min(most_bytes))
    }

    fn capacity_bytes(&self) -> u64 {
        self.disk_bytes / self.copies()
    }

    fn copies(&self) -> u64 {
        self.node_count.clamp(1, COPIES)
    }

    fn admit(&mut self, request: &Admission, clock_ms: u64) -> Reply {
        let (totals, none) = (self.totals(), StorageAccount::default());
        let account = self.by_user.get(&request.user).unwrap_or(&none);
        let cost = account.cost_of(request);
        // A repeat, or an upload's second or third copy, was admitted with the first.
        if cost.kept_bytes > 0 || cost.written_bytes > 0 {
            let verdict = match totals.check(request, &cost) {
                Ok(_) => totals.check_now(request, &cost),
                Err(over)
                    if self.recounts < request.awaited_recounts
                        && totals.fits_without_live_jobs(request, &cost) =>
                {
                    Err(over)
                }
                Err(over) => return Reply::OverQuota(over),
            };
            if let Err(over) = verdict {
                self.is_recount_wanted = true;
                return Reply::OverQuotaForNow { over, clock_ms, recounts: self.recounts };
            }
        }
        let allowance_bytes = totals.allowance_bytes(&request.user, &cost);
        self.by_user.update(request.user.clone(), |it| it.admit(cost));
        Reply::Admitted { allowance_bytes, recounts: self.recounts }
    }

    fn begin_recount(&mut self, is_periodic: bool) -> Reply {
        (self.rounds, self.is_recount_wanted) = (self.rounds + 1, false);
        self.by_user.update_all(|_, account| {
            account.being_counted.add(std::mem::take(&mut account.admitted));
            if is_periodic {
                account.borrowed.begin_period();
            }
        });
        Reply::Round(self.rounds)
    }

    fn end_recount(&mut self, round: u64, figures: Vec<(Arc<str>, Recounted)>) {
        if round != self.rounds {
            return;
        }
        let (figures, none) = (BTreeMap::from_iter(figures), Recounted::default());
        figures.keys().for_each(|user| self.by_user.update(user.clone(), |_| {}));
        self.by_user
            .update_all(|user, account| account.end_recount(figures.get(user).unwrap_or(&none)));
        // No round has this number, so a repeat of this command counts for nothing.
        (self.recounts, self.rounds) = (self.recounts + 1, self.rounds + 1);
    }
}

#[cfg(test)]
mod tests;
