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

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kiln_client::{Client, DrainStep, NodeEntry, NodeStatus, resolve};
use kiln_net::Principal;
use kiln_types::{Durability, FarmNode, LayoutFlaw, NodeId, ShardId};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{
    find,
    health::HealthReport,
    replicas::ReplicaSurvey,
    room::{ensure_data_fits, lack_of_room},
    safety::{Departure, counted},
};
use crate::{
    Context,
    cluster::{
        BARRED, config_of_leader, ensure_has_joined, ensure_node_name, names, pool_of_member,
    },
    output::{name_list, note},
    units,
};

const REPORT_EVERY: Duration = Duration::from_secs(2);
/// The stores are asked about their room each time that a drain has stood still for this long.
const STALLED_AFTER: Duration = Duration::from_secs(20);
/// A shard that can move its voters out of one rack has usually done so by then.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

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
    /// Those of them that no shard knows, but that are enrolled, or in a pool, or that the cluster's folder lists.
    forgotten: BTreeSet<&'a String>,
    /// Those that are transient, and so may be forgotten at any step.
    transient: BTreeSet<&'a String>,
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
    let mut drain = DrainOperation::new(context, nodes).await?;
    let report = drain.check_health().await?;
    drain.classify(&report, &[]);
    for name in &drain.forgotten {
        ensure_has_joined(&drain.client, name, "nothing was drained").await?;
    }
    if !drain.are_all_transient() {
        ensure_data_fits(&drain.client, &report, drain.names).await?;
    }
    drain.begin(&report).await?;
    drain.until_empty(*grace).await
}

pub async fn undrain(context: &Context, nodes: NodeNames) -> Result<()> {
    let drain = DrainOperation::new(context, &nodes).await?;
    let report = drain.check_health().await?;
    drain.nodes(&report)?;
    let hosts = config_of_leader(&drain.client, drain.max_wait).await?.replicas_on;
    let before = report.status.farm(&hosts, |it| !it.draining);
    let after = report.status.farm(&hosts, |it| !it.draining || nodes.names.contains(&it.name));
    if let Some(flaw) = LayoutFlaw::caused(&before, &after) {
        bail!("{nodes} cannot be put back in service: {flaw}");
    }
    drain.take(DrainStep::Undo).await?;
    context.print(json!({ "nodes": nodes.names }), format!("{nodes}: back in service"))
}

/// Returns once the nodes are revoked, and no shard knows them. The shards need not know one that
/// the folder has `listed`, since an earlier try may have got that far.
pub async fn remove(
    context: &Context,
    args: &RemoveArgs,
    listed: &[NodeEntry],
) -> Result<DrainedNodes> {
    let mut drain = DrainOperation {
        abandon_data: args.abandon_data,
        ..DrainOperation::new(context, &args.nodes).await?
    };
    let mut report = drain.check_health().await?;
    drain.ensure_down(&report)?;
    drain.classify(&report, listed);
    let dir = &context.cluster_dir()?;
    // Only the registry remembers a transient node that has been away for long.
    for name in drain.names.iter().filter(|it| find(&report.status, it).is_err()) {
        ensure!(
            !drain.forgotten.insert(name)
                || names::revoke_if_known(&drain.client, dir, Principal::Node(name.clone()))
                    .await?,
            "the cluster has no node `{name}`, so it was not revoked; check the name, or remove it from the folder where it was planned"
        );
        if pool_of_member(name).is_some() {
            names::revoke(&drain.client, dir, Principal::Node(name.clone())).await?;
            ensure_has_joined(&drain.client, name, BARRED).await?;
        }
    }
    drain.begin(&report).await?;
    let mut drained = drain.until_empty(Duration::ZERO).await?;
    let forgotten = listed.iter().filter(|it| drain.forgotten.contains(&it.name));
    let is_unused = |&it: &SocketAddr| report.status.nodes.iter().all(|node| node.address != it);
    drained.nodes.extend(forgotten.filter_map(|it| resolve(&it.address).ok()).filter(is_unused));
    let revoke = |name: &String| names::revoke(&drain.client, dir, Principal::Node(name.clone()));
    try_join_all(drain.names.iter().map(revoke)).await?;
    // A shard refuses to forget a node that it still believes is up, so repeat the step.
    loop {
        drain.take(DrainStep::Forget).await?;
        report.pause().await;
        report = drain.check_health().await?;
        drain.ensure_down(&report)?;
        if !report.status.nodes.iter().any(|node| drain.names.contains(&node.name)) {
            return Ok(drained);
        }
    }
}

