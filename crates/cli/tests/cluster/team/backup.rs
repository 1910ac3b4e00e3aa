//! `kiln cluster backup` and `restore`.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::Command,
};

use kiln_protocol::backup::{Enrolment, ExportRegistry};
use kiln_upgrade::FORMAT_VERSION;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{QUICK, User};
use crate::{
    harness::{Cluster, PROBES, Running, noise, places, text, wait_until},
    quotas::stored_bytes,
};

const FIRST_FORMAT_WITH_BACKUPS: u32 = 13;

pub(super) fn files_in(folder: impl AsRef<Path>) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files_in(path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

/// `value` without the fields that say how long something has left.
fn lasting(mut value: Value) -> Value {
    match &mut value {
        Value::Object(fields) => {
            fields.retain(|name, _| !name.contains("left"));
            fields.values_mut().for_each(|it| *it = lasting(it.take()));
        }
        Value::Array(items) => items.iter_mut().for_each(|it| *it = lasting(it.take())),
        _ => {}
    }
    value
}

pub(super) fn each(list: &Value, field: &str) -> Vec<Value> {
    list.as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}

/// Stops the cluster, and deletes its nodes' data.
pub(super) fn empty(cluster: &Cluster) {
    cluster.kiln(&["cluster", "down"]).ok();
    fs::remove_dir_all(cluster.dir.join("nodes")).unwrap();
}

/// The list of the revoked that a node keeps beside its credential.
pub(super) fn list_of(cluster: &Cluster, node: &str) -> PathBuf {
    let credential = cluster.node(node).config.with_file_name("credential.pem");
    let cluster_id = kiln_net::Credential::load(&credential).unwrap().cluster_id();
    kiln_node::revocations_beside(&credential, cluster_id)
}

pub fn forget_lists(cluster: &Cluster, node: &str) {
    _ = fs::remove_file(list_of(cluster, node));
}

/// Gives Ada some of everything, and returns the handle of her tree.
fn fill(ada: &User) -> String {
    let (cluster, operator) = (ada.cluster, User::operator(ada.cluster));
    let game = cluster.write("built/bin/game", noise(3_000_000));
    fs::set_permissions(&game, fs::Permissions::from_mode(0o755)).unwrap();
    symlink("bin/game", cluster.path("built/play")).unwrap();
    for number in 0..200 {
        cluster.write(&format!("built/maps/{number}"), "x".repeat(number));
    }
    let tree = text(&ada.kiln("put built").ok()["handle"]);
    ada.kiln(&format!("pin {tree} --label release/1.0")).ok();
    ada.run(&format!("publish_tree linux {tree} --name nightly --tag cl=1 --public"));
    ada.run("write_noise 1 500000 --name secret --tag cl=2 --key once");
    ada.run(&format!("say_and_fail {} --name broken", "word".repeat(2_000)));
    ada.run("fan 1200 --name wide");
    ada.run("add 1 2 --name unpinned");
    ada.submit("timer 100000000 --name live");
    for job in ["nightly", "secret --for 90d", "broken", "wide", "live"] {
        ada.kiln(&format!("pin {job}")).ok();
    }
    for line in ["quota ada 123MiB", "fair-share ada --weight 3 --priority 1", "limit bake 4"] {
        operator.kiln(line).ok();
    }
    tree
}

/// All that [`fill`] made and that must outlast the cluster, as Ada and the operator see it.
fn look(ada: &User, tree: &str) -> Vec<Value> {
    let operator = User::operator(ada.cluster);
    let mut seen = Vec::from_iter(["fair-share", "limit"].map(|line| operator.kiln(line).ok()));
    seen.extend(each(&ada.kiln("usage").ok()["users"], "quota_bytes"));
    seen.push(lasting(ada.kiln("pins").ok()["pins"].take()));
    seen.push(lasting(ada.kiln("jobs --pinned --state succeeded,failed").ok()));
    seen.extend(["tasks wide -n 2000", "join wide", "logs broken"].map(|it| ada.kiln(it).ok()));
    seen.push(ada.kiln("join broken").fails("error")["error"].take());
    let result = text(&ada.kiln("join secret").ok()["result"]);
    for what in [tree, "nightly:linux", "secret:result", &result] {
        let path = format!("got-{}", rand::random::<u64>());
        ada.kiln(&format!("get {what} -o {path}")).ok();
        seen.push(digest(ada.cluster, &path));
    }
    seen
}

/// A hash of the names and bytes of a file or a folder.
fn digest(cluster: &Cluster, name: &str) -> Value {
    let (path, mut hasher) = (cluster.path(name), blake3::Hasher::new());
    hasher.update(&fs::read(&path).unwrap_or_default());
    for (file, bytes) in files_in(&path) {
        hasher
            .update(file.strip_prefix(&path).unwrap().as_os_str().as_encoded_bytes())
            .update(&bytes);
    }
    hasher.finalize().to_string().into()
}

#[test]
fn a_cluster_that_has_lost_every_disk_comes_back_with_its_users_credentials() {
    let cluster = Cluster::start_with("--nodes 3 --slots 2 --set store.hold_ms=3000");
    let operator = User::operator(&cluster);
    let [ada, bob, eve, ivy] = ["ada", "bob", "eve", "ivy"].map(|it| User::add(&cluster, it));
    operator.kiln("cluster revoke eve").ok();
    operator.kiln("cluster revoke ivy").ok();
    operator.kiln("cluster add-user ivy -o new-ivy").ok();
    let tree = fill(&ada);
    let (before, users) = (look(&ada, &tree), operator.kiln("cluster users").ok());
    ada.kiln("cluster backup -o theft").fails("forbidden");
    let saved = operator.kiln("cluster backup -o backup").ok();
    assert_eq!([&saved["jobs"], &saved["live_jobs"], &saved["revoked"]], [4, 1, 1]);
    for (path, bytes) in files_in(cluster.path("backup")) {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        assert!(!String::from_utf8_lossy(&bytes).contains("PRIVATE KEY"), "{path:?}");
    }

    operator.kiln("cluster down").ok();
    fs::remove_dir_all(cluster.dir.join("nodes")).unwrap();
    let restored = operator.kiln("cluster restore backup --keep-credentials").ok();
    assert_eq!([&restored["jobs"], &restored["credentials_work"]], [&json!(4), &json!(true)]);
    assert_eq!(operator.kiln("cluster users").ok(), users);
    [eve, ivy].iter().for_each(|it| _ = it.kiln("jobs").fails("revoked"));
    operator.kiln("jobs --cluster new-ivy").ok();
    assert_eq!(bob.jobs(""), ada.jobs("--name nightly"));
    bob.kiln(&format!("join {}", ada.jobs("--name secret")[0])).fails("forbidden");
    assert_eq!(bob.kiln("pins").ok()["pins"], json!([]));
    ada.kiln("join unpinned").fails("unknown_task");
    let audit = each(&operator.kiln("audit").ok()["records"], "action");
    assert!(audit.contains(&"restore".into()) && audit.contains(&"restore_pin".into()));

    // Once this has been collected, so has all that the restore failed to keep.
    let kept_bytes = stored_bytes(&cluster);
    let bait = cluster.put(&cluster.write("bait", noise(20_000_000)));
    operator.kiln(&format!("unpin {bait}")).ok();
    wait_until("the bait has gone", || stored_bytes(&cluster) < kept_bytes + 10_000_000);
    wait_until("Ada pays", || {
        ada.kiln("usage").ok()["users"][0]["pinned_bytes"].as_u64() > Some(3_000_000)
    });
    assert_eq!(look(&ada, &tree), before);
    assert_eq!(
        [ada.run("write_noise 1 500000 --name secret --tag cl=2 --key once")],
        &*ada.jobs("--name secret")
    );

    // A second restore undoes nothing, and the backup is not overwritten by the new cluster's.
    for line in ["cluster revoke bob", "quota ada 1GiB", "fair-share ada --reset", "limit bake 2"] {
        operator.kiln(line).ok();
    }
    ada.kiln(&format!("pin {tree} --label gold")).ok();
    let changed = look(&ada, &tree);
    operator.kiln("cluster restore backup").ok();
    assert_eq!(look(&ada, &tree), changed);
    bob.kiln("jobs").fails("revoked");
    operator.kiln("cluster backup -o backup").fails("folder_in_use");
}

#[test]
fn a_cluster_with_another_authority_and_other_shards_takes_a_backup_in() {
    let (old, new) = (Cluster::start_with(QUICK), Cluster::unmade());
    let (ada, _eve) = (User::add(&old, "ada"), User::add(&old, "eve"));
    old.kiln(&["cluster", "revoke", "eve"]).ok();
    let tree = fill(&ada);
    // The new cluster archives these after a later job of the same name.
    for _ in 0..9 {
        ada.kiln(&format!("pin {}", ada.run("add 1 1 --name sum"))).ok();
    }
    let before = look(&ada, &tree);
    old.kiln(&["cluster", "backup", "-o", &new.path("backup")]).ok();
    let users = old.kiln(&["cluster", "users"]).ok();
    drop(old);

    let operator = User::operator(&new);
    operator.kiln(&format!("cluster up {QUICK} --shards 1 --disk-budget 2GiB --memory 1GiB")).ok();
    let ada = User::add(&new, "ada");
    let module = text(&operator.kiln(&format!("put {}", *PROBES)).ok()["handle"]);
    let latest = text(&ada.kiln(&format!("run {module} add 2 2 --name sum")).ok()["job"]);
    wait_until("it is archived", || is_archived(&new, &latest));
    assert_eq!(operator.kiln("cluster restore backup").ok()["credentials_work"], false);
    assert_eq!(operator.kiln("cluster users").ok(), users);
    assert_eq!(look(&ada, &tree), before);
    assert_eq!(ada.kiln("join sum").ok()["result"], 4);
}

#[tokio::main]
pub(super) async fn is_archived(cluster: &Cluster, job: &str) -> bool {
    use kiln_protocol::watch::{JobsCursor, ListJobs};
    let from = Some(JobsCursor::Archived(u32::MAX, 0));
    let client = cluster.client().await;
    let shard = job.parse::<kiln_types::JobId>().unwrap().shard(client.leaders().shard_count());
    let page = client.leaders().call(&ListJobs { shard, user: None, from }).await.unwrap();
    page.jobs.iter().any(|it| it.id.to_string() == job)
}

#[test]
fn a_cluster_that_replaces_another_is_started_only_by_a_restore() {
    let (old, new) = (Cluster::start_with(QUICK), Cluster::unmade());
    let (ada, eve) = (User::add(&old, "ada"), User::add(&old, "eve"));
    old.kiln(&["cluster", "revoke", "eve"]).ok();
    ada.kiln(&format!("pin {}", ada.run("add 1 2 --name sum"))).ok();
    old.kiln(&["cluster", "backup", "-o", &new.path("backup")]).ok();
    old.kiln(&["cluster", "down"]).ok();

    let (operator, [place]) = (User::operator(&new), places(["a"]));
    let plan =
        format!("cluster plan {place} --slots 1 --disk 1GiB --replacing {}", old.dir.display());
    operator.kiln(&plan).ok();
    let config = new.node("a").config;
    let _node = Running::start(&mut new.command(&["node", "--config", config.to_str().unwrap()]));
    operator.kiln("cluster bootstrap").fails("other");
    operator.kiln("cluster restore backup --keep-credentials").ok();
    let as_user =
        |user: &User| operator.kiln(&format!("join sum --credential {}/credential.pem", user.dir));
    assert_eq!(as_user(&ada).ok()["result"], 3);
    as_user(&eve).fails("revoked");
}

#[test]
fn a_credential_that_is_newer_than_the_backup_can_be_revoked_after_a_restore() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    let run = |lines: &[&str]| {
        lines.iter().for_each(|it| _ = operator.kiln(&format!("cluster {it}")).ok())
    };
    run(&["add-user ada -o old-ada", "add-user bob -o old-bob", "revoke bob", "backup -o backup"]);
    run(&[
        "revoke ada",
        "add-user ada -o ada",
        "add-user bob -o bob",
        "add-user eve -o eve",
        "down",
    ]);
    fs::remove_dir_all(cluster.dir.join("nodes")).unwrap();
    // As if the cluster's folder were a copy from before all that.
    _ = fs::remove_file(cluster.dir.join("name-changes.jsonl"));
    forget_lists(&cluster, "n0");
    run(&["restore backup --keep-credentials"]);
    operator.kiln("cluster revoke eve").fails("other");
    run(&["revoke ada", "revoke bob", "revoke eve --unlisted"]);
    for folder in ["old-ada", "old-bob", "ada", "bob", "eve"] {
        operator.kiln(&format!("jobs --cluster {folder}")).fails("revoked");
    }
    run(&["add-user ada -o new-ada", "restore backup"]);
    operator.kiln("jobs --cluster new-ada").ok();
    run(&["revoke ada"]);
    operator.kiln("jobs --cluster new-ada").fails("revoked");
}

