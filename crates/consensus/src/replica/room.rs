//! Finds how large a state the shard's disks have room for.

use std::{cmp::Reverse, convert::Infallible, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{ReplicaHandle, leadership::LeaderState};
use crate::peers::wire::GetRoom;

const INTERVAL: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// A voter that restarts does not make the shard go by a smaller disk than its own.
const AWAIT_SILENT_FOR: Duration = Duration::from_secs(60);

pub(super) async fn run(handle: &ReplicaHandle, leader: &LeaderState) -> Infallible {
    let mut all_answered = Instant::now();
    loop {
        if let Some((room_bytes, is_whole)) = measure(handle, leader).await {
            if is_whole {
                all_answered = Instant::now();
            }
            if is_whole || all_answered.elapsed() > AWAIT_SILENT_FOR {
                *leader.room_bytes.lock() = Some(room_bytes);
            }
        }
        sleep(INTERVAL).await;
    }
}

/// The room that a majority of the voters have, so that one full disk refuses no job, and whether all
/// of them answered. It is unknown unless a majority did.
async fn measure(handle: &ReplicaHandle, leader: &LeaderState) -> Option<(u64, bool)> {
    let own_bytes = handle.files.room_bytes().await?;
    let members = leader.running.metric(|it| it.membership_config.membership().clone());
    let others = members.voter_ids().filter(|&id| id != leader.running.id());
    let others = Vec::from_iter(others.filter_map(|id| members.get_node(&id)));
    let request = GetRoom(handle.shard());
    let asked =
        Vec::from_iter(others.iter().map(|it| {
            crate::peers::call(&handle.peers.network, it.address, &request, ASK_TIMEOUT)
        }));
    let mut rooms = Vec::from_iter(join_all(asked).await.into_iter().flatten().flatten());
    rooms.push(own_bytes);
    rooms.sort_by_key(|&room_bytes| Reverse(room_bytes));
    Some((*rooms.get(others.len().div_ceil(2))?, rooms.len() > others.len()))
}
