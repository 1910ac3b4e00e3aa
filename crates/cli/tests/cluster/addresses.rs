//! An address says where a node was, and not which node is there.

use std::{fs, path::Path, process::Command};

use kiln_client::ClusterFile;
use serde_json::Value;

use crate::harness::{Cluster, Running, places, text, wait_until, words};

fn start(cluster: &Cluster, name: &str) -> Running {
    cluster.kiln(&["node", "--config", cluster.node(name).config.to_str().unwrap()])
}

fn node(cluster: &Cluster, config: &Path, flag: &str) -> Running {
    cluster.kiln(&["node", "--config", config.to_str().unwrap(), flag])
}

/// Replaces `old` with `new` in a file.
fn edit(path: &Path, old: &str, new: &str) {
    fs::write(path, fs::read_to_string(path).unwrap().replace(old, new)).unwrap();
}

fn free_address() -> String {
    places(["any"])[0].split_once('=').unwrap().1.to_owned()
}

/// Copies a node's configuration and the marks in its folder, and returns the new configuration.
fn copy_of(cluster: &Cluster, name: &str, listen: &str) -> std::path::PathBuf {
    let (original, dir) = (cluster.node(name), cluster.dir.join("nodes/copy"));
    fs::create_dir(&dir).unwrap();
    for entry in fs::read_dir(original.dir.unwrap()).unwrap().map(Result::unwrap) {
        _ = fs::copy(entry.path(), dir.join(entry.file_name()));
    }
    let config = original.config.with_file_name("copy.toml");
    fs::copy(&original.config, &config).unwrap();
    edit(&config, &format!("nodes/{name}"), "nodes/copy");
    edit(&config, &format!("listen = \"{}\"", original.address), &format!("listen = \"{listen}\""));
    config
}

fn fails_with(mut command: Running, reason: &str) {
    let (has_succeeded, stdout) = command.finish();
    let said = stdout + &command.stderr();
    assert!(!has_succeeded && said.contains(reason), "{said}");
}

/// Waits until the node has joined every shard at the address that it has.
fn await_settled(dir: &Path) {
    wait_until("it has settled", || !dir.join("arriving").exists());
}

#[test]
fn a_copy_of_a_folder_is_inert_until_it_is_moved_and_then_the_original_is() {
    let (cluster, address) = (Cluster::start(), free_address());
    await_settled(&cluster.node("n2").dir.unwrap());
    let config = copy_of(&cluster, "n2", &address);
    let start_copy = || cluster.kiln(&["node", "--config", config.to_str().unwrap()]);
    fails_with(start_copy(), "--moved");
    fails_with(node(&cluster, &config, "--moved"), "is running at");

    cluster.kill("n2");
    assert!(node(&cluster, &config, "--moved").finish().0);
    let _moved = start_copy();
    cluster.kiln(&words("cluster wait n2")).ok();
    await_settled(&cluster.dir.join("nodes/copy"));

    let old = start(&cluster, "n2");
    wait_until("it is turned away", || old.stderr().contains("another process has joined"));
    assert_eq!(cluster.status().nodes[2].address.to_string(), address);
    assert_eq!(cluster.result("add 1 2"), 3);
}

#[test]
fn a_copy_that_advertises_the_originals_address_does_not_start() {
    let cluster = Cluster::start();
    let config = copy_of(&cluster, "n2", &free_address());
    edit(
        &config,
        "listen = ",
        &format!("advertise = \"{}\"\nlisten = ", cluster.node("n2").address),
    );
    fails_with(cluster.kiln(&["node", "--config", config.to_str().unwrap()]), "is running at");
}

#[test]
fn a_local_cluster_comes_up_whole_after_all_its_addresses_have_been_edited() {
    for count in [1, 3] {
        let cluster = Cluster::start_with(&format!("--nodes {count} --slots 1"));
        let report = cluster.run("add 1 2").ok();
        cluster.kiln(&words("cluster down")).ok();
        let nodes = ClusterFile::read(&cluster.dir).unwrap().nodes;
        let files =
            nodes.iter().map(|it| it.config.clone()).chain([ClusterFile::path(&cluster.dir)]);
        let files = Vec::from_iter(files);
        for (node, place) in nodes.iter().zip(places(["a", "b", "c"])) {
            let new = place.split_once('=').unwrap().1;
            files.iter().for_each(|file| edit(file, &node.address, new));
        }
        cluster.up();
        assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok()["result"], 3);
        cluster.kiln(&words("cluster wait")).ok();
    }
}

/// A local cluster that is stopped, and a copy of its folder.
fn cluster_and_copy() -> (Cluster, Cluster) {
    let (cluster, copy) = (Cluster::start(), Cluster::unmade());
    cluster.kiln(&words("cluster down")).ok();
    fs::create_dir_all(copy.dir.parent().unwrap()).unwrap();
    let copied = Command::new("cp").arg("-a").args([&cluster.dir, &copy.dir]).status();
    assert!(copied.unwrap().success());
    (cluster, copy)
}

/// Gives each of the three nodes a new address in every file.
fn renumber(cluster: &Cluster) {
    let names = ["n0", "n1", "n2"];
    let configs = names.map(|name| cluster.dir.join("config").join(name).join("node.toml"));
    for (name, place) in names.into_iter().zip(places(names)) {
        let (old, new) = (cluster.node(name).address, place.split_once('=').unwrap().1);
        configs.iter().for_each(|config| edit(config, &old, new));
        edit(&ClusterFile::path(&cluster.dir), &old, new);
    }
}

