//! Where Cargo builds a workspace, and what keeps it from taking other code's files for current.

use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    process::Command,
};

use crate::{CompilerMessages, Error, TARGET, io_error, note};

const LOCK_FILE: &str = "kiln.lock";
const SOURCES_FILE: &str = "kiln-sources.json";

/// The hash of each file that Cargo has read, as it was then.
type Sources = BTreeMap<PathBuf, String>;

/// A target folder that only one workspace uses, and only one build at a time.
pub(super) struct TargetFolder {
    path: PathBuf,
    /// Builds write to the same files, so the next must wait until this one has read them.
    _lock: File,
}

impl TargetFolder {
    /// Waits for other builds of the workspace. `configured` is where Cargo would build it.
    pub(super) fn open(
        configured: &Path,
        workspace: &Path,
        messages: CompilerMessages,
    ) -> Result<Self, Error> {
        let path = unshared(configured, workspace).map_err(io_error(configured))?;
        let lock = path.join(LOCK_FILE);
        let folder = Self { _lock: locked(&lock, messages).map_err(io_error(&lock))?, path };
        folder.forget_if_backdated().map_err(io_error(&folder.path))?;
        folder.note_sources(&Vec::from_iter(folder.sources().into_keys()))?;
        Ok(folder)
    }

    pub(super) fn offer_to(&self, cargo: &mut Command) {
        cargo.env("CARGO_TARGET_DIR", &self.path).env("CARGO_BUILD_BUILD_DIR", &self.path);
        // Only with this does Cargo put a hash in the name of a local package's `cdylib`. Otherwise all
        // packages of one name share a file, and each takes the other's for its own.
        cargo.env("__CARGO_DEFAULT_LIB_METADATA", "kiln");
    }

    /// Records what is now in these files, which Cargo has read or is about to.
    pub(super) fn note_sources(&self, paths: &[PathBuf]) -> Result<(), Error> {
        let mut sources = self.sources();
        // Cargo rewrites what build scripts make, and JSON cannot hold every path.
        for path in paths.iter().filter(|it| !it.starts_with(&self.path) && it.to_str().is_some()) {
            sources.extend(hash(path).map(|hash| (path.clone(), hash)));
        }
        let write = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
            io::Write::write_all(&mut file, &serde_json::to_vec(&sources)?)?;
            file.persist(self.path.join(SOURCES_FILE)).map(drop).map_err(io::Error::from)
        };
        write().map_err(io_error(&self.path))
    }

    fn sources(&self) -> Sources {
        let json = fs::read(self.path.join(SOURCES_FILE)).unwrap_or_default();
        serde_json::from_slice(&json).unwrap_or_default()
    }

    /// Cargo notices only a file that is newer than its last build. So it must build everything
    /// again if an older one has taken a source's place, as after `mv lib.rs.bak lib.rs`.
    fn forget_if_backdated(&self) -> io::Result<()> {
        let modified = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
        let built = modified(&self.path.join(SOURCES_FILE));
        let is_backdated = |(path, known): (PathBuf, String)| {
            modified(&path) <= built && hash(&path).is_some_and(|now| now != known)
        };
        if self.sources().into_iter().any(is_backdated) {
            for profile in [self.path.join(TARGET).join("release"), self.path.join("release")] {
                match fs::remove_dir_all(profile.join(".fingerprint")) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

/// Cargo knows a local package by its path inside the workspace, so it cannot tell two checkouts
/// apart. In a folder that may be shared, each therefore gets one of its own.
fn unshared(configured: &Path, workspace: &Path) -> io::Result<PathBuf> {
    fs::create_dir_all(configured)?;
    let (mut path, workspace) = (configured.canonicalize()?, workspace.canonicalize()?);
    if path != workspace.join("target") {
        let name = blake3::hash(workspace.as_os_str().as_encoded_bytes()).to_hex();
        path.extend(["kiln", &name[..16]]);
    }
    fs::create_dir_all(&path).map(|()| path)
}

fn locked(path: &Path, messages: CompilerMessages) -> io::Result<File> {
    let file = File::options().append(true).create(true).open(path)?;
    // Some network file systems have no locks, which is no reason not to build.
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        if let CompilerMessages::Shown = messages {
            note(&format!("waiting for another build, which has locked {}\n", path.display()));
        }
        file.lock()?;
    }
    Ok(file)
}

fn hash(path: &Path) -> Option<String> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path).ok()?).ok()?;
    Some(hasher.finalize().to_hex()[..32].into())
}
