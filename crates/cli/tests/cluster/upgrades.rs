//! Opens the clusters that each format's release really wrote. `make_cluster.py` says what is in them.

use std::{
    fs,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener},
    },
    process::Command,
};

use kiln_upgrade::{FORMAT_VERSION, OLDEST_FORMAT};
use serde::Deserialize;
use serde_json::Value;

use crate::harness::{Cluster, Running, text, wait_until};

const RECORDED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../upgrade/recorded");
const NODES: [&str; 3] = ["n0", "n1", "n2"];

/// What one user left in the cluster.
#[derive(Deserialize)]
struct Facts {
    user: String,
    tree: String,
    finished: String,
    failed: String,
    /// A live job's root, its two finished children, and the child that it waits for.
    live: [String; 4],
}

struct User<'a> {
    cluster: &'a Cluster,
    facts: Facts,
    format: u32,
}

#[test]
fn the_cluster_of_each_earlier_format_opens_whole_though_its_nodes_are_killed_midway() {
    (OLDEST_FORMAT..FORMAT_VERSION).for_each(check);
}

/// If this fails after a change to what is stored, see "Changing a format" in CONTRIBUTING.md.
#[test]
fn the_cluster_of_this_format_opens_whole() {
    check(FORMAT_VERSION);
}

/// `make_live_jobs.py` says what the jobs are. Their module was built with that format's SDK.
#[test]
fn the_live_jobs_of_format_12_end_rightly_and_their_module_still_runs() {
    let (_turn, cluster) = unpack("12-live-jobs");
    let facts: Value =
        serde_json::from_slice(&fs::read(cluster.path("facts.json")).unwrap()).unwrap();
    let join = |job: &str, task: usize| cluster.kiln(&["join", &text(&facts["jobs"][job][task])]);
    cluster.up();
    let failure = join("cancelled_step", 0).fails("error");
    assert!(text(&failure["error"]["message"]).contains("upgraded"), "{failure}");
    let cancelled = cluster.kiln(&["tasks", &text(&facts["jobs"]["cancelled_step"][0])]).ok();
    assert!(cancelled["tasks"].as_array().unwrap().len() <= 3, "a step ran again: {cancelled}");

    // The old module's parents are now replayed too, in the middle of their races.
    let task_count = |job: &str| {
        let listed = cluster.kiln(&["tasks", &text(&facts["jobs"][job][0])]).ok();
        listed["tasks"].as_array().unwrap().len()
    };
    wait_until("the race has begun again", || task_count("timer_wins") == 5);
    NODES.iter().for_each(|name| cluster.kill(name));
    cluster.up();
    let results = [("timer_wins", "timer"), ("nested", "timer"), ("retried", "at last")];
    for (job, result) in results {
        assert_eq!(join(job, 0).ok()["result"], result, "{job}");
    }
    // Its SDK could not have told whether that child was in time.
    let refusal = join("child_wins", 0).fails("bad_module");
    assert!(text(&refusal["error"]["message"]).contains("rebuild"), "{refusal}");
    join("leaf", 0).ok();
    assert_eq!(task_count("timer_wins"), 5);
    assert_eq!(join("timer_wins", 1).ok()["result"], facts["stamp"]);
    join("cancelled_step", 1).fails("cancelled");
}

/// `make_printed.py` says what the jobs are.
#[test]
fn the_jobs_of_format_13_keep_what_is_left_of_their_commands_output_and_can_be_backed_up() {
    let (_turn, cluster) = unpack("13-printed");
    let facts: Value =
        serde_json::from_slice(&fs::read(cluster.path("facts.json")).unwrap()).unwrap();
    for config in NODES.map(|name| cluster.dir.join(format!("config/{name}/node.toml"))) {
        let mut fields: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
        fields["history"]["inner_objects_ms"] = 1_000.into();
        fs::write(config, fields.to_string()).unwrap();
    }
    cluster.up();
    let check = || {
        let logs = || {
            let mut logs = cluster.kiln(&["logs", &text(&facts["gone"]["job"])]);
            logs.finish().1 + &logs.stderr()
        };
        wait_until("the job says what it has lost", || logs().contains("no longer stored"));
        crate::holds::await_epochs(&cluster, 4);
        let [stdout, job] = ["stdout", "job"].map(|it| text(&facts["kept"][it]));
        cluster.kiln(&["get", &stdout, "--in", &job, "-o", &cluster.path("log")]).ok();
        assert!(fs::read_to_string(cluster.path("log")).unwrap().ends_with("kept 9999\n"));
    };
    check();
    assert_eq!(cluster.kiln(&["cluster", "backup", "-o", &cluster.path("backup")]).ok()["jobs"], 2);
    cluster.kiln(&["cluster", "down"]).ok();
    fs::remove_dir_all(cluster.dir.join("nodes")).unwrap();
    cluster.kiln(&["cluster", "restore", &cluster.path("backup")]).ok();
    check();
}

