//! Nodes come and go under load, and leaders spread out again afterwards.

use crate::harness::{Cluster, places, text, wait_until};

fn leaders(cluster: &Cluster) -> Option<Vec<String>> {
    cluster.status().shards.into_iter().map(|shard| shard.leader).collect()
}

#[test]
fn leaders_that_failures_have_put_on_one_node_spread_out_again() {
    let cluster = Cluster::start();
    let leaders_are = |apart: bool| leaders(&cluster).is_some_and(|it| (it[0] != it[1]) == apart);
    // The target is either of two nodes, of which one leads the other shard.
    wait_until("one node leads both shards", || {
        if let Some(leaders) = leaders(&cluster).filter(|it| it[0] != it[1]) {
            cluster.kill(&leaders[usize::from(rand::random::<bool>())]);
            cluster.result("add 1 2");
            cluster.up();
        }
        leaders_are(false)
    });
    let job = cluster.submit("tree 2 10 1000");
    wait_until("they are apart", || leaders_are(true));
    assert_eq!(cluster.kiln(&["join", &job]).ok()["result"], 100);
}

/// The initial members have no slots, so every task runs on a node that joined late and leaves early.
#[test]
fn jobs_end_rightly_while_every_worker_is_replaced_by_a_new_one() {
    let cluster = Cluster::start_with("--nodes 3 --slots 0");
    let (names, mut jobs, mut worker) = (["a", "b", "c", "d"], Vec::new(), None);
    for (name, place) in names.into_iter().zip(places(names)) {
        let added = cluster.kiln(&["cluster", "add-node", &place, "--set", "slots=8"]).ok();
        let newcomer = cluster.kiln(&["node", "--config", &text(&added["config"])]);
        let node = || cluster.status().nodes.into_iter().find(|node| node.name == name);
        wait_until("it has joined", || node().is_some_and(|node| node.ready));
        jobs.push(cluster.submit("tree 2 8 200"));
        // The last one is killed with tasks under way.
        worker.replace(newcomer);
        wait_until("it has work", || node().is_some_and(|node| node.running > 0));
    }
    for job in jobs {
        let report = cluster.kiln(&["join", &job]).ok();
        assert_eq!([&report["result"], &report["tasks"]], [64, 73]);
    }
}
