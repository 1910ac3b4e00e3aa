//! Writes a job's outputs to a folder.
//!
//! A job chooses its outputs' names, and each replaces what an earlier run left. So the folder must
//! be one that Kiln has marked as its own, and no name may lead through another output's symlink.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use kiln_client::{Client, Joined, json};
use kiln_types::Object;

use crate::objects::download;

const MARK: &str = ".kiln-outputs";
const MARK_TEXT: &str =
    "`kiln run` writes a job's outputs here, and replaces any of the same name.\n";

#[derive(clap::Args)]
pub struct OutputArgs {
    /// Where to write what the job publishes, or else a result that is one blob or tree.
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

    /// Gives the path of each output. Earlier ones stay until all of these have arrived.
    pub async fn fetch(&self, client: &Client, joined: &Joined) -> Result<Vec<PathBuf>> {
        let outputs = outputs_of(joined);
        if self.no_fetch || outputs.is_empty() {
            return Ok(Vec::new());
        }
        check_names(&outputs)?;
        self.check()?;
        fs::create_dir_all(&self.output)?;
        fs::write(self.output.join(MARK), MARK_TEXT)?;
        let staging = tempfile::Builder::new().prefix(".fetching-").tempdir_in(&self.output)?;
        for (name, object) in &outputs {
            let path = staging.path().join(name);
            fs::create_dir_all(path.parent().unwrap_or(&path))?;
            download(client, object, &path).await?;
        }
        for entry in fs::read_dir(&staging)?.collect::<Result<Vec<_>, _>>()? {
            let path = self.output.join(entry.file_name());
            replace(&path, &entry.path()).with_context(|| path.display().to_string())?;
        }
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

fn replace(old: &Path, new: &Path) -> io::Result<()> {
    match old.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(old)?,
        Ok(_) if new.is_dir() => fs::remove_file(old)?,
        _ => {}
    }
    fs::rename(new, old)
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
