//! `kiln cluster drain`, `undrain` and `remove`.
//!
//! The shards move the work and the data, and continue if the command is interrupted. The command
//! follows their progress, evicts attempts when the grace period ends, and decides when the cluster
//! no longer depends on a node.

use std::{
    collections::BTreeSet,
    fmt::{self, Display},
    net::SocketAddr,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use kiln_client::{Client, DrainStep, NodeStatus};
use kiln_net::Principal;
use kiln_store::{IsSettled, Shards, ShortPack};
use kiln_types::{NodeId, ShardId};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::{find, health::HealthReport};
use crate::{
    Context,
    output::{name_list, note},
    units,
};

const REPORT_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct NodeNames {
    /// The nodes' names.
    #[arg(required = true, value_name = "NODE")]
    pub names: Vec<String>,
}

impl Display for NodeNames {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&name_list(&Vec::from_iter(self.names.iter().map(String::as_str))))
    }
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    pub nodes: NodeNames,
    /// How long the nodes' running tasks have to finish. The rest then restart on other nodes.
    #[arg(long, default_value = "1m", value_parser = units::duration, value_name = "TIME")]
    grace: Duration,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    pub nodes: NodeNames,
    /// Abandons packs that have no copy on a running node, instead of waiting for a copy to return.
    #[arg(long)]
    abandon_data: bool,
}

/// A drain or a removal of some nodes that is in progress.
struct DrainOperation<'a> {
    client: Client,
    names: &'a [String],
    max_wait: Duration,
    abandon_data: bool,
}

/// The addresses of the nodes that have been drained, and of the nodes that now hold replicas.
pub struct DrainedNodes {
    pub nodes: BTreeSet<SocketAddr>,
    pub replicas: BTreeSet<SocketAddr>,
}

pub async fn drain(
    context: &Context,
    DrainArgs { nodes, grace }: &DrainArgs,
) -> Result<DrainedNodes> {
    let drain = DrainOperation::new(context, nodes).await?;
    drain.begin(&drain.check_health().await?).await?;
    drain.until_empty(*grace).await
}

pub async fn undrain(context: &Context, nodes: NodeNames) -> Result<()> {
    let drain = DrainOperation::new(context, &nodes).await?;
    drain.nodes(&drain.check_health().await?)?;
    drain.take(DrainStep::Undo).await?;
    context.print(json!({ "nodes": nodes.names }), format!("{nodes}: back in service"))
}

/// Returns once the nodes are revoked, and no shard knows them.
pub async fn remove(context: &Context, args: &RemoveArgs) -> Result<DrainedNodes> {
    let drain = DrainOperation {
        abandon_data: args.abandon_data,
        ..DrainOperation::new(context, &args.nodes).await?
    };
    let mut report = drain.check_health().await?;
    drain.ensure_down(&report)?;
    drain.begin(&report).await?;
    let drained = drain.until_empty(Duration::ZERO).await?;
    let revoke = |name: &String| drain.client.revoke(Principal::Node(name.clone()));
    try_join_all(drain.names.iter().map(revoke)).await?;
    // A shard refuses to forget a node that it still believes is up, so repeat the step.
    while report.status.nodes.iter().any(|node| drain.names.contains(&node.name)) {
        drain.take(DrainStep::Forget).await?;
        report.pause().await;
        report = drain.check_health().await?;
        drain.ensure_down(&report)?;
    }
    Ok(drained)
}

impl<'a> DrainOperation<'a> {
    async fn new(context: &Context, NodeNames { names }: &'a NodeNames) -> Result<Self> {
        let client = context.connect().await?;
        Ok(Self { client, names, max_wait: context.timeout, abandon_data: false })
    }

    /// Checks the cluster's health. Each drain step briefly closes the nodes' sessions, which must
    /// not be mistaken for the nodes being down. So this waits until each node has a session again,
    /// or shard 0 has declared it down.
    async fn check_health(&self) -> Result<HealthReport> {
        loop {
            let report = HealthReport::take(&self.client, self.max_wait).await?;
            let roster = self.client.leaders().roster().await.unwrap_or_default();
            let is_between_sessions = |node: &NodeStatus| {
                !node.up
                    && self.names.contains(&node.name)
                    && roster.iter().any(|it| it.is_up() && it.info.name == node.name)
            };
            if !report.status.nodes.iter().any(is_between_sessions) {
                return Ok(report);
            }
            report.pause().await;
        }
    }

