//! What a cluster that has lost its quorum tells people.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    browser::Browser,
    harness::{Cluster, Running, text, wait_until, words},
};

const WAY_OUT: &str = "`kiln cluster force-recover n1`";

/// Kills `n2`, and restarts `n1`, which cannot vote until it has heard from `n2`.
fn lose_quorum(cluster: &Cluster) -> Running {
    ["n2", "n1"].into_iter().for_each(|name| cluster.kill(name));
    cluster.kiln(&["node", "--config", cluster.node("n1").config.to_str().unwrap()])
}

/// The role of each replica of shard 0.
fn roles(status: &Value) -> Value {
    let replicas = status["shards"][0]["replicas"].as_array().into_iter().flatten();
    replicas.map(|replica| (text(&replica["node"]), replica["role"].clone())).collect()
}

/// Waits until `kiln status` fails with a message that has `advice`, and gives its JSON.
fn await_advice(cluster: &Cluster, advice: &str) -> Value {
    let mut status = Value::Null;
    wait_until(&format!("status says {advice}"), || {
        let (_, json) = cluster.kiln(&words("status --timeout 1s")).finish();
        status = serde_json::from_str(&json).unwrap();
        status["error"]["message"].as_str().is_some_and(|message| message.contains(advice))
    });
    status
}

#[test]
fn errors_name_the_way_out_of_a_lost_quorum_and_it_works() {
    let cluster = Cluster::start();
    let (report, file) = (cluster.run("add 1 2").ok(), cluster.write("file", "bytes"));
    let _restarted = lose_quorum(&cluster);

    let status = await_advice(&cluster, WAY_OUT);
    assert_eq!(status["health"], "unavailable");
    assert_eq!(roles(&status)["n1"], "recovering", "{status}");
    assert_eq!(roles(&status)["n2"], "silent", "{status}");
    for (command, code) in [("jobs", "no_quorum"), (&format!("put {file}"), "store_unavailable")] {
        let failed = cluster.kiln(&words(&format!("{command} --timeout 1s"))).fails(code);
        let message = text(&failed["error"]["message"]);
        assert!(message.contains("reconnect n2") && message.contains(WAY_OUT), "{message}");
    }

    let recovered = cluster.kiln(&words(WAY_OUT.trim_matches('`'))[1..]).ok();
    assert_eq!(recovered["recovered"][1], json!({ "node": "n1", "shard": 1 }));
    assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok(), report);
    assert_eq!(cluster.result("add 2 3"), 5);
}

#[test]
fn forcing_recovery_is_not_offered_when_it_could_not_help() {
    let cluster = Cluster::start();
    ["n1", "n2"].into_iter().for_each(|name| cluster.kill(name));
    let status = await_advice(&cluster, "Start or reconnect n1, n2. At least 1 must return");
    assert!(!status.to_string().contains("force-recover"), "{status}");
    cluster.kiln(&words("cluster force-recover n0 --shard 0")).fails("other");
}

#[test]
fn forcing_recovery_is_not_offered_while_a_replica_is_only_slow() {
    let cluster = Cluster::start_with("--nodes 4 --replicas 4");
    let slow = Pid::from_raw(cluster.node("n2").pid.unwrap() as i32).unwrap();
    kill_process(slow, Signal::STOP).unwrap();
    cluster.kill("n3");
    let status = await_advice(&cluster, "NO QUORUM");
    kill_process(slow, Signal::CONT).unwrap();
    assert!(!status.to_string().contains("force-recover"), "{status}");
    assert_eq!([&roles(&status)["n2"], &roles(&status)["n3"]], ["slow", "silent"], "{status}");
    assert_eq!(cluster.result("add 2 3"), 5);
}

#[test]
fn the_page_shows_a_lost_quorum_and_its_end() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let server = cluster.kiln(&["web"]);
    wait_until("the page is served", || server.stdout().ends_with('\n'));
    let link = text(&serde_json::from_str::<Value>(&server.stdout()).unwrap()["link"]);
    browser.open(&format!("{link}#/nodes"));
    browser.wait_for(".health .pill", "healthy");

    let _restarted = lose_quorum(&cluster);
    browser.wait_for("#outage", WAY_OUT);
    browser.wait_for(".health .pill", "unavailable");
    browser.wait_for(".replicas", "n1 recovering");
    browser.wait_for(".replicas", "n2 silent");

    cluster.up();
    browser.wait_for(".tiles", "3 of 3");
    wait_until("the warning goes", || browser.text("#outage").is_empty());
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_shard_that_loses_two_of_its_four_replicas_for_good_can_be_forced_to_recover() {
    let cluster = Cluster::start_with("--nodes 4 --replicas 4");
    let report = cluster.run("add 1 2").ok();
    ["n2", "n3"].into_iter().for_each(|name| cluster.kill(name));
    await_advice(&cluster, "If n");
    let recovered = cluster.kiln(&words("cluster force-recover n0 n1")).ok();
    assert_eq!(recovered["fence"], json!(["n2", "n3"]));
    assert_eq!(cluster.kiln(&["join", &text(&report["job"])]).ok()["result"], 3);
}

#[test]
fn shards_that_share_a_survivor_can_be_forced_one_by_one() {
    let cluster = Cluster::start_with("--nodes 5 --replicas 4");
    let report = cluster.run("add 1 2").ok();
    ["n2", "n3"].into_iter().for_each(|name| cluster.kill(name));
    await_advice(&cluster, "If n");
    for nodes in ["n0 n1 --shard 0", "n1 n4"] {
        let mut forcing = cluster.kiln(&words(&format!("cluster force-recover {nodes}")));
        assert!(forcing.finish().0, "{}", forcing.stdout());
        assert!(
            forcing.stderr().contains("leaves n2, n3 behind. Stop those"),
            "{}",
            forcing.stderr()
        );
    }
    assert!(cluster.kiln(&["jobs"]).ok().to_string().contains(&text(&report["job"])));
}

#[test]
fn a_recovery_that_may_lose_a_commit_is_refused_until_that_is_accepted_by_name() {
    let cluster = Cluster::start();
    ["n1", "n2"].into_iter().for_each(|name| cluster.kill(name));
    for flags in ["", " --accept-loss n1"] {
        let refused =
            cluster.kiln(&words(&format!("cluster force-recover n0{flags}"))).fails("other");
        assert!(text(&refused["error"]["message"]).contains("`--accept-loss n1,n2`"), "{refused}");
    }
    cluster.kiln(&words("cluster force-recover n0 --accept-loss n1,n2")).ok();
    cluster.kiln(&["jobs"]).ok();

    // The nodes that were left behind get new replicas.
    cluster.up();
    wait_until("the shard has three replicas again", || {
        roles(&cluster.kiln(&["status"]).ok()).as_object().is_some_and(|it| it.len() == 3)
    });
    assert_eq!(cluster.result("add 2 3"), 5);
}
