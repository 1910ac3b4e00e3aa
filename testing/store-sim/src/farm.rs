//! Runs the nodes' stores, and tells them what the rest of a node would.

use std::{collections::BTreeSet, io, net::SocketAddr, sync::Arc, time::Duration};

use kiln_disk::Writers;
use kiln_machine::{
    dialer::dialer,
    network::{Machine, SimNetwork, address},
    process::{now, set_now},
};
use kiln_net::{Peer, Role, Router};
use kiln_protocol::{Liveness, RosterEntry};
use kiln_store::{Store, StoreClient, StoreConfig, Tuning, Wiring};
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef, PartnerRing, Partners, ShardId};
use tokio::sync::watch;

use crate::{
    count,
    drive::{DRIVES, Drive, Image, NextSync},
    host::Process,
    layout::{Kind, Layout, Place},
    run::{PERIOD, pick, up_to},
    shards::{Link, SharedState, State},
    workload::{self, Mix},
};

const PORT: u16 = 7000;

pub struct Farm {
    pub nodes: Vec<Node>,
    /// All the users' clients.
    pub clients: Process,
    pub network: SimNetwork,
    pub state: SharedState,
    pub mix: Mix,
    tuning: Tuning,
    /// When the shards next notice which nodes are up.
    detects_at: Duration,
    _dir: tempfile::TempDir,
}

#[derive(Default)]
pub struct Node {
    running: Option<Running>,
    /// Until then it is dead or paused.
    pub idle_until: Duration,
}

struct Running {
    process: Process,
    info: NodeInfo,
    partners: watch::Sender<Partners>,
    down: watch::Sender<Arc<BTreeSet<SocketAddr>>>,
    leading: watch::Sender<BTreeSet<ShardId>>,
}

impl Farm {
    pub fn random(seed: u64, mix: Mix) -> io::Result<Self> {
        let (dir, network) = (
            tempfile::Builder::new().prefix(&format!("kiln-{}-", std::process::id())).tempdir()?,
            SimNetwork::new(rand::random()),
        );
        let mut state = State::new(rand::random_range(1..=3), network.clone());
        let disk_bytes = if rand::random_ratio(1, 6) { 3 << 20 } else { 64 << 20 };
        state.layout = Layout::random(seed);
        // A rack that is full would excuse copies that share the other.
        let disk_bytes = if state.layout.is_mixed() { 256 << 20 } else { disk_bytes };
        for (machine, &place) in state.layout.places.iter().enumerate() {
            let root = dir.path().canonicalize()?.join(machine.to_string());
            DRIVES.lock().push(Drive::new(root, place.kind == Kind::Broken)?);
            state.roster.push(roster_entry(machine, place, disk_bytes));
        }
        let period_ms = PERIOD.as_millis() as u64;
        Ok(Self {
            nodes: state.roster.iter().map(|_| Node::default()).collect(),
            clients: Process::new("clients"),
            network,
            state: Arc::new(state.into()),
            mix,
            tuning: Tuning {
                hold_ms: period_ms,
                patience_ms: period_ms * rand::random_range(2..=10),
                full_wait_ms: period_ms * 5,
                repair_delay_ms: rand::random_range(300..2 * period_ms),
                scrub_pause_ms: period_ms * rand::random_range(2..=12),
                collector_bytes: if rand::random_ratio(1, 4) { 128 << 10 } else { 1 << 30 },
                ..Tuning::default()
            },
            detects_at: Duration::ZERO,
            _dir: dir,
        })
    }

    /// The clients' machine, which comes after the nodes'.
    pub fn client_machine(&self) -> Machine {
        self.nodes.len()
    }

    pub fn client(&self, user: &'static str) -> StoreClient {
        let (machine, peer) = (self.client_machine(), Peer { name: user.into(), role: Role::User });
        let link = Arc::new(Link { state: self.state.clone(), machine, user: Some(user) });
        let connect = || {
            StoreClient::with_patience_ms(
                dialer(&self.network, machine, peer),
                link,
                self.tuning.patience_ms,
            )
        };
        self.clients.tasks.within(connect)
    }

