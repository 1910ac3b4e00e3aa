//! Commands about pins and quotas that arrive late or twice.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use kiln_store::{Durability, StoreClient, StoreError, Tuning};
use kiln_types::Handle;
use tokio::time::Instant;

use crate::rig::*;

async fn put(client: &StoreClient, seed: u64, len_bytes: usize) -> Handle {
    client.put_bytes(data(seed, len_bytes)).await.unwrap().object.handle
}

async fn eve_with_quota(rig: &Rig, quota_bytes: usize) -> StoreClient {
    assert_eq!(rig.client().set_quota("eve", Some(quota_bytes as u64)).await, Ok(true));
    rig.client_of("eve")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_unpin_leaves_the_pin_of_a_later_put() {
    let rig = Rig::new(3, QUICK);
    let eve = rig.client_of("eve");
    // An operator's unpin takes everyone's.
    for unpinner in [eve.clone(), rig.client()] {
        let handle = put(&eve, 1, 9000).await;
        rig.ledger.start_log();
        unpinner.unpin(handle).await.unwrap();
        let arrive = rig.ledger.late_copies();
        put(&eve, 1, 9000).await;
        arrive();
        assert_eq!(eve.pins().await.unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_pin_undoes_neither_an_unpin_nor_a_later_label() {
    let rig = Rig::new(3, QUICK);
    let eve = rig.client_of("eve");
    for unpinner in [eve.clone(), rig.client()] {
        let handle = put(&eve, 1, 9000).await;
        rig.ledger.start_log();
        assert_eq!(eve.pin(handle, None).await, Ok(true));
        let arrive = rig.ledger.late_copies();
        unpinner.unpin(handle).await.unwrap();
        arrive();
        assert_eq!(eve.pins().await.unwrap(), []);
    }
    rig.ledger.start_log();
    put(&eve.labelled("old"), 1, 9000).await;
    let arrive = rig.ledger.late_copies();
    put(&eve.labelled("new"), 1, 9000).await;
    arrive();
    assert_eq!(eve.pins().await.unwrap()[0].note.label, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_try_whose_check_fails_leaves_the_pin_that_another_try_made() {
    let rig = Rig::new(3, QUICK);
    let (eve, handle) = (eve_with_quota(&rig, MIB).await, put(&rig.client(), 1, 9000).await);
    let delay = rig.ledger.delay(&["SharedBytes"]);
    let second = async {
        eventually("the first is being checked", async || delay.caught.load(Relaxed) > 0).await;
        *rig.ledger.delay.lock() = None;
        assert_eq!(eve.pin(handle, None).await, Ok(true));
        delay.outcome.send_replace(Some(Err(StoreError::Invalid("cut off".into()))));
    };
    _ = tokio::join!(eve.pin(handle, None), second);
    assert_eq!(eve.pins().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_that_is_over_the_quota_is_never_listed_and_takes_no_room() {
    let rig = Rig::new(3, QUICK);
    let (ada, eve) = (rig.client(), eve_with_quota(&rig, MIB).await);
    let (large, small) = (put(&ada, 1, 2 * MIB).await, put(&ada, 2, 9000).await);
    for repeated in ["Pin", "Claim"] {
        *rig.ledger.repeated.lock() = Some(repeated);
        assert!(matches!(eve.pin(large, None).await, Err(StoreError::OverQuota(_))));
        assert_eq!(eve.pins().await.unwrap(), []);
        assert_eq!(eve.pin(small, None).await, Ok(true));
        eve.unpin(small).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_pin_does_not_extend_an_older_one() {
    let rig = Rig::new(3, QUICK);
    let (eve, handle) = (rig.client_of("eve"), put(&rig.client(), 1, 2 * MIB).await);
    assert_eq!(eve.pin(handle, Some(Duration::from_secs(3600))).await, Ok(true));
    eve_with_quota(&rig, MIB).await;
    assert!(matches!(eve.pin(handle, None).await, Err(StoreError::OverQuota(_))));
    assert!(eve.pins().await.unwrap()[0].left_ms.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_pins_fill_a_quota_and_do_not_pass_it() {
    let rig = Rig::new(3, QUICK);
    let (ada, eve) = (rig.client(), eve_with_quota(&rig, 350_000).await);
    let handles = join_all((0..10).map(|seed| put(&ada, seed, 100_000))).await;
    let outcomes = join_all(handles.iter().map(|&handle| eve.pin(handle, None))).await;
    let refused = outcomes.iter().filter(|it| matches!(it, Err(StoreError::OverQuota(_))));
    assert_eq!((eve.pins().await.unwrap().len(), refused.count()), (3, 7), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_change_of_a_quota_leaves_a_later_one() {
    let rig = Rig::new(1, QUICK);
    rig.ledger.start_log();
    eve_with_quota(&rig, MIB).await;
    let arrive = rig.ledger.late_copies();
    let eve = eve_with_quota(&rig, 2 * MIB).await;
    arrive();
    assert_eq!(eve.usage().await.unwrap()[0].quota_bytes, 2 * MIB as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timed_pin_lasts_its_time_though_the_clock_s_commands_are_repeated() {
    let rig = Rig::new(3, Tuning { hold_ms: 500, ..QUICK });
    *rig.ledger.repeated.lock() = Some("Advance");
    let (client, lasts) = (rig.client(), Duration::from_millis(2900));
    let handle = put(&client, 1, 9000).await;
    let object = client.resolve(handle).await.unwrap().unwrap();
    rig.ledger.live.lock().push(object);
    client.unpin(handle).await.unwrap();
    let began = Instant::now();
    assert_eq!(client.pin(handle, Some(lasts)).await, Ok(true));
    eventually("it ends", async || client.pins().await.unwrap().is_empty()).await;
    assert!(began.elapsed() >= lasts, "{:?}", began.elapsed());
}

/// Slow pages stand for millions of packs, with which a scan outlasts the collector's period.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "it still lasts"]
async fn a_timed_pin_ends_in_time_though_a_scan_outlasts_the_period() {
    let rig = Rig::new(3, Tuning { hold_ms: 250, ..QUICK });
    let (client, lasts) = (rig.client(), Duration::from_secs(1));
    let handle = put(&client, 1, 9000).await;
    let object = client.resolve(handle).await.unwrap().unwrap();
    rig.ledger.live.lock().push(object);
    client.unpin(handle).await.unwrap();
    rig.ledger.slow_pages.store(20, Relaxed);
    assert_eq!(client.pin(handle, Some(lasts)).await, Ok(true));
    tokio::time::sleep(3 * lasts).await;
    assert!(client.pins().await.unwrap().is_empty(), "it still lasts");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_s_write_is_charged_once_though_its_report_is_repeated() {
    let rig = Rig::new(2, QUICK);
    *rig.ledger.repeated.lock() = Some("Account(Admit");
    let eve = eve_with_quota(&rig, 3 * MIB / 2).await;
    let scratch = rig.store(0).scratch_for("eve".into());
    let object = write(&scratch, &data(1, MIB)).await;
    scratch.persist(&[object], Durability::Result).await.unwrap();
    assert!(eve.usage().await.unwrap()[0].usage.total_bytes() < 5 * MIB as u64 / 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_that_stalls_until_its_object_has_lost_its_name_is_not_confirmed() {
    let rig = Rig::new(3, Tuning { patience_ms: 5000, ..QUICK });
    let scratch = rig.store(0).scratch();
    let blob = [write(&scratch, &data(1, 9000)).await];
    let blob = scratch.persist(&blob, Durability::Output).await.unwrap().0.remove(0);
    let (client, stall) = (rig.client(), rig.ledger.delay(&["Version"]));
    let unname = async {
        eventually("the pin has found it", async || stall.caught.load(Relaxed) > 0).await;
        rig.ledger.unname(pack_of(&blob));
        stall.outcome.send_replace(Some(Ok(())));
    };
    assert_eq!(tokio::join!(client.pin(blob.handle, None), unname).0, Ok(false));
}
