//! `kiln status`.

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use indicatif::DecimalBytes;
use kiln_client::{Client, ClusterStatus, NodeStatus, ShardStatus};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{
    health::{ClusterHealth, HealthReport, kind_of_node},
    outage::Outage,
    replicas::ShardMember,
    storage,
};
use crate::{
    Context,
    errors::UNREACHABLE_CODE,
    output::{note, table},
};

/// How long to wait for the leaders before looking for a lost quorum. It is longer than an election
/// takes.
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
/// The longest wait for anything but the roster. Scripts ask for the status while nodes are
/// failing, and need a prompt answer.
const MAX_WAIT: Duration = Duration::from_secs(2);
const STORE_MAX_WAIT: Duration = Duration::from_secs(1);
/// Asking a node about its store opens a connection to it, so a larger cluster's stores are left to
/// `kiln storage`.
const MAX_STORES_ASKED: usize = 100;

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Exits with 1 if the cluster is degraded, and with 69 if it is unavailable.
    #[arg(long)]
    check: bool,
}

pub async fn show(context: &Context, StatusArgs { check }: StatusArgs) -> Result<ExitCode> {
    let client = context.connect().await?;
    let explain_delay = async {
        sleep(EXPLAIN_AFTER).await;
        if let Some(outage) = Outage::find(context).await {
            outage.problems().into_iter().for_each(note);
        }
        std::future::pending().await
    };
    let status = tokio::select! {
        status = client.status() => status?,
        never = explain_delay => never,
    };
    let report = health_report(&client, status).await;
    let header = ["NODE", "STATE", "RUNNING", "SLOTS", "MACHINE", "ADDRESS", "LABELS"];
    let nodes = table(header, report.status.nodes.iter().map(node_row));
    let text = [nodes, summary(&report).join("\n"), verdict(&report).join("\n")];
    context.print(to_json(&report)?, text.join("\n\n"))?;
    Ok(match report.health() {
        ClusterHealth::Degraded if check => ExitCode::FAILURE,
        ClusterHealth::Unavailable if check => UNREACHABLE_CODE.into(),
        _ => ExitCode::SUCCESS,
    })
}

/// The JSON of `kiln status`, for the web page. If a quorum is lost, this reports the outage
/// instead of waiting for a leader.
pub async fn report(context: &Context, client: &Client) -> Result<Value> {
    let outage = async {
        loop {
            sleep(EXPLAIN_AFTER).await;
            if let Some(outage) = Outage::find(context).await {
                return outage;
            }
        }
    };
    tokio::select! {
        status = client.status() => to_json(&health_report(client, status?).await),
        outage = outage => Ok(outage.to_json()),
    }
}

async fn health_report(client: &Client, status: ClusterStatus) -> HealthReport {
    let steady = Vec::from_iter(status.nodes.iter().filter(|it| !it.transient).cloned());
    let asked = if steady.len() <= MAX_STORES_ASKED { steady } else { Vec::new() };
    let (silent, report, stores) = tokio::join!(
        silent_among(client, &asked),
        HealthReport::of(client, status, MAX_WAIT),
        storage::ask_nodes(client, asked.clone(), STORE_MAX_WAIT),
    );
    let report = HealthReport { stores, silent, ..report };
    if !report.has_unreadable_packs() {
        return report;
    }
    // A store may have been slow to answer, or have ended its check just after the count.
    let stores = storage::ask_nodes(client, asked, storage::STATS_TIMEOUT).await;
    let recount = timeout(MAX_WAIT, client.store().count_short_packs()).await;
    let packs = recount.ok().and_then(Result::ok).or(report.packs);
    HealthReport { stores, packs, ..report }
}

/// The names of the nodes that are ready by their leaders' account, but do not answer a ping.
async fn silent_among(client: &Client, nodes: &[NodeStatus]) -> Vec<String> {
    let ping = async |node: &NodeStatus| {
        let answer = timeout(MAX_WAIT, client.leaders().ping(node.address)).await;
        (answer != Ok(true)).then(|| node.name.clone())
    };
    let pings = Vec::from_iter(nodes.iter().filter(|node| node.ready).map(ping));
    join_all(pings).await.into_iter().flatten().collect()
}

