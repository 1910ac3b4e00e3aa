//! A node's guests stay within its memory, and all still finish.

use std::{cell::Cell, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use kiln_types::{Outcome, Payload, Stopped};
use kiln_worker::{Attempt, max_guests};
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, spawn, success},
    rig::Rig,
};

const SECOND: Duration = Duration::from_secs(1);
const NODE_MIB: u64 = 1024;

thread_local! {
    /// What guests hold now, and the most that they have held.
    static HELD_MIB: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

struct Allocation(u64);

impl Drop for Allocation {
    fn drop(&mut self) {
        HELD_MIB.set((HELD_MIB.get().0 - self.0, HELD_MIB.get().1));
    }
}

/// Grows as a real guest does: the node hears of it, and may stop it or others at the next epoch.
async fn allocate(attempt: &Attempt, size_mib: u64) -> Result<Allocation, Stopped> {
    attempt.set_memory(size_mib << 20);
    attempt.sleep(Duration::from_millis(10)).await?;
    let (held_mib, peak_mib) = HELD_MIB.get();
    HELD_MIB.set((held_mib + size_mib, peak_mib.max(held_mib + size_mib)));
    Ok(Allocation(size_mib))
}

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    let fan = async |child, count| {
        spawn(attempt, child, Payload::default(), count).await?;
        join(attempt, count).await.map(drop)
    };
    let hold = async |size_mib, duration| {
        let _memory = allocate(attempt, size_mib).await?;
        attempt.sleep(duration).await
    };
    async move {
        match attempt.spec().entrypoint.as_str() {
            "hogs" => fan("hog", 15).await?,
            "build" => fan("small", 400).await?,
            "hog" => {
                let _memory = allocate(attempt, 300).await?;
                attempt.wait(Some(15 * SECOND)).await?;
            }
            "deadlines" => fan("endless_deadline", 1000).await?,
            name @ ("deadline" | "endless_deadline") => {
                let limit = if name == "deadline" { SECOND } else { 3600 * SECOND };
                spawn(attempt, "timer", Payload::default(), 1).await?;
                attempt.wait(Some(limit)).await?;
            }
            "timers" => fan("timer", 500).await?,
            "jam" => fan("nap_then_compute", 60).await?,
            "nap_then_compute" => {
                attempt.wait(Some(3 * SECOND)).await?;
                attempt.sleep(3600 * SECOND).await?;
            }
            "crowd" => {
                let tasks = spawn(attempt, "timer", Payload::default(), 300).await?[..1].to_vec();
                for waiter in ["waiter", "timed_waiter"] {
                    let gate = Payload { tasks: tasks.clone(), ..Payload::default() };
                    spawn(attempt, waiter, gate, 950).await?;
                }
                join(attempt, 1).await?;
            }
            name @ ("waiter" | "timed_waiter") => {
                attempt.watch(attempt.spec().args.tasks[0]);
                attempt.wait((name == "timed_waiter").then_some(3600 * SECOND)).await?;
            }
            "half_node" => hold(NODE_MIB / 2, 3600 * SECOND).await?,
            "under_half" => hold(NODE_MIB / 2 - 50, 3600 * SECOND).await?,
            "naps" => fan("nap", 20).await?,
            "nap" => drop(attempt.wait(Some(SECOND)).await?),
            "timer" => drop(attempt.wait(Some(3600 * SECOND)).await?),
            "whole_node" => hold(NODE_MIB, 3600 * SECOND).await?,
            "medium" => hold(400, SECOND).await?,
            "small" => hold(10, SECOND).await?,
            "polls" => {
                let _memory = allocate(attempt, 900).await?;
                spawn(attempt, "medium", Payload::default(), 1).await?;
                while attempt.wait(Some(Duration::ZERO)).await?.is_empty() {
                    attempt.sleep(SECOND / 100).await?;
                }
            }
            other => unreachable!("{other}"),
        }
        Ok(success(0))
    }
    .boxed()
}