    pub fn step(&mut self) -> io::Result<()> {
        let is_busy = self.network.deliver() | self.state.lock().commit_due();
        let end = now()
            + Duration::from_millis(rand::random_range(if is_busy { 3..=12 } else { 10..=40 }));
        if self.detects_at <= now() {
            self.detect();
            self.detects_at = now() + up_to(PERIOD / 2);
        }
        for machine in 0..self.nodes.len() {
            if self.nodes[machine].idle_until <= now() {
                self.run_node(machine, end)?;
            }
        }
        self.clients.tasks.run_until(end);
        set_now(end);
        Ok(())
    }

    fn run_node(&mut self, machine: Machine, end: Duration) -> io::Result<()> {
        if self.nodes[machine].running.is_none() {
            self.nodes[machine].running = Some(self.start(machine)?);
        }
        self.nodes[machine].running.iter().for_each(|it| it.process.tasks.run_until(end));
        let left = if let NextSync::Dead(image) = &DRIVES.lock()[machine].next_sync {
            Some(image.clone())
        } else {
            None
        };
        if left.is_some() {
            count("power losses during an fsync");
            self.kill(machine, left, up_to(PERIOD))?;
        }
        Ok(())
    }

    fn start(&self, machine: Machine) -> io::Result<Running> {
        let mut info = self.state.lock().roster[machine].info.clone();
        info.node.incarnation = Incarnation(now().as_millis() as u64);
        tracing::info!("starting {} as {:?}", info.name, info.node);
        DRIVES.lock()[machine].user = Some(info.node);
        let (partners, down, leading) = Default::default();
        let node = Running { process: Process::new(&info.name), info, partners, down, leading };
        let config = StoreConfig {
            dir: DRIVES.lock()[machine].root.join("node/data/store"),
            budget_bytes: node.info.disk_bytes,
            copies: 2,
            me: node.info.clone(),
            tuning: self.tuning,
        };
        let link = Link { state: self.state.clone(), machine, user: None };
        let wiring = || Wiring {
            network: dialer(
                &self.network,
                machine,
                Peer { name: node.info.name.clone(), role: Role::Node },
            ),
            shards: Arc::new(link.clone()),
            runtime: tokio::runtime::Handle::current(),
            partners: node.partners.subscribe(),
            proxy: watch::channel(None).1,
            down: node.down.subscribe(),
            leading: node.leading.subscribe(),
            kv: None,
        };
        let latency = || up_to(if rand::random_ratio(1, 100) { PERIOD } else { PERIOD / 100 });
        let store = node
            .process
            .tasks
            .within(|| Store::open_with(config, wiring(), Writers::Tasks { latency }))?;
        store.set_closed(self.state.lock().roster[machine].draining);
        let (mut router, mut listener) =
            (Router::new(), self.network.listen(node.info.node.address));
        store.serve(&mut router);
        node.process.tasks.spawn(async move {
            let router = Arc::new(router);
            while let Some((socket, peer)) = listener.recv().await {
                tokio::spawn(router.clone().serve(socket, peer));
            }
        });
        node.process.tasks.spawn(workload::run_jobs(store, link, self.mix));
        Ok(node)
    }

    /// Ends a node's process. Its disk then has `left` or, without that, all that was written.
    pub fn kill(
        &mut self,
        machine: Machine,
        left: Option<Image>,
        down_for: Duration,
    ) -> io::Result<()> {
        let image = left.clone().map_or_else(|| DRIVES.lock()[machine].image(), Ok)?;
        self.network.close_all(machine);
        let idle_until = self.nodes[machine].idle_until.max(now() + down_for);
        DRIVES.lock()[machine].next_sync = NextSync::Dead(Image::new());
        self.nodes[machine] = Node { running: None, idle_until };
        crate::host::seed(rand::random());
        let drive = &mut DRIVES.lock()[machine];
        (drive.next_sync, drive.user) = (NextSync::Works, None);
        if left.is_some() { drive.replace(image) } else { drive.rewrite(&image) }
    }

