//! Shows what so many packs take of a catalog's memory and time, or of a node's.
//!
//!     cargo run --release -p kiln-store --example index_memory -- catalog|node PACKS
//!
//! The packs are like an upload's: each has three copies, four hooks and 64 records. The records are
//! tiny, since an index takes no more for large ones.
#![allow(clippy::unwrap_used, clippy::print_stdout)]

use std::{sync::Arc, time::Instant};

use futures::{StreamExt, stream};
use kiln_catalog::{Answer, Catalog, Command, CopyReport, LiveNodes, PackFacts, PackReport, Query};
use kiln_disk::Disk;
use kiln_format::{BlobBuilder, Chunk, Pack, Packer};
use kiln_objects::cluster::facts;
use kiln_types::{Incarnation, NodeId, NodeInfo, NodeRef, PackId};
use tokio::{runtime::Handle, sync::mpsc};

/// The allocator of the `kiln` command.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECORDS_PER_PACK: usize = 64;

fn main() {
    let pack_count = std::env::args().nth(2).unwrap().parse().unwrap();
    match &*std::env::args().nth(1).unwrap() {
        "catalog" => measure_catalog(pack_count),
        _ => measure_node(pack_count),
    }
}

fn measure_catalog(pack_count: u64) {
    let (nodes, mut catalog) = (["a", "b", "c"].map(node), Catalog::default());
    let usual = facts(&pack().manifest);
    measure("listing them", pack_count, || {
        for number in 1..=pack_count {
            let (id, hooks) = (PackId(rand::random()), rand::random::<[u64; 4]>().into());
            let facts = PackFacts { id, hooks, writer: Some("user-1000".into()), ..usual.clone() };
            for holder in nodes.iter().map(|it| it.node) {
                let report = PackReport::unnamed(facts.clone(), vec![holder]);
                let copies = vec![CopyReport { report, is_sound: true, is_restored: false }];
                catalog.apply(Command::Report { holder, number, copies });
            }
        }
    });
    measure("one of repair's searches", pack_count, || {
        let page = |after| catalog.query(Query::Short { live_nodes: LiveNodes::of(&nodes), after });
        let mut after = None;
        while let Answer::Short { next: next @ Some(_), .. } = page(after) {
            after = next;
        }
    });
    let (mut after, mut sent_bytes) = (None, 0);
    measure("one of the collector's scans", pack_count, || {
        while let Answer::Scanned { packs, .. } = catalog.query(Query::Scan { after })
            && let Some(last) = packs.last()
        {
            after = Some(last.location.pack);
            sent_bytes += postcard::to_stdvec(&packs).unwrap().len() as u64;
        }
    });
    println!("that scan sends {} bytes a pack", sent_bytes / pack_count);
}

#[tokio::main(flavor = "current_thread")]
async fn measure_node(pack_count: u64) {
    let dir = tempfile::tempdir().unwrap();
    let open = || Disk::open(dir.path(), u64::MAX, Handle::current(), mpsc::unbounded_channel().0);
    // This one stays open, so that the second cannot reuse its memory.
    let disk = Arc::new(open().unwrap());
    let write = async |_| disk.write_pack(pack()).await.unwrap();
    stream::iter(0..pack_count).for_each_concurrent(100, write).await;
    measure("finding them at a start", pack_count, open).unwrap();
}

fn measure<T>(what: &str, pack_count: u64, work: impl FnOnce() -> T) -> T {
    let (before_bytes, began) = (resident_bytes(), Instant::now());
    let outcome = work();
    let each_bytes = resident_bytes().saturating_sub(before_bytes) / pack_count;
    println!("{what}: {:.3?}, and {each_bytes} bytes a pack", began.elapsed());
    outcome
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024
}

fn pack() -> Pack {
    let mut packer = Packer::new(PackId((rand::random::<u128>() << 32).to_be_bytes()), 3);
    for _ in 0..RECORDS_PER_PACK {
        let chunk = Chunk::new(rand::random::<[u8; 16]>().to_vec().into());
        BlobBuilder::default().push(&mut packer, &chunk).unwrap();
    }
    packer.flush();
    packer.take_sealed().remove(0)
}

fn node(name: &str) -> NodeInfo {
    let address = ([127, 0, 0, 1], 1).into();
    let node =
        NodeRef { id: NodeId::from_name(name), incarnation: Incarnation(rand::random()), address };
    let (name, machine, labels) = (name.into(), name.into(), Default::default());
    NodeInfo {
        node,
        name,
        machine,
        rack: None,
        is_transient: false,
        slots: 1,
        memory_bytes: 0,
        disk_bytes: 1,
        labels,
    }
}
