//! Draining, removing and restarting the nodes of a cluster that is at work.

use std::fs;

use kiln_client::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, Running, is_alive, noise, text, wait_until, words},
    load::Load,
    trace::{starts, traced},
};

const QUICK_REPAIR: &str = "--set store.repair_delay_ms=1000";

fn terminate(cluster: &Cluster, name: &str) {
    let pid = cluster.node(name).pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    wait_until("the node has stopped", || !is_alive(pid));
}

fn cluster_command(cluster: &Cluster, line: &str) -> Running {
    cluster.kiln(&words(&format!("cluster {line}")))
}

#[track_caller]
fn refusal(cluster: &Cluster, line: &str) -> String {
    text(&cluster_command(cluster, line).fails("other")["error"]["message"])
}

fn await_health(cluster: &Cluster, health: &str) -> Value {
    let mut status = Value::Null;
    wait_until(&format!("the cluster is {health}"), || {
        status = cluster.kiln(&["status"]).ok();
        status["health"] == health
    });
    status
}

#[test]
fn after_a_drain_under_load_more_folders_than_there_are_copies_can_go_at_once() {
    let cluster = Cluster::start_with(&format!(
        r#"--nodes 8 --slots 2 --set n7:labels=["gate"] {QUICK_REPAIR}"#
    ));
    // All of shard 0's replicas, and one of shard 1's.
    let leaving = ["n0", "n1", "n2", "n3"];
    assert_eq!(ClusterFile::read(&cluster.dir).unwrap().shards[0], leaving[..3]);
    let waiters: Vec<_> = (0..16).map(|_| cluster.submit("timer 100000000")).collect();
    // Results of two copies, which are never computed again, and are read only once n7 is back.
    cluster.kill("n7");
    let gated = cluster.submit("order 40 100000 true");
    wait_until("they are made", || cluster.status().demand.iter().any(|it| it.slots == 0));

    let load = Load::during(&cluster, |load| {
        let drained = cluster_command(&cluster, "drain n0 n1 n2 n3 --grace 1s").ok();
        assert_eq!(drained["safe_to_remove"], true);
        for node in &cluster.status().nodes[..4] {
            assert!(node.up && node.draining && !node.leader && node.running == 0, "{node:?}");
        }
        leaving.iter().for_each(|name| cluster.kill(name));
        leaving
            .iter()
            .for_each(|name| fs::remove_dir_all(cluster.node(name).dir.unwrap()).unwrap());
        load.await_progress();
    });
    load.read_everything_back();
    cluster_command(&cluster, "remove n0 n1 n2 n3").ok();
    cluster.up();
    assert_eq!(cluster.kiln(&["join", &gated]).ok()["result"][1], 40 * 100_000);
    wait_until("the endless tasks run elsewhere", || cluster.running() == waiters.len() as u32);

    assert_eq!(await_health(&cluster, "healthy")["nodes"].as_array().unwrap().len(), 4);
    cluster_command(&cluster, "down").ok();
    cluster.up();
    assert_eq!(cluster.status().nodes.len(), 4);
    assert_eq!(cluster.result("add 1 2"), 3);
}

#[test]
fn a_drained_node_gets_no_work_even_after_a_restart_until_it_is_undrained() {
    let cluster = Cluster::start_with(r#"--nodes 4 --slots 1 --set n3:labels=["gpu"]"#);
    assert!(refusal(&cluster, "drain n2 n3").contains("add a node first"));
    assert!(refusal(&cluster, "drain n9").contains("no node `n9`"));
    assert!(refusal(&cluster, "remove n3").contains("n3 is running"));
    let folder = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();

    cluster_command(&cluster, "drain n3").ok();
    terminate(&cluster, "n3");
    cluster.up();
    let job = cluster.submit("add_on gpu 1 2");
    let status = await_health(&cluster, "degraded");
    wait_until("the task waits", || cluster.status().demand.iter().any(|it| it.slots == 0));
    assert_eq!(status["capacity"]["slots"], 3);
    let status = cluster.kiln(&["status"]).ok();
    assert_eq!(status["demand"], json!([{ "labels": ["gpu"], "waiting": 1, "slots": 0 }]));
    assert!(status["problems"].to_string().contains("a node labelled gpu"), "{status}");

    let by_user = cluster_command(&cluster, &format!("undrain n3 --dir {folder} --timeout 2s"));
    by_user.fails("forbidden");
    cluster_command(&cluster, "undrain n3").ok();
    // Its sessions have only just been closed.
    assert!(refusal(&cluster, "remove n3").contains("n3 is running"));
    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], 3);
}

