//! Harms the farm at random. Each seed has its own few kinds of fault, so that some are calm enough
//! for a long chain of events.

use std::{collections::BTreeSet, io, time::Duration};

use kiln_machine::{network::Machine, process::now};
use kiln_types::PackId;

use crate::{
    count,
    drive::{DRIVES, Image, NextSync},
    farm::Farm,
    run::{PERIOD, pick, up_to},
};

/// Faults that destroy copies are at least this far apart, so that few objects lose all of theirs.
const DESTRUCTION_GAP: Duration = PERIOD.saturating_mul(6);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    PowerLoss,
    PowerLossAtFsync,
    /// Of every node at once.
    Blackout,
    Pause,
    Isolation,
    OneWayCut,
    StalledConnections,
    NewLeader,
    Wipe,
    /// The node comes back with what its disk had at some earlier time.
    OldDisk,
    Rot,
}

const ALL: [Fault; 12] = {
    use Fault::*;
    [
        Kill,
        PowerLoss,
        PowerLossAtFsync,
        Blackout,
        Pause,
        Isolation,
        OneWayCut,
        StalledConnections,
        NewLeader,
        Wipe,
        OldDisk,
        Rot,
    ]
};

pub struct Faults {
    kinds: Vec<Fault>,
    mishap_share: f64,
    most_gap: Duration,
    due_at: Duration,
    may_destroy_at: Duration,
    /// If set, each fault is long, and the gaps between them too. Packs then come back after their
    /// collection, and so do the disks that have pruned them.
    has_returns: bool,
    backups: Vec<Backup>,
}

struct Backup {
    machine: Machine,
    image: Image,
    pruned: BTreeSet<PackId>,
}

impl Faults {
    pub fn random(farm: &Farm) -> Self {
        let mishap_share = [0.0, 0.001, 0.004, 0.015][rand::random_range(0..4)];
        let has_returns = rand::random_ratio(1, 4);
        let is_chosen =
            |it: &Fault| if has_returns { *it == Fault::Kill } else { rand::random_bool(0.4) };
        let (mut kinds, state) =
            (Vec::from_iter(ALL.into_iter().filter(is_chosen)), farm.state.lock());
        kinds.extend(state.layout.is_mixed().then_some(Fault::Wipe));
        Self {
            kinds,
            mishap_share,
            most_gap: PERIOD * if has_returns { 20 } else { rand::random_range(2..=10) },
            due_at: PERIOD,
            may_destroy_at: Duration::ZERO,
            has_returns,
            backups: Vec::new(),
        }
    }

    pub fn inject_due(&mut self, farm: &mut Farm) -> io::Result<()> {
        if now() < farm.state.lock().layout.calm_until {
            return Ok(());
        }
        farm.state.lock().mishap_share = self.mishap_share;
        let machine = rand::random_range(0..farm.nodes.len());
        if self.has_returns || self.kinds.contains(&Fault::OldDisk) {
            self.back_up(machine)?;
            self.bring_back_pruned_copy(farm)?;
        }
        if now() < self.due_at {
            return Ok(());
        }
        self.due_at = now() + up_to(self.most_gap);
        let destroys = |it: &Fault| matches!(it, Fault::Wipe | Fault::OldDisk | Fault::Rot);
        let allowed = self.kinds.iter().filter(|it| !destroys(it) || self.may_destroy_at <= now());
        let Some(&fault) = pick(allowed) else { return Ok(()) };
        if destroys(&fault) {
            self.may_destroy_at = now() + DESTRUCTION_GAP;
        }
        // The longer ones outlast the catalog's memory of a collected pack.
        let length = match self.has_returns {
            true => PERIOD * 12 + up_to(PERIOD * 12),
            false => up_to(if rand::random_ratio(1, 3) { PERIOD * 20 } else { PERIOD * 3 }),
        };
        tracing::info!("{fault:?} of n{machine}, for {length:?}");
        count(&format!("faults: {fault:?}"));
        self.inject(fault, farm, machine, length)
    }

