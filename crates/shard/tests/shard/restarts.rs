//! A parent that starts again, and does not spawn the same children as before.

use std::{cell::RefCell, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::{
    Cancel, CancelReply, MissingPacks, Recompute,
    events::{Action, AttemptReport, Spawn},
};
use kiln_types::{
    AttemptId, ClockKind, FailureKind, Home, Object, Outcome, PackId, Payload, Receipt, Stopped,
    WriterId,
};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, WALL_CLOCK_BEGAN, spec, value},
};

const SECOND: Duration = Duration::from_secs(1);

thread_local! {
    /// What each attempt at `offers` has heard of its outcome.
    static ACCEPTED: RefCell<Vec<bool>> = RefCell::default();
}

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    let number = attempt.id().number as usize;
    async move {
        match attempt.spec().entrypoint.as_str() {
            "cancels" => {
                attempt.set_memory(600 << 20);
                let tasks = spawn(attempt, "endless", payload(0), 1).await?;
                spawn(attempt, "large", Payload { tasks: tasks.clone(), ..payload(0) }, 1).await?;
                attempt.cancel(tasks[0]).await?;
                join(attempt, 2).await?;
            }
            // Its child's arguments differ each time, as if they came from the clock.
            name @ ("varies" | "varies_and_never_fits") => {
                attempt.set_memory(if name == "varies" { 600 << 20 } else { 1000 << 20 });
                spawn(attempt, "large", payload(number), 1).await?;
                join(attempt, 1).await?;
            }
            // Its first attempt is lost half way.
            "timed_measures" => {
                spawn(attempt, "takes_ten_seconds", payload(0), 1).await?;
                let clock = || attempt.read_clock(ClockKind::Monotonic, Duration::ZERO);
                let began = clock();
                if number == 1 {
                    sleep(5 * SECOND).await;
                    attempt.give_up();
                }
                join(attempt, 1).await?;
                return Ok(value(if clock() - began >= 10 * SECOND { "whole" } else { "short" }));
            }
            "takes_ten_seconds" => attempt.sleep(10 * SECOND).await?,
            "timed_and_put_out_each_second" => {
                spawn(attempt, "endless", payload(0), 1).await?;
                let timer = attempt.wait(Some(10 * SECOND));
                tokio::time::timeout(SECOND, timer).await.map_err(|_| Stopped)??;
                return Ok(value("timed out"));
            }
            "large" => {
                attempt.set_memory(600 << 20);
                attempt.sleep(SECOND).await?;
            }
            "changes_its_mind" => {
                spawn(attempt, "second", payload(number), 5 + 55 * usize::from(number == 1))
                    .await?;
                spawn(attempt, "second", payload(0), 5).await?;
                if number == 1 {
                    attempt.give_up();
                }
                join(attempt, 10).await?;
            }
            "offers" => {
                let acceptance = attempt.acceptance();
                tokio::spawn(acceptance.map(|it| ACCEPTED.with_borrow_mut(|all| all.push(it))));
                if number == 1 {
                    let receipts = vec![Receipt { holders: Vec::new() }];
                    attempt.finish(AttemptReport { receipts, ..success(0).into() });
                }
            }
            "suspect" => attempt.sleep(5 * SECOND).await?,
            "second" => attempt.sleep(SECOND).await?,
            _ => return guest_with_timers(attempt, number).await,
        }
        Ok(success(0))
    }
    .boxed()
}

