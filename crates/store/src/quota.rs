//! Admits what is written, uploaded or handed to a job through this node, under its user's quota.
//!
//! Shard 0 keeps the accounts and decides. So that small results need no round trip, and an outage
//! holds up only those who write much, each node may admit its *allowance* for a user without asking.
//! That is never reported, since the next recount finds whatever came of it. A user who has no account
//! yet has an allowance too, so a job's first write on a node does not wait for shard 0.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_catalog::{AccountCommand, Admission, Allowances, OverQuota, Purpose, Reply, TaskTag};
use kiln_objects::{Result, StoreError};
use kiln_types::AttemptId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    Store, StoreNode,
    waiting::{Awaited, WriteOwner},
};

/// A request that shard 0 takes longer than this to answer is shown as waiting.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// How often a waiting request is made again, and checks that its attempt is still alive.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// The next recount to end may have begun before a write, but the one after it includes the write.
const RECOUNTS_TO_INCLUDE: u64 = 2;
/// A request waits this many collections for garbage to go, which takes up to four.
const PERIODS_TO_COLLECT: u64 = 6;
/// A user's jobs are accepted under a default quota that was read at most this long ago.
const DEFAULT_QUOTA_LASTS: Duration = Duration::from_secs(1);
/// A node's first reads of the allowances are this many times closer together than its later ones,
/// since the farm may still be starting. Each gap is [`GAP_GROWTH`] times the last.
const FIRST_READS_PER_PERIOD: u32 = 64;
const GAP_GROWTH: u32 = 4;

const ANSWER: &str = "shard 0 to check its user's storage quota";
const ROOM: &str = "its user's storage quota to be recounted, or their garbage to be collected";

/// Whose a scratch's writes are, and how they meet their user's quota.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteTerms {
    /// Marks its packs, so that later attempts can [link to them](super::Scratch::follow).
    pub task: Option<TaskTag>,
    /// The user's default quota when the job was accepted, from [`Store::default_quota_bytes`].
    pub accepted_quota_bytes: u64,
    /// Whether it began beside another live attempt. It then gives way if both do not fit.
    pub is_speculative: bool,
    /// Whether its writes are held only to the margin beyond the quota, and may be kept unasked.
    pub may_use_margin: bool,
}

/// The latest read of each user's default quota, and when it began. Only the certificate authority
/// and operators can create users.
#[derive(Default)]
pub(super) struct DefaultQuotas(Mutex<HashMap<Arc<str>, (Instant, QuotaRead)>>);

type QuotaRead = Shared<BoxFuture<'static, u64>>;

#[derive(Default)]
pub(super) struct NodeAllowances(Mutex<AllowanceTable>);

#[derive(Default)]
struct AllowanceTable {
    /// The users whom shard 0 has listed, or who have written here lately.
    by_user: HashMap<Arc<str>, Allowance>,
    /// See [`Allowances`].
    others_bytes: u64,
    default_quota_bytes: u64,
}

#[derive(Default)]
struct Allowance {
    /// `None` if shard 0 has said nothing of this user in particular.
    size_bytes: Option<u64>,
    /// What has been admitted out of it since `seen_recounts` had ended.
    spent_bytes: u64,
    /// What was admitted before that, and may be in no recount yet.
    earlier_bytes: u64,
    seen_recounts: u64,
}

impl Allowance {
    /// Returns false, and takes nothing, if there is not enough left.
    fn take(&mut self, size_bytes: u64, others_bytes: u64) -> bool {
        let spent_bytes = self.spent_bytes.saturating_add(size_bytes);
        let fits = spent_bytes.saturating_add(self.earlier_bytes)
            <= self.size_bytes.unwrap_or(others_bytes);
        if fits {
            self.spent_bytes = spent_bytes;
        }
        fits
    }

    fn renew(&mut self, size_bytes: Option<u64>, recounts: u64) {
        self.size_bytes = size_bytes;
        if recounts.abs_diff(self.seen_recounts) >= RECOUNTS_TO_INCLUDE {
            self.earlier_bytes = std::mem::take(&mut self.spent_bytes);
            self.seen_recounts = recounts;
        }
    }
}

impl NodeAllowances {
    fn take(&self, request: &Admission) -> bool {
        // An upload needs shard 0's roster anyway, and only shard 0 can match up its copies.
        if matches!(request.purpose, Purpose::Upload(_)) {
            return false;
        }
        let table = &mut *self.0.lock();
        // An operator may have given a new user a small quota since the table was read. The job knows.
        let others_bytes = if request.accepted_quota_bytes > 0 { table.others_bytes } else { 0 };
        let allowance = table.by_user.entry(request.user.clone()).or_default();
        allowance.take(request.size_bytes, others_bytes)
    }

    fn learn(&self, user: &Arc<str>, reply: &Reply) {
        let mut table = self.0.lock();
        let allowance = table.by_user.entry(user.clone()).or_default();
        match *reply {
            Reply::Admitted { allowance_bytes, recounts } => {
                allowance.renew(Some(allowance_bytes), recounts)
            }
            _ => allowance.size_bytes = Some(0),
        }
    }

