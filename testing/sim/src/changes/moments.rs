//! The moments of a change of members, and whom a fault is aimed at in each.
//!
//! Bytes move only between steps. So a leader that is cut off in the step in which it appends an entry
//! keeps that entry to itself.

use std::{collections::BTreeSet, time::Duration};

use kiln_consensus::{MemberStatus, ReplicaRole, ReplicaStatus};
use kiln_types::ShardId;

use crate::{
    cluster::SimCluster,
    machine::network::{Machine, machine_at},
    now,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Moment {
    /// A leader has appended a list of members that adds a learner.
    Learner,
    /// It has appended one in which voters join or leave.
    Joint,
    /// It has appended one whose voters are new.
    Finish,
    /// It has appended one that drops a learner, or goes back to the voters that the shard had.
    Retreat,
    Election,
    /// None of those has happened for a while.
    Lull,
}

/// Whom a fault takes away.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Target {
    /// There is no new fault, and the old ones go on.
    Unchanged,
    /// Those that were away return.
    Nobody,
    Leader,
    /// A follower that votes both before and after the change.
    Stayer,
    Leaver,
    Newcomer,
    LeaderAndNewcomer,
    /// Whoever came back last, and so may have caught up only in part.
    Returner,
    /// Nobody goes away, but a follower restarts with an old disk.
    OldDisk,
    AnyOne,
    AnyTwo,
}

impl Moment {
    /// Each target has a weight. The heavy ones tend to leave the members disagreeing on who votes.
    pub fn targets(self) -> &'static [(Target, u32)] {
        use Target::*;
        match self {
            Self::Learner => {
                &[(Unchanged, 32), (Stayer, 3), (Newcomer, 2), (Leader, 2), (AnyOne, 1)]
            }
            Self::Joint => &[
                (Stayer, 24),
                (Unchanged, 6),
                (Leader, 3),
                (LeaderAndNewcomer, 3),
                (Leaver, 1),
                (OldDisk, 1),
                (AnyOne, 2),
                (AnyTwo, 1),
            ],
            Self::Finish => &[
                (Unchanged, 12),
                (Returner, 10),
                (Leader, 7),
                (Stayer, 4),
                (LeaderAndNewcomer, 6),
                (OldDisk, 1),
                (AnyTwo, 1),
            ],
            Self::Retreat => &[(Leader, 28), (Unchanged, 8), (LeaderAndNewcomer, 2), (AnyOne, 2)],
            Self::Election => {
                &[(Unchanged, 24), (Nobody, 12), (Leader, 2), (OldDisk, 3), (AnyOne, 2)]
            }
            Self::Lull => &[(Leader, 16), (Nobody, 10), (Unchanged, 6), (AnyOne, 4), (AnyTwo, 4)],
        }
    }
}

/// The nodes that vote, in the opinion of one replica.
pub(super) fn voters(status: &ReplicaStatus) -> BTreeSet<Machine> {
    status.members.iter().filter(|it| it.voter).map(|it| machine_at(it.address)).collect()
}

/// A leader's term, and each member's node, and whether it votes, joins and leaves.
type View = (u64, Vec<([u8; 8], [bool; 3])>);

/// Watches one shard's leaders.
pub(super) struct Watch {
    shard: ShardId,
    views: Vec<Option<View>>,
    terms: BTreeSet<u64>,
    /// The voters of the last list that was appended with no change under way.
    last_voters: BTreeSet<Machine>,
    /// The leader of the last moment, and what it said then.
    pub leader: Option<(Machine, ReplicaStatus)>,
    /// The last learner to be added.
    pub newcomer: Option<Machine>,
}

fn is_changing(member: &MemberStatus) -> bool {
    member.is_joining || member.is_leaving
}

impl Watch {
    pub fn new(cluster: &SimCluster, shard: ShardId) -> Self {
        let views = vec![None; cluster.nodes.len()];
        let mut watch = Self {
            shard,
            views,
            terms: BTreeSet::new(),
            last_voters: BTreeSet::new(),
            leader: None,
            newcomer: None,
        };
        while watch.look(cluster).is_some() {}
        watch.last_voters = watch.leader.iter().flat_map(|it| voters(&it.1)).collect();
        watch
    }

    /// Runs the cluster until the next moment.
    pub fn next(&mut self, cluster: &mut SimCluster, patience: Duration) -> Moment {
        let lull_at = now() + patience;
        while now() < lull_at {
            cluster.step();
            if let Some(moment) = self.look(cluster) {
                return moment;
            }
        }
        Moment::Lull
    }

    /// Whether the last leader was in the middle of a change.
    pub fn is_changing(&self) -> bool {
        self.members().any(|it| is_changing(it) || !it.voter)
    }

    /// Whether a majority of the old voters and one of the new are left without those that `are_away`.
    pub fn has_quorum(&self, is_away: impl Fn(Machine) -> bool) -> bool {
        let has_majority = |is_out: fn(&MemberStatus) -> bool| {
            let voters = || self.members().filter(|it| it.voter && !is_out(it));
            2 * voters().filter(|it| !is_away(machine_at(it.address))).count() > voters().count()
        };
        has_majority(|it| it.is_joining) && has_majority(|it| it.is_leaving)
    }

    pub fn members(&self) -> impl Iterator<Item = &MemberStatus> {
        self.leader.iter().flat_map(|(_, status)| &status.members)
    }

    fn look(&mut self, cluster: &SimCluster) -> Option<Moment> {
        let (machine, status) = cluster.nodes.iter().find_map(|node| {
            let status = node.replicas().into_iter().find(|it| it.shard == self.shard)?;
            let status = Some(status).filter(|it| it.role == ReplicaRole::Leader)?;
            let member = |it: &MemberStatus| (it.node.0, [it.voter, it.is_joining, it.is_leaving]);
            let view = Some((status.term, status.members.iter().map(member).collect()));
            let is_new = self.views[node.machine] != view;
            self.views[node.machine] = view;
            is_new.then_some((node.machine, status))
        })?;
        let moment = match () {
            () if self.terms.insert(status.term) => Moment::Election,
            () if status.members.iter().any(is_changing) => Moment::Joint,
            () if voters(&status) != self.last_voters => Moment::Finish,
            () if status.members.iter().any(|it| !it.voter) => Moment::Learner,
            () => Moment::Retreat,
        };
        if moment == Moment::Finish {
            self.last_voters = voters(&status);
        }
        if moment == Moment::Learner {
            self.newcomer =
                status.members.iter().find(|it| !it.voter).map(|it| machine_at(it.address));
        }
        self.leader = Some((machine, status));
        Some(moment)
    }
}
