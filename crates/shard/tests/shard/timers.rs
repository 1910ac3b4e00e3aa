//! A timer counts from its call, whatever holds its parent or its shard up, and costs the log next to nothing.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::{
    events::{Action, Markers, Spawn},
    session::MAX_LOGGED_BYTES,
};
use kiln_types::{ClockKind, FailureKind, Outcome, Payload, Spec, Stopped, TaskId};
use kiln_worker::Attempt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, next_child, payload, spawn, success},
    rig::{Rig, spec},
};

const SECOND: Duration = Duration::from_secs(1);
/// Ends that are closer together than this may be heard in either order.
const CLOSE: Duration = Duration::from_millis(20);

thread_local! {
    /// When each child really returned, and when each timer was due by its first call.
    static ENDS: RefCell<BTreeMap<TaskId, Instant>> = RefCell::default();
}

fn note_end(id: TaskId, at: Instant) {
    ENDS.with_borrow_mut(|ends| _ = ends.entry(id).or_insert(at));
}

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async move {
        let size = attempt.spec().args.value.len();
        match attempt.spec().entrypoint.as_str() {
            "takes_tenths" => {
                sleep(size as u32 * SECOND / 10).await;
                note_end(attempt.id().task, Instant::now());
            }
            "timed_races_at_random" => {
                race_at_random(attempt, attempt.id().task.job.0[8].into()).await?
            }
            "timed_sets_its_timer_in_an_outage" => {
                let child = spawn(attempt, "takes_tenths", payload(50), 1).await?[0];
                sleep(2 * SECOND).await;
                let timer = attempt.start_timer(2 * SECOND)?;
                assert_eq!(hear(attempt, 2).await?, [timer, child]);
            }
            "timed_goes_past_a_slow_spawn" => go_past_a_slow_spawn(attempt).await?,
            _ => return guest_that_waits(attempt).await,
        }
        Ok(success(0))
    }
    .boxed()
}

async fn guest_that_waits(attempt: &Attempt) -> Result<Outcome, Stopped> {
    match attempt.spec().entrypoint.as_str() {
        // Its child needs its memory, so it is parked.
        "timed_has_many_timers" => {
            attempt.set_memory(600 << 20);
            (0..600_000).try_for_each(|_| attempt.start_timer(3_600 * SECOND).map(drop))?;
            spawn(attempt, "large", payload(0), 1).await?;
            join(attempt, 1).await?;
        }
        "large" => {
            attempt.set_memory(600 << 20);
            attempt.sleep(SECOND).await?;
        }
        "passes_a_task_on" => {
            let tasks = spawn(attempt, "takes_tenths", payload(150), 1).await?;
            spawn(attempt, "timed_joins", Payload { tasks, ..payload(0) }, 1).await?;
            assert_eq!(join(attempt, 2).await?, [success(0), success(0)]);
        }
        "timed_joins" => {
            let began = attempt.read_clock(ClockKind::Monotonic, Duration::ZERO);
            attempt.watch(attempt.spec().args.tasks[0]);
            let patience = if attempt.id().number == 1 { 10 * SECOND } else { 60 * SECOND };
            tokio::time::timeout(patience, join(attempt, 1)).await.map_err(|_| Stopped)??;
            assert!(attempt.read_clock(ClockKind::Monotonic, Duration::ZERO) - began > 14 * SECOND);
        }
        "spawns_too_much" => {
            spawn(attempt, "takes_tenths", payload(0), 1).await?;
            spawn(attempt, "takes_tenths", payload(2 * MAX_LOGGED_BYTES), 1).await?;
        }
        _ => attempt.sleep(Duration::MAX).await?,
    }
    Ok(success(0))
}

async fn hear(attempt: &Attempt, count: usize) -> Result<Vec<TaskId>, Stopped> {
    let mut heard = Vec::new();
    while heard.len() < count {
        heard.extend(attempt.wait(None).await?.into_iter().map(|it| it.0));
    }
    Ok(heard)
}

/// Spawns, sets timers, computes, polls and waits, and is lost now and then. The model is the real order of ends.
async fn race_at_random(attempt: &Attempt, seed: u64) -> Result<(), Stopped> {
    let number = attempt.id().number;
    let [mut steps, mut fate] = [seed, seed << 8 | u64::from(number)].map(StdRng::seed_from_u64);
    let (lost_at, mut started, mut heard) = (fate.random_range(0..24 * number), 0, Vec::new());
    for step in 0..24 {
        let tenths = steps.random_range(0..30);
        if step == lost_at {
            // A lost node sends nothing more, but this one has long since sent its markers.
            attempt.without_slot(sleep(fate.random_range(1..40) * SECOND / 10)).await?;
            return Err(Stopped);
        }
        match steps.random_range(0..7) {
            0 | 1 => started += spawn(attempt, "takes_tenths", payload(tenths), 1).await?.len(),
            2 | 3 => {
                let duration = tenths as u32 * SECOND / 10 + SECOND / 20;
                note_end(attempt.start_timer(duration)?, Instant::now() + duration);
                started += 1;
            }
            4 => attempt.sleep_once(tenths as u32 * SECOND / 10).await?,
            how if heard.len() < started => {
                let ends = attempt.wait((how == 5).then_some(Duration::ZERO)).await?;
                heard.extend(ends.into_iter().map(|it| it.0));
            }
            _ => {}
        }
    }
    heard.extend(hear(attempt, started - heard.len()).await?);
    let times = ENDS.with_borrow(|ends| Vec::from_iter(heard.iter().map(|it| ends[it])));
    assert!(times.is_sorted_by(|a, b| *a <= *b + CLOSE), "seed {seed}: {times:?}");
    assert!(times.iter().all(|&it| it <= Instant::now()) && attempt.try_id().number == 0);
    Ok(())
}

