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
    run(shapes.map(|(shape, size)| write_shape(folder.path(), shape, size)), flags)
}

fn write_shape(folder: &Path, shape: &str, size: usize) -> PathBuf {
    let path = folder.join(format!("{shape}.json"));
    let mut odd = script("odd.py");
    odd.args([shape, &size.to_string()]).stdout(File::create(&path).unwrap());
    assert!(odd.status().unwrap().success());
    path
}

fn run_script(workloads: &[PathBuf], flags: &[&str]) -> std::process::Output {
    script("run.py")
        .args(workloads)
        .args(["--kiln", env!("CARGO_BIN_EXE_kiln"), "--nodes=3", "--slots=2", "--timeout-s=300"])
        .args(flags)
        .output()
        .unwrap()
}

fn run<const N: usize>(workloads: [PathBuf; N], flags: &[&str]) -> [Run; N] {
    let output = run_script(&workloads, flags);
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
fn compiles_open_the_files_that_their_search_lists_lead_to() {
    replay([("includes", 0), ("sources", 100), ("sources-commit", 100)], &[]);
}

#[test]
fn guests_that_give_no_hints_give_the_same_answers() {
    replay([("edges", 0), ("scattered", 300)], &["--replay-flag=--no-hints"]);
}

#[test]
fn jobs_are_cancelled_at_their_time() {
    let [run] = replay([("endless", 0)], &["--compute=sleep"]);
    assert!(run.figure("cancel_ack_ms") > 0.0);
}

#[test]
fn jobs_together_compute_no_more_than_the_slots_allow() {
    replay([("crowd", 24)], &["--compute=sleep"]);
}

/// Six slots would need 40 s for these jobs, though each job alone is possible.
#[test]
fn the_check_catches_nodes_that_run_more_tasks_than_they_should_have_slots() {
    let folder = tempfile::tempdir().unwrap();
    let crowd = write_shape(folder.path(), "crowd", 120);
    let output = run_script(&[crowd], &["--compute=sleep", "--set=slots=40"]);
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && errors.contains("more than the slots allow"), "{errors}");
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

#[test]
fn after_a_restart_tasks_run_where_their_inputs_are_cached_whatever_their_order() {
    let folder = tempfile::tempdir().unwrap();
    // Half the reads are short enough to be range proofs. None is long enough to be located.
    let workload = |salt: u64, stride: u64| {
        let child = |at: u64| at * stride % 64;
        let children = Vec::from_iter((0..64).map(child).map(|number| {
            let read = json!(["blob", number * 300_000, 30_000 << (number % 2)]);
            json!({"reads": [read], "stages": [], "cpu_ms": 300, "out_bytes": 0, "salt": salt + number})
        }));
        let root =
            json!({"reads": [], "stages": [children], "cpu_ms": 0, "out_bytes": 0, "salt": salt});
        let objects = json!([{"id": "blob", "bytes": 20_000_000, "seed": 1}]);
        let jobs = json!([{"id": "build", "user": "ada", "at_ms": 0, "root": root}]);
        let path = folder.path().join(format!("{salt}.json"));
        let workload = json!({"name": "reads", "objects": objects, "jobs": jobs});
        std::fs::write(&path, workload.to_string()).unwrap();
        path
    };
    let flags = ["--nodes=8", "--slots=65", "--compute=sleep", "--restart"];
    let [cold, warm] =
        run([workload(0, 1), workload(100, 27)], &flags).map(|it| it.figure("moved_mb"));
    // One node may fetch the module again, which is about 0.4 MB.
    assert!(cold > 2.0 && warm < 1.0, "{cold} MB moved cold, and {warm} warm");
}
