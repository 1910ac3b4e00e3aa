//! Transient nodes that all vanish at once, with their disks.

use anyhow::{Result, ensure};
use kiln_audit_plan::Plan;
use serde_json::Value;

use super::Scenario;
use crate::{
    cluster::{Shape, name},
    record::Kind,
    trial::{Trial, cores, until},
};

const NODES: usize = 9;
const STEADY_NODES: usize = 3;

pub fn all() -> Vec<Scenario> {
    let settings = (STEADY_NODES..NODES).map(|it| format!("{}:transient=true", name(it))).collect();
    let shape = Shape { nodes: NODES, shards: 2, replicas: None, slots: 16, settings };
    vec![
        Scenario::new("transient_nodes_vanish_and_nothing_is_lost", shape, lose_pool)
            .needs(&["reads while a node was dead"]),
    ]
}

/// Half of them die, and half fall silent, as a machine does that is switched off.
async fn lose_pool(trial: &mut Trial) -> Result<()> {
    let plan =
        |leaf_ms| Plan { depth: 1, width: 6, leaf_ms, output_bytes: 200_000, ..Plan::default() };
    let done = trial.submit_each(&[plan(0)], 8).await;
    trial.join_all(&done).await?;
    trial.load.mix(0, (cores() / 8).max(2), false).await?;
    let running = trial.submit_each(&[plan(2_000)], 8).await;
    trial.until_working(STEADY_NODES).await?;

    let transient = Vec::from_iter(STEADY_NODES..NODES);
    let (dead, silent) = transient.split_at(transient.len() / 2);
    let silence = trial.cluster.sever(Kind::Split, silent, &Vec::from_iter(0..STEADY_NODES));
    let death = trial.cluster.harm(Kind::Wipe, dead.into()).await?;
    trial.join_all(&[running, done].concat()).await?;
    trial.load.wind_down();
    trial.load.sweep().await?;
    let are_forgotten = async || {
        let status: Value =
            serde_json::from_str(&trial.cluster.command(&["status", "--json"]).await?)?;
        let problems = status["problems"].to_string();
        let is_missed = transient.iter().any(|&node| problems.contains(&name(node)));
        ensure!(!is_missed && status["health"] != "unavailable", "they are missed: {problems}");
        Ok((status["nodes"][STEADY_NODES].is_null() && status["health"] == "healthy").then_some(()))
    };
    let forgotten = until("the nodes to be forgotten", are_forgotten).await;
    trial.cluster.heal(death).await?;
    trial.cluster.heal(silence).await?;
    forgotten?;
    trial.ensure_no_read_failed()?;
    trial.cluster.until_well().await
}
