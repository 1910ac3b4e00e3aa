//! Racks that are lost whole, with their disks.

use anyhow::Result;
use kiln_audit_plan::Plan;

use super::Scenario;
use crate::{
    cluster::{Shape, name},
    record::Kind,
    trial::{Trial, cores},
};

const RACKS: usize = 3;
const NODES_PER_RACK: usize = 3;

pub fn all() -> Vec<Scenario> {
    let nodes = RACKS * NODES_PER_RACK;
    let rack = |node| format!("{}:rack=r{}", name(node), node / NODES_PER_RACK);
    let settings = (0..nodes).map(rack).collect();
    let shape = Shape { nodes, shards: 2, replicas: None, slots: 16, settings };
    vec![
        Scenario::new("a_lost_rack_loses_nothing_and_fails_no_job", shape, lose_rack)
            .needs(&["reads while a node was dead"]),
    ]
}

async fn lose_rack(trial: &mut Trial) -> Result<()> {
    let plan =
        |leaf_ms| Plan { depth: 1, width: 6, leaf_ms, output_bytes: 200_000, ..Plan::default() };
    let done = trial.submit_each(&[plan(0)], 8).await;
    trial.join_all(&done).await?;
    trial.load.mix(0, (cores() / 8).max(2), false).await?;
    let running = trial.submit_each(&[plan(2_000)], 8).await;
    let first = trial.cluster.leader(0).await? / NODES_PER_RACK * NODES_PER_RACK;
    trial.until_working(first + 1).await?;

    let rack = Vec::from_iter(first..first + NODES_PER_RACK);
    let fault = trial.cluster.harm(Kind::Wipe, rack).await?;
    trial.join_all(&[running, done].concat()).await?;
    trial.load.wind_down();
    trial.load.sweep().await?;
    let repaired = trial.until_repaired().await;
    trial.cluster.heal(fault).await?;
    repaired?;
    trial.ensure_no_read_failed()?;
    trial.cluster.until_well().await
}
