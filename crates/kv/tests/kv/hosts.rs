//! Values outlast their hosts.

use std::ops::Range;

use futures::future::join_all;
use kiln_net::Lane;
use tokio::time::Instant;

use crate::rig::{Node, Rig, count, entries, wait_until};

const AMPLE_BYTES: u64 = 1 << 30;

#[tokio::test]
async fn no_one_host_that_is_cut_off_causes_a_miss() {
    for absent in 0..3 {
        let rig = Rig::start(3, AMPLE_BYTES);
        rig.kv.put("ada", entries(0..100, 100)).await;
        rig.nodes[absent].endpoint.cut();
        rig.kv.put("ada", entries(100..200, 100)).await;
        assert_eq!(count(&rig.kv, "ada", 0..300).await, 200);
    }
}

#[tokio::test]
async fn hosts_that_have_each_missed_some_writes_have_them_all_between_any_two() {
    let mut rig = Rig::start(3, AMPLE_BYTES);
    for (absent, first) in [(0, 0), (1, 100), (2, 200)] {
        rig.stop(absent);
        rig.kv.put("ada", entries(first..first + 100, 100)).await;
        rig.restart(absent);
        wait_until("it is back", async || {
            rig.only(absent).put("ada", entries(999..1000, 100)).await;
            count(&rig.only(absent), "ada", 999..1000).await == 1
        })
        .await;
    }
    rig.stop(0);
    assert_eq!(count(&rig.kv, "ada", 0..400).await, 300);
}

#[tokio::test(start_paused = true)]
async fn hosts_that_are_all_silent_are_waited_for_only_once() {
    let rig = Rig::start(3, AMPLE_BYTES);
    rig.nodes.iter().for_each(|node| node.endpoint.cut());
    let took = async || {
        let began = Instant::now();
        assert_eq!(count(&rig.kv, "ada", 0..10).await, 0);
        began.elapsed()
    };
    let (first, second) = (took().await, took().await);
    assert!(second < first, "{first:?}, then {second:?}");
}

#[tokio::test]
async fn a_write_that_too_few_hosts_confirm_is_repeated() {
    let mut rig = Rig::start(3, AMPLE_BYTES);
    (1..3).for_each(|host| rig.stop(host));
    let kv = rig.kv.clone();
    let put = tokio::spawn(async move { kv.put_with_retries("ada", entries(0..10, 100)).await });
    wait_until("it has tried", async || count(&rig.only(0), "ada", 0..10).await == 10).await;
    // The first host goes, so that the others cannot copy the values from it.
    rig.stop(0);
    (1..3).for_each(|host| rig.restart(host));
    put.await.unwrap();
    assert_eq!(count(&rig.kv, "ada", 0..10).await, 10);
}

#[tokio::test]
async fn values_that_nobody_reads_outlast_the_replacement_of_every_host() {
    let mut rig = Rig::start(3, AMPLE_BYTES);
    rig.kv.put("ada", entries(0..3_000, 1_000)).await;
    for old in 0..3 {
        rig.add_host();
        let new = rig.only(old + 3);
        wait_until("the new host is filled", async || count(&new, "ada", 0..3_000).await == 3_000)
            .await;
        rig.remove_host(old);
    }
    assert_eq!(count(&rig.kv, "ada", 0..3_000).await, 3_000);
}

#[tokio::test]
async fn a_user_can_neither_write_nor_read() {
    let rig = Rig::start(3, AMPLE_BYTES);
    rig.kv.put("ada", entries(0..10, 100)).await;
    rig.as_user().put("ada", entries(10..20, 100)).await;
    rig.as_user().put_batched("ada", entries(10..20, 100)).await;
    assert_eq!(count(&rig.as_user(), "ada", 0..20).await, 0);
    assert_eq!(count(&rig.kv, "ada", 0..20).await, 10);
}

/// A relay that is slow is passed over, so it may take several tries on a busy machine.
#[tokio::test]
async fn a_node_that_is_no_host_gets_small_hits_and_misses_over_one_connection() {
    let rig = Rig::start(3, AMPLE_BYTES);
    rig.kv.put_with_retries("ada", entries(0..10, 100)).await;
    wait_until("only the relay is called", async || {
        let (kv, network) = rig.newcomer();
        let is_called = |it: &&Node| network.is_connected(it.endpoint.address(), Lane::Bulk);
        count(&kv, "ada", 0..40).await == 10 && rig.nodes.iter().filter(is_called).count() == 1
    })
    .await;
}

#[tokio::test]
async fn batched_writes_are_stored_even_while_the_relay_is_cut_off() {
    let rig = Rig::start(3, AMPLE_BYTES);
    let put_each = async |numbers: Range<u32>| {
        join_all(numbers.map(|it| rig.kv.put_batched("ada", entries(it..it + 1, 100)))).await;
    };
    put_each(0..100).await;
    rig.nodes[0].endpoint.cut();
    assert_eq!(count(&rig.kv, "ada", 0..300).await, 100);
    put_each(100..200).await;
    put_each(200..300).await;
    assert_eq!(count(&rig.kv, "ada", 0..300).await, 300);
}
