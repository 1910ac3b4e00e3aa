use kiln::Result;

#[kiln::task(memory = "64 MiB")]
async fn compile(flags: String) -> Result<u64> { Ok(flags.len() as u64) }

/// Runs `count` children with 60 KB of arguments each, and then stays alive for a while.
#[kiln::task(caps(spawn, clock))]
async fn build(count: u64, seconds: u64) -> Result<u64> {
    let tasks: Vec<_> = (0..count).map(|_| kiln::spawn(compile("x".repeat(60_000)))).collect();
    let mut total = 0;
    for task in tasks { total += task.await? }
    kiln::time::timer(std::time::Duration::from_secs(seconds)).await;
    Ok(total)
}
