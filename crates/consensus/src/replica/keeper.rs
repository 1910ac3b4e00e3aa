//! Keeps a shard at full strength: its leader replaces replicas that are gone, one at a time.
//!
//! A newcomer is filled as a learner, and then swapped for the lost voter through a joint
//! membership, so a majority is never smaller than it was.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use openraft::{
    ChangeMembers, Instant as _, raft::Precondition, type_config::alias::CommittedLeaderIdOf,
};
use tokio::time::{Instant, sleep};

use super::{Seat, reign::Office};
use crate::{
    config::HEARTBEAT,
    peers::wire::{Holding, Host, Probe},
    raft::{Member, Membership, ReplicaId, Types},
};

const INTERVAL: Duration = Duration::from_millis(250);
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// How long a newcomer may be silent before another is tried.
const NEWCOMER_PATIENCE: Duration = Duration::from_secs(5);

pub(super) async fn run(seat: &Seat, office: &Office) -> Infallible {
    let mut keeper = Keeper { seat, office, began: Instant::now(), failures: 0 };
    loop {
        sleep(INTERVAL).await;
        if let Err(reason) = keeper.tend().await {
            tracing::warn!(shard = %seat.shard(), "could not replace a replica: {reason}");
            keeper.failures += 1;
            sleep(2 * INTERVAL).await;
        }
    }
}

struct Keeper<'a> {
    seat: &'a Seat,
    office: &'a Office,
    began: Instant,
    /// Moves the choice of a host along, so that one bad host is not chosen for ever.
    failures: usize,
}

