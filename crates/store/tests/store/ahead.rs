//! What is fetched before a task asks for it, and what is not.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use kiln_store::{Durability, MAX_WAITING_HINTS, ReadAhead, Store};
use kiln_types::{Item, Object, TreeEntry};

use crate::rig::*;

const FILE_BYTES: u64 = 10_000;
const RESULT_DEPTH: usize = 5;
/// The nodes from this one on hold no packs.
const FIRST_READER: usize = 2;

/// A tree of numbered folders of numbered files, in one pack, and `reader_count` nodes that lack it.
async fn tree_of(folder_count: u64, file_count: u64, reader_count: usize) -> (Rig, Object) {
    let mut rig = Rig::new(FIRST_READER + reader_count, QUICK);
    let readers = FIRST_READER..FIRST_READER + reader_count;
    readers.clone().for_each(|index| rig.stop(index));
    let (scratch, mut folders) = (rig.store(0).scratch(), Vec::new());
    for folder in 0..folder_count {
        let mut files = Vec::new();
        for file in 0..file_count {
            let bytes = data(file_count * folder + file, FILE_BYTES as usize);
            let item = Item::File { object: write(&scratch, &bytes).await, executable: false };
            files.push(TreeEntry { name: name(file), item });
        }
        let item = Item::Folder(scratch.make_tree(files).await.unwrap());
        folders.push(TreeEntry { name: name(folder), item });
    }
    let tree = scratch.make_tree(folders).await.unwrap();
    let tree = scratch.persist(&[tree], Durability::Result).await.unwrap().0.remove(0);
    readers.for_each(|index| rig.start(index));
    (rig, tree)
}

fn name(number: u64) -> String {
    format!("{number:03}")
}

async fn child(store: &Store, folder: &Object, number: u64) -> Object {
    match store.lookup(folder, &name(number)).await.unwrap().unwrap().item {
        Item::File { object, .. } | Item::Folder(object) => object,
        Item::Symlink(_) => unreachable!(),
    }
}

/// Reads a file as a guest's host does.
async fn open(store: &Store, ahead: &ReadAhead, tree: &Object, (folder, file): (u64, u64)) {
    let inner = child(store, tree, folder).await;
    let blob = child(store, &inner, file).await;
    let names = [file, folder].map(|number| Arc::from(name(number)));
    ahead.note_file(&blob, &mut [&inner, tree].into_iter().zip(&names));
    ahead.note_read(&blob, &(0..FILE_BYTES));
    store.read(&blob, 0..FILE_BYTES).await.unwrap();
}

async fn await_unread(store: &Store, count: u64) {
    eventually("files are fetched ahead", async || {
        store.stats().unread_bytes >= count * FILE_BYTES
    })
    .await;
    assert_eq!(store.stats().unread_bytes, count * FILE_BYTES);
}

#[tokio::test]
async fn the_files_that_follow_those_read_in_order_are_fetched_across_folders_and_no_others() {
    let (rig, tree) = tree_of(20, 5, 1).await;
    let store = rig.store(FIRST_READER);
    let (ahead, place) = (store.read_ahead(), |number: u64| (number / 5, number % 5));
    for number in 4..20 {
        open(store, &ahead, &tree, place(number)).await;
    }
    await_unread(store, 32).await;
    drop(ahead);
    for (number, unread_count) in [(0, 32), (20, 31), (51, 30), (52, 30)] {
        let (folder, file) = place(number);
        let blob = child(store, &child(store, &tree, folder).await, file).await;
        store.read(&blob, 0..FILE_BYTES).await.unwrap();
        assert_eq!(store.stats().unread_bytes, unread_count * FILE_BYTES, "{number}");
    }
}

#[tokio::test]
async fn a_task_that_lists_folders_has_the_next_ones_fetched_and_none_of_their_files() {
    let (rig, tree) = tree_of(50, 20, 1).await;
    let store = rig.store(FIRST_READER);
    let (ahead, mut folders) = (store.read_ahead(), Vec::new());
    for number in 0..50 {
        folders.push(child(store, &tree, number).await);
    }
    for (number, folder) in (0..).zip(&folders[..4]) {
        let (page, name) = (store.list(folder, None, 99).await.unwrap(), Arc::from(name(number)));
        ahead.note_page(folder, &page, false, &mut [(&tree, &name)].into_iter());
    }
    // Each entry has a hash of 32 bytes.
    eventually("folders are fetched", async || store.stats().fetched_bytes > 50 * 20 * 32).await;
    assert_eq!(store.stats().prefetched_bytes, 0);
}

