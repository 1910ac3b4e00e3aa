//! Nodes that keep restarting or fail their health checks, and tasks that really do kill nodes.

use std::time::Duration;

use kiln_protocol::{
    GetRoster,
    events::Action,
    session::{HealthCheck, NodeRequest},
};
use kiln_types::{FailureKind, Outcome};

use crate::rig::{Rig, SHARD, value};

const SECOND: Duration = Duration::from_secs(1);

/// Why the worker is in quarantine, if it is.
async fn reason(rig: &Rig) -> Option<String> {
    let mut nodes = rig.call(&GetRoster { shard: SHARD }).await.nodes.into_iter();
    nodes.find(|node| node.info.name == "worker" && node.quarantined)?.problems.pop()
}

#[tokio::test(start_paused = true)]
async fn a_crash_loop_on_the_only_node_fails_no_task_and_the_node_returns_once_it_stays_up() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let task = rig.submit(1, "blameless").await;
    let mut attempt_count = 0;
    for incarnation in 2..30 {
        attempt_count += worker.stay_up(3 * SECOND).await.len();
        worker = rig.restart_worker(incarnation).await;
        worker.offer_slots(1);
    }
    assert_eq!(attempt_count, 3);
    assert!(reason(&rig).await.unwrap().contains("restarted 28 times"));

    let given = worker.stay_up(11 * SECOND).await;
    worker.send_event(given[0], Action::Finish(value("done").into()));
    assert_eq!(rig.join(task).await.outcome, value("done"));
    assert_eq!(reason(&rig).await, None);
}

/// The other node is full, so the task has nowhere else to go meanwhile.
#[tokio::test(start_paused = true)]
async fn the_backoff_outgrows_a_slow_crash_loop_and_is_forgotten_after_a_long_uptime() {
    let rig = Rig::start().await;
    let (mut worker, mut full) = (rig.worker().await, rig.bystander().await);
    tokio::spawn(async move { full.stay_up(3600 * SECOND).await });
    rig.submit(1, "blameless").await;
    let mut attempt_count = 0;
    for incarnation in 2..14 {
        attempt_count += worker.stay_up(30 * SECOND).await.len();
        worker = rig.restart_worker(incarnation).await;
        worker.offer_slots(1);
    }
    assert_eq!(attempt_count, 5);

    assert_eq!(worker.stay_up(601 * SECOND).await.len(), 1);
    let _worker = rig.restart_worker(99).await;
    assert_eq!(reason(&rig).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_keeps_killing_the_only_node_still_fails_and_says_so() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let task = rig.submit(1, "killer").await;
    for incarnation in 2..12 {
        let mut waited_s = 0;
        let attempt = loop {
            if let Some(attempt) = worker.stay_up(SECOND).await.pop() {
                break attempt;
            }
            waited_s += 1;
            assert!(waited_s < 12, "the only node was kept idle");
        };
        worker.send_event(attempt, Action::StandBy(false));
        worker.stay_up(SECOND).await;
        worker = rig.restart_worker(incarnation).await;
        worker.offer_slots(1);
    }
    let outcome = rig.join(task).await.outcome;
    assert!(matches!(outcome, Outcome::Failed(it) if it.kind == FailureKind::KillsNodes));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_fails_a_check_loses_its_attempts_once_another_could_run_them() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    worker.send(NodeRequest::FailedChecks(vec![HealthCheck::Peers]));
    let task = rig.submit(1, "first").await;
    assert_eq!(worker.stay_up(2 * SECOND).await.len(), 1, "it is the last resort");
    assert!(reason(&rig).await.unwrap().contains("do not answer it"));

    let mut other = rig.bystander().await;
    other.offer_slots(1);
    rig.submit(2, "second").await;
    other.offer_slots(2);
    let (sick, healthy) = tokio::join!(worker.stay_up(SECOND), other.stay_up(SECOND));
    assert!(sick.is_empty() && healthy.iter().any(|attempt| attempt.task == task));

    worker.send(NodeRequest::FailedChecks(Vec::new()));
    rig.submit(3, "third").await;
    assert_eq!(worker.stay_up(SECOND).await.len(), 1);
    assert_eq!(reason(&rig).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_a_node_keeps_handing_back_goes_to_another_though_that_has_less_room() {
    let rig = Rig::start().await;
    let (mut sick, mut sound) = (rig.worker().await, rig.bystander().await);
    sound.offer_slots(1);
    rig.submit(1, "blameless").await;
    for _ in 0..2 {
        let attempt = sick.next_start().await;
        sick.send_event(attempt, Action::Release);
    }
    assert_eq!(sound.stay_up(SECOND).await.len(), 1);
}