async fn guest_with_timers(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    match attempt.spec().entrypoint.as_str() {
        // Its first attempt is lost before it has set its timer.
        name @ ("timed_spawns_then_sets_a_timer" | "timed_sets_a_timer_then_spawns") => {
            spawn(attempt, "second", payload(0), 1).await?;
            if number == 1 {
                return is_lost_after(9 * SECOND).await;
            }
            attempt.sleep_once(12 * SECOND).await?;
            let before = (name == "timed_sets_a_timer_then_spawns").then(|| monotonic(attempt));
            spawn(attempt, "second", payload(1), 1).await?;
            let began = before.unwrap_or_else(|| monotonic(attempt));
            join(attempt, 2).await?;
            let is_in_time = monotonic(attempt) < began + 2 * SECOND;
            Ok(value(if is_in_time { "in time" } else { "timed out" }))
        }
        "timed_sets_a_timer_after_a_wait_and_is_put_out_each_second" => {
            spawn(attempt, "second", payload(0), 1).await?;
            spawn(attempt, "endless", payload(0), 1).await?;
            join(attempt, 1).await?;
            let deadline = monotonic(attempt) + 10 * SECOND;
            while let Some(left) = deadline.checked_sub(monotonic(attempt)) {
                let timer = attempt.wait(Some(left + SECOND / 100));
                tokio::time::timeout(SECOND, timer).await.map_err(|_| Stopped)??;
            }
            Ok(value("timed out"))
        }
        // Its first attempt is lost long after it has seen its child end in time.
        name @ ("timed_wins_and_waits" | "timed_wins_and_computes") => {
            spawn(attempt, "endless", payload(0), 1).await?;
            spawn(attempt, "second", payload(0), 1).await?;
            let deadline = monotonic(attempt) + 5 * SECOND;
            join(attempt, 1).await?;
            let is_in_time = monotonic(attempt) < deadline;
            if number == 1 {
                if name == "timed_wins_and_waits" {
                    attempt.wait(Some(SECOND)).await?;
                } else {
                    sleep(SECOND / 10).await;
                    attempt.checkpoint_after_grace().await?;
                }
                return is_lost_after(9 * SECOND).await;
            }
            Ok(value(if is_in_time { "in time" } else { "timed out" }))
        }
        _ => guest_with_cancels(attempt, number).await,
    }
}

async fn guest_with_cancels(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    match attempt.spec().entrypoint.as_str() {
        // How often it polls, and whether it cancels, depend on its processor time.
        name @ ("timed_polls_less"
        | "timed_polls_more"
        | "timed_then_joins"
        | "timed_then_polls_to_the_end") => {
            let child = spawn(attempt, "takes_ten_seconds", payload(0), 1).await?[0];
            spawn(attempt, "second", payload(0), 1).await?;
            attempt.read_clock(ClockKind::Processor, SECOND);
            let (poll_count, limit) = match (number, name) {
                (1, _) => (5, Some(SECOND)),
                (_, "timed_polls_less") => (0, None),
                (_, "timed_polls_more") => (14, Some(SECOND)),
                (_, "timed_then_joins") => (usize::MAX, None),
                _ => (usize::MAX, Some(SECOND)),
            };
            for _ in 0..poll_count {
                if let Some(it) = attempt.wait(limit).await?.iter().find(|it| it.0 == child) {
                    return Ok(it.1.clone());
                }
            }
            attempt.sleep_once(SECOND).await?;
            attempt.cancel(child).await?;
            if number == 1 {
                return is_lost_after(SECOND).await;
            }
            while !attempt.wait(None).await?.contains(&(child, Outcome::Cancelled)) {}
            return Ok(value("cancelled"));
        }
        // A client cancels its endless child. Its next attempt first makes a new call of that entrypoint.
        name @ ("timed_and_busy" | "timed_and_computes" | "timed_and_stuck") => {
            if number > 1 {
                spawn(attempt, "endless", payload(2), 1).await?;
                match name {
                    "timed_and_busy" => drop(attempt.wait(Some(30 * SECOND)).await?),
                    "timed_and_computes" => attempt.sleep(30 * SECOND).await?,
                    _ => drop(join(attempt, 1).await?),
                }
            } else {
                spawn(attempt, "endless", payload(1), 1).await?;
            }
            spawn(attempt, "endless", payload(0), 1).await?;
            assert_eq!(join(attempt, 1).await?, [Outcome::Cancelled]);
            if number == 1 {
                return is_lost_after(SECOND).await;
            }
        }
        "timed_and_leaves_a_worker_behind" => {
            spawn(attempt, "endless", payload(0), 1).await?;
            attempt.wait(Some(SECOND)).await?;
            spawn(attempt, "endless", payload(number), 1).await?;
            if number == 1 {
                return is_lost_after(SECOND).await;
            }
            spawn(attempt, "second", payload(0), 1).await?;
            join(attempt, 1).await?;
        }
        _ => return guest_with_processor_time(attempt, number).await,
    }
    Ok(success(0))
}

