//! No user can take all of the cluster's storage, and what they take can be seen and freed.

use std::time::Instant;

use serde_json::Value;

use crate::harness::{Cluster, PROBES, noise, text, wait_until};

const MB: u64 = 1_000_000;

/// One figure of `kiln usage`. Zero if the user is not listed.
pub fn usage(cluster: &Cluster, user: &str, figure: &str) -> u64 {
    let users = cluster.kiln(&["usage"]).ok()["users"].take();
    let row = users.as_array().unwrap().iter().find(|row| row["user"] == user);
    row.map_or(0, |row| row[figure].as_u64().unwrap())
}

/// What all the nodes' copies take.
pub fn stored_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.kiln(&["storage"]).ok()["nodes"].take();
    nodes.as_array().unwrap().iter().map(|it| it["durable_bytes"].as_u64().unwrap()).sum()
}

/// Gives what the new user would point `KILN_CLUSTER` at.
pub fn add_user(cluster: &Cluster, name: &str) -> String {
    let dir = cluster.path(name);
    cluster.kiln(&["cluster", "add-user", name, "-o", &dir]).ok();
    dir
}

fn message(report: &Value) -> String {
    text(&report["error"]["message"])
}

#[test]
fn a_user_who_stores_all_that_they_can_leaves_room_for_another() {
    let cluster = Cluster::start_with("--set disk_bytes=60000000");
    for seed in 1..=2 {
        cluster.result(&format!("hoard_storage {seed} --user mallory"));
    }
    let blob = cluster.result("write_noise 3 1000000 --user alice");
    assert_eq!(cluster.get(&blob).len() as u64, MB);
    let refused = cluster.run("write_noise 4 4000000 --user mallory").fails("over_quota");
    assert!(message(&refused).contains("storage quota"), "{refused}");
    assert!((20 * MB..36 * MB).contains(&usage(&cluster, "mallory", "total_bytes")));
}

#[test]
fn deleting_a_job_frees_its_owners_quota_and_the_disks() {
    let cluster = Cluster::start_with("--set store.hold_ms=1000");
    cluster.kiln(&["quota", "ada", "20MB"]).ok();
    let job = text(&cluster.run("write_noise 1 15000000 --user ada").ok()["job"]);
    wait_until("a recount has seen it", || usage(&cluster, "ada", "finished_bytes") >= 15 * MB);
    cluster.run("write_noise 2 15000000 --user ada").fails("over_quota");

    cluster.kiln(&["delete", &job]).ok();
    wait_until("the quota is free", || usage(&cluster, "ada", "total_bytes") == 0);
    wait_until("the disks are free", || stored_bytes(&cluster) < 10 * MB);
    cluster.result("write_noise 2 15000000 --user ada");
}

#[test]
fn uploads_and_pins_count_against_whoever_keeps_them() {
    let cluster = Cluster::start_with("--set store.hold_ms=1000");
    let [ada, eve] = ["ada", "eve"].map(|name| add_user(&cluster, name));
    let run_as = |dir: &str, args: &[&str]| cluster.kiln(&[args, &["--cluster", dir]].concat());
    cluster.kiln(&["quota", "ada", "5MB"]).ok();
    run_as(&ada, &["quota", "ada", "unlimited"]).fails("forbidden");
    let [first, second] = [0, 1].map(|it| cluster.write(&it.to_string(), noise(3_000_000 + it)));
    let handle = text(&run_as(&ada, &["put", &first]).ok()["handle"]);
    run_as(&ada, &["put", &second]).fails("over_quota");
    assert_eq!(run_as(&eve, &["usage"]).ok()["users"].as_array().unwrap().len(), 1);

    let pin_count = |dir| run_as(dir, &["pins"]).ok()["pins"].as_array().unwrap().len();
    assert_eq!([pin_count(&ada), pin_count(&eve)], [1, 0], "a user sees only their own pins");

    run_as(&eve, &["pin", &handle]).ok();
    run_as(&ada, &["unpin", &handle]).ok();
    wait_until("only eve pays", || {
        usage(&cluster, "eve", "pinned_bytes") >= 3 * MB
            && usage(&cluster, "ada", "total_bytes") == 0
    });
    let other = text(&run_as(&ada, &["put", &second]).ok()["handle"]);
    cluster.kiln(&["quota", "eve", "1MB"]).ok();
    run_as(&eve, &["pin", &other]).fails("over_quota");
}

#[test]
fn what_a_user_pins_of_others_data_must_fit_in_their_quota_before_they_pay_for_it() {
    let cluster = Cluster::start_with("");
    let [ada, eve] = ["ada", "eve"].map(|name| add_user(&cluster, name));
    let run_as = |dir: &str, args: &[&str]| cluster.kiln(&[args, &["--cluster", dir]].concat());
    cluster.kiln(&["quota", "eve", "8MB"]).ok();
    let bytes = noise(15_000_000);
    let [first, second, third] = [0, 1, 2].map(|it| {
        let file = cluster.write(&it.to_string(), &bytes[it * 5_000_000..][..5_000_000]);
        (text(&run_as(&ada, &["put", &file]).ok()["handle"]), file)
    });
    run_as(&eve, &["pin", &first.0]).ok();
    run_as(&eve, &["pin", &second.0]).fails("over_quota");
    run_as(&eve, &["put", &third.1]).fails("over_quota");
    assert_eq!(run_as(&eve, &["pins"]).ok()["pins"].as_array().unwrap().len(), 1);

    // What several of her pins share counts once.
    for len_bytes in [4_900_000, 4_800_000] {
        run_as(&eve, &["put", &cluster.write("edited", &bytes[..len_bytes])]).ok();
    }
}

