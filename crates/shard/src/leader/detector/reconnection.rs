//! Brings the roster's nodes to a new leader, as fast as it can take them and no faster.
//!
//! In a cluster with relays, those bring every node the news, and a node's return costs no handshake. So the
//! leader calls only the nodes that are still absent once the rest have stopped coming. Otherwise it calls a
//! few at once, and another as each of those connects.
//!
//! While many are still to come, a node's absence says only that the leader is busy. So the leader does not
//! time it, for as long as others keep coming.

use std::{
    collections::{BTreeSet, VecDeque},
    net::SocketAddr,
    time::Duration,
};

use kiln_ledger::Roster;
use kiln_protocol::{
    Liveness,
    session::{RUN_LEASE, SUSPECT_AFTER},
};
use kiln_types::{NodeId, NodeRef};
use tokio::time::Instant;

use super::{SPEAKS_AGAIN_WITHIN, pace::Pace, probe};
use crate::leader::{LeaderIo, Sessions};

/// How many nodes are on their way to the leader at once.
pub(super) const WINDOW_NODES: usize = 128;
/// A new leader waits this long for its last nodes, once it has room for them all. That is less than
/// the usual wait, because the election has used up part of it.
const RECONNECT_WITHIN: Duration = Duration::from_secs(2);
/// The previous leader gets less time, since it has been silent for the whole election.
const PREDECESSOR_RECONNECTS_WITHIN: Duration = Duration::from_secs(1);
/// If no node has connected for this long, those that were told are taken to be dead.
const STALLED_AFTER: Duration = Duration::from_millis(500);
/// While any node is away, the cluster's contact addresses are reminded who leads. Nodes ask there, and
/// a contact that has restarted will have forgotten.
const REMIND_CONTACTS_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Reconnection {
    /// The nodes that have not been told of this leader, with those that have most to lose first.
    untold: VecDeque<NodeRef>,
    /// The nodes that have been told, and have not come.
    told: BTreeSet<NodeId>,
    /// When a node was last told, or came by way of a relay.
    stirred_at: Instant,
    /// Whether more nodes are absent than the leader has room for at once.
    awaits_many: bool,
    reminded_at: Instant,
    /// The fewest nodes that have been absent at any tick.
    absent_count: usize,
    /// The time that they all have until, and the time that their own deadlines were last moved to.
    awaited_until: Instant,
    timed_until: Instant,
    /// The previous leader, unless this node was. It has no share in the others' time.
    predecessor: Option<SocketAddr>,
}

impl Reconnection {
    pub(super) fn start(
        io: &LeaderIo,
        sessions: &mut Sessions,
        roster: &Roster,
        predecessor: Option<SocketAddr>,
        now: Instant,
    ) -> Self {
        let mut members = Vec::from_iter(roster.members());
        let is_predecessor = |node: NodeRef| predecessor == Some(node.address);
        members.sort_by_key(|it| {
            (!is_predecessor(it.info.node), it.liveness != Liveness::Up, it.attempts.is_empty())
        });
        for node in members.iter().filter(|it| it.liveness == Liveness::Up).map(|it| it.info.node) {
            let was_replaced = is_predecessor(node) && node.address != io.me.address;
            let longest_wait = if was_replaced { PREDECESSOR_RECONNECTS_WITHIN } else { RUN_LEASE };
            sessions.set_deadline(node.id, now + longest_wait);
        }
        let mut this = Self {
            untold: members.iter().map(|member| member.info.node).collect(),
            told: BTreeSet::new(),
            stirred_at: now,
            awaits_many: true,
            reminded_at: now,
            absent_count: usize::MAX,
            awaited_until: now + RUN_LEASE,
            timed_until: now + RUN_LEASE,
            predecessor: predecessor.filter(|&address| address != io.me.address),
        };
        io.leaders.announce_to_contacts(io.shard, io.me);
        let absent = Vec::from_iter(sessions.absent_nodes());
        if io.leaders.has_relays() {
            absent.into_iter().filter(|&it| is_predecessor(it)).for_each(|it| probe(io, it, now));
            return this;
        } else if absent.len() <= 2 * WINDOW_NODES {
            // That is every farm without relays. Those that answer get more time if they need it.
            this.await_last_nodes(io, sessions, now);
        }
        this.probe_next(WINDOW_NODES, io, sessions, now);
        this
    }

    pub(super) fn on_connected(&mut self, io: &LeaderIo, sessions: &Sessions, node: NodeId) {
        if self.awaits_many && io.leaders.has_relays() {
            self.stirred_at = Instant::now();
        }
        self.make_room(io, sessions, node);
    }

