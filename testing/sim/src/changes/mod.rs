//! Changes a shard's members several times over, under faults that are aimed at each change.
//!
//! Each round begins one [`Change`] in a healthy farm. The adversary stirs it, and most often ends with an
//! ambush. Then the faults end, and the shard must finish the change and commit again.
//! After those rounds, `racks` divides the farm in two.

mod absences;
mod adversary;
mod farm;
mod moments;
mod racks;
#[cfg(test)]
mod tests;

use std::time::Duration;

use kiln_consensus::MemoryImage;
use kiln_types::ShardId;
use rand::{
    Rng as _, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

use self::{absences::Absence, farm::Farm};
use crate::{
    Layers, Passed, Rng,
    cluster::pick,
    machine::network::Machine,
    operator::{self, OnRisk},
};

/// How long a change that an operator asks for may take to begin.
const PROMPTLY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Drain,
    /// A machine is added to a farm whose shards want another replica.
    Growth,
    /// A member goes away for long enough to be replaced or given up.
    Death,
    EmptyDisk,
    /// A node restarts at a new address.
    Move,
    /// A node's folder is moved to another machine, and the old one goes on running.
    MoveWithGhost,
    /// A copy of a node's folder starts on another machine.
    Twin,
    /// So does a copy of every node's.
    CopiedFarm,
    /// So many members go away that the rest are forced to recover.
    Forcing,
}

/// Each has a name to be counted under, and a weight.
const CHANGES: &[(Change, &str, u32)] = &[
    (Change::Drain, "changes: drain", 8),
    (Change::Growth, "changes: growth", 8),
    (Change::Death, "changes: death", 3),
    (Change::EmptyDisk, "changes: empty disk", 1),
    (Change::Move, "changes: move", 1),
    (Change::MoveWithGhost, "changes: move that leaves a ghost", 1),
    (Change::Twin, "changes: twin", 1),
    (Change::CopiedFarm, "changes: copied farm", 1),
    (Change::Forcing, "changes: forcing", 4),
];

pub(crate) fn run_changes(seed: u64, layers: Layers) -> Result<Passed, String> {
    let mut farm = Farm::new(Rng::seed_from_u64(seed), layers)?;
    for _ in 0..if layers == Layers::All { 2 } else { 4 } {
        let possible = Vec::from_iter(CHANGES.iter().filter(|it| farm.allows(it.0)));
        let chosen = possible.choose_weighted(&mut farm.rng, |it| it.2);
        let &&(change, name, _) = chosen.map_err(|error| error.to_string())?;
        farm.shard = ShardId(farm.rng.random_range(0..farm.cluster.shape.shard_count));
        tracing::info!("{name}, in shard {} on {:?}", farm.shard, farm.members());
        farm.cluster.history.count(name);
        farm.run_round(change).map_err(|reason| format!("{name}: {reason}"))?;
    }
    farm.audit()?;
    farm.run_in_two_racks()?;
    farm.audit()?;
    farm.check()
}

impl Farm {
    fn allows(&self, change: Change) -> bool {
        let can_spare_one =
            self.in_service().len() > self.least_replicas || self.unused().is_some();
        match change {
            Change::Drain | Change::Death => can_spare_one,
            Change::Growth => self.members().len() < self.most_replicas && self.unused().is_some(),
            // Only one node moves, since the contacts that nodes and clients were given stay as they are.
            Change::Move => !self.has_moved,
            // In a shard of two, the ghost's may be the only good disk when it goes.
            Change::MoveWithGhost => {
                !self.has_moved && self.unused().is_some() && self.least_replicas > 2
            }
            // The jobs' checks allow for no loss, even one that is accepted.
            Change::Forcing => {
                self.cluster.shape.layers == Layers::Consensus || self.members().len() == 4
            }
            Change::EmptyDisk | Change::Twin | Change::CopiedFarm => true,
        }
    }