#[test]
fn a_restore_keeps_the_revocations_and_users_that_came_after_the_backup() {
    let (old, new) = (Cluster::start_with(QUICK), Cluster::unmade());
    let operator = User::operator(&old);
    let run = |lines: &[&str]| {
        lines.iter().for_each(|it| _ = operator.kiln(&format!("cluster {it}")).ok())
    };
    run(&["add-user ada -o ada", "add-user bob -o old-bob", "add-user ivy -o ivy"]);
    run(&["backup -o backup", "revoke ada", "revoke bob", "add-user bob -o bob"]);
    run(&["add-user eve -o eve --operator", "revoke eve", "add-user joe -o joe"]);
    let users = operator.kiln("cluster users").ok();
    let check = |operator: &User| {
        let jobs = |folder| {
            operator.kiln(&format!("jobs --credential {}/credential.pem", old.path(folder)))
        };
        ["ada", "old-bob", "eve"].into_iter().for_each(|it| _ = jobs(it).fails("revoked"));
        ["bob", "ivy", "joe"].into_iter().for_each(|it| _ = jobs(it).ok());
        assert_eq!(operator.kiln("cluster users").ok(), users);
    };

    run(&["down"]);
    fs::remove_dir_all(old.dir.join("nodes")).unwrap();
    // Eve was an operator, and may have revoked others.
    run(&["restore backup --keep-credentials"]);
    check(&operator);
    run(&["down"]);

    let (operator, [place]) = (User::operator(&new), places(["a"]));
    let plan = format!("plan {place} --slots 1 --disk 1GiB --replacing {}", old.dir.display());
    operator.kiln(&format!("cluster {plan}")).ok();
    let config = new.node("a").config;
    let _node = Running::start(&mut new.command(&["node", "--config", config.to_str().unwrap()]));
    operator.kiln(&format!("cluster restore {} --keep-credentials", old.path("backup"))).ok();
    check(&operator);
}

