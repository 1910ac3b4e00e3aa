//! Keeps a relay's failure from making its nodes look dead.
//!
//! A node leaves a failed relay by itself, usually well within the time that it may be silent. In case it is
//! slow to, the leader calls a silent node itself before it gives up on it. One that answers gets more time,
//! until its lease would end. The call also lets that node dial the leader, should no relay reach it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kiln_protocol::session::{PROBE_TIMEOUT, SUSPECT_AFTER};
use kiln_types::{NodeId, NodeRef};
use tokio::time::Instant;

use super::{lag::HeardUntil, probe};
use crate::leader::{LeaderIo, Sessions};

/// It is less than [`super::SPEAKS_AGAIN_WITHIN`], so a node that waits for the leader is not called.
const CALL_BEFORE_DEADLINE: Duration = Duration::from_millis(1_250);
/// Each costs a handshake. This is enough for all the nodes of a relay.
const MAX_CALLS_AT_ONCE: usize = 256;

/// A node that has only changed its relay is back by then, and need not be called.
const CALL_AFTER_HANG_UP: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct SecondOpinion {
    /// When each silent node was last called, if that was recently.
    called: BTreeMap<NodeId, Instant>,
    hung_up: VecDeque<(Instant, NodeRef)>,
}

impl SecondOpinion {
    pub(super) fn tick(
        &mut self,
        io: &LeaderIo,
        sessions: &Sessions,
        heard: &HeardUntil,
        now: Instant,
    ) {
        while let Some((_, node)) = self.hung_up.pop_front_if(|it| it.0 + CALL_AFTER_HANG_UP <= now)
        {
            if !sessions.is_connected(node.id) {
                probe(io, node, now);
            }
        }
        self.called.retain(|_, at| now < *at + PROBE_TIMEOUT);
        for contact in
            sessions.contacts().filter(|it| heard.is_due_within(it, CALL_BEFORE_DEADLINE))
        {
            if self.called.len() < MAX_CALLS_AT_ONCE && !self.called.contains_key(&contact.node.id)
            {
                self.called.insert(contact.node.id, now);
                probe(io, contact.node, now);
            }
        }
    }

    pub(super) fn on_hang_up(&mut self, node: NodeRef) {
        self.hung_up.push_back((Instant::now(), node));
    }

    /// Whether `node` has been called for its silence, and has not spoken since.
    pub(super) fn finds_silent(&self, sessions: &Sessions, node: NodeId) -> bool {
        let deadline = sessions.contact(node).and_then(|it| it.deadline);
        self.called
            .get(&node)
            .zip(deadline)
            .is_some_and(|(&at, deadline)| deadline <= at + CALL_BEFORE_DEADLINE)
    }

    /// `node` has answered a call of the leader's.
    pub(super) fn on_answered(sessions: &mut Sessions, node: NodeRef) {
        let Some(contact) = sessions.contact(node.id).filter(|it| it.node == node) else { return };
        let until = contact.last_grant.lease_until().min(Instant::now() + SUSPECT_AFTER);
        sessions.move_deadline(node.id, |at| at.max(until));
    }
}
