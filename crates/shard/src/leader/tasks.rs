//! The loop that moves every task on. Its four steps are in order from top to bottom.
//!
//! 1. The leader proposes what a node's attempts have done, such as a spawn or a result.
//! 2. Once that has committed, the ledger applies it, and the leader acts on each effect.
//! 3. It passes the effect to the scheduler, which answers with decisions.
//! 4. It carries those out. Each is an order to a node, background work, or another proposal, which
//!    comes back at step 2.

use std::{collections::BTreeSet, mem};

use kiln_ledger::{Effect, Ledger, LedgerCommand, Task};
use kiln_protocol::{
    control::ControlOrder,
    events::{Action, AttemptEvent, Commands},
    session::{Order, SMALL_REPORT_BYTES, SessionId},
};
use kiln_scheduler::{Decision, SchedulerEvent};
use kiln_types::{AttemptId, NodeId, TaskId};
use tokio::time::Instant;

use super::{AfterCommit, Finished, Leader, Requester, proposals::AppliedEvents};
use crate::state::ShardState;

impl Leader {
    /// Step 1: proposes a batch of a node's attempt events. When it commits, `Actor::apply` in
    /// `shard/actor.rs` has the ledger apply it, and the effects come to [`Self::on_effect`].
    pub(super) fn propose_events(
        &mut self,
        state: &ShardState,
        node: NodeId,
        session: SessionId,
        mut events: Vec<AttemptEvent>,
        through: u64,
    ) {
        // Nodes do this too, but the leader must not depend on that. The task may then take some more tries to fail.
        events.iter_mut().for_each(|it| _ = it.action.fail_if_too_large(Commands::default()));
        let (mut children, mut cancels, mut offers) = (Vec::new(), Vec::new(), Vec::new());
        let mut recorders = Vec::new();
        for event in &events {
            self.ask_after_holders(state, event.action.receipts(), Some(node));
            match &event.action {
                Action::Spawn(spawn) => children.push(spawn.child),
                Action::Cancel { child, .. } => cancels.push((event.attempt, *child)),
                Action::Finish(report) if report.awaits_acceptance => offers.push(event.attempt),
                Action::Record(_) => recorders.push(event.attempt.task),
                _ => {}
            }
        }
        // The node holds back its next large report until it hears that this one has been applied.
        // It also waits to begin a suspect's trial, or another task beside that, and to park a parent.
        let is_awaited = events
            .iter()
            .any(|it| it.action.commands().is_some() || matches!(it.action, Action::Return))
            || events.iter().any(|it| {
                is_large_report(it)
                    || matches!(it.action, Action::StandBy(_) | Action::HasCompany)
                    || matches!(it.action, Action::SetAlarm(_))
            });
        let applied = AppliedEvents {
            node,
            session,
            through,
            is_awaited,
            children,
            cancels,
            offers,
            recorders,
        };

        self.release_lapsed(state, node, &events);
        let looked_up = self.queue_children_early(state, &events);
        let own = events.into_iter().filter(|event| !is_another_nodes(state, node, event.attempt));
        let commands = own.map(LedgerCommand::Attempt).collect();
        self.proposals.propose_creation(looked_up, commands, AfterCommit::Applied(applied));
    }

    /// Takes away the attempts whose events have come after their holds lapsed, so that the ledger
    /// ignores those events. Their tasks run again.
    fn release_lapsed(&mut self, state: &ShardState, node: NodeId, events: &[AttemptEvent]) {
        let ShardState { ledger, catalog, .. } = state;
        let has_lapsed = |AttemptEvent { attempt, action }: &&AttemptEvent| {
            // A child that exists has its spec already, as when a spawn is sent again.
            let has_spec = |child| ledger.task(child).is_some() && !ledger.awaits_spawn(child);
            let is_known = matches!(action, Action::Spawn(it) if has_spec(it.child));
            action.held().is_some_and(|epoch| !self.proposals.is_in_time(catalog, epoch))
                && !is_known
                && ledger.is_live(*attempt)
                && !is_another_nodes(state, node, *attempt)
        };
        let lapsed = BTreeSet::from_iter(events.iter().filter(has_lapsed).map(|it| it.attempt));
        if let Some(member) = ledger.roster().member(node) {
            self.proposals.propose_release(member.info.node, Vec::from_iter(lapsed));
        }
    }

