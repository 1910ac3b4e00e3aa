//! Tasks under which nodes keep dying, on a real worker.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::{Cancel, events::Action};
use kiln_types::{FailureKind, Outcome, Stopped, TaskId};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, Worker, info},
};

const SECOND: Duration = Duration::from_secs(1);

/// Computes for as many seconds as its name says. The one named "parent" first joins a child.
fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    if attempt.spec().entrypoint == "parent" {
        return Box::pin(async {
            spawn(attempt, "0", payload(100_000), 1).await?;
            join(attempt, 1).await?;
            attempt.sleep(5000 * SECOND).await.map(|()| success(0))
        });
    }
    let seconds: u32 = attempt.spec().entrypoint.parse().unwrap();
    attempt.sleep(seconds * SECOND).map(|slept| slept.map(|()| success(0))).boxed()
}

/// Two tasks, each of which has been on trial in `crashes` crashes of a node that is now gone.
async fn suspects(rig: &Rig, name: &str, crashes: u64) -> [TaskId; 2] {
    let mut worker = rig.worker().await;
    let tasks = [rig.submit(1, name).await, rig.submit(2, name).await];
    for crash in 1..=crashes {
        let mut started = Vec::new();
        while started.len() < tasks.len() {
            started.extend(worker.stay_up(SECOND).await);
        }
        for attempt in started {
            worker.send_event(attempt, Action::HasCompany);
            worker.send_event(attempt, Action::StandBy(false));
        }
        worker.stay_up(SECOND).await;
        worker = rig.restart_worker(crash + 1).await;
        worker.offer_slots(if crash < crashes { 100 } else { 0 });
    }
    tasks
}

async fn succeed(rig: &Rig, tasks: impl IntoIterator<Item = TaskId>) {
    for task in tasks {
        assert_eq!(rig.finish(task).await.outcome, success(0));
    }
}

