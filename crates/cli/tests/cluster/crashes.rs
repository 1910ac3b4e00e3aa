//! Killing nodes costs time, and never an answer.

use serde_json::json;

use crate::harness::{Cluster, text, wait_until};

fn running_on(cluster: &Cluster, names: &[&str]) -> Option<String> {
    let mut nodes = cluster.status().nodes.into_iter();
    nodes.find(|node| node.running > 0 && names.contains(&&*node.name)).map(|node| node.name)
}

#[test]
fn a_killed_parent_restarts_and_repeats_no_finished_child() {
    let cluster = Cluster::start_with(
        r#"--nodes 4 --slots 2 --set labels=["parent"] --set n2:labels=["first"] --set n3:labels=["last"]"#,
    );
    let job = cluster.submit("two_stages 20 first last 8000 --label parent");
    wait_until("the first stage has ended", || running_on(&cluster, &["n3"]).is_some());
    cluster.kill(&running_on(&cluster, &["n0", "n1"]).unwrap());
    let report = cluster.kiln(&["join", &job]).ok();
    assert_eq!([&report["result"], &report["tasks"], &report["attempts"]], [190, 22, 23]);
}

#[test]
fn a_waiting_client_gets_its_answer_when_a_busy_leader_is_killed() {
    let cluster = Cluster::start();
    // Several jobs, so that both shards have some.
    let runs: Vec<_> = (0..6).map(|i| cluster.run(&format!("tree 2 4 300 --key {i}"))).collect();
    let busy_leader =
        || cluster.status().nodes.into_iter().find(|node| node.leader && node.running > 0);
    let mut victim = None;
    wait_until("a leader is busy", || {
        victim = busy_leader();
        victim.is_some()
    });
    cluster.kill(&victim.unwrap().name);
    for run in runs {
        let report = run.ok();
        assert_eq!([&report["result"], &report["tasks"]], [16, 21]);
    }
}

#[test]
fn a_joined_result_survives_the_loss_of_any_node_and_its_disk() {
    let cluster = Cluster::start();
    for (len_bytes, name) in [(1_000_000, "n0"), (1_100_000, "n1"), (1_200_000, "n2")] {
        let report = cluster.run(&format!("write_pattern {len_bytes}")).ok();
        cluster.kill(name);
        std::fs::remove_dir_all(cluster.node(name).dir.unwrap()).unwrap();
        assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok(), report);
        assert!(
            cluster.get(&report["result"]).into_iter().eq((0..len_bytes).map(|i| (i % 251) as u8))
        );
        cluster.up();
    }
}

#[test]
fn jobs_and_results_survive_every_node_being_killed_at_once() {
    let cluster = Cluster::start();
    let finished = cluster.run("write_pattern 100000").ok();
    let unfinished = cluster.submit("tree 2 3 500");
    ["n0", "n1", "n2"].into_iter().for_each(|name| cluster.kill(name));
    let waiting = cluster.kiln(&["join", &unfinished]);
    cluster.up();
    assert_eq!(waiting.ok()["result"], json!(9));
    assert_eq!(cluster.kiln(&["join", &text(&finished["job"])]).ok(), finished);
    assert_eq!(cluster.get(&finished["result"]).len(), 100_000);
}

#[test]
fn without_a_quorum_the_client_says_so() {
    let cluster = Cluster::start();
    let job = cluster.submit("timer 1000000");
    ["n0", "n1"].into_iter().for_each(|name| cluster.kill(name));
    let report = cluster.kiln(&["cancel", &job, "--timeout", "2s"]).fails("no_quorum");
    assert!(text(&report["error"]["message"]).contains("quorum"));
}
