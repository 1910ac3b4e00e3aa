//! Routes what nodes send, and opens and closes their sessions.

use std::collections::BTreeSet;

use kiln_ledger::LedgerCommand;
use kiln_protocol::{
    Liveness,
    control::{ControlOrder, ControlRequest},
    session::{Hello, LoadReport, NodeRequest, Order, SessionId},
    trust::REGISTRY_SHARD,
};
use kiln_scheduler::{SchedulerEvent, Stall};
use kiln_types::{AttemptId, Incarnation, NodeId, NodeRef, ShardId, TaskId};
use tokio::time::Instant;

use super::{
    AfterCommit, FromNode, Leader,
    message::ReplySender,
    returns::Return,
    sessions::{Orders, flow::Flow},
};
use crate::state::{ShardState, StateChange};

impl Leader {
    pub(super) fn on_node(&mut self, state: &ShardState, message: FromNode) {
        match message {
            FromNode::Hello { hello, outlived, orders, reply } => {
                self.on_hello(state, hello, outlived, orders, reply);
            }
            FromNode::Requests { node, session, requests, room } => {
                self.on_requests(state, node, session, requests);
                self.proposals.keep_until_committed(room);
            }
            FromNode::ControlRequests { node, session, requests, received } => {
                self.on_control_requests(state, node, session, requests, received);
            }
            FromNode::HangUp { node, session } => {
                if let Some(node) = self.sessions.node_of(node, session) {
                    self.close_session(state, node.id);
                    self.detector.on_hang_up(&self.io, node);
                }
            }
        }
    }

    fn on_hello(
        &mut self,
        state: &ShardState,
        hello: Box<Hello>,
        outlived: Option<Incarnation>,
        orders: Orders,
        reply: ReplySender<SessionId>,
    ) {
        let (node, roster) = (hello.info.node, state.ledger.roster());
        let moved = state.moved_folders.get(&node.id).copied().unwrap_or_default();
        if let Some(member) = roster.member(node.id)
            && (roster.is_replaced(node)
                || hello.folder.is_left_behind_by(moved)
                || !hello.is_arriving && member.info.node.address != node.address)
        {
            let by = (member.liveness == Liveness::Up).then_some(member.info.node.address);
            _ = orders.send(&vec![Order::Replaced { by }]);
            self.twins.insert(node.id, (node.address, Instant::now()));
            return;
        }
        let latest = self.latest_incarnation(state, node.id);
        let is_new = latest != Some(node.incarnation);
        // Yet another incarnation has joined meanwhile. The sender may be dead, and must begin again.
        if is_new && latest != outlived {
            return;
        }
        // The join that is on its way may follow a move, which neither the roster nor `moved` shows yet.
        if is_new && self.proposals.joining(node.id).is_some() {
            self.has_roster_changed = true;
            return self.proposals.defer_join(hello.info);
        }
        if hello.folder.move_count > 0 && hello.folder != moved {
            let change = StateChange::Moved(node.id, hello.folder);
            self.proposals.propose_change(change, AfterCommit::Nothing);
        }
        self.detector.heard_from(&mut self.sessions, node.id);
        if self.is_unchanged(state, &hello) {
            // A welcome tells the node who is revoked, so it must not come from a leader that has
            // been replaced. A quorum can confirm that without a write.
            return self.returns.add(Return { hello, orders, reply });
        }
        // A join that mends the layout cannot commit until consensus has heard of it.
        self.has_roster_changed |= state.ledger.roster().member(node.id).is_some_and(|known| {
            known.info.rack != hello.info.rack || known.info.machine != hello.info.machine
        });
        let mut commands = vec![LedgerCommand::Join(hello.info.clone())];
        // A restart counts against a node only if one leader saw the node both before and after it.
        // Otherwise the leader went down too, as in a power cut, which says nothing about the node.
        if is_new && self.scheduler.has_seen(node.id) {
            commands.push(LedgerCommand::CountRestart(node));
        }
        let retention = hello.retention;
        self.proposals.propose(commands, AfterCommit::Welcome { hello, orders, reply });
        if retention != state.retention_of(node.id) {
            let change = StateChange::Retention(node.id, retention);
            self.proposals.propose_change(change, AfterCommit::Nothing);
        }
    }

    /// Whether a join would leave the ledger as it is, and as it will be once all proposals have committed.
    fn is_unchanged(&self, state: &ShardState, hello: &Hello) -> bool {
        let id = hello.info.node.id;
        let member = state.ledger.roster().member(id);
        member.is_some_and(|it| it.liveness == Liveness::Up && it.info == hello.info)
            && hello.retention == state.retention_of(id)
            && (hello.folder.move_count == 0 || state.moved_folders.get(&id) == Some(&hello.folder))
            && !state.is_given_up(id, self.io.leadership.generation())
            && self.sessions.deadline(id).is_some()
            && self.proposals.joining(id).is_none()
    }

