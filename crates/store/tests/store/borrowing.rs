//! Results that refer to others' packs, and putting lost packs back.

use std::sync::atomic::Ordering::Relaxed;

use kiln_store::{Durability, Scratch, StoreError, Tuning};
use kiln_types::{Item, Object, Receipt, TreeEntry};

use crate::rig::*;

/// Repair never comes round, so every new copy is made for a result.
const UNREPAIRED: Tuning = Tuning { repair_delay_ms: 600_000, hold_ms: 3_000, ..QUICK };

async fn tree_of(scratch: &Scratch, blobs: &[Object]) -> Object {
    let entry = |(at, object): (usize, &Object)| TreeEntry {
        name: at.to_string(),
        item: Item::File { object: object.clone(), executable: false },
    };
    scratch.make_tree(blobs.iter().enumerate().map(entry).collect()).await.unwrap()
}

async fn give(scratch: &Scratch, object: &Object) -> Result<(Object, Vec<Receipt>), StoreError> {
    let given = scratch.persist(std::slice::from_ref(object), Durability::Result).await;
    given.map(|(mut objects, receipts)| (objects.remove(0), receipts))
}

/// Four nodes, of which only 0 and 1 are up.
fn rig_of_two(tuning: Tuning) -> Rig {
    let mut rig = Rig::new(4, tuning);
    [2, 3].into_iter().for_each(|index| rig.stop(index));
    rig
}

