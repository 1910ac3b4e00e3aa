//! The small blobs that a finished job has inside its inner tasks' arguments and results.
//!
//! Larger ones are a cache, which is evicted when disks fill. These are stored with the job's record, and
//! nothing could evict them from that. So on disks that are filling they are left out of it.

use std::sync::Arc;

use kiln_types::{Home, Object, Outcome};

use crate::{Job, Task, TaskState};

/// To drop a smaller blob would save next to nothing.
const LEAST_BYTES: usize = 64;

fn inline_bytes(object: &Object) -> usize {
    match &object.home {
        Home::Inline(bytes) if bytes.len() > LEAST_BYTES => bytes.len(),
        _ => 0,
    }
}

fn drop_bytes(objects: &mut [Object]) {
    objects.iter_mut().filter(|it| inline_bytes(it) > 0).for_each(|it| it.home = Home::Unknown);
}

impl Job {
    /// What [`Self::drop_inner_blobs`] would save.
    pub fn inner_blob_bytes(&self) -> usize {
        let sizes = self.tasks.scan(1).map(|task| {
            let results = task.outcome().map_or(&[][..], Outcome::objects);
            task.spec.args.objects.iter().chain(results).map(inline_bytes).sum::<usize>()
        });
        sizes.sum()
    }

    /// Keeps only the handles, as if the blobs had been collected. This is for a copy of a finished job.
    /// It leaves the results of the tasks that `keeps_result`.
    pub fn drop_inner_blobs(&mut self, keeps_result: impl Fn(&Task) -> bool) {
        for position in 1..self.tasks.len() {
            let task = &mut self.tasks[position];
            drop_bytes(&mut Arc::make_mut(&mut task.spec).args.objects);
            if !keeps_result(task)
                && let TaskState::Ended(Outcome::Succeeded(result)) = &mut task.state
            {
                drop_bytes(&mut Arc::make_mut(result).objects);
            }
        }
    }
}
