//! `kiln put` and `kiln get`.

pub mod pins;

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use kiln_client::{Client, Error};
use kiln_store::{Progress, Stored};
use kiln_types::{Handle, Object};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::{Context, output};

#[derive(clap::Args)]
pub struct PutArgs {
    /// A file, a folder, or `-` for standard input.
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct GetArgs {
    /// What `kiln put` or a job gave.
    handle: Handle,
    /// Where to write it.
    #[arg(short, long, value_name = "PATH")]
    output: PathBuf,
}

pub async fn put(context: &Context, PutArgs { path }: PutArgs) -> Result<()> {
    let Stored { object, sent_bytes, .. } = upload(&context.connect().await?, &path).await?;
    let handle = object.handle;
    let json = json!({ "handle": handle.to_string(), "bytes": handle.len_bytes, "sent_bytes": sent_bytes });
    context.print(json, handle)
}

pub async fn upload(client: &Client, path: &Path) -> Result<Stored> {
    let counter = output::byte_counter("storing");
    let progress = move |progress: Progress| counter.set_position(progress.read_bytes);
    let stored = match path == "-" {
        true => client.store().put_stream(std::io::stdin(), progress).await,
        false => client.store().put_path(path, progress).await,
    };
    stored.map_err(Error::from).with_context(|| format!("cannot store {}", path.display()))
}

pub async fn get(context: &Context, GetArgs { handle, output: path }: GetArgs) -> Result<()> {
    let client = context.connect().await?;
    let object = client.resolve(handle).await?;
    download(&client, &object, &path).await?;
    match context.json {
        true => {
            output::line(json!({ "handle": handle.to_string(), "path": path.to_string_lossy() }))
        }
        false => Ok(()),
    }
}

/// Writes `object` at `path`, or fails and leaves nothing there.
pub async fn download(client: &Client, object: &Object, path: &Path) -> Result<()> {
    let mut terminations = signal(SignalKind::terminate())?;
    let counter = output::byte_counter("fetching");
    let fetch = client.store().get(object, path, move |bytes| counter.set_position(bytes));
    // Dropping the fetch removes what it has written, which dying of the signal would not.
    tokio::select! {
        fetched = fetch => Ok(fetched.map_err(Error::from)?),
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        _ = terminations.recv() => anyhow::bail!("terminated"),
    }
}
