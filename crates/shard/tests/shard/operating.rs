//! What operators ask of a shard, and what it tells them.

use std::time::Duration;

use kiln_protocol::{DrainNode, DrainStep, GetRoster, search::SearchJobs, watch::ListJobs};
use kiln_types::NodeId;

use crate::rig::{Rig, SHARD, submit, value};

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_drain_or_an_undrain_undoes_nothing() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let node = NodeId::from_name("worker");
    let take = async |step, version| {
        let answer = rig.peer.call(&DrainNode { shard: SHARD, node, step, version }).await.unwrap();
        (answer, rig.call(&GetRoster { shard: SHARD }).await.nodes[0].draining)
    };
    assert_eq!(take(DrainStep::Begin, 0).await, (Ok(()), true));
    assert_eq!(take(DrainStep::Undo, 1).await, (Ok(()), false));
    assert_eq!(take(DrainStep::Begin, 0).await, (Err(2), false));
    assert_eq!(take(DrainStep::Begin, 2).await, (Ok(()), true));
    assert_eq!(take(DrainStep::Undo, 1).await, (Err(3), true));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_drained_before_it_joins_is_draining_unless_it_was_removed() {
    use DrainStep::{Begin, Forget, Undo};
    for (steps, is_draining) in [
        (&[(Begin, 0)][..], true),
        (&[(Begin, 0), (Undo, 1)], false),
        (&[(Begin, 0), (Forget, 0), (Begin, 0)], false),
    ] {
        let (rig, node) = (Rig::start().await, NodeId::from_name("worker"));
        for &(step, version) in steps {
            _ = rig.peer.call(&DrainNode { shard: SHARD, node, step, version }).await.unwrap();
        }
        let _worker = rig.worker().await;
        let roster = rig.call(&GetRoster { shard: SHARD }).await;
        assert_eq!(roster.nodes[0].draining, is_draining, "{steps:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_job_on_a_later_page_ended_after_the_time_that_a_page_gives() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    worker.stay_up(Duration::from_secs(6)).await;
    // The second user is busy, so their jobs are archived before the first's, which are older.
    for (job, user) in (0..60).map(|it| (it, "bob")).chain((60..130).map(|it| (it, "ada"))) {
        worker.offer_slots(1_000);
        rig.submit_as(user, job, "root").await;
        worker.run_next(value("done")).await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    for _ in 0..12 {
        worker.stay_up(Duration::from_secs(7)).await;
        let (mut call, mut bound) = (ListJobs { shard: SHARD, user: None, from: None }, u64::MAX);
        loop {
            let page = rig.peer.call(&call).await.unwrap();
            assert!(page.jobs.iter().all(|job| job.ended_unix_us().unwrap() <= bound));
            (call.from, bound) = (page.next, page.rest_ended_by_unix_us);
            if call.from.is_none() {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_passes_over_the_older_jobs_that_were_archived_later() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    worker.stay_up(Duration::from_secs(6)).await;
    // As above, Bob's jobs are the older, and are in the newest segment.
    for (job, user) in (0..60).map(|it| (it, "bob")).chain((60..130).map(|it| (it, "ada"))) {
        worker.offer_slots(1_000);
        rig.submit_as(user, job, "root").await;
        worker.run_next(value("done")).await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    worker.stay_up(Duration::from_secs(84)).await;
    let filter = Default::default();
    let mut call =
        SearchJobs { shard: SHARD, filter, count: 5, enough_since_unix_us: 0, from: None };
    let first = rig.peer.call(&call).await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(first.jobs.iter().map(|it| &*it.user)), ["bob"; 5]);
    (call.from, call.enough_since_unix_us) = (first.next, first.jobs[4].ended_unix_us().unwrap());
    let second = rig.peer.call(&call).await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(second.jobs.iter().map(|it| &*it.user)), ["ada"; 5]);
}

#[tokio::test(start_paused = true)]
async fn jobs_are_refused_before_the_ledger_outgrows_its_disk() {
    let rig = Rig::start().await;
    rig.disk.set_size(280 << 20);
    let mut worker = rig.hello(&[]).await;
    worker.attach().await;
    worker.stay_up(Duration::from_secs(3)).await;
    for job in 0..50 {
        let mut call = submit(job, "root");
        call.args.value = vec![0; 2 << 20].into();
        if let Err(refusal) = rig.call(&call).await {
            return assert!(job > 30 && refusal.to_string().contains("disks"), "{job}: {refusal}");
        }
    }
    panic!("100 MiB were accepted");
}
