//! Names, tags and the search.

use serde_json::json;

use super::{QUICK, User};
use crate::{
    harness::{Cluster, PROBES},
    history::wait_until_archived,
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