/// A step that was sent to a shard which the rule about racks has stopped would wait there, and take
/// effect whenever that shard went on.
async fn ensure_shards_commit(client: &Client) -> Result<()> {
    let began = Instant::now();
    loop {
        let survey = ReplicaSurvey::take(client).await;
        if survey.held_shards().is_empty() {
            return Ok(());
        }
        if began.elapsed() >= STOPPED_AFTER {
            let nodes = client.status().await?.nodes;
            let held = survey.with_names(nodes.iter().map(|it| &it.name)).held_shards();
            bail!("nothing was changed, since {}", held[0]);
        }
        sleep(STOPPED_AFTER / 10).await;
    }
}

impl<'a> DrainOperation<'a> {
    async fn new(context: &Context, NodeNames { names }: &'a NodeNames) -> Result<Self> {
        names.iter().try_for_each(|name| ensure_node_name(name))?;
        let client = context.connect().await?;
        ensure_shards_commit(&client).await?;
        let ((forgotten, transient), max_wait) = (Default::default(), context.timeout);
        Ok(Self { client, names, forgotten, transient, max_wait, abandon_data: false })
    }

    fn classify(&mut self, HealthReport { status, .. }: &HealthReport, listed: &[NodeEntry]) {
        for name in self.names {
            let is_in_pool = status.pools.iter().any(|it| pool_of_member(name) == Some(&it.name));
            let known = find(status, name).ok();
            if known.is_none() && (is_in_pool || listed.iter().any(|it| it.name == *name)) {
                self.forgotten.insert(name);
            }
            if known.map_or(is_in_pool, |it| it.transient) {
                self.transient.insert(name);
            }
        }
    }

    /// If so, they hold nothing, and their going does not depend on how the rest of the farm is.
    fn are_all_transient(&self) -> bool {
        self.names.iter().all(|name| self.transient.contains(name))
    }

    /// Checks the cluster's health. Each drain step briefly closes the nodes' sessions, which must
    /// not be mistaken for the nodes being down. So this waits until each node has a session again,
    /// or shard 0 has declared it down.
    async fn check_health(&self) -> Result<HealthReport> {
        loop {
            let report = HealthReport::take(&self.client, self.max_wait).await?;
            let roster = self.client.leaders().members().await.unwrap_or_default();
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
        let known = self.names.iter().filter(|name| !self.forgotten.contains(name));
        let has_gone = |name: &String| {
            self.transient.contains(name) && !find(&report.status, name).is_ok_and(|it| it.up)
        };
        known.filter(|name| !has_gone(name)).map(|name| find(&report.status, name)).collect()
    }

    async fn take(&self, step: DrainStep) -> Result<()> {
        // A drain would be remembered for the next node of that name.
        let applies =
            |name: &&String| matches!(step, DrainStep::Forget) || !self.forgotten.contains(name);
        let names = self.names.iter().filter(applies);
        try_join_all(names.map(|name| self.client.drain(name, step))).await?;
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
        let in_service = self.nodes(report)?.into_iter().filter(|node| !node.draining);
        let in_service = Vec::from_iter(in_service.map(|node| &node.name));
        let hosts = config_of_leader(&self.client, self.max_wait).await?.replicas_on;
        self.ensure_enough_stay(report, &hosts, NodeStatus::is_in_service)?;
        let [before, after] = self.farm_before_and_after(report, &hosts);
        if Durability::of(before.into_iter()).domain() != Durability::of(after.into_iter()).domain()
        {
            note(
                "warning: the nodes that stay are in one rack or on one machine, and all would be lost with it",
            );
        }
        self.take(DrainStep::Begin).await?;
        // Of two drains that begin together, at least one sees the other now.
        let report = self.check_health().await?;
        if let Err(too_few) = self.ensure_enough_stay(&report, &hosts, |node| !node.draining) {
            let undo = in_service.into_iter().map(|name| self.client.drain(name, DrainStep::Undo));
            try_join_all(undo).await?;
            bail!("other nodes began to drain at the same time: {too_few}");
        }
        Ok(())
    }

    fn farm_before_and_after<'r>(
        &self,
        HealthReport { status, .. }: &'r HealthReport,
        hosts: &BTreeSet<String>,
    ) -> [Vec<FarmNode<'r>>; 2] {
        let is_named = |node: &NodeStatus| self.names.contains(&node.name);
        [
            status.farm(hosts, |it| !it.draining || is_named(it)),
            status.farm(hosts, |it| !it.draining && !is_named(it)),
        ]
    }

