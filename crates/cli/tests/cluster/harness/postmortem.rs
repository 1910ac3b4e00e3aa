//! What a failing test prints about its cluster.

use std::{
    collections::BTreeMap,
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use serde_json::Value;

use super::Cluster;

const SHOWN_TASKS_PER_JOB: usize = 40;
const SHOWN_LOG_LINES: usize = 15;
/// The test may have broken its cluster, which must still be stopped before the test is killed.
const ASK_FOR: Duration = Duration::from_secs(10);

/// Prints the fate of each attempt of the latest jobs. The cluster must still be up.
pub fn print_attempts(cluster: &Cluster) {
    let deadline = Instant::now() + ASK_FOR;
    for job in items(&ask(cluster, &["jobs"], deadline)["jobs"]) {
        let id = plain(&job["job"]);
        let [user, label, state] = ["user", "label", "state"].map(|field| plain(&job[field]));
        let report = ask(cluster, &["tasks", &id], deadline);
        let mut tasks = Vec::from_iter(items(&report["tasks"]));
        let mut fates = BTreeMap::<_, usize>::new();
        for attempt in tasks.iter().flat_map(|task| items(&task["attempts"])) {
            *fates.entry(plain(&attempt["fate"])).or_default() += 1;
        }
        eprintln!("--- job {id} of {user}, {label}: {state}, with attempts {fates:?}");
        // If there are too many to show, those with an attempt that was not accepted matter most.
        tasks
            .sort_by_key(|task| items(&task["attempts"]).iter().all(|it| it["fate"] == "accepted"));
        tasks.iter().take(SHOWN_TASKS_PER_JOB).for_each(|task| eprintln!("{}", describe(task)));
        if tasks.len() > SHOWN_TASKS_PER_JOB {
            eprintln!("and {} more tasks", tasks.len() - SHOWN_TASKS_PER_JOB);
        }
    }
}

/// Prints the end of each node's log.
pub fn print_logs(cluster: &Cluster) {
    for log in fs::read_dir(cluster.dir.join("logs")).into_iter().flatten().flatten() {
        let text = fs::read_to_string(log.path()).unwrap_or_default();
        let lines = Vec::from_iter(text.lines());
        let last = &lines[lines.len().saturating_sub(SHOWN_LOG_LINES)..];
        eprintln!("--- {:?}\n{}", log.file_name(), last.join("\n"));
    }
}

fn describe(task: &Value) -> String {
    let attempts = items(&task["attempts"]).iter().map(|attempt| {
        let [number, node, fate, began, ended] =
            ["number", "node", "fate", "began_ms", "ended_ms"].map(|field| plain(&attempt[field]));
        format!("; #{number} on {node} {fate}, from {began} to {ended} ms")
    });
    let [index, label, state] = ["index", "label", "state"].map(|field| plain(&task[field]));
    format!("task {index}, {label}: {state}{}", String::from_iter(attempts))
}

/// The command's JSON, or null if it has given none by `deadline`.
fn ask(cluster: &Cluster, args: &[&str], deadline: Instant) -> Value {
    let mut command = cluster.kiln(args);
    while !command.has_ended() && Instant::now() < deadline {
        sleep(Duration::from_millis(10));
    }
    let report: Value = serde_json::from_str(&command.stdout()).unwrap_or_default();
    if report.is_null() || report.get("error").is_some() {
        eprintln!("--- `kiln {}` failed: {report}", args.join(" "));
    }
    report
}

fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn plain(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}