#[test]
fn a_copy_of_a_local_cluster_at_other_addresses_does_not_take_the_originals_place() {
    for has_marks in [true, false] {
        let (cluster, copy) = cluster_and_copy();
        renumber(&copy);
        // A folder of format 7 does not mark its address.
        let folders = fs::read_dir(copy.dir.join("nodes")).unwrap().flatten();
        for entry in folders.flat_map(|it| fs::read_dir(it.path()).unwrap().flatten()) {
            if !has_marks && entry.file_name().to_string_lossy().starts_with("address-") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
        fails_with(copy.kiln(&words("cluster up")), "is a copy of the cluster");
        cluster.up();
        fails_with(copy.kiln(&words("cluster up")), "is a copy of the cluster");
        let config = copy.dir.join("config/n0/node.toml");
        fails_with(node(&copy, &config, "--moved"), "is running at");
        assert_eq!(cluster.result("add 1 2"), 3);
    }
}

#[test]
fn a_copy_that_has_run_at_the_originals_addresses_is_not_moved_either() {
    let (_original, copy) = cluster_and_copy();
    copy.up();
    copy.kiln(&words("cluster down")).ok();
    renumber(&copy);
    assert!(!copy.kiln(&words("cluster up")).finish().0, "the copy was moved");
}

fn await_advice(cluster: &Cluster, flags: &str, advice: &str) {
    wait_until(&format!("status says {advice}"), || {
        let (_, json) = cluster.kiln(&words(&format!("status --timeout 1s {flags}"))).finish();
        let status: Value = serde_json::from_str(&json).unwrap();
        status["error"]["message"].as_str().is_some_and(|message| message.contains(advice))
    });
}

#[test]
fn replicas_that_have_swapped_addresses_are_each_known_by_name() {
    let cluster = Cluster::start();
    ["n0", "n2"].into_iter().for_each(|name| cluster.kill(name));
    let [old, new] =
        ["n0", "n2"].map(|name| format!("listen = \"{}\"", cluster.node(name).address));
    let config = cluster.node("n0").config;
    fs::write(&config, fs::read_to_string(&config).unwrap().replace(&old, &new)).unwrap();
    assert!(node(&cluster, &config, "--moved").finish().0);
    let mut moved = start(&cluster, "n0");
    wait_until("n2's port is free for n0", || {
        if moved.has_ended() {
            moved = start(&cluster, "n0");
        }
        moved.stderr().contains("started")
    });

    await_advice(
        &cluster,
        "",
        "If n2 will never return, an operator can run `kiln cluster force-recover n0`",
    );
    cluster.kiln(&words("cluster force-recover n2")).fails("other");
    cluster.kiln(&words("cluster force-recover n0")).ok();
    assert_eq!(cluster.result("add 1 2"), 3);
}

#[test]
fn a_user_is_given_the_same_way_out_of_a_lost_quorum_as_an_operator() {
    let cluster = Cluster::start();
    let folder = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();
    ["n2", "n1"].into_iter().for_each(|name| cluster.kill(name));
    let _restarted = start(&cluster, "n1");
    await_advice(&cluster, &format!("--cluster {folder}"), "`kiln cluster force-recover n1`");
}

#[test]
fn a_contact_that_is_now_another_clusters_locks_nobody_out() {
    let (cluster, other) = (Cluster::start(), Cluster::start_with("--nodes 1 --slots 1"));
    let mut file = ClusterFile::read(&cluster.dir).unwrap();
    let gone = places(["a", "b"]).map(|place| place.split_once('=').unwrap().1.to_owned());
    file.contacts.splice(..0, gone.into_iter().chain([other.node("n0").address]));
    fs::write(ClusterFile::path(&cluster.dir), serde_json::to_vec(&file).unwrap()).unwrap();
    assert_eq!(cluster.status().nodes.len(), 3);
}

#[test]
fn a_dead_node_does_not_lead_because_its_successor_at_that_address_does() {
    // Their ids decided which of the two was taken for the leader.
    let id = kiln_types::NodeId::from_name;
    let successor = (0..).map(|it| format!("e{it}")).find(|name| id(name) > id("n2")).unwrap();
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set store.repair_delay_ms=1000");
    cluster.kill("n2");
    let place = format!("{successor}={}", cluster.node("n2").address);
    let listen = format!("listen=\"{}\"", cluster.node("n2").address);
    cluster
        .kiln(&["cluster", "add-node", &place, "--set", &listen, "--set", "machine=localhost"])
        .ok();
    let mut node = start(&cluster, &successor);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let drain = |name| runtime.block_on(client.drain(name, kiln_client::DrainStep::Begin)).unwrap();
    drain("n2");
    wait_until("it has n2's replicas", || {
        if node.has_ended() {
            node = start(&cluster, &successor);
        }
        cluster.kiln(&["cluster", "wait", &successor, "--timeout", "5s"]).finish().0
    });

    // A draining node passes the lead on, and only the successor is left to take it.
    cluster.kill("n1");
    drain("n0");
    let mut leader = Value::Null;
    wait_until("neither leads", || {
        leader = cluster.kiln(&["status"]).ok()["shards"][0]["leader"].take();
        leader.is_string() && leader != "n0" && leader != "n1"
    });
    assert_eq!(text(&leader), successor);
}
