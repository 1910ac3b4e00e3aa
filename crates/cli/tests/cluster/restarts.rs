//! A parent that starts again does what it did before.

use rustix::process::{Pid, Signal, kill_process};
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

#[test]
fn a_parent_times_out_cancels_spawns_and_returns_while_an_earlier_childs_arguments_are_stuck() {
    // The two nodes that store packs have no replicas, and only the parents' node and the gate run tasks.
    let stores = ["n6", "n7"];
    let disks = stores.map(|it| format!("--set {it}:disk_bytes=500000000")).join(" ");
    let workers =
        r#"--set n0:slots=4 --set n0:labels=["parent"] --set n1:slots=1 --set n1:labels=["gate"]"#;
    let cluster = Cluster::start_with(&format!(
        "--nodes 8 --set disk_bytes=0 --set slots=0 {disks} {workers}"
    ));
    let signal = |name: &str, how| {
        kill_process(Pid::from_raw(cluster.node(name).pid.unwrap() as i32).unwrap(), how).unwrap()
    };
    cluster.result("go_past_a_spawn true --label parent");
    signal("n1", Signal::STOP);
    let [patient, hasty] =
        ["true", "false"].map(|it| cluster.submit(&format!("go_past_a_spawn {it} --label parent")));
    wait_until("both are at the gate", || {
        [&patient, &hasty].iter().all(|it| tasks(&cluster, it).len() == 2)
    });
    stores.iter().for_each(|it| signal(it, Signal::STOP));
    signal("n1", Signal::CONT);

    let statuses = |job| Vec::from_iter(tasks(&cluster, job).iter().map(|it| text(&it["state"])));
    let is_past =
        || statuses(&patient) == ["waiting", "succeeded", "cancelled", "waiting", "succeeded"];
    wait_until("the later child has run", is_past);
    assert_eq!(cluster.kiln(&["join", &hasty]).ok()["result"], 3);
    // Its next attempt must send the child that this one has only reserved.
    cluster.kill("n0");
    stores.iter().for_each(|it| signal(it, Signal::CONT));
    cluster.up();
    assert_eq!(cluster.kiln(&["join", &patient]).ok()["result"], 3);
    assert_eq!(
        statuses(&patient),
        ["succeeded", "succeeded", "cancelled", "succeeded", "succeeded"]
    );
}
