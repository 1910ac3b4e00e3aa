//! A farm's machines as they come and go, and what must hold whenever its faults end.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_consensus::MemoryImage;
use kiln_types::ShardId;
use rand::{Rng as _, SeedableRng};
use tokio::task::JoinHandle;

use super::{absences::Absence, adversary::Adversary};
use crate::{
    BACKLOG_WAIT_LIMIT, Layers, Passed, Rng, WAIT_LIMIT, check,
    cluster::{SimCluster, pick, random_shape},
    machine::network::Machine,
    now,
    operator::{self, OnRisk},
    workload::client,
};

/// The machines that a farm may take on. As many again stand ready for copies of them.
const MOST_NODES: usize = 8;
/// How long a shard has to finish a change once the faults have ended. It puts growth off for 30 s
/// after a failure.
const SETTLE_LIMIT: Duration = Duration::from_secs(45);
/// How long an operator gives a shard to find a leader by itself.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Farm {
    pub cluster: SimCluster,
    pub adversary: Adversary,
    pub rng: Rng,
    /// The one that is aimed at.
    pub shard: ShardId,
    /// A shard must have as many replicas as there are nodes for, within these.
    pub least_replicas: usize,
    pub most_replicas: usize,
    pub has_moved: bool,
    draining: Option<Machine>,
    /// The machines with a copy of a node's folder, or with the folder that a node has left behind.
    copies: BTreeSet<Machine>,
    /// The client's work, all of which must end.
    pending: Vec<JoinHandle<()>>,
}

impl Farm {
    pub fn new(mut rng: Rng, layers: Layers) -> Result<Self, String> {
        let planned = pick(&mut rng, &[2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5])
            .max(if layers == Layers::All { 3 } else { 2 });
        let node_count = planned + usize::from(rng.random_bool(0.6));
        let mut shape = random_shape(&mut rng, layers, node_count);
        // `kiln cluster plan` turns this on for a farm of three, unless it is told how many replicas to have.
        let adds_fourth = planned == 3 && rng.random_bool(if node_count == 3 { 0.8 } else { 0.2 });
        (shape.replica_count, shape.consensus.adds_fourth_replica) = (planned, adds_fourth);
        let mut cluster = SimCluster::new(rng.random(), shape, 2 * MOST_NODES - node_count);
        cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;
        let mut farm = Self {
            adversary: Adversary::new(Rng::from_rng(&mut rng), &cluster),
            cluster,
            rng,
            shard: ShardId(0),
            least_replicas: planned,
            most_replicas: planned.max(3 + usize::from(adds_fourth)),
            has_moved: false,
            draining: None,
            copies: BTreeSet::new(),
            pending: Vec::new(),
        };
        farm.settle(Duration::ZERO).map(|()| farm)
    }

    pub fn members(&self) -> Vec<Machine> {
        let holds = |it: &Machine| {
            self.cluster.nodes[*it].replicas().iter().any(|it| it.shard == self.shard)
        };
        self.in_service().into_iter().filter(holds).collect()
    }

    pub fn in_service(&self) -> Vec<Machine> {
        let used = self.cluster.nodes.iter().filter(|it| it.is_used).map(|it| it.machine);
        used.filter(|it| !self.adversary.lost.contains(it) && !self.copies.contains(it)).collect()
    }

    /// A machine that has never had a node.
    pub fn unused(&self) -> Option<Machine> {
        let last = self.cluster.nodes[..MOST_NODES].iter().rposition(|it| it.is_used)?;
        Some(last + 1).filter(|&it| it < MOST_NODES)
    }

    pub fn take_on_machine(&mut self) -> Option<Machine> {
        let machine = self.unused()?;
        self.cluster.nodes[machine].is_used = true;
        self.adversary.absences.impose(&mut self.cluster);
        Some(machine)
    }

    /// Sees that a member could be replaced, or else given up.
    pub fn provide_host(&mut self) {
        let count = self.in_service().len();
        if count <= self.least_replicas || count <= self.most_replicas && self.rng.random() {
            self.take_on_machine();
        }
    }

    pub fn drain(&mut self, machine: Machine) {
        self.pending.push(operator::set_draining(&self.cluster, machine, true));
        self.draining = Some(machine);
    }

