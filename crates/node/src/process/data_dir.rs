//! A node's folder: which format it is in, and that one process at a time uses it.
//!
//! The format is the name of an empty file, so that damage to the disk cannot change it.

use std::{
    fs::{self, File, TryLockError},
    path::Path,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, ensure};
use kiln_types::DISK_VERSION;

const FORMAT_PREFIX: &str = "format-v";
pub(crate) const REUSE_DIR: &str = "reuse";
const REUSE_SINCE_FILE: &str = "reuse-since";
/// The kernel lets go of a lock a moment after its process is seen to have ended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Refuses a folder that another release wrote in another format. An empty one is in any format.
pub(crate) fn check_format(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let Some(found) = name.to_str().and_then(|name| name.strip_prefix(FORMAT_PREFIX)) else {
            continue;
        };
        ensure!(
            found == DISK_VERSION.to_string(),
            "{} is in disk format {found}, and this release reads format {DISK_VERSION}; \
             run the release that wrote it",
            dir.display()
        );
    }
    Ok(())
}

/// Marks the folder with this release's format, and locks it for as long as the returned file is
/// open.
pub(crate) fn lock(dir: &Path) -> Result<File> {
    let open = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let lock = open.with_context(|| format!("`dir`: cannot use {}", dir.display()))?;
    let (deadline, shown) = (Instant::now() + LOCK_TIMEOUT, dir.display());
    while let Err(TryLockError::WouldBlock) = lock.try_lock() {
        ensure!(
            Instant::now() < deadline,
            "`dir`: another node is running in {shown}; give each its own"
        );
        std::thread::sleep(LOCK_TIMEOUT / 100);
    }
    // A node with a full or failing disk can still compute.
    if let Err(error) = File::create(dir.join(format!("{FORMAT_PREFIX}{DISK_VERSION}"))) {
        tracing::warn!(%error, ?dir, "cannot write to the node's folder");
    }
    Ok(lock)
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
