//! Copies what cannot be computed again out of a running cluster, and into a new one.
//!
//! ```text
//! manifest      names, quotas, shares, limits, pins and pinned jobs, behind a version and a checksum
//! data/HASH     records: objects' chunks and Merkle nodes, and the pages of jobs
//! ```
//!
//! A record is named by its hash and stored once. No file is ever changed, and none is deleted until a
//! manifest that does without it has replaced the last. So an interrupted backup harms nothing.
//! Every later release must open this folder. `journal/backup.md` says why it is as it is.

mod data_file;
mod fetch;
mod folder;
mod listing;
mod manifest;
mod name_changes;
mod names;
mod record;
mod records;
mod restore;
mod save;
#[cfg(test)]
mod tests;
mod walk;

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::Serialize;

pub use crate::{name_changes::NameChanges, names::Names, restore::Backup, save::save};

/// What a backup has, or what a restore has brought back.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// When the backup began.
    pub taken_unix_ms: u64,
    /// People who may use the cluster.
    pub users: usize,
    /// People who are revoked.
    pub revoked: usize,
    /// Pins of objects.
    pub pins: usize,
    /// Pinned jobs.
    pub jobs: usize,
    /// Pinned jobs that had not ended, and so are left out.
    pub live_jobs: usize,
    /// The size of the backup's files.
    pub stored_bytes: u64,
    /// What was fetched from the cluster, or sent to it.
    pub copied_bytes: u64,
    /// The backup's files that were found damaged or missing.
    pub damaged_files: Vec<String>,
    /// The pins and jobs that could not be copied whole. They are not counted above.
    pub missing: Vec<Missing>,
}

/// Something that could not be copied whole.
#[derive(Clone, Debug, Serialize)]
pub struct Missing {
    /// What sort of thing it is.
    pub kind: MissingKind,
    /// A handle, a job's id, or the sort of setting.
    pub what: String,
    /// Whose it is.
    pub user: String,
    /// The pin's label, or the job's name.
    pub name: String,
    /// What is wrong.
    pub reason: String,
    /// For a job that is restored all the same, the handles of the outputs and logs that it lacks.
    pub objects: Vec<String>,
}

/// What can be [`Missing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it")]
pub enum MissingKind {
    Pin,
    Job,
    Setting,
}

impl Missing {
    fn new(kind: MissingKind, what: &str, user: &str, name: &str, reason: &str) -> Self {
        let [what, user, name, reason] = [what, user, name, reason].map(String::from);
        Self { kind, what, user, name, reason, objects: Vec::new() }
    }
}

/// Why a backup or a restore stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error(transparent)]
    Cluster(kiln_client::Error),
    #[error("cannot use {}", .0.display())]
    Io(PathBuf, #[source] io::Error),
    #[error("{} has other files; give a new or empty folder, or one that has a backup", .0.display())]
    InUse(PathBuf),
    #[error("another backup or restore is using {}; wait for it to end", .0.display())]
    Busy(PathBuf),
    #[error("{} is the backup of another cluster, or of this one before it was restored; use a new folder", .0.display())]
    OtherCluster(PathBuf),
    #[error("a forced recovery may have lost {1} pins or jobs of which {path} has the only copy; restore it, or back up into a new folder", path = .0.display())]
    Ahead(PathBuf, usize),
    #[error("{} has no manifest, so it is not a backup, or its first run never finished", .0.display())]
    NoManifest(PathBuf),
    #[error("{} is damaged, so nothing can be restored from its folder; to back up into that again, delete this file", .0.display())]
    DamagedManifest(PathBuf),
    #[error("{} is in format {format}, which is later than this release's; use the release that wrote it", .path.display())]
    LaterFormat { path: PathBuf, format: u32 },
    #[error("a file in {} was changed or damaged while it was in use; run this again", .0.display())]
    Changed(PathBuf),
    #[error("line {} of {} is damaged; delete it, and afterwards revoke again whoever it was about", .1, .0.display())]
    DamagedNameChange(PathBuf, usize),
    #[error("the credential of `{0}` has been revoked; {1}")]
    RevokedCredential(String, &'static str),
}

type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// A stable name, for scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Cluster(error) => error.code(),
            Self::Io(..) | Self::DamagedNameChange(..) => "io",
            Self::InUse(_) | Self::OtherCluster(_) | Self::Ahead(..) => "folder_in_use",
            Self::Busy(_) => "backup_busy",
            Self::NoManifest(_) => "no_backup",
            Self::DamagedManifest(_) | Self::Changed(_) => "backup_damaged",
            Self::LaterFormat { .. } => "version_mismatch",
            Self::RevokedCredential(..) => "revoked",
        }
    }

    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |error| Self::Io(path.into(), error)
    }
}

impl<T: Into<kiln_client::Error>> From<T> for Error {
    fn from(error: T) -> Self {
        Self::Cluster(error.into())
    }
}
