//! What commands print is their log, while they run and afterwards.

use kiln_test_modules::{FILES_TASKS, FILES_TOOL};
use serde_json::json;

use super::{QUICK, User};
use crate::harness::{Cluster, Running, text, wait_until};

fn native_cluster() -> (Cluster, String) {
    let cluster = Cluster::start_with(&format!("{QUICK} --native --set memory_bytes=4294967296"));
    let image = cluster.path("image");
    kiln_test_modules::write_image(image.as_ref(), &["sh", "sleep"]).unwrap();
    (cluster, image)
}

/// Starts a command called `tool`, and follows its log.
fn follow(cluster: &Cluster, exec: &[&str]) -> (Running, Running) {
    let command = Running::start(cluster.command(&["exec", "--name", "tool"]).args(exec));
    wait_until("it has a job", || cluster.kiln(&["tasks", "tool"]).finish().0);
    (command, Running::start(&mut cluster.command(&["logs", "-f", "tool"])))
}

fn lines(log: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(log.lines().map(|line| line.split_once("] ").unwrap().1));
    lines.sort_unstable();
    lines
}

#[test]
fn a_commands_output_is_shown_as_it_comes_and_outlasts_a_cancel() {
    let (cluster, image) = native_cluster();
    let native = ["--image", &image, "sh", "-c", "echo begun; echo careful >&2; sleep 1000"];
    let wasi = [FILES_TOOL, "print begun\n", "warn careful", "forever stat /tmp"];
    for exec in [&native[..], &wasi] {
        let (_command, mut logs) = follow(&cluster, exec);
        wait_until("its warning is shown", || logs.stdout().contains("] careful\n"));
        cluster.kiln(&["cancel", "tool"]).ok();
        let (succeeded, followed) = logs.finish();
        assert!(succeeded, "{}", logs.stderr());
        assert_eq!(followed.matches("] careful\n").count(), 1);
        let afterwards = cluster.kiln(&["logs", "tool"]).finish().1;
        assert!(afterwards.contains(r#""line":"careful""#), "{afterwards:.500}");
        cluster.kiln(&["delete", "tool"]).ok();
    }
}

#[test]
fn a_followed_command_has_each_line_shown_once_however_it_ends() {
    let (cluster, image) = native_cluster();
    for ending in ["exit 0", "exit 3", "sleep 1000"] {
        let script =
            format!("echo a; echo b >&2; printf c; sleep 1; echo d; printf e >&2; {ending}");
        let limit = if ending == "sleep 1000" { "--time-limit=3s" } else { "--time-limit=1h" };
        let (_command, mut logs) =
            follow(&cluster, &[limit, "--image", &image, "sh", "-c", &script]);
        let (succeeded, followed) = logs.finish();
        assert!(succeeded, "{}", logs.stderr());
        // A slow machine may reach the limit at any point, or follow only the stored log.
        let shown = lines(&followed);
        assert!(shown == ["a", "b", "cd", "e"] || ending == "sleep 1000", "{ending}: {followed}");
        assert!(shown.windows(2).all(|pair| pair[0] != pair[1]), "{ending}: {followed}");
        cluster.kiln(&["delete", "tool"]).ok();
    }
}

#[test]
fn a_failure_report_leads_to_its_command_and_the_others_warnings_are_in_the_log() {
    let cluster = Cluster::start_with(QUICK);
    let ada = User::operator(&cluster);
    cluster.write("src/a", "text");
    let run = |scripts: serde_json::Value| {
        let call = [FILES_TASKS, "run_all", FILES_TOOL, &cluster.path("src"), &scripts.to_string()];
        cluster.kiln(&[&["run", "--no-fetch", "--name", "cook"], &call[..]].concat())
    };
    for failing in [json!(["warn blue", "exit 3"]), json!(["exit 3"])] {
        let report = run(json!([["name"], failing])).fails("error");
        let listed = ada.kiln("tasks cook --state failed").ok()["tasks"].take();
        assert_eq!(report["failure"]["task"], listed[1]["task"], "{report}");
        assert_eq!(text(&report["failure"]["message"]), "it exited with code 3");
    }
    for _ in ["run", "reused"] {
        run(json!([["warn unused"], ["stat /src/a"]])).ok();
        let line = ada.kiln("logs cook").ok();
        assert_eq!([&line["stream"], &line["line"]], ["stderr", "unused"]);
    }
    let data = format!("repeat 70 print {}", "x".repeat(1000));
    let mut exec = cluster.command(&["exec", "--name", "data", FILES_TOOL, &data]);
    assert!(Running::start(&mut exec).finish().0);
    let mut logs = ada.kiln("logs data");
    assert_eq!(logs.finish(), (true, String::new()));
    assert!(logs.stderr().contains("for all of its standard output"));
}

#[test]
fn a_repeated_failure_is_not_blamed_on_an_edit() {
    let (cluster, image) = native_cluster();
    let run = |notes: String| {
        cluster.write("src/notes", notes);
        let dir = format!("--dir={}::/src", cluster.path("src"));
        let exec = ["exec", "--cache", &dir, "--image", &image, "sh", "-c", "exit 3"];
        assert!(!Running::start(&mut cluster.command(&exec)).finish().0);
        cluster.kiln(&["why"]).ok()["misses"]["own"][0]["cause"].take()
    };
    // Jobs are added to their user's history in the background.
    let mut causes = (0..).map(|edit| run(format!("edit {edit}")));
    assert_eq!(causes.find(|cause| cause != "first_run").unwrap(), "not_reusable");
}
