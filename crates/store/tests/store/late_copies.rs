//! Reports of copies, and the catalog's answers to them, that arrive late or twice.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_catalog::{COLLECTED_PERIODS, Command, PackParts, UnusedParts};
use kiln_store::{Durability, StoreError, Tuning};
use kiln_types::{Object, PackId};
use tokio::time::sleep;

use crate::rig::*;

fn apply(rig: &Rig, pack: PackId, command: Command) {
    rig.ledger.catalogs[usize::from(pack.shard(3).0)].lock().apply(command);
}

fn collect(rig: &Rig, pack: PackId) {
    apply(rig, pack, Command::Collect { packs: vec![pack], since_ms: u64::MAX });
}

fn forget_collections(rig: &Rig) {
    (0..=COLLECTED_PERIODS).for_each(|_| rig.ledger.advance(QUICK.hold_ms));
}

/// A result that nodes 0 and 1 have reported.
async fn reported_result(rig: &Rig) -> Object {
    let object = rig.result(0, &data(1, 9000)).await;
    for index in [0, 1] {
        rig.await_report(index, pack_of(&object)).await;
    }
    object
}

/// Restarts nodes 0 and 1, so that they ask the catalog about their packs, and holds back the
/// answers to `names`.
async fn ask_and_delay(rig: &mut Rig, names: &'static [&'static str]) -> Delay {
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    let delay = rig.ledger.delay(names);
    [0, 1].into_iter().for_each(|index| rig.start(index));
    eventually("both have asked", async || delay.caught.load(Relaxed) >= 2).await;
    *rig.ledger.delay.lock() = None;
    delay
}

/// Has node 2 adopt the object before the delayed answers arrive. It may miss, but not lose it.
async fn adopt_before(rig: &Rig, delay: Delay, object: Object) {
    let adopted = rig.store(2).adopt("ada", &[object]).await.remove(0);
    delay.outcome.send_replace(Some(Ok(())));
    sleep(Duration::from_secs(1)).await;
    if let Some(object) = adopted {
        assert!(rig.client().read(&object, 0..u64::MAX).await.unwrap() == data(1, 9000));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_refusal_deletes_nothing_that_has_been_adopted_since() {
    let mut rig = Rig::new(3, QUICK);
    let object = reported_result(&rig).await;
    collect(&rig, pack_of(&object));
    let delay = ask_and_delay(&mut rig, &["Add", "Report"]).await;
    forget_collections(&rig);
    adopt_before(&rig, delay, object).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_answer_prunes_nothing_that_has_been_adopted_since() {
    let mut rig = Rig::new(3, QUICK);
    let object = reported_result(&rig).await;
    let (pack, records) = (pack_of(&object), [0].into_iter().collect());
    let parts = PackParts { records, names: Vec::new() };
    let unused = |seen_round| vec![UnusedParts { pack, seen_round, parts: parts.clone() }];
    apply(&rig, pack, Command::Condemn { unused: unused(0), round: 7 });
    apply(&rig, pack, Command::Prune(unused(7)));
    let delay = ask_and_delay(&mut rig, &["Inspect", "Report"]).await;
    collect(&rig, pack);
    forget_collections(&rig);
    adopt_before(&rig, delay, object).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_reports_do_not_make_deleted_copies_count() {
    let mut rig = Rig::new(3, QUICK);
    let object = rig.result(0, &data(1, 9000)).await;
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    rig.ledger.start_log();
    let delay = ask_and_delay(&mut rig, &["Add", "Report"]).await;
    let arrive = rig.ledger.late_copies();
    collect(&rig, pack_of(&object));
    // The holders try again, and are told to delete their copies.
    delay.outcome.send_replace(Some(Err(StoreError::Invalid("cut off".into()))));
    eventually("they are deleted", async || rig.total(|it| it.packs) == 0).await;
    forget_collections(&rig);
    arrive();
    assert_eq!(rig.store(2).adopt("ada", &[object]).await, [None]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_s_report_does_not_make_a_damaged_copy_count_again() {
    let rig = Rig::new(2, QUICK);
    let scratch = rig.store(0).scratch();
    let objects = [write(&scratch, &data(1, 9000)).await];
    rig.ledger.start_log();
    let object = scratch.persist(&objects, Durability::Output).await.unwrap().0.remove(0);
    let (pack, arrive) = (pack_of(&object), rig.ledger.late_copies());
    rig.settle().await;
    // The same damage on both, so that neither can be healed.
    for index in [0, 1] {
        rig.damage(index, "packs-v1", |file, _| flip(file, 5000));
    }
    assert!(rig.store(0).read(&object, 0..9000).await.is_err());
    let counts = || rig.listed(pack).contains(&rig.info(1).node.into());
    eventually("it is withdrawn", async || !counts()).await;
    arrive();
    assert!(!counts());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_copy_that_the_catalog_does_not_know_is_collected() {
    let mut rig = Rig::new(3, COLLECTING);
    let object = rig.result(1, &data(1, 9000)).await;
    rig.stop(1);
    rig.damage(1, "packs-v1", |file, _| file.set_len(5000).unwrap());
    let is_gone = async || rig.total(|it| it.packs) == 0;
    eventually("the other copies are collected", is_gone).await;
    assert_eq!(rig.scanned(pack_of(&object)), None);
    await_collections(&rig).await;
    await_collections(&rig).await;
    rig.start(1);
    eventually("the torn one is too", async || rig.total(|it| it.packs) == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_argument_gets_no_old_receipt_for_a_copy_that_no_longer_counts() {
    let mut rig = Rig::new(3, Tuning { repair_delay_ms: 3_600_000, ..QUICK });
    let scratch = rig.store(0).scratch();
    let objects = [write(&scratch, &data(1, 9000)).await];
    let (_, first) = scratch.persist(&objects, Durability::Arguments).await.unwrap();
    let old = rig.info(1).node;
    assert!(first[0].holders.contains(&old));
    rig.wipe(1);
    sleep(Duration::from_millis(1100)).await;
    let (_, later) = scratch.persist(&objects, Durability::Arguments).await.unwrap();
    assert!(later[0].holders.len() >= 2 && !later[0].holders.contains(&old), "{later:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_pruned_in_the_packs_earlier_life_is_no_second_copy_of_a_result() {
    let mut rig = Rig::new(3, Tuning { repair_delay_ms: 8000, ..QUICK });
    let object = reported_result(&rig).await;
    let (pack, records) = (pack_of(&object), [0].into_iter().collect());
    let parts = PackParts { records, names: Vec::new() };
    let unused = |seen_round| vec![UnusedParts { pack, seen_round, parts: parts.clone() }];
    (0..3).for_each(|index| rig.stop(index));
    apply(&rig, pack, Command::Condemn { unused: unused(0), round: 7 });
    apply(&rig, pack, Command::Prune(unused(7)));
    rig.start(0);
    eventually("it is pruned", async || rig.store(0).stats().durable_bytes < 9000).await;
    rig.stop(0);
    collect(&rig, pack);
    forget_collections(&rig);

    // The whole copy comes back, and then the pruned one.
    rig.start(1);
    rig.await_report(1, pack).await;
    rig.start(0);
    let is_listed = async || rig.listed(pack).iter().any(|it| it.node == rig.info(0).node);
    eventually("the pruned copy is reported", is_listed).await;
    rig.start(2);
    rig.store(2).scratch().persist(&[object], Durability::Result).await.unwrap();
    let whole = (0..3).filter(|&index| rig.store(index).stats().durable_bytes > 9000);
    assert!(whole.count() >= 2, "the result has one copy");
}
