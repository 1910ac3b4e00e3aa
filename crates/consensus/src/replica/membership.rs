//! Keeps up a shard's number of replicas: its leader replaces lost replicas, one at a time.
//!
//! A new replica catches up as a learner, and is then swapped for the lost voter by joint
//! consensus, so a majority is never smaller than it was. A shard that was made with three replicas
//! for want of machines has a fourth for as long as that can have a machine of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use openraft::{
    ChangeMembers, EntryPayload, raft::Precondition, type_config::alias::CommittedLeaderIdOf,
};
use tokio::time::{Instant, sleep};

use super::{ReplicaHandle, leadership::LeaderState};
use crate::{
    config::{HEARTBEAT, QUORUM_TIMEOUT},
    peers::wire::{CreateReplica, Probe, ProbeReply},
    raft::{LogId, Membership, RaftMember, ReplicaId, Types},
};

const INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a new replica may be silent before another host is tried.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(5);
/// A fourth replica can wait, so a host that cannot take one does not keep the members changing.
const RETRY_FOURTH_AFTER: Duration = Duration::from_secs(30);

pub(super) async fn run(handle: &ReplicaHandle, leader: &LeaderState) -> Infallible {
    let (began, failing) = (Instant::now(), BTreeMap::new());
    let mut repair =
        MembershipRepair { handle, leader, began, failures: 0, failing, next_fourth: began };
    loop {
        sleep(INTERVAL).await;
        if let Err(reason) = repair.repair_once().await {
            tracing::warn!(shard = %handle.shard(), "could not replace a replica: {reason}");
            repair.failures += 1;
            sleep(2 * INTERVAL).await;
        }
    }
}

/// Whether a shard of `total` replicas stops without a machine that has `count` of them.
fn is_vital(count: usize, total: usize) -> bool {
    2 * count >= total
}

/// Whether enough of the voters that stay through a change can tell of it. One that leaves erases its
/// replica, and one of the rest may come back with an old disk.
fn has_witnesses(staying: &BTreeSet<ReplicaId>, is_witness: impl Fn(ReplicaId) -> bool) -> bool {
    staying.iter().filter(|&&voter| is_witness(voter)).count() >= staying.len().min(2)
}

struct MembershipRepair<'a> {
    handle: &'a ReplicaHandle,
    leader: &'a LeaderState,
    began: Instant,
    /// Counts failed replacements. It rotates the choice of host, so that one bad host is not
    /// chosen for ever.
    failures: usize,
    failing: BTreeMap<ReplicaId, Failing>,
    /// When a fourth replica may be tried again.
    next_fourth: Instant,
}

/// A replica that has stopped. It answers a heartbeat each time that it tries again, so it is never
/// silent for long.
struct Failing {
    since: Instant,
    /// It has recovered once it holds this.
    goal: Option<LogId>,
}

