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

mod cluster;
mod jobs;
mod leaders;
mod objects;
mod reuse;
pub mod session;
pub mod trust;
pub mod watch;

pub use cluster::{
    Drain, DrainStep, GetNodeStats, GetRoster, NodeStats, NodeStatus, RosterView, ShareNews, Tally,
};
pub use jobs::{
    Cancel, CancelReply, Ended, JOIN_POLL, Join, JoinReply, Overrides, Submit, SubmitError,
};
pub use kiln_ledger::{Counts, Health};
pub use leaders::{Announce, Leader, Leaders, NoLeader};
pub use objects::{CatalogRead, CatalogWrite, LiveObjects, LiveObjectsCursor, LiveObjectsPage};
pub use reuse::{Claim, ClaimKeys, GetProgress, Progress};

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
fn no_bytes_from_a_peer_upset_the_decoder() {
    use kiln_fuzz::{call, stream};

    stream::<session::Session>();
    call::<Submit>();
    call::<Join>();
    call::<Cancel>();
    call::<GetRoster>();
    call::<Drain>();
    call::<GetNodeStats>();
    call::<ShareNews>();
    call::<CatalogWrite>();
    call::<CatalogRead>();
    call::<LiveObjects>();
    call::<ClaimKeys>();
    call::<GetProgress>();
    call::<watch::GetTasks>();
    call::<watch::ListJobs>();
    call::<watch::WhyQueued>();
    call::<watch::PeekVia>();
    call::<watch::Peek>();
    call::<watch::Rerun>();
    call::<Announce>();
    call::<trust::Enrol>();
    call::<trust::Revoke>();
    call::<trust::Invite>();
    call::<trust::Redeem>();
    call::<trust::Renew>();
    call::<leaders::WhoLeads>();
}
