//! Where Cargo builds a workspace, and what keeps it from taking other code's files for current.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use super::cargo::cargo_home;
use crate::{CompilerMessages, Error, TARGET, io_error, note};

const LOCK_FILE: &str = "kiln.lock";
const SOURCES_FILE: &str = "kiln-sources.json";

/// The hash of each file that Cargo has read, as it was then.
type Sources = BTreeMap<PathBuf, String>;

/// A target folder that only one workspace uses, and only one build at a time.
pub(super) struct TargetFolder {
    path: PathBuf,
    workspace: PathBuf,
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
        let _lock = locked(&lock, messages).map_err(io_error(&lock))?;
        let folder = Self { path, workspace: workspace.into(), _lock };
        folder.forget_if_backdated().map_err(io_error(&folder.path))?;
        folder.note_sources(&Vec::from_iter(folder.sources().into_keys()))?;
        Ok(folder)
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn offer_to(&self, cargo: &mut Command) {
        cargo.env("CARGO_TARGET_DIR", &self.path).env("CARGO_BUILD_BUILD_DIR", &self.path);
        // Only with this does Cargo put a hash in the name of a local package's `cdylib`. Otherwise all
        // packages of one name share a file, and each takes the other's for its own.
        cargo.env("__CARGO_DEFAULT_LIB_METADATA", "kiln");
    }

    /// Records what is now in `paths`, and in any source of a compiled crate that is new to it.
    pub(super) fn note_sources(&self, paths: &[PathBuf]) -> Result<(), Error> {
        let mut sources = self.sources();
        let compiled = self.compiled_sources().into_keys();
        let new = Vec::from_iter(compiled.filter(|it| !sources.contains_key(it)));
        for path in paths.iter().chain(&new).filter(|it| self.is_source(it)) {
            sources.extend(self.examine(path).map(|(hash, _)| (path.clone(), hash)));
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

    /// Cargo rewrites what build scripts make, a registry's files never change, and JSON cannot hold
    /// every path.
    fn is_source(&self, path: &Path) -> bool {
        let is_cargos = cargo_home().is_some_and(|home| path.starts_with(home));
        !path.starts_with(&self.path) && !is_cargos && path.to_str().is_some()
    }

    /// Each file that the compiler says it has read, and when it last did.
    fn compiled_sources(&self) -> BTreeMap<PathBuf, Option<SystemTime>> {
        let folders = [self.path.join(TARGET).join("release/deps"), self.path.join("release/deps")];
        let files = folders.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
        let mut sources = BTreeMap::new();
        for rules in files.filter(|it| it.extension() == Some("d".as_ref())) {
            let (text, compiled) =
                (fs::read_to_string(&rules).unwrap_or_default(), modified(&rules));
            for name in text.lines().filter_map(|line| line.strip_suffix(':')) {
                let path = self.workspace.join(name.replace("\\ ", " "));
                if self.is_source(&path) {
                    let latest = sources.entry(path).or_default();
                    *latest = compiled.max(*latest);
                }
            }
        }
        sources
    }

    /// A hash of a file's bytes, or of the stamps in a folder that a build script watches, and the
    /// latest time that Cargo will find there.
    fn examine(&self, path: &Path) -> Option<(String, Option<SystemTime>)> {
        let (mut hasher, mut latest) = (blake3::Hasher::new(), modified(path));
        let mut folders = Vec::from_iter(path.is_dir().then(|| path.to_owned()));
        if folders.is_empty() {
            hasher.update_reader(File::open(path).ok()?).ok()?;
        }
        while let Some(folder) = folders.pop() {
            let entries = fs::read_dir(folder).into_iter().flatten().flatten();
            for path in BTreeSet::from_iter(entries.map(|it| it.path())) {
                let Ok(found) = path.metadata() else { continue };
                latest = latest.max(found.modified().ok());
                if !found.is_dir() {
                    hasher
                        .update(format!("{path:?} {:?}", (found.ino(), changed(&path))).as_bytes());
                } else if !self.path.starts_with(&path) && !path.is_symlink() {
                    folders.push(path);
                }
            }
        }
        Some((hasher.finalize().to_hex()[..32].into(), latest))
    }

    /// Cargo notices only a file that is newer than its last build. So it must build everything
    /// again if an older one has taken a source's place, as after `mv lib.rs.bak lib.rs`.
    fn forget_if_backdated(&self) -> io::Result<()> {
        let (known, built) = (self.sources(), modified(&self.path.join(SOURCES_FILE)));
        let is_backdated = |(path, known): (&PathBuf, &String)| {
            self.examine(path).is_some_and(|(hash, latest)| hash != *known && latest <= built)
        };
        // A build that was interrupted has recorded nothing.
        let may_be_backdated = |(path, compiled): (PathBuf, _)| {
            !known.contains_key(&path) && modified(&path) <= compiled && compiled < changed(&path)
        };
        if known.iter().any(is_backdated)
            || self.compiled_sources().into_iter().any(may_be_backdated)
        {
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

fn modified(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|it| it.modified()).ok()
}

/// The time of the last change of any kind, which no program can set back.
fn changed(path: &Path) -> Option<SystemTime> {
    let found = path.metadata().ok()?;
    let since_1970 = Duration::new(found.ctime().try_into().ok()?, found.ctime_nsec() as u32);
    SystemTime::UNIX_EPOCH.checked_add(since_1970)
}
