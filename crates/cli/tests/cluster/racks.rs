//! Copies in two racks, where a node or a whole rack keeps none.

use crate::harness::{Cluster, noise, wait_until, words};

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