/// Each gives an endless worker its processor time, which differs in each attempt, and then cancels that.
async fn guest_with_processor_time(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    let Some(fate) = attempt.spec().entrypoint.strip_prefix("timed_seeds_a_worker_and_") else {
        return guest_that_comes_back(attempt, number).await;
    };
    let needs_room = fate == "makes_room";
    attempt.set_memory(if needs_room { 600 << 20 } else { 0 });
    for round in 0..if needs_room { 15 } else { 2 } {
        let used = attempt.read_clock(ClockKind::Processor, number as u32 * SECOND);
        let seed = payload(100 * used.as_secs() as usize + round);
        let worker = spawn(attempt, "endless", seed, 1).await?[0];
        attempt.wait(Some(SECOND)).await?;
        if fate == "is_lost_before_its_cancel" && number < 3 {
            return is_lost_after(SECOND).await;
        }
        attempt.cancel(worker).await?;
        spawn(attempt, if needs_room { "large" } else { "second" }, payload(round), 1).await?;
        let outcomes = join(attempt, 2).await?;
        assert!(outcomes.contains(&Outcome::Cancelled) && outcomes.contains(&success(0)));
        if fate == "is_lost_after_its_cancel" && number < 30 {
            return is_lost_after(SECOND).await;
        }
    }
    Ok(success(0))
}

async fn guest_that_comes_back(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    match attempt.spec().entrypoint.as_str() {
        "timed_with_a_heartbeat" => {
            spawn(attempt, "endless", payload(number), 1).await?;
            if number == 1 {
                return is_lost_after(SECOND).await;
            }
            let wanted = spawn(attempt, "second", payload(0), 1).await?[0];
            for beat in 3.. {
                attempt.cancel(spawn(attempt, "endless", payload(beat), 1).await?[0]).await?;
                let ended = [attempt.wait(None).await?, attempt.wait(Some(3 * SECOND)).await?];
                if ended.concat().iter().any(|it| it.0 == wanted) {
                    break;
                }
            }
        }
        "passes_on_a_finished_task" => {
            let tasks = spawn(attempt, "second", payload(0), 1).await?;
            join(attempt, 1).await?;
            spawn(attempt, "timed_polls_once", Payload { tasks, ..payload(0) }, 1).await?;
            return Ok(join(attempt, 1).await?.remove(0));
        }
        "passes_on_a_slow_task" => {
            let tasks = spawn(attempt, "takes_a_minute", payload(0), 1).await?;
            spawn(attempt, "timed_joins_a_given_task", Payload { tasks, ..payload(0) }, 1).await?;
            join(attempt, 2).await?;
        }
        "takes_a_minute" => attempt.sleep(60 * SECOND).await?,
        // A client cancels its endless child. Its next attempt first makes a new call of that entrypoint.
        "timed_joins_a_given_task" => {
            spawn(attempt, "endless", payload(number), 1).await?;
            if number > 1 {
                attempt.watch(attempt.spec().args.tasks[0]);
                join(attempt, 1).await?;
            }
            spawn(attempt, "endless", payload(0), 1).await?;
            assert_eq!(join(attempt, 1).await?, [Outcome::Cancelled]);
            if number == 1 {
                return is_lost_after(SECOND).await;
            }
        }
        "timed_polls_once" => {
            attempt.watch(attempt.spec().args.tasks[0]);
            let has_heard = !attempt.wait(Some(Duration::ZERO)).await?.is_empty();
            return Ok(value(if has_heard { "in time" } else { "timed out" }));
        }
        // Its arguments take two seconds to come over a slow link.
        "spawns_a_large_parent" => {
            spawn(attempt, "timed_measures", payload(2 << 20), 1).await?;
            return Ok(join(attempt, 1).await?.remove(0));
        }
        _ => attempt.sleep(Duration::MAX).await?,
    }
    Ok(success(0))
}

