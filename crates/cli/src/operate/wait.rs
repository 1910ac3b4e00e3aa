//! `kiln cluster wait`: the step between one node's restart and the next's.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use kiln_store::ShortPack;
use kiln_types::PackId;
use serde_json::json;
use tokio::time::Instant;

use super::health::HealthReport;
use crate::{Context, output::name_list};

#[derive(clap::Args)]
pub struct WaitArgs {
    /// The nodes that must be ready. Default: all that are not draining.
    nodes: Vec<String>,
}

pub async fn run(context: &Context, WaitArgs { nodes }: WaitArgs) -> Result<()> {
    let client = context.connect().await?;
    let deadline = Instant::now() + context.timeout;
    if !client.is_operator() {
        return Err(kiln_client::Error::NotOperator.into());
    }
    let mut short_so_far = None;
    loop {
        let report = HealthReport::take(&client, context.timeout).await?;
        let mut awaited = report.shard_problems();
        awaited.extend(absent(&report, &nodes));
        // A node's copies do not count while it is down, so check the packs only once it is back.
        match &report.short_packs(&client, context.timeout).await {
            _ if !awaited.is_empty() => short_so_far = None,
            Some(short) => awaited.extend(still_short(&mut short_so_far, short)),
            None => awaited.push("the packs could not be counted".into()),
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
        report.pause().await;
    }
}

fn absent(report: &HealthReport, named: &[String]) -> Option<String> {
    let nodes = report.status.nodes.iter();
    let ready: BTreeSet<_> = nodes.clone().filter(|it| it.ready).map(|it| &*it.name).collect();
    let mut absent = match named {
        [] => Vec::from_iter(nodes.filter(|node| !node.draining).map(|node| &*node.name)),
        named => Vec::from_iter(named.iter().map(String::as_str)),
    };
    absent.retain(|name| !ready.contains(name));
    (!absent.is_empty()).then(|| format!("{} must join", name_list(&absent)))
}

/// Describes the packs that are still under-replicated. Under load there are always new packs whose
/// second holder has not reported yet, so only packs that were short at every check count.
fn still_short(short_so_far: &mut Option<BTreeSet<PackId>>, short: &[ShortPack]) -> Option<String> {
    let now = short.iter().filter(|it| it.readable_copies < 2 || !it.lapsed.is_empty());
    let always = now
        .map(|it| it.pack)
        .filter(|it| short_so_far.as_ref().is_none_or(|short_so_far| short_so_far.contains(it)))
        .collect();
    let count = short_so_far.insert(always).len();
    (count > 0).then(|| format!("{count} packs are short of copies"))
}
