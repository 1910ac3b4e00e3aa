//! `kiln storage`: how full each node's store is.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::DecimalBytes;
use kiln_client::{Client, Error, NodeStatus};
use kiln_store::{GetStats, Stats};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::Context;

pub(super) const STATS_TIMEOUT: Duration = Duration::from_secs(5);

/// The store statistics of each node that is up and answers.
pub async fn survey(client: &Client) -> Result<Vec<(NodeStatus, Stats)>> {
    Ok(ask_nodes(client, client.status().await?.nodes, STATS_TIMEOUT).await)
}

/// The store statistics of each of `nodes` that is up and answers within `max_wait`.
pub(super) async fn ask_nodes(
    client: &Client,
    nodes: Vec<NodeStatus>,
    max_wait: Duration,
) -> Vec<(NodeStatus, Stats)> {
    let ask = |node: NodeStatus| async move {
        let call = client.leaders().network().call(node.address, &GetStats);
        Some((node, timeout(max_wait, call).await.ok()?.ok()?))
    };
    let up = nodes.into_iter().filter(|node| node.up);
    stream::iter(up).map(ask).buffered(128).filter_map(std::future::ready).collect().await
}

pub async fn show(context: &Context) -> Result<()> {
    let (json, text) = report(&context.connect().await?).await?;
    context.print(json, text)
}

/// The report as JSON, which the web page also uses, and as text.
pub async fn report(client: &Client) -> Result<(Value, String)> {
    let nodes = survey(client).await?;
    let short_packs = client.store().count_short_packs().await.map_err(Error::from)?.short;
    let json = |(node, stats): &(NodeStatus, Stats)| {
        let mut json = json!(stats);
        json["name"] = json!(node.name);
        json
    };
    let width = nodes.iter().map(|(node, _)| node.name.len()).fold(4, usize::max);
    let row = |name: &str, cells: [String; 5]| {
        cells.iter().fold(format!("{name:width$}"), |row, cell| format!("{row}  {cell:>10}"))
    };
    let mut lines =
        vec![row("NODE", ["COPIES", "CACHE", "BUDGET", "PACKS", "DAMAGED"].map(String::from))];
    for (node, it) in &nodes {
        let size = |bytes| DecimalBytes(bytes).to_string();
        let [copies, cache, budget] = [it.durable_bytes, it.cache_bytes, it.budget_bytes].map(size);
        let [packs, damaged] = [it.packs, it.damaged_packs].map(|count| count.to_string());
        lines.push(row(&node.name, [copies, cache, budget, packs, damaged]));
    }
    lines.push(format!("\n{short_packs} packs are short of copies"));
    let nodes = Vec::from_iter(nodes.iter().map(json));
    Ok((json!({ "nodes": nodes, "short_packs": short_packs }), lines.join("\n")))
}
