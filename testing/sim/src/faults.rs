//! What goes wrong, and when. Faults overlap freely, except that only one disk is bad at a time,
//! which is what `journal/recovery.md` assumes.

use std::{net::SocketAddr, time::Duration};

use kiln_consensus::MemoryImage;
use rand::{
    Rng as _, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use crate::{
    Rng,
    cluster::{SimCluster, pick},
    history::FaultKind::{Bystander, Paused, Unreachable},
    machine::network::Machine,
    now,
};

type InjectFault = fn(&mut Faults, &mut SimCluster, Machine, Duration);

/// Each is given a victim and a length of time.
const FAULTS: &[(&str, InjectFault)] = &[
    ("faults: kill", |_, cluster, victim, length| cluster.kill(victim, length)),
    ("faults: power off", |_, cluster, victim, length| cluster.power_off(victim, length)),
    ("faults: power off all", |_, cluster, _, length| cluster.lose_power(length / 4)),
    ("faults: power off all amid slow fsyncs", |faults, cluster, _, _| {
        let length = Duration::from_secs(1);
        (0..cluster.nodes.len()).for_each(|machine| faults.stall_disk(cluster, machine, length));
        faults.blackout = Some(now() + length);
    }),
    ("faults: pause", |_, cluster, victim, length| Faults::pause(cluster, victim, length)),
    ("faults: cut off", |faults, cluster, victim, length| {
        faults.cut(cluster, &[victim], length, [true, true]);
    }),
    ("faults: cut off for longer than a lease", |faults, cluster, victim, _| {
        let length = Duration::from_secs(15).min(faults.end - now());
        faults.cut(cluster, &[victim], length, [true, true]);
    }),
    ("faults: cut one way", |faults, cluster, victim, length| {
        let outward = faults.rng.random();
        faults.cut(cluster, &[victim], length, [outward, !outward]);
    }),
    ("faults: split", Faults::split),
    ("faults: cut one link", Faults::cut_link),
    ("faults: delay", Faults::delay),
    ("faults: late messages", |_, cluster, victim, length| {
        cluster.network.stall_connections(victim, now() + length);
        Faults::trouble_all(cluster, victim, length);
    }),
    ("faults: narrow links", |faults, cluster, victim, length| {
        let time_per_kib = Duration::from_millis(pick(&mut faults.rng, &[2, 20, 200]));
        for (from, to) in Faults::links_of(cluster, victim) {
            cluster.network.narrow(from, to, time_per_kib, now() + length);
        }
        Faults::trouble_all(cluster, victim, length);
    }),
    ("faults: lose large packets", |_, cluster, victim, length| {
        for (from, to) in Faults::links_of(cluster, victim) {
            cluster.network.lose_large_packets(from, to, now() + length);
        }
        Faults::trouble_all(cluster, victim, length);
    }),
    ("faults: drop new connections", |_, cluster, victim, length| {
        Faults::drop_new_connections(cluster, victim, length);
    }),
    ("faults: reset connections", |_, cluster, victim, _| {
        cluster.network.reset(victim);
        cluster.record_fault(victim, now(), Unreachable);
    }),
    ("faults: stall fsync", Faults::stall_disk),
    ("faults: fail fsync", |faults, cluster, victim, length| {
        cluster.nodes[victim].disk.set_failing(true);
        faults.repairs.push((now() + length, victim));
    }),
    ("faults: move", Faults::move_node),
    ("faults: roll back a disk as the leaders die", Faults::schedule_rollback),
    ("faults: empty disk", |faults, cluster, victim, length| {
        faults.corrupt_disk(cluster, victim, length).restore(&MemoryImage::default());
    }),
    ("faults: old disk", |faults, cluster, victim, length| {
        let backup = faults.backups[victim].choose(&mut faults.rng).cloned().unwrap_or_default();
        faults.corrupt_disk(cluster, victim, length).restore(&backup);
    }),
    ("faults: damaged disk", |faults, cluster, victim, length| {
        faults
            .corrupt_disk(cluster, victim, length)
            .flip_bits(|bits| faults.rng.random_range(0..bits));
    }),
];
/// This many at the end of the list make a disk bad. A replica that has moved must be replaced too.
const DISK_FAULTS: usize = 5;

pub(crate) struct Faults {
    rng: Rng,
    /// Each run uses only some, so that those get to meet often.
    allowed: Vec<usize>,
    mean_gap: Duration,
    next: Duration,
    end: Duration,
    repairs: Vec<(Duration, Machine)>,
    backups: Vec<Vec<MemoryImage>>,
    /// The machine whose disk is bad, until every shard is healthy again.
    pub corrupted: Option<Machine>,
    /// The machine whose node has moved, and the address that it left.
    pub moved: Option<(Machine, SocketAddr)>,
    blackout: Option<Duration>,
    /// A pending rollback: when it happens, to which machine, and the old disk image to restore.
    rollback: Option<(Duration, Machine, MemoryImage)>,
}

impl Faults {
    pub fn new(seed: u64, end: Duration) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let mut allowed: Vec<_> = (0..FAULTS.len()).collect();
        allowed.shuffle(&mut rng);
        allowed.truncate(rng.random_range(3..=FAULTS.len()));
        let mean_gap = Duration::from_millis(rng.random_range(700..4000));
        Self {
            rng,
            allowed,
            mean_gap,
            next: now(),
            end,
            repairs: Vec::new(),
            backups: Vec::new(),
            corrupted: None,
            moved: None,
            blackout: None,
            rollback: None,
        }
    }

    /// Does whatever is due.
    pub fn inject_due(&mut self, cluster: &mut SimCluster) {
        self.repairs
            .extract_if(.., |(at, _)| *at <= now())
            .for_each(|it| cluster.repair_disk(it.1));
        if self.blackout.take_if(|at| *at <= now()).is_some() {
            cluster.lose_power(Duration::ZERO);
        }
        if let Some((_, victim, backup)) = self.rollback.take_if(|(at, ..)| *at <= now()) {
            tracing::info!("rolling back the disk of n{victim}");
            let length = Duration::from_secs(4).min(self.end - now());
            cluster.leaders().into_iter().for_each(|leader| cluster.kill(leader, length));
            self.corrupt_disk(cluster, victim, Duration::ZERO).restore(&backup);
        }
        if now() < self.next || self.rollback.is_some() {
            return;
        }
        // Some faults follow the last one closely, to hit an election or a recovery that is under
        // way.
        let gap =
            if self.rng.random_bool(0.3) { Duration::from_millis(200) } else { self.mean_gap };
        self.next = now() + gap.mul_f64(2.0 * self.rng.random::<f64>());
        self.backups.resize(cluster.nodes.len(), Vec::new());
        cluster.nodes.iter().for_each(|node| self.backups[node.machine].push(node.disk.image()));
        self.corrupted.take_if(|it| cluster.nodes[*it].process.is_some() && cluster.is_healthy());

        let index = self.allowed[self.rng.random_range(0..self.allowed.len())];
        let leader = cluster.leaders().choose(&mut self.rng).copied().filter(|_| self.rng.random());
        let victim = leader.unwrap_or(self.rng.random_range(0..cluster.nodes.len()));
        if index >= FAULTS.len() - DISK_FAULTS && !self.may_corrupt_disk(victim) {
            return;
        }
        let most_ms = [300, 2_000, 6_000, 10_000, 20_000][self.rng.random_range(0..5)];
        let length = Duration::from_millis(self.rng.random_range(0..most_ms)).min(self.end - now());
        let (name, fault) = FAULTS[index];
        tracing::info!("{name}: n{victim} for {length:?}");
        cluster.history.count(name);
        fault(self, cluster, victim, length);
    }

    fn may_corrupt_disk(&self, victim: Machine) -> bool {
        self.corrupted.is_none_or(|it| it == victim)
    }

    pub fn drop_new_connections(cluster: &SimCluster, victim: Machine, length: Duration) {
        for from in 0..=cluster.nodes.len() {
            cluster.network.drop_dials(from, victim, now() + length);
        }
        Self::trouble_all(cluster, victim, length);
    }

    pub fn pause(cluster: &mut SimCluster, victim: Machine, length: Duration) {
        let idle_until = &mut cluster.nodes[victim].idle_until;
        *idle_until = (now() + length).max(*idle_until);
        cluster.record_fault(victim, now() + length, Paused);
    }

    /// Cuts what `side` sends to the rest, what it is sent by them, or both.
    fn cut(&mut self, cluster: &SimCluster, side: &[Machine], length: Duration, ways: [bool; 2]) {
        // The client may still reach both sides, and so a leader that does not know that it has been replaced.
        let machine_count = cluster.nodes.len() + usize::from(self.rng.random::<bool>());
        for &inside in side {
            cluster.record_fault(inside, now() + length, Unreachable);
            for outside in (0..machine_count).filter(|other| !side.contains(other)) {
                let routes = [(inside, outside), (outside, inside)].into_iter().zip(ways);
                for ((from, to), _) in routes.filter(|&(_, is_cut)| is_cut) {
                    cluster.network.cut(from, to, now() + length);
                }
            }
        }
        // A node that the leader cannot reach is unreachable, whichever of them was cut off.
        (0..cluster.nodes.len())
            .for_each(|other| cluster.record_fault(other, now() + length, Bystander));
    }

    pub fn links_of(cluster: &SimCluster, victim: Machine) -> Vec<(Machine, Machine)> {
        let others = (0..=cluster.nodes.len()).filter(|&other| other != victim);
        others.flat_map(|other| [(victim, other), (other, victim)]).collect()
    }

    /// Notes that `victim` may be out of reach, and so may any node if it leads.
    pub fn trouble_all(cluster: &SimCluster, victim: Machine, length: Duration) {
        cluster.record_fault(victim, now() + length, Unreachable);
        (0..cluster.nodes.len())
            .for_each(|other| cluster.record_fault(other, now() + length, Bystander));
    }

    fn split(&mut self, cluster: &mut SimCluster, victim: Machine, length: Duration) {
        let side = (0..cluster.nodes.len()).filter(|&it| it == victim || self.rng.random_bool(0.3));
        let side: Vec<_> = side.collect();
        self.cut(cluster, &side, length, [true, true]);
    }

    fn cut_link(&mut self, cluster: &mut SimCluster, victim: Machine, length: Duration) {
        let other = (victim + self.rng.random_range(1..cluster.nodes.len())) % cluster.nodes.len();
        for (from, to) in [(victim, other), (other, victim)] {
            cluster.network.cut(from, to, now() + length);
            cluster.record_fault(from, now() + length, Unreachable);
        }
    }

    fn delay(&mut self, cluster: &mut SimCluster, victim: Machine, length: Duration) {
        let delay_ms = [30, 300, 2500][self.rng.random_range(0..3)];
        let until = now() + length;
        for other in (0..cluster.nodes.len()).filter(|&other| other != victim) {
            let (from, to) = if self.rng.random() { (victim, other) } else { (other, victim) };
            cluster.network.slow(from, to, delay_ms, until);
            for machine in [from, to].into_iter().filter(|_| delay_ms > 300) {
                cluster.record_fault(machine, until + Duration::from_millis(delay_ms), Unreachable);
            }
        }
    }

    fn stall_disk(&mut self, cluster: &mut SimCluster, victim: Machine, length: Duration) {
        let sync_time = Duration::from_millis(self.rng.random_range(100..2000));
        cluster.nodes[victim].disk.set_sync_time(sync_time);
        self.repairs.push((now() + length, victim));
    }

    /// Lets another node fall behind. Then the leaders die just as the victim's disk goes back, so
    /// that a majority is up which lacks the latest commits.
    fn schedule_rollback(&mut self, cluster: &mut SimCluster, victim: Machine, _: Duration) {
        let (leaders, length) = (cluster.leaders(), Duration::from_millis(900));
        let bystanders = cluster.nodes.iter().filter(|node| !node.replicas().is_empty());
        let others =
            bystanders.map(|it| it.machine).filter(|it| *it != victim && !leaders.contains(it));
        let laggard = others.choose(&mut self.rng);
        self.cut(cluster, laggard.as_slice(), length, [true, true]);
        self.rollback = Some((now() + length / 2, victim, cluster.nodes[victim].disk.image()));
    }

    /// Only one node moves, since the contacts that nodes and clients were given stay as they are.
    fn move_node(&mut self, cluster: &mut SimCluster, victim: Machine, length: Duration) {
        cluster.kill(victim, length);
        if self.moved.is_none() {
            (self.moved, self.corrupted) =
                (Some((victim, cluster.nodes[victim].address())), Some(victim));
            cluster.nodes[victim].move_on();
        }
    }

    fn corrupt_disk(
        &mut self,
        cluster: &mut SimCluster,
        victim: Machine,
        length: Duration,
    ) -> kiln_consensus::MemoryDisk {
        cluster.kill(victim, length / 2);
        self.corrupted = Some(victim);
        cluster.nodes[victim].disk.clone()
    }
}