#[tokio::main]
async fn revoked(cluster: &Cluster) -> Vec<Enrolment> {
    let names = cluster.client().await.leaders().call(&ExportRegistry).await.unwrap();
    names.into_iter().filter(|it| it.role.is_none()).collect()
}

#[test]
fn a_restore_keeps_out_the_nodes_and_pools_that_were_removed_after_the_backup() {
    let cluster = Cluster::start_with("--nodes 4 --slots 1 --transient 1");
    let operator = User::operator(&cluster);
    let run = |lines: &[&str]| {
        lines.iter().for_each(|it| _ = operator.kiln(&format!("cluster {it}")).ok())
    };
    run(&["add-pool spot --slots 1", "backup -o backup", "remove-pool spot"]);
    cluster.kill("n3");
    wait_until("it is down", || cluster.status().nodes.iter().all(|it| it.name != "n3" || !it.up));
    run(&["remove n3"]);
    let before = revoked(&cluster);
    assert_eq!(before.len(), 2);

    run(&["down"]);
    fs::remove_dir_all(cluster.dir.join("nodes")).unwrap();
    run(&["restore backup --keep-credentials"]);
    assert_eq!(revoked(&cluster), before);
}

#[test]
fn a_backup_copies_only_what_is_new_and_names_and_mends_its_damage() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    let copied_bytes =
        || operator.kiln("cluster backup -o backup").ok()["copied_bytes"].as_u64().unwrap();
    let mut bytes = noise(4_000_000);
    let first = cluster.put(&cluster.write("first", &bytes));
    operator.kiln("cluster backup -o .").fails("folder_in_use");
    operator.kiln("cluster restore .").fails("no_backup");
    assert!(copied_bytes() >= 4_000_000);
    assert_eq!(copied_bytes(), 0);
    bytes[2_000_000] ^= 1;
    let edited = cluster.put(&cluster.write("edited", &bytes));
    assert!(copied_bytes() < 400_000);
    let old_files = files_in(cluster.path("backup/data"));
    let other = cluster.put(&cluster.write("other", noise(1_000_000)));
    copied_bytes();

    let mut new_files = files_in(cluster.path("backup/data")).into_iter();
    let (path, mut data) = new_files.find(|it| !old_files.contains_key(&it.0)).unwrap();
    data[500_000] ^= 1;
    fs::write(&path, data).unwrap();
    let new = Cluster::start_with(QUICK);
    for flags in [&["--check"][..], &[]] {
        let report = new.kiln(&[&["cluster", "restore", &cluster.path("backup")], flags].concat());
        let report = report.fails("backup_incomplete");
        assert_eq!(each(&report["missing"], "what"), [other.as_str()]);
        assert!(path.ends_with(text(&report["damaged_files"][0])), "{report}");
    }
    assert!(new.get(&json!(edited)) == bytes);
    assert_eq!(new.kiln(&["pins"]).ok()["pins"].as_array().unwrap().len(), 2);

    assert!((1..400_000).contains(&copied_bytes()));
    new.kiln(&["cluster", "restore", &cluster.path("backup")]).ok();
    assert!(new.get(&json!(other)) == noise(1_000_000));
    [first, edited].iter().for_each(|it| _ = operator.kiln(&format!("unpin {it}")).ok());
    assert!(
        operator.kiln("cluster backup -o backup").ok()["stored_bytes"].as_u64() < Some(1_100_000)
    );
    assert!(files_in(cluster.path("backup")).values().map(Vec::len).sum::<usize>() < 1_100_000);
}

