//! What is stored, or fits in its quota, is not refused or forgotten for a fault or for another user.

use std::{fs, time::Instant};

use kiln_protocol::watch::{JobsCursor, ListJobs};
use kiln_test_modules::FILES_TASKS;
use kiln_types::JobId;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{Cluster, PROBES, noise, text, wait_until, words},
    quotas::{add_user, stored_bytes, usage},
};

fn signal(cluster: &Cluster, name: &str, signal: Signal) {
    kill_process(Pid::from_raw(cluster.node(name).pid.unwrap() as i32).unwrap(), signal).unwrap();
}

#[test]
fn a_log_that_does_not_fit_in_the_quota_is_kept_whole_whatever_the_outcome() {
    let cluster = Cluster::start_with("--set history.archive_every_ms=600");
    cluster.kiln(&["quota", "ada", "1kB"]).ok();
    let line = "x".repeat(1000);
    let lines = serde_json::json!(vec![&line; 50]);
    let succeeded = cluster.run(&format!("say {lines} --user ada")).ok();
    let failed = cluster.run(&format!("say_and_fail {} --user ada", line.repeat(50))).finish().1;
    for ended in [succeeded, serde_json::from_str(&failed).unwrap()] {
        let log = cluster.kiln(&["logs", &text(&ended["job"])]).finish().1;
        assert_eq!(log.matches(&line).count(), 50, "{ended}");
        assert_eq!(
            String::from_utf8(cluster.get(&ended["log"])).unwrap().matches(&line).count(),
            50
        );
    }
}

#[test]
fn a_job_does_not_fail_for_what_another_user_stores_after_it_was_accepted() {
    // There is room for 120 MB, so a user's default quota is at first 60.
    let cluster = Cluster::start_with(
        r#"--nodes 5 --set disk_bytes=90000000 --set n4:disk_bytes=0 --set n4:labels=["late"]"#,
    );
    cluster.result("add 1 2");
    signal(&cluster, "n4", Signal::STOP);
    wait_until("the node is down", || !cluster.status().nodes[4].up);
    let job = cluster.submit("write_noise 1 45000000 --user ada --label late");
    cluster.result("write_noise 2 45000000 --user bob");
    // A node reports writes by itself, and a job's end does not wait for that.
    wait_until("bob is charged", || usage(&cluster, "bob", "total_bytes") > 40_000_000);
    signal(&cluster, "n4", Signal::CONT);
    cluster.kiln(&["join", &job]).ok();
}

#[test]
fn a_task_waits_six_times_the_stores_patience_for_data_that_its_holders_say_they_lack() {
    let holders = ["n6", "n7"];
    let flags = holders.map(|it| format!("--set {it}:slots=0 --set {it}:disk_bytes=99000000"));
    let cluster = Cluster::start_with(&format!(
        r#"--nodes 9 --slots 1 --set store.patience_ms=5000 --set disk_bytes=0 --set n8:labels=["x"] {}"#,
        flags.join(" ")
    ));
    cluster.result("add 1 2 --label x");
    let blob = cluster.put(&cluster.write("part", noise(100_000)));
    signal(&cluster, "n8", Signal::STOP);
    wait_until("the node is down", || !cluster.status().nodes[8].up);
    let job = cluster.submit(&format!("sum_range {blob} 0 100000 --label x"));
    for name in holders {
        cluster.kill(name);
        fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store")).unwrap();
    }
    let mut up = cluster.kiln(&["cluster", "up"]);
    wait_until("the holders are back", || cluster.status().nodes[6..8].iter().all(|it| it.up));
    let began = Instant::now();
    signal(&cluster, "n8", Signal::CONT);
    let (succeeded, stdout) = cluster.kiln(&["join", &job]).finish();
    assert!(!succeeded && stdout.contains("is lost"), "{stdout}");
    assert!(began.elapsed().as_secs() >= 30, "it failed after {:?}", began.elapsed());
    up.finish();
}

#[test]
fn a_small_inner_result_of_an_old_job_can_be_fetched_even_over_quota() {
    let cluster = Cluster::start();
    let ada = add_user(&cluster, "ada");
    let job = text(&cluster.run("pass_handle hello --user ada").ok()["job"]);
    let handle = text(&cluster.kiln(&["join", &format!("{job}/1")]).ok()["result"]);
    cluster.kiln(&["quota", "ada", "1"]).ok();
    let module = cluster.put(&PROBES);
    // Over 200 jobs go to each of the two shards.
    for _ in 0..50 {
        let run = |_| cluster.kiln(&["run", &module, "add", "1", "2", "--cluster", &ada]);
        Vec::from_iter((0..10).map(run)).into_iter().for_each(|it| _ = it.ok());
    }
    cluster.kiln(&["get", &handle, "-o", &cluster.path("out"), "--cluster", &ada]).ok();
    cluster.kiln(&["pin", &handle, "--cluster", &ada]).fails("over_quota");
}