#[tokio::test(start_paused = true)]
async fn suspects_run_side_by_side_once_their_node_has_stayed_up() {
    for (crashes, uptimes_s) in [(5, 2..10), (6, 9..15), (8, 149..160)] {
        let rig = Rig::start().await;
        let tasks = suspects(&rig, "60", crashes).await;
        let (began, node) = (Instant::now(), Node::named("sound", &rig, guest, 4).await);
        sleep(200 * SECOND).await;
        succeed(&rig, tasks).await;
        let waits_s =
            Vec::from_iter(node.runs("60").iter().map(|it| (it.started - began).as_secs()));
        assert!(waits_s.iter().all(|it| uptimes_s.contains(it)), "{crashes}: {waits_s:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn suspects_that_one_more_crash_would_fail_cost_other_tasks_nothing() {
    let rig = Rig::start().await;
    let tasks = suspects(&rig, "20", 9).await;
    let node = Node::named("sound", &rig, guest, 4).await;
    sleep(590 * SECOND).await;
    let earlier = rig.submit(3, "30").await;
    sleep(15 * SECOND).await;
    let (submitted, later) = (Instant::now(), rig.submit(4, "5").await);
    sleep(100 * SECOND).await;
    succeed(&rig, tasks.into_iter().chain([earlier, later])).await;

    assert_eq!(node.runs("30").len(), 1, "a task was restarted for a suspect");
    assert!(node.runs("5")[0].started < submitted + SECOND, "a task waited for a suspect");
}

#[tokio::test(start_paused = true)]
async fn a_suspect_does_not_fail_if_its_only_node_dies_as_soon_as_another_task_starts() {
    // The other task comes before the last trial, early in it, or after ten minutes of it.
    for arrives_s in [590, 620, 1300] {
        let rig = Rig::start().await;
        let [task, other] = suspects(&rig, "800", 9).await;
        rig.call(&Cancel { task: other }).await;
        let node = Node::named("victim", &rig, guest, 4).await;
        sleep(arrives_s * SECOND).await;
        let killer = rig.submit(3, "1000").await;
        node.until_started("1000").await;
        node.until_started("800").await;
        node.cut();
        rig.restart_node("victim").await.offer_slots(0);
        rig.call(&Cancel { task: killer }).await;
        let _other = Node::named("sound", &rig, guest, 4).await;
        sleep(1400 * SECOND).await;
        succeed(&rig, [task]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_suspect_goes_straight_to_a_node_that_has_been_up_for_long_enough() {
    let rig = Rig::start().await;
    let (mut steady, mut worker) = (rig.bystander().await, rig.worker().await);
    let task = rig.submit(1, "suspect").await;
    for crash in 1..=8 {
        let attempt = loop {
            let (given, _) = tokio::join!(worker.stay_up(SECOND), steady.stay_up(SECOND));
            if let Some(&attempt) = given.last() {
                break attempt;
            }
        };
        worker.send_event(attempt, Action::StandBy(false));
        tokio::join!(worker.stay_up(SECOND), steady.stay_up(SECOND));
        worker = rig.restart_worker(crash + 1).await;
        worker.offer_slots(if crash < 8 { 100 } else { 0 });
    }
    // This one has restarted only once, so it is not in quarantine.
    let endpoint = rig.new_node("fresh");
    let mut fresh =
        Worker::connect(info("fresh", &endpoint), &endpoint, rig.host.address(), &[]).await;
    fresh.attach().await;
    let mut fresh = rig.restart_node("fresh").await;
    fresh.offer_slots(100);
    let attempt = fresh.next_start().await;
    steady.offer_slots(1);
    sleep(SECOND / 10).await;
    fresh.send_event(attempt, Action::Release);
    assert!(steady.stay_up(SECOND).await.iter().any(|it| it.task == task));
}

#[tokio::test(start_paused = true)]
async fn two_long_suspects_do_not_displace_each_other() {
    for crashes in [9, 10, 12] {
        let rig = Rig::start().await;
        let tasks = suspects(&rig, "700", crashes).await;
        let node = Node::named("sound", &rig, guest, 4).await;
        sleep(2000 * SECOND).await;
        succeed(&rig, tasks).await;
        assert_eq!(node.runs("700").len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_suspect_fails_if_a_real_node_dies_as_soon_as_it_has_that_to_itself() {
    let rig = Rig::start().await;
    let tasks = suspects(&rig, "20", 10).await;
    let node = Node::named("victim", &rig, guest, 4).await;
    sleep(590 * SECOND).await;
    node.until_started("20").await;
    node.cut();
    rig.restart_node("victim").await.offer_slots(0);
    let _other = Node::named("sound", &rig, guest, 4).await;
    sleep(700 * SECOND).await;
    let mut killer_count = 0;
    for task in tasks {
        let outcome = rig.finish(task).await.outcome;
        killer_count += usize::from(
            matches!(outcome, Outcome::Failed(it) if it.kind == FailureKind::KillsNodes),
        );
    }
    assert_eq!(killer_count, 1);
}

/// Starts the only node that has slots, and crashes it when `is_due`.
async fn crash_when(rig: &Rig, number: u8, is_due: impl Fn(&Node) -> bool) {
    let name = format!("victim-{number}");
    let node = Node::named(&name, rig, guest, 4).await;
    // So a spawn takes a tenth of a second.
    node.uplink.slow_down();
    for _ in 0..1_000 {
        sleep(SECOND).await;
        if is_due(&node) {
            // With another node in service, a suspect is not excused for having had nowhere to go.
            let _other = rig.bystander().await;
            node.cut();
            rig.restart_node(&name).await.offer_slots(0);
            return;
        }
    }
    panic!("the task never ran for that long");
}

fn has_run_for(node: &Node, name: &str, seconds: u32) -> bool {
    node.runs(name).iter().any(|it| it.ended.is_none() && it.started.elapsed() > seconds * SECOND)
}

#[tokio::test(start_paused = true)]
async fn a_task_that_kills_a_busy_node_comes_to_do_so_alone_and_fails_however_long_it_takes() {
    for (kills_after_s, crashes) in [(1, 11), (100, 13)] {
        let rig = Rig::start().await;
        let [killer, other] = suspects(&rig, "5000", 9).await;
        rig.call(&Cancel { task: other }).await;
        let bystander = rig.submit(3, "1000").await;
        for crash in 9..crashes {
            crash_when(&rig, crash, |node| has_run_for(node, "5000", kills_after_s)).await;
        }
        let outcome = rig.join(killer).await.outcome;
        assert!(matches!(outcome, Outcome::Failed(it) if it.kind == FailureKind::KillsNodes));
        let _node = Node::named("sound", &rig, guest, 4).await;
        sleep(1100 * SECOND).await;
        succeed(&rig, [bystander]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_suspect_does_not_fail_if_one_new_task_after_another_kills_its_node() {
    let rig = Rig::start().await;
    let [task, other] = suspects(&rig, "500", 9).await;
    rig.call(&Cancel { task: other }).await;
    for job in 3..7 {
        let killer = rig.submit(job, "1000").await;
        crash_when(&rig, job, |node| has_run_for(node, "500", 0) && has_run_for(node, "1000", 0))
            .await;
        rig.call(&Cancel { task: killer }).await;
    }
    let _node = Node::named("sound", &rig, guest, 4).await;
    sleep(1200 * SECOND).await;
    succeed(&rig, [task]).await;
}

async fn has_failed_as_killer(rig: &Rig, task: TaskId) -> bool {
    let outcome = rig.finish(task).await.outcome;
    matches!(outcome, Outcome::Failed(it) if it.kind == FailureKind::KillsNodes)
}

#[tokio::test(start_paused = true)]
async fn a_task_that_kills_an_idle_node_fails_at_its_tenth_crash() {
    let rig = Rig::start().await;
    let [killer, other] = suspects(&rig, "5000", 9).await;
    rig.call(&Cancel { task: other }).await;
    crash_when(&rig, 9, |node| has_run_for(node, "5000", 1)).await;
    assert!(has_failed_as_killer(&rig, killer).await);
}

#[tokio::test(start_paused = true)]
async fn two_tasks_that_kill_the_same_nodes_both_fail() {
    let rig = Rig::start().await;
    let killers = suspects(&rig, "5000", 9).await;
    for crash in 9..12 {
        crash_when(&rig, crash, |node| has_run_for(node, "5000", 1)).await;
    }
    for killer in killers {
        assert!(has_failed_as_killer(&rig, killer).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_joins_a_finished_child_before_it_kills_a_busy_node_fails() {
    let rig = Rig::start().await;
    rig.bystander().await;
    let killer = rig.submit(1, "parent").await;
    for crash in 0..11 {
        if crash == 9 {
            rig.submit(2, "1000").await;
        }
        crash_when(&rig, crash, |node| has_run_for(node, "parent", 3)).await;
    }
    assert!(has_failed_as_killer(&rig, killer).await);
}