    /// `node` has come or is dead, so there is room for another, unless it had not been told.
    pub(super) fn make_room(&mut self, io: &LeaderIo, sessions: &Sessions, node: NodeId) {
        if self.told.remove(&node)
            && let Some(next) = self.next_to_tell(sessions)
        {
            probe(io, next, Instant::now());
        }
    }

    pub(super) fn tick(
        &mut self,
        io: &LeaderIo,
        sessions: &mut Sessions,
        pace: &mut Pace,
        now: Instant,
    ) {
        if self.awaits_many {
            let (absent_count, few) = (sessions.absent_count(), sessions.node_count() / 100);
            if few > 0 && absent_count <= few && few < self.absent_count {
                tracing::info!(shard = %io.shard, absent = absent_count, "most nodes are back");
            }
            self.extend_if_fewer(sessions, now);
            let has_stalled = self.stirred_at + STALLED_AFTER <= now;
            if absent_count <= WINDOW_NODES && (has_stalled || !io.leaders.has_relays()) {
                self.time_absent_nodes(sessions);
                self.await_last_nodes(io, sessions, now);
            } else if has_stalled && self.untold.is_empty() {
                // A node whose first try timed out waits for seconds before another, unless it is told.
                self.untold.extend(sessions.absent_nodes());
            }
        }
        // Silent nodes make no room for others.
        if self.stirred_at + STALLED_AFTER <= now && (pace.room() > 0 || !io.leaders.has_relays()) {
            self.untold.retain(|node| !sessions.is_connected(node.id));
            let count = WINDOW_NODES.min(self.untold.len());
            self.probe_next(
                if io.leaders.has_relays() { pace.take(count) } else { count },
                io,
                sessions,
                now,
            );
        }
        if self.reminded_at + REMIND_CONTACTS_EVERY <= now {
            self.reminded_at = now;
            if sessions.connected_count() < sessions.node_count() {
                io.leaders.announce_to_contacts(io.shard, io.me);
            }
        }
    }

    /// However long a large farm takes to come, the last nodes are not late while the leader is still
    /// letting in those ahead of them.
    fn extend_if_fewer(&mut self, sessions: &mut Sessions, now: Instant) {
        if sessions.absent_count() < self.absent_count {
            self.absent_count = sessions.absent_count();
            let (until, have_most_come) =
                (now + SUSPECT_AFTER, 2 * sessions.connected_count() > sessions.node_count());
            self.awaited_until = if have_most_come { until } else { self.awaited_until.max(until) };
        }
        // There may be thousands, so their own deadlines are moved only just before that would matter.
        if self.timed_until.min(self.awaited_until) <= now + SPEAKS_AGAIN_WITHIN {
            self.time_absent_nodes(sessions);
        }
    }

    fn time_absent_nodes(&mut self, sessions: &mut Sessions) {
        let (until, before) = (self.awaited_until, self.timed_until);
        if until == before {
            return;
        }
        self.timed_until = until;
        let absent = sessions.absent_nodes().filter(|it| Some(it.address) != self.predecessor);
        for node in Vec::from_iter(absent) {
            // A deadline that has moved since is the node's own: it has said hello, or the leader was paused.
            sessions.move_deadline(node.id, |at| if at == before { until } else { at.max(until) });
        }
    }

    /// The leader has room for all the absent nodes, so it tells them itself and starts their deadlines.
    fn await_last_nodes(&mut self, io: &LeaderIo, sessions: &mut Sessions, now: Instant) {
        let absent = Vec::from_iter(sessions.absent_nodes());
        self.awaits_many = false;
        let ids = BTreeSet::from_iter(absent.iter().map(|node| node.id));
        self.untold.retain(|node| !ids.contains(&node.id));
        for node in absent {
            sessions.move_deadline(node.id, |at| at.min(now + RECONNECT_WITHIN));
            self.told.insert(node.id);
            probe(io, node, now);
        }
    }

    fn probe_next(&mut self, count: usize, io: &LeaderIo, sessions: &Sessions, now: Instant) {
        for _ in 0..count {
            let Some(node) = self.next_to_tell(sessions) else { return };
            probe(io, node, now);
        }
    }

    /// Takes the next node that has not come by itself.
    fn next_to_tell(&mut self, sessions: &Sessions) -> Option<NodeRef> {
        loop {
            let node = self.untold.pop_front()?;
            if !sessions.is_connected(node.id) {
                self.told.insert(node.id);
                self.stirred_at = Instant::now();
                return Some(node);
            }
        }
    }
}
