//! A task's spec: all that is needed to start it, or to start it again.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Cap, Caps, Object, Refusal, SpecHash, TaskId};

/// The most that a task's arguments or its result may weigh. Anything larger goes in a blob.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

/// What one entry of a payload's tables counts for.
pub const HANDLE_BYTES: usize = 48;

/// What crosses a task's boundary: a small value, and the handles that it mentions.
///
/// The value is MessagePack with named fields, and arguments are an array. A handle appears in it
/// as `{"$blob": i}` or `{"$tree": i}`, an index into `objects`, or `{"$task": i}`, one into
/// `tasks`. The runtime reads the tables, and never the value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// The encoded value.
    pub value: Bytes,
    /// The objects that it mentions.
    pub objects: Vec<Object>,
    /// The tasks that it mentions. Always empty in a result.
    pub tasks: Vec<TaskId>,
}

impl Payload {
    /// Its weight against [`MAX_PAYLOAD_BYTES`], which does not depend on where its objects are.
    pub fn size_bytes(&self) -> usize {
        self.value.len() + HANDLE_BYTES * (self.objects.len() + self.tasks.len())
    }

    /// Refuses arguments that are too large to travel in a spec.
    pub fn check_size(&self) -> Result<(), Refusal> {
        match self.size_bytes() {
            ..=MAX_PAYLOAD_BYTES => Ok(()),
            size_bytes => Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }),
        }
    }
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
    /// Children that it has spawned and that have not ended.
    pub live_children: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            time: Duration::from_secs(3600),
            log_bytes: 1 << 20,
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

/// A hint that a task will read part of one of its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// An index into the arguments' `objects`.
    pub object: u32,
    /// Which bytes.
    pub range: Range<u64>,
}

/// All that a restart needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// The WebAssembly component.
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
    /// What it will read. If empty, its handles are the hint.
    pub reads: Vec<Read>,
}

impl Spec {
    /// Covers all that can change the outcome, and no hint.
    pub fn hash(&self) -> SpecHash {
        self.hash_with(Some(&self.options))
    }

    /// Covers all that can change a successful result: module, entrypoint, arguments, capabilities.
    pub fn reuse_key(&self) -> SpecHash {
        self.hash_with(None)
    }

    fn hash_with(&self, options: Option<&Options>) -> SpecHash {
        let objects: Vec<_> = self.objects().map(|object| object.handle).collect();
        let Self { entrypoint, args, caps, grants, .. } = self;
        let identity = (objects, entrypoint, &args.value, &args.tasks, caps, grants, options);
        let encoded = postcard::to_stdvec(&identity).expect("plain data always encodes");
        SpecHash(blake3::derive_key("kiln 2027-01 spec", &encoded))
    }

    /// The module, then the objects in the arguments.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        std::iter::once(&self.module).chain(&self.args.objects)
    }

    /// The same, so that their hints can be changed.
    pub fn objects_mut(&mut self) -> impl Iterator<Item = &mut Object> {
        std::iter::once(&mut self.module).chain(&mut self.args.objects)
    }

    /// The most that any descendant may do.
    pub fn grantable(&self) -> Caps {
        self.caps | self.grants
    }

    /// Checks all that can be known without the cluster. `grantable` is the parent's.
    pub fn check(&self, grantable: Caps) -> Result<(), Refusal> {
        let entrypoint = || self.entrypoint.clone();
        self.args.check_size()?;
        if let Some(cap) = self.grantable().iter().find(|&cap| !grantable.allows(cap)) {
            return Err(Refusal::MissingCapability { entrypoint: entrypoint(), cap });
        }
        if self.options.cache && self.grantable().allows(Cap::Publish) {
            return Err(Refusal::CachedPublisher { entrypoint: entrypoint() });
        }
        Ok(())
    }

    /// Roughly what the spec takes up in memory.
    pub fn size_bytes(&self) -> usize {
        let Payload { value, tasks, .. } = &self.args;
        value.len()
            + HANDLE_BYTES * tasks.len()
            + size_of_val(&self.reads[..])
            + self.objects().map(Object::size_bytes).sum::<usize>()
            + self.options.labels.iter().map(String::len).sum::<usize>()
    }
}