    fn renew_all(&self, read: Allowances) {
        let Allowances { by_user, others_bytes, default_quota_bytes, recounts } = read;
        let (listed, mut table) = (HashMap::<_, _>::from_iter(by_user), self.0.lock());
        (table.others_bytes, table.default_quota_bytes) = (others_bytes, default_quota_bytes);
        listed.keys().for_each(|user| _ = table.by_user.entry(user.clone()).or_default());
        table.by_user.retain(|user, it| {
            it.renew(listed.get(user).copied(), recounts);
            it.size_bytes.is_some() || [it.spent_bytes, it.earlier_bytes] != [0; 2]
        });
    }

    /// No default quota was less than this at the last read. It is ignored for a user who has another.
    fn least_default_quota_bytes(&self) -> u64 {
        self.0.lock().default_quota_bytes
    }
}

impl Store {
    /// The user's quota if it is the default, and otherwise zero. A job that is accepted now is held
    /// to no less than that, whatever other users go on to store. If shard 0 is late, this is the
    /// last figure that it gave.
    pub async fn default_quota_bytes(&self, user: &Arc<str>) -> u64 {
        let read = {
            let mut reads = self.node.default_quotas.0.lock();
            match reads.get(user).cloned() {
                Some((began, read)) if began.elapsed() < DEFAULT_QUOTA_LASTS => read,
                last => {
                    let last_bytes = last.and_then(|it| it.1.now_or_never());
                    let read = self.node.read_default_quota(user.clone(), last_bytes);
                    reads.insert(user.clone(), (Instant::now(), read.clone()));
                    read
                }
            }
        };
        read.await
    }
}

impl StoreNode {
    /// Fails if a blob of `len_bytes` would not fit in the user's quota. It passes if shard 0 is slow
    /// to say, since the blob is checked anyway.
    pub(super) async fn check_room(&self, user: &str, len_bytes: u64) -> Result<()> {
        // Merkle nodes and manifests take far less than this.
        let size_bytes = len_bytes + len_bytes / 32;
        match timeout(ANSWER_WAIT, self.cluster.catalog.statement(user)).await {
            Ok(Ok(statement)) => {
                statement.room_after(size_bytes).map(drop).map_err(StoreError::OverQuota)
            }
            _ => Ok(()),
        }
    }

    fn read_default_quota(&self, user: Arc<str>, last_bytes: Option<u64>) -> QuotaRead {
        let cluster = self.cluster.clone();
        let read = self.first_shard.ask(self.cluster.runtime(), async move {
            let statement = cluster.catalog.statement(&user).await?;
            Ok(if statement.is_default { statement.quota_bytes } else { 0 })
        });
        let last_bytes = last_bytes.unwrap_or_else(|| self.allowances.least_default_quota_bytes());
        read.map(move |it| it.unwrap_or(last_bytes)).boxed().shared()
    }

    /// Returns once the user has room for `size_bytes`, or fails if they keep too much for that.
    /// Returns whether shard 0 was asked.
    pub(super) async fn admit(
        &self,
        user: &Arc<str>,
        (purpose, size_bytes): (Purpose, u64),
        owner: &Weak<WriteOwner>,
    ) -> Result<bool> {
        self.admit_measured(user, purpose, || std::future::ready(Ok(size_bytes)), owner).await
    }

