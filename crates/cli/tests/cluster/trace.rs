//! What the nodes themselves say of their guests.

use std::fs;

use kiln_types::{JobKey, ShardId};
use serde_json::Value;

use crate::harness::{Cluster, text};

/// A cluster whose nodes all append to one trace.
pub fn traced(flags: &str) -> Cluster {
    Cluster::start_with(&format!("{flags} --set attempt_trace=../../trace"))
}

/// The lines of one kind, in order.
pub fn events(cluster: &Cluster, event: &str, entrypoint: &str) -> Vec<Value> {
    let trace = fs::read_to_string(cluster.dir.join("trace")).unwrap();
    // The last line may be half written.
    let lines = trace.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.filter(|line| line["event"] == event && line["entrypoint"] == entrypoint).collect()
}

pub fn starts(cluster: &Cluster, entrypoint: &str) -> usize {
    events(cluster, "start", entrypoint).len()
}

pub fn is_of(line: &Value, jobs: &[String]) -> bool {
    jobs.iter().any(|job| text(&line["task"]).starts_with(job))
}

/// The flags that make a new job `user`'s, and put it in one of the two shards.
pub fn owned(user: &str, shard: u16) -> String {
    let mut keys = std::iter::repeat_with(|| rand::random::<u64>().to_string());
    let key = keys.find(|key| JobKey::new(user, key).shard(2) == ShardId(shard)).unwrap();
    format!("--user {user} --key {key}")
}