/// How long a job of another user takes.
async fn time_bystander(rig: &Rig, job: u8, entrypoint: &str) -> Duration {
    let began = Instant::now();
    let task = rig.submit_as("alice", job, entrypoint).await;
    assert_eq!(rig.finish(task).await.outcome, success(0));
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn guests_that_wait_for_timers_stay_within_the_nodes_memory_and_starve_nobody() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 1).await;
    let hogs = rig.submit(1, "hogs").await;
    sleep(5 * SECOND).await;
    assert!(time_bystander(&rig, 2, "small").await < 2 * SECOND);
    assert!(time_bystander(&rig, 3, "medium").await < 2 * SECOND);
    assert_eq!(rig.finish(hogs).await.outcome, success(0));
    assert!(HELD_MIB.get().1 <= NODE_MIB, "guests held {} MiB", HELD_MIB.get().1);
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_takes_all_the_memory_does_not_keep_another_user_out() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 2).await;
    rig.submit(1, "whole_node").await;
    sleep(SECOND).await;
    assert!(time_bystander(&rig, 2, "small").await < 2 * SECOND);
    assert_eq!(node.runs("whole_node").len(), 1, "a small task cost a large one its work");
    assert!(time_bystander(&rig, 3, "medium").await < 2 * SECOND);
    assert!(HELD_MIB.get().1 <= NODE_MIB * 5 / 4, "guests held {} MiB", HELD_MIB.get().1);
}

#[tokio::test(start_paused = true)]
async fn tasks_that_use_little_of_what_they_declare_fill_every_slot() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 80).await;
    assert!(time_bystander(&rig, 1, "build").await < 6 * SECOND);
    assert_eq!((node.runs("small").len(), HELD_MIB.get().1), (400, 800));
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_never_waits_makes_room_for_its_child() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 1).await;
    assert!(time_bystander(&rig, 1, "polls").await < 10 * SECOND);
    assert!(HELD_MIB.get().1 <= NODE_MIB * 5 / 4, "guests held {} MiB", HELD_MIB.get().1);
}

#[tokio::test(start_paused = true)]
async fn one_users_waiting_parents_do_not_push_out_anothers() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 1200).await;
    rig.submit(1, "deadlines").await;
    sleep(SECOND).await;
    // Otherwise a parent could be evicted and start again without any time passing.
    node.downlink.slow_down();
    rig.submit_as("alice", 2, "deadline").await;
    sleep(2 * SECOND).await;
    let runs = node.runs("deadline");
    assert!(runs.len() == 1 && runs[0].ended.is_some(), "it started {} times", runs.len());
}

#[tokio::test(start_paused = true)]
async fn one_users_idle_guests_leave_room_for_anothers() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 2).await;
    rig.submit(1, "timers").await;
    sleep(10 * SECOND).await;
    assert_eq!(node.runs("timer").len(), 500);
    let took = time_bystander(&rig, 2, "naps").await;
    assert!(took < 5 * SECOND, "twenty timers of a second took {took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_with_many_woken_guests_is_still_preempted() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 2).await;
    rig.submit(1, "jam").await;
    sleep(10 * SECOND).await;
    assert_eq!(node.runs("nap_then_compute").len(), 60);
    assert!(time_bystander(&rig, 2, "small").await < 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn guests_of_all_kinds_together_leave_the_sandbox_a_place() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 4).await;
    rig.submit(1, "crowd").await;
    sleep(30 * SECOND).await;
    let runs = ["timer", "waiter", "timed_waiter"].map(|it| node.runs(it)).concat();
    let live_count = runs.iter().filter(|run| run.ended.is_none()).count();
    assert!(runs.len() >= 2_200 && live_count < max_guests(1_000), "{live_count} are live");
    assert!(time_bystander(&rig, 2, "small").await < 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_never_finds_enough_memory_shows_as_a_problem_until_it_does() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 3).await;
    let holder = rig.submit(1, "under_half").await;
    rig.submit_as("bob", 2, "under_half").await;
    sleep(SECOND).await;
    rig.submit_as("alice", 3, "half_node").await;
    sleep(33 * SECOND).await;
    assert!(node.problems().concat().contains("a task waits for"), "{:?}", node.problems());
    rig.call(&kiln_protocol::Cancel { task: holder }).await;
    sleep(SECOND).await;
    assert!(node.problems().is_empty());
}
