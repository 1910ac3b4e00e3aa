//! Finds a job's critical path: the chain of tasks that determined how long it took.
//!
//! The path is walked backwards from the job's end. Each spawn and each result records when its
//! attempt was last woken. Of the tasks that the attempt waited for, the last one to end before
//! that time is the one that woke it. An attempt that was never woken was delayed only by its own
//! start, so the path continues at its parent.

use std::collections::BTreeMap;

use kiln_protocol::watch::{PhaseMarks, TaskStatus, TaskView};
use kiln_types::{Phase, Phases, Span};

use crate::Tasks;

/// A length of time, broken down by what it was spent on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeSplit {
    /// Waiting for a node, or for a slot on it.
    pub queueing: Span,
    /// Waiting for data.
    pub fetching: Span,
    /// Holding a slot.
    pub compute: Span,
    /// Making a result's second copy.
    pub storing: Span,
    /// Running in attempts other than the last.
    pub restarts: Span,
    /// Committing its assignment, waiting for a permit, and the messages between its node and its leader.
    pub commits: Span,
    /// A parent's wait to be woken, by a timer or once its child's end has committed, and waiting for an equal task.
    pub other: Span,
}

impl TimeSplit {
    /// Each part, with its name.
    pub fn parts(&self) -> [(&'static str, Span); 7] {
        [
            ("queueing", self.queueing),
            ("fetching", self.fetching),
            ("compute", self.compute),
            ("storing", self.storing),
            ("restarts", self.restarts),
            ("commits", self.commits),
            ("other", self.other),
        ]
    }

    /// All the parts together.
    pub fn total(&self) -> Span {
        self.parts().into_iter().map(|(_, part)| part).sum()
    }

    /// The sum of the steps' splits.
    pub fn of(steps: &[PathStep]) -> Self {
        let sum = |part: fn(&Self) -> Span| steps.iter().map(|step| part(&step.split)).sum();
        Self {
            queueing: sum(|it| it.queueing),
            fetching: sum(|it| it.fetching),
            compute: sum(|it| it.compute),
            storing: sum(|it| it.storing),
            restarts: sum(|it| it.restarts),
            commits: sum(|it| it.commits),
            other: sum(|it| it.other),
        }
    }
}

/// One task's share of a critical path.
pub struct PathStep<'a> {
    /// The task.
    pub task: &'a TaskView,
    /// The intervals during which the path ran through this task, latest first. A parent has one
    /// between each of its children on the path.
    pub intervals: Vec<(Span, Span)>,
    /// What that time was spent on.
    pub split: TimeSplit,
}

/// A part of a task's life that is on the path.
struct Stretch {
    from: Span,
    until: Span,
    /// What its attempt did meanwhile.
    phases: Phases,
    /// Whether it begins with the end of a task that woke this one.
    is_woken: bool,
}

/// The critical path of `top`, which has ended, in the order that its tasks came onto it. The steps
/// add up to the time from its spawn to its end.
pub fn critical_path<'a>(tasks: &'a Tasks, top: &'a TaskView) -> Vec<PathStep<'a>> {
    let mut awaited = tasks.awaited();
    awaited.values_mut().for_each(|all| all.sort_by_key(|it| (it.history.ended, it.index)));
    let (start, mut stretches) = (top.history.spawned, BTreeMap::<_, (_, Vec<_>)>::new());
    let mut next = Some((top, top.history.ended, last_woke(top), final_marks(top)));
    while let Some((task, until, woke, marks)) = next {
        let candidates = awaited.get_mut(&task.index).zip(woke);
        let waker = candidates.and_then(|(all, woke)| take_waker(task, all, woke.min(until)));
        let from = waker.map_or(task.history.spawned, |it| it.history.ended).max(start).min(until);
        let before = waker.map_or(Phases::default(), |_| marks.at_wake);
        let phases = Phases(std::array::from_fn(|at| marks.total.0[at] - before.0[at]));
        let stretch = Stretch { from, until, phases, is_woken: waker.is_some() };
        stretches.entry(task.index).or_insert((task, Vec::new())).1.push(stretch);
        let parent = task.parent.filter(|&it| it < task.index).and_then(|it| tasks.at(it));
        next = match waker {
            _ if from == start && task.id == top.id => None,
            Some(waker) => Some((waker, from, last_woke(waker), final_marks(waker))),
            None if from == start && task.index < top.index => None,
            None => parent.map(|parent| {
                let marks = task.history.parent_phases.unwrap_or_else(|| final_marks(parent));
                (parent, from, task.history.parent_woke, marks)
            }),
        };
    }
    let step = |(task, stretches): (_, Vec<_>)| PathStep {
        task,
        split: split(task, &stretches),
        intervals: stretches.iter().map(|it| (it.from, it.until)).collect(),
    };
    let mut steps: Vec<_> = stretches.into_values().map(step).collect();
    steps.sort_by_key(|step| step.intervals.last().map(|&(from, _)| from));
    steps
}

