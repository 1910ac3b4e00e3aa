//! Shows how much memory the collector and the compactor take on shard 0's leader.
//!
//!     cargo run --release -p kiln-store --example collector_memory -- PACKS [COLLECTOR_BYTES]
//!
//! The store is real. The four shards are not: they make their pages up, and so take no memory. Each
//! pack has one small result with three copies. Seven in eleven are results of finished jobs, and
//! the rest are those of inner tasks, as after a week of jobs of five tasks.
#![allow(clippy::unwrap_used, clippy::print_stdout)]

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_catalog::{AccountCommand, Answer, Command, Location, PackSummary, Query, Reply};
use kiln_net::{Role, testing::Hub};
use kiln_protocol::{LiveObjects, LiveObjectsCursor, LiveObjectsPage, RosterEntry};
use kiln_store::{ObjectOwner, Shards, Store, StoreConfig, StoreError, Tuning, Wiring};
use kiln_types::*;
use tokio::sync::watch;

/// The allocator of the `kiln` command.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: u16 = 4;
const PAGE_LEN: u32 = 1000;
const USER: &str = "user-1000";
const SIZE_BYTES: u32 = 20_000;

#[derive(Default)]
struct MadeUpShards {
    packs_per_shard: u32,
    scans_begun: AtomicU32,
    recounts: AtomicU32,
}

fn node() -> NodeRef {
    let address = ([127, 0, 0, 1], 1).into();
    NodeRef { id: NodeId::from_name("node"), incarnation: Incarnation(0), address }
}

fn pack_id(shard: ShardId, index: u32) -> PackId {
    PackId((u128::from(index * u32::from(SHARDS) + u32::from(shard.0)) << 96).to_be_bytes())
}

fn is_a_jobs_result(index: &u32) -> bool {
    index % 11 < 7
}

fn object(pack: PackId) -> Object {
    let (hash, len_bytes) = (blake3::hash(&pack.0).into(), SIZE_BYTES.into());
    let handle = Handle { kind: ObjectKind::Blob, len_bytes, hash };
    Object { handle, home: Home::Pack { pack, holders: vec![node(); 3] } }
}

fn summary(shard: ShardId, index: u32) -> PackSummary {
    let pack = pack_id(shard, index);
    PackSummary {
        location: Location { pack, holders: vec![node().into(); 3] },
        digest: pack.0,
        size_bytes: SIZE_BYTES,
        writer: Some(USER.into()),
        task: None,
        exemption: kiln_catalog::Exemption::None,
        is_upload: false,
        reused_by: None,
        refs: Vec::new(),
        names: vec![object(pack).handle; is_a_jobs_result(&index).into()],
        superseded: Vec::new(),
        held_ms: 0,
        pruning: None,
    }
}

impl MadeUpShards {
    fn page_from(&self, start: u32) -> Range<u32> {
        start..self.packs_per_shard.min(start + PAGE_LEN)
    }
}

#[async_trait::async_trait]
impl Shards for MadeUpShards {
    fn count(&self) -> u16 {
        SHARDS
    }

