//! Whether the nodes that stay have room for the data of those that are drained.

use anyhow::{Result, ensure};
use kiln_client::{Client, NodeStatus};
use kiln_format::MAX_PACK_BYTES;
use kiln_store::Stats;

use super::{
    health::HealthReport,
    storage::{STATS_TIMEOUT, ask_nodes},
};
use crate::output::name_list;

const ADVICE: &str = "raise disk_bytes, add nodes, unpin or delete jobs";

async fn survey(client: &Client, report: &HealthReport) -> Vec<(NodeStatus, Stats)> {
    ask_nodes(client, report.keepers().cloned().collect(), STATS_TIMEOUT).await
}

/// Fails if the data of `names` does not fit on the nodes that stay.
pub async fn ensure_data_fits(
    client: &Client,
    report: &HealthReport,
    names: &[String],
) -> Result<()> {
    let stays = |node: &NodeStatus| node.is_in_service() && !names.contains(&node.name);
    let (staying, leaving): (Vec<_>, Vec<_>) =
        survey(client, report).await.into_iter().partition(|it| stays(&it.0));
    // A node that does not answer may have room, and fewer than three are asked for fewer copies.
    if staying.len() < report.keepers().filter(|it| stays(it)).count().max(3) {
        return Ok(());
    }
    // A node keeps its copies when it has been drained, so one that has begun may have none to move.
    let moving = leaving.iter().filter(|it| !it.0.draining);
    let data_bytes: u64 = moving.map(|it| it.1.durable_bytes).sum();
    let room_bytes = staying.iter().map(|it| it.1.usable_bytes()).fold(0, u64::saturating_add);
    ensure!(
        data_bytes <= room_bytes,
        "the nodes that stay have room for {} MiB, and {} MiB must move; {ADVICE}",
        room_bytes >> 20,
        data_bytes.div_ceil(1 << 20)
    );
    Ok(())
}

/// Names the nodes in service that may be refusing copies, if there are any.
pub async fn lack_of_room(client: &Client, report: &HealthReport) -> Option<String> {
    let mut full = survey(client, report).await;
    full.retain(|(node, it)| !node.draining && it.usable_bytes() < 2 * MAX_PACK_BYTES as u64);
    let names = Vec::from_iter(full.iter().map(|it| &*it.0.name));
    (!names.is_empty()).then(|| format!("room on {} ({ADVICE})", name_list(&names)))
}