const SHORT_LIVED: &str = "--set store.hold_ms=1500 --set history.archive_every_ms=1000 \
     --set history.keep_ms=6000 --set history.inner_objects_ms=6000";

#[test]
fn a_drain_hands_over_the_results_that_its_nodes_have_archived() {
    let cluster = Cluster::start_with(&format!("--nodes 8 --slots 1 {SHORT_LIVED}"));
    cluster.result("part 1 200000");
    let has_archived = |name: &String| {
        let users = fs::read_dir(cluster.node(name).dir.unwrap().join("store/archive"));
        let files = users.into_iter().flatten().flatten().flat_map(|it| fs::read_dir(it.path()));
        let mut sizes = files.flatten().flatten().flat_map(|it| it.metadata());
        sizes.any(|it| (200_000..250_000).contains(&it.len()))
    };
    let holders = || Vec::from_iter((0..8).map(|it| format!("n{it}")).filter(has_archived));
    wait_until("its copies are archived", || holders().len() >= 2);
    // A third may be just behind, and would hide the loss of those two.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let holders = holders();
    cluster.kiln(&words(&format!("cluster drain {}", holders.join(" ")))).ok();
    holders.iter().for_each(|name| cluster.kill(name));
    assert_eq!(cluster.run("part 1 200000").ok()["tasks_reused"], 1);
}

#[test]
fn a_result_that_is_a_file_of_its_argument_is_reused_from_a_later_upload() {
    let cluster = Cluster::start();
    let bytes = noise(100_000);
    cluster.write("in/a", &bytes);
    let pick = |other: &str| {
        cluster.write("in/b", other);
        let tree = cluster.put(&cluster.path("in"));
        cluster.kiln(&["run", "--no-fetch", FILES_TASKS, "pick_file", &tree, "a"]).ok()
    };
    pick("one");
    cluster.kiln(&["cluster", "down"]).ok();
    for name in ["n0", "n1", "n2"] {
        fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store")).unwrap();
    }
    cluster.up();
    wait_until("every node has rejoined", || cluster.status().nodes.iter().all(|it| it.up));
    let report = pick("two");
    assert_eq!(report["tasks_reused"], 1);
    assert!(cluster.get(&report["result"]) == bytes);
}

#[test]
fn a_new_tree_is_reused_after_the_upload_that_it_links_to_has_been_pruned() {
    let cluster = Cluster::start_with(concat!(
        "--nodes 3 --slots 1 --set store.hold_ms=1500 ",
        "--set history.archive_every_ms=1200 --set history.inner_objects_ms=5000",
    ));
    cluster.write("in/a", noise(1_000_000));
    let wrap = |other: &str| {
        cluster.write("in/0", other);
        let tree = cluster.put(&cluster.path("in"));
        (
            cluster.kiln(&["run", "--no-fetch", FILES_TASKS, "read_wrapped_file", &tree, "a"]).ok(),
            tree,
        )
    };
    let (_, tree) = wrap(&"one".repeat(5_000));
    // A first file is always found again. So this keeps its pack, which is then pruned instead of being archived whole.
    cluster.put(&cluster.path("in/0"));
    let before_bytes = stored_bytes(&cluster);
    cluster.kiln(&["unpin", &tree]).ok();
    wait_until("the file has gone", || stored_bytes(&cluster) < before_bytes - 2_500_000);

    let (second, _) = wrap("two");
    assert_eq!(second["tasks_reused"], 1);
    assert_eq!(second["result"], 1_000_000);
}

#[test]
fn a_handle_is_not_called_unknown_while_a_job_that_may_have_it_is_unreadable() {
    let holders = ["n6", "n7"];
    let flags = holders.map(|it| format!("--set {it}:slots=0 --set {it}:disk_bytes=99000000"));
    let cluster = Cluster::start_with(&format!(
        "--nodes 8 --slots 1 --set history.archive_every_ms=600 --set disk_bytes=0 {}",
        flags.join(" ")
    ));
    let job = text(&cluster.run("pass_handle hello").ok()["job"]);
    let handle = text(&cluster.kiln(&["join", &format!("{job}/1")]).ok()["result"]);
    crate::history::wait_until_archived(&cluster, 1);
    holders.into_iter().for_each(|name| cluster.kill(name));
    wait_until("they are down", || cluster.status().nodes[6..].iter().all(|it| !it.up));
    assert_eq!(cluster.kiln(&["jobs"]).ok()["incomplete"], true);
    let (succeeded, answer) = cluster.kiln(&["get", &handle, "-o", &cluster.path("out")]).finish();
    assert!(!succeeded && answer.contains("jobs that can be read"), "{answer}");
}

#[test]
fn a_task_whose_result_is_refused_keeps_its_log() {
    let cluster = Cluster::start();
    cluster.kiln(&["quota", "ada", "1kB"]).ok();
    let failed = cluster.run("make_part true --user ada").fails("over_quota");
    assert!(cluster.kiln(&["logs", &text(&failed["job"])]).finish().1.contains("making the part"));
}

