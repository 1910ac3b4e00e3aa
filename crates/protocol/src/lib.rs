//! What clients, shards and workers say to each other, and how they find a shard's leader.
//!
//! Every call here is safe to repeat, because [`Leaders::call`] does repeat them.

use kiln_net::Call;
use kiln_types::ShardId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Declares a call that only a shard's leader answers: its method, who may make it, its answer,
/// and how its shard follows from the request and the number of shards.
macro_rules! shard_call {
    ($name:ty, $method:literal, $access:ident, $answer:ty, |$this:pat_param, $count:pat_param| $shard:expr) => {
        impl kiln_net::Call for $name {
            const METHOD: &'static str = $method;
            const LANE: kiln_net::Lane = kiln_net::Lane::Control;
            const ACCESS: kiln_net::Access = kiln_net::Access::$access;
            type Reply = Result<$answer, crate::NotLeader>;
        }

        impl crate::ShardCall for $name {
            type Answer = $answer;

            fn shard(&self, $count: u16) -> kiln_types::ShardId {
                let $this = self;
                $shard
            }
        }
    };
}

mod arrival;
pub mod audit;
pub mod backup;
mod bulletin;
mod cluster;
pub mod control;
mod detour;
pub mod events;
mod history;
pub mod job_pins;
mod jobs;
mod leaders;
mod load;
mod members;
pub mod meters;
mod misses;
mod objects;
pub mod open_jobs;
pub mod outcomes;
pub mod pools;
mod reuse;
pub mod search;
pub mod session;
pub mod settings;
pub mod trust;
pub mod watch;

pub use bulletin::{Bulletin, NODES_PER_RELAY, RELAY_ABOVE_NODES, Relay};
pub use cluster::{
    DrainNode, DrainStep, GetConfig, GetNodeInfo, GetNodeStats, GetRoster, Gossip, Identify,
    Liveness, NodeProcess, NodeStats, PingPeers, RosterEntry, RosterView, ShardCounters, Trial,
    TryReplica, UserDemand,
};
pub use jobs::{
    Cancel, CancelReply, Counts, Delete, DeleteReply, Ended, JOIN_POLL, JobGone, Join, JoinReply,
    Overrides, Submit, SubmitError,
};
pub use leaders::{Announce, LeaderRef, Leaders, NoLeader, WhoLeads};
pub use members::{GetMembers, MemberPage};
pub use misses::{CauseTotal, ExplainMisses, MissCause, Misses, PathChange};
pub use objects::{
    CatalogRead, CatalogWrite, LiveObjects, LiveObjectsCursor, LiveObjectsPage, LostJobs,
    MAX_MISSING, MissingPacks, ObjectOwner, Recompute, Recovery,
};
pub use reuse::{ClaimKeys, GetProgress, KeyClaim, TaskProgress};

/// The node asked does not lead the shard, or stopped leading before it could answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotLeader;

/// A call that only a shard's leader answers.
pub trait ShardCall: Call<Reply = Result<Self::Answer, NotLeader>> {
    /// What the leader answers.
    type Answer: Serialize + DeserializeOwned + Send + 'static;

    /// Which shard to ask.
    fn shard(&self, shard_count: u16) -> ShardId;
}

#[test]
fn fuzz_protocol_wire() {
    use kiln_fuzz::{call, stream};

    let methods = [
        stream::<session::SessionStream>(),
        stream::<control::ControlStream>(),
        call::<Submit>(),
        call::<Join>(),
        call::<Cancel>(),
        call::<Delete>(),
        call::<open_jobs::AddTask>(),
        call::<open_jobs::Report>(),
        call::<open_jobs::AwaitEnds>(),
        call::<GetRoster>(),
        call::<GetMembers>(),
        call::<DrainNode>(),
        call::<GetNodeStats>(),
        call::<TryReplica>(),
        call::<Gossip>(),
        call::<CatalogWrite>(),
        call::<CatalogRead>(),
        call::<LiveObjects>(),
        call::<Recompute>(),
        call::<ClaimKeys>(),
        call::<GetProgress>(),
        call::<ExplainMisses>(),
        call::<watch::GetTasks>(),
        call::<watch::ListJobs>(),
        call::<search::SearchJobs>(),
        call::<job_pins::PinJob>(),
        call::<settings::ChangeSetting>(),
        call::<settings::GetSettings>(),
        call::<settings::TradeSeats>(),
        call::<settings::SetPriority>(),
        call::<watch::FindJobs>(),
        call::<watch::WhyQueued>(),
        call::<watch::PeekVia>(),
        call::<watch::Peek>(),
        call::<watch::Rerun>(),
        call::<Announce>(),
        call::<trust::Enrol>(),
        call::<trust::Revoke>(),
        call::<trust::Invite>(),
        call::<trust::Redeem>(),
        call::<trust::Renew>(),
        call::<leaders::WhoLeads>(),
        call::<outcomes::GetOutcomes>(),
        call::<audit::ReadAudit>(),
        call::<audit::ReportAction>(),
        call::<outcomes::GetStagedNames>(),
        call::<outcomes::GetArgumentPacks>(),
        call::<outcomes::GetMarkers>(),
        call::<outcomes::IsLive>(),
        call::<outcomes::JobObjects>(),
        call::<watch::NameInJob>(),
        call::<watch::NameObject>(),
        call::<Identify>(),
        call::<GetNodeInfo>(),
        call::<kiln_net::Forward>(),
        call::<GetConfig>(),
        call::<PingPeers>(),
        call::<trust::CopyRevocation>(),
        call::<control::StopFenced>(),
        call::<trust::KeepsRevocation>(),
        call::<trust::CompareRevoked>(),
        call::<pools::SetPool>(),
        call::<pools::InvitePool>(),
        call::<pools::JoinPool>(),
        call::<meters::GetMeters>(),
        call::<kiln_net::ForwardBulk>(),
    ];
    kiln_fuzz::wire("protocol_wire", &methods);
}
