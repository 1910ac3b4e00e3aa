//! Getting room back: surplus copies, and what finished jobs no longer need.

use std::sync::atomic::Ordering::Relaxed;

use kiln_catalog::Command;
use kiln_store::{Durability, IsSettled};

use crate::rig::*;

/// A result on nodes 0 and 1, and on node 2 too, since node 1 was away for a while.
async fn result_with_a_surplus_copy(rig: &mut Rig) -> kiln_types::Object {
    let object = result_with_a_copy_away(rig).await;
    rig.start(1);
    object
}

async fn result_with_a_copy_away(rig: &mut Rig) -> kiln_types::Object {
    rig.stop(2);
    let object = rig.result(0, &data(1, MIB)).await;
    rig.ledger.live.lock().push(object.clone());
    rig.stop(1);
    rig.start(2);
    rig.await_report(2, pack_of(&object)).await;
    object
}

#[tokio::test(flavor = "multi_thread")]
async fn a_surplus_copy_is_trimmed_but_never_the_only_one_on_another_machine() {
    let mut rig = Rig::with(vec![0, 1, 0], COLLECTING, 1 << 30);
    let object = result_with_a_surplus_copy(&mut rig).await;
    eventually("one is trimmed", async || rig.total(|it| it.packs) == 2).await;
    await_collections(&rig).await;
    assert!(rig.holders().len() == 2 && rig.holders().contains(&1));
    let listed = rig.listed(pack_of(&object));
    let is_listed = |&index: &usize| listed.contains(&rig.info(index).node.into());
    assert_eq!(Vec::from_iter((0..3).filter(is_listed)), rig.holders());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_copy_is_trimmed_on_the_strength_of_others_that_have_rotted_unseen() {
    for sound in 0..3 {
        let mut rig = Rig::new(3, COLLECTING);
        let object = result_with_a_surplus_copy(&mut rig).await;
        rig.await_report(1, pack_of(&object)).await;
        let holders = rig.holders();
        for &rotten in holders.iter().filter(|&&it| it != holders[sound % holders.len()]) {
            rig.damage(rotten, "packs-v1", |file, len_bytes| flip(file, len_bytes / 2));
        }
        eventually("one is trimmed", async || rig.total(|it| it.packs) == 2).await;
        assert!(rig.client().read(&object, 0..u64::MAX).await.unwrap() == data(1, MIB));
    }
}

/// The roster does not show the nodes as draining, as if the pass of trimming had begun before the drain.
#[tokio::test(flavor = "multi_thread")]
async fn no_copy_is_trimmed_on_the_strength_of_one_that_is_being_drained() {
    let mut rig = Rig::new(3, COLLECTING);
    let object = result_with_a_copy_away(&mut rig).await;
    [0, 2].into_iter().for_each(|index| rig.store(index).set_closed(true));
    rig.start(1);
    rig.await_report(1, pack_of(&object)).await;
    await_collections(&rig).await;
    assert_eq!(rig.holders().len(), 3);
    [0, 2].into_iter().for_each(|index| rig.store(index).set_closed(false));
    eventually("one is trimmed", async || rig.total(|it| it.packs) == 2).await;
}

/// The next scrub would report the copy too, but that is an hour away.
#[tokio::test(flavor = "multi_thread")]
async fn a_drain_does_not_wait_for_a_scrub_to_report_a_copy_that_the_catalog_does_not_list() {
    let rig = Rig::new(2, QUICK);
    let pack = pack_of(&rig.result(0, &data(1, MIB)).await);
    rig.await_report(0, pack).await;
    rig.await_report(1, pack).await;
    let holder = rig.info(0).node;
    let catalog = &rig.ledger.catalogs[usize::from(pack.shard(3).0)];
    catalog.lock().apply(Command::Forget(holder.id));

    rig.store(0).set_closed(true);
    let network = rig.endpoints[1].network();
    let is_settled = async || network.call(holder.address, &IsSettled).await.unwrap();
    eventually("the store settles", is_settled).await;
    assert!(rig.listed(pack).contains(&holder.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_attempt_s_receipts_stay_true() {
    let mut rig = Rig::new(3, COLLECTING);
    rig.stop(2);
    let scratch = rig.store(0).scratch();
    let objects = [write(&scratch, &data(1, 9000)).await];
    scratch.persist(&objects, Durability::Result).await.unwrap();
    rig.stop(1);
    rig.start(2);
    rig.await_report(2, pack_of(&objects[0])).await;
    rig.start(1);
    await_collections(&rig).await;
    assert_eq!(rig.holders().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn inner_results_are_kept_while_there_is_room_and_then_the_oldest_go_first() {
    let rig = Rig::with(vec![0, 1], COLLECTING, 20 << 20);
    let output = rig.result(0, &data(0, MIB)).await;
    rig.ledger.live.lock().push(output.clone());
    let mut inner = vec![output];
    // Each step is a fifth of the disk at most. After a larger burst, the collector would leave more room.
    for seeds in [1..4, 4..8, 8..11, 11..15] {
        for seed in seeds {
            inner.push(rig.result(0, &data(seed, MIB)).await);
            *rig.ledger.spare.lock() = inner.clone();
        }
        await_collections(&rig).await;
    }
    assert_eq!(rig.store(0).stats().packs, 15);

    // A period is only a second here. If the collector came round before the holders had deleted what
    // it dropped, it would find the disks still full, and drop half of the rest.
    let next_round = rig.ledger.next_round.lock().await;
    rig.client().put_bytes(data(99, 3 * MIB)).await.unwrap();
    eventually("there is room", async || rig.store(0).stats().room_bytes > 8 << 20).await;
    drop(next_round);
    await_collections(&rig).await;
    let kept = rig.store(0).adopt("ada", &inner).await;
    assert!(kept.iter().map(Option::is_some).eq((0..15).map(|it| it == 0 || it >= 8)), "{kept:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn inner_results_make_room_for_a_burst_without_waiting_for_a_collection() {
    let rig = Rig::with(vec![0, 1], COLLECTING, 20 << 20);
    let output = rig.result(0, &data(0, MIB)).await;
    rig.ledger.live.lock().push(output.clone());
    for seed in 1..9 {
        let inner = rig.result(0, &data(seed, MIB)).await;
        rig.ledger.spare.lock().push(inner);
    }
    await_collections(&rig).await;
    let no_collection = rig.ledger.delay(&["OpenEpoch"]);
    eventually("the collector waits", async || no_collection.caught.load(Relaxed) > 0).await;
    assert_eq!(rig.store(0).stats().packs, 9);

    // Together these fit only once most of the inner results have gone.
    for seed in 10..26 {
        let fits = async || rig.client().put_bytes(data(seed, MIB)).await.is_ok();
        eventually("there is room", fits).await;
    }
    assert!(rig.client().read(&output, 0..u64::MAX).await.unwrap() == data(0, MIB));
}
