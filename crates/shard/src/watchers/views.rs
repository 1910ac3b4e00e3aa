//! Copies jobs and tasks out of the ledger, a page at a time.

use bytes::Bytes;
use kiln_ledger::{Fate, Job, Ledger, Roster};
use kiln_protocol::{
    session::fit_in_frame,
    watch::{CallView, GetTasks, JobView, JobsCursor, JobsPage, Select, TaskView, TasksPage},
};
use kiln_types::{Cap, JobId, Outcome, Spec};

/// A page ends after this many tasks or jobs have been looked at, whether or not they were wanted.
/// That keeps the leader's pause to a millisecond or two.
const TASK_STEPS: usize = 10_000;
const JOB_STEPS: usize = 500;
const PAGE_TASKS: usize = 1_000;
/// A page of tasks that were given many handles ends sooner.
const PAGE_HANDLES: usize = 10_000;
const PAGE_JOBS: usize = 50;
const SLOWEST_TASKS: usize = 10;
const ARGS_BYTES: usize = 96;
const TEXT_CHARS: usize = 200;

pub(super) fn jobs(
    ledger: &Ledger,
    from: Option<JobsCursor>,
    is_wanted: impl Fn(&str) -> bool,
    unix_us: u64,
) -> JobsPage {
    let finished = ledger.finished_jobs();
    let (live_before, skipped) = match from {
        None => ((u64::MAX, JobId([0; 16])), 0),
        Some(JobsCursor::Live(unix_us, job)) => ((unix_us, job), 0),
        Some(JobsCursor::Finished(left)) => ((0, JobId([0; 16])), finished.saturating_sub(left)),
    };
    let live = ledger.live_jobs(live_before).map(|(at, id)| (id, JobsCursor::Live(at, id)));
    let cursors = (0..finished - skipped).rev().map(JobsCursor::Finished);
    let mut all = live.chain(ledger.retained_jobs(skipped as usize).zip(cursors)).enumerate();
    let mut jobs = Vec::new();
    let next = all.find_map(|(step, (id, cursor))| {
        let job = ledger.recall(id).filter(|job| is_wanted(&job.user));
        jobs.extend(job.map(|job| job_view(id, &job, unix_us)));
        (jobs.len() == PAGE_JOBS || step == JOB_STEPS).then_some(cursor)
    });
    JobsPage { jobs, next }
}

pub(super) fn tasks(roster: &Roster, job: &Job, call: &GetTasks, unix_us: u64) -> TasksPage {
    let (mut tasks, mut next) = match call.select {
        Select::Slowest => {
            let slowest = job.activity.running.iter().take(SLOWEST_TASKS);
            (slowest.filter_map(|&(_, at)| task_view(job, at as usize, false)).collect(), None)
        }
        Select::One(id) => {
            let view = job.tasks.get_index_of(&id).and_then(|at| task_view(job, at, true));
            (Vec::from_iter(view), None)
        }
        _ => scan(job, call),
    };
    if let Some(first_left_out) = tasks.drain(fit_in_frame(tasks.iter())..).next() {
        next = Some(first_left_out.index);
    }
    let attempts = tasks.iter().flat_map(|task| &task.history.attempts);
    let mut nodes = std::collections::BTreeMap::new();
    for member in attempts.filter_map(|attempt| roster.member(attempt.node)) {
        nodes.entry(member.info.node.id).or_insert_with(|| member.info.name.clone());
    }
    TasksPage { job: job_view(call.job, job, unix_us), tasks, nodes, next }
}

fn scan(
    job: &Job,
    &GetTasks { select, since, from, .. }: &GetTasks,
) -> (Vec<TaskView>, Option<u32>) {
    let (mut views, mut handles) = (Vec::new(), 0);
    for (step, index) in (from as usize..job.tasks.len()).enumerate() {
        if step == TASK_STEPS || views.len() == PAGE_TASKS || handles > PAGE_HANDLES {
            return (views, Some(index as u32));
        }
        let task = &job.tasks[index];
        let has_failed = matches!(task.outcome(), Some(Outcome::Failed(_)));
        let is_selected = select != Select::Failures || has_failed || task.has_children();
        if task.history.version > since && is_selected {
            handles += task.spec.args.tasks.len();
            views.extend(task_view(job, index, select == Select::WithLogs));
        }
    }
    (views, None)
}

fn job_view(id: JobId, job: &Job, unix_us: u64) -> JobView {
    let (root, activity) = (&job.tasks[0], &job.activity);
    JobView {
        id,
        user: job.user.to_string(),
        call: call_view(&root.spec),
        status: root.history.status,
        submitted_unix_us: activity.submitted_unix_us,
        elapsed: job.outcome().map_or_else(|| activity.age(unix_us), |_| root.history.ended),
        counts: job.counts,
        running: activity.running.len() as u64,
        waiting: activity.waiting,
        failed: activity.failed,
        cancelled: activity.cancelled,
        version: activity.version,
        is_whole: job.tasks.len() as u64 == job.counts.tasks,
    }
}

fn task_view(job: &Job, index: usize, with_logs: bool) -> Option<TaskView> {
    let (&id, task) = job.tasks.get_index(index)?;
    let place = |id| job.tasks.get_index_of(id).map(|index| index as u32);
    let mut history = task.history.clone();
    for attempt in &mut history.attempts {
        match (with_logs, attempt.fate) {
            (false, _) => attempt.log = None,
            (true, Fate::Accepted) => attempt.log = task.log.clone(),
            (true, _) => {}
        }
    }
    let error = match task.outcome() {
        Some(Outcome::Failed(failure)) => Some(start_of(&failure.message)),
        _ => None,
    };
    Some(TaskView {
        id,
        index: index as u32,
        parent: task.parent.as_ref().and_then(place),
        given: task.spec.args.tasks.iter().filter_map(place).collect(),
        call: call_view(&task.spec),
        may_log: task.spec.caps.allows(Cap::Log),
        error,
        history,
    })
}

fn call_view(spec: &Spec) -> CallView {
    let args = &spec.args.value;
    let args = Bytes::copy_from_slice(&args[..args.len().min(ARGS_BYTES)]);
    CallView { entrypoint: start_of(&spec.entrypoint), args }
}

fn start_of(text: &str) -> String {
    text.chars().take(TEXT_CHARS).collect()
}
