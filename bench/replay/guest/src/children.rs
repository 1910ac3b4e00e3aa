//! Spawns one stage's children, and hashes what they return in order.

use blake3::Hasher;
use futures::{StreamExt, TryStreamExt, stream};
use kiln::{Call, Content, Context, Result, Tree};
use kiln_replay_plan::{Child, MAX_LISTED_INPUTS, Manner, Place, Plan, Side, input_name};
use serde_bytes::ByteBuf;

use crate::{Done, Input, Inputs, blob_at, hash_all, replay};

/// The limit that `replay` declares. A wider stage spawns the rest as the first ones are joined.
const MAX_LIVE_CHILDREN: usize = 250_000;
/// A smaller output came with its handle.
const MIN_FETCHED_BYTES: u64 = 4097;

pub async fn run_stage(
    hasher: &mut Hasher,
    stage: &[Child<'_>],
    inputs: &[Input],
    reads_children: bool,
    manner: Manner,
) -> Result<()> {
    let run = |child| async move {
        let (digest, output) = call(child, inputs, manner)?.await?;
        // Children end in any order, and this one's turn to be hashed may be far off.
        if manner.hints && reads_children && output.len() >= MIN_FETCHED_BYTES {
            output.prefetch(..);
        }
        Result::<Done>::Ok((digest, output))
    };
    let mut add = |(digest, output): Done| -> Result<()> {
        hasher.update(&*digest);
        if reads_children {
            hash_all(hasher, output.reader())?;
        }
        Ok(())
    };
    let mut results = stream::iter(stage).map(run).buffered(MAX_LIVE_CHILDREN);
    if !manner.hints {
        return results.try_collect::<Vec<_>>().await?.into_iter().try_for_each(add);
    }
    while let Some(done) = results.try_next().await? {
        add(done)?;
    }
    Ok(())
}

fn call(child: &Child, parent_inputs: &[Input], manner: Manner) -> Result<Call<Done>> {
    let given = child.inputs.iter().map(|&place| parent_inputs.get(place as usize).copied());
    let given: Vec<_> = given.collect::<Option<_>>().context("a child's input was not given")?;
    let inputs = match given.len() <= MAX_LISTED_INPUTS {
        true => Inputs::Listed(given.clone()),
        false => Inputs::Folder(in_one_tree(&given)?),
    };
    let side = manner.side.map(Side::other);
    let mut call = replay(ByteBuf::from(child.plan), inputs, Manner { side, ..manner });
    if let Some(side) = side {
        call = call.label(side.label());
    }
    if manner.hints { with_hints(call, child, &given) } else { Ok(call) }
}

fn in_one_tree(inputs: &[Input]) -> Result<Tree> {
    let contents = inputs.iter().map(|&input| match input {
        Input::Blob(blob) => Content::from(blob),
        Input::Tree(tree) => Content::from(tree),
    });
    Tree::from_paths((0..).map(input_name).zip(contents))
}

/// Names the ranges of blobs that the child will read. What it will open in a tree is never named.
fn with_hints(mut call: Call<Done>, child: &Child, inputs: &[Input]) -> Result<Call<Done>> {
    let plan: Plan = postcard::from_bytes(child.plan)?;
    if let Place::Input(place) = plan.rest {
        call = call.reads(&blob_at(inputs, place)?, ..);
    } else if let ([], [Input::Blob(first), ..]) = (&plan.reads[..], inputs) {
        // It only passes its inputs on. With no hint at all, they would be taken for the hint.
        call = call.reads(first, 0..0);
    }
    for read in plan.reads {
        call = call.reads(&blob_at(inputs, read.input)?, read.range);
    }
    Ok(call)
}
