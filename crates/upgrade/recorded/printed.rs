//! The task that `make_printed.py` runs. It builds it with the SDK of the release that it records.

#[kiln::task(caps(spawn, read, write))]
async fn cook(tool: kiln::Blob, word: String) -> kiln::Result<()> {
    kiln::process::Command::new(tool).arg(word).call().cache(false).await?.exit_ok().await?;
    Ok(())
}
