//! What the cluster knows of itself outweighs one node's file, and the operator's.

use std::{fs, process::Command, time::Duration};

use serde_json::Value;

use crate::harness::{Cluster, text, wait_until, words};

fn edit(path: &std::path::Path, old: &str, new: &str) {
    let before = fs::read_to_string(path).unwrap();
    assert!(before.contains(old), "{before}");
    fs::write(path, before.replace(old, new)).unwrap();
}

#[track_caller]
fn failed_check(cluster: &Cluster, name: &str) -> String {
    let config = cluster.node(name).config;
    let check = cluster.kiln(&["node", "--check", "--config", config.to_str().unwrap()]);
    text(&check.fails("other")["error"]["message"])
}

fn await_marks(cluster: &Cluster, name: &str) {
    let dir = cluster.node(name).dir.unwrap();
    wait_until("the node has recorded its shards", || {
        let names = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().file_name());
        names.filter(|it| it.to_string_lossy().starts_with("shard-")).count() == 2
    });
}

fn replicas(cluster: &Cluster) -> Vec<Vec<String>> {
    let nodes = |shard: &Value| {
        Vec::from_iter(shard["replicas"].as_array().unwrap().iter().map(|it| text(&it["node"])))
    };
    cluster.kiln(&["status"]).ok()["shards"].as_array().unwrap().iter().map(nodes).collect()
}

#[test]
fn a_folder_is_refused_to_another_node_another_cluster_or_another_number_of_shards() {
    let (cluster, other) = (Cluster::start(), Cluster::start());
    await_marks(&cluster, "n0");
    let config = cluster.node("n0").config;
    edit(&config, "shards = 2", "shards = 1");
    assert!(failed_check(&cluster, "n0").contains("has 2 shards, and this side's `shards` is 1"));

    edit(&cluster.node("n1").config, "nodes/n1", "nodes/n0");
    assert!(failed_check(&cluster, "n1").contains("belongs to the node `n0`"));

    let dir = cluster.node("n0").dir.unwrap();
    edit(&other.node("n0").config, "../../nodes/n0", dir.to_str().unwrap());
    assert!(failed_check(&other, "n0").contains("belongs to another cluster"));
}

#[test]
fn bootstrapping_from_an_old_backup_of_the_folder_makes_no_second_shard() {
    let cluster = Cluster::start_with("--nodes 6 --slots 1");
    cluster.kiln(&words("cluster drain n0 n1 n2")).ok();
    cluster.kiln(&words("cluster undrain n0 n1 n2")).ok();
    let before = replicas(&cluster);
    let log = |name| cluster.node(name).dir.unwrap().join("ledger/shard-0.log");
    let has_replica = || ["n0", "n1", "n2"].into_iter().any(|name| log(name).exists());
    wait_until("the replicas that were replaced are erased", || !has_replica());

    edit(&cluster.dir.join("cluster.json"), r#""founded": true"#, r#""founded": false"#);
    cluster.kiln(&["cluster", "bootstrap"]).ok();
    assert_eq!(replicas(&cluster), before);
    assert!(!has_replica());
}

#[test]
fn a_new_node_keeps_jobs_for_as_long_as_the_running_ones_do() {
    let cluster = Cluster::start_with(
        "--nodes 3 --slots 1 --set history.keep_ms=2592000000 --set canonical_nans=true",
    );
    // The folder has only what was planned, and the nodes' own files may have been changed since.
    edit(&cluster.node("n0").config, "keep_ms = 2592000000", "keep_ms = 1000");
    cluster.kiln(&words("cluster add-node d=localhost:4")).ok();
    let added = fs::read_to_string(cluster.node("d").config).unwrap();
    assert!(added.contains("keep_ms = 2592000000") && added.contains("canonical_nans = true"));
}

#[test]
fn a_leader_expires_no_job_that_another_node_would_keep() {
    let cluster = Cluster::start_with(
        "--nodes 7 --slots 1 --set history.archive_every_ms=120 --set history.keep_ms=100 \
         --set n6:history.keep_ms=2592000000",
    );
    cluster.kill("n6");
    let job = cluster.submit("add 1 2");
    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], 3);
    // Nothing shows that a job has not expired, so this waits many times as long as that would take.
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], 3);
    assert!(cluster.status().nodes[0].problems.iter().any(|it| it.contains("`history`")));
}

