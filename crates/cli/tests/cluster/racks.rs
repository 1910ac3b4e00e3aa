//! Copies and replicas in two racks, or on two machines.

use std::collections::BTreeSet;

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
fn a_rack_without_disk_space_stops_no_write() {
    let cluster = Cluster::start_with(
        r#"--nodes 4 --slots 1 --set rack="own" --set n3:rack="rented" --set n3:disk_bytes=0 --set n3:labels=["x"]"#,
    );
    let upload = cluster.put(&cluster.write("file", noise(100_000)));
    assert!(cluster.get(&upload.into()) == noise(100_000));
    assert_eq!(cluster.get(&cluster.result("write_pattern 100000 --label x")).len(), 100_000);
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
fn writes_go_on_in_the_last_rack_that_has_room_and_the_status_says_so() {
    let cluster = Cluster::start_with(concat!(
        r#"--nodes 4 --slots 1 --set store.repair_delay_ms=300 "#,
        r#"--set rack="large" --set n3:rack="small" --set n3:disk_bytes=1000000 "#,
        r#"--set n0:machine="m0" --set n1:machine="m1" --set n2:machine="m2" "#,
        r#"--set n3:labels=["x"] --set n0:labels=["y"]"#,
    ));
    let upload = cluster.put(&cluster.write("file", noise(6_000_000)));
    assert!(cluster.get(&upload.into()) == noise(6_000_000));
    for job in ["write_pattern 3000000 --label x", "write_pattern 3000000 --label y --no-cache"] {
        assert_eq!(cluster.get(&cluster.result(job)).len(), 3_000_000);
    }
    wait_until("the status names the rack", || {
        let problems = cluster.status().nodes.into_iter().flat_map(|it| it.problems);
        problems.into_iter().any(|it| it.starts_with("every rack but large is full"))
    });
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
