//! A parent that starts again replays its event history, or else begins a new try.

use std::{cell::RefCell, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::{
    Cancel, MissingPacks, Recompute,
    events::{Action, AttemptReport, Commands, Spawn},
    settings::{ChangeSetting, Setting},
};
use kiln_types::{
    AttemptId, ClockKind, Home, Object, Outcome, PackId, Payload, Receipt, Stopped, WriterId,
};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, SHARD, spec, value},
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
            "timed_cancels" => {
                attempt.set_memory(600 << 20);
                let tasks = spawn(attempt, "endless", payload(0), 1).await?;
                spawn(attempt, "large", Payload { tasks: tasks.clone(), ..payload(0) }, 1).await?;
                attempt.cancel(tasks[0]).await?;
                join(attempt, 2).await?;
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
            "timed_measures_from_before_its_spawn" => {
                let began = monotonic(attempt);
                spawn(attempt, "takes_ten_seconds", payload(0), 1).await?;
                if number == 1 {
                    return is_lost_after(5 * SECOND).await;
                }
                join(attempt, 1).await?;
                let took = monotonic(attempt) - began;
                return Ok(value(if took >= 10 * SECOND { "whole" } else { "short" }));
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
        _ => guest_with_races(attempt, number).await,
    }
}

async fn guest_with_races(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    match attempt.spec().entrypoint.as_str() {
        // Its first attempt is away until both of its children and its timer have ended.
        "timed_races" => {
            let timer = attempt.start_timer(5 * SECOND)?;
            let late = spawn(attempt, "takes_ten_seconds", payload(0), 1).await?[0];
            let in_time = spawn(attempt, "second", payload(0), 1).await?[0];
            if number == 1 {
                return is_lost_after(20 * SECOND).await;
            }
            let heard = Vec::from_iter(attempt.wait(None).await?.into_iter().map(|it| it.0));
            assert_eq!(heard, [in_time, timer, late]);
        }
        // It hears of its children in many batches, and spawns one whose argument tells what each had.
        "timed_spawns_as_it_hears" => {
            let mut open = 0;
            for size in 0..40 {
                open += spawn(attempt, "takes_its_size", payload(size * 37 % 40), 1).await?.len();
            }
            for round in 0.. {
                let limit = [None, Some(SECOND / 7), Some(Duration::ZERO)][round % 3];
                let heard = attempt.wait(limit).await?;
                open -= heard.len();
                if round == 3 * number && number < 12 {
                    return is_lost_after(SECOND / 3).await;
                }
                let told = (
                    heard,
                    monotonic(attempt),
                    attempt.read_clock(ClockKind::Processor, number as u32 * SECOND),
                );
                if round < 40 {
                    let args = Payload { value: format!("{told:?}").into(), ..payload(0) };
                    open += spawn(attempt, "second", args, 1).await?.len();
                } else if open == 0 {
                    break;
                }
            }
            assert_eq!(attempt.try_id().number, 0);
        }
        "timed_cancels_a_crowd" => {
            for child in spawn(attempt, "endless", payload(0), 100).await?.into_iter().rev() {
                attempt.cancel(child).await?;
            }
        }
        "takes_its_size" => {
            attempt.sleep(attempt.spec().args.value.len() as u32 * SECOND / 5).await?
        }
        "timed_waits_for_a_timer" => {
            let (began, timer) = (monotonic(attempt), attempt.start_timer(60 * SECOND)?);
            let stopped = attempt.start_timer(SECOND)?;
            attempt.stop_timer(stopped);
            assert_eq!(attempt.wait(None).await?[0].0, timer);
            assert!((60 * SECOND..62 * SECOND).contains(&(monotonic(attempt) - began)));
        }
        // Its markers take several pages.
        "timed_reads_much" => {
            for round in 0..100_000_u32 {
                let own = round * SECOND + number as u32 * SECOND;
                assert_eq!(attempt.read_clock(ClockKind::Wall, own), (round + 1) * SECOND);
            }
            spawn(attempt, "second", payload(0), 1).await?;
            join(attempt, 1).await?;
            if number == 1 {
                return is_lost_after(SECOND).await;
            }
        }
        _ => return guest_that_differs(attempt, number).await,
    }
    Ok(success(0))
}

/// Each goes by its attempt's number, which no real guest can read.
async fn guest_that_differs(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    let Some(how) = attempt.spec().entrypoint.strip_prefix("timed_differs_") else {
        return guest_with_processor_time(attempt, number).await;
    };
    let differs = |by| how == by && number == 2;
    let size = if how == "always" { number } else { usize::from(differs("by_a_spawn")) };
    let endless = spawn(attempt, "endless", payload(size), 1).await?[0];
    if !differs("by_a_missing_spawn") {
        spawn(attempt, "second", payload(0), 1).await?;
    }
    if differs("by_a_reading") {
        monotonic(attempt);
    }
    join(attempt, 1).await?;
    attempt.cancel(endless).await?;
    if number == 1 || how == "always" {
        return is_lost_after(SECOND).await;
    }
    Ok(success(attempt.try_id().number as usize))
}

