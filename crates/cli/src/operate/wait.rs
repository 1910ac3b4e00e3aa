//! `kiln cluster wait`: the step between one node's restart and the next's.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde_json::json;
use tokio::time::Instant;

use super::{health::HealthReport, safety};
use crate::{Context, output::name_list};

#[derive(clap::Args)]
pub struct WaitArgs {
    /// The nodes that must be ready. Default: all that are neither draining nor transient.
    nodes: Vec<String>,
}

pub async fn run(context: &Context, WaitArgs { nodes }: WaitArgs) -> Result<()> {
    let client = context.connect().await?;
    let deadline = Instant::now() + context.timeout;
    if !client.is_operator() {
        return Err(kiln_client::Error::NotOperator.into());
    }
    loop {
        let began = Instant::now();
        let report = HealthReport::take(&client, context.timeout).await?;
        let mut awaited = report.shard_problems();
        awaited.extend(absent(&report, &nodes));
        // No wait would let a cluster of one node do without it.
        if awaited.is_empty() && report.status.nodes.len() == 1 {
            return context.print(json!({ "ready": true }), "ready, but it has no node to spare");
        }
        awaited.extend(report.fragile_shards());
        // The full test calls every node, so it is made only once the leaders know of no obstacle.
        if awaited.is_empty() {
            awaited = safety::obstacles_to_losing_a_machine(&client, context.timeout).await;
        }
        if awaited.is_empty() {
            return context.print(json!({ "ready": true }), "ready: another machine may go");
        }
        if Instant::now() > deadline {
            bail!(
                "not ready yet, so stop no other node; raise --timeout, or fix this: {}",
                awaited.join("; ")
            );
        }
        report.pause_after(began).await;
    }
}

fn absent(report: &HealthReport, named: &[String]) -> Option<String> {
    let nodes = report.status.nodes.iter();
    let ready: BTreeSet<_> = nodes.filter(|it| it.ready).map(|it| &*it.name).collect();
    let mut absent = match named {
        [] => {
            Vec::from_iter(report.steady_nodes().filter(|it| !it.draining).map(|node| &*node.name))
        }
        named => Vec::from_iter(named.iter().map(String::as_str)),
    };
    absent.retain(|name| !ready.contains(name));
    (!absent.is_empty()).then(|| format!("{} must join", name_list(&absent)))
}
