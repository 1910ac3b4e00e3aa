//! Spawns one stage's children, and hashes what they return in order.

use blake3::Hasher;
use futures::{StreamExt, stream};
use kiln::{Blob, Call, Result, Tree};
use kiln_replay_plan::{Child, MAX_LISTED_INPUTS, Manner, Place, Plan, Side, input_name};
use serde_bytes::ByteBuf;

use crate::{Done, Inputs, hash_range, input, replay};

/// The limit that `replay` declares. A wider stage spawns the rest as the first ones are joined.
const MAX_LIVE_CHILDREN: usize = 250_000;
/// A smaller output came with its handle.
const MIN_FETCHED_BYTES: u64 = 4097;

pub async fn run_stage(
    hasher: &mut Hasher,
    stage: &[Child<'_>],
    inputs: &[Blob],
    reads_children: bool,
    manner: Manner,
) -> Result<()> {
    let run = |child| async move {
        let (digest, output) = call(child, inputs, manner)?.await?;
        // Children end in any order, and this one's turn to be hashed may be far off.
        if reads_children && output.len() >= MIN_FETCHED_BYTES {
            output.prefetch(..);
        }
        Result::<Done>::Ok((digest, output))
    };
    let mut results = stream::iter(stage).map(run).buffered(MAX_LIVE_CHILDREN);
    while let Some(done) = results.next().await {
        let (digest, output) = done?;
        hasher.update(&*digest);
        if reads_children {
            hash_range(hasher, &output, 0..output.len())?;
        }
    }
    Ok(())
}

fn call(
    child: &Child,
    parent_inputs: &[Blob],
    Manner(compute, side): Manner,
) -> Result<Call<Done>> {
    let blobs = child.inputs.iter().map(|&place| input(parent_inputs, place));
    let blobs = blobs.collect::<Result<Vec<_>>>()?;
    let inputs = match blobs.len() <= MAX_LISTED_INPUTS {
        true => Inputs::Listed(blobs.clone()),
        false => Inputs::Folder(Tree::from_paths((0..).map(input_name).zip(blobs.clone()))?),
    };
    let side = side.map(Side::other);
    let mut call = replay(ByteBuf::from(child.plan), inputs, Manner(compute, side));
    if let Some(side) = side {
        call = call.label(side.label());
    }

    let plan: Plan = postcard::from_bytes(child.plan)?;
    if let Place::Input(place) = plan.rest {
        call = call.reads(&input(&blobs, place)?, ..);
    } else if let ([], [first, ..]) = (&plan.reads[..], &blobs[..]) {
        // It only passes its inputs on. With no hint at all, they would be taken for the hint.
        call = call.reads(first, 0..0);
    }
    for read in plan.reads {
        call = call.reads(&input(&blobs, read.input)?, read.range);
    }
    Ok(call)
}
