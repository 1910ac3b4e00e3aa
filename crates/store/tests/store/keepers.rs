//! Farms in which some nodes are up, but cannot keep a copy.

use std::fs;

use kiln_store::{StoreError, Tuning};
use kiln_types::Object;

use crate::rig::*;

const IMPATIENT: Tuning = Tuning { patience_ms: 30_000, ..QUICK };

/// Three nodes store in one rack. The rest are in another, and have this budget but cannot
/// keep a copy. Returns an object from before that rack was in service.
async fn beside_a_rack(node_count: usize, disk_bytes: u64) -> (Rig, Object) {
    let mut rig = Rig::new(3 + node_count, IMPATIENT);
    let second = 3..3 + node_count;
    let set_draining = |rig: &Rig, draining| {
        rig.ledger.roster.lock()[3..].iter_mut().for_each(|it| it.draining = draining);
    };
    (0..3).for_each(|index| rig.reconfigure(index, Some("first"), 1 << 30));
    second.clone().for_each(|index| rig.stop(index));
    set_draining(&rig, true);
    let blob = rig.client().put_bytes(data(1, 50_000)).await.unwrap().object;
    rig.settle().await;
    set_draining(&rig, false);
    for index in second {
        rig.reconfigure(index, Some("second"), disk_bytes);
        if disk_bytes > 0 {
            _ = fs::remove_dir_all(rig.dir(index));
            fs::write(rig.dir(index), "is no folder").unwrap();
        }
    }
    (rig, blob)
}

async fn assert_outlives_each_disk_in_turn(rig: &mut Rig, blob: &Object) {
    for index in 0..3 {
        rig.wipe(index);
        rig.await_report(index, pack_of(blob)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rack_without_disks_stops_writes_but_not_repair() {
    let (mut rig, blob) = beside_a_rack(4, 0).await;
    assert_outlives_each_disk_in_turn(&mut rig, &blob).await;
    let refusal = rig.client().put_bytes(data(2, 50_000)).await.map(drop);
    assert_eq!(refusal, Err(StoreError::OneRack("first".into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rack_that_has_room_but_cannot_write_does_not_stop_repair() {
    let (mut rig, blob) = beside_a_rack(6, 1 << 30).await;
    assert_outlives_each_disk_in_turn(&mut rig, &blob).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rack_that_is_up_but_does_not_answer_does_not_stop_repair() {
    let (mut rig, blob) = beside_a_rack(6, 1 << 30).await;
    (3..9).for_each(|index| rig.stop(index));
    rig.wipe(2);
    rig.ledger.roster.lock().iter_mut().for_each(|it| it.liveness = kiln_protocol::Liveness::Up);
    rig.await_report(2, pack_of(&blob)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_wait_for_the_only_other_rack_while_it_is_down() {
    let mut rig = Rig::new(3, IMPATIENT);
    for (index, rack) in ["first", "first", "second"].into_iter().enumerate() {
        rig.reconfigure(index, Some(rack), 1 << 30);
    }
    assert_writes_wait_for_the_third_node(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_without_disks_is_asked_for_no_copy() {
    let mut rig = Rig::with(vec![0, 0, 0, 1], IMPATIENT, 1 << 30);
    rig.reconfigure(3, None, 0);
    rig.client().put_bytes(data(1, 50_000)).await.unwrap();
    rig.result(3, &data(2, 50_000)).await;
    rig.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_copies_of_a_node_that_has_given_up_its_budget_are_made_elsewhere() {
    let mut rig = Rig::new(3, QUICK);
    let result = rig.result(0, &data(1, 50_000)).await;
    rig.settle().await;
    let other = 3 - rig.holders()[1];
    rig.reconfigure(0, None, 0);
    rig.await_report(other, pack_of(&result)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_is_copied_though_all_its_holders_have_given_up_their_budgets() {
    let mut rig = Rig::new(4, QUICK);
    (2..4).for_each(|index| rig.stop(index));
    let result = rig.result(0, &data(1, 50_000)).await;
    rig.settle().await;
    (0..2).for_each(|index| rig.reconfigure(index, None, 0));
    for index in 2..4 {
        rig.start(index);
        rig.await_report(index, pack_of(&result)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_wait_for_the_second_machine_with_disks_while_a_diskless_one_keeps_the_farm_going() {
    let mut rig = Rig::with(vec![0, 0, 1, 2], IMPATIENT, 1 << 30);
    rig.reconfigure(3, None, 0);
    assert_writes_wait_for_the_third_node(rig).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_wait_while_a_farm_is_down_to_one_machine() {
    assert_writes_wait_for_the_third_node(Rig::with(vec![0, 0, 1], IMPATIENT, 1 << 30)).await;
}

async fn assert_writes_wait_for_the_third_node(mut rig: Rig) {
    rig.stop(2);
    let (client, scratch) = (rig.client(), rig.store(0).scratch());
    let put = tokio::spawn(async move { client.put_bytes(data(1, 50_000)).await.map(drop) });
    let result = tokio::spawn(async move {
        let object = write(&scratch, &data(2, 50_000)).await;
        scratch.persist(&[object], kiln_store::Durability::Result).await.map(drop)
    });
    eventually("the first machine has both", async || rig.total(|it| it.packs) >= 4).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert!(!put.is_finished() && !result.is_finished());
    rig.start(2);
    put.await.unwrap().unwrap();
    result.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_copies_what_is_on_one_machine_to_a_second() {
    let mut rig =
        Rig::with(vec![0, 0, 1], Tuning { repair_delay_ms: 600_000, ..IMPATIENT }, 1 << 30);
    rig.stop(2);
    rig.ledger.roster.lock()[2].draining = true;
    let blob = rig.client().put_bytes(data(1, 50_000)).await.unwrap().object;
    rig.ledger.roster.lock()[2].draining = false;
    rig.start(2);
    assert!(rig.client().pin(blob.handle, None).await.unwrap());
    assert_eq!(rig.holders(), [0, 1, 2]);
}
