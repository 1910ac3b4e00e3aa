//! Storage quotas while shard 0, which keeps the accounts, is out of reach.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_catalog::{AccountCommand, Command};
use kiln_store::{Durability, Scratch, StoreError};
use kiln_types::{AttemptId, JobId};
use tokio::time::timeout;

use crate::rig::*;

/// A cluster of one node, whose allowance for ada is a quarter of her 2 MiB.
async fn cut_off_node() -> Rig {
    let rig = Rig::new(1, COLLECTING);
    rig.client().set_quota("ada", Some(2 * MIB as u64)).await.unwrap();
    // The second read begins only once the node has taken in the answer to the first.
    let reads = || rig.ledger.allowance_reads.load(Relaxed);
    let until = reads() + 2;
    eventually("the node has read its allowances", async || reads() >= until).await;
    rig.ledger.accounts_are_cut_off.send_replace(true);
    rig
}

fn attempt_of(rig: &Rig, user: &str) -> (AttemptId, Scratch) {
    let attempt = AttemptId { task: JobId(rand::random()).root(), number: 1 };
    let scratch = rig.store(0).scratch_for(user.into());
    scratch.set_attempt(attempt);
    (attempt, scratch)
}

async fn store(scratch: Scratch, len_bytes: usize) -> Result<(), StoreError> {
    let object = write(&scratch, &data(rand::random(), len_bytes)).await;
    scratch.persist(&[object], Durability::Arguments).await.map(drop)
}

/// Starts a write, and returns once it waits for shard 0.
async fn waiting_write(
    rig: &Rig,
    user: &str,
    len_bytes: usize,
) -> (AttemptId, tokio::task::JoinHandle<Result<(), StoreError>>) {
    let (attempt, scratch) = attempt_of(rig, user);
    let write = tokio::spawn(store(scratch, len_bytes));
    let waits = async || {
        assert!(!write.is_finished(), "the write did not wait");
        rig.store(0).has_waiting_writes(attempt)
    };
    eventually("the write waits", waits).await;
    (attempt, write)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_node_spends_a_users_allowance_and_then_waits() {
    let rig = cut_off_node().await;
    store(attempt_of(&rig, "ada").1, 300_000).await.unwrap();
    let (_, fits_quota) = waiting_write(&rig, "ada", 300_000).await;
    // A write that waits does not hold up one that fits in the rest of the allowance.
    store(attempt_of(&rig, "ada").1, 100_000).await.unwrap();
    rig.ledger.accounts_are_cut_off.send_replace(false);
    fits_quota.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_past_the_quota_waits_out_a_cut_and_is_then_refused() {
    let rig = cut_off_node().await;
    let (_, write) = waiting_write(&rig, "ada", 3 * MIB).await;
    rig.ledger.accounts_are_cut_off.send_replace(false);
    assert!(matches!(write.await.unwrap(), Err(StoreError::OverQuota(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_without_an_account_waits_until_the_attempt_is_cancelled() {
    let rig = cut_off_node().await;
    let (attempt, write) = waiting_write(&rig, "newcomer", 100_000).await;
    let problems = || rig.networks[&0].problems().list();
    eventually("the wait is shown", async || problems().concat().contains("quota")).await;
    write.abort();
    let has_ended = async {
        while rig.store(0).has_waiting_writes(attempt) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_millis(QUICK.patience_ms / 2), has_ended).await.unwrap();
    assert_eq!(rig.total(|it| it.packs), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_or_a_pin_past_the_quota_waits_out_a_cut_and_is_then_refused() {
    let rig = Rig::new(3, QUICK);
    let (ada, eve) = (rig.client(), rig.client_of("eve"));
    let handle = ada.put_bytes(data(1, 2 * MIB)).await.unwrap().object.handle;
    ada.set_quota("eve", Some(MIB as u64)).await.unwrap();
    rig.ledger.accounts_are_cut_off.send_replace(true);
    let heal = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        rig.ledger.accounts_are_cut_off.send_replace(false);
    };
    let (put, pin, ()) = tokio::join!(eve.put_bytes(data(2, 2 * MIB)), eve.pin(handle, None), heal);
    assert!(matches!(put, Err(StoreError::OverQuota(_))), "{put:?}");
    assert!(matches!(pin, Err(StoreError::OverQuota(_))), "{pin:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_cannot_pin_past_their_quota_what_they_wrote_and_no_longer_pay_for() {
    let rig = Rig::new(3, QUICK);
    let (eve, mut handles) = (rig.client_of("eve"), Vec::new());
    for seed in 0..3 {
        handles.push(eve.put_bytes(data(seed, 600_000)).await.unwrap().object.handle);
        eve.unpin(handles[seed as usize]).await.unwrap();
    }
    // A recount charges nobody for a finished job's arguments.
    for command in [AccountCommand::BeginRecount, AccountCommand::EndRecount(Vec::new())] {
        rig.ledger.catalogs[0].lock().apply(Command::Account(command));
    }
    rig.client().set_quota("eve", Some(MIB as u64)).await.unwrap();
    assert_eq!(eve.pin(handles[0], None).await, Ok(true));
    assert!(matches!(eve.pin(handles[1], None).await, Err(StoreError::OverQuota(_))));
    assert!(matches!(eve.put_bytes(data(2, 600_000)).await, Err(StoreError::OverQuota(_))));
    assert_eq!(eve.pin(handles[0], None).await, Ok(true));
}
