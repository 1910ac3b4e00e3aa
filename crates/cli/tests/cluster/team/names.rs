//! Names, tags and the search.

use serde_json::json;

use super::{QUICK, User};
use crate::{
    harness::{Cluster, PROBES, Running, text, words},
    history::wait_until_archived,
    local_disk::library,
};

#[test]
fn jobs_are_found_by_name_tag_state_and_time_before_and_after_they_are_archived() {
    let cluster = Cluster::start_with(QUICK);
    let ada = User::add(&cluster, "ada");
    let old = ada.run("add 1 2 --name nightly --tag cl=8811 --tag linux");
    let new = ada.run("fan 3 --name nightly --tag cl=8812");
    let dated = ada.run("fail oops --name nightly/2 --tag cl=9000 --tag linux");
    let hex = ada.run("add 3 4 --name 20270109");
    let live = ada.submit("timer 10000000 --name soak");
    let check = || {
        for (flags, jobs) in [
            ("", vec![&live, &hex, &dated, &new, &old]),
            ("-n 2", vec![&live, &hex]),
            ("--name nightly", vec![&new, &old]),
            ("--name n*", vec![&dated, &new, &old]),
            ("--name * --state succeeded,failed -n 2", vec![&hex, &dated]),
            ("--tag cl=88* --tag linux", vec![&old]),
            ("--state failed --user ada", vec![&dated]),
            ("--state queued --state running", vec![&live]),
            ("--since 1h --name soak", vec![&live]),
            ("--until 1h", vec![]),
            ("--since 2999-01-01", vec![]),
        ] {
            assert_eq!(Vec::from_iter(&ada.jobs(flags)), jobs, "{flags}");
        }
        let job = ada.kiln("tasks nightly").ok()["job"].take();
        assert_eq!([&job["job"], &job["tags"]], [&json!(new), &json!(["cl=8812"])]);
        assert_eq!(ada.kiln("tasks ada:nightly/1").ok()["tasks"][0]["index"], 1);
        assert_eq!(ada.kiln("tasks nightly/2").ok()["job"]["job"], dated, "a whole name wins");
        assert_eq!(ada.kiln("join 20270109").ok()["result"], 7);
        ada.kiln("join nightly/02").fails("unknown_task");
    };
    check();
    wait_until_archived(&cluster, 4);
    check();
    // A new leader has no summaries.
    cluster.kiln(&["cluster", "down"]).ok();
    cluster.up();
    check();

    ada.kiln("delete nightly").ok();
    assert_eq!(ada.kiln("join nightly").ok()["job"], old);
    ada.kiln("cancel soak").ok();
    ada.kiln("join soak").fails("cancelled");
    ada.kiln("jobs --name [a").fails("bad_filter");
}

#[test]
fn a_key_does_not_pass_off_a_job_that_has_another_name_or_audience() {
    let cluster = Cluster::start_with(QUICK);
    let first = cluster.submit("add 1 2 --key k --name a");
    assert_eq!(cluster.submit("add 1 2 --key k --name a --priority high"), first);
    cluster.run("add 1 2 --key k --name b").fails("key_in_use");
    cluster.run("add 1 2 --key k --name a --public").fails("key_in_use");
    let tags: String = (0..17).map(|it| format!(" --tag t{it}")).collect();
    cluster.run(&format!("add 1 2{tags}")).fails("bad_arguments");
    let colon = format!("submit {} add 1 2 --name a:b", *PROBES);
    assert_eq!(User::operator(&cluster).exit_code(&colon), 2);
}

/// Moves the time of day by `SKEW_S` seconds.
const SKEW: &str = "
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atoi(getenv(\"SKEW_S\"));
    return result;
}";

/// Restarts the cluster an hour earlier by the clock each time, which stamps later jobs before older ones
/// just as a shard with a slow clock does beside one with a fast clock.
#[test]
fn the_latest_job_is_the_one_submitted_last_whatever_the_clocks_say() {
    let cluster = Cluster::start_with(QUICK);
    let shim = library(&cluster, SKEW);
    let kiln = |skew_s: i64, line: &str| {
        let mut command = cluster.command(&words(line));
        command.arg("--json").env("LD_PRELOAD", &shim).env("SKEW_S", skew_s.to_string());
        Running::start(&mut command).ok()
    };
    let mut named = Vec::new();
    for (round, skew_s) in [(1, 3_600), (2, 0), (3, -3_600)] {
        kiln(0, "cluster down");
        kiln(skew_s, "cluster up");
        let run = |flags| text(&kiln(skew_s, &format!("run {} add 1 2 {flags}", *PROBES))["job"]);
        for flags in ["--name nightly", "--name nightly --public", "--name nightly"] {
            named.push(run(flags));
            assert_eq!(kiln(0, "join nightly")["job"], named[named.len() - 1]);
        }
        let unnamed = run("--no-fetch");
        assert_eq!(kiln(0, "tasks")["job"]["job"], unnamed);
        wait_until_archived(&cluster, 4 * round);
    }
    assert_eq!(User::add(&cluster, "ada").kiln("join operator:nightly").ok()["job"], named[7]);
    while let Some(latest) = named.pop() {
        assert_eq!(kiln(0, "join nightly")["job"], latest);
        kiln(0, &format!("delete {latest}"));
    }
}

#[test]
fn with_no_argument_only_this_machines_submits_choose_the_job() {
    let cluster = Cluster::start_with(QUICK);
    let on = |machine: &str, line: &str| {
        let mut command = cluster.command(&words(line));
        Running::start(command.arg("--json").env("XDG_STATE_HOME", cluster.path(machine)))
    };
    let submit = |machine, flags| on(machine, &format!("submit {} add 1 2 {flags}", *PROBES)).ok();
    let shown = |machine| on(machine, "tasks").ok()["job"]["job"].take();
    let first = submit("desk", "")["job"].take();
    assert_eq!(shown("laptop"), first, "there is no other");
    let second = submit("runner", "--key k")["job"].take();
    assert_eq!([shown("desk"), shown("runner")], [first.clone(), second.clone()]);
    assert!(on("laptop", "tasks").fails("usage").to_string().contains(&text(&second)));

    submit("desk", "--key k");
    assert_eq!(shown("desk"), second, "its key found it");
    on("desk", &format!("join {}", text(&second))).ok();
    on("desk", &format!("delete {}", text(&second))).ok();
    assert_eq!(shown("desk"), first);
}

#[test]
fn a_names_latest_job_is_found_behind_many_that_ended_after_it() {
    let cluster = Cluster::start_with(QUICK);
    let older = Vec::from_iter((0..12).map(|_| cluster.submit("timer 10000000 --name soak")));
    let latest = cluster.run("add 1 2 --name soak").ok()["job"].take();
    let check = || assert_eq!(cluster.kiln(&["tasks", "soak"]).ok()["job"]["job"], latest);
    check();
    older.iter().for_each(|job| _ = cluster.kiln(&["cancel", job]).ok());
    check();
    wait_until_archived(&cluster, 13);
    check();
}
