//! A task marked `cache` runs once, and a hit keeps every promise.

use kiln_catalog::{Answer, Query};
use kiln_protocol::CatalogRead;
use kiln_types::Home;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, text, wait_until},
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
    wait_until("the nodes have reported their copies", is_checked);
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
fn deleting_reuse_on_every_stopped_node_forgets_even_the_latest_results() {
    let cluster = Cluster::start();
    cluster.run("part 0 100").ok();
    cluster.kiln(&["cluster", "down"]).ok();
    for name in ["n0", "n1", "n2"] {
        std::fs::remove_dir_all(cluster.node(name).dir.unwrap().join("reuse")).unwrap();
    }
    cluster.up();
    cluster.kiln(&["cluster", "wait"]).ok();
    assert_eq!(counts(&cluster.run("part 0 100").ok()), json!([1, 0]));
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
    // It may have led a shard, and a claim that is made during an election is not recorded.
    wait_until("the others have sessions with both leaders", || {
        cluster.status().nodes.iter().map(|node| node.ready).eq([true, true, true, false])
    });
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

#[test]
fn the_results_of_a_joined_job_outlive_killing_every_node_at_once() {
    let cluster = Cluster::start();
    let first = cluster.result("order 4 50000 false");
    ["n0", "n1", "n2"].into_iter().for_each(|name| cluster.kill(name));
    cluster.up();
    wait_until("every node has rejoined", || cluster.status().nodes.iter().all(|node| node.up));
    let report = cluster.run("order 4 50000 false").ok();
    assert_eq!((counts(&report), &report["result"]), (json!([2, 1]), &first));
}

#[test]
fn a_results_objects_outlive_its_job_the_catalog_a_restart_and_one_of_their_holders() {
    // The large blob has several packs, of which the result's hints name only the first.
    const LARGE: &str = "order 1 12000000 false";
    // An archived job's record is stored too, and would keep the total above the idle figure.
    let cluster = Cluster::start_with(
        "--nodes 4 --slots 2 --set store.hold_ms=1500 --set history.archive_every_ms=3600000",
    );
    let total = |figure: &str| -> u64 {
        let nodes = cluster.kiln(&["storage"]).ok()["nodes"].take();
        nodes.as_array().unwrap().iter().map(|node| node[figure].as_u64().unwrap()).sum()
    };
    cluster.run("nothing").ok();
    let idle_bytes = total("durable_bytes");
    let jobs = [LARGE, "order 200 5000 false"].map(|call| cluster.submit(call));
    let results = jobs.each_ref().map(|job| cluster.kiln(&["join", job]).ok()["result"].take());
    std::thread::sleep(std::time::Duration::from_secs(4));
    jobs.iter().for_each(|job| _ = cluster.kiln(&["delete", job]).ok());
    wait_until("the jobs' packs are collected", || total("durable_bytes") <= idle_bytes);

    // A pack may still be on its way to the archive. A miss uses up one small part.
    let mut parts = 0..200;
    wait_until("a small part is found", || {
        let report = cluster.run(&format!("part {} 5000", parts.next().unwrap())).ok();
        report["tasks_reused"] == 1
    });
    cluster.kiln(&["cluster", "down"]).ok();
    let archive = |name| cluster.node(name).dir.unwrap().join("store/archive");
    let fullest = ["n0", "n1", "n2", "n3"].into_iter().map(archive).max_by_key(|dir| {
        let users = std::fs::read_dir(dir).into_iter().flatten().flatten();
        let files = users.flat_map(|user| std::fs::read_dir(user.path()).unwrap().flatten());
        files.map(|file| file.metadata().unwrap().len()).sum::<u64>()
    });
    std::fs::remove_dir_all(fullest.unwrap()).unwrap();
    cluster.up();
    wait_until("every node has rejoined", || cluster.status().nodes.iter().all(|node| node.up));
    let report = cluster.run(LARGE).ok();
    assert_eq!((counts(&report), &report["result"]), (json!([2, 1]), &results[0]));
    assert!(total("durable_bytes") > idle_bytes + 2 * 12_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_is_marked_for_the_archive_though_its_job_is_deleted_before_any_collection() {
    // The mark follows after a quarter of a hold, and the collector's first round after a whole one.
    let cluster = Cluster::start_with(&format!("{NODES} --set store.hold_ms=60000"));
    let report = cluster.run("part 0 50000").ok();
    let (client, handle) = (cluster.client().await, text(&report["result"]).parse().unwrap());
    let found = client.store().resolve(handle).await.unwrap().unwrap();
    let Home::Pack { pack, .. } = found.home else { panic!("it is in no pack") };
    cluster.kiln(&["delete", &text(&report["job"])]).ok();
    let read = CatalogRead { shard: pack.shard(2), query: Query::Inspect(vec![pack]) };
    loop {
        let answer = client.leaders().call(&read).await.unwrap();
        let Answer::Scanned { packs, .. } = answer else { panic!("another answer") };
        if packs.first().expect("it was collected with no mark").reused_by.is_some() {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}