    /// Whether a node is running, and reaches most of the others.
    fn is_heard(&self, machine: Machine) -> bool {
        let reached = (0..self.nodes.len()).filter(|&other| self.network.connects(machine, other));
        let node = &self.nodes[machine];
        node.running.is_some() && node.idle_until <= now() && 2 * reached.count() > self.nodes.len()
    }

    /// Updates the roster, replaces the leaders that are down, and tells the nodes that are up. One
    /// that is cut off or paused goes on believing that it leads.
    fn detect(&self) {
        let State { roster, leaders, layout, .. } = &mut *self.state.lock();
        for (machine, entry) in roster.iter_mut().enumerate() {
            match &self.nodes[machine].running {
                Some(node) if self.is_heard(machine) => {
                    (entry.info, entry.liveness) = (node.info.clone(), Liveness::Up)
                }
                Some(_) if entry.is_up() => entry.liveness = Liveness::Silent,
                Some(_) => {}
                None => entry.liveness = Liveness::Crashed,
            }
        }
        let up = Vec::from_iter((0..roster.len()).filter(|&it| roster[it].is_up()));
        for leader in leaders.iter_mut().filter(|it| !up.contains(&it.0)) {
            *leader = (pick(up.clone()).unwrap_or(leader.0), now() + up_to(PERIOD / 2));
        }
        let serving = roster.iter().filter(|it| it.is_up() && !it.draining);
        let mut serving = Vec::from_iter(serving.map(|it| &it.info));
        serving.sort_by_key(|it| it.node.id);
        let durability = kiln_objects::cluster::durability(&roster[..]);
        for (machine, node) in
            up.iter().filter_map(|&it| Some((it, self.nodes[it].running.as_ref()?)))
        {
            let ring = (1..roster.len()).map(|step| &roster[(machine + step) % roster.len()]);
            let down = roster.iter().filter(|it| !it.is_up()).map(|it| it.info.node.address);
            let led =
                (0..).zip(&*leaders).filter(|(_, it)| it.0 == machine).map(|it| ShardId(it.0));
            // Among equal nodes, two partners stand for the few that each has in a large farm.
            let partners = match layout.is_mixed() {
                true => PartnerRing::new(&serving).partners_of(&node.info),
                false => ring.filter(|it| it.is_up()).take(2).map(|it| &it.info).collect(),
            };
            let nodes = partners.into_iter().cloned().collect();
            tell(&node.partners, Partners { nodes, durability: durability.clone() });
            tell(&node.down, Arc::new(down.collect()));
            tell(&node.leading, led.collect());
        }
    }
}

fn tell<T: PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|now| std::mem::replace(now, value) != *now);
}

fn roster_entry(
    machine: Machine,
    Place { kind, host, rack }: Place,
    disk_bytes: u64,
) -> RosterEntry {
    let name = format!("n{machine}");
    let node = NodeRef {
        id: NodeId::from_name(&name),
        incarnation: Incarnation(0),
        address: address(machine, PORT),
    };
    let (machine, labels) = (format!("n{host}"), BTreeSet::new());
    RosterEntry {
        info: NodeInfo {
            node,
            name,
            machine,
            rack: rack.map(Into::into),
            is_transient: kind == Kind::Transient,
            slots: 1,
            memory_bytes: 0,
            disk_bytes: if matches!(kind, Kind::Diskless | Kind::Transient) {
                0
            } else {
                disk_bytes
            },
            labels,
        },
        liveness: Liveness::Crashed,
        draining: kind == Kind::Draining,
        given_up: false,
        quarantined: false,
        connected: true,
        wire_version: None,
        running: 0,
        problems: Vec::new(),
    }
}
