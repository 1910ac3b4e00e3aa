use std::io::Write;

use kiln::{Blob, BlobWriter, Result};

fn noise(seed: u64, megabytes: u64) -> Result<Blob> {
    let (mut writer, mut state) = (BlobWriter::new()?, seed * 2 + 0x9e37_79b9_7f4a_7c15);
    let mut block = vec![0; 1_000_000];
    for _ in 0..megabytes {
        for word in block.chunks_exact_mut(8) {
            state ^= state << 13;
            state ^= state >> 7;
            state ^= state << 17;
            word.copy_from_slice(&state.to_le_bytes());
        }
        writer.write_all(&block)?;
    }
    writer.finish()
}

/// Writes a temporary blob, and keeps nothing.
#[kiln::task(caps(write))]
async fn scratch(seed: u64, megabytes: u64) -> Result<u64> {
    Ok(noise(seed, megabytes)?.len())
}

/// Returns a blob.
#[kiln::task(caps(write))]
async fn keep(seed: u64, megabytes: u64) -> Result<Blob> {
    noise(seed, megabytes)
}

/// Runs `count` tasks that keep nothing.
#[kiln::task(caps(spawn, write))]
async fn many(count: u64, megabytes: u64) -> Result<u64> {
    let mut total = 0;
    for child in Vec::from_iter((0..count).map(|seed| kiln::spawn(scratch(seed, megabytes)))) {
        total += child.await?;
    }
    Ok(total)
}
