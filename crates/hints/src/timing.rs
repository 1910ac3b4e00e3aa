//! Works out the longest path through and after each task of a job that has ended.
//!
//! Only the time spent holding a slot counts, since the waits would differ in another order. The
//! ledger does not know what a parent did with each result. So a child is taken to depend on every
//! sibling that had ended when its parent last woke, and a parent's end on all of its children.

use kiln_ledger::{Job, Task};
use kiln_protocol::watch::{AttemptRecord, Fate, TaskHistory, TaskStatus};
use kiln_types::{LastRun, NodeId, Phase, ProfileId, Span};
use xxhash_rust::xxh3::xxh3_64;

/// Later children are left out, so that a profile takes less than 6 MiB.
pub(crate) const MAX_CHILDREN: usize = 60_000;
/// A task that computes for less than this is never worth starting early.
const BRIEF_MS: f64 = 100.0;

/// A job's tree, in which tasks are identified by their indexes. Parents come before their
/// children.
pub(crate) struct TaskTree<'a> {
    job: &'a Job,
    tasks: Vec<TaskFacts>,
    pub(crate) children: Vec<Vec<usize>>,
}

/// What is needed of one task. A huge job's tasks themselves would not all fit in memory unpacked.
struct TaskFacts {
    hinted: Option<LastRun>,
    /// The node of its accepted or last attempt, and how long that computed.
    attempt: Option<(NodeId, Span)>,
    has_succeeded: bool,
    has_use_for_hint: bool,
    parent_woke: Option<Span>,
    woke: Option<Span>,
    ended: Span,
}

impl TaskFacts {
    fn of(task: &Task) -> Self {
        let TaskHistory { status, parent_woke, woke, ended, ref attempts, .. } = task.history;
        let attempt = attempts.iter().find(|it| it.fate == Fate::Accepted).or(attempts.last());
        let has_succeeded = status == TaskStatus::Succeeded;
        let was_brief =
            has_succeeded && attempt.is_none_or(|it| computing_time(task, it).ms() < BRIEF_MS);
        Self {
            hinted: task.hint.last_run,
            attempt: attempt.map(|it| (it.node, computing_time(task, it))),
            has_succeeded,
            // A brief leaf with no object arguments needs neither an early start nor a particular node.
            has_use_for_hint: !was_brief
                || task.has_children()
                || !task.spec.args.objects.is_empty(),
            parent_woke,
            woke,
            ended,
        }
    }
}

/// How long the task computes, by this attempt. One that follows a lost attempt may have replayed much of the work,
/// and the lost one reported no times. If a long task were taken for a short one, the next job would start it last.
fn computing_time(task: &Task, attempt: &AttemptRecord) -> Span {
    let measured = attempt.phases[Phase::Computing];
    let mut lost = task
        .history
        .attempts
        .iter()
        .filter(|it| it.ended <= attempt.began && it.number < attempt.number)
        .peekable();
    match task.hint.last_run {
        _ if lost.peek().is_none() => measured,
        Some(earlier) => measured.max(earlier.computed),
        // A parent's attempts have mostly waited.
        None if task.has_children() => measured,
        None => measured + lost.map(|it| it.ended - it.began).sum(),
    }
}

impl<'a> TaskTree<'a> {
    pub(crate) fn of(job: &'a Job) -> Self {
        let mut children = vec![Vec::new(); job.tasks.len()];
        let mut tasks = Vec::with_capacity(job.tasks.len());
        for task in job.tasks.scan(0) {
            let parent = task.parent.filter(|_| task.recomputes.is_none());
            if let Some(parent) = parent.and_then(|parent| job.tasks.get_index_of(&parent)) {
                children[parent].push(task.position);
            }
            tasks.push(TaskFacts::of(&task));
        }
        Self { job, tasks, children }
    }

