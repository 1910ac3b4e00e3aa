//! `kiln bench put` and `kiln bench spread`.

use std::{collections::HashMap, io::Read, time::Instant};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kiln_client::{Client, Error, NodeStatus};
use kiln_store::ReadThrough;
use kiln_types::{Handle, Item, Object};
use rand::seq::SliceRandom;
use serde_json::json;

use super::generated::{ObjectShape, file_name};
use crate::{Context, operate::storage::survey, output};

const CHECKS_AT_ONCE: usize = 128;

#[derive(clap::Args)]
pub struct BenchPutArgs {
    #[command(flatten)]
    shape: ObjectShape,
    /// Reads the object back afterwards, and compares it with what was generated.
    #[arg(long)]
    check: bool,
}

#[derive(clap::Args)]
pub struct SpreadArgs {
    /// A blob that no node has read yet.
    handle: Handle,
    /// How many nodes read it, chosen at random. Default: all that are up.
    #[arg(long, value_name = "COUNT")]
    readers: Option<usize>,
}

pub async fn put(context: &Context, BenchPutArgs { shape, check }: BenchPutArgs) -> Result<()> {
    let client = context.connect().await?;
    let counter = output::byte_counter("storing");
    let began = Instant::now();
    let put =
        client.store().put_items(shape.pieces().map(Ok), |it| counter.set_position(it.read_bytes));
    let stored = put.await.map_err(Error::from)?;
    let handle = stored.object.handle;
    let put_s = began.elapsed().as_secs_f64();
    if check {
        check_object(&client, shape, &stored.object).await?;
    }
    let report = json!({
        "handle": handle.to_string(),
        "bytes": handle.len_bytes,
        "sent_bytes": stored.sent_bytes,
        "put_s": put_s,
        "check_s": check.then(|| began.elapsed().as_secs_f64() - put_s),
    });
    context.print(report.clone(), format!("{report:#}"))
}

async fn check_object(client: &Client, shape: ObjectShape, object: &Object) -> Result<()> {
    let Some(file_count) = shape.file_count else {
        return check_blob(client, object, shape.bytes(0)).await;
    };
    let check_file = async |index| {
        let name = file_name(index);
        match client.store().lookup(object, &name).await?.map(|entry| entry.item) {
            Some(Item::File { object, .. }) => {
                check_blob(client, &object, shape.bytes(index)).await
            }
            _ => bail!("the tree has no file {name}"),
        }
    };
    stream::iter(0..file_count).map(Ok).try_for_each_concurrent(CHECKS_AT_ONCE, check_file).await
}

async fn check_blob(client: &Client, blob: &Object, mut expected: impl Read) -> Result<()> {
    let mut pieces = client.store().stream(blob, 0..u64::MAX);
    while let Some(piece) = pieces.try_next().await? {
        let mut bytes = vec![0; piece.len()];
        expected.read_exact(&mut bytes).context("it came back too long")?;
        ensure!(bytes == piece, "{} came back with other bytes", blob.handle);
    }
    ensure!(expected.read(&mut [0])? == 0, "{} came back too short", blob.handle);
    Ok(())
}

pub async fn spread(context: &Context, SpreadArgs { handle, readers }: SpreadArgs) -> Result<()> {
    let client = context.connect().await?;
    let request = ReadThrough(client.resolve(handle).await?);
    let mut nodes = survey(&client).await?;
    let sent_before: HashMap<_, _> =
        nodes.iter().map(|(it, stats)| (it.address, stats.sent_bytes)).collect();
    nodes.shuffle(&mut rand::rng());
    nodes.truncate(readers.unwrap_or(usize::MAX));

    let began = Instant::now();
    let read = async |node: &NodeStatus| {
        let reply = client.leaders().network().call(node.address, &request).await?;
        reply
            .map(|()| began.elapsed().as_secs_f64())
            .map_err(|error| anyhow!("{}: {error}", node.name))
    };
    let mut times_s = try_join_all(nodes.iter().map(|(node, _)| read(node))).await?;
    times_s.sort_by(f64::total_cmp);

    let sent = survey(&client).await?.into_iter().map(|(node, stats)| {
        stats.sent_bytes.saturating_sub(sent_before.get(&node.address).copied().unwrap_or(0))
    });
    let sent: Vec<_> = sent.collect();
    let report = json!({
        "readers": times_s.len(),
        "median_s": times_s.get(times_s.len() / 2),
        "slowest_s": times_s.last(),
        "bytes_moved": sent.iter().sum::<u64>(),
        "busiest_sender_bytes": sent.iter().max(),
    });
    context.print(report.clone(), format!("{report:#}"))
}
