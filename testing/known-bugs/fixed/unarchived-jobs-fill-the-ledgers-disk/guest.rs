use kiln::Result;

#[kiln::task(memory = "32 MiB")]
async fn text(_number: u32) -> String {
    "x".repeat(60_000)
}

/// Each child adds 60 KB to the ledger.
#[kiln::task(caps(spawn), memory = "128 MiB")]
async fn gather(count: u32) -> Result<usize> {
    let mut total = 0;
    for task in Vec::from_iter((0..count).map(|it| kiln::spawn(text(it)))) {
        total += task.await?.len();
    }
    Ok(total)
}