    /// Step 2: acts on one effect of a command that the ledger has applied.
    pub(super) fn on_effect(&mut self, state: &ShardState, effect: Effect) {
        let ledger = &state.ledger;
        self.tell_scheduler(state, SchedulerEvent::Effect(&effect));
        match effect {
            // These concern only the scheduler.
            Effect::Ready(_) | Effect::Reprioritized(_) => {}
            Effect::BecameParent { .. } | Effect::Retired { .. } => {}
            Effect::Assigned { .. } => self.counters.attempts_started += 1,
            Effect::Fenced { attempt, node } => {
                self.counters.attempts_fenced += 1;
                self.stop(attempt, node);
            }
            // A recomputation may have spawned a child that another task has under way.
            Effect::NotifyParent { child, node } if ledger.end_of(child).is_none() => {
                self.waiters.add_node(child, node.id);
            }
            Effect::NotifyParent { child, node } => {
                self.sessions.tell_ended(ledger, node.id, child)
            }
            Effect::Alarm(node) => self.sessions.order(node.id, Order::Clock(ledger.clock())),
            Effect::Ended(task) => {
                self.counters.tasks_ended += 1;
                self.measure_task(ledger, task);
                self.admission.on_task_ended(ledger, task.job);
                self.cancels.on_ended(ledger, task);
                if ledger.task(task).is_some_and(|task| task.has_accepted_attempt()) {
                    self.results.record_result(ledger, task);
                }
                if task.is_root() {
                    self.counters.jobs_ended += 1;
                    self.admission.on_job_ended(ledger, task.job);
                    self.results.record_job(&self.io, ledger, task);
                }
                let waiters = self.waiters.take(task);
                for node in waiters.nodes {
                    self.sessions.tell_ended(ledger, node, task);
                }
                for client in waiters.clients {
                    self.results.wake_once_recorded(ledger, task, client);
                }
            }
        }
    }

    /// Step 3: gives the scheduler an event, and carries out what it decides.
    pub(super) fn tell_scheduler(&mut self, state: &ShardState, event: SchedulerEvent) {
        let mut decisions = mem::take(&mut self.decisions);
        self.scheduler.handle(&state.ledger, event, Instant::now().into_std(), &mut decisions);
        decisions.drain(..).for_each(|decision| self.carry_out(decision));
        self.decisions = decisions;
    }

    /// Step 4: does what the scheduler has decided. Orders leave when [`Self::flush`] ends the round.
    fn carry_out(&mut self, decision: Decision) {
        match decision {
            Decision::Assign(placed) => {
                placed.iter().for_each(|(_, node)| self.sessions.wake(node.id));
                let commands =
                    placed.iter().map(|&(task, node)| LedgerCommand::Assign { task, node });
                self.proposals.propose(commands.collect(), AfterCommit::Assigned(placed));
            }
            Decision::Speculate { of, node } => {
                let command = LedgerCommand::Speculate { of, node };
                self.proposals.propose(vec![command], AfterCommit::Speculated(node.id));
            }
            Decision::Reuse(hits) => {
                let tasks = hits.iter().map(|&(task, ..)| task).collect();
                let commands = hits.into_iter().map(|(task, result, is_private)| {
                    LedgerCommand::Reuse { task, result, is_private }
                });
                self.proposals.propose(commands.collect(), AfterCommit::Reused(tasks));
            }
            Decision::Release { node, attempts } => self.proposals.propose_release(node, attempts),
            Decision::ForgetRestarts(node) => {
                self.proposals
                    .propose(vec![LedgerCommand::ForgetRestarts(node)], AfterCommit::Nothing);
            }
            Decision::Start { node, start } => {
                self.sessions.wake(node);
                self.sessions.order(node, Order::Start(start));
            }
            Decision::Bid { node, rank } => {
                self.sessions.order_control(node, ControlOrder::Bid(rank))
            }
            Decision::Ask { node, ask } => {
                self.sessions.wake(node);
                self.sessions.order_control(node, ControlOrder::Ask(ask));
            }
            Decision::Decline { node, starts_promised } => {
                self.sessions.order_control(node, ControlOrder::Decline { starts_promised })
            }
            Decision::Search { user, queries } => self.io.search(user, queries),
            Decision::Claim(claim) => _ = self.claims.claim(claim),
            Decision::Gossip(gossip) => self.io.notify(gossip),
            Decision::QueueMoreTasks => self.io.spawn(async { Finished::AdoptionPause }),
        }
    }