fn final_marks(task: &TaskView) -> PhaseMarks {
    let total = task.attempt().map(|it| it.phases).unwrap_or_default();
    PhaseMarks { at_wake: task.history.phases_at_wake.unwrap_or_default(), total }
}

/// When the task was last woken. A cancelled task sends no report, so it is assumed to have been
/// waiting until it ended.
fn last_woke(task: &TaskView) -> Option<Span> {
    let history = &task.history;
    history.woke.or((history.status == TaskStatus::Cancelled).then_some(history.ended))
}

/// Removes and returns the last task in `all` that had ended by the time `by`, if it can have woken
/// `task`. The walk only moves back in time, so the later tasks that this discards are never needed
/// again.
fn take_waker<'a>(task: &TaskView, all: &mut Vec<&'a TaskView>, by: Span) -> Option<&'a TaskView> {
    let has_ended = |it: &&TaskView| it.history.status.has_ended() && it.history.ended <= by;
    let waker = std::iter::from_fn(|| all.pop()).find(has_ended)?;
    let began = task.history.attempts.first()?.began;
    (waker.parent == Some(task.index) || waker.history.ended > began).then_some(waker)
}

fn split(task: &TaskView, stretches: &[Stretch]) -> TimeSplit {
    let within = |began: Span, ended: Span| -> Span {
        stretches.iter().map(|it| it.until.min(ended) - it.from.max(began)).sum()
    };
    let history = &task.history;
    let mut split = TimeSplit::default();
    let total = within(Span::default(), Span::MAX);
    let Some(last) = task.attempt() else {
        if history.status == TaskStatus::Reused {
            split.other = total;
        } else {
            split.queueing = total;
        }
        return split;
    };
    let mut counted_to = Span::default();
    for earlier in history.attempts.iter().take_while(|it| it.number < last.number) {
        split.restarts += within(earlier.began.max(counted_to), earlier.ended.min(last.began));
        counted_to = counted_to.max(earlier.ended);
    }
    let on_node = within(last.began, Span::MAX);
    // The phases are timed on the node and the stretch by the leader, so they may not quite fit.
    let share_of = |Stretch { from, until, phases, .. }: &Stretch, phase| {
        let busy = phases.0.into_iter().sum::<Span>() - phases[Phase::Waiting];
        phases[phase].times(*until - last.began.max(*from), busy)
    };
    // A parent of format 7 has no marks, so each of its stretches has the totals.
    let has_totals = last.phases != Phases::default();
    let share = |phase| {
        let sum = stretches.iter().map(|it| share_of(it, phase)).sum::<Span>();
        if has_totals { sum.min(last.phases[phase]) } else { sum }
    };
    split.queueing = total - on_node - split.restarts + share(Phase::Queueing);
    split.fetching = share(Phase::Fetching);
    split.compute = share(Phase::Computing);
    split.storing = share(Phase::Storing);
    // From an attempt's assignment on, whatever its node has not timed was spent on the way there and back.
    let untimed = |it: &Stretch| it.until - last.began.max(it.from) - it.phases.0.into_iter().sum();
    let from_start = stretches.iter().filter(|it| !it.is_woken && it.phases != Phases::default());
    split.commits = from_start.map(untimed).sum::<Span>().min(total - split.total());
    split.other = total - split.total();
    split
}

#[cfg(test)]
mod tests {
    use kiln_protocol::watch::Fate;

    use super::*;
    use crate::testing::{job, ms, task};

    /// Checks the task index and the milliseconds of each step.
    #[track_caller]
    fn check(views: Vec<TaskView>, expected: &[(u32, u64)]) -> TimeSplit {
        let tasks = job(views);
        let root = tasks.at(0).unwrap();
        let steps = critical_path(&tasks, root);
        let found = steps.iter().map(|step| (step.task.index, step.split.total().ms() as u64));
        assert_eq!(Vec::from_iter(found), expected);
        assert_eq!(TimeSplit::of(&steps).total(), root.history.ended);
        TimeSplit::of(&steps)
    }

    fn woken(mut task: TaskView, parent_woke: Option<u64>, woke: Option<u64>) -> TaskView {
        (task.history.parent_woke, task.history.woke) = (parent_woke.map(ms), woke.map(ms));
        task
    }

    #[test]
    fn the_path_goes_through_the_slowest_of_each_stage() {
        let root = woken(task(0, None, [0, 0, 100]), None, Some(91));
        let first_stage = [task(1, Some(0), [2, 2, 30]), task(2, Some(0), [3, 10, 50])];
        let link = woken(task(3, Some(0), [55, 55, 90]), Some(51), None);
        let split =
            check([&[root], &first_stage[..], &[link]].concat(), &[(0, 18), (2, 47), (3, 35)]);
        assert_eq!((split.queueing, split.compute), (ms(7), ms(93)));
    }

