//! Unused records are dropped from packs that are in use, and nothing else is.

use std::io::{self, Read, Write};

use bytes::Bytes;
use kiln_catalog::Pruning;
use kiln_store::{Durability, Piece, Tuning};
use kiln_types::{Item, Object, PackId, TreeEntry};

use crate::rig::*;

const FILE_BYTES: usize = 100_000;

fn pruning(rig: &Rig, pack: PackId) -> Pruning {
    rig.scanned(pack).and_then(|it| it.pruning).map(|it| *it).unwrap_or_default()
}

async fn await_condemnation(rig: &Rig, pack: PackId) {
    eventually("it is condemned", async || !pruning(rig, pack).condemned.records.is_empty()).await;
}

async fn await_pruning(rig: &Rig, pack: PackId) {
    eventually("it is pruned", async || !pruning(rig, pack).dropped.is_empty()).await;
}

fn entry(name: &str, object: &Object) -> TreeEntry {
    TreeEntry { name: name.into(), item: Item::File { object: object.clone(), executable: false } }
}

/// Uploads ten files in one pack, of which only the first is then kept, by a job. Gives the files.
async fn keep_first_of_ten(rig: &Rig) -> Vec<Object> {
    let file = |seed: u64| {
        let bytes = Box::new(io::Cursor::new(data(seed, FILE_BYTES)));
        Piece::File { name: seed.to_string(), executable: false, bytes }
    };
    let start = [Piece::StartFolder { name: String::new() }].into_iter();
    let pieces = start.chain((0..10).map(file)).chain([Piece::EndFolder]).map(Ok);
    let client = rig.client();
    let tree = client.put_items(pieces, |_| {}).await.unwrap().object;
    let object = |entry: TreeEntry| {
        if let Item::File { object, .. } = entry.item { object } else { panic!() }
    };
    let files = Vec::from_iter(client.list(&tree, None, 10).await.unwrap().into_iter().map(object));
    rig.ledger.live.lock().push(files[0].clone());
    client.unpin(tree.handle).await.unwrap();
    files
}

/// A task's result of two blobs in one pack, of which a job keeps only the first.
async fn keep_first_of_a_result(rig: &Rig, is_reusable: bool) -> Vec<Object> {
    let scratch = rig.store(0).scratch();
    let blobs =
        [write(&scratch, &data(20, FILE_BYTES)).await, write(&scratch, &data(21, MIB)).await];
    let blobs = scratch.persist(&blobs, Durability::Output).await.unwrap().0;
    if is_reusable {
        scratch.mark_reusable().await.unwrap();
    }
    rig.ledger.live.lock().push(blobs[0].clone());
    blobs
}

