//! Copies and replicas in two racks, or on two machines.

use std::collections::BTreeSet;

use rustix::process::Signal;

use crate::harness::{Cluster, noise, text, wait_until, words};

/// The nodes that have a replica of each shard.
fn replicas(cluster: &Cluster) -> Vec<BTreeSet<String>> {
    let status = cluster.kiln(&["status"]).ok();
    let names = |shard: &serde_json::Value| {
        shard["replicas"].as_array().unwrap().iter().map(|it| text(&it["node"])).collect()
    };
    status["shards"].as_array().unwrap().iter().map(names).collect()
}

#[test]
fn a_farm_of_two_racks_stops_without_either_and_loses_nothing_when_it_is_forced() {
    for (lost, kept) in [(&["n0", "n1", "n2"][..], "n3 n4"), (&["n3", "n4"], "n0 n1 n2")] {
        let cluster =
            Cluster::start_with("--nodes 5 --slots 1 --set rack=a --set n3:rack=b --set n4:rack=b");
        assert!(replicas(&cluster).iter().all(|it| it.len() == 4));
        let notes = cluster.kiln(&["status"]).ok()["notes"].to_string();
        assert!(notes.contains("the shards stop if either a or b is lost"), "{notes}");
        let job = cluster.submit("write_pattern 100");
        let result = cluster.kiln(&["join", &job]).ok()["result"].take();
        lost.iter().for_each(|name| cluster.kill(name));
        cluster
            .kiln(&["put", &cluster.write("file", "text"), "--timeout", "5s"])
            .fails("store_unavailable");

        cluster.kiln(&words(&format!("cluster force-recover {kept}"))).ok();
        assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], result);
        assert_eq!(cluster.get(&result).len(), 100);
        assert_eq!(cluster.get(&cluster.result("write_pattern 100000")).len(), 100_000);
    }
}

#[test]
fn a_plan_says_what_two_machines_cost_and_gives_neither_most_of_a_shard() {
    let cluster = Cluster::unmade();
    let plan = "cluster plan a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.2:1 --slots 1";
    let mut plan = cluster.kiln(&words(plan));
    assert!(plan.finish().0);
    assert!(plan.stderr().contains("stop if either 127.0.0.1 or 127.0.0.2 is lost"));
    let shards = plan.ok()["shards"].take();
    for shard in shards.as_array().unwrap().iter().map(|it| it.as_array().unwrap()) {
        assert!(shard.len() == 2 && shard.contains(&"c".into()), "{shards}");
    }
}

