//! A node's folder: which format it is in, and that one process at a time uses it.
//!
//! The format is the name of an empty file, so that damage to the disk cannot change it. Each part of the
//! folder converts or drops its own old files as it opens them. So an upgrade only renames that file,
//! which is atomic, and from then on keeps earlier releases out.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, bail, ensure};
use kiln_protocol::Leaders;
use kiln_types::ShardId;
use kiln_upgrade::{FORMAT_VERSION, OLDEST_FORMAT};
use tokio::{task::spawn_blocking, time::sleep};

const FORMAT_PREFIX: &str = "format-v";
/// Marks a folder whose node has yet to hear from a leader. If its cluster turns out to run another
/// release, that release can still have the folder, unless there is data in it.
const UNJOINED_PREFIX: &str = "unjoined-v";
pub(crate) const REUSE_DIR: &str = "reuse";
const REUSE_SINCE_FILE: &str = "reuse-since";
/// The kernel lets go of a lock a moment after its process is seen to have ended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_MARK_EVERY: Duration = Duration::from_secs(1);
const CHECK_PLACE_EVERY: Duration = Duration::from_millis(200);

/// Refuses a folder whose format this release cannot read, or cannot tell. An empty one is in any format.
pub(crate) fn check_format(dir: &Path) -> Result<()> {
    let (shown, mut formats) = (dir.display(), marks(dir, FORMAT_PREFIX)?);
    if formats.is_empty() && has_data(dir)? {
        formats = marks(dir, UNJOINED_PREFIX)?;
        ensure!(
            !formats.is_empty(),
            "`dir`: {shown} has data, but no `{FORMAT_PREFIX}N` file to say its format; make an empty \
             file with the name that the other nodes' folders have, or use an empty folder"
        );
    }
    if formats.is_empty() && marks(dir, UNJOINED_PREFIX)?.is_empty() {
        let (reuse, cache) = (dir.join(REUSE_DIR), dir.join("store/cache"));
        let are_own = [is_reuse_store(&marks(&reuse, "")?), is_chunk_cache(&marks(&cache, "")?)];
        for (emptied, is_own) in [reuse, cache].into_iter().zip(are_own) {
            ensure!(
                is_own,
                "`dir`: {shown} is not marked as a node's, and a node would empty {}; use an empty folder",
                emptied.display()
            );
        }
    }
    for found in formats {
        ensure!(
            found.parse().is_ok_and(|it| (OLDEST_FORMAT..=FORMAT_VERSION).contains(&it)),
            "{shown} is in disk format {found}, and this release reads formats {OLDEST_FORMAT} to \
             {FORMAT_VERSION}; run the release that wrote it"
        );
    }
    Ok(())
}

/// Whether a folder of these names has only what a reuse store writes: tables, and its tally of openings.
/// A cache that has outlived the rest of a node's folder must not keep the node from starting.
fn is_reuse_store(names: &[String]) -> bool {
    let is_table = |name: &str| name.len() == 16 && name.bytes().all(|it| it.is_ascii_hexdigit());
    names.iter().all(|name| is_table(name) || name == "unfinished-openings")
}

/// The same for the cache of chunks, which has numbered files and their indexes.
fn is_chunk_cache(names: &[String]) -> bool {
    const INDEX: &str = ".index-v1";
    let is_numbered = |name: &String| name.trim_end_matches(INDEX).parse::<u32>().is_ok();
    let has_index = names.iter().any(|name| name.ends_with(INDEX));
    names.is_empty() || has_index && names.iter().all(is_numbered)
}

/// Whether the folder has a replica or a pack. All else in it may be lost.
fn has_data(dir: &Path) -> Result<bool> {
    let mut folders = vec![dir.join("ledger")];
    let store = dir.join("store");
    folders.extend(marks(&store, "packs-")?.iter().map(|it| store.join(format!("packs-{it}"))));
    folders.iter().try_fold(false, |found, it| Ok(found || !marks(it, "")?.is_empty()))
}

/// What follows `prefix` in each name in `dir` that has it. A folder that is not there has none.
fn marks(dir: &Path, prefix: &str) -> Result<Vec<String>> {
    let names = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        listed => {
            listed.and_then(|all| all.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>())
        }
    };
    let names = names.with_context(|| format!("`dir`: cannot use {}", dir.display()))?;
    Ok(names.iter().filter_map(|it| Some(it.to_str()?.strip_prefix(prefix)?.into())).collect())
}

