//! What a job refers to is there when the reference commits, however long that took.

use std::fs;

use kiln_catalog::{Answer, Query};
use kiln_store::Shards;
use kiln_types::ShardId;
use serde_json::Value;

use crate::{
    harness::{Cluster, noise, text, wait_until},
    storage::total,
};

const MIB: usize = 1 << 20;

/// The collector and the compactor each open an epoch in each of their rounds.
pub fn await_epochs(cluster: &Cluster, count: u64) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let latest = || match runtime.block_on(client.leaders().read(ShardId(0), Query::Epoch)) {
        Ok(Answer::Epoch(epoch)) => Some(epoch.0),
        _ => None,
    };
    let mut first = None;
    wait_until("garbage has been looked for", || {
        latest().is_some_and(|now| now >= *first.get_or_insert(now) + count)
    });
}

fn part_of(cluster: &Cluster, tree: &Value) -> Vec<u8> {
    let out = cluster.path("out");
    cluster.kiln(&["get", &text(tree), "-o", &out]).ok();
    fs::read(format!("{out}/part")).unwrap()
}

/// A cluster whose disks have about `room_bytes` free. Gives what fills them.
fn with_room(room_bytes: usize) -> (Cluster, String) {
    let cluster =
        Cluster::start_with("--nodes 2 --set disk_bytes=40000000 --set store.hold_ms=1500");
    cluster.result("add 1 2");
    let filler = cluster.write("filler", noise(total(&cluster, "room_bytes") / 2 - room_bytes));
    let filler = cluster.put(&filler);
    (cluster, filler)
}

fn await_waiting(cluster: &Cluster, job: &str) {
    wait_until("the task waits for room", || {
        let why = cluster.kiln(&["why", job]).ok().to_string();
        assert!(!why.contains("succeeded"), "{why}");
        why.contains("disk_space")
    });
}

#[test]
fn what_a_job_published_while_its_result_waited_for_room_can_be_fetched() {
    let (cluster, filler) = with_room(5 * MIB);
    let part = cluster.put(&cluster.write("part", vec![7; 100_000]));
    let job = cluster.submit(&format!("publish_and_write {part} {}", 10 * MIB));
    await_waiting(&cluster, &job);
    await_epochs(&cluster, 8);
    cluster.kiln(&["unpin", &filler]).ok();
    let joined = cluster.kiln(&["join", &job]).ok();
    assert!(part_of(&cluster, &joined["published"]["tree"]) == vec![7; 100_000]);
}

#[test]
fn a_log_waits_for_room_and_is_kept_whole() {
    let (cluster, filler) = with_room(4 * MIB);
    let mut round = 0;
    let mut fits = |len_bytes| {
        round = u8::checked_add(round, 1).expect("the disks fill");
        let crumb = Vec::from_iter(noise(len_bytes).iter().map(|it| it ^ round));
        cluster.kiln(&["put", &cluster.write("crumb", crumb)]).finish().0
    };
    // A put that fails may leave garbage, whose collection makes room again.
    loop {
        let mut len_bytes = 4 * MIB;
        while len_bytes >= 8000 {
            len_bytes /= if fits(len_bytes) { 1 } else { 2 };
        }
        await_epochs(&cluster, 8);
        if !fits(16_000) {
            break;
        }
    }
    let lines = Vec::from_iter((0..50).map(|at| format!("line-{at}-{}", "x".repeat(1000))));
    let job = cluster.submit(&format!("say {}", serde_json::json!(lines)));
    await_waiting(&cluster, &job);
    cluster.kiln(&["unpin", &filler]).ok();
    cluster.kiln(&["join", &job]).ok();
    assert!(cluster.kiln(&["logs", &job]).finish().1.contains("line-0-"));
}

#[test]
fn a_rerun_is_refused_once_its_argument_has_gone_and_works_once_that_is_put_again() {
    let cluster = Cluster::start_with(
        "--set store.hold_ms=1500 --set history.inner_objects_ms=2000 --set history.archive_every_ms=1200",
    );
    let (part, other) = (noise(500_000), Vec::from_iter(noise(500_000).into_iter().rev()));
    for (path, bytes) in [("old/part", &part), ("old/other", &other), ("new/other", &other)] {
        cluster.write(path, bytes);
    }
    let old = cluster.put(&cluster.path("old"));
    let job = text(&cluster.run(&format!("have_file_wrapped {old}")).ok()["job"]);
    // This keeps the old folder's pack, but not all of it.
    cluster.put(&cluster.path("new"));
    let task = text(&cluster.kiln(&["tasks", &job]).ok()["tasks"][1]["task"]);
    await_epochs(&cluster, 2);
    let before_bytes = total(&cluster, "durable_bytes");
    cluster.kiln(&["unpin", &old]).ok();
    wait_until("the file is pruned", || {
        total(&cluster, "durable_bytes") < before_bytes - 1_000_000
    });
    cluster.kiln(&["rerun", &task]).fails("unknown_object");

    cluster.put(&cluster.path("old"));
    assert!(part_of(&cluster, &cluster.kiln(&["rerun", &task]).ok()["result"]) == part);
}

#[test]
fn every_handle_that_a_job_shows_can_be_fetched_pinned_and_given_to_another_job() {
    let cluster = Cluster::start();
    let parts = [noise(40), noise(500_000), noise(9000)];
    let [fetched, pinned, given] = [0, 1, 2].map(|at| {
        cluster.write(&format!("{at}/part"), &parts[at]);
        let tree = cluster.put(&cluster.path(&at.to_string()));
        let job = text(&cluster.run(&format!("have_file_wrapped {tree}")).ok()["job"]);
        cluster.kiln(&["tasks", &job]).ok()["tasks"][1]["objects"][0]["handle"].take()
    });
    assert!(cluster.get(&fetched) == parts[0]);
    cluster.kiln(&["pin", &text(&pinned)]).ok();
    assert!(cluster.get(&pinned) == parts[1]);
    let wrapped = cluster.result(&format!("wrap_argument {}", text(&given)));
    assert!(part_of(&cluster, &wrapped) == parts[2]);

    for line in ["short".into(), "long".repeat(2000)] {
        let log = cluster.run(&format!("say {}", serde_json::json!([line]))).ok()["log"].take();
        assert!(cluster.get(&log).starts_with(line.as_bytes()));
    }
}

#[test]
fn small_blobs_that_do_not_fit_in_a_tasks_memory_wait_for_room() {
    let (cluster, _) = with_room(MIB);
    await_waiting(&cluster, &cluster.submit("hold_small_files"));
}

#[test]
fn small_blobs_that_fit_in_neither_memory_nor_quota_fail_their_task_for_the_quota() {
    let cluster = Cluster::start_with("--nodes 2 --set disk_bytes=40000000");
    cluster.kiln(&["quota", "ada", "1kB"]).ok();
    cluster.run("hold_small_files --user ada").fails("over_quota");
}
