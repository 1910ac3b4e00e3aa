//! The commands that check and maintain a running cluster. `docs/operating.md` is the guide.

pub mod abandoned;
pub mod audit;
pub mod drain;
mod health;
pub mod metrics;
pub mod outage;
pub mod quorum;
pub mod replicas;
mod room;
mod safety;
pub mod settings;
pub mod status;
pub mod storage;
pub mod wait;

use anyhow::{Context as _, Result};
use kiln_client::{ClusterStatus, NodeStatus};

fn find<'a>(status: &'a ClusterStatus, name: &str) -> Result<&'a NodeStatus> {
    let found = status.nodes.iter().find(|node| node.name == name);
    found.with_context(|| format!("the cluster has no node `{name}`; `kiln status` lists them"))
}
