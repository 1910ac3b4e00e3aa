//! Which machines are away, and in what way. Each stays so until it is told to return.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Layers,
    cluster::SimCluster,
    history::FaultKind::{Bystander, Paused, Unreachable},
    machine::network::Machine,
    now,
};

const FOR_EVER: Duration = Duration::from_secs(1_000_000);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Absence {
    /// It hears only the others that are cut off, and jobs' clients.
    CutOff,
    Paused,
    PoweredOff,
    /// It hears everyone, and what it sends is held up.
    Unheard,
    /// Only small packets reach it or leave it.
    LosingLargePackets,
    /// Its links carry 20 KiB a second.
    Narrow,
}

impl Absence {
    fn name(self) -> &'static str {
        match self {
            Self::CutOff => "away: cut off",
            Self::Paused => "away: paused",
            Self::PoweredOff => "away: powered off",
            Self::Unheard => "away: unheard",
            Self::LosingLargePackets => "away: losing large packets",
            Self::Narrow => "away: on a narrow link",
        }
    }
}

#[derive(Default)]
pub(super) struct Absences {
    pub away: BTreeMap<Machine, Absence>,
    /// The most that each packet is delayed by, on all links. That widens every race.
    pub delay_ms: Option<u64>,
}

impl Absences {
    pub fn send_away(&mut self, cluster: &mut SimCluster, machine: Machine, how: Absence) {
        tracing::info!("n{machine} is {}", how.name());
        cluster.history.count(how.name());
        self.away.insert(machine, how);
        if how == Absence::PoweredOff {
            cluster.power_off(machine, Duration::ZERO);
        }
    }

    /// Makes the cluster's faults just those that are listed.
    pub fn impose(&self, cluster: &mut SimCluster) {
        cluster.heal_machines();
        let until = now() + FOR_EVER;
        let machines =
            Vec::from_iter(cluster.nodes.iter().filter(|it| it.is_used).map(|it| it.machine));
        for &machine in &machines {
            let how = self.away.get(&machine);
            if matches!(how, Some(Absence::Paused | Absence::PoweredOff)) {
                cluster.nodes[machine].idle_until = until;
            }
            match how {
                Some(Absence::Paused) => cluster.record_fault(machine, until, Paused),
                Some(Absence::PoweredOff | Absence::Unheard) => {
                    cluster.record_fault(machine, until, Unreachable)
                }
                _ if self.away.is_empty() && self.delay_ms.is_none() => {}
                _ => cluster.record_fault(machine, until, Bystander),
            }
            // An operator takes whichever replicas answer for the survivors.
            if how == Some(&Absence::CutOff) && cluster.shape.layers == Layers::Consensus {
                cluster.network.cut(cluster.nodes.len(), machine, until);
            }
            let others = machines.iter().filter(|&&other| other != machine);
            others.for_each(|&other| self.harm_link(cluster, machine, other, until));
        }
    }

    fn harm_link(&self, cluster: &SimCluster, from: Machine, to: Machine, until: Duration) {
        let ends = [from, to].map(|machine| self.away.get(&machine).copied());
        let count = |how| ends.iter().filter(|&&it| it == Some(how)).count();
        let network = &cluster.network;
        if count(Absence::CutOff) == 1
            || count(Absence::PoweredOff) > 0
            || ends[0] == Some(Absence::Unheard)
        {
            network.cut(from, to, until);
        }
        if count(Absence::LosingLargePackets) > 0 {
            network.lose_large_packets(from, to, until);
        }
        if count(Absence::Narrow) > 0 {
            network.narrow(from, to, Duration::from_millis(50), until);
        }
        if let Some(delay_ms) = self.delay_ms {
            network.slow(from, to, delay_ms, until);
        }
    }
}
