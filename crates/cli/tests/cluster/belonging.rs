//! What the cluster knows of itself outweighs one node's file, and the operator's.

use std::fs;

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

    edit(&cluster.dir.join("cluster.json"), r#""founded": true"#, r#""founded": false"#);
    cluster.kiln(&["cluster", "bootstrap"]).ok();
    assert_eq!(replicas(&cluster), before);
    let log = fs::read_to_string(cluster.dir.join("logs/n0.log")).unwrap();
    assert!(log.matches("leading shard=0 term=1\n").count() <= 1, "{log}");
}
