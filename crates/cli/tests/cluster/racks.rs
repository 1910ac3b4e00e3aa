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