/// A command's result: one file, which is `RESULT_DEPTH` folders down, in a pack of its own.
async fn result_tree(store: &Store, seed: u64) -> Object {
    let scratch = store.scratch();
    let mut object = write(&scratch, &data(seed, FILE_BYTES as usize)).await;
    let mut item = Item::File { object: object.clone(), executable: false };
    for _ in 0..RESULT_DEPTH {
        object = scratch.make_tree(vec![TreeEntry { name: name(0), item }]).await.unwrap();
        item = Item::Folder(object.clone());
    }
    scratch.persist(&[object], Durability::Result).await.unwrap().0.remove(0)
}

/// Walks down to a result's file as a guest's host does, and counts the round trips. Each takes long
/// enough for all that is being fetched meanwhile to arrive, so time must be paused.
async fn count_round_trips_to_open(store: &Store, ahead: &ReadAhead, mut folder: Object) -> u64 {
    let mut count = 0;
    for _ in 0..RESULT_DEPTH {
        ahead.note_lookup(&folder);
        if store.lookup(&folder, &name(0)).now_or_never().is_none() {
            count += 1;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        folder = child(store, &folder, 0).await;
    }
    count
}

#[tokio::test]
async fn a_parent_that_opens_its_children_s_trees_in_turn_waits_for_only_a_few_round_trips() {
    let mut rig = Rig::new(FIRST_READER + 1, QUICK);
    rig.stop(FIRST_READER);
    let writes = (0..300).map(|seed| result_tree(rig.store(0), seed));
    let trees = futures::future::join_all(writes).await;
    rig.start(FIRST_READER);
    let store = rig.store(FIRST_READER);
    let ahead = store.read_ahead();
    tokio::time::pause();
    (0..).zip(trees.chunks(1)).for_each(|(child, result)| ahead.note_result(child, result));
    tokio::time::sleep(Duration::from_millis(10)).await;
    assert_eq!(store.stats().fetched_bytes, 0, "it may only pass them on");

    let mut round_trips = 0;
    for tree in trees {
        round_trips += count_round_trips_to_open(store, &ahead, tree).await;
    }
    assert!((1..=5).contains(&round_trips), "{round_trips}");
    assert_eq!(store.stats().prefetched_bytes, 0, "it opens none of their files");
}

#[tokio::test]
async fn a_lookup_through_small_folders_waits_only_once() {
    let (rig, tree) = tree_of(3, 3, 1).await;
    let store = rig.store(FIRST_READER);
    store.list(&tree, None, 9).await.unwrap();
    assert!(matches!(store.lookup(&tree, "002/001").now_or_never(), Some(Ok(Some(_)))));
}

#[tokio::test]
async fn lookups_that_need_a_third_leaf_of_a_folder_have_all_of_them_fetched() {
    let (rig, tree) = tree_of(1, 600, 1).await;
    let store = rig.store(FIRST_READER);
    let (ahead, folder) = (store.read_ahead(), child(store, &tree, 0).await);
    let is_in_memory = |file| store.lookup_in_memory(&folder, &name(file)).is_some();
    for file in [0, 200, 400] {
        assert!(!is_in_memory(file));
        ahead.note_lookup_miss(&folder);
        child(store, &folder, file).await;
    }
    eventually("the leaves are fetched", async || (0..600).all(is_in_memory)).await;
}

#[tokio::test]
async fn a_task_s_second_miss_in_a_folder_brings_the_files_around_it() {
    let (rig, tree) = tree_of(3, 12, 1).await;
    let store = rig.store(FIRST_READER);
    // These are like compiles that each read their own source, and one file from elsewhere.
    for file in [9, 2, 5] {
        let ahead = store.read_ahead();
        open(store, &ahead, &tree, (0, file)).await;
        open(store, &ahead, &tree, (1, file)).await;
    }
    assert_eq!(store.stats().prefetched_bytes, 0);

    let ahead = store.read_ahead();
    open(store, &ahead, &tree, (2, 9)).await;
    open(store, &ahead, &tree, (2, 2)).await;
    assert_eq!(store.stats().unread_bytes, 10 * FILE_BYTES);
}

#[tokio::test]
async fn a_task_that_reads_a_whole_folder_in_no_order_seldom_misses() {
    let (rig, tree) = tree_of(1, 600, 1).await;
    let store = rig.store(FIRST_READER);
    let (ahead, mut fetch_count) = (store.read_ahead(), 0);
    for file in (0..600).map(|step| step * 367 % 600) {
        let unread_bytes = store.stats().unread_bytes;
        open(store, &ahead, &tree, (0, file)).await;
        fetch_count += u32::from(store.stats().unread_bytes >= unread_bytes);
    }
    assert!(fetch_count <= 60, "{fetch_count}");
}

#[tokio::test]
async fn a_task_that_picks_a_few_files_out_of_many_gets_no_others() {
    let (rig, tree) = tree_of(1, 2500, 1).await;
    let store = rig.store(FIRST_READER);
    let ahead = store.read_ahead();
    for file in [900, 30, 2000, 31] {
        open(store, &ahead, &tree, (0, file)).await;
    }
    assert_eq!(store.stats().prefetched_bytes, 0);
}

#[tokio::test]
async fn hints_for_more_than_the_cache_holds_wait_their_turn_and_nothing_is_fetched_twice() {
    let mut rig = Rig::new(3, QUICK);
    rig.stop(FIRST_READER);
    let mut blobs = Vec::new();
    for seed in 0..120 {
        blobs.push(rig.result(0, &data(seed, 200_000)).await);
    }
    rig.budget_bytes = 4 << 20;
    rig.start(FIRST_READER);
    let store = rig.store(FIRST_READER);
    let ahead = store.read_ahead();
    assert!(blobs.iter().all(|blob| ahead.hint(blob, 0..u64::MAX)));
    for (seed, blob) in (0..).zip(&blobs) {
        let is_begun = async || store.stats().prefetched_bytes > seed * 200_000;
        eventually("the hint is followed", is_begun).await;
        ahead.note_read(blob, &(0..200_000));
        assert!(store.read(blob, 0..200_000).await.unwrap() == data(seed, 200_000));
    }
    let stats = store.stats();
    assert_eq!((stats.fetched_bytes, stats.unread_bytes), (120 * 200_000, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn files_that_are_read_just_as_they_are_prefetched_are_not_counted_as_unread() {
    const FILE_COUNT: u64 = 3_000;
    let (rig, tree) = tree_of(1, FILE_COUNT, 1).await;
    let store = rig.store(FIRST_READER);
    let (folder, aheads) = (child(store, &tree, 0).await, [store.read_ahead(), store.read_ahead()]);
    let mut step_us = 1;
    for file in 0..FILE_COUNT {
        // On a busy machine the prefetches begin later than that.
        if file % 100 == 99 && store.stats().prefetched_bytes == 0 {
            step_us = (2 * step_us).min(256);
        }
        let blob = child(store, &folder, file).await;
        assert!(aheads.iter().all(|ahead| ahead.hint(&blob, 0..FILE_BYTES)));
        // The read begins at every moment around that at which the prefetches do.
        let read_at = Instant::now() + Duration::from_micros(file % 100 * step_us);
        while Instant::now() < read_at {}
        store.read(&blob, 0..FILE_BYTES).await.unwrap();
    }
    assert_eq!(store.stats().unread_bytes, 0);
    assert!(store.stats().prefetched_bytes > 0);
}

#[tokio::test]
async fn a_hint_that_is_dropped_is_counted_and_its_caller_told() {
    let (rig, tree) = tree_of(1, 1, 1).await;
    let store = rig.store(FIRST_READER);
    let ahead = store.read_ahead();
    assert!((0..MAX_WAITING_HINTS).all(|_| ahead.hint_path(&tree, "a".into())));
    assert!(!ahead.hint_path(&tree, "a".into()));
    assert_eq!(store.stats().dropped_hints, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_that_is_kept_in_memory_is_not_prefetched_again() {
    let mut rig = Rig::new(FIRST_READER + 1, QUICK);
    rig.stop(FIRST_READER);
    let blob = rig.result(0, &data(0, 10_000)).await;
    let mut others = Vec::new();
    for seed in 1..40 {
        others.push(rig.result(0, &data(seed, 300_000)).await);
    }
    rig.budget_bytes = 2 << 20;
    rig.start(FIRST_READER);
    let store = rig.store(FIRST_READER);
    for _ in 0..20 {
        store.read(&blob, 0..10_000).await.unwrap();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    // These push it out of the disk's cache.
    for other in &others {
        store.read(other, 0..300_000).await.unwrap();
    }
    let fetched_bytes = store.stats().fetched_bytes;
    Arc::new(store.read_ahead()).start(&[(blob, 0..10_000)]).await;
    let stats = store.stats();
    assert!(stats.prefetched_bytes <= stats.fetched_bytes - fetched_bytes, "{stats:?}");
}

/// Expected to fail: see `journal/read-around.md`.
#[tokio::test]
#[should_panic = "were never read"]
async fn a_node_fetches_nothing_that_is_not_read_even_after_two_misses() {
    let (rig, tree) = tree_of(1, 12, 1).await;
    let store = rig.store(FIRST_READER);
    let ahead = store.read_ahead();
    open(store, &ahead, &tree, (0, 9)).await;
    open(store, &ahead, &tree, (0, 2)).await;
    let unread_bytes = store.stats().unread_bytes;
    assert!(unread_bytes == 0, "{unread_bytes} bytes were never read");
}
