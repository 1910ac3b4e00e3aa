//! Breaks a spec into many small features, so that most of them survive any one change to it.
//!
//! The module is not a feature, because it changes for all siblings at once. Features are stored,
//! so they are not hashed with the standard library's hasher, which may change between releases.

use kiln_types::Spec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A shingle is any run of this many bytes of the arguments' value. A short one survives changes
/// close beside it, and a long one tells apart paths whose every part occurs in other paths too.
const SHINGLE_BYTES: [usize; 2] = [8, 32];
/// Only this much of a value is shingled.
const MAX_SHINGLED_BYTES: usize = 4 << 10;
/// Only this many objects and reads are features.
const MAX_INPUTS: usize = 256;

/// The hash of one thing that a spec has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Feature([u8; 4]);

impl Feature {
    fn new(bytes: &[u8], seed: u64) -> Self {
        Self((xxh3_64_with_seed(bytes, seed) as u32).to_le_bytes())
    }

    pub(crate) fn number(self) -> u32 {
        u32::from_le_bytes(self.0)
    }
}

/// All the features of one spec.
pub(crate) struct Features {
    /// Its entrypoint, which also seeds all the others.
    pub(crate) entrypoint: Feature,
    /// The entrypoint, then each object argument, then each range that the spec says it will read.
    inputs: Vec<Feature>,
    /// The shingles of each length, in the order in which they occur in the value.
    shingles: [Vec<Feature>; 2],
}

/// The few features of a spec that are kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sketch {
    inputs: Vec<Feature>,
    shingles: Vec<Feature>,
}

impl Features {
    /// Leaves out the bytes at either end of the value that `sibling` has too. They cannot tell
    /// the two apart, and a compiler's flags make them most of the value.
    pub(crate) fn of(spec: &Spec, sibling: Option<&[u8]>) -> Self {
        let (seed, value) = (xxh3_64(spec.entrypoint.as_bytes()), &spec.args.value[..]);
        let (prefix_bytes, suffix_bytes) = common_ends(value, sibling.unwrap_or_default());
        let shingles = SHINGLE_BYTES.map(|width| {
            let start = prefix_bytes.saturating_sub(width - 1);
            let end = value.len() - suffix_bytes.saturating_sub(width - 1);
            let own = &value[start..end.min(start + MAX_SHINGLED_BYTES)];
            own.windows(width.min(own.len()).max(1)).map(|it| Feature::new(it, seed)).collect()
        });
        let objects = spec.args.objects.iter().map(|it| Feature::new(&it.handle.hash, seed));
        let reads = spec.reads.iter().map(|read| {
            let words = [read.range.start, read.range.end].map(u64::to_le_bytes);
            Feature::new(words.as_flattened(), seed)
        });
        let entrypoint = Feature::new(&[], seed);
        let inputs = [entrypoint].into_iter().chain(objects).chain(reads).take(MAX_INPUTS);
        Self { entrypoint, inputs: inputs.collect(), shingles }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Feature> {
        self.inputs.iter().chain(self.shingles.iter().flatten()).copied()
    }

    /// Equal for specs that differ in nothing but their values, modules and options.
    pub(crate) fn inputs_digest(&self) -> Feature {
        Feature::new(Vec::from_iter(self.inputs.iter().map(|it| it.0)).as_flattened(), 0)
    }

    /// Takes up to `count` wanted features of each kind. They are spread evenly over the value, so
    /// that a change in one place spoils few of them.
    pub(crate) fn sketch(&self, count: usize, is_wanted: impl Fn(Feature) -> bool) -> Sketch {
        let sample = |features: &Vec<Feature>| {
            let wanted = Vec::from_iter(features.iter().copied().filter(|&it| is_wanted(it)));
            let count = count.min(wanted.len());
            (0..count).map(move |at| wanted[(2 * at + 1) * wanted.len() / (2 * count)])
        };
        let mut shingles = Vec::from_iter(self.shingles.iter().flat_map(sample));
        shingles.sort_unstable();
        shingles.dedup();
        Sketch { inputs: sample(&self.inputs).collect(), shingles }
    }
}

impl Sketch {
    /// Each feature with its votes. An input has two, since it is never the same by accident.
    pub(crate) fn votes(&self) -> impl Iterator<Item = (Feature, u32)> {
        let inputs = self.inputs.iter().map(|&feature| (feature, 2));
        inputs.chain(self.shingles.iter().map(|&feature| (feature, 1)))
    }

    /// Converts `votes` to thousandths of the most votes that this sketch can get.
    pub(crate) fn share(&self, votes: u32) -> u32 {
        votes * 1000 / self.votes().map(|(_, votes)| votes).sum::<u32>().max(1)
    }
}

/// How many bytes `a` and `b` share at their start, and how many more at their end.
fn common_ends(a: &[u8], b: &[u8]) -> (usize, usize) {
    let prefix_bytes = a.iter().zip(b).take_while(|(a, b)| a == b).count();
    let from_end = a[prefix_bytes..].iter().rev().zip(b[prefix_bytes..].iter().rev());
    (prefix_bytes, from_end.take_while(|(a, b)| a == b).count())
}