    fn start_copy(&mut self, original: Machine, to: Machine, is_arriving: bool) {
        let (name, image) =
            (self.cluster.nodes[original].name.clone(), self.cluster.nodes[original].disk.image());
        let folder = self.cluster.nodes[original].folder;
        let copy = &mut self.cluster.nodes[to];
        copy.folder = if is_arriving { folder.moved() } else { folder };
        (copy.name, copy.is_used, copy.is_arriving) = (name, true, Arc::new(is_arriving.into()));
        copy.disk.restore(&image);
        self.adversary.absences.impose(&mut self.cluster);
    }

    /// A real copy would refuse to start. This one runs, as if it had lost the mark of its address.
    pub fn copy(&mut self, original: Machine) {
        self.start_copy(original, MOST_NODES + original, false);
        self.copies.insert(MOST_NODES + original);
    }

    pub fn move_leaving_ghost(&mut self, original: Machine) {
        if let Some(to) = self.unused() {
            self.start_copy(original, to, true);
            self.copies.insert(original);
            self.has_moved = true;
        }
    }

    /// A ghost would exit once a leader had told it that its node has moved.
    pub fn lay_ghost(&mut self) -> Result<(), String> {
        self.adversary.relent(&mut self.cluster);
        self.cluster.run_for(OPERATORS_PATIENCE);
        self.finish_replacement(Duration::ZERO)?;
        let shard_count = self.cluster.shape.shard_count;
        let are_led =
            |it: &SimCluster| ShardId::all(shard_count).all(|shard| it.leader_of(shard).is_some());
        self.cluster.run_until("every shard has a leader", are_led)?;
        self.remove_copies();
        Ok(())
    }

    pub fn remove_copies(&mut self) {
        for copy in std::mem::take(&mut self.copies) {
            self.cluster.kill(copy, Duration::ZERO);
            self.cluster.nodes[copy].is_used = false;
            self.cluster.nodes[copy].disk.restore(&MemoryImage::default());
        }
    }

    /// Those that are away and have been replaced stay away, so that they grow more out of date.
    pub fn keep_replaced_away(&mut self) {
        self.adversary.lost.clear();
        let away = self.adversary.absences.away.clone();
        let is_total =
            |how: &Absence| matches!(how, Absence::CutOff | Absence::Paused | Absence::PoweredOff);
        let rest =
            Vec::from_iter(self.in_service().into_iter().filter(|it| !away.contains_key(it)));
        let is_drained = self
            .draining
            .is_none_or(|it| self.cluster.nodes[it].replicas().is_empty() || !rest.contains(&it));
        self.cluster.shape.replica_count = self.wanted_replicas(&rest);
        let is_doomed = |&it: &Machine| {
            let commits = &self.cluster.history.lock().commits;
            commits.is_doomed(commits.applied_on(it))
                && !self.cluster.nodes[it].replicas().is_empty()
        };
        if away.values().all(is_total)
            && is_drained
            && !rest.iter().any(is_doomed)
            && self.cluster.is_healthy_among(|it| rest.contains(&it))
        {
            self.adversary.lost.extend(away.keys().filter(|it| !self.copies.contains(it)));
        }
    }

    fn wanted_replicas(&self, present: &[Machine]) -> usize {
        let hosts = present.iter().filter(|&&it| Some(it) != self.draining);
        let in_rack =
            |is_second| hosts.clone().filter(|it| self.rack(is_second).contains(it)).count();
        match in_rack(false).min(in_rack(true)) {
            0 => hosts.count().clamp(self.least_replicas, self.most_replicas),
            in_smaller => 2 * in_smaller.min(2),
        }
    }

    pub fn submit_jobs(&mut self) {
        if self.cluster.shape.layers == Layers::All {
            let (seed, end) = (self.rng.random(), now() + Duration::from_secs(6));
            self.pending
                .push(self.cluster.start_client(move |client| client.run_jobs(seed, 0, end)));
        }
    }

    /// Waits until a shard that was forced down to one replica has its commits on two.
    pub fn until_grown(&mut self) -> Result<(), String> {
        if self.in_service().iter().filter(|&&it| Some(it) != self.draining).count() < 2 {
            self.adversary.return_one(&mut self.cluster);
        }
        let (shard, limits) = (self.shard, (SETTLE_LIMIT, SETTLE_LIMIT));
        self.cluster.wait(limits, "the forced shard has grown", |cluster| {
            // The replicas that were left behind may still have a leader of their own.
            let replicas = cluster.nodes.iter().flat_map(|it| it.replicas());
            let latest = replicas.filter(|it| it.shard == shard).map(|it| it.generation).max();
            let leader = cluster.leaders_of(shard).find(|it| Some(it.generation) == latest);
            let leader = leader.filter(|it| !it.is_changing_members);
            leader.is_some_and(|it| it.members.iter().filter(|it| it.voter).count() > 1)
        })
    }

