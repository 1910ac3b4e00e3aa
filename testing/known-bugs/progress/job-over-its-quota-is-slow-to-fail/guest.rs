use std::io::Write;

use kiln::{Blob, BlobWriter, Result};

#[kiln::task(caps(write))]
async fn cook(seed: u64) -> Result<Blob> {
    let (mut writer, mut state) = (BlobWriter::new()?, seed * 2 + 0x9e37_79b9_7f4a_7c15);
    let mut block = vec![0; 1_000_000];
    for _ in 0..12 {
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

/// Cooks eighty results of 12 MB, eight at a time. With `keeps_going`, it reports an error only at the end.
#[kiln::task(caps(spawn, write))]
async fn release(keeps_going: bool) -> Result<Vec<Blob>> {
    let mut results = Vec::new();
    for wave in 0..10 {
        for child in Vec::from_iter((0..8).map(|it| kiln::spawn(cook(8 * wave + it)))) {
            let result = child.await;
            results.push(if keeps_going { result } else { Ok(result?) });
        }
    }
    results.into_iter().collect()
}
