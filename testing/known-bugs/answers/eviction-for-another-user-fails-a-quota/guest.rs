use kiln::{Blob, BlobWriter, Result, time};
use std::{hint::black_box, io::Write, time::Duration};

/// Writes the same 40 MiB each time, and then works in `mib` of memory for 8 s.
#[kiln::task(caps(clock, write), memory = "240 MiB")]
async fn cook(mib: usize) -> Result<Blob> {
    let (mut writer, mut state) = (BlobWriter::new()?, 1u64);
    for _ in 0..40 {
        let words = (0..1 << 17).flat_map(|_| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state ^ state >> 32).to_le_bytes()
        });
        writer.write_all(&Vec::from_iter(words))?;
    }
    let blob = writer.finish()?;
    hold(mib, 8);
    Ok(blob)
}

#[kiln::task(caps(clock), memory = "240 MiB")]
async fn other(mib: usize, seconds: u32) {
    hold(mib, seconds);
}

fn hold(mib: usize, seconds: u32) {
    let held = black_box(vec![1u8; mib << 20]);
    (0..seconds).for_each(|_| time::sleep(Duration::from_secs(1)));
    black_box(&held);
}
