//! `kiln status`.

use std::time::Duration;

use anyhow::Result;
use indicatif::DecimalBytes;
use kiln_client::{NodeStatus, ShardStatus, Status};
use kiln_consensus::ReplicaStatus;
use kiln_types::ShardId;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    checkup::{Checkup, Health, kind_of_node},
    replicas::Survey,
    storage,
};
use crate::{
    Context,
    output::{note, table},
};

/// Longer than an election.
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
/// Scripts ask for the status while nodes fail, so nothing but the roster is waited for longer.
const PATIENCE: Duration = Duration::from_secs(2);
const STORE_PATIENCE: Duration = Duration::from_secs(1);
/// Asking a node about its store takes a connection. On a larger cluster `kiln storage` does that.
const MAX_STORES_ASKED: usize = 100;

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
    let asked =
        if status.nodes.len() <= MAX_STORES_ASKED { status.nodes.clone() } else { Vec::new() };
    let (checkup, stores) = tokio::join!(
        Checkup::of(&client, status, PATIENCE),
        storage::ask_nodes(&client, asked, STORE_PATIENCE),
    );
    let checkup = Checkup { stores, ..checkup };
    let header = ["NODE", "STATE", "RUNNING", "SLOTS", "MACHINE", "ADDRESS", "LABELS"];
    let nodes = table(header, checkup.status.nodes.iter().map(node_row));
    let text = [nodes, summary(&checkup).join("\n"), verdict(&checkup).join("\n")];
    context.print(to_json(&checkup)?, text.join("\n\n"))
}

fn to_json(checkup: &Checkup) -> Result<Value> {
    let Checkup { status, survey, .. } = checkup;
    let mut json = serde_json::to_value(status)?;
    for &ShardStatus { shard, .. } in &status.shards {
        json["shards"][usize::from(shard.0)]["replicas"] = replicas_json(status, survey, shard);
    }
    json["health"] = json!(checkup.health());
    json["problems"] = json!(checkup.problems());
    json["capacity"] = json!(checkup.capacity());
    json["packs"] = json!(checkup.packs());
    json["store"] = json!(store_use(checkup).map(|(used_bytes, budget_bytes)| {
        json!({ "used_bytes": used_bytes, "budget_bytes": budget_bytes })
    }));
    Ok(json)
}

/// What copies take up on the nodes that answered, and what they may.
fn store_use(checkup: &Checkup) -> Option<(u64, u64)> {
    let each = checkup.stores.iter().map(|(_, it)| (it.durable_bytes, it.budget_bytes));
    each.reduce(|a, b| (a.0.saturating_add(b.0), a.1.saturating_add(b.1)))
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

fn node_row(node: &NodeStatus) -> [String; 7] {
    let state = match (node.up, node.draining) {
        (true, true) => "draining",
        (false, true) => "draining, DOWN",
        _ if node.leader => "leader",
        (true, false) => "up",
        (false, false) => "DOWN",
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

fn summary(checkup: &Checkup) -> Vec<String> {
    let (Status { nodes, shards, demand }, capacity) = (&checkup.status, checkup.capacity());
    let mut lines = vec![format!(
        "capacity  {} of {} nodes in service, {} slots, {} attempts live",
        capacity.nodes,
        nodes.len(),
        capacity.slots,
        capacity.running
    )];
    lines.extend(demand.is_empty().then(|| "demand    no task waits for a node".into()));
    lines.extend(demand.iter().map(|it| {
        format!("demand    {} tasks wait for {} ({} slots)", it.waiting, kind_of_node(it), it.slots)
    }));
    let room = store_use(checkup)
        .map_or("`kiln storage` shows the room left".into(), |(used, all)| {
            format!("copies take {} of {}", DecimalBytes(used), DecimalBytes(all))
        });
    lines.push(match checkup.packs() {
        Some(packs) => format!("store     {room}; {} packs are short of copies", packs.short),
        None => format!("store     {room}; packs short of copies could not be counted now"),
    });
    lines.extend(shards.iter().map(|shard| shard_line(checkup, shard)));
    lines
}

fn shard_line(checkup: &Checkup, ShardStatus { shard, leader, .. }: &ShardStatus) -> String {
    let name = |address| {
        let node = checkup.status.nodes.iter().find(|node| node.address == address);
        node.map_or(address.to_string(), |node| node.name.clone())
    };
    let replicas = Vec::from_iter(checkup.survey.of(*shard).into_keys().map(name)).join(", ");
    let leader = leader.as_deref().unwrap_or("nobody");
    format!("shard {:<3} led by {leader}, with replicas on {replicas}", shard.0)
}

fn verdict(checkup: &Checkup) -> Vec<String> {
    let word = match checkup.health() {
        Health::Healthy => "healthy",
        Health::Degraded => "DEGRADED",
        Health::Unavailable => "UNAVAILABLE",
    };
    let problems = checkup.problems().into_iter().map(|problem| format!("  {problem}"));
    std::iter::once(word.into()).chain(problems).collect()
}