/// Users' private files are stored here. A folder that is open only to a group was meant to be.
fn keep_others_out(dir: &File) -> io::Result<()> {
    match dir.metadata()?.permissions().mode() {
        mode if mode & 0o007 == 0 => Ok(()),
        // Closing `/tmp` would break the machine.
        mode if mode & 0o1000 != 0 => Err(io::Error::other("it is shared; give the node its own")),
        mode => dir.set_permissions(fs::Permissions::from_mode(mode & !0o077)),
    }
}

/// Locks the folder for as long as the returned file is open, and marks it with this release's format.
pub(crate) fn lock(dir: &Path) -> Result<File> {
    let (deadline, shown) = (Instant::now() + LOCK_TIMEOUT, dir.display());
    let open = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let lock = open.with_context(|| format!("`dir`: cannot use {shown}"))?;
    while let Err(error) = lock.try_lock() {
        if let TryLockError::Error(error) = error {
            bail!("`dir`: cannot lock {shown} against a second node: {error}; use a local disk");
        }
        ensure!(
            Instant::now() < deadline,
            "`dir`: another node is running in {shown}; give each its own"
        );
        std::thread::sleep(LOCK_TIMEOUT / 100);
    }
    // Another release may have had the folder while this one waited for it.
    check_format(dir)?;
    if let Err(error) = keep_others_out(&lock) {
        tracing::warn!(%error, ?dir, "cannot close the node's folder to this machine's other users");
    }
    match marks(dir, FORMAT_PREFIX)?.is_empty() {
        // A node with a full or failing disk can still compute.
        true => mark(dir, UNJOINED_PREFIX).unwrap_or_else(|error| {
            tracing::warn!(%error, ?dir, "cannot write to the node's folder");
        }),
        false => mark(dir, FORMAT_PREFIX)
            .with_context(|| format!("`dir`: cannot mark {shown} as format {FORMAT_VERSION}"))?,
    }
    Ok(lock)
}

/// Ends the process once `dir` no longer leads to the folder of `lock`. A node reaches its files by
/// their paths, so it would otherwise write over those of the next node there. The check runs from time
/// to time, and is returned for a writer that must make it first.
pub(crate) fn stay_in_place(dir: PathBuf, lock: File) -> Result<Arc<dyn Fn() + Send + Sync>> {
    let check = Arc::new(move || {
        let inode = |it: fs::Metadata| (it.dev(), it.ino());
        let has_gone = match (dir.metadata().map(inode), lock.metadata().map(inode)) {
            (Ok(there), Ok(locked)) => there != locked,
            // A node whose disk only fails can still compute.
            (there, _) => there.is_err_and(|it| it.kind() == io::ErrorKind::NotFound),
        };
        if has_gone {
            tracing::error!(?dir, "the node's folder was deleted, moved or replaced; stopping");
            std::process::exit(1);
        }
    });
    let repeated = check.clone();
    std::thread::Builder::new().name("folder".into()).spawn(move || {
        loop {
            std::thread::sleep(CHECK_PLACE_EVERY);
            repeated();
        }
    })?;
    Ok(check)
}

/// Gives a new folder its lasting mark, once a leader has shown that the cluster runs this release.
pub(crate) async fn mark_once_joined(dir: PathBuf, leaders: Leaders) {
    _ = leaders.watch(ShardId(0)).wait_for(Option::is_some).await;
    loop {
        let dir = dir.clone();
        match spawn_blocking(move || mark(&dir, FORMAT_PREFIX)).await {
            Ok(Err(error)) => tracing::debug!(%error, "cannot mark the node's folder"),
            _ => return,
        }
        sleep(RETRY_MARK_EVERY).await;
    }
}

/// Leaves the folder with one mark, of this release's format. A folder that has it already is not written to.
fn mark(dir: &Path, prefix: &str) -> Result<()> {
    let (new, mut found) = (dir.join(format!("{prefix}{FORMAT_VERSION}")), Vec::new());
    for prefix in [UNJOINED_PREFIX, FORMAT_PREFIX] {
        found.extend(marks(dir, prefix)?.iter().map(|it| dir.join(format!("{prefix}{it}"))));
    }
    match &found[..] {
        [only] if *only == new => return Ok(()),
        [] => drop(File::create(&new)?),
        // Unlike a new file, a new name needs no room on the disk.
        _ => found.iter().try_for_each(|old| fs::rename(old, &new))?,
    }
    Ok(File::open(dir)?.sync_all()?)
}