    #[test]
    fn a_child_that_nobody_was_waiting_for_is_not_on_it() {
        let root = woken(task(0, None, [0, 0, 100]), None, Some(99));
        let children = [task(1, Some(0), [1, 1, 79]), task(2, Some(0), [80, 80, 98])];
        check([&[root], &children[..]].concat(), &[(0, 82), (2, 18)]);
    }

    #[test]
    fn it_crosses_to_a_sibling_that_was_joined() {
        let root = woken(task(0, None, [0, 0, 100]), None, Some(99));
        let reader =
            TaskView { given: vec![1], ..woken(task(2, Some(0), [2, 2, 98]), None, Some(71)) };
        check(vec![root, task(1, Some(0), [1, 1, 70]), reader], &[(0, 3), (1, 69), (2, 28)]);
    }

    #[test]
    fn a_lost_attempt_counts_as_a_restart_and_the_wait_after_it_as_queueing() {
        let mut root = task(0, None, [0, 60, 100]);
        let mut lost = task(0, None, [0, 5, 50]).history.attempts.remove(0);
        (lost.number, lost.fate) = (0, Fate::Fenced);
        root.history.attempts.insert(0, lost);
        let split = check(vec![root], &[(0, 100)]);
        assert_eq!((split.queueing, split.restarts, split.compute), (ms(15), ms(45), ms(40)));
    }

    #[test]
    fn time_that_an_attempts_node_has_not_counted_is_spent_on_commits() {
        let mut root = task(0, None, [0, 10, 100]);
        root.history.attempts[0].phases = phases(5, 40);
        root.history.attempts[0].phases[Phase::Waiting] = ms(15);
        let split = check(vec![root], &[(0, 100)]);
        assert_eq!([split.queueing, split.commits, split.other], [15, 30, 15].map(ms));
    }

    fn phases(queueing_ms: u64, computing_ms: u64) -> Phases {
        let mut phases = Phases::default();
        (phases[Phase::Queueing], phases[Phase::Computing]) = (ms(queueing_ms), ms(computing_ms));
        phases
    }

    #[test]
    fn queueing_before_the_join_of_a_given_task_is_on_the_path_only_if_that_task_is_not() {
        // The reader queues from 100 to 700, joins its sibling at 800, and computes for 100 more.
        for (sibling_ended, expected) in [(50, [600, 200]), (800, [0, 100])] {
            let root = woken(task(0, None, [0, 0, 900]), None, Some(900));
            let mut reader = woken(task(2, Some(0), [0, 100, 900]), None, Some(800));
            (reader.given, reader.history.spawned) = (vec![1], ms(100));
            reader.history.attempts[0].phases = phases(600, 200);
            reader.history.phases_at_wake = Some(phases(600, 100));
            let tasks = job(vec![root, task(1, Some(0), [0, 0, sibling_ended]), reader]);
            let steps = critical_path(&tasks, tasks.at(0).unwrap());
            let split = steps.iter().find(|it| it.task.index == 2).unwrap().split;
            assert_eq!([split.queueing, split.compute], expected.map(ms));
        }
    }

    #[test]
    fn a_parent_without_marks_is_not_said_to_compute_for_longer_than_it_did() {
        let mut root = woken(task(0, None, [0, 0, 1000]), None, Some(900));
        root.history.attempts[0].phases = phases(0, 100);
        let split = check(vec![root, task(1, Some(0), [200, 200, 900])], &[(0, 300), (1, 700)]);
        assert_eq!(split.compute, ms(100 + 700));
    }

    #[test]
    fn a_parents_queueing_before_a_spawn_is_on_the_path_through_that_child() {
        let mut root = woken(task(0, None, [0, 0, 1000]), None, Some(900));
        root.history.attempts[0].phases = phases(300, 100);
        root.history.phases_at_wake = Some(phases(300, 0));
        let mut child = task(1, Some(0), [200, 200, 900]);
        child.history.parent_phases =
            Some(PhaseMarks { total: phases(200, 0), ..Default::default() });
        let split = check(vec![root, child], &[(0, 300), (1, 700)]);
        assert_eq!((split.queueing, split.compute), (ms(200), ms(800)));
    }

    #[test]
    fn a_parent_that_queued_before_it_spawned_a_child_off_the_path_is_not_said_to_queue_on_it() {
        // The first child wakes it. It queues from 20 to 620, spawns the third, and waits for the second.
        let mut root = woken(task(0, None, [0, 0, 1000]), None, Some(900));
        root.history.attempts[0].phases = phases(600, 100);
        root.history.attempts[0].phases[Phase::Waiting] = ms(300);
        root.history.phases_at_wake = Some(phases(600, 0));
        let first = [task(1, Some(0), [0, 0, 20]), task(2, Some(0), [0, 0, 900])];
        let third = woken(task(3, Some(0), [620, 620, 630]), Some(20), None);
        let split = check([&[root], &first[..], &[third]].concat(), &[(0, 100), (2, 900)]);
        assert_eq!(split.queueing, ms(0), "queueing that was off the path is shown on it");
    }
}
