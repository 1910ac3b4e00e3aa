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
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_catalog::{AccountCommand, Allowances, OverQuota, PackFacts};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{
    StoreNode,
    waiting::{Awaited, WriteOwner},
};
use crate::{StoreError, error::Result, wire::WritePackError};

/// A write that fits in an old allowance waits this long for a new one.
const RENEWAL_WAIT: Duration = Duration::from_secs(1);
/// How long a refusal is cached.
const REFUSAL_LASTS: Duration = Duration::from_secs(1);
/// How often a waiting write checks that its attempt is still alive.
const POLL_OWNER_EVERY: Duration = Duration::from_millis(250);
/// The next recount to end may have begun before a write, but the one after it includes the write.
const RECOUNTS_TO_INCLUDE: u64 = 2;

/// One for each user who has an account, or whose tasks have recently written here.
#[derive(Default)]
pub(super) struct QuotaMeters(Mutex<HashMap<Arc<str>, QuotaMeter>>);

#[derive(Default)]
struct QuotaMeter {
    /// The most that `unreported_bytes` may grow to.
    allowance_bytes: u64,
    unreported_bytes: u64,
    /// Until then, writes rely on shard 0's last answer. Afterwards they first try to renew it.
    fresh_until: Option<Instant>,
    /// Set if that answer was a refusal.
    refusal: Option<OverQuota>,
    /// How many recounts had ended at the first refresh after the last write.
    idle_since_recount: Option<u64>,
    /// At most one is in flight, so that the same bytes are not reported by several.
    renewal: Option<Renewal>,
}

/// A request that reports a user's writes, and asks for one more and for a new allowance.
#[derive(Clone)]
struct Renewal {
    sent: Instant,
    outcome: Shared<BoxFuture<'static, Result<()>>>,
}

impl QuotaMeter {
    fn is_fresh_at(&self, time: Instant) -> bool {
        self.fresh_until.is_some_and(|until| time < until)
    }

    /// Takes `size_bytes` from the allowance. Returns false if they do not fit.
    fn spend(&mut self, size_bytes: u64) -> bool {
        let fits = self.unreported_bytes + size_bytes <= self.allowance_bytes;
        if fits {
            self.unreported_bytes += size_bytes;
            self.idle_since_recount = None;
        }
        fits
    }

    /// Takes in the outcome of a renewal that reported `written_bytes`.
    fn end_renewal(&mut self, written_bytes: u64, outcome: &Result<u64>, period: Duration) {
        self.renewal = None;
        let (allowance_bytes, refusal, lasts) = match outcome {
            Ok(allowance_bytes) => (*allowance_bytes, None, period),
            Err(StoreError::OverQuota(over)) => (0, Some(over.clone()), REFUSAL_LASTS),
            Err(_) => return,
        };
        (self.allowance_bytes, self.refusal) = (allowance_bytes, refusal);
        self.unreported_bytes -= written_bytes;
        self.fresh_until = Some(Instant::now() + lasts);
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
        }
    }
}

impl QuotaMeters {
    fn with<T>(&self, user: &Arc<str>, change: impl FnOnce(&mut QuotaMeter) -> T) -> T {
        change(self.0.lock().entry(user.clone()).or_default())
    }

    fn refresh(&self, Allowances { by_user, recounts }: Allowances, asked: Instant) {
        let (by_user, mut meters) = (HashMap::<_, _>::from_iter(by_user), self.0.lock());
        by_user.keys().for_each(|user| _ = meters.entry(user.clone()).or_default());
        meters.retain(|user, meter| {
            let listed = by_user.get(user).copied();
            let unlisted_bytes = if meter.is_fresh_at(asked) { meter.allowance_bytes } else { 0 };
            meter.refresh(listed.unwrap_or(unlisted_bytes), recounts, asked);
            meter.allowance_bytes > 0 || meter.unreported_bytes > 0 || meter.renewal.is_some()
        });
    }
}

impl StoreNode {
    /// Charges a task's pack to its writer, if it has one. Returns whether shard 0 was told.
    pub(super) async fn charge_write(
        self: &Arc<Self>,
        facts: &PackFacts,
        owner: &Weak<WriteOwner>,
    ) -> Result<bool> {
        let Some(user) = &facts.writer else { return Ok(false) };
        let size_bytes = u64::from(facts.size_bytes);
        loop {
            let (renewal, is_for_this_pack) = {
                let mut meters = self.quota_meters.0.lock();
                let meter = meters.entry(user.clone()).or_default();
                if meter.is_fresh_at(Instant::now()) {
                    if let Some(over) = &meter.refusal {
                        return Err(StoreError::OverQuota(over.clone()));
                    } else if meter.spend(size_bytes) {
                        return Ok(false);
                    }
                }
                let (is_first, written_bytes) = (meter.renewal.is_none(), meter.unreported_bytes);
                let renew = || self.renew(user.clone(), written_bytes, size_bytes);
                (meter.renewal.get_or_insert_with(renew).clone(), is_first)
            };
            match timeout_at(renewal.sent + RENEWAL_WAIT, renewal.outcome.clone()).await {
                Ok(outcome @ (Ok(()) | Err(StoreError::OverQuota(_)))) => outcome?,
                _ if self.quota_meters.with(user, |it| it.spend(size_bytes)) => return Ok(false),
                _ => self.await_renewal(renewal, size_bytes, owner).await?,
            }
            if is_for_this_pack {
                return Ok(true);
            }
        }
    }

    /// The request runs on by itself, since it may be committed even if nobody waits for it.
    fn renew(self: &Arc<Self>, user: Arc<str>, written_bytes: u64, wanted_bytes: u64) -> Renewal {
        let this = self.clone();
        let task = self.cluster.runtime.spawn(async move {
            let id = rand::random();
            let spend =
                AccountCommand::Spend { user: user.clone(), id, written_bytes, wanted_bytes };
            let (outcome, period) =
                (this.cluster.catalog.charge(spend).await, this.cluster.tuning.hold());
            this.quota_meters.with(&user, |it| it.end_renewal(written_bytes, &outcome, period));
            outcome.map(drop)
        });
        Renewal { sent: Instant::now(), outcome: task.map(|outcome| outcome?).boxed().shared() }
    }

    /// Waits for a slow renewal, visibly, and only for as long as the pack's attempt lives.
    async fn await_renewal(
        &self,
        mut renewal: Renewal,
        size_bytes: u64,
        owner: &Weak<WriteOwner>,
    ) -> Result<()> {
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
    pub(super) async fn charge_upload(
        &self,
        user: &str,
        facts: &PackFacts,
    ) -> Result<(), WritePackError> {
        let (user, pack, size_bytes) = (user.into(), facts.id, facts.size_bytes.into());
        match self.cluster.catalog.charge(AccountCommand::Upload { user, pack, size_bytes }).await {
            Ok(_) => Ok(()),
            Err(StoreError::OverQuota(over)) => Err(WritePackError::OverQuota(over)),
            Err(error) => Err(WritePackError::Unreachable(error.to_string())),
        }
    }
}
