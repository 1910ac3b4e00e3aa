//! The leader's end of one node's control connection, which the leader and the granter both write to.
//!
//! Promise 4 rests on the one lock here. A grant is recorded as it is queued, and a stop reads that record as it
//! is queued. So each grant is either known to the stop's fence, or reaches the node after the stop.

use std::collections::VecDeque;

use kiln_net::Sender;
use kiln_protocol::{
    control::ControlOrder,
    session::{SessionId, next_frame},
};
use kiln_types::NodeId;
use parking_lot::Mutex;

use super::Grant;

pub(crate) type ControlOrders = Sender<Vec<ControlOrder>>;

/// It lasts as long as the leader knows the node, through all of the node's sessions.
pub(crate) struct Line {
    pub(super) node: NodeId,
    state: Mutex<LineState>,
}

struct LineState {
    /// The latest that the node may hold, from this leader or an earlier one.
    last_grant: Grant,
    open: Option<OpenLine>,
}

struct OpenLine {
    session: SessionId,
    /// The node attaches its control connection once it has been welcomed.
    sender: Option<ControlOrders>,
    unsent: VecDeque<ControlOrder>,
    has_been_granted: bool,
    awaits_grant: bool,
}

impl OpenLine {
    /// A failure closes the stream, and its reader reports that.
    fn flush(&mut self) {
        while let Some(sender) = &self.sender
            && let Some(frame) = next_frame(&mut self.unsent)
        {
            _ = sender.send(&frame);
        }
    }
}

impl LineState {
    fn open_as(&mut self, session: SessionId) -> Option<&mut OpenLine> {
        self.open.as_mut().filter(|it| it.session == session)
    }
}

/// What the leader does.
impl Line {
    pub(super) fn new(node: NodeId, last_grant: Grant) -> Self {
        Self { node, state: Mutex::new(LineState { last_grant, open: None }) }
    }

    pub(in crate::leader) fn last_grant(&self) -> Grant {
        self.state.lock().last_grant
    }

    /// The node's earlier session must have been closed.
    pub(in crate::leader) fn open(&self, session: SessionId) {
        let (sender, unsent, has_been_granted, awaits_grant) = Default::default();
        let open = OpenLine { session, sender, unsent, has_been_granted, awaits_grant };
        let earlier = self.state.lock().open.replace(open);
        debug_assert!(earlier.is_none(), "a node has one session at a time");
    }

    /// Drops the orders that wait, and returns the connection. Nothing more is granted in this session.
    pub(in crate::leader) fn close(&self) -> Option<ControlOrders> {
        self.state.lock().open.take()?.sender
    }

    /// Queues `order`, and returns the latest grant that can reach the node before it.
    pub(in crate::leader) fn push(&self, order: ControlOrder) -> Grant {
        let mut state = self.state.lock();
        if let Some(open) = &mut state.open {
            open.unsent.push_back(order);
        }
        state.last_grant
    }

    /// Sends the orders that wait. Until the connection is attached, they wait for that.
    pub(in crate::leader) fn flush(&self) {
        self.state.lock().open.iter_mut().for_each(OpenLine::flush);
    }

    /// Whether a grant is still to be sent, which will take the waiting orders with it.
    pub(in crate::leader) fn awaits_grant(&self) -> bool {
        self.state.lock().open.as_ref().is_some_and(|it| it.awaits_grant)
    }
}

/// What the connection's reader and the granter do.
impl Line {
    /// Returns false if `session` is not open, or has a control connection already.
    pub(super) fn attach(&self, session: SessionId, sender: &ControlOrders) -> bool {
        let mut state = self.state.lock();
        let Some(open) = state.open_as(session).filter(|it| it.sender.is_none()) else {
            return false;
        };
        open.sender = Some(sender.clone());
        open.flush();
        true
    }

    /// Notes that the node has asked for a grant. Returns the last that it had in this session.
    pub(super) fn expect_grant(&self, session: SessionId) -> Option<Grant> {
        let mut state = self.state.lock();
        let last_grant = state.last_grant;
        let open = state.open_as(session)?;
        open.awaits_grant = true;
        open.has_been_granted.then_some(last_grant)
    }

    /// Records `grant` and sends its `order` behind all that wait, unless the session that asked has closed.
    pub(super) fn grant(&self, session: SessionId, grant: Grant, order: ControlOrder) {
        let mut state = self.state.lock();
        let Some(open) = state.open_as(session) else { return };
        (open.has_been_granted, open.awaits_grant) = (true, false);
        open.unsent.push_back(order);
        open.flush();
        state.last_grant = state.last_grant.max(grant);
    }
}

#[test]
fn a_grant_is_known_to_a_stop_or_follows_it_and_a_closed_session_gets_none() {
    let began = tokio::time::Instant::now();
    let at = |s| Grant { asked_by: began + std::time::Duration::from_secs(s) };
    let (line, session) = (Line::new(NodeId([1; 8]), at(0)), SessionId { term: 1, number: 1 });
    // The line does not look into orders, so numbers stand for them.
    let order = ControlOrder::Confirm;
    line.open(session);
    line.grant(session, at(1), order(1));
    assert!(line.push(order(2)) == at(1));
    line.grant(session, at(3), order(3));
    let unsent = Vec::from(line.state.lock().open.as_ref().unwrap().unsent.clone());
    assert_eq!(format!("{unsent:?}"), format!("{:?}", [1, 2, 3].map(order)));

    line.close();
    line.grant(session, at(4), order(4));
    line.open(SessionId { number: 2, ..session });
    line.grant(session, at(5), order(5));
    assert!(line.last_grant() == at(3));
}
