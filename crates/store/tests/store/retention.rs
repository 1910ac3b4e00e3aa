//! What is stored once, what is kept, and what is dropped.

use std::{
    io::{self, Read},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use bytes::Bytes;
use kiln_catalog::Command;
use kiln_store::{Durability, Progress, StoreError, Tuning};
use kiln_types::{Item, TreeEntry};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_blob_sends_little_and_outlives_the_collection_of_its_original() {
    let rig = Rig::new(4, COLLECTING);
    let (client, original) = (rig.client(), data(1, 64 * MIB));
    let first = client.put_bytes(original.clone()).await.unwrap().object;
    let edited: Bytes =
        [&original[..9 * MIB], b"more", &original[9 * MIB..32 * MIB]].concat().into();
    let second = rig.client().put_bytes(edited.clone()).await.unwrap();
    assert!(second.sent_bytes < edited.len() as u64 * 3 / 100, "{second:?}");

    client.unpin(first.handle).await.unwrap();
    let is_halved = async || rig.total(|it| it.durable_bytes) < 3 * 42 * MIB as u64;
    eventually("the half that only the original had is freed", is_halved).await;
    await_collections(&rig).await;
    assert_eq!(rig.client().resolve(first.handle).await, Ok(None));
    assert!(rig.client().read(&second.object.handle.into(), 0..u64::MAX).await.unwrap() == edited);
}

#[tokio::test(flavor = "multi_thread")]
async fn garbage_is_collected_though_listing_the_jobs_takes_longer_than_any_one_call_may() {
    let patience_ms = 20 * SLOW_PAGE.as_millis() as u64;
    let rig = Rig::new(3, Tuning { patience_ms, ..COLLECTING });
    rig.ledger.slow_pages.store(25, Relaxed);
    let (client, bytes) = (rig.client(), data(1, 50_000));
    let kept = client.put_bytes(bytes.clone()).await.unwrap().object;
    rig.ledger.live.lock().push(kept.clone());
    let garbage = client.put_bytes(data(2, MIB)).await.unwrap().object;
    for object in [&kept, &garbage] {
        client.unpin(object.handle).await.unwrap();
    }
    eventually("it is collected", async || rig.total(|it| it.durable_bytes) < MIB as u64).await;
    assert!(rig.client().read(&kept.handle.into(), 0..u64::MAX).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_that_stalls_until_its_packs_are_collected_fails_at_once_and_blames_no_node() {
    let rig = Rig::new(3, Tuning { patience_ms: 90_000, ..COLLECTING });
    let (client, (wake, woken)) = (rig.client(), std::sync::mpsc::channel::<()>());
    // Blocking the only thread of the put's runtime stops its renewals too, as sleeping would.
    let put = tokio::task::spawn_blocking(move || {
        let stall_once_sent = |progress: Progress| {
            if progress.sent_bytes > 0 {
                _ = woken.recv();
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(client.put_stream(io::Cursor::new(data(1, 50_000)), stall_once_sent))
    });
    eventually("it is stored", async || rig.total(|it| it.durable_bytes) > 0).await;
    eventually("it is collected", async || rig.total(|it| it.durable_bytes) == 0).await;
    drop(wake);
    let woke = std::time::Instant::now();
    assert_eq!(put.await.unwrap(), Err(StoreError::UploadStalled));
    assert!(woke.elapsed() < Duration::from_secs(20), "it waited until its patience ran out");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_put_resumes() {
    let (rig, bytes) = (Rig::new(3, QUICK), data(1, 60 * MIB));
    let (stall, _never_written) = io::pipe().unwrap();
    let (client, source) = (rig.client(), io::Cursor::new(bytes.slice(..50 * MIB)).chain(stall));
    let sent_bytes = std::cell::Cell::new(0);
    tokio::select! {
        _ = client.put_stream(source, |it| sent_bytes.set(it.sent_bytes)) => panic!("it cannot end"),
        () = eventually("most is sent", async || sent_bytes.get() > 40 * MIB as u64) => {}
    }
    let stored = rig.client().put_bytes(bytes.clone()).await.unwrap();
    assert!(stored.sent_bytes < 21 * MIB as u64, "{stored:?}");
    assert!(client.read(&stored.object, 0..u64::MAX).await.unwrap() == bytes);
    assert_eq!(rig.total(|it| it.cache_bytes), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_pins_and_running_attempts_keep_their_objects_and_nothing_else_does() {
    let rig = Rig::new(3, COLLECTING);
    let (client, running) = (rig.client(), rig.store(0).scratch());
    let unfinished = write(&running, &data(1, 9 * MIB)).await;
    let pinned = client.put_bytes(data(2, MIB)).await.unwrap().object;
    assert_eq!(client.pin(pinned.handle, None).await, Ok(true));
    // Only another node's tree refers to this file.
    let child = rig.store(1).scratch();
    let file = write(&child, &data(3, 9000)).await;
    let object = child.persist(&[file], Durability::Result).await.unwrap().0.remove(0);
    let item = Item::File { object, executable: false };
    let parent = rig.store(2).scratch();
    let tree = parent.make_tree(vec![TreeEntry { name: "a".into(), item }]).await.unwrap();
    let tree = parent.persist(&[tree], Durability::Result).await.unwrap().0.remove(0);
    rig.ledger.live.lock().push(tree.clone());
    drop((child, parent));
    let garbage = rig.result(1, &data(4, 9000)).await;

    let is_gone = async || {
        client.read(&garbage, 0..9).await == Err(StoreError::Lost { handle: garbage.handle })
    };
    eventually("the garbage is collected", is_gone).await;
    await_collections(&rig).await;
    let finished = running.persist(&[unfinished], Durability::Result).await.unwrap().0.remove(0);
    assert!(client.read(&finished, 0..u64::MAX).await.unwrap() == data(1, 9 * MIB));
    assert!(client.read(&pinned, 0..u64::MAX).await.unwrap() == data(2, MIB));
    let Item::File { object, .. } = client.lookup(&tree, "a").await.unwrap().unwrap().item else {
        panic!()
    };
    assert!(client.read(&object, 0..u64::MAX).await.unwrap() == data(3, 9000));

    drop(running);
    rig.ledger.live.lock().clear();
    client.unpin(pinned.handle).await.unwrap();
    eventually("everything is collected", async || rig.total(|it| it.durable_bytes) == 0).await;
}

/// Each racer leaves an object alone for another length of time, so some meet the collector.
#[tokio::test]
async fn a_result_that_is_slow_to_reach_a_disk_is_not_taken_for_collected() {
    let rig = Rig::new(3, COLLECTING);
    let scratch = rig.store(0).scratch();
    let objects = [write(&scratch, &data(1, 9000)).await];
    // This thread is the whole cluster, so the sealed pack goes nowhere meanwhile.
    let stand_still =
        async { std::thread::sleep(Duration::from_millis(COLLECTING.hold_ms * 3 / 5)) };
    futures::join!(scratch.persist(&objects, Durability::Result), stand_still).0.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_was_collected_gets_no_receipt_even_once_the_catalog_has_forgotten_it() {
    let rig = Rig::new(2, COLLECTING);
    let scratch = rig.store(0).scratch();
    let objects = [write(&scratch, &data(1, 9000)).await];
    scratch.persist(&objects, Durability::Result).await.unwrap();
    await_collections(&rig).await;
    let fresh = [write(&scratch, &data(2, 9000)).await];
    scratch.persist(&fresh, Durability::Output).await.unwrap();
    let packs = vec![pack_of(&objects[0]), pack_of(&fresh[0])];
    for catalog in &rig.ledger.catalogs {
        catalog.lock().apply(Command::Collect { packs: packs.clone(), since_ms: u64::MAX });
    }
    tokio::time::sleep(Duration::from_millis(COLLECTING.hold_ms)).await;
    assert!(scratch.persist(&fresh, Durability::Result).await.is_err());
    await_collections(&rig).await;
    await_collections(&rig).await;
    assert!(scratch.persist(&objects, Durability::Result).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_adopts_an_object_as_it_is_collected_gets_all_of_it_or_none() {
    let rig = Rig::new(3, COLLECTING);
    let race = async |seed: u64| {
        let (client, bytes) = (rig.client(), data(seed, 4 * MIB));
        let handle = client.put_bytes(bytes.clone()).await.unwrap().object.handle;
        client.unpin(handle).await.unwrap();
        tokio::time::sleep(Duration::from_millis(seed * 200)).await;
        let taken = match seed % 2 {
            0 => rig.store(1).resolve(handle).await.unwrap(),
            _ => Some(client.put_bytes(bytes.clone()).await.unwrap().object),
        };
        let Some(object) = taken else { return };
        rig.ledger.live.lock().push(object.clone());
        await_collections(&rig).await;
        assert!(client.read(&object, 0..u64::MAX).await.unwrap() == bytes, "seed {seed}");
    };
    futures::future::join_all((0..20).map(race)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_cluster_refuses_writes_and_recovers_when_space_is_freed() {
    let rig = Rig::with(vec![0, 1], COLLECTING, 16 << 20);
    let client = rig.client();
    let first = client.put_bytes(data(1, 12 * MIB)).await.unwrap().object;
    assert_eq!(client.put_bytes(data(2, 12 * MIB)).await, Err(StoreError::Full));
    let scratch = rig.store(0).scratch();
    let object = write(&scratch, &data(3, 6 * MIB)).await;
    assert_eq!(scratch.persist(&[object], Durability::Result).await, Err(StoreError::Full));
    drop(scratch);
    assert!(rig.total(|it| it.durable_bytes) <= 32 << 20);
    client.unpin(first.handle).await.unwrap();
    eventually("there is room", async || client.put_bytes(data(2, 12 * MIB)).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_stays_in_its_budget_and_survives_corruption() {
    let mut rig = Rig::new(4, QUICK);
    rig.stop(3);
    let object = rig.client().put_bytes(data(1, 24 * MIB)).await.unwrap().object;
    rig.budget_bytes = 8 << 20;
    rig.start(3);
    let store = rig.store(3);
    assert!(store.read(&object, 0..MIB as u64).await.unwrap() == data(1, MIB));
    eventually("it is cached", async || store.stats().cache_bytes >= MIB as u64).await;
    rig.damage(3, "cache", |file, len_bytes| flip(file, len_bytes / 2));
    assert!(store.read(&object, 0..u64::MAX).await.unwrap() == data(1, 24 * MIB));
    assert!(store.stats().cache_bytes <= 8 << 20);
    rig.result(3, &data(2, 6 * MIB)).await;
    let stats = store.stats();
    assert!(stats.durable_bytes > 6 << 20, "the cache must give way: {stats:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_s_output_is_still_found_by_its_handle_once_an_upload_of_it_has_gone() {
    let rig = Rig::new(3, COLLECTING);
    let (client, scratch) = (rig.client(), rig.store(0).scratch());
    let mut outputs = Vec::new();
    for seed in 0..8 {
        outputs.push(write(&scratch, &data(seed, 9000)).await);
    }
    *rig.ledger.live.lock() = scratch.persist(&outputs, Durability::Output).await.unwrap().0;
    let stored = client.put_bytes(data(1, 9000)).await.unwrap();
    assert!(stored.sent_bytes > 0, "this chunk is not a hook, so it is stored again");
    client.unpin(stored.object.handle).await.unwrap();
    await_collections(&rig).await;
    assert_eq!(rig.client().read(&outputs[1].handle.into(), 0..9).await, Ok(data(1, 9)));
}

#[tokio::test(flavor = "multi_thread")]
async fn elections_do_not_use_up_a_pin_s_time() {
    let mut rig = Rig::new(3, QUICK);
    let client = rig.client();
    client.put_bytes(data(1, 9000)).await.unwrap();
    let pins = client.pins().await.unwrap();
    for _ in 0..5 {
        rig.stop(0);
        client.count_short_packs().await.unwrap();
        rig.start(0);
        rig.settle().await;
    }
    assert_eq!(client.pins().await.unwrap(), pins);
}

#[tokio::test(flavor = "multi_thread")]
async fn garbage_goes_while_a_job_is_unreadable_and_all_that_it_needs_stays() {
    let rig = Rig::new(3, COLLECTING);
    let scratch = rig.store(0).scratch();
    let files = [write(&scratch, &data(1, 10_000)).await, write(&scratch, &data(2, 7 * MIB)).await];
    let files = scratch.persist(&files, Durability::Result).await.unwrap().0;
    let named = rig.client().put_bytes(data(3, 50_000)).await.unwrap().object.handle;
    // Without the unreadable job, most of the first file's pack would be pruned.
    rig.ledger.live.lock().push(files[0].clone());
    rig.ledger.unreadable.lock().extend([files[1].clone(), named.into()]);
    drop(scratch);
    let garbage = rig.client().put_bytes(data(4, MIB)).await.unwrap().object;
    for handle in [named, garbage.handle] {
        rig.client().unpin(handle).await.unwrap();
    }
    eventually("it is collected", async || rig.scanned(pack_of(&garbage)).is_none()).await;
    await_collections(&rig).await;
    await_collections(&rig).await;
    assert!(rig.client().read(&files[1], 0..u64::MAX).await.unwrap() == data(2, 7 * MIB));
    assert!(rig.client().read(&named.into(), 0..u64::MAX).await.unwrap() == data(3, 50_000));
    let problems = || rig.networks[&0].problems().list().concat();
    eventually("it is shown", async || problems().contains("1 finished jobs")).await;
    assert!(rig.client().unlisted_packs(&[]).await.is_err(), "what is unknown is not safe");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_to_the_cache_that_hangs_fails_the_disk_and_stops_no_read() {
    let mut rig = Rig::new(4, QUICK);
    rig.stop(3);
    let mut objects = Vec::new();
    for seed in 0..40 {
        objects.push(rig.client().put_bytes(data(seed, 20_000)).await.unwrap().object);
    }
    rig.start(3);
    // To open a FIFO for writing blocks until it has a reader.
    let index = rig.dir(3).join("cache/1.index-v1");
    std::fs::create_dir_all(index.parent().unwrap()).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &index, rustix::fs::Mode::RWXU).unwrap();
    let store = rig.store(3);
    for (seed, object) in (0..).zip(&objects) {
        assert!(store.read(object, 0..20_000).await.unwrap() == data(seed, 20_000));
    }
    eventually("the hang is noticed", async || store.has_disk_failed()).await;
    let _reader = std::fs::File::open(index).unwrap();
    eventually("the disk works again", async || !store.has_disk_failed()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reusable_result_is_marked_for_the_archive_though_no_job_lists_it() {
    let rig = Rig::new(3, COLLECTING);
    let _no_collection = rig.ledger.delay(&["Advance"]);
    let (file, scratch) = (rig.result(0, &data(1, 200_000)).await, rig.store(1).scratch());
    let entry = kiln_types::TreeEntry { name: "a".into(), item: file.clone().into() };
    let tree = [scratch.make_tree(vec![entry]).await.unwrap()];
    let tree = scratch.persist(&tree, kiln_store::Durability::Output).await.unwrap().0;
    rig.store(2).note_reusable("ada", tree.iter());
    let is_marked = |it| rig.scanned(pack_of(it)).is_some_and(|it| it.reused_by.is_some());
    eventually("both packs are marked", async || is_marked(&tree[0]) && is_marked(&file)).await;
}
