//! Answers a leader's asks for places, and keeps places only for a leader whose permits come in time.

use kiln_protocol::{
    control::ControlRequest,
    session::{Ask, LoadReport, NodeLoad},
};

use super::OpenSession;
use crate::state::{ShardOutbox, WorkerState};

impl OpenSession<'_> {
    /// Call this whenever the session has taken the worker's lock.
    pub(super) fn answer_asks(&mut self, state: &mut WorkerState) {
        if state.places.lacks_permit(self.shard) && self.has_permit() {
            self.review_permit(state);
        }
        if self.control.asks.is_empty() {
            return;
        }
        let answer = |ask: Ask| (ask.task, state.places.answer(self.shard, &ask, &state.slots));
        let answers = Vec::from_iter(self.control.asks.drain(..).map(answer));
        state.load_changed();
        // An equal report may still be on its way, on the other connection.
        let load = state.load_for(self.shard, self.starts_seen);
        let report = self.report(load, state.outbox(self.shard));
        self.control
            .unsent
            .extend([ControlRequest::Load(report), ControlRequest::Answers(answers)]);
    }

    /// Call this whenever a renewal is due, whether or not one is sent.
    pub(super) fn review_permit(&self, state: &mut WorkerState) {
        if state.places.set_has_permit(self.shard, self.has_permit()) {
            state.load_changed();
        }
    }

    fn has_permit(&self) -> bool {
        self.shared.lease(self.shard).lets_start(self.shared.config.clock.now())
    }

    /// Numbers a load report, which the caller must send.
    pub(super) fn report(&mut self, load: NodeLoad, outbox: &mut ShardOutbox) -> LoadReport {
        outbox.believed_free = if load.spare > 0 { load.free } else { 0 };
        let number = self.reported.map_or(0, |last| last.number + 1);
        *self.reported.insert(LoadReport { number, load })
    }
}
