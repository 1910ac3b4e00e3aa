//! The leader's end of each node's session, and what it remembers of nodes that have none.
//!
//! Orders are queued as a round of messages is handled, and sent together when the round ends.

mod channels;
mod down;
pub(super) mod flow;
mod partners;
mod rest;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use kiln_ledger::{Ledger, Roster};
use kiln_net::{MAX_PROBLEM_BYTES, MAX_PROBLEMS};
use kiln_protocol::{
    control::ControlOrder,
    session::{Order, SUSPECT_AFTER, SessionId},
};
use kiln_types::{AttemptId, NodeId, NodeInfo, NodeRef, TaskId};
use tokio::time::Instant;

pub(super) use self::channels::Orders;
use self::{channels::Channels, down::DownList};
use super::{
    deadlines::Deadlines,
    leases::{Grant, Granter, Line},
};

/// A node is told at once when this many of its events have been applied, since they fill its window.
const MAX_UNACKNOWLEDGED_EVENTS: u64 = 16;

pub(super) struct Sessions {
    term: u64,
    began: Instant,
    granter: Arc<Granter>,
    /// Every node that has been on the roster during this term, but for transient ones that have left it.
    contacts: BTreeMap<NodeId, Contact>,
    /// When each will be suspected unless it is heard from. One that is suspected already has none.
    deadlines: Deadlines<NodeId>,
    /// Those that have a deadline and no session.
    absent: BTreeSet<NodeId>,
    connected_count: usize,
    /// The nodes that have orders waiting to be sent.
    unflushed: Vec<NodeId>,
    opened_count: u64,
    down_list: DownList,
}

/// What the leader knows of a node's latest incarnation. Only [`Sessions`] changes it.
pub(super) struct Contact {
    pub(super) node: NodeRef,
    pub(super) machine: Arc<str>,
    line: Arc<Line>,
    session: Option<Session>,
}

struct Session {
    id: SessionId,
    channels: Channels,
    /// The number of the node's latest event in the ledger, and of the latest that it has been told of.
    applied: u64,
    told_applied: u64,
    /// Whether the next flush must ask the node to confirm its fences.
    needs_confirmation: bool,
    /// If it rests, the time by which it must renew.
    rests_until: Option<Instant>,
    partners: (Vec<NodeRef>, kiln_types::Durability),
    /// `None` until the node has been told who its proxy is, or that it has none.
    proxy: Option<Option<std::net::SocketAddr>>,
    problems: Vec<String>,
}

impl Contact {
    /// The node may hold a grant that the previous leader gave just before this term `began`.
    fn new(info: &NodeInfo, granter: &Granter, began: Instant) -> Self {
        Self {
            node: info.node,
            machine: info.machine.as_str().into(),
            line: granter.add_node(info.node.id, Grant { asked_by: began }),
            session: None,
        }
    }

    /// The latest that it may hold, from this leader or an earlier one.
    pub(super) fn last_grant(&self) -> Grant {
        self.line.last_grant()
    }

    pub(super) fn is_connected(&self) -> bool {
        self.session.is_some()
    }
}

/// Which nodes there are, and when each must next be heard from.
impl Sessions {
    pub(super) fn new(term: u64, granter: Arc<Granter>, roster: &Roster, began: Instant) -> Self {
        let contacts =
            roster.members().map(|it| (it.info.node.id, Contact::new(&it.info, &granter, began)));
        Self {
            term,
            began,
            contacts: contacts.collect(),
            granter,
            deadlines: Default::default(),
            absent: Default::default(),
            connected_count: 0,
            unflushed: Default::default(),
            opened_count: Default::default(),
            down_list: Default::default(),
        }
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.close(node);
        self.contacts.remove(&node);
        self.deadlines.remove(&node);
        self.absent.remove(&node);
        self.granter.forget_node(node);
        self.down_list.is_current = false;
    }

    pub(super) fn node_count(&self) -> usize {
        self.contacts.len()
    }