    /// Copies a disk now and then, and whenever it has a newly pruned pack.
    fn back_up(&mut self, machine: Machine) -> io::Result<()> {
        let drive = &mut DRIVES.lock()[machine];
        let pruned =
            BTreeSet::from_iter(drive.copies().iter().filter(|it| it.is_pruned).map(|it| it.pack));
        let is_new = |pack| self.backups.iter().all(|it| !it.pruned.contains(pack));
        if rand::random_ratio(1, 50) || pruned.iter().any(is_new) {
            self.backups.push(Backup { machine, image: drive.image()?, pruned });
        }
        Ok(())
    }

    /// Aims an old disk at a pack that has just come back. Chance alone seldom brings the two together.
    fn bring_back_pruned_copy(&mut self, farm: &mut Farm) -> io::Result<()> {
        if now() < self.may_destroy_at || rand::random_ratio(3, 4) {
            return Ok(());
        }
        let state = farm.state.lock();
        let needed = state.jobs.values().flat_map(|it| &it.needed);
        let returned = BTreeSet::from_iter(
            needed.filter(|it| state.has_returned(it, 6)).filter_map(crate::jobs::pack_of),
        );
        drop(state);
        let Some(old) = pick(self.backups.iter().filter(|it| !it.pruned.is_disjoint(&returned)))
        else {
            return Ok(());
        };
        tracing::info!("OldDisk of n{}, with a pruned copy", old.machine);
        count("faults: OldDisk, with a pruned copy of a pack that has come back");
        self.may_destroy_at = now() + DESTRUCTION_GAP;
        swap_disk(farm, old.machine, old.image.clone(), Duration::ZERO)
    }

    fn inject(
        &self,
        fault: Fault,
        farm: &mut Farm,
        machine: Machine,
        length: Duration,
    ) -> io::Result<()> {
        let (until, mut others) =
            (now() + length, (0..=farm.client_machine()).filter(|&it| it != machine));
        match fault {
            Fault::Kill => farm.kill(machine, None, length)?,
            Fault::PowerLoss => {
                let left = DRIVES.lock()[machine].after_power_loss()?;
                farm.kill(machine, Some(left), length)?;
            }
            Fault::PowerLossAtFsync => DRIVES.lock()[machine].next_sync = NextSync::LosesPower,
            Fault::Blackout => (0..farm.nodes.len())
                .try_for_each(|it| self.inject(Fault::PowerLoss, farm, it, up_to(PERIOD)))?,
            Fault::Pause => farm.nodes[machine].idle_until = until,
            Fault::Isolation => {
                for other in others {
                    farm.network.cut(machine, other, until);
                    farm.network.cut(other, machine, until);
                }
            }
            Fault::OneWayCut => {
                pick(&mut others).into_iter().for_each(|it| farm.network.cut(machine, it, until))
            }
            Fault::StalledConnections => farm.network.stall_connections(machine, until),
            Fault::NewLeader => pick(&mut farm.state.lock().leaders)
                .into_iter()
                .for_each(|it| *it = (machine, now() + length / 10)),
            Fault::Wipe | Fault::OldDisk => {
                let old = pick(
                    self.backups
                        .iter()
                        .filter(|it| fault == Fault::OldDisk && it.machine == machine),
                );
                swap_disk(
                    farm,
                    machine,
                    old.map(|it| it.image.clone()).unwrap_or_default(),
                    length / 4,
                )?;
            }
            Fault::Rot => DRIVES.lock()[machine].rot()?,
        }
        Ok(())
    }
}

fn swap_disk(
    farm: &mut Farm,
    machine: Machine,
    image: Image,
    down_for: Duration,
) -> io::Result<()> {
    DRIVES.lock()[machine].excuse_copies();
    farm.kill(machine, Some(image), down_for)
}

/// Ends every fault.
pub fn heal(farm: &mut Farm) {
    farm.state.lock().mishap_share = 0.0;
    farm.network.heal();
    farm.network.resume_connections();
    farm.nodes.iter_mut().for_each(|node| node.idle_until = now());
    DRIVES.lock().iter_mut().for_each(|drive| drive.next_sync = NextSync::Works);
}
