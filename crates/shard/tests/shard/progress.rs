//! A task that has begun is never kept from a slot or from memory for ever, even by tasks that only it can end.

use std::{cell::Cell, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::{
    MissingPacks, Recompute,
    events::{Action, AttemptReport},
};
use kiln_types::{Outcome, Stopped, WriterId};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, spec, submit, value},
};

const SECOND: Duration = Duration::from_secs(1);

thread_local!(static ENDED_QUICKLY: Cell<bool> = const { Cell::new(false) });

async fn allocate(attempt: &Attempt, size_mib: u64) -> Result<(), Stopped> {
    attempt.set_memory(size_mib << 20);
    attempt.sleep(SECOND / 10).await
}

/// Lets its children run for 10 s, and cancels them. Its first attempt is lost half way.
async fn search(attempt: &Attempt, child: &str, count: usize) -> Result<(), Stopped> {
    let children = spawn(attempt, child, payload(0), count).await?;
    if attempt.id().number == 1 {
        sleep(SECOND / 10).await;
        attempt.count_as_load(false);
        sleep(5 * SECOND).await;
        attempt.give_up();
    }
    attempt.wait(Some(10 * SECOND)).await?;
    for child in children {
        attempt.cancel(child).await?;
    }
    Ok(())
}

async fn fan(attempt: &Attempt, child: &str, count: usize) -> Result<(), Stopped> {
    spawn(attempt, child, payload(0), count).await?;
    join(attempt, count).await.map(drop)
}

/// Tasks that wait once and then compute, beside endless ones that have had a child.
async fn race(attempt: &Attempt, name: &str) -> Result<(), Stopped> {
    match name {
        "race a sibling" | "race an uncle" => {
            let (quick, slow) = match name {
                "race a sibling" => ("race quickly", "has a helper"),
                _ => ("race by a child", "race slowly"),
            };
            spawn(attempt, quick, payload(0), 1).await?;
            spawn(attempt, slow, payload(0), 1).await?;
            join(attempt, 1).await.map(drop)
        }
        "race a giant" => {
            allocate(attempt, 800).await?;
            let giant = spawn(attempt, "race for 150 s", payload(0), 1).await?[0];
            loop {
                spawn(attempt, "race for 2 s", payload(0), 1).await?;
                if attempt.wait(None).await?.iter().any(|&(task, _)| task == giant) {
                    return Ok(());
                }
            }
        }
        "race for 150 s" => {
            allocate(attempt, 500).await?;
            attempt.sleep(150 * SECOND).await
        }
        "race for 2 s" => attempt.sleep(2 * SECOND).await,
        "race its own child" => {
            spawn(attempt, "race quickly", payload(0), 1).await?;
            attempt.wait(Some(SECOND)).await?;
            loop {
                attempt.sleep(SECOND / 10).await?;
                if ENDED_QUICKLY.get() {
                    return Ok(());
                }
            }
        }
        "race by a child" => fan(attempt, "race quickly", 1).await,
        "race quickly" => {
            attempt.wait(Some(2 * SECOND)).await?;
            attempt.sleep(4 * SECOND).await.map(|()| ENDED_QUICKLY.set(true))
        }
        "race slowly" => {
            fan(attempt, "brief", 1).await?;
            attempt.sleep(Duration::MAX).await
        }
        other => race_back(attempt, other).await,
    }
}

