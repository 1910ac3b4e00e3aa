//! Trees of tasks, the `futures` crate's ways of joining them, and task handles.

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kiln::{Blob, Call, Result, Task};

use crate::{
    add,
    clocks::{sleep, timer},
    data::{read_text, write_text},
    hostile::{panic, spin},
};

/// Gives `depth`, through that many waiting parents.
#[kiln::task(caps(spawn))]
async fn chain(depth: u32) -> Result<u32> {
    match depth {
        0 => Ok(0),
        _ => Ok(chain(depth - 1).await? + 1),
    }
}

/// Gives the sum of `0..width`, with one child for each.
#[kiln::task(caps(spawn))]
async fn fan(width: u64) -> Result<u64> {
    Ok(try_join_all((0..width).map(|i| kiln::spawn(add(i, 0)))).await?.into_iter().sum())
}

/// Joins children with large results in order, but the last one first.
#[kiln::task(caps(spawn), memory = "16 MiB")]
async fn last_first(width: u64) -> Result<u64> {
    let text = |index: u64| index.to_string().repeat(20_000);
    let mut children =
        Vec::from_iter((100..100 + width).map(|it| (it, kiln::spawn(crate::echo(text(it))))));
    children.rotate_right(1);
    for (index, child) in children {
        assert!(child.await? == text(index));
    }
    Ok(width)
}

/// The same, with children that fail.
#[kiln::task(caps(spawn), memory = "8 MiB")]
async fn last_failure_first(width: u64) -> u64 {
    let text = |index: u64| index.to_string().repeat(700);
    let spawn = |index| (index, kiln::spawn(crate::fail(text(index))));
    let mut children = Vec::from_iter((10_000..10_000 + width).map(spawn));
    children.rotate_right(1);
    for (index, child) in children {
        assert!(child.await.is_err_and(|error| error.to_string().ends_with(&text(index))));
    }
    width
}

/// Gives the number of leaves, each of which sleeps. Siblings have equal specs.
#[kiln::task(caps(spawn, clock))]
async fn tree(depth: u32, width: u32, leaf_ms: u64) -> Result<u64> {
    if depth == 0 {
        kiln::time::sleep(std::time::Duration::from_millis(leaf_ms));
        return Ok(1);
    }
    let children = (0..width).map(|_| kiln::spawn(tree(depth - 1, width, leaf_ms)));
    Ok(try_join_all(children).await?.into_iter().sum())
}

/// Like `fan`, but as a stream with at most `window` live children.
#[kiln::task(caps(spawn))]
async fn streamed(width: u64, window: usize) -> Result<u64> {
    let sums = stream::iter(0..width).map(|i| kiln::spawn(add(i, 0))).buffer_unordered(window);
    sums.try_fold(0, async |total, sum| Ok(total + sum)).await
}

/// The index of the first of these timers to end. The others are left running.
#[kiln::task(caps(spawn, clock))]
async fn first(delays_ms: Vec<u64>) -> usize {
    futures::future::select_all(delays_ms.into_iter().map(|ms| kiln::spawn(timer(ms)))).await.1
}

/// Spawns a child that holds a slot for ever on a node with one label, and a short one on a node
/// with another. It ends when either does.
#[kiln::task(caps(spawn, clock))]
async fn outlast(endless_label: String, short_label: String) {
    let endless = kiln::spawn(crate::clocks::sleep(u32::MAX.into()).label(endless_label));
    let short = kiln::spawn(timer(1_000).label(short_label));
    futures::future::select(endless, short).await;
}

/// Polls a child in a loop that never waits.
#[kiln::task(caps(spawn))]
async fn busy_join() -> Result<u64> {
    let mut child = kiln::spawn(add(1, 2));
    std::future::poll_fn(|context| {
        context.waker().wake_by_ref();
        futures::FutureExt::poll_unpin(&mut child, context)
    })
    .await
}

