//! The ids of jobs, tasks, attempts, nodes and shards.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// The user who makes a cluster. What any operator uploads or pins is charged to this name.
pub const FIRST_OPERATOR: &str = "operator";

/// Text that does not name what it was meant to.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("`{text}` is not {expected}")]
pub struct ParseError {
    pub(crate) text: String,
    pub(crate) expected: &'static str,
}

/// Hashes `parts` under `context`, and keeps the first `N` bytes.
fn derive<const N: usize>(context: &str, parts: &[&[u8]]) -> [u8; N] {
    let mut hasher = blake3::Hasher::new();
    for part in [context.as_bytes()].iter().chain(parts) {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    let mut id = [0; N];
    hasher.finalize_xof().fill(&mut id);
    id
}

/// A job. The client chooses it, so that a submit that is retried makes one job.
/// No two jobs have the same, even if they were submitted under the same [`JobKey`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub [u8; 16]);

impl JobId {
    /// An id that follows from any text, and that `user` may submit under.
    pub fn from_key(user: &str, key: &str) -> Self {
        Self(derive("kiln job", &[user.as_bytes(), key.as_bytes()])).marked_for(user)
    }

    /// Replaces the last four bytes of this id with a hash of the rest and of `user`. A user may
    /// submit only under ids that are marked for them in this way, so they cannot take an id that
    /// another user will need.
    pub fn marked_for(mut self, user: &str) -> Self {
        let (chosen, mark) = self.0.split_at_mut(12);
        mark.copy_from_slice(&derive::<4>("kiln job owner", &[user.as_bytes(), chosen]));
        self
    }

    /// The task at the top of the job's tree.
    pub fn root(self) -> TaskId {
        TaskId { job: self, key: [0; 16] }
    }

    /// The shard that the whole job lives in.
    pub fn shard(self, shard_count: u16) -> ShardId {
        ShardId::of(&self.0, shard_count)
    }
}

/// Random bytes that only a job's nodes know, so that nobody can predict what its tasks draw.
/// They are zero for a job that was submitted before format 11.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSecret(pub [u8; 32]);

impl fmt::Debug for JobSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JobSecret")
    }
}

/// What a user calls a job, so as to find it again from another process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobKey([u8; 16]);

impl JobKey {
    /// Hashes a key together with its user's name, so that different users' keys never collide.
    pub fn new(user: &str, key: &str) -> Self {
        Self(derive("kiln job", &[user.as_bytes(), key.as_bytes()]))
    }

    /// The shard of every job that is submitted under this key.
    pub fn shard(self, shard_count: u16) -> ShardId {
        ShardId::of(&self.0, shard_count)
    }
}

/// A task. A child's id follows from its parent's, so a restarted parent finds it again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// The job that it belongs to.
    pub job: JobId,
    key: [u8; 16],
}

impl TaskId {
    /// The child that this task gets when it spawns `spec` for the `occurrence`th time.
    pub fn child(self, spec: SpecHash, occurrence: u32) -> Self {
        let key = derive("kiln task", &[&self.key, &spec.0, &occurrence.to_le_bytes()]);
        Self { job: self.job, key }
    }

    /// What tells it from the other tasks of its job.
    pub fn key(self) -> [u8; 16] {
        self.key
    }

    /// The task of the same job that has this key.
    pub fn with_key(self, key: [u8; 16]) -> Self {
        Self { key, ..self }
    }

    /// Whether this is the top of its job's tree.
    pub fn is_root(self) -> bool {
        self == self.job.root()
    }
}

/// One run of a task's logic, which has its own children and timers. A restart replays the try that it
/// is in, so a try may take many attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TryId {
    /// The task.
    pub task: TaskId,
    /// How many tries came before it.
    pub number: u32,
}

impl TryId {
    /// The ids of a try's timers end with their number, in this many bytes.
    const TIMER_NUMBER_BYTES: usize = 5;

    /// The id from which its children's ids derive.
    pub(crate) fn namesake(self) -> TaskId {
        match self.number {
            0 => self.task,
            _ => self
                .task
                .with_key(derive("kiln try", &[&self.task.key, &self.number.to_le_bytes()])),
        }
    }