/// Tasks that lose a slot or memory to a sibling that never ends.
async fn race_back(attempt: &Attempt, name: &str) -> Result<(), Stopped> {
    match name {
        "race a parent" => {
            spawn(attempt, "naps first", payload(0), 1).await?;
            spawn(attempt, "race with a child", payload(0), 1).await?;
            join(attempt, 1).await.map(drop)
        }
        "race with a child" => {
            spawn(attempt, "race a timer", payload(0), 1).await?;
            attempt.wait(Some(2 * SECOND)).await?;
            attempt.sleep(6 * SECOND).await
        }
        "race a timer" => attempt.wait(Some(3600 * SECOND)).await.map(drop),
        "race a loser" => {
            spawn(attempt, "race until lost", payload(0), 1).await?;
            spawn(attempt, "race for 200 s", payload(0), 1).await?;
            join(attempt, 1).await.map(drop)
        }
        "race until lost" if attempt.id().number == 1 => {
            attempt.sleep(5 * SECOND).await?;
            attempt.give_up();
            Err(Stopped)
        }
        "race until lost" => {
            allocate(attempt, 512).await?;
            attempt.sleep(Duration::MAX).await
        }
        "race for 200 s" => {
            allocate(attempt, 800).await?;
            attempt.sleep(200 * SECOND).await
        }
        other => unreachable!("{other}"),
    }
}

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    let hold = async |size_mib, duration| {
        allocate(attempt, size_mib).await?;
        attempt.sleep(duration).await
    };
    async move {
        match attempt.spec().entrypoint.as_str() {
            "search with helpers" => search(attempt, "has a helper", 6).await?,
            "has a helper" => {
                spawn(attempt, "brief", payload(0), 1).await?;
                attempt.sleep(Duration::MAX).await?;
            }
            "search after naps" => search(attempt, "naps first", 40).await?,
            "naps first" => {
                attempt.wait(Some(SECOND)).await?;
                attempt.sleep(Duration::MAX).await?;
            }
            "search in memory" => {
                allocate(attempt, 400).await?;
                search(attempt, "holds 100 MiB", 20).await?;
            }
            "holds 100 MiB" => hold(100, Duration::MAX).await?,
            "search beside a giant" => {
                allocate(attempt, 800).await?;
                search(attempt, "holds 800 MiB", 1).await?;
            }
            "holds 800 MiB" => hold(800, Duration::MAX).await?,
            "waits for a restarted leaf" => {
                spawn(attempt, "is lost once", payload(0), 1).await?;
                spawn(attempt, "naps first", payload(0), 2).await?;
                join(attempt, 1).await?;
            }
            "is lost once" if attempt.id().number == 1 => {
                attempt.wait(Some(5 * SECOND)).await?;
                attempt.give_up();
            }
            "waits for a leaf that needs memory" => {
                spawn(attempt, "is lost once with 300 MiB", payload(0), 1).await?;
                spawn(attempt, "holds 100 MiB", payload(0), 20).await?;
                join(attempt, 1).await?;
            }
            "is lost once with 300 MiB" => {
                hold(300, 5 * SECOND).await?;
                if attempt.id().number == 1 {
                    attempt.give_up();
                }
            }
            "tickers" => fan(attempt, "ticks", 40).await?,
            "ticks" => {
                allocate(attempt, 200).await?;
                spawn(attempt, "brief", payload(0), 1).await?;
                while attempt.wait(Some(SECOND)).await?.is_empty() {}
            }
            "brief" | "is lost once" => attempt.sleep(SECOND / 10).await?,
            "wakes" => {
                attempt.wait(Some(5 * SECOND)).await?;
                attempt.sleep(SECOND / 4).await?;
            }
            "endless" => attempt.sleep(Duration::MAX).await?,
            "stream" => loop {
                fan(attempt, "small", 1000).await?;
            },
            "small" => hold(160, 2 * SECOND).await?,
            "large" => hold(900, 12 * SECOND).await?,
            other => race(attempt, other).await?,
        }
        Ok(success(0))
    }
    .boxed()
}

/// Its root may use all of a node's memory.
async fn succeeds(rig: &Rig, job: u8, entrypoint: &str) {
    let mut submit = submit(job, entrypoint);
    submit.overrides.memory_bytes = Some(1 << 30);
    rig.call(&submit).await.unwrap();
    assert_eq!(rig.finish(submit.job.root()).await.outcome, success(0));
}

