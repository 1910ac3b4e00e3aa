//! Tasks to be watched. A *gate* is a child that never ends, until a test cancels it.

use std::time::Duration;

use futures::future::try_join_all;
use kiln::{Blob, Call, Context, Result, Task, Tree};

use crate::{
    clocks::{sleep, timer},
    data::write_text,
    fail,
};

async fn gate() {
    _ = timer(3_600_000).await;
}

/// Logs a line, waits at a gate, and logs another.
#[kiln::task(caps(spawn, clock, log))]
async fn say_around_gate(before: String, after: String) {
    kiln::log!("{before}");
    gate().await;
    kiln::log!("{after}");
}

/// Logs the numbers below `count` once it is through a gate.
#[kiln::task(caps(spawn, clock, log))]
async fn count_after_gate(count: u32) {
    gate().await;
    (0..count).for_each(|number| kiln::log!("{number}"));
}

#[kiln::task(caps(spawn), grants(clock, log))]
async fn child_says(before: String, after: String) -> Result<()> {
    say_around_gate(before, after).await
}

#[kiln::task(caps(log))]
async fn say_and_fail(text: String) -> Result<()> {
    kiln::log!("{text}");
    kiln::bail!("{text}")
}

/// Reads all of `blob` once it is through a gate.
#[kiln::task(caps(spawn, clock, read))]
async fn read_after_gate(blob: Blob) -> Result<usize> {
    gate().await;
    Ok(blob.bytes().await?.len())
}

/// Writes a result of `len_bytes` that do not repeat once it is through a gate.
#[kiln::task(caps(spawn, clock, write))]
async fn write_after_gate(len_bytes: usize) -> Result<Blob> {
    gate().await;
    let noise =
        (0..len_bytes as u64).map(|i| (i.pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8);
    Blob::from_bytes(&Vec::from_iter(noise))
}

/// Runs each stage's children side by side, each of which sleeps.
#[kiln::task(caps(spawn, clock))]
async fn stages(stages_ms: Vec<Vec<u64>>) -> Result<()> {
    for stage in stages_ms {
        try_join_all(stage.into_iter().map(|ms| kiln::spawn(sleep(ms)))).await?;
    }
    kiln::time::sleep(Duration::from_millis(50));
    Ok(())
}

/// Shrugs off one failure, and then fails with that of a grandchild, whose arguments exist only in
/// this job: a stored result, and a task handle.
#[kiln::task(caps(spawn), grants(read, write, log))]
async fn broken_build() -> Result<()> {
    _ = fail("nothing to worry about".into()).await;
    let palette = kiln::spawn(write_text("blue".into()));
    let pixels = Call::named("write_pattern", &(100_000,)).await?;
    cook_all(pixels, palette).await.context("cooking")
}

#[kiln::task(caps(spawn), grants(read, log))]
async fn cook_all(pixels: Blob, palette: Task<Blob>) -> Result<()> {
    cook("sky.png".into(), pixels, palette).await
}

#[kiln::task(caps(join, read, log))]
async fn cook(name: String, pixels: Blob, palette: Task<Blob>) -> Result<()> {
    (1..=30).for_each(|level| kiln::log!("{name}: level {level}"));
    let palette = String::from_utf8(palette.await?.bytes().await?)?;
    compress(pixels.bytes().await?.len(), &palette);
    Ok(())
}

/// Passes each folder down, and fails on the first file that it comes to.
#[kiln::task(caps(spawn, read))]
async fn cook_folder(folder: Tree, path: Vec<String>) -> Result<()> {
    match &path[..] {
        [name] => reject("mip".into(), folder.file(name).await?).await,
        [name, rest @ ..] => cook_folder(folder.folder(name).await?, rest.to_vec()).await,
        [] => Ok(()),
    }
}

#[kiln::task]
async fn reject(_step: String, _file: Blob) -> Result<()> {
    kiln::bail!("not an image")
}

#[inline(never)]
fn compress(len_bytes: usize, palette: &str) {
    assert!(len_bytes == 0, "{len_bytes} bytes are too {palette}");
}

/// Has a child join its sibling, log that, and then wait at a gate.
#[kiln::task(caps(spawn), grants(join, clock, log))]
async fn join_then_gate() -> Result<()> {
    gate_after(kiln::spawn(crate::nothing())).await
}

#[kiln::task(caps(join, clock, log))]
async fn gate_after(sibling: kiln::Task<()>) -> Result<()> {
    sibling.await?;
    kiln::log!("joined");
    _ = kiln::time::timer(std::time::Duration::from_secs(3600)).await;
    Ok(())
}
