//! The leader's end of each node's session.

use std::collections::{BTreeSet, VecDeque};

use kiln_ledger::{Act, Action, Command};
use kiln_net::Sender;
use kiln_protocol::session::{Hello, Order, Request, SUSPECT_AFTER, next_frame};
use kiln_types::{AttemptId, NodeId, NodeRef, TaskId};
use tokio::{sync::oneshot, time::Instant};

use super::{Leader, Then, leases::ASSUMED_PERMIT};
use crate::state::State;

/// Orders wait here, where they share the ledger's memory, once this much is unsent.
const MAX_BACKLOG_BYTES: usize = 8 << 20;

/// A node is told at once when this many of its acts have been applied, since they fill its window.
const MAX_UNTOLD_ACTS: u64 = 16;

pub(super) type Orders = Sender<Vec<Order>>;

/// Tells a node's sessions apart, so that nothing from one is taken for the next one's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SessionId {
    term: u64,
    number: u64,
}

/// What the leader knows of a node's latest incarnation.
pub(super) struct Contact {
    pub(super) node: NodeRef,
    /// `None` once it is suspected.
    pub(super) suspect_at: Option<Instant>,
    /// It can start nothing after this, unless it is granted more.
    pub(super) permit_until: Instant,
    pub(super) session: Option<Session>,
    /// The parents that it last said were computing.
    pub(super) computing: Vec<AttemptId>,
}

pub(super) struct Session {
    id: SessionId,
    sender: Orders,
    unsent: VecDeque<Order>,
    /// The number of the node's latest act in the ledger, and of the latest that it has been told of.
    applied: u64,
    told_applied: u64,
    owes_confirmation: bool,
    granted: bool,
    pub(super) partners: Vec<NodeRef>,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.sender.abort();
    }
}

impl Contact {
    /// A node that may hold a permit from before the reign that `began` then.
    pub(super) fn new(node: NodeRef, began: Instant) -> Self {
        Self {
            node,
            suspect_at: None,
            permit_until: began + ASSUMED_PERMIT,
            session: None,
            computing: Vec::new(),
        }
    }

    pub(super) fn awaits_first_grant(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.granted)
    }

    /// Says whether the session that asked is still open.
    pub(super) fn record_grant(&mut self, id: SessionId, until: Instant) -> bool {
        let Some(session) = self.session.as_mut().filter(|it| it.id == id) else { return false };
        session.granted = true;
        self.permit_until = self.permit_until.max(until);
        true
    }
}

impl Leader {
    pub(crate) fn on_hello(
        &mut self,
        hello: Hello,
        orders: Orders,
        reply: oneshot::Sender<SessionId>,
    ) {
        self.heard_from(hello.info.node.id);
        let join = Command::Join(hello.info.clone());
        self.propose(vec![join], Then::Welcome { hello: Box::new(hello), orders, reply });
    }

    /// Opens the session, and first squares what the node has with what the ledger has.
    pub(super) fn welcome(
        &mut self,
        state: &State,
        Hello { info, attempts, .. }: Hello,
        sender: Orders,
        reply: oneshot::Sender<SessionId>,
    ) {
        let node = info.node;
        let Some(member) = state.ledger.roster().current(node) else { return };
        self.sessions_opened += 1;
        let id = SessionId { term: self.term(), number: self.sessions_opened };
        let contact = self.contacts.entry(node.id).or_insert(Contact::new(node, self.began));
        contact.node = node;
        contact.suspect_at = Some(Instant::now() + SUSPECT_AFTER);
        contact.session = Some(Session {
            id,
            sender,
            unsent: VecDeque::new(),
            applied: 0,
            told_applied: 0,
            owes_confirmation: true,
            granted: false,
            partners: Vec::new(),
        });
        self.order(node.id, Order::Welcome { term: self.term() });
        self.tell_all_revocations(state, node.id);
        self.order(node.id, Order::Backlog(self.dispatch.backlog_seen.is_some()));
        self.put_in_service(member);
        self.upkeep.roster_changed();

        let held: BTreeSet<_> = attempts.into_iter().collect();
        held.difference(&member.attempts).for_each(|&fenced| self.stop(fenced, node));
        // An attempt is never sent twice, since the node may have run it and forgotten. It is
        // stopped as well, since a hello that was delayed can leave out one that the node has.
        self.release(node, member.attempts.difference(&held).copied().collect());
        _ = reply.send(id);
    }

    /// Takes attempts away from `node`. Their tasks wait again.
    pub(super) fn release(&mut self, node: NodeRef, attempts: Vec<AttemptId>) {
        let release = |&attempt| Command::Act(Act { attempt, action: Action::Release });
        if !attempts.is_empty() {
            self.propose(attempts.iter().map(release).collect(), Then::Released(node, attempts));
        }
    }

    pub(crate) fn on_requests(
        &mut self,
        state: &State,
        node: NodeId,
        session: SessionId,
        requests: Vec<Request>,
    ) {
        let Some(sender) = self.session(node, session).map(|contact| contact.node) else { return };
        self.heard_from(node);
        for request in requests {
            match request {
                Request::Hello(_) => return self.close_session(node),
                Request::Renew { sent } => self.on_renew(node, session, sent),
                Request::Acts { acts, through } => {
                    self.on_acts(state, node, session, acts, through)
                }
                Request::Watch(tasks) => {
                    tasks.into_iter().for_each(|it| self.watch(state, node, it))
                }
                Request::Confirmed(through) => self.fences.confirm(sender, through),
                Request::Computing(parents) => self.charge_parents(state, node, parents),
                Request::Load(load) => self.dispatch.placement.farm.report(node, load),
            }
        }
    }