/// Runs a job on a node of 1 GiB.
async fn ends_on(slots: u32, entrypoint: &str) {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, slots).await;
    succeeds(&rig, 1, entrypoint).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_parent_gets_a_slot_from_children_that_have_children() {
    ends_on(2, "search with helpers").await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_parent_gets_a_slot_however_many_of_its_children_have_woken() {
    for slots in [1, 2] {
        ends_on(slots, "search after naps").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_parent_gets_memory_from_its_endless_children() {
    ends_on(30, "search in memory").await;
}

#[tokio::test(start_paused = true)]
async fn a_parent_acts_on_its_timer_even_if_it_and_its_child_do_not_fit_together() {
    ends_on(2, "search beside a giant").await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_leaf_gets_a_slot_from_its_endless_siblings() {
    ends_on(1, "waits for a restarted leaf").await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_leaf_gets_memory_from_its_endless_siblings() {
    ends_on(30, "waits for a leaf that needs memory").await;
}

#[tokio::test(start_paused = true)]
async fn parents_with_timers_that_do_not_all_fit_let_their_children_run() {
    ends_on(2, "tickers").await;
}

#[tokio::test(start_paused = true)]
async fn a_task_that_wakes_behind_a_job_of_equal_rank_gets_turns() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 1).await;
    let wakes = rig.submit(1, "wakes").await;
    sleep(SECOND).await;
    rig.submit(2, "endless").await;
    assert_eq!(rig.finish(wakes).await.outcome, success(0));
}

#[tokio::test(start_paused = true)]
async fn a_woken_task_takes_a_slot_from_a_parent_that_is_not_above_it() {
    for root in ["race a sibling", "race an uncle"] {
        let began = Instant::now();
        ends_on(1, root).await;
        assert!(began.elapsed() < 15 * SECOND, "{root} took {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_woken_task_shares_the_slot_of_a_parent_that_computes_for_long() {
    let began = Instant::now();
    ends_on(1, "race its own child").await;
    assert!(began.elapsed() < 15 * SECOND, "it took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_parent_gets_back_the_slot_that_it_has_lent_to_a_sibling() {
    let began = Instant::now();
    ends_on(1, "race a parent").await;
    assert!(began.elapsed() < 20 * SECOND, "it took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_leaf_that_is_evicted_for_an_endless_restarted_sibling_gets_its_memory_back() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 4).await;
    let root = rig.submit(1, "race a loser").await;
    sleep(700 * SECOND).await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
    assert_eq!(node.runs("race for 200 s").len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_parents_turns_at_memory_leave_its_child_ever_longer_to_end() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 4).await;
    let mut submit = submit(1, "race a giant");
    submit.overrides.memory_bytes = Some(1 << 30);
    rig.call(&submit).await.unwrap();
    sleep(400 * SECOND).await;
    assert_eq!(rig.finish(submit.job.root()).await.outcome, success(0));
    assert!(node.runs("race for 150 s").len() <= 4);
}

/// Expected to fail: see `journal/bugs/parents-turns-evict-a-child-for-ever.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the child was run again")]
async fn a_parents_turns_at_memory_never_evict_a_child_that_would_end() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 4).await;
    let mut submit = submit(1, "race a giant");
    submit.overrides.memory_bytes = Some(1 << 30);
    rig.call(&submit).await.unwrap();
    sleep(400 * SECOND).await;
    assert_eq!(node.runs("race for 150 s").len(), 1, "the child was run again");
}

#[tokio::test(start_paused = true)]
async fn a_large_task_runs_while_another_user_keeps_starting_small_ones() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 4).await;
    rig.submit_as("bob", 1, "stream").await;
    sleep(5 * SECOND).await;
    succeeds(&rig, 2, "large").await;
    let large = node.runs("large").pop().unwrap();
    let ends = node.runs("small").into_iter().filter_map(|run| Some((run.started, run.ended?)));
    let mut whole = ends.filter(|&(started, ended)| ended - started >= 2 * SECOND);
    assert!(whole.any(|(started, ended)| started > large.started && Some(ended) < large.ended));
}

#[tokio::test(start_paused = true)]
async fn a_recomputation_gets_a_node_whose_room_is_taken_by_its_readers() {
    let (rig, writer) = (Rig::start().await, WriterId([7; 12]));
    let mut worker = rig.hello(&[]).await;
    worker.attach().await;
    worker.offer_slots(3);
    let job = rig.submit(1, "root").await.job;
    let root = worker.next_start().await;
    worker.spawn(root, spec("maker"));
    let maker = worker.next_start().await;
    let report = AttemptReport { writer: Some(writer), ..value("made").into() };
    worker.send_event(maker, Action::Finish(report));
    worker.next_outcome(&rig, job).await;
    worker.spawn(root, spec("reader"));
    let asker = worker.next_start().await.task;

    let (began, missing) = (Instant::now(), vec![MissingPacks { writer, silent: Vec::new() }]);
    rig.peer.call(&Recompute { asker, missing, stuck_attempt: None }).await.unwrap();
    assert_eq!(worker.stay_up(2 * SECOND).await.len(), 1, "after {:?}", began.elapsed());
}
