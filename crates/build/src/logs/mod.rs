//! Ninja's own two logs. Kiln reads and extends them, so that the tools can take turns in a folder.

mod commands;
mod deps;

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

pub use commands::CommandLog;
pub use deps::DepsLog;
use kiln_ninja::Deps;

use crate::{
    error::{At, Result},
    project::{Project, modified_ns},
};

pub struct Logs {
    pub commands: CommandLog,
    pub deps: DepsLog,
}

impl Logs {
    pub fn load(folder: &Path) -> Result<Self> {
        let (commands, deps) = rayon::join(
            || CommandLog::load(folder.join(".ninja_log")),
            || DepsLog::load(folder.join(".ninja_deps")),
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

/// Tells the time by the build folder's file system, whose clock may not be this machine's. Like
/// Ninja, it writes to a file and reads that file's time. This one has no name, so no step sees it
/// and no kill leaves it behind.
pub struct Clock {
    folder: PathBuf,
    file: Option<File>,
}

impl Clock {
    pub fn new(project: &Project) -> Self {
        Self { folder: project.log_folder(), file: None }
    }

    pub fn now_ns(&mut self) -> Result<i64> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.folder).at(&self.folder)?),
        };
        let metadata = file.write_all_at(b".", 0).and_then(|()| file.metadata());
        Ok(modified_ns(&metadata.at(&self.folder)?))
    }
}

/// A log's file, which is not touched until there is something to add.
///
/// A step may build in the same folder, as `meson test` does, or rewrite the logs, as CMake does.
/// So the file is opened for each addition, and is read again if it has changed in between.
struct LogFile {
    path: PathBuf,
    /// Its inode and its length, as this process last read or left it.
    seen: Option<(u64, u64)>,
    /// How much of it is whole. The rest is cut off before anything is added.
    valid_bytes: u64,
}

impl LogFile {
    fn read(path: PathBuf) -> Result<(Self, Vec<u8>)> {
        let mut bytes = Vec::new();
        let read =
            File::open(&path).and_then(|mut it| it.read_to_end(&mut bytes).and(it.metadata()));
        let seen = match read {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            read => Some((read.at(&path)?.ino(), bytes.len() as u64)),
        };
        Ok((Self { path, seen, valid_bytes: 0 }, bytes))
    }

    /// Opens it for one addition, and keeps other builds by Kiln from adding until that is done.
    /// Also says whether it must be read again first.
    fn open(&self) -> Result<(File, bool)> {
        let file = File::options().append(true).create(true).open(&self.path).at(&self.path)?;
        // A file system without locks leaves two builds at once as unsafe as they are under Ninja.
        _ = file.lock();
        let metadata = file.metadata().at(&self.path)?;
        Ok((file, self.seen != Some((metadata.ino(), metadata.len()))))
    }

    fn append(&mut self, mut file: File, header: &[u8], bytes: &[u8]) -> Result<()> {
        let bytes = [if self.valid_bytes == 0 { header } else { &[] }, bytes].concat();
        let seen = self.seen.take();
        if seen.is_some_and(|it| it.1 > self.valid_bytes) {
            file.set_len(self.valid_bytes).at(&self.path)?;
        }
        // A process that is being started shares the lock until its `exec`, unless it is given up.
        file.write_all(&bytes).map(|()| _ = file.unlock()).at(&self.path)?;
        self.valid_bytes += bytes.len() as u64;
        self.seen = seen.map(|it| (it.0, self.valid_bytes));
        Ok(())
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
