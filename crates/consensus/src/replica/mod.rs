//! One replica of one shard.
//!
//! - `lifecycle` loads it, recovers it and starts Raft. `handle` is how this crate reaches it, and `control` how others do.
//! - While it is `running`, `state_machine` delivers committed commands through `event_sender`,
//!   `watchdog` notices a dead leader, `compaction` keeps the log short, and `scrub` checks the files.
//! - While it leads, `proposer` passes the commands of its `leadership` to Raft, `membership`
//!   changes the voters as `placement` chooses, `room` watches the disks, and `transfer` can hand the shard to another voter.
//!   `fitness` does so if the leader only half works. `farm` keeps any one rack from committing alone.

mod compaction;
pub(crate) mod control;
mod event_sender;
mod farm;
pub(crate) mod fitness;
mod fork;
mod handle;
pub(crate) mod leadership;
mod lifecycle;
mod membership;
mod placement;
mod proposer;
mod room;
mod running;
mod scrub;
pub(crate) mod state_machine;
mod transfer;
mod watchdog;

pub(crate) use handle::ReplicaHandle;
pub(crate) use lifecycle::Lifecycle;
pub(crate) use running::RunningReplica;
