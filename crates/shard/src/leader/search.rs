//! Looks for a batch of tasks' stored results, and for equal tasks that are under way on any shard.
//! A shard that stalls is asked again. Whatever else goes wrong here is a miss.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_net::Batcher;
use kiln_protocol::{ClaimKeys, GetProgress, KeyClaim, Leaders, ShardCall, TaskProgress};
use kiln_scheduler::{SearchQuery, SearchResult};
use kiln_types::{ShardId, TaskId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{ResultStore, StoredResult};

/// A search is not held up for longer than this by one shard. That shard's tasks are searched for again.
const ASK_WITHIN: Duration = Duration::from_millis(300);
/// At worst a task runs twice, so a shard that has been silent for this long is not waited for until it
/// has answered again.
const LONGEST_STALL: Duration = Duration::from_secs(3);
/// The longest that claims wait for those of other searches, to share a call with them.
const BATCH_CLAIMS_FOR: Duration = Duration::from_millis(4);
/// More claims than this are worth a call of their own.
const FEW_CLAIMS: usize = 16;

/// What a leader's searches share.
#[derive(Clone)]
pub(super) struct ClaimBatchers {
    /// For each shard, gathers the claims that are to be made there.
    batchers: Arc<[Arc<ClaimBatcher>]>,
    /// When each shard that did not answer its last call first failed to.
    silent_since: Arc<Mutex<BTreeMap<ShardId, Instant>>>,
}

/// Each claim is answered with its key's owner.
type ClaimBatcher = Batcher<Vec<KeyClaim>, Result<Vec<TaskId>, Stalled>>;

/// A shard has not answered, and is worth asking again.
#[derive(Clone, Copy)]
struct Stalled;

impl ClaimBatchers {
    pub(super) fn new(shard_count: u16) -> Self {
        let batchers = ShardId::all(shard_count).map(|_| Batcher::new(BATCH_CLAIMS_FOR)).collect();
        Self { batchers, silent_since: Arc::default() }
    }

    async fn claim(
        &self,
        leaders: &Leaders,
        shard: ShardId,
        claims: Vec<KeyClaim>,
    ) -> Result<Vec<TaskId>, Stalled> {
        let (this, leaders) = (self.clone(), leaders.clone());
        let claim_all = move |batch: Vec<Vec<KeyClaim>>| async move {
            let call = ClaimKeys { shard, claims: batch.concat() };
            let mut owners = this.ask(&leaders, &call).await.map(|it| it.into_iter().flatten());
            let mut next = |count| Ok(owners.as_mut().map_err(|it| *it)?.take(count).collect());
            batch.iter().map(|claims| next(claims.len())).collect()
        };
        match claims.len() <= FEW_CLAIMS {
            true => self.batchers[usize::from(shard.0)].call(claims, claim_all).await,
            false => claim_all(vec![claims]).await.pop(),
        }
        .unwrap_or(Ok(Vec::new()))
    }

    /// Gives the shard's answer, or `None` if it has been silent for too long to wait for.
    async fn ask<C: ShardCall>(
        &self,
        leaders: &Leaders,
        call: &C,
    ) -> Result<Option<C::Answer>, Stalled> {
        let (shard, deadline) = (call.shard(leaders.shard_count()), Instant::now() + ASK_WITHIN);
        if let Ok(Ok(answer)) = timeout_at(deadline, leaders.call(call)).await {
            self.silent_since.lock().remove(&shard);
            return Ok(Some(answer));
        }
        let since = *self.silent_since.lock().entry(shard).or_insert_with(Instant::now);
        if since.elapsed() < LONGEST_STALL {
            // A call that fails at once must not be repeated at once.
            sleep_until(deadline).await;
            return Err(Stalled);
        }
        tracing::info!(%shard, "no answer about equal tasks, so some may run twice");
        Ok(None)
    }
}

/// Keys are claimed while results are looked up, so that a miss waits for one round trip and not two.
pub(super) async fn search(
    leaders: &Leaders,
    batchers: &ClaimBatchers,
    results: &dyn ResultStore,
    user: &str,
    queries: Vec<SearchQuery>,
) -> Vec<(KeyClaim, SearchResult)> {
    let claims = Vec::from_iter(queries.iter().map(|it| it.claim));
    let wanted = Vec::from_iter(queries.iter().filter_map(|it| it.wanted.clone()));
    let (stored, mut owners) =
        tokio::join!(results.find(user, wanted), claim(leaders, batchers, claims));
    let (mut stored, mut found, mut owned) = (stored.into_iter(), Vec::new(), Vec::new());
    for SearchQuery { claim, wanted, recalls } in queries {
        let stored = wanted.map(|_| stored.next().unwrap_or(StoredResult::Miss));
        match (stored, owners.remove(&claim.task)) {
            (Some(StoredResult::Hit(result, is_private)), _) => {
                found.push((claim, SearchResult::Result(result, is_private)))
            }
            (Some(StoredResult::Deferred), _) | (None, None) | (_, Some(Err(Stalled))) => {
                found.push((claim, SearchResult::Unknown))
            }
            (Some(StoredResult::Miss), None) => found.push((claim, SearchResult::Nothing)),
            (Some(StoredResult::Miss) | None, Some(Ok(owner))) => {
                owned.push((claim, owner, recalls == Some(owner)))
            }
        }
    }
    found.extend(follow(leaders, batchers, user, owned).await);
    found
}

/// Has the tasks that found a result look again, because the holds on those results have lapsed.
pub(super) fn forget_hits(found: &mut [(KeyClaim, SearchResult)]) {
    let hits = found.iter_mut().filter(|it| matches!(it.1, SearchResult::Result(..)));
    hits.for_each(|(_, hit)| *hit = SearchResult::Unknown);
}

/// Claims each task's reuse key. Returns the owner for each task whose key was already taken.
async fn claim(
    leaders: &Leaders,
    batchers: &ClaimBatchers,
    claims: Vec<KeyClaim>,
) -> BTreeMap<TaskId, Result<TaskId, Stalled>> {
    let by_shard =
        group(claims, |claim| ShardId::beyond_first(&claim.key.0, leaders.shard_count()));
    let calls = by_shard.into_iter().map(async |(shard, claims)| {
        let tasks = Vec::from_iter(claims.iter().map(|claim| claim.task));
        let owners = match batchers.claim(leaders, shard, claims).await {
            Ok(owners) => owners.into_iter().map(Ok).collect(),
            Err(stalled) => vec![Err(stalled); tasks.len()],
        };
        tasks.into_iter().zip(owners)
    });
    let answers = join_all(Vec::from_iter(calls)).await;
    answers.into_iter().flatten().filter(|(task, owner)| owner.ok() != Some(*task)).collect()
}

/// Asks how far each claim's owner has got, and recalls those that are marked.
async fn follow(
    leaders: &Leaders,
    batchers: &ClaimBatchers,
    user: &str,
    owned: Vec<(KeyClaim, TaskId, bool)>,
) -> Vec<(KeyClaim, SearchResult)> {
    let by_shard = group(owned, |(_, owner, _)| owner.job.shard(leaders.shard_count()));
    let calls = by_shard.into_iter().map(async |(shard, owned)| {
        let tasks = owned.iter().map(|&(_, owner, _)| owner).collect();
        let recalled = owned.iter().filter_map(|&(_, owner, it)| it.then_some(owner)).collect();
        let call = GetProgress { shard, user: user.into(), tasks, recalled };
        let Ok(progress) = batchers.ask(leaders, &call).await else {
            return Vec::from_iter(owned.iter().map(|&(claim, ..)| (claim, SearchResult::Unknown)));
        };
        let mut progress = progress.unwrap_or_default();
        progress.resize(owned.len(), TaskProgress::Gone);
        let pairs = owned.into_iter().zip(progress);
        Vec::from_iter(pairs.map(|((claim, owner, _), it)| (claim, SearchResult::Owner(owner, it))))
    });
    join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
}

fn group<T>(items: Vec<T>, shard_of: impl Fn(&T) -> ShardId) -> BTreeMap<ShardId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|item| groups.entry(shard_of(&item)).or_default().push(item));
    groups
}

