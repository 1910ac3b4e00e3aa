//! Copies tasks out of a job, a page at a time.

use bytes::Bytes;
use kiln_ledger::{Job, Roster};
use kiln_protocol::{
    session::fit_in_frame,
    watch::{CallView, Fate, GetTasks, JobView, LongError, Select, TaskView, TasksPage},
};
use kiln_types::{Cap, Failure, JobId, NAMED_OBJECTS, NodeId, ObjectKind, Outcome, Spec};

use crate::archive::references::{command_error, streams_of};

/// A page ends after this many tasks have been looked at, whether or not they were wanted.
/// That keeps the leader's pause to a millisecond or two.
const TASK_STEPS: usize = 10_000;
const PAGE_TASKS: usize = 1_000;
/// A page of tasks that were given many handles ends sooner.
const PAGE_HANDLES: usize = 10_000;
const SLOWEST_TASKS: usize = 10;
/// A compiler's command line names its file only after all its flags.
const ARGS_BYTES: usize = 1536;
const TEXT_CHARS: usize = 200;

pub(super) fn tasks(job: &Job, call: &GetTasks, unix_us: u64) -> TasksPage {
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
    TasksPage { job: job_view(call.job, job, unix_us), tasks, nodes: Default::default(), next }
}

pub(super) fn with_node_names(mut page: TasksPage, roster: &Roster) -> TasksPage {
    let attempts = page.tasks.iter().flat_map(|task| &task.history.attempts);
    if attempts.clone().any(|it| it.node == NodeId::CLIENT) {
        page.nodes.insert(NodeId::CLIENT, "(client)".into());
    }
    for member in attempts.filter_map(|attempt| roster.member(attempt.node)) {
        page.nodes.entry(member.info.node.id).or_insert_with(|| member.info.name.clone());
    }
    page
}

fn scan(
    job: &Job,
    &GetTasks { select, since, from, .. }: &GetTasks,
) -> (Vec<TaskView>, Option<u32>) {
    let (mut views, mut handles) = (Vec::new(), 0);
    for (step, position) in (from as usize..job.tasks.len()).enumerate() {
        if step == TASK_STEPS || views.len() == PAGE_TASKS || handles > PAGE_HANDLES {
            return (views, Some(position as u32));
        }
        let task = &job.tasks[position];
        let has_failed = matches!(task.outcome(), Some(Outcome::Failed(_)));
        let is_selected = select != Select::Failures
            || has_failed
            || task.has_children()
            || command_error(task).is_some();
        if task.history.version > since && is_selected {
            handles += task.spec.args.tasks.len();
            views.extend(task_view(job, position, select == Select::WithLogs));
        }
    }
    (views, None)
}

pub(super) fn job_view(id: JobId, job: &Job, unix_us: u64) -> JobView {
    let (root, activity) = (&job.tasks[0], &job.activity);
    JobView {
        id,
        user: job.user.to_string(),
        options: job.options.clone(),
        pin: None,
        call: call_view(&root.spec),
        status: root.history.status,
        submitted_unix_us: activity.submitted_unix_us,
        elapsed: job.outcome().map_or_else(|| activity.age(unix_us), |_| root.history.ended),
        counts: job.counts,
        running: activity.running.len() as u64,
        waiting: activity.waiting,
        failed: activity.failed + u64::from(command_error(root).is_some()),
        cancelled: activity.cancelled,
        version: activity.version,
    }
}

fn task_view(job: &Job, position: usize, with_logs: bool) -> Option<TaskView> {
    let (&id, task) = job.tasks.get_index(position)?;
    let place = |id| job.tasks.get_index_of(id).map(|position| position as u32);
    let mut history = task.history.clone();
    for attempt in &mut history.attempts {
        match (with_logs, attempt.fate) {
            (false, _) => attempt.log = None,
            (true, Fate::Accepted) => attempt.log = task.log.clone(),
            (true, _) => {}
        }
    }
    let message = match task.outcome() {
        Some(Outcome::Failed(failure)) => Some(failure.message.as_str()),
        _ => None,
    };
    let exit = command_error(task);
    let is_command = exit.is_some() || with_logs && is_command(&task.spec);
    let streams = streams_of(task).filter(|_| is_command && with_logs);
    Some(TaskView {
        id,
        index: position as u32,
        parent: task.parent.as_ref().and_then(place),
        given: task.spec.args.tasks.iter().filter_map(place).collect(),
        call: call_view(&task.spec),
        may_log: task.spec.caps.allows(Cap::Log),
        is_command,
        streams: streams.map(|both| both.map(Clone::clone).into()),
        is_for_client: task.spec.options.is_for_client(),
        is_standing_by: task.live().iter().any(|it| task.is_standing_by(it.number)),
        error: message.map(start_of).or(exit),
        long_error: message.and_then(long_error),
        history,
    })
}

fn is_command(spec: &Spec) -> bool {
    spec.module.handle.kind == ObjectKind::Tree || kiln_command::is_invocation(&spec.args.value)
}

fn call_view(spec: &Spec) -> CallView {
    let args = &spec.args.value;
    let args = Bytes::copy_from_slice(&args[..args.len().min(ARGS_BYTES)]);
    let paths = spec.paths.iter().cloned().chain(std::iter::repeat(String::new()));
    let handles = spec.args.objects.iter().take(NAMED_OBJECTS).map(|object| object.handle);
    CallView { entrypoint: start_of(&spec.entrypoint), args, objects: handles.zip(paths).collect() }
}

fn long_error(message: &str) -> Option<LongError> {
    let (last_left_out, left_out) = message.char_indices().nth_back(TEXT_CHARS)?;
    let end = message[last_left_out + left_out.len_utf8()..].into();
    Some(LongError { len_bytes: message.len(), digest: Failure::digest_of(message), end })
}

fn start_of(text: &str) -> String {
    text.chars().take(TEXT_CHARS).collect()
}
