//! Routes the calls of clients, operators and other nodes.

use kiln_ledger::{Archival, LedgerCommand, RosterMember, Submission};
use kiln_net::Peer;
use kiln_protocol::{DrainNode, DrainStep, Liveness, open_jobs::AwaitEnds};
use kiln_scheduler::SchedulerEvent;
use kiln_types::{HoldEpoch, TaskId};

use super::{AfterCommit, Leader, LeaderCall, SubmitReply, message::ReplySender, recompute};
use crate::{
    access::is_hidden,
    audit,
    state::{ShardState, StateChange},
};

impl Leader {
    pub(super) fn on_call(&mut self, state: &ShardState, call: LeaderCall) {
        let ledger = &state.ledger;
        match call {
            LeaderCall::Admit { applicant, reply } => {
                self.admission.request(ledger, &self.scheduler, applicant, reply);
            }
            LeaderCall::Submit { held, .. } | LeaderCall::Feed { held: Some(held), .. }
                if !self.proposals.is_in_time(&state.catalog, held) => {}
            LeaderCall::Submit { job, event, room, reply, .. } => {
                self.proposals.audit(&state.audit, event);
                self.submit(state, job, reply);
                self.proposals.keep_until_committed(room);
            }
            LeaderCall::AwaitEnd { task, asker, reply } => {
                self.await_end(state, task, &asker, reply)
            }
            LeaderCall::AwaitEnds { call, asker, reply } => {
                self.await_ends(state, call, &asker, reply)
            }
            LeaderCall::Feed { command, room, reply, .. } => {
                self.proposals.propose(vec![*command], AfterCommit::Reply(reply));
                self.proposals.keep_until_committed(room);
            }
            LeaderCall::Cancel { task, reply } => {
                let then = AfterCommit::Cancelled(task, reply);
                self.proposals.propose(vec![LedgerCommand::Cancel { task }], then);
            }
            LeaderCall::Commit { command, reply } => {
                self.proposals.propose(vec![*command], AfterCommit::Reply(reply))
            }
            LeaderCall::Archive { archival, held, reply } => {
                self.archive(state, archival, held, reply)
            }
            LeaderCall::Drain { call, asker, reply } => self.drain(state, call, &asker, reply),
            LeaderCall::WriteCatalog { command, asker, room, reply } => {
                for event in audit::on_catalog(&state.catalog, &asker, &command) {
                    self.proposals.audit(&state.audit, Some(event));
                }
                self.proposals.propose_change(
                    StateChange::Catalog(command),
                    AfterCommit::CatalogWritten(reply),
                );
                self.proposals.keep_until_committed(room);
            }
            LeaderCall::WriteRegistry { command, event, reply } => {
                self.proposals.audit(&state.audit, event);
                let then = AfterCommit::Registered { revoked: command.revokes(), reply };
                self.proposals.propose_change(StateChange::Registry(*command), then);
            }
            LeaderCall::WriteSettings { command, event, reply } => {
                self.proposals.audit(&state.audit, event);
                self.proposals
                    .propose_change(StateChange::Settings(command), AfterCommit::Reply(reply));
            }
            LeaderCall::Audit { event, reply } => {
                self.proposals.propose_audit(event, AfterCommit::Reply(reply))
            }
            LeaderCall::ClaimKeys { claims, reply } => {
                _ = reply.send(claims.into_iter().map(|claim| self.claims.claim(claim)).collect());
            }
            LeaderCall::GetProgress { call, reply } => _ = reply.send(self.follow(state, &call)),
            LeaderCall::Recompute { call, reply } => {
                let missed = &mut self.lost_results.missed;
                _ = reply.send(recompute::recover_all(ledger, &mut self.proposals, missed, &call));
            }
            LeaderCall::Gossip { gossip, reply } => {
                self.tell_scheduler(state, SchedulerEvent::Gossip(gossip));
                _ = reply.send(());
            }
        }
    }

    fn submit(
        &mut self,
        state: &ShardState,
        job: Box<Submission>,
        reply: ReplySender<SubmitReply>,
    ) {
        self.tell_scheduler(state, SchedulerEvent::SubmitProposed(&job));
        let looked_up = Some(job.job.root()).filter(|&root| self.scheduler.is_awaiting_reuse(root));
        let commands = vec![LedgerCommand::Submit(Submission::clone(&job))];
        self.proposals.propose_creation(looked_up, commands, AfterCommit::Submitted(job, reply));
    }

    fn await_end(
        &mut self,
        state: &ShardState,
        task: TaskId,
        asker: &Peer,
        reply: ReplySender<()>,
    ) {
        let ledger = &state.ledger;
        if ledger.job(task.job).is_some_and(|job| is_hidden(job, asker)) {
            _ = reply.send(());
        } else if ledger.task(task).is_some_and(|task| task.outcome().is_none()) {
            self.waiters.add_client(task, reply);
        } else {
            self.results.wake_once_recorded(ledger, task, reply);
        }
    }

    fn await_ends(
        &mut self,
        state: &ShardState,
        call: AwaitEnds,
        asker: &Peer,
        reply: ReplySender<()>,
    ) {
        let job = state.ledger.job(call.job).filter(|it| *it.user == asker.name && it.is_open());
        match job
            .is_some_and(|it| it.outcome().is_none() && it.listed_end_count() <= call.known_count)
        {
            true => self.waiters.add_follower(call.job, reply),
            false => _ = reply.send(()),
        }
    }

    fn archive(
        &mut self,
        state: &ShardState,
        archival: Box<Archival>,
        held: HoldEpoch,
        reply: ReplySender<()>,
    ) {
        self.ask_after_holders(state, &archival.receipts, None);
        let is_in_time = self.proposals.is_in_time(&state.catalog, held);
        let commands = Vec::from_iter(is_in_time.then_some(LedgerCommand::Archive(archival)));
        self.proposals.propose(commands, AfterCommit::Reply(reply))
    }

    fn drain(&mut self, state: &ShardState, call: DrainNode, asker: &Peer, reply: ReplySender<()>) {
        let DrainNode { node, step, version, .. } = call;
        let event = audit::on_node(state.ledger.roster(), asker, self.io.shard, node, step);
        self.proposals.audit(&state.audit, event);
        let member = state.ledger.roster().member(node);
        let commands = match step {
            DrainStep::Begin => vec![LedgerCommand::Drain { node, draining: true, version }],
            DrainStep::Undo => vec![LedgerCommand::Drain { node, draining: false, version }],
            DrainStep::Evict => {
                if let Some(RosterMember { info, attempts, .. }) = member {
                    self.proposals.propose_release(info.node, attempts.iter().copied().collect());
                }
                Vec::new()
            }
            DrainStep::Forget if member.is_some_and(|it| it.liveness == Liveness::Up) => Vec::new(),
            // If the node's join is pending, the ledger will keep the node and the catalog will not.
            // That is safe. The node is still draining, so its copies do not count, and its next
            // scrub reports them to the catalog again.
            DrainStep::Forget => {
                let forget = StateChange::Catalog(kiln_catalog::Command::Forget(node));
                self.proposals.propose_change(forget, AfterCommit::Nothing);
                vec![LedgerCommand::Forget(node)]
            }
        };
        self.proposals.propose(commands, AfterCommit::Drained(node, reply));
    }
}
