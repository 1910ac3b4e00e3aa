//! Grants permits and leases, and suspects the nodes that stop asking for them.

use std::{net::SocketAddr, time::Duration};

use kiln_ledger::{Command, Health};
use kiln_net::NetError;
use kiln_protocol::{
    Announce,
    session::{Order, START_PERMIT, SUSPECT_AFTER},
};
use kiln_types::{NodeId, NodeRef};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Leader, Then,
    sessions::{Contact, SessionId},
};
use crate::state::State;

/// A permit as the leader must assume it: longer, in case the node's clock runs slow.
pub(super) const ASSUMED_PERMIT: Duration = START_PERMIT.saturating_add(Duration::from_millis(50));
/// A new leader waits this long for a node. The election has used up part of the usual wait.
const RECONNECT_WITHIN: Duration = Duration::from_secs(2);
/// The last leader has been silent for the whole election, which may have taken 3 s.
const DEPOSED_RECONNECTS_WITHIN: Duration = Duration::from_secs(1);
/// A dying process may still accept a connection, so a probe that is cut short is made again.
const PROBES: u32 = 5;
const PROBE_GAP: Duration = Duration::from_millis(50);

/// Requests for grants. They wait for a quorum to confirm that this is still the leader.
#[derive(Default)]
pub(super) struct Renewals {
    waiting: Vec<Renewal>,
    confirming: bool,
}

struct Renewal {
    node: NodeId,
    session: SessionId,
    sent: Duration,
    received: Instant,
}

impl Leader {
    /// Calls every node to the new leader. Until one confirms, it may hold any fenced attempt and a
    /// permit from the last leader.
    pub(super) fn summon_nodes(&mut self, state: &State, predecessor: Option<SocketAddr>) {
        for member in state.ledger.roster().members() {
            let node = member.info.node;
            let was_deposed = predecessor == Some(node.address) && node.address != self.me.address;
            let wait = if was_deposed { DEPOSED_RECONNECTS_WITHIN } else { RECONNECT_WITHIN };
            let suspect_at = (member.health == Health::Up).then(|| self.began + wait);
            let contact = Contact { suspect_at, ..Contact::new(node, self.began) };
            self.fences.doubt(node, contact.permit_until);
            self.contacts.insert(node.id, contact);
            self.probe(node);
        }
    }

    /// Tells a node who leads, and suspects it at once if nothing listens at its address.
    pub(super) fn probe(&self, node: NodeRef) {
        let network = self.leaders.network().clone();
        let announce = Announce { shard: self.shard, leader: self.me };
        self.later(async move {
            let mut refused = false;
            for _ in 0..PROBES {
                let answer = timeout(SUSPECT_AFTER, network.call(node.address, &announce)).await;
                refused = matches!(answer, Ok(Err(NetError::Refused)));
                if refused || !matches!(answer, Ok(Err(_))) {
                    break;
                }
                sleep(PROBE_GAP).await;
            }
            move |leader: &mut Self, _: &State| {
                if refused && !leader.has_session(node.id) {
                    leader.suspect(node, Health::Crashed);
                }
            }
        });
    }

    pub(super) fn suspect_silent_nodes(&mut self, now: Instant) {
        let is_silent = |contact: &&Contact| contact.suspect_at.is_some_and(|at| at <= now);
        let silent: Vec<_> = self.contacts.values().filter(is_silent).map(|it| it.node).collect();
        silent.into_iter().for_each(|node| self.suspect(node, Health::Silent));
    }

    /// A wrong suspicion costs only time, because the ledger fences the attempts that it replaces.
    fn suspect(&mut self, node: NodeRef, health: Health) {
        let contact = self.contacts.get_mut(&node.id).filter(|contact| contact.node == node);
        if contact.and_then(|contact| contact.suspect_at.take()).is_some() {
            tracing::warn!(shard = %self.shard, address = %node.address, ?health, "lost a node");
            self.close_session(node.id);
            self.propose(vec![Command::Lose { node, health }], Then::Lost(node));
        }
    }

    pub(super) fn on_lost(&mut self, state: &State, node: NodeRef) {
        // A hello that was proposed just before may have opened a session since.
        if state.ledger.roster().current(node).is_some() {
            self.close_session(node.id);
        }
        self.upkeep.roster_changed();
    }

    pub(super) fn on_renew(&mut self, node: NodeId, session: SessionId, sent: Duration) {
        let received = Instant::now();
        self.renewals.waiting.push(Renewal { node, session, sent, received });
        // Most renewals wait for the next tick, and share one round. A session's first cannot.
        if self.contacts.get(&node).is_some_and(Contact::awaits_first_grant) {
            self.confirm_renewals();
        }
    }

    /// A quorum confirms the leader *after* the requests came, so every permit that it grants was
    /// asked for before the next leader's reign, and lapses within one permit of its start.
    pub(super) fn confirm_renewals(&mut self) {
        if self.renewals.confirming || self.renewals.waiting.is_empty() {
            return;
        }
        self.renewals.confirming = true;
        let (reign, round) = (self.reign(), std::mem::take(&mut self.renewals.waiting));
        self.later(async move {
            let confirmed = reign.confirm().await.is_ok();
            move |leader: &mut Self, state: &State| {
                leader.renewals.confirming = false;
                round.into_iter().filter(|_| confirmed).for_each(|it| leader.grant(state, it));
            }
        });
    }

    fn grant(&mut self, state: &State, Renewal { node, session, sent, received }: Renewal) {
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        if !contact.record_grant(session, received + ASSUMED_PERMIT) {
            return;
        }
        self.order(node, Order::Grant { sent });

        let attempts = state.ledger.roster().member(node).map(|member| &member.attempts);
        let mut jobs: Vec<_> = attempts.into_iter().flatten().map(|it| it.task.job).collect();
        jobs.dedup();
        for (id, job) in jobs.into_iter().filter_map(|id| Some((id, state.ledger.job(id)?))) {
            let standing = self.dispatch.placement.shares.standing(&job.user, id);
            self.order(node, Order::Standing(id, standing));
        }
    }
}
