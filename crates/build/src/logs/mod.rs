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

use crate::error::{At, Result};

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
