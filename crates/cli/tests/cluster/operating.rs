//! Starting and stopping clusters, and who may use them.

use std::fs;

use kiln_net::{Authority, Role};
use serde_json::Value;

use crate::harness::{Cluster, PROBES, Running, is_alive, places, text, wait_until, words};

const NAMES: [&str; 3] = ["n0", "n1", "n2"];

#[test]
fn up_restarts_only_the_nodes_that_are_down_and_down_stops_them_all() {
    let cluster = Cluster::start();
    let pids = || NAMES.map(|name| cluster.node(name).pid.unwrap());
    let (before, report) = (pids(), cluster.run("varying 1").ok());
    assert!(cluster.node("n0").dir.unwrap().join("store").is_dir());

    cluster.kill("n1");
    wait_until("n1 is seen to be down", || !cluster.status().nodes[1].up);
    cluster.kiln(&words("cluster up --nodes 3 --slots 2")).ok();
    let after = pids();
    assert!(after[0] == before[0] && after[1] != before[1] && after[2] == before[2]);
    let status = cluster.status();
    assert!(status.nodes.iter().all(|node| node.up) && status.nodes.iter().any(|node| node.leader));

    assert_eq!(cluster.kiln(&["cluster", "down"]).ok()["stopped"], 3);
    wait_until("the processes have gone", || !after.into_iter().any(is_alive));
    cluster.up();
    assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok(), report);
}

#[test]
fn an_emptied_initial_member_rejoins_and_bootstraps_nothing() {
    let cluster = Cluster::start();
    let reports: Vec<_> =
        (0..6).map(|i| cluster.run(&format!("varying 1 --key {i}")).ok()).collect();
    cluster.kill("n0");
    let dir = cluster.node("n0").dir.unwrap();
    fs::remove_dir_all(&dir).and_then(|()| fs::create_dir(&dir)).unwrap();
    cluster.up();
    for report in reports {
        assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok(), report);
    }
}

#[test]
fn up_waits_for_a_port_that_is_still_held() {
    let cluster = Cluster::start();
    cluster.kill("n0");
    let mut held = None;
    wait_until("its port is free", || {
        held = std::net::TcpListener::bind(cluster.node("n0").address).ok();
        held.is_some()
    });
    let mut up = cluster.kiln(&["cluster", "up"]);
    wait_until("three starts have failed", || {
        let log = fs::read_to_string(cluster.dir.join("logs/n0.log")).unwrap();
        log.matches("cannot listen").count() >= 3 || up.has_ended()
    });
    drop(held);
    up.ok();
}

#[test]
fn a_cluster_that_lost_every_disk_is_not_quietly_bootstrapped_again() {
    let cluster = Cluster::start();
    cluster.kiln(&["cluster", "down"]).ok();
    fs::remove_dir_all(cluster.dir.join("nodes")).unwrap();
    assert!(!cluster.kiln(&words("cluster up --timeout 5s")).finish().0);
}

#[test]
fn run_starts_a_local_cluster_if_none_is_configured() {
    let cluster = Cluster::unmade();
    let unconfigured = |args: &[&str]| {
        Running::start(cluster.command(args).arg("--json").env_remove("KILN_CLUSTER"))
    };
    unconfigured(&["status"]).fails("no_cluster");
    assert_eq!(unconfigured(&["run", &PROBES, "add", "1", "2"]).ok()["result"], 3);
    assert_eq!(unconfigured(&["status"]).ok()["nodes"][2]["up"], true);
}

#[test]
fn one_node_works_and_warns_that_it_keeps_one_copy() {
    let cluster = Cluster::unmade();
    // Reading the pipes to their end also shows that the node did not inherit them.
    let up = cluster.command(&words("cluster up --nodes 1 --slots 1")).output().unwrap();
    assert!(
        up.status.success() && String::from_utf8_lossy(&up.stderr).contains("ONE COPY"),
        "{up:?}"
    );
    assert_eq!(cluster.get(&cluster.result("write_pattern 100000")).len(), 100_000);
}