/// Stops nodes 0 and 1, and starts 2 and 3.
fn swap_nodes(rig: &mut Rig) {
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    [2, 3].into_iter().for_each(|index| rig.start(index));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wide_tree_is_passed_on_with_few_receipts_and_no_question_for_each_object() {
    let rig = Rig::new(4, UNREPAIRED);
    let make = async |seed| rig.result(seed as usize % 4, &data(seed, 5000)).await;
    let blobs = futures::future::join_all((0..600).map(make)).await;
    let parent = rig.store(0).scratch();
    let (tree, _) = give(&parent, &tree_of(&parent, &blobs).await).await.unwrap();

    let before = rig.ledger.inspections.load(Relaxed);
    let (_, receipts) = give(&rig.store(0).scratch(), &tree).await.unwrap();
    assert!((1..=11).contains(&receipts.len()), "one for each set of holders: {receipts:?}");
    // A busy machine can make holders slow, and the catalog is then asked once for each batch.
    assert!(rig.ledger.inspections.load(Relaxed) - before < 10);
}

/// Wraps `tree` in one more folder, in a pack of its own that node 0 writes.
async fn wrap(rig: &Rig, tree: Object) -> (Object, Vec<Receipt>) {
    let (scratch, item) = (rig.store(0).scratch(), Item::Folder(tree));
    let outer = scratch.make_tree(vec![TreeEntry { name: "inner".into(), item }]).await.unwrap();
    give(&scratch, &outer).await.unwrap()
}

/// A blob that is on nodes 0 and 1, and a tree that has grown round it until node 0 remembers that.
async fn grown_tree(rig: &Rig) -> (Object, Object) {
    let (blob, first) = (rig.result(0, &data(1, 9000)).await, rig.store(0).scratch());
    let (mut tree, _) =
        give(&first, &tree_of(&first, std::slice::from_ref(&blob)).await).await.unwrap();
    for _ in 0..40 {
        (tree, _) = wrap(rig, tree).await;
    }
    (blob, tree)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_that_was_confirmed_before_is_copied_once_a_holder_has_come_back_empty() {
    let mut rig = rig_of_two(UNREPAIRED);
    let (blob, tree) = grown_tree(&rig).await;
    rig.wipe(1);
    wrap(&rig, tree).await;
    rig.stop(0);
    assert_eq!(rig.store(1).read(&blob, 0..9000).await.unwrap(), data(1, 9000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_that_was_confirmed_before_is_refused_once_a_part_has_rotted_on_every_holder() {
    let rig = rig_of_two(UNREPAIRED);
    let (blob, tree) = grown_tree(&rig).await;
    for index in 0..2 {
        rig.damage(index, "packs-v1", |file, _| flip(file, 2000));
    }
    for index in 0..2 {
        assert!(rig.store(index).read(&blob, 0..9000).await.is_err());
    }
    assert!(give(&rig.store(0).scratch(), &tree).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_is_cut_off_stops_counting_before_the_roster_says_so() {
    let mut rig = rig_of_two(UNREPAIRED);
    let blob = rig.result(0, &data(1, 9000)).await;
    let inner = rig.store(0).scratch();
    let (tree, _) = give(&inner, &tree_of(&inner, &[blob]).await).await.unwrap();
    [2, 3].into_iter().for_each(|index| rig.start(index));
    rig.endpoints[1].cut();

    let (_, receipts) = give(&rig.store(2).scratch(), &tree).await.unwrap();
    assert!(receipts.iter().all(|it| !it.holders.contains(&rig.info(1).node)), "{receipts:?}");
    rig.stop(0);
    let found = rig.store(3).lookup(&tree, "0").await.unwrap().unwrap();
    let Item::File { object, .. } = found.item else { panic!() };
    assert!(rig.store(3).read(&object, 0..9000).await.unwrap() == data(1, 9000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_pack_holds_a_result_up_only_if_the_result_needs_it() {
    let mut rig = rig_of_two(Tuning { patience_ms: 1500, ..UNREPAIRED });
    let lost = rig.result(0, &data(1, 9000)).await;
    swap_nodes(&mut rig);
    let scratch = rig.store(2).scratch();
    let needy = tree_of(&scratch, std::slice::from_ref(&lost)).await;
    let neighbour = write(&scratch, &data(2, 9000)).await;
    assert_eq!(pack_of(&needy), pack_of(&neighbour));

    give(&scratch, &neighbour).await.unwrap();
    assert_eq!(give(&scratch, &needy).await, Err(StoreError::Lost { handle: needy.handle }));
    assert_eq!(rig.store(2).writers_of_lost(needy.handle), [pack_of(&lost).writer()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_of_many_packs_is_restored_under_its_old_ids_only_by_the_same_writes() {
    let mut rig = rig_of_two(UNREPAIRED);
    let run = async |scratch: &Scratch, seeds: [u64; 2]| {
        let mut blobs = Vec::new();
        for seed in seeds {
            blobs.push(write(scratch, &data(seed, (3 + seed as usize) * MIB)).await);
        }
        blobs.sort_by_key(|blob| blob.handle.len_bytes);
        [give(scratch, &tree_of(scratch, &blobs).await).await.unwrap().0]
    };
    let old = run(&rig.store(0).scratch(), [1, 2]).await;
    rig.ledger.live.lock().extend(old.clone());
    swap_nodes(&mut rig);

    let writer = pack_of(&old[0]).writer();
    for (seeds, is_restored) in [([2, 1], false), ([1, 2], true)] {
        let scratch = rig.store(2).scratch();
        let new = run(&scratch, seeds).await;
        assert_eq!(new[0].handle, old[0].handle);
        assert_eq!(scratch.restore(writer, &old, &new).await, Ok(is_restored));
    }
    let (_, receipts) = give(&rig.store(3).scratch(), &old[0]).await.unwrap();
    assert!(receipts.iter().all(|it| it.holders.len() == 2));
    let found = rig.store(3).lookup(&old[0], "1").await.unwrap().unwrap();
    let Item::File { object, .. } = found.item else { panic!() };
    assert_eq!(pack_of(&object).writer(), writer);
    assert!(rig.store(3).read(&object, 0..u64::MAX).await.unwrap() == data(2, 5 * MIB));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_writer_of_every_lost_copy_of_an_object_is_named() {
    let mut rig = rig_of_two(Tuning { patience_ms: 1500, hold_ms: 600_000, ..UNREPAIRED });
    let earlier = rig.client().put_bytes(data(1, 9000)).await.unwrap().object;
    let own = rig.result(0, &data(1, 9000)).await;
    assert_ne!(pack_of(&own), pack_of(&earlier));
    swap_nodes(&mut rig);

    assert_eq!(rig.store(2).read(&own, 0..9).await, Err(StoreError::Lost { handle: own.handle }));
    let writers = [&own, &earlier].map(|object| pack_of(object).writer());
    assert_eq!(rig.store(2).writers_of_lost(own.handle), writers);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_first_read_waits_for_the_holders_of_a_copy_that_another_stands_in_for() {
    let patience_ms = 1500;
    let mut rig = rig_of_two(Tuning { patience_ms, hold_ms: 600_000, ..UNREPAIRED });
    let (bytes, read_count) = (data(1, 40 * MIB), 10);
    let lost = rig.result(0, &bytes).await;
    swap_nodes(&mut rig);
    rig.result(3, &bytes).await;
    rig.store(3).flush_reports().await;
    let mut slow_reads = 0;
    for at in (0..read_count).map(|number| number * bytes.len() / read_count) {
        let (began, range) = (std::time::Instant::now(), at as u64..(at + MIB) as u64);
        assert!(rig.store(2).read(&lost, range).await.unwrap() == bytes[at..at + MIB]);
        slow_reads += usize::from(began.elapsed().as_millis() >= patience_ms.into());
    }
    assert!(slow_reads < read_count / 2, "{slow_reads} reads waited");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recomputation_makes_no_cut_of_its_own_after_the_originals_last() {
    let rig = Rig::new(2, QUICK);
    let scratch = rig.store(0).scratch();
    scratch.repeat(&[]);
    let argument = [write(&scratch, &data(1, 9000)).await];
    let mut cut = std::pin::pin!(scratch.await_cut(&argument));
    assert!(futures::poll!(&mut cut).is_pending());
    write(&scratch, &data(2, 5 * MIB)).await;
    assert!(futures::poll!(cut).is_ready(), "its pack has filled");
}
