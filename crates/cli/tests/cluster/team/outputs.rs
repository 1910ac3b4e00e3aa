//! `kiln ls`, `get` and `pin` of jobs, and pins' labels.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
};

use kiln_test_modules::FILES_TOOL;
use serde_json::{Value, json};

use super::{QUICK, User};
use crate::{
    harness::{Cluster, Running, text, wait_until, words},
    quotas::stored_bytes,
};

fn names(listing: Value) -> Vec<String> {
    listing["entries"].as_array().unwrap().iter().map(|it| text(&it["name"])).collect()
}

#[test]
fn part_of_a_job_or_of_a_tree_is_listed_and_fetched_by_its_path() {
    let cluster = Cluster::start_with(QUICK);
    let ada = User::add(&cluster, "ada");
    let game = cluster.write("built/bin/game", "gold");
    fs::set_permissions(game, fs::Permissions::from_mode(0o755)).unwrap();
    symlink("bin/game", cluster.path("built/play")).unwrap();
    let tree = text(&ada.kiln("put built").ok()["handle"]);
    ada.run(&format!("publish_tree linux/x64 {tree} --name nightly"));

    assert_eq!(names(ada.kiln("ls nightly").ok()), ["linux"]);
    for top in ["nightly:linux/x64", "ada:nightly:./linux/x64/", &tree] {
        assert_eq!(names(ada.kiln(&format!("ls {top}")).ok()), ["bin", "play"]);
        let file = ada.kiln(&format!("ls {top}/bin/game")).ok()["entries"][0].take();
        assert_eq!([&file["bytes"], &file["executable"]], [&json!(4), &json!(true)]);
        ada.kiln(&format!("get {top}/bin/game")).ok();
        assert_ne!(fs::metadata(cluster.path("game")).unwrap().permissions().mode() & 0o100, 0);
        fs::remove_file(cluster.path("game")).unwrap();
        for missing in ["bin/editor", "..", "bin/game/x"] {
            ada.kiln(&format!("get {top}/{missing} -o lost")).fails("no_such_path");
        }
    }
    ada.kiln("get nightly -o all").ok();
    assert_eq!(fs::read_to_string(cluster.path("all/linux/x64/play")).unwrap(), "gold");
    ada.kiln("get nightly").fails("usage");
    let unknown = ada.kiln("ls ci:nightly").fails("unknown_task")["error"]["message"].take();
    assert!(text(&unknown).contains("called `ci:nightly` or `ci`"), "{unknown}");

    ada.submit("timer 10000000 --name live");
    ada.kiln("get live -o lost").fails("job_is_live");
    ada.run("publish_then_fail half --name broken");
    ada.kiln("get broken -o lost").fails("error");
    // This could be a path in her job, or her job `nightly`.
    ada.run("publish_text nightly text --name ada");
    ada.kiln("get ada:nightly -o lost").fails("ambiguous_name");
    assert!(!fs::exists(cluster.path("lost")).unwrap());
}

#[test]
fn the_handle_of_an_entry_of_an_output_or_of_a_stored_tree_works_by_itself() {
    let cluster = Cluster::start_with(QUICK);
    let (ci, ada) = (User::add(&cluster, "ci"), User::add(&cluster, "ada"));
    let steps = ["mkdir bin", "write bin/game gold", "write bin/map sky", "write bin/tune loud"];
    let mut exec = cluster.command(&words("exec --name nightly --public"));
    Running::start(exec.env("KILN_CLUSTER", &ci.dir).arg("--json").arg(FILES_TOOL).args(steps))
        .ok();
    let handle = |place: &str, at: usize| {
        text(&ci.kiln(&format!("ls {place}")).ok()["entries"][at]["handle"])
    };

    ada.kiln(&format!("get {} -o game", handle("nightly:bin", 0))).ok();
    assert_eq!(fs::read(cluster.path("game")).unwrap(), b"gold");
    ci.kiln(&format!("pin {}", handle("nightly:bin", 1))).ok();
    ci.kiln(&format!("exec --dir {}::/in {FILES_TOOL} name", handle("nightly", 0))).ok();

    cluster.write("art/maps/sea", "blue");
    let tree = text(&ci.kiln("put art").ok()["handle"]);
    ci.kiln(&format!("get {} -o maps", handle(&tree, 0))).ok();
    assert_eq!(fs::read(cluster.path("maps/sea")).unwrap(), b"blue");
}

