//! Holders keep and send what compresses at its smaller size, and readers cannot tell.

use bytes::Bytes;
use kiln_store::Tuning;

use crate::rig::*;

/// Alternate megabytes of text that has eight letters, and of random bytes if it `is_mixed`.
fn text(len_bytes: usize, is_mixed: bool) -> Bytes {
    let byte = |(at, byte): (usize, u8)| match is_mixed && at / MIB % 2 == 1 {
        true => byte,
        false => b'a' + byte % 8,
    };
    data(1, len_bytes).into_iter().enumerate().map(byte).collect()
}

#[tokio::test]
async fn text_is_stored_and_fetched_at_under_half_its_size_and_read_the_same_by_all() {
    let mut rig = Rig::new(4, Tuning { repair_delay_ms: 600_000, ..QUICK });
    rig.stop(3);
    let (client, bytes) = (rig.client(), text(10 * MIB, false));
    let object = client.put_bytes(bytes.clone()).await.unwrap().object;
    assert!(rig.total(|it| it.durable_bytes) < 3 * 5 * MIB as u64);
    rig.stop(0);
    [0, 3].into_iter().for_each(|index| rig.start(index));
    for range in [9_000_000..9_000_100, 0..bytes.len()] {
        let (expected, range) = (bytes.slice(range.clone()), range.start as u64..range.end as u64);
        for index in [0, 3] {
            assert!(rig.store(index).read(&object, range.clone()).await.unwrap() == expected);
        }
        assert!(client.read(&object, range).await.unwrap() == expected);
    }
    assert!(rig.total(|it| it.sent_bytes) < 5 * MIB as u64);
}

#[tokio::test]
async fn compressed_copies_that_rot_in_different_places_are_healed_and_stay_small() {
    let (mut rig, bytes) = (Rig::new(3, QUICK), text(6 * MIB, true));
    let object = rig.client().put_bytes(bytes.clone()).await.unwrap().object;
    rig.settle().await;
    let stored_bytes = rig.total(|it| it.durable_bytes);
    assert!(stored_bytes < 3 * 5 * MIB as u64);
    for index in 0..3 {
        rig.stop(index);
        rig.damage(index, "packs-v1", |file, _| flip(file, 100_000 * (index as u64 + 1)));
        rig.start(index);
    }
    rig.settle().await;
    eventually("the old copies are gone", async || {
        rig.total(|it| it.durable_bytes) == stored_bytes
    })
    .await;
    (1..3).for_each(|index| rig.stop(index));
    assert!(rig.store(0).read(&object, 0..bytes.len() as u64).await.unwrap() == bytes);
}
