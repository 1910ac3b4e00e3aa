//! Finished jobs move to the store, and answer from there as they did from the ledger.

use std::fs;

use kiln_protocol::watch::{JobsCursor, ListJobs};
use kiln_types::ShardId;
use serde_json::Value;

use crate::{
    harness::{Cluster, text, wait_until, words},
    quotas::{add_user, stored_bytes, usage},
};

const QUICK: &str = "--set history.archive_every_ms=1200 --set store.hold_ms=1000";

fn ask(cluster: &Cluster, line: &str) -> Value {
    cluster.kiln(&words(line)).ok()
}

/// Waits until the shards have this many jobs in their archives, which must fit on a page of each.
pub fn wait_until_archived(cluster: &Cluster, job_count: usize) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (client, from) =
        (runtime.block_on(cluster.client()), Some(JobsCursor::Archived(u32::MAX, 0)));
    let archived = |shard| {
        let page = runtime.block_on(client.leaders().call(&ListJobs { shard, user: None, from }));
        page.unwrap().jobs.len()
    };
    wait_until("the jobs are archived", || {
        ShardId::all(2).map(archived).sum::<usize>() == job_count
    });
}

#[test]
fn an_archived_job_answers_as_it_did_after_a_restart_and_the_loss_of_a_disk() {
    let cluster = Cluster::start_with(&format!("--nodes 4 --slots 1 {QUICK}"));
    let eve = add_user(&cluster, "eve");
    let long_lines = format!("say [\"{}\"] --key chatty", "word".repeat(2_000));
    let calls = ["fan 1500 --key wide", "write_noise 1 50000", "publish_below false", &long_lines];
    let ran = calls.map(|call| cluster.run(call).ok());
    let jobs = ran.each_ref().map(|report| text(&report["job"]));
    let broken = text(&cluster.run("broken_build").fails("error")["job"]);
    let inner = text(&ask(&cluster, &format!("tasks {}/8", jobs[0]))["tasks"][0]["task"]);
    let answers = || {
        let about = |job: &String| ["tasks", "why", "logs"].map(|verb| format!("{verb} {job}"));
        let joins = jobs.iter().chain([&inner]).map(|task| format!("join {task}"));
        let lines =
            jobs.iter().chain([&broken]).flat_map(about).chain(joins).chain(["jobs --json".into()]);
        let printed = |line: String| cluster.command(&words(&line)).output().unwrap();
        let outputs = Vec::from_iter(lines.map(printed));
        assert!(outputs.iter().all(|it| it.status.success()), "{outputs:?}");
        Vec::from_iter(outputs.into_iter().map(|it| String::from_utf8(it.stdout).unwrap()))
    };
    let (before, bytes) = (answers(), cluster.get(&ran[1]["result"]));

    wait_until_archived(&cluster, 5);
    // Once this job's result has been collected, so has whatever else was not kept.
    let bait = text(&cluster.run("write_noise 2 9000000 --user bait").ok()["job"]);
    wait_until("a recount has seen it", || usage(&cluster, "bait", "finished_bytes") > 0);
    wait_until_archived(&cluster, 6);
    ask(&cluster, &format!("delete {bait}"));
    wait_until("the deleted job costs nothing", || usage(&cluster, "bait", "total_bytes") == 0);
    wait_until("its result has gone", || stored_bytes(&cluster) < 9_000_000);
    ask(&cluster, "cluster down");
    fs::remove_dir_all(cluster.node("n0").dir.unwrap()).unwrap();
    cluster.up();

    answers().iter().zip(&before).for_each(|(after, before)| assert_eq!(after, before));
    assert_eq!(cluster.get(&ran[1]["result"]), bytes);
    assert_eq!(cluster.run(calls[0]).ok()["job"], jobs[0]);
    cluster.run("fan 3 --key wide").fails("key_in_use");
    cluster.kiln(&["join", &bait]).fails("job_deleted");
    assert_eq!(ask(&cluster, &format!("rerun {inner}"))["result"], 7);
    for verb in ["join", "tasks", "delete"] {
        cluster.kiln(&[verb, &jobs[0], "--cluster", &eve]).fails("forbidden");
    }
    assert_eq!(ask(&cluster, &format!("jobs --cluster {eve}"))["jobs"], Value::Array(Vec::new()));
}

#[test]
fn a_user_pays_for_their_archived_jobs_until_they_expire_and_is_then_told_so() {
    let cluster = Cluster::start_with(&format!("--nodes 3 --slots 1 {QUICK}"));
    // The first shares a segment, and the second has one of its own.
    let jobs =
        ["fan 3 --user ada", "fan 1500 --user bob"].map(|it| text(&cluster.run(it).ok()["job"]));
    let paid = || ["ada", "bob"].map(|user| usage(&cluster, user, "finished_bytes"));
    wait_until("both pay", || matches!(paid(), [1..10_000, 10_000..1_000_000]));

    ask(&cluster, "cluster down");
    for node in ["n0", "n1", "n2"] {
        let path = cluster.node(node).config;
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config.replace("keep_ms = 604800000", "keep_ms = 8000")).unwrap();
    }
    cluster.up();
    wait_until("a job has expired", || {
        let (succeeded, report) = cluster.kiln(&["why", &jobs[1][..8]]).finish();
        assert!(succeeded || report.contains("job_expired"), "{report}");
        !succeeded
    });
    wait_until("neither pays", || paid() == [0, 0]);
}

#[test]
fn a_run_whose_results_are_all_reused_does_not_store_them_again() {
    let cluster = Cluster::start_with(&format!("--nodes 3 --slots 2 {QUICK}"));
    let run = |job_count| {
        let job = text(&cluster.run("count_noise 600 3000").ok()["job"]);
        let inner = text(&ask(&cluster, &format!("tasks {job}/8"))["tasks"][0]["task"]);
        let joined = cluster.get(&ask(&cluster, &format!("join {inner}"))["result"]);
        wait_until_archived(&cluster, job_count);
        ask(&cluster, "cluster wait");
        (job, inner, joined, stored_bytes(&cluster))
    };
    let (first, _, _, once_bytes) = run(1);
    let (_, inner, joined, twice_bytes) = run(2);
    let each_copy_bytes = twice_bytes.saturating_sub(once_bytes) / 3;
    assert!(each_copy_bytes < 600 * 3000 / 8, "{each_copy_bytes}");

    // Once this job's result has been collected, so has whatever only the first job kept.
    let bait = text(&cluster.run("write_noise 2 9000000").ok()["job"]);
    [first, bait].iter().for_each(|job| _ = ask(&cluster, &format!("delete {job}")));
    wait_until("its result has gone", || stored_bytes(&cluster) < twice_bytes + 1_000_000);
    ask(&cluster, "cluster down");
    cluster.up();
    assert_eq!(cluster.get(&ask(&cluster, &format!("join {inner}"))["result"]), joined);
}
