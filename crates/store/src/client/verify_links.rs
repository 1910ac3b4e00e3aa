//! Makes and retries the calls that have a node verify all of an object's links: commits and pins.

use std::{net::SocketAddr, time::Duration};

use kiln_net::{Call, Network};
use tokio::time::{Instant, sleep, timeout};

use crate::{StoreError, wire::VerifyError};

const TIMEOUT: Duration = Duration::from_secs(5);
const TIMEOUT_PER_PACK: Duration = Duration::from_millis(5);
const MIN_TRIES: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Sends `request` to the node that `node_for` gives for each try, until one accepts it or refuses
/// it for good, or the `deadline` passes. Any node can answer, and a slow one may be cut off from
/// the catalog, so each try goes to another.
pub(super) async fn call(
    network: &Network,
    node_for: impl Fn(usize) -> Option<SocketAddr>,
    request: &impl Call<Reply = Result<(), VerifyError>>,
    pack_count: usize,
    deadline: Instant,
) -> Result<(), VerifyError> {
    let (mut limit, mut tries) = (TIMEOUT + TIMEOUT_PER_PACK * pack_count as u32, 0);
    loop {
        let node = node_for(tries).ok_or_else(|| StoreError::unavailable("no node is up"))?;
        let error = match timeout(limit, network.call(node, request)).await {
            Ok(Ok(Err(error @ (VerifyError::Missing(_) | VerifyError::Unavailable(_))))) => error,
            Ok(Ok(verdict)) => return verdict,
            Ok(Err(error)) => VerifyError::Unavailable(error.to_string()),
            Err(_) => {
                limit *= 2;
                VerifyError::Unavailable("no node could check the object in time".into())
            }
        };
        tries += 1;
        if Instant::now() >= deadline && tries >= MIN_TRIES {
            return Err(error);
        }
        sleep(RETRY_PAUSE).await;
    }
}
