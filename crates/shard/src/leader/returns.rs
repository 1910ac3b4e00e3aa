//! Nodes whose hellos need no join, and so are welcomed once a quorum has confirmed the leader.
//!
//! They share confirmations, so that a whole farm's return needs only a few.

use std::mem;

use kiln_protocol::session::{Hello, SessionId};
use kiln_types::NodeId;

use super::{Finished, LeaderIo, message::ReplySender, sessions::Orders};

pub(super) struct Return {
    pub(super) hello: Box<Hello>,
    pub(super) orders: Orders,
    pub(super) reply: ReplySender<SessionId>,
}

#[derive(Default)]
pub(super) struct Returns {
    /// Those that wait for the next confirmation.
    waiting: Vec<Return>,
    /// Those whose confirmation is under way.
    under_way: Vec<Return>,
}

impl Returns {
    pub(super) fn add(&mut self, node: Return) {
        self.waiting.push(node);
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.waiting.iter().chain(&self.under_way).map(|it| it.hello.info.node.id)
    }

    /// Asks a quorum to confirm this leader, if any node waits and no confirmation is under way.
    pub(super) fn confirm(&mut self, io: &LeaderIo) {
        if self.under_way.is_empty() && !self.waiting.is_empty() {
            self.under_way = mem::take(&mut self.waiting);
            let leadership = io.leadership.clone();
            io.spawn(async move {
                Finished::Returns { is_confirmed: leadership.confirm().await.is_ok() }
            });
        }
    }

    /// The nodes whose confirmation has just ended.
    pub(super) fn take_answered(&mut self) -> Vec<Return> {
        mem::take(&mut self.under_way)
    }
}