#[test]
fn a_new_node_starts_from_the_first_ones_configuration_even_once_that_is_removed() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1 --set n0:slots=3");
    cluster.kiln(&words("cluster drain n0")).ok();
    cluster.kill("n0");
    wait_until("n0 is seen to be down", || !cluster.status().nodes[0].up);
    cluster.kiln(&words("cluster remove n0")).ok();
    // A folder whose planned nodes have all been replaced by invited ones lists none.
    let mut file = kiln_client::ClusterFile::read(&cluster.dir).unwrap();
    let (path, whole) = (cluster.dir.join("cluster.json"), serde_json::to_vec(&file).unwrap());
    file.nodes.clear();
    fs::write(&path, serde_json::to_vec(&file).unwrap()).unwrap();
    let (is_added, _) = cluster.kiln(&words("cluster add-node d=localhost:4")).finish();
    fs::write(path, whole).unwrap();
    assert!(is_added);
    let added = fs::read_to_string(cluster.dir.join("config/d/node.toml")).unwrap();
    assert!(added.contains("\nslots = 3"), "{added}");
}

#[test]
fn a_remove_that_ended_before_it_changed_the_folder_can_be_run_again() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1");
    cluster.kiln(&words("cluster drain n0")).ok();
    cluster.kill("n0");
    wait_until("n0 is seen to be down", || !cluster.status().nodes[0].up);
    let path = cluster.dir.join("cluster.json");
    let before = fs::read(&path).unwrap();
    cluster.kiln(&words("cluster remove n0")).ok();
    fs::write(&path, before).unwrap();
    cluster.kiln(&words("cluster remove n0")).ok();
    let file = kiln_client::ClusterFile::read(&cluster.dir).unwrap();
    assert!(file.nodes.iter().all(|it| it.name != "n0"));
    // Now only the registry knows it.
    cluster.kiln(&words("cluster remove n0")).ok();
    assert!(!cluster.kiln(&words("cluster remove n9")).finish().0);
}

#[test]
fn more_replicas_than_nodes_are_refused() {
    let cluster = Cluster::unmade();
    let said = cluster.kiln(&words("cluster up --nodes 3 --replicas 4")).fails("other");
    assert!(text(&said["error"]["message"]).contains("4 replicas need as many nodes"));
}

#[test]
fn up_on_a_copy_of_a_running_cluster_starts_nothing() {
    let (cluster, copy) = (Cluster::start(), Cluster::unmade());
    cluster.kiln(&["cluster", "down"]).ok();
    fs::create_dir_all(copy.dir.parent().unwrap()).unwrap();
    assert!(
        Command::new("cp").arg("-a").args([&cluster.dir, &copy.dir]).status().unwrap().success()
    );
    cluster.up();
    cluster.kill("n2");
    let said = text(&copy.kiln(&["cluster", "up"]).fails("other")["error"]["message"]);
    assert!(said.contains("stop that copy of the cluster first"), "{said}");
    assert_eq!(copy.kiln(&["cluster", "down"]).ok()["stopped"], 0);
}

#[test]
fn wiped_nodes_are_not_bootstrapped_while_those_that_know_better_are_down() {
    let cluster = Cluster::start_with("--nodes 6 --slots 1");
    cluster.kiln(&words("cluster drain n0 n1 n2")).ok();
    cluster.kiln(&["cluster", "down"]).ok();
    let wiped = ["n0", "n1", "n2"].map(|name| cluster.node(name));
    let _running = wiped.each_ref().map(|it| {
        fs::remove_dir_all(it.dir.as_ref().unwrap()).unwrap();
        let mut node = cluster.kiln(&["node", "--config", it.config.to_str().unwrap()]);
        wait_until("it has started", || node.has_ended() || node.stderr().contains("started"));
        node
    });

    edit(&cluster.dir.join("cluster.json"), r#""founded": true"#, r#""founded": false"#);
    cluster.kiln(&words("cluster bootstrap --timeout 3s")).fails("other");
    assert!(wiped.iter().all(|it| !it.dir.as_ref().unwrap().join("ledger/shard-0.log").exists()));
}

#[test]
fn a_node_that_is_added_to_a_local_cluster_on_loopback_is_on_the_same_machine() {
    let cluster = Cluster::start();
    cluster.kiln(&words("cluster add-node d=127.0.0.1:4")).ok();
    let added = fs::read_to_string(cluster.node("d").config).unwrap();
    assert!(added.contains(r#"machine = "localhost""#), "{added}");
}
