//! Tasks marked `cache`, and a straggler.

use futures::future::try_join_all;
use kiln::{Blob, Result, time};

use crate::{clocks::varying, nothing};

/// A blob that differs on almost every attempt, so that equal handles show a reused result.
#[kiln::task(caps(write, clock), cache)]
async fn part(key: u64, len_bytes: usize) -> Result<Blob> {
    let stamp = format!("{key} {:?} ", time::monotonic());
    // No two of its chunks are equal, so a large one takes several packs.
    let numbered = (0_u32..).flat_map(|number| stamp.bytes().chain(number.to_le_bytes()));
    Blob::from_bytes(&numbered.take(len_bytes).collect::<Vec<_>>())
}

/// Joins `width` parts. Then, if `gated`, it waits for a node labelled `gate`.
#[kiln::task(caps(spawn), grants(write, clock), cache)]
async fn assemble(width: u64, len_bytes: usize, gated: bool) -> Result<Vec<Blob>> {
    let parts = try_join_all((0..width).map(|key| kiln::spawn(part(key, len_bytes)))).await?;
    if gated {
        nothing().label("gate").await?;
    }
    Ok(parts)
}

/// Is not cached itself. Gives the bytes that it read of `assemble`'s parts, and their handles as
/// text, so that they do not become outputs of the job.
#[kiln::task(caps(spawn, read), grants(write, clock))]
async fn order(width: u64, len_bytes: usize, gated: bool) -> Result<(Vec<String>, usize)> {
    let (parts, mut read_bytes) = (assemble(width, len_bytes, gated).await?, 0);
    for part in &parts {
        read_bytes += part.bytes().await?.len();
    }
    Ok((parts.iter().map(Blob::to_string).collect(), read_bytes))
}

#[kiln::task(cache)]
async fn cached_failure() -> Result<()> {
    kiln::bail!("every time")
}

/// Gives the codes of the refusals to cache a publisher, and to publish below a cached task.
#[kiln::task(caps(spawn), grants(write, publish))]
async fn cache_publishers() -> Result<[String; 2]> {
    Ok([refusal_of_publisher(true).await, publish_from_cached().await?])
}

#[kiln::task(caps(spawn), grants(write), cache)]
async fn publish_from_cached() -> String {
    refusal_of_publisher(false).await
}

async fn refusal_of_publisher(cache: bool) -> String {
    let call = crate::data::publish_text("name".into(), "text".into()).cache(cache);
    call.await.map_or_else(|error| error.kind().code(), |_| "allowed").into()
}

/// After ten quick children, runs one that takes far longer than all of them did, however slow the
/// machine. Gives that child's number.
#[kiln::task(caps(spawn, clock))]
async fn straggle() -> Result<u64> {
    try_join_all((0..10).map(|_| kiln::spawn(nothing()))).await?;
    varying(4 * time::monotonic().as_millis() as u64 + 4_000).await
}

/// Both names, in an order that differs from job to job.
#[kiln::task]
async fn candidates() -> Vec<String> {
    std::collections::HashSet::from(["a", "b"]).into_iter().map(String::from).collect()
}

/// A large blob that begins with the bytes of whichever candidate comes first.
#[kiln::task(caps(spawn, read, write), cache)]
async fn cook_either(asset: u32, sources: kiln::Tree) -> Result<Blob> {
    let mut bytes = sources.file(&candidates().await?[0]).await?.bytes().await?;
    bytes.extend((0..50_000).flat_map(|number| [asset, number]).flat_map(u32::to_le_bytes));
    Blob::from_bytes(&bytes)
}

#[kiln::task(caps(spawn), grants(read, write), cache)]
async fn build_either(asset: u32, sources: kiln::Tree) -> Result<Blob> {
    cook_either(asset, sources).await
}
