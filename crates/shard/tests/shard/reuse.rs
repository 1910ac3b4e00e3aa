//! Results outlive their jobs, equal tasks run once, and neither costs more than it has to.

use std::{sync::Arc, time::Duration};

use kiln_protocol::{GetRoster, Join, JoinReply, events::Action};
use kiln_shard::{ResultStore, ReuseRequest, StoredResult};
use kiln_types::{
    AttemptId, Failure, FailureKind, Handle, Home, Object, ObjectKind, Outcome, Payload, TaskId,
};
use tokio::time::{advance, sleep};

use crate::rig::{Rig, SHARD, Worker, spec, value};

/// Longer than anything that the leader does by itself takes.
const SETTLE: Duration = Duration::from_secs(1);

async fn expire(rig: &Rig, task: TaskId) {
    while !matches!(rig.call(&Join { task }).await, JoinReply::Unknown) {
        advance(Duration::from_secs(12 * 3600)).await;
        sleep(SETTLE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_outlives_its_job_and_is_not_confused_with_that_of_a_later_job_of_the_same_id() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let nightly = rig.submit(1, "cached monday").await;
    worker.run_next(value("monday")).await;
    expire(&rig, nightly).await;

    let mut worker = rig.worker().await;
    rig.submit(1, "cached tuesday").await;
    worker.run_next(value("tuesday")).await;
    assert_eq!(rig.join(nightly).await.outcome, value("tuesday"));

    let again = rig.join(rig.submit(2, "cached monday").await).await;
    assert_eq!((again.outcome, again.counts.reused), (value("monday"), 1));
}

#[tokio::test(start_paused = true)]
async fn a_result_is_stored_by_the_time_its_job_is_joined_and_is_computed_again_if_it_is_lost() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    for job in 1..=2 {
        let task = rig.submit(job, "cached").await;
        tokio::join!(rig.join(task), worker.run_next(value("once")));
        let spec = Arc::new(spec("cached"));
        let wanted = ReuseRequest {
            task,
            key: spec.reuse_key(),
            equivalent: None,
            seeks_equivalent: false,
            spec,
        };
        assert!(matches!(rig.results.find("ada", vec![wanted]).await[..], [StoredResult::Hit(..)]));
        rig.results.clear();
    }
}

/// Runs enough cached children in turn that the parent's next is assigned while it is looked up.
async fn miss_one_by_one(rig: &Rig, worker: &mut Worker, parent: AttemptId) {
    for step in 0..40 {
        worker.spawn(parent, spec(&format!("cached step {step}")));
        worker.run_next(value("step")).await;
        worker.next_outcome(rig, parent.task.job).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_assigned_early_does_not_start_if_it_has_a_result() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let first = rig.submit(1, "cached").await;
    worker.run_next(value("once")).await;
    rig.join(first).await;

    let root = rig.submit(2, "parent").await;
    let parent = worker.next_start().await;
    miss_one_by_one(&rig, &mut worker, parent).await;
    worker.spawn(parent, spec("cached"));
    assert_eq!(worker.stay_up(SETTLE).await, []);
    worker.send_event(parent, Action::Finish(value("done").into()));
    let counts = rig.join(root).await.counts;
    assert_eq!((counts.tasks, counts.attempts, counts.reused), (42, 42, 1));
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_assigned_early_waits_for_an_equal_one_and_runs_if_that_is_cancelled() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let owner = rig.submit(1, "cached").await;
    worker.next_start().await;

    let root = rig.submit(2, "parent").await;
    let parent = worker.next_start().await;
    miss_one_by_one(&rig, &mut worker, parent).await;
    worker.spawn(parent, spec("cached"));
    assert_eq!(worker.stay_up(SETTLE).await, []);
    let cancel = kiln_protocol::Cancel { task: owner };
    let (_, started) = tokio::join!(rig.call(&cancel), worker.stay_up(5 * SETTLE));
    assert_eq!(Vec::from_iter(started.iter().map(|it| (it.task.job, it.number))), [(root.job, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_spawn_that_is_refused_takes_no_result_out_of_the_cache() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let first = rig.submit(1, "cached").await;
    worker.run_next(value("once")).await;
    rig.join(first).await;

    let fenced = AttemptId { task: rig.submit(2, "parent").await, number: 99 };
    worker.spawn(fenced, spec("cached"));
    sleep(SETTLE).await;
    assert_eq!(rig.join(rig.submit(3, "cached").await).await.outcome, value("once"));
}

#[tokio::test(start_paused = true)]
async fn a_spawn_that_is_refused_leaves_nothing_waiting() {
    let rig = Rig::start().await;
    // It reports no free slot, so nothing is placed.
    let mut worker = rig.hello(&[]).await;
    sleep(SETTLE).await;
    let root = rig.submit(1, "parent").await;
    rig.call(&kiln_protocol::Cancel { task: root }).await;
    worker.spawn(AttemptId { task: root, number: 1 }, spec("child"));
    sleep(SETTLE).await;
    assert_eq!(rig.call(&GetRoster { shard: SHARD }).await.waiting, 0);
}

#[tokio::test(start_paused = true)]
async fn equal_tasks_that_keep_failing_do_not_run_one_by_one() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    for job in 0..10 {
        rig.submit(job, "cached").await;
    }
    for _ in 0..2 {
        let attempt = worker.next_start().await;
        sleep(SETTLE).await;
        let failure = Outcome::from(Failure::new(FailureKind::Error, "no"));
        worker.send_event(attempt, Action::Finish(failure.into()));
    }
    for _ in 2..10 {
        worker.next_start().await;
    }
}

/// Together the hits are larger than all that may wait to be logged.
#[tokio::test(start_paused = true)]
async fn another_users_equal_task_is_waited_for_only_briefly() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let stalled = rig.submit_as("mallory", 1, "cached").await;
    assert_eq!(worker.next_start().await.task, stalled);
    rig.submit_as("mallory", 2, "cached").await;
    let alices = rig.submit_as("alice", 3, "cached").await;
    assert_eq!(worker.stay_up(Duration::from_secs(15)).await, []);
    let started = worker.stay_up(Duration::from_secs(15)).await;
    assert_eq!(Vec::from_iter(started.iter().map(|it| it.task)), [alices]);
}

#[tokio::test(start_paused = true)]
async fn another_users_equal_task_that_has_no_node_is_hardly_waited_for() {
    let rig = Rig::start().await;
    // It reports no free slot, so nothing is placed.
    let _worker = rig.hello(&[]).await;
    sleep(SETTLE).await;
    rig.submit_as("mallory", 1, "cached").await;
    sleep(SETTLE).await;
    rig.submit_as("alice", 2, "cached").await;
    sleep(SETTLE).await;
    assert_eq!(rig.call(&GetRoster { shard: SHARD }).await.waiting, 1);
    sleep(2 * SETTLE).await;
    assert_eq!(rig.call(&GetRoster { shard: SHARD }).await.waiting, 2);
}

#[tokio::test(start_paused = true)]
async fn many_hits_on_one_large_result_do_not_end_the_leadership() {
    let rig = Rig::start().await;
    let (mut worker, term) = (rig.worker().await, rig.term());
    let handle = Handle { kind: ObjectKind::Blob, len_bytes: 4096, hash: [7; 32] };
    let objects = vec![Object { handle, home: Home::Inline(vec![7; 4096].into()) }; 1_050];
    let large = Outcome::Succeeded(Arc::new(Payload { objects, ..Payload::default() }));
    let first = rig.submit(1, "cached").await;
    worker.run_next(large.clone()).await;
    rig.join(first).await;

    let root = rig.submit(2, "parent").await;
    let parent = worker.next_start().await;
    worker.spawn_many(parent, spec("cached"), 200);
    for _ in 0..10 {
        assert!(worker.next_outcome(&rig, root.job).await == large);
    }
    rig.call(&kiln_protocol::Cancel { task: root }).await;
    assert_eq!(rig.term(), term);
}