/// When the node last started without a folder of reusable results, in time since 1970. Call this
/// before that folder is opened.
pub(crate) fn results_kept_since(dir: &Path) -> Duration {
    let (path, now) = (dir.join(REUSE_SINCE_FILE), UNIX_EPOCH.elapsed().unwrap_or_default());
    if !dir.join(REUSE_DIR).exists() {
        _ = fs::write(path, now.as_millis().to_string());
        return now;
    }
    let noted = fs::read_to_string(path).ok().and_then(|text| text.parse().ok());
    noted.map(Duration::from_millis).filter(|&noted| noted <= now).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Locks a folder that has these files. Returns its marks afterwards, or the error.
    fn check(files: &[&str]) -> Result<Vec<String>, String> {
        let dir = tempfile::tempdir().unwrap();
        for file in files.iter().map(|it| dir.path().join(it)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "").unwrap();
        }
        let list = || {
            Vec::from_iter(
                marks(dir.path(), "").unwrap().into_iter().filter(|it| it.contains("-v")),
            )
        };
        let (before, locked) = (list(), lock(dir.path()));
        assert!(locked.is_ok() || list() == before, "a refused folder must stay as it is");
        locked.map(|_| list()).map_err(|error| error.to_string())
    }

    #[test]
    fn a_folder_that_everybody_may_read_is_closed() {
        let dir = tempfile::tempdir().unwrap();
        for (before, after) in [(0o755, 0o700), (0o750, 0o750)] {
            fs::set_permissions(&dir, fs::Permissions::from_mode(before)).unwrap();
            let mode = lock(dir.path()).unwrap().metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o777, after);
        }
    }

    #[test]
    fn an_older_folder_is_marked_so_that_its_release_refuses_it() {
        let marked = Ok(vec![format!("format-v{FORMAT_VERSION}")]);
        assert_eq!(check(&["format-v7", "ledger/shard-0.log"]), marked);
        assert_eq!(check(&["format-v7", "unjoined-v8"]), marked);
    }

    #[test]
    fn a_new_folder_is_left_open_to_other_releases_until_it_has_data_or_has_joined() {
        let unjoined = Ok(vec![format!("unjoined-v{FORMAT_VERSION}")]);
        assert_eq!(check(&[]), unjoined);
        assert_eq!(check(&["unjoined-v99", "store/reserve"]), unjoined);
        assert_eq!(check(&["unjoined-v8", "ledger/shard-0.log"]), unjoined);
        assert!(check(&["unjoined-v99", "ledger/shard-0.log"]).unwrap_err().contains("format 99"));
    }

    #[test]
    fn a_format_that_is_newer_too_old_or_unknown_is_refused() {
        for marks in
            [&["format-v99"][..], &["format-v4"], &["format-vx"], &["format-v7", "format-v99"]]
        {
            assert!(check(marks).unwrap_err().contains("is in disk format"), "{marks:?}");
        }
        for data in ["ledger/shard-0.log", "store/packs-v1/a.seg"] {
            assert!(check(&[data]).unwrap_err().contains("has data, but no"), "{data}");
        }
    }

    #[test]
    fn a_users_folder_is_refused_if_a_node_would_empty_part_of_it() {
        for file in ["reuse/notes", "store/cache/prices", "store/cache/2024"] {
            assert!(check(&[file]).unwrap_err().contains("would empty"), "{file}");
            assert!(check(&[file, "unjoined-v10"]).is_ok());
        }
    }

    #[test]
    fn a_nodes_own_caches_are_no_reason_to_refuse_a_folder() {
        let own = ["reuse/00c0ffee00c0ffee/database/1", "store/cache/7", "store/cache/7.index-v1"];
        assert!(check(&own).is_ok());
        for users in ["reuse/notes", "store/cache/prices"] {
            assert!(check(&[&own[..], &[users]].concat()).unwrap_err().contains("would empty"));
        }
    }

    #[test]
    fn a_folder_that_cannot_be_listed_is_not_taken_for_an_empty_one() {
        let dir = tempfile::tempdir().unwrap();
        let circle = dir.path().join("circle");
        std::os::unix::fs::symlink(&circle, &circle).unwrap();
        assert!(check_format(&circle).is_err() && check_format(&dir.path().join("new")).is_ok());
    }
}
