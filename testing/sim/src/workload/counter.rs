//! Stands in for the shard in a run of consensus alone. Its leader proposes numbered commands.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kiln_consensus::{Leadership, Replica, ReplicaEvent};
use kiln_types::{NodeId, NodeInfo};
use parking_lot::Mutex;
use rand::{Rng as _, SeedableRng};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use crate::{
    Rng,
    cluster::pick,
    commits::{Command, Tip},
    history::History,
    machine::network::{Machine, SimNetwork},
    node::SimNode,
};

/// More than a small packet holds.
const LARGE_BYTES: usize = 4_000;
const OFFER_HOSTS_EVERY: Duration = Duration::from_millis(500);

/// Stands in for the ledger's roster of nodes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Roster(Arc<Mutex<RosterData>>);

#[derive(Debug, Default)]
struct RosterData {
    /// Where each node last arrived.
    nodes: BTreeMap<NodeId, (Machine, NodeInfo)>,
    draining: BTreeSet<NodeId>,
    /// The latest generation whose leader has found each node up.
    joined_in: BTreeMap<NodeId, u64>,
}

impl Roster {
    pub fn join(&self, machine: Machine, info: NodeInfo, is_arriving: bool) {
        let nodes = &mut self.0.lock().nodes;
        if is_arriving
            || nodes.get(&info.node.id).is_some_and(|it| it.1.node.address == info.node.address)
        {
            nodes.insert(info.node.id, (machine, info));
        }
    }

    /// Takes the machine and the rack that `node` now names, without waiting for it to restart.
    pub fn relocate(&self, node: &SimNode) {
        let nodes = &mut self.0.lock().nodes;
        for (_, info) in nodes.values_mut().filter(|it| it.0 == node.machine) {
            (info.machine, info.rack) = node.site();
        }
    }

    pub fn set_draining(&self, node: NodeId, is_draining: bool) {
        let draining = &mut self.0.lock().draining;
        _ = if is_draining { draining.insert(node) } else { draining.remove(&node) };
    }
}

#[derive(Clone)]
pub(crate) struct Counter {
    pub machine: Machine,
    pub roster: Roster,
    pub network: SimNetwork,
    pub history: History,
}

impl Counter {
    pub async fn run(self, mut started: mpsc::Receiver<Replica<Command>>) {
        while let Some(replica) = started.recv().await {
            self.follow(replica).await;
        }
    }

    async fn follow(&self, mut replica: Replica<Command>) {
        let (mut tip, mut leading) = (Tip::default(), JoinSet::new());
        while let Some(event) = replica.events.recv().await {
            match event {
                ReplicaEvent::Committed(commands) => {
                    commands.iter().for_each(|command| self.apply(&mut tip, command));
                }
                ReplicaEvent::Restore(state) => {
                    self.history.count("snapshots restored");
                    tip = postcard::from_bytes(&state).expect("a snapshot begins with a tip");
                }
                ReplicaEvent::Snapshot(reply) => {
                    let state = postcard::to_stdvec(&(tip, vec![0u8; LARGE_BYTES]));
                    _ = reply.send(state.expect("plain data always encodes").into());
                }
                ReplicaEvent::Lead(leadership) => {
                    self.history.count("leaderships");
                    leading.spawn(self.clone().offer_hosts(leadership.clone()));
                    leading.spawn(self.clone().confirm(leadership.clone(), tip));
                    leading.spawn(self.clone().propose(leadership, tip));
                }
                ReplicaEvent::Follow => leading = JoinSet::new(),
            }
        }
    }

    fn apply(&self, tip: &mut Tip, command: &Command) {
        let checked = self.history.lock().commits.apply(self.machine, tip, command);
        checked.unwrap_or_else(|violation| self.history.report_violation(violation));
    }

    async fn propose(self, leadership: Leadership<Command>, base: Tip) {
        let mut rng = Rng::seed_from_u64(leadership.term() ^ base.length as u64);
        let most_gap_ms = pick(&mut rng, &[60, 200, 600]);
        loop {
            let era =
                self.history.lock().commits.era_for(self.machine, leadership.generation(), base);
            let padding = vec![0; if rng.random_bool(0.05) { LARGE_BYTES } else { 0 }];
            leadership.propose(Command {
                era,
                term: leadership.term(),
                number: rng.random(),
                padding,
            });
            sleep(Duration::from_millis(rng.random_range(0..most_gap_ms))).await;
        }
    }

    /// Leases and reads rest on this: no leader is confirmed after a later one has committed.
    async fn confirm(self, leadership: Leadership<Command>, base: Tip) {
        loop {
            sleep(Duration::from_secs(1)).await;
            let latest = self.history.lock().commits.latest();
            let is_confirmed = leadership.confirm().await.is_ok();
            let is_doomed = self.history.lock().commits.is_doomed(base);
            if is_confirmed && !is_doomed && latest.term > leadership.term() {
                let violation = format!("n{} was confirmed after it was replaced", self.machine);
                return self.history.report_violation(violation);
            }
        }
    }

    async fn offer_hosts(self, leadership: Leadership<Command>) {
        loop {
            let is_up = |machine| {
                self.network.connects(self.machine, machine)
                    && !self.history.lock().is_faulty(machine)
            };
            {
                let RosterData { nodes, draining, joined_in } = &mut *self.roster.0.lock();
                let generation = leadership.generation();
                for (&id, it) in nodes.iter() {
                    let joined = joined_in.entry(id).or_default();
                    if is_up(it.0) {
                        *joined = generation.max(*joined);
                    }
                }
                let given_up = joined_in.iter().filter(|it| *it.1 < generation).map(|it| *it.0);
                let hosts = nodes.iter().filter(|(id, it)| !draining.contains(id) && is_up(it.0));
                leadership.offer_hosts(hosts.map(|(_, (_, info))| info.clone()).collect());
                leadership.evacuate(draining.clone());
                leadership.describe_farm(nodes.values().map(|(_, info)| info), given_up.collect());
            }
            sleep(OFFER_HOSTS_EVERY).await;
        }
    }
}