    /// Whether to store a profile of this task's children. A parent that failed or was cancelled
    /// may not have spawned them all, so its profile is stored only if there is no earlier one to
    /// replace.
    pub(crate) fn has_own_profile(&self, at: usize) -> bool {
        let is_new = |&child: &usize| self.tasks[child].hinted.is_none();
        let has_succeeded = self.tasks[at].has_succeeded;
        let children = || self.children[at].iter();
        children().any(|&child| self.tasks[child].has_use_for_hint)
            && (has_succeeded || children().all(is_new))
    }

    pub(crate) fn profile_id(&self, at: usize) -> ProfileId {
        let id = self.job.tasks.get_index(at).map(|(id, _)| id.to_string());
        let hash = xxh3_64(id.unwrap_or_default().as_bytes()).to_le_bytes();
        ProfileId { hash, child_count: self.children[at].len().min(MAX_CHILDREN) as u16 }
    }

    /// What this job shows of a task's own work. `None` if it did not run, or was cut short.
    fn measure(&self, at: usize) -> Option<LastRun> {
        let (task, has_profile) = (&self.tasks[at], self.has_own_profile(at));
        let (node, computed) = task.attempt?;
        (has_profile || task.has_succeeded).then(|| LastRun {
            node,
            computed,
            span: computed,
            after: Span::default(),
            children: has_profile.then(|| self.profile_id(at)),
        })
    }
}

/// For each task, how it fared in this job or, failing that, what its hint said.
pub(crate) fn last_runs(tree: &TaskTree) -> Vec<Option<LastRun>> {
    let tasks = &tree.tasks;
    let mut runs = Vec::from_iter((0..tasks.len()).map(|at| tree.measure(at)));
    for (parent, children) in tree.children.iter().enumerate().rev() {
        let Some(mut own) = runs[parent].filter(|_| !children.is_empty()) else { continue };
        let (last_part, mut later) =
            (last_part(&tasks[parent], own.computed), LaterSiblings::default());
        for &at in children.iter().rev() {
            let after = later.longest_after(tasks[at].ended);
            if let Some(run) = &mut runs[at] {
                run.after = after + last_part;
            }
            let span = runs[at].or(tasks[at].hinted).map(|run| run.span).unwrap_or_default();
            later.add(tasks[at].parent_woke, span + after);
        }
        own.span = own.computed + later.longest;
        runs[parent] = Some(own);
    }
    // Until now, `after` has reached only to the end of the task's parent. This extends it to the
    // end of the job.
    for (parent, children) in tree.children.iter().enumerate() {
        runs[parent] = runs[parent].or(tasks[parent].hinted);
        let after_parent = runs[parent].map(|run| run.after).unwrap_or_default();
        for &at in children {
            if let Some(run) = &mut runs[at] {
                run.after += after_parent;
            }
        }
    }
    runs
}

/// How much of what a parent `computed` came after it last woke.
fn last_part(parent: &TaskFacts, computed: Span) -> Span {
    parent.woke.map_or(computed, |woke| computed.min(parent.ended - woke))
}

/// The paths that begin with the siblings that were spawned later than the one in hand.
#[derive(Default)]
struct LaterSiblings {
    /// When their parent had woken, latest first, and the longest path that began then or since.
    by_wake: Vec<(Span, Span)>,
    longest: Span,
}

impl LaterSiblings {
    fn add(&mut self, parent_woke: Option<Span>, path: Span) {
        self.longest = self.longest.max(path);
        let Some(woke) = parent_woke else { return };
        // Wake times are measured with some jitter, so this forces them into spawn order.
        let woke = self.by_wake.last().map_or(woke, |&(later, _)| later.min(woke));
        self.by_wake.push((woke, self.longest));
    }

    /// The longest path that begins with a sibling which may have waited for a task that `ended` at
    /// this time.
    fn longest_after(&self, ended: Span) -> Span {
        let count = self.by_wake.partition_point(|&(woke, _)| woke >= ended);
        self.by_wake[..count].last().map(|&(_, path)| path).unwrap_or_default()
    }
}
