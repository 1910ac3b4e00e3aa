//! What to build, and where its steps may run.

use std::{path::PathBuf, time::Instant};

use kiln_types::JobOptions;

/// What to build, and how.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The build folder.
    pub folder: PathBuf,
    /// The build file's path from there.
    pub file: String,
    /// If there are none, the build file's defaults are built.
    pub targets: Vec<String>,
    /// The build stops once this many steps have failed. Zero is no limit.
    pub max_failures: u32,
    /// Whether only to say which steps are stale.
    pub is_dry_run: bool,
    /// How many steps may run on this machine at once.
    pub local_jobs: usize,
    /// The flags of the `make` that has started the build, if its jobserver is to limit those steps too.
    pub makeflags: String,
    /// The user's own limit on open files, if this process has raised that. Steps here get it back.
    pub open_file_limit: Option<u64>,
    /// Whether console steps write only to standard error.
    pub spares_stdout: bool,
    /// When a step that may go to the farm does go.
    pub strategy: Strategy,
    /// Globs for the rules, programs and outputs of steps that must run on this machine.
    pub local: Vec<String>,
    /// The same, for steps that may go to the farm although they are not compiles, links or archives.
    pub remote: Vec<String>,
    /// Whether any run of those steps on the same files will do, so that users share their results.
    pub declares_shared: bool,
    /// Whether to reuse no result from the farm.
    pub never_reuses: bool,
    /// A handle or a folder. The default is a capture of this machine.
    pub image: Option<String>,
    /// The absolute paths of more files and folders to send.
    pub dirs: Vec<String>,
    /// Globs for the files that may be uploaded although Git does not track them.
    pub uploads: Vec<String>,
    /// More environment variables for steps on the farm, each as `NAME` or `NAME=VALUE`.
    pub variables: Vec<String>,
    /// Whether the steps that `remote` names may go without the variables that are not sent.
    pub drops_variables: bool,
    /// An absolute path of this machine, and the one at which steps on the farm see that folder.
    pub mapping: Option<(String, String)>,
    /// Whether to share compiles with checkouts at other paths, unless there is a `mapping`.
    pub shares: bool,
    /// The name of the build's job, who may see it, and how urgent it is.
    pub job: JobOptions,
    /// When its deadline passes. The caller must interrupt it then.
    pub due: Option<Instant>,
    /// Files and folders that are never sent, such as the cluster's credential.
    pub private: Vec<PathBuf>,
}

/// When a step that may go to the farm does go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Strategy {
    /// When there is more work than this machine can run at once.
    #[default]
    Auto,
    /// Always.
    Remote,
    /// Never.
    Local,
}
