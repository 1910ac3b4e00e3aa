//! Lists what a shard's jobs refer to, a page at a time, for collection.

use std::{borrow::Cow, collections::BTreeMap};

use kiln_ledger::{Job, Ledger, Task};
use kiln_protocol::{LiveObjectsCursor, LiveObjectsPage};
use kiln_types::{Home, JobId, Object, Outcome};

/// Keeps a page well inside a frame, and the leader's pause to about a millisecond.
const PAGE_STEPS: usize = 1_000;
/// A job's kept results are numbered from here. Trimming moves a task's objects to them, and so never
/// to behind a cursor.
const FIRST_KEPT: u64 = 1 << 32;

pub(crate) fn page(ledger: &Ledger, from: Option<LiveObjectsCursor>) -> LiveObjectsPage {
    let from = from.unwrap_or(LiveObjectsCursor { job: JobId([0; 16]), tasks_done: 0 });
    let (mut objects, mut steps, mut next) = (BTreeMap::new(), 0, None);
    'jobs: for (id, job) in ledger.recall_from(from.job) {
        let first = if id == from.job { from.tasks_done } else { 0 };
        for (index, of_task) in by_task(&job, first) {
            if steps >= PAGE_STEPS {
                next = Some(LiveObjectsCursor { job: id, tasks_done: index });
                break 'jobs;
            }
            steps += of_task.len().max(1);
            for (object, is_spare) in of_task {
                if !matches!(object.home, Home::Inline(_)) {
                    let key = (object.handle, postcard::to_stdvec(&object.home).ok());
                    objects.entry(key).or_insert_with(|| (object.into_owned(), true)).1 &= is_spare;
                }
            }
        }
    }
    let those = |are_spare| {
        objects.values().filter(|it| it.1 == are_spare).map(|it| it.0.clone()).collect()
    };
    LiveObjectsPage { objects: those(false), spare: those(true), next }
}

/// The objects of each of a job's tasks from the `first` on, and whether each is spare.
fn by_task(job: &Job, first: u64) -> impl Iterator<Item = (u64, Vec<(Cow<'_, Object>, bool)>)> {
    let whole = (first..).zip(job.tasks.values().skip(first as usize)).map(|(index, task)| {
        let given = (index == 0).then(|| given(job, task)).into_iter().flatten();
        let own = task.objects().map(|it| (Cow::Borrowed(it), job.outcome().is_some()));
        (index, given.map(|it| (Cow::Borrowed(it), false)).chain(own).collect())
    });
    let first = first.max(FIRST_KEPT);
    let kept = job.kept_results((first - FIRST_KEPT) as usize);
    let kept = kept.map(|it| it.objects.into_iter().map(|it| (Cow::Owned(it), true)).collect());
    whole.chain((first..).zip(kept))
}

/// What a join of the job gives.
fn given<'a>(job: &'a Job, root: &'a Task) -> impl Iterator<Item = &'a Object> {
    let result = root.outcome().map_or(&[][..], Outcome::objects);
    job.outputs().chain(result).chain(root.log.as_deref())
}
