//! One attempt's part in reuse by observation.

use std::{collections::HashMap, mem, sync::Arc};

use kiln_observation::{Match, Recorder};
use kiln_types::{Equivalent, Outcome, Spec, TaskId};
use kiln_worker::Attempt;
use parking_lot::Mutex;

use super::{
    Observations, has_record,
    save::{CachedChild, UnsavedRecord},
};

pub(crate) struct Observer {
    observations: Arc<Observations>,
    attempt: Arc<Attempt>,
    /// What the guest observed, once it has succeeded.
    recorder: Mutex<Option<Recorder>>,
    children: Mutex<HashMap<TaskId, CachedChild>>,
}

impl Observer {
    pub(crate) fn new(observations: Arc<Observations>, attempt: Arc<Attempt>) -> Self {
        Self { observations, attempt, recorder: Mutex::default(), children: Mutex::default() }
    }

    pub(crate) fn is_recording(&self) -> bool {
        self.attempt.job_reuses() && has_record(self.attempt.spec())
    }

    /// For each child, an earlier task whose result is good for it.
    pub(crate) async fn find_equivalents(
        &self,
        children: &[(TaskId, Spec)],
    ) -> Vec<Option<Equivalent>> {
        if !self.attempt.job_reuses() {
            return vec![None; children.len()];
        }
        let specs = Vec::from_iter(children.iter().map(|(_, spec)| spec));
        let matches = self.observations.find(self.attempt.owner(), &specs).await;
        let equivalents = matches.iter().map(|found| Some(found.as_ref()?.equivalent)).collect();
        if self.is_recording() {
            let recorded = children.iter().zip(matches).filter(|((_, spec), _)| has_record(spec));
            let records = recorded.map(|((id, spec), found)| (*id, self.cached_child(spec, found)));
            self.children.lock().extend(records);
        }
        equivalents
    }

    fn cached_child(&self, spec: &Spec, mut found: Option<Match>) -> CachedChild {
        let charge = found.as_mut().and_then(|Match { record, .. }| {
            let size_bytes = record.as_ref()?.args.size_bytes();
            let charge = self.observations.found.charge(self.attempt.owner(), size_bytes);
            record.take_if(|_| charge.is_none());
            charge
        });
        CachedChild { key: spec.reuse_key(), found, _charge: charge }
    }

    /// Keeps what a guest observed for [`Self::save`]. It comes from `Guest::succeed` in `sandbox/guest/run.rs`.
    pub(crate) fn observed(&self, recorder: Recorder) {
        *self.recorder.lock() = Some(recorder);
    }

    /// Stores the attempt's record in the background, if it has succeeded and was not tainted, and
    /// once the ledger has accepted its `outcome`. Call this before [`Attempt::finish`].
    pub(crate) fn save(&self, outcome: &Outcome) {
        let Some(recorder) = self.recorder.lock().take() else { return };
        if let Outcome::Succeeded(result) = outcome
            && !self.attempt.is_tainted()
        {
            let (user, spec) = (self.attempt.owner().clone(), self.attempt.spec().clone());
            let (result, children) = (result.digest(), mem::take(&mut *self.children.lock()));
            let unsaved = UnsavedRecord { user, spec, result, recorder, children };
            self.observations.save(unsaved, self.attempt.acceptance());
        }
    }
}