/// Its second child's arguments take for ever to store, and its third's until it has timed the first out.
async fn go_past_a_slow_spawn(attempt: &Attempt) -> Result<(), Stopped> {
    let late = spawn(attempt, "takes_tenths", payload(50), 1).await?[0];
    let slow_spec = Spec { args: payload(1), ..spec("takes_tenths") };
    let stuck = next_child(attempt, &spec("endless")).await?;
    let slow = next_child(attempt, &slow_spec).await?;
    let (began, timer) = (Instant::now(), attempt.start_timer(SECOND)?);
    attempt.reserve_children();
    assert_eq!(hear(attempt, 1).await?, [timer]);
    for child in [late, stuck] {
        attempt.cancel(child).await?;
    }
    assert_eq!(join(attempt, 2).await?, [Outcome::Cancelled, Outcome::Cancelled]);
    assert!(began.elapsed() < SECOND + 5 * CLOSE);
    if attempt.id().number == 1 {
        return Err(Stopped);
    }
    attempt.spawn(Spawn::of(slow, slow_spec.into()))?;
    assert_eq!((join(attempt, 1).await?, attempt.try_id().number), (vec![success(0)], 0));
    Ok(())
}

/// Gives the job's outcome, and its node.
async fn run(entrypoint: &str) -> (Outcome, Node) {
    let rig = Rig::start().await;
    let (node, term) = (Node::start(&rig, guest).await, rig.term());
    let outcome = rig.finish(rig.submit(1, entrypoint).await).await.outcome;
    assert_eq!(rig.term(), term);
    (outcome, node)
}

#[tokio::test(start_paused = true)]
async fn parents_that_compute_poll_and_restart_at_random_hear_of_ends_in_their_real_order() {
    let rig = Rig::start().await;
    let node = Node::start(&rig, guest).await;
    for seed in 0..60 {
        let root = rig.submit(seed, "timed_races_at_random").await;
        assert_eq!((root.job.0[8], rig.finish(root).await.outcome), (seed, success(0)));
    }
    assert!(node.runs("timed_races_at_random").len() > 120);
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_is_set_while_nothing_can_commit_counts_from_its_call() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let node = Node::start(&rig, guest).await;
    let root = rig.submit(1, "timed_sets_its_timer_in_an_outage").await;
    node.until_started("takes_tenths").await;
    sleep(SECOND).await;
    rig.followers.iter().for_each(|it| it.cut());
    sleep(4 * SECOND + SECOND / 2).await;
    rig.followers.iter().for_each(|it| it.heal());
    let ended = tokio::time::timeout(60 * SECOND, rig.finish(root)).await;
    assert_eq!(ended.unwrap().outcome, success(0));
}

#[tokio::test(start_paused = true)]
async fn neither_a_timer_nor_a_cancel_waits_for_an_earlier_spawns_arguments() {
    let (outcome, node) = run("timed_goes_past_a_slow_spawn").await;
    assert_eq!((outcome, node.runs("endless").len()), (success(0), 0));
}

#[tokio::test(start_paused = true)]
async fn a_parent_with_600_000_timers_is_parked_and_its_leader_stays() {
    let (outcome, node) = run("timed_has_many_timers").await;
    assert_eq!((outcome, node.runs("timed_has_many_timers").len()), (success(0), 2));
}

#[tokio::test(start_paused = true)]
async fn the_clock_of_a_task_that_only_joins_survives_its_restart() {
    let (outcome, node) = run("passes_a_task_on").await;
    assert_eq!((outcome, node.runs("timed_joins").len()), (success(0), 2));
}

#[tokio::test(start_paused = true)]
async fn a_spawn_that_is_too_large_for_the_log_fails_its_own_task() {
    let (outcome, node) = run("spawns_too_much").await;
    assert!(matches!(outcome, Outcome::Failed(it) if it.kind == FailureKind::Misuse));
    assert_eq!(node.runs("spawns_too_much").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_fails_the_task_whose_node_has_sent_an_event_that_is_too_large() {
    let rig = Rig::start().await;
    let (mut worker, term) = (rig.worker().await, rig.term());
    rig.submit(1, "root").await;
    let root = worker.next_start().await;
    let bytes = vec![0; MAX_LOGGED_BYTES + (2 << 20)].into();
    worker
        .send_event(root, Action::Record(Markers { offset: 0, bytes, clock: Default::default() }));
    assert!(matches!(rig.finish(root.task).await.outcome, Outcome::Failed(_)));
    assert_eq!(rig.term(), term);
}
