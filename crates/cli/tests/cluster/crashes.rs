//! Killing nodes costs time, and never an answer.

use kiln_client::ClusterFile;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::json;

use crate::harness::{Cluster, text, wait_until, words};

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
fn a_node_that_cannot_compile_is_named_and_kept_from_work_until_it_is_mended() {
    let cluster = Cluster::unmade();
    let obstacle = cluster.write("cache", "a file, where a folder should be");
    let cache = format!("n2:module_cache={obstacle}");
    let size = ["--nodes", "3", "--slots", "2", "--disk-budget", "1GiB", "--memory", "1GiB"];
    let shared = format!("module_cache={}/modules", env!("CARGO_TARGET_TMPDIR"));
    let settings = ["--set", &shared, "--set", &cache, "--set", r#"n2:labels=["sick"]"#];
    cluster.kiln(&[&["cluster", "up"][..], &size, &settings].concat()).ok();
    let is_quarantined = || cluster.status().nodes[2].quarantined;

    let needs_it = cluster.submit("timer 1 --label sick");
    wait_until("the node is quarantined", is_quarantined);
    assert!(cluster.status().nodes[2].problems[0].contains("cannot compile"));
    assert_eq!(cluster.result("tree 1 12 100"), 12);

    std::fs::remove_file(obstacle).unwrap();
    cluster.kiln(&["join", &needs_it]).ok();
    wait_until("the node is back", || !is_quarantined());
}

#[test]
fn a_node_whose_machine_refuses_memory_fails_no_task_and_is_named_until_it_is_mended() {
    let cluster = Cluster::start_with(r#"--nodes 3 --slots 2 --set n2:labels=["sick"]"#);
    assert_eq!(cluster.result("idle_with 7 1 --label sick"), 7);
    let pid = cluster.node("n2").pid.unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let used_kib: u64 = words(status.split_once("VmData:").unwrap().1)[0].parse().unwrap();
    let limit_data = |current| {
        let limit = Rlimit { current, maximum: None };
        prlimit(Pid::from_raw(pid as i32), Resource::Data, limit).unwrap();
    };
    limit_data(Some((used_kib << 10) + (300 << 20)));
    let is_quarantined = || cluster.status().nodes[2].quarantined;

    let needs_it = cluster.submit("idle_with 7 500 --label sick --memory 600MiB");
    let mut join = cluster.kiln(&["join", &needs_it]);
    wait_until("the node is quarantined", || {
        assert_eq!(join.stdout(), "", "the task has ended");
        is_quarantined()
    });
    assert!(cluster.status().nodes[2].problems.iter().any(|it| it.contains("refuses it memory")));

    limit_data(None);
    assert!(join.finish().0);
    wait_until("the node is back", || !is_quarantined());
}

#[test]
fn without_a_quorum_the_client_says_so() {
    let cluster = Cluster::start();
    let job = cluster.submit("timer 1000000");
    ["n0", "n1"].into_iter().for_each(|name| cluster.kill(name));
    let report = cluster.kiln(&["cancel", &job, "--timeout", "2s"]).fails("no_quorum");
    assert!(text(&report["error"]["message"]).contains("quorum"));
}

#[test]
fn a_node_that_has_run_out_of_file_descriptors_is_quarantined_until_it_has_some() {
    let cluster = Cluster::start_with("--nodes 7 --slots 2 --replicas 3");
    let replicas = ClusterFile::read(&cluster.dir).unwrap().shards.concat();
    let sick = (0..7).map(|it| format!("n{it}")).find(|it| !replicas.contains(it)).unwrap();
    let is_quarantined =
        || cluster.status().nodes.iter().any(|it| it.name == sick && it.quarantined);
    cluster.result("write_pattern 100000");
    let pid = Pid::from_raw(cluster.node(&sick).pid.unwrap() as i32);
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(pid, Resource::Nofile, none).unwrap();
    wait_until("status says why", || {
        let nodes = cluster.status().nodes;
        nodes.iter().flat_map(|it| &it.problems).any(|it| it.contains("file descriptors"))
    });
    assert!(is_quarantined());
    assert_eq!(cluster.result("fan 5"), 10);
    prlimit(pid, Resource::Nofile, usual).unwrap();
    wait_until("it is back", || !is_quarantined());
}