    /// A quorum has confirmed this leader since an unchanged node said hello.
    pub(super) fn on_return(
        &mut self,
        state: &ShardState,
        Return { hello, orders, reply }: Return,
    ) {
        match self.is_unchanged(state, &hello) {
            true => self.welcome(state, *hello, orders, reply),
            false => self.on_hello(state, hello, None, orders, reply),
        }
    }

    /// Opens the session of a node that is on the roster, and reconciles the attempts that the node
    /// says it has with those that the ledger says it has.
    pub(super) fn welcome(
        &mut self,
        state: &ShardState,
        Hello { info, uptime, attempts, settings, .. }: Hello,
        orders: Orders,
        reply: ReplySender<SessionId>,
    ) {
        let node = info.node;
        let Some(member) = state.ledger.roster().current(node) else { return };
        // The incarnation that this one replaces is out of reach from now on.
        if let Some(earlier) = self.sessions.contact(node.id).filter(|it| it.node != node) {
            self.cancels.review_soon(earlier.node);
        }
        let session = self.sessions.open(&info, orders);
        self.detector.on_connected(&self.io, &mut self.sessions, node.id);
        self.departures.on_connected(node);
        self.settings.insert(node.id, settings);
        // A node that was down or cut off learns of all revocations as soon as it is back.
        let revoked = state.registry.revoked();
        if self.io.shard == REGISTRY_SHARD || !revoked.is_empty() {
            self.sessions.order(node.id, Order::Revoked(revoked.clone()));
        }
        if self.io.shard == ShardId(0) {
            self.sessions.order(node.id, Order::Draining(member.draining));
            self.sessions.send_down_list(node.id);
        }
        if let Some(bulletin) = self.io.leaders.bulletin(self.io.shard) {
            self.sessions.order(node.id, Order::Bulletin(bulletin));
        }
        // Their alarms may have rung while it had no session.
        if !member.attempts.is_empty() {
            self.sessions.order(node.id, Order::Clock(state.ledger.clock()));
        }
        self.tell_scheduler(state, SchedulerEvent::NodeConnected { member, uptime });
        self.has_roster_changed = true;

        let held = BTreeSet::from_iter(attempts);
        held.difference(&member.attempts).for_each(|&fenced| self.stop(fenced, node));
        // An attempt that the node does not list is not sent again, because the node may have run it
        // and forgotten. It is released, and then stopped too, in case a delayed hello left it out.
        self.proposals.propose_release(node, member.attempts.difference(&held).copied().collect());
        _ = reply.send(session);
    }

    fn on_requests(
        &mut self,
        state: &ShardState,
        node: NodeId,
        session: SessionId,
        requests: Vec<NodeRequest>,
    ) {
        let Some(channels) = self.sessions.channels(node, session) else { return };
        let has_checks_by_control = channels.has_checks_by_control;
        for request in requests {
            match request {
                NodeRequest::Hello(_) => return self.close_session(state, node),
                NodeRequest::Events { events, through } => {
                    self.propose_events(state, node, session, events, through)
                }
                NodeRequest::Watch { tasks, through } => {
                    tasks.into_iter().for_each(|task| self.watch(state, node, task));
                    self.sessions.order(node, Order::Watched(through));
                }
                NodeRequest::Computing(parents) => {
                    self.tell_scheduler(state, SchedulerEvent::Computing { node, parents })
                }
                NodeRequest::Stranded(attempts) => {
                    self.tell_scheduler(state, SchedulerEvent::Stranded { node, attempts })
                }
                NodeRequest::FailedChecks(_) if has_checks_by_control => {}
                NodeRequest::FailedChecks(failed) => {
                    self.tell_scheduler(state, SchedulerEvent::FailedChecks { node, failed });
                }
                NodeRequest::Load(report) => self.on_load(state, node, session, report),
                NodeRequest::Problems(problems) => self.sessions.note_problems(node, problems),
            }
        }
    }

