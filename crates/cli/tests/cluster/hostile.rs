//! A hostile guest fails alone.

use std::time::{Duration, UNIX_EPOCH};

use crate::harness::{Cluster, PROBES, text, wait_until};
use crate::trace::{events, starts, traced};

/// The call, its error's code, and words that its message and its backtrace must have.
const HOSTILE: &[(&str, &str, &str, &str)] = &[
    ("endless_loop", "time_limit", "", "spin_for_ever"),
    ("oversleep", "time_limit", "", "oversleep"),
    ("stack_overflow", "stack_overflow", "stack", "recurse"),
    ("large_frames", "stack_overflow", "stack", "recurse_widely"),
    ("memory_bomb", "memory_limit", "memory", "hoard"),
    ("panic oh-no", "panic", "oh-no", "give_up"),
    ("trap", "trap", "", "trap"),
    ("log_flood again-and-again", "log_limit", "log", "log_flood"),
    ("log_hoard", "memory_limit", "", "log_hoard"),
    ("child_flood", "error", "live children", ""),
    ("writer_flood", "error", "open", ""),
    ("publish_flood", "error", "publish", ""),
    ("handle_flood", "memory_limit", "", ""),
    ("oversized_result", "misuse", "blob", ""),
    ("wait_for_nothing", "misuse", "", ""),
    ("child_panics", "error", "in the child", ""),
];

#[test]
fn each_hostile_guest_fails_alone_with_a_message_and_a_named_backtrace() {
    let cluster = Cluster::start();
    let pids = || ["n0", "n1", "n2"].map(|name| cluster.node(name).pid);
    let before = pids();
    for &(call, code, message, frame) in HOSTILE {
        let (hostile, innocent) = (cluster.run(call), cluster.run("fan 20"));
        let report = hostile.fails(code);
        assert!(text(&report["error"]["message"]).contains(message), "{call}: {report}");
        assert!(report["error"]["backtrace"].to_string().contains(frame), "{call}: {report}");
        assert_eq!(innocent.ok()["result"], 190);
    }
    wait_until("nothing runs", || cluster.running() == 0);
    cluster.up();
    assert_eq!(pids(), before, "a node died");
}

#[test]
fn no_host_call_works_unless_it_is_declared() {
    let cluster = Cluster::start();
    for call in ["spawn", "read", "lookup", "create", "publish", "log", "monotonic-ns", "sleep"] {
        cluster.run(&format!("undeclared {call}")).fails("denied");
    }
}

#[test]
fn spinning_on_every_slot_never_costs_a_lease() {
    // Each job has a node of its own, or two shards could give away the same slot.
    let nodes = ["n0", "n1", "n2"];
    let labels = nodes.map(|name| format!(r#"--set {name}:labels=["{name}"]"#)).join(" ");
    let cluster = traced(&format!("--nodes 3 --slots 1 {labels}"));
    // Each spins for longer than a run lease, so a lease that lapsed would show as another attempt.
    // They are submitted together, or on a busy machine the first could end before the last began.
    let submit =
        |node| cluster.kiln(&["submit", &PROBES, "spin", "--time-limit", "10s", "--label", node]);
    let spinners = nodes.map(submit).map(|it| text(&it.ok()["job"]));
    wait_until("every slot is taken", || cluster.status().nodes.iter().all(|it| it.running == 1));
    wait_until("they have ended", || {
        let nodes = cluster.status().nodes;
        assert!(nodes.iter().all(|node| node.ready), "{nodes:?}");
        nodes.iter().all(|node| node.running == 0)
    });
    for job in spinners {
        cluster.kiln(&["join", &job]).fails("time_limit");
        let tasks = cluster.kiln(&["tasks", &job]).ok();
        let attempts = tasks["tasks"][0]["attempts"].as_array().unwrap();
        let fates = attempts.iter().map(|it| text(&it["fate"]));
        assert!(fates.eq(["accepted"]), "{tasks}");
    }
    assert_eq!(starts(&cluster, "spin"), 3, "a guest was started again");
}

/// A thread needs a turn to stop its guest, and to exit.
#[test]
fn no_thread_waits_much_longer_for_a_processor_than_other_programs_do() {
    let cluster = traced("--nodes 1 --slots 1");
    cluster.submit("spin");
    wait_until("it has started", || starts(&cluster, "spin") == 1);
    let pid = cluster.node("n0").pid.unwrap();
    let niceness = |id| rustix::process::getpriority_process(rustix::process::Pid::from_raw(id));
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let ids = threads.map(|it| it.file_name().to_str().unwrap().parse().unwrap());
    let gap = ids.flat_map(niceness).max().unwrap() - niceness(pid as i32).unwrap();
    assert!(gap <= 5, "a thread is {gap} steps below the node's own priority");
}

#[test]
fn a_failure_is_retried_only_if_the_task_asks() {
    let cluster = Cluster::start();
    assert_eq!(cluster.run("fail no").fails("error")["attempts"], 1);
    assert_eq!(cluster.run("fail no --retries 2").fails("error")["attempts"], 3);
}

#[test]
fn a_report_too_large_for_the_log_fails_its_task_and_not_its_shard() {
    let cluster = Cluster::start();
    // Its names are refused as it publishes them, and it returns that error.
    let refused = text(&cluster.result("child_reports_too_much 1024"));
    assert!(refused.starts_with("error: "), "{refused}");
    assert!(refused.contains("published names may take 262144 bytes; publish a tree"), "{refused}");
    assert_eq!(cluster.result("child_reports_too_much 64"), "allowed");
}

#[test]
fn a_guest_in_a_long_host_call_stops_within_two_seconds_of_a_cancel() {
    let cluster = traced("--nodes 1 --slots 1");
    let job = cluster.submit("wide_trees 700000 --memory 512MiB");
    wait_until("the call begins", || cluster.kiln(&["logs", &job]).finish().1.contains("ready"));
    // The guest has yet to hand the names over.
    std::thread::sleep(Duration::from_millis(300));
    cluster.kiln(&["cancel", &job]).ok();
    let acknowledged = UNIX_EPOCH.elapsed().unwrap();
    wait_until("it stops", || !events(&cluster, "stop", "wide_trees").is_empty());
    let stopped_ns = events(&cluster, "stop", "wide_trees")[0]["unix_ns"].as_u64().unwrap();
    let late = Duration::from_nanos(stopped_ns).saturating_sub(acknowledged);
    assert!(late < Duration::from_secs(2), "it stopped {late:?} after the cancel");
}
