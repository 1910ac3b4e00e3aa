//! `kiln exec -o`: does in a folder here what the program did to its files.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Context as _, Result};
use kiln_client::Client;
use kiln_files::{Original, Originals};

use super::exec::{CommandResult, copy};
use crate::objects::{fetch, fetch_progress};

pub async fn write_back(
    client: &Client,
    output: &CommandResult,
    folder: &Path,
    mounts: Vec<Original>,
) -> Result<()> {
    let unwritable = || format!("cannot write the program's files in {}", folder.display());
    let mut moves = Vec::new();
    if let Some(blob) = &output.moves {
        copy(client, blob, &mut moves).await?;
    }
    let mut paths = moves.split(|&byte| byte == 0).map(|it| OsStr::from_bytes(it).into());
    let moves = std::iter::from_fn(|| paths.next().zip(paths.next())).collect();
    let (files, originals) = (output.files.object(), Originals { mounts, moves });
    let local = client.files();
    let stage = local.stage_merge(files, folder, originals, fetch_progress());
    fetch(stage).await.map(drop).with_context(unwritable)
}
