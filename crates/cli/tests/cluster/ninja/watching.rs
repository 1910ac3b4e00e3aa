//! What the page and the commands say of a build, and of a command that fails.

use serde_json::{Value, json};

use super::Site;
use crate::{
    browser::Browser,
    harness::{Running, text},
    web::submit_for_link,
};

fn page_of(site: &Site, job: &str) -> Browser {
    let (link, mut browser) = (submit_for_link(&site.cluster, &["nothing"]), Browser::start());
    browser.open(&format!("{}#/job/{job}", link.split('#').next().unwrap()));
    browser
}

/// The latest job has `failed` tasks that failed, of which the last printed "a.c: bad" and exited with 3.
fn check_failure_is_shown(site: &Site, failed: usize) {
    let cluster = &site.cluster;
    let listed = cluster.kiln(&["tasks", "--state", "failed"]).ok();
    assert_eq!(listed["tasks"].as_array().unwrap().len(), failed, "{listed}");
    assert_eq!(listed["job"]["failed"], failed);
    let (job, command) = (text(&listed["job"]["job"]), &listed["tasks"][failed - 1]);
    assert_eq!(command["error"], "it exited with code 3");
    assert_eq!(cluster.kiln(&["jobs"]).ok()["jobs"][0]["state"], "failed");

    let (is_whole, log) = Running::start(&mut cluster.command(&["logs", &job])).finish();
    assert!(is_whole && log.contains("#1] a.c: bad\n"), "{log}");

    let mut rerun = cluster.kiln(&["rerun", &text(&command["task"])]);
    let (succeeded, report) = rerun.finish();
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(!succeeded && rerun.stderr().contains("a.c: bad"), "{}", rerun.stderr());
    assert_eq!((&report["state"], &report["result"]["code"]), (&json!("failed"), &json!(3)));

    let mut browser = page_of(site, &job);
    browser.wait_for(".title .pill", "failed");
    browser.wait_for(".tiles", &format!("Failed\n{failed}"));
    browser.wait_for(".failure", "it exited with code 3");
    browser.wait_for(".columns .pill", "failed");
    browser.wait_for("pre.error", "it exited with code 3");
    browser.wait_for("pre.log", "a.c: bad");
    assert_eq!(browser.errors, [""; 0]);
}

const FAIL: &str = "printf '%s: bad' a.c >&2; exit 3";

#[test]
fn a_failed_step_is_shown_as_failed_with_its_message() {
    let site = Site::start();
    site.describe(&format!("build a: do\n  line = touch a\nbuild b: do a\n  line = {FAIL}"));
    site.kiln_fails(&[]);
    check_failure_is_shown(&site, 2);
}

#[test]
fn a_program_that_exits_with_3_is_shown_as_failed_with_its_message() {
    let site = Site::start();
    let exec = ["exec", "--image", &site.image, "sh", "-c", FAIL];
    assert!(!Running::start(&mut site.cluster.command(&exec)).finish().0);
    check_failure_is_shown(&site, 1);
}

#[test]
fn a_build_and_its_page_give_one_count_of_what_was_reused() {
    let site = Site::start();
    let edge =
        |name| format!("build {name}: do ../src/{name}\n  line = cat ../src/{name} >{name}\n");
    site.describe(&["a", "b", "c"].map(edge).concat());
    ["a", "b", "c"].iter().for_each(|it| site.write(&format!("src/{it}"), it));
    site.kiln(&[]);
    std::fs::remove_file(site.path("build/a")).unwrap();
    let mut build = site.start_kiln(&[]);
    let report: Value = serde_json::from_str(&build.finish().1).unwrap();
    let job = text(&report["job"]);
    page_of(&site, &job).wait_for(".tiles", "Reused\n1\n");
    let said = build.stderr();
    assert!(said.contains(&format!("job {job}: 0 ran, 1 reused")), "{said}");
    assert_eq!(report["tasks_reused"], 1);
}

#[test]
fn nine_steps_alone_on_eight_slots_are_said_to_wait_for_each_other() {
    let site = Site::start();
    let edge = |name| format!("build {name}: do\n  line = sleep 4; touch {name}\n");
    site.describe(&String::from_iter((0..9).map(edge)));
    let job = text(&site.start_kiln(&[]).ok()["job"]);
    page_of(&site, &job).wait_for(".columns", "waited behind each other");
}

#[test]
fn a_builds_job_is_named_for_its_folder_and_targets() {
    let site = Site::start();
    site.describe("build a: do\n  line = touch a\nbuild b: do\n  line = touch b");
    for target in ["a", "b"] {
        site.kiln(&[target]);
        let latest = site.cluster.kiln(&["jobs"]).ok()["jobs"][0].to_string();
        assert!(latest.contains(&format!("/project/build {target}>")), "{latest}");
    }
}