/// Each gives an endless worker its processor time, which is replayed, and then cancels that.
async fn guest_with_processor_time(attempt: &Attempt, number: usize) -> Result<Outcome, Stopped> {
    let Some(fate) = attempt.spec().entrypoint.strip_prefix("timed_seeds_a_worker_and_") else {
        return guest_that_comes_back(attempt).await;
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

async fn guest_that_comes_back(attempt: &Attempt) -> Result<Outcome, Stopped> {
    match attempt.spec().entrypoint.as_str() {
        "passes_on_a_finished_task" => {
            let tasks = spawn(attempt, "second", payload(0), 1).await?;
            join(attempt, 1).await?;
            spawn(attempt, "timed_polls_once", Payload { tasks, ..payload(0) }, 1).await?;
            return Ok(join(attempt, 1).await?.remove(0));
        }
        // It keeps its own deadlines, as a module of format 12 does. Both pass while it is away.
        "timed_has_two_deadlines_of_its_own" => {
            let (tick, timeout) = (monotonic(attempt) + SECOND, monotonic(attempt) + 15 * SECOND);
            let in_time = spawn(attempt, "takes_ten_seconds", payload(0), 1).await?[0];
            let wait = attempt.wait(Some(tick.saturating_sub(monotonic(attempt))));
            let mut heard = match attempt.id().number {
                1 => {
                    _ = tokio::time::timeout(SECOND / 2, wait).await;
                    return is_lost_after(20 * SECOND).await;
                }
                _ => wait.await?,
            };
            assert!(monotonic(attempt) > timeout);
            heard.extend(attempt.wait(Some(Duration::ZERO)).await?);
            assert_eq!(heard, [(in_time, success(0))]);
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
    assert_eq!(run("timed_cancels").await, (success(0), 2));
}

#[tokio::test(start_paused = true)]
async fn a_node_hears_which_attempt_was_accepted_so_that_only_that_one_leaves_a_record() {
    assert_eq!(run("offers").await, (success(0), 2));
    sleep(SECOND).await;
    assert_eq!(ACCEPTED.take(), [false, true]);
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
async fn a_recomputation_that_waits_for_its_readers_seat_gives_way_to_a_fresh_start() {
    let (rig, writer) = (Rig::start().await, WriterId([6; 12]));
    let setting = Setting::Limit { name: "bake".into(), seats: Some(1) };
    rig.operator().call(&ChangeSetting { shard: SHARD, setting, version: 1 }).await.unwrap();
    let (mut worker, mut bake) = (rig.worker().await, spec("bake"));
    bake.options.labels.insert("needs:bake".into());
    rig.submit(1, "root").await;
    let (root, mut steps) = (worker.next_start().await, Vec::new());
    for count in 1..=2 {
        let step = Spawn::of(root.task.child(bake.hash(), count), bake.clone().into());
        let commands = Commands { count: count.into(), hash: 0 };
        worker.send_event(root, Action::Spawn(Spawn { commands, ..step }));
        steps.extend(worker.stay_up(2 * SECOND).await);
        let report = AttemptReport { writer: Some(writer), ..success(0).into() };
        worker.send_event(steps[0], Action::Finish(report));
    }
    for (wait, starts) in [(10, None), (15, None), (1, Some(AttemptId { number: 2, ..root }))] {
        let missing = vec![MissingPacks { writer, silent: Vec::new() }];
        let (asker, stuck_attempt) = (steps[1].task, Some(steps[1].number));
        rig.peer.call(&Recompute { asker, missing, stuck_attempt }).await.unwrap();
        assert_eq!(worker.stay_up(wait * SECOND).await, Vec::from_iter(starts));
    }
}

#[tokio::test(start_paused = true)]
async fn a_parents_clock_and_timers_count_the_time_before_it_started_again() {
    for (entrypoint, result) in
        [("timed_measures", "whole"), ("timed_and_put_out_each_second", "timed out")]
    {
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
        assert_eq!(run(entrypoint).await, (value("in time"), 2), "{entrypoint}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_timer_that_no_spawn_follows_fires_though_its_parent_keeps_being_put_out() {
    let job = run("timed_sets_a_timer_after_a_wait_and_is_put_out_each_second");
    assert_eq!(tokio::time::timeout(60 * SECOND, job).await.unwrap().0, value("timed out"));
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_cancels_a_child_whose_argument_is_its_processor_time_gets_over_restarts() {
    for fate in ["is_lost_before_its_cancel", "is_lost_after_its_cancel", "makes_room"] {
        let (rig, entrypoint) = (Rig::start().await, format!("timed_seeds_a_worker_and_{fate}"));
        let node = Node::with_slots(&rig, guest, 2).await;
        let job = rig.finish(rig.submit(1, &entrypoint).await);
        let ended = tokio::time::timeout(90 * SECOND, job).await;
        assert!(node.runs(&entrypoint).len() > 2, "{fate}");
        assert_eq!(ended.expect(fate).outcome, success(0), "{fate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_race_that_a_child_has_won_stays_won_though_no_spawn_followed() {
    for entrypoint in ["timed_wins_and_waits", "timed_wins_and_computes"] {
        assert_eq!(run(entrypoint).await, (value("in time"), 2), "{entrypoint}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_poll_before_a_timeout_reports_a_task_from_the_arguments_that_has_ended() {
    assert_eq!(run("passes_on_a_finished_task").await.0, value("in time"));
}

#[tokio::test(start_paused = true)]
async fn a_parents_clock_counts_the_time_that_its_next_attempt_took_to_reach_a_node() {
    let rig = Rig::start().await;
    let node = Node::start(&rig, guest).await;
    let root = rig.submit(1, "spawns_a_large_parent").await;
    sleep(2 * SECOND).await;
    node.downlink.slow_down();
    assert_eq!(rig.finish(root).await.outcome, value("whole"), "the clock is behind");
}

#[tokio::test(start_paused = true)]
async fn a_restarted_parents_clock_covers_its_child_though_its_first_grant_was_slow() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 2).await;
    // The node cannot tell which way its request was slow, so it overrates the shard's clock by all of that.
    node.uplink.slow_down_by(2_000);
    sleep(5 * SECOND).await;
    let root = rig.submit(1, "timed_measures_from_before_its_spawn").await;
    node.uplink.slow_down_by(0);
    assert_eq!(rig.finish(root).await.outcome, value("whole"));
}

#[tokio::test(start_paused = true)]
async fn the_log_decides_the_races_of_a_parent_that_was_away() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 3).await;
    assert_eq!(rig.finish(rig.submit(1, "timed_races").await).await.outcome, success(0));
}

#[tokio::test(start_paused = true)]
async fn a_parent_with_deadlines_of_its_own_hears_of_each_child_that_has_ended_when_it_looks() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 2).await;
    let root = rig.submit(1, "timed_has_two_deadlines_of_its_own").await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
}

#[tokio::test(start_paused = true)]
async fn a_replay_hears_of_the_same_ends_at_the_same_waits_and_runs_no_child_twice() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 50).await;
    let root = rig.submit(1, "timed_spawns_as_it_hears").await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
    let runs =
        ["timed_spawns_as_it_hears", "takes_its_size", "second"].map(|it| node.runs(it).len());
    assert_eq!(runs, [12, 40, 40]);
}

#[tokio::test(start_paused = true)]
async fn a_timer_is_neither_early_nor_late_though_its_parents_node_is_cut_off() {
    let rig = Rig::start().await;
    let first = Node::named("first", &rig, guest, 1).await;
    let (began, root) = (Instant::now(), rig.submit(1, "timed_waits_for_a_timer").await);
    sleep(20 * SECOND).await;
    first.cut();
    let second = Node::named("second", &rig, guest, 1).await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
    assert_eq!(second.runs("timed_waits_for_a_timer").len(), 1);
    assert!((60 * SECOND..62 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_timer_and_its_parents_clock_count_the_time_for_which_their_shard_has_no_quorum() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let node = Node::start(&rig, guest).await;
    let (began, root) = (Instant::now(), rig.submit(1, "timed_waits_for_a_timer").await);
    sleep(10 * SECOND).await;
    rig.followers.iter().for_each(|it| it.cut());
    // This entry is late to commit, and only the host has it, so the host leads again.
    _ = tokio::time::timeout(20 * SECOND, rig.submit(2, "second")).await;
    rig.followers[0].heal();
    assert_eq!(rig.finish(root).await.outcome, success(0));
    assert!(node.runs("timed_waits_for_a_timer").len() > 1);
    assert!((60 * SECOND..62 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_history_that_is_too_long_for_one_message_is_replayed_whole() {
    assert_eq!(run("timed_reads_much").await, (success(0), 2));
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_differs_begins_one_new_try_with_new_children() {
    for how in ["by_a_spawn", "by_a_missing_spawn", "by_a_reading"] {
        assert_eq!(run(&format!("timed_differs_{how}")).await, (success(1), 3), "{how}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_differs_each_time_fails_and_says_why() {
    let (Outcome::Failed(failure), _) = run("timed_differs_always").await else { panic!() };
    assert!(failure.message.contains("did not repeat"), "{failure}");
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_differs_after_a_clients_cancel_fails_and_does_not_repeat_the_step() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 3).await;
    let root = rig.submit(1, "timed_differs_by_a_spawn").await;
    node.until_started("endless").await;
    rig.call(&Cancel { task: root.child(spec("endless").hash(), 0) }).await;
    let Outcome::Failed(failure) = rig.finish(root).await.outcome else { panic!() };
    assert!(failure.message.contains("a client has cancelled"), "{failure}");
    assert_eq!(node.runs("endless").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_parent_does_not_lose_its_slot_to_its_children_for_each_of_its_cancels() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 1).await;
    let root = rig.submit(1, "timed_cancels_a_crowd").await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
    assert!(node.runs("endless").len() < 10, "{} started", node.runs("endless").len());
}