/// Returns the right to a recorded cluster's addresses, and the cluster, which is not running.
fn unpack(recording: &str) -> (Option<UnixListener>, Cluster) {
    // A cluster keeps its addresses, so another run of this test must wait for them.
    let name = SocketAddr::from_abstract_name(format!("kiln-test-format-{recording}")).unwrap();
    let mut turn = None;
    wait_until("the addresses are free", || {
        turn = UnixListener::bind_addr(&name).ok();
        turn.is_some()
    });
    let mut cluster = Cluster::unmade();
    let archive = format!("{RECORDED}/{recording}.tar.xz");
    let unpack = ["-m", "tarfile", "-e", &archive, &cluster.path("")];
    assert!(Command::new("python3").args(unpack).output().unwrap().status.success(), "{archive}");
    cluster.dir = cluster.path("cluster").into();
    (turn, cluster)
}

fn check(format: u32) {
    let (_turn, cluster) = unpack(&format!("{format}-cluster"));
    let facts: Vec<Facts> =
        serde_json::from_slice(&fs::read(cluster.path("facts.json")).unwrap()).unwrap();
    let users =
        Vec::from_iter(facts.into_iter().map(|facts| User { cluster: &cluster, facts, format }));

    // The collector then makes its rounds, and counts what each user stores, while the test runs.
    for config in NODES.map(|name| cluster.dir.join(format!("config/{name}/node.toml"))) {
        let mut fields: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
        fields["store"]["hold_ms"] = 3_000.into();
        fs::write(config, fields.to_string()).unwrap();
    }

    // No snapshot is due, so the second start converts the state again, with new entries after it.
    cluster.up();
    users[0].finish_live_job();
    NODES.iter().for_each(|name| cluster.kill(name));
    cluster.up();
    users[1..].iter().for_each(User::finish_live_job);
    for user in &users {
        user.check_standing();
        user.check_finished_jobs();
        user.check_once_live_job();
        user.check_objects();
        user.check_reuse();
    }
    for name in NODES {
        let marks = fs::read_dir(cluster.dir.join("nodes").join(name)).unwrap();
        let marks = marks.map(|it| it.unwrap().file_name().into_string().unwrap());
        let marks = Vec::from_iter(marks.filter(|it| it.starts_with("format-")));
        assert_eq!(marks, [format!("format-v{FORMAT_VERSION}")]);
    }
}

