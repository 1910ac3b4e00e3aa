//! Reuse by observation, on a node.
//!
//! As a parent spawns, its node looks for an earlier task that is equivalent to each cached child
//! (`observer`). That spreads the work of a large build over its parents' nodes, and leaves each
//! with the records that it needs for its own. A root has no parent, so its leader's node looks.
//! Once an attempt has been accepted, its record is completed and stored in the background (`save`).
//!
//! Any failure here only causes a cache miss.

mod index;
mod limiter;
mod objects;
mod observer;
mod save;

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use kiln_kv::Kv;
use kiln_observation::{Checker, Difference, Match, find_expected_files, latest_like, record_of};
use kiln_store::Store;
use kiln_types::{Object, Spec, SpecHash};
use tokio::{
    runtime,
    time::{Instant, timeout_at},
};

pub(crate) use self::observer::Observer;
use self::{
    index::{IndexWriter, with_index},
    limiter::CheckLimiters,
    objects::StoredObjects,
};
use crate::budget::MemoryBudget;

/// If a task's check takes longer than this, the task is run. Time spent waiting for the user's
/// limiter does not count.
const FIND_WITHIN: Duration = Duration::from_secs(5);
const COMPARISONS_AT_ONCE: usize = 16;
/// What one user's records may take while they wait to be stored. Any more are dropped.
const UNSAVED_BYTES_PER_USER: usize = 128 << 20;
/// What the records that were found for one user's children may take. Any more are fetched again.
const FOUND_BYTES_PER_USER: usize = 32 << 20;

/// Finds and stores the records of what tasks observed.
pub(crate) struct Observations {
    kv: Kv,
    checker: Checker<StoredObjects>,
    writer: Arc<IndexWriter>,
    users: CheckLimiters,
    unsaved: MemoryBudget,
    found: MemoryBudget,
    bulk: runtime::Handle,
}

impl Observations {
    pub(crate) fn new(kv: Kv, store: Store, bulk: runtime::Handle) -> Arc<Self> {
        Arc::new(Self {
            checker: Checker::new(StoredObjects::new(store)),
            writer: IndexWriter::new(kv.clone()),
            users: CheckLimiters::default(),
            unsaved: MemoryBudget::new(UNSAVED_BYTES_PER_USER),
            found: MemoryBudget::new(FOUND_BYTES_PER_USER),
            kv,
            bulk,
        })
    }

    /// What the records that have yet to be stored take up.
    pub(crate) fn unsaved_bytes(&self) -> usize {
        self.unsaved.total_bytes()
    }

    /// Returns once no record is waiting to be stored.
    pub(crate) async fn saved(&self) {
        self.unsaved.until_empty().await;
    }

    /// For each of `user`'s specs, an earlier task whose result is good for it.
    pub(crate) async fn find(&self, user: &str, specs: &[&Spec]) -> Vec<Option<Match>> {
        if !specs.iter().any(|spec| has_record(spec)) {
            return vec![None; specs.len()];
        }
        with_index(self, user, |index| async move {
            let deadline = Instant::now() + FIND_WITHIN;
            let find = async |spec: &Spec| {
                let find = has_record(spec)
                    .then(|| kiln_observation::find(user, spec, &index, &self.checker));
                timeout_at(deadline, find?).await.ok()?
            };
            join_all(Vec::from_iter(specs.iter().copied().map(find))).await
        })
        .await
    }

    /// Calls `found` with each file that a task is likely to find, going by an earlier one's record.
    pub(crate) async fn expect(&self, user: &str, spec: &Spec, found: &(dyn Fn(&Object) + Sync)) {
        let expect = with_index(self, user, |index| async move {
            if let Some((record, _permit)) = latest_like(user, spec, &index).await {
                find_expected_files(&record, spec, self.checker.objects(), found).await;
            }
        });
        _ = timeout_at(Instant::now() + FIND_WITHIN, expect).await;
    }

    /// For each pair of an earlier task's reuse key and a new spec, lists where the two tasks'
    /// observations differ. An entry is `None` if that cannot be determined.
    pub(crate) async fn differences(
        &self,
        user: &str,
        pairs: Vec<Option<(SpecHash, &Spec)>>,
        limit: usize,
    ) -> Vec<Option<Vec<Difference>>> {
        with_index(self, user, |index| async move {
            let compare = async |pair: Option<(SpecHash, &Spec)>| {
                let (key, spec) = pair?;
                // The first permit is dropped before the second is requested, since holding both
                // could deadlock.
                let own = record_of(&index, spec.reuse_key()).await.map(|(record, _)| record);
                let (earlier, _permit) = record_of(&index, key).await?;
                // A task that failed left no record of its own.
                let objects = spec.args.objects.iter().cloned().enumerate().collect();
                let own = match own {
                    Some(own) => own,
                    None => self.checker.replay(&earlier, objects).await.ok()?,
                };
                let found = kiln_observation::differences(&earlier, &own, limit);
                (!found.is_empty() || earlier.fingerprint() == own.fingerprint()).then_some(found)
            };
            let deadline = Instant::now() + FIND_WITHIN;
            let compare = async |pair| timeout_at(deadline, compare(pair)).await.ok()?;
            let comparisons = Vec::from_iter(pairs.into_iter().map(compare));
            stream::iter(comparisons).buffered(COMPARISONS_AT_ONCE).collect().await
        })
        .await
    }
}

/// Whether a task of this spec leaves a record. One with no objects has nothing to observe.
fn has_record(spec: &Spec) -> bool {
    spec.options.cache && !spec.args.objects.is_empty()
}
