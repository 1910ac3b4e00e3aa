//! What one client or guest must not be able to do to the data of others, or to a node.

use std::sync::atomic::Ordering::Relaxed;

use kiln_catalog::{Command, PackFacts, PackReport};
use kiln_files::LocalFiles;
use kiln_store::{IsSettled, Shards, StoreError, Tuning};
use kiln_types::{Handle, Home, Item, Object, ObjectKind, PackId, TreeEntry};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_client_can_have_a_pack_copied_to_every_node() {
    let rig = Rig::new(6, QUICK);
    let pack = pack_of(&rig.client().put_bytes(data(1, 9000)).await.unwrap().object);
    let raise_copies = Command::Raise { packs: vec![pack], copies: u8::MAX };
    rig.ledger.write(pack.shard(3), raise_copies).await.unwrap();
    rig.settle().await;
    assert_eq!(rig.holders().len(), 3);
}

/// Two uploads of the same bytes can supersede each other by chance, so this needs no hostile client.
#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_object_outlives_whatever_a_client_says_of_its_copies() {
    let rig = Rig::new(3, COLLECTING);
    let object = rig.client().put_bytes(data(1, MIB)).await.unwrap().object;
    let (handle, pack) = (object.handle, pack_of(&object));
    rig.ledger.write(pack.shard(3), Command::Supersede { handle, pack }).await.unwrap();
    await_collections(&rig).await;
    assert_eq!(rig.client().read(&handle.into(), 0..9).await, Ok(data(1, 9)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_object_outlives_a_false_copy_that_claims_to_supersede_it() {
    let rig = Rig::new(3, COLLECTING);
    let client = rig.client();
    let object = client.put_bytes(data(1, MIB)).await.unwrap().object;
    let (handle, pack) = (object.handle, pack_of(&object));
    client.pin(handle, None).await.unwrap();
    let other = pack_of(&client.put_bytes(data(2, 9000)).await.unwrap().object);
    rig.ledger
        .write(
            other.shard(3),
            Command::Name(vec![(handle, other)], kiln_types::HoldEpoch(u64::MAX)),
        )
        .await
        .unwrap();
    rig.ledger.write(pack.shard(3), Command::Supersede { handle, pack }).await.unwrap();
    await_collections(&rig).await;
    assert_eq!(rig.client().read(&handle.into(), 0..9).await, Ok(data(1, 9)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_ignores_a_full_cluster_piles_nothing_up_in_memory() {
    let rig = Rig::with(vec![0, 1], QUICK, MIB as u64);
    let scratch = rig.store(0).scratch();
    let try_to_write = async |seed| {
        let mut writer = scratch.writer();
        writer.write(&data(seed, MIB / 4)).await?;
        writer.finish().await
    };
    for seed in 0..400 {
        assert!(matches!(try_to_write(seed).await, Err(StoreError::Full)) || seed < 100);
    }
    // Each pack that was refused stays in memory, and was offered to the other node twice.
    assert!(rig.store(0).stats().sent_bytes < 2 * 16 * MIB as u64, "{:?}", rig.store(0).stats());
}

#[tokio::test(flavor = "multi_thread")]
async fn get_does_not_replace_a_device_or_a_socket() {
    let (rig, dir) = (Rig::new(1, QUICK), tempfile::tempdir().unwrap());
    let (client, path) = (rig.client(), dir.path().join("socket"));
    let _socket = std::os::unix::net::UnixListener::bind(&path).unwrap();
    let object = client.put_bytes(data(1, 9)).await.unwrap().object;
    assert!(LocalFiles::new(&client).get(&object, &path, |_| {}).await.is_err() && !path.is_file());
}

/// Each of these packs refers to a thousand others, so a few hundred would not fit in one command.
#[tokio::test(flavor = "multi_thread")]
async fn packs_with_many_references_all_reach_the_catalog_and_can_all_be_inspected() {
    let rig = Rig::new(2, Tuning { repair_delay_ms: 20_000, ..QUICK });
    let scratch = rig.store(0).scratch();
    for tree in 0..500 {
        let entry = |number: u128| {
            let handle = Handle { kind: ObjectKind::Blob, len_bytes: 9, hash: [9; 32] };
            let home = Home::Pack { pack: PackId(number.to_be_bytes()), holders: Vec::new() };
            let item = Item::File { object: Object { handle, home }, executable: false };
            TreeEntry { name: format!("{tree}-{number}"), item }
        };
        scratch.make_tree((1..=1000).map(entry).collect()).await.unwrap();
    }
    let known = || rig.ledger.catalogs.iter().map(|it| it.lock().pack_count()).sum::<usize>();
    let is_told = async || known() >= 500 && known() as u64 == rig.store(0).stats().packs;
    eventually("the catalog has them all", is_told).await;
    rig.store(0).set_closed(true);
    // The second holder's reports may still be on their way. A skipped page would fail every call.
    let (network, address) = (rig.endpoints[1].network(), rig.info(0).node.address);
    let is_settled = async || network.call(address, &IsSettled).await.unwrap();
    eventually("every page of the catalog's answer is seen", is_settled).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_chain_of_packs_does_not_hold_up_the_collector() {
    let rig = Rig::new(1, COLLECTING);
    rig.ledger.collects_slowly.store(true, Relaxed);
    let id = |number: u128| PackId(number.to_be_bytes());
    let link = |number| {
        let facts = PackFacts {
            id: id(number),
            digest: [0; 16],
            copies: 1,
            size_bytes: 1,
            writer: None,
            task: None,
            is_upload: true,
            refs: vec![id(number + 1)],
            hooks: Vec::new(),
            dropped: Default::default(),
        };
        PackReport::unnamed(facts, Vec::new())
    };
    // With a commit for each, these would take five minutes.
    let catalog = &rig.ledger.catalogs[usize::from(id(0).shard(3).0)];
    catalog.lock().apply(Command::Add((0..3000).map(link).collect()));
    eventually("they are collected", async || catalog.lock().pack_count() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_reports_keep_failing_says_so_until_they_get_through() {
    let rig = Rig::new(2, QUICK);
    rig.ledger.denies_all.store(true, Relaxed);
    rig.result(0, &data(1, 9000)).await;
    let problems = rig.networks[&0].problems();
    let is_said = async || problems.list().iter().any(|it| it.contains("reporting new packs"));
    eventually("it says so", is_said).await;
    rig.ledger.denies_all.store(false, Relaxed);
    eventually("the problem clears", async || !is_said().await).await;
}

#[test]
fn a_drain_does_not_wait_for_a_collected_copy_that_a_hung_disk_cannot_erase() {
    const BLOCKING_THREADS: usize = 8;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.enable_all().max_blocking_threads(BLOCKING_THREADS).build().unwrap().block_on(async {
        let rig = Rig::new(1, Tuning { hold_ms: 600_000, ..QUICK });
        let pack = pack_of(&rig.result(0, &data(1, 9000)).await);
        rig.await_report(0, pack).await;
        // With every thread for the disk taken, nothing is erased until the senders are dropped.
        let hang = |_| {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            sender
        };
        let _hung = Vec::from_iter((0..BLOCKING_THREADS).map(hang));
        let collect = Command::Collect { packs: vec![pack], since_ms: u64::MAX };
        rig.ledger.catalogs[usize::from(pack.shard(3).0)].lock().apply(collect);
        rig.store(0).set_closed(true);
        let (network, address) = (rig.endpoints[0].network(), rig.info(0).node.address);
        eventually("it settles", async || network.call(address, &IsSettled).await.unwrap()).await;
        assert_eq!(rig.store(0).stats().packs, 1, "the disk did not hang");
    });
}
