//! One attempt's part in reuse by observation.

use std::{collections::HashMap, mem, sync::Arc};

use kiln_observation::{Match, Recorder};
use kiln_types::{Spec, SpecHash, TaskId};
use kiln_worker::Attempt;
use parking_lot::Mutex;

use super::{
    Observations, has_record,
    save::{ChildRecord, UnsavedRecord},
};

pub(crate) struct Observer {
    observations: Arc<Observations>,
    attempt: Arc<Attempt>,
    /// What the guest observed, once it has succeeded.
    recorder: Mutex<Option<Recorder>>,
    children: Mutex<HashMap<TaskId, ChildRecord>>,
}

impl Observer {
    pub(crate) fn new(observations: Arc<Observations>, attempt: Arc<Attempt>) -> Self {
        Self { observations, attempt, recorder: Mutex::default(), children: Mutex::default() }
    }

    pub(crate) fn is_recording(&self) -> bool {
        self.attempt.job_reuses() && has_record(self.attempt.spec())
    }

    /// For each child, the reuse key of an earlier task whose result is good for it.
    pub(crate) async fn find_equivalents(
        &self,
        children: &[(TaskId, Spec)],
    ) -> Vec<Option<SpecHash>> {
        if !self.attempt.job_reuses() {
            return vec![None; children.len()];
        }
        let specs = Vec::from_iter(children.iter().map(|(_, spec)| spec));
        let matches = self.observations.find(self.attempt.owner(), &specs).await;
        let keys = matches.iter().map(|found| Some(found.as_ref()?.key)).collect();
        if self.is_recording() {
            let recorded = children.iter().zip(matches).filter(|((_, spec), _)| has_record(spec));
            let records = recorded.map(|((id, spec), found)| (*id, self.child_record(spec, found)));
            self.children.lock().extend(records);
        }
        keys
    }

    fn child_record(&self, spec: &Spec, found: Option<Match>) -> ChildRecord {
        let Some(Match { record, shape, .. }) = found else {
            return ChildRecord::Stored(spec.reuse_key());
        };
        let kept = record.and_then(|record| {
            let size_bytes = record.args.size_bytes();
            let charge = self.observations.found.charge(self.attempt.owner(), size_bytes)?;
            Some(ChildRecord::Found(record, charge))
        });
        kept.unwrap_or(ChildRecord::Stored(shape))
    }

    /// Keeps what a guest observed for [`Self::save`]. It comes from `Guest::succeed` in `sandbox/guest/run.rs`.
    pub(crate) fn observed(&self, recorder: Recorder) {
        *self.recorder.lock() = Some(recorder);
    }

    /// Stores the attempt's record in the background, if it succeeded and was not tainted.
    ///
    /// That need not wait for the ledger. A record is true whichever attempt is accepted, and it
    /// leads to a result only once one has been.
    pub(crate) fn save(&self) {
        let Some(recorder) = self.recorder.lock().take() else { return };
        if !self.attempt.is_tainted() {
            let (user, spec) = (self.attempt.owner().clone(), self.attempt.spec().clone());
            let children = mem::take(&mut *self.children.lock());
            self.observations.save(UnsavedRecord { user, spec, recorder, children });
        }
    }
}
