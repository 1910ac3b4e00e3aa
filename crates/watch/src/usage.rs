//! How a job used its slots, and whether it had as many as the cluster could give.

use std::collections::{BTreeMap, BTreeSet};

use kiln_protocol::watch::{AttemptRecord, Fate, TaskView};
use kiln_types::{Phase, Phases, Span};

use crate::{Tasks, TimeSplit, label, time};

/// A job that holds this share of the slots counts as filling the cluster. Tasks take a moment to
/// start and to end, so even a full cluster is never used entirely.
const FULL_SHARE: f64 = 0.7;
/// Less queueing than this on the critical path needs no explanation.
const NOTABLE_QUEUEING_SHARE: f64 = 0.25;
/// Tasks that compute for less than this on average may not fill the slots, however many are queued.
const SHORT_TASK_MS: f64 = 100.0;

/// The slots that a task and its descendants held, in attempts whose times are known.
pub struct SlotUse {
    /// The totals for each entrypoint, with the largest compute time first.
    pub entrypoints: Vec<EntrypointUse>,
    /// How many slots were held on average, from the task's spawn to its end.
    pub mean_slots: f64,
    /// How many more may have been held, by attempts that were stopped and whose times are not known.
    pub unknown_slots: f64,
    /// For how long these tasks alone held nearly all the slots.
    pub full: Span,
    /// How many slots the cluster has now, which may differ from when the job ran.
    pub cluster_slots: u64,
}

/// The tasks of one entrypoint.
#[derive(Default)]
pub struct EntrypointUse {
    /// Its name.
    pub entrypoint: String,
    /// How many of its tasks held a slot.
    pub tasks: u64,
    /// Their total compute time, which may be more than a [`Span`] holds.
    pub compute_ms: f64,
    /// The longest compute time of one task.
    pub longest: Span,
    /// That task's index.
    pub slowest_index: u32,
    /// That task's call.
    pub slowest_label: String,
}

impl SlotUse {
    /// Adds up `top`, which has ended, and all its descendants.
    pub fn of(tasks: &Tasks, top: &TaskView, cluster_slots: u64) -> Self {
        let mut by_name = BTreeMap::<&str, EntrypointUse>::new();
        let parents = BTreeSet::from_iter(tasks.iter().filter_map(|task| task.parent));
        let mut unknown_ms = 0.0;
        for task in tasks.subtree(top) {
            // A parent spends most of its time waiting, which takes no slot.
            if !parents.contains(&task.index) {
                let stopped = task.history.attempts.iter().filter(|it| has_no_times(it));
                unknown_ms += stopped.map(|it| (it.ended - it.began).ms()).sum::<f64>();
            }
            let attempts = task.history.attempts.iter();
            let compute: Span = attempts.map(|attempt| attempt.phases[Phase::Computing]).sum();
            if task.history.attempts.iter().any(|attempt| !has_no_times(attempt)) {
                let entrypoint = &task.call.entrypoint;
                let new = || EntrypointUse { entrypoint: entrypoint.clone(), ..Default::default() };
                let total = by_name.entry(entrypoint).or_insert_with(new);
                total.tasks += 1;
                total.compute_ms += compute.ms();
                if compute > total.longest || total.tasks == 1 {
                    (total.longest, total.slowest_index) = (compute, task.index);
                    total.slowest_label = label(&task.call);
                }
            }
        }
        let mut entrypoints = Vec::from_iter(by_name.into_values());
        entrypoints.sort_by(|a, b| b.compute_ms.total_cmp(&a.compute_ms));
        // The sum of no floats is -0.0, which would be shown with its sign.
        let compute_ms = entrypoints.iter().fold(0.0, |sum, it| sum + it.compute_ms);
        let elapsed_ms = (top.history.ended - top.history.spawned).ms().max(f64::MIN_POSITIVE);
        let (mean_slots, unknown_slots) = (compute_ms / elapsed_ms, unknown_ms / elapsed_ms);
        let full = time_with(FULL_SHARE * cluster_slots as f64, &tasks.subtree(top));
        Self { entrypoints, mean_slots, unknown_slots, full, cluster_slots }
    }

    /// Whether these tasks alone kept the cluster's slots busy.
    pub fn filled_the_cluster(&self) -> bool {
        self.would_fill(self.mean_slots)
    }

    fn would_fill(&self, slots: f64) -> bool {
        self.cluster_slots > 0 && slots >= FULL_SHARE * self.cluster_slots as f64
    }