    pub(super) fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.contacts.values()
    }

    pub(super) fn contact(&self, node: NodeId) -> Option<&Contact> {
        self.contacts.get(&node)
    }

    pub(super) fn is_connected(&self, node: NodeId) -> bool {
        self.contact(node).is_some_and(Contact::is_connected)
    }

    pub(super) fn connected_count(&self) -> usize {
        self.connected_count
    }

    /// The nodes that have neither a session nor been suspected.
    pub(super) fn absent_nodes(&self) -> impl Iterator<Item = NodeRef> {
        self.absent.iter().filter_map(|&node| Some(self.contact(node)?.node))
    }

    pub(super) fn absent_count(&self) -> usize {
        self.absent.len()
    }

    /// When the node will be suspected unless it is heard from, or `None` if it is suspected already.
    pub(super) fn deadline(&self, node: NodeId) -> Option<Instant> {
        self.deadlines.get(&node)
    }

    /// The nodes whose deadlines are no later than `time`, earliest first.
    pub(super) fn due_by(
        &self,
        time: Instant,
    ) -> impl DoubleEndedIterator<Item = (&Contact, Instant)> {
        self.deadlines.due_by(time).filter_map(|(&node, at)| Some((self.contact(node)?, at)))
    }

    pub(super) fn set_deadline(&mut self, node: NodeId, at: Instant) {
        if let Some(contact) = self.contacts.get(&node) {
            self.down_list.is_current &= self.deadlines.set(node, at);
            self.absent.extend((!contact.is_connected()).then_some(node));
        }
    }

    /// Moves the node's deadline, unless it is suspected already, and returns its contact.
    pub(super) fn move_deadline(
        &mut self,
        node: NodeId,
        to: impl FnOnce(Instant) -> Instant,
    ) -> Option<&Contact> {
        if let Some((before, at)) = self.deadline(node).map(|at| (at, to(at)))
            && at != before
        {
            self.deadlines.set(node, at);
        }
        self.contact(node)
    }

    pub(super) fn postpone_deadlines(&mut self, by: Duration) {
        self.deadlines.postpone_all(by);
    }

    /// Notes that this incarnation is suspected. Returns false if it was already, or has been replaced.
    pub(super) fn clear_deadline(&mut self, node: NodeRef) -> bool {
        self.down_list.is_current = false;
        if self.contact(node.id).is_none_or(|contact| contact.node != node) {
            return false;
        }
        self.absent.remove(&node.id);
        self.deadlines.remove(&node.id)
    }

    /// Whether some node that is not yet suspected has been silent for half of the time allowed.
    pub(super) fn is_any_node_overdue(&self, now: Instant) -> bool {
        self.due_by(now + SUSPECT_AFTER / 2).next().is_some()
    }
}

/// Opening and closing sessions, and what each remembers.
impl Sessions {
    /// Opens a session in place of any that the node had, and welcomes the node to it.
    pub(super) fn open(&mut self, info: &NodeInfo, orders: Orders) -> SessionId {
        self.close(info.node.id);
        self.deadlines.set(info.node.id, Instant::now() + SUSPECT_AFTER);
        self.absent.remove(&info.node.id);
        self.connected_count += 1;
        self.opened_count += 1;
        self.down_list.is_current = false;
        let id = SessionId { term: self.term, number: self.opened_count };
        let contact = self.contacts.entry(info.node.id);
        let contact = contact.or_insert_with(|| Contact::new(info, &self.granter, self.began));
        contact.node = info.node;
        contact.machine = info.machine.as_str().into();
        contact.session = Some(Session {
            id,
            channels: Channels::new(id, orders, contact.line.clone()),
            applied: 0,
            told_applied: 0,
            needs_confirmation: true,
            rests_until: None,
            partners: Default::default(),
            proxy: None,
            problems: Vec::new(),
        });
        self.order(info.node.id, Order::Welcome(id));
        id
    }

    pub(super) fn close(&mut self, node: NodeId) {
        if self.contacts.get_mut(&node).and_then(|contact| contact.session.take()).is_some() {
            self.connected_count -= 1;
            self.absent.extend(self.deadline(node).map(|_| node));
        }
    }

    /// The leadership is over. This replica may well lead again, and thousands of handshakes would then
    /// bring back the overload that ended it.
    pub(super) fn lapse(self) {
        let open = self.contacts.into_values().filter_map(|contact| contact.session);
        open.for_each(|session| session.channels.lapse());
    }

    /// The node's incarnation and address, if `id` is the session that it has open.
    pub(super) fn node_of(&self, node: NodeId, id: SessionId) -> Option<NodeRef> {
        let contact = self.contact(node)?;
        (contact.session.as_ref()?.id == id).then_some(contact.node)
    }

    /// The session's connections, if it is still open.
    pub(super) fn channels(&mut self, node: NodeId, id: SessionId) -> Option<&mut Channels> {
        self.session_mut(node).filter(|it| it.id == id).map(|it| &mut it.channels)
    }

