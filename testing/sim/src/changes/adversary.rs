//! Harms a change of members where it hurts, and then tries to make the shard forget the change.

use std::{collections::BTreeSet, time::Duration};

use kiln_consensus::{MemberStatus, MemoryImage};
use kiln_types::ShardId;
use rand::{
    Rng as _,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    absences::{Absence, Absences},
    moments::{Moment, Target, Watch, voters},
};
use crate::{
    Rng,
    cluster::{SimCluster, pick},
    machine::network::{Machine, machine_at},
    now,
};

const MOST_MOMENTS: usize = 14;

pub(super) struct Adversary {
    pub rng: Rng,
    pub absences: Absences,
    /// Those that stay away until the ambush, whatever else returns.
    pub lost: BTreeSet<Machine>,
    /// The one machine whose disk may be bad, once that has been decided.
    pub bad_disk: Option<Machine>,
    /// Each machine's disk at earlier times.
    backups: Vec<Vec<MemoryImage>>,
    /// How many of those are from before this change.
    earlier_count: usize,
    returner: Option<Machine>,
}

fn seconds(rng: &mut Rng, least: f64, most: f64) -> Duration {
    Duration::from_secs_f64(rng.random_range(least..most))
}

impl Adversary {
    pub fn new(rng: Rng, cluster: &SimCluster) -> Self {
        Self {
            rng,
            absences: Absences::default(),
            lost: BTreeSet::new(),
            bad_disk: None,
            backups: vec![Vec::new(); cluster.nodes.len()],
            earlier_count: 0,
            returner: None,
        }
    }

    /// Call this before each change, while the shard is healthy.
    pub fn prepare(&mut self, cluster: &mut SimCluster) {
        (self.bad_disk, self.returner) = (None, None);
        self.earlier_count = self.backups[0].len();
        self.back_up(cluster);
        self.absences.delay_ms = pick(&mut self.rng, &[None, Some(15), Some(40)]);
        self.absences.impose(cluster);
    }

    pub fn forget_backups(&mut self) {
        self.backups.fill(Vec::new());
        self.earlier_count = 0;
    }

    pub fn back_up(&mut self, cluster: &SimCluster) {
        cluster.nodes.iter().for_each(|node| self.backups[node.machine].push(node.disk.image()));
    }

    pub fn random_absence(&mut self) -> Absence {
        use Absence::*;
        let mostly = [CutOff, CutOff, CutOff, CutOff, Paused, Paused, PoweredOff];
        let rarely = [Unheard, LosingLargePackets, Narrow];
        let ways: &[_] = if self.rng.random_bool(0.85) { &mostly } else { &rarely };
        pick(&mut self.rng, ways)
    }

    pub fn lose(&mut self, cluster: &mut SimCluster, machine: Machine, how: Absence) {
        self.lost.insert(machine);
        self.absences.send_away(cluster, machine, how);
        self.absences.impose(cluster);
    }

    /// Aims a fault at each moment of the change, which must begin within `patience`.
    pub fn stir(&mut self, cluster: &mut SimCluster, shard: ShardId, mut patience: Duration) {
        let (mut watch, usual) = (Watch::new(cluster, shard), self.random_absence());
        for _ in 0..MOST_MOMENTS {
            let moment = watch.next(cluster, patience);
            let has_come_to_rest = moment == Moment::Lull && !watch.is_changing();
            if has_come_to_rest && self.rng.random_bool(0.9) {
                return;
            }
            let targets = moment.targets().choose_weighted(&mut self.rng, |it| it.1);
            let target = targets.map_or(Target::Unchanged, |it| it.0);
            tracing::info!("at {moment:?}, the target is {target:?}");
            self.back_up(cluster);
            self.aim(cluster, &watch, target, usual);
            // Further moves would most likely tell those that are away what they have missed.
            let is_led =
                watch.leader.as_ref().is_some_and(|it| !self.absences.away.contains_key(&it.0));
            if moment == Moment::Finish && is_led && self.rng.random_bool(0.7) {
                return cluster.run_for(seconds(&mut self.rng, 1.5, 3.0));
            }
            patience = match watch.is_changing() {
                true if self.rng.random_bool(0.15) => cluster.shape.consensus.replace_after * 5 / 4,
                true => seconds(&mut self.rng, 3.0, 10.0),
                false => seconds(&mut self.rng, 2.5, 5.0),
            };
        }
    }

