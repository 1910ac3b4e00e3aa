//! A workload's task, as `bench/README.md` defines it: read, run the stages, compute, write.

mod children;
mod compile;

use std::{
    hint::black_box,
    io::{BufRead, Write},
    time::Duration,
};

use blake3::Hasher;
use kiln::{Blob, BlobWriter, Content, Result, Tree, bail, time};
use kiln_replay_plan::{Compute, Manner, Place, Plan, Read, Rest};
use serde_bytes::{ByteArray, ByteBuf};

/// How many reads are being fetched ahead of the one in hand.
const READS_AHEAD: usize = 32;
const WRITE_BYTES: u64 = 256 << 10;
/// Some microseconds' worth, so that a burn is spent in the guest and not in asking the time.
const SPINS_BETWEEN_LOOKS: u32 = 10_000;

type Input = kiln_replay_plan::Input<Blob, Tree>;
type Inputs = kiln_replay_plan::Inputs<Blob, Tree>;

/// A task's digest and its output.
type Done = (ByteArray<32>, Blob);

#[kiln::task(caps(spawn, read, write, clock), cache, time = "8760h", children = 250_000)]
async fn replay(plan: ByteBuf, inputs: Inputs, manner: Manner) -> Result<Done> {
    let plan: Plan = postcard::from_bytes(&plan)?;
    let inputs = list(inputs).await?;
    let stored;
    let rest: Rest = postcard::from_bytes(match plan.rest {
        Place::Inline(bytes) => bytes,
        Place::Input(place) => {
            stored = blob_at(&inputs, place)?.bytes().await?;
            &stored
        }
    })?;

    let mut hasher = Hasher::new();
    hasher.update(&plan.salt.to_le_bytes());
    hash_reads(&mut hasher, &inputs, &plan.reads, &rest.reads, manner)?;
    if let Some(unit) = &rest.compiles {
        compile::open_all(&mut hasher, tree_at(&inputs, unit.input)?, unit).await?;
    }
    for stage in &rest.stages {
        children::run_stage(&mut hasher, stage, &inputs, plan.reads_children, manner).await?;
    }
    spend(plan.cpu, manner.compute);
    let digest = *hasher.finalize().as_bytes();
    Ok((digest.into(), write_output(&digest, plan.out_bytes)?))
}

async fn list(inputs: Inputs) -> Result<Vec<Input>> {
    let entries = match inputs {
        Inputs::Listed(inputs) => return Ok(inputs),
        Inputs::Folder(tree) => tree.entries().await?,
    };
    let input = |entry: kiln::Entry| match entry.content {
        Content::File { blob, .. } => Ok(Input::Blob(blob)),
        Content::Folder(tree) => Ok(Input::Tree(tree)),
        Content::Symlink(_) => bail!("input {} is a symlink", entry.name),
    };
    entries.into_iter().map(input).collect()
}

fn blob_at(inputs: &[Input], place: u32) -> Result<Blob> {
    match inputs.get(place as usize) {
        Some(&Input::Blob(blob)) => Ok(blob),
        _ => bail!("the plan reads input {place}, which is not a blob"),
    }
}

fn tree_at(inputs: &[Input], place: u32) -> Result<Tree> {
    match inputs.get(place as usize) {
        Some(&Input::Tree(tree)) => Ok(tree),
        _ => bail!("the plan compiles in input {place}, which is not a tree"),
    }
}

/// The spawn named the `hinted` reads, so only the `rest` need asking for ahead of time.
fn hash_reads(
    hasher: &mut Hasher,
    inputs: &[Input],
    hinted: &[Read],
    rest: &[Read],
    manner: Manner,
) -> Result<()> {
    let mut ahead = rest.iter();
    for (index, read) in hinted.iter().chain(rest).enumerate() {
        if manner.hints
            && index + READS_AHEAD >= hinted.len()
            && let Some(next) = ahead.next()
        {
            blob_at(inputs, next.input)?.prefetch(next.range.clone());
        }
        let range = &read.range;
        let blob = blob_at(inputs, read.input)?;
        if hash_all(hasher, blob.range_reader(range.clone()))? < range.end - range.start {
            bail!("bytes {range:?} are read from an object of {} bytes", blob.len());
        }
    }
    Ok(())
}

/// Returns how many bytes there were.
fn hash_all(hasher: &mut Hasher, mut reader: impl BufRead) -> Result<u64> {
    let before = hasher.count();
    loop {
        let piece = reader.fill_buf()?;
        let len_bytes = piece.len();
        if len_bytes == 0 {
            return Ok(hasher.count() - before);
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
