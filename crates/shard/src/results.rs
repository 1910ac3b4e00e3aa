//! Where reusable results are kept. That is outside the log, since they can be computed again.

use std::{collections::BTreeMap, sync::Arc};

use kiln_scheduler::ReuseRequest;
use kiln_types::{Payload, Spec, SpecHash};
use parking_lot::Mutex;

/// One lookup gives no more results once it has this much.
pub const LOOKUP_BYTES: usize = 2 << 20;

/// The results of cached tasks, shared by all shards. Any of them may be lost at any time.
///
/// Its methods are called on the leader's thread, and must do their work elsewhere.
#[async_trait::async_trait]
pub trait ResultStore: Send + Sync + 'static {
    /// Answers for each of `wanted`, which are all `user`'s.
    async fn find(&self, user: &str, wanted: Vec<ReuseRequest>) -> Vec<StoredResult>;

    /// Keeps the results of `user`'s tasks. Once this returns, [`Self::find`] sees those that it kept.
    async fn record(&self, user: &str, accepted: Vec<AcceptedResult>);
}

/// What is stored for one task.
#[derive(Clone, Debug)]
pub enum StoredResult {
    /// A result. Its objects are on two nodes now, and are held for long enough to commit a
    /// reference to them. If the task is a root, each can be found by its handle alone.
    /// The flag is its [`AcceptedResult::is_private`].
    Hit(Arc<Payload>, bool),
    /// Nothing that can be used.
    Miss,
    /// The answer had reached [`LOOKUP_BYTES`]. The task must be looked up again.
    Deferred,
}

/// The result of an attempt that the ledger has accepted, and that depended on no circumstances.
#[derive(Clone, Debug)]
pub struct AcceptedResult {
    /// What the attempt ran.
    pub spec: Arc<Spec>,
    /// What it gave.
    pub result: Arc<Payload>,
    /// Whether that may hold random bytes, so that only its own user may reuse it.
    pub is_private: bool,
}

/// A [`ResultStore`] for tests and simulations, where objects are never lost. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct MemoryResults(Arc<Mutex<BTreeMap<SpecHash, Arc<Payload>>>>);

impl MemoryResults {
    /// Loses every result.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

#[async_trait::async_trait]
impl ResultStore for MemoryResults {
    async fn find(&self, _user: &str, wanted: Vec<ReuseRequest>) -> Vec<StoredResult> {
        let (results, mut found_bytes) = (self.0.lock(), 0);
        let find = |wanted: ReuseRequest| match results.get(&wanted.key) {
            None => StoredResult::Miss,
            Some(_) if found_bytes > LOOKUP_BYTES => StoredResult::Deferred,
            Some(result) => {
                found_bytes += postcard::experimental::serialized_size(result).unwrap_or(0);
                StoredResult::Hit(result.clone(), false)
            }
        };
        wanted.into_iter().map(find).collect()
    }

    async fn record(&self, _user: &str, accepted: Vec<AcceptedResult>) {
        self.0.lock().extend(accepted.into_iter().map(|it| (it.spec.reuse_key(), it.result)));
    }
}
