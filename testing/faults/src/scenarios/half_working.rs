//! Nodes that keep their leases and heartbeats, but lose large packets or take no new connections.

use anyhow::{Result, ensure};
use kiln_audit_plan::Plan;

use super::{Scenario, one_shard};
use crate::{
    cluster::name,
    record::{Kind, now_s},
    trial::{Trial, until},
};

const REPLACED_WITHIN_S: f64 = 10.0;

pub fn all() -> Vec<Scenario> {
    let of_leader = |name, kind| {
        Scenario::new(name, one_shard(), async move |it: &mut Trial| is_replaced(it, kind).await)
    };
    vec![
        of_leader("a_leader_that_loses_large_packets_is_replaced", Kind::LoseLargePackets),
        of_leader("a_leader_that_takes_no_new_connections_is_replaced", Kind::DropNewConnections),
    ]
}

async fn is_replaced(trial: &mut Trial, kind: Kind) -> Result<()> {
    let plan = Plan { depth: 1, width: 8, leaf_ms: 500, output_bytes: 20_000, ..Plan::default() };
    let (cluster, plans) = (&trial.cluster, [plan]);
    trial.join_all(&trial.submit_each(&plans, 1).await).await?;
    let (victim, before) = (cluster.leader(0).await?, trial.submit_each(&plans, 4).await);
    let mut known = trial.load.caller.client.leaders().watch(kiln_types::ShardId(0));

    let fault = cluster.inflict(kind, victim).await?;
    // The client looks for another leader only while it has a call to make.
    let is_replaced = async || {
        trial.submit_each(&[Plan::default()], 1).await;
        Ok(None::<()>)
    };
    tokio::select! {
        failed = until("another node to lead", is_replaced) => failed?,
        _ = known.wait_for(|it| it.is_some_and(|it| it.address != cluster.address(victim))) => {}
    }
    let took_s = now_s() - fault.from_s;
    trial.join_all(&[before, trial.submit_each(&plans, 4).await].concat()).await?;
    let leader = cluster.leader(0).await?;
    cluster.heal(fault).await?;
    ensure!(took_s < REPLACED_WITHIN_S, "{} was replaced after {took_s:.1} s", name(victim));
    ensure!(leader != victim, "{} leads again", name(victim));
    Ok(())
}
