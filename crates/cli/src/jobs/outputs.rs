//! Writes a job's outputs to a folder.
//!
//! A job chooses its outputs' names, and each output replaces what an earlier run left under that
//! name. So the folder must be one that Kiln has marked as its own, and no name may lead through
//! another output's symlink.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs, io,
    path::{Component, Path, PathBuf},
};

use anyhow::{Result, ensure};
use kiln_client::{Client, Joined, json};
use kiln_store::{LocalPath, Wanted};
use kiln_types::Object;

use crate::{objects::until_signalled, output};

const MARK: &str = ".kiln-outputs";
const MARK_TEXT: &str =
    "`kiln run` writes a job's outputs here, and replaces any of the same name.\n";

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
        let is_free = match fs::read_dir(&self.output) {
            Ok(mut entries) => entries.next().is_none() || self.output.join(MARK).exists(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        let advice = "outputs replace what has their name, so give --output a new or empty folder";
        ensure!(self.no_fetch || is_free, "{} is in use; {advice}", self.output.display());
        Ok(())
    }

    /// Fetches the outputs, and returns their paths. Earlier outputs stay until all the new ones
    /// have arrived, and files that are already up to date are not touched.
    pub async fn fetch(&self, client: &Client, joined: &Joined) -> Result<Vec<PathBuf>> {
        let outputs = outputs_of(joined);
        if self.no_fetch || outputs.is_empty() {
            return Ok(Vec::new());
        }
        check_names(&outputs)?;
        self.check()?;
        fs::create_dir_all(&self.output)?;
        fs::write(self.output.join(MARK), MARK_TEXT)?;
        let local = LocalPath { honours_ignore_files: false, ..client.local_path(&self.output) };
        let counter = output::byte_counter("fetching");
        let progress = move |bytes| counter.set_position(bytes);
        until_signalled(client.store().sync(local, nested(&outputs), progress)).await?;
        Ok(outputs.keys().map(|name| self.output.join(name)).collect())
    }
}

fn outputs_of(joined: &Joined) -> BTreeMap<&Path, &Object> {
    let result = joined.payload().ok().filter(|_| joined.published.is_empty());
    let result = result.filter(|result| json::decode(result).is_ok_and(|value| value.is_string()));
    let result = result.and_then(|result| Some((Path::new("result"), result.objects.first()?)));
    joined.published.iter().map(|(name, object)| (Path::new(name), object)).chain(result).collect()
}

fn check_names<T>(outputs: &BTreeMap<&Path, T>) -> Result<()> {
    for name in outputs.keys() {
        let is_plain = name.components().all(|part| matches!(part, Component::Normal(_)));
        let is_inside_another = name.ancestors().skip(1).any(|outer| outputs.contains_key(outer));
        ensure!(is_plain && name.file_name().is_some(), "{name:?} is not a relative path");
        ensure!(!is_inside_another, "{name:?} is inside another output");
    }
    Ok(())
}

/// Groups outputs into the folders that their names imply. The names must have passed
/// [`check_names`].
fn nested(outputs: &BTreeMap<&Path, &Object>) -> BTreeMap<OsString, Wanted> {
    let (mut entries, mut folders) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
    for (name, &object) in outputs {
        let mut parts = name.components();
        let Some(first) = parts.next().map(|part| part.as_os_str().to_owned()) else { continue };
        let rest = parts.as_path();
        if rest.as_os_str().is_empty() {
            entries.insert(first, Wanted::Item(object.clone().into()));
        } else {
            folders.entry(first).or_default().insert(rest, object);
        }
    }
    entries
        .extend(folders.into_iter().map(|(name, inside)| (name, Wanted::Folder(nested(&inside)))));
    entries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder() {
        let check =
            |names: &[&str]| check_names(&names.iter().map(|it| (Path::new(it), ())).collect());
        assert!(check(&["a/b", "a/c", "ab"]).is_ok());
        for names in [&["../a"][..], &["/etc/a"], &["a/../../b"], &[""], &["."], &["a", "a/link/b"]]
        {
            assert!(check(names).is_err(), "{names:?}");
        }
    }
}