#[test]
fn a_backup_that_is_killed_leaves_a_whole_one_and_the_next_goes_on_from_there() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    let first = cluster.put(&cluster.write("first", noise(1_000_000)));
    operator.kiln("cluster backup -o backup").ok();
    operator.kiln(&format!("unpin {first}")).ok();
    cluster.put(&cluster.write("second", noise(100_000_000)));
    let names = || {
        Vec::from_iter(
            fs::read_dir(cluster.path("backup/data")).unwrap().flatten().map(|it| it.path()),
        )
    };
    let (old_names, mut backup) = (names(), operator.kiln("cluster backup -o backup"));
    wait_until("it has written a file", || names() != old_names);
    backup.signal(Signal::KILL);
    backup.finish();
    assert_eq!(operator.kiln("cluster restore --check backup").ok()["pins"], 1);
    assert!(
        operator.kiln("cluster backup -o backup").ok()["copied_bytes"].as_u64() < Some(70_000_000)
    );
    assert!(
        operator.kiln("cluster restore --check backup").ok()["stored_bytes"].as_u64()
            > Some(100_000_000)
    );
}

/// `make_backup.py` says what is in them.
#[test]
fn the_backup_of_each_format_is_restored_whole() {
    for format in FIRST_FORMAT_WITH_BACKUPS..=FORMAT_VERSION {
        let cluster = Cluster::start_with(QUICK);
        let archive =
            format!("{}/../upgrade/recorded/{format}-backup.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let unpack = ["-m", "tarfile", "-e", &archive, &cluster.path("")];
        assert!(Command::new("python3").args(unpack).status().unwrap().success(), "{archive}");
        let facts: Value =
            serde_json::from_slice(&fs::read(cluster.path("facts.json")).unwrap()).unwrap();
        let [tree, finished, failed] = ["tree", "finished", "failed"].map(|it| text(&facts[it]));
        let operator = User::operator(&cluster);
        operator.kiln("cluster restore backup").ok();
        assert_eq!(
            each(&operator.kiln("cluster users").ok()["users"], "role"),
            ["operator", "user", "revoked"]
        );
        let [ada, bob] = ["ada", "bob"].map(|it| User::add(&cluster, it));
        assert_eq!(ada.kiln("usage").ok()["users"][0]["quota_bytes"], 123 << 20);
        assert_eq!(
            ada.kiln("fair-share").ok()["shares"],
            json!([{ "user": "ada", "weight": 3, "priority": 1 }])
        );
        assert_eq!(ada.kiln("limit").ok()["limits"][0]["seats"], 4);
        assert!(each(&ada.kiln("pins").ok()["pins"], "label").contains(&"kept".into()));
        assert!(cluster.get(&facts["large"]).ends_with(b"line 19999\n"));
        assert_eq!(
            cluster.get(&json!(format!("{tree}/a"))),
            "ada's file a\n".repeat(500).as_bytes()
        );
        assert_eq!(
            cluster.get(&json!("ada:release:report.txt")),
            "ADA'S FILE D\n".repeat(500).as_bytes()
        );
        assert_eq!(bob.jobs(""), ada.jobs("--name release --tag cl=1"));
        assert!(ada.kiln(&format!("logs {finished}")).finish().1.contains("really reported"));
        ada.kiln(&format!("join {failed}")).fails("panic");
    }
}
