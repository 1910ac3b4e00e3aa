//! Keeping and dropping objects: pins, collection, full disks, repair and loss.

use std::{
    fs,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use kiln_catalog::{Command, Reply};
use kiln_store::Shards;
use kiln_types::{PackId, ShardId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    harness::{Cluster, Running, cores, noise, text, wait_until, words},
    trace::{starts, traced},
};

const MIB: usize = 1 << 20;

/// Collection, repair and the scrub all come round in seconds.
fn busy_cluster(flags: &str) -> Cluster {
    let timings =
        "--set store.hold_ms=3000 --set store.repair_delay_ms=600 --set store.scrub_pause_ms=500";
    Cluster::start_with(&format!("--slots 2 {timings} {flags}"))
}

pub fn total(cluster: &Cluster, figure: &str) -> usize {
    let storage = cluster.kiln(&["storage"]).ok();
    storage["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|node| node[figure].as_u64().unwrap() as usize)
        .sum()
}

fn await_repair(cluster: &Cluster) {
    wait_until("every pack has its copies", || {
        let is_settled = cluster.status().nodes.iter().all(|node| node.up);
        is_settled && cluster.kiln(&["storage"]).ok()["short_packs"] == 0
    });
}

fn wipe_store(cluster: &Cluster, name: &str) {
    cluster.kill(name);
    _ = fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store"));
}

/// Overwrites a byte in the middle of each of a node's files of packs or cache.
fn corrupt_store(cluster: &Cluster, name: &str) {
    let folders =
        fs::read_dir(cluster.node(name).dir.unwrap().join("store")).into_iter().flatten().flatten();
    for entry in folders.flat_map(|folder| fs::read_dir(folder.path())).flatten().flatten() {
        let Ok(file) = fs::File::options().write(true).open(entry.path()) else { continue };
        file.write_all_at(b"rot", file.metadata().unwrap().len() / 2).unwrap();
    }
}

fn sum(bytes: &[u8]) -> u64 {
    bytes.iter().map(|&byte| u64::from(byte)).sum()
}

#[test]
fn what_is_unpinned_is_collected_but_not_what_a_pin_or_a_result_keeps() {
    let cluster = busy_cluster("--nodes 3");
    let put = |len_bytes| cluster.put(&cluster.write("file", noise(len_bytes)));
    let (kept, result) = (put(3 * MIB), cluster.result("write_pattern 5000000"));
    cluster.kiln(&["pin", &kept]).ok();
    let pins = cluster.kiln(&["pins"]).ok();
    assert!(
        pins["pins"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["handle"] == *kept && it["left_ms"].is_null())
    );

    let dropped = put(30 * MIB);
    cluster.kiln(&["unpin", &dropped]).ok();
    wait_until("its space is freed", || total(&cluster, "durable_bytes") < 40 * MIB);
    cluster.kiln(&["pin", &dropped]).fails("unknown_object");
    assert!(cluster.get(&kept.into()) == noise(3 * MIB));
    assert!(cluster.get(&result).into_iter().eq((0..5_000_000).map(|at| (at % 251) as u8)));
}

#[test]
fn a_full_cluster_says_so_and_recovers_when_space_is_freed() {
    let cluster = busy_cluster("--nodes 2 --set disk_bytes=40000000");
    cluster.result("add 1 2");
    let first = cluster.put(&cluster.write("first", noise(25 * MIB)));
    let second = cluster.write("second", noise(24 * MIB));
    let refusal = cluster.kiln(&["put", &second]).fails("store_full");
    assert!(text(&refusal["error"]["message"]).contains("kiln unpin"));
    cluster.kiln(&["unpin", &first]).ok();
    wait_until("there is room", || total(&cluster, "durable_bytes") < 20 * MIB);
    assert!(cluster.get(&cluster.put(&second).into()) == noise(24 * MIB));
}

#[test]
fn an_upload_outlives_the_loss_of_every_disk_one_at_a_time_but_not_all_at_once() {
    // A task waits for six times the patience before it is told of a loss.
    let cluster = busy_cluster("--nodes 4 --set store.patience_ms=5000");
    let (names, bytes) = (["n0", "n1", "n2", "n3"], noise(12 * MIB));
    let blob = cluster.put(&cluster.write("file", &bytes));
    for name in names {
        wipe_store(&cluster, name);
        cluster.up();
        await_repair(&cluster);
    }
    assert!(cluster.get(&blob.as_str().into()) == bytes);

    names.iter().for_each(|name| wipe_store(&cluster, name));
    cluster.up();
    let from_client =
        cluster.kiln(&["get", &blob, "-o", &cluster.path("out")]).fails("object_lost");
    let from_guest = cluster.run(&format!("sum_range {blob} 0 100")).fails("error");
    let from_spawn = cluster.run(&format!("add_in {blob} 2 3")).fails("error");
    for failure in [&from_client, &from_guest, &from_spawn] {
        assert!(text(&failure["error"]["message"]).contains(&blob), "{failure}");
    }
    // The holders might only have been away, so neither gave up at the first sign.
    assert!([from_guest, from_spawn].iter().all(|it| it["attempts"] == 6));
    assert_eq!(cluster.put(&cluster.path("file")), blob);
    assert_eq!(cluster.result(&format!("sum_range {blob} 0 100")), sum(&bytes[..100]));
}

#[test]
fn an_edit_to_a_blob_or_a_tree_sends_under_three_percent_of_it() {
    let cluster = Cluster::start();
    let edits =
        [("--bytes 64MB", "--inserts 10"), ("--bytes 40MB --files 4000", "--changed-percent 1")];
    for (shape, edit) in edits {
        let put = |edit| cluster.kiln(&words(&format!("bench put --check {shape} {edit}"))).ok();
        let (first, second) = (put(""), put(edit));
        let figure = |report: &Value, name: &str| report[name].as_u64().unwrap();
        assert!(figure(&first, "sent_bytes") >= figure(&first, "bytes"));
        assert_ne!(first["handle"], second["handle"]);
        assert!(figure(&second, "sent_bytes") * 100 < 3 * figure(&second, "bytes"), "{second}");
    }
}

#[test]
fn jobs_get_true_bytes_while_repair_eviction_and_collection_run() {
    let cluster = busy_cluster("--nodes 5 --set disk_bytes=200000000");
    let bytes = noise(150 * MIB);
    let snapshot = cluster.put(&cluster.write("snapshot", &bytes));
    let (is_over, round_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let work = |worker: usize| {
        for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
            // Some of these are stored again just as they are being collected.
            let small = noise(300_000 + worker * 100 + round % 16);
            let handle = cluster.put(&cluster.write(&format!("small-{worker}"), &small));
            assert!(cluster.get(&handle.as_str().into()) == small);
            cluster.kiln(&["unpin", &handle]).ok();
            let call = format!("sum_parts {snapshot} {}", 9 * MIB + worker * 1000 + round);
            assert_eq!(cluster.result(&call), sum(&bytes));
            round_count.fetch_add(1, Relaxed);
        }
    };
    let disturb = || {
        for (turn, name) in ["n4", "n3", "n0", "n1"].into_iter().enumerate() {
            let rounds = round_count.load(Relaxed);
            corrupt_store(&cluster, ["n2", "n4"][turn % 2]);
            wipe_store(&cluster, name);
            wait_until("work goes on", || round_count.load(Relaxed) > rounds + 1);
            cluster.up();
            await_repair(&cluster);
        }
    };
    std::thread::scope(|scope| {
        (0..cores().clamp(2, 4) as usize).for_each(|worker| _ = scope.spawn(move || work(worker)));
        let outcome = scope.spawn(disturb).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    assert!(total(&cluster, "durable_bytes") + total(&cluster, "cache_bytes") <= 5 * 200_000_000);
}

#[tokio::test]
async fn only_nodes_may_collect_or_say_what_exists_and_where() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let handle = cluster.put(&cluster.write("file", noise(9000))).parse().unwrap();
    let commands = [
        Command::Collect { packs: Vec::new(), since_ms: u64::MAX },
        Command::Add(Vec::new()),
        Command::Name(Vec::new(), kiln_types::HoldEpoch(u64::MAX)),
        Command::Supersede { handle, pack: PackId([0; 16]) },
    ];
    for command in commands {
        assert_eq!(client.leaders().write(ShardId(0), command).await, Ok(Reply::Denied));
    }
}

#[test]
fn a_user_cannot_end_another_s_pin() {
    let cluster = Cluster::start();
    let folder = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();
    let as_ada = |args: &[&str]| {
        Running::start(cluster.command(args).arg("--json").env("KILN_CLUSTER", &folder)).ok()
    };
    let pin_count = || cluster.kiln(&["pins"]).ok()["pins"].as_array().unwrap().len();
    let path = cluster.write("shared", noise(9000));
    let handle = cluster.put(&path);
    as_ada(&["put", &path]);
    as_ada(&["unpin", &handle]);
    assert_eq!(pin_count(), 1);

    as_ada(&["pin", &handle]);
    cluster.kiln(&["unpin", &handle]).ok();
    assert_eq!(pin_count(), 0, "an operator ends everyone's");
    as_ada(&["put", &path]);
    as_ada(&["unpin", &handle]);
    assert_eq!(pin_count(), 0);
}

#[test]
fn a_job_that_reuses_an_inner_task_s_result_gives_a_handle_that_can_be_fetched() {
    let cluster = Cluster::start();
    let source = cluster.put(&cluster.write("in/a", "one"));
    cluster.write("in/b", "two");
    cluster.result(&format!("release {}", cluster.put(&cluster.path("in"))));
    let joined = cluster.run(&format!("shout {source}")).ok();
    assert_eq!(cluster.get(&joined["result"]), b"ONE", "{joined}");
}

#[test]
fn a_log_that_cannot_be_stored_does_not_fail_its_task() {
    let cluster = Cluster::start_with("--set disk_bytes=8000000 --set store.full_wait_ms=1000");
    cluster.result("add 1 2");
    let mut len_bytes = 4 * MIB;
    for round in 0.. {
        let path = cluster.write("filler", noise(len_bytes + round));
        len_bytes /= if cluster.kiln(&["put", &path]).finish().0 { 1 } else { 2 };
        if len_bytes < 8000 {
            break;
        }
    }
    let lines = serde_json::json!(vec!["x".repeat(1000); 50]);
    let job = text(&cluster.run(&format!("say {lines}")).ok()["job"]);
    let log = cluster.kiln(&["logs", &job]).finish().1;
    assert_eq!(log.matches(&"x".repeat(1000)).count(), 50, "{log}");
}

#[test]
fn a_task_outlasts_holders_that_are_away_for_longer_than_the_stores_patience() {
    // Only two nodes store anything, and they neither run tasks nor hold the ledger.
    let holders =
        ["n6", "n7"].map(|it| format!("--set {it}:slots=0 --set {it}:disk_bytes=99000000"));
    let flags = r#"--nodes 9 --slots 1 --set store.patience_ms=4000 --set disk_bytes=0 --set n8:labels=["x"]"#;
    let cluster = traced(&format!("{flags} {}", holders.join(" ")));
    let blob = cluster.put(&cluster.write("text", "kiln ".repeat(2000)));
    let call = format!("read_text {blob} --label x");
    let expected = cluster.result(&call);

    // The one node that can run it stands still until the holders are gone.
    let runner = Pid::from_raw(cluster.node("n8").pid.unwrap() as i32).unwrap();
    kill_process(runner, Signal::STOP).unwrap();
    let job = cluster.submit(&call);
    ["n6", "n7"].into_iter().for_each(|holder| cluster.kill(holder));
    kill_process(runner, Signal::CONT).unwrap();
    wait_until("the task has been tried again", || starts(&cluster, "read_text") >= 3);
    cluster.up();
    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], expected);
}

#[test]
fn a_nearly_full_cluster_drops_what_finished_jobs_were_given_and_keeps_what_they_gave() {
    let cluster = busy_cluster("--nodes 2 --set disk_bytes=40000000");
    let result = cluster.result("write_pattern 5000000");
    let bytes = noise(28 * MIB);
    let input = cluster.put(&cluster.write("input", &bytes));
    assert_eq!(cluster.result(&format!("sum_range {input} 0 100")), sum(&bytes[..100]));
    cluster.kiln(&["unpin", &input]).ok();
    wait_until("there is room", || total(&cluster, "durable_bytes") < 20 * MIB);
    assert!(cluster.get(&result).into_iter().eq((0..5_000_000).map(|at| (at % 251) as u8)));
}

#[test]
fn each_unpin_of_a_users_object_is_recorded() {
    let cluster = Cluster::start();
    let (ada, path) = (cluster.path("ada"), cluster.write("file", noise(9000)));
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &ada]).ok();
    for _ in 0..3 {
        let handle = text(&cluster.kiln(&["put", &path, "--cluster", &ada]).ok()["handle"]);
        cluster.kiln(&["unpin", &handle]).ok();
    }
    let audit = Running::start(&mut cluster.command(&["audit"])).finish().1;
    assert_eq!(audit.matches("unpin").count(), 3, "{audit}");
}
