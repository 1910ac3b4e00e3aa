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

fn check(format: u32) {
    // A cluster keeps its addresses, so another run of this test must wait for them.
    let name = SocketAddr::from_abstract_name(format!("kiln-test-format-{format}")).unwrap();
    let mut turn = None;
    wait_until("the addresses are free", || {
        turn = UnixListener::bind_addr(&name).ok();
        turn.is_some()
    });
    let mut cluster = Cluster::unmade();
    let archive = format!("{RECORDED}/{format}-cluster.tar.xz");
    let unpack = ["-m", "tarfile", "-e", &archive, &cluster.path("")];
    assert!(Command::new("python3").args(unpack).output().unwrap().status.success(), "{archive}");
    cluster.dir = cluster.path("cluster").into();
    let facts: Vec<Facts> =
        serde_json::from_slice(&fs::read(cluster.path("facts.json")).unwrap()).unwrap();
    let users = Vec::from_iter(facts.into_iter().map(|facts| User { cluster: &cluster, facts }));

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
        user.check_reuse(format);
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

    fn finish_live_job(&self) {
        let [job, .., awaited] = &self.facts.live;
        self.kiln(&["cancel", awaited]).ok();
        self.kiln(&["join", job]).ok();
    }

    /// The restarted root must have found the children that it had, and not run the finished ones again.
    fn check_once_live_job(&self) {
        self.check_report(&self.kiln(&["join", &self.facts.live[0]]).ok(), ['c', 'd']);
        let tasks = self.kiln(&["tasks", &self.facts.live[0]]).ok()["tasks"].take();
        let tasks = tasks.as_array().unwrap();
        assert_eq!(Vec::from_iter(tasks.iter().map(|it| text(&it["task"]))), self.facts.live);
        assert!(tasks[1..3].iter().all(|it| it["attempts"].as_array().unwrap().len() == 1));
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
    fn check_reuse(&self, format: u32) {
        for reused in [if (8..11).contains(&format) { 0 } else { 2 }, 2] {
            let ended = self.report(&[]);
            self.check_report(&ended, ['a', 'b']);
            assert_eq!(ended["tasks_reused"], reused, "format {format}: {ended}");
        }
    }
}
