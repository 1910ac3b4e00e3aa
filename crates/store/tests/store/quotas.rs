//! Storage quotas: what counts against them, also while shard 0, which keeps the accounts, is out of reach.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
    time::Duration,
};

use futures::FutureExt;
use kiln_catalog::{AccountCommand, Command, Reply};
use kiln_store::{Durability, Scratch, StoreError, TaskTag, Tuning, WriteTerms};
use kiln_types::{AttemptId, Item, JobId, Object, TreeEntry};
use tokio::time::timeout;

use crate::rig::*;

/// A cluster of one node, whose allowance for ada is a quarter of her 2 MiB.
async fn cut_off_node() -> Rig {
    cut_off(Rig::new(1, COLLECTING)).await
}

async fn cut_off(rig: Rig) -> Rig {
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
    // Each byte is admitted twice: to be written, and to be kept.
    store(attempt_of(&rig, "ada").1, 150_000).await.unwrap();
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
async fn a_job_that_is_accepted_for_a_new_user_during_a_cut_has_an_allowance() {
    let rig = Rig::new(1, COLLECTING);
    rig.ledger.catalogs[0].lock().set_disks([1 << 30].into_iter());
    let rig = cut_off(rig).await;
    let accepted_quota_bytes = rig.store(0).default_quota_bytes(&"newcomer".into()).await;
    assert!(accepted_quota_bytes > 0);
    // Shard 0 has now been late, so the next job does not wait for it at all.
    let next = rig.store(0).default_quota_bytes(&"another".into()).now_or_never();
    assert_eq!(next, Some(accepted_quota_bytes));

    let (attempt, scratch) = attempt_of(&rig, "newcomer");
    scratch.set_terms(WriteTerms { accepted_quota_bytes, ..WriteTerms::default() });
    let written = tokio::spawn(store(scratch, 100_000));
    let has_ended = async || {
        assert!(!rig.store(0).has_waiting_writes(attempt), "the write waits");
        written.is_finished()
    };
    eventually("the write ends", has_ended).await;
    written.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_is_reused_while_shard_0_does_not_give_its_roster() {
    let rig = Rig::new(3, QUICK);
    let (_, scratch) = attempt_of(&rig, "ada");
    let written = write(&scratch, &data(1, 100_000)).await;
    let (result, _) = scratch.persist(&[written], Durability::Output).await.unwrap();
    rig.ledger.first_roster_hangs.store(true, Relaxed);
    let is_adopted = async || rig.store(1).adopt("ada", &result).await[0].is_some();
    eventually("it is adopted", is_adopted).await;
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

fn forget_usage(rig: &Rig) {
    let apply = |command| rig.ledger.catalogs[0].lock().apply(Command::Account(command));
    let Reply::Round(round) = apply(AccountCommand::BeginRecount { is_periodic: true }) else {
        panic!("no recount began")
    };
    apply(AccountCommand::EndRecount { round, figures: Vec::new() });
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
    forget_usage(&rig);
    rig.client().set_quota("eve", Some(MIB as u64)).await.unwrap();
    assert_eq!(eve.pin(handles[0], None).await, Ok(true));
    assert!(matches!(eve.pin(handles[1], None).await, Err(StoreError::OverQuota(_))));
    assert!(matches!(eve.put_bytes(data(2, 600_000)).await, Err(StoreError::OverQuota(_))));
    assert_eq!(eve.pin(handles[0], None).await, Ok(true));
}

fn is_refused<T>(outcome: &Result<T, StoreError>) -> bool {
    matches!(outcome, Err(StoreError::OverQuota(_)))
}

/// Has eve write two files of 6 MB for which she does not pay, and then pin what `pin_first`
/// does. Her quota has room for one file.
async fn assert_pins_are_checked_after(pin_first: impl AsyncFnOnce(&Rig)) {
    let rig = Rig::new(3, QUICK);
    let (eve, mut handles) = (rig.client_of("eve"), Vec::new());
    for seed in 0..2 {
        handles.push(eve.put_bytes(data(seed, 6_000_000)).await.unwrap().object.handle);
        eve.unpin(handles[seed as usize]).await.unwrap();
    }
    pin_first(&rig).await;
    forget_usage(&rig);
    rig.client().set_quota("eve", Some(10 * MIB as u64)).await.unwrap();
    assert_eq!(eve.pin(handles[0], None).await, Ok(true));
    assert!(is_refused(&eve.pin(handles[1], None).await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_pin_does_not_switch_off_the_check_of_the_others() {
    assert_pins_are_checked_after(async |rig| {
        let lost = rig.client_of("eve").put_bytes(data(9, 10_000)).await.unwrap().object;
        let collect = Command::Collect { packs: vec![pack_of(&lost)], since_ms: u64::MAX };
        rig.ledger.catalogs.iter().for_each(|it| _ = it.lock().apply(collect.clone()));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tiny_trees_with_a_million_links_do_not_switch_off_the_check_of_pins() {
    assert_pins_are_checked_after(async |rig| {
        let eve = rig.client_of("eve");
        let object = eve.put_bytes(data(9, 5000)).await.unwrap().object;
        for tree in 0..180 {
            let item = Item::File { object: object.clone(), executable: false };
            let name = |number| format!("{number:05}");
            let files = (0..112).map(|it| TreeEntry { name: name(it), item: item.clone() });
            let (scratch, mut folders) = (rig.store(0).scratch_for("eve".into()), Vec::new());
            let item = Item::Folder(scratch.make_tree(files.collect()).await.unwrap());
            folders
                .extend((0..64).map(|it| TreeEntry { name: name(tree + it), item: item.clone() }));
            let tree = [scratch.make_tree(folders).await.unwrap()];
            scratch.persist(&tree, Durability::Output).await.unwrap();
            assert_eq!(eve.pin(tree[0].handle, None).await, Ok(true));
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn room_is_set_aside_for_a_pin_of_anothers_data_until_it_ends() {
    let rig = Rig::new(3, COLLECTING);
    let (ada, eve) = (rig.client(), rig.client_of("eve"));
    ada.set_quota("eve", Some(4_000_000)).await.unwrap();
    let theirs = ada.put_bytes(data(1, 3_500_000)).await.unwrap().object.handle;
    assert_eq!(eve.pin(theirs, None).await, Ok(true));
    await_collections(&rig).await;
    assert!(is_refused(&store(attempt_of(&rig, "eve").1, 3_500_000).await));
    assert!(is_refused(&eve.put_bytes(data(2, 3_500_000)).await));
    eve.unpin(theirs).await.unwrap();
    let fits = async || store(attempt_of(&rig, "eve").1, 3_500_000).await.is_ok();
    await_collections(&rig).await;
    eventually("the room is free again", fits).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_must_fit_in_the_quota_even_if_its_data_had_become_free() {
    let rig = Rig::new(3, COLLECTING);
    let mut results = Vec::new();
    for seed in 0..2 {
        let scratch = attempt_of(&rig, "ada").1;
        let blob = [write(&scratch, &data(seed, 3_000_000)).await];
        results.push(scratch.persist(&blob, Durability::Result).await.unwrap().0);
        rig.ledger.spare.lock().extend(results[seed as usize].clone());
    }
    rig.client().set_quota("ada", Some(4_000_000)).await.unwrap();
    await_collections(&rig).await;
    await_collections(&rig).await;
    let held_up = rig.ledger.delay(&["Advance"]);
    eventually("the collector is between recounts", async || held_up.caught.load(Relaxed) > 0)
        .await;
    let give = async |objects| {
        let scratch = attempt_of(&rig, "ada").1;
        scratch.set_terms(WriteTerms::default());
        scratch.charge_outputs(objects).await
    };
    let at_once = futures::future::join_all((0..8).map(|_| give(&results[0]))).await;
    assert_eq!(at_once, vec![Ok(()); 8]);
    rig.ledger.live.lock().extend(results[0].clone());
    assert!(is_refused(&give(&results[1]).await));
    assert_eq!(give(&results[0]).await, Ok(()), "it is charged once");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_fits_in_the_quota_outlasts_any_number_of_lost_attempts() {
    let rig = Rig::new(3, Tuning { hold_ms: 2000, ..QUICK });
    rig.client().set_quota("eve", Some(5_600_000)).await.unwrap();
    for _ in 0..3 {
        let scratch = attempt_of(&rig, "eve").1;
        assert_eq!(store(scratch, 4_000_000).await, Ok(()));
    }
}

/// A cluster in which only the last three nodes have room.
fn mostly_full(full_count: usize) -> Rig {
    let mut rig = Rig::with((0..full_count + 3).collect(), QUICK, 1000);
    rig.budget_bytes = 1 << 30;
    (full_count..full_count + 3).for_each(|index| rig.wipe(index));
    rig
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_full_charges_for_no_copy() {
    let rig = mostly_full(20);
    rig.client().set_quota("eve", Some(1_000_000)).await.unwrap();
    for seed in 0..4 {
        rig.client_of("eve").put_bytes(data(seed, 200_000)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_finds_the_few_nodes_that_have_room_in_a_large_cluster() {
    let rig = mostly_full(200);
    for seed in 0..8 {
        rig.client().put_bytes(data(seed, 20_000)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_speculative_attempt_gives_way_if_the_quota_has_no_room_for_both() {
    let rig = Rig::new(3, QUICK);
    rig.client().set_quota("eve", Some(5_000_000)).await.unwrap();
    let write = async |is_speculative| {
        let scratch = attempt_of(&rig, "eve").1;
        scratch.set_terms(WriteTerms { is_speculative, ..WriteTerms::default() });
        timeout(Duration::from_secs(30), store(scratch, 4_500_000)).await.expect("it waits")
    };
    assert_eq!(write(false).await, Ok(()));
    assert!(write(true).await.is_err_and(|error| error.is_transient()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_a_recount_counts_twice_leaves_room_for_another() {
    let rig = Rig::new(3, COLLECTING);
    rig.client().set_quota("eve", Some(8_000_000)).await.unwrap();
    let (eve, held_up) = (rig.client_of("eve"), rig.ledger.delay(&["Account(BeginRecount"]));
    eventually("a recount begins", async || held_up.caught.load(Relaxed) > 0).await;
    eve.put_bytes(data(1, 5_000_000)).await.unwrap();
    held_up.outcome.send_replace(Some(Ok(())));
    let pinned_bytes = async || eve.usage().await.unwrap()[0].usage.pinned_bytes;
    eventually("it is counted", async || pinned_bytes().await >= 5_000_000).await;
    eve.put_bytes(data(2, 2_500_000)).await.unwrap();
    await_collections(&rig).await;
    let used_bytes = eve.usage().await.unwrap()[0].usage.total_bytes();
    assert!((7_500_000..7_650_000).contains(&used_bytes), "{used_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_admits_nothing_until_it_has_read_its_allowance_and_then_only_that() {
    let mut rig = cut_off_node().await;
    rig.stop(0);
    rig.start(0);
    let (_, first) = waiting_write(&rig, "ada", 10_000).await;
    rig.ledger.accounts_are_cut_off.send_replace(false);
    assert_eq!(first.await.unwrap(), Ok(()));
    rig.ledger.accounts_are_cut_off.send_replace(true);
    waiting_write(&rig, "ada", 300_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn live_attempts_that_together_write_far_past_the_quota_are_refused_in_the_end() {
    let rig = Rig::new(3, Tuning { hold_ms: 500, ..QUICK });
    rig.client().set_quota("eve", Some(1_500_000)).await.unwrap();
    let first = attempt_of(&rig, "eve").1;
    store(first.clone(), 1_000_000).await.unwrap();
    assert!(is_refused(&store(attempt_of(&rig, "eve").1, 1_000_000).await));
    assert!(rig.total(|it| it.durable_bytes) < 2 * 1_500_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_stands_in_for_an_attempts_memory_leaves_its_quota_to_its_result() {
    let rig = Rig::new(3, QUICK);
    rig.ledger.catalogs[0].lock().set_disks([1 << 30; 3].into_iter());
    rig.client().set_quota("ada", Some(5_000_000)).await.unwrap();
    let scratch = attempt_of(&rig, "ada").1;
    assert_eq!(store(scratch.beyond_quota(), 8_000_000).await, Ok(()));
    let result = [write(&scratch, &data(1, 4_000_000)).await];
    let result = scratch.persist(&result, Durability::Arguments).await.unwrap().0;
    rig.ledger.live.lock().extend(result);
    assert!(is_refused(&store(scratch, 4_000_000).await));
}

async fn used_bytes(rig: &Rig) -> u64 {
    rig.client_of("ada").usage().await.unwrap()[0].usage.total_bytes()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_parent_stores_nothing_again_that_it_has_given_to_children() {
    let rig = Rig::new(3, COLLECTING);
    rig.client().set_quota("ada", Some(9_000_000)).await.unwrap();
    for _ in 0..3 {
        let (scratch, task) = (attempt_of(&rig, "ada").1, TaskTag::of([1; 32]));
        scratch.set_terms(WriteTerms { task, ..WriteTerms::default() });
        let roots = Arc::from_iter(rig.ledger.live.lock().iter().map(pack_of));
        scratch.follow(std::future::ready(Ok(roots)).boxed().shared(), None);
        for (seed, len_bytes) in [(1, 7_000_000), (2, 1_000_000)] {
            let blob = [write(&scratch, &data(seed, len_bytes)).await];
            let given = scratch.persist(&blob, Durability::Arguments).await.unwrap().0;
            assert!(
                rig.store(1).read(&given[0], 0..u64::MAX).await.unwrap() == data(seed, len_bytes)
            );
            rig.ledger.live.lock().extend(given);
        }
        drop(scratch);
        await_collections(&rig).await;
        assert!(used_bytes(&rig).await < 8_200_000);
        assert!(rig.total(|it| it.durable_bytes) < 2 * 8_200_000);
    }
}

/// Has ada write a folder of five files of 4 MiB, which is then spare. Returns the files.
async fn spare_folder(rig: &Rig) -> Vec<Object> {
    let (scratch, mut files) = (attempt_of(rig, "ada").1, Vec::new());
    for seed in 0..5 {
        files.push(write(&scratch, &data(seed, 4 * MIB)).await);
    }
    let entry = |(at, object): (usize, &Object)| TreeEntry {
        name: at.to_string(),
        item: Item::File { object: object.clone(), executable: false },
    };
    files.push(scratch.make_tree(files.iter().enumerate().map(entry).collect()).await.unwrap());
    let mut files = scratch.persist(&files, Durability::Result).await.unwrap().0;
    rig.ledger.spare.lock().extend(files.pop());
    files
}

#[tokio::test(flavor = "multi_thread")]
async fn one_file_of_a_spare_folder_is_not_charged_as_the_whole_folder() {
    let rig = Rig::new(3, COLLECTING);
    let files = spare_folder(&rig).await;
    rig.ledger.live.lock().push(files[2].clone());
    let is_one_file = async || (4..10).contains(&(used_bytes(&rig).await >> 20));
    await_collections(&rig).await;
    eventually("only its packs are charged", is_one_file).await;

    rig.client().set_quota("ada", Some(19 * MIB as u64)).await.unwrap();
    let scratch = attempt_of(&rig, "ada").1;
    scratch.set_terms(WriteTerms::default());
    assert_eq!(scratch.charge_outputs(&files[..1]).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_a_spare_folder_is_evicted_although_one_file_is_needed() {
    let rig = Rig::with(vec![0], COLLECTING, 23 * MIB as u64);
    let files = spare_folder(&rig).await;
    rig.ledger.live.lock().push(files[2].clone());
    eventually("there is room", async || rig.total(|it| it.durable_bytes) < 10 * MIB as u64).await;
    assert!(rig.store(0).read(&files[2], 0..u64::MAX).await.unwrap() == data(2, 4 * MIB));
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_writes_that_have_just_been_collected_free_nothing_else() {
    let rig = Rig::new(3, COLLECTING);
    rig.ledger.catalogs[0].lock().set_disks([1 << 30; 3].into_iter());
    rig.client().set_quota("ada", Some(2_000_000)).await.unwrap();
    let scratch = attempt_of(&rig, "ada").1;
    scratch.set_terms(WriteTerms::default());
    // The collector stops after the recount of the round that collects them.
    let _last_round = rig.ledger.next_round.lock().await;
    store(scratch.beyond_quota(), 1_900_000).await.unwrap();
    rig.ledger.start_log();
    let has_ended = async || {
        let log = rig.ledger.log.lock();
        let mut since =
            log.iter().flatten().skip_while(|it| !matches!(it.1, Command::Collect { .. }));
        since.any(|it| matches!(it.1, Command::Account(AccountCommand::EndRecount { .. })))
    };
    eventually("they are collected", has_ended).await;
    assert!(is_refused(&store(scratch, 3_500_000).await));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_kept_only_for_reuse_is_not_charged_although_its_pack_is_needed() {
    let rig = Rig::new(3, COLLECTING);
    let scratch = attempt_of(&rig, "ada").1;
    let blobs = [write(&scratch, &data(0, 50_000)).await, write(&scratch, &data(1, MIB)).await];
    let blobs = scratch.persist(&blobs, Durability::Output).await.unwrap().0;
    scratch.mark_reusable().await.unwrap();
    rig.ledger.live.lock().push(blobs[0].clone());
    drop(scratch);
    await_collections(&rig).await;
    let is_one_blob = async || (50_000..100_000).contains(&used_bytes(&rig).await);
    eventually("only the needed blob is charged", is_one_blob).await;

    assert!(rig.store(2).adopt("ada", &blobs).await.iter().all(Option::is_some));
    rig.ledger.live.lock().push(blobs[1].clone());
    await_collections(&rig).await;
    eventually("both are charged", async || used_bytes(&rig).await > MIB as u64).await;
}

/// A parent renews one batch of children's holds while the next batch's call lies in a buffered stream.
#[tokio::test]
async fn a_persist_that_is_left_unpolled_holds_up_no_other() {
    let rig = Rig::new(1, QUICK);
    let scratch = attempt_of(&rig, "ada").1;
    let persist = async |object: &Object| {
        scratch.persist(std::slice::from_ref(object), Durability::Arguments).await.unwrap();
    };
    let first = write(&scratch, &data(0, 9000)).await;
    persist(&first).await;
    // The later call is left at each of its waits in turn.
    for poll_count in 1.. {
        let later = write(&scratch, &data(poll_count, 9000)).await;
        let (mut storing, mut left) = (std::pin::pin!(persist(&later)), poll_count);
        let has_ended = std::future::poll_fn(|context| {
            let has_ended = storing.poll_unpin(context).is_ready();
            left -= 1;
            if has_ended || left == 0 { Poll::Ready(has_ended) } else { Poll::Pending }
        });
        if has_ended.await {
            return assert!(poll_count > 2, "it waits for its pack, and then for its admission");
        }
        timeout(Duration::from_secs(30), persist(&first)).await.expect("the renewal ends");
        storing.await;
    }
}