    /// `hosts` names the only nodes that may have replicas, unless it is empty.
    fn ensure_enough_stay(
        &self,
        report: &HealthReport,
        hosts: &BTreeSet<String>,
        serves: fn(&NodeStatus) -> bool,
    ) -> Result<()> {
        let HealthReport { status, survey, .. } = report;
        let stays = |node: &&NodeStatus| serves(node) && !self.names.contains(&node.name);
        let left = report.steady_nodes().filter(stays).count();
        let needed =
            status.shards.iter().map(|it| survey.least_voter_count(it.shard)).fold(1, usize::max);
        ensure!(
            left >= needed || self.are_all_transient(),
            "that would leave {left} nodes in service, and a shard's replicas need {needed}; \
             add a node first, or just stop this one if it is coming back"
        );
        let hosts_left = report.steady_nodes().filter(stays).filter(|it| hosts.contains(&it.name));
        let hosts_left = hosts_left.count();
        ensure!(
            hosts_left >= needed || !self.names.iter().any(|name| hosts.contains(name)),
            "that would leave {hosts_left} of the nodes in `replicas_on` in service, and a shard's replicas \
             need {needed}; add another to that setting first, or just stop this one if it is coming back"
        );
        let (kept, needed) = (report.keepers().filter(stays).count(), left.min(2));
        ensure!(
            kept >= needed || !report.keepers().any(|it| self.names.contains(&it.name)),
            "that would leave {kept} nodes with disk_bytes in service, and the data needs {needed}; \
             add such a node first, or just stop this one if it is coming back"
        );
        let [before, after] = self.farm_before_and_after(report, hosts);
        if let Some(flaw) = LayoutFlaw::caused(&before, &after) {
            bail!("that would stop the farm, unless the rest of their racks go too: {flaw}");
        }
        Ok(())
    }

    async fn until_empty(&self, grace: Duration) -> Result<DrainedNodes> {
        let began = Instant::now();
        let mut said = String::new();
        let (mut said_at, mut moved_at) = (began, began);
        loop {
            let report = self.check_health().await?;
            let nodes = self.nodes(&report)?;
            ensure!(
                nodes.iter().all(|it| it.draining),
                "someone has put the nodes back in service"
            );
            let left = self.remaining_work(&report, &nodes).await;
            if left.is_empty() {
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
            let message = format!("waiting for {}", left.join("; "));
            if message != said && said_at.elapsed() >= REPORT_EVERY {
                note(&message);
                (said, said_at) = (message, Instant::now());
                moved_at = said_at;
            } else if moved_at.elapsed() >= STALLED_AFTER && nodes.iter().all(|it| it.running == 0)
            {
                if let Some(room) = lack_of_room(&self.client, &report).await {
                    note(format!("{message}; {room}"));
                }
                moved_at = Instant::now();
            }
            report.pause().await;
        }
    }

    /// Describes the attempts, replicas and packs that still depend on `nodes`, or why that is not
    /// known.
    async fn remaining_work(&self, report: &HealthReport, nodes: &[&NodeStatus]) -> Vec<String> {
        let departure = Departure {
            client: &self.client,
            max_wait: self.max_wait,
            nodes: self.names.iter().map(|name| NodeId::from_name(name)).collect(),
            abandons_data: self.abandon_data,
        };
        let attempts = nodes.iter().map(|node| node.running as usize).sum();
        let may_have_replica =
            |&it: &ShardId| report.survey.may_have_replica_on(it, &departure.nodes);
        let replicas = report.survey.shards().filter(may_have_replica).count();
        let counts = [counted(attempts, "attempts to end"), counted(replicas, "replicas to move")];
        let mut left = Vec::from_iter(counts.into_iter().flatten());
        let packs_left = departure.packs_left().await;
        if !packs_left.is_empty() && !report.keepers().any(NodeStatus::is_in_service) {
            left.push("nodes in service that have disk_bytes".into());
        }
        left.extend(packs_left);
        // The full test calls every node, so it is made only once the leaders know of no obstacle.
        if left.is_empty() && !self.are_all_transient() {
            departure.obstacles().await
        } else {
            left
        }
    }
}
