//! Dead and silent nodes, and bad disks.

use std::{
    fs,
    io::{self, Read},
};

use kiln_files::LocalFiles;
use kiln_store::{Durability, StoreError, Tuning};
use kiln_types::{Item, TreeEntry};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_object_is_named_and_storing_it_again_brings_it_back() {
    let mut rig = Rig::new(3, QUICK);
    let object = rig.client().put_bytes(data(1, 9 * MIB)).await.unwrap().object;
    (0..3).for_each(|index| rig.stop(index));
    (0..3).for_each(|index| rig.wipe(index));
    let lost = Err(StoreError::Lost { handle: object.handle });
    assert_eq!(rig.store(0).read(&object, 0..9).await, lost);
    rig.client().put_bytes(data(1, 9 * MIB)).await.unwrap();
    assert!(rig.store(0).read(&object, 0..u64::MAX).await.unwrap() == data(1, 9 * MIB));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_outwaits_a_restart_of_every_holder_but_not_their_death() {
    let mut rig = Rig::new(4, QUICK);
    let object = rig.client().put_bytes(data(1, 100_000)).await.unwrap().object;
    let holders = rig.holders();
    let reader = rig.store((0..4).find(|it| !holders.contains(it)).unwrap()).clone();
    holders.iter().for_each(|&index| rig.stop(index));

    let network = rig.endpoints[0].network();
    let hasty = kiln_store::StoreClient::with_patience_ms(network, rig.ledger.clone(), 1500);
    let mut read = std::pin::pin!(reader.read(&object, 0..u64::MAX));
    tokio::select! {
        early = &mut read => panic!("the patient reader gave {early:?}"),
        lost = hasty.read(&object, 0..9) => assert_eq!(lost, Err(StoreError::Lost { handle: object.handle })),
    }
    rig.start(holders[0]);
    assert!(read.await.unwrap() == data(1, 100_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_that_only_the_reader_cannot_reach_are_not_a_loss() {
    let rig = Rig::new(3, Tuning { patience_ms: 1500, ..QUICK });
    let client = rig.client();
    let object = client.put_bytes(data(1, 100_000)).await.unwrap().object;
    rig.endpoints.iter().for_each(|endpoint| endpoint.cut());
    assert!(client.read(&object, 0..9).await.unwrap_err().is_transient());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_argument_whose_holders_cannot_be_reached_is_not_unknown() {
    let rig = Rig::new(3, Tuning { patience_ms: 1500, ..QUICK });
    let client = rig.client();
    let object = write(&rig.store(0).scratch(), b"x").await;
    let item = Item::File { object, executable: false };
    let tree = client.put_tree(vec![TreeEntry { name: "a".into(), item }]).await.unwrap().object;
    let Item::File { object, .. } = client.lookup(&tree, "a").await.unwrap().unwrap().item else {
        panic!()
    };
    rig.endpoints.iter().for_each(|endpoint| endpoint.cut());
    assert!(rig.store(0).admit("ada", &object).await.unwrap_err().is_transient());
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_and_writes_go_round_silent_nodes_and_copies_are_on_two_machines() {
    let rig = Rig::with(vec![0, 0, 0, 1, 2, 3], QUICK, 1 << 30);
    let upload = rig.client().put_bytes(data(1, 20 * MIB)).await.unwrap().object;
    [3, 4].into_iter().for_each(|index| rig.endpoints[index].cut());
    assert!(rig.store(0).read(&upload, 0..u64::MAX).await.unwrap() == data(1, 20 * MIB));
    for seed in 0..10 {
        let scratch = rig.store(0).scratch();
        let object = write(&scratch, &data(seed, 9000)).await;
        let (_, receipts) = scratch.persist(&[object], Durability::Result).await.unwrap();
        assert!(receipts[0].holders.contains(&rig.info(5).node), "{receipts:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_with_different_damage_heal_each_other() {
    let mut rig = Rig::new(2, QUICK);
    let object = rig.result(0, &data(1, MIB)).await;
    rig.damage(0, "packs-v1", |file, _| flip(file, 100_000));
    rig.damage(1, "packs-v1", |file, len_bytes| file.set_len(len_bytes / 2).unwrap());
    for index in [0, 1] {
        assert!(rig.store(index).read(&object, 0..u64::MAX).await.unwrap() == data(1, MIB));
    }
    rig.settle().await;
    for index in [0, 1] {
        [0, 1].into_iter().for_each(|index| rig.stop(index));
        rig.start(index);
        assert!(rig.store(index).read(&object, 0..u64::MAX).await.unwrap() == data(1, MIB));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrub_heals_rot_that_nobody_reads() {
    let mut rig = Rig::new(2, Tuning { scrub_pause_ms: 50, ..QUICK });
    let object = rig.result(0, &data(1, 50_000)).await;
    // The first is in a header, which a running node has no other reason to read.
    for offset in [30, 20_000] {
        let durable_len = |rig: &Rig| {
            let files = fs::read_dir(rig.dir(1).join("packs-v1")).unwrap();
            files.filter_map(|it| it.ok()?.metadata().ok()).map(|it| it.len()).sum::<u64>()
        };
        let (before_bytes, frame_bytes) = (durable_len(&rig), rig.store(1).stats().durable_bytes);
        rig.damage(1, "packs-v1", |file, len_bytes| flip(file, len_bytes - frame_bytes + offset));
        eventually("a new copy is written", async || durable_len(&rig) > before_bytes).await;
        rig.settle().await;
    }
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    rig.start(1);
    assert!(rig.store(1).read(&object, 0..u64::MAX).await.unwrap() == data(1, 50_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_copy_does_not_count_after_a_restart_and_spares_its_neighbours() {
    let mut rig = Rig::new(2, Tuning { patience_ms: 1500, ..QUICK });
    let mut objects = Vec::new();
    for seed in 0..3 {
        objects.push(rig.result(0, &data(seed, 10_000)).await);
    }
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    rig.damage(0, "packs-v1", |file, _| [9, 20_000].into_iter().for_each(|at| flip(file, at)));
    rig.wipe(1);
    rig.start(0);
    eventually("the sound one is copied", async || rig.store(1).stats().packs == 1).await;
    eventually("it counts", async || rig.store(1).adopt("ada", &objects).await[2].is_some()).await;
    assert_eq!(rig.store(1).adopt("ada", &objects).await[..2], [None, None]);
    for object in &objects[..2] {
        let read = rig.store(0).read(object, 0..9).await;
        assert_eq!(read, Err(StoreError::Lost { handle: object.handle }));
    }
    assert!(rig.store(1).read(&objects[2], 0..u64::MAX).await.unwrap() == data(2, 10_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_removed_under_a_running_node_is_never_written_to() {
    let mut rig = Rig::new(2, QUICK);
    rig.result(0, &data(1, 10_000)).await;
    fs::remove_dir_all(rig.dir(1)).unwrap();
    let object = rig.result(0, &data(2, 10_000)).await;
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    rig.start(1);
    assert!(rig.store(1).read(&object, 0..u64::MAX).await.unwrap() == data(2, 10_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_cannot_be_written_gives_no_receipt() {
    let rig = Rig::new(3, QUICK);
    fs::write(rig.dir(0), "not a folder").unwrap();
    let scratch = rig.store(0).scratch();
    let object = write(&scratch, &data(1, 9000)).await;
    let (_, receipts) = scratch.persist(&[object], Durability::Result).await.unwrap();
    assert!(receipts[0].holders.len() == 2 && !receipts[0].holders.contains(&rig.info(0).node));
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_are_restored_so_that_nodes_can_die_one_after_another() {
    let mut rig = Rig::new(6, QUICK);
    let upload = rig.client().put_bytes(data(1, 12 * MIB)).await.unwrap().object;
    // Its writer dies before telling the catalog anything.
    let result = rig.result(0, &data(2, 50_000)).await;
    for index in 0..5 {
        rig.stop(index);
        let objects = [upload.clone(), result.clone()];
        let is_safe =
            async || rig.store(5).adopt("ada", &objects).await.iter().all(Option::is_some);
        if index < 4 {
            eventually("both have two copies again", is_safe).await;
        } else {
            assert!(!is_safe().await);
        }
    }
    assert!(rig.store(5).read(&upload, 0..u64::MAX).await.unwrap() == data(1, 12 * MIB));
    assert!(rig.store(5).read(&result, 0..u64::MAX).await.unwrap() == data(2, 50_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_does_not_succeed_on_receipts_from_disks_that_have_since_been_lost() {
    let mut rig = Rig::new(3, Tuning { patience_ms: 5000, ..QUICK });
    let (client, bytes) = (rig.client(), data(1, 12 * MIB));
    let (stall, go_on) = io::pipe().unwrap();
    let sent_bytes = std::cell::Cell::new(0);
    let source = io::Cursor::new(bytes.clone()).chain(stall);
    let put = client.put_stream(source, |it| sent_bytes.set(it.sent_bytes));
    let lose_disks = async {
        eventually("some is sent", async || sent_bytes.get() > 0).await;
        (0..3).for_each(|index| rig.stop(index));
        (0..3).for_each(|index| rig.wipe(index));
        drop(go_on);
    };
    assert!(tokio::join!(put, lose_disks).0.unwrap_err().is_transient());
    let object = rig.client().put_bytes(bytes.clone()).await.unwrap().object;
    assert!(client.read(&object, 0..u64::MAX).await.unwrap() == bytes);
}

/// Three nodes, of which the one at `index` has no room.
fn rig_with_one_full(index: usize, tuning: Tuning) -> Rig {
    let mut rig = Rig::new(3, tuning);
    rig.stop(index);
    let budget_bytes = std::mem::take(&mut rig.budget_bytes);
    rig.start(index);
    rig.budget_bytes = budget_bytes;
    rig
}

#[tokio::test(flavor = "multi_thread")]
async fn one_full_disk_and_one_restart_are_not_a_full_cluster() {
    let mut rig = rig_with_one_full(1, QUICK);
    rig.stop(2);
    let (store, scratch) = (rig.store(0).clone(), rig.store(0).scratch());
    let objects = [write(&scratch, &data(1, 9000)).await];
    let mut persist = std::pin::pin!(scratch.persist(&objects, Durability::Result));
    tokio::select! {
        early = &mut persist => panic!("it gave {early:?}"),
        () = eventually("it keeps trying", async || store.stats().sent_bytes > 4 * 9000) => {}
    }
    rig.start(2);
    persist.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_node_that_cannot_reach_its_peers_does_not_call_the_cluster_full() {
    let rig = rig_with_one_full(0, Tuning { patience_ms: 1500, ..QUICK });
    rig.endpoints[1..].iter().for_each(|endpoint| endpoint.cut());
    let scratch = rig.store(0).scratch();
    let objects = [write(&scratch, &data(1, 9000)).await];
    assert!(scratch.persist(&objects, Durability::Result).await.unwrap_err().is_transient());
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_finds_the_one_node_that_has_room() {
    let mut rig = Rig::with((0..12).collect(), QUICK, 0);
    (0..12).for_each(|index| rig.stop(index));
    rig.budget_bytes = 1 << 30;
    (0..2).for_each(|index| rig.start(index));
    for seed in 0..10 {
        rig.result(0, &data(seed, 9000)).await;
    }
    rig.stop(1);
    rig.budget_bytes = 0;
    (3..12).for_each(|index| rig.start(index));
    rig.budget_bytes = 1 << 30;
    rig.start(2);
    eventually("every pack is copied", async || rig.store(2).stats().packs == 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn get_fails_and_leaves_nothing_unless_what_it_wrote_is_fsynced() {
    let (rig, dir) = (Rig::new(1, QUICK), tempfile::tempdir().unwrap());
    let client = rig.client();
    let blob = client.put_bytes(data(1, 9000)).await.unwrap().object;
    let mut objects = vec![blob.clone()];
    for file_count in [2, 300] {
        let item = Item::File { object: blob.clone(), executable: false };
        let entry = |number: u32| TreeEntry { name: number.to_string(), item: item.clone() };
        objects.push(client.put_tree((0..file_count).map(entry).collect()).await.unwrap().object);
    }
    let get_without_syncs = move || {
        let rules = [libc::SYS_fsync, libc::SYS_syncfs].map(|call| (call, Vec::new())).into();
        let (fail, arch) = (SeccompAction::Errno(libc::EIO as u32), std::env::consts::ARCH);
        let filter =
            SeccompFilter::new(rules, SeccompAction::Allow, fail, arch.try_into().unwrap());
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        for object in objects {
            let got = runtime.block_on(LocalFiles::new(&client).get(
                &object,
                &dir.path().join("out"),
                |_| {},
            ));
            assert!(matches!(got, Err(StoreError::Local(_))), "{got:?}");
            assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
        }
    };
    tokio::task::block_in_place(|| std::thread::spawn(get_without_syncs).join().unwrap());
}

#[tokio::test]
async fn holders_find_their_damage_when_a_node_is_sent_false_chunks() {
    let tuning = Tuning { repair_delay_ms: 600_000, scrub_pause_ms: 600_000, ..QUICK };
    let mut rig = Rig::new(4, tuning);
    rig.stop(3);
    let object = rig.client().put_bytes(data(1, 100_000)).await.unwrap().object;
    rig.start(3);
    (0..3).for_each(|holder| rig.damage(holder, "packs-v1", |file, _| flip(file, 50_000)));
    let read = rig.store(3).read(&object, 0..100_000).await;
    assert!(matches!(read, Err(StoreError::Lost { .. })), "{:?}", read.map(|it| it.len()));
    assert_eq!(rig.total(|stats| stats.damaged_packs), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_uses_a_quarantined_node_only_if_it_has_too_few_others() {
    let mut rig = Rig::new(4, QUICK);
    rig.ledger.roster.lock()[0].quarantined = true;
    for (seed, len_bytes) in (0..20).zip([70_000, 2 * MIB].into_iter().cycle()) {
        rig.client().put_bytes(data(seed, len_bytes)).await.unwrap();
    }
    assert_eq!(rig.holders(), [1, 2, 3]);

    [2, 3].into_iter().for_each(|index| rig.stop(index));
    let object = rig.client().put_bytes(data(20, 70_000)).await.unwrap().object;
    rig.await_report(0, pack_of(&object)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shipment_that_has_run_out_of_partners_avoids_a_quarantined_node() {
    let rig = Rig::new(3, QUICK);
    rig.ledger.roster.lock()[0].quarantined = true;
    rig.set_partners(Vec::new());
    for seed in 0..20 {
        rig.result(1, &data(seed, 70_000)).await;
    }
    assert_eq!(rig.holders(), [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_is_not_sent_to_a_quarantined_node() {
    let rig = Rig::new(4, QUICK);
    rig.ledger.roster.lock()[0].quarantined = true;
    let network = rig.user_network();
    let client = kiln_store::StoreClient::new(network.clone(), rig.ledger.clone());
    for seed in 0..30 {
        let object = rig.client().put_bytes(data(seed, 70_000)).await.unwrap().object;
        assert!(client.pin(object.handle, None).await.unwrap());
    }
    let was_called =
        |index: usize| network.is_connected(rig.info(index).node.address, kiln_net::Lane::Bulk);
    assert_eq!([0, 1, 2, 3].map(was_called), [false, true, true, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_is_reused_although_other_nodes_have_taken_its_holders_addresses() {
    let mut rig = Rig::new(5, Tuning { repair_delay_ms: 600_000, ..QUICK });
    (2..5).for_each(|index| rig.stop(index));
    let mut object = rig.result(0, &data(1, 9000)).await;
    (2..5).for_each(|index| rig.start(index));
    // The catalog does not list the pack, as if its holders had yet to report it.
    rig.settle().await;
    rig.ledger.catalogs.iter().for_each(|it| *it.lock() = Default::default());
    let kiln_types::Home::Pack { holders, .. } = &mut object.home else { panic!() };
    (2..).zip(holders).for_each(|(index, it)| it.address = rig.info(index).node.address);
    assert!(rig.store(4).adopt("ada", &[object]).await[0].is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_taken_a_holders_address_does_not_make_its_data_lost() {
    let mut rig = Rig::new(5, Tuning { repair_delay_ms: 600_000, ..QUICK });
    (2..5).for_each(|index| rig.stop(index));
    // The catalog never hears where the holders are.
    rig.ledger.denies_all.store(true, std::sync::atomic::Ordering::Relaxed);
    let mut object = rig.result(0, &data(1, 9000)).await;
    (2..5).for_each(|index| rig.start(index));
    // The hint is from a time when other nodes' addresses were the holders'.
    let kiln_types::Home::Pack { holders, .. } = &mut object.home else { panic!() };
    (2..).zip(holders).for_each(|(index, it)| it.address = rig.info(index).node.address);
    assert!(rig.store(4).read(&object, 0..9000).await.unwrap() == data(1, 9000));
}
