//! Routes what follows from an entry of the log once it has committed.

use kiln_ledger::{Effect, Submission};
use kiln_protocol::{SubmitError, session::Order};
use kiln_scheduler::SchedulerEvent;

use super::{AfterCommit, Leader, Requester, SubmitReply};
use crate::state::ShardState;

impl Leader {
    /// The oldest pending proposal has been applied to `state`, and had these effects.
    pub(crate) fn on_commit(
        &mut self,
        state: &ShardState,
        effects: impl Iterator<Item = Effect>,
        catalog_reply: Option<kiln_catalog::Reply>,
    ) {
        self.measure_commit(&state.ledger);
        effects.for_each(|effect| self.on_effect(state, effect));
        let (then, room) = self.proposals.pop_committed();
        self.follow_up(state, then, catalog_reply);
        drop(room);
        self.cancels.continue_sweeps(&state.ledger, &mut self.proposals);
        self.admission.admit_while_there_is_room(&state.ledger, &self.scheduler);
    }

    fn follow_up(
        &mut self,
        state: &ShardState,
        then: AfterCommit,
        catalog_reply: Option<kiln_catalog::Reply>,
    ) {
        match then {
            AfterCommit::Nothing => {}
            AfterCommit::Reply(reply) => _ = reply.send(()),
            AfterCommit::Welcome { hello, orders, reply } => {
                self.welcome(state, *hello, orders, reply)
            }
            AfterCommit::Lost(node) => {
                // A hello that was proposed just before the loss may have opened a session since.
                if state.ledger.roster().current(node).is_some() {
                    self.close_session(state, node.id);
                }
                self.has_roster_changed = true;
            }
            AfterCommit::Applied(events) => self.on_applied(state, events),
            AfterCommit::Released(node, attempts) => {
                attempts.into_iter().for_each(|attempt| self.stop(attempt, node));
            }
            AfterCommit::Assigned(placed) => {
                self.tell_scheduler(state, SchedulerEvent::AssignCommitted(placed))
            }
            AfterCommit::Speculated(node) => {
                self.tell_scheduler(state, SchedulerEvent::SpeculateCommitted(node))
            }
            AfterCommit::Reused(tasks) => {
                self.tell_scheduler(state, SchedulerEvent::ReuseCommitted(tasks))
            }
            AfterCommit::Submitted(job, reply) => {
                self.tell_scheduler(state, SchedulerEvent::CreationCommitted(job.job.root()));
                _ = reply.send(submit_reply(state, job));
            }
            AfterCommit::Cancelled(task, reply) => {
                self.cancels.on_committed(&state.ledger, task, Requester::Client(reply));
            }
            AfterCommit::Swept(job) => self.cancels.on_swept(&state.ledger, job),
            AfterCommit::Drained(node, reply) => {
                // The node opens another session at once, which begins from what the roster now says.
                self.close_session(state, node);
                self.has_roster_changed = true;
                _ = reply.send(());
            }
            AfterCommit::Registered { revoked, reply } => {
                if let Some(subject) = revoked {
                    self.sessions.order_all(&Order::Revoked(state.registry.revocation_of(subject)));
                }
                _ = reply.send(());
            }
            AfterCommit::CatalogWritten(reply) => {
                if let Some(answer) = catalog_reply {
                    _ = reply.send(answer);
                }
            }
        }
    }
}

/// What to tell the client whose submit has just been applied.
fn submit_reply(state: &ShardState, job: Box<Submission>) -> SubmitReply {
    if let Some(gone) = state.ledger.gone_for_submit(job.job) {
        return SubmitReply::Decided(Err(SubmitError::Gone(gone)));
    }
    let id = state.ledger.find_job(job.job, job.key).unwrap_or(job.job);
    if let Some(found) = state.ledger.job(id) {
        return SubmitReply::Decided(SubmitReply::on_finding(id, found, &job));
    }
    if let Some((_, segment)) = state.ledger.archive().locate(id) {
        return SubmitReply::Archived(id, segment.clone(), job);
    }
    let refusal = state.ledger.check_submission(&job).err();
    SubmitReply::Decided(Err(refusal
        .expect("the ledger drops a submit for no other reason")
        .into()))
}
