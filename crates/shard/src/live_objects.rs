//! Lists what a shard's jobs refer to, a page at a time, for collection.

use std::collections::BTreeMap;

use kiln_ledger::{Job, Ledger, Task};
use kiln_protocol::{LiveObjectsCursor, LiveObjectsPage};
use kiln_types::{Home, JobId, Object, Outcome};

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
            let given = (index == 0).then(|| given(job, task)).into_iter().flatten();
            let is_spare = job.outcome().is_some();
            for (object, is_spare) in
                given.map(|it| (it, false)).chain(task.objects().map(|it| (it, is_spare)))
            {
                steps += 1;
                if !matches!(object.home, Home::Inline(_)) {
                    let key = (object.handle, postcard::to_stdvec(&object.home).ok());
                    objects.entry(key).or_insert((object, true)).1 &= is_spare;
                }
            }
        }
    }
    let those = |are_spare| {
        objects.values().filter(|it| it.1 == are_spare).map(|it| it.0.clone()).collect()
    };
    LiveObjectsPage { objects: those(false), spare: those(true), next }
}

/// What a join of the job gives.
fn given<'a>(job: &'a Job, root: &'a Task) -> impl Iterator<Item = &'a Object> {
    let result = root.outcome().map_or(&[][..], Outcome::objects);
    job.outputs().chain(result).chain(root.log.as_deref())
}
