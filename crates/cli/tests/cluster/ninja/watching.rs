//! What the page and the commands say of a build, and of a command that fails.

use serde_json::{Value, json};

use super::{EVERYTHING_REMOTE, Site};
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

#[test]
fn a_program_that_exits_with_3_is_shown_as_failed_with_its_message() {
    let site = Site::start();
    let exec = ["exec", "--image", &site.image, "sh", "-c", "printf '%s: bad' a.c >&2; exit 3"];
    assert!(!Running::start(&mut site.cluster.command(&exec)).finish().0);
    let cluster = &site.cluster;
    let listed = cluster.kiln(&["tasks", "--state", "failed"]).ok();
    assert_eq!(listed["tasks"].as_array().unwrap().len(), 1, "{listed}");
    assert_eq!(listed["job"]["failed"], 1);
    let (job, command) = (text(&listed["job"]["job"]), &listed["tasks"][0]);
    assert_eq!(command["error"], "it exited with code 3");
    assert_eq!(cluster.kiln(&["jobs"]).ok()["jobs"][0]["state"], "failed");

    let (is_whole, log) = Running::start(&mut cluster.command(&["logs", &job])).finish();
    assert!(is_whole && log.contains("#1] a.c: bad\n"), "{log}");

    let mut rerun = cluster.kiln(&["rerun", &text(&command["task"])]);
    let (succeeded, report) = rerun.finish();
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(!succeeded && rerun.stderr().contains("a.c: bad"), "{}", rerun.stderr());
    assert_eq!((&report["state"], &report["result"]["code"]), (&json!("failed"), &json!(3)));

    let mut browser = page_of(&site, &job);
    browser.wait_for(".title .pill", "failed");
    browser.wait_for(".tiles", "Failed\n1");
    browser.wait_for(".failure", "it exited with code 3");
    browser.wait_for(".columns .pill", "failed");
    browser.wait_for("pre.error", "it exited with code 3");
    browser.wait_for("pre.log", "a.c: bad");
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_builds_job_is_named_for_its_folder_and_targets() {
    let site = Site { flags: EVERYTHING_REMOTE, ..Site::start() };
    site.describe("build a: do\n  line = touch a\nbuild b: do\n  line = touch b");
    for target in ["a", "b"] {
        site.kiln(&[target]);
        let latest = site.cluster.kiln(&["jobs"]).ok()["jobs"][0].to_string();
        assert!(latest.contains(&format!(r#"/project/build {target}\""#)), "{latest}");
    }
}

#[test]
fn a_step_that_failed_on_the_users_machine_is_not_offered_for_a_rerun() {
    let site = Site::start();
    site.describe("build a: do\n  line = exit 1");
    site.kiln_fails(&["--local", "do", "--name", "mine"]);
    let mut join = Running::start(&mut site.cluster.command(&["join", "mine"]));
    assert!(!join.finish().0);
    let said = join.stderr();
    assert!(said.contains("Where it began") && !said.contains("kiln rerun"), "{said}");
    let (_, report) = site.cluster.kiln(&["join", "mine"]).finish();
    let failure = serde_json::from_str::<Value>(&report).unwrap()["failure"].take();
    assert_eq!(failure.get("rerun"), Some(&Value::Null));

    let job = site.cluster.kiln(&["tasks", "mine"]).ok()["job"]["job"].take();
    let mut browser = page_of(&site, &text(&job));
    browser.wait_for("pre.faint", "It ran on the machine that started the job");
    assert_eq!(browser.errors, [""; 0]);
}
