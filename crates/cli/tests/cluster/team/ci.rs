//! What a script sees: exit codes, deadlines and metrics.

use rustix::process::Signal;

use super::{QUICK, User};
use crate::harness::{Cluster, PROBES, wait_until};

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
