//! `kiln cluster drain`, `undrain` and `remove`.
//!
//! The shards do the moving, and go on with it if the command is interrupted. The command watches,
//! ends the attempts' grace, and judges when nothing rests on a node any more.

use std::{
    collections::BTreeSet,
    fmt::{self, Display},
    net::SocketAddr,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use kiln_client::{Client, DrainStep, NodeStatus};
use kiln_net::Subject;
use kiln_store::{IsSettled, Shards, ShortPack};
use kiln_types::{NodeId, ShardId};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::{checkup::Checkup, find, some_of};
use crate::{Context, output::note, units};

const REPORT_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Nodes {
    /// The nodes' names.
    #[arg(required = true, value_name = "NODE")]
    pub names: Vec<String>,
}

impl Display for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&some_of(&Vec::from_iter(self.names.iter().map(String::as_str))))
    }
}

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    pub nodes: Nodes,
    /// How long their attempts have to finish. The rest then start again on other nodes.
    #[arg(long, default_value = "1m", value_parser = units::duration, value_name = "TIME")]
    grace: Duration,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    pub nodes: Nodes,
    /// Gives up the packs that no node that is up has a copy of, instead of waiting for one.
    #[arg(long)]
    abandon_data: bool,
}

/// Nodes that are being emptied.
struct Drain<'a> {
    client: Client,
    names: &'a [String],
    patience: Duration,
    abandon_data: bool,
}

/// Where some nodes that hold nothing any more are, and where the shards' replicas are now.
pub struct Emptied {
    pub nodes: BTreeSet<SocketAddr>,
    pub replicas: BTreeSet<SocketAddr>,
}

pub async fn drain(context: &Context, DrainArgs { nodes, grace }: &DrainArgs) -> Result<Emptied> {
    let drain = Drain::new(context, nodes).await?;
    drain.begin(&drain.look().await?).await?;
    drain.until_empty(*grace).await
}

pub async fn undrain(context: &Context, nodes: Nodes) -> Result<()> {
    let drain = Drain::new(context, &nodes).await?;
    drain.nodes(&drain.look().await?)?;
    drain.take(DrainStep::Undo).await?;
    context.print(json!({ "nodes": nodes.names }), format!("{nodes}: back in service"))
}

/// Returns once the nodes are revoked, and no shard knows them.
pub async fn remove(context: &Context, args: &RemoveArgs) -> Result<Emptied> {
    let drain =
        Drain { abandon_data: args.abandon_data, ..Drain::new(context, &args.nodes).await? };
    let mut checkup = drain.look().await?;
    drain.ensure_down(&checkup)?;
    drain.begin(&checkup).await?;
    let emptied = drain.until_empty(Duration::ZERO).await?;
    let revoke = |name: &String| drain.client.revoke(Subject::Node(name.clone()));
    try_join_all(drain.names.iter().map(revoke)).await?;
    // A shard that has yet to see a node go does not forget it.
    while checkup.status.nodes.iter().any(|node| drain.names.contains(&node.name)) {
        drain.take(DrainStep::Forget).await?;
        checkup.pause().await;
        checkup = drain.look().await?;
        drain.ensure_down(&checkup)?;
    }
    Ok(emptied)
}

impl<'a> Drain<'a> {
    async fn new(context: &Context, Nodes { names }: &'a Nodes) -> Result<Self> {
        let client = context.connect().await?;
        Ok(Self { client, names, patience: context.timeout, abandon_data: false })
    }

    /// Each step closes the nodes' sessions for a moment, and that must not pass for their being
    /// down. So this waits until each has a session again, or shard 0 has given it up.
    async fn look(&self) -> Result<Checkup> {
        loop {
            let checkup = Checkup::take(&self.client, self.patience).await?;
            let alive = self.client.leaders().sources().await.unwrap_or_default();
            let is_between_sessions = |node: &NodeStatus| {
                !node.up
                    && self.names.contains(&node.name)
                    && alive.iter().any(|it| it.name == node.name)
            };
            if !checkup.status.nodes.iter().any(is_between_sessions) {
                return Ok(checkup);
            }
            checkup.pause().await;
        }
    }

    fn nodes<'c>(&self, checkup: &'c Checkup) -> Result<Vec<&'c NodeStatus>> {
        self.names.iter().map(|name| find(&checkup.status, name)).collect()
    }

    async fn take(&self, step: DrainStep) -> Result<()> {
        try_join_all(self.names.iter().map(|name| self.client.drain(name, step))).await?;
        Ok(())
    }

    fn ensure_down(&self, checkup: &Checkup) -> Result<()> {
        for NodeStatus { name, up, .. } in &checkup.status.nodes {
            ensure!(
                !(*up && self.names.contains(name)),
                "{name} is running; drain it, then stop it, then remove it"
            );
        }
        Ok(())
    }

    async fn begin(&self, checkup: &Checkup) -> Result<()> {
        self.nodes(checkup)?;
        let Checkup { status, survey, .. } = checkup;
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

    async fn until_empty(&self, grace: Duration) -> Result<Emptied> {
        let (began, mut said, mut said_at) = (Instant::now(), String::new(), Instant::now());
        // Only packs that are counted after the stores have settled can be believed.
        let mut is_settled = false;
        loop {
            let checkup = self.look().await?;
            let nodes = self.nodes(&checkup)?;
            ensure!(nodes.iter().all(|it| it.draining), "someone has put them back in service");
            let mut left = self.load_left(&checkup, &nodes);
            if left.is_empty() && is_settled {
                let shards = checkup.status.shards.iter();
                let replicas =
                    shards.flat_map(|it| checkup.survey.of(it.shard).into_keys()).collect();
                return Ok(Emptied {
                    nodes: nodes.iter().map(|it| it.address).collect(),
                    replicas,
                });
            }
            if began.elapsed() >= grace && nodes.iter().any(|node| node.running > 0) {
                self.take(DrainStep::Evict).await?;
            }
            is_settled = left.is_empty() && self.are_settled(&nodes).await;
            left.extend(left.is_empty().then(|| "the last packs to be reported".into()));
            let news = format!("waiting for {}", left.join("; "));
            if news != said && said_at.elapsed() >= REPORT_EVERY {
                note(&news);
                (said, said_at) = (news, Instant::now());
            }
            checkup.pause().await;
        }
    }

    /// What still rests on `nodes`, or keeps that from being known.
    fn load_left(&self, checkup: &Checkup, nodes: &[&NodeStatus]) -> Vec<String> {
        let Some(short) = &checkup.short else { return vec!["every shard to answer".into()] };
        let ids = Vec::from_iter(self.names.iter().map(|name| NodeId::from_name(name)));
        let rests_here = |pack: &&ShortPack| ids.iter().any(|id| pack.lapsed.contains(id));
        let (moving, unreadable): (Vec<_>, Vec<_>) =
            short.iter().filter(rests_here).partition(|pack| pack.readable_copies > 0);
        let may_have_replica = |&shard: &ShardId| checkup.survey.may_have_replica_on(shard, &ids);
        let counts = [
            (nodes.iter().map(|node| node.running as usize).sum(), "attempts to end"),
            (
                checkup.status.shards.iter().map(|it| it.shard).filter(may_have_replica).count(),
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
            !node.up || matches!(timeout(self.patience, call).await, Ok(Ok(true)))
        };
        join_all(nodes.iter().map(ask)).await.into_iter().all(|is_settled| is_settled)
    }
}
