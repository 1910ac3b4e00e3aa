//! Cuts a finished job into the pages that a backup keeps, and puts it together again.
//!
//! A page is stored as a job that has only some of its tasks, so it opens in later releases as an
//! archived job does.

use std::collections::BTreeMap;

use bytes::Bytes;
use kiln_ledger::{ArchivedJob, Job, Task};
use kiln_protocol::backup::{JobPage, JobRecord, JobRefusal};
use kiln_types::{Handle, Home, JobId, JobKey, Object, Outcome};

use super::{
    format::{self, JOB},
    references::{Need, objects_of, without_holders},
};

/// A page ends at either of these. They keep the leader's pause short, and the page well inside a frame.
const PAGE_TASKS: usize = 512;
const PAGE_BYTES: usize = 2 << 20;

/// A page that has yet to be encoded, which must not be done on the leader's thread.
pub(crate) struct PageDraft {
    tasks: Job,
    page: JobPage,
}

impl PageDraft {
    /// The tasks from position `from` on, if the job has finished.
    pub(crate) fn of(id: JobId, job: &Job, from: usize) -> Option<Self> {
        let given = job.outputs().chain(job.outcome()?.objects());
        let outputs = given.filter(|it| from == 0 && !matches!(it.home, Home::Inline(_)));
        let outputs = BTreeMap::from_iter(outputs.map(|it| (it.handle, without_holders(it))));
        let (mut tasks, mut logs, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        for task in job.tasks.scan(from).take(PAGE_TASKS) {
            let needed = objects_of(job, &task).filter(|it| it.1 == Need::Needed).map(|it| it.0);
            logs.extend(needed.filter(|it| !outputs.contains_key(&it.handle)).map(without_holders));
            size_bytes += task.spec.size_bytes()
                + task.outcome().map_or(0, Outcome::size_bytes)
                + task.logs().map(Object::size_bytes).sum::<usize>();
            tasks.push((task.id, Task::clone(&task)));
            if size_bytes >= PAGE_BYTES {
                break;
            }
        }
        let page = JobPage {
            section: Bytes::new(),
            outputs: outputs.into_values().collect(),
            logs,
            name: job.options.name.clone(),
            ended_unix_us: ArchivedJob::of(id, job).ended_unix_us,
            next: Some(from + tasks.len()).filter(|&it| it < job.tasks.len()).map(|it| it as u32),
        };
        let mut part = job.without_inner_tasks();
        part.tasks = tasks.into_iter().collect();
        if from > 0 {
            part.published.clear();
        }
        Some(Self { tasks: part, page })
    }

    pub(crate) fn encode(self) -> JobPage {
        let mut section = Vec::new();
        format::append(&mut section, &JOB, &self.tasks);
        JobPage { section: section.into(), ..self.page }
    }
}

/// Fails if a shard could not put the job `id` together from these sections of its pages. Gives its key.
pub fn check_record(id: JobId, sections: Vec<Bytes>) -> Result<Option<JobKey>, JobRefusal> {
    assemble(id, &JobRecord { sections, is_own: true }, &BTreeMap::new()).map(|job| job.key())
}

/// The job that was cut into pages, with the objects that have new `homes` in those. Any other object of
/// another cluster's record is as if it had been collected.
pub(crate) fn assemble(
    id: JobId,
    JobRecord { sections, is_own }: &JobRecord,
    homes: &BTreeMap<Handle, Home>,
) -> Result<Job, JobRefusal> {
    let (mut first, mut error) = (None, None);
    let pages = sections.iter().map_while(|section| {
        let page = format::decode(&JOB, section).map_err(|it| error = Some(it.to_string()));
        let mut page: Job = page.ok()?;
        let tasks = std::mem::take(&mut page.tasks);
        first.get_or_insert(page);
        Some(Vec::from_iter(tasks.scan(0).map(|task| (task.id, Task::clone(&task)))))
    });
    let mut tasks = pages.flatten().collect();
    error.map_or(Ok(()), |it| Err(JobRefusal::Unreadable(it)))?;
    let is_whole = |job: &Job| {
        job.outcome().is_some() && job.tasks.first().is_some_and(|(root, _)| *root == id.root())
    };
    first.iter_mut().for_each(|job| job.tasks = std::mem::take(&mut tasks));
    let unfinished = || JobRefusal::Unreadable("it is not that of this finished job".into());
    let mut job = first.filter(is_whole).ok_or_else(unfinished)?;
    job.change_objects(|object| match (&object.home, homes.get(&object.handle)) {
        (Home::Inline(_), _) => {}
        (_, Some(home)) => object.home = home.clone(),
        (_, None) if *is_own => {}
        (_, None) => object.home = Home::Unknown,
    });
    Ok(job)
}
