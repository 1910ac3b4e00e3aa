//! Lists what a shard's jobs refer to, a page at a time, for collection.

use std::collections::BTreeMap;

use kiln_ledger::Ledger;
use kiln_protocol::{LiveObjectsCursor, LiveObjectsPage};
use kiln_types::{Home, JobId};

/// Keeps a page well inside a frame, and the leader's pause short.
const PAGE_STEPS: usize = 10_000;

pub(crate) fn page(ledger: &Ledger, from: Option<LiveObjectsCursor>) -> LiveObjectsPage {
    let from = from.unwrap_or(LiveObjectsCursor { job: JobId([0; 16]), tasks_done: 0 });
    let (mut objects, mut steps, mut next) = (BTreeMap::new(), 0, None);
    'jobs: for (id, job) in ledger.jobs_from(from.job) {
        let first = if id == from.job { from.tasks_done as usize } else { 0 };
        for (index, task) in job.tasks.values().enumerate().skip(first) {
            if steps >= PAGE_STEPS {
                next = Some(LiveObjectsCursor { job: id, tasks_done: index as u64 });
                break 'jobs;
            }
            let outputs = (index == 0).then(|| job.outputs()).into_iter().flatten();
            for object in task.objects().chain(outputs) {
                steps += 1;
                if !matches!(object.home, Home::Inline(_)) {
                    let key = (object.handle, postcard::to_stdvec(&object.home).ok());
                    objects.entry(key).or_insert(object);
                }
            }
        }
    }
    LiveObjectsPage { objects: objects.into_values().cloned().collect(), next }
}
