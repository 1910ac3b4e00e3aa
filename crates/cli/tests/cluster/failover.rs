//! A leader dies while the replicas are as short of processors and descriptors as on a very large farm.

use serde_json::Value;

use crate::replay::script;

/// A leader's sessions take 300 of its descriptors. Nodes' calls would take 300 more, and its own 150.
const CROWDED: &str = "--nodes 150 --shards 4 --replica-cores 1 --descriptors 640";

#[test]
fn a_crowded_farm_loses_nothing_but_the_leader_that_is_killed() {
    let logs = tempfile::tempdir().unwrap();
    let mut failover = script("failover.py");
    failover.arg(env!("CARGO_BIN_EXE_kiln")).args(CROWDED.split(' '));
    failover.args(["--runs", "killed", "--seed", "67", "--disk-budget", "10GB", "--keep"]);
    let output = failover.arg(logs.path()).output().unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    let run: Value = serde_json::from_str(&stdout).expect(&stderr);

    let symptoms = ["failed", "nodes_lost", "quarantines", "lapses", "out_of_descriptors"];
    let is_sound = symptoms.iter().all(|it| run[it].is_null()) && run["leaderships"] == 1;
    assert!(
        output.status.success() && is_sound,
        "{run}{stderr}; the logs are in {:?}",
        logs.keep()
    );
}