#[test]
fn the_operator_and_a_restarted_node_find_the_cluster_after_every_contact_is_retired() {
    let cluster = Cluster::start_with("--nodes 14 --slots 1");
    let first: Vec<_> = (0..10).map(|index| format!("n{index}")).collect();
    let addresses: Vec<_> = first.iter().map(|name| cluster.node(name).address).collect();
    assert_eq!(ClusterFile::read(&cluster.dir).unwrap().contacts, addresses);
    let config = cluster.node("n13").config;
    let stale = fs::read(&config).unwrap();

    cluster_command(&cluster, &format!("drain {}", first.join(" "))).ok();
    first.iter().for_each(|name| terminate(&cluster, name));
    wait_until("they are seen to be down", || cluster.status().nodes[..10].iter().all(|it| !it.up));
    cluster_command(&cluster, &format!("remove {}", first.join(" "))).ok();
    terminate(&cluster, "n13");
    fs::write(config, stale).unwrap();
    wait_until("n13 is seen to be down", || !cluster.status().nodes[3].up);
    cluster.up();
}

#[test]
fn a_dead_node_is_removed_once_its_copies_and_replicas_are_replaced() {
    let cluster = Cluster::start_with(&format!("--nodes 4 --slots 1 {QUICK_REPAIR}"));
    let put = |len_bytes| cluster.put(&cluster.write("file", noise(len_bytes)));
    let blobs: Vec<_> = (100_000..100_012).map(|len_bytes| (put(len_bytes), len_bytes)).collect();
    cluster.kill("n0");
    wait_until("n0 is seen to be down", || !cluster.status().nodes[0].up);
    let config = cluster.node("n0").config;
    let copy = |name: &str| {
        cluster.write(
            &format!("kiln/local/config/copy/{name}"),
            fs::read(config.with_file_name(name)).unwrap(),
        )
    };
    let [copied_config, _] = ["node.toml", "credential.pem"].map(copy);
    cluster_command(&cluster, "remove n0").ok();
    let ghost = cluster.kiln(&["node", "--config", &copied_config]);
    wait_until("the removed node is turned away", || ghost.stderr().contains("revoked"));
    drop(ghost);
    assert_eq!(await_health(&cluster, "healthy")["packs"]["short"], 0);

    // Each upload is on all three of the others, and two of them are a quorum.
    cluster.kill("n1");
    fs::remove_dir_all(cluster.node("n2").dir.unwrap().join("store")).unwrap();
    for (handle, len_bytes) in blobs {
        assert!(cluster.get(&handle.into()) == noise(len_bytes));
    }
}

#[test]
fn status_counts_packs_that_have_lost_a_copy_and_wait_does_not_pass_over_them() {
    let cluster = Cluster::start_with(
        "--nodes 4 --slots 1 --set store.repair_delay_ms=4000 --set n3:disk_bytes=1",
    );
    cluster.put(&cluster.write("file", noise(100_000)));
    assert!(await_health(&cluster, "healthy")["store"]["used_bytes"].as_u64() >= Some(300_000));
    // The only node that could take the lost copy has no room.
    cluster.kill("n1");
    wait_until("the pack is seen to be short", || {
        cluster.kiln(&["status"]).ok()["packs"]["in_repair"].as_u64() >= Some(1)
    });
    let problems = await_health(&cluster, "degraded")["problems"].to_string();
    assert!(problems.contains("need another copy") && problems.contains("n1: down"), "{problems}");
    assert!(refusal(&cluster, "wait --timeout 1s").contains("n1 must join"));

    let config = cluster.node("n1").config;
    let without_room =
        fs::read_to_string(&config).unwrap().replace("\ndisk_bytes = ", "\ndisk_bytes = 1 # ");
    fs::write(config, without_room).unwrap();
    fs::remove_dir_all(cluster.node("n1").dir.unwrap().join("store")).unwrap();
    cluster.up();
    assert!(refusal(&cluster, "wait --timeout 2s").contains("short of copies"));
}

