//! Real guests cannot make a node's process hold much more than its `memory_bytes`.

use kiln_client::ClusterFile;

use crate::harness::Cluster;

const MEMORY_MIB: u64 = 128;

/// Only n6 has slots, and it holds no replica, whose copy of the results would count too.
fn one_worker(slots: u32) -> Cluster {
    let worker = format!("--set n6:slots={slots} --set n6:memory_bytes={}", MEMORY_MIB << 20);
    let cluster = Cluster::start_with(&format!("--nodes 7 --slots 0 --replicas 3 {worker}"));
    assert!(!ClusterFile::read(&cluster.dir).unwrap().shards.concat().contains(&"n6".into()));
    cluster
}

fn peak_resident_mib(cluster: &Cluster) -> u64 {
    let status = format!("/proc/{}/status", cluster.node("n6").pid.unwrap());
    let status = std::fs::read_to_string(status).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    kib.unwrap().trim().parse::<u64>().unwrap() >> 10
}

#[track_caller]
fn check_peak(cluster: &Cluster, call: &str, result: u64) {
    cluster.result("nothing --memory 16MiB");
    let before_mib = peak_resident_mib(cluster);
    assert_eq!(cluster.result(call), result);
    let grown_mib = peak_resident_mib(cluster) - before_mib;
    assert!(grown_mib < 2 * MEMORY_MIB, "the node grew by {grown_mib} MiB");
}

#[test]
fn guests_that_wait_for_timers_do_not_outgrow_their_node() {
    check_peak(&one_worker(1), "idle_many 12 40", 66);
}

#[test]
fn results_that_guests_never_take_do_not_outgrow_their_node() {
    check_peak(&one_worker(8), "hoard_results 16 8", 8);
}

#[test]
fn long_values_that_guests_never_take_do_not_outgrow_their_node() {
    check_peak(&one_worker(16), "hoard_texts 500 16", 16);
}

#[test]
fn a_parent_that_cancels_a_child_finishes_on_a_node_that_is_short_of_memory() {
    assert_eq!(one_worker(2).result("cancel_hint 72"), true);
}

#[test]
fn results_that_come_before_they_are_awaited_do_not_fill_a_parents_memory() {
    assert_eq!(Cluster::start().result("last_first 600"), 600);
}

#[test]
fn failures_that_come_before_they_are_awaited_do_not_fill_a_parents_memory() {
    assert_eq!(Cluster::start().result("last_failure_first 3000"), 3000);
}