fn monotonic(attempt: &Attempt) -> Duration {
    attempt.read_clock(ClockKind::Monotonic, Duration::ZERO)
}

async fn is_lost_after(time: Duration) -> Result<Outcome, Stopped> {
    sleep(time).await;
    Err(Stopped)
}

/// Gives the job's outcome, and how many times its root started.
async fn run(entrypoint: &str) -> (Outcome, usize) {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 2).await;
    let outcome = rig.finish(rig.submit(1, entrypoint).await).await.outcome;
    (outcome, node.runs(entrypoint).len())
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_cancels_a_child_is_not_evicted_for_ever() {
    assert_eq!(run("cancels").await, (success(0), 2));
}

#[tokio::test(start_paused = true)]
async fn a_parent_whose_children_differ_each_time_is_not_evicted_for_ever() {
    assert_eq!(run("varies").await, (success(0), 3));
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_can_neither_stay_nor_start_again_fails_and_says_why() {
    let (Outcome::Failed(failure), _) = run("varies_and_never_fits").await else { panic!() };
    assert_eq!(failure.kind, FailureKind::MemoryLimit, "{failure}");
}

#[tokio::test(start_paused = true)]
async fn the_children_that_a_restarted_parent_wants_run_before_those_it_does_not() {
    let began = Instant::now();
    assert_eq!(run("changes_its_mind").await, (success(0), 2));
    assert!(began.elapsed() < 10 * SECOND, "ten tasks on two slots took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_node_hears_which_attempt_was_accepted_so_that_only_that_one_leaves_a_record() {
    assert_eq!(run("offers").await, (success(0), 2));
    sleep(SECOND).await;
    assert_eq!(ACCEPTED.take(), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_recomputation_hears_of_the_end_of_a_child_that_another_task_has_under_way() {
    let (rig, writer) = (Rig::start().await, WriterId([7; 12]));
    let mut worker = rig.worker().await;
    let asker = rig.submit(1, "root").await;
    let root = worker.next_start().await;
    worker.spawn(root, spec("maker"));
    let maker = worker.next_start().await;
    let report = AttemptReport { writer: Some(writer), ..value("made").into() };
    worker.send_event(maker, Action::Finish(report));
    worker.next_outcome(&rig, asker.job).await;
    worker.spawn(root, spec("shared"));
    let shared = worker.next_start().await;
    // The child's own parent no longer waits for it on this node.
    worker.send_event(root, Action::Release);
    worker.next_start().await;

    let missing = vec![MissingPacks { writer, silent: Vec::new() }];
    rig.peer.call(&Recompute { asker, missing, stuck_attempt: None }).await.unwrap();
    let again = worker.next_start().await;
    worker.send_event(again, Action::Spawn(Spawn::of(shared.task, spec("shared").into())));
    sleep(SECOND).await;
    worker.send_event(shared, Action::Finish(value("shared").into()));
    assert_eq!(worker.next_outcome(&rig, asker.job).await, value("shared"));
}

#[tokio::test(start_paused = true)]
async fn an_early_recomputation_restarts_no_parent_until_a_task_misses_its_result() {
    let (rig, input, pack) = (Rig::start().await, WriterId([6; 12]), PackId([7; 16]));
    let holders = [Node::storing("a", &rig, guest).await, Node::storing("b", &rig, guest).await];
    let mut worker = rig.worker().await;
    let job = rig.submit(1, "root").await.job;
    let root = worker.next_start().await;
    let child = Spawn::of(root.task.child(spec("cached").hash(), 0), spec("cached").into());
    worker.send_event(root, Action::Spawn(Spawn { writers: vec![input], ..child }));
    let maker = worker.next_start().await;
    let made = Object { home: Home::Pack { pack, holders: Vec::new() }, ..spec("any").module };
    let outcome = Outcome::Succeeded(Payload { objects: vec![made], ..payload(0) }.into());
    let report = AttemptReport { writer: Some(pack.writer()), ..outcome.into() };
    worker.send_event(maker, Action::Finish(report));
    worker.next_outcome(&rig, job).await;

    rig.blobs.strand();
    holders.iter().for_each(Node::cut);
    let [again] = worker.stay_up(6 * SECOND).await[..] else { panic!("it was not recomputed") };
    let is_stuck = async |attempt: AttemptId, writer| {
        let missing = vec![MissingPacks { writer, silent: Vec::new() }];
        let (asker, stuck_attempt) = (attempt.task, Some(attempt.number));
        rig.peer.call(&Recompute { asker, missing, stuck_attempt }).await.unwrap();
    };
    is_stuck(again, input).await;
    assert_eq!(worker.stay_up(SECOND).await, []);

    is_stuck(root, pack.writer()).await;
    is_stuck(again, input).await;
    assert_eq!(worker.stay_up(SECOND).await, [AttemptId { number: 2, ..root }]);
}

#[tokio::test(start_paused = true)]
async fn a_parents_clock_and_timers_count_the_time_before_it_started_again() {
    for (entrypoint, result) in
        [("timed_measures", "whole"), ("timed_and_put_out_each_second", "timed out")]
    {
        WALL_CLOCK_BEGAN.set(Some(Instant::now()));
        let rig = Rig::start().await;
        let _node = Node::start(&rig, guest).await;
        let (began, root) = (Instant::now(), rig.submit(1, entrypoint).await);
        assert_eq!(rig.finish(root).await.outcome, value(result));
        assert!((10 * SECOND..60 * SECOND).contains(&began.elapsed()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_is_set_after_a_restart_counts_none_of_the_time_before() {
    for entrypoint in ["timed_spawns_then_sets_a_timer", "timed_sets_a_timer_then_spawns"] {
        WALL_CLOCK_BEGAN.set(Some(Instant::now()));
        assert_eq!(run(entrypoint).await, (value("in time"), 2), "{entrypoint}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_no_spawn_follows_fires_though_its_parent_keeps_being_put_out() {
    WALL_CLOCK_BEGAN.set(Some(Instant::now()));
    let job = run("timed_sets_a_timer_after_a_wait_and_is_put_out_each_second");
    assert_eq!(tokio::time::timeout(60 * SECOND, job).await.unwrap().0, value("timed out"));
}

/// Gives the job's outcome, and how many times the child that its first attempt cancelled has started.
async fn run_after_a_cancel(entrypoint: &str) -> (Outcome, usize) {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 3).await;
    let outcome = rig.finish(rig.submit(1, entrypoint).await).await.outcome;
    (outcome, node.runs("takes_ten_seconds").len())
}

#[tokio::test(start_paused = true)]
async fn a_restart_undoes_no_cancel_of_a_parent_that_goes_by_its_processor_time() {
    for entrypoint in ["timed_polls_more", "timed_polls_less"] {
        assert_eq!(run_after_a_cancel(entrypoint).await, (value("cancelled"), 1), "{entrypoint}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_parent_that_wants_the_child_after_all_sees_nothing_of_its_earlier_cancel() {
    for entrypoint in ["timed_then_joins", "timed_then_polls_to_the_end"] {
        assert_eq!(run_after_a_cancel(entrypoint).await, (success(0), 2), "{entrypoint}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_cancels_a_child_whose_argument_is_its_processor_time_gets_over_restarts() {
    for fate in ["is_lost_before_its_cancel", "is_lost_after_its_cancel", "makes_room"] {
        WALL_CLOCK_BEGAN.set(Some(Instant::now()));
        let (rig, entrypoint) = (Rig::start().await, format!("timed_seeds_a_worker_and_{fate}"));
        let node = Node::with_slots(&rig, guest, 2).await;
        let job = rig.finish(rig.submit(1, &entrypoint).await);
        let ended = tokio::time::timeout(90 * SECOND, job).await;
        assert!(node.runs(&entrypoint).len() > 2, "{fate}");
        assert_eq!(ended.expect(fate).outcome, success(0), "{fate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_has_yet_to_repeat_a_cancelled_call_fails_only_if_nothing_can_wake_it() {
    for entrypoint in ["timed_and_busy", "timed_and_computes", "timed_and_stuck"] {
        WALL_CLOCK_BEGAN.set(Some(Instant::now()));
        let rig = Rig::start().await;
        let _node = Node::with_slots(&rig, guest, 4).await;
        let (began, root) = (Instant::now(), rig.submit(1, entrypoint).await);
        sleep(2 * SECOND).await;
        rig.call(&Cancel { task: root.child(spec("endless").hash(), 0) }).await;
        let outcome = rig.finish(root).await.outcome;
        assert_eq!(
            outcome == success(0),
            entrypoint != "timed_and_stuck",
            "{entrypoint}: {outcome:?}"
        );
        assert!(began.elapsed() < 40 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn an_orphan_that_never_ends_gives_its_slot_to_a_task_that_is_wanted() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 3).await;
    let job = rig.finish(rig.submit(1, "timed_and_leaves_a_worker_behind").await);
    assert_eq!(tokio::time::timeout(30 * SECOND, job).await.unwrap().outcome, success(0));
}

#[tokio::test(start_paused = true)]
async fn a_cancel_is_not_acknowledged_if_nothing_is_left_to_tell_what_replaces_its_task() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    let root = worker.next_start().await;
    let heavy = kiln_types::Spec { args: payload(1 << 20), ..spec("step") };
    let ids = Vec::from_iter((0..9).map(|it| root.task.child(heavy.hash(), it)));
    for &id in &ids {
        worker.send_event(root, Action::Spawn(Spawn::of(id, heavy.clone().into())));
        worker.send_event(root, Action::Cancel(id));
    }
    worker.send_event(root, Action::Release);
    let root = AttemptId { number: 2, ..root };
    while worker.next_start().await != root {}
    worker.spawn(root, spec("step"));
    worker.stay_up(SECOND).await;
    let cancel = Cancel { task: ids[0] };
    let (reply, _) = tokio::join!(rig.call(&cancel), worker.stay_up(10 * SECOND));
    assert!(matches!(reply, CancelReply::Unknown), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn a_race_that_a_child_has_won_stays_won_though_no_spawn_followed() {
    for entrypoint in ["timed_wins_and_waits", "timed_wins_and_computes"] {
        WALL_CLOCK_BEGAN.set(Some(Instant::now()));
        assert_eq!(run(entrypoint).await, (value("in time"), 2), "{entrypoint}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_orphan_gives_its_slot_up_though_other_tasks_of_its_job_keep_ending() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 2).await;
    let job = rig.finish(rig.submit(1, "timed_with_a_heartbeat").await);
    assert_eq!(tokio::time::timeout(60 * SECOND, job).await.unwrap().outcome, success(0));
}

#[tokio::test(start_paused = true)]
async fn the_poll_before_a_timeout_reports_a_task_from_the_arguments_that_has_ended() {
    assert_eq!(run("passes_on_a_finished_task").await.0, value("in time"));
}

/// Expected to fail: see `docs/known-issues.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "the clock is behind"]
async fn a_parents_clock_counts_the_time_that_its_next_attempt_took_to_reach_a_node() {
    WALL_CLOCK_BEGAN.set(Some(Instant::now()));
    let rig = Rig::start().await;
    let node = Node::start(&rig, guest).await;
    let root = rig.submit(1, "spawns_a_large_parent").await;
    sleep(2 * SECOND).await;
    node.downlink.slow_down();
    assert_eq!(rig.finish(root).await.outcome, value("whole"), "the clock is behind");
}

#[tokio::test(start_paused = true)]
async fn a_parent_is_not_taken_for_stuck_while_a_task_from_its_arguments_has_yet_to_end() {
    WALL_CLOCK_BEGAN.set(Some(Instant::now()));
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 6).await;
    let root = rig.submit(1, "passes_on_a_slow_task").await;
    sleep(2 * SECOND).await;
    let args = Payload { tasks: vec![root.child(spec("takes_a_minute").hash(), 0)], ..payload(0) };
    let parent =
        root.child(kiln_types::Spec { args, ..spec("timed_joins_a_given_task") }.hash(), 0);
    rig.call(&Cancel { task: parent.child(spec("endless").hash(), 0) }).await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
    assert_eq!(node.runs("timed_joins_a_given_task").len(), 2);
}