#[test]
fn whoever_keeps_anothers_released_data_alive_pays_for_it() {
    let cluster = Cluster::start_with("--set store.hold_ms=1500");
    let [ada, eve] = ["ada", "eve"].map(|name| add_user(&cluster, name));
    let run_as = |dir: &str, args: &[&str]| cluster.kiln(&[args, &["--cluster", dir]].concat());
    let module = cluster.put(&PROBES);
    let file = cluster.write("large", noise(20_000_000));
    let release = || {
        let handle = text(&run_as(&ada, &["put", &file]).ok()["handle"]);
        run_as(&ada, &["unpin", &handle]).ok();
        handle
    };
    let (mut held_at, handle) = (Instant::now(), release());
    wait_until("only eve pays", || {
        let before = std::mem::replace(&mut held_at, Instant::now());
        let mut submit = run_as(&eve, &["submit", &module, "copy", &handle, "--allow", "none"]);
        // On a busy machine eve's last hold may have lapsed, and the data is then rightly gone.
        if submit.finish().1.contains("unknown_object") && before.elapsed().as_millis() > 1_500 {
            release();
            return false;
        }
        submit.fails("missing_capability");
        usage(&cluster, "ada", "total_bytes") == 0
            && usage(&cluster, "eve", "recent_bytes") >= 20 * MB
    });
}

/// Has ada, whose quota is 2 MB, submit `call` on 20 MB of bob's, who then unpins it. Gives her folder and job.
fn inherit(cluster: &Cluster, call: &str) -> (String, String) {
    let [ada, bob] = ["ada", "bob"].map(|name| add_user(cluster, name));
    let run_as = |dir: &str, args: &[&str]| cluster.kiln(&[args, &["--cluster", dir]].concat());
    cluster.kiln(&["quota", "ada", "2MB"]).ok();
    let (module, file) = (cluster.put(&PROBES), cluster.write("large", noise(20_000_000)));
    let handle = text(&run_as(&bob, &["put", &file]).ok()["handle"]);
    let job = text(&run_as(&ada, &["submit", &module, call, &handle]).ok()["job"]);
    run_as(&bob, &["unpin", &handle]).ok();
    (ada, job)
}

fn wait_until_inherited(cluster: &Cluster, figure: &str) {
    wait_until("it has passed from bob", || {
        ["ada", "ada+inherited"].iter().any(|it| usage(cluster, it, figure) >= 10 * MB)
            && usage(cluster, "bob", "total_bytes") < MB
    });
}

#[test]
fn anothers_unpin_leaves_the_user_of_a_live_job_her_whole_quota_and_no_more() {
    let cluster = Cluster::start_with("--set store.hold_ms=1500");
    let (ada, job) = inherit(&cluster, "keep");
    wait_until_inherited(&cluster, "running_bytes");
    let put = |len_bytes| {
        let bytes = Vec::from_iter(noise(len_bytes).into_iter().rev());
        cluster.kiln(&["put", &cluster.write("own", bytes), "--cluster", &ada])
    };
    put(1_500_000).ok();
    put(2_500_000).fails("over_quota");

    cluster.kiln(&["cancel", &job]).ok();
    cluster.kiln(&["delete", &job]).ok();
    wait_until("the account ends", || usage(&cluster, "ada+inherited", "total_bytes") == 0);
}

#[test]
#[should_panic = "she is past her quota"]
fn anothers_unpin_takes_nobody_past_her_quota_whose_job_has_returned_the_data() {
    let cluster = Cluster::start_with(r#"--set store.hold_ms=1500 --set labels=["gate"]"#);
    inherit(&cluster, "relay_argument");
    wait_until_inherited(&cluster, "finished_bytes");
    assert!(usage(&cluster, "ada", "total_bytes") <= 2 * MB, "she is past her quota");
}

#[test]
fn a_result_that_would_pass_the_quota_says_so_by_its_code() {
    let cluster = Cluster::start();
    cluster.kiln(&["quota", "ada", "1kB"]).ok();
    for len_bytes in [100_000, 60_000_000] {
        cluster.run(&format!("write_noise 1 {len_bytes} --user ada")).fails("over_quota");
    }
}

#[test]
fn a_task_that_writes_more_than_its_limit_fails() {
    let cluster = Cluster::start();
    cluster.result("write_noise 1 1000000 --write-limit 1MB");
    cluster.run("write_noise 1 1000008 --write-limit 1MB").fails("write_limit");
    cluster.run(r#"make_tree [["a",""],["b",""]] --write-limit 50"#).fails("write_limit");
}
