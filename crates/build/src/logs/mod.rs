//! Ninja's own two logs. Kiln reads and extends them, so that the tools can take turns in a folder.

mod commands;
mod deps;

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

pub use commands::{CommandLog, Entry};
pub use deps::DepsLog;
use kiln_ninja::Deps;

use crate::{
    error::{At, Result},
    project::Project,
};

/// The files that Ninja keeps for itself, which no step is shown.
pub const NAMES: [&str; 3] = [".ninja_log", ".ninja_deps", ".ninja_lock"];

pub struct Logs {
    pub commands: CommandLog,
    pub deps: DepsLog,
}

impl Logs {
    pub fn load(folder: &Path) -> Result<Self> {
        let (commands, deps) = rayon::join(
            || CommandLog::load(folder.join(NAMES[0])),
            || DepsLog::load(folder.join(NAMES[1])),
        );
        Ok(Self { commands: commands?, deps: deps? })
    }

    /// Loads the logs, after compacting them if Ninja would.
    pub fn open(project: &Project, is_dry_run: bool) -> Result<Self> {
        let folder = project.log_folder();
        let logs = Self::load(&folder)?;
        if is_dry_run {
            return Ok(logs);
        }
        fs::create_dir_all(&folder).at(&folder)?;
        if !logs.commands.is_long() {
            return Ok(logs);
        }
        logs.recompact(project)?;
        Self::load(&folder)
    }

    /// Forgets the outputs that are gone from both the build file and the disk. A file that is put at
    /// such a path later is not the build's to remove.
    pub fn recompact(self, project: &Project) -> Result<()> {
        let maker = |output: &str| project.manifest.producer(project.manifest.find(output)?);
        self.commands.rewrite(|it, _| maker(it).is_some() || project.modified_ns(it).is_some())?;
        let step = |output: &str| project.step(maker(output)?);
        self.deps.rewrite(|it| step(it).is_some_and(|it| it.command.deps != Deps::None))
    }
}

/// A log's file, which is not touched until there is something to add.
struct LogFile {
    path: PathBuf,
    /// How much of it was whole when it was read. The rest is cut off before anything is added.
    valid_bytes: u64,
    opened: Option<File>,
}

impl LogFile {
    fn read(path: PathBuf) -> Result<(Self, Vec<u8>)> {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.at(&path)?,
        };
        Ok((Self { path, valid_bytes: 0, opened: None }, bytes))
    }

    fn append(&mut self, header: &[u8], bytes: &[u8]) -> Result<()> {
        let mut file = self.opened.take().map_or_else(|| self.open(header), Ok).at(&self.path)?;
        file.write_all(bytes).at(&self.path)?;
        self.valid_bytes = self.valid_bytes.max(header.len() as u64) + bytes.len() as u64;
        self.opened = Some(file);
        Ok(())
    }

    fn open(&self, header: &[u8]) -> io::Result<File> {
        fs::create_dir_all(self.path.with_file_name(""))?;
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        file.set_len(self.valid_bytes)?;
        if self.valid_bytes == 0 {
            file.write_all(header)?;
        }
        Ok(file)
    }

    /// Replaces the whole file, if there is one.
    fn replace(self, bytes: &[u8]) -> Result<()> {
        let replace = || {
            let mut builder = tempfile::Builder::new();
            builder.permissions(PermissionsExt::from_mode(0o666));
            let mut file = builder.tempfile_in(self.path.with_file_name(""))?;
            file.write_all(bytes)?;
            file.persist(&self.path).map(drop).map_err(io::Error::from)
        };
        if self.path.exists() { replace().at(&self.path) } else { Ok(()) }
    }
}
