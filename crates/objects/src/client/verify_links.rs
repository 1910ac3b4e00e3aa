//! Makes and retries the calls that have a node verify all of an object's links: commits and pins.

use std::{net::SocketAddr, time::Duration};

use kiln_net::{Call, Patience};
use kiln_types::Handle;
use tokio::time::{Instant, sleep};

use crate::{StoreError, cluster::Cluster, wire::VerifyError};

const TIMEOUT: Duration = Duration::from_secs(5);
const TIMEOUT_PER_PACK: Duration = Duration::from_millis(5);
const NODES_CONSIDERED: usize = 16;
const MIN_TRIES: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(8);

/// When a call is given up.
#[derive(Clone, Copy)]
pub(super) struct Deadlines {
    /// If a part of the object is not listed, or all its holders say that they lack it.
    pub if_missing: Instant,
    pub otherwise: Instant,
}

/// Makes a call that pins `handle`. Each try carries the version of the object's shard from before
/// it began, so one that a node finishes after this has returned cannot undo a later unpin. The
/// caller may have read the first try's version already.
pub(super) async fn call_to_pin<C: Call<Reply = Result<(), VerifyError>>>(
    cluster: &Cluster,
    node_for: impl Fn(usize) -> Option<SocketAddr>,
    (handle, mut first_version, request): (Handle, Option<u64>, impl Fn(u64) -> C),
    pack_count: usize,
    deadlines: Deadlines,
) -> Result<(), VerifyError> {
    let (shard, mut backoff) = (cluster.catalog.shard_of(&handle.hash), RETRY_PAUSE);
    let mut tries = 0;
    loop {
        tries += 1;
        let request = request(match first_version.take() {
            Some(version) => version,
            None => cluster.catalog.version(shard).await?,
        });
        match call(cluster, &node_for, &request, pack_count, deadlines).await {
            // The pause is random, so that pins which compete for a quota take turns.
            Err(VerifyError::Outdated)
                if Instant::now() < deadlines.otherwise || tries < MIN_TRIES =>
            {
                sleep(backoff.mul_f64(rand::random())).await;
                backoff = (backoff * 2).min(LONGEST_BACKOFF);
            }
            verdict => return verdict,
        }
    }
}

/// Sends `request` to the node that `node_for` gives for each try, until one accepts it or refuses
/// it for good, or its deadline passes. Any node can answer, and a slow one may be cut off from
/// the catalog, so each try goes to another.
async fn call(
    cluster: &Cluster,
    node_for: impl Fn(usize) -> Option<SocketAddr>,
    request: &impl Call<Reply = Result<(), VerifyError>>,
    pack_count: usize,
    deadlines: Deadlines,
) -> Result<(), VerifyError> {
    let (mut limit, mut tries) = (TIMEOUT + TIMEOUT_PER_PACK * pack_count as u32, 0);
    loop {
        // A pack that went round a slow node is still on its way there, and this would follow it.
        let in_turn = (tries..tries + NODES_CONSIDERED).filter_map(&node_for);
        let node =
            in_turn.min_by_key(|&node| (cluster.is_queueing(node), cluster.is_suspect(node)));
        let node = node.ok_or_else(|| StoreError::unavailable("no node is up"))?;
        let call = cluster.network.call(node, request);
        let error = match Patience::within(limit, || cluster.is_queueing(node), call).await {
            Some(Ok(Err(error @ (VerifyError::Missing(_) | VerifyError::Unavailable(_))))) => error,
            Some(Ok(verdict)) => return verdict,
            Some(Err(error)) => VerifyError::Unavailable(error.to_string()),
            None => {
                limit *= 2;
                VerifyError::Unavailable("no node could check the object in time".into())
            }
        };
        tries += 1;
        let is_missing = matches!(error, VerifyError::Missing(_));
        let deadline = if is_missing { deadlines.if_missing } else { deadlines.otherwise };
        if Instant::now() >= deadline && tries >= MIN_TRIES {
            return Err(error);
        }
        sleep(RETRY_PAUSE).await;
    }
}