#[test]
fn a_record_that_does_not_fit_in_the_quota_takes_none_of_it() {
    let cluster =
        Cluster::start_with("--set store.hold_ms=1000 --set history.archive_every_ms=600");
    // The result takes 4 MB, and so does the record.
    cluster.kiln(&["quota", "ada", "7500kB"]).ok();
    cluster.run("gather_small --user ada").ok();
    let mut calm_since = Instant::now();
    wait_until("no garbage is charged for five periods", || {
        if usage(&cluster, "ada", "recent_bytes") > 1_000_000 {
            calm_since = Instant::now();
        }
        calm_since.elapsed().as_secs() >= 5
    });
}

#[test]
fn a_log_of_over_a_megabyte_is_kept_whole_over_quota() {
    let cluster = Cluster::start();
    cluster.kiln(&["quota", "ada", "1kB"]).ok();
    let log = cluster.get(&cluster.run("say_much --user ada").ok()["log"]);
    assert_eq!(log.len(), 2000 * 1001);
}

/// Restarts a parent that has given its children 20 MB, under a quota of 21. Returns the cluster, the job,
/// and what the disks had before it.
fn restart_dealer(is_repeatable: bool) -> (Cluster, String, u64) {
    let cluster = Cluster::start_with(
        r#"--nodes 5 --set disk_bytes=40000000 --set n3:labels=["parent"] --set n4:labels=["gate"]"#,
    );
    cluster.kiln(&["quota", "ada", "21MB"]).ok();
    cluster.result("add 1 2");
    let before_bytes = stored_bytes(&cluster);
    cluster.kill("n4");
    let job = cluster
        .submit(&format!("deal_noise 20 {is_repeatable} --retries 1 --user ada --label parent"));
    let task_count = || cluster.kiln(&["tasks", &job]).ok()["tasks"].as_array().unwrap().len();
    wait_until("it is at the gate", || task_count() == 22);
    cluster.kill("n3");
    cluster.up();
    (cluster, job, before_bytes)
}

#[test]
fn a_restarted_parent_that_nearly_fills_its_quota_stores_nothing_twice() {
    let (cluster, job, before_bytes) = restart_dealer(true);
    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], 20);
    // Repair may have made a third copy while the node was down.
    assert!(stored_bytes(&cluster) - before_bytes < 3 * 21_000_000);
}

#[test]
fn a_new_try_that_gives_its_children_other_bytes_still_fits_in_its_quota() {
    let (cluster, job, _) = restart_dealer(false);
    let said = cluster.kiln(&["join", &job]).finish();
    assert!(format!("{said:?}").contains("dealt 20"), "{said:?}");
    let tasks = cluster.kiln(&["tasks", &job]).ok()["tasks"].take();
    let sums = tasks.as_array().unwrap().iter().filter(|it| it["entrypoint"] == "sum_range");
    let sum = |task: &serde_json::Value| {
        cluster.kiln(&["join", task["task"].as_str().unwrap()]).ok()["result"].as_u64()
    };
    // Two of the forty may have the same sum by chance, but equal tries would give at most twenty.
    assert!(std::collections::BTreeSet::from_iter(sums.map(sum)).len() > 20);
}

#[test]
fn a_cancel_keeps_a_line_that_was_flushed_without_a_newline() {
    let cluster = Cluster::start();
    let job = cluster.submit("stop_in_mid_line");
    let log = || cluster.kiln(&["logs", &job]).finish().1;
    wait_until("it has printed", || log().contains("ready"));
    cluster.kiln(&["cancel", &job]).ok();
    wait_until("its last words are kept", || log().contains("begun"));
    assert_eq!(log().matches("whole").count(), 1);
}

#[test]
fn a_heavy_job_makes_way_for_the_next_and_keeps_its_small_blobs_only_while_disks_are_half_empty() {
    // No round of archiving comes by itself.
    let cluster =
        Cluster::start_with("--set disk_bytes=18000000 --set history.archive_every_ms=36000000");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let is_archived = |job: JobId| {
        let from = Some(JobsCursor::Archived(u32::MAX, 0));
        let page = runtime.block_on(client.leaders().call(&ListJobs {
            shard: job.shard(2),
            user: None,
            from,
        }));
        page.unwrap().jobs.iter().any(|it| it.id == job)
    };
    for (count, is_kept) in [(2400, true), (2401, false)] {
        let job = text(&cluster.run(&format!("count_small {count}")).ok()["job"]);
        let last = || text(&cluster.kiln(&["join", &format!("{job}/{count}")]).ok()["result"]);
        let (handle, before_bytes) = (last(), stored_bytes(&cluster));
        wait_until("its record is stored", || {
            cluster.result("add 1 2");
            is_archived(job.parse().unwrap())
        });
        assert_eq!(last(), handle);
        assert_eq!(stored_bytes(&cluster) > before_bytes + 9_000_000, is_kept);
        assert_eq!(cluster.kiln(&["get", &handle, "-o", &cluster.path("out")]).finish().0, is_kept);
    }
}