async fn assert_reads(rig: &Rig, object: &Object, bytes: Bytes) {
    assert!(rig.client().read(object, 0..u64::MAX).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_level_off_while_a_blob_is_edited_and_only_the_newest_is_kept() {
    let (rig, mut bytes) = (Rig::new(3, COLLECTING), data(0, 8 * MIB).to_vec());
    let (client, mut last) = (rig.client(), None::<Object>);
    let mut edit = async |round: u64, edit_bytes| {
        let at = (round as usize * 1_234_567) % (bytes.len() - edit_bytes);
        bytes[at..at + edit_bytes].copy_from_slice(&data(round + 1, edit_bytes));
        let object = client.put_bytes(bytes.clone().into()).await.unwrap().object;
        if let Some(last) = last.replace(object) {
            client.unpin(last.handle).await.unwrap();
        }
    };
    for round in 0..40 {
        edit(round, MIB / 2).await;
    }
    // Uploads go on holding the packs that they share, which must not keep those from being pruned.
    let until_ms = rig.ledger.clock_ms() + 60 * COLLECTING.hold_ms;
    for round in 40.. {
        if rig.total(|it| it.durable_bytes) < 3 * 12 * MIB as u64 {
            break;
        }
        assert!(rig.ledger.clock_ms() < until_ms, "{} bytes", rig.total(|it| it.durable_bytes));
        edit(round, 1).await;
        tokio::time::sleep(std::time::Duration::from_millis(COLLECTING.hold_ms / 3)).await;
    }
    assert_reads(&rig, &last.unwrap(), bytes.into()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_hint_still_leads_to_a_file_whose_pack_has_been_pruned_and_repaired() {
    let mut rig = Rig::new(4, COLLECTING);
    let files = keep_first_of_ten(&rig).await;
    // This holder misses the pruning, and comes back with a whole copy.
    let away = rig.holders()[2];
    rig.stop(away);
    await_pruning(&rig, pack_of(&files[0])).await;
    rig.start(away);
    let is_small = async || rig.total(|it| it.durable_bytes) < 5 * FILE_BYTES as u64;
    eventually("every copy is pruned", is_small).await;
    for index in 0..4 {
        rig.wipe(index);
        rig.settle().await;
    }
    assert_reads(&rig, &files[0], data(0, FILE_BYTES)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_held_once_it_is_condemned_is_rescued_and_a_pruned_one_is_refused() {
    let rig = Rig::new(3, COLLECTING);
    let files = keep_first_of_ten(&rig).await;
    let pack = pack_of(&files[0]);
    await_condemnation(&rig, pack).await;
    // No scan ever sees this one referred to, as if each had just missed its job.
    let admit = async |file| rig.store(1).admit("eve", file).await.unwrap();
    let is_pruned =
        async || admit(&files[1]).await.is_none() || !pruning(&rig, pack).dropped.is_empty();
    eventually("the rest are pruned", is_pruned).await;
    assert_eq!(admit(&files[2]).await, None);
    assert!(admit(&files[1]).await.is_some());
    assert_reads(&rig, &files[1], data(1, FILE_BYTES)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_is_pruned_although_no_leader_lasts_for_two_rounds() {
    let mut rig = Rig::new(3, COLLECTING);
    let files = keep_first_of_ten(&rig).await;
    let pack = pack_of(&files[0]);
    await_condemnation(&rig, pack).await;
    let round = pruning(&rig, pack).round;
    rig.stop(0);
    let has_gone_round = async || {
        let now = pruning(&rig, pack);
        now.round != round || !now.dropped.is_empty()
    };
    eventually("the next leader has made one round", has_gone_round).await;
    assert!(!pruning(&rig, pack).dropped.is_empty());
    assert_reads(&rig, &files[0], data(0, FILE_BYTES)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_sends_again_what_has_been_pruned() {
    let rig = Rig::new(3, COLLECTING);
    let files = keep_first_of_ten(&rig).await;
    await_pruning(&rig, pack_of(&files[0])).await;
    for seed in 0..10 {
        let object = rig.client().put_bytes(data(seed, FILE_BYTES)).await.unwrap().object;
        assert_reads(&rig, &object, data(seed, FILE_BYTES)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_upload_keeps_the_records_that_it_has_reused_and_no_others() {
    let (rig, bytes) = (Rig::new(3, COLLECTING), data(1, 24 * MIB));
    let client = rig.client();
    let old = client.put_bytes(bytes.clone()).await.unwrap().object;
    let (rest, mut writer) = io::pipe().unwrap();
    let source = io::Cursor::new(bytes.slice(..20 * MIB)).chain(rest);
    let read_bytes = std::cell::Cell::new(0);
    let meanwhile = async {
        eventually("it has begun", async || read_bytes.get() > 8 * MIB as u64).await;
        client.unpin(old.handle).await.unwrap();
        // Packs that are only held are left alone for the first few rounds.
        for _ in 0..3 {
            await_collections(&rig).await;
        }
        writer.write_all(b"end").unwrap();
        drop(writer);
    };
    let (stored, ()) =
        tokio::join!(client.put_stream(source, |it| read_bytes.set(it.read_bytes)), meanwhile);
    assert_reads(&rig, &stored.unwrap().object, [&bytes[..20 * MIB], b"end"].concat().into()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_attempt_keeps_all_that_it_wrote_though_only_some_is_referred_to() {
    let rig = Rig::new(3, COLLECTING);
    let scratch = rig.store(0).scratch();
    let given = [write(&scratch, &data(0, FILE_BYTES)).await];
    let withheld = [write(&scratch, &data(1, MIB)).await];
    *rig.ledger.live.lock() = scratch.persist(&given, Durability::Arguments).await.unwrap().0;
    await_collections(&rig).await;
    let result = scratch.persist(&withheld, Durability::Result).await.unwrap().0;
    assert_reads(&rig, &result[0], data(1, MIB)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_has_been_pruned_is_neither_found_by_its_name_nor_reused() {
    let rig = Rig::new(3, COLLECTING);
    let blobs = keep_first_of_a_result(&rig, false).await;
    // This tree's own pack stays intact, but it leads to what is pruned.
    let parent = rig.store(1).scratch();
    let tree = parent.make_tree(vec![entry("a", &blobs[1])]).await.unwrap();
    let own = write(&parent, &data(2, FILE_BYTES)).await;
    let given = parent.persist(&[tree, own], Durability::Result).await.unwrap().0;
    rig.ledger.live.lock().push(given[1].clone());
    drop(parent);
    await_pruning(&rig, pack_of(&blobs[0])).await;

    let objects = [blobs, given].concat();
    let taken = rig.store(2).adopt("ada", &objects).await;
    assert_eq!(Vec::from_iter(taken.iter().map(Option::is_some)), [true, false, false, true]);
    for gone in &objects[1..3] {
        assert_eq!(rig.client().resolve(gone.handle).await, Ok(None));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_held_by_its_name_stays_whole() {
    let rig = Rig::new(3, COLLECTING);
    let blobs = keep_first_of_a_result(&rig, false).await;
    let until_ms = rig.ledger.clock_ms() + 5 * COLLECTING.hold_ms;
    let is_over = async || {
        assert!(rig.client().resolve(blobs[1].handle).await.unwrap().is_some());
        rig.ledger.clock_ms() >= until_ms
    };
    eventually("the compactor goes round", is_over).await;
    assert_reads(&rig, &blobs[1], data(21, MIB)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reusable_result_stays_whole_while_there_is_room() {
    let rig = Rig::new(3, COLLECTING);
    let blobs = keep_first_of_a_result(&rig, true).await;
    let files = keep_first_of_ten(&rig).await;
    await_pruning(&rig, pack_of(&files[0])).await;
    assert!(rig.store(2).adopt("ada", &blobs).await.iter().all(Option::is_some));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_pruned_below_a_pack_whose_holders_are_all_away() {
    let mut rig = Rig::new(5, COLLECTING);
    [0, 1, 2].into_iter().for_each(|index| rig.stop(index));
    let scratch = rig.store(3).scratch();
    let blobs = [write(&scratch, &data(0, FILE_BYTES)).await, write(&scratch, &data(1, MIB)).await];
    let blobs = scratch.persist(&blobs, Durability::Result).await.unwrap().0;
    [0, 1].into_iter().for_each(|index| rig.start(index));
    let parent = rig.store(0).scratch();
    let tree = parent.make_tree(vec![entry("a", &blobs[1])]).await.unwrap();
    let tree = parent.persist(&[tree], Durability::Result).await.unwrap().0.remove(0);
    *rig.ledger.live.lock() = vec![tree, blobs[0].clone()];
    drop((scratch, parent));
    [0, 1].into_iter().for_each(|index| rig.stop(index));
    await_collections(&rig).await;
    await_collections(&rig).await;
    assert_reads(&rig, &blobs[1], data(1, MIB)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_pruned_in_the_packs_earlier_life_does_not_say_what_is_in_use() {
    let mut rig = Rig::new(4, Tuning { scrub_pause_ms: 200, ..COLLECTING });
    let files = keep_first_of_ten(&rig).await;
    let (pack, holders) = (pack_of(&files[0]), rig.holders());
    let (pruned, whole) = (holders[1], holders[2]);
    rig.stop(whole);
    let is_small = async || rig.store(pruned).stats().durable_bytes < 2 * FILE_BYTES as u64;
    eventually("the copy is pruned", is_small).await;
    rig.stop(pruned);
    rig.ledger.live.lock().clear();
    eventually("it is collected", async || rig.scanned(pack).is_none()).await;
    // The catalog forgets that it collected the pack.
    await_collections(&rig).await;
    await_collections(&rig).await;

    // The whole copy comes back and is used again. Then so does the pruned one, which is asked
    // first once each of the others has been scrubbed.
    rig.ledger.live.lock().clone_from(&files);
    rig.start(whole);
    let has_copies = async || rig.listed(pack).iter().filter(|it| it.is_sound()).count() == 3;
    eventually("it has its copies", has_copies).await;
    rig.start(pruned);
    let is_first = async || rig.listed(pack)[0].node == rig.info(pruned).node;
    eventually("the pruned copy is listed first", is_first).await;
    // The compactor asks a holder last for ten seconds after it has failed to answer.
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    rig.ledger.live.lock().truncate(2);
    await_pruning(&rig, pack).await;
    assert!(rig.store(0).admit("ada", &files[1]).await.unwrap().is_some());
    assert_reads(&rig, &files[1], data(1, FILE_BYTES)).await;
}
