//! Enforces users' storage quotas on the packs that are written through this node.
//!
//! Shard 0 keeps the accounts, and gives each node an *allowance* for each user: the bytes that
//! their tasks may write here before the node reports them. All nodes' allowances together are a
//! quarter of the user's room. That bounds the overshoot, because nothing beyond an allowance is
//! ever written without shard 0's answer.
//!
//! An allowance stays spendable while shard 0 is out of reach, so an outage holds up only the users
//! who have spent theirs. A node reads everyone's allowance once a period, so it also has one for a
//! user who has never written here.

use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_catalog::{
    AccountCommand, Allowances, AttemptWrites, OverQuota, PackFacts, Reply, RunId, Spend,
};
use kiln_types::{PackId, WriterId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::{
    Store, StoreNode,
    waiting::{Awaited, WriteOwner},
};
use crate::{StoreError, error::Result, wire::WritePackError};

/// A write that fits in an old allowance waits this long for a new one.
const RENEWAL_WAIT: Duration = Duration::from_secs(1);
/// If shard 0 takes longer than this, exempt packs are charged to the allowance like any write.
const TAKE_UP_WAIT: Duration = Duration::from_secs(5);
/// How long a refusal is cached.
const REFUSAL_LASTS: Duration = Duration::from_secs(1);
/// How often a waiting write checks that its attempt is still alive.
const POLL_OWNER_EVERY: Duration = Duration::from_millis(250);
/// The next recount to end may have begun before a write, but the one after it includes the write.
const RECOUNTS_TO_INCLUDE: u64 = 2;
/// A write waits this many periods for superseded attempts' garbage to go, which takes up to four.
const PERIODS_TO_COLLECT: u32 = 6;
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A report names the writers of at most this many attempts' bytes.
const MAX_REPORTED_ATTEMPTS: usize = 64;
/// A user's jobs are accepted under a default quota that was read at most this long ago.
const DEFAULT_QUOTA_LASTS: Duration = Duration::from_secs(1);
/// If shard 0 takes longer to answer, they are accepted under the last that was read.
const DEFAULT_QUOTA_WAIT: Duration = Duration::from_millis(250);

/// How an attempt's writes count against its user's quota.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteTerms {
    /// What other attempts of this run have written does not count against it.
    pub run: Option<RunId>,
    /// The user's default quota when the job was accepted, from [`Store::default_quota_bytes`].
    pub accepted_quota_bytes: u64,
    /// Whether it began beside another live attempt. It then gives way if both do not fit.
    pub is_speculative: bool,
}

impl WriteTerms {
    /// A sibling's writes come on top of its attempt's own, so they are a run of their own.
    pub(super) fn of_sibling(self) -> Self {
        Self { run: self.run.map(|run| RunId(run.0.saturating_add(1))), ..self }
    }
}

/// Counts what one attempt has been allowed to write.
pub(super) struct AttemptMeter {
    pub terms: WriteTerms,
    writer: WriterId,
    size_bytes: AtomicU64,
}

impl AttemptMeter {
    pub(super) fn new(terms: WriteTerms, writer: WriterId) -> Arc<Self> {
        Arc::new(Self { terms, writer, size_bytes: AtomicU64::new(0) })
    }

    fn after(&self, more_bytes: u64) -> Option<AttemptWrites> {
        let size_bytes = self.size_bytes.load(Relaxed) + more_bytes;
        Some(AttemptWrites { run: self.terms.run?, writer: self.writer, size_bytes })
    }
}

/// One write that is to be charged.
#[derive(Clone)]
struct Write {
    size_bytes: u64,
    by: Option<Arc<AttemptMeter>>,
}

impl Write {
    fn writer(&self) -> Option<WriterId> {
        self.by.as_ref().map(|it| it.writer)
    }

    fn count(&self) {
        self.by.iter().for_each(|it| _ = it.size_bytes.fetch_add(self.size_bytes, Relaxed));
    }
}

/// Shard 0's refusal of one attempt's write. Another attempt may have other terms, and must ask.
#[derive(Clone)]
struct Refusal {
    over: OverQuota,
    writer: Option<WriterId>,
    is_for_now: bool,
}

/// The latest read of each user's default quota, and when it began. Only the certificate authority
/// and operators can create users.
#[derive(Default)]
pub(super) struct DefaultQuotas(Mutex<HashMap<Arc<str>, (Instant, QuotaRead)>>);

type QuotaRead = Shared<BoxFuture<'static, u64>>;

