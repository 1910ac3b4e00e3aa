//! What happened the last time that each set of inputs was read: where, and for how long.
//!
//! That says which node has them cached, and which of a job's tasks to start first. It is only ever
//! a hint: a wrong guess costs one fetch, or a worse order.

use std::{hash::Hasher, time::Duration};

use kiln_format::Recent;
use kiln_types::{NodeId, Spec};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// The history holds between one and two generations of this many runs: 17 MB at most.
const GENERATION_RUNS: usize = 200_000;
/// Less than this is fetched in about one round trip.
const MIN_CACHED_BYTES: u64 = 64 << 10;

/// One task that has finished. Leaders swap these, since the next build may be in another shard.
/// So its keys are not hashed with the standard library's hasher, which may change between releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    inputs: u64,
    entrypoint: u32,
    node: NodeId,
    took_s: u32,
}

/// Within a tier, the order in which a job's tasks start. Whatever may be longest goes first, so
/// that the job does not end with one long task on an idle farm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Length {
    /// The same entrypoint took this long on the same inputs.
    Known {
        /// In whole seconds: shorter tasks are best left in the order that they were spawned.
        took_s: u32,
    },
    /// It is new. Its largest input is likely its subject, and the rest what all its siblings read.
    Guessed {
        /// The bits in that input's size.
        size_bits: u32,
    },
    /// It reads nothing, so it is likely a parent with more work to spawn.
    #[default]
    Unbounded,
}

impl Length {
    /// How long the task will compute for. Zero if that is short or unknown.
    pub fn expected(self) -> Duration {
        match self {
            Self::Known { took_s } => Duration::from_secs(took_s.into()),
            Self::Guessed { .. } | Self::Unbounded => Duration::ZERO,
        }
    }
}

/// The latest run of each set of inputs.
pub struct History(Recent<u64, Run>);

impl Default for History {
    fn default() -> Self {
        Self(Recent::new(GENERATION_RUNS))
    }
}

impl Run {
    /// `None` if there is nothing about it worth remembering.
    pub fn new(spec: &Spec, node: NodeId, took: Duration) -> Option<Self> {
        let (inputs, took_s) = (Inputs::of(spec)?, took.as_secs() as u32);
        let run = Self { inputs: inputs.key, entrypoint: entrypoint_key(spec), node, took_s };
        (took_s > 0 || inputs.total_bytes >= MIN_CACHED_BYTES).then_some(run)
    }
}

impl History {
    /// Replaces any earlier run of the same inputs.
    pub fn note(&mut self, run: Run) {
        self.0.insert(run.inputs, run);
    }

    /// A node that has the task's inputs cached, and how long the task may be.
    pub fn recall(&self, spec: &Spec) -> (Option<NodeId>, Length) {
        let Some(inputs) = Inputs::of(spec) else { return (None, Length::Unbounded) };
        let last = self.0.peek(&inputs.key);
        let length = match last.filter(|run| run.entrypoint == entrypoint_key(spec)) {
            Some(run) => Length::Known { took_s: run.took_s },
            None => Length::Guessed { size_bits: inputs.largest_bytes.ilog2() },
        };
        (last.filter(|_| inputs.total_bytes >= MIN_CACHED_BYTES).map(|run| run.node), length)
    }
}

/// What a task says that it will read. Its module and its other arguments are left out, since a
/// task in which those are the same too is reused, and does not run.
struct Inputs {
    key: u64,
    total_bytes: u64,
    largest_bytes: u64,
}

impl Inputs {
    fn of(spec: &Spec) -> Option<Self> {
        let objects = &spec.args.objects;
        let named = (spec.reads.iter())
            .filter_map(|it| Some((objects.get(it.object as usize)?, it.range.clone())));
        let whole =
            objects.iter().filter(|_| spec.reads.is_empty()).map(|it| (it, 0..it.handle.len_bytes));
        let (mut hasher, mut total_bytes, mut largest_bytes) = (SipHasher13::new(), 0_u64, 0);
        for (object, range) in named.chain(whole) {
            let len_bytes = range.end.saturating_sub(range.start);
            total_bytes = total_bytes.saturating_add(len_bytes);
            largest_bytes = len_bytes.max(largest_bytes);
            hasher.write(&object.handle.hash[..8]);
            hasher.write(&range.start.to_le_bytes());
            hasher.write(&range.end.to_le_bytes());
        }
        (total_bytes > 0).then(|| Self { key: hasher.finish(), total_bytes, largest_bytes })
    }
}

fn entrypoint_key(spec: &Spec) -> u32 {
    SipHasher13::new().hash(spec.entrypoint.as_bytes()) as u32
}
