//! `kiln cluster force-recover`: starts a new generation of each shard that cannot get its quorum back.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use anyhow::{Context as _, Result, bail, ensure};
use futures::future::join_all;
use kiln_client::resolve;
use kiln_consensus::{OperatorError, RecoveryPlan, ReplicaPlace, ReplicaRole, plan_recovery};
use kiln_net::Network;
use kiln_protocol::{Identify, session::PROBE_TIMEOUT, trust::REGISTRY_SHARD};
use kiln_types::{NodeId, ShardId};
use serde_json::json;
use tokio::time::timeout;

use super::{
    folder::ClusterFolder,
    lost_names::{KeepCredentials, LostNames},
};
use crate::{
    Context,
    operate::{audit::report_force_recovery, replicas::ReplicaSurvey},
    output::note,
};

const IN_DOUBT: &str = "cannot tell whether you are revoked; run this in the folder that has \
    authority.pem, or give --credential that node's own";
const FENCE: &str = "Stop those nodes, and empty their folders before they start again. Until they hear \
    of this recovery, they could help to accept jobs that it will never have";

#[derive(clap::Args)]
pub struct ForceRecoverArgs {
    /// The nodes to recover, as names or HOST:PORT. Each must still have the disk that it last ran
    /// on.
    #[arg(required = true)]
    nodes: Vec<String>,
    /// Recovers only the replicas of this shard. Default: all that have no leader.
    #[arg(long)]
    shard: Option<u16>,
    /// Goes on although jobs and results that only these nodes had will be lost. A refusal names them.
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    accept_loss: Vec<String>,
    #[command(flatten)]
    keep: KeepCredentials,
}

/// What is known of the nodes' names, which replicas do not keep.
struct NodeNames(BTreeMap<NodeId, String>);

impl NodeNames {
    /// A replica's node by name or, if that is not known, by address. Arguments may be either.
    fn label(&self, place: &ReplicaPlace) -> String {
        self.0.get(&place.node).cloned().unwrap_or_else(|| place.address.to_string())
    }

    fn list<'a>(
        &self,
        places: impl IntoIterator<Item = &'a ReplicaPlace>,
        separator: &str,
    ) -> String {
        let labels = BTreeSet::from_iter(places.into_iter().map(|it| self.label(it)));
        Vec::from_iter(labels).join(separator)
    }
}

pub async fn run(context: &Context, folder: &ClusterFolder, args: ForceRecoverArgs) -> Result<()> {
    let client = context.connect_to(folder.path()).await?;
    let (network, planned) = (client.leaders().network(), folder.read()?.nodes);
    let survey = ReplicaSurvey::take(&client).await;
    let named = planned.iter().filter(|it| args.nodes.contains(&it.name)).map(|it| &it.address);
    let mut addresses =
        BTreeSet::from_iter(named.chain(&args.nodes).filter_map(|it| resolve(it).ok()));
    addresses.extend(survey.shards().flat_map(|it| survey.members(it)).map(|it| it.address));
    addresses.extend(client.contacts());
    let found = identify(network, addresses).await;
    let vouched =
        args.nodes.iter().map(|it| node_called(it, &found)).collect::<Result<Vec<_>>>()?;
    let known = planned.iter().map(|it| &it.name).chain(&args.nodes).chain(&args.accept_loss);
    let names = NodeNames(known.map(|name| (NodeId::from_name(name), name.clone())).collect());

    let addresses = Vec::from_iter(found.into_keys());
    let lost_names = LostNames::new(context, folder, client.credential(), args.keep);
    let before_loss = async |shard| match shard {
        REGISTRY_SHARD => lost_names.before_forcing(network, &addresses).await,
        _ => Ok(()),
    };
    let recover = async |shard| match plan_recovery(network, shard, &addresses, &vouched).await {
        Err(OperatorError::NoReplica) if survey.leader(shard).is_none() => {
            note(format!("warning: shard {shard} has no leader, and no replica on those nodes"));
            Ok(None)
        }
        Err(OperatorError::HasLeader | OperatorError::NoReplica) => Ok(None),
        plan => carry_out(network, plan?, &args, &names, before_loss(shard))
            .await
            .map(|plan| Some((shard, plan))),
    };
    let shards = survey.shards().filter(|it| args.shard.is_none_or(|wanted| wanted == it.0));
    let shards = Vec::from_iter(shards);
    let (mut recovered, mut abandoned, mut refusals) = (Vec::new(), BTreeSet::new(), Vec::new());
    for (shard, outcome) in shards.iter().zip(join_all(shards.iter().copied().map(recover)).await) {
        match outcome {
            Ok(None) => {}
            Ok(Some((shard, plan))) => {
                let named = plan.kept.iter().filter(|it| vouched.contains(&it.node));
                recovered.extend(named.map(|it| (names.label(it), shard)));
                abandoned.extend(plan.abandoned);
            }
            Err(error) => refusals.push(format!("shard {shard} was not recovered: {error:#}")),
        }
    }
    if !abandoned.is_empty() {
        note(format!("warning: this leaves {} behind. {FENCE}", names.list(&abandoned, ", ")));
    }
    let report = |(node, shard): &'_ (String, ShardId)| (node.clone(), *shard);
    let reports = recovered.iter().map(report).map(async |(node, shard)| {
        report_force_recovery(context, folder.path(), &node, shard).await
    });
    join_all(reports).await;
    ensure!(refusals.is_empty(), refusals.join("; "));
    let was_unfinished = folder.awaits_names();
    let advice =
        "shard 0 has yet to learn who was revoked lately; once it has a leader, run this again";
    lost_names.after_forcing(&addresses).await.context(advice)?;
    ensure!(
        was_unfinished || !recovered.is_empty(),
        "no replica on {} was recovered; `kiln status` shows which wait",
        args.nodes.join(", ")
    );

    let json = recovered.iter().map(|(node, shard)| json!({ "node": node, "shard": shard }));
    let fence = BTreeSet::from_iter(abandoned.iter().map(|it| names.label(it)));
    let lines = recovered.iter().map(|(node, shard)| format!("{node} may vote in shard {shard}"));
    let json = json!({ "recovered": Vec::from_iter(json), "fence": fence });
    context.print(json, Vec::from_iter(lines).join("\n"))
}

