//! Works out the longest path through and after each task of a job that has ended.
//!
//! Only the time spent holding a slot counts, since the waits would differ in another order. The
//! ledger does not know what a parent did with each result. So a child is taken to depend on every
//! sibling that had ended when its parent last woke, and a parent's end on all of its children.

use kiln_ledger::{Job, Task};
use kiln_protocol::watch::{AttemptRecord, Fate, TaskStatus};
use kiln_types::{LastRun, Phase, ProfileId, Span};
use xxhash_rust::xxh3::xxh3_64;

/// Later children are left out, so that a profile takes less than 6 MiB.
pub(crate) const MAX_CHILDREN: usize = 60_000;
/// A task that computes for less than this is never worth starting early.
const BRIEF_MS: f64 = 100.0;

/// A job's tree, in which tasks are identified by their indexes. Parents come before their
/// children.
pub(crate) struct TaskTree<'a> {
    job: &'a Job,
    pub(crate) children: Vec<Vec<usize>>,
}

impl<'a> TaskTree<'a> {
    pub(crate) fn of(job: &'a Job) -> Self {
        let mut children = vec![Vec::new(); job.tasks.len()];
        for (at, task) in job.tasks.values().enumerate().filter(|it| it.1.recomputes.is_none()) {
            let parent = task.parent.and_then(|parent| job.tasks.get_index_of(&parent));
            if let Some(parent) = parent {
                children[parent].push(at);
            }
        }
        Self { job, children }
    }

    /// Whether to store a profile of this task's children. A parent that failed or was cancelled
    /// may not have spawned them all, so its profile is stored only if there is no earlier one to
    /// replace.
    pub(crate) fn has_own_profile(&self, at: usize) -> bool {
        let is_new = |&child: &usize| self.job.tasks[child].hint.last_run.is_none();
        let has_succeeded = self.job.tasks[at].history.status == TaskStatus::Succeeded;
        let children = || self.children[at].iter();
        children().any(|&child| self.has_use_for_hint(child))
            && (has_succeeded || children().all(is_new))
    }

    /// Whether a hint would help this task. A brief leaf with no object arguments needs neither an
    /// early start nor a particular node.
    fn has_use_for_hint(&self, at: usize) -> bool {
        let task = &self.job.tasks[at];
        let is_brief = |it: &AttemptRecord| it.phases[Phase::Computing].ms() < BRIEF_MS;
        let was_brief = task.history.status == TaskStatus::Succeeded
            && task.history.attempts.iter().all(is_brief);
        !was_brief || task.has_children() || !task.spec.args.objects.is_empty()
    }

    pub(crate) fn profile_id(&self, at: usize) -> ProfileId {
        let id = self.job.tasks.get_index(at).map(|(id, _)| id.to_string());
        let hash = xxh3_64(id.unwrap_or_default().as_bytes()).to_le_bytes();
        ProfileId { hash, child_count: self.children[at].len().min(MAX_CHILDREN) as u16 }
    }

    /// What this job shows of a task's own work. `None` if it did not run, or was cut short.
    fn measure(&self, at: usize) -> Option<LastRun> {
        let (task, has_profile) = (&self.job.tasks[at], self.has_own_profile(at));
        let attempts = &task.history.attempts;
        let attempt = attempts.iter().find(|it| it.fate == Fate::Accepted).or(attempts.last())?;
        let computed = attempt.phases[Phase::Computing];
        (has_profile || task.history.status == TaskStatus::Succeeded).then(|| LastRun {
            node: attempt.node,
            computed,
            span: computed,
            after: Span::default(),
            children: has_profile.then(|| self.profile_id(at)),
        })
    }
}

/// For each task, how it fared in this job or, failing that, what its hint said.
pub(crate) fn last_runs(tree: &TaskTree) -> Vec<Option<LastRun>> {
    let tasks = &tree.job.tasks;
    let mut runs = Vec::from_iter((0..tasks.len()).map(|at| tree.measure(at)));
    for (parent, children) in tree.children.iter().enumerate().rev() {
        let Some(mut own) = runs[parent].filter(|_| !children.is_empty()) else { continue };
        let (last_part, mut later) =
            (last_part(&tasks[parent], own.computed), LaterSiblings::default());
        for &at in children.iter().rev() {
            let after = later.longest_after(tasks[at].history.ended);
            if let Some(run) = &mut runs[at] {
                run.after = after + last_part;
            }
            let span = runs[at].or(tasks[at].hint.last_run).map(|run| run.span).unwrap_or_default();
            later.add(tasks[at].history.parent_woke, span + after);
        }
        own.span = own.computed + later.longest;
        runs[parent] = Some(own);
    }
    // Until now, `after` has reached only to the end of the task's parent. This extends it to the
    // end of the job.
    for (parent, children) in tree.children.iter().enumerate() {
        runs[parent] = runs[parent].or(tasks[parent].hint.last_run);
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
fn last_part(parent: &Task, computed: Span) -> Span {
    parent.history.woke.map_or(computed, |woke| computed.min(parent.history.ended - woke))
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
