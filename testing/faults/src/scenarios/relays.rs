//! A farm that uses relays, although it is small, and whose relays fail under load.

use anyhow::{Context, Result, ensure};
use kiln_audit_plan::Plan;
use serde_json::Value;

use super::Scenario;
use crate::{
    cluster::{Shape, name},
    record::Kind,
    trial::{Trial, sleep_until, until},
};

const NODES: usize = 9;
/// They are on the first nodes, which use no relays.
const REPLICAS: usize = 3;
/// Longer than a leader lets a node be silent.
const FAULT_LASTS_S: f64 = 5.0;

pub fn all() -> Vec<Scenario> {
    let settings = vec!["relay_above_nodes=0".into()];
    let shape =
        Shape { nodes: NODES, shards: 1, replicas: Some(REPLICAS as u8), slots: 16, settings };
    let scenario = Scenario::new("failed_relays_have_no_other_node_lost", shape, fail_relays);
    vec![Scenario { alone: true, ..scenario }]
}

async fn fail_relays(trial: &mut Trial) -> Result<()> {
    let plan =
        Plan { depth: 1, width: 12, leaf_ms: 2_000, output_bytes: 20_000, ..Plan::default() };
    let have_moved = async || {
        let logs = (REPLICAS..NODES).map(|node| log_of(trial, node)).collect::<Result<Vec<_>>>()?;
        Ok(logs.iter().all(|it| it.contains("moving to relays")).then_some(()))
    };
    until("the nodes to move to relays", have_moved).await?;
    trial.load.mix(0, 2, false).await?;
    let (cluster, plans, mut harmed) = (&trial.cluster, [plan], Vec::new());
    for kind in [Kind::Pause, Kind::CutFromLedger, Kind::Kill] {
        let fresh = async || Ok(relays(trial).await?.into_iter().find(|it| !harmed.contains(it)));
        let relay = until("a relay to be chosen", fresh).await?;
        harmed.push(relay);
        let before = trial.submit_each(&plans, 4).await;
        let fault = cluster.inflict(kind, relay).await?;
        let jobs = [before, trial.submit_each(&plans, 4).await].concat();
        // A relay that is only cut keeps its tasks, and they may need packs that only the replicas' nodes hold.
        if kind != Kind::CutFromLedger {
            trial.join_all(&jobs).await?;
        }
        sleep_until(fault.from_s + FAULT_LASTS_S).await;
        cluster.heal(fault).await?;
        trial.join_all(&jobs).await?;
        cluster.until_well().await?;
    }
    trial.load.wind_down();
    trial.load.sweep().await?;
    let logs = (0..NODES).map(|node| log_of(trial, node)).collect::<Result<String>>()?;
    let is_lost = |node: usize| {
        let address = format!("address={} ", trial.cluster.address(node));
        logs.lines().any(|line| line.contains("lost a node") && line.contains(&address))
    };
    ensure!(is_lost(harmed[2]), "the logs do not show the loss of the relay that was killed");
    let lost = Vec::from_iter((0..NODES).filter(|it| !harmed.contains(it) && is_lost(*it)));
    ensure!(lost.is_empty(), "the nodes {lost:?} were lost for the relays {harmed:?}");
    Ok(())
}

async fn relays(trial: &Trial) -> Result<Vec<usize>> {
    let status: Value = serde_json::from_str(&trial.cluster.command(&["status", "--json"]).await?)?;
    let nodes = status["nodes"].as_array().context("the status lists no nodes")?;
    let is_relay =
        |&node: &usize| nodes.iter().any(|it| it["name"] == name(node) && it["relay"] == true);
    Ok((0..NODES).filter(is_relay).collect())
}

fn log_of(trial: &Trial, node: usize) -> Result<String> {
    let path = trial.cluster.folder().with_file_name("logs").join(name(node)).with_extension("log");
    Ok(std::fs::read_to_string(path)?)
}
