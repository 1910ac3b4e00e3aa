//! Reads this machine's folders into the test host's store. No task is charged for that.

use std::{collections::BTreeMap, fs, path::Path};

use super::{
    ignore::{IGNORE_FILE, IgnoreFile, ignored_by, is_below_strangers_file},
    objects::{self, Stored},
};
use crate::{Blob, Content, Context, Result, Tree, bail};

/// What `kiln run` leaves in a folder that it has written outputs to.
const OUTPUT_MARK: &str = ".kiln-outputs";

/// Leaves out what `kiln run` would.
pub(super) fn store(folder: &Path) -> Result<Tree> {
    let (folder, mut above) = (folder.canonicalize()?, Vec::new());
    for path in Vec::from_iter(folder.ancestors()).into_iter().rev() {
        if let Some(parent) = path.parent().filter(|_| !is_below_strangers_file(path)) {
            above.extend(rules_in(parent)?);
        }
        if let Some(file) = ignored_by(&Vec::from_iter(&above), path, true) {
            bail!("{} excludes it", file.folder.join(IGNORE_FILE).display());
        }
    }
    tree_of(&folder, Some(&Vec::from_iter(&above)))
}

/// Stores a folder of a task's own.
pub(super) fn store_whole(folder: &Path) -> Result<Tree> {
    tree_of(folder, None)
}

fn rules_in(folder: &Path) -> Result<Option<IgnoreFile>> {
    let path = folder.join(IGNORE_FILE);
    let read = || IgnoreFile::parse(folder, &fs::read(&path)?);
    path.is_file().then(read).transpose().context(path.display())
}

/// `above` is the ignore files of the folders above it, or `None` to leave nothing out.
fn tree_of(folder: &Path, above: Option<&[&IgnoreFile]>) -> Result<Tree> {
    let own = if above.is_some() { rules_in(folder)? } else { None };
    let rules = above.map(|above| Vec::from_iter(above.iter().copied().chain(&own)));
    let mut entries = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        let is_folder = entry.file_type()?.is_dir();
        let leaves_out =
            |rules| name == OUTPUT_MARK || ignored_by(rules, &path, is_folder).is_some();
        if !rules.as_deref().is_some_and(leaves_out) {
            entries.insert(name, content_of(&path, rules.as_deref()).context(path.display())?);
        }
    }
    Ok(Tree::from_raw(objects::put(Stored::Tree(entries))))
}

fn content_of(path: &Path, rules: Option<&[&IgnoreFile]>) -> Result<Content> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        return Ok(tree_of(path, rules)?.into());
    }
    if metadata.is_symlink() {
        return Ok(Content::Symlink(fs::read_link(path)?.to_string_lossy().into()));
    }
    #[cfg(unix)]
    let executable = match rules {
        Some(_) => std::os::unix::fs::MetadataExt::mode(&metadata) & 0o100 != 0,
        None => super::attempt::current().executables.has(&metadata),
    };
    #[cfg(not(unix))]
    let executable = false;
    let blob = Blob::from_raw(objects::put(Stored::Blob(fs::read(path)?)));
    Ok(Content::File { blob, executable })
}

#[test]
fn a_folder_is_stored_without_what_ignore_files_in_it_and_above_it_name() -> Result<()> {
    let top = tempfile::tempdir()?;
    fs::create_dir_all(top.path().join("in/old.bak"))?;
    let rules = [(".kilnignore", "*.bak"), ("in/.kilnignore", "b\n!c.bak")];
    for (name, text) in rules.into_iter().chain(["in/a.bak", "in/b", "in/c.bak"].map(|it| (it, "")))
    {
        fs::write(top.path().join(name), text)?;
    }
    assert!(super::tree_from(top.path().join("in/old.bak")).is_err());
    let entries = super::run(async { super::tree_from(top.path().join("in"))?.entries().await })?;
    assert_eq!(Vec::from_iter(entries.iter().map(|it| &*it.name)), [".kilnignore", "c.bak"]);
    Ok(())
}
