//! What a task will read, and how much of that to fetch before it starts.

use std::ops::Range;

use kiln_types::{Home, Kind, Object, Spec};

/// Without a hint, a larger argument is not fetched ahead: the task may only pass it on.
const UNHINTED_PREFETCH_BYTES: u64 = 1 << 20;

/// The ranges that a task says it will read or, if it does not say, the whole of its blobs.
pub(crate) fn inputs(spec: &Spec) -> Vec<(Object, Range<u64>)> {
    let objects = &spec.args.objects;
    if spec.reads.is_empty() {
        let blobs = objects.iter().filter(|object| object.handle.kind == Kind::Blob);
        return blobs.map(|blob| (blob.clone(), 0..blob.handle.len_bytes)).collect();
    }
    let reads = spec.reads.iter().filter(|read| !read.range.is_empty());
    reads
        .filter_map(|it| Some((objects.get(it.object as usize)?.clone(), it.range.clone())))
        .collect()
}

/// Those that are fetched before the task starts.
pub(crate) fn inputs_to_prefetch(spec: &Spec) -> Vec<(Object, Range<u64>)> {
    let mut inputs = inputs(spec);
    inputs.retain(|(object, range)| {
        !matches!(object.home, Home::Inline(_))
            && (!spec.reads.is_empty() || range.end <= UNHINTED_PREFETCH_BYTES)
    });
    inputs
}
