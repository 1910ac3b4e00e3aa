//! Looks for the results of equal tasks, across shards. Whatever goes wrong here is a miss.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_protocol::{Claim, ClaimKeys, GetProgress, Leaders, Progress};
use kiln_types::{Object, Payload, ShardId, TaskId};
use tokio::time::timeout;

use crate::Outside;

/// A result can be computed again, so a shard that is slow to answer is not waited for.
const ASK_WITHIN: Duration = Duration::from_millis(300);
const TAKE_UP_WITHIN: Duration = Duration::from_secs(2);

/// What was found for one task.
pub(crate) enum Found {
    /// It should run.
    Nothing,
    /// Another task owns its key. If that has succeeded, the result's objects are durable and held.
    Owner(TaskId, Progress),
}

pub(crate) struct Search {
    pub(crate) leaders: Leaders,
    pub(crate) outside: Arc<dyn Outside>,
}

impl Search {
    /// `claims` are all for keys of `shard`.
    pub(crate) async fn run(self, shard: ShardId, claims: Vec<Claim>) -> Vec<(Claim, Found)> {
        let call = ClaimKeys { shard, claims };
        let owners = timeout(ASK_WITHIN, self.leaders.call(&call)).await;
        let mut owners = owners.ok().and_then(Result::ok).into_iter().flatten();

        let (mut found, mut owned) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for claim in call.claims {
            match owners.next().filter(|&owner| owner != claim.task) {
                None => found.push((claim, Found::Nothing)),
                Some(owner) => {
                    let shard = owner.job.shard(self.leaders.shard_count());
                    owned.entry(shard).or_default().push((claim, owner));
                }
            }
        }
        let followed = owned.into_iter().map(|(shard, owned)| self.follow(shard, owned));
        found.extend(join_all(followed).await.into_iter().flatten());
        found
    }

    async fn follow(&self, shard: ShardId, owned: Vec<(Claim, TaskId)>) -> Vec<(Claim, Found)> {
        let mut progress = Vec::new();
        while progress.len() < owned.len() {
            let tasks =
                owned[progress.len()..].iter().map(|&(it, owner)| (it.key, owner)).collect();
            match timeout(ASK_WITHIN, self.leaders.call(&GetProgress { shard, tasks })).await {
                Ok(Ok(more)) if !more.is_empty() => progress.extend(more),
                _ => progress.resize(owned.len(), Progress::Gone),
            }
        }
        self.take_up(&mut progress).await;
        let pairs = owned.iter().zip(&mut progress);
        let promoted = pairs.filter(|((claim, owner), _)| claim.task.is_root() && !owner.is_root());
        join_all(promoted.map(|(_, progress)| self.make_output(progress))).await;
        let found = owned.into_iter().zip(progress);
        found.map(|((claim, owner), progress)| (claim, Found::Owner(owner, progress))).collect()
    }

    /// People fetch a job's result by its handles, which an inner task's need not answer to.
    async fn make_output(&self, progress: &mut Progress) {
        let Progress::Succeeded(result) = progress else { return };
        let made = timeout(TAKE_UP_WITHIN, self.outside.make_outputs(&result.objects)).await;
        *progress = with_objects(result, made.ok().flatten());
    }

    /// Promise 1 holds for a hit too: a result whose bytes are not on two nodes now is gone.
    async fn take_up(&self, progress: &mut [Progress]) {
        let results = progress.iter().filter_map(|progress| match progress {
            Progress::Succeeded(result) => Some(&result.objects),
            _ => None,
        });
        let objects: Vec<_> = results.flatten().cloned().collect();
        let taken = timeout(TAKE_UP_WITHIN, self.outside.take_up(&objects)).await;
        let mut taken = taken.unwrap_or_default().into_iter();
        for progress in progress {
            let Progress::Succeeded(result) = progress else { continue };
            let own: Vec<_> = result.objects.iter().map(|_| taken.next().flatten()).collect();
            *progress = with_objects(result, own.into_iter().collect());
        }
    }
}

fn with_objects(result: &Payload, objects: Option<Vec<Object>>) -> Progress {
    objects.map_or(Progress::Gone, |objects| {
        let value = result.value.clone();
        Progress::Succeeded(Arc::new(Payload { value, objects, tasks: Vec::new() }))
    })
}
