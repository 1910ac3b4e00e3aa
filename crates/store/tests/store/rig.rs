//! A cluster of stores that a test can stop, cut off, damage and restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    fs,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use kiln_catalog::{Answer, Catalog, Command, Holder, PackSummary, Query, Reply};
use kiln_net::{
    Network, Role, Router,
    testing::{Endpoint, Hub},
};
use kiln_protocol::{
    LiveObjects, LiveObjectsCursor, LiveObjectsPage, Liveness, RosterEntry,
    session::too_large_to_log,
};
use kiln_store::{
    Durability, ObjectOwner, Scratch, Shards, Stats, Store, StoreClient, StoreConfig, StoreError,
    Tuning, Wiring,
};
use kiln_types::{Handle, Home, Incarnation, NodeId, NodeInfo, NodeRef, Object, PackId, ShardId};
use parking_lot::Mutex;
use tokio::sync::watch;

pub const MIB: usize = 1 << 20;

pub const QUICK: Tuning = Tuning {
    patience_ms: 60_000,
    full_wait_ms: 0,
    hold_ms: 120_000,
    compact: true,
    collector_bytes: 64 << 10,
    repair_delay_ms: 300,
    scrub_pause_ms: 3_600_000,
    spread_fan_out: 1.25,
    large_fetches_at_once: 16,
    compress: true,
};

pub const SLOW_PAGE: Duration = Duration::from_millis(100);

pub const COLLECTING: Tuning = Tuning { hold_ms: 1000, ..QUICK };

#[derive(Default)]
pub struct Ledger {
    pub catalogs: [Mutex<Catalog>; 3],
    pub roster: Mutex<Vec<RosterEntry>>,
    /// How many times each shard has been forced.
    pub generations: Mutex<[u64; 3]>,
    pub inspections: AtomicUsize,
    pub denies_all: AtomicBool,
    /// While this is set, no call about users' accounts is answered.
    pub accounts_are_cut_off: watch::Sender<bool>,
    /// While this is set, shard 0 does not give its roster.
    pub first_roster_hangs: AtomicBool,
    /// How often nodes have read all users' allowances.
    pub allowance_reads: AtomicUsize,
    pub live: Mutex<Vec<Object>>,
    pub spare: Mutex<Vec<Object>>,
    /// What jobs need whose records cannot be read.
    pub unreadable: Mutex<Vec<Object>>,
    /// This many empty pages, which each take [`SLOW_PAGE`], come before those objects.
    pub slow_pages: AtomicUsize,
    /// Once the collector has collected something, it begins no further round while this is locked.
    pub next_round: tokio::sync::Mutex<()>,
    has_collected: AtomicBool,
    /// Each name that still led to a pack when a pack that it refers to was collected.
    pub dangling_names: Mutex<Vec<Handle>>,
    /// While this is set, each `Collect` takes [`SLOW_PAGE`].
    pub collects_slowly: AtomicBool,
    /// While this is set, each command is added to it.
    pub log: Mutex<Option<Vec<(ShardId, Command)>>>,
    /// Commands of this name are applied twice, as when a reply is lost.
    pub repeated: Mutex<Option<&'static str>>,
    /// While this is set, it catches the answers to requests.
    pub delay: Mutex<Option<Delay>>,
}

/// Holds back the answers to the commands and queries that have these names.
#[derive(Clone)]
pub struct Delay {
    names: &'static [&'static str],
    pub caught: Arc<AtomicUsize>,
    /// Ends the wait. An error is given in place of the answer.
    pub outcome: watch::Sender<Option<Result<(), StoreError>>>,
}

fn is_named(request: &impl Debug, name: &str) -> bool {
    format!("{request:?}").starts_with(name)
}

