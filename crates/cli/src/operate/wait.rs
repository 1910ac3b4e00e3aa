//! `kiln cluster wait`: the step between one node's restart and the next's.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use kiln_store::ShortPack;
use kiln_types::PackId;
use serde_json::json;
use tokio::time::Instant;

use super::{checkup::Checkup, some_of};
use crate::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The nodes that must be ready. Default: all that are not draining.
    nodes: Vec<String>,
}

pub async fn run(context: &Context, Args { nodes }: Args) -> Result<()> {
    let (client, deadline) = (context.connect().await?, Instant::now() + context.timeout);
    let mut thin = None;
    loop {
        let checkup = Checkup::take(&client, context.timeout).await?;
        let mut awaited = checkup.shard_problems();
        awaited.extend(absent(&checkup, &nodes));
        // A node's copies stop counting when it goes, so packs are looked at only once it is back.
        match &checkup.short {
            _ if !awaited.is_empty() => thin = None,
            Some(short) => awaited.extend(still_thin(&mut thin, short)),
            None => awaited.push("the packs could not be counted".into()),
        }
        if awaited.is_empty() {
            return context.print(json!({ "ready": true }), "ready: another machine may go");
        }
        if Instant::now() > deadline {
            bail!(
                "not ready yet, so stop no other node; raise --timeout, or mend this: {}",
                awaited.join("; ")
            );
        }
        checkup.pause().await;
    }
}

fn absent(checkup: &Checkup, named: &[String]) -> Option<String> {
    let nodes = checkup.status.nodes.iter();
    let ready: BTreeSet<_> = nodes.clone().filter(|it| it.ready).map(|it| &*it.name).collect();
    let mut absent = match named {
        [] => Vec::from_iter(nodes.filter(|node| !node.draining).map(|node| &*node.name)),
        named => Vec::from_iter(named.iter().map(String::as_str)),
    };
    absent.retain(|name| !ready.contains(name));
    (!absent.is_empty()).then(|| format!("{} must join", some_of(&absent)))
}

/// Under load there are always new packs whose second holder has yet to report. So only those that
/// have been thin at every look are waited for.
fn still_thin(thin: &mut Option<BTreeSet<PackId>>, short: &[ShortPack]) -> Option<String> {
    let now = short.iter().filter(|it| it.readable_copies < 2 || !it.lapsed.is_empty());
    let always = now
        .map(|it| it.pack)
        .filter(|it| thin.as_ref().is_none_or(|thin| thin.contains(it)))
        .collect();
    let count = thin.insert(always).len();
    (count > 0).then(|| format!("{count} packs are short of copies"))
}
