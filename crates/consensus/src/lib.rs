//! Replicates each shard's log of commands with Raft, and survives bad disks.
//!
//! A node opens its [`Replicas`] and reads each [`Replica`]'s [`ReplicaEvent`]s. The one that leads is
//! handed a [`Leadership`], through which it proposes commands. An operator makes a shard once, with
//! [`bootstrap`]; from then on its leader replaces the replicas that it loses.
//!
//! - `disk` abstracts the file system, and `storage` is the format of the log and the snapshot.
//! - `peers` has the messages between replicas, and both ends of their transport.
//! - `recovery` is the rule by which a restarted replica rejoins without trusting its disk.
//! - `forcing` restarts a shard that has lost its quorum, and `lineage` keeps what it left behind out.
//! - `replica` runs one replica, and `replicas` is the set of them on a node.

mod config;
mod disk;
mod event;
mod forcing;
mod lineage;
mod operator;
mod peers;
mod raft;
mod recovery;
mod replica;
mod replicas;
mod status;
mod storage;

pub use config::ConsensusConfig;
pub use disk::{
    DiskFile, DiskSpace, FolderDisk, LazyBytes, MemoryDisk, MemoryImage, NewFile, ReplicaDisk,
};
pub use event::{LogCommand, Replica, ReplicaEvent};
pub use forcing::{RecoveryPlan, ReplicaPlace, plan_recovery};
pub use operator::{
    FORCE_RECOVER_METHOD, HARMLESS_METHODS, OperatorError, bootstrap, has_had_leader,
    is_bootstrapped, status_at,
};
pub use replica::{
    control::ReplicaControl,
    leadership::{Leadership, LeadershipLost, MAX_COMMAND_BYTES},
};
pub use replicas::{Replicas, addresses_of_replicas};
pub use status::{MemberStatus, ReplicaRole, ReplicaStatus};
