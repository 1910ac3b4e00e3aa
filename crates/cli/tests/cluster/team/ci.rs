//! What a script sees: exit codes, deadlines and metrics.

use std::process::Stdio;

use kiln_test_modules::FILES_TOOL;
use rustix::process::Signal;

use super::{QUICK, User};
use crate::harness::{Cluster, PROBES, Running, text, wait_until, words};

#[test]
fn each_way_to_end_has_its_own_exit_code_and_is_counted() {
    let cluster = Cluster::start_with(QUICK);
    let (ci, operator) = (User::add(&cluster, "ci"), User::operator(&cluster));
    operator.kiln("quota ci 1GB").ok();
    let run = |call: &str| ci.exit_code(&format!("run --no-fetch {} {call}", *PROBES));
    assert_eq!([run("add 1 2 --deadline 1h"), run("fail oops")], [0, 1]);
    assert_eq!([run("misspelled"), run("add 1 two"), run("add 1 2 --deadline 0")], [2, 2, 2]);
    assert_eq!(run("spinners 2 --deadline 1s --name late"), 124);
    ci.kiln("join late").fails("deadline_exceeded");
    wait_until("its tasks have stopped", || cluster.running() == 0);
    ci.submit("timer 10000000 --name soak");
    ci.kiln("cancel soak").ok();
    assert_eq!(ci.exit_code("join soak"), 125);

    let page = operator.kiln("metrics").finish().1;
    let sum = |start: &str| -> u64 {
        let lines = page.lines().filter(|line| line.starts_with(start));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    for outcome in ["succeeded", "failed", "cancelled", "deadline_exceeded"] {
        assert_eq!(sum(&format!("kiln_jobs_total{{outcome=\"{outcome}\"")), 1, "{page}");
        assert_eq!(sum(&format!("kiln_user_jobs_total{{user=\"ci\",outcome=\"{outcome}\"")), 1);
    }
    assert_eq!(sum("kiln_user_quota_bytes{user=\"ci\"}"), 1_000_000_000);
    let users = sum("kiln_user_credential_expiry_timestamp_seconds{user=\"ci\"}");
    let nodes = sum("kiln_node_credential_expiry_timestamp_seconds{node=\"n0\"}");
    assert!(0 < users && users < nodes, "{page}");
    let eves = User::add(&cluster, "eve").kiln("metrics").finish().1;
    assert!(!eves.contains("\"ci\""), "{eves}");

    operator.kiln(&format!("cluster renew {}/credential.pem --valid-for 2d", ci.dir)).ok();
    let mut listing = ci.kiln("jobs");
    assert!(listing.finish().0 && listing.stderr().contains("your credential expires in 2 days"));

    operator.kiln("cluster down").ok();
    assert_eq!([run("add 1 2 --timeout 200ms"), ci.exit_code("status --timeout 200ms")], [69, 69]);
}

#[test]
fn a_job_outlives_a_runner_that_is_killed_and_the_next_runner_joins_it() {
    let cluster = Cluster::start_with(QUICK);
    let (ci, line) = (User::add(&cluster, "ci"), format!("run {} timer 10000000 --key 7", *PROBES));
    let mut runner = ci.kiln(&line);
    wait_until("it runs", || !ci.jobs("--state running").is_empty());
    runner.signal(Signal::KILL);
    runner.finish();
    let (job, next_runner) = (ci.jobs("--state running").remove(0), ci.kiln(&line));
    wait_until("it has joined", || next_runner.stderr().contains(&job));
    next_runner.signal(Signal::TERM);
    next_runner.fails("cancelled");
    assert_eq!(ci.jobs(""), [job]);
}

#[test]
fn status_fails_for_an_unhealthy_cluster_only_when_asked_to() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1");
    let operator = User::operator(&cluster);
    wait_until("it is healthy", || operator.exit_code("status --check") == 0);
    cluster.kill("n3");
    wait_until("it is degraded", || operator.exit_code("status --check") == 1);
    assert_eq!(operator.exit_code("status"), 0);
}

#[test]
fn a_command_that_exits_with_an_error_is_a_failed_job_wherever_it_is_asked_about() {
    let cluster = Cluster::start_with(QUICK);
    let mut exec = cluster.command(&["exec", "--name", "nightly", FILES_TOOL]);
    assert!(!Running::start(exec.args(["write game half", "exit 3"])).finish().0);
    let operator = User::operator(&cluster);
    let joined = operator.kiln("join nightly").fails("error");
    assert!(joined["state"] == "failed" && joined["result"]["code"] == 3, "{joined}");
    for line in ["ls nightly", "get nightly:game", "get nightly -o out"] {
        operator.kiln(line).fails("error");
    }
    assert_eq!(operator.kiln("python-client join nightly").ok()["state"], "failed");
    assert_eq!(operator.jobs("--state failed"), [text(&joined["job"])]);
}

#[test]
fn a_run_that_stops_at_its_input_never_succeeds_and_leaves_neither_name_nor_key_behind() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    let start = |flags: &str, input: Stdio| {
        let mut exec = cluster.command(&words(&format!("exec --name nightly {flags}")));
        exec.args([FILES_TOOL, "copy-input", "write game good"]).stdin(input).spawn().unwrap()
    };
    let mut runner = start("--key k --deadline 1h", Stdio::piped());
    wait_until("it waits for its input", || operator.jobs("--state failed").len() == 1);
    operator.kiln("join nightly").fails("error");
    operator.kiln("get nightly -o out").fails("error");
    drop(runner.stdin.take());
    assert!(runner.wait().unwrap().success());
    assert_eq!(operator.jobs("").len(), 1);
    let job = operator.kiln("tasks nightly").ok()["job"].take();
    assert!(job["deadline_ms"].as_u64().unwrap() < 3_600_000, "the first run took some: {job}");
    operator.kiln("get nightly:game").ok();

    operator.kiln("delete nightly").ok();
    operator.kiln("join nightly").fails("unknown_task");
    operator.kiln(&format!("exec --key k {FILES_TOOL} name")).ok();

    let mut starved = start("--deadline 1s", Stdio::piped());
    let _open_input = starved.stdin.take();
    assert_eq!(starved.wait().unwrap().code(), Some(124));
}

#[test]
fn a_named_command_with_no_input_ends_without_its_client() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    operator.kiln("limit gate 0").ok();
    let mut exec = cluster.command(&words("exec --name nightly --key k --needs gate"));
    exec.args([FILES_TOOL, "copy-input", "write game good"]).stdin(Stdio::null());
    let mut runner = exec.spawn().unwrap();
    wait_until("it has been accepted", || !operator.jobs("").is_empty());
    runner.kill().and_then(|()| runner.wait()).unwrap();
    operator.kiln("limit gate 1").ok();
    operator.kiln("join nightly").ok();
    operator.kiln("get nightly:game").ok();
}