    pub(super) fn note_problems(&mut self, node: NodeId, mut problems: Vec<String>) {
        problems.retain(|text| text.len() <= 2 * MAX_PROBLEM_BYTES);
        problems.truncate(MAX_PROBLEMS);
        if let Some(session) = self.session_mut(node) {
            session.problems = problems;
        }
    }

    /// What the node has said is wrong with it, in the session that is open.
    pub(super) fn problems(&self, node: NodeId) -> &[String] {
        self.session(node).map_or(&[], |session| &session.problems)
    }

    fn session(&self, node: NodeId) -> Option<&Session> {
        self.contacts.get(&node)?.session.as_ref()
    }

    fn session_mut(&mut self, node: NodeId) -> Option<&mut Session> {
        self.contacts.get_mut(&node)?.session.as_mut()
    }
}

/// Sending orders. An order for a node with no session is dropped, and its next hello makes up for that.
impl Sessions {
    pub(super) fn order(&mut self, node: NodeId, order: Order) {
        if let Some(session) = self.session_to_flush(node) {
            session.channels.push(order);
        }
    }

    /// Queues an order that means something only in this session.
    pub(super) fn order_in(&mut self, node: NodeId, session: SessionId, order: Order) {
        if self.node_of(node, session).is_some() {
            self.order(node, order);
        }
    }

    pub(super) fn order_all(&mut self, order: &Order) {
        for node in Vec::from_iter(self.contacts.keys().copied()) {
            self.order(node, order.clone());
        }
    }

    pub(super) fn order_control(&mut self, node: NodeId, order: ControlOrder) {
        if let Some(session) = self.session_to_flush(node) {
            session.channels.push_control(order);
        }
    }

    /// Whether control orders for the node wait for the end of this round.
    pub(super) fn has_control_orders(&self, node: NodeId) -> bool {
        self.session(node).is_some_and(|it| it.channels.has_control_orders())
    }

    /// Lets those orders wait for the node's grant instead, if one is on its way.
    pub(super) fn leave_orders_for_grant(&mut self, node: NodeId) {
        self.session_mut(node).into_iter().for_each(|it| it.channels.leave_orders_for_grant());
    }

    /// Tells the node to stop a fenced attempt, and to confirm that it has. Returns the latest grant that it may
    /// get before it hears of this, unless the node is unknown.
    pub(super) fn order_stop(&mut self, node: NodeId, attempt: AttemptId) -> Option<Grant> {
        let Some(session) = self.session_to_flush(node) else {
            return self.contact(node).map(Contact::last_grant);
        };
        session.needs_confirmation = true;
        Some(session.channels.push_stop(attempt))
    }

    /// Tells the node that a task has ended, if it has.
    pub(super) fn tell_ended(&mut self, ledger: &Ledger, node: NodeId, id: TaskId) {
        if let Some(end) = ledger.end_of(id)
            && let Some(session) = self.session_to_flush(node)
        {
            session.channels.push_ended(id, end);
        }
    }

    /// Tells the node that its events up to `through` are in the ledger. A frame costs the leader more
    /// than all else that it does for a small task. So unless this `is_urgent`, it waits to be sent
    /// with the node's next order.
    pub(super) fn tell_applied(
        &mut self,
        node: NodeId,
        id: SessionId,
        through: u64,
        is_urgent: bool,
    ) {
        let Some(session) = self.session_mut(node).filter(|it| it.id == id) else { return };
        session.applied = through;
        if is_urgent || through > session.told_applied.saturating_add(MAX_UNACKNOWLEDGED_EVENTS) {
            session.told_applied = through;
            self.order(node, Order::Applied(through));
        }
    }

    /// Sends the queued orders. Each node that has been told to stop an attempt is also asked to
    /// confirm all fences up to `latest_fence`.
    pub(super) fn flush(&mut self, latest_fence: u64) {
        for node in mem::take(&mut self.unflushed) {
            let Some(session) = self.session_mut(node) else { continue };
            if mem::take(&mut session.needs_confirmation) {
                session.channels.push_control(ControlOrder::Confirm(latest_fence));
            }
            if mem::replace(&mut session.told_applied, session.applied) < session.applied {
                session.channels.push(Order::AppliedEarlier(session.applied));
            }
            session.channels.flush();
            if !session.channels.is_flushed() {
                self.unflushed.push(node);
            }
        }
    }

    /// The node's session, for the caller to queue an order in.
    fn session_to_flush(&mut self, node: NodeId) -> Option<&mut Session> {
        let session = self.contacts.get_mut(&node)?.session.as_mut()?;
        if session.channels.is_flushed() {
            self.unflushed.push(node);
        }
        Some(session)
    }
}
