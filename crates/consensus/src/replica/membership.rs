//! How a leader changes its shard's voters, one or two at a time. `placement` chooses each change.
//!
//! A newcomer catches up as a provisional learner, which no restart waits for, and is then announced.
//! Until two voters that stay know of that, the change may be dropped, since no majority has changed.
//! Then it goes through a joint membership, which is never undone or held up. The leaver is a learner for
//! one more entry, so a membership names every replica that may lead by the one before or after it.
//! `journal/membership.md` has the argument.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use kiln_types::DomainKind;
use openraft::{
    ChangeMembers, EntryPayload, raft::Precondition, type_config::alias::CommittedLeaderIdOf,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    ReplicaHandle, RunningReplica,
    leadership::LeaderState,
    placement::{Placement, Voter, VoterChange},
};
use crate::{
    config::{HEARTBEAT, QUORUM_TIMEOUT, STUCK_AFTER},
    peers::{
        self,
        wire::{CreateReplica, Probe, ProbeReply, ReplicaProgress},
    },
    raft::{LogId, Membership, RaftMember, ReplicaId, Types},
    recovery::rule::{is_provisional, may_begin_change, may_finish_change},
};

const INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a change waits for a replica that is silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// How many nodes are asked at once whether they could take a replica.
const MOST_PROBED: usize = 32;
const MAX_PATIENCE: u32 = 256;
/// Growth can wait, so a host that cannot take a replica does not keep the members changing.
const RETRY_GROWTH_AFTER: Duration = Duration::from_secs(30);

type Voters = BTreeSet<ReplicaId>;

pub(super) async fn run(handle: &ReplicaHandle, leader: &LeaderState) -> Infallible {
    let began = Instant::now();
    let mut keeper = MembershipKeeper {
        handle,
        leader,
        running: &leader.running,
        began,
        step_count: 0,
        failures: 0,
        failing: Mutex::default(),
        lagging: Mutex::default(),
        next_growth: began,
        patience: 1,
    };
    loop {
        sleep(INTERVAL).await;
        if let Err(reason) = keeper.step().await {
            tracing::warn!(shard = %handle.shard(), "could not replace a replica: {reason}");
            keeper.failures += 1;
            sleep(2 * INTERVAL).await;
        }
    }
}

struct MembershipKeeper<'a> {
    handle: &'a ReplicaHandle,
    leader: &'a LeaderState,
    running: &'a RunningReplica,
    began: Instant,
    step_count: usize,
    /// See [`Placement::failures`].
    failures: usize,
    failing: Mutex<BTreeMap<ReplicaId, Failing>>,
    /// What each voter that lacks a commit holds, and since when.
    lagging: Mutex<BTreeMap<ReplicaId, (Option<LogId>, Instant)>>,
    next_growth: Instant,
    /// Multiplies how long a newcomer may take to catch up, and be silent meanwhile. It doubles whenever
    /// either runs out, so a slow host makes way for another, and any state crosses any link in the end.
    patience: u32,
}

/// A replica that has stopped. It answers a heartbeat each time that it tries again, so it is never
/// silent for long.
struct Failing {
    since: Instant,
    /// It has recovered once it holds this.
    goal: Option<LogId>,
}

