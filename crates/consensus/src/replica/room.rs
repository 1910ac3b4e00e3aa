//! Finds how large a state the shard's disks have room for.

use std::{cmp::Reverse, convert::Infallible, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;

use super::{ReplicaHandle, leadership::LeaderState};
use crate::peers::wire::GetRoom;

const INTERVAL: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn run(handle: &ReplicaHandle, leader: &LeaderState) -> Infallible {
    loop {
        if let Some(room_bytes) = measure(handle, leader).await {
            *leader.room_bytes.lock() = Some(room_bytes);
        }
        sleep(INTERVAL).await;
    }
}

/// The room that a majority of the voters have, so that one full disk refuses no job. It is unknown
/// unless a majority say.
async fn measure(handle: &ReplicaHandle, leader: &LeaderState) -> Option<u64> {
    let own_bytes = handle.files.room_bytes().await?;
    let members = leader.running.metric(|it| it.membership_config.membership().clone());
    let others = members.voter_ids().filter(|&id| id != leader.running.id());
    let others = Vec::from_iter(others.filter_map(|id| members.get_node(&id)));
    let request = GetRoom(handle.shard());
    let asked =
        Vec::from_iter(others.iter().map(|it| handle.peers.call(it, &request, ASK_TIMEOUT)));
    let mut rooms = Vec::from_iter(join_all(asked).await.into_iter().flatten().flatten());
    rooms.push(own_bytes);
    rooms.sort_by_key(|&room_bytes| Reverse(room_bytes));
    rooms.get(others.len().div_ceil(2)).copied()
}
