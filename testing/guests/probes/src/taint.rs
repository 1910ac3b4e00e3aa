//! Cached tasks whose results can depend on circumstances, which their specs do not show.

use std::{pin::pin, time::Duration};

use futures::future::{Either, join_all, select};
use kiln::{Result, Task, Tree, time};

#[kiln::task(caps(clock))]
async fn unit_test(number: u32, millis: u64) -> u32 {
    time::sleep(Duration::from_millis(millis));
    number
}

/// How many of its tests did not pass.
#[kiln::task(caps(spawn), grants(clock), cache)]
async fn suite(size: u32) -> usize {
    let tests: Vec<_> = (0..size).map(|number| kiln::spawn(unit_test(number, 300))).collect();
    join_all(tests).await.iter().filter(|test| test.is_err()).count()
}

/// Runs `suite` under a limit that makes most of its spawns fail.
#[kiln::task(caps(spawn), grants(clock))]
async fn poison_suite(size: u32) -> Result<usize> {
    suite(size).live_children(1).await
}

/// Meets the named circumstance. If it `hides` that, it succeeds; otherwise it gives a plain error.
#[kiln::task(caps(spawn, clock))]
async fn meet(circumstance: String, hides: bool) -> Result<()> {
    let slow = || unit_test(0, 600_000);
    let too_slow = || slow().time(Duration::from_millis(1));
    let result = match circumstance.as_str() {
        "none" => crate::fail("as always".into()).await,
        "refusal" => crate::nothing().label("absent").await,
        "limit" => too_slow().await.map(drop),
        "joined" => join_given(kiln::spawn(too_slow())).await,
        "cancel" => {
            let child = kiln::spawn(slow());
            child.cancel();
            child.await.map(drop)
        }
        // The deadline passes while the task computes, so the host never sees a wait run out.
        _ => {
            let (timer, child) = (time::timer(Duration::from_millis(1)), kiln::spawn(slow()));
            time::sleep(Duration::from_millis(2));
            match select(pin!(timer), child).await {
                Either::Left(_) => Err(kiln::Error::msg("timed out")),
                Either::Right((result, _)) => result.map(drop),
            }
        }
    };
    result.or_else(|error| if hides { Ok(()) } else { Err(kiln::Error::msg(error)) })
}

#[kiln::task(caps(join))]
async fn join_given(task: Task<u32>) -> Result<()> {
    task.await.map(drop)
}

/// Is cached, and `depth` cached tasks above one that is not and that meets a circumstance.
#[kiln::task(caps(spawn), grants(clock), cache)]
async fn above(depth: u32, circumstance: String, hides: bool) -> bool {
    match depth {
        0 => meet(circumstance, hides).await.is_ok(),
        _ => above(depth - 1, circumstance, hides).await.unwrap_or(false),
    }
}

/// Is cached, and says whether its child, which takes ten minutes, passed.
#[kiln::task(caps(spawn), grants(clock), cache)]
async fn slow_test_passes() -> bool {
    unit_test(0, 600_000).await.is_ok()
}

/// The length of the tree's `file`. If its spawn is refused, it does not look at the tree.
#[kiln::task(caps(spawn, read), cache)]
async fn measure(tree: Tree) -> Result<u64> {
    match crate::nothing().await {
        Ok(()) => Ok(tree.file("file").await?.len()),
        Err(_) => Ok(0),
    }
}

#[kiln::task(caps(spawn), grants(read))]
async fn poison_measure(tree: Tree) -> Result<u64> {
    measure(tree).live_children(0).await
}
