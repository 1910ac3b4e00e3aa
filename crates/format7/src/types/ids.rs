//! The ids of jobs, tasks, attempts, nodes and shards.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The user who makes a cluster. What any operator uploads or pins is charged to this name.
pub(crate) const FIRST_OPERATOR: &str = "operator";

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
pub(crate) struct JobId(pub(crate) [u8; 16]);

impl JobId {
    /// Replaces the last four bytes of this id with a hash of the rest and of `user`. A user may
    /// submit only under ids that are marked for them in this way, so they cannot take an id that
    /// another user will need.
    pub(crate) fn marked_for(mut self, user: &str) -> Self {
        let (chosen, mark) = self.0.split_at_mut(12);
        mark.copy_from_slice(&derive::<4>("kiln job owner", &[user.as_bytes(), chosen]));
        self
    }

    /// The task at the top of the job's tree.
    pub(crate) fn root(self) -> TaskId {
        TaskId { job: self, key: [0; 16] }
    }
}

/// What a user calls a job, so as to find it again from another process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct JobKey([u8; 16]);

/// A task. A child's id follows from its parent's, so a restarted parent finds it again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TaskId {
    /// The job that it belongs to.
    pub(crate) job: JobId,
    key: [u8; 16],
}

impl TaskId {
    /// The child that this task gets when it spawns `spec` for the `occurrence`th time.
    pub(crate) fn child(self, spec: SpecHash, occurrence: u32) -> Self {
        let key = derive("kiln task", &[&self.key, &spec.0, &occurrence.to_le_bytes()]);
        Self { job: self.job, key }
    }

    /// The id of a task that takes this one's place. Generation zero is this task itself.
    pub(crate) fn in_generation(self, generation: u32) -> Self {
        match generation {
            0 => self,
            _ => {
                let key = derive("kiln replacement", &[&self.key, &generation.to_le_bytes()]);
                Self { job: self.job, key }
            }
        }
    }

    /// Whether this is the top of its job's tree.
    pub(crate) fn is_root(self) -> bool {
        self == self.job.root()
    }
}

/// One try at running a task, on one node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    /// The task being tried.
    pub(crate) task: TaskId,
    /// Counts from 1. The ledger never issues a number twice.
    pub(crate) number: u32,
}

/// What makes two specs the same computation. See `Spec::hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SpecHash(pub(crate) [u8; 32]);

/// A node. It follows from the node's name, so it outlives the node's process and its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct NodeId(pub(crate) [u8; 8]);

/// One run of a node's process. It is random, since a counter on disk could be rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub(crate) u64);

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

macro_rules! debug_as_display {
    ($($name:ty),*) => {$(
        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }
    )*};
}
debug_as_display!(JobId, TaskId, AttemptId, crate::types::Handle, crate::types::Caps);
