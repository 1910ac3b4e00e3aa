//! Why a build did not succeed.

use std::{
    io,
    path::{Path, PathBuf},
};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a build did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The build file is wrong, or has no such target.
    #[error(transparent)]
    BuildFile(#[from] kiln_ninja::Error),
    /// The cluster failed, or refused the job.
    #[error(transparent)]
    Cluster(#[from] kiln_client::Error),
    /// A file on this machine could not be read or written.
    #[error("{}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The build cannot be done as it was asked for, as this sentence says.
    #[error("{0}")]
    Refused(String),
    /// Some steps failed.
    #[error("{} failed", if *count == 1 { "a step".into() } else { format!("{count} steps") })]
    StepsFailed {
        /// How many.
        count: usize,
        /// The exit code of the last, which Ninja makes its own.
        code: u8,
    },
    /// Its deadline has passed.
    #[error("its deadline has passed")]
    Late,
    /// The build was cancelled.
    #[error("interrupted")]
    Interrupted,
}

/// Names the file that an error is about.
pub trait At<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|error| Error::File(path.as_ref().into(), error.into()))
    }
}
