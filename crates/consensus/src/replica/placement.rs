//! Chooses the next change of a shard's voters. It is pure.
//!
//! No change may give a rack or machine a majority, even for a moment: that majority could erase the
//! only copy of a commit outside it. So a farm of two has as many voters in one as in the other, and
//! they come and go in pairs. `farm` has the rule. Every other choice here is only a preference.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::NodeId;

use crate::{
    raft::{RaftMember, ReplicaId},
    recovery::rule::{majority_domain, may_begin_change},
};

/// How many voters a shard may have. It takes the most that it has hosts for, and has fewer only
/// when one is lost or drained and has nowhere to go.
#[derive(Clone, Copy, Debug)]
pub(super) struct SizeRange {
    pub least: usize,
    pub most: usize,
}

impl SizeRange {
    /// For a shard that was bootstrapped with `planned` replicas.
    pub fn new(planned: usize, adds_fourth_replica: bool) -> Self {
        match (planned, adds_fourth_replica) {
            (..=1, _) => Self { least: 1, most: 1 },
            (_, true) => Self { least: planned.min(3), most: planned.max(4) },
            (_, false) => Self { least: planned, most: planned.max(3) },
        }
    }

    /// Two racks cannot share three voters, and with only two, no node could be spared.
    fn most_in_pairs(self) -> usize {
        self.most.max(4)
    }
}

/// A voter, as its leader finds it.
pub(super) struct Voter {
    pub id: ReplicaId,
    pub member: RaftMember,
    /// Whether it answers, and its disk works.
    pub is_sound: bool,
    /// Whether it has not been sound for too long.
    pub is_overdue: bool,
    /// Where its node is, if that is up but no longer has it.
    pub vacancy: Option<RaftMember>,
    /// Whether its node is being drained.
    pub is_leaving: bool,
}

impl Voter {
    fn is_lost(&self) -> bool {
        self.is_overdue || self.vacancy.is_some()
    }

    fn works(&self) -> bool {
        self.is_sound && !self.is_lost()
    }

    fn own_node(&self) -> Option<&RaftMember> {
        self.vacancy.as_ref().filter(|_| !self.is_leaving)
    }
}

/// Up to two voters go, and up to two come.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct VoterChange {
    pub leavers: Vec<ReplicaId>,
    pub hosts: Vec<RaftMember>,
    /// Whether the shard is the weaker, or commits nothing, until this is done.
    pub is_repair: bool,
}

impl VoterChange {
    fn new(leavers: &[&Voter], hosts: impl IntoIterator<Item = RaftMember>) -> Self {
        let leavers = leavers.iter().map(|it| it.id).collect();
        Self { leavers, hosts: hosts.into_iter().collect(), is_repair: false }
    }
}

/// All that the choice depends on.
pub(super) struct Placement {
    pub voters: Vec<Voter>,
    pub leader: ReplicaId,
    /// The nodes that are in service.
    pub hosts: Vec<RaftMember>,
    /// The rack of each of those and of each voter, or its machine in a farm of one rack.
    pub domains: BTreeMap<NodeId, String>,
    /// Whether the farm has several domains, so that none may have a majority.
    pub is_divided: bool,
    pub size: SizeRange,
    /// Where to start among equal hosts, so that one does not inherit all of a dead node's shards.
    pub first_host: usize,
    /// How many changes in a row have failed. Each moves the choice on, past a bad host.
    pub failures: usize,
    pub may_grow: bool,
}

/// Whether a shard of `total` replicas stops without a domain that has `count` of them.
fn is_vital(count: usize, total: usize) -> bool {
    2 * count >= total
}

impl Placement {
    pub fn next_change(&self) -> Option<VoterChange> {
        let repair = |change| VoterChange { is_repair: true, ..change };
        if let Some(domain) = self.majority_without(&[]) {
            return self.break_majority(domain).map(repair);
        }
        if let Some(change) =
            self.followers().filter(|it| it.is_lost()).find_map(|it| self.repair(it))
        {
            return Some(repair(change));
        }
        if let Some(leaver) =
            self.followers().filter(|it| it.is_leaving).min_by_key(|it| it.is_sound)
        {
            return self.evacuate(leaver);
        }
        match &self.voters[..] {
            // It needs a successor to hand the shard to.
            [only] if only.is_leaving => self.grow(),
            // A replica that is away may be replaced soon, and that must not wait for the rest.
            all if all.iter().any(|it| !it.is_sound || it.is_leaving) => None,
            all if all.len() < self.size.most && self.may_grow => {
                self.grow().or_else(|| self.spread())
            }
            _ => self.shrink().or_else(|| self.spread()),
        }
    }

    /// Whether the leader's own replica is the only one left to be drained.
    pub fn must_hand_over(&self) -> bool {
        self.voters.iter().filter(|it| it.is_leaving).map(|it| it.id).eq([self.leader])
    }

