//! `drain`, `remove` and `wait` call a step safe only on fresh evidence, and `status` agrees.

use std::{fs, path::Path};

use kiln_client::{ClusterFile, DrainStep};
use kiln_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{Cluster, PROBES, Running, noise, text, wait_until, words},
    local_disk::library,
};

/// `n6` and `n7` have no replicas.
const EIGHT: &str = "--nodes 8 --slots 1";
/// Its chunks are stored as they are, so that [`holders`] can find text in them.
const GATED: &str = r#"--nodes 8 --slots 0 --set n6:slots=1 --set n7:slots=1 --set n7:labels=["gate"] --set store.compress=false"#;
const NO_REPAIR: &str = "--set store.repair_delay_ms=3600000 --set store.hold_ms=20000";

fn run(cluster: &Cluster, line: &str) -> Running {
    cluster.kiln(&words(line))
}

#[track_caller]
fn refusal(cluster: &Cluster, line: &str) -> String {
    text(&run(cluster, line).fails("other")["error"]["message"])
}

fn start(cluster: &Cluster, name: &str) -> Running {
    let node = cluster.kiln(&["node", "--config", cluster.node(name).config.to_str().unwrap()]);
    await_state(cluster, name, true);
    node
}

fn await_state(cluster: &Cluster, name: &str, is_up: bool) {
    wait_until("the node's state is seen", || {
        cluster.status().nodes.iter().any(|node| node.name == name && node.up == is_up)
    });
}

fn kill(cluster: &Cluster, name: &str) {
    cluster.kill(name);
    await_state(cluster, name, false);
}

/// The nodes whose packs have these bytes.
fn holders(cluster: &Cluster, mark: &[u8]) -> Vec<String> {
    let entries =
        |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let has_mark = |dir: &Path| {
        let packs =
            entries(&dir.join("store")).filter(|it| it.to_string_lossy().contains("packs-v"));
        let mut files = packs.flat_map(|it| entries(&it)).flat_map(fs::read);
        files.any(|bytes| bytes.windows(mark.len()).any(|it| it == mark))
    };
    let nodes = ClusterFile::read(&cluster.dir).unwrap().nodes.into_iter();
    nodes.filter(|node| has_mark(node.dir.as_ref().unwrap())).map(|node| node.name).collect()
}

fn put_a_pack_on(cluster: &Cluster, name: &str) {
    wait_until("an upload has reached the node", || {
        let bytes = noise(rand::random_range(20_000..60_000));
        cluster.put(&cluster.write("file", &bytes));
        holders(cluster, &bytes[..32]).iter().any(|it| it == name)
    });
}

/// Has `n6` store an inner result for a job that then waits, and gives that result's two holders.
/// The cluster must have been started with [`GATED`], and `n7` must be down.
fn store_an_inner_result(cluster: &Cluster) -> Vec<String> {
    cluster.submit("order 1 50000 true");
    wait_until("it is made", || cluster.status().demand.iter().any(|it| it.slots == 0));
    let names = holders(cluster, b" \xe8\x03\x00\x000 ");
    assert!(!names.is_empty(), "no node has the result");
    names
}

#[test]
fn a_drain_is_not_safe_once_another_has_taken_every_other_node_out_of_service() {
    let cluster = Cluster::start_with(&format!("{EIGHT} {NO_REPAIR}"));
    put_a_pack_on(&cluster, "n7");
    let mut drain = run(&cluster, "cluster drain n6 n7");
    wait_until("it has begun", || drain.stderr().contains("packs to be copied"));

    // This is what a second drain does, if it counted the nodes before the first began.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    for index in 0..6 {
        runtime.block_on(client.drain(&format!("n{index}"), DrainStep::Begin)).unwrap();
    }
    wait_until("it knows", || drain.has_ended() || drain.stderr().contains("nodes in service"));
    assert!(!drain.has_ended(), "{}", drain.stdout());
    assert_eq!(run(&cluster, "status").ok()["health"], "degraded");
    run(&cluster, "cluster wait --timeout 2s").fails("other");
}

#[test]
fn a_drain_waits_for_a_pack_whose_holders_died_before_they_reported_it() {
    // A node's first partner is the next in order of id. These two gather reports for 30 s.
    let mut ring = Vec::from_iter((0..7).map(|index| format!("n{index}")));
    ring.sort_by_key(|name| NodeId::from_name(name));
    let pair =
        Vec::from_iter(ring.iter().cycle().skip_while(|name| *name != "n6").take(2).cloned());
    let slow = pair.iter().map(|name| {
        format!(" --set {name}:store.repair_delay_ms=120000 --set {name}:store.hold_ms=300000")
    });
    let flags = format!("{GATED} --set store.repair_delay_ms=1000{}", String::from_iter(slow));
    let cluster = Cluster::start_with(&flags);
    kill(&cluster, "n7");
    // They would be slow to repair as leaders, so their replicas are moved away.
    for verb in ["drain", "undrain"] {
        run(&cluster, &format!("cluster {verb} {}", pair.join(" "))).ok();
    }
    // A user's first write on a node is reported at once.
    cluster.result("write_pattern 20000");
    wait_until("that has all its copies", || {
        run(&cluster, "cluster wait n6").ok();
        run(&cluster, "status").ok()["packs"]["short"] == 0
    });
    let names = store_an_inner_result(&cluster);
    names.iter().for_each(|name| cluster.kill(name));
    names.iter().for_each(|name| await_state(&cluster, name, false));
    let mut drain = run(&cluster, &format!("cluster drain --grace 1s {}", names.join(" ")));
    wait_until("it knows", || drain.has_ended() || drain.stderr().contains("--abandon-data"));
    assert!(!drain.has_ended(), "{}", drain.stdout());
    cluster.up();
    drain.ok();
}