impl MembershipKeeper<'_> {
    async fn step(&mut self) -> Result<(), String> {
        self.step_count += 1;
        let members = self.running.members();
        if members.get_joint_config().len() > 1 || members.non_write_voter_ids().next().is_some() {
            let _changing = self.running.changing.lock().await;
            return self.finish(members).await;
        }
        let placement = self.survey(&members).await;
        if let Some(change) = placement.next_change() {
            let outcome = self.carry_out(&members, &change).await;
            if outcome.is_err() && change.leavers.is_empty() {
                self.next_growth = Instant::now() + RETRY_GROWTH_AFTER;
            }
            return outcome.inspect(|()| (self.failures, self.patience) = (0, 1));
        }
        if placement.must_hand_over() {
            self.hand_over(|_| true).await;
        }
        Ok(())
    }

    async fn survey(&self, members: &Membership) -> Placement {
        self.failing.lock().retain(|&id, Failing { goal, .. }| {
            members.get_node(&id).is_some() && self.running.matched(id) < *goal
        });
        self.lagging.lock().retain(|&id, (held, _)| {
            members.get_node(&id).is_some() && self.running.matched(id) <= *held
        });
        let voters = join_all(members.nodes().map(|(&id, member)| self.examine(id, member))).await;
        let mut hosts = self.leader.farm.borrow().hosts.clone();
        hosts.retain(|it| !self.leader.farm.borrow().is_shunned(it.node));
        let placement = self.place(members, voters, hosts);
        let Some(domain) = placement.majority_without(&[]) else { return placement };
        let mut hosts = self.answering_outside(members, domain).await;
        // A shard that commits nothing takes a node whose rack is in doubt, if no other answers.
        let is_sure = |it: &RaftMember| !self.leader.farm.borrow().is_shunned(it.node);
        if hosts.iter().any(is_sure) {
            hosts.retain(is_sure);
        }
        self.place(members, placement.voters, hosts)
    }

    fn place(&self, members: &Membership, voters: Vec<Voter>, hosts: Vec<RaftMember>) -> Placement {
        let (farm, size) =
            (self.leader.farm.borrow(), self.running.size_range(&self.handle.config));
        let division = farm.division(members);
        let domain = |it: &RaftMember| {
            (it.node, division.unwrap_or(DomainKind::Machine).of(farm.site(it)).to_owned())
        };
        let knows_voters = farm.knows_voters(members);
        Placement {
            domains: voters.iter().map(|it| &it.member).chain(&hosts).map(domain).collect(),
            is_divided: division.is_some() && knows_voters && size.most > 1,
            voters,
            leader: self.running.id(),
            hosts,
            size,
            first_host: self.handle.shard().0.into(),
            failures: self.failures,
            may_grow: knows_voters && Instant::now() >= self.next_growth,
        }
    }

    /// Some nodes outside `domain` that answer now. The roster cannot say which are up, since it
    /// changes only by commands, and those wait while `domain` has most of the voters.
    async fn answering_outside(&self, members: &Membership, domain: &str) -> Vec<RaftMember> {
        let mut outside = {
            let farm = self.leader.farm.borrow();
            let kind = farm.division(members).unwrap_or(DomainKind::Machine);
            Vec::from_iter(farm.candidates().filter(|it| kind.of(farm.site(it)) != domain).cloned())
        };
        let start = (self.step_count * MOST_PROBED).checked_rem(outside.len()).unwrap_or(0);
        outside.rotate_left(start);
        let answers = join_all(outside.iter().take(MOST_PROBED).map(|it| self.probe(it))).await;
        answers.into_iter().flatten().map(|it| it.from).collect()
    }

    async fn examine(&self, id: ReplicaId, member: &RaftMember) -> Voter {
        // A node's machine or address may have changed since the log recorded them.
        let offered =
            self.leader.farm.borrow().hosts.iter().find(|it| it.node == member.node).cloned();
        let (mut vacancy, mut failed_for) = (None, Duration::ZERO);
        if self.silence(id, self.began) >= INTERVAL {
            match self.probe(member).await {
                Ok(reply) if reply.state_in(&self.running.lineage).lacks(id) => {
                    vacancy = Some(reply.from)
                }
                Ok(reply) if reply.has_failed => failed_for = self.note_failure(id),
                Ok(_) => {}
                Err(_) => vacancy = offered.clone().filter(|it| it.address != member.address),
            }
        }
        let (silence, stuck_for) = (self.silence(id, self.began), self.stuck_for(id));
        Voter {
            id,
            member: offered.unwrap_or_else(|| member.clone()),
            is_sound: silence <= QUORUM_TIMEOUT
                && stuck_for <= STUCK_AFTER
                && !self.failing.lock().contains_key(&id),
            is_overdue: silence.max(failed_for).max(stuck_for) > self.handle.config.replace_after,
            vacancy,
            is_leaving: self.leader.farm.borrow().is_leaving(member.node),
        }
    }

    /// For how long the voter `id` has lacked a commit, and stored nothing. It may answer heartbeats all
    /// the same, since they are small and need no disk.
    fn stuck_for(&self, id: ReplicaId) -> Duration {
        let (applied, held) = (self.running.metric(|it| it.last_applied), self.running.matched(id));
        match held < applied && id != self.running.id() {
            true => self.lagging.lock().entry(id).or_insert((held, Instant::now())).1.elapsed(),
            false => Duration::ZERO,
        }
    }

    /// Notes that the replica `id` is stopped now, and returns for how long it has been failing.
    fn note_failure(&self, id: ReplicaId) -> Duration {
        let (since, goal) = (Instant::now(), self.running.metric(|it| it.last_applied));
        self.failing.lock().entry(id).or_insert(Failing { since, goal }).since.elapsed()
    }

    async fn carry_out(
        &mut self,
        members: &Membership,
        change: &VoterChange,
    ) -> Result<(), String> {
        let (shard, running) = (self.handle.shard(), self.running);
        let _changing = running.changing.lock().await;
        let old = BTreeSet::from_iter(members.voter_ids());
        let mut voters = old.clone();
        voters.retain(|id| !change.leavers.contains(id));
        if change.hosts.is_empty() {
            tracing::info!(%shard, ids = ?change.leavers, "giving up a replica that has no host");
            return self.change_voters(old, voters).await;
        }
        let mut learners = Vec::new();
        for host in &change.hosts {
            let id = self.create(members, host).await?;
            let what = match (change.leavers.is_empty(), voters.len() + learners.len()) {
                (false, _) => "replacing a",
                (true, 2) => "adding a third",
                (true, 3) => "adding a fourth",
                (true, _) => "adding a",
            };
            let lost = change.leavers.first();
            tracing::info!(%shard, lost, id, host = %host.address, "{what} replica");
            learners.push((id, host));
        }
        self.append(vec![old.clone(), old.clone()], &learners).await?;
        let catch_up = async {
            let each = learners.iter().map(|&(id, host)| self.until_caught_up(id, host));
            tokio::select! {
                biased;
                outcome = try_join_all(each) => outcome.map(|it| !it.contains(&false)),
                () = self.until_repair_is_due(members, change), if !change.is_repair => {
                    Err("a lost replica must be replaced first".into())
                }
            }
        };
        let caught_up = timeout(self.handle.config.replace_after * self.patience, catch_up).await;
        if !caught_up.unwrap_or(Ok(false))? {
            self.patience = (2 * self.patience).min(MAX_PATIENCE);
            let hosts = Vec::from_iter(change.hosts.iter().map(|it| it.address.to_string()));
            return Err(format!("the new replica at {} is silent or too slow", hosts.join(" or ")));
        }
        voters.extend(learners.iter().map(|it| it.0));
        // A restart waits for an announced newcomer, so none is announced until the rest can follow at once.
        self.until_witnessed(&old, &voters).await?;
        running.confirmed_term().await.ok_or("most of the replicas do not answer")?;
        self.append(vec![old.clone()], &learners).await?;
        self.change_voters(old, voters).await
    }

    /// Has `host` make an empty replica, and returns its id.
    async fn create(&self, members: &Membership, host: &RaftMember) -> Result<ReplicaId, String> {
        let running = self.running;
        let held = self.probe(host).await?.state_in(&running.lineage);
        let commit = held.log().and_then(ReplicaProgress::known_commit);
        if !running.check_history(commit, Some(host.address)) {
            return Err(format!("{} has commits that this replica lacks", host.address));
        }
        let replaces = held.progress().map(|progress| progress.id);
        let note = running.confirm_removal_locked(replaces).await;
        let note =
            note.ok_or_else(|| format!("{} may hold a replica that is needed", host.address))?;
        let request = CreateReplica {
            shard: self.handle.shard(),
            shard_count: running.shard.shard_count,
            origin: Some(running.shard.origin),
            planned_count: running.planned_count,
            note: Some(note),
            replaces,
            contacts: members.nodes().map(|(_, member)| member.clone()).collect(),
        };
        let created =
            peers::call(&self.handle.peers.network, host.address, &request, SILENCE_TIMEOUT);
        created.await.map_err(|error| error.to_string())?
    }

    /// Waits until the learner `id` has what the log holds now. Returns false if it falls silent, as it
    /// seems to while the log fills a slow link.
    async fn until_caught_up(&self, id: ReplicaId, host: &RaftMember) -> Result<bool, String> {
        let (goal, began) = (self.running.metric(|it| it.last_applied), Instant::now());
        let has_failed =
            |it: ProbeReply| it.has_failed || it.state_in(&self.running.lineage).lacks(id);
        while self.running.matched(id) < goal {
            let silence = self.silence(id, began);
            if silence > SILENCE_TIMEOUT * self.patience {
                return Ok(false);
            }
            if silence > INTERVAL && self.probe(host).await.is_ok_and(has_failed) {
                return Err("its replacement has failed too".into());
            }
            sleep(HEARTBEAT / 5).await;
        }
        Ok(true)
    }

    /// Returns once some voter needs replacing more than `change` needs finishing.
    async fn until_repair_is_due(&self, members: &Membership, change: &VoterChange) {
        let goes_first = |it: VoterChange| it.is_repair && it.leavers != change.leavers;
        loop {
            sleep(INTERVAL).await;
            if self.survey(members).await.next_change().is_some_and(goes_first) {
                return;
            }
        }
    }

    /// Changes the voters through a joint membership, which openraft would skip whenever old and new
    /// majorities must meet, as from four voters to three. Recovery needs more than that they meet:
    /// a majority of the old voters must know of the change before the new ones commit on their own.
    async fn change_voters(&self, old: Voters, new: Voters) -> Result<(), String> {
        self.until_witnessed(&old, &new).await?;
        let joint = self.append(vec![old, new], &[]).await?;
        self.finish(joint).await
    }

    /// Waits until enough of the voters that stay hold the present membership.
    async fn until_witnessed(&self, old: &Voters, new: &Voters) -> Result<(), String> {
        // The entry that began this leadership has been applied, so the goal is of this leader's term.
        let goal = self.running.metric(|it| it.last_applied.max(*it.membership_config.log_id()));
        let known = async {
            while !may_begin_change(old, new, |id| self.running.matched(id) >= goal) {
                sleep(HEARTBEAT / 20).await;
            }
        };
        let known = timeout(SILENCE_TIMEOUT, known).await;
        known.map_err(|_| "a replica that is to stay is away or behind".into())
    }

    /// Commits a membership of the voters `sets`, who must all be members now, and of `learners`.
    async fn append(
        &self,
        sets: Vec<Voters>,
        learners: &[(ReplicaId, &RaftMember)],
    ) -> Result<Membership, String> {
        let (raft, before) =
            (&self.running.raft, self.running.metric(|it| it.membership_config.clone()));
        let nodes = before.membership().nodes().map(|(&id, it)| (id, it));
        let voters = nodes.filter(|(id, _)| sets.iter().any(|it| it.contains(id)));
        let nodes = BTreeMap::from_iter(
            voters.chain(learners.iter().copied()).map(|(id, it)| (id, it.clone())),
        );
        let members = Membership::new(sets, nodes).map_err(|it| it.to_string())?;
        let unchanged =
            Precondition::LastMembershipLogId { last_membership_log_id: *before.log_id() };
        let conditions = [self.still_leading(), unchanged];
        let appended = raft.append_membership(members.clone(), EntryPayload::Blank, conditions);
        appended.await.map_err(|error| error.to_string())?;
        // The next step goes by the metrics, which may lag.
        let wait = raft.wait(Some(SILENCE_TIMEOUT));
        let shown = wait.metrics(|it| it.membership_config.log_id() > before.log_id(), "members");
        shown.await.map(|_| members).map_err(|error| error.to_string())
    }

    /// Takes a joint membership to its new voters, and drops whoever is not one of them. This leader has
    /// committed an entry of its own term, so a joint membership that its log lacks can no longer commit.
    async fn finish(&self, members: Membership) -> Result<(), String> {
        let Some(new) = members.get_joint_config().last() else { return Ok(()) };
        if is_provisional(members.get_joint_config()) {
            return self.append(vec![new.clone()], &[]).await.map(drop);
        }
        if !may_finish_change(new, self.running.id()) {
            self.hand_over(|id| new.contains(&id)).await;
            return Ok(());
        }
        if members.get_joint_config().len() > 1 {
            self.commit(ChangeMembers::ReplaceAllVoters(new.clone())).await?;
        }
        let others = members.nodes().map(|(&id, _)| id).filter(|id| !new.contains(id));
        self.commit(ChangeMembers::RemoveNodes(others.collect())).await
    }

    async fn hand_over(&self, is_wanted: impl Fn(ReplicaId) -> bool) {
        let targets = self.running.transfer_targets();
        if let Some(&(target, _)) = targets.iter().find(|it| is_wanted(it.0)) {
            self.running.transfer_leadership(target).await;
        }
    }

    fn still_leading(&self) -> Precondition<Types> {
        let committed_leader_id = CommittedLeaderIdOf::<Types>::new(self.leader.raft_term);
        Precondition::CommittedLeaderId { committed_leader_id }
    }

    async fn commit(&self, change: ChangeMembers<ReplicaId, RaftMember>) -> Result<(), String> {
        let changed = self.running.raft.change_membership_if(change, true, [self.still_leading()]);
        changed.await.map(drop).map_err(|error| error.to_string())
    }

    async fn probe(&self, member: &RaftMember) -> Result<ProbeReply, String> {
        let (network, probe) = (&self.handle.peers.network, Probe::anonymous(self.handle.shard()));
        let reply = peers::call(network, member.address, &probe, PROBE_TIMEOUT).await.ok();
        let reply = reply.filter(|it| it.from.node == member.node);
        let reply = reply.ok_or_else(|| format!("{} does not answer", member.address))?;
        self.handle.look_for_descendant(&reply, &self.running.lineage);
        Ok(reply)
    }

    fn silence(&self, id: ReplicaId, since: Instant) -> Duration {
        self.running.silence_of(id).unwrap_or(since.elapsed())
    }
}
