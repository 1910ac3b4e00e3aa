//! Submitting, joining, cancelling and publishing.

use kiln_client::{Blob, JobRequest};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::harness::{Cluster, PROBES, Running, text, wait_until};

#[test]
fn results_are_on_standard_output_and_the_rest_is_not() {
    let cluster = Cluster::start();
    let plain = |args: &[&str]| Running::start(&mut cluster.command(args));
    assert_eq!(plain(&["run", &PROBES, "add", "2", "3"]).finish(), (true, "5\n".into()));
    let mut say = plain(&["run", &PROBES, "say", r#"["a log line"]"#]);
    assert_eq!(say.finish(), (true, "null\n".into()));
    assert!(say.stderr().contains("a log line"));
    let mut panic = plain(&["run", &PROBES, "panic", "oh no"]);
    assert_eq!(panic.finish(), (false, String::new()));
    assert!(panic.stderr().contains("oh no") && panic.stderr().contains("give_up"));
    assert_eq!(cluster.result(r#"flip {"x":1,"y":-2}"#), json!({ "x": -2, "y": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_takes_and_gives_typed_values() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Point {
        x: i32,
        y: i32,
    }
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let module = client.put_path(PROBES.as_ref()).await.unwrap().handle;
    let flip = JobRequest::new(module, "flip", &(Point { x: 1, y: 2 },)).unwrap();
    assert_eq!(client.run::<Point>(&flip).await.unwrap(), Point { x: 2, y: 1 });
    let parts =
        [client.put_bytes("a").await.unwrap(), client.put_bytes(vec![b'b'; 9000]).await.unwrap()];
    let linked: Blob =
        client.run(&JobRequest::new(module, "link", &(parts,)).unwrap()).await.unwrap();
    assert_eq!(client.read(linked.object()).await.unwrap(), format!("a{}", "b".repeat(9000)));
}

#[test]
fn a_submit_that_is_repeated_makes_one_job() {
    let cluster = Cluster::start();
    let racing: Vec<_> = (0..4).map(|_| cluster.run("varying 1 --key nightly")).collect();
    let reports: Vec<_> = racing.into_iter().map(Running::ok).collect();
    let later = cluster.run("varying 1 --key nightly").ok();
    assert!(reports.iter().all(|report| *report == later), "{reports:?}");
    assert_eq!(later["attempts"], 1);
    cluster.run("varying 2 --key nightly").fails("key_in_use");
    cluster.run("varying 1 --key nightly --no-cache").fails("key_in_use");
    assert!(!cluster.run("varying 1 --key=").finish().0, "an empty key was taken");
    assert_ne!(cluster.submit("varying 1 --key nightly --user ada"), later["job"]);
}

#[test]
fn once_its_job_is_deleted_a_key_makes_a_job_with_a_new_id() {
    let cluster = Cluster::start();
    let first = text(&cluster.run("varying 1 --key nightly").ok()["job"]);
    let (others, live) = (cluster.submit("add 1 2 --user ada"), cluster.submit("timer 1000000"));
    cluster.kiln(&["delete", &live]).fails("job_is_live");
    assert_eq!(cluster.kiln(&["delete", "--all"]).ok()["deleted"], json!([first]));
    cluster.kiln(&["delete", &first]).ok();
    assert_ne!(cluster.run("varying 2 --key nightly").ok()["job"], first);
    cluster.kiln(&["join", &first]).fails("job_deleted");
    cluster.kiln(&["tasks", &first]).fails("job_deleted");
    assert_eq!(cluster.kiln(&["join", &others]).ok()["result"], 3);
}

/// Starts `kiln run`, and gives the job's id once the job runs.
fn start_run(cluster: &Cluster, call: &str) -> (Running, String) {
    let run = cluster.run(call);
    let job = || run.stderr().split_once('\n')?.0.strip_prefix("job ").map(String::from);
    wait_until("the job is accepted", || job().is_some());
    let job = job().unwrap();
    (run, job)
}

#[test]
fn a_job_outlives_its_client() {
    let cluster = Cluster::start();
    for (flags, signal) in [("", Signal::KILL), ("--detach", Signal::INT)] {
        let (mut run, job) = start_run(&cluster, &format!("tree 1 2 2000 {flags}"));
        run.signal(signal);
        assert!(!run.finish().0);
        assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], 2);
    }
}

#[test]
fn ctrl_c_or_sigterm_cancels_a_run() {
    let cluster = Cluster::start();
    for signal in [Signal::INT, Signal::TERM] {
        let (run, job) = start_run(&cluster, "spin");
        run.signal(signal);
        run.fails("cancelled");
        cluster.kiln(&["join", &job]).fails("cancelled");
    }
}

#[test]
fn cancel_stops_a_whole_tree_and_no_other() {
    let cluster = Cluster::start();
    let (doomed, spared) = (cluster.submit("tree 3 3 1000000"), cluster.submit("timer 1000000"));
    wait_until("the tree has grown", || cluster.running() >= 6);
    cluster.kiln(&["cancel", &doomed]).ok();
    let report = cluster.kiln(&["join", &doomed]).fails("cancelled");
    assert_eq!(report["state"], "cancelled");
    wait_until("only the other job runs", || cluster.running() == 1);
    // Six sleepers at once need every slot back.
    assert_eq!(cluster.result("tree 1 6 100"), 6);
    assert_eq!(cluster.kiln(&["join", &doomed]).fails("cancelled"), report);
    cluster.kiln(&["cancel", &spared]).ok();
    cluster.kiln(&["cancel", &"0".repeat(32)]).fails("unknown_task");
}

#[test]
fn cancelling_a_finished_job_leaves_its_result() {
    let cluster = Cluster::start();
    let report = cluster.run("varying 1").ok();
    cluster.kiln(&["cancel", &text(&report["job"])]).ok();
    assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok(), report);
}

#[test]
fn published_names_show_only_when_the_task_and_its_job_succeed() {
    let cluster = Cluster::start();
    let published = cluster.run("publish_below false").ok()["published"].take();
    assert_eq!(published.as_object().unwrap().keys().collect::<Vec<_>>(), ["kept"]);
    assert_eq!(cluster.get(&published["kept"]), b"seen");
    assert_eq!(cluster.run("publish_below true").fails("error")["published"], json!({}));
}

#[test]
fn the_designs_release_build_runs_on_a_folder() {
    let cluster = Cluster::start();
    let source = |i: usize| format!("source {i}\n").repeat(i * 40);
    (0..40).for_each(|i| drop(cluster.write(&format!("src/{i:02}"), source(i))));
    let report = cluster.run(&format!("release {}", cluster.path("src"))).ok();
    let expected: String = (0..40).map(source).collect();
    assert!(cluster.get(&report["published"]["game.pak"]) == expected.to_uppercase().as_bytes());
}
