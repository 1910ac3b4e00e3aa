//! Learns which part of a large blob each of a parent's children reads, when they do not say.
//!
//! A child that is given a whole archive has an offset among its arguments, which only its own code
//! can make sense of. So the parent runs that code, in its own slot, as far as the first read. That
//! takes a fraction of a millisecond, and is done less and less often while it finds nothing large.

use std::ops::Range;

use kiln_sandbox::FirstStep;
use kiln_types::{ObjectKind, Read, Spec};

use crate::inputs::MIN_HELD_BYTES;

/// A smaller blob lies on a few nodes, whichever part of it is read.
const MIN_BLOB_BYTES: u64 = 8 << 20;
/// After this many children in a row with no large read, only every 16th, 32nd, 64th... is tried.
const MAX_MISSES: u64 = 8;

/// One parent's dry runs.
#[derive(Default)]
pub(super) struct DryRuns {
    /// How many children have been spawned since the last one whose dry run found a large read.
    miss_count: u64,
    /// What the last run found. The children that are not tried are taken to be like that one.
    last_reads: Option<Vec<Read>>,
}

impl DryRuns {
    /// What the child is likely to read, if that is not what its spec suggests.
    pub(super) fn likely_reads(
        &mut self,
        spec: &Spec,
        dry_run: impl FnOnce() -> Option<FirstStep>,
    ) -> Option<Vec<Read>> {
        let mut handles = spec.args.objects.iter().map(|object| object.handle);
        let has_large_blob =
            handles.any(|it| it.kind == ObjectKind::Blob && it.len_bytes >= MIN_BLOB_BYTES);
        if !has_large_blob || !spec.reads.is_empty() {
            return None;
        }
        self.miss_count += 1;
        if self.miss_count <= MAX_MISSES || self.miss_count.is_power_of_two() {
            self.last_reads = dry_run().and_then(|step| reads_of(spec, step));
            let mut reads = self.last_reads.iter().flatten();
            if reads.any(|read| read.range.end - read.range.start >= MIN_HELD_BYTES) {
                self.miss_count = 0;
            }
        }
        self.last_reads.clone()
    }
}

fn reads_of(spec: &Spec, step: FirstStep) -> Option<Vec<Read>> {
    let FirstStep::Read(blob, range) = step else { return Some(Vec::new()) };
    let object = spec.args.objects.iter().position(|it| it.handle == blob.handle)?;
    let len_bytes = blob.handle.len_bytes;
    let is_informative = len_bytes < MIN_BLOB_BYTES || !is_at_either_end(&range, len_bytes);
    is_informative.then(|| vec![Read { object: object as u32, range }])
}

/// A read at either end says little: headers and indexes are there, and a read of the whole blob
/// starts there.
fn is_at_either_end(range: &Range<u64>, len_bytes: u64) -> bool {
    range.start == 0 || range.end == len_bytes
}

#[cfg(test)]
mod tests {
    use kiln_types::{Entrypoint, Handle, Object, Payload};

    use super::*;

    /// How many of 1,000 children are tried if each first reads `range` of a gigabyte, and what the
    /// last is then expected to read.
    fn try_children(range: Range<u64>) -> (usize, Option<Vec<Read>>) {
        let blob =
            Object::from(Handle { kind: ObjectKind::Blob, len_bytes: 1 << 30, hash: [0; 32] });
        let entrypoint = Entrypoint {
            name: String::new(),
            params: Vec::new(),
            caps: Default::default(),
            grants: Default::default(),
            options: Default::default(),
        };
        let spec = entrypoint
            .spec(blob.clone(), Payload { objects: vec![blob.clone()], ..Payload::default() });
        let (mut dry_runs, mut run_count, mut reads) = (DryRuns::default(), 0, None);
        for _ in 0..1000 {
            reads = dry_runs.likely_reads(&spec, || {
                run_count += 1;
                Some(FirstStep::Read(blob.clone(), range.clone()))
            });
        }
        (run_count, reads)
    }

    #[test]
    fn children_are_tried_for_only_as_long_as_that_finds_large_reads() {
        let read = |range| Some(vec![Read { object: 0, range }]);
        assert_eq!(try_children(1..1 << 20), (1000, read(1..1 << 20)));
        assert_eq!(try_children(1..1 << 10), (14, read(1..1 << 10)));
        assert_eq!(try_children(0..1 << 20), (14, None));
    }
}
