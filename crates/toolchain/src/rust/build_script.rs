//! Finds out whether what a build script watches has changed since it ran.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use super::target_folder::{changed, children, modified};
use crate::command;

/// Has a hash of which files a script watched when it ran. Their times do not show that a folder above
/// them has been swapped for another.
const WATCHED_FILE: &str = "kiln-watched";

/// `run` is where Cargo keeps what the script printed, `root` is its package's folder, and `target`
/// is the target folder. Call this just after each build too, so that it sees what a new run watched.
pub(super) fn is_stale(run: &Path, root: &Path, target: &Path) -> bool {
    // Cargo writes this once the script has ended, so the script's own writes do not count.
    let (Some(ran), Ok(printed)) = (modified(&run.join("stderr")), fs::read(run.join("output")))
    else {
        return false;
    };
    let printed = String::from_utf8_lossy(&printed);
    let orders = printed.lines().filter_map(|line| line.trim().strip_prefix("cargo:"));
    let orders = Vec::from_iter(orders.map(|it| it.trim_start_matches(':')));
    let watched = if orders.iter().any(|it| it.starts_with("rerun-if-")) {
        let named = orders.iter().filter_map(|it| it.strip_prefix("rerun-if-changed="));
        walk(named.map(|it| root.join(it)).collect(), |it| !it.starts_with(target))
    } else {
        known_to_git(root).unwrap_or_else(|| walk(vec![root.into()], |it| is_packaged(it, root)))
    };
    // A folder's time shows that something has gone from it.
    let is_swapped =
        |it: &Path| it.symlink_metadata().and_then(|it| it.modified()).ok() > Some(ran);
    let watched = BTreeSet::from_iter(watched.into_iter().filter(|it| !it.starts_with(target)));
    watched.iter().any(|it| changed(it) > Some(ran) || is_swapped(it))
        || !are_as_noted(&watched, run, root, ran)
}

/// Whether the same files are at these paths as when they were first seen after the run.
fn are_as_noted(watched: &BTreeSet<PathBuf>, run: &Path, root: &Path, ran: SystemTime) -> bool {
    let mut hasher = blake3::Hasher::new();
    for path in watched {
        hasher.update(format!("{path:?} {:?}", path.metadata().ok().map(|it| it.ino())).as_bytes());
    }
    // Two packages may have one name, and then each is tried as the root.
    let name = blake3::hash(root.as_os_str().as_bytes()).to_hex();
    let (hash, noted) = (hasher.finalize(), run.join(format!("{WATCHED_FILE}-{}", &name[..16])));
    if modified(&noted) < Some(ran) {
        _ = fs::write(&noted, hash.as_bytes());
    }
    fs::read(noted).is_ok_and(|it| it == hash.as_bytes())
}

/// The package's files that Git does not ignore, and their folders, if it is in a repository.
fn known_to_git(root: &Path) -> Option<Vec<PathBuf>> {
    let list = ["ls-files", "-z", "--cached", "--others", "--exclude-standard"];
    let listed = command("git").current_dir(root).args(list).output().ok()?.stdout;
    let files = listed.split(|&byte| byte == 0).map(|it| Path::new(OsStr::from_bytes(it)));
    let paths = BTreeSet::from_iter(files.flat_map(Path::ancestors));
    let is_listed = paths.contains(Path::new("Cargo.toml"));
    let is_own = |it: &PathBuf| !it.ancestors().take_while(|&it| it != root).any(is_package);
    // Git lists a submodule or a symlink as one entry, so what is in those is found by walking.
    let paths = paths.iter().map(|it| root.join(it)).filter(is_own);
    let (whole, mut paths): (_, Vec<_>) =
        paths.partition(|it| it != root && (it.is_symlink() || it.join(".git").exists()));
    paths.extend(walk(whole, |it| is_packaged(it, root)));
    is_listed.then_some(paths)
}

/// Whether Cargo counts `path` as part of the package at `root`, where there is no repository.
fn is_packaged(path: &Path, root: &Path) -> bool {
    let is_hidden = path.file_name().is_some_and(|it| it.as_bytes().starts_with(b"."));
    let is_output = path == root.join("target") || path.join("CACHEDIR.TAG").exists();
    path == root || !(is_hidden || is_output || is_package(path))
}

fn is_package(folder: &Path) -> bool {
    folder.join("Cargo.toml").exists()
}

/// These paths, and all that is wanted below them. It follows symlinks, as Cargo does.
fn walk(mut unwalked: Vec<PathBuf>, is_wanted: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
    let (mut found, mut entered) = (Vec::new(), BTreeSet::new());
    while let Some(path) = unwalked.pop() {
        if path.metadata().is_ok_and(|it| it.is_dir() && entered.insert((it.dev(), it.ino()))) {
            unwalked.extend(children(&path).filter(|it| is_wanted(it)));
        }
        found.push(path);
    }
    found
}
