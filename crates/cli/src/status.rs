//! `kiln status`.

use std::time::Duration;

use anyhow::Result;
use kiln_client::{NodeStatus, ShardStatus, Status};
use kiln_consensus::ReplicaStatus;
use kiln_types::ShardId;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{Context, output::note, replicas::Survey};

/// Longer than an election.
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);

pub async fn show(context: &Context) -> Result<()> {
    let client = context.connect().await?;
    let shard_count = client.leaders().shard_count();
    let explain_delay = async {
        sleep(EXPLAIN_AFTER).await;
        Survey::take(&client).await.troubles(shard_count).into_iter().for_each(note);
        std::future::pending().await
    };
    let status = tokio::select! {
        status = client.status() => status?,
        never = explain_delay => never,
    };
    let survey = Survey::take(&client).await;
    let mut json = serde_json::to_value(&status)?;
    for shard in ShardId::all(shard_count) {
        json["shards"][usize::from(shard.0)]["replicas"] = replicas_json(&status, &survey, shard);
    }
    context.print(json, [vec![table(&status)], survey.troubles(shard_count)].concat().join("\n"))
}

fn replicas_json(status: &Status, survey: &Survey, shard: ShardId) -> Value {
    let describe = |(address, replica): (_, Option<&ReplicaStatus>)| {
        json!({
            "node": status.nodes.iter().find(|node| node.address == address).map(|node| &node.name),
            "address": address,
            "role": replica.map_or("silent".into(), |it| format!("{:?}", it.role).to_lowercase()),
            "trouble": replica.and_then(|it| it.trouble.as_ref()),
        })
    };
    survey.of(shard).into_iter().map(describe).collect()
}

fn table(Status { nodes, shards }: &Status) -> String {
    let header =
        ["NODE", "STATE", "RUNNING", "SLOTS", "MACHINE", "ADDRESS", "LABELS"].map(String::from);
    let rows: Vec<_> = std::iter::once(header).chain(nodes.iter().map(node_row)).collect();
    let widths: [usize; 7] =
        std::array::from_fn(|i| rows.iter().map(|row| row[i].len()).max().unwrap_or(0));
    let line = |row: &[String; 7]| {
        let cells: String =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    let up: Vec<_> = nodes.iter().filter(|node| node.up).collect();
    let slots: u32 = up.iter().map(|node| node.slots).sum();
    let summary = format!("\n{} of {} nodes up, with {slots} slots", up.len(), nodes.len());
    rows.iter()
        .map(line)
        .chain([summary])
        .chain(shards.iter().map(shard_line))
        .collect::<Vec<_>>()
        .join("\n")
}

fn node_row(node: &NodeStatus) -> [String; 7] {
    let state = match (node.up, node.leader) {
        (_, true) => "leader",
        (true, _) => "up",
        (false, _) => "DOWN",
    };
    [
        node.name.clone(),
        state.into(),
        node.running.to_string(),
        node.slots.to_string(),
        node.machine.clone(),
        node.address.to_string(),
        Vec::from_iter(node.labels.iter().cloned()).join(","),
    ]
}

fn shard_line(ShardStatus { shard, leader, waiting }: &ShardStatus) -> String {
    match leader {
        Some(leader) => format!("shard {shard}: led by {leader}, {waiting} tasks waiting"),
        None => format!("shard {shard}: NO LEADER; restart or reconnect the nodes that are down"),
    }
}
