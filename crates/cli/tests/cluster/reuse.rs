//! A task marked `cache` runs once, and a hit keeps every promise.

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, wait_until},
    trace::{events, owned, starts, traced},
};

const NODES: &str = "--nodes 3 --slots 2";

fn counts(report: &Value) -> Value {
    json!([report["tasks"], report["tasks_reused"]])
}

#[test]
fn a_hit_skips_its_subtree_across_jobs_users_shards_and_a_restart() {
    let cluster = traced(NODES);
    let order = |user, shard| cluster.run(&format!("order 4 50000 false {}", owned(user, shard)));
    let first = order("ada", 0).ok();
    assert_eq!((counts(&first), &first["result"][1]), (json!([6, 0]), &json!(200_000)));
    let check_hit = |report: Value| {
        assert_eq!((counts(&report), &report["result"]), (json!([2, 1]), &first["result"]));
    };
    check_hit(order("ada", 0).ok());
    check_hit(order("bob", 1).ok());

    cluster.kiln(&["cluster", "down"]).ok();
    cluster.up();
    let is_checked = || cluster.kiln(&["storage"]).ok()["short_packs"] == 0;
    wait_until("the nodes have vouched for their copies", is_checked);
    check_hit(order("eve", 0).ok());
    assert_eq!([starts(&cluster, "assemble"), starts(&cluster, "part")], [1, 4]);
}

#[test]
fn a_job_whose_whole_result_is_a_childs_can_be_fetched_by_handle() {
    let cluster = Cluster::start();
    for len_bytes in [100, 50_000] {
        let part = cluster.result(&format!("order 1 {len_bytes} false"))[0][0].take();
        let report = cluster.run(&format!("part 0 {len_bytes}")).ok();
        assert_eq!((counts(&report), &report["result"]), (json!([1, 1]), &part));
        assert_eq!(cluster.get(&part).len(), len_bytes);
    }
}

#[test]
fn a_result_whose_bytes_are_lost_is_a_miss() {
    let cluster = Cluster::start();
    cluster.run("order 2 50000 false").ok();
    cluster.kiln(&["cluster", "down"]).ok();
    for name in ["n0", "n1", "n2"] {
        std::fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store")).unwrap();
    }
    cluster.up();
    let report = cluster.run("order 2 50000 false").ok();
    assert_eq!((counts(&report), &report["result"][1]), (json!([4, 0]), &json!(100_000)));
}

#[test]
fn failures_are_not_cached() {
    let cluster = traced(NODES);
    for runs in 1..=2 {
        cluster.run("cached_failure").fails("error");
        assert_eq!(starts(&cluster, "cached_failure"), runs);
    }
}

#[test]
fn no_cache_neither_takes_a_result_nor_replaces_one() {
    let cluster = Cluster::start();
    let first = cluster.result("order 2 100 false");
    assert_eq!(counts(&cluster.run("order 2 100 false --no-cache").ok()), json!([4, 0]));
    assert_eq!(cluster.result("order 2 100 false"), first);
}

#[test]
fn neither_a_cached_task_nor_its_descendants_can_publish() {
    let codes = Cluster::start().result("cache_publishers");
    assert_eq!(codes, json!(["cached_publisher", "missing_capability"]));
}

/// A job whose `assemble` has joined its four parts, and cannot end until the cluster is brought up.
fn held_at_the_gate() -> (Cluster, String) {
    let cluster = traced(r#"--nodes 4 --slots 2 --set n3:labels=["gate"]"#);
    cluster.kill("n3");
    let owner = cluster.submit(&format!("order 4 100 true {}", owned("ada", 0)));
    wait_until("the parts are joined", || events(&cluster, "spawn", "assemble").len() >= 5);
    (cluster, owner)
}

/// Gives the job once it wants the same `assemble`.
fn want_the_same(cluster: &Cluster, user: &str, shard: u16) -> String {
    let spawns = || events(cluster, "spawn", "order").len();
    let before = spawns();
    let job = cluster.submit(&format!("order 4 100 true {}", owned(user, shard)));
    wait_until("it has spawned", || spawns() > before);
    job
}

#[test]
fn equal_tasks_that_are_wanted_at_once_run_once() {
    let (cluster, owner) = held_at_the_gate();
    let waiters = [want_the_same(&cluster, "bob", 0), want_the_same(&cluster, "eve", 1)];
    cluster.up();
    let result = cluster.kiln(&["join", &owner]).ok()["result"].take();
    for waiter in waiters {
        assert_eq!(cluster.kiln(&["join", &waiter]).ok()["result"], result);
    }
    assert_eq!([starts(&cluster, "assemble"), starts(&cluster, "part")], [1, 4]);
}

#[test]
fn a_shared_task_stops_with_its_job_and_a_waiter_runs_it_with_its_finished_children() {
    let (cluster, owner) = held_at_the_gate();
    let waiter = want_the_same(&cluster, "bob", 1);
    cluster.kiln(&["cancel", &owner]).ok();
    wait_until("the owner's has stopped", || !events(&cluster, "stop", "assemble").is_empty());
    cluster.up();
    assert_eq!(counts(&cluster.kiln(&["join", &waiter]).ok()), json!([7, 4]));
    assert_eq!([starts(&cluster, "assemble"), starts(&cluster, "part")], [2, 4]);
}

#[test]
fn the_finished_work_of_a_cancelled_job_is_reused() {
    let (cluster, owner) = held_at_the_gate();
    cluster.kiln(&["cancel", &owner]).ok();
    cluster.up();
    assert_eq!(counts(&cluster.run("order 4 100 true").ok()), json!([7, 4]));
    assert_eq!(starts(&cluster, "part"), 4);
}