    /// The domain that would have a majority which it may not have, if `leavers` went.
    pub fn majority_without(&self, leavers: &[&Voter]) -> Option<&str> {
        let domains = self.staying(leavers).into_iter().map(|it| self.domain_of(it));
        majority_domain(&Vec::from_iter(domains)).filter(|_| self.is_divided)
    }

    fn domain_of<'a>(&'a self, member: &RaftMember) -> &'a str {
        self.domains.get(&member.node).map_or("", String::as_str)
    }

    fn followers(&self) -> impl Iterator<Item = &Voter> {
        self.voters.iter().filter(|it| it.id != self.leader)
    }

    fn staying(&self, leavers: &[&Voter]) -> Vec<&RaftMember> {
        let stays = |it: &&Voter| leavers.iter().all(|leaver| leaver.id != it.id);
        self.voters.iter().filter(stays).map(|it| &it.member).collect()
    }

    /// The follower in `domain` that the shard needs least, other than `besides`.
    fn weakest_in(&self, domain: &str, besides: Option<ReplicaId>) -> Option<&Voter> {
        let inside = self.followers().filter(|it| self.domain_of(&it.member) == domain);
        inside.filter(|it| Some(it.id) != besides).min_by_key(|it| (it.works(), !it.is_leaving))
    }

    /// Takes one step towards voters of which `domain` has no majority. Commands wait for that, so
    /// the shard shrinks if it can, which copies nothing, and grows again afterwards.
    fn break_majority(&self, domain: &str) -> Option<VoterChange> {
        let is_outside = |it: &RaftMember| self.domain_of(it) != domain;
        let outside = Vec::from_iter(self.voters.iter().filter(|it| is_outside(&it.member)));
        let inside = self.weakest_in(domain, None);
        if outside.iter().any(|it| it.works()) {
            return Some(VoterChange::new(&[inside?], []));
        }
        let vacancies = outside.iter().filter_map(|it| Some((Some(*it), it.own_node()?)));
        let leaver = outside.first().copied().or(inside);
        let free = self.free_hosts().filter(|it| is_outside(it)).map(|it| (leaver, it));
        let choices = Vec::from_iter(vacancies.chain(free));
        let (leaver, host) = choices[self.failures.checked_rem(choices.len())?];
        Some(VoterChange::new(leaver.as_slice(), [host.clone()]))
    }

    fn repair(&self, lost: &Voter) -> Option<VoterChange> {
        let may_go = self.is_surplus(lost) && self.majority_without(&[lost]).is_none();
        if lost.is_overdue && may_go {
            return Some(VoterChange::new(&[lost], []));
        }
        self.replace(lost, lost.own_node())
            .or_else(|| self.shrink_by(lost).filter(|_| lost.is_leaving))
    }

    fn evacuate(&self, leaver: &Voter) -> Option<VoterChange> {
        if self.is_surplus(leaver) && self.majority_without(&[leaver]).is_none() {
            return self.shrink_by(leaver);
        }
        let Some(change) = self.replace(leaver, None) else { return self.shrink_by(leaver) };
        let all = BTreeSet::from_iter(self.voters.iter().map(|it| it.id));
        let is_sound = |id| self.voters.iter().any(|it| it.id == id && it.is_sound);
        may_begin_change(&all, &(&all - &[leaver.id].into()), is_sound).then_some(change)
    }

    /// Gives `leaver` a successor, starting with `first`. The last voter of a third rack takes two.
    fn replace(&self, leaver: &Voter, first: Option<&RaftMember>) -> Option<VoterChange> {
        match self.host_for(leaver, first) {
            Some(host) => Some(VoterChange::new(&[leaver], [host])),
            None => self.add_pair(&[leaver]),
        }
    }

    /// Gives `leaver` up, and with it a voter of the domain that would then have a majority. A shard
    /// goes below its least size only if it has a free host, which that rule keeps it from using.
    fn shrink_by(&self, leaver: &Voter) -> Option<VoterChange> {
        let mut leavers = vec![leaver];
        if let Some(domain) = self.majority_without(&leavers) {
            leavers.push(self.weakest_in(domain, Some(leaver.id))?);
        }
        let may_shrink = self.voters.len() > self.size.least || self.free_hosts().next().is_some();
        let change = VoterChange::new(&leavers, []);
        // Otherwise a sound replica could go, and leave a bare majority.
        let is_ready = self.voters.iter().all(|it| it.is_sound || change.leavers.contains(&it.id));
        (may_shrink && is_ready && self.majority_without(&leavers).is_none()).then_some(change)
    }

    /// Whether a replica of a shard of `count` is worth having only in a domain of its own. Two of
    /// four in one would stop the shard with that domain.
    fn needs_own_domain(&self, count: usize) -> bool {
        count > self.size.least.max(3)
    }

    /// Whether the shard does better to give `voter` up than to replace it.
    fn is_surplus(&self, voter: &Voter) -> bool {
        let (count, others) = (self.voters.len(), self.staying(&[voter]));
        let will_do = |host: RaftMember| {
            !self.needs_own_domain(count) || self.count_beside(&host, &others) == 0
        };
        count > self.size.least && !self.host_for(voter, None).is_some_and(will_do)
    }

    fn grow(&self) -> Option<VoterChange> {
        let (count, all) = (self.voters.len(), self.staying(&[]));
        let Some(host) = self.in_turn(self.best_hosts(&all, count + 1)) else {
            return self.add_pair(&[]);
        };
        let are_all_apart = self.voters.iter().all(|it| self.neighbours_of(it) == 0)
            && self.count_beside(&host, &all) == 0;
        (are_all_apart || !self.needs_own_domain(count + 1)).then(|| VoterChange::new(&[], [host]))
    }

    /// Adds a voter to each of two domains, where one alone would give its domain a majority.
    fn add_pair(&self, leavers: &[&Voter]) -> Option<VoterChange> {
        let mut voters = self.staying(leavers);
        let total = Some(voters.len() + 2).filter(|&it| it <= self.size.most_in_pairs())?;
        let firsts = self.best_hosts(&voters, total);
        let first = firsts[self.failures.checked_rem(firsts.len())?];
        voters.push(first);
        // The second moves on once the first has been round, so every pair is tried in the end.
        let seconds = self.best_hosts(&voters, total);
        let second = seconds[(self.failures / firsts.len()).checked_rem(seconds.len())?];
        Some(VoterChange::new(leavers, [first.clone(), second.clone()]))
    }

    /// Gives up a voter of a shard that has too many, as when a forcing has kept both a newcomer and
    /// the voter that it was to replace, or a third rack has come. The most crowded one goes.
    fn shrink(&self) -> Option<VoterChange> {
        let (count, spare) = (self.voters.len(), self.most_crowded()?);
        let is_spare =
            count > self.size.most || self.needs_own_domain(count) && self.neighbours_of(spare) > 0;
        (is_spare && self.majority_without(&[spare]).is_none())
            .then(|| VoterChange::new(&[spare], []))
    }

    /// How many of `others` are in the domain of `member`.
    fn count_beside(&self, member: &RaftMember, others: &[&RaftMember]) -> usize {
        others.iter().filter(|it| self.domain_of(it) == self.domain_of(member)).count()
    }

    fn neighbours_of(&self, voter: &Voter) -> usize {
        self.count_beside(&voter.member, &self.staying(&[voter]))
    }

    fn most_crowded(&self) -> Option<&Voter> {
        self.followers().max_by_key(|it| (self.neighbours_of(it), it.id))
    }

    /// Moves one replica out of a domain that has several, if one that has fewer is in service.
    /// Replicas double up while too few domains are, and would otherwise stay so.
    fn spread(&self) -> Option<VoterChange> {
        let crowded = self.most_crowded()?;
        let (count, host) = (self.neighbours_of(crowded), self.host_for(crowded, None)?);
        let (beside, total) =
            (self.count_beside(&host, &self.staying(&[crowded])), self.voters.len());
        let domain_count = BTreeSet::from_iter(self.domains.values()).len();
        // A move must lead towards a shard that outlives any domain, and make no other one vital.
        let helps = !is_vital(count, total) || !is_vital(total.div_ceil(domain_count), total);
        (beside < count && helps && !is_vital(beside + 1, total))
            .then(|| VoterChange::new(&[crowded], [host]))
    }

    /// The next host to try in place of `leaver`, starting with `first`.
    fn host_for(&self, leaver: &Voter, first: Option<&RaftMember>) -> Option<RaftMember> {
        let best = self.best_hosts(&self.staying(&[leaver]), self.voters.len());
        self.in_turn(first.into_iter().chain(best).collect())
    }

    fn in_turn(&self, hosts: Vec<&RaftMember>) -> Option<RaftMember> {
        Some(hosts[self.failures.checked_rem(hosts.len())?].clone())
    }

    fn free_hosts(&self) -> impl Iterator<Item = &RaftMember> {
        self.hosts.iter().filter(|host| self.voters.iter().all(|it| it.member.node != host.node))
    }

    /// The free nodes that could join `others` in a shard of `total`. They are in the domains with the
    /// fewest replicas, unless one more would make those vital.
    fn best_hosts(&self, others: &[&RaftMember], total: usize) -> Vec<&RaftMember> {
        let crowding = |host: &RaftMember| {
            let beside = self.count_beside(host, others);
            let on_machine = others.iter().filter(|it| it.machine == host.machine).count();
            (
                beside > 0 && !is_vital(beside, total) && is_vital(beside + 1, total),
                beside,
                on_machine,
            )
        };
        let fits = |host: &&RaftMember| {
            others.iter().all(|it| it.node != host.node)
                && (!self.is_divided || 2 * (self.count_beside(host, others) + 1) <= total)
        };
        let mut hosts = Vec::from_iter(self.free_hosts().filter(fits));
        let least = hosts.iter().map(|it| crowding(it)).min();
        hosts.retain(|host| Some(crowding(host)) == least);
        let start = self.first_host.checked_rem(hosts.len()).unwrap_or(0);
        hosts.rotate_left(start);
        hosts
    }
}

#[cfg(test)]
mod tests;