    /// Ends the faults, and forces each shard that finds no leader. That must lose nothing.
    pub fn force_if_stuck(&mut self) -> Result<(), String> {
        self.adversary.relent(&mut self.cluster);
        let (present, doubted) = (self.in_service(), self.adversary.bad_disk);
        self.cluster.run_for(OPERATORS_PATIENCE);
        for shard in ShardId::all(self.cluster.shape.shard_count) {
            operator::force(&mut self.cluster, shard, (&present, doubted), OnRisk::KnowBetter)?;
        }
        Ok(())
    }

    /// Ends the faults. Each shard must then finish its changes and commit again. It gets no help, unless
    /// it says that the bad disk's replica is lost and that it cannot restart without that.
    pub fn settle(&mut self, grace: Duration) -> Result<(), String> {
        self.adversary.relent(&mut self.cluster);
        // A node that has yet to start shows no replica.
        self.cluster.run_for(Duration::from_millis(50));
        self.finish_replacement(grace)?;
        self.until_healthy(grace)?;
        self.finish_pending()?;
        if let Some(machine) = self.draining.take() {
            self.pending.push(operator::set_draining(&self.cluster, machine, false));
            self.finish_pending()?;
        }
        if self.cluster.shape.layers == Layers::Consensus {
            self.until_all_apply()?;
        }
        self.until_healthy(Duration::ZERO)
    }

    fn finish_replacement(&mut self, grace: Duration) -> Result<(), String> {
        let Some(bad_disk) = self.adversary.bad_disk else { return Ok(()) };
        let (present, limit) = (self.in_service(), SETTLE_LIMIT + grace);
        operator::finish_replacement(&mut self.cluster, &present, (bad_disk, None), (limit, limit))
    }

    fn until_healthy(&mut self, grace: Duration) -> Result<(), String> {
        let (present, draining, limit) = (self.in_service(), self.draining, SETTLE_LIMIT + grace);
        self.cluster.shape.replica_count = self.wanted_replicas(&present);
        self.cluster.wait((limit, limit), "every shard is at full strength", |cluster| {
            let mut drained = present.iter().filter(|&&it| Some(it) == draining);
            drained.all(|&it| cluster.nodes[it].replicas().is_empty())
                && cluster.is_healthy_among(|it| present.contains(&it))
        })
    }

    fn until_all_apply(&mut self) -> Result<(), String> {
        let (present, before) = (self.in_service(), self.cluster.history.lock().commits.latest());
        self.cluster.run_until("every replica applies a new commit", |cluster| {
            let commits = &cluster.history.lock().commits;
            let has_more = |tip| tip != before && commits.follows(tip, before);
            let mut holders =
                present.iter().filter(|&&it| !cluster.nodes[it].replicas().is_empty());
            commits.latest() != before && holders.all(|&it| has_more(commits.applied_on(it)))
        })
    }

    fn finish_pending(&mut self) -> Result<(), String> {
        let pending = std::mem::take(&mut self.pending);
        let all_ended = |_: &_| pending.iter().all(JoinHandle::is_finished);
        self.cluster.wait(
            (WAIT_LIMIT, BACKLOG_WAIT_LIMIT),
            "promise 5: every job finishes",
            all_ended,
        )
    }

    /// Every machine returns, and then all lose power. Every job and commit must still be there.
    pub fn audit(&mut self) -> Result<(), String> {
        self.adversary.lost.clear();
        self.settle(Duration::ZERO)?;
        let quiet_at = now() + Duration::from_secs(3);
        self.cluster
            .run_until("every guest stops", |it| now() > quiet_at && it.history.all_ended())?;
        self.cluster.lose_power(Duration::ZERO);
        self.cluster
            .run_client("the cluster recovers from power loss", client::SimClient::audit)?;
        self.settle(Duration::ZERO)
    }

    /// Holds all that has happened against the promises.
    pub fn check(self) -> Result<Passed, String> {
        let mut record = self.cluster.history.lock();
        let mut totals = check::all(&record)?;
        totals.merge(record.take_totals());
        Ok(Passed { digest: self.cluster.network.digest(), totals })
    }
}
