//! A task's spec: all that is needed to start it, or to start it again.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Cap, Caps, Handle, Home, Nans, Object, ObjectKind, Platform, Refusal, SpecHash, TaskId,
};

/// The most that a task's arguments or its result may weigh. Anything larger goes in a blob.
pub const MAX_PAYLOAD_BYTES: usize = 64 * 1024;

/// How much each object or task handle counts towards a payload's size.
pub const HANDLE_BYTES: usize = 48;

/// An inline blob up to this size is no larger than a pack's location would be, so it always stays
/// inline.
const HINT_BYTES: usize = 64;

const SPEC_CONTEXT: &str = "kiln 2027-01 spec";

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
    /// The earlier task's [reuse key](Spec::reuse_key).
    pub key: SpecHash,
    /// What the run that made those observations gave.
    pub result: ResultDigest,
}

impl Payload {
    /// What tells this result from any other.
    pub fn digest(&self) -> ResultDigest {
        let handles = Vec::from_iter(self.objects.iter().map(|object| object.handle));
        let encoded = postcard::to_stdvec(&(&self.value, handles));
        let encoded = encoded.expect("plain data always encodes");
        ResultDigest(blake3::derive_key("kiln 2027-01 result digest", &encoded))
    }

    /// Its weight against [`MAX_PAYLOAD_BYTES`], which does not depend on where its objects are.
    pub fn size_bytes(&self) -> usize {
        self.value.len() + HANDLE_BYTES * (self.objects.len() + self.tasks.len())
    }

    /// The inline blobs that must go into a pack before the payload goes into a shard's log: none,
    /// unless together they pass [`MAX_PAYLOAD_BYTES`]. A thousand handles could otherwise carry
    /// 4 MB, which every replica would keep in memory and other users' commands would wait behind.
    pub fn excess_inline_blobs(&mut self) -> Vec<&mut Object> {
        match self.has_excess_inline_blobs() {
            true => self.objects.iter_mut().filter(|it| movable_bytes(it) > 0).collect(),
            false => Vec::new(),
        }
    }

    /// Whether there are any [such blobs](Self::excess_inline_blobs).
    pub fn has_excess_inline_blobs(&self) -> bool {
        self.objects.iter().map(movable_bytes).sum::<usize>() > MAX_PAYLOAD_BYTES
    }

    /// Refuses arguments that are too large to travel in a spec.
    pub fn check_size(&self) -> Result<(), Refusal> {
        match self.size_bytes() {
            ..=MAX_PAYLOAD_BYTES => Ok(()),
            size_bytes => Err(Refusal::OversizedArguments { size_bytes: size_bytes as u64 }),
        }
    }
}

/// The size of an object's inline bytes, if a hint would be smaller.
fn movable_bytes(object: &Object) -> usize {
    match &object.home {
        Home::Inline(bytes) if bytes.len() > HINT_BYTES => bytes.len(),
        _ => 0,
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
        self.labels.contains(crate::CLIENT_LABEL)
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

/// How many of a task's object arguments are shown to people by their paths and handles.
pub const NAMED_OBJECTS: usize = 4;
/// The most bytes in one of those paths.
pub const MAX_SHOWN_PATH_BYTES: usize = 160;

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
    /// Whether it is a native command, which may give other bytes each time that it runs.
    pub fn is_native(&self) -> bool {
        self.module.handle.kind == ObjectKind::Tree
    }

    /// Hashes everything that can affect the task's outcome. Hints are left out, and so are the
    /// platforms, so that a job's key finds it again after the farm has changed.
    pub fn hash(&self) -> SpecHash {
        SpecHash(blake3::derive_key(SPEC_CONTEXT, &self.encode(Some(&self.options))))
    }

    /// Hashes everything that can affect a successful result: module, entrypoint, arguments,
    /// capabilities, NaNs and platforms. Tasks with the same reuse key may share a result.
    pub fn reuse_key(&self) -> SpecHash {
        self.key(SPEC_CONTEXT, self.encode(None))
    }

    /// Like [`Self::reuse_key`], but with each object argument replaced by its kind. Tasks with the
    /// same identity may share a result if they observe the same things in their arguments.
    pub fn identity(&self) -> SpecHash {
        let Self { module, entrypoint, args, caps, grants, nans, .. } = self;
        let kinds: Vec<_> = args.objects.iter().map(|object| object.handle.kind).collect();
        // A command sees its image only as one of its arguments.
        let module = match self.is_native() {
            true => Handle { len_bytes: 0, hash: [0; 32], ..module.handle },
            false => module.handle,
        };
        let identity = (module, entrypoint, &args.value, kinds, &args.tasks, caps, grants, nans);
        let encoded = postcard::to_stdvec(&identity).expect("plain data always encodes");
        self.key("kiln 2027-01 identity", encoded)
    }

    /// Like [`Self::identity`], but small blobs count too, since they are usually read whole. Tasks of two
    /// builds with the same key are likely to be equivalent. It is `None` if there are no other objects.
    pub fn similarity_key(&self) -> Option<SpecHash> {
        const SMALL_BLOB_BYTES: u64 = 1 << 20;
        let is_small = |it: &Handle| it.kind == ObjectKind::Blob && it.len_bytes < SMALL_BLOB_BYTES;
        let handles = self.args.objects.iter().map(|it| Some(it.handle).filter(is_small));
        let handles = Vec::from_iter(handles);
        handles.contains(&None).then(|| {
            let encoded = postcard::to_stdvec(&(self.identity(), handles));
            let encoded = encoded.expect("plain data always encodes");
            SpecHash(blake3::derive_key("kiln 2027-01 similarity", &encoded))
        })
    }

    fn key(&self, context: &str, mut encoded: Vec<u8>) -> SpecHash {
        if self.grantable().allows(Cap::Native) {
            // A command's labels may choose among the platforms, and it is told of its memory.
            let machine = (&self.options.labels, self.options.limits.memory_bytes);
            let machines = (&self.platforms, self.is_native().then_some(machine));
            encoded = postcard::to_extend(&machines, encoded).expect("plain data always encodes");
        }
        SpecHash(blake3::derive_key(context, &encoded))
    }

    fn encode(&self, options: Option<&Options>) -> Vec<u8> {
        let objects: Vec<_> = self.objects().map(|object| object.handle).collect();
        let Self { entrypoint, args, caps, grants, nans, .. } = self;
        let identity = (objects, entrypoint, &args.value, &args.tasks, caps, grants, nans, options);
        postcard::to_stdvec(&identity).expect("plain data always encodes")
    }

    /// The module, then the objects in the arguments.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        std::iter::once(&self.module).chain(&self.args.objects)
    }

    /// Like [`Self::objects`], but lets the caller update their locations.
    pub fn objects_mut(&mut self) -> impl Iterator<Item = &mut Object> {
        std::iter::once(&mut self.module).chain(&mut self.args.objects)
    }

    /// The capabilities that the task may grant to its descendants.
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
            + self.entrypoint.len()
            + HANDLE_BYTES * tasks.len()
            + size_of_val(&self.reads[..])
            + size_of_val(&self.platforms[..])
            + self.paths.iter().map(|it| size_of::<String>() + it.len()).sum::<usize>()
            + self.objects().map(Object::size_bytes).sum::<usize>()
            + self.options.labels.iter().map(|it| size_of::<String>() + it.len()).sum::<usize>()
    }
}