    fn run_round(&mut self, change: Change) -> Result<(), String> {
        let (mut members, replace_after) =
            (self.members(), self.cluster.shape.consensus.replace_after);
        members.shuffle(&mut self.rng);
        self.adversary.prepare(&mut self.cluster);
        self.submit_jobs();
        self.begin(change, &members)?;
        let is_asked_for = matches!(change, Change::Drain | Change::Growth);
        if is_asked_for
            && self.least_replicas > 2
            && self.rng.random_bool(0.12)
            && self.take_on_machine().is_some()
        {
            self.cluster.history.count("deaths during a change");
            self.adversary.kill_one(&mut self.cluster, self.shard);
            return self.settle(replace_after);
        }
        let patience = if change == Change::Death { replace_after + PROMPTLY } else { PROMPTLY };
        self.adversary.stir(&mut self.cluster, self.shard, patience);
        self.submit_jobs();
        if self.rng.random_bool(if self.adversary.absences.away.is_empty() { 0.3 } else { 0.8 }) {
            self.ambush(change, members[0]);
        }
        self.keep_replaced_away();
        if change == Change::MoveWithGhost {
            self.lay_ghost()?;
        }
        // Each of these can leave a shard without a majority, although only one disk is bad.
        if matches!(change, Change::Move | Change::Forcing) || self.least_replicas == 2 {
            self.force_if_stuck()?;
        }
        self.settle(Duration::ZERO)?;
        self.remove_copies();
        Ok(())
    }

    fn ambush(&mut self, change: Change, member: Machine) {
        if change == Change::Drain && self.cluster.nodes[member].is_running_without_replicas() {
            self.adversary.wipe_leaver(&mut self.cluster, member);
        }
        self.adversary.ambush(&mut self.cluster);
    }

    /// The change is made to the first of `members`, or to the first few.
    fn begin(&mut self, change: Change, members: &[Machine]) -> Result<(), String> {
        let member = members[0];
        match change {
            Change::Drain => {
                self.provide_host();
                self.drain(member);
            }
            Change::Growth => _ = self.take_on_machine(),
            Change::Death => {
                self.provide_host();
                let how = self.total_absence();
                self.adversary.lose(&mut self.cluster, member, how);
            }
            Change::EmptyDisk => {
                self.cluster.kill(member, Duration::ZERO);
                self.cluster.nodes[member].disk.restore(&MemoryImage::default());
                self.adversary.bad_disk = Some(member);
            }
            Change::Move => {
                self.cluster.kill(member, Duration::ZERO);
                self.cluster.nodes[member].move_on();
                (self.has_moved, self.adversary.bad_disk) = (true, Some(member));
            }
            Change::MoveWithGhost => {
                let how = self.total_absence();
                self.adversary.absences.send_away(&mut self.cluster, member, how);
                self.move_leaving_ghost(member);
            }
            Change::Twin => self.copy(member),
            Change::CopiedFarm => self.in_service().into_iter().for_each(|it| self.copy(it)),
            Change::Forcing => return self.lose_quorum_and_force(members),
        }
        Ok(())
    }

    fn total_absence(&mut self) -> Absence {
        pick(&mut self.rng, &[Absence::PoweredOff, Absence::Paused, Absence::CutOff])
    }

    /// Half or more of the members go away, often in the middle of a drain. They are not always fenced.
    fn lose_quorum_and_force(&mut self, members: &[Machine]) -> Result<(), String> {
        let may_lose = self.cluster.shape.layers == Layers::Consensus;
        if may_lose && self.allows(Change::Drain) && self.rng.random() {
            self.provide_host();
            let leaver = pick(&mut self.rng, members);
            self.drain(leaver);
            self.adversary.interrupt(&mut self.cluster, self.shard);
        }
        let half = members.len().div_ceil(2);
        let gone_count = if may_lose { self.rng.random_range(half..members.len()) } else { half };
        for &machine in &members[..gone_count] {
            // The drain may have ended already, and no forcing can do without any replica.
            let is_empty = |it: &Machine| self.cluster.nodes[*it].is_running_without_replicas();
            if self.in_service().iter().all(|it| *it == machine || is_empty(it)) {
                break;
            }
            let how = if may_lose { self.total_absence() } else { Absence::PoweredOff };
            self.adversary.lose(&mut self.cluster, machine, how);
        }
        self.take_on_machine();
        let (present, on_risk) =
            (self.in_service(), if may_lose { OnRisk::Accept } else { OnRisk::Fail });
        let kept = operator::force(&mut self.cluster, self.shard, (&present, None), on_risk)?;
        // The jobs' checks do not allow for what an earlier generation is doomed to accept.
        if !may_lose {
            self.adversary.forget_backups();
        }
        self.adversary.back_up(&self.cluster);
        // No shard outlives the loss of its only disk.
        if kept == Some(1) {
            self.until_grown()?;
        }
        Ok(())
    }
}