    /// Like [`Self::admit`], for a size that a recount can lower. It is measured for each try.
    pub(super) async fn admit_measured<F: Future<Output = Result<u64>>>(
        &self,
        user: &Arc<str>,
        purpose: Purpose,
        measure: impl Fn() -> F,
        owner: &Weak<WriteOwner>,
    ) -> Result<bool> {
        let (attempt, terms) = owner.upgrade().map(|it| (it.attempt(), it.terms())).unzip();
        let (attempt, terms) = (attempt.flatten(), terms.unwrap_or_default());
        let (began, accepted_quota_bytes) = (Instant::now(), terms.accepted_quota_bytes);
        let hash = |it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it);
        let writer = attempt.map_or_else(rand::random, hash);
        let (mut first_clock_ms, mut waiting, mut refused) = (None, None, None);
        let mut awaited_recounts = if attempt.is_some() { u64::MAX } else { 0 };
        loop {
            let size_bytes = measure().await?;
            if let Some((_, over)) = refused.take().filter(|it: &(u64, _)| it.0 == size_bytes) {
                return Err(StoreError::OverQuota(over));
            }
            let request = Admission {
                id: Admission::id(writer, rand::random()),
                user: user.clone(),
                purpose,
                size_bytes,
                accepted_quota_bytes,
                awaited_recounts,
            };
            if size_bytes == 0 || self.allowances.take(&request) {
                return Ok(false);
            }
            let reply = self.ask(request, owner).await?;
            self.allowances.learn(user, &reply);
            match reply {
                Reply::Admitted { .. } => return Ok(true),
                Reply::OverQuota(over) => refused = Some((size_bytes, over)),
                Reply::OverQuotaForNow { over, clock_ms, recounts } => {
                    awaited_recounts =
                        awaited_recounts.min(recounts.saturating_add(RECOUNTS_TO_INCLUDE));
                    let waited_ms =
                        clock_ms.saturating_sub(*first_clock_ms.get_or_insert(clock_ms));
                    self.check_patience(
                        over,
                        (began.elapsed(), waited_ms),
                        attempt.map(|_| terms),
                    )?;
                    waiting
                        .get_or_insert_with(|| self.show_wait(attempt, purpose, size_bytes, ROOM));
                    sleep(ASK_EVERY).await;
                }
                _ => return Err(StoreError::unavailable("shard 0 sent a reply of the wrong kind")),
            }
        }
    }

    /// Fails if a request should wait no longer. The collector's clock stands still in an outage, so
    /// an attempt is refused only if its user's live attempts together have written too much.
    fn check_patience(
        &self,
        over: OverQuota,
        (waited, collector_waited_ms): (Duration, u64),
        of_attempt: Option<WriteTerms>,
    ) -> Result<()> {
        let tuning = &self.cluster.tuning;
        let is_late = match of_attempt {
            Some(_) => collector_waited_ms > tuning.hold_ms.saturating_mul(PERIODS_TO_COLLECT),
            None => waited > tuning.patience() / 4,
        };
        if is_late {
            return Err(StoreError::OverQuota(over));
        }
        // A twin may be what its original waits for, and no user's waits may use up a node's memory.
        match of_attempt.is_some_and(|it| it.is_speculative || self.waiting_writes.is_half_full()) {
            true => Err(StoreError::unavailable("the quota has no room for this attempt yet")),
            false => Ok(()),
        }
    }

    /// Waits for shard 0's answer, visibly if it is slow, and only as long as the attempt lives.
    async fn ask(&self, request: Admission, owner: &Weak<WriteOwner>) -> Result<Reply> {
        let Admission { purpose, size_bytes, .. } = request;
        let ended = || StoreError::unavailable("the attempt has ended");
        let attempt = owner.upgrade().ok_or_else(ended)?.attempt();
        let mut reply =
            std::pin::pin!(self.cluster.catalog.account(AccountCommand::Admit(request)));
        if let Ok(reply) = timeout(ANSWER_WAIT, &mut reply).await {
            return reply;
        }
        let _waiting = self.show_wait(attempt, purpose, size_bytes, ANSWER);
        while owner.strong_count() > 0 {
            if let Ok(reply) = timeout(ASK_EVERY, &mut reply).await {
                return reply;
            }
        }
        Err(ended())
    }

    /// Counts a request as waiting until the result is dropped.
    fn show_wait(
        &self,
        attempt: Option<AttemptId>,
        purpose: Purpose,
        size_bytes: u64,
        awaited: &str,
    ) -> impl Sized + use<'_> {
        let memory_bytes = if purpose == Purpose::Keep { 0 } else { size_bytes as usize };
        let problem =
            self.cluster.network.problems().raise(format_args!("a write waits for {awaited}"));
        (self.waiting_writes.enter(attempt, Awaited::Quota, memory_bytes), problem)
    }

    /// Reads every user's allowance once a period.
    pub(super) async fn refresh_allowances(self: Arc<Self>) {
        let period = self.cluster.tuning.hold();
        let mut gap = period / FIRST_READS_PER_PERIOD;
        // Nodes that start together must not all ask at once, now or later.
        let spread = 0.5 + rand::random::<f64>() / 2.0;
        sleep(gap.mul_f64(rand::random())).await;
        loop {
            let asked = Instant::now();
            // A failure is not a problem of its own: it shows once a write has to wait.
            if let Ok(allowances) = self.cluster.catalog.allowances().await {
                self.allowances.renew_all(allowances);
            }
            gap = period.min(gap * GAP_GROWTH);
            sleep_until(asked + if gap < period { gap.mul_f64(spread) } else { period }).await;
        }
    }
}

#[test]
fn a_new_user_spends_the_common_allowance_once_and_only_under_a_default_quota() {
    let allowances = NodeAllowances::default();
    let take = |user: &str, size_bytes, accepted_quota_bytes| {
        let (user, purpose) = (user.into(), Purpose::Keep);
        let request = Admission {
            id: 0,
            user,
            purpose,
            size_bytes,
            accepted_quota_bytes,
            awaited_recounts: 0,
        };
        allowances.take(&request)
    };
    let read = || Allowances { others_bytes: 100, ..Allowances::default() };
    allowances.renew_all(read());
    assert!(!take("bob", 1, 0));
    assert!(take("ada", 60, 400) && !take("ada", 60, 400));
    allowances.renew_all(read());
    assert!(!take("ada", 60, 400));
    allowances.renew_all(Allowances { by_user: vec![("ada".into(), 70)], ..read() });
    assert!(!take("ada", 20, 400) && take("ada", 10, 400));
}