#[test]
fn a_planned_cluster_runs_from_copied_folders_and_can_grow() {
    let cluster = Cluster::unmade();
    let [a, b, c, d] = places(["a", "b", "c", "d"]);
    let start = |name: &str| {
        let copy = |file| fs::read(cluster.dir.join("config").join(name).join(file)).unwrap();
        cluster.write(&format!("{name}/credential.pem"), copy("credential.pem"));
        let config = cluster.write(&format!("{name}/node.toml"), copy("node.toml"));
        cluster.kiln(&["node", "--config", &config])
    };
    cluster.kiln(&["cluster", "plan", &a, &b, &c, "--slots", "1", "--disk", "1GiB"]).ok();
    let _nodes = ["a", "b", "c"].map(start);
    cluster.kiln(&["status"]).fails("no_cluster");
    cluster.kiln(&["cluster", "bootstrap"]).ok();

    cluster.kiln(&["cluster", "add-node", &d, "--set", r#"labels=["gpu"]"#]).ok();
    let _node = start("d");
    wait_until("d has joined", || cluster.status().nodes.get(3).is_some_and(|node| node.ready));
    assert_eq!(cluster.result("add_on gpu 1 2"), 3);
}

#[test]
fn a_farm_gets_the_shards_to_grow_unless_its_disks_are_too_small_for_them() {
    for (disk, count) in [("1GiB", 2), ("400GiB", 8)] {
        let cluster = Cluster::unmade();
        let plan = cluster.kiln(&["cluster", "plan", "a=localhost:1", "--slots=1", "--disk", disk]);
        assert_eq!(plan.ok()["shards"].as_array().unwrap().len(), count);
    }
}

#[test]
fn a_strangers_certificate_is_refused() {
    let cluster = Cluster::start();
    let stranger = Authority::generate().unwrap().issue("operator", Role::Operator).unwrap();
    // This stranger trusts the cluster, so it is the nodes that must say no.
    let own = fs::read_to_string(cluster.dir.join("operator.pem")).unwrap();
    let end = "-----END CERTIFICATE-----";
    let trusting =
        [own.split_once(end).unwrap().0, stranger.pem().split_once(end).unwrap().1].join(end);
    for pem in [stranger.pem(), &trusting] {
        cluster
            .kiln(&["status", "--credential", &cluster.write("stranger.pem", pem)])
            .fails("untrusted");
    }
}

#[test]
fn a_user_runs_their_own_jobs_and_cannot_touch_anothers() {
    let cluster = Cluster::start();
    let folder = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();
    assert_eq!(cluster.result(&format!("add 1 2 --cluster {folder}")), 3);
    cluster.run(&format!("nothing --user bob --cluster {folder}")).fails("forbidden");
    let [own, anothers] =
        ["ada", "bob"].map(|user| cluster.submit(&format!("timer 1000000 --user {user}")));
    cluster.kiln(&["cancel", &anothers, "--cluster", &folder]).fails("forbidden");
    cluster.kiln(&["cancel", &own, "--cluster", &folder]).ok();
}

#[test]
fn force_recover_does_not_wait_for_a_command_that_has_the_folder() {
    let cluster = Cluster::start();
    let folder = std::fs::File::open(&cluster.dir).unwrap();
    folder.lock().unwrap();
    let mut recover = Running::start(&mut cluster.command(&["cluster", "force-recover", "n0"]));
    recover.finish();
    assert!(!(recover.stdout() + &recover.stderr()).is_empty());
}

#[test]
fn status_tells_data_that_a_restarted_cluster_is_checking_from_data_that_is_lost() {
    let cluster = Cluster::start();
    cluster.put(&cluster.write("data", "kept"));
    let status = || cluster.kiln(&["status"]).ok();
    let says_no_copy = |status: &Value| status["problems"].to_string().contains("no checked copy");
    wait_until("it has all its copies", || status()["health"] == "healthy");
    cluster.kiln(&["cluster", "down"]).ok();
    cluster.up();
    wait_until("its copies count again", || {
        let status = status();
        assert!(!says_no_copy(&status), "{status}");
        status["health"] == "healthy"
    });

    cluster.kiln(&["cluster", "down"]).ok();
    for name in NAMES {
        fs::remove_dir_all(cluster.dir.join("nodes").join(name).join("store")).unwrap();
    }
    cluster.up();
    wait_until("it sees the loss", || {
        let status = status();
        says_no_copy(&status) && status["health"] == "unavailable"
    });
}
