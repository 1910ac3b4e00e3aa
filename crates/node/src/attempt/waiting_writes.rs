//! Lets a node take other work while some of its attempts wait to store what they wrote: for disk
//! space, or for shard 0 to check their user's quota.

use std::time::Duration;

use kiln_store::Store;
use kiln_worker::Attempt;
use tokio::time::sleep;

const POLL_EVERY: Duration = Duration::from_millis(250);

/// Awaits `work` for an attempt that holds no slot. `is_load` says whether the attempt normally
/// counts towards the node's load: true for a guest that waits for the store, and false for one
/// that has ended.
///
/// While the attempt's writes wait, it counts as load only if too many bytes are already
/// waiting. So other tasks can use its slot, but the node does not fill its memory with results
/// that it cannot store.
pub(crate) async fn yield_while_writes_wait<T>(
    store: &Store,
    attempt: &Attempt,
    is_load: bool,
    work: impl Future<Output = T>,
) -> T {
    let watch = async {
        let mut counts = is_load;
        loop {
            sleep(POLL_EVERY).await;
            let is_waiting = store.has_waiting_writes(attempt.id());
            let should_count = if is_waiting { store.is_backed_up() } else { is_load };
            if std::mem::replace(&mut counts, should_count) != should_count {
                attempt.count_as_load(should_count);
            }
        }
    };
    tokio::select! {
        biased;
        value = work => value,
        never = watch => never,
    }
}
