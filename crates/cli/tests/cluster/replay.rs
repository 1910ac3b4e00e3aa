//! Replays workloads of odd shapes on real clusters through `bench/run.py`, which fails unless
//! `bench/check.py` finds every answer right.

use std::{
    collections::BTreeMap,
    fs::File,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::json;

use crate::harness::{Cluster, cores};

/// The fields of one RESULT line.
struct Run(BTreeMap<String, String>);

impl Run {
    fn figure(&self, name: &str) -> f64 {
        self.0[name].parse().unwrap()
    }
}

fn script(name: &str) -> Command {
    let mut command = Command::new("python3");
    command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench").join(name));
    command
}

/// Replays `bench/odd.py`'s shapes, in turn, on one cluster of three nodes.
fn replay<const N: usize>(shapes: [(&str, usize); N], flags: &[&str]) -> [Run; N] {
    let folder = tempfile::tempdir().unwrap();
    let write = |(shape, size): (&str, usize)| -> PathBuf {
        let path = folder.path().join(format!("{shape}.json"));
        let mut odd = script("odd.py");
        odd.args([shape, &size.to_string()]).stdout(File::create(&path).unwrap());
        assert!(odd.status().unwrap().success());
        path
    };
    let output = script("run.py")
        .args(shapes.map(write))
        .args(["--kiln", env!("CARGO_BIN_EXE_kiln"), "--nodes=3", "--slots=2", "--timeout-s=300"])
        .args(flags)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let parse = |line: &str| {
        let fields = line.split(' ').filter_map(|field| field.split_once('='));
        Run(fields.map(|(name, value)| (name.into(), value.into())).collect())
    };
    let runs: Vec<_> = String::from_utf8_lossy(&output.stdout).lines().map(parse).collect();
    runs.try_into().ok().expect("one line for each run")
}

fn per_core(count: usize) -> usize {
    count * cores().clamp(2, 8) as usize
}

#[test]
fn edge_cases_give_the_right_answers_when_tasks_burn() {
    replay([("edges", 0)], &["--compute=burn"]);
}

#[test]
fn edge_cases_give_the_right_answers_when_tasks_sleep() {
    replay([("edges", 0)], &["--compute=sleep"]);
}

#[test]
fn jobs_are_cancelled_at_their_time() {
    let [run] = replay([("endless", 0)], &["--compute=sleep"]);
    assert!(run.figure("cancel_ack_ms") > 0.0);
}

#[test]
fn a_parent_too_wide_for_arguments_runs_every_child() {
    let child_count = per_core(3_000);
    let [run] = replay([("wide", child_count)], &[]);
    assert_eq!(run.figure("tasks"), child_count as f64 + 1.0);
}

#[test]
fn a_thousand_stages_and_a_thousand_levels_finish() {
    replay([("staged", 1_000), ("deep", 1_100)], &[]);
}

#[test]
fn a_task_can_read_more_objects_than_fit_in_arguments() {
    replay([("scattered", 1_500)], &[]);
}

#[test]
fn a_rebuild_runs_only_what_changed() {
    let size = per_core(200);
    let [cold, again, rebuild] =
        replay([("release", size), ("release", size), ("rebuild", size)], &[]);
    assert_eq!(cold.figure("reused"), 0.0);
    assert_eq!(again.figure("attempts"), 0.0);
    assert!(rebuild.figure("attempts") > 0.0);
    assert!(rebuild.figure("attempts") < cold.figure("attempts") / 10.0);
}

#[test]
fn no_cache_runs_everything_again() {
    let [first, second] = replay([("wide", 50), ("wide", 50)], &["--replay-flag=--no-cache"]);
    assert_eq!((second.figure("reused"), second.figure("tasks")), (0.0, first.figure("tasks")));
}

#[test]
fn a_release_gives_the_right_answer_when_a_leader_is_killed() {
    // Everyday jobs arrive for two seconds, so the kill comes before the end on any machine.
    let [run] = replay([("release", per_core(300))], &["--kill=leader", "--after-s=0.3"]);
    assert!(run.0["fault"].starts_with("kill:leader"));
}

#[test]
fn ingest_sends_little_after_its_parts_and_warms_no_cache() {
    const LEN_BYTES: u64 = 90_000_000;
    let cluster = Cluster::start();
    let object = json!({"id": "a", "bytes": LEN_BYTES, "seed": 1});
    let file = cluster.write("data.json", json!({"objects": [object], "jobs": []}).to_string());
    let replay = |flags: &[&str]| cluster.kiln(&[&["bench", "replay", &file], flags].concat());

    let parts = ["0/2", "1/2"].map(|part| replay(&["--ingest-part", part]));
    let sent_bytes = parts.map(|part| part.ok()["ingest_sent_bytes"].as_u64().unwrap());
    assert!(sent_bytes.iter().all(|&sent| sent.abs_diff(LEN_BYTES / 2) < LEN_BYTES / 20));
    let report = replay(&[]).ok();
    assert!(report["ingest_sent_bytes"].as_u64().unwrap() < LEN_BYTES / 10, "{report}");
    assert!(report["stored_bytes_after_ingest"].as_u64().unwrap() >= 2 * LEN_BYTES, "{report}");
    assert_eq!(report["cached_bytes_after_ingest"], 0);
}

#[test]
fn a_job_that_fails_is_reported_and_fails_the_replay() {
    let cluster = Cluster::start();
    let root =
        json!({"reads": [["a", 5, 6]], "stages": [], "cpu_ms": 0, "out_bytes": 0, "salt": 1});
    let workload = json!({
        "objects": [{"id": "a", "bytes": 10, "seed": 1}],
        "jobs": [{"id": "past-the-end", "user": "u", "at_ms": 0, "root": root}],
    });
    let file = cluster.write("bad.json", workload.to_string());
    let (succeeded, stdout) = cluster.kiln(&["bench", "replay", &file]).finish();
    let report: serde_json::Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!((succeeded, &report["jobs"][0]["state"]), (false, &json!("failed")));
}
