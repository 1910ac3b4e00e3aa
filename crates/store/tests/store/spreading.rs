//! What moves between nodes, and from where.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::future::join_all;
use kiln_net::{Lane, testing::Endpoint};
use kiln_store::{Progress, Store, Tuning};
use kiln_types::Object;
use tokio::{sync::watch, task::spawn_blocking};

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
    blob_with_short_ranges_among(4).await
}

async fn blob_with_short_ranges_among(
    node_count: usize,
) -> (Rig, Object, Vec<(Object, Range<u64>)>) {
    let mut rig = Rig::new(node_count, Tuning { repair_delay_ms: 600_000, ..QUICK });
    (3..node_count).for_each(|index| rig.stop(index));
    let object = rig.client().put_bytes(data(1, 30 * MIB)).await.unwrap().object;
    (3..node_count).for_each(|index| rig.start(index));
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
    rig.store(3).read_ahead().start(&reads).await;
    let sent_bytes = rig.total(|it| it.sent_bytes);
    assert!((read_bytes..2 * read_bytes).contains(&sent_bytes), "{sent_bytes} for {read_bytes}");
    assert_true_bytes(rig.store(3), &reads).await;
    let inner = |(object, range): &(Object, Range<u64>)| (object.clone(), range.end - 1..range.end);
    assert_true_bytes(rig.store(3), &reads.iter().map(inner).collect::<Vec<_>>()).await;
    assert_eq!(rig.total(|it| it.sent_bytes), sent_bytes);
}