#[test]
fn a_rolling_restart_under_load_loses_nothing() {
    let cluster = Cluster::start_with("--nodes 4 --slots 2");
    let waiter = cluster.submit("timer 100000000");
    let mut restarted = Vec::new();
    let load = Load::during(&cluster, |load| {
        for name in ["n0", "n1", "n2", "n3"] {
            terminate(&cluster, name);
            load.await_progress();
            restarted.push(cluster.kiln(&[
                "node",
                "--config",
                cluster.node(name).config.to_str().unwrap(),
            ]));
            cluster_command(&cluster, &format!("wait {name}")).ok();
        }
    });
    load.read_everything_back();
    wait_until("the endless task is the only one left", || cluster.running() == 1);
    cluster.kiln(&["cancel", &waiter]).ok();
}

#[test]
fn a_node_that_is_told_to_stop_hands_over_its_shard_and_its_attempts_before_it_goes() {
    let cluster = Cluster::start_with("--nodes 3 --slots 0 --set n0:slots=1");
    let job = cluster.submit("timer 100000000");
    // This many crashes under one task would fail it.
    for _ in 0..11 {
        wait_until("the task runs", || cluster.running() == 1);
        terminate(&cluster, "n0");
        cluster.up();
    }
    wait_until("the task still runs", || cluster.running() == 1);
    cluster.kiln(&["cancel", &job]).ok();

    wait_until("a node is stopped while it leads", || {
        let Some(leader) = cluster.status().shards.remove(0).leader else { return false };
        terminate(&cluster, &leader);
        let log = fs::read_to_string(cluster.dir.join(format!("logs/{leader}.log"))).unwrap();
        let (before, last_words) = log.rsplit_once("stopping").unwrap();
        // Leaders may have been rebalanced just before the signal.
        if before.rsplit_once("leading shard=0").unwrap().0.ends_with("no longer ") {
            cluster.up();
            return false;
        }
        assert!(last_words.contains("no longer leading shard=0"), "{last_words}");
        true
    });
}

#[test]
fn a_stopping_node_takes_copies_while_it_waits_for_its_tasks() {
    let cluster = traced(
        r#"--nodes 4 --slots 0 --set n3:slots=1 --set n3:machine="other" --set finish_tasks_ms=100000000"#,
    );
    cluster.submit("timer 100000000");
    wait_until("the guest has started", || starts(&cluster, "timer") == 1);
    let pid = cluster.node("n3").pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    (1..=3).for_each(|it| drop(cluster.put(&cluster.write("file", noise(it * 10_000)))));
    cluster.kill("n3");
}

#[test]
fn a_stopping_node_lets_tasks_finish_until_its_limit_or_a_second_signal() {
    let cluster = Cluster::start_with(
        "--nodes 5 --slots 0 --set attempt_trace=\"trace\" \
         --set n3:slots=1 --set n3:labels=[\"n3\"] --set n3:finish_tasks_ms=100000000 \
         --set n4:slots=1 --set n4:labels=[\"n4\"] --set n4:finish_tasks_ms=300",
    );
    let start_on = |name: &str, time_ms: u32| {
        let trace = cluster.node(name).config.with_file_name("trace");
        let traced = || fs::read(&trace).unwrap().len();
        let (before, job) = (traced(), cluster.submit(&format!("timer {time_ms} --label {name}")));
        wait_until("the guest has started", || traced() > before);
        job
    };
    let job = start_on("n3", 3_000);
    terminate(&cluster, "n3");
    // No other node could have run it again.
    cluster.kiln(&["join", &job, "--timeout", "60s"]).ok();

    cluster.up();
    start_on("n4", 100_000_000);
    terminate(&cluster, "n4");

    cluster.up();
    start_on("n3", 100_000_000);
    let pid = cluster.node("n3").pid.unwrap();
    wait_until("repeated signals have stopped it", || {
        _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM);
        !is_alive(pid)
    });
}