impl Ledger {
    pub fn delay(&self, names: &'static [&'static str]) -> Delay {
        let delay = Delay { names, caught: Arc::default(), outcome: watch::Sender::default() };
        self.delay.lock().insert(delay).clone()
    }

    pub fn start_log(&self) {
        *self.log.lock() = Some(Vec::new());
    }

    /// Ends the log. Returns a function that applies all of it again, as a slow network might.
    pub fn late_copies(&self) -> impl FnOnce() {
        let log = self.log.lock().take().unwrap();
        move || {
            for (shard, command) in log {
                self.catalogs[usize::from(shard.0)].lock().apply(command);
            }
        }
    }

    async fn deliver<T>(&self, request: impl Debug, answer: T) -> Result<T, StoreError> {
        let applies = |delay: &Delay| delay.names.iter().any(|name| is_named(&request, name));
        let Some(delay) = self.delay.lock().clone().filter(applies) else { return Ok(answer) };
        delay.caught.fetch_add(1, Relaxed);
        let outcome = delay.outcome.subscribe().wait_for(Option::is_some).await.unwrap().clone();
        outcome.unwrap().map(|()| answer)
    }

    /// Every pack in the catalog, if each shard's fit in one page.
    fn packs(&self) -> Vec<PackSummary> {
        let packs = |it: &Mutex<Catalog>| match it.lock().query(Query::Scan { after: None }) {
            Answer::Scanned { packs, .. } => packs,
            other => panic!("{other:?}"),
        };
        self.catalogs.iter().flat_map(packs).collect()
    }

    fn note_dangling_names(&self, collected: &[PackId]) {
        let referrers = self.packs().into_iter();
        let referrers = referrers.filter(|it| it.refs.iter().any(|it| collected.contains(it)));
        self.dangling_names.lock().extend(referrers.flat_map(|it| it.names));
    }
}

