//! Tasks wait for room while the cluster's disks are full.

use crate::{
    harness::{Cluster, noise, text, wait_until},
    local_disk::with_mounts,
};

const MIB: usize = 1 << 20;

/// A cluster with one slot, whose disks have no room for another 20 MiB. Gives what fills them.
fn nearly_full(flags: &str) -> (Cluster, String) {
    let cluster = Cluster::start_with(&format!(
        "--nodes 2 --slots 1 --set n0:slots=0 --set disk_bytes=40000000 --set store.hold_ms=1500 {flags}"
    ));
    cluster.result("add 1 2");
    let filler = cluster.put(&cluster.write("filler", noise(25 * MIB)));
    (cluster, filler)
}

#[test]
fn a_task_waits_for_disk_space_visibly_and_without_its_slot() {
    let (cluster, filler) = nearly_full("");
    let job = cluster.submit(&format!("write_noise 1 {}", 28 * MIB));
    wait_until("the task is seen to wait", || {
        let why = cluster.kiln(&["why", &job]).ok().to_string();
        assert!(!why.contains("failed"), "{why}");
        why.contains("disk_space")
    });
    let is_reported =
        || cluster.status().nodes[1].problems.iter().any(|it| it.contains("disk space"));
    wait_until("status says so", is_reported);
    let status = cluster.kiln(&["status"]).ok();
    assert!(status["health"] == "degraded" && status["problems"].to_string().contains("n1: "));
    assert_eq!(cluster.result("add 2 3"), 5);

    cluster.kiln(&["unpin", &filler]).ok();
    let joined = cluster.kiln(&["join", &job]).ok();
    assert_eq!(joined["attempts"], 1);
    assert_eq!(cluster.get(&joined["result"]).len(), 28 * MIB);
    wait_until("the problem has cleared", || !is_reported());
}

#[test]
fn a_task_that_has_waited_too_long_for_disk_space_fails_and_says_why() {
    let (cluster, _) = nearly_full("--set store.full_wait_ms=1000");
    let failed = cluster.run(&format!("write_noise 1 {}", 28 * MIB)).fails("error");
    assert!(text(&failed["error"]["message"]).contains("disks are full"), "{failed}");
}

#[test]
fn uploads_leave_the_ledger_room_on_a_file_system_that_is_smaller_than_their_budget() {
    // A sixteenth of it is the ledger's. The second start finds the replica, and so leaves that room at once.
    let script = r#"mount -t tmpfs -o size=64m none at; export KILN_CLUSTER=$PWD/at/cluster
        trap '"$1" cluster down >&2' EXIT
        ("$1" cluster up --nodes 1 --slots 1 --disk-budget 1GiB; "$1" cluster down; "$1" cluster up) >&2
        while head -c 1000000 /dev/urandom >file && "$@" >answer; do :; done
        cat answer; stat -f -c '[%a, %S]' at"#;
    let Some(said) = with_mounts(&Cluster::unmade(), script, &["put", "file", "--json"]) else {
        return;
    };
    assert!(text(&said[0]["error"]["message"]).contains("full"), "{}", said[0]);
    let free_bytes = said[1][0].as_u64().unwrap() * said[1][1].as_u64().unwrap();
    assert!((3 << 20..16 << 20).contains(&free_bytes), "{free_bytes} bytes are free");
}
