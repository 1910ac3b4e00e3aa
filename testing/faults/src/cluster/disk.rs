//! Damage to a node's folder. It knows only that objects are in `store`, and treats the rest as ledger.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::Result;
use rand::{Rng, rngs::StdRng};
use rustix::fs::{SeekFrom, seek};

use crate::traces::files_in;

/// Close enough together that most chunks are hit.
const STORE_STRIDE_BYTES: usize = 40_000;
const LEDGER_STRIDE_BYTES: usize = 200_000;

pub fn remove(dir: &Path) -> Result<()> {
    if dir.exists() {
        fs::remove_dir_all(dir)?;
    }
    Ok(())
}

/// Copies a folder that is in use, as a backup would.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    fs::create_dir_all(to)?;
    for file in files_in(from) {
        let target = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(target.with_file_name(""))?;
        // The node may have deleted it meanwhile.
        let _ = copy_sparsely(&file, &target);
    }
    Ok(())
}

/// The reuse store's journal is large and nearly all a hole, which a plain copy would write out.
fn copy_sparsely(from: &Path, to: &Path) -> io::Result<()> {
    let (source, target, mut end) = (File::open(from)?, File::create(to)?, 0);
    while let Ok(start) = seek(&source, SeekFrom::Data(end)) {
        end = seek(&source, SeekFrom::Hole(start))?;
        seek(&source, SeekFrom::Start(start))?;
        seek(&target, SeekFrom::Start(start))?;
        io::copy(&mut (&source).take(end - start), &mut &target)?;
    }
    target.set_len(source.metadata()?.len())
}

/// Says whether there was anything to corrupt.
pub fn corrupt_reuse_store(dir: &Path, rng: &mut StdRng) -> bool {
    // If every file were hit, the store would always be found damaged as it opens.
    let files = Vec::from_iter(files_in(dir).into_iter().filter(|_| rng.random_ratio(1, 3)));
    files.iter().flat_map(|file| flip_bits(file, LEDGER_STRIDE_BYTES, rng)).sum::<usize>() > 0
}

/// Says whether there was anything to corrupt.
pub fn corrupt_chunks(dir: &Path, rng: &mut StdRng) -> bool {
    let files = files_in(dir);
    files.iter().flat_map(|file| flip_bits(file, STORE_STRIDE_BYTES, rng)).sum::<usize>() > 0
}

pub fn corrupt_ledger(dir: &Path, rng: &mut StdRng) -> bool {
    let files = files_in(dir).into_iter().filter(|file| !file.starts_with(dir.join("store")));
    files.flat_map(|file| flip_bits(&file, LEDGER_STRIDE_BYTES, rng)).sum::<usize>() > 0
}

/// Flips one bit in each stride, in place, and counts them. Zeros at the end are spare room.
fn flip_bits(path: &Path, stride_bytes: usize, rng: &mut StdRng) -> Result<usize> {
    let (bytes, file) = (fs::read(path)?, File::options().write(true).open(path)?);
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    for start in (0..used).step_by(stride_bytes) {
        let at = rng.random_range(start..used.min(start + stride_bytes));
        file.write_all_at(&[bytes[at] ^ (1 << rng.random_range(0..8))], at as u64)?;
    }
    Ok(used.div_ceil(stride_bytes))
}