    /// The id of its `number`th timer. A timer is awaited as a child is, so the two have one kind of id.
    pub fn timer(self, number: u64) -> TaskId {
        let mut key: [u8; 16] = derive("kiln timer", &[&self.namesake().key]);
        key[16 - Self::TIMER_NUMBER_BYTES..]
            .copy_from_slice(&number.to_be_bytes()[8 - Self::TIMER_NUMBER_BYTES..]);
        self.task.with_key(key)
    }
}

/// One run of a task's guest, on one node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// The task being tried.
    pub task: TaskId,
    /// Counts from 1. The ledger never issues a number twice.
    pub number: u32,
}

/// What makes two specs the same computation. See [`Spec::hash`](crate::Spec::hash).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SpecHash(pub [u8; 32]);

/// A node. It follows from the node's name, so it outlives the node's process and its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub [u8; 8]);

impl NodeId {
    /// Stands for a client's machine, in the history of a task that ran there.
    pub const CLIENT: Self = Self([0; 8]);

    /// The id of the node called `name`.
    pub fn from_name(name: &str) -> Self {
        Self(derive("kiln node", &[name.as_bytes()]))
    }
}

/// One run of a node's process. It is random, since a counter on disk could be rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// One Raft group, and the jobs and keys that hash to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The shard that is home to `key`, which must be a hash or random.
    pub fn of(key: &[u8], shard_count: u16) -> Self {
        let mixed = key.iter().take(4).fold(0, |sum, &byte| sum << 8 | u32::from(byte));
        Self((mixed % u32::from(shard_count.max(1))) as u16)
    }

    /// Like [`Self::of`], but it is shard 0 only if there is no other. Use it for what other shards'
    /// tasks wait for, since shard 0 has the whole cluster's work besides its own jobs.
    pub fn beyond_first(key: &[u8], shard_count: u16) -> Self {
        match shard_count {
            0 | 1 => Self(0),
            _ => Self(1 + Self::of(key, shard_count - 1).0),
        }
    }

    /// Every shard of a cluster that has `shard_count`.
    pub fn all(shard_count: u16) -> impl Iterator<Item = Self> {
        (0..shard_count).map(Self)
    }
}

/// What a shard is given when it is bootstrapped, and keeps for life. Its replicas store it and its
/// leaders announce it, so that no node works for a shard that only has the right number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardIdentity {
    /// How many shards its cluster has.
    pub shard_count: u16,
    /// The id of its first replica, which differs for each bootstrap.
    pub origin: u64,
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// `JOB` for a root, and `JOB/KEY` for the rest.
impl fmt::Display for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.is_root() {
            true => write!(f, "{}", self.job),
            false => write!(f, "{}/{}", self.job, hex::encode(self.key)),
        }
    }
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}#{}", self.task, self.number)
    }
}

pub(crate) fn from_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).ok().map(|()| bytes)
}

impl FromStr for JobId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let error = || ParseError { text: text.into(), expected: "a job id (32 hex digits)" };
        from_hex(text).map(Self).ok_or_else(error)
    }
}

impl FromStr for TaskId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let Some((job, key)) = text.split_once('/') else {
            return text.parse().map(JobId::root);
        };
        let error = || ParseError { text: text.into(), expected: "a task id (JOB/KEY)" };
        Ok(Self { job: job.parse()?, key: from_hex(key).ok_or_else(error)? })
    }
}

macro_rules! debug_as_display {
    ($($name:ty),*) => {$(
        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }
    )*};
}
debug_as_display!(JobId, TaskId, AttemptId, crate::Handle, crate::Caps);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_ids_survive_being_printed() {
        let root = JobId::from_key("ada", "nightly").root();
        for task in [root, root.child(SpecHash([7; 32]), 0)] {
            assert_eq!(task.to_string().parse(), Ok(task));
        }
    }

    #[test]
    fn each_occurrence_of_a_spec_is_another_child() {
        let (root, spec) = (JobId([1; 16]).root(), SpecHash([7; 32]));
        assert_eq!(root.child(spec, 0), root.child(spec, 0));
        assert_ne!(root.child(spec, 0), root.child(spec, 1));
    }
}
