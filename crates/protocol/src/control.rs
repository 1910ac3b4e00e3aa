//! A session's second connection, which carries only what has a deadline: leases and stops.
//!
//! Specs and results can take megabytes, and whatever shares their connection waits behind them, in
//! the kernel's buffers if not in ours. Nothing here is larger than a few dozen bytes, but for a relay's list of
//! its nodes.
//!
//! It is ordered in both directions, and promise 4 relies on that. A [`ControlOrder::Grant`] always
//! follows the [`ControlOrder::Stop`]s that were issued before it, so a node has seen its stops
//! before its permit is renewed. It has no order with respect to the
//! [`SessionStream`](crate::session::SessionStream).

use std::{collections::BTreeSet, time::Duration};

use kiln_net::{Access, Call, Lane, Stream};
use kiln_types::{AttemptId, JobId, NodeId, ShardId, TaskId};
use serde::{Deserialize, Serialize};

use crate::{
    LeaderRef,
    session::{Ask, FairShareRank, HealthCheck, LoadReport, SessionId},
};

/// The stream. Each frame carries a batch.
pub struct ControlStream;

impl Stream for ControlStream {
    const METHOD: &'static str = "shard.control";
    const ACCESS: Access = Access::Node;
    const IS_URGENT: bool = true;
    type Up = Vec<ControlRequest>;
    type Down = Vec<ControlOrder>;
}

/// From a node to a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ControlRequest {
    /// Comes first in each session, and says which one this connection now belongs to.
    Attach { shard: ShardId, session: SessionId },
    /// Asks for a grant. `sent` is the node's own clock, which the leader only echoes.
    /// `received_bytes` have come on the data connection. A node of wire version 9 leaves that zero.
    Renew { sent: Duration, frames: Frames, received_bytes: u64 },
    /// Answers [`ControlOrder::Confirm`]: no attempt that was stopped before it will start.
    Confirmed(u64),
    /// A load report that is not urgent. It shares a frame with a renewal.
    Load(LoadReport),
    /// Says for each [`ControlOrder::Ask`] whether the node now keeps a place for the task. It follows a load
    /// report, which shows why not.
    Answers(Vec<(TaskId, bool)>),
    /// All the checks of its own health that the node now fails. They are sent here because the data
    /// connection may be stuck for the same reason.
    FailedChecks(Vec<HealthCheck>),
    /// Follows a renewal. The node has nothing of this shard, and may not renew again for
    /// [`LONGEST_REST`](crate::session::LONGEST_REST). It means nothing if a start is on its way. A node that has
    /// yet to move to a relay has nobody to vouch for it meanwhile.
    Rest { starts_seen: u64, is_vouched_for: bool },
    /// Goes with a renewal, if nothing has come since the last. The node may be unable to hear, so this frame
    /// does not put its suspicion off.
    Unanswered,
    /// From a relay, in a frame of its own: these nodes have just shown that they are alive. That is enough only
    /// for those that rest, and it renews nothing.
    Pulses(Vec<NodeId>),
    /// The node has no session with shard 0, and so may lack the list of relays. This is the
    /// [age](crate::Bulletin::age) of the one that it has.
    AskForRelays(Option<(u64, u64)>),
}

/// How many frames one end has sent and received on the session's data connection. By comparing
/// both ends' counts, a leader can tell that the data connection is stuck while the control
/// connection works.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frames {
    /// Queued for the other end.
    pub sent: u64,
    /// Arrived from the other end, or the greatest number if this end takes no more for now.
    pub received: u64,
}

/// From a leader to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ControlOrder {
    /// Renews the permit and the lease, counting from `sent`. The larger the roster, the more slowly
    /// the node must search for the next leader. It halves each user's window of events
    /// `window_halvings` times. The shard's clock said `clock` as this left the leader, which had had the
    /// request for `held`.
    Grant { sent: Duration, clock: Duration, held: Duration, roster_size: u32, window_halvings: u8 },
    /// The attempt is fenced, so it must stop or never start. This may arrive before the attempt's
    /// start does. `starts_sent` counts the starts sent so far in this session, so the node knows
    /// how long to remember the stop.
    Stop { attempt: AttemptId, starts_sent: u64 },
    /// Asks the node to echo this number, once it has taken in all the stops before.
    Confirm(u64),
    /// Updates a job's fair-share rank.
    ShareRank(JobId, FairShareRank),
    /// The rank that the shard's next task would have, or `None` if it has no backlog any more. While it
    /// has one, it must hear of room at once. It comes to `Places::set_bid` in `worker/state/places.rs`.
    Bid(Option<FairShareRank>),
    /// Asks the node to keep a place for a task. It comes to `Places::answer` in `worker/state/places.rs`.
    Ask(Ask),
    /// The shard has no use for the rest of the places that are kept for it, nor for more until it bids
    /// again. `starts_promised` counts this session's starts, with those that have yet to commit.
    Decline { starts_promised: u64 },
    /// The data connection has had something to move since the last renewal, and has not. If it goes through a
    /// relay, the node should find out whether another does better.
    CheckWay,
    /// The session's last order here. See [`Order::Lapsed`](crate::session::Order::Lapsed).
    Lapsed,
    /// The session must stop resting and renew at once, since it is about to need a permit.
    Wake,
}

/// Repeats the stops that a node is late to confirm, outside any session. Its answer confirms nothing,
/// since a start may still be on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopFenced {
    /// The shard.
    pub shard: ShardId,
    /// The caller.
    pub leader: LeaderRef,
    /// The ledger has fenced these for good.
    pub attempts: Vec<AttemptId>,
    /// The node and its live attempts, if the leader does not know what its predecessors fenced there.
    /// Any other attempt that they sent is fenced too.
    pub live: Option<(NodeId, BTreeSet<AttemptId>)>,
}

impl Call for StopFenced {
    const METHOD: &'static str = "worker.stop";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = ();
}
