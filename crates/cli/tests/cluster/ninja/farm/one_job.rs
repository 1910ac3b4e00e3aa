//! A build is one job, which has the build's name, all its steps and its outcome.

use std::collections::BTreeSet;

use super::{RULES, Site, site};
use crate::harness::{text, wait_until};

/// The state of each of the user's jobs, newest first.
fn states(site: &Site) -> Vec<String> {
    let listed = site.cluster.kiln(&["jobs"]).ok();
    listed["jobs"].as_array().unwrap().iter().map(|it| text(&it["state"])).collect()
}

#[test]
fn steps_here_and_on_the_farm_are_in_one_job_which_ends_as_the_build_does() {
    let site = site();
    site.write("src/a.c", "echo >$1");
    site.describe(&format!(
        "{RULES}rule here\n  command = test ! -e stop && cp $in $out\n\
        build a.o: cc ../src/a.c\nbuild b.c: here ../src/a.c | a.o\nbuild b.o: cc b.c\n\
        build c: here b.o"
    ));
    let job = text(&site.start_kiln(&["--name", "mine"]).ok()["job"]);
    let listed = site.cluster.kiln(&["tasks", &job]).ok();
    let tasks = listed["tasks"].as_array().unwrap().iter();
    let names = BTreeSet::from_iter(tasks.map(|it| text(&it["entrypoint"])));
    let expected = ["a.o", "b.c", "b.c (replay)", "b.o", "batch", "build", "c"];
    assert_eq!(names, expected.map(String::from).into());

    // A named build has a job even if it sends nothing.
    site.write("build/stop", "");
    super::remove(&site, "build/c");
    site.kiln_fails(&["--name", "mine"]);
    assert_eq!(states(&site), ["failed", "succeeded"]);
}

#[test]
fn a_build_stops_when_its_job_is_cancelled_or_its_deadline_passes() {
    let site = site();
    site.describe("build out: do\n  line = sleep 1000");
    let mut running = site.start_kiln(&[]);
    wait_until("the step has begun", || site.cluster.running() > 0);
    let job = text(&site.cluster.kiln(&["jobs"]).ok()["jobs"][0]["job"]);
    site.cluster.kiln(&["cancel", &job]).ok();
    assert!(!running.finish().0 && running.stderr().contains("cancelled"), "{}", running.stderr());

    let said = site.kiln_fails(&["--local", "do", "--name", "late", "--deadline", "100ms"]);
    assert!(said.contains("deadline has passed"), "{said}");
    assert_eq!(states(&site), ["failed", "cancelled"]);
}

#[test]
fn a_build_that_ends_while_its_cluster_is_down_is_recorded_as_succeeded_once_that_is_back() {
    let site = site();
    site.write("src/a.c", "echo >$1");
    site.describe(&format!(
        "{RULES}rule here\n  command = touch begun; until test -e go; do sleep 0.1; done; cp $in $out\n\
        build a.o: cc ../src/a.c\nbuild game: here a.o"
    ));
    let running = site.start_kiln(&["--local", "here"]);
    wait_until("the last step has begun", || std::fs::exists(site.path("build/begun")).unwrap());
    site.cluster.kiln(&["cluster", "down"]).ok();
    site.write("build/go", "");
    let job = text(&running.ok()["job"]);
    site.cluster.up();
    site.cluster.kiln(&["join", &job]).ok();
}

#[test]
fn a_named_build_is_recorded_though_no_node_could_help_and_fails_if_it_cannot_be() {
    let site = Site::without_cluster();
    site.describe("rule here\n  command = touch $out\nbuild game: here");
    let build = || site.cluster.kiln(&["ninja", "-C", &site.path("build"), "--name", "nightly"]);
    assert_eq!(build().fails("not_recorded")["ran"], 1);

    site.cluster.kiln(&["cluster", "up", "--nodes", "1"]).ok();
    let job = build().ok()["job"].take();
    assert_eq!(site.cluster.kiln(&["join", "nightly"]).ok()["job"], job);
}