fn to_json(report: &HealthReport) -> Result<Value> {
    let HealthReport { status, survey, .. } = report;
    let mut json = serde_json::to_value(status)?;
    for &ShardStatus { shard, .. } in &status.shards {
        json["shards"][usize::from(shard.0)]["replicas"] = survey.members_json(shard);
    }
    json["health"] = json!(report.health());
    json["problems"] = json!(report.problems());
    json["notes"] = json!(Vec::from_iter(report.cost_of_two_domains()));
    json["capacity"] = json!(report.capacity());
    json["packs"] = json!(report.packs);
    json["store"] = json!(store_use(report).map(|(used_bytes, budget_bytes)| {
        json!({ "used_bytes": used_bytes, "budget_bytes": budget_bytes })
    }));
    Ok(json)
}

/// The bytes that packs use on the nodes that answered, and those nodes' total budget.
fn store_use(report: &HealthReport) -> Option<(u64, u64)> {
    let each = report.stores.iter().map(|(_, it)| (it.durable_bytes, it.budget_bytes));
    each.reduce(|a, b| (a.0.saturating_add(b.0), a.1.saturating_add(b.1)))
}

fn node_row(node: &NodeStatus) -> [String; 7] {
    let state = match (node.up, node.draining) {
        (false, _) if node.transient => "gone",
        (true, true) => "draining",
        (false, true) => "draining, DOWN",
        (true, false) if node.quarantined => "QUARANTINED",
        _ if node.leader => "leader",
        _ if node.transient => "transient",
        (true, false) => "up",
        (false, false) => "DOWN",
    };
    [
        node.name.clone(),
        state.into(),
        node.running.to_string(),
        node.slots.to_string(),
        node.rack.iter().fold(node.machine.clone(), |machine, rack| format!("{rack}/{machine}")),
        node.address.to_string(),
        Vec::from_iter(node.labels.iter().cloned()).join(","),
    ]
}

fn summary(report: &HealthReport) -> Vec<String> {
    let ClusterStatus { nodes, shards, demand, pools } = &report.status;
    let capacity = report.capacity();
    let mut lines = vec![format!(
        "capacity  {} of {} nodes in service, {} slots, {} attempts live",
        capacity.nodes,
        nodes.len(),
        capacity.slots,
        capacity.running
    )];
    lines.extend(release_line(nodes));
    if demand.is_empty() {
        lines.push("demand    no task waits for a node".into());
    }
    lines.extend(demand.iter().map(|it| {
        format!("demand    {} tasks wait for {} ({} slots)", it.waiting, kind_of_node(it), it.slots)
    }));
    lines.extend(pools.iter().map(|it| {
        format!("pool      {} has {} nodes, and work for {}", it.name, it.nodes, it.wanted_nodes)
    }));
    let room = store_use(report)
        .map_or("`kiln storage` shows the room left".into(), |(used, all)| {
            format!("copies take {} of {}", DecimalBytes(used), DecimalBytes(all))
        });
    lines.push(match report.packs {
        Some(packs) => format!("store     {room}; {} packs are short of copies", packs.short),
        None => format!("store     {room}; packs short of copies could not be counted now"),
    });
    lines.extend(shards.iter().map(|shard| shard_line(report, shard)));
    lines.extend(report.cost_of_two_domains().map(|cost| format!("note      {cost}")));
    lines
}

fn release_line(nodes: &[NodeStatus]) -> Option<String> {
    let version = nodes.iter().find_map(|it| it.wire_version)?;
    Some(format!("release   wire version {version}"))
}

fn shard_line(report: &HealthReport, ShardStatus { shard, leader, .. }: &ShardStatus) -> String {
    let members = report.survey.members(*shard);
    let replicas = Vec::from_iter(members.iter().map(ShardMember::label)).join(", ");
    let leader = leader.as_deref().unwrap_or("nobody");
    format!("shard {:<3} led by {leader}, with replicas on {replicas}", shard.0)
}

fn verdict(report: &HealthReport) -> Vec<String> {
    let word = match report.health() {
        ClusterHealth::Healthy => "healthy",
        ClusterHealth::Degraded => "DEGRADED",
        ClusterHealth::Unavailable => "UNAVAILABLE",
    };
    let problems = report.problems().into_iter().map(|problem| format!("  {problem}"));
    std::iter::once(word.into()).chain(problems).collect()
}
