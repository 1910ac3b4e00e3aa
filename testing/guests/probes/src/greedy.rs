//! Tasks that store as much as they can.

use futures::future::try_join_all;
use kiln::{Blob, Result};

use crate::borrowing::write_noise;

/// Keeps all that it can store, as its result.
#[kiln::task(caps(spawn), grants(write))]
async fn hoard_storage(seed: u64) -> Vec<Blob> {
    let mut kept = Vec::new();
    for len_bytes in [4 << 20, 256 << 10] {
        while let Ok(blob) = write_noise(seed << 32 | kept.len() as u64, len_bytes).await {
            kept.push(blob);
        }
    }
    kept
}

/// Publishes 4 MB of names, all of which go to whoever joins the job, and then waits.
#[kiln::task(caps(spawn, clock), grants(write, publish))]
async fn publish_much(wait_ms: u64) -> Result<()> {
    try_join_all((0..16).map(|it| kiln::spawn(publish_long_names(64 * it, 64)))).await?;
    kiln::time::sleep(std::time::Duration::from_millis(wait_ms));
    Ok(())
}

/// Each name takes 4 KB.
#[kiln::task(caps(write, publish))]
async fn publish_long_names(first: u32, count: u32) -> Result<()> {
    let (blob, folder) = (Blob::from_bytes(b"x")?, format!("{}/", "d".repeat(250)).repeat(16));
    (first..first + count).try_for_each(|number| kiln::publish(&format!("{folder}{number}"), &blob))
}

/// Each is small enough to travel inside its handle.
#[kiln::task(caps(write))]
async fn make_small_blobs(count: u32) -> Result<Vec<Blob>> {
    small_blobs(0..count)
}

#[kiln::task(caps(read))]
async fn count_true_blobs(blobs: Vec<Blob>) -> Result<u32> {
    let mut count = 0;
    for (index, blob) in (0..).zip(blobs) {
        count += u32::from(blob.bytes().await? == small_blob(index));
    }
    Ok(count)
}

/// Has small blobs come in one child's result, and go in the arguments of another with as many more.
#[kiln::task(caps(spawn, write), grants(read))]
async fn pass_small_blobs(count: u32) -> Result<u32> {
    let blobs = [make_small_blobs(count).await?, small_blobs(count..2 * count)?];
    count_true_blobs(blobs.concat()).await
}

fn small_blobs(indices: std::ops::Range<u32>) -> Result<Vec<Blob>> {
    indices.map(|index| Blob::from_bytes(&small_blob(index))).collect()
}

fn small_blob(index: u32) -> Vec<u8> {
    index.to_le_bytes().repeat(1024)
}
