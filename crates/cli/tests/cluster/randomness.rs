//! Who may get a task's random bytes, or a command's date, a second time.

use kiln_test_modules::{FILES_TASKS, FILES_TOOL};
use serde_json::Value;

use crate::{
    harness::{Cluster, Running},
    observation::await_records,
    quotas::add_user,
};

fn start() -> Cluster {
    let cluster = Cluster::start_with("--nodes 1");
    ["asset/a", "src/a"].into_iter().for_each(|it| drop(cluster.write(it, "1")));
    cluster
}

fn report(cluster: &Cluster, args: &[&str]) -> Value {
    let report = Running::start(cluster.command(&["--json"]).args(args)).ok();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { await_records(&cluster.client().await).await });
    report
}

fn draw_in_child(cluster: &Cluster, user: &str, is_cached: &str) -> Value {
    let (asset, sources) = (cluster.path("asset"), cluster.path("src"));
    let call = [FILES_TASKS, "draw_in_child", &asset, &sources, is_cached];
    report(cluster, &[&["--cluster", user, "run"], &call[..]].concat())["result"].take()
}

#[test]
fn equal_tasks_on_two_clusters_draw_different_bytes() {
    let keys = [start(), start()]
        .map(|it| report(&it, &["exec", "--cache", FILES_TOOL, "random"])["stdout"].take());
    assert_ne!(keys[0], keys[1]);
}

#[test]
fn a_draw_is_secret_though_it_was_announced_as_one_for_hash_tables_after_another() {
    let call = ["run", FILES_TASKS, "draw_after_a_late_announcement"];
    let keys = [start(), start()].map(|it| report(&it, &call)["result"].take());
    assert_ne!(keys[0], keys[1]);
}

#[test]
fn a_result_with_random_bytes_is_reused_only_by_its_user_and_so_is_its_parents() {
    let cluster = start();
    let [ada, bob] = ["ada", "bob"].map(|it| add_user(&cluster, it));
    let key_of = |user: &String| draw_in_child(&cluster, user, "true");
    let first = [&ada, &bob].map(key_of);
    assert_ne!(first[0], first[1]);
    assert_eq!([&ada, &bob].map(key_of), first);
    // Now the parent runs, and gets the bytes from a child that is reused.
    assert_eq!([&ada, &bob].map(|it| draw_in_child(&cluster, it, "null")), first);
}

#[test]
fn a_parent_whose_uncached_child_draws_an_id_is_not_reused_for_another_asset() {
    let cluster = start();
    let ada = add_user(&cluster, "ada");
    let ids = ["one", "two"].map(|text| {
        cluster.write("asset/a", text);
        draw_in_child(&cluster, &ada, "false")
    });
    assert_ne!(ids[0], ids[1]);
}

#[test]
fn a_command_that_read_the_clock_or_drew_bytes_is_reused_only_on_request() {
    let cluster = start();
    for (step, is_steady) in [("random", false), ("day", false), ("name", true)] {
        let is_reused = |flags: &[&str]| {
            let run = || report(&cluster, &[&["exec"], flags, &[FILES_TOOL, step]].concat());
            [run(), run()][1]["reused"] == true
        };
        assert_eq!([is_reused(&[]), is_reused(&["--cache"])], [is_steady, true], "{step}");
    }
}

#[test]
fn random_bytes_in_a_childs_error_do_not_reach_another_user() {
    let cluster = start();
    let ids = ["ada", "bob"].map(|user| {
        report(&cluster, &["run", "--user", user, FILES_TASKS, "report_id_of_failure"])["result"].take()
    });
    assert_ne!(ids[0], ids[1]);
}

#[test]
fn each_retry_draws_other_bytes_so_a_failure_by_chance_passes() {
    let cluster = start();
    for round in 0..8 {
        cluster.kiln(&["run", FILES_TASKS, "fail_by_chance", &round.to_string()]).ok();
    }
}