    fn on_acts(
        &mut self,
        state: &State,
        node: NodeId,
        session: SessionId,
        acts: Vec<Act>,
        through: u64,
    ) {
        let (mut children, mut cancels) = (Vec::new(), Vec::new());
        for Act { attempt, action } in &acts {
            match action {
                Action::Spawn(spawn) => {
                    self.expect_child(state, *attempt, spawn);
                    children.push(spawn.child);
                }
                Action::Cancel(child) => cancels.push(*child),
                _ => {}
            }
        }
        let first_child = children.first().copied().filter(|_| children.len() == acts.len());
        let own = acts.into_iter().filter(|act| !is_anothers(state, node, act.attempt));
        let commands = own.map(Command::Act).collect();
        let then = Then::Applied { node, session, through, children, cancels };
        match first_child {
            Some(child) => self.propose_making(child, commands, then),
            None => self.propose(commands, then),
        }
    }

    /// A frame costs a leader more than all else that it does for a small task. So unless the node
    /// `is_waiting` to hear, or times its queue by the answer, the news rides with the next order.
    pub(super) fn tell_applied(
        &mut self,
        node: NodeId,
        id: SessionId,
        through: u64,
        is_waiting: bool,
    ) {
        let session = self.contacts.get_mut(&node).and_then(|it| it.session.as_mut());
        let Some(session) = session.filter(|session| session.id == id) else { return };
        session.applied = through;
        let is_due = through > session.told_applied.saturating_add(MAX_UNTOLD_ACTS);
        if is_waiting || is_due || self.dispatch.backlog_seen.is_some() {
            session.told_applied = through;
            self.order(node, Order::Applied(through));
        }
    }

    /// An unknown task is a child whose spawn is still to come, and that will tell its parent.
    fn watch(&mut self, state: &State, node: NodeId, id: TaskId) {
        let Some(task) = state.ledger.task(id) else { return };
        if task.outcome().is_some() {
            return self.tell_ended(state, node, id);
        }
        let nodes = &mut self.watchers.entry(id).or_default().nodes;
        if !nodes.contains(&node) {
            nodes.push(node);
        }
    }

    pub(crate) fn on_hang_up(&mut self, node: NodeId, session: SessionId) {
        if let Some(node) = self.session(node, session).map(|contact| contact.node) {
            self.close_session(node.id);
            self.probe(node);
        }
    }

    /// The ledger has fenced an attempt that `node` may hold.
    pub(super) fn stop(&mut self, attempt: AttemptId, node: NodeRef) {
        let Some(contact) = self.contacts.get_mut(&node.id) else { return };
        self.fences.doubt(node, contact.permit_until);
        if let Some(session) = &mut contact.session {
            session.owes_confirmation = true;
        }
        self.order(node.id, Order::Stop(attempt));
    }

    /// Queues an order. Without a session it is dropped, and the next hello makes up for that.
    pub(super) fn order(&mut self, node: NodeId, order: Order) {
        let Some(session) = self.contacts.get_mut(&node).and_then(|it| it.session.as_mut()) else {
            return;
        };
        if session.unsent.is_empty() {
            self.unflushed.push(node);
        }
        session.unsent.push_back(order);
    }

    /// Queues an order that means something only in this session.
    pub(super) fn order_in(&mut self, node: NodeId, session: SessionId, order: Order) {
        if self.session(node, session).is_some() {
            self.order(node, order);
        }
    }

    pub(super) fn send_orders(&mut self) {
        for node in std::mem::take(&mut self.unflushed) {
            let contact = self.contacts.get_mut(&node);
            let Some(session) = contact.and_then(|it| it.session.as_mut()) else { continue };
            if std::mem::take(&mut session.owes_confirmation) {
                session.unsent.push_back(Order::Confirm(self.fences.latest()));
            }
            if std::mem::replace(&mut session.told_applied, session.applied) < session.applied {
                session.unsent.push_back(Order::AppliedEarlier(session.applied));
            }
            while session.sender.backlog_bytes() < MAX_BACKLOG_BYTES
                && let Some(frame) = next_frame(&mut session.unsent)
            {
                // A failure closes the stream, and its reader reports that.
                _ = session.sender.send(&frame);
            }
            if !session.unsent.is_empty() {
                self.unflushed.push(node);
            }
        }
    }

    pub(super) fn close_session(&mut self, node: NodeId) {
        self.dispatch.placement.farm.remove(node);
        if let Some(contact) = self.contacts.get_mut(&node) {
            contact.session = None;
        }
    }

    pub(super) fn has_session(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| contact.session.is_some())
    }

    /// The node's contact, if this is its open session.
    fn session(&self, node: NodeId, id: SessionId) -> Option<&Contact> {
        self.contacts.get(&node).filter(|it| it.session.as_ref().is_some_and(|it| it.id == id))
    }

    fn heard_from(&mut self, node: NodeId) {
        if let Some(at) = self.contacts.get_mut(&node).and_then(|it| it.suspect_at.as_mut()) {
            *at = Instant::now() + SUSPECT_AFTER;
        }
    }
}

/// Whether `attempt` is another node's, or might become so before an act in its name commits. One
/// that is over is left for the ledger to refuse.
fn is_anothers(state: &State, node: NodeId, attempt: AttemptId) -> bool {
    state.ledger.task(attempt.task).is_none_or(|task| {
        let is_theirs =
            |live: &kiln_ledger::Live| live.number == attempt.number && live.node.id != node;
        attempt.number > task.attempts || task.live().iter().any(is_theirs)
    })
}