    fn aim(&mut self, cluster: &mut SimCluster, watch: &Watch, target: Target, usual: Absence) {
        let victims = self.find(cluster, watch, target);
        match target {
            Target::Unchanged => {}
            Target::OldDisk => {
                // That is about how long it takes to acknowledge what the leader has just appended.
                cluster.run_for(seconds(&mut self.rng, 0.0, 0.15));
                victims.into_iter().for_each(|victim| self.roll_back(cluster, victim));
            }
            _ => {
                let is_away = |it| victims.contains(&it) || self.absences.away.contains_key(&it);
                // Those that stay away stay ignorant, so they return only if the shard needs them.
                let is_needed = target == Target::Nobody || !watch.has_quorum(is_away);
                if self.rng.random_bool(if is_needed { 0.9 } else { 0.1 }) {
                    self.recall();
                }
                let how = if self.rng.random_bool(0.9) { usual } else { self.random_absence() };
                self.strike(cluster, &victims, how);
            }
        }
    }

    /// Runs the cluster until some moment of its change.
    pub fn interrupt(&mut self, cluster: &mut SimCluster, shard: ShardId) -> Watch {
        let mut watch = Watch::new(cluster, shard);
        for _ in 0..self.rng.random_range(1..=4) {
            watch.next(cluster, Duration::from_secs(2));
        }
        watch
    }

    pub fn return_one(&mut self, cluster: &mut SimCluster) {
        if let Some(machine) = self.lost.pop_first() {
            self.absences.away.remove(&machine);
            self.absences.impose(cluster);
        }
    }

    /// Loses one member for good at some moment of the change, and does nothing else.
    pub fn kill_one(&mut self, cluster: &mut SimCluster, shard: ShardId) {
        let watch = self.interrupt(cluster, shard);
        for victim in self.find(cluster, &watch, Target::AnyOne) {
            self.lose(cluster, victim, Absence::PoweredOff);
        }
    }

    fn find(&mut self, cluster: &SimCluster, watch: &Watch, target: Target) -> Vec<Machine> {
        let leader = watch.leader.as_ref().map(|it| it.0);
        let (rng, lost) = (&mut self.rng, &self.lost);
        let mut follower = |is_wanted: fn(&MemberStatus) -> bool| {
            let members =
                watch.members().filter(|it| is_wanted(it)).map(|it| machine_at(it.address));
            members.filter(|it| Some(*it) != leader && !lost.contains(it)).choose(rng)
        };
        let victims = match target {
            Target::Unchanged | Target::Nobody => [None, None],
            Target::OldDisk => [self.bad_disk.or(follower(|it| it.voter)), None],
            Target::Leader => [leader, None],
            Target::Stayer => [follower(|it| it.voter && !it.is_joining && !it.is_leaving), None],
            Target::Leaver => [follower(|it| it.is_leaving), None],
            Target::Newcomer => [watch.newcomer, None],
            Target::LeaderAndNewcomer => [leader, watch.newcomer.or_else(|| follower(|_| true))],
            Target::Returner => [self.returner, None],
            Target::AnyOne | Target::AnyTwo => {
                let holders = cluster.nodes.iter().filter(|it| !it.replicas().is_empty());
                let holders = holders.map(|it| it.machine).filter(|it| !lost.contains(it));
                return holders.choose_multiple(rng, 1 + usize::from(target == Target::AnyTwo));
            }
        };
        victims.into_iter().flatten().collect()
    }

