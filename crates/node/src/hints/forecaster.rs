//! Estimates the duration and the inputs of each of an attempt's children.
//!
//! A child's *counterpart* is the matching task in the profile of an earlier job. A child that has
//! one takes its estimates from it. Any other child is estimated from the size of its inputs.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use kiln_hints::Matcher;
use kiln_sandbox::Sandbox;
use kiln_store::Store;
use kiln_types::{Estimate, Hint, Read, Spec, TaskId};
use kiln_worker::Attempt;
use tokio::{
    sync::Mutex,
    task::consume_budget,
    time::{Instant, timeout},
};

use super::{
    Profiles,
    dry_runs::DryRuns,
    primary_input::{SiblingSizes, largest_input_bytes, named_file},
};
use crate::{
    budget::MemoryCharge,
    inputs::{Inputs, inputs_named_by},
};

/// A parent's first children wait this long for its profile. If it has not come by then, none of
/// its children uses it.
const OPEN_WITHIN: Duration = Duration::from_secs(1);
/// A batch of new children waits this long for the sizes of the files that they name.
const MEASURE_WITHIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Forecaster {
    /// The lock is fair, so batches take their turns in the order in which they were spawned.
    parent: Mutex<Option<ParentProfile>>,
    /// Whether the latest child had a counterpart. Such a child is placed where its counterpart
    /// ran, and needs no dry run.
    are_children_known: AtomicBool,
    dry_runs: parking_lot::Mutex<DryRuns>,
    /// What dry runs have found for the children that are waiting for their hints.
    likely_reads: parking_lot::Mutex<HashMap<TaskId, Vec<Read>>>,
    /// What the parent has said of the child that it is spawning, and of those that are waiting.
    next_estimate: parking_lot::Mutex<Option<Estimate>>,
    estimates: parking_lot::Mutex<HashMap<TaskId, Estimate>>,
}

/// What is expected of one child.
pub(crate) struct Forecast {
    pub(crate) hint: Hint,
    /// What it is likely to read, if it has no counterpart and more is known than its spec says.
    pub(crate) likely_inputs: Option<Inputs>,
}

/// What is known of the parent, which is loaded when it first spawns.
struct ParentProfile {
    hint: Hint,
    matcher: Option<(Matcher, MemoryCharge)>,
    /// The value of the arguments of its latest child.
    previous: Option<Bytes>,
    sizes: SiblingSizes,
}

impl ParentProfile {
    async fn open(profiles: &Profiles, attempt: &Attempt) -> Self {
        let (user, mut hint) = (attempt.owner(), attempt.hint());
        let open = async {
            if attempt.id().task.is_root() {
                hint = profiles.find_root(user, attempt.spec()).await?.into();
                hint.job_path = hint.path;
            }
            profiles.open(user, hint.last_run?.children?).await
        };
        let matcher = timeout(OPEN_WITHIN, open).await.ok().flatten();
        Self { hint, matcher, previous: None, sizes: SiblingSizes::default() }
    }
}

impl Forecaster {
    pub(crate) fn estimate_next(&self, estimate: Estimate) {
        *self.next_estimate.lock() = Some(estimate);
    }

    /// Makes a dry run of the child, if that may be useful. Call this on the parent's own thread,
    /// as it spawns.
    pub(crate) fn preview(&self, sandbox: &Sandbox, child: TaskId, spec: &Spec) {
        self.estimates.lock().extend(self.next_estimate.lock().take().map(|it| (child, it)));
        if !self.are_children_known.load(Relaxed) {
            let dry_run = || sandbox.dry_run(child, spec);
            let reads = self.dry_runs.lock().likely_reads(spec, dry_run);
            self.likely_reads.lock().extend(reads.map(|reads| (child, reads)));
        }
    }

    /// Returns a forecast for each of `children`, which must be given in the order in which they
    /// were spawned.
    pub(crate) async fn forecasts(
        &self,
        profiles: &Profiles,
        store: &Store,
        attempt: &Attempt,
        children: &[(TaskId, Spec)],
    ) -> Vec<Forecast> {
        let mut parent = self.parent.lock().await;
        let parent = match &mut *parent {
            Some(parent) => parent,
            unopened => unopened.insert(ParentProfile::open(profiles, attempt).await),
        };
        let mut found = Vec::new();
        for (child, spec) in children {
            let previous = parent.previous.replace(spec.args.value.clone());
            let matcher = parent.matcher.as_mut().map(|(matcher, _)| matcher);
            let hint = matcher.and_then(|it| it.find(spec, previous.as_deref()));
            self.are_children_known.store(hint.is_some(), Relaxed);
            found.push((spec, hint, previous, self.likely_reads.lock().remove(child)));
            consume_budget().await;
        }
        let (own, deadline) = (parent.hint, Instant::now() + MEASURE_WITHIN);
        let forecasts = found.into_iter().map(async |(spec, hint, previous, reads)| {
            if let Some(hint) = hint {
                let hint = Hint { job_path: own.job_path, ..hint };
                return Forecast { hint, likely_inputs: None };
            }
            let likely_inputs = match reads {
                Some(reads) => Some(inputs_named_by(&reads, spec)),
                None => named_file(store, spec, previous.as_deref(), deadline).await,
            };
            let hint = own.of_new_child(largest_input_bytes(spec, likely_inputs.as_ref()));
            Forecast { hint, likely_inputs }
        });
        let (mut forecasts, ()) = tokio::join!(
            join_all(Vec::from_iter(forecasts)),
            self.raise_estimates(profiles, attempt.owner(), children),
        );
        for ((child, _), Forecast { hint, .. }) in children.iter().zip(&mut forecasts) {
            hint.largest_input_bytes = parent.sizes.raise_to_usual(hint.largest_input_bytes);
            *hint = self.estimates.lock().remove(child).map_or(*hint, |it| hint.estimated(it));
        }
        forecasts
    }

    /// Makes each command's estimate at least as long as a step of that name has lately taken.
    async fn raise_estimates(&self, profiles: &Profiles, user: &str, children: &[(TaskId, Spec)]) {
        let is_estimated = |id| self.estimates.lock().contains_key(id);
        let steps = children.iter().filter(|(id, spec)| spec.is_native() && is_estimated(id));
        let (ids, names): (Vec<_>, Vec<_>) = steps.map(|(id, it)| (*id, &*it.entrypoint)).unzip();
        if ids.is_empty() {
            return;
        }
        let times = timeout(MEASURE_WITHIN, profiles.long_steps(user, &names)).await;
        let mut estimates = self.estimates.lock();
        for (id, time) in ids.into_iter().zip(times.unwrap_or_default()) {
            estimates.entry(id).and_modify(|it| it.time = it.time.max(time));
        }
    }
}
