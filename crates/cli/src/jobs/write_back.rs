//! `kiln exec -o`: downloads the program's files, and lists the user's files that it removed.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail, ensure};
use kiln_client::{Blob, Client, Error};
use kiln_command::{LeftInScratch, LeftMode};
use kiln_files::{Dates, Effects, Originals, tags_of};
use rustix::fs::OFlags;

use super::{exec::CommandResult, outputs::download_guard};
use crate::{
    objects::{fetch, fetch_progress},
    output::{Blocking, printable},
};

pub async fn write_back(
    client: &Client,
    output: &CommandResult,
    folder: &Path,
    mut originals: Originals,
    dates: Dates,
    is_native: bool,
    had_input: bool,
) -> Result<()> {
    if let Some(fifo) = &output.fifo {
        bail!(
            "the program left a FIFO at {:?}, which Kiln cannot fetch, so nothing was written; have \
             it remove that, or make it in /tmp; `kiln get {} -o FOLDER` fetches its other files",
            format!("/{fifo}"),
            output.files.handle()
        );
    }
    check_attributes(client, output, &originals).await?;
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
    let (local, files) = (client.files(), output.files.object().clone());
    let removed = removed.split_terminator('\0').map(Path::new);
    let removed = local.removed_in_place(removed, &files, folder, &originals).await;
    let effects = Effects {
        files,
        removed: removed.map_err(Error::from)?,
        modes: is_native
            .then(|| LeftMode::in_rows(&modes).map(|(path, it)| (path.into(), it)).collect()),
        in_scratch: LeftInScratch::new(output.has_empty_scratch, sources),
        dates: Dates { rows, ..dates },
        edited: edited.split_terminator('\0').map(PathBuf::from).collect(),
    };
    let unwritable = || format!("cannot write the program's files in {}", folder.display());
    let stage = local.stage_merge(&effects, folder, originals, download_guard(), fetch_progress());
    fetch(stage).await.with_context(unwritable)?;
    list_removed(folder, &effects.removed);
    Ok(())
}

/// No tree has extended attributes, so a program that asked for a file's may have copied it without them.
async fn check_attributes(
    client: &Client,
    output: &CommandResult,
    originals: &Originals,
) -> Result<()> {
    for path in list(client, &output.attributes_listed).await?.split_terminator('\0') {
        let Some((mount, rest)) = originals.showing(Path::new(path)) else { continue };
        let original = PathBuf::from_iter(mount.path.iter().chain(rest));
        // A FIFO that has since taken the file's place must not block this.
        let file =
            File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(&original);
        ensure!(
            !file.is_ok_and(|it| !tags_of(&it).is_empty()),
            "the program asked for the extended attributes of {original:?}, which Kiln cannot show \
             it, so nothing was written; copy that without them, as plain `cp` does, or run the \
             program on this machine; `kiln get {} -o FOLDER` fetches its files without them",
            output.files.handle()
        );
    }
    Ok(())
}

/// Unlike a note, this also goes to a pipe: a script that counts on the removals must not miss it.
/// `removed` is in order, and a folder stands for all that is in it.
fn list_removed(folder: &Path, removed: &[PathBuf]) {
    let mut tops = removed.to_vec();
    tops.dedup_by(|path, top| path.starts_with(top));
    for path in tops {
        let path = folder.join(path);
        let path = path.strip_prefix(".").unwrap_or(&path).to_string_lossy();
        let said = format!("kiln: the program removed or moved {path}, which is still here");
        _ = writeln!(Blocking(io::stderr()), "{}", printable(&said));
    }
}

pub(super) async fn list(client: &Client, blob: &Option<Blob>) -> Result<String> {
    let Some(blob) = blob else { return Ok(String::new()) };
    Ok(String::from_utf8_lossy(&client.read(blob.object()).await?).into())
}