#[test]
fn to_unpin_a_name_whose_latest_job_has_no_pin_names_the_job_that_has() {
    let cluster = Cluster::start_with(QUICK);
    let ada = User::add(&cluster, "ada");
    let old = ada.run("add 1 2 --name nightly");
    ada.kiln("pin nightly").ok();
    ada.run("add 3 4 --name nightly");
    assert!(ada.kiln("unpin nightly").fails("ambiguous_name").to_string().contains(&old));
    assert_eq!(ada.kiln(&format!("unpin {old}")).ok()["was_pinned"], true);
    assert_eq!(ada.kiln("unpin nightly").ok()["was_pinned"], false);
}

#[test]
fn a_pinned_job_outlives_those_beside_it_with_its_log_and_outputs_until_it_is_unpinned() {
    let cluster = Cluster::start_with(&format!("{QUICK} --set store.hold_ms=1000"));
    let (ada, operator) = (User::add(&cluster, "ada"), User::operator(&cluster));
    let release = ada.run("write_noise 1 50000 --name release");
    let chatty = ada.run(&format!("say [\"{}\"] --name chatty", "word".repeat(2_000)));
    let bait = ada.run("write_noise 2 5000000");
    ada.kiln("pin release --for 90d").ok();
    operator.kiln("pin ada:chatty").ok();
    ada.kiln("get release:result -o before").ok();
    ada.kiln("delete release").fails("job_is_pinned");

    cluster.kiln(&["cluster", "down"]).ok();
    let path = cluster.node("n0").config;
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace("keep_ms = 604800000", "keep_ms = 1000")).unwrap();
    cluster.up();
    wait_until("the other job has expired", || !ada.kiln(&format!("join {bait}")).finish().0);
    wait_until("its result has gone", || stored_bytes(&cluster) < 4_000_000);

    assert_eq!(ada.kiln("delete --all").ok()["deleted"], json!([]));
    assert_eq!(ada.jobs("--pinned"), [chatty.as_str(), &release]);
    assert_eq!(ada.kiln("pins").ok()["jobs"][1]["name"], "release");
    ada.kiln("get release:result -o after").ok();
    assert!(fs::read(cluster.path("after")).unwrap() == fs::read(cluster.path("before")).unwrap());
    assert_eq!(text(&ada.kiln("logs chatty").ok()["line"]).len(), 8_000);
    assert!(operator.kiln("audit").ok().to_string().contains("pin_job"));

    ada.kiln("unpin release").ok();
    wait_until("it has expired", || ada.jobs("") == [chatty.as_str()]);
}

#[test]
fn only_a_label_that_a_user_gives_replaces_another() {
    let cluster = Cluster::start_with(QUICK);
    let ada = User::add(&cluster, "ada");
    cluster.write("built/game.pak", "gold");
    let tree = text(&ada.kiln("put built").ok()["handle"]);
    ada.kiln(&format!("get {tree} -o download")).ok();
    for (line, label) in [
        (&*format!("pin {tree} --label release/1.0"), "release/1.0"),
        ("put download", "release/1.0"),
        ("put built --label release/1.1", "release/1.1"),
        (&format!("pin {tree} --for 9d"), "release/1.1"),
    ] {
        ada.kiln(line).ok();
        assert_eq!(ada.kiln("pins").ok()["pins"][0]["label"], label, "{line}");
    }
}
