//! What a writer relies on is held until its reference commits, or it is told that it was not.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use kiln_store::{Durability, Lender, StoreError, Tuning};
use kiln_types::{Item, Object, TreeEntry};
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use crate::rig::*;

/// Repair never comes round.
const UNREPAIRED: Tuning = Tuning { repair_delay_ms: 600_000, ..QUICK };

fn entry(name: &str, object: &Object) -> TreeEntry {
    TreeEntry { name: name.into(), item: Item::File { object: object.clone(), executable: false } }
}

/// Two files in one pack, which a job keeps.
async fn two_files(rig: &Rig) -> Vec<Object> {
    let scratch = rig.store(0).scratch();
    let files = [write(&scratch, &data(1, 100_000)).await, write(&scratch, &data(2, MIB)).await];
    let files = scratch.persist(&files, Durability::Output).await.unwrap().0;
    rig.ledger.live.lock().extend(files.clone());
    files
}

/// Has the job let go of the second of [`two_files`], and waits until that is pruned.
async fn prune_second(rig: &Rig, files: &[Object]) {
    rig.ledger.live.lock().truncate(1);
    let is_pruned = async || !rig.scanned(pack_of(&files[1])).unwrap().dropped().is_empty();
    eventually("it is pruned", is_pruned).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_stalls_while_its_job_lets_go_of_a_file_names_no_tree_of_it() {
    let rig = Rig::new(3, COLLECTING);
    let (files, scratch) = (two_files(&rig).await, rig.store(1).scratch());
    let tree = [scratch.make_tree(vec![entry("b", &files[1])]).await.unwrap()];
    // The leader's first answer is yes, but the writer stalls before it hears that.
    let ([asked, woken], is_live) =
        ([(); 2].map(|()| Arc::new(Notify::new())), AtomicBool::new(true));
    let signals = (asked.clone(), woken.clone());
    scratch.set_lender(Lender::Job(Arc::new(move || {
        let (was_live, (asked, woken)) = (is_live.swap(false, Relaxed), signals.clone());
        asked.notify_one();
        async move { was_live && woken.notified().map(|()| true).await }.boxed()
    })));
    let stall = async {
        asked.notified().await;
        prune_second(&rig, &files).await;
        woken.notify_one();
    };
    let (outcome, ()) = tokio::join!(scratch.persist(&tree, Durability::Output), stall);
    assert!(outcome.is_err());
    assert_eq!(rig.client().resolve(tree[0].handle).await, Ok(None));
}

/// The job's reference commits just after the file is condemned, on a hold from before that.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_lives_between_two_rounds_lends_nothing_that_is_then_pruned() {
    let rig = Rig::new(3, COLLECTING);
    let (files, period) = (two_files(&rig).await, Duration::from_millis(COLLECTING.hold_ms));
    let pruning = || rig.scanned(pack_of(&files[1])).unwrap().pruning.unwrap_or_default();
    let mut hold_epoch = rig.store(1).date_holds().await.epoch;
    rig.ledger.live.lock().truncate(1);
    while pruning().condemned.records.is_empty() {
        let epoch = rig.store(1).date_holds().await.epoch;
        sleep(period / 100).await;
        hold_epoch = if pruning().condemned.records.is_empty() { epoch } else { hold_epoch };
    }
    rig.ledger.live.lock().push(files[1].clone());
    let has_committed = rig.ledger.catalogs[0].lock().is_open(hold_epoch);
    let is_live = Arc::new(AtomicBool::new(has_committed));
    let (wake, woken) = watch::channel(false);
    let borrow = async |number: u32| {
        sleep(period * number / 12).await;
        let (scratch, is_live, woken) = (rig.store(1).scratch(), is_live.clone(), woken.clone());
        let tree = [scratch.make_tree(vec![entry(&number.to_string(), &files[1])]).await.ok()?];
        scratch.set_lender(Lender::Job(Arc::new(move || {
            let (was_live, mut woken) = (is_live.load(Relaxed), woken.clone());
            async move { was_live && woken.wait_for(|it| *it).await.is_ok() }.boxed()
        })));
        scratch.persist(&tree, Durability::Output).await.ok()
    };
    let end_job = async {
        sleep(period * 2 / 3).await;
        is_live.store(false, Relaxed);
        prune_second(&rig, &files).await;
        wake.send_replace(true);
    };
    let (named, ()) = tokio::join!(join_all((0..8).map(borrow)), end_job);
    assert_eq!(named.iter().flatten().count(), 0, "trees of a pruned file were named");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_an_attempt_has_found_by_its_handle_is_kept_while_it_lives() {
    let rig = Rig::new(3, Tuning { hold_ms: 2000, ..QUICK });
    let (files, scratch) = (two_files(&rig).await, rig.store(1).scratch());
    let found = scratch.resolve(files[1].handle).await.unwrap().unwrap();
    let marker = rig.client().put_bytes(data(3, 9000)).await.unwrap().object;
    rig.ledger.live.lock().clear();
    await_collections(&rig).await;
    rig.client().unpin(marker.handle).await.unwrap();
    eventually("later garbage has gone", async || rig.scanned(pack_of(&marker)).is_none()).await;
    let (given, _) = scratch.persist(&[found], Durability::Arguments).await.unwrap();
    assert!(rig.store(2).read(&given[0], 0..u64::MAX).await.unwrap() == data(2, MIB));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_hint_is_admitted_again_only_as_a_copy_that_is_there() {
    let rig = Rig::new(3, COLLECTING);
    let files = two_files(&rig).await;
    let scratch = rig.store(0).scratch();
    let old_tree = scratch.make_tree(vec![entry("b", &files[1])]).await.unwrap();
    prune_second(&rig, &files).await;
    let admit = || rig.store(1).admit_all("ada", files.clone(), vec![old_tree.handle.into()]);
    assert_eq!(admit().await, Err(StoreError::Lost { handle: files[1].handle }));

    let scratch = rig.store(0).scratch();
    let copy = write(&scratch, &data(2, MIB)).await;
    let tree = [scratch.make_tree(vec![entry("b", &copy)]).await.unwrap()];
    let (tree, _) = scratch.persist(&tree, Durability::Output).await.unwrap();
    rig.ledger.live.lock().extend(tree);
    assert_eq!(pack_of(&admit().await.unwrap()[1]), pack_of(&copy));
}

/// The same bytes twice: whole on nodes 0 and 1, and named more recently on 2 and 3, which are down.
/// Gives those two copies.
async fn whole_and_dead_copies() -> (Rig, [Object; 2]) {
    let (mut rig, mut copies) = (Rig::new(4, UNREPAIRED), Vec::new());
    for index in [0, 2] {
        rig.set_partners(vec![rig.info(index + 1)]);
        let scratch = rig.store(index).scratch();
        let blob = [write(&scratch, &data(1, 9000)).await];
        copies.extend(scratch.persist(&blob, Durability::Output).await.unwrap().0);
    }
    [2, 3].into_iter().for_each(|index| rig.stop(index));
    rig.down.send_replace(Arc::new([2, 3].map(|index| rig.info(index).node.address).into()));
    (rig, copies.try_into().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_holders_are_down_hides_no_whole_one() {
    // Which copy the catalog gives first is chance.
    for _ in 0..6 {
        let (mut rig, [whole, dead]) = whole_and_dead_copies().await;
        let admitted = rig.store(0).admit("ada", &dead.handle.into()).await.unwrap().unwrap();
        assert_eq!(pack_of(&admitted), pack_of(&whole));

        assert_eq!(rig.client().pin(dead.handle, None).await, Ok(true));

        let mut arguments = [dead.clone()];
        rig.store(1).scratch().relocate_unreadable(&mut arguments).await.unwrap();
        assert_eq!(pack_of(&arguments[0]), pack_of(&whole));

        // A result waits out the store's patience for holders that are down, but not for empty ones.
        [2, 3].into_iter().for_each(|index| rig.wipe(index));
        let result = rig.store(1).scratch().persist(&[dead], Durability::Result).await.unwrap().0;
        assert_eq!(pack_of(&result[0]), pack_of(&whole));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_can_wait_for_the_third_copy_that_repair_would_make_later() {
    let rig = Rig::new(4, Tuning { repair_delay_ms: 600_000, ..QUICK });
    let scratch = rig.store(0).scratch();
    let blob = [write(&scratch, &data(1, 7 * MIB)).await];
    scratch.persist(&blob, Durability::Output).await.unwrap();
    scratch.await_third_copies().await.unwrap();
    assert!(rig.total(|it| it.durable_bytes) >= 3 * 7 * MIB as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_needs_three_copies_is_told_if_no_node_has_room_for_the_third() {
    let mut rig = Rig::new(3, UNREPAIRED);
    rig.budget_bytes = 1000;
    rig.wipe(2);
    let scratch = rig.store(0).scratch();
    scratch.persist(&[write(&scratch, &data(1, MIB)).await], Durability::Output).await.unwrap();
    assert!(matches!(scratch.await_third_copies().await, Err(StoreError::Unavailable(_))));
    // With only two nodes up, a ledger has no more copies than that either.
    rig.stop(2);
    assert_eq!(scratch.await_third_copies().await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hint_at_copies_that_are_all_known_to_be_damaged_is_not_admitted() {
    let rig = Rig::new(2, QUICK);
    let blob = rig.result(0, &data(1, 50_000)).await;
    rig.store(0).flush_reports().await;
    rig.settle().await;
    rig.ledger.unname(pack_of(&blob));
    assert!(rig.store(0).admit("ada", &blob).await.unwrap().is_some());
    (0..2).for_each(|index| rig.damage(index, "packs-v1", |file, _| flip(file, 20_000)));
    assert!(rig.store(0).read(&blob, 0..u64::MAX).await.is_err());
    assert_eq!(rig.store(0).admit("ada", &blob).await, Ok(None));
}

/// A result that was collected while node 0 was off, and of which only that node has a copy left.
async fn garbage_on_a_stopped_node(rig: &mut Rig) -> Object {
    let blob = rig.result(0, &data(1, 50_000)).await;
    rig.stop(0);
    (1..3).for_each(|index| rig.wipe(index));
    rig.ledger.catalogs.iter().for_each(|it| *it.lock() = Default::default());
    blob
}

#[tokio::test(flavor = "multi_thread")]
async fn an_argument_that_one_holder_brought_back_outlives_that_disk_once_it_is_admitted() {
    let mut rig = Rig::new(3, UNREPAIRED);
    let blob = garbage_on_a_stopped_node(&mut rig).await;
    rig.start(0);
    eventually("it is admitted", async || {
        matches!(rig.store(1).admit("ada", &blob).await, Ok(Some(_)))
    })
    .await;
    rig.wipe(0);
    assert_eq!(rig.client().read(&blob, 0..u64::MAX).await, Ok(data(1, 50_000)));
}

/// The only blocking thread is kept busy, so the holder's first scrub has not read the copy.
#[test]
fn a_hint_at_a_torn_copy_that_nobody_has_read_yet_is_not_admitted() {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let mut rig = Rig::new(3, UNREPAIRED);
        let blob = garbage_on_a_stopped_node(&mut rig).await;
        rig.damage(0, "packs-v1", |file, _| flip(file, 20_000));
        tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_secs(1)));
        rig.start(0);
        assert_eq!(rig.store(1).admit("ada", &blob).await, Ok(None));
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_torn_copy_that_nobody_has_read_yet_is_no_second_copy_of_a_reused_result() {
    let mut rig = Rig::new(3, UNREPAIRED);
    let blob = [rig.result(0, &data(1, 50_000)).await];
    rig.stop(0);
    rig.damage(0, "packs-v1", |file, _| flip(file, 20_000));
    rig.start(0);
    eventually("it is reused", async || rig.store(2).adopt("ada", &blob).await[0].is_some()).await;
    rig.wipe(1);
    assert_eq!(rig.client().read(&blob[0], 0..u64::MAX).await, Ok(data(1, 50_000)));
}
