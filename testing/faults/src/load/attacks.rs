//! What greedy and hostile users do. Their guests are in `testing/guests/audit/src/attacks.rs`.

use std::time::Duration;

use futures::future::join_all;
use kiln_client::{JobRequest, NodeStatus};
use kiln_types::TaskId;
use tokio::time::{sleep, timeout};

use super::Caller;
use crate::record::{Event, now_s};

/// Longer than a small job may take, so that one which must wait an attack out is caught.
const LASTS: Duration = Duration::from_secs(7);
const PAUSE: Duration = Duration::from_millis(500);
/// A user's share is the same however many jobs it is split into.
const GREEDY_JOBS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    TakeSlots,
    SpawnWithoutEnd,
    FrameNode,
    NestTypes,
    ReuseLargeResult,
    HoardResults,
    FloodLog,
    TakeMemory,
    LinkManyPacks,
    /// Only for a cluster with small disks.
    FillDisks,
}

/// These ask for far more than their share, and break no rule.
pub const GREEDY: [Attack; 2] = [Attack::TakeSlots, Attack::SpawnWithoutEnd];
/// Each of these aims at some part of a node.
pub const HOSTILE: [Attack; 8] = [
    Attack::FrameNode,
    Attack::NestTypes,
    Attack::ReuseLargeResult,
    Attack::HoardResults,
    Attack::FloodLog,
    Attack::LinkManyPacks,
    Attack::TakeMemory,
    Attack::FillDisks,
];

impl Attack {
    /// Submits its jobs as `user`, and cancels those that have not ended after a while.
    pub async fn make(self, caller: &Caller, user: &str, nodes: &[NodeStatus]) {
        let from_s = now_s();
        let as_user = |job| JobRequest { user: Some(user.into()), ..job };
        let jobs = Vec::from_iter(self.jobs(caller, nodes).into_iter().map(as_user));
        let tops = join_all(jobs.iter().map(|job| run_for_a_while(caller, job))).await;
        let jobs = tops.iter().flatten().map(ToString::to_string).collect();
        let (name, floods) = (format!("{self:?}"), self.floods());
        caller.recorder.note(from_s, Event::Attack { name, jobs, floods });
        sleep(PAUSE).await;
    }

    fn floods(self) -> bool {
        use Attack::*;
        matches!(self, TakeSlots | SpawnWithoutEnd | LinkManyPacks)
    }

    fn jobs(self, caller: &Caller, nodes: &[NodeStatus]) -> Vec<JobRequest> {
        let salt: u64 = rand::random();
        let salted = |entrypoint| caller.job(entrypoint, &(salt,));
        // Each node has its name as a label.
        let victim = &nodes[salt as usize % nodes.len()].name;
        let aimed = |entrypoint| caller.job(entrypoint, &(salt, victim));
        let job = match self {
            Self::TakeSlots => {
                let slots: u64 = nodes.iter().map(|node| u64::from(node.slots)).sum();
                let job =
                    |index| caller.job("take_slots", &(salt ^ index, 2 * slots / GREEDY_JOBS));
                return (0..GREEDY_JOBS).map(job).collect();
            }
            Self::SpawnWithoutEnd => salted("spawn_without_end"),
            Self::FrameNode => aimed("frame_node"),
            Self::NestTypes => salted("nest_types"),
            Self::ReuseLargeResult => salted("reuse_large_result"),
            Self::HoardResults => aimed("hoard_results"),
            Self::FloodLog => {
                let job = |index| caller.job("flood_log", &(salt ^ index,));
                return (0..2 * GREEDY_JOBS).map(job).collect();
            }
            Self::TakeMemory => aimed("take_memory"),
            Self::LinkManyPacks => salted("link_many_packs"),
            Self::FillDisks => salted("fill_disks"),
        };
        vec![job]
    }
}

/// Gives the job's top task, unless it was refused.
async fn run_for_a_while(caller: &Caller, job: &JobRequest) -> Option<TaskId> {
    let top = caller.client.submit(job).await.ok()?.root();
    if !matches!(timeout(LASTS, caller.client.join(top)).await, Ok(Ok(_))) {
        while caller.client.cancel(top).await.is_err() {
            sleep(PAUSE).await;
        }
    }
    Some(top)
}