#[test]
fn a_plan_is_refused_if_the_nodes_named_for_replicas_cannot_hold_them() {
    let nodes = "a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.2:1 d=127.0.0.3:1 --set d:transient=true";
    for (names, reason) in [
        ("a,x", "names `x`"),
        ("a,d", "names `d`"),
        ("a", "name two or more"),
        ("a,b", "would be lost with 127.0.0.1"),
    ] {
        let plan = format!("cluster plan {nodes} --slots 1 --replicas-on {names}");
        let refusal = Cluster::unmade().kiln(&words(&plan)).fails("other").to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn replicas_stay_on_the_nodes_that_are_named_for_them() {
    let cluster = Cluster::start_with("--nodes 7 --slots 1 --replicas-on n1,n3,n5,n6");
    cluster.kiln(&words("cluster drain n1")).ok();
    let named = BTreeSet::from(["n3", "n5", "n6"].map(String::from));
    assert_eq!(replicas(&cluster), vec![named; 2]);
    let refusal = cluster.kiln(&words("cluster drain n3")).fails("other").to_string();
    assert!(refusal.contains("2 of the nodes in `replicas_on`"), "{refusal}");
}

#[test]
fn no_command_leaves_the_disks_or_the_replicas_in_one_rack_of_several() {
    let assert_refused = |cluster: &Cluster, command: &str, reason: &str| {
        let refusal = cluster.kiln(&words(command)).fails("other").to_string();
        assert!(refusal.contains(reason), "{command}: {refusal}");
    };
    let plan = "cluster plan a=127.0.0.1:1 b=127.0.0.2:1 c=127.0.0.3:1 --slots 1 --set rack=r1";
    let plan = format!("{plan} --set c:rack=r2 --set c:disk_bytes=0");
    assert_refused(&Cluster::unmade(), &plan, "all data would be lost with rack r1");
    let plan = "cluster plan a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.2:1 --slots 1 --set a:rack=r1";
    assert_refused(&Cluster::unmade(), plan, "machine 127.0.0.1 are not all in one rack");

    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set rack=r1 --replicas-on n0,n1,n2");
    for command in ["invite d", "add-node e"] {
        let command = format!("cluster {command}=127.0.0.1:1 --set rack=r2");
        assert_refused(&cluster, &command, "the shards would be lost with r1");
        cluster.kiln(&words(&format!("{command} --set transient=true"))).ok();
    }

    let cluster = Cluster::start_with(concat!(
        "--nodes 6 --slots 1 --replicas-on n0,n1,n2,n3,n5 --set rack=r1 ",
        "--set n3:rack=r2 --set n4:rack=r2 --set n5:rack=r2 --set n3:disk_bytes=0 --set n5:disk_bytes=0"
    ));
    assert_refused(&cluster, "cluster drain n4", "all data would be lost with rack r1");
    assert_refused(&cluster, "cluster drain n3 n5", "the shards would be lost with r1");
}

/// Stops the farm, and moves n3 into a rack of its own.
fn name_second_rack(cluster: &Cluster) {
    cluster.kiln(&words("cluster down")).ok();
    let config = cluster.node("n3").config;
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace(r#"rack = "r1""#, r#"rack = "r2""#)).unwrap();
}

#[test]
fn a_farm_that_a_workers_rack_has_stopped_goes_on_once_that_is_put_right() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1 --set rack=r1 --replicas-on n0,n1,n2");
    let config = cluster.node("n3").config;
    let right = std::fs::read_to_string(&config).unwrap();
    let start_worker = || cluster.kiln(&["node", "--config", config.to_str().unwrap()]);
    cluster.kill("n3");
    std::fs::write(&config, right.replace(r#"rack = "r1""#, r#"rack = "r2""#)).unwrap();
    let mut worker = start_worker();
    wait_until("the shards say how to get out", || {
        let mut status = cluster.kiln(&words("status --timeout 2s"));
        status.finish();
        status.stdout().contains("A node that has joined cannot become transient")
    });
    worker.signal(Signal::KILL);
    worker.finish();
    for command in ["cluster drain n3", "cluster remove n3"] {
        let refusal = cluster.kiln(&words(command)).fails("other").to_string();
        assert!(refusal.contains("`kiln cluster force-recover n0 n1 n2`"), "{refusal}");
    }

    std::fs::write(&config, right).unwrap();
    let _worker = start_worker();
    assert_eq!(cluster.get(&cluster.result("write_pattern 100000")).len(), 100_000);
}

#[test]
fn a_second_rack_without_disks_stops_writes_and_the_status_says_why() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1 --set rack=r1 --set n3:disk_bytes=0");
    let upload = cluster.put(&cluster.write("before", noise(100_000)));
    name_second_rack(&cluster);
    cluster.up();
    assert!(cluster.get(&upload.into()) == noise(100_000));
    let refusal =
        cluster.kiln(&["put", &cluster.write("after", noise(50_000))]).fails("store_full");
    assert!(refusal.to_string().contains("only rack r1 has disk space"), "{refusal}");
    let status = cluster.kiln(&["status"]).ok();
    assert!(status["problems"].to_string().contains("would be lost with rack r1"), "{status}");
    assert!(!status["notes"].to_string().contains("loses nothing"), "{status}");
}

#[test]
fn what_a_draining_node_writes_outlives_the_other_rack() {
    let cluster = Cluster::start_with(concat!(
        r#"--nodes 6 --slots 1 --set store.repair_delay_ms=600000 "#,
        r#"--set rack="a" --set n5:rack="b" --set n4:rack="b" "#,
        r#"--set n3:labels=["x"]"#,
    ));
    let job = cluster.submit("write_after_gate 100000 --label x");
    wait_until("it is at the gate", || cluster.kiln(&["tasks", &job]).ok()["tasks"][1].is_object());
    let _drain = cluster.kiln(&words("cluster drain n3 --grace 10m"));
    wait_until("n3 is draining", || cluster.status().nodes[3].draining);
    cluster.kiln(&["cancel", &format!("{job}/1")]).ok();
    let blob = cluster.kiln(&["join", &job]).ok()["result"].take();
    for name in ["n4", "n5"] {
        cluster.kill(name);
        std::fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store")).unwrap();
    }
    cluster.up();
    assert_eq!(cluster.get(&blob).len(), 100_000);
}

#[test]
fn writes_fail_with_the_reason_while_the_only_other_rack_is_full() {
    let cluster = Cluster::start_with(concat!(
        r#"--nodes 4 --slots 1 "#,
        r#"--set rack="large" --set n3:rack="small" --set n3:disk_bytes=20000000 "#,
        r#"--set n0:machine="m0" --set n1:machine="m1" --set n2:machine="m2""#,
    ));
    assert_eq!(cluster.get(&cluster.result("write_pattern 1000")).len(), 1_000);
    let refusal =
        cluster.kiln(&["put", &cluster.write("file", noise(40_000_000))]).fails("store_full");
    assert!(refusal.to_string().contains("only rack large has disk space"), "{refusal}");
}

#[test]
fn a_drain_is_refused_if_too_few_stores_or_too_little_room_would_be_left() {
    let cluster = Cluster::start_with(concat!(
        "--nodes 6 --slots 1 --set disk_bytes=20000000 ",
        "--set n4:disk_bytes=0 --set n5:disk_bytes=0"
    ));
    let refusal = |command| cluster.kiln(&words(command)).fails("other").to_string();
    assert!(refusal("cluster drain n0 n1 n2").contains("1 nodes with disk_bytes"));
    for (index, part) in noise(22_000_000).chunks(1_000_000).enumerate() {
        cluster.put(&cluster.write(&index.to_string(), part));
    }
    assert!(refusal("cluster drain n0").contains("must move"));
    assert!(cluster.status().nodes.iter().all(|it| !it.draining));
}

#[test]
fn the_status_says_that_writes_have_stopped_without_one_of_the_two_racks_that_have_disks() {
    let cluster = Cluster::start_with(concat!(
        "--nodes 4 --slots 1 --replicas-on n0,n2,n3 --set rack=r1 ",
        "--set n2:rack=r2 --set n3:rack=r3 --set n3:disk_bytes=0"
    ));
    let notes = cluster.kiln(&["status"]).ok()["notes"].to_string();
    assert!(notes.contains("only r1 and r2 have disk_bytes"), "{notes}");
    cluster.kill("n2");
    wait_until("the status says so", || {
        let mut status = cluster.kiln(&words("status --timeout 2s"));
        status.finish();
        let said = status.stdout();
        said.contains("are not in two racks; start n2") && said.contains("unavailable")
    });
}

#[test]
fn what_is_written_outlives_a_rack_though_one_of_its_nodes_names_the_other() {
    let cluster = Cluster::start_with(concat!(
        "--nodes 5 --slots 1 --set rack=r1 --set machine=x --set n1:machine=m --set n3:machine=m ",
        "--set n2:machine=y --set n2:rack=r2 --set n4:machine=z --set n4:rack=r2"
    ));
    name_second_rack(&cluster);
    cluster.kiln(&words("cluster up")).ok();
    let is_off_it = |it: &BTreeSet<String>| !it.contains("n1") && !it.contains("n3");
    wait_until("the voters have left that machine", || replicas(&cluster).iter().all(is_off_it));
    let mut stored = Vec::from_iter((0..12).map(|it| {
        let file = cluster.write("file", noise(100_000 + it));
        cluster.kiln(&["put", &file]).ok()["handle"].take()
    }));
    stored.extend((0..8).map(|it| cluster.result(&format!("write_pattern {}", 100_000 + it))));
    ["n0", "n1", "n3"].iter().for_each(|name| cluster.kill(name));
    cluster.kiln(&words("cluster force-recover n2 n4")).ok();
    stored.iter().for_each(|it| assert!(cluster.get(it).len() >= 100_000));
}
