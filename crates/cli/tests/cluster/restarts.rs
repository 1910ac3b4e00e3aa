//! A parent that starts again does what it did before.

use serde_json::Value;

use crate::harness::{Cluster, text, wait_until};

/// A cluster whose only node with the label `gate` is down.
fn with_closed_gate() -> Cluster {
    let cluster =
        Cluster::start_with(r#"--nodes 5 --set n3:labels=["parent"] --set n4:labels=["gate"]"#);
    cluster.kill("n4");
    cluster
}

fn tasks(cluster: &Cluster, job: &str) -> Vec<Value> {
    serde_json::from_value(cluster.kiln(&["tasks", job]).ok()["tasks"].take()).unwrap()
}

#[test]
fn a_restarted_parents_branches_get_their_own_children_back() {
    let cluster = with_closed_gate();
    let job = cluster.submit("stamp_in_branches --label parent");
    let task_count = || tasks(&cluster, &job).len();
    wait_until("it is at the gate", || task_count() == 13);
    cluster.kill("n3");
    cluster.up();
    let result = cluster.kiln(&["join", &job]).ok()["result"].take();
    let stamps: [(u64, u64); 4] = serde_json::from_value(result).unwrap();
    assert!(stamps.iter().all(|(waited, stamped)| waited <= stamped), "{stamps:?}");
    assert_eq!(task_count(), 13, "the restart has added tasks");
}

#[test]
fn the_log_decides_a_race_whose_parent_was_down_until_it_was_over() {
    let cluster = Cluster::start_with(r#"--nodes 4 --set n3:labels=["parent"]"#);
    let job = cluster.submit("race_late 8000 --label parent");
    wait_until("it has spawned", || tasks(&cluster, &job).len() == 3);
    cluster.kill("n3");
    let slow = text(&tasks(&cluster, &job)[2]["task"]);
    cluster.kiln(&["join", &slow]).ok();
    cluster.up();
    let result = cluster.kiln(&["join", &job]).ok()["result"].take();
    let (winners, age_ms): ([String; 2], u64) = serde_json::from_value(result).unwrap();
    assert_eq!(winners, ["quick", "timer"]);
    assert!(age_ms >= 8_000, "its clock says {age_ms} ms");
}

#[test]
fn a_parent_whose_calls_follow_from_all_its_clocks_and_races_repeats_them() {
    let cluster = with_closed_gate();
    let job = cluster.submit("spawn_with_readings 40 --label parent");
    wait_until("it is at the gate", || tasks(&cluster, &job).len() == 42);
    cluster.kill("n3");
    cluster.up();
    cluster.kiln(&["join", &job]).ok();
    assert_eq!(tasks(&cluster, &job).len(), 42, "the restart has added tasks");
}

#[test]
fn a_task_is_not_retried_after_a_client_has_cancelled_its_step_and_says_why() {
    let cluster = Cluster::start();
    let job = cluster.submit("retry_a_step");
    wait_until("it has spawned", || tasks(&cluster, &job).len() == 2);
    cluster.kiln(&["cancel", &text(&tasks(&cluster, &job)[1]["task"])]).ok();
    let failure = cluster.kiln(&["join", &job]).fails("error").to_string();
    assert!(failure.contains("a client has cancelled a step below it"), "{failure}");
    assert_eq!(tasks(&cluster, &job).len(), 2);
}
