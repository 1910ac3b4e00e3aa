//! What moves between nodes, and from where.

use std::ops::Range;

use futures::future::join_all;
use kiln_store::{Store, Tuning};
use kiln_types::Object;

use crate::rig::*;

#[tokio::test]
async fn a_node_fetches_only_what_is_read_and_only_once() {
    let mut rig = Rig::new(4, QUICK);
    rig.stop(3);
    let object = rig.client().put_bytes(data(1, 30 * MIB)).await.unwrap().object;
    rig.start(3);
    let range = 7 * MIB as u64..8 * MIB as u64;
    for _ in 0..2 {
        join_all(
            (0..20).map(|_| async { rig.store(3).read(&object, range.clone()).await.unwrap() }),
        )
        .await;
        assert!(rig.store(3).stats().fetched_bytes < MIB as u64 + 220_000);
    }
}

/// A blob on three of four nodes, and short ranges all over it.
async fn blob_with_short_ranges() -> (Rig, Object, Vec<(Object, Range<u64>)>) {
    let mut rig = Rig::new(4, Tuning { repair_delay_ms: 600_000, ..QUICK });
    rig.stop(3);
    let object = rig.client().put_bytes(data(1, 30 * MIB)).await.unwrap().object;
    rig.start(3);
    let range = |index: u64| (object.clone(), index * 777_773..index * 777_773 + 1 + index * 400);
    let ranges = (0..40).map(range).collect();
    (rig, object, ranges)
}

async fn assert_true_bytes(store: &Store, reads: &[(Object, Range<u64>)]) {
    let all = data(1, 30 * MIB);
    for (object, range) in reads {
        let bytes = store.read(object, range.clone()).await.unwrap();
        assert!(bytes == all[range.start as usize..range.end as usize]);
    }
}

#[tokio::test]
async fn short_reads_move_little_more_than_their_own_bytes_and_only_once() {
    let (rig, _, reads) = blob_with_short_ranges().await;
    let read_bytes: u64 = reads.iter().map(|(_, range)| range.end - range.start).sum();
    rig.store(3).prefetch(&reads).await;
    let sent_bytes = rig.total(|it| it.sent_bytes);
    assert!((read_bytes..2 * read_bytes).contains(&sent_bytes), "{sent_bytes} for {read_bytes}");
    assert_true_bytes(rig.store(3), &reads).await;
    let inner = |(object, range): &(Object, Range<u64>)| (object.clone(), range.end - 1..range.end);
    assert_true_bytes(rig.store(3), &reads.iter().map(inner).collect::<Vec<_>>()).await;
    assert_eq!(rig.total(|it| it.sent_bytes), sent_bytes);
}