    fn nodes<'c>(&self, report: &'c HealthReport) -> Result<Vec<&'c NodeStatus>> {
        self.names.iter().map(|name| find(&report.status, name)).collect()
    }

    async fn take(&self, step: DrainStep) -> Result<()> {
        try_join_all(self.names.iter().map(|name| self.client.drain(name, step))).await?;
        Ok(())
    }

    fn ensure_down(&self, report: &HealthReport) -> Result<()> {
        for NodeStatus { name, up, .. } in &report.status.nodes {
            ensure!(
                !(*up && self.names.contains(name)),
                "{name} is running; drain it, then stop it, then remove it"
            );
        }
        Ok(())
    }

    async fn begin(&self, report: &HealthReport) -> Result<()> {
        self.nodes(report)?;
        let HealthReport { status, survey, .. } = report;
        let stays = |node: &&NodeStatus| node.is_in_service() && !self.names.contains(&node.name);
        let left = status.nodes.iter().filter(stays).count();
        let needed =
            status.shards.iter().map(|it| survey.voter_count(it.shard)).fold(1, usize::max);
        ensure!(
            left >= needed,
            "that would leave {left} nodes in service, and a shard's replicas need {needed}; \
             add a node first, or just stop this one if it is coming back"
        );
        self.take(DrainStep::Begin).await
    }

    async fn until_empty(&self, grace: Duration) -> Result<DrainedNodes> {
        let began = Instant::now();
        let mut said = String::new();
        let mut said_at = Instant::now();
        // The count of packs is reliable only if it was taken after the stores had reported all
        // theirs.
        let mut is_settled = false;
        loop {
            let report = self.check_health().await?;
            let nodes = self.nodes(&report)?;
            ensure!(
                nodes.iter().all(|it| it.draining),
                "someone has put the nodes back in service"
            );
            let mut left = self.remaining_work(&report, &nodes).await;
            if left.is_empty() && is_settled {
                let shards = report.status.shards.iter();
                let replicas = shards
                    .flat_map(|it| report.survey.members(it.shard))
                    .map(|it| it.address)
                    .collect();
                return Ok(DrainedNodes {
                    nodes: nodes.iter().map(|it| it.address).collect(),
                    replicas,
                });
            }
            if began.elapsed() >= grace && nodes.iter().any(|node| node.running > 0) {
                self.take(DrainStep::Evict).await?;
            }
            is_settled = left.is_empty() && self.are_settled(&nodes).await;
            if left.is_empty() {
                left.push("the last packs to be reported".into());
            }
            let message = format!("waiting for {}", left.join("; "));
            if message != said && said_at.elapsed() >= REPORT_EVERY {
                note(&message);
                (said, said_at) = (message, Instant::now());
            }
            report.pause().await;
        }
    }

    /// Describes the attempts, replicas and packs that still depend on `nodes`, or why that is not
    /// known.
    async fn remaining_work(&self, report: &HealthReport, nodes: &[&NodeStatus]) -> Vec<String> {
        let Some(short) = report.short_packs(&self.client, self.max_wait).await else {
            return vec!["every shard to answer".into()];
        };
        let ids = Vec::from_iter(self.names.iter().map(|name| NodeId::from_name(name)));
        let rests_here = |pack: &&ShortPack| ids.iter().any(|id| pack.lapsed.contains(id));
        let (moving, unreadable): (Vec<_>, Vec<_>) =
            short.iter().filter(rests_here).partition(|pack| pack.readable_copies > 0);
        let may_have_replica = |&shard: &ShardId| report.survey.may_have_replica_on(shard, &ids);
        let counts = [
            (nodes.iter().map(|node| node.running as usize).sum(), "attempts to end"),
            (
                report.status.shards.iter().map(|it| it.shard).filter(may_have_replica).count(),
                "replicas to move",
            ),
            (moving.len(), "packs to be copied"),
            (
                if self.abandon_data { 0 } else { unreadable.len() },
                "packs whose every holder is down (`remove --abandon-data` gives them up)",
            ),
        ];
        let counts = counts.into_iter().filter(|&(count, _)| count > 0);
        counts.map(|(count, what)| format!("{count} {what}")).collect()
    }

    async fn are_settled(&self, nodes: &[&NodeStatus]) -> bool {
        let ask = async |node: &&NodeStatus| {
            let call = self.client.leaders().network().call(node.address, &IsSettled);
            !node.up || matches!(timeout(self.max_wait, call).await, Ok(Ok(true)))
        };
        join_all(nodes.iter().map(ask)).await.into_iter().all(|is_settled| is_settled)
    }
}
