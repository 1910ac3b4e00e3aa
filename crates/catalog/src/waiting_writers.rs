//! Refuses a user's attempts that wait for room which they themselves have taken.
//!
//! A write waits while its user's loose packs fill the quota and the margin, since garbage will be
//! collected. But what a waiting attempt has stored is no garbage, so attempts that are each halfway
//! through a large result would wait for each other. The accounts cannot tell the two apart. Shard 0's
//! leader can, since every waiting attempt keeps asking it, and says how much it has written.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use crate::{Admission, OverQuota, Purpose, Reply};

/// A writer that has not asked for this long has ended.
const FORGET_AFTER: Duration = Duration::from_secs(3);
const SUM_EVERY: Duration = Duration::from_millis(500);

/// The writers that have lately been told to wait. It is only in the leader's memory.
#[derive(Default)]
pub struct WaitingWriters {
    /// When each last asked, and how much it has stored.
    writers: HashMap<(Arc<str>, u64), (Instant, Stored)>,
    /// What each user's had stored, as of `summed_at`.
    sums_bytes: HashMap<Arc<str>, u64>,
    summed_at: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Stored {
    /// It has asked only once. Each request of an earlier release seems to be from another writer.
    Unconfirmed(u64),
    Bytes(u64),
}

impl WaitingWriters {
    /// Turns the accounts' `reply` into a refusal, if the user's waiting attempts have stored more
    /// than the quota has room for.
    pub fn review(&mut self, request: &Admission, reply: Reply, now: Instant) -> Reply {
        self.sum_up(now);
        let Purpose::Write { loose_bytes, may_use_margin: false } = request.purpose else {
            return reply;
        };
        let writer = (request.user.clone(), request.writer());
        let over = match &reply {
            // An earlier recount may have found jobs that have since ended.
            Reply::OverQuotaForNow { recounts, .. } if *recounts < request.awaited_recounts => {
                return reply;
            }
            Reply::OverQuotaForNow { over, .. } => over,
            _ => {
                self.writers.remove(&writer);
                return reply;
            }
        };
        // Several of a writer's packs may wait. Only what came before the first has been stored.
        let before_bytes = loose_bytes.saturating_sub(request.size_bytes);
        let stored = match self.writers.get(&writer) {
            Some(&(_, Stored::Unconfirmed(it) | Stored::Bytes(it))) => {
                Stored::Bytes(it.min(before_bytes))
            }
            None => Stored::Unconfirmed(before_bytes),
        };
        self.writers.insert(writer, (now, stored));
        let stored_bytes = self.sums_bytes.get(&request.user).copied().unwrap_or(0);
        let used_bytes = over.used_bytes.saturating_add(stored_bytes);
        // Others' garbage lowers a default quota for a while, and must not fail this user's job.
        let quota_bytes = over.quota_bytes.max(request.accepted_quota_bytes);
        match stored_bytes > 0 && used_bytes > quota_bytes {
            true => {
                Reply::OverQuota(OverQuota { user: over.user.clone(), used_bytes, quota_bytes })
            }
            false => reply,
        }
    }

    fn sum_up(&mut self, now: Instant) {
        if self.summed_at.is_some_and(|at| now < at + SUM_EVERY) {
            return;
        }
        self.writers.retain(|_, (asked_at, _)| now < *asked_at + FORGET_AFTER);
        (self.summed_at, self.sums_bytes) = (Some(now), HashMap::new());
        for ((user, _), (_, stored)) in &self.writers {
            if let Stored::Bytes(size_bytes) = stored {
                let sum_bytes = self.sums_bytes.entry(user.clone()).or_default();
                *sum_bytes = sum_bytes.saturating_add(*size_bytes);
            }
        }
    }
}