/// A cluster whose only job has an inner result that was abandoned, once `status` says so.
fn with_abandoned_data() -> Cluster {
    let cluster = Cluster::start_with(&format!("{GATED} --set store.repair_delay_ms=1000"));
    kill(&cluster, "n7");
    let names = store_an_inner_result(&cluster);
    run(&cluster, "cluster wait n0").ok();
    // Both go before repair can make another copy.
    let pids = names.iter().map(|name| cluster.node(name).pid.unwrap());
    for pid in Vec::from_iter(pids) {
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap();
    }
    names.iter().for_each(|name| cluster.kill(name));
    names.iter().for_each(|name| await_state(&cluster, name, false));
    run(&cluster, &format!("cluster remove --abandon-data {}", names.join(" "))).ok();
    run(&cluster, "cluster wait n0").ok();
    wait_until("status says so", || {
        run(&cluster, "status").ok()["problems"].to_string().contains("were abandoned")
    });
    cluster
}

#[test]
fn wait_returns_after_data_is_abandoned() {
    with_abandoned_data();
}

#[test]
fn the_job_whose_data_was_abandoned_is_named_and_no_sound_pin_is() {
    let cluster = with_abandoned_data();
    let job = text(&run(&cluster, "jobs").ok()["jobs"][0]["job"]);
    let sound = cluster.put(&cluster.write("sound", "stored since"));
    let harmed = run(&cluster, "storage --abandoned").ok();
    assert_eq!(harmed["jobs"][0]["job"], job, "{harmed}");
    assert!(!harmed.to_string().contains(&sound), "{harmed}");
}

#[test]
fn a_node_that_cannot_be_dialled_does_not_pass_and_its_packs_are_copied() {
    let cluster = Cluster::start_with(&format!("{EIGHT} --set store.repair_delay_ms=1000"));
    put_a_pack_on(&cluster, "n7");
    kill(&cluster, "n7");
    let config = cluster.node("n7").config;
    let stale = format!("advertise = \"127.0.0.1:1\"\n{}", fs::read_to_string(&config).unwrap());
    fs::write(&config, stale).unwrap();
    cluster.kiln(&["node", "--moved", "--config", config.to_str().unwrap()]).finish();
    let _node = start(&cluster, "n7");
    assert!(refusal(&cluster, "cluster wait n7 --timeout 10s").contains("n7 must"));
    assert_eq!(run(&cluster, "status").ok()["health"], "degraded");

    wait_until("the cluster has noticed", || {
        cluster.status().nodes[7].problems.iter().any(|it| it.contains("cannot be dialled"))
    });
    run(&cluster, "cluster wait n0").ok();
}

#[test]
fn wait_counts_packs_that_lose_a_copy_while_it_waits() {
    let cluster = Cluster::start_with(&format!("{EIGHT} {NO_REPAIR}"));
    kill(&cluster, "n7");
    put_a_pack_on(&cluster, "n6");
    let seventh = start(&cluster, "n7");
    kill(&cluster, "n6");
    wait_until("n6's pack is short", || {
        run(&cluster, "status").ok()["packs"]["in_repair"].as_u64() > Some(0)
    });

    let wait = run(&cluster, "cluster wait n0 --timeout 20s");
    put_a_pack_on(&cluster, "n7");
    drop(seventh);
    await_state(&cluster, "n7", false);
    let _sixth = start(&cluster, "n6");
    wait.fails("other");
}

#[test]
fn a_machine_with_half_of_a_shards_replicas_may_not_go() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set n0:machine=other");
    let said = refusal(&cluster, "cluster wait --timeout 10s");
    assert!(said.contains("would stop without other, which has 1 of its 2 replicas"), "{said}");
    assert_eq!(run(&cluster, "status").ok()["health"], "degraded");
}

/// While the file that `STALL` names exists, a node reads nothing from a socket on which much waits.
const DEAF_TO_LARGE_MESSAGES: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t recv(int fd, void *buffer, size_t len, int flags) {
    int waiting = 0;
    ioctl(fd, FIONREAD, &waiting);
    if (waiting > 8192 && access(getenv("STALL"), F_OK) == 0) { errno = EAGAIN; return -1; }
    return syscall(SYS_recvfrom, fd, buffer, len, flags, 0, 0);
}"#;

#[test]
fn wait_does_not_pass_beside_a_replica_that_answers_heartbeats_but_is_behind() {
    let cluster = Cluster::start_with("--nodes 3 --slots 1 --set n2:slots=0");
    let (module, shim) = (cluster.put(&PROBES), library(&cluster, DEAF_TO_LARGE_MESSAGES));
    let stall = cluster.path("stall");
    kill(&cluster, "n2");
    let mut command = cluster.command(&["node", "--config"]);
    command.arg(cluster.node("n2").config).env("STALL", &stall).env("LD_PRELOAD", shim);
    let mut node = None;
    // It cannot take the job if it happens to lead, and is then started again.
    wait_until("the other two have committed a large job", || {
        node = None;
        _ = fs::remove_file(&stall);
        node = Some(Running::start(&mut command));
        run(&cluster, "cluster wait n2").ok();
        fs::write(&stall, "").unwrap();
        let large = hex::encode(noise(25_000));
        run(&cluster, &format!("submit --timeout 5s {module} echo {large}")).finish().0
    });
    assert!(!run(&cluster, "cluster wait --timeout 2s").finish().0, "it said that it was ready");
}
