//! A task's spec: all that is needed to start it, or to start it again.

use crate::types::{Caps, Nans, Object, Platform, SpecHash, TaskId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range, time::Duration};
/// The most that a task's arguments or its result may weigh. Anything larger goes in a blob.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

/// How much each object or task handle counts towards a payload's size.
pub const HANDLE_BYTES: usize = 48;

/// What crosses a task's boundary: a small value, and the handles that it mentions.
///
/// The value is MessagePack as `kiln-sdk-value` writes it, and arguments are an array. A handle appears in it
/// as `{"$blob": i}` or `{"$tree": i}`, an index into `objects`, or `{"$task": i}`, one into
/// `tasks`. The runtime reads the tables, and looks into the value only for hints and explanations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// The encoded value.
    pub value: Bytes,
    /// The objects that it mentions.
    pub objects: Vec<Object>,
    /// The tasks that it mentions. Always empty in a result.
    pub tasks: Vec<TaskId>,
}

/// A hash of a result's value and handles, which does not depend on where its objects are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultDigest([u8; 32]);

/// An earlier task that observed nothing which differs in another task's arguments.
///
/// Two runs of one spec may read different things, and give different results. So what is stored
/// under `key` will do for the other task only if it is the result that was made from those reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivalent {
    /// The earlier task's reuse key.
    pub key: SpecHash,
    /// What the run that made those observations gave.
    pub result: ResultDigest,
}

/// What one attempt may use before it fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Its linear memory. Only nodes that have this much for guests are eligible.
    pub memory_bytes: u64,
    /// Time spent holding a slot, so waiting for children or data does not count.
    pub time: Duration,
    /// All its log lines together.
    pub log_bytes: u64,
    /// All that it writes to blobs and trees, whether or not it keeps them.
    pub write_bytes: u64,
    /// Children that it has spawned and that have not ended.
    pub live_children: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            time: Duration::from_secs(3600),
            log_bytes: 1 << 20,
            write_bytes: 64 << 30,
            live_children: 250_000,
        }
    }
}

/// How a task is to be run. An entrypoint declares these, and a spawn or a submit may change them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// What it may use.
    pub limits: Limits,
    /// It runs only on a node that has all of these.
    pub labels: BTreeSet<String>,
    /// How many times to run it again if it fails. A lost node is not a failure.
    pub retries: u32,
    /// Whether its result may be reused for an equal spec.
    pub cache: bool,
}

impl Options {
    /// Whether the task is its job's client's to run, and no node's.
    pub fn is_for_client(&self) -> bool {
        self.labels.contains(crate::types::CLIENT_LABEL)
    }
}

/// A hint that a task will read part of one of its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// An index into the arguments' `objects`.
    pub object: u32,
    /// Which bytes.
    pub range: Range<u64>,
}

/// Everything that is needed to run a task, or to run it again on another node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// The WebAssembly, or a native command's image.
    pub module: Object,
    /// The function in it.
    pub entrypoint: String,
    /// What the function is called with.
    pub args: Payload,
    /// What the task may do itself.
    pub caps: Caps,
    /// What it may pass on to children, besides `caps`.
    pub grants: Caps,
    /// How to run it.
    pub options: Options,
    /// The kind of NaN that the node which admitted the job computes. A result is stored or reused
    /// under this spec only if it was computed entirely with that kind.
    pub nans: Nans,
    /// If it or a descendant may be a native command, the platforms that the farm had when the job
    /// was admitted. It might be run on any of them, so a result from any will do, and from no other.
    #[serde(default)]
    pub platforms: Vec<Platform>,
    /// The byte ranges that it expects to read, for prefetching. If there are none, its object
    /// arguments serve as the hint.
    pub reads: Vec<Read>,
    /// For people: the paths under which the first few object arguments were found, in their order.
    /// One that was not found in a tree has an empty path, or none.
    pub paths: Vec<String>,
}

impl Spec {
    /// The module, then the objects in the arguments.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        std::iter::once(&self.module).chain(&self.args.objects)
    }

    /// The capabilities that the task may grant to its descendants.
    pub fn grantable(&self) -> Caps {
        self.caps | self.grants
    }

    /// Roughly what the spec takes up in memory.
    pub fn size_bytes(&self) -> usize {
        let Payload { value, tasks, .. } = &self.args;
        value.len()
            + self.entrypoint.len()
            + HANDLE_BYTES * tasks.len()
            + size_of_val(&self.reads[..])
            + size_of_val(&self.platforms[..])
            + self.paths.iter().map(|it| size_of::<String>() + it.len()).sum::<usize>()
            + self.objects().map(Object::size_bytes).sum::<usize>()
            + self.options.labels.iter().map(|it| size_of::<String>() + it.len()).sum::<usize>()
    }
}