/// Refuses a plan that may lose a commit, unless the operator has named every replica that puts at risk.
async fn carry_out(
    network: &Network,
    plan: RecoveryPlan,
    args: &ForceRecoverArgs,
    names: &NodeNames,
    before_loss: impl Future<Output = Result<()>>,
) -> Result<RecoveryPlan> {
    let is_accepted = |place: &ReplicaPlace| {
        let means =
            |it: &String| NodeId::from_name(it) == place.node || *it == place.address.to_string();
        args.accept_loss.iter().any(means)
    };
    ensure!(
        plan.at_risk.iter().all(is_accepted),
        "it may lose accepted jobs that only {} had. Those are away, have a damaged last write, or have \
         restarted and were not named. Bring one back, or stop any that is away and add `--accept-loss {}`",
        names.list(&plan.at_risk, ", "),
        names.list(&plan.at_risk, ","),
    );
    if !plan.at_risk.is_empty() {
        before_loss.await?;
    }
    match plan.carry_out(network).await {
        Err(OperatorError::Starting(_)) => bail!("{} {IN_DOUBT}", args.nodes.join(", ")),
        outcome => Ok(outcome.map(|()| plan)?),
    }
}

/// Recovers each shard whose nodes have moved, if all of its voters are at `addresses`. With all of
/// their logs to choose from, not even an old disk loses anything.
///
/// If those are the `whole_farm`, no later replicas can be elsewhere. So it then also recovers a shard
/// that has restarted beside a lost replica.
pub async fn recover_safely(
    network: &Network,
    shard_count: u16,
    addresses: BTreeSet<SocketAddr>,
    whole_farm: bool,
) {
    let count = addresses.len();
    let (nodes, mut answers) = (identify(network, addresses).await, Vec::new());
    for &address in nodes.keys() {
        answers.extend(kiln_consensus::status_at(network, address).await);
    }
    let (addresses, vouched): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
    for shard in ShardId::all(shard_count) {
        let replicas = || answers.iter().flatten().filter(|it| it.shard == shard);
        let are_all_read = replicas().all(|it| !it.members.is_empty() || it.trouble.is_some());
        let has_all_logs = whole_farm && answers.len() == count && are_all_read;
        let may_abandon_one = has_all_logs && replicas().any(|it| it.misses_lost_replica());
        if (may_abandon_one || replicas().any(|it| it.role == ReplicaRole::Shelved))
            && let Ok(plan) = plan_recovery(network, shard, &addresses, &vouched).await
            && plan.abandoned.len() <= may_abandon_one.into()
            && plan.at_risk.is_empty()
            && let Err(error) = plan.carry_out(network).await
        {
            note(format!("warning: shard {shard} has yet to recover: {error}"));
        }
    }
}

/// The node that `argument` names, or gives the address of.
fn node_called(argument: &str, found: &BTreeMap<SocketAddr, NodeId>) -> Result<NodeId> {
    let by_name = found.values().find(|&&it| it == NodeId::from_name(argument));
    let node = by_name.or_else(|| found.get(&resolve(argument).ok()?)).copied();
    node.with_context(|| {
        format!("no node called `{argument}` answers; start it, or give its HOST:PORT")
    })
}

/// Which node is at each of `addresses` now. It need not be the one that was planned there, and
/// invited nodes were not planned at all.
async fn identify(
    network: &Network,
    addresses: BTreeSet<SocketAddr>,
) -> BTreeMap<SocketAddr, NodeId> {
    let ask = async |address| {
        let process = timeout(PROBE_TIMEOUT, network.call(address, &Identify)).await.ok()?.ok()?;
        Some((address, process.node.id))
    };
    join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().collect()
}
