//! What a task will read, and how much of that to fetch before it starts.

use std::ops::Range;

use kiln_types::{Home, Object, ObjectKind, Read, Spec};

/// A node that holds less of a task's inputs than this is not worth looking for.
pub(crate) const MIN_HELD_BYTES: u64 = 128 << 10;
/// Without a hint, a larger argument is not fetched ahead: the task may only pass it on.
const UNHINTED_PREFETCH_BYTES: u64 = 1 << 20;
/// Without hints, at most this much in all is fetched before the task reads anything.
const UNHINTED_TOTAL_BYTES: u64 = 32 << 20;

/// Ranges of blobs.
pub(crate) type Inputs = Vec<(Object, Range<u64>)>;

/// The ranges that a task says it will read or, if it does not say, the whole of its blobs.
pub(crate) fn inputs(spec: &Spec) -> Inputs {
    if spec.reads.is_empty() {
        let blobs =
            spec.args.objects.iter().filter(|object| object.handle.kind == ObjectKind::Blob);
        return blobs.map(|blob| (blob.clone(), 0..blob.handle.len_bytes)).collect();
    }
    inputs_named_by(&spec.reads, spec)
}

/// The parts of the task's arguments that `reads` stand for.
pub(crate) fn inputs_named_by(reads: &[Read], spec: &Spec) -> Inputs {
    let reads = reads.iter().filter(|read| !read.range.is_empty());
    let object = |read: &Read| spec.args.objects.get(read.object as usize).cloned();
    reads.filter_map(|read| Some((object(read)?, read.range.clone()))).collect()
}

/// The inputs that are fetched before the task starts.
pub(crate) fn inputs_to_prefetch(spec: &Spec) -> Inputs {
    let mut inputs = inputs(spec);
    inputs.retain(|(object, _)| !matches!(object.home, Home::Inline(_)));
    if spec.reads.is_empty() {
        let mut total_bytes = 0;
        inputs.retain(|(_, range)| range.end <= UNHINTED_PREFETCH_BYTES);
        inputs.retain(|(_, range)| {
            total_bytes += range.end;
            total_bytes <= UNHINTED_TOTAL_BYTES
        });
    }
    inputs
}
