//! What `kiln run` does before a job and after it.

use std::{fs, path::Path, process::Command};

use serde_json::json;

use crate::{
    harness::{Cluster, PROBES, Running, text},
    succeed,
};

/// Runs a probe, from the test's own folder.
fn run(cluster: &Cluster, call: &[&str]) -> Running {
    let mut command = cluster.command(&["run", "--json", &PROBES]);
    Running::start(command.args(call).current_dir(cluster.path("")))
}

#[test]
fn a_cluster_keeps_the_rules_that_the_stand_in_does() {
    let report = Cluster::start().run("rules").ok();
    assert_eq!(report["published"].as_object().unwrap().keys().collect::<Vec<_>>(), ["once"]);
}

#[test]
fn arguments_are_checked_before_any_cluster_is_asked() {
    let cluster = Cluster::unmade();
    cluster.write("folder/file", "");
    for (call, advice) in [
        (&["release", "missing"][..], "needs a folder or a handle, and missing cannot be read"),
        (&["release", "folder/file"], "folder/file is a file"),
        (&["read_text", "folder"], "needs a file or a handle, and folder is a folder"),
        (&["link", r#"["folder/file", "gone"]"#], "gone cannot be read"),
        (&["release", "folder", "more"], "and 2 were given"),
        (&["add", "1", "-2"], "`b` must be a u64"),
    ] {
        let report = run(&cluster, call).fails("bad_arguments");
        assert!(text(&report["error"]["message"]).contains(advice), "{report}");
    }
    run(&cluster, &["relase"]).fails("unknown_entrypoint");
}

#[test]
fn paths_are_stored_and_outputs_replace_only_earlier_outputs() {
    let cluster = Cluster::start();
    let read = |path| fs::read_to_string(cluster.path(path)).unwrap();
    cluster.write("2027/a", "one ");
    cluster.write("2027/b", "two");
    assert_eq!(run(&cluster, &["release", "2027"]).ok()["outputs"], json!(["kiln-out/game.pak"]));
    assert_eq!(read("kiln-out/game.pak"), "ONE TWO");
    run(&cluster, &["link", r#"["2027/b", "2027/a"]"#]).ok();
    assert_eq!(
        (read("kiln-out/result"), read("kiln-out/game.pak")),
        ("twoone ".into(), "ONE TWO".into())
    );

    // `rules` publishes a tree called `once`.
    let stale = cluster.write("kiln-out/once/stale", "");
    run(&cluster, &["rules"]).ok();
    assert!(!Path::new(&stale).exists() && Path::new(&cluster.path("kiln-out/once/b/c")).exists());

    let refused = run(&cluster, &["release", "2027", "-o", "2027"]).fails("other");
    assert!(text(&refused["error"]["message"]).contains("2027 is in use"));
    cluster.write("2027/b", "three");
    run(&cluster, &["release", "2027", "--no-fetch"]).ok();
    assert_eq!(read("kiln-out/game.pak"), "ONE TWO");
}

#[test]
fn new_overwrites_nothing_but_the_sdk() {
    let cluster = Cluster::unmade();
    let (project, manifest) = (cluster.path("mine"), cluster.write("mine/Cargo.toml", "mine"));
    cluster.kiln(&["new", &project]).fails("other");
    cluster.kiln(&["new", &cluster.path("1st try")]).fails("other");
    cluster.kiln(&["new", "--sdk-only", &project]).ok();
    assert_eq!(fs::read_to_string(manifest).unwrap(), "mine");
    assert!(Path::new(&project).join("vendor/kiln/wit/kiln.wit").exists());
}

#[test]
fn bash_completes_commands_and_their_flags() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(kiln run --fea) COMP_CWORD=2; _kiln kiln --fea run; echo "${COMPREPLY[@]}""#;
    let completed = succeed(Command::new("bash").args(["-c", script, env!("CARGO_BIN_EXE_kiln")]));
    assert_eq!(completed, "--features\n");
}
