//! Chooses the next change of a shard's voters. It is pure, and safety does not rest on it.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::NodeId;

use crate::{
    raft::{RaftMember, ReplicaId},
    recovery::rule::may_begin_change,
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
}

/// One voter goes, one comes, or both.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct VoterChange {
    pub leaver: Option<ReplicaId>,
    pub host: Option<RaftMember>,
    /// Whether the leaver is lost, so that the shard is the weaker until this is done.
    pub is_repair: bool,
}

/// All that the choice depends on.
pub(super) struct Placement {
    pub voters: Vec<Voter>,
    pub leader: ReplicaId,
    /// The nodes that are in service.
    pub hosts: Vec<RaftMember>,
    /// The nodes' racks. Any other node's machine is a rack by itself.
    pub racks: BTreeMap<NodeId, String>,
    pub size: SizeRange,
    /// Where to start among equal hosts, so that one does not inherit all of a dead node's shards.
    pub first_host: usize,
    /// How many changes in a row have failed. Each moves the choice on, past a bad host.
    pub failures: usize,
    pub may_grow: bool,
}

/// Whether a shard of `total` replicas stops without a rack that has `count` of them.
fn is_vital(count: usize, total: usize) -> bool {
    2 * count >= total
}

impl Placement {
    pub fn next_change(&self) -> Option<VoterChange> {
        if let Some(repair) =
            self.followers().filter(|it| it.is_lost()).find_map(|it| self.repair(it))
        {
            return Some(repair);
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

    fn rack_of<'a>(&'a self, member: &'a RaftMember) -> &'a str {
        self.racks.get(&member.node).unwrap_or(&member.machine)
    }

    fn followers(&self) -> impl Iterator<Item = &Voter> {
        self.voters.iter().filter(|it| it.id != self.leader)
    }

    fn repair(&self, lost: &Voter) -> Option<VoterChange> {
        let host = match lost.is_overdue && self.is_surplus(lost) {
            true => None,
            false => Some(self.host_for(lost, lost.vacancy.as_ref().filter(|_| !lost.is_leaving))?),
        };
        Some(VoterChange { leaver: Some(lost.id), host, is_repair: true })
    }

    fn evacuate(&self, leaver: &Voter) -> Option<VoterChange> {
        let all = BTreeSet::from_iter(self.voters.iter().map(|it| it.id));
        let staying = &all - &[leaver.id].into();
        let is_sound = |id| self.voters.iter().any(|it| it.id == id && it.is_sound);
        let (host, is_ready) = match self.is_surplus(leaver) {
            // Otherwise a sound replica could go, and leave a bare majority.
            true => (None, staying.iter().copied().all(is_sound)),
            false => {
                (Some(self.host_for(leaver, None)?), may_begin_change(&all, &staying, is_sound))
            }
        };
        is_ready.then_some(VoterChange { leaver: Some(leaver.id), host, is_repair: false })
    }

    /// Whether a replica of a shard of `count` is worth having only in a rack of its own. Two of four
    /// in one rack would stop the shard with that rack.
    fn needs_own_rack(&self, count: usize) -> bool {
        count > self.size.least.max(3)
    }

    /// Whether the shard does better to give `voter` up than to replace it.
    fn is_surplus(&self, voter: &Voter) -> bool {
        let (count, racks) = (self.voters.len(), self.racks_besides(Some(voter)));
        let will_do = |host: RaftMember| {
            !self.needs_own_rack(count) || !racks.contains_key(self.rack_of(&host))
        };
        count > self.size.least && !self.host_for(voter, None).is_some_and(will_do)
    }

    fn grow(&self) -> Option<VoterChange> {
        let (count, racks) = (self.voters.len(), self.racks_besides(None));
        let host = self.in_turn(self.best_hosts(None))?;
        let are_all_apart = racks.len() == count && !racks.contains_key(self.rack_of(&host));
        (are_all_apart || !self.needs_own_rack(count + 1)).then_some(VoterChange {
            leaver: None,
            host: Some(host),
            is_repair: false,
        })
    }

    /// Gives up a voter of a shard that has too many, as when a forcing has kept both a newcomer and
    /// the voter that it was to replace. The one with the most neighbours in its rack goes.
    fn shrink(&self) -> Option<VoterChange> {
        let spare = self.most_crowded().filter(|_| self.voters.len() > self.size.most)?;
        Some(VoterChange { leaver: Some(spare.id), host: None, is_repair: false })
    }

    fn neighbours_of(&self, voter: &Voter) -> Option<usize> {
        self.racks_besides(Some(voter)).get(self.rack_of(&voter.member)).copied()
    }

    fn most_crowded(&self) -> Option<&Voter> {
        self.followers().max_by_key(|it| (self.neighbours_of(it), it.id))
    }

    /// Moves one replica out of a rack that has several, if a rack that has fewer is in service.
    /// Replicas double up while too few racks are, and would otherwise stay so.
    fn spread(&self) -> Option<VoterChange> {
        let crowded = self.most_crowded()?;
        let (count, host) = (self.neighbours_of(crowded)?, self.host_for(crowded, None)?);
        let (racks, total) = (self.racks_besides(Some(crowded)), self.voters.len());
        let beside = racks.get(self.rack_of(&host)).copied().unwrap_or(0);
        let offered = self.hosts.iter().map(|it| self.rack_of(it));
        let rack_count = BTreeSet::from_iter(racks.keys().copied().chain(offered)).len();
        // A move must lead towards a shard that outlives any rack, or at least whose log does. It must
        // make no other rack vital. A farm of two machines that names no racks is left as it is.
        let commits_alone = 2 * (count + 1) > total && (rack_count > 2 || !self.racks.is_empty());
        let helps = commits_alone
            || !is_vital(count, total)
            || !is_vital(total.div_ceil(rack_count), total);
        (beside < count && helps && !is_vital(beside + 1, total)).then_some(VoterChange {
            leaver: Some(crowded.id),
            host: Some(host),
            is_repair: false,
        })
    }

    /// How many of the voters other than `one` each rack has.
    fn racks_besides(&self, one: Option<&Voter>) -> BTreeMap<&str, usize> {
        let mut counts = BTreeMap::new();
        for voter in self.voters.iter().filter(|it| one.is_none_or(|one| one.id != it.id)) {
            *counts.entry(self.rack_of(&voter.member)).or_default() += 1;
        }
        counts
    }

    /// The next host to try in place of `leaver`, starting with `first`.
    fn host_for(&self, leaver: &Voter, first: Option<&RaftMember>) -> Option<RaftMember> {
        self.in_turn(first.into_iter().chain(self.best_hosts(Some(leaver))).collect())
    }

    fn in_turn(&self, hosts: Vec<&RaftMember>) -> Option<RaftMember> {
        Some(hosts[self.failures.checked_rem(hosts.len())?].clone())
    }

    /// The free nodes in the racks with the fewest replicas, unless one more would make those vital.
    fn best_hosts(&self, leaver: Option<&Voter>) -> Vec<&RaftMember> {
        let racks = self.racks_besides(leaver);
        let total = self.voters.len() + usize::from(leaver.is_none());
        let crowding = |host: &RaftMember| {
            let beside = racks.get(self.rack_of(host)).copied().unwrap_or(0);
            let staying = self.voters.iter().filter(|it| leaver.is_none_or(|one| one.id != it.id));
            let on_machine = staying.filter(|it| it.member.machine == host.machine).count();
            (
                beside > 0 && !is_vital(beside, total) && is_vital(beside + 1, total),
                beside,
                on_machine,
            )
        };
        let is_free = |host: &&RaftMember| self.voters.iter().all(|it| it.member.node != host.node);
        let mut hosts = Vec::from_iter(self.hosts.iter().filter(is_free));
        let least = hosts.iter().map(|it| crowding(it)).min();
        hosts.retain(|host| Some(crowding(host)) == least);
        let start = self.first_host.checked_rem(hosts.len()).unwrap_or(0);
        hosts.rotate_left(start);
        hosts
    }
}