/// One for each user who has an account, or whose tasks have recently written here.
pub(super) struct QuotaMeters {
    by_user: Mutex<HashMap<Arc<str>, QuotaMeter>>,
    /// Has each user's [`QuotaMeter::saved_bytes`], so that a restart does not renew their allowance.
    path: PathBuf,
    is_unsaved: Notify,
}

#[derive(Default)]
struct QuotaMeter {
    /// The most that `unreported_bytes` may grow to.
    allowance_bytes: u64,
    unreported_bytes: u64,
    /// What this node's last run may have left unreported, and how many recounts had ended when this
    /// one first heard. It comes out of the allowance. It is not reported, since it is not exact.
    inherited: (u64, Option<u64>),
    /// No less than those two together. It is saved for the node's next run.
    saved_bytes: u64,
    /// The attempts that wrote those, each with its part.
    unreported_by: HashMap<WriterId, (AttemptWrites, u64)>,
    /// Until then, writes rely on shard 0's last answer. Afterwards they first try to renew it.
    fresh_until: Option<Instant>,
    /// Set if that answer was a refusal.
    refusal: Option<Refusal>,
    /// How many recounts had ended at the first refresh after the last write.
    idle_since_recount: Option<u64>,
    /// At most one is in flight, so that the same bytes are not reported by several.
    renewal: Option<Renewal>,
}

/// A request that reports a user's writes, and asks for one more and for a new allowance.
#[derive(Clone)]
struct Renewal {
    sent: Instant,
    outcome: Shared<BoxFuture<'static, Result<Option<Refusal>>>>,
}

impl QuotaMeter {
    fn is_fresh_at(&self, time: Instant) -> bool {
        self.fresh_until.is_some_and(|until| time < until)
    }

    /// What shard 0 may not know of.
    fn unknown_bytes(&self) -> u64 {
        self.unreported_bytes + self.inherited.0
    }

    /// Takes a write from the allowance. Returns false if it does not fit.
    fn spend(&mut self, write: &Write) -> bool {
        let fits = self.unknown_bytes() + write.size_bytes <= self.allowance_bytes;
        if fits {
            self.unreported_bytes += write.size_bytes;
            self.idle_since_recount = None;
            write.count();
            if let Some(writes) = write.by.as_ref().and_then(|it| it.after(0)) {
                let unreported = self.unreported_by.entry(writes.writer).or_insert((writes, 0));
                *unreported = (writes, unreported.1 + write.size_bytes);
            }
        }
        fits
    }

    /// A report of all that is unreported, which also asks for `write`.
    fn report(&mut self, user: &Arc<str>, write: &Write) -> Spend {
        let mut written_by = Vec::from_iter(self.unreported_by.drain().map(|(_, it)| it));
        written_by.sort_unstable_by_key(|&(_, new_bytes)| std::cmp::Reverse(new_bytes));
        written_by.truncate(MAX_REPORTED_ATTEMPTS);
        Spend {
            user: user.clone(),
            id: rand::random(),
            written_bytes: self.unreported_bytes,
            written_by,
            wanted_bytes: write.size_bytes,
            wanted_by: write.by.as_ref().and_then(|it| it.after(write.size_bytes)),
            accepted_quota_bytes: write.by.as_ref().map_or(0, |it| it.terms.accepted_quota_bytes),
        }
    }

    /// Takes in the reply to a renewal that reported `written_bytes`, and asked for `write`.
    fn end_renewal(
        &mut self,
        (written_bytes, write): (u64, &Write),
        reply: Result<Reply>,
        period: Duration,
    ) -> Result<Option<Refusal>> {
        self.renewal = None;
        let refused = |over, is_for_now| {
            (0, Some(Refusal { over, writer: write.writer(), is_for_now }), REFUSAL_LASTS)
        };
        let (allowance_bytes, refusal, lasts) = match reply {
            Ok(Reply::Allowance(allowance_bytes)) => {
                write.count();
                (allowance_bytes, None, period)
            }
            Ok(Reply::OverQuota(over)) | Err(StoreError::OverQuota(over)) => refused(over, false),
            Ok(Reply::OverQuotaForNow(over)) => refused(over, true),
            Err(error) => return Err(error),
            Ok(_) => return Err(StoreError::unavailable("shard 0 sent a reply of the wrong kind")),
        };
        (self.allowance_bytes, self.refusal) = (allowance_bytes, refusal.clone());
        self.unreported_bytes -= written_bytes;
        self.fresh_until = Some(Instant::now() + lasts);
        Ok(refusal)
    }

