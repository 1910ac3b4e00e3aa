//! Writes a job's outputs to a folder.
//!
//! A job chooses its outputs' names, and each output replaces what an earlier run left under that
//! name. So the folder must be one that Kiln has marked as its own, and no name may lead through
//! another output's symlink.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::{self, Write},
    path::{Component, Path, PathBuf},
};

use anyhow::{Result, ensure};
use kiln_client::{Client, Error, Joined, json, state_dir};
use kiln_files::{DownloadGuard, LocalPath, Save, Wanted, check_output_folder, save_edit};
use kiln_types::{Item, Object};

use crate::{
    objects::{fetch, fetch_progress},
    output::{Blocking, printable},
};

const SHOWN_CLASHES: usize = 10;

#[derive(clap::Args)]
pub struct OutputArgs {
    /// Where to write what the job publishes or, if it publishes nothing, a result that is a single
    /// blob or tree.
    #[arg(short, long, default_value = "kiln-out", value_name = "DIR")]
    output: PathBuf,
    /// Leaves the outputs on the cluster.
    #[arg(long, conflicts_with = "output")]
    no_fetch: bool,
}

impl OutputArgs {
    /// Refuses a folder that holds someone else's files.
    pub fn check(&self) -> Result<()> {
        if self.no_fetch { Ok(()) } else { Ok(check_output_folder(&self.output)?) }
    }

    /// Fetches the outputs, and returns their paths. Earlier outputs stay until all the new ones
    /// have arrived, and files that are already up to date are not touched.
    pub async fn fetch(
        &self,
        client: &Client,
        joined: &Joined,
        inputs: &[(PathBuf, Object)],
    ) -> Result<Vec<PathBuf>> {
        let outputs = outputs_of(joined);
        if self.no_fetch || outputs.is_empty() {
            return Ok(Vec::new());
        }
        let (entries, left_out) = arrange(client, &outputs).await?;
        self.check()?;
        let local = LocalPath { honours_ignore_files: false, ..client.local_path(&self.output) };
        let (files, tops) =
            (client.files(), Vec::from_iter(entries.keys().map(|it| self.output.join(it))));
        let stage = async {
            let guard = files
                .guard(inputs, &tops, saver("may be yours, and is in an output's way"))
                .await?;
            files.stage_sync(local, entries, guard, fetch_progress()).await
        };
        fetch(stage).await?;
        ensure!(
            left_out.is_empty(),
            "other outputs, which have been written, are in the way of {}; `kiln get` can fetch {}",
            left_out.len(),
            left_out[..left_out.len().min(SHOWN_CLASHES)].join(", "),
        );
        Ok(outputs.keys().map(|name| self.output.join(name)).collect())
    }
}

/// The guard of the user's files for `kiln get` and `kiln exec -o`.
pub fn download_guard() -> DownloadGuard {
    let receipts_folder = state_dir().map(|it| it.join("receipts"));
    DownloadGuard::new(saver("may be the only copy, and is to be replaced"), receipts_folder)
}

/// Saves each file in the folder of edits. It says `why` and where even in a pipe, or nobody would find it.
fn saver(why: &'static str) -> Save {
    Box::new(move |path, edit| {
        let no_home =
            || io::Error::other("there is no home folder in which to save it; move or remove it");
        let edits = state_dir().ok_or_else(no_home)?.join("edits");
        let copy = save_edit(&edits, path.file_name().unwrap_or_default(), edit)?;
        let text = format!("warning: {} {why}; it is saved as {}", path.display(), copy.display());
        _ = writeln!(Blocking(io::stderr()), "{}", printable(&text));
        Ok(())
    })
}

/// Lays outputs out as a folder. Also describes those that others are in the way of.
pub async fn arrange(
    client: &Client,
    outputs: &BTreeMap<&Path, &Object>,
) -> Result<(BTreeMap<OsString, Wanted>, Vec<String>)> {
    check_names(outputs)?;
    let (mut entries, mut left_out) = (BTreeMap::new(), Vec::new());
    for (name, object) in outputs {
        if !insert(client, &mut entries, name, object).await? {
            left_out.push(format!("{name:?} ({})", object.handle));
        }
    }
    Ok((entries, left_out))
}

/// What a job has published or else, under the name `result`, a result that is one object.
pub fn outputs_of(joined: &Joined) -> BTreeMap<&Path, &Object> {
    let result = joined.payload().ok().filter(|_| joined.published.is_empty());
    let result = result.filter(|result| json::decode(result).is_ok_and(|value| value.is_string()));
    let result = result.and_then(|result| Some((Path::new("result"), result.objects.first()?)));
    joined.published.iter().map(|(name, object)| (Path::new(name), object)).chain(result).collect()
}

fn check_names<T>(outputs: &BTreeMap<&Path, T>) -> Result<()> {
    for name in outputs.keys() {
        let is_plain = name.components().all(|part| matches!(part, Component::Normal(_)));
        ensure!(is_plain && name.file_name().is_some(), "{name:?} is not a relative path");
    }
    Ok(())
}

/// Puts an output in the folders that its name implies, which may be those of a tree that is an
/// output too. The name must have passed [`check_names`], and come after those above it.
/// Returns false if another output has something else on the way, or at that name.
async fn insert(
    client: &Client,
    mut entries: &mut BTreeMap<OsString, Wanted>,
    name: &Path,
    object: &Object,
) -> Result<bool> {
    for part in name.parent().into_iter().flatten() {
        let outer = entries.entry(part.into()).or_insert(Wanted::Folder(BTreeMap::new()));
        if let Wanted::Item(Item::Folder(tree)) = outer {
            *outer = Wanted::Folder(client.files().entries(tree).await.map_err(Error::from)?);
        }
        let Wanted::Folder(inner) = outer else { return Ok(false) };
        entries = inner;
    }
    let name = name.file_name().unwrap_or_default().into();
    let there = entries.entry(name).or_insert_with(|| Wanted::Item(object.clone().into()));
    Ok(matches!(there, Wanted::Item(Item::File { object: it, .. } | Item::Folder(it))
        if it.handle == object.handle))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder() {
        let check =
            |names: &[&str]| check_names(&names.iter().map(|it| (Path::new(it), ())).collect());
        assert!(check(&["a/b", "a/c", "ab"]).is_ok());
        for names in [&["../a"][..], &["/etc/a"], &["a/../../b"], &[""], &["."]] {
            assert!(check(names).is_err(), "{names:?}");
        }
    }
}
