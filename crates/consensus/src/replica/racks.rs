//! Keeps a rack that has most of a shard's voters from committing by itself, while another is up.
//!
//! The leader holds back the acknowledgements of that rack's followers until a replica outside it has
//! the same entries. To Raft this is only a slow network, so its safety does not rest on anything here.
//! A learner counts, so a shard whose only replica outside is gone goes on once it has a new one.
//! `journal/two-racks.md` has the alternatives.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_types::{NodeId, NodeInfo};
use openraft::{ServerState, async_runtime::WatchReceiver};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{ReplicaHandle, RunningReplica};
use crate::{
    config::{HEARTBEAT, QUORUM_TIMEOUT, STUCK_AFTER},
    peers::{self, wire::Probe},
    raft::{LogId, Membership, RaftMember, ReplicaId, is_voter},
};

/// A node that has been silent for this long is asked whether it is up.
const ASK_AFTER: Duration = HEARTBEAT.saturating_mul(2);
/// How much longer a shard waits for a spare to take the place of a replica that is stuck.
const REPLACED_WITHIN: Duration = Duration::from_secs(5);
/// If this many nodes of the other racks are all down, those racks are taken to be.
const MAX_SPARES: usize = 8;

/// What a replica knows of where its peers are, and of whether those outside its rack are up.
pub(crate) struct Racks(watch::Sender<RackView>);

#[derive(Default)]
struct RackView {
    /// This replica's machine.
    machine: String,
    /// What each node has said. The log does not have it, since racks may be named at any time.
    racks: BTreeMap<NodeId, Option<String>>,
    /// Some nodes that are in service in other racks.
    spares: Vec<RaftMember>,
    /// The nodes that no commit waits for.
    down: BTreeSet<NodeId>,
}

/// A node in another rack, with its replica unless it is a spare.
type Outsider = (Option<ReplicaId>, RaftMember);

impl Racks {
    pub fn new(me: &RaftMember, rack: Option<String>) -> Self {
        let (machine, racks) = (me.machine.clone(), [(me.node, rack)].into());
        Self(watch::Sender::new(RackView { machine, racks, ..RackView::default() }))
    }

    pub fn note(&self, node: NodeId, rack: &Option<String>) {
        if self.0.borrow().racks.get(&node) != Some(rack) {
            self.0.send_modify(|view| _ = view.racks.insert(node, rack.clone()));
        }
    }

    /// Picks the spares of `own` from the nodes in service. If no other rack has any, other machines do.
    pub fn offer(&self, own: NodeId, live: &[NodeInfo]) {
        self.0.send_modify(|view| {
            let rack = view.rack_of(own);
            let by_rack = rack.is_some() && live.iter().any(|it| it.rack.as_ref() != rack);
            let outside = live.iter().filter(|it| match by_rack {
                true => it.rack.as_ref() != rack,
                false => it.machine != view.machine,
            });
            view.spares = outside.take(MAX_SPARES).map(RaftMember::from).collect();
        });
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.0.borrow().down.contains(&node)
    }

    /// The spares that are up, if commits wait for one of them to be given a replica.
    pub fn awaited_spares(&self, leader: ReplicaId, members: &Membership) -> Vec<RaftMember> {
        let view = self.0.borrow();
        let mut up = view.outsiders(leader, members);
        up.retain(|(_, it)| !view.down.contains(&it.node));
        let spares = up.into_iter().map(|(id, it)| id.is_none().then_some(it));
        spares.collect::<Option<_>>().unwrap_or_default()
    }

    fn update_down(&self, change: impl FnOnce(&mut BTreeSet<NodeId>)) {
        self.0.send_if_modified(|view| {
            let before = view.down.clone();
            change(&mut view.down);
            view.down != before
        });
    }
}

impl RackView {
    fn rack_of(&self, node: NodeId) -> Option<&String> {
        self.racks.get(&node)?.as_ref()
    }

    /// The nodes outside the rack of the replica `id`, if that rack could commit without them. A node
    /// that has not been heard from may be on either side. In one rack, or none, machines count.
    fn outsiders(&self, id: ReplicaId, members: &Membership) -> Vec<Outsider> {
        let Some(own) = members.get_node(&id) else { return Vec::new() };
        let replicas = || members.nodes().map(|(&id, it)| (Some(id), it));
        let spares = self.spares.iter().filter(|it| replicas().all(|had| had.1.node != it.node));
        let nodes = || replicas().chain(spares.clone().map(|it| (None, it)));
        let rack = self.rack_of(own.node);
        let by_rack = rack.is_some() && nodes().any(|(_, it)| self.rack_of(it.node) != rack);
        let is_outside = |it: &RaftMember| match by_rack {
            true => self.rack_of(it.node) != rack,
            false => it.machine != own.machine,
        };
        let may_be_inside =
            |it: &&RaftMember| !is_outside(it) || by_rack && !self.racks.contains_key(&it.node);
        let has_majority = |voters: &BTreeSet<ReplicaId>| {
            let inside = voters.iter().filter_map(|id| members.get_node(id)).filter(may_be_inside);
            2 * inside.count() > voters.len()
        };
        // Placement does not spread a shard that is all on one machine, so no spare would get a replica.
        let is_spread = by_rack || replicas().any(|(_, it)| is_outside(it));
        if !is_spread || !members.get_joint_config().iter().any(has_majority) {
            return Vec::new();
        }
        nodes().filter(|(_, it)| is_outside(it)).map(|(id, it)| (id, it.clone())).collect()
    }
}