impl User<'_> {
    fn kiln(&self, args: &[&str]) -> Running {
        let folder = self.cluster.path(&format!("users/{}", self.facts.user));
        self.cluster.kiln(&[args, &["--cluster", &folder]].concat())
    }

    fn file(&self, name: char) -> String {
        format!("{}'s file {name}\n", self.facts.user).repeat(500)
    }

    #[track_caller]
    fn check_report(&self, ended: &Value, files: [char; 2]) {
        assert_eq!(ended["result"], ended["published"]["report.txt"]);
        let expected = files.map(|it| self.file(it)).concat().to_uppercase();
        assert!(self.cluster.get(&ended["result"]) == expected.as_bytes(), "{ended}");
    }

    fn report(&self, flags: &[&str]) -> Value {
        let call = [
            "run",
            &self.cluster.path("tasks.wasm"),
            "report",
            &self.facts.tree,
            r#"["a","b"]"#,
            "false",
        ];
        self.kiln(&[&call, &["--no-fetch"][..], flags].concat()).ok()
    }

    fn check_finished_jobs(&self) {
        let Facts { finished, failed, .. } = &self.facts;
        self.check_report(&self.kiln(&["join", finished]).ok(), ['a', 'b']);
        let (_, logs) = self.kiln(&["logs", finished]).finish();
        assert!(
            ["shouting a", "shouting b", "really really"].iter().all(|it| logs.contains(it)),
            "{logs}"
        );
        let failure = self.kiln(&["join", failed]).fails("panic");
        assert!(text(&failure["error"]["message"]).contains("as it should"));
        assert!(self.kiln(&["jobs"]).ok().to_string().contains(finished));
        assert_eq!(self.report(&["--key", "nightly"])["job"], **finished);
    }

    fn once_live_tasks(&self) -> Vec<Value> {
        serde_json::from_value(self.kiln(&["tasks", &self.facts.live[0]]).ok()["tasks"].take())
            .unwrap()
    }

    /// Before format 13 the root kept no event history, so it has a new try, with three new children.
    fn task_count(&self) -> usize {
        if self.format < 13 { 7 } else { 4 }
    }

    fn finish_live_job(&self) {
        let last = self.task_count() - 1;
        wait_until("the root has all its children", || self.once_live_tasks().len() > last);
        self.kiln(&["cancel", &text(&self.once_live_tasks()[last]["task"])]).ok();
        self.kiln(&["join", &self.facts.live[0]]).ok();
    }

    /// The children that the root had are still there, and the finished ones have not run again.
    fn check_once_live_job(&self) {
        self.check_report(&self.kiln(&["join", &self.facts.live[0]]).ok(), ['c', 'd']);
        let tasks = self.once_live_tasks();
        assert_eq!(tasks.len(), self.task_count());
        assert_eq!(Vec::from_iter(tasks[..4].iter().map(|it| text(&it["task"]))), self.facts.live);
        assert!(tasks[1..3].iter().all(|it| it["attempts"].as_array().unwrap().len() == 1));
        self.facts.live[1..3].iter().for_each(|it| _ = self.kiln(&["join", it]).ok());
        self.kiln(&["join", &self.facts.live[3]]).fails("cancelled");
    }

    fn check_objects(&self) {
        let pins = self.kiln(&["pins"]).ok();
        let pin =
            pins["pins"].as_array().unwrap().iter().find(|it| it["handle"] == self.facts.tree);
        assert!(pin.is_some_and(|it| it["label"] == "kept" && it["left_ms"].is_null()), "{pins}");
        let folder = self.cluster.path(&format!("got-{}", self.facts.user));
        self.kiln(&["get", &self.facts.tree, "-o", &folder]).ok();
        for name in 'a'..='d' {
            assert!(fs::read_to_string(format!("{folder}/{name}")).unwrap() == self.file(name));
        }
    }

    /// Their quota, their revoked namesake, and the records of both.
    fn check_standing(&self) {
        let (user, revoked) = (&self.facts.user, format!("{}-revoked", self.facts.user));
        let usage = || self.kiln(&["usage"]).ok()["users"][0].take();
        assert_eq!(usage()["quota_bytes"], 123 << 20);
        wait_until("their pins are counted", || usage()["pinned_bytes"].as_u64() >= Some(26_000));
        let folder = self.cluster.path(&format!("users/{revoked}"));
        self.cluster.kiln(&["jobs", "--cluster", &folder]).fails("revoked");
        let audit = self.cluster.kiln(&["audit"]).ok();
        for (action, target) in
            [("add_credential", user), ("set_quota", user), ("revoke", &revoked)]
        {
            let mut records = audit["records"].as_array().unwrap().iter();
            assert!(
                records.any(|it| it["action"] == action && it["target"] == **target),
                "{action}"
            );
        }
    }

    /// A rebuild runs neither child, unless its module could draw random bytes when those were not secret.
    fn check_reuse(&self) {
        let format = self.format;
        for reused in [if (8..11).contains(&format) { 0 } else { 2 }, 2] {
            let ended = self.report(&[]);
            self.check_report(&ended, ['a', 'b']);
            assert_eq!(ended["tasks_reused"], reused, "format {format}: {ended}");
        }
    }
}
