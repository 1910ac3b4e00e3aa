//! The scheduler's half of the rule for progress: a task that has had a node gets one again, whether or
//! not any has room. There it gets turns at a slot (`worker/slots/turns.rs`).
//!
//! The tasks that hold the slots may never end until it has run. It may be their ancestor, and about to
//! cancel them, or their ancestor may be waiting for it. They may be reading the result that it is to
//! recompute. Nothing can tell, so this does not try to. Instead each of a job's overdue tasks waits a
//! little longer than the last, so that those which keep coming back cannot keep the rest from the slots.
//! Each restarted parent that ends shows that the turns are of use, and lets more through with no pause.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::{Duration, Instant},
};

use kiln_ledger::{Job, Ledger, Task};
use kiln_types::{AttemptId, JobId, NodeRef, TaskId};

use crate::{Placement, WaitingTask, tasks::find};

/// A parent or a recomputation waits this long for a free slot, which is better and usually comes sooner.
const URGENT_WAITS: Duration = Duration::from_secs(1);
/// Any other task waits this long, since it is less likely to be in the way, and may compute for long.
const OTHER_WAITS: Duration = Duration::from_secs(10);
/// Of parents that lose their node together, the one nearest the root goes first.
const WAIT_PER_LEVEL: Duration = Duration::from_millis(20);
const DEEPEST_LEVEL: u32 = 50;
/// How much longer each pause between a job's overdue tasks is than the one before.
const PAUSE_STEP: Duration = Duration::from_millis(250);
/// Each search for a node may look through the whole roster, so only a few are made at a time.
const SEARCHES_PER_TICK: usize = 4;
const PASSES_PER_END: u32 = 2;
const MAX_PASSES: u32 = 64;

#[derive(Default)]
pub(crate) struct Overdue {
    /// When to look at each task next, when it is overdue, and its last attempt.
    checks: BTreeSet<(Instant, Instant, AttemptId)>,
    pauses: HashMap<JobId, Pause>,
    /// The overdue tasks whose assignments have yet to commit.
    pub(crate) placed: HashSet<TaskId>,
}

struct Pause {
    length: Duration,
    ends: Instant,
    /// How many overdue tasks may follow each other with no pause.
    passes: u32,
}

impl Overdue {
    /// Call this whenever a task begins to wait for a node.
    pub(crate) fn note_waiting(&mut self, id: TaskId, task: &Task, now: Instant) {
        let wait = match task.attempts {
            _ if task.recomputes.is_some() => URGENT_WAITS,
            0 => return,
            _ if task.has_children() => {
                URGENT_WAITS + WAIT_PER_LEVEL * task.depth.min(DEEPEST_LEVEL)
            }
            _ => OTHER_WAITS,
        };
        self.checks.insert((now + wait, now + wait, AttemptId { task: id, number: task.attempts }));
    }

    /// Finds nodes for some of the tasks that have waited too long, and takes those out of the queue.
    pub(crate) fn place(
        &mut self,
        ledger: &Ledger,
        placement: &mut Placement,
        now: Instant,
    ) -> Vec<(TaskId, NodeRef)> {
        let (mut placed, mut searches) = (Vec::new(), 0);
        while searches < SEARCHES_PER_TICK
            && self.checks.first().is_some_and(|&(at, ..)| at <= now)
            && let Some((_, due, last)) = self.checks.pop_first()
        {
            let id = last.task;
            let Some((job, task)) = find(ledger, id) else { continue };
            // The node that is being asked for a place may refuse it.
            if task.attempts == last.number && placement.asks.is_to_start(id) {
                self.checks.insert((now + PAUSE_STEP, due, last));
                continue;
            }
            if task.attempts != last.number || !placement.shares.is_waiting(id) {
                continue;
            }
            // Only a recomputation has had no attempt, and that cannot keep coming back.
            let is_restart = task.attempts > 0;
            if let Some(pause) = self.pauses.get(&id.job).filter(|it| is_restart && it.ends > now) {
                self.checks.insert((pause.ends, due, last));
                continue;
            }
            // A job that has no slot is in nobody's way, and gets one by its share.
            let is_in_the_way = task.recomputes.is_some()
                || placement.shares.share_rank(&job.user, id.job).job_load > 0;
            searches += usize::from(is_in_the_way);
            match is_in_the_way.then(|| place_anywhere(ledger, placement, id, job, task)).flatten()
            {
                Some(node) => {
                    placed.push((id, node));
                    if is_restart {
                        self.pause(id.job, now);
                    }
                }
                None => _ = self.checks.insert((now + URGENT_WAITS + (now - due) / 4, due, last)),
            }
        }
        self.pauses.retain(|_, pause| now < pause.ends + OTHER_WAITS);
        self.placed.extend(placed.iter().map(|&(task, _)| task));
        placed
    }

    /// Call this whenever a task ends.
    pub(crate) fn note_end(&mut self, job: JobId, task: &Task) {
        if task.attempts > 1
            && task.has_children()
            && task.has_accepted_attempt()
            && let Some(pause) = self.pauses.get_mut(&job)
        {
            pause.length = Duration::ZERO;
            pause.passes = MAX_PASSES.min(pause.passes + PASSES_PER_END);
        }
    }

    fn pause(&mut self, job: JobId, now: Instant) {
        if let Some(pause) = self.pauses.get_mut(&job).filter(|it| it.passes > 0) {
            (pause.passes, pause.ends) = (pause.passes - 1, now);
            return;
        }
        let length = self.pauses.get(&job).map_or(Duration::ZERO, |it| it.length) + PAUSE_STEP;
        self.pauses.insert(job, Pause { length, ends: now + length, passes: 0 });
    }
}

/// Prefers a node where the task's job computes, since a slot that it takes there costs other jobs nothing.
fn place_anywhere(
    ledger: &Ledger,
    placement: &mut Placement,
    id: TaskId,
    job: &Job,
    task: &Task,
) -> Option<NodeRef> {
    let Placement { farm, shares, .. } = placement;
    let computes_on = |node| {
        let mut attempts = ledger.roster().member(node).into_iter().flat_map(|it| &it.attempts);
        attempts.any(|it| it.task.job == id.job && shares.is_charged(it.task, node))
    };
    let waiting = WaitingTask::from_ledger(id, job, task);
    let node = farm.reserve_busy(&waiting, computes_on)?;
    shares.withdraw(id);
    shares.charge(&job.user, id, node.id, farm.slots_for(node.id, waiting.cores));
    Some(node)
}
