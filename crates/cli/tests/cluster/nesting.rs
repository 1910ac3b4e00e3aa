//! No shape of tree deadlocks, and the `futures` crate's ways of waiting work.

use crate::harness::{Cluster, cores, wait_until};

fn check_deep_and_wide(cluster: &Cluster, depth: u64) {
    assert_eq!(cluster.result(&format!("chain {depth}")), depth);
    let width = 250 * cores().min(8);
    assert_eq!(cluster.result(&format!("fan {width}")), width * (width - 1) / 2);
    assert_eq!(cluster.result("tree 4 4 0"), 256);
    assert_eq!(cluster.result("pass_handle down")[1], "down");
    assert_eq!(cluster.result("busy_join"), 3);
}

#[test]
fn nesting_never_deadlocks_on_one_slot() {
    check_deep_and_wide(&Cluster::start_with("--nodes 3 --slots 0 --set n1:slots=1"), 200);
}

#[test]
fn nesting_never_deadlocks_with_more_waiting_parents_than_a_node_keeps() {
    let flags = "--nodes 3 --slots 0 --set n1:slots=1 --set max_waiting_guests=4";
    let cluster = Cluster::start_with(flags);
    check_deep_and_wide(&cluster, 100);
    let report = cluster.run("chain 20").ok();
    assert_eq!(report["tasks"], 21, "a parent that is started again finds its child");
    assert!(report["attempts"].as_u64() > Some(21), "no parent was ever put out: {report}");
}

#[test]
fn a_parent_that_starts_again_takes_a_slot_from_its_endless_child() {
    let labels = r#"--set labels=["other"] --set n0:labels=["only"]"#;
    let flags = format!("--nodes 3 --slots 1 --set max_waiting_guests=0 {labels}");
    let report = Cluster::start_with(&flags).run("outlast only other --label only").ok();
    assert!(report["attempts"].as_u64() > Some(3), "the parent was never put out: {report}");
}

#[test]
fn deadlines_pass_with_more_waiting_parents_than_a_node_keeps() {
    let flags = "--nodes 3 --slots 0 --set n1:slots=1 --set max_waiting_guests=2";
    let cluster = Cluster::start_with(flags);
    let races: Vec<_> =
        (0..6).map(|i| cluster.run(&format!("race 100000000 {}", 3000 + i))).collect();
    races.into_iter().for_each(|race| assert_eq!(race.ok()["result"], "cancelled"));
}

#[test]
fn select_and_streams_work() {
    let cluster = Cluster::start();
    assert_eq!(cluster.result("streamed 200 8"), 19_900);
    assert_eq!(cluster.result("first [1000000,1,1000000]"), 1);
    assert_eq!(cluster.result("race 1 1000000"), "finished");
    assert_eq!(cluster.result("race 1000000 1"), "cancelled");
    wait_until("the losers have stopped", || cluster.running() == 0);
}

#[test]
fn a_parent_takes_its_children_with_it() {
    let cluster = Cluster::start();
    assert_eq!(cluster.result("cancel_child"), "cancelled");
    cluster.run("abandon 20").ok();
    wait_until("the children have stopped", || cluster.running() == 0);
}
