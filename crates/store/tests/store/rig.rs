//! A cluster of stores that a test can stop, cut off, damage and restart.

use std::{
    collections::BTreeSet, fs, os::unix::fs::FileExt, path::PathBuf, sync::Arc, time::Duration,
};

use bytes::Bytes;
use kiln_catalog::{Answer, Catalog, Command, Holder, Query, Reply};
use kiln_net::{
    Network, Role, Router,
    testing::{Endpoint, Hub},
};
use kiln_store::{
    Client, Config, Durability, Referred, Scratch, Shards, Stats, Store, StoreError, Tuning, Wiring,
};
use kiln_types::{Home, Incarnation, NodeId, NodeInfo, NodeRef, Object, PackId, ShardId};
use parking_lot::Mutex;
use tokio::sync::watch;

pub const MIB: usize = 1 << 20;

pub const QUICK: Tuning = Tuning {
    patience_ms: 60_000,
    hold_ms: 120_000,
    repair_delay_ms: 300,
    scrub_pause_ms: 3_600_000,
    spread_fan_out: 1.25,
    large_fetches_at_once: 16,
};

pub const COLLECTING: Tuning = Tuning { hold_ms: 1000, ..QUICK };

#[derive(Default)]
pub struct Ledger {
    pub catalogs: [Mutex<Catalog>; 3],
    pub roster: Mutex<Vec<(NodeInfo, bool)>>,
    pub live: Mutex<Vec<Object>>,
    pub spare: Mutex<Vec<Object>>,
}

#[async_trait::async_trait]
impl Shards for Ledger {
    fn count(&self) -> u16 {
        3
    }

    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply, StoreError> {
        tokio::task::yield_now().await;
        Ok(self.catalogs[usize::from(shard.0)].lock().apply(command))
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer, StoreError> {
        tokio::task::yield_now().await;
        Ok(self.catalogs[usize::from(shard.0)].lock().query(query))
    }

    async fn roster(&self) -> Result<Vec<(NodeInfo, bool)>, StoreError> {
        Ok(self.roster.lock().clone())
    }

    async fn live_objects(&self, shard: ShardId) -> Result<Referred, StoreError> {
        let (needed, spare) = (self.live.lock().clone(), self.spare.lock().clone());
        Ok(if shard.0 == 1 { Referred { needed, spare } } else { Referred::default() })
    }
}

/// The ledger as a user's client finds it.
struct AsUser(Arc<Ledger>);

#[async_trait::async_trait]
impl Shards for AsUser {
    fn count(&self) -> u16 {
        self.0.count()
    }

    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply, StoreError> {
        assert!(!command.is_for_nodes(), "{command:?}");
        self.0.write(shard, command).await
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer, StoreError> {
        self.0.read(shard, query).await
    }

    async fn roster(&self) -> Result<Vec<(NodeInfo, bool)>, StoreError> {
        self.0.roster().await
    }

    async fn live_objects(&self, _: ShardId) -> Result<Referred, StoreError> {
        unimplemented!()
    }
}

pub struct Rig {
    pub ledger: Arc<Ledger>,
    pub endpoints: Vec<Endpoint>,
    pub budget_bytes: u64,
    stores: Vec<Option<Store>>,
    hub: Hub,
    dir: tempfile::TempDir,
    tuning: Tuning,
    partners: watch::Sender<Vec<NodeInfo>>,
    /// The first node that is running leads every shard.
    leading: Vec<watch::Sender<BTreeSet<ShardId>>>,
}

impl Ledger {
    /// Counts the collector's rounds, without changing anything.
    pub fn clock_ms(&self) -> u64 {
        let reply = self.catalogs[0].lock().clone().apply(Command::Advance { period_ms: 0 });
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
            let info = NodeInfo { node, name, machine, slots: 1, memory_bytes: 0, labels };
            ledger.roster.lock().push((info, false));
        }
        let mut rig = Self {
            ledger,
            endpoints,
            budget_bytes,
            stores: vec![None; machines.len()],
            hub,
            dir: tempfile::tempdir().unwrap(),
            tuning,
            partners: watch::Sender::default(),
            leading: machines.iter().map(|_| watch::Sender::default()).collect(),
        };
        (0..machines.len()).for_each(|index| rig.start(index));
        rig
    }

    pub fn start(&mut self, index: usize) {
        self.ledger.roster.lock()[index].0.node.incarnation.0 += 1;
        let config = Config {
            dir: self.dir(index),
            budget_bytes: self.budget_bytes,
            copies: self.stores.len().min(2) as u8,
            me: self.info(index),
            tuning: self.tuning,
        };
        let wiring = Wiring {
            network: self.endpoints[index].network(),
            shards: self.ledger.clone(),
            runtime: tokio::runtime::Handle::current(),
            partners: self.partners.subscribe(),
            leading: self.leading[index].subscribe(),
        };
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

    pub fn wipe(&mut self, index: usize) {
        self.stop(index);
        _ = fs::remove_dir_all(self.dir(index));
        self.start(index);
    }

    fn set_up(&self, index: usize, is_up: bool) {
        let mut roster = self.ledger.roster.lock();
        roster[index].1 = is_up;
        self.partners
            .send_replace(roster.iter().filter(|it| it.1).map(|it| it.0.clone()).collect());
        let leader = roster.iter().position(|it| it.1);
        for (index, leading) in self.leading.iter().enumerate() {
            let shards = ShardId::all(if Some(index) == leader { 3 } else { 0 }).collect();
            leading.send_if_modified(|now| std::mem::replace(now, shards) != *now);
        }
    }

    pub fn store(&self, index: usize) -> &Store {
        self.stores[index].as_ref().unwrap()
    }

    pub fn info(&self, index: usize) -> NodeInfo {
        self.ledger.roster.lock()[index].0.clone()
    }

    pub fn dir(&self, index: usize) -> PathBuf {
        self.dir.path().join(index.to_string())
    }

    pub fn client(&self) -> Client {
        let shards = Arc::new(AsUser(self.ledger.clone()));
        Client::with_patience_ms(self.user_network(), shards, self.tuning.patience_ms)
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
                && client.count_short_packs().await == Ok(0)
        })
        .await;
    }

    /// The holders of a pack, as the catalog has them.
    pub fn listed(&self, pack: PackId) -> Vec<Holder> {
        let catalog = self.ledger.catalogs[usize::from(pack.shard(3).0)].lock();
        let Answer::Scanned(found) = catalog.query(Query::Inspect(vec![pack])) else { panic!() };
        found.into_iter().flat_map(|it| it.location.holders).collect()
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
