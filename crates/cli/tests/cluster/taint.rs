//! A result that depended on circumstances is never reused, and nor is any ancestor's.

use crate::{
    harness::{Cluster, text, wait_until},
    trace::{events, traced},
};

#[test]
fn one_users_limits_cannot_poison_anothers_cached_result() {
    let cluster = Cluster::start();
    assert_eq!(cluster.result("poison_suite 8 --user mallory"), 7);
    assert_eq!(cluster.result("suite 8 --user alice"), 0);
}

#[test]
fn no_ancestor_of_a_task_that_met_a_circumstance_is_reused() {
    let cluster = Cluster::start();
    let is_reused = |&(circumstance, hides): &(&str, bool)| {
        let run = || cluster.run(&format!("above 1 {circumstance} {hides}")).ok();
        assert_eq!(run()["result"], hides);
        run()["tasks_reused"] != 0
    };
    let circumstances = ["none", "refusal", "limit", "joined", "cancel", "timeout"];
    let cases = circumstances.into_iter().flat_map(|it| [(it, true), (it, false)]);
    assert_eq!(Vec::from_iter(cases.filter(is_reused)), [("none", true), ("none", false)]);
}

#[test]
fn a_parent_whose_child_a_client_cancelled_is_not_reused() {
    let cluster = traced("--nodes 3 --slots 2");
    for user in ["mallory", "alice"] {
        let job = cluster.submit(&format!("slow_test_passes --user {user}"));
        let child = || {
            let tasks = events(&cluster, "start", "unit_test").into_iter();
            tasks.map(|start| text(&start["task"])).find(|task| task.starts_with(&job))
        };
        let mut join = cluster.kiln(&["join", &job]);
        wait_until("its child starts, or it ends", || child().is_some() || join.has_ended());
        let child = child().unwrap_or_else(|| panic!("{user} was given {}", join.stdout()));
        cluster.kiln(&["cancel", &child]).ok();
        assert_eq!(join.ok()["result"], false);
    }
}
