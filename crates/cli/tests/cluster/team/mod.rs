//! What a team does with its builds: names, finds, shares, fetches and keeps them, and drives them from CI.

pub mod backup;
mod ci;
mod names;
mod outputs;
mod restores;
mod revoked;
mod sharing;
mod urgency;
mod watching;

use serde_json::Value;

use crate::{
    harness::{Cluster, PROBES, Running, text, words},
    quotas::add_user,
};

const QUICK: &str = "--nodes 1 --slots 2 --set history.archive_every_ms=600";

struct User<'a> {
    cluster: &'a Cluster,
    dir: String,
}

impl<'a> User<'a> {
    fn add(cluster: &'a Cluster, name: &str) -> Self {
        Self { cluster, dir: add_user(cluster, name) }
    }

    fn operator(cluster: &'a Cluster) -> Self {
        Self { cluster, dir: cluster.dir.to_str().unwrap().into() }
    }

    fn kiln(&self, line: &str) -> Running {
        let mut command = self.cluster.command(&[&["--json"], &words(line)[..]].concat());
        Running::start(command.env("KILN_CLUSTER", &self.dir).current_dir(self.cluster.path("")))
    }

    /// Runs a probe to its end, whichever that is, and gives the job's id.
    fn run(&self, call: &str) -> String {
        let report = self.kiln(&format!("run --no-fetch {} {call}", *PROBES)).finish().1;
        text(&serde_json::from_str::<Value>(&report).unwrap()["job"])
    }

    fn submit(&self, call: &str) -> String {
        text(&self.kiln(&format!("submit {} {call}", *PROBES)).ok()["job"])
    }

    /// The ids that `kiln jobs` lists.
    #[track_caller]
    fn jobs(&self, flags: &str) -> Vec<String> {
        let jobs = self.kiln(&format!("jobs {flags}")).ok()["jobs"].take();
        jobs.as_array().unwrap().iter().map(|job| text(&job["job"])).collect()
    }

    #[track_caller]
    fn exit_code(&self, line: &str) -> i32 {
        let mut command = self.cluster.command(&words(line));
        command.env("KILN_CLUSTER", &self.dir).env("KILN_WEB", "off");
        command.output().unwrap().status.code().unwrap()
    }
}
