//! `kiln exec -o`: does in a folder here what the program did to its files.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use kiln_client::{Blob, Client};
use kiln_command::{LeftInScratch, LeftMode};
use kiln_files::{Dates, Effects, Originals};

use super::exec::CommandResult;
use crate::objects::{fetch, fetch_progress};

pub async fn write_back(
    client: &Client,
    output: &CommandResult,
    folder: &Path,
    mut originals: Originals,
    dates: Dates,
    is_native: bool,
    had_input: bool,
) -> Result<()> {
    let (moves, removed, modes, sources, rows, edited) = tokio::try_join!(
        list(client, &output.moves),
        list(client, &output.removed),
        list(client, &output.modes),
        list(client, &output.scratch_sources),
        list(client, &output.times),
        list(client, &output.edited)
    )?;
    let mut paths = moves.split('\0').map(PathBuf::from);
    originals.moves = std::iter::from_fn(|| paths.next().zip(paths.next())).collect();
    // Any file's bytes may have come on standard input, and the empty path is above them all.
    let sources = output.scratch_sources.as_ref().map(|_| if had_input { "\0" } else { &*sources });
    let effects = Effects {
        files: output.files.object().clone(),
        removed: removed.split_terminator('\0').map(PathBuf::from).collect(),
        modes: is_native
            .then(|| LeftMode::in_rows(&modes).map(|(path, it)| (path.into(), it)).collect()),
        in_scratch: LeftInScratch::new(output.has_empty_scratch, sources),
        dates: Dates { rows, ..dates },
        edited: edited.split_terminator('\0').map(PathBuf::from).collect(),
    };
    let (local, unwritable) =
        (client.files(), || format!("cannot write the program's files in {}", folder.display()));
    let save = super::outputs::saver("is to go, but the program may have kept a copy in its /tmp");
    let stage = local.stage_merge(&effects, folder, originals, save, fetch_progress());
    fetch(stage).await.with_context(unwritable)?;
    let Some(fifo) = &output.fifo else { return Ok(()) };
    bail!(
        "the program left a FIFO at {:?}, which Kiln cannot fetch, so only its other files were \
         written; have it remove that, or make it in /tmp",
        format!("/{fifo}")
    )
}

pub(super) async fn list(client: &Client, blob: &Option<Blob>) -> Result<String> {
    let Some(blob) = blob else { return Ok(String::new()) };
    Ok(String::from_utf8_lossy(&client.read(blob.object()).await?).into())
}