    /// Takes in an allowance that was asked for at `asked`.
    fn refresh(&mut self, allowance_bytes: u64, recounts: u64, asked: Instant) {
        // A renewal's answer may be the newer of the two.
        self.allowance_bytes = match self.is_fresh_at(asked) {
            true => self.allowance_bytes.min(allowance_bytes),
            false => allowance_bytes,
        };
        let idle_since = *self.idle_since_recount.get_or_insert(recounts);
        if recounts >= idle_since + RECOUNTS_TO_INCLUDE && self.renewal.is_none() {
            self.unreported_bytes = 0;
            self.unreported_by.clear();
        }
        if recounts >= *self.inherited.1.get_or_insert(recounts) + RECOUNTS_TO_INCLUDE {
            self.inherited.0 = 0;
        }
        self.saved_bytes = self.unknown_bytes();
    }
}

impl QuotaMeters {
    /// A file that is missing or damaged costs only an allowance. It blocks.
    pub(super) fn open(path: PathBuf) -> Self {
        let saved = fs::read(&path).ok().and_then(|it| postcard::from_bytes::<Saved>(&it).ok());
        let inherit = |(user, size_bytes): (_, u64)| {
            let saved_bytes = size_bytes.min(u64::MAX / 4);
            (
                user,
                QuotaMeter { inherited: (saved_bytes, None), saved_bytes, ..QuotaMeter::default() },
            )
        };
        let by_user = Mutex::new(saved.into_iter().flatten().map(inherit).collect());
        Self { by_user, path, is_unsaved: Notify::new() }
    }

    /// Has a user's figure saved if it has grown. It is rounded up, so that this is seldom.
    fn note_spent(&self, user: &Arc<str>) {
        self.with(user, |meter| {
            if meter.unknown_bytes() > meter.saved_bytes {
                meter.saved_bytes = meter.inherited.0 + meter.unreported_bytes.next_power_of_two();
                self.is_unsaved.notify_one();
            }
        });
    }

    /// No write waits for this, since a node whose disk hangs still writes to others'.
    pub(super) async fn save_forever(&self) {
        let mut last = None;
        loop {
            self.is_unsaved.notified().await;
            let figure = |(user, meter): (&Arc<str>, &QuotaMeter)| {
                (meter.saved_bytes > 0).then(|| (user.clone(), meter.saved_bytes))
            };
            let saved: Saved = self.by_user.lock().iter().filter_map(figure).collect();
            let (path, new) = (self.path.clone(), saved.clone());
            if last.as_ref() == Some(&saved) {
                continue;
            }
            // A new store has no folder until its first pack has been written.
            match spawn_blocking(move || save(&path, &new)).await {
                Ok(Err(_)) if !saved.is_empty() => {
                    sleep(SAVE_AGAIN_AFTER).await;
                    self.is_unsaved.notify_one();
                }
                _ => last = Some(saved),
            }
        }
    }

    fn with<T>(&self, user: &Arc<str>, change: impl FnOnce(&mut QuotaMeter) -> T) -> T {
        change(self.by_user.lock().entry(user.clone()).or_default())
    }

    fn refresh(&self, Allowances { by_user, recounts }: Allowances, asked: Instant) {
        let (by_user, mut meters) = (HashMap::<_, _>::from_iter(by_user), self.by_user.lock());
        by_user.keys().for_each(|user| _ = meters.entry(user.clone()).or_default());
        meters.retain(|user, meter| {
            let listed = by_user.get(user).copied();
            let unlisted_bytes = if meter.is_fresh_at(asked) { meter.allowance_bytes } else { 0 };
            meter.refresh(listed.unwrap_or(unlisted_bytes), recounts, asked);
            meter.allowance_bytes > 0 || meter.unknown_bytes() > 0 || meter.renewal.is_some()
        });
        self.is_unsaved.notify_one();
    }
}

type Saved = BTreeMap<Arc<str>, u64>;

fn save(path: &Path, saved: &Saved) -> io::Result<()> {
    if saved.is_empty() {
        return fs::remove_file(path);
    }
    let new = path.with_extension("new");
    fs::write(&new, postcard::to_stdvec(saved).map_err(io::Error::other)?)?;
    fs::rename(new, path)
}

impl Store {
    /// Fails if a blob of `len_bytes` would not fit in the user's quota. It passes if shard 0 is slow
    /// to say, since each pack is checked anyway.
    pub async fn check_room(&self, user: &str, len_bytes: u64) -> Result<()> {
        // Merkle nodes and manifests take far less than this.
        let size_bytes = len_bytes + len_bytes / 32;
        match timeout(RENEWAL_WAIT, self.node.cluster.catalog.statement(user)).await {
            Ok(Ok(statement)) => {
                statement.room_after(size_bytes).map(drop).map_err(StoreError::OverQuota)
            }
            _ => Ok(()),
        }
    }