impl Keeper<'_> {
    async fn tend(&mut self) -> Result<(), String> {
        let running = &self.office.running;
        let members = running.metric(|it| it.membership_config.membership().clone());
        if let Some(change) = self.loose_end(&members) {
            let _changing = running.changing.lock().await;
            return self.change(change).await;
        }
        for (&id, member) in members.nodes().filter(|(id, _)| **id != running.id()) {
            let silence = self.silence(id, self.began);
            if silence < INTERVAL {
                continue;
            }
            let emptied = self.probe(member).await.is_ok_and(|holding| holding.lacks(id));
            let overdue = self.silence(id, self.began) > self.seat.config.replace_after;
            if (emptied || overdue)
                && let Some(host) = self.next_host(&members, member, emptied)
            {
                return self.replace(&members, id, host).await;
            }
        }
        self.evacuate(&members).await
    }

    /// Replaces one replica on a node that is leaving. If only its own is left, it hands over.
    async fn evacuate(&mut self, members: &Membership) -> Result<(), String> {
        let is_leaving = |it: &Member| self.office.leaving.lock().contains(&it.node);
        let mut others = members.nodes().filter(|(id, _)| **id != self.office.running.id());
        if let Some((&id, member)) = others.find(|(_, member)| is_leaving(member)) {
            if let Some(host) = self.next_host(members, member, false) {
                self.replace(members, id, host).await?;
            }
        } else if is_leaving(&self.seat.peers.me)
            && let Some(&(heir, _)) = self.office.running.heirs().first()
        {
            self.office.running.hand_over(heir).await;
        }
        Ok(())
    }

    /// What an interrupted replacement left behind, or else any addresses that have changed.
    fn loose_end(&self, members: &Membership) -> Option<ChangeMembers<ReplicaId, Member>> {
        if let [_, .., voters] = members.get_joint_config().as_slice() {
            return Some(ChangeMembers::ReplaceAllVoters(voters.clone()));
        }
        let learners: BTreeSet<_> = members.non_write_voter_ids().collect();
        if !learners.is_empty() {
            return Some(ChangeMembers::RemoveNodes(learners));
        }
        let moved = members.nodes().filter_map(|(&id, member)| {
            let address = self.locate(member);
            (address != member.address).then(|| (id, Member { address, ..member.clone() }))
        });
        let moved: BTreeMap<_, _> = moved.collect();
        (!moved.is_empty()).then_some(ChangeMembers::SetNodes(moved))
    }

    fn locate(&self, member: &Member) -> std::net::SocketAddr {
        self.seat.peers.address(member)
    }

    /// Where to try replacing `lost`: where it was, then on a machine with no replica.
    fn next_host(&self, members: &Membership, lost: &Member, emptied: bool) -> Option<Member> {
        let staying = || members.nodes().map(|(_, it)| it).filter(|it| it.node != lost.node);
        let mut hosts = self.office.hosts.lock().clone();
        hosts.retain(|host| host.node != lost.node && staying().all(|it| it.node != host.node));
        let crowds = |host: &Member| staying().any(|it| it.machine == host.machine);
        if !hosts.iter().all(crowds) {
            hosts.retain(|host| !crowds(host));
        }
        // Each shard starts at a different host, so that one does not inherit all of a dead node's.
        let start = usize::from(self.seat.shard().0) % hosts.len().max(1);
        hosts.rotate_left(start);
        if emptied {
            hosts.insert(0, lost.clone());
        }
        hosts.get(self.failures % hosts.len().max(1)).cloned()
    }

    async fn replace(
        &mut self,
        members: &Membership,
        lost: ReplicaId,
        host: Member,
    ) -> Result<(), String> {
        let (shard, running) = (self.seat.shard(), &self.office.running);
        let _changing = running.changing.lock().await;
        let replaces = self.probe(&host).await?.standing().map(|standing| standing.id);
        if let Some(occupant) = replaces
            && !running.is_outsider_while_steady(occupant).await
        {
            return Err(format!("{} holds a replica that may still be needed", host.address));
        }
        let contacts = members.nodes().map(|(_, member)| member.clone()).collect();
        let request = Host { shard, replaces, contacts };
        let hosted = self.seat.peers.call(&host, &request, NEWCOMER_PATIENCE).await;
        let id = hosted.map_err(|error| error.to_string())??;

        let host = Member { address: self.locate(&host), ..host };
        tracing::info!(%shard, lost, id, host = %host.address, "replacing a replica");
        self.change(ChangeMembers::AddNodes([(id, host.clone())].into())).await?;
        self.fill(id, &host).await?;
        let voters = members.voter_ids().filter(|&voter| voter != lost).chain([id]);
        self.change(ChangeMembers::ReplaceAllVoters(voters.collect())).await?;
        self.failures = 0;
        Ok(())
    }

    /// Waits until the learner `id` has what the log holds now.
    async fn fill(&self, id: ReplicaId, host: &Member) -> Result<(), String> {
        let (running, began) = (&self.office.running, Instant::now());
        let goal = running.metric(|it| it.last_applied);
        while running.metric(|it| *it.replication.as_ref()?.get(&id)?) < goal {
            if self.silence(id, began) > NEWCOMER_PATIENCE {
                return Err("its replacement fell silent".into());
            }
            // Until this ends, the shard cannot afford to lose another replica.
            if self.silence(id, began) > INTERVAL
                && self.probe(host).await.is_ok_and(|it| it.lacks(id))
            {
                return Err("its replacement was lost too".into());
            }
            sleep(HEARTBEAT / 5).await;
        }
        Ok(())
    }

    async fn change(&self, change: ChangeMembers<ReplicaId, Member>) -> Result<(), String> {
        let committed_leader_id = CommittedLeaderIdOf::<Types>::new(self.office.raft_term);
        let still_leading = [Precondition::CommittedLeaderId { committed_leader_id }];
        let changed = self.office.running.raft.change_membership_if(change, false, still_leading);
        changed.await.map(drop).map_err(|error| error.to_string())
    }

    async fn probe(&self, member: &Member) -> Result<Holding, String> {
        let probe = Probe { shard: self.seat.shard(), from: None };
        // A node that moved and lost its disk has no replica to announce its new address.
        let offered = self.office.hosts.lock().iter().find(|it| it.node == member.node).cloned();
        let known = self.locate(member);
        let elsewhere = offered.map(|it| it.address).filter(|&address| address != known);
        for address in [known].into_iter().chain(elsewhere) {
            let network = &self.seat.peers.network;
            if let Ok(report) = crate::peers::call(network, address, &probe, PROBE_PATIENCE).await
                && report.from.node == member.node
            {
                self.seat.peers.note(member.node, report.from.address);
                return Ok(report.holding);
            }
        }
        Err(format!("{known} does not answer"))
    }

    fn silence(&self, id: ReplicaId, since: Instant) -> Duration {
        let heard = self.office.running.metric(|it| *it.heartbeat.as_ref()?.get(&id)?);
        heard.map_or(since.elapsed(), |at| at.elapsed())
    }
}