    /// Acknowledges a batch of a node's events, once the effects of all of them have been acted on.
    pub(super) fn on_applied(&mut self, state: &ShardState, events: AppliedEvents) {
        let AppliedEvents {
            node,
            session,
            through,
            is_awaited,
            children,
            cancels,
            offers,
            recorders,
        } = events;
        let (accepted, refused): (Vec<_>, Vec<_>) =
            offers.into_iter().partition(|&attempt| state.ledger.is_accepted(attempt));
        accepted.into_iter().for_each(|it| self.sessions.order(node, Order::Accepted(it)));
        let is_awaited = is_awaited || recorders.iter().any(|&it| may_be_parked(&state.ledger, it));
        // While there is a backlog, the node sizes its queue by how soon this answer comes.
        let is_urgent = is_awaited || !refused.is_empty() || self.scheduler.has_backlog_for(node);
        self.sessions.tell_applied(node, session, through, is_urgent);
        for child in children {
            self.tell_scheduler(state, SchedulerEvent::CreationCommitted(child));
        }
        for (parent, child) in cancels {
            self.cancels.on_committed(
                &state.ledger,
                child,
                Requester::Node { node, session, parent, child },
            );
        }
    }

    /// A shortcut, which changes no outcome: the scheduler hears of each spawn before it commits, and
    /// may queue the child at once (`scheduler/early_queueing.rs`).
    ///
    /// Returns the first child, if the batch has only spawns and a result for that child is being looked up.
    fn queue_children_early(
        &mut self,
        state: &ShardState,
        events: &[AttemptEvent],
    ) -> Option<TaskId> {
        let (mut first_child, mut has_only_spawns) = (None, true);
        for AttemptEvent { attempt, action } in events {
            if let Action::Spawn(spawn) = action {
                self.tell_scheduler(
                    state,
                    SchedulerEvent::SpawnProposed { parent: *attempt, spawn },
                );
                first_child.get_or_insert(spawn.child);
            } else {
                has_only_spawns &= matches!(action, Action::Record(_) | Action::SetAlarm(_));
            }
        }
        first_child.filter(|&child| has_only_spawns && self.scheduler.is_awaiting_reuse(child))
    }
}

fn is_large_report(event: &AttemptEvent) -> bool {
    matches!(&event.action, Action::Finish(report) if report.size_bytes() > SMALL_REPORT_BYTES)
}

/// Whether `attempt` belongs to a node other than `node`, or has yet to be assigned and so might by
/// the time that an event in its name commits. An attempt that is over is left for the ledger to refuse.
fn is_another_nodes(state: &ShardState, node: NodeId, attempt: AttemptId) -> bool {
    state.ledger.task(attempt.task).is_none_or(|task| {
        let is_theirs =
            |live: &kiln_ledger::LiveAttempt| live.number == attempt.number && live.node.id != node;
        attempt.number > task.attempts || task.live().iter().any(is_theirs)
    })
}

/// Whether a task has other tasks or a timer to wait for. Its node parks it only once its records are
/// acknowledged. A task that only sleeps or reads a clock has records too, and nothing waits for those.
fn may_be_parked(ledger: &Ledger, id: TaskId) -> bool {
    let may_join = |task: &Task| {
        task.has_children() || task.recomputes.is_some() || !task.spec.args.tasks.is_empty()
    };
    ledger.task(id).is_some_and(may_join) || ledger.has_alarm(id)
}
