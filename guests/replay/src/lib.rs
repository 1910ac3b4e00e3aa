//! A workload's task, as `bench/README.md` defines it: read, run the stages, compute, write.

mod children;

use std::{
    hint::black_box,
    io::{BufRead, Write},
    ops::Range,
    time::Duration,
};

use blake3::Hasher;
use kiln::{Blob, BlobWriter, Context, Result, Tree, bail, time};
use kiln_replay_plan::{Compute, Manner, Place, Plan, Read, Rest};
use serde_bytes::{ByteArray, ByteBuf};

/// How many reads are being fetched ahead of the one in hand.
const READS_AHEAD: usize = 32;
const WRITE_BYTES: u64 = 256 << 10;
/// Some microseconds' worth, so that a burn is spent in the guest and not in asking the time.
const SPINS_BETWEEN_LOOKS: u32 = 10_000;

type Inputs = kiln_replay_plan::Inputs<Blob, Tree>;

/// A task's digest and its output.
type Done = (ByteArray<32>, Blob);

#[kiln::task(caps(spawn, read, write, clock), cache, time = "8760h", children = 250_000)]
async fn replay(plan: ByteBuf, inputs: Inputs, manner: Manner) -> Result<Done> {
    let plan: Plan = postcard::from_bytes(&plan)?;
    let inputs = match inputs {
        Inputs::Listed(blobs) => blobs,
        Inputs::Folder(tree) => tree.files().await?.collect(),
    };
    let stored;
    let rest: Rest = postcard::from_bytes(match plan.rest {
        Place::Inline(bytes) => bytes,
        Place::Input(place) => {
            stored = input(&inputs, place)?.bytes().await?;
            &stored
        }
    })?;

    let mut hasher = Hasher::new();
    hasher.update(&plan.salt.to_le_bytes());
    hash_reads(&mut hasher, &inputs, &plan.reads, &rest.reads)?;
    for stage in &rest.stages {
        children::run_stage(&mut hasher, stage, &inputs, plan.reads_children, manner).await?;
    }
    spend(plan.cpu, manner.0);
    let digest = *hasher.finalize().as_bytes();
    Ok((digest.into(), write_output(&digest, plan.out_bytes)?))
}

fn input(inputs: &[Blob], place: u32) -> Result<Blob> {
    inputs.get(place as usize).copied().context("the plan names an input that was not given")
}

/// The spawn named the `hinted` reads, so only the `rest` need asking for ahead of time.
fn hash_reads(hasher: &mut Hasher, inputs: &[Blob], hinted: &[Read], rest: &[Read]) -> Result<()> {
    let mut ahead = rest.iter();
    for (index, read) in hinted.iter().chain(rest).enumerate() {
        if index + READS_AHEAD >= hinted.len()
            && let Some(next) = ahead.next()
        {
            input(inputs, next.input)?.prefetch(next.range.clone());
        }
        hash_range(hasher, &input(inputs, read.input)?, read.range.clone())?;
    }
    Ok(())
}

fn hash_range(hasher: &mut Hasher, blob: &Blob, range: Range<u64>) -> Result<()> {
    if !range.is_empty() && range.end > blob.len() {
        bail!("bytes {range:?} are read from an object of {} bytes", blob.len());
    }
    let mut reader = blob.range_reader(range);
    loop {
        let piece = reader.fill_buf()?;
        let len_bytes = piece.len();
        if len_bytes == 0 {
            return Ok(());
        }
        hasher.update(piece);
        reader.consume(len_bytes);
    }
}

fn spend(cpu: Duration, compute: Compute) {
    match compute {
        _ if cpu.is_zero() => {}
        Compute::Sleep => time::sleep(cpu),
        Compute::Burn => {
            let until = time::processor().saturating_add(cpu);
            while time::processor() < until {
                (0..SPINS_BETWEEN_LOOKS).for_each(|spin| _ = black_box(spin));
            }
        }
    }
}

fn write_output(digest: &[u8; 32], len_bytes: u64) -> Result<Blob> {
    let mut stream = Hasher::new().update(digest).finalize_xof();
    let mut buffer = vec![0; len_bytes.min(WRITE_BYTES) as usize];
    let mut writer = BlobWriter::new()?;
    while stream.position() < len_bytes {
        let piece = &mut buffer[..(len_bytes - stream.position()).min(WRITE_BYTES) as usize];
        stream.fill(piece);
        writer.write_all(piece)?;
    }
    writer.finish()
}