impl MembershipRepair<'_> {
    async fn repair_once(&mut self) -> Result<(), String> {
        let running = &self.leader.running;
        let members = running.metric(|it| it.membership_config.membership().clone());
        if let [old, .., new] = members.get_joint_config().as_slice() {
            return self.finish_interrupted_change(&members, old, new).await;
        }
        if let Some(change) = self.unfinished_change(&members) {
            let _changing = running.changing.lock().await;
            return self.change(change).await;
        }
        if let Some(id) = self.handle.abandoned() {
            return self.remove(&members, id).await;
        }
        self.failing.retain(|id, Failing { goal, .. }| {
            let matched = running.metric(|it| *it.replication.as_ref()?.get(id)?);
            members.get_node(id).is_some() && matched < *goal
        });
        for (&id, member) in members.nodes().filter(|(id, _)| **id != running.id()) {
            let silence = self.silence(id, self.began);
            if silence < INTERVAL {
                continue;
            }
            let reply = self.probe(member).await.ok();
            let emptied = reply.as_ref().is_some_and(|it| it.disk_state.lacks(id));
            let failed_for = reply.filter(|it| it.has_failed).map(|_| self.note_failure(id));
            let absence = self.silence(id, self.began).max(failed_for.unwrap_or_default());
            let overdue = absence > self.handle.config.replace_after;
            if overdue && self.is_surplus(&members, member) {
                return self.remove(&members, id).await;
            }
            if (emptied || overdue)
                && let Some(host) = self.next_host(&members, member, emptied)
            {
                return self.add(&members, Some(id), host).await;
            }
        }
        if members.nodes().any(|(_, it)| self.leader.leaving.lock().contains(&it.node)) {
            return self.evacuate(&members).await;
        }
        // A replica that is away may be replaced soon, and that must not wait for the rest.
        if !members.nodes().all(|(&id, _)| self.is_sound(id)) {
            return Ok(());
        }
        match self.host_of_addition(&members).filter(|_| Instant::now() >= self.next_fourth) {
            Some(host) => {
                let added = self.add(&members, None, host).await;
                added.inspect_err(|_| self.next_fourth = Instant::now() + RETRY_FOURTH_AFTER)
            }
            None => self.spread(&members).await,
        }
    }

    /// Notes that the replica `id` is stopped now, and returns for how long it has been failing.
    fn note_failure(&mut self, id: ReplicaId) -> Duration {
        let goal = self.leader.running.metric(|it| it.last_applied);
        self.failing.entry(id).or_insert(Failing { since: Instant::now(), goal }).since.elapsed()
    }

    fn is_sound(&self, id: ReplicaId) -> bool {
        self.silence(id, self.began) <= QUORUM_TIMEOUT && !self.failing.contains_key(&id)
    }

    /// Where to add a replica: a third if the shard began on two nodes, or a fourth if it should have
    /// one and all four would be apart.
    fn host_of_addition(&self, members: &Membership) -> Option<RaftMember> {
        let machines = BTreeSet::from_iter(members.nodes().map(|(_, it)| self.machine_of(it)));
        let is_apart = |host: &RaftMember| !machines.contains(&host.machine);
        let mut hosts = self.leader.hosts.lock().clone();
        match members.nodes().count() {
            2 => {
                let must_be_apart = hosts.iter().any(is_apart);
                hosts.retain(|host| members.nodes().all(|(_, it)| it.node != host.node));
                hosts.retain(|host| !must_be_apart || is_apart(host));
            }
            3 if self.handle.config.adds_fourth_replica && machines.len() == 3 => {
                hosts.retain(is_apart)
            }
            _ => return None,
        }
        let turn = usize::from(self.handle.shard().0) + self.failures;
        hosts.get(turn % hosts.len().max(1)).cloned()
    }

    /// Whether the shard does better to give `lost` up than to replace it. Two of four replicas on one
    /// machine would stop the shard with that machine.
    fn is_surplus(&self, members: &Membership, lost: &RaftMember) -> bool {
        let machines = self.machines_besides(members, lost);
        self.handle.has_spare_replica(members)
            && self
                .next_host(members, lost, false)
                .is_none_or(|it| machines.contains_key(&it.machine))
    }

    async fn remove(&self, members: &Membership, id: ReplicaId) -> Result<(), String> {
        let _changing = self.leader.running.changing.lock().await;
        tracing::info!(shard = %self.handle.shard(), id, "giving up a fourth replica");
        let voters = members.voter_ids().filter(|&voter| voter != id);
        self.change_voters(voters.collect()).await
    }

    /// Moves one replica off a machine that has several, if a machine that has fewer is in service.
    /// Replicas double up while too few machines are, and would otherwise stay so.
    async fn spread(&mut self, members: &Membership) -> Result<(), String> {
        let others = members.nodes().filter(|(id, _)| **id != self.leader.running.id());
        let neighbours = |(&id, it): (_, &RaftMember)| {
            (self.machines_besides(members, it).get(&self.machine_of(it)).copied(), id, it.clone())
        };
        let most = others.map(neighbours).max_by_key(|&(count, id, _)| (count, id));
        let Some((Some(count), id, crowded)) = most else { return Ok(()) };
        let Some(host) = self.next_host(members, &crowded, false) else { return Ok(()) };
        let (machines, total) = (self.machines_besides(members, &crowded), members.nodes().count());
        let beside = machines.get(&host.machine).copied().unwrap_or(0);
        let offered = Vec::from_iter(self.leader.hosts.lock().iter().map(|it| it.machine.clone()));
        let machine_count = BTreeSet::from_iter(machines.keys().chain(&offered)).len();
        // A move must lead towards a shard that outlives any machine, and make no other one vital.
        let helps = !is_vital(count, total) || !is_vital(total.div_ceil(machine_count), total);
        if beside < count && helps && !is_vital(beside + 1, total) {
            self.add(members, Some(id), host).await?;
        }
        Ok(())
    }

    /// How many of the members other than `one` each machine has.
    fn machines_besides(&self, members: &Membership, one: &RaftMember) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for (_, member) in members.nodes().filter(|(_, it)| it.node != one.node) {
            *counts.entry(self.machine_of(member)).or_default() += 1;
        }
        counts
    }

    /// A node's configuration may have changed since the log recorded its machine.
    fn machine_of(&self, member: &RaftMember) -> String {
        let hosts = self.leader.hosts.lock();
        hosts.iter().find(|it| it.node == member.node).unwrap_or(member).machine.clone()
    }

    /// Replaces one replica on a node that is being drained. If only the leader's own is left, it
    /// transfers leadership.
    async fn evacuate(&mut self, members: &Membership) -> Result<(), String> {
        let is_leaving = |it: &RaftMember| self.leader.leaving.lock().contains(&it.node);
        let others = members.nodes().filter(|(id, _)| **id != self.leader.running.id());
        let leaving = others.filter(|(_, member)| is_leaving(member));
        if let Some((&id, member)) = leaving.min_by_key(|(id, _)| self.is_sound(**id)) {
            let staying = BTreeSet::from_iter(members.voter_ids().filter(|&voter| voter != id));
            if self.is_surplus(members, member) {
                // Otherwise a sound replica could go, and leave a bare majority of three.
                if staying.iter().all(|&voter| self.is_sound(voter)) {
                    self.remove(members, id).await?;
                }
            } else if has_witnesses(&staying, |voter| self.is_sound(voter))
                && let Some(host) = self.next_host(members, member, false)
            {
                self.add(members, Some(id), host).await?;
            }
        } else if is_leaving(&self.handle.peers.me)
            && let Some(&(target, _)) = self.leader.running.transfer_targets().first()
        {
            self.leader.running.transfer_leadership(target).await;
        }
        Ok(())
    }

    /// The change that removes an interrupted replacement's learner, or else one that records
    /// changed addresses.
    fn unfinished_change(
        &self,
        members: &Membership,
    ) -> Option<ChangeMembers<ReplicaId, RaftMember>> {
        let learners: BTreeSet<_> = members.non_write_voter_ids().collect();
        if !learners.is_empty() {
            return Some(ChangeMembers::RemoveNodes(learners));
        }
        let moved = members.nodes().filter_map(|(&id, member)| {
            let address = self.handle.address_of(id, member);
            (address != member.address).then(|| (id, RaftMember { address, ..member.clone() }))
        });
        let moved: BTreeMap<_, _> = moved.collect();
        (!moved.is_empty()).then_some(ChangeMembers::SetNodes(moved))
    }

    fn locate(&self, member: &RaftMember) -> std::net::SocketAddr {
        self.handle.peers.address(member)
    }

    /// The next host to try in place of `lost`: the same node if it has only lost its replica, and
    /// otherwise one on a machine with the fewest replicas, unless that would make it vital.
    fn next_host(
        &self,
        members: &Membership,
        lost: &RaftMember,
        emptied: bool,
    ) -> Option<RaftMember> {
        let staying = || members.nodes().map(|(_, it)| it).filter(|it| it.node != lost.node);
        let mut hosts = self.leader.hosts.lock().clone();
        hosts.retain(|host| host.node != lost.node && staying().all(|it| it.node != host.node));
        let machines = self.machines_besides(members, lost);
        let total = members.nodes().count();
        let crowding = |host: &RaftMember| {
            let beside = machines.get(&host.machine).copied().unwrap_or(0);
            (beside > 0 && !is_vital(beside, total) && is_vital(beside + 1, total), beside)
        };
        let least = hosts.iter().map(crowding).min();
        hosts.retain(|host| Some(crowding(host)) == least);
        // Each shard starts at a different host, so that one does not inherit all of a dead node's.
        let start = usize::from(self.handle.shard().0) % hosts.len().max(1);
        hosts.rotate_left(start);
        if emptied {
            hosts.insert(0, lost.clone());
        }
        hosts.get(self.failures % hosts.len().max(1)).cloned()
    }

    /// Makes a voter on `host`, in place of `lost` if there is one.
    async fn add(
        &mut self,
        members: &Membership,
        lost: Option<ReplicaId>,
        host: RaftMember,
    ) -> Result<(), String> {
        let (shard, running) = (self.handle.shard(), &self.leader.running);
        let _changing = running.changing.lock().await;
        let replaces = self.probe(&host).await?.disk_state.progress().map(|progress| progress.id);
        if let Some(current_id) = replaces
            && !running.is_removed_for_good_locked(current_id).await
        {
            return Err(format!("{} holds a replica that may still be needed", host.address));
        }
        let contacts = members.nodes().map(|(_, member)| member.clone()).collect();
        let (shard_count, origin) = (running.shard.shard_count, Some(running.shard.origin));
        let (mut claims, me) = (self.handle.claims.list(), &self.handle.peers.me);
        claims.insert(me.node, (running.id(), me.address));
        claims.remove(&host.node);
        let request = CreateReplica {
            shard,
            shard_count,
            origin,
            is_bootstrap: false,
            replaces,
            contacts,
            claims,
        };
        let hosted = self.handle.peers.call(&host, &request, LEARNER_TIMEOUT).await;
        let id = hosted.map_err(|error| error.to_string())??;

        let host = RaftMember { address: self.locate(&host), ..host };
        match lost {
            Some(lost) => {
                tracing::info!(%shard, lost, id, host = %host.address, "replacing a replica")
            }
            None => {
                let which = if members.nodes().count() == 2 { "third" } else { "fourth" };
                tracing::info!(%shard, id, host = %host.address, "adding a {which} replica")
            }
        }
        self.change(ChangeMembers::AddNodes([(id, host.clone())].into())).await?;
        self.wait_until_caught_up(id, &host).await?;
        let voters = members.voter_ids().filter(|&voter| Some(voter) != lost).chain([id]);
        self.change_voters(voters.collect()).await?;
        self.failures = 0;
        Ok(())
    }

    /// Waits until the learner `id` has what the log holds now.
    async fn wait_until_caught_up(&self, id: ReplicaId, host: &RaftMember) -> Result<(), String> {
        let (running, began) = (&self.leader.running, Instant::now());
        let goal = running.metric(|it| it.last_applied);
        while running.metric(|it| *it.replication.as_ref()?.get(&id)?) < goal {
            if self.silence(id, began) > LEARNER_TIMEOUT {
                return Err("its replacement fell silent".into());
            }
            // Until this ends, the shard cannot afford to lose another replica.
            if self.silence(id, began) > INTERVAL
                && self.probe(host).await.is_ok_and(|it| it.has_failed || it.disk_state.lacks(id))
            {
                return Err("its replacement has failed too".into());
            }
            sleep(HEARTBEAT / 5).await;
        }
        Ok(())
    }

    /// Changes the voters through a joint membership, which openraft would skip whenever old and new
    /// majorities must meet, as from four voters to three. Recovery needs more than that they meet:
    /// a majority of the old voters must know of the change before the new ones commit on their own.
    async fn change_voters(&self, voters: BTreeSet<ReplicaId>) -> Result<(), String> {
        let running = &self.leader.running;
        let old = running.metric(|it| it.membership_config.clone());
        let old_voters = BTreeSet::from_iter(old.membership().voter_ids());
        let staying = &old_voters & &voters;
        self.wait_for_witnesses(&staying, running.metric(|it| it.last_applied)).await?;
        let mut sets = old.membership().get_joint_config().clone();
        sets.push(voters.clone());
        let nodes = BTreeMap::from_iter(old.membership().nodes().map(|(&id, it)| (id, it.clone())));
        let joint = Membership::new(sets, nodes).map_err(|error| error.to_string())?;
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *old.log_id() };
        let conditions = [self.still_leading(), unchanged];
        let appended = running.raft.append_membership(joint, EntryPayload::Blank, conditions);
        let joint_id = appended.await.map_err(|error| error.to_string())?.log_id;
        // Only this leader may undo the change, since no other knows that no replica has its end.
        let witnessed = self.wait_for_witnesses(&staying, Some(joint_id)).await;
        let voters = if witnessed.is_ok() { voters } else { old_voters };
        self.change(ChangeMembers::ReplaceAllVoters(voters)).await.and(witnessed)
    }

    /// Finishes a change that was interrupted, once it has its witnesses. The joint membership is safe
    /// for however long that takes. A voter that has lost its replica cannot come back without knowing
    /// of the change, so it is not waited for.
    async fn finish_interrupted_change(
        &self,
        members: &Membership,
        old: &BTreeSet<ReplicaId>,
        new: &BTreeSet<ReplicaId>,
    ) -> Result<(), String> {
        let running = &self.leader.running;
        let _changing = running.changing.lock().await;
        let mut staying = old & new;
        for (&id, member) in members.nodes().filter(|(id, _)| **id != running.id()) {
            if self.silence(id, self.began) > INTERVAL
                && self.probe(member).await.is_ok_and(|it| it.disk_state.lacks(id))
            {
                staying.remove(&id);
            }
        }
        let joint_id = running.metric(|it| *it.membership_config.log_id());
        self.wait_for_witnesses(&staying, joint_id).await?;
        self.change(ChangeMembers::ReplaceAllVoters(new.clone())).await
    }

    /// Waits until [enough](has_witnesses) of `staying` hold the log up to `goal`.
    async fn wait_for_witnesses(
        &self,
        staying: &BTreeSet<ReplicaId>,
        goal: Option<LogId>,
    ) -> Result<(), String> {
        let (running, began) = (&self.leader.running, Instant::now());
        let holds = |id| running.metric(|it| *it.replication.as_ref()?.get(&id)?) >= goal;
        while !has_witnesses(staying, holds) {
            if began.elapsed() > LEARNER_TIMEOUT {
                return Err("a replica that is to stay is away or behind".into());
            }
            sleep(HEARTBEAT / 20).await;
        }
        Ok(())
    }

    fn still_leading(&self) -> Precondition<Types> {
        let committed_leader_id = CommittedLeaderIdOf::<Types>::new(self.leader.raft_term);
        Precondition::CommittedLeaderId { committed_leader_id }
    }

    async fn change(&self, change: ChangeMembers<ReplicaId, RaftMember>) -> Result<(), String> {
        let still_leading = [self.still_leading()];
        let changed = self.leader.running.raft.change_membership_if(change, false, still_leading);
        changed.await.map(drop).map_err(|error| error.to_string())
    }

    async fn probe(&self, member: &RaftMember) -> Result<ProbeReply, String> {
        let probe = Probe::anonymous(self.handle.shard());
        // A node that moved and lost its disk has no replica to announce its new address.
        let offered = self.leader.hosts.lock().iter().find(|it| it.node == member.node).cloned();
        let known = self.locate(member);
        let elsewhere = offered.map(|it| it.address).filter(|&address| address != known);
        for address in [known].into_iter().chain(elsewhere) {
            let network = &self.handle.peers.network;
            if let Ok(report) = crate::peers::call(network, address, &probe, PROBE_TIMEOUT).await
                && report.from.node == member.node
            {
                self.handle.peers.note(member.node, report.from.address);
                let (id, me) = (self.leader.running.id(), &self.handle.peers.me);
                if !matches!(report.disk_state, crate::peers::wire::DiskState::Nothing) {
                    self.handle.claims.find_rival(&report.claims, id, me);
                }
                return Ok(report);
            }
        }
        Err(format!("{known} does not answer"))
    }

    fn silence(&self, id: ReplicaId, since: Instant) -> Duration {
        self.leader.running.silence_of(id).unwrap_or(since.elapsed())
    }
}
