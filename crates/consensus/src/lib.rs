//! Replicates each shard's log of commands with Raft, and survives bad disks.
//!
//! A node opens its [`Replicas`] and reads each [`Replica`]'s [`Event`]s. The one that leads is
//! handed a [`Reign`], through which it proposes commands. An operator makes a shard once, with
//! [`found`]; from then on its leader replaces the replicas that it loses.
//!
//! - `disk` is the seam to the file system, and `storage` the format of what is kept there.
//! - `peers` is what replicas say to each other.
//! - `recovery` is the rule by which a restarted replica rejoins without trusting its disk.
//! - `replica` is one replica's life, and `replicas` the node's set of them.

mod config;
mod disk;
mod event;
mod operator;
mod peers;
mod raft;
mod recovery;
mod replica;
mod replicas;
mod status;
mod storage;

pub use config::Config;
pub use disk::{Disk, DiskFile, Folder, MemoryDisk, MemoryImage, NewFile, Source};
pub use event::{Command, Event, Replica};
pub use operator::{OperatorError, found, status_at, vouch};
pub use replica::reign::{Deposed, MAX_COMMAND_BYTES, Reign};
pub use replicas::Replicas;
pub use status::{MemberStatus, ReplicaRole, ReplicaStatus};
