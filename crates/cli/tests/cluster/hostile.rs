//! A hostile guest fails alone.

use crate::harness::{Cluster, text, wait_until};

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
    let cluster = Cluster::start_with("--nodes 3 --slots 1");
    // Each spins for longer than a run lease, so a lease that lapsed would show as another attempt.
    let spinners: Vec<_> = (0..3).map(|_| cluster.submit("spin --time-limit 10s")).collect();
    wait_until("every slot is taken", || cluster.running() == 3);
    wait_until("they have ended", || {
        let nodes = cluster.status().nodes;
        assert!(nodes.iter().all(|node| node.ready), "{nodes:?}");
        nodes.iter().all(|node| node.running == 0)
    });
    for job in spinners {
        assert_eq!(cluster.kiln(&["join", &job]).fails("time_limit")["attempts"], 1);
    }
}

#[test]
fn a_failure_is_retried_only_if_the_task_asks() {
    let cluster = Cluster::start();
    assert_eq!(cluster.run("fail no").fails("error")["attempts"], 1);
    assert_eq!(cluster.run("fail no --retries 2").fails("error")["attempts"], 3);
}

#[test]
fn a_report_too_large_for_the_log_fails_its_task_and_not_its_shard() {
    assert_eq!(Cluster::start().result("child_reports_too_much"), "misuse");
}