#[tokio::test]
async fn what_a_node_has_read_is_not_fetched_again_after_a_restart_unless_it_is_damaged() {
    let (mut rig, object, mut reads) = blob_with_short_ranges().await;
    reads.push((object, 29 << 20..30 << 20));
    assert_true_bytes(rig.store(3), &reads).await;
    eventually("it is cached", async || rig.store(3).stats().cache_bytes > 1_400_000).await;
    for is_damaged in [false, true] {
        rig.stop(3);
        if is_damaged {
            rig.damage(3, "cache", |file, len_bytes| {
                (len_bytes / 2..len_bytes).step_by(3_000).for_each(|at| flip(file, at));
            });
        }
        rig.start(3);
        assert_true_bytes(rig.store(3), &reads).await;
        // The blob's inner nodes are fetched again.
        let fetched_bytes = rig.store(3).stats().fetched_bytes;
        assert_eq!(fetched_bytes > 20_000, is_damaged, "{fetched_bytes} bytes were fetched");
    }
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

/// The same with two more nodes. Node 5 is everyone's proxy.
async fn blob_behind_a_proxy() -> (Rig, Vec<(Object, Range<u64>)>) {
    let (rig, _, mut reads) = blob_with_short_ranges_among(6).await;
    // A range that spans two level-1 nodes is read as whole chunks, which come from their holders.
    reads.iter_mut().for_each(|(_, range)| range.end = range.start + 10);
    rig.proxy.send_replace(Some(rig.endpoints[5].address()));
    (rig, reads)
}

#[tokio::test]
async fn nodes_that_share_a_proxy_connect_to_no_holder_and_holders_send_each_piece_once() {
    let (rig, reads) = blob_behind_a_proxy().await;
    let sent_by_holders = || (0..3).map(|index| rig.store(index).stats().sent_bytes).sum::<u64>();
    let mut sent_bytes = Vec::new();
    for reader in [3, 4] {
        assert_true_bytes(rig.store(reader), &reads).await;
        sent_bytes.push(sent_by_holders());
        let is_connected =
            |to: &Endpoint| rig.networks[&reader].is_connected(to.address(), Lane::Bulk);
        assert!(!rig.endpoints[..3].iter().any(is_connected));
    }
    assert_eq!(sent_bytes[0], sent_bytes[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn short_reads_get_true_bytes_when_the_proxy_is_down_or_cut_off() {
    for is_cut_off in [false, true] {
        let (mut rig, reads) = blob_behind_a_proxy().await;
        assert_true_bytes(rig.store(3), &reads[..10]).await;
        if is_cut_off {
            rig.endpoints[5].cut()
        } else {
            rig.stop(5)
        }
        assert_true_bytes(rig.store(3), &reads).await;
    }
}

#[tokio::test]
async fn holders_that_are_said_to_be_down_are_asked_only_if_there_is_no_other() {
    let (rig, _, reads) = blob_with_short_ranges().await;
    let say_down = |count| {
        let addresses = rig.endpoints[..count].iter().map(Endpoint::address);
        rig.down.send_replace(Arc::new(addresses.collect()));
    };
    say_down(2);
    assert_true_bytes(rig.store(3), &reads[..20]).await;
    let is_connected = |to: &Endpoint| rig.networks[&3].is_connected(to.address(), Lane::Bulk);
    assert!(!rig.endpoints[..2].iter().any(is_connected));

    say_down(3);
    assert_true_bytes(rig.store(3), &reads[20..]).await;
}

#[tokio::test]
async fn sequential_reads_are_read_ahead() {
    let mut rig = Rig::new(4, QUICK);
    rig.stop(3);
    let object = rig.client().put_bytes(data(1, 30 * MIB)).await.unwrap().object;
    rig.start(3);
    let ahead = rig.store(3).read_ahead();
    for at in 0..8 {
        ahead.note_read(&object, &(at << 20..(at + 1) << 20));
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

/// Uploads 150 MiB to 12 nodes, and then resumes the clock, which must be paused.
///
/// It moves only for the stall, so no node is slow however busy this machine is. Otherwise the
/// upload would rightly pass over a slow node, or end before the catalog had listed its copies.
async fn upload_with_a_stall_of(stall: Duration) -> (Rig, Object) {
    // Tokio does not advance a paused clock by itself while a blocking task runs.
    let (_keeps_clock_still, ended) = std::sync::mpsc::channel::<()>();
    spawn_blocking(move || ended.recv());
    let (rig, progress) = (Rig::new(12, QUICK), watch::Sender::new(Progress::default()));
    let (client, source) = (rig.client(), std::io::Cursor::new(data(1, 150 * MIB)));
    let run_clock = async {
        _ = progress.subscribe().wait_for(|it| it.read_bytes > 12 << 20).await;
        tokio::time::advance(stall).await;
        _ = progress.subscribe().wait_for(|it| it.sent_bytes >= 150 << 20).await;
        let began = std::time::Instant::now();
        while rig.listed_copies() < rig.total(|it| it.packs) {
            // A write that the upload gives up on is reported only once the clock moves.
            assert!(began.elapsed().as_secs() < 60, "a copy is still not listed");
            spawn_blocking(|| std::thread::sleep(Duration::from_millis(5))).await.unwrap();
        }
        tokio::time::resume();
    };
    let put = client.put_stream(source, |it| _ = progress.send_replace(it));
    let object = tokio::join!(put, run_clock).0.unwrap().object;
    (rig, object)
}

#[tokio::test(start_paused = true)]
async fn a_long_range_is_whole_on_the_nearest_node_and_read_ahead_stops_at_its_end() {
    let (rig, object) = upload_with_a_stall_of(Duration::ZERO).await;
    let reads = [(object.clone(), 40 << 20..100 << 20)];
    rig.store(0).near(&reads, 0).await;
    let near = futures::FutureExt::now_or_never(rig.store(0).near(&reads, 0));
    let near = near.expect("the second answer should come at once");
    let nearest = near[0].0;
    let store = rig.store((0..12).find(|&index| rig.info(index).node.id == nearest).unwrap());
    let ahead = store.read_ahead();
    ahead.start(&reads).await;
    for at in 40..100 {
        ahead.note_read(&object, &(at << 20..(at + 1) << 20));
        store.read(&object, at << 20..(at + 1) << 20).await.unwrap();
        tokio::task::yield_now().await;
    }
    assert!(store.stats().fetched_bytes < 100_000, "{:?}", store.stats());
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_stands_still_for_a_while_is_still_laid_in_stripes() {
    let (rig, object) = upload_with_a_stall_of(Duration::from_millis(6500)).await;
    let reads = [(object, 70 << 20..120 << 20)];
    rig.store(0).near(&reads, 0).await;
    let near = futures::FutureExt::now_or_never(rig.store(0).near(&reads, 0));
    let near = near.expect("the second answer should come at once");
    assert_eq!(near[1].1, 50 << 20, "two nodes should have all of it");
}

#[tokio::test]
async fn the_small_uploads_of_one_client_share_a_few_nodes() {
    let rig = Rig::new(32, Tuning { repair_delay_ms: 600_000, ..QUICK });
    let client = rig.client();
    for put in join_all((0..40).map(|seed| client.put_bytes(data(seed, 10_000)))).await {
        put.unwrap();
    }
    let holder_count = rig.holders().len();
    assert!((8..=16).contains(&holder_count), "{holder_count} nodes hold them");
}
