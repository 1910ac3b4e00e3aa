//! What an operator does to a farm, by the calls that the `kiln` command makes.

use std::{net::SocketAddr, time::Duration};

use futures::FutureExt;
use kiln_consensus::{OperatorError, RecoveryPlan, ReplicaStatus, plan_recovery};
use kiln_protocol::{DrainNode, DrainStep};
use kiln_types::{NodeId, ShardId};
use tokio::task::JoinHandle;

use crate::{
    Layers,
    cluster::SimCluster,
    machine::network::{Machine, machine_at},
    workload::client::SimClient,
};

/// A forcing may be refused because a log has grown since its plan was made.
const FORCING_TRIES: usize = 3;
/// By then a replica whose disk was failing has started again, and so will be kept.
const RESTART_TIME: Duration = Duration::from_secs(5);

/// Begins or undoes a drain, without waiting for any replica to move.
pub(crate) fn set_draining(
    cluster: &SimCluster,
    machine: Machine,
    is_draining: bool,
) -> JoinHandle<()> {
    let node = cluster.nodes[machine].id();
    let step = if is_draining { DrainStep::Begin } else { DrainStep::Undo };
    cluster.shape.roster.set_draining(node, is_draining);
    cluster.start_client(async move |client| {
        let shards = ShardId::all(client.leaders.shard_count());
        for shard in shards.filter(|_| client.layers == Layers::All) {
            let mut call = DrainNode { shard, node, step, version: 0 };
            while let Err(version) = client.call(call.clone()).await {
                call.version = version;
            }
        }
    })
}

/// What an operator does when told that a forced recovery may lose commits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OnRisk {
    Accept,
    /// They go ahead, since every commit is on some disk that is there. None may be lost.
    KnowBetter,
    /// The run fails.
    Fail,
}

struct Forcing {
    client: SimClient,
    shard: ShardId,
    addresses: Vec<SocketAddr>,
    vouched: Vec<NodeId>,
    on_risk: OnRisk,
}

impl Forcing {
    async fn run(self) -> Result<Option<usize>, String> {
        let (network, history) = (self.client.leaders.network(), &self.client.history);
        let (mut kept, mut generation, mut failure) = (Vec::new(), None, String::new());
        for _ in 0..FORCING_TRIES {
            let plan =
                match plan_recovery(network, self.shard, &self.addresses, &self.vouched).await {
                    Err(OperatorError::HasLeader) => {
                        history.lock().commits.end_forcing(kept, generation);
                        return Ok(None);
                    }
                    plan => plan.map_err(|error| format!("cannot plan a recovery: {error}"))?,
                };
            self.consider(&plan)?;
            kept = plan.kept.iter().map(|it| machine_at(it.address)).collect();
            generation = Some(plan.generation() as u64);
            match plan.carry_out(network).await {
                Ok(()) => {
                    history.lock().commits.end_forcing(kept, generation);
                    return Ok(Some(plan.kept.len()));
                }
                Err(error) => failure = format!("a forced recovery failed: {error}"),
            }
        }
        Err(failure)
    }

    /// Notes what the operator accepts by going ahead with a plan, or fails if they would not.
    fn consider(&self, RecoveryPlan { kept, at_risk, .. }: &RecoveryPlan) -> Result<(), String> {
        tracing::info!(?kept, ?at_risk, "forcing shard {}", self.shard);
        let may_lose = match self.on_risk {
            OnRisk::Fail if !at_risk.is_empty() => {
                return Err(format!("a forced recovery might lose the commits of {at_risk:?}"));
            }
            OnRisk::Accept => !at_risk.is_empty(),
            OnRisk::Fail | OnRisk::KnowBetter => false,
        };
        let history = &self.client.history;
        history.count(if may_lose {
            "forcings that may lose"
        } else {
            "forcings that must not lose"
        });
        history.lock().commits.begin_forcing(may_lose);
        Ok(())
    }
}

/// Forces `shard` to recover on the machines `present`, and vouches for the disks of all but `doubted`.
/// Returns how many replicas were kept, or `None` if the shard turned out to have a leader.
pub(crate) fn force(
    cluster: &mut SimCluster,
    shard: ShardId,
    (present, doubted): (&[Machine], Option<Machine>),
    on_risk: OnRisk,
) -> Result<Option<usize>, String> {
    let nodes = || present.iter().map(|&it| &cluster.nodes[it]);
    let addresses = Vec::from_iter(nodes().map(|it| it.address()));
    let vouched =
        Vec::from_iter(nodes().filter(|it| Some(it.machine) != doubted).map(|it| it.id()));
    let forcing = cluster.start_client(async move |client| {
        Forcing { client, shard, addresses, vouched, on_risk }.run().await
    });
    cluster.run_until("the shard is forced", |_| forcing.is_finished())?;
    let kept = forcing.now_or_never().and_then(Result::ok).ok_or("the operator has panicked")??;
    if cluster.shape.layers == Layers::Consensus {
        cluster.run_until("the shard commits", |it| !it.history.lock().commits.is_forcing())?;
    }
    Ok(kept)
}

/// Forces each shard whose replicas restarted before the one on `bad_disk` had been replaced, and so say
/// that it is lost, or wait for an answer from its `old_address`. That must lose nothing, though a torn
/// write may bring a warning. `limits` are those of [`SimCluster::wait`].
pub(crate) fn finish_replacement(
    cluster: &mut SimCluster,
    present: &[Machine],
    (bad_disk, old_address): (Machine, Option<SocketAddr>),
    limits: (Duration, Duration),
) -> Result<(), String> {
    let names = |it: &ReplicaStatus, address: SocketAddr| {
        it.trouble.as_ref().is_some_and(|it| it.contains(&address.to_string()))
    };
    for shard in ShardId::all(cluster.shape.shard_count) {
        let is_stuck = |cluster: &SimCluster| {
            let replicas = cluster.nodes.iter().flat_map(|it| it.replicas());
            replicas.filter(|it| it.shard == shard).any(|it| {
                old_address.is_some_and(|address| names(&it, address))
                    || it.misses_lost_replica() && names(&it, cluster.nodes[bad_disk].address())
            })
        };
        let is_decided = |it: &SimCluster| it.leader_of(shard).is_some() || is_stuck(it);
        cluster.wait(limits, "the shard leads, or waits for the bad disk's replica", is_decided)?;
        if is_stuck(cluster) {
            cluster.run_for(RESTART_TIME);
        }
        if is_stuck(cluster) {
            cluster.history.count("forcings beside a lost replica");
            force(cluster, shard, (present, Some(bad_disk)), OnRisk::KnowBetter)?;
        }
    }
    Ok(())
}