    /// The user's quota if it is the default, and otherwise zero. A job that is accepted now is held
    /// to no less than that, whatever other users go on to store.
    pub async fn default_quota_bytes(&self, user: &Arc<str>) -> u64 {
        let read = {
            let mut reads = self.node.default_quotas.0.lock();
            match reads.get(user).cloned() {
                Some((began, read)) if began.elapsed() < DEFAULT_QUOTA_LASTS => read,
                last => {
                    let last_bytes = last.and_then(|it| it.1.now_or_never()).unwrap_or(0);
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
    fn read_default_quota(&self, user: Arc<str>, last_bytes: u64) -> QuotaRead {
        let cluster = self.cluster.clone();
        let read = self.cluster.runtime.spawn(async move {
            let statement = timeout(DEFAULT_QUOTA_WAIT, cluster.catalog.statement(&user)).await;
            statement.ok()?.ok().map(|it| if it.is_default { it.quota_bytes } else { 0 })
        });
        read.map(move |it| it.ok().flatten().unwrap_or(last_bytes)).boxed().shared()
    }

    /// Charges an attempt's write to its user. Returns whether shard 0 was told.
    pub(super) async fn charge_write(
        self: &Arc<Self>,
        user: &Arc<str>,
        size_bytes: u64,
        owner: &Weak<WriteOwner>,
    ) -> Result<bool> {
        let by = owner.upgrade().and_then(|owner| owner.meter.get().cloned());
        self.charge(user, Write { size_bytes, by }, owner).await
    }

    /// Charges for exempt packs. Shard 0 is asked first, since only it can tell that another task
    /// has just been charged for them.
    pub(super) async fn take_up(
        self: &Arc<Self>,
        user: &Arc<str>,
        packs: Vec<(PackId, u32)>,
        owner: &Weak<WriteOwner>,
    ) -> Result<()> {
        let terms = owner.upgrade().and_then(|it| Some(it.meter.get()?.terms)).unwrap_or_default();
        let size_bytes = packs.iter().map(|it| u64::from(it.1)).sum();
        let accepted_quota_bytes = terms.accepted_quota_bytes;
        let command = AccountCommand::TakeUp { user: user.clone(), packs, accepted_quota_bytes };
        match timeout(TAKE_UP_WAIT, self.cluster.catalog.account(command)).await {
            Ok(Ok(Reply::Allowance(_))) => Ok(()),
            Ok(Ok(Reply::OverQuota(over)) | Err(StoreError::OverQuota(over))) => {
                Err(StoreError::OverQuota(over))
            }
            _ => self.charge_older(user, size_bytes, owner).await,
        }
    }

    /// Charges for older packs that an attempt takes up, which are no part of its own total.
    pub(super) async fn charge_older(
        self: &Arc<Self>,
        user: &Arc<str>,
        size_bytes: u64,
        owner: &Weak<WriteOwner>,
    ) -> Result<()> {
        let own = owner.upgrade().and_then(|owner| owner.meter.get().cloned());
        let by = own.map(|it| AttemptMeter::new(WriteTerms { run: None, ..it.terms }, it.writer));
        self.charge(user, Write { size_bytes, by }, owner).await.map(drop)
    }

    async fn charge(
        self: &Arc<Self>,
        user: &Arc<str>,
        write: Write,
        owner: &Weak<WriteOwner>,
    ) -> Result<bool> {
        let deadline = Instant::now() + self.cluster.tuning.hold() * PERIODS_TO_COLLECT;
        let mut waiting = None;
        loop {
            let Refusal { over, is_for_now, .. } =
                match self.try_charge(user, &write, owner).await? {
                    Ok(was_reported) => {
                        self.quota_meters.note_spent(user);
                        return Ok(was_reported);
                    }
                    Err(refusal) => refusal,
                };
            let attempt = owner.upgrade().and_then(|owner| owner.attempt.get().copied());
            if !is_for_now || attempt.is_none() || Instant::now() > deadline {
                return Err(StoreError::OverQuota(over));
            }
            // What it would wait for may be the live original's, which waits for it in turn.
            if write.by.as_ref().is_some_and(|it| it.terms.is_speculative) {
                return Err(StoreError::unavailable("the quota has no room for a second attempt"));
            }
            waiting.get_or_insert_with(|| {
                let problem = self.cluster.network.problems().raise(format_args!(
                    "a task's write waits for what its lost attempts wrote to be collected, since \
                     its user's storage quota has no room for both"
                ));
                (
                    self.waiting_writes.enter(attempt, Awaited::Quota, write.size_bytes as usize),
                    problem,
                )
            });
            sleep(REFUSAL_LASTS).await;
        }
    }

    async fn try_charge(
        self: &Arc<Self>,
        user: &Arc<str>,
        write: &Write,
        owner: &Weak<WriteOwner>,
    ) -> Result<Result<bool, Refusal>> {
        loop {
            let (renewal, is_for_this_write) = {
                let mut meters = self.quota_meters.by_user.lock();
                let meter = meters.entry(user.clone()).or_default();
                if meter.is_fresh_at(Instant::now()) {
                    if let Some(own) =
                        meter.refusal.clone().filter(|it| it.writer == write.writer())
                    {
                        return Ok(Err(own));
                    } else if meter.spend(write) {
                        return Ok(Ok(false));
                    }
                }
                match meter.renewal.clone() {
                    Some(renewal) => (renewal, false),
                    None => {
                        let renewal = self.renew(meter.report(user, write), write.clone());
                        (meter.renewal.insert(renewal).clone(), true)
                    }
                }
            };
            let answer = timeout_at(renewal.sent + RENEWAL_WAIT, renewal.outcome.clone()).await;
            let refusal = match answer {
                Ok(Ok(refusal)) => refusal,
                _ if self.quota_meters.with(user, |it| it.spend(write)) => return Ok(Ok(false)),
                _ => self.await_renewal(renewal, write.size_bytes, owner).await?,
            };
            if is_for_this_write {
                return Ok(refusal.map_or(Ok(true), Err));
            }
        }
    }

    /// The request runs on by itself, since it may be committed even if nobody waits for it.
    fn renew(self: &Arc<Self>, spend: Spend, write: Write) -> Renewal {
        let this = self.clone();
        let task = self.cluster.runtime.spawn(async move {
            let (user, sent) = (spend.user.clone(), (spend.written_bytes, &write));
            let reply = this.cluster.catalog.account(AccountCommand::Spend(spend)).await;
            let period = this.cluster.tuning.hold();
            this.quota_meters.with(&user, |it| it.end_renewal(sent, reply, period))
        });
        Renewal { sent: Instant::now(), outcome: task.map(|outcome| outcome?).boxed().shared() }
    }

    /// Waits for a slow renewal, visibly, and only for as long as the pack's attempt lives.
    async fn await_renewal(
        &self,
        mut renewal: Renewal,
        size_bytes: u64,
        owner: &Weak<WriteOwner>,
    ) -> Result<Option<Refusal>> {
        let attempt = owner.upgrade().and_then(|owner| owner.attempt.get().copied());
        let _waiting = self.waiting_writes.enter(attempt, Awaited::Quota, size_bytes as usize);
        let mut problem = self.cluster.network.problems().after(RENEWAL_WAIT);
        while owner.strong_count() > 0 {
            if let Ok(outcome) = timeout(POLL_OWNER_EVERY, &mut renewal.outcome).await {
                return outcome;
            }
            problem.report("a task's write waits for shard 0 to check its user's storage quota");
        }
        Err(StoreError::unavailable("the attempt ended before shard 0 answered"))
    }

    /// Reads every user's allowance once a period.
    pub(super) async fn refresh_allowances(self: Arc<Self>) {
        let period = self.cluster.tuning.hold();
        // Nodes that start together must not all ask at once.
        sleep((period / 8).mul_f64(rand::random())).await;
        loop {
            let asked = Instant::now();
            // A failure is not a problem of its own: it shows once a write has to wait.
            if let Ok(allowances) = self.cluster.catalog.allowances().await {
                self.quota_meters.refresh(allowances, asked);
            }
            sleep_until(asked + period).await;
        }
    }

    /// Charges a pack that `user` is uploading. No allowance is used, since an upload needs shard
    /// 0's roster anyway. Each holder asks shard 0, which matches up the copies of one pack.
    /// Notes its run in `facts`, and returns the command that undoes the charge.
    pub(super) async fn charge_upload(
        &self,
        user: &str,
        facts: &mut PackFacts,
    ) -> Result<AccountCommand, WritePackError> {
        let (user, pack, size_bytes) = (Arc::<str>::from(user), facts.id, facts.size_bytes.into());
        let id = rand::random();
        let upload = AccountCommand::Upload { user: user.clone(), pack, id, size_bytes };
        match self.cluster.catalog.charge_upload(upload).await {
            Ok(run) => {
                facts.run = Some(run);
                Ok(AccountCommand::Refund { user, pack, id, size_bytes })
            }
            Err(StoreError::OverQuota(over)) => Err(WritePackError::OverQuota(over)),
            Err(error) => Err(WritePackError::Unreachable(error.to_string())),
        }
    }
}
