//! A rough idea of what nodes have cached: where each set of inputs was last read.
//!
//! Nodes report nothing. A wrong guess, after an eviction or a restart, costs one fetch.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use kiln_types::{NodeId, Spec};

/// Inputs share these places, and the later takes over. That bounds the memory to about 10 MB.
const PLACE_COUNT: u64 = 1 << 18;

/// Less than this is fetched in about one round trip.
const MIN_INPUT_BYTES: u64 = 64 << 10;

/// The last reader of each set of inputs.
#[derive(Default)]
pub struct Caches(BTreeMap<u64, (u64, NodeId)>);

impl Caches {
    /// `node` is about to run `spec`.
    pub fn note(&mut self, spec: &Spec, node: NodeId) {
        if let Some(key) = inputs_key(spec) {
            self.0.insert(key % PLACE_COUNT, (key, node));
        }
    }

    /// The node that last ran a task with the same inputs, whatever else differed.
    pub fn last_reader(&self, spec: &Spec) -> Option<NodeId> {
        let key = inputs_key(spec)?;
        self.0.get(&(key % PLACE_COUNT)).filter(|(other, _)| *other == key).map(|&(_, node)| node)
    }
}

fn inputs_key(spec: &Spec) -> Option<u64> {
    let objects = &spec.args.objects;
    let named = spec
        .reads
        .iter()
        .filter_map(|it| Some((objects.get(it.object as usize)?, it.range.clone())));
    let whole =
        objects.iter().filter(|_| spec.reads.is_empty()).map(|it| (it, 0..it.handle.len_bytes));
    let (mut hasher, mut total_bytes) = (DefaultHasher::new(), 0_u64);
    for (object, range) in named.chain(whole) {
        total_bytes = total_bytes.saturating_add(range.end.saturating_sub(range.start));
        (&object.handle.hash[..8], range).hash(&mut hasher);
    }
    (total_bytes >= MIN_INPUT_BYTES).then(|| hasher.finish())
}
