//! Ends a run by dividing its farm into two racks, changing its members there, and destroying one rack.
//!
//! The shards were laid out before the racks were named, so one rack often has most of their voters.
//! Neither may commit while the other is away, and a forced recovery of either must lose nothing.

use std::time::Duration;

use kiln_consensus::MemoryImage;
use kiln_types::ShardId;
use rand::{Rng as _, seq::SliceRandom};

use super::{Change, PROMPTLY, absences::Absence, farm::Farm};
use crate::{
    Layers,
    cluster::pick,
    machine::network::Machine,
    node::Side,
    operator::{self, OnRisk},
};

/// By then every command that was on its way has arrived.
const IN_FLIGHT: Duration = Duration::from_secs(3);

impl Farm {
    pub fn run_in_two_racks(&mut self) -> Result<(), String> {
        self.name_racks().map_err(|reason| format!("naming racks: {reason}"))?;
        self.change_in_racks().map_err(|reason| format!("changing in racks: {reason}"))?;
        self.destroy_a_rack().map_err(|reason| format!("destroying a rack: {reason}"))
    }

    /// The machines in service in one rack.
    pub fn rack(&self, is_second: bool) -> Vec<Machine> {
        let is_in =
            |it: &Machine| self.cluster.nodes[*it].side.is_some_and(|it| it.is_second == is_second);
        self.in_service().into_iter().filter(is_in).collect()
    }

    fn name_racks(&mut self) -> Result<(), String> {
        self.adversary.forget_backups();
        self.adversary.prepare(&mut self.cluster);
        let is_machine = self.rng.random_bool(0.3);
        for node in &mut self.cluster.nodes {
            node.side = Some(Side { is_second: self.rng.random(), is_machine });
        }
        // Each rack gets a contact, if there are two, so that either can be found by itself.
        let mut machines = self.in_service();
        machines.shuffle(&mut self.rng);
        let contacts = &self.cluster.shape.contacts;
        machines.sort_by_key(|&it| !contacts.contains(&self.cluster.nodes[it].address()));
        for (&machine, is_second) in machines.iter().zip([false, true]) {
            self.cluster.nodes[machine].side = Some(Side { is_second, is_machine });
        }
        let racks = [self.rack(false), self.rack(true)];
        tracing::info!("the racks are {racks:?}, and the members {:?}", self.members());
        if self.cluster.shape.layers == Layers::Consensus && self.rng.random() {
            self.name_racks_while_one_is_away()?;
        } else {
            machines.into_iter().for_each(|it| self.cluster.kill(it, Duration::ZERO));
            self.stir_and_ambush(PROMPTLY)?;
        }
        self.settle(Duration::ZERO)
    }

    /// The roster learns of the racks at once, as a new release finds them there.
    fn name_racks_while_one_is_away(&mut self) -> Result<(), String> {
        let away = self.rng.random();
        self.send_rack_away(away);
        self.cluster.run_for(IN_FLIGHT);
        self.cluster.nodes.iter().for_each(|it| self.cluster.shape.roster.relocate(it));
        self.cluster.history.count("racks: named while one is away");
        self.watch_for_commits()
    }

    fn send_rack_away(&mut self, is_second: bool) {
        let how = self.total_absence();
        for machine in self.rack(is_second) {
            self.adversary.absences.send_away(&mut self.cluster, machine, how);
        }
        self.adversary.absences.impose(&mut self.cluster);
    }

    /// Waits, sometimes for longer than any timeout, and fails if a command commits meanwhile.
    fn watch_for_commits(&mut self) -> Result<(), String> {
        self.cluster.run_for(IN_FLIGHT);
        let before = self.cluster.history.lock().commits.latest();
        self.cluster.run_for(Duration::from_secs(pick(&mut self.rng, &[2, 2, 8, 20, 55])));
        match self.cluster.history.lock().commits.latest() == before {
            true => Ok(()),
            false => Err("one rack committed while the other was away".into()),
        }
    }

    /// A shard of two has no majority beside one bad disk, so it may have to be forced.
    fn stir_and_ambush(&mut self, patience: Duration) -> Result<(), String> {
        self.adversary.stir(&mut self.cluster, self.shard, patience);
        if self.cluster.shape.layers == Layers::Consensus && self.rng.random() {
            self.adversary.ambush(&mut self.cluster);
        }
        self.adversary.lost.clear();
        self.force_if_stuck()
    }

    /// Drains or loses a member, or adds a machine to each rack.
    fn change_in_racks(&mut self) -> Result<(), String> {
        let members = self.members();
        let member = pick(&mut self.rng, &members);
        let side = self.cluster.nodes[member].side.ok_or("a member has no rack")?;
        self.adversary.forget_backups();
        self.adversary.prepare(&mut self.cluster);
        self.submit_jobs();
        let change =
            pick(&mut self.rng, &[Change::Drain, Change::Drain, Change::Growth, Change::Death]);
        tracing::info!("{change:?} in two racks, of n{member}");
        // `kiln cluster drain` refuses to leave fewer nodes than a shard's least size.
        let may_drain = self.rack(side.is_second).len() > 1
            && self.in_service().len() > self.least_replicas.min(members.len());
        let mut patience = PROMPTLY;
        match change {
            Change::Drain if may_drain => {
                self.cluster.history.count("racks: drain");
                self.drain(member);
            }
            Change::Death if members.len() == 4 => {
                self.cluster.history.count("racks: death");
                let how = self.total_absence();
                self.adversary.lose(&mut self.cluster, member, how);
                patience += self.cluster.shape.consensus.replace_after;
            }
            _ => {
                self.cluster.history.count("racks: growth");
                for is_second in [false, true] {
                    let Some(machine) = self.unused() else { break };
                    self.cluster.nodes[machine].side = Some(Side { is_second, ..side });
                    self.take_on_machine();
                }
            }
        }
        self.stir_and_ambush(patience)?;
        self.settle(Duration::ZERO)
    }

    /// One rack goes away, and returns just as the other is lost with all its disks.
    fn destroy_a_rack(&mut self) -> Result<(), String> {
        let kept = self.rng.random();
        let (present, lost) = (self.rack(kept), self.rack(!kept));
        let is_contact =
            |&it: &Machine| self.cluster.shape.contacts.contains(&self.cluster.nodes[it].address());
        if !present.iter().any(is_contact) {
            return Ok(());
        }
        self.cluster.history.count("racks: destroyed");
        self.submit_jobs();
        self.cluster.run_for(Duration::from_millis(self.rng.random_range(0..1000)));
        if self.rng.random_bool(0.7) {
            self.send_rack_away(kept);
            self.watch_for_commits()?;
        }
        tracing::info!("destroying {lost:?}");
        self.adversary.absences.away.clear();
        for &machine in &lost {
            self.adversary.lose(&mut self.cluster, machine, Absence::PoweredOff);
            self.cluster.nodes[machine].disk.restore(&MemoryImage::default());
        }
        self.cluster.run_for(PROMPTLY);
        for shard in ShardId::all(self.cluster.shape.shard_count) {
            operator::force(&mut self.cluster, shard, (&present, None), OnRisk::KnowBetter)?;
        }
        self.adversary.lost.clear();
        self.settle(Duration::ZERO)
    }
}