    fn on_control_requests(
        &mut self,
        state: &ShardState,
        node: NodeId,
        session: SessionId,
        requests: Vec<ControlRequest>,
        received: Instant,
    ) {
        let Some(sender) = self.sessions.node_of(node, session) else { return };
        // These come even if the node cannot hear this leader.
        let may_be_deaf =
            |it: &_| matches!(it, ControlRequest::Pulses(_) | ControlRequest::Unanswered);
        if !requests.iter().any(may_be_deaf) {
            self.detector.heard_from(&mut self.sessions, node);
        }
        for request in requests {
            match request {
                ControlRequest::Attach { .. } | ControlRequest::Unanswered => {}
                ControlRequest::AskForRelays(age) => self.send_relays(node, age),
                ControlRequest::Pulses(nodes) => self.detector.on_pulses(&mut self.sessions, nodes),
                ControlRequest::Rest { starts_seen, is_vouched_for } => {
                    self.sessions.set_rest(node, Some(starts_seen));
                    if !is_vouched_for {
                        self.detector.on_unvouched_rest(&mut self.sessions, node);
                    }
                }
                ControlRequest::Confirmed(through) => self.cancels.confirm_fences(sender, through),
                ControlRequest::Load(report) => self.on_load(state, node, session, report),
                ControlRequest::Answers(answers) => {
                    self.tell_scheduler(state, SchedulerEvent::Answers { node, answers })
                }
                ControlRequest::FailedChecks(failed) => {
                    if let Some(channels) = self.sessions.channels(node, session) {
                        channels.has_checks_by_control = true;
                    }
                    self.tell_scheduler(state, SchedulerEvent::FailedChecks { node, failed });
                }
                ControlRequest::Renew { frames, received_bytes, .. } => {
                    let as_of =
                        received.min(self.io.leaders.network().backlog().reads.served_until());
                    let channels = self.sessions.channels(node, session);
                    let flow =
                        channels.map_or(Flow::Moving, |it| it.flow(frames, received_bytes, as_of));
                    if flow != Flow::Moving && self.io.leaders.has_relays() {
                        self.sessions.order_control(node, ControlOrder::CheckWay);
                    }
                    if matches!(flow, Flow::Stalled | Flow::Stuck) {
                        let stall = Stall { node, is_stuck: flow == Flow::Stuck };
                        self.tell_scheduler(state, SchedulerEvent::SessionStalled(stall));
                    }
                    if flow == Flow::Stuck {
                        tracing::warn!(address = %sender.address, "closing a session that is stuck");
                        return self.close_session(state, node);
                    }
                    self.sessions.set_rest(node, None);
                    self.leases.on_renewal(node);
                }
            }
        }
    }

    fn on_load(
        &mut self,
        state: &ShardState,
        node: NodeId,
        session: SessionId,
        report: LoadReport,
    ) {
        if self.sessions.channels(node, session).is_some_and(|it| it.accept_load(&report)) {
            self.tell_scheduler(state, SchedulerEvent::Load { node, load: report.load });
        }
    }

    /// Tells the node when the task ends. A task that the ledger does not know is a child whose spawn
    /// is still on its way, and a parent is told of that without asking.
    fn watch(&mut self, state: &ShardState, node: NodeId, id: TaskId) {
        if state.ledger.end_of(id).is_some() {
            self.sessions.tell_ended(&state.ledger, node, id);
        } else if state.ledger.task(id).is_some() {
            self.waiters.add_node(id, node);
        }
    }

    /// Tells a node to stop an attempt that the ledger has fenced. Cancels wait until it confirms.
    pub(super) fn stop(&mut self, attempt: AttemptId, node: NodeRef) {
        if let Some(grant) = self.sessions.order_stop(node.id, attempt) {
            self.cancels.add_fence(node, attempt, grant);
        }
    }

    /// Marks a node as down, unless it is suspected already. A wrong suspicion costs only time,
    /// because the ledger fences the attempts that it replaces.
    pub(super) fn suspect(&mut self, state: &ShardState, node: NodeRef, liveness: Liveness) {
        if self.sessions.clear_deadline(node) {
            tracing::warn!(shard = %self.io.shard, address = %node.address, ?liveness, "lost a node");
            self.close_session(state, node.id);
            self.proposals
                .propose(vec![LedgerCommand::Lose { node, liveness }], AfterCommit::Lost(node));
        }
    }

    /// The node's lease has ended, so its guests have stopped. It stays on the roster, and its copies count.
    pub(super) fn take_attempts_from(&mut self, state: &ShardState, node: NodeRef) {
        let member = state.ledger.roster().current(node);
        if let Some(member) = member.filter(|it| !it.attempts.is_empty()) {
            let (shard, address) = (self.io.shard, node.address);
            tracing::warn!(%shard, %address, "moving the tasks of a node whose lease has ended");
            self.close_session(state, node.id);
            self.proposals.propose_release(node, member.attempts.iter().copied().collect());
        }
    }

    pub(super) fn close_session(&mut self, state: &ShardState, node: NodeId) {
        self.tell_scheduler(state, SchedulerEvent::NodeDisconnected(node));
        self.sessions.close(node);
    }
}