/// Cancels a spinning child, and gives the code of its error.
#[kiln::task(caps(spawn))]
async fn cancel_child() -> String {
    let child = kiln::spawn(spin());
    child.cancel();
    child.await.map_or_else(|error| error.kind().code(), |()| "finished").into()
}

/// Cancels `count` children before it logs, as many before it prints, and as many before it ends.
#[kiln::task(caps(spawn, log))]
async fn cancel_in_rows(count: u32) {
    let cancel_a_row = || {
        let children = Vec::from_iter((0..count).map(|_| kiln::spawn(spin())));
        children.iter().for_each(kiln::Task::cancel);
    };
    cancel_a_row();
    kiln::log!("logged");
    cancel_a_row();
    println!("printed");
    cancel_a_row();
}

/// Ends while its children still spin.
#[kiln::task(caps(spawn))]
async fn abandon(count: u32) {
    (0..count).for_each(|_| drop(kiln::spawn(spin())));
}

/// Spawns sleepers for ever, `window` at a time.
#[kiln::task(caps(spawn, clock))]
async fn keep_spawning(window: usize, ms: u64) -> Result<()> {
    let children = stream::repeat(ms).map(|ms| kiln::spawn(sleep(ms))).buffer_unordered(window);
    children.try_for_each(async |_| Ok(())).await
}

#[kiln::task(caps(spawn))]
async fn child_panics() -> Result<()> {
    panic("in the child".into()).await
}

#[kiln::task(caps(join, read))]
async fn join_and_read(task: Task<Blob>) -> Result<String> {
    Ok(String::from_utf8(task.await?.bytes().await?)?)
}

/// Has one child write `text` and a sibling join it, and joins it here too. Gives both readings.
#[kiln::task(caps(spawn), grants(read, write))]
async fn pass_handle(text: String) -> Result<(String, String)> {
    let writer = kiln::spawn(write_text(text));
    let there = kiln::spawn(join_and_read(writer.clone()));
    let here = read_text(writer.await?).await?;
    Ok((here, there.await?))
}

/// Spawns `add` from another module.
#[kiln::task(caps(spawn))]
async fn add_in(module: Blob, a: u64, b: u64) -> Result<u64> {
    Call::named("add", &(a, b)).module(&module).await
}

/// Spawns `add` on a node that has this label.
#[kiln::task(caps(spawn))]
async fn add_on(label: String, a: u64, b: u64) -> Result<u64> {
    add(a, b).label(label).await
}

/// Joins `width` children on `label`'s nodes, then waits `ms` in one on `last_label`'s, so that a
/// test can see from outside that the first have ended. Gives the sum of `0..width`.
#[kiln::task(caps(spawn, clock))]
async fn two_stages(width: u64, label: String, last_label: String, ms: u64) -> Result<u64> {
    let mut sum = 0;
    for i in 0..width {
        sum = add(sum, i).label(&label).await?;
    }
    timer(ms).label(last_label).await?;
    Ok(sum)
}

/// Waits for children that spin.
#[kiln::task(caps(spawn))]
async fn spinners(count: u32) -> Result<()> {
    try_join_all((0..count).map(|_| kiln::spawn(spin()))).await.map(drop)
}

/// Fails with the refusal of a spawn.
#[kiln::task(caps(spawn, clock), children = 3000)]
async fn spawn_without_end() -> Result<()> {
    loop {
        futures::FutureExt::now_or_never(kiln::spawn(sleep(600_000))).transpose()?;
    }
}

/// Waits for children that each join a child of their own, and then sleep.
#[kiln::task(caps(spawn, clock))]
async fn sleeping_parents(count: u32) -> Result<()> {
    try_join_all((0..count).map(|_| kiln::spawn(sleeping_parent()))).await.map(drop)
}

#[kiln::task(caps(spawn, clock))]
async fn sleeping_parent() -> Result<()> {
    add(1, 2).await?;
    kiln::time::sleep(std::time::Duration::from_secs(600));
    Ok(())
}
