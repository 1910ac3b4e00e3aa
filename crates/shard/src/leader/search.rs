//! Looks for a batch of tasks' stored results, and for equal tasks that are under way on any shard.
//! Whatever goes wrong here is a miss.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_net::Batcher;
use kiln_protocol::{ClaimKeys, GetProgress, KeyClaim, Leaders, ShardCall, TaskProgress};
use kiln_scheduler::{SearchQuery, SearchResult};
use kiln_types::{ShardId, TaskId};
use tokio::time::timeout;

use crate::{ResultStore, StoredResult};

/// At worst a task runs twice, so a shard that is slow to answer is not waited for.
const ASK_WITHIN: Duration = Duration::from_millis(300);
/// The longest that claims wait for those of other searches, to share a call with them.
const BATCH_CLAIMS_FOR: Duration = Duration::from_millis(4);
/// More claims than this are worth a call of their own.
const FEW_CLAIMS: usize = 16;

/// For each shard, gathers the claims that are to be made there. Each is answered with its key's owner.
#[derive(Clone)]
pub(super) struct ClaimBatchers(Arc<[Arc<ClaimBatcher>]>);

type ClaimBatcher = Batcher<Vec<KeyClaim>, Vec<TaskId>>;

impl ClaimBatchers {
    pub(super) fn new(shard_count: u16) -> Self {
        Self(ShardId::all(shard_count).map(|_| Batcher::new(BATCH_CLAIMS_FOR)).collect())
    }

    async fn claim(&self, leaders: &Leaders, shard: ShardId, claims: Vec<KeyClaim>) -> Vec<TaskId> {
        let leaders = leaders.clone();
        let claim_all = move |batch: Vec<Vec<KeyClaim>>| async move {
            let call = ClaimKeys { shard, claims: batch.concat() };
            let mut owners = ask(&leaders, &call).await.into_iter().flatten();
            batch.iter().map(|claims| owners.by_ref().take(claims.len()).collect()).collect()
        };
        match claims.len() <= FEW_CLAIMS {
            true => self.0[usize::from(shard.0)].call(claims, claim_all).await,
            false => claim_all(vec![claims]).await.pop(),
        }
        .unwrap_or_default()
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
    for SearchQuery { claim, wanted } in queries {
        let stored = wanted.map(|_| stored.next().unwrap_or(StoredResult::Miss));
        match (stored, owners.remove(&claim.task)) {
            (Some(StoredResult::Hit(result)), _) => {
                found.push((claim, SearchResult::Result(result)))
            }
            (Some(StoredResult::Deferred), _) | (None, None) => {
                found.push((claim, SearchResult::Unknown))
            }
            (Some(StoredResult::Miss), None) => found.push((claim, SearchResult::Nothing)),
            (Some(StoredResult::Miss) | None, Some(owner)) => owned.push((claim, owner)),
        }
    }
    found.extend(follow(leaders, user, owned).await);
    found
}

/// Has the tasks that found a result look again, because the holds on those results have lapsed.
pub(super) fn forget_hits(found: &mut [(KeyClaim, SearchResult)]) {
    let hits = found.iter_mut().filter(|it| matches!(it.1, SearchResult::Result(_)));
    hits.for_each(|(_, hit)| *hit = SearchResult::Unknown);
}

/// Claims each task's reuse key. Returns the owner for each task whose key was already taken.
async fn claim(
    leaders: &Leaders,
    batchers: &ClaimBatchers,
    claims: Vec<KeyClaim>,
) -> BTreeMap<TaskId, TaskId> {
    let by_shard = group(claims, |claim| ShardId::of(&claim.key.0, leaders.shard_count()));
    let calls = by_shard.into_iter().map(async |(shard, claims)| {
        let tasks = Vec::from_iter(claims.iter().map(|claim| claim.task));
        tasks.into_iter().zip(batchers.claim(leaders, shard, claims).await)
    });
    let answers = join_all(Vec::from_iter(calls)).await;
    answers.into_iter().flatten().filter(|(task, owner)| task != owner).collect()
}

/// Asks how far each claim's owner has got.
async fn follow(
    leaders: &Leaders,
    user: &str,
    owned: Vec<(KeyClaim, TaskId)>,
) -> Vec<(KeyClaim, SearchResult)> {
    let by_shard = group(owned, |(_, owner)| owner.job.shard(leaders.shard_count()));
    let calls = by_shard.into_iter().map(async |(shard, owned)| {
        let tasks = owned.iter().map(|&(_, owner)| owner).collect();
        let call = GetProgress { shard, user: user.into(), tasks };
        let mut progress = ask(leaders, &call).await.unwrap_or_default();
        progress.resize(owned.len(), TaskProgress::Gone);
        let pairs = owned.into_iter().zip(progress);
        Vec::from_iter(pairs.map(|((claim, owner), it)| (claim, SearchResult::Owner(owner, it))))
    });
    join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect()
}

/// Gives the shard's answer, if that comes within [`ASK_WITHIN`].
async fn ask<C: ShardCall>(leaders: &Leaders, call: &C) -> Option<C::Answer> {
    let answer = timeout(ASK_WITHIN, leaders.call(call)).await.ok().and_then(Result::ok);
    if answer.is_none() {
        let shard = call.shard(leaders.shard_count());
        tracing::info!(%shard, "no answer about equal tasks, so some may run twice");
    }
    answer
}

fn group<T>(items: Vec<T>, shard_of: impl Fn(&T) -> ShardId) -> BTreeMap<ShardId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|item| groups.entry(shard_of(&item)).or_default().push(item));
    groups
}