    /// The tasks' mean compute time, if they are short and outnumber the slots.
    fn mean_ms_if_many_and_short(&self) -> Option<f64> {
        let count: u64 = self.entrypoints.iter().map(|it| it.tasks).sum();
        let mean_ms = self.entrypoints.iter().map(|it| it.compute_ms).sum::<f64>() / count as f64;
        (count > self.cluster_slots && mean_ms < SHORT_TASK_MS).then_some(mean_ms)
    }

    /// A sentence or two for people. `path` is the critical path's split.
    pub fn summary(&self, path: TimeSplit) -> String {
        let Self { mean_slots, cluster_slots, .. } = self;
        let held = format!("held {mean_slots:.1} of its {cluster_slots} slots on average");
        let has_queued = path.queueing.ms() > NOTABLE_QUEUEING_SHARE * path.total().ms();
        match (has_queued, self.filled_the_cluster()) {
            (_, true) => format!(
                "The cluster was full: these tasks {held}. More slots or less work would be quicker."
            ),
            _ if self.would_fill(mean_slots + self.unknown_slots) => format!(
                "The cluster may have been full. These tasks {held}, not counting cancelled \
                 attempts whose times are no longer known."
            ),
            (true, false) if self.full.ms() >= FULL_SHARE * path.queueing.ms() => format!(
                "These tasks waited behind each other. They filled the cluster for {}, and {held}.",
                time(self.full)
            ),
            (true, false) => match self.mean_ms_if_many_and_short() {
                Some(mean_ms) => format!(
                    "These tasks computed for only {mean_ms:.1}ms each, and {held}. If nothing else \
                     had the slots, the limit was how fast they could be started."
                ),
                None => format!(
                    "The cluster was not filled by these tasks, which {held}. For {} the slots that \
                     suited them were busy, or were down.",
                    time(path.queueing)
                ),
            },
            (false, false) => format!("The cluster's size was no limit: these tasks {held}."),
        }
    }
}

/// Whether it was stopped before its node had said what it did.
fn has_no_times(attempt: &AttemptRecord) -> bool {
    attempt.fate == Fate::Cancelled && attempt.phases == Phases::default()
}

/// For how long at least `slots` of the tasks' attempts were computing. Each is taken to have computed
/// without a break, just before it stored its result.
fn time_with(slots: f64, tasks: &[&TaskView]) -> Span {
    let mut changes = BTreeMap::<Span, i32>::new();
    for attempt in tasks.iter().flat_map(|task| &task.history.attempts) {
        let until = attempt.ended - attempt.phases[Phase::Storing];
        *changes.entry(until - attempt.phases[Phase::Computing]).or_default() += 1;
        *changes.entry(until).or_default() -= 1;
    }
    let mut held = 0;
    let stretches = changes.iter().zip(changes.keys().skip(1));
    let full = stretches.filter_map(|((&from, change), &until)| {
        held += change;
        (f64::from(held) >= slots).then(|| until - from)
    });
    full.sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{job, ms, task};

    #[test]
    fn a_wait_is_blamed_on_the_jobs_own_tasks_only_if_they_filled_the_cluster() {
        for (others, cause) in [(12, "waited behind each other"), (2, "were busy, or were down")] {
            let mut views = vec![task(0, None, [0, 2000, 2000])];
            views.extend((1..=others).map(|index| task(index, Some(0), [0, 0, 1000])));
            views.push(task(others + 1, Some(0), [0, 1000, 2000]));
            let tasks = job(views);
            let path = TimeSplit { queueing: ms(1000), compute: ms(1000), ..TimeSplit::default() };
            let summary = SlotUse::of(&tasks, tasks.at(0).unwrap(), 12).summary(path);
            assert!(summary.contains(cause), "{summary}");
        }
    }

    #[test]
    fn a_task_that_computed_for_no_measurable_time_is_counted() {
        let tasks = job(vec![task(0, None, [0, 0, 9]), task(1, Some(0), [0, 5, 5])]);
        let used = SlotUse::of(&tasks, tasks.at(0).unwrap(), 2);
        assert_eq!(used.entrypoints.iter().map(|it| it.tasks).sum::<u64>(), 2);
    }

    #[test]
    fn the_wait_of_many_short_tasks_is_not_blamed_on_busy_or_absent_nodes() {
        let mut views = vec![task(0, None, [0, 1000, 1000])];
        views.extend((1..=100).map(|it| task(it as u32, Some(0), [0, 10 * it - 1, 10 * it])));
        let tasks = job(views);
        let path = TimeSplit { queueing: ms(999), compute: ms(1), ..TimeSplit::default() };
        let summary = SlotUse::of(&tasks, tasks.at(0).unwrap(), 12).summary(path);
        assert!(summary.contains("only 1.0ms each") && !summary.contains("busy"), "{summary}");
    }
}
