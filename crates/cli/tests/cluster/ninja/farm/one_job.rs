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