#[async_trait::async_trait]
impl Shards for Ledger {
    fn count(&self) -> u16 {
        3
    }

    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply, StoreError> {
        tokio::task::yield_now().await;
        match command {
            Command::Collect { .. } => self.has_collected.store(true, Relaxed),
            Command::Account(_) => self.reach_accounts().await,
            Command::Advance { .. } if self.has_collected.load(Relaxed) => {
                drop(self.next_round.lock().await);
            }
            _ => {}
        }
        let is_too_large = command.is_oversized() || too_large_to_log(&command).is_some();
        if is_too_large || self.denies_all.load(Relaxed) {
            return Ok(Reply::Denied);
        }
        let is_collect = matches!(command, Command::Collect { .. });
        if is_collect && self.collects_slowly.load(Relaxed) {
            tokio::time::sleep(SLOW_PAGE).await;
        }
        self.log.lock().iter_mut().for_each(|log| log.push((shard, command.clone())));
        let catalog = &self.catalogs[usize::from(shard.0)];
        if self.repeated.lock().is_some_and(|name| is_named(&command, name)) {
            catalog.lock().apply(command.clone());
        }
        let reply = catalog.lock().apply(command.clone());
        if is_collect && let Reply::Packs(collected) = &reply {
            self.note_dangling_names(collected);
        }
        self.deliver(command, reply).await
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer, StoreError> {
        tokio::task::yield_now().await;
        if matches!(query, Query::Accounts(_) | Query::Allowances) {
            self.reach_accounts().await;
        }
        self.allowance_reads.fetch_add(matches!(query, Query::Allowances).into(), Relaxed);
        self.inspections.fetch_add(matches!(query, Query::Inspect(_)).into(), Relaxed);
        let answer = self.catalogs[usize::from(shard.0)].lock().query(query.clone());
        self.deliver(query, answer).await
    }

    async fn roster(&self, shard: ShardId) -> Result<Vec<RosterEntry>, StoreError> {
        if shard == ShardId(0) && self.first_roster_hangs.load(Relaxed) {
            std::future::pending::<()>().await;
        }
        Ok(self.roster.lock().clone())
    }

    async fn generation(&self, shard: ShardId) -> Result<u64, StoreError> {
        Ok(self.generations.lock()[usize::from(shard.0)])
    }

    async fn live_objects(&self, call: LiveObjects) -> Result<LiveObjectsPage, StoreError> {
        let mut page = LiveObjectsPage::default();
        let number = match call.from {
            Some(LiveObjectsCursor::Segment { number, .. }) => number,
            _ => 0,
        };
        if (number as usize) < self.slow_pages.load(Relaxed) {
            tokio::time::sleep(SLOW_PAGE).await;
            page.next = Some(LiveObjectsCursor::Segment { number: number + 1, blocks_done: 0 });
        } else if call.shard.0 == 1 {
            let owner = ObjectOwner { user: "ada".into(), is_live: true };
            page.objects.push((owner, self.live.lock().clone()));
            page.spare = self.spare.lock().clone();
            let unreadable = self.unreadable.lock();
            page.lost = (!unreadable.is_empty()).then(|| {
                let needed = vec![kiln_types::RootTags::of(unreadable.iter())];
                kiln_protocol::LostJobs { shard: call.shard, job_count: 1, needed, spare: vec![] }
            });
        }
        Ok(page)
    }
}

/// The ledger as a user's client finds it.
struct AsUser(Arc<Ledger>, Option<&'static str>);

#[async_trait::async_trait]
impl Shards for AsUser {
    fn count(&self) -> u16 {
        self.0.count()
    }

    async fn write(&self, shard: ShardId, mut command: Command) -> Result<Reply, StoreError> {
        assert!(!command.is_for_nodes(), "{command:?}");
        self.1.inspect(|user| command.confine_to(user));
        self.0.write(shard, command).await
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer, StoreError> {
        match self.1.map(|user| query.clone().confined_to(user)) {
            None => self.0.read(shard, query).await,
            Some(None) => Ok(Answer::Denied),
            Some(Some(query)) => self.0.read(shard, query).await.map(Answer::redacted),
        }
    }

    async fn roster(&self, shard: ShardId) -> Result<Vec<RosterEntry>, StoreError> {
        self.0.roster(shard).await
    }

    async fn generation(&self, shard: ShardId) -> Result<u64, StoreError> {
        self.0.generation(shard).await
    }

    async fn live_objects(&self, call: LiveObjects) -> Result<LiveObjectsPage, StoreError> {
        self.0.live_objects(call).await
    }
}

pub struct Rig {
    pub ledger: Arc<Ledger>,
    pub endpoints: Vec<Endpoint>,
    /// The network of each node's latest run.
    pub networks: BTreeMap<usize, Network>,
    pub budget_bytes: u64,
    stores: Vec<Option<Store>>,
    hub: Hub,
    dir: tempfile::TempDir,
    tuning: Tuning,
    /// Every node has the same ones: all that are up or awaited, unless a test says otherwise.
    partners: watch::Sender<kiln_types::Partners>,
    /// Every node has the same one.
    pub proxy: watch::Sender<Option<std::net::SocketAddr>>,
    /// The nodes that every node has been told are down.
    pub down: watch::Sender<Arc<BTreeSet<std::net::SocketAddr>>>,
    /// The first node that is running leads every shard.
    leading: Vec<watch::Sender<BTreeSet<ShardId>>>,
}

impl Ledger {
    async fn reach_accounts(&self) {
        _ = self.accounts_are_cut_off.subscribe().wait_for(|is_cut_off| !is_cut_off).await;
    }

    /// Moves every shard's clock on by a period.
    pub fn advance(&self, period_ms: u64) {
        for catalog in &self.catalogs {
            let mut catalog = catalog.lock();
            let Reply::Clock(from_ms) = catalog.apply(Command::Announce { period_ms }) else {
                panic!()
            };
            catalog.apply(Command::Advance { period_ms, from_ms });
        }
    }

    /// Drops a pack's names, as the compactor would once their holds had lapsed.
    pub fn unname(&self, pack: PackId) {
        let unname = Command::Unname { packs: vec![pack], since_ms: u64::MAX };
        self.catalogs[usize::from(pack.shard(3).0)].lock().apply(unname);
    }

    /// Counts the collector's rounds, without changing anything.
    pub fn clock_ms(&self) -> u64 {
        let reply = self.catalogs[0].lock().clone().apply(Command::Announce { period_ms: 0 });
        if let Reply::Clock(now_ms) = reply { now_ms } else { 0 }
    }
}

impl Rig {
    /// Each node is on a machine of its own.
    pub fn new(node_count: usize, tuning: Tuning) -> Self {
        Self::with((0..node_count).collect(), tuning, 1 << 30)
    }

    pub fn with(machines: Vec<usize>, tuning: Tuning, budget_bytes: u64) -> Self {
        let (hub, ledger) = (Hub::new(), Arc::new(Ledger::default()));
        let mut endpoints = Vec::new();
        for (index, machine) in machines.iter().enumerate() {
            let name = format!("n{index}");
            endpoints.push(hub.endpoint(&name, Role::Node));
            let (id, address) = (NodeId::from_name(&name), endpoints[index].address());
            let node = NodeRef { id, incarnation: Incarnation(0), address };
            let (machine, labels) = (format!("m{machine}"), BTreeSet::new());
            let info = NodeInfo {
                node,
                name,
                machine,
                rack: None,
                is_transient: false,
                slots: 1,
                memory_bytes: 0,
                disk_bytes: 1,
                labels,
            };
            ledger.roster.lock().push(RosterEntry {
                info,
                liveness: Liveness::Crashed,
                draining: false,
                given_up: false,
                quarantined: false,
                connected: false,
                wire_version: None,
                running: 0,
                problems: Vec::new(),
            });
        }
        let mut rig = Self {
            ledger,
            endpoints,
            networks: BTreeMap::new(),
            budget_bytes,
            stores: vec![None; machines.len()],
            hub,
            dir: tempfile::tempdir().unwrap(),
            tuning,
            partners: watch::Sender::default(),
            proxy: watch::Sender::default(),
            down: watch::Sender::default(),
            leading: machines.iter().map(|_| watch::Sender::default()).collect(),
        };
        (0..machines.len()).for_each(|index| rig.start(index));
        rig
    }

    pub fn start(&mut self, index: usize) {
        self.ledger.roster.lock()[index].info.node.incarnation.0 += 1;
        let config = StoreConfig {
            dir: self.dir(index),
            budget_bytes: if self.info(index).disk_bytes == 0 { 0 } else { self.budget_bytes },
            copies: self.stores.len().min(2) as u8,
            me: self.info(index),
            tuning: self.tuning,
        };
        let wiring = Wiring {
            network: self.endpoints[index].network(),
            shards: self.ledger.clone(),
            runtime: tokio::runtime::Handle::current(),
            partners: self.partners.subscribe(),
            proxy: self.proxy.subscribe(),
            down: self.down.subscribe(),
            leading: self.leading[index].subscribe(),
            kv: None,
        };
        self.networks.insert(index, wiring.network.clone());
        let (store, mut router) = (Store::open(config, wiring).unwrap(), Router::new());
        store.serve(&mut router);
        self.endpoints[index].serve(router);
        self.stores[index] = Some(store);
        self.set_up(index, true);
    }

    pub fn stop(&mut self, index: usize) {
        self.endpoints[index].stop();
        self.stores[index] = None;
        self.set_up(index, false);
    }

    /// Restarts a node in a rack, and with a budget.
    pub fn reconfigure(&mut self, index: usize, rack: Option<&str>, disk_bytes: u64) {
        self.stop(index);
        let info = NodeInfo { rack: rack.map(Into::into), disk_bytes, ..self.info(index) };
        self.ledger.roster.lock()[index].info = info;
        self.start(index);
    }

    pub fn wipe(&mut self, index: usize) {
        self.stop(index);
        _ = fs::remove_dir_all(self.dir(index));
        self.start(index);
    }

    fn set_up(&self, index: usize, is_up: bool) {
        let mut roster = self.ledger.roster.lock();
        roster[index].liveness = if is_up { Liveness::Up } else { Liveness::Crashed };
        let nodes = Vec::from_iter(roster.iter().filter(|it| it.is_up()).map(|it| it.info.clone()));
        let durability = kiln_objects::cluster::durability(&roster);
        self.partners.send_replace(kiln_types::Partners { nodes, durability });
        let leader = roster.iter().position(RosterEntry::is_up);
        for (index, leading) in self.leading.iter().enumerate() {
            let shards = ShardId::all(if Some(index) == leader { 3 } else { 0 }).collect();
            leading.send_if_modified(|now| std::mem::replace(now, shards) != *now);
        }
    }

    /// Makes these the partners of every node.
    pub fn set_partners(&self, nodes: Vec<NodeInfo>) {
        self.partners.send_modify(|it| it.nodes = nodes);
    }

    pub fn store(&self, index: usize) -> &Store {
        self.stores[index].as_ref().unwrap()
    }

    pub fn info(&self, index: usize) -> NodeInfo {
        self.ledger.roster.lock()[index].info.clone()
    }

    pub fn dir(&self, index: usize) -> PathBuf {
        self.dir.path().join(index.to_string())
    }

    pub fn client(&self) -> StoreClient {
        let shards = Arc::new(AsUser(self.ledger.clone(), None));
        StoreClient::with_patience_ms(self.user_network(), shards, self.tuning.patience_ms)
    }

    /// The client of a second user.
    pub fn client_of(&self, user: &'static str) -> StoreClient {
        let shards = Arc::new(AsUser(self.ledger.clone(), Some(user)));
        StoreClient::new(self.hub.endpoint(user, Role::User).network(), shards)
    }

    pub fn user_network(&self) -> Network {
        self.hub.endpoint("ada", Role::User).network()
    }

    pub fn holders(&self) -> Vec<usize> {
        let holds =
            |&index: &usize| self.stores[index].as_ref().is_some_and(|it| it.stats().packs > 0);
        (0..self.stores.len()).filter(holds).collect()
    }

    /// Changes each file in one of a node's folders.
    pub fn damage(&self, index: usize, folder: &str, change: impl Fn(&fs::File, u64)) {
        for entry in fs::read_dir(self.dir(index).join(folder)).unwrap() {
            let file =
                fs::File::options().read(true).write(true).open(entry.unwrap().path()).unwrap();
            change(&file, file.metadata().unwrap().len());
        }
    }

    /// Writes and persists a result on a node.
    pub async fn result(&self, index: usize, bytes: &[u8]) -> Object {
        let scratch = self.store(index).scratch();
        let object = write(&scratch, bytes).await;
        scratch.persist(&[object], Durability::Result).await.unwrap().0.remove(0)
    }

    /// Waits until the catalog has heard of every pack, and counts enough copies of each.
    pub async fn settle(&self) {
        let client = self.client();
        let known = || self.ledger.catalogs.iter().map(|it| it.lock().pack_count()).sum::<usize>();
        eventually("every pack has its copies", async || {
            known() > 0
                && self.total(|it| it.damaged_packs) == 0
                && client.count_short_packs().await.is_ok_and(|it| it.short == 0)
        })
        .await;
    }

    /// The holders of a pack, as the catalog has them.
    pub fn listed(&self, pack: PackId) -> Vec<Holder> {
        self.scanned(pack).into_iter().flat_map(|it| it.location.holders).collect()
    }

    /// How many copies the catalog lists.
    pub fn listed_copies(&self) -> u64 {
        self.ledger.packs().iter().map(|it| it.location.holders.len() as u64).sum()
    }

    pub fn scanned(&self, pack: PackId) -> Option<PackSummary> {
        let catalog = self.ledger.catalogs[usize::from(pack.shard(3).0)].lock();
        let Answer::Scanned { packs: found, .. } = catalog.query(Query::Inspect(vec![pack])) else {
            panic!()
        };
        found.into_iter().next()
    }

    pub async fn await_report(&self, index: usize, pack: PackId) {
        let is_listed = async || self.listed(pack).contains(&self.info(index).node.into());
        eventually("the copy is reported", is_listed).await;
    }

    pub fn total(&self, figure: impl Fn(Stats) -> u64) -> u64 {
        self.stores.iter().flatten().map(|store| figure(store.stats())).sum()
    }
}

pub fn data(seed: u64, len_bytes: usize) -> Bytes {
    let mut bytes = vec![0; len_bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

pub fn pack_of(object: &Object) -> PackId {
    let Home::Pack { pack, .. } = object.home else { panic!() };
    pack
}

pub fn flip(file: &fs::File, offset: u64) {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

pub async fn write(scratch: &Scratch, bytes: &[u8]) -> Object {
    let mut writer = scratch.writer();
    writer.write(bytes).await.unwrap();
    writer.finish().await.unwrap()
}

pub async fn await_collections(rig: &Rig) {
    let until_ms = rig.ledger.clock_ms() + 4 * COLLECTING.hold_ms;
    eventually("the collector goes round", async || rig.ledger.clock_ms() >= until_ms).await;
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect(what);
}
