//! What a guest is charged for, what it depends on, and what it is told.

use crate::harness::{Cluster, Running, noise, text, wait_until};

#[test]
fn small_blobs_count_only_as_their_handles_and_can_still_be_read_and_returned() {
    let cluster = Cluster::start();
    let result = cluster.result("hold_small_files");
    assert_eq!(cluster.get(&result[1]), 7999_u32.to_le_bytes().repeat(1000));
}

#[test]
fn small_blobs_that_nothing_needs_do_not_keep_a_log_from_being_stored() {
    let cluster = Cluster::start();
    let ada = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &ada]).ok();
    cluster.put(&crate::harness::PROBES);
    cluster.run(&format!("nothing --cluster {ada}")).ok();
    let used_bytes = std::fs::metadata(&*crate::harness::PROBES).unwrap().len();
    cluster.kiln(&["quota", "ada", &(used_bytes + 1_000_000).to_string()]).ok();
    cluster.run(&format!("make_small_and_log --cluster {ada}")).ok();
}

/// A record is stored a moment after its job has ended, so this edits until one is found.
fn wait_for_reuse(cluster: &Cluster, call_after_edit: impl Fn(usize) -> String) {
    let mut edits = 0..;
    wait_until("a result is reused", || {
        cluster.run(&call_after_edit(edits.next().unwrap())).ok()["tasks_reused"] == 1
    });
}

#[test]
fn a_reader_that_stops_early_does_not_depend_on_the_blobs_length() {
    let (cluster, start) = (Cluster::start(), noise(200_000));
    wait_for_reuse(&cluster, |edit| {
        format!("header {}", cluster.write("pack", [&start[..], &vec![0; edit]].concat()))
    });
}

#[test]
fn the_note_that_printing_was_dropped_is_shown() {
    let cluster = Cluster::start();
    let job = cluster.run("mutter").fails("error");
    assert!(job["failure"]["log"].to_string().contains("add `log`"), "{job}");
    let (_, logs) = Running::start(&mut cluster.command(&["logs", &text(&job["job"])])).finish();
    assert!(logs.contains("add `log`"), "{logs}");
}
