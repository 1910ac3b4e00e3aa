//! The parts of a repository that a step which asks it depends on.

use std::{collections::BTreeSet, fs, path::Path};

use crate::paths;

/// Between them, these say which objects Git would read. Those never change.
const GIT_PARTS: [&str; 11] = [
    "HEAD",
    "config",
    "config.worktree",
    "index",
    "info",
    "logs/HEAD",
    "modules",
    "packed-refs",
    "refs",
    "reftable",
    "shallow",
];
/// The Git parts that count with all that is in them.
const GIT_FOLDERS: [&str; 3] = ["info", "refs", "reftable"];

/// The parts of the repository in `folder`, whether or not they exist.
pub(super) fn parts_of(folder: &str) -> Vec<String> {
    let parts = match paths::split(folder).1 {
        ".hg" => {
            &["bookmarks", "branch", "dirstate", "hgrc", "localtags", "store/00changelog.i"][..]
        }
        ".jj" => &["repo/op_heads/heads"],
        ".svn" => &["wc.db"],
        _ => &GIT_PARTS,
    };
    parts.iter().map(|it| paths::join(folder, it)).collect()
}

/// Adds all that is now inside those of `places` that are a Git repository's parts.
pub fn with_inner_parts(places: Vec<String>) -> BTreeSet<String> {
    let mut all = BTreeSet::from_iter(places);
    let repositories = all.iter().filter_map(|it| it.strip_suffix("/packed-refs"));
    let mut unvisited = Vec::from_iter(repositories.flat_map(folders_of));
    while let Some((folder, has_modules)) = unvisited.pop() {
        if has_modules && Path::new(&folder).join("HEAD").is_file() {
            all.extend(parts_of(&folder));
            unvisited.extend(folders_of(&folder));
            continue;
        }
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let place = entry.path().to_string_lossy().into_owned();
            match entry.file_type().is_ok_and(|it| it.is_dir()) {
                true => unvisited.push((place, has_modules)),
                false => _ = all.insert(place),
            }
        }
        all.insert(folder);
    }
    all
}

/// The folders of a Git repository to look into, and whether each has submodules' repositories.
fn folders_of(repository: &str) -> impl Iterator<Item = (String, bool)> {
    let own = GIT_FOLDERS.into_iter().map(|it| (paths::join(repository, it), false));
    own.chain([(paths::join(repository, "modules"), true)])
}
