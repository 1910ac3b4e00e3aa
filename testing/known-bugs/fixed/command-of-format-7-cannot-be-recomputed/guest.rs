use std::time::Duration;

use kiln::{Blob, Result, process::Command, time};

#[kiln::task(caps(spawn, read, write, clock))]
async fn release(program: Blob, is_dated: bool) -> Result<usize> {
    let mut command = Command::new(program);
    command.args(is_dated.then_some("dated")).mount("/in/source", Blob::from_bytes(b"source")?);
    let output = command.call().label("d").await?.exit_ok().await?;
    time::timer(Duration::from_secs(25)).await;
    Ok(output.stdout.bytes().await?.len())
}