impl RunningReplica {
    /// Waits until Raft may be told that the replica `id` has the log up to `last`. Returns false if
    /// this replica stops leading first.
    pub async fn until_countable(&self, id: ReplicaId, last: Option<LogId>) -> bool {
        let (mut metrics, mut views) = (self.raft.metrics(), self.racks.0.subscribe());
        loop {
            let (members, state) = self.metric(|it| (it.membership_config.clone(), it.state));
            let outsiders = views.borrow_and_update().outsiders(id, members.membership());
            // No spare can be given a replica until the last change of members has committed.
            let is_changing = *members.log_id() > self.metric(|it| it.last_applied);
            let is_excused =
                |(id, it): &Outsider| id.is_none() && is_changing || self.racks.is_down(it.node);
            if outsiders.iter().all(is_excused)
                || last <= self.matched(id).max(self.most_held_by(&outsiders))
            {
                return true;
            }
            let goes_on = state == ServerState::Leader
                && tokio::select! {
                    biased;
                    changed = metrics.changed() => changed.is_ok(),
                    changed = views.changed() => changed.is_ok(),
                };
            if !goes_on {
                return false;
            }
        }
    }

    fn most_held_by(&self, outsiders: &[Outsider]) -> Option<LogId> {
        outsiders.iter().filter_map(|&(id, _)| self.matched(id?)).max()
    }

    /// A follower starts to ask once its leader is silent, so that it knows by the time it is elected.
    fn has_just_heard_from(&self, &(id, _): &Outsider) -> bool {
        let silence = match self.raft.is_leader() {
            true => id.and_then(|id| self.silence_of(id)),
            false => self.silence(),
        };
        silence.is_some_and(|it| it < ASK_AFTER)
    }
}

/// Keeps track of which nodes outside this replica's rack are down.
pub(super) async fn run(handle: &ReplicaHandle, running: &RunningReplica) -> Infallible {
    // How much of the log is outside, and for how long some node there has been up and taken no more.
    let (mut held, mut stuck_for) = (None, Duration::ZERO);
    loop {
        let began = Instant::now();
        sleep(HEARTBEAT).await;
        let members = running.metric(|it| it.membership_config.clone());
        let outsiders = running.racks.0.borrow().outsiders(running.id(), members.membership());
        let before = std::mem::replace(&mut held, running.most_held_by(&outsiders));
        let lags = held.map(|it| it.index) < running.metric(|it| it.last_log_index);
        if held > before || !lags || !running.raft.is_leader() {
            stuck_for = Duration::ZERO;
        }
        if stuck_for < STUCK_AFTER && outsiders.iter().any(|it| running.has_just_heard_from(it)) {
            running.racks.update_down(BTreeSet::clear);
            stuck_for += began.elapsed();
        } else if ask_all(handle, running, &outsiders, stuck_for).await {
            stuck_for += began.elapsed();
        }
    }
}

/// Finds which of `outsiders` are down, and returns whether any answered.
async fn ask_all(
    handle: &ReplicaHandle,
    running: &RunningReplica,
    outsiders: &[Outsider],
    stuck_for: Duration,
) -> bool {
    let (racks, probe) = (&running.racks, &Probe::anonymous(handle.shard()));
    let are_all_down = || outsiders.iter().all(|(_, it)| racks.is_down(it.node));
    let were_all_down = are_all_down();
    let ask = |(id, member): Outsider| async move {
        let reply = peers::call(&running.network, member.address, probe, QUORUM_TIMEOUT).await;
        let is_spare = racks.0.borrow().spares.iter().any(|it| it.node == member.node);
        let answers = reply.is_ok_and(|it| {
            let is_lost = id.is_some_and(|id| it.state_in(&running.lineage).lacks(id));
            it.from.node == member.node && !it.has_failed && (is_spare || !is_lost)
        });
        let votes = id.is_some_and(|id| is_voter(&running.members(), id));
        let limit = if votes { STUCK_AFTER } else { STUCK_AFTER + REPLACED_WITHIN };
        racks.update_down(|down| match answers && stuck_for < limit {
            true => _ = down.remove(&member.node),
            false => _ = down.insert(member.node),
        });
        answers
    };
    let asked = FuturesUnordered::from_iter(outsiders.iter().cloned().map(ask));
    let answers: Vec<bool> = asked.collect().await;
    if are_all_down() && !were_all_down && running.raft.is_leader() {
        tracing::warn!(shard = %handle.shard(), "committing in one rack, since no other takes the log");
    }
    answers.contains(&true)
}
