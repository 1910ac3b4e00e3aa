//! A parent that starts again, and does not spawn the same children as before.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use kiln_types::{FailureKind, Outcome, Payload, Stopped};
use kiln_worker::Attempt;
use tokio::time::Instant;

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::Rig,
};

const SECOND: Duration = Duration::from_secs(1);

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
            "second" => attempt.sleep(SECOND).await?,
            _ => attempt.sleep(Duration::MAX).await?,
        }
        Ok(success(0))
    }
    .boxed()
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
