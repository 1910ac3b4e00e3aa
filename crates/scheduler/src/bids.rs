//! Bids for nodes' room while tasks wait, and declines the room that none of them can use.
//!
//! A node that has a bid reports room at once, and offers each place that comes free to one bidder
//! (`worker/state/places.rs`). A backlog that begins or doubles is sent to as many nodes as it may
//! soon need. The rest hear of it with their next grants, if it lasts that long.

use std::{collections::BTreeMap, time::Instant};

use kiln_protocol::session::FairShareRank;
use kiln_types::NodeId;

use crate::{Decision, Farm, Needs, Placement};

const NODES_PER_WAITING_TASK: usize = 16;
const LEAST_NODES: usize = 64;

#[derive(Default)]
pub(crate) struct Bids {
    /// The nodes that have been told of a backlog, each with whether its bid stands. Declining ends one.
    told: BTreeMap<NodeId, bool>,
    /// The fewest tasks that have waited since bids were last sent without a grant.
    least_waiting: usize,
}

impl Bids {
    pub(crate) fn is_told(&self, node: NodeId) -> bool {
        self.told.contains_key(&node)
    }

    /// A node begins each session with no bid.
    pub(crate) fn forget(&mut self, node: NodeId) {
        self.told.remove(&node);
    }

    /// Call this once every task that has somewhere to go has been placed.
    pub(crate) fn review(
        &mut self,
        Placement { farm, shares, .. }: &mut Placement,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        for (node, starts_promised) in farm.decline_unused_places() {
            self.told.entry(node).and_modify(|stands| *stands = false);
            out.push(Decision::Decline { node, starts_promised });
        }
        let waiting = shares.waiting();
        self.least_waiting = self.least_waiting.min(waiting);
        if waiting <= 2 * self.least_waiting {
            return;
        }
        self.least_waiting = waiting;
        let next = shares.next_ranks(now);
        let node_count = LEAST_NODES.max(NODES_PER_WAITING_TASK * waiting);
        for node in next.iter().flat_map(|(needs, _)| farm.suitable(needs).take(node_count)) {
            if self.told.insert(node, true) != Some(true) {
                out.push(Decision::Bid { node, rank: bid_for(node, farm, &next) });
            }
        }
    }

    /// Brings these nodes' bids up to date. That costs no frame, since each is being sent a grant.
    pub(crate) fn renew(
        &mut self,
        Placement { farm, shares, .. }: &Placement,
        nodes: Vec<NodeId>,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let next = shares.next_ranks(now);
        for node in nodes {
            let rank = bid_for(node, farm, &next);
            let before = match rank {
                Some(_) => self.told.insert(node, true),
                None => self.told.remove(&node),
            };
            if rank.is_some() || before.is_some() {
                out.push(Decision::Bid { node, rank });
            }
        }
    }
}

/// The rank of the first of the `next` tasks that suits the node. If none does, a later one might.
fn bid_for(node: NodeId, farm: &Farm, next: &[(Needs, FairShareRank)]) -> Option<FairShareRank> {
    let first = next.iter().find(|(needs, _)| farm.suits(node, needs));
    first.or(next.last()).map(|&(_, rank)| rank)
}
