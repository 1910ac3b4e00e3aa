//! A parent that starts again does what it did before.

use crate::harness::{Cluster, wait_until};

#[test]
fn a_restarted_parents_branches_get_their_own_children_back() {
    let cluster =
        Cluster::start_with(r#"--nodes 5 --set n3:labels=["parent"] --set n4:labels=["gate"]"#);
    cluster.kill("n4");
    let job = cluster.submit("stamp_in_branches --label parent");
    let task_count = || cluster.kiln(&["tasks", &job]).ok()["tasks"].as_array().unwrap().len();
    wait_until("it is at the gate", || task_count() == 13);
    cluster.kill("n3");
    cluster.up();
    let result = cluster.kiln(&["join", &job]).ok()["result"].take();
    let stamps: [(u64, u64); 4] = serde_json::from_value(result).unwrap();
    assert!(stamps.iter().all(|(waited, stamped)| waited <= stamped), "{stamps:?}");
    assert_eq!(task_count(), 13, "the restart has added tasks");
}