#[tokio::test]
async fn many_short_reads_of_one_place_fetch_its_chunks_instead() {
    let (rig, object, _) = blob_with_short_ranges().await;
    let reads: Vec<_> = (0..2_000).map(|at| (object.clone(), at * 50..at * 50 + 50)).collect();
    assert_true_bytes(rig.store(3), &reads).await;
    assert!(rig.total(|it| it.sent_bytes) < 300_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn short_reads_get_true_bytes_while_any_one_holder_is_sound() {
    for sound in 0..3 {
        let (rig, _, reads) = blob_with_short_ranges().await;
        rig.endpoints[(sound + 1) % 3].cut();
        rig.damage((sound + 2) % 3, "packs-v1", |file, len_bytes| {
            (0..len_bytes).step_by(20_000).for_each(|at| flip(file, at));
        });
        assert_true_bytes(rig.store(3), &reads).await;
    }
}

#[tokio::test]
async fn sequential_reads_are_read_ahead() {
    let mut rig = Rig::new(4, QUICK);
    rig.stop(3);
    let object = rig.client().put_bytes(data(1, 30 * MIB)).await.unwrap().object;
    rig.start(3);
    for at in 0..8 {
        rig.store(3).read(&object, at << 20..(at + 1) << 20).await.unwrap();
    }
    eventually("more is fetched", async || rig.store(3).stats().cache_bytes > 12 << 20).await;
}

async fn busiest_sender_bytes(spread_fan_out: f32) -> usize {
    let rig = Rig::new(60, Tuning { spread_fan_out, ..QUICK });
    let object = rig.client().put_bytes(data(1, MIB)).await.unwrap().object;
    let read = async |index| {
        assert!(rig.store(index).read(&object, 0..u64::MAX).await.unwrap() == data(1, MIB))
    };
    join_all((0..60).map(read)).await;
    (0..60).map(|index| rig.store(index).stats().sent_bytes as usize).max().unwrap()
}

#[tokio::test]
async fn a_hot_chunk_s_holder_sends_few_copies_of_it() {
    assert!(busiest_sender_bytes(0.0).await > 19 * MIB);
    assert!(busiest_sender_bytes(1.25).await < 12 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_are_pointed_to_dead_silent_or_corrupt_peers_still_get_true_bytes() {
    let mut rig = Rig::new(40, Tuning { repair_delay_ms: 600_000, ..QUICK });
    let object = rig.client().put_bytes(data(1, MIB)).await.unwrap().object;
    let holders = rig.holders();
    let readers: Vec<_> = (0..40).filter(|index| !holders.contains(index)).collect();
    let (early, late) = readers.split_at(15);
    for (turn, &index) in early.iter().enumerate() {
        rig.store(index).read(&object, 0..u64::MAX).await.unwrap();
        eventually("it is cached", async || rig.store(index).stats().cache_bytes >= MIB as u64)
            .await;
        match turn % 3 {
            0 => rig.stop(index),
            1 => rig.endpoints[index].cut(),
            _ => rig.damage(index, "cache", |file, len_bytes| flip(file, len_bytes / 2)),
        }
    }
    for read in join_all(late.iter().map(|&it| rig.store(it).read(&object, 0..u64::MAX))).await {
        assert!(read.unwrap() == data(1, MIB));
    }
}

#[tokio::test]
async fn a_long_range_is_whole_on_the_nearest_node_and_read_ahead_stops_at_its_end() {
    let rig = Rig::new(12, QUICK);
    let object = rig.client().put_bytes(data(1, 150 * MIB)).await.unwrap().object;
    let reads = [(object.clone(), 40 << 20..100 << 20)];
    rig.store(0).near(&reads).await;
    let near = futures::FutureExt::now_or_never(rig.store(0).near(&reads));
    let near = near.expect("the second answer should come at once");
    let nearest = near[0].0;
    let store = rig.store((0..12).find(|&index| rig.info(index).node.id == nearest).unwrap());
    store.prefetch(&reads).await;
    for at in 40..100 {
        store.read(&object, at << 20..(at + 1) << 20).await.unwrap();
        tokio::task::yield_now().await;
    }
    assert!(store.stats().fetched_bytes < 100_000, "{:?}", store.stats());
}

#[tokio::test]
async fn an_upload_that_stands_still_for_a_while_is_still_laid_in_stripes() {
    let (rig, stall) = (Rig::new(12, QUICK), std::sync::Once::new());
    // This thread is the whole cluster, so no node is slower than another.
    let stand_still = || std::thread::sleep(std::time::Duration::from_millis(6500));
    let progress = |it: kiln_store::Progress| {
        if it.read_bytes > 12 << 20 {
            stall.call_once(stand_still);
        }
    };
    let (client, source) = (rig.client(), std::io::Cursor::new(data(1, 150 * MIB)));
    let object = client.put_stream(source, progress).await.unwrap().object;
    let reads = [(object, 70 << 20..120 << 20)];
    rig.store(0).near(&reads).await;
    let near = futures::FutureExt::now_or_never(rig.store(0).near(&reads));
    let near = near.expect("the second answer should come at once");
    assert_eq!(near[1].1, 50 << 20, "two nodes should have all of it");
}
