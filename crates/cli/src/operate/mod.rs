//! Looking after a cluster that is running. `docs/operating.md` is the guide.

mod checkup;
pub mod drain;
pub mod metrics;
pub mod replicas;
pub mod status;
pub mod storage;
pub mod wait;

use anyhow::{Context as _, Result};
use kiln_client::{NodeStatus, Status};

const NAMES_SHOWN: usize = 8;

fn find<'a>(status: &'a Status, name: &str) -> Result<&'a NodeStatus> {
    let found = status.nodes.iter().find(|node| node.name == name);
    found.with_context(|| format!("the cluster has no node `{name}`; `kiln status` lists them"))
}

/// The first few of `names`, and how many more there are.
pub fn some_of(names: &[&str]) -> String {
    let (shown, rest) = names.split_at(names.len().min(NAMES_SHOWN));
    match rest.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