    fn recall(&mut self) {
        let returning = self.absences.away.extract_if(.., |it, _| !self.lost.contains(it));
        self.returner = returning.map(|it| it.0).choose(&mut self.rng).or(self.returner);
    }

    fn strike(&mut self, cluster: &mut SimCluster, victims: &[Machine], how: Absence) {
        for &victim in victims.iter().filter(|it| !self.lost.contains(it)) {
            self.absences.send_away(cluster, victim, how);
            if self.rng.random_bool(0.1) {
                cluster.history.count("late messages");
                cluster
                    .network
                    .stall_connections(victim, now() + seconds(&mut self.rng, 1.0, 20.0));
            }
        }
        self.absences.impose(cluster);
    }

    /// Those that know the latest go away, but for one, whose disk goes back in time. All who were away
    /// return. They must not lead, unless they have every commit.
    pub fn ambush(&mut self, cluster: &mut SimCluster) {
        let holders =
            cluster.nodes.iter().filter(|it| !it.replicas().is_empty()).map(|it| it.machine);
        let informed = Vec::from_iter(holders.filter(|it| !self.absences.away.contains_key(it)));
        // An old disk does most harm on a node that votes in the opinion of those that return.
        let returning = self.absences.away.keys().flat_map(|&it| cluster.nodes[it].replicas());
        let trusted = BTreeSet::from_iter(returning.flat_map(|it| voters(&it)));
        let weight = |it: &Machine| if trusted.contains(it) { 8 } else { 1 };
        let victim =
            self.bad_disk.or(informed.choose_weighted(&mut self.rng, weight).ok().copied());
        tracing::info!("ambush: of {informed:?}, {victim:?} is left with an old disk");
        cluster.history.count("ambushes");
        self.absences.away.clear();
        self.lost.clear();
        let how = pick(&mut self.rng, &[Absence::CutOff, Absence::Paused, Absence::PoweredOff]);
        for machine in informed.into_iter().filter(|&it| Some(it) != victim) {
            if self.rng.random_bool(0.95) {
                self.absences.send_away(cluster, machine, how);
            }
        }
        victim.into_iter().for_each(|victim| self.roll_back(cluster, victim));
        self.absences.impose(cluster);
        cluster.run_for(Duration::from_secs(pick(&mut self.rng, &[4, 4, 4, 6, 14])));
    }

    /// Empties the folder of a node whose replica has been replaced, as its operator may.
    pub fn wipe_leaver(&mut self, cluster: &mut SimCluster, leaver: Machine) {
        if self.bad_disk.is_none() && self.rng.random_bool(0.4) {
            tracing::info!("wiping n{leaver}");
            cluster.history.count("leavers wiped");
            cluster.kill(leaver, Duration::ZERO);
            cluster.nodes[leaver].disk.restore(&MemoryImage::default());
        }
    }

    fn roll_back(&mut self, cluster: &mut SimCluster, victim: Machine) {
        tracing::info!("rolling back the disk of n{victim}");
        cluster.history.count("old disks");
        cluster.kill(victim, Duration::ZERO);
        cluster.nodes[victim].disk.restore(&self.old_image(victim));
        self.bad_disk = Some(victim);
        self.absences.impose(cluster);
    }

    fn old_image(&mut self, machine: Machine) -> MemoryImage {
        let (earlier, recent) = self.backups[machine].split_at(self.earlier_count);
        let images = match self.rng.random_range(0..20) {
            0 => &[],
            1..=4 if !earlier.is_empty() => earlier,
            5..=8 => recent,
            _ => &recent[..1],
        };
        images.choose(&mut self.rng).cloned().unwrap_or_default()
    }

    /// Ends all faults, but that the machines that are lost stay away.
    pub fn relent(&mut self, cluster: &mut SimCluster) {
        self.absences.away.retain(|it, _| self.lost.contains(it));
        self.absences.delay_ms = None;
        cluster.heal();
        self.absences.impose(cluster);
    }
}
