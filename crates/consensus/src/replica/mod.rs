//! One replica of one shard.
//!
//! - `lifecycle` loads it, recovers it and starts Raft. `handle` is how other code reaches it.
//! - While it is `running`, `state_machine` delivers committed commands through `event_sender`,
//!   `watchdog` notices a dead leader, and `compaction` keeps the log short.
//! - While it leads, `proposer` passes the commands of its `leadership` to Raft, `membership`
//!   replaces lost replicas, `room` watches the disks, and `transfer` can hand the shard to another voter.

pub(crate) mod claims;
mod compaction;
mod event_sender;
mod handle;
pub(crate) mod leadership;
mod lifecycle;
mod membership;
mod proposer;
mod room;
mod running;
pub(crate) mod state_machine;
mod transfer;
mod watchdog;

pub(crate) use handle::ReplicaHandle;
pub(crate) use lifecycle::Lifecycle;
pub(crate) use running::RunningReplica;