    async fn write(&self, _: ShardId, command: Command) -> Result<Reply, StoreError> {
        let ends_recount = matches!(command, Command::Account(AccountCommand::EndRecount { .. }));
        self.recounts.fetch_add(ends_recount.into(), Relaxed);
        Ok(match command {
            Command::Announce { .. } | Command::Advance { .. } => Reply::Clock(1),
            Command::Account(AccountCommand::BeginRecount { .. }) => Reply::Round(1),
            Command::Exempt { .. } => Reply::Packs(Vec::new()),
            Command::Collect { .. } | Command::Condemn { .. } => panic!("every pack is in use"),
            _ => Reply::Done,
        })
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer, StoreError> {
        tokio::task::yield_now().await;
        Ok(match query {
            Query::Scan { after } => {
                self.scans_begun.fetch_add((shard.0 == 0 && after.is_none()).into(), Relaxed);
                let start = after.map_or(0, |it| {
                    (u128::from_be_bytes(it.0) >> 96) as u32 / u32::from(SHARDS) + 1
                });
                let packs = self.page_from(start).map(|index| summary(shard, index)).collect();
                Answer::Scanned { packs, is_truncated: true }
            }
            Query::Epoch => Answer::Epoch(HoldEpoch(0)),
            Query::UserPins { .. } => Answer::UserPins(Vec::new()),
            _ => Answer::Short { packs: Vec::new(), next: None },
        })
    }

    async fn roster(&self, _shard: ShardId) -> Result<Vec<RosterEntry>, StoreError> {
        Ok(Vec::new())
    }

    async fn live_objects(&self, call: LiveObjects) -> Result<LiveObjectsPage, StoreError> {
        tokio::task::yield_now().await;
        let start = match call.from {
            Some(LiveObjectsCursor::Segment { number, .. }) => number,
            _ => 0,
        };
        let page = self.page_from(start);
        // Jobs come in another order than their packs. The factor is a prime.
        let shuffled =
            |it| (u64::from(it) * 2_654_435_761 % u64::from(self.packs_per_shard)) as u32;
        let (kept, spare) = page.clone().map(shuffled).partition(is_a_jobs_result);
        let objects = |indexes: Vec<u32>| {
            Vec::from_iter(indexes.into_iter().map(|it| object(pack_id(call.shard, it))))
        };
        let next = LiveObjectsCursor::Segment { number: page.end, blocks_done: 0 };
        Ok(LiveObjectsPage {
            objects: vec![(ObjectOwner { user: USER.into(), is_live: false }, objects(kept))],
            spare: objects(spare),
            next: (!page.is_empty()).then_some(next),
            ..LiveObjectsPage::default()
        })
    }
}

fn peak_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024
}

/// The most memory that this process has had, once so many packs have been collected and compacted.
#[tokio::main(flavor = "current_thread")]
async fn peak_bytes_with(pack_count: u32, collector_bytes: u64) -> u64 {
    let packs_per_shard = pack_count / u32::from(SHARDS);
    let shards = Arc::new(MadeUpShards { packs_per_shard, ..MadeUpShards::default() });
    let (dir, leading) = (tempfile::tempdir().unwrap(), watch::Sender::new([ShardId(0)].into()));
    let me = NodeInfo {
        node: node(),
        name: "node".into(),
        machine: String::new(),
        rack: None,
        is_transient: false,
        slots: 1,
        memory_bytes: 0,
        disk_bytes: 0,
        labels: Default::default(),
    };
    let tuning = Tuning { hold_ms: 100, collector_bytes, ..Tuning::default() };
    let config = StoreConfig { dir: dir.path().into(), budget_bytes: 0, copies: 2, me, tuning };
    let wiring = Wiring {
        network: Hub::new().endpoint("node", Role::Node).network(),
        shards: shards.clone(),
        runtime: tokio::runtime::Handle::current(),
        partners: watch::channel(Default::default()).1,
        proxy: watch::channel(None).1,
        down: watch::channel(Arc::default()).1,
        leading: leading.subscribe(),
        kv: None,
    };
    let _store = Store::open(config, wiring).unwrap();
    // The collector has begun at most two scans more than it has ended recounts. The others are the
    // compactor's, whose fourth begins once it has ended two rounds.
    while shards.scans_begun.load(Relaxed) < shards.recounts.load(Relaxed) + 2 + 4 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let [scans, recounts] = [&shards.scans_begun, &shards.recounts].map(|it| it.load(Relaxed));
    println!("{scans} scans were begun, and {recounts} collections ended");
    assert!(recounts > 0, "the collector keeps failing");
    peak_resident_bytes()
}

fn main() {
    let pack_count: u32 = std::env::args().nth(1).map_or(1_000_000, |it| it.parse().unwrap());
    let limit_bytes = std::env::args().nth(2).map(|it| it.parse().unwrap());
    let peak_bytes =
        peak_bytes_with(pack_count, limit_bytes.unwrap_or(Tuning::default().collector_bytes));
    let (peak_mb, bytes_per_pack) = (peak_bytes / 1_000_000, peak_bytes / u64::from(pack_count));
    println!("{pack_count} packs: at most {peak_mb} MB, or {bytes_per_pack} bytes a pack");
}

#[test]
fn the_collectors_memory_does_not_grow_with_the_number_of_packs() {
    let [few_mb, many_mb] =
        [10_000, 100_000].map(|count| peak_bytes_with(count, 4 << 20) / 1_000_000);
    assert!(many_mb < few_mb + 20, "it grows with the packs, from {few_mb} MB to {many_mb}");
}