#[cfg(test)]
mod tests {
    use kiln_net::{Role, testing::Hub};
    use kiln_types::{Entrypoint, Handle, JobId, ObjectKind, Payload};

    use super::*;
    use crate::{MemoryResults, ReuseRequest};

    /// Gives a function that searches for one task while its key's shard is silent, and says whether
    /// the task is to run.
    fn beside_a_silent_shard() -> impl AsyncFn() -> bool {
        let hub = Hub::new();
        let [asker, silent] = ["asker", "silent"].map(|name| hub.endpoint(name, Role::Node));
        let leaders = Leaders::new(asker.network(), vec![silent.address()], 1);
        let (batchers, results) = (ClaimBatchers::new(1), MemoryResults::default());
        let (name, params, caps, grants, options) = Default::default();
        let module = Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: [0; 32] };
        let entrypoint = Entrypoint { name, params, caps, grants, options };
        let spec = Arc::new(entrypoint.spec(module.into(), Payload::default()));
        let (task, key) = (JobId([1; 16]).root(), spec.reuse_key());
        async move || {
            let (equivalent, seeks_equivalent, spec) = (None, false, spec.clone());
            let wanted = Some(ReuseRequest { task, key, equivalent, seeks_equivalent, spec });
            let claim = KeyClaim { key, task, displaces: None, awaited: None };
            let queries = vec![SearchQuery { claim, wanted, recalls: None }];
            let found = search(&leaders, &batchers, &results, "ada", queries).await;
            matches!(found[0].1, SearchResult::Nothing)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shard_that_stalls_is_asked_again_and_one_that_stays_silent_is_not() {
        let (runs, began) = (beside_a_silent_shard(), Instant::now());
        while !runs().await {
            assert!(began.elapsed() < Duration::from_secs(5));
        }
        assert!(began.elapsed() > Duration::from_secs(2));
        assert!(runs().await, "each task waits for a shard that is down");
    }

    /// Expected to fail: see `journal/bugs/k36-equal-tasks-rerun-after-stall.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic = "it runs without a claim"]
    async fn no_task_runs_beside_an_equal_one_while_a_leader_stalls_for_four_seconds() {
        let (runs, began) = (beside_a_silent_shard(), Instant::now());
        while began.elapsed() < Duration::from_secs(4) {
            assert!(!runs().await, "it runs without a claim");
        }
    }
}
