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

use super::{build_script::is_stale, cargo::cargo_home};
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
        folder.forget_stale_script_runs().map_err(io_error(&folder.path))?;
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
            sources.extend(hash_of(path).map(|hash| (path.clone(), hash)));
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
        let folders = self
            .profiles()
            .into_iter()
            .flat_map(|profile| children(&profile.join("build")).chain([profile.join("deps")]));
        let mut sources = BTreeMap::new();
        for (path, compiled) in folders.flat_map(|it| self.sources_listed_in(&it)) {
            let latest = sources.entry(path).or_default();
            *latest = compiled.max(*latest);
        }
        sources
    }

    /// The sources that the compiler's rules in `folder` name, and when it wrote each rule.
    fn sources_listed_in(&self, folder: &Path) -> Vec<(PathBuf, Option<SystemTime>)> {
        let mut sources = Vec::new();
        for rules in children(folder).filter(|it| it.extension() == Some("d".as_ref())) {
            let (text, compiled) =
                (fs::read_to_string(&rules).unwrap_or_default(), modified(&rules));
            let names = text.lines().filter_map(|line| line.strip_suffix(':'));
            let paths = names.map(|name| self.workspace.join(name.replace("\\ ", " ")));
            sources.extend(paths.filter(|it| self.is_source(it)).map(|path| (path, compiled)));
        }
        sources
    }

    /// Where Cargo puts what it builds for the guest, and for the host.
    fn profiles(&self) -> [PathBuf; 2] {
        [self.path.join(TARGET).join("release"), self.path.join("release")]
    }

    /// Makes Cargo run a local build script again if anything that it watches has changed since it
    /// ran. Cargo by itself looks only for a newer file.
    fn forget_stale_script_runs(&self) -> io::Result<()> {
        let mut roots = BTreeMap::<String, BTreeSet<PathBuf>>::new();
        for compiled in children(&self.path.join("release/build")) {
            let sources = self.sources_listed_in(&compiled);
            let folders = sources.iter().filter_map(|(source, _)| package_folder(source));
            roots.entry(package_name(&compiled)).or_default().extend(folders);
        }
        for profile in self.profiles() {
            for run in children(&profile.join("build")) {
                let mut roots = roots.get(&package_name(&run)).into_iter().flatten();
                if roots.any(|root| is_stale(&run, root, &self.path)) {
                    // Without its fingerprint it would run again, but its crate would not be compiled.
                    fs::remove_file(run.join("output"))?;
                }
            }
        }
        Ok(())
    }

    /// Cargo notices only a file that is newer than its last build. So it must build everything
    /// again if an older one has taken a source's place, as after `mv lib.rs.bak lib.rs`.
    fn forget_if_backdated(&self) -> io::Result<()> {
        let (known, built) = (self.sources(), modified(&self.path.join(SOURCES_FILE)));
        let is_backdated = |(path, known): (&PathBuf, &String)| {
            modified(path) <= built && hash_of(path).is_some_and(|hash| hash != *known)
        };
        // A build that was interrupted has recorded nothing.
        let may_be_backdated = |(path, compiled): (PathBuf, _)| {
            !known.contains_key(&path) && modified(&path) <= compiled && compiled < changed(&path)
        };
        if known.iter().any(is_backdated)
            || self.compiled_sources().into_iter().any(may_be_backdated)
        {
            self.profiles().iter().try_for_each(|it| remove(&it.join(".fingerprint")))?;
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

fn hash_of(path: &Path) -> Option<String> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path).ok()?).ok()?;
    Some(hasher.finalize().to_hex()[..32].into())
}

/// Cargo names each folder under `build` for its package and a hash.
fn package_name(folder: &Path) -> String {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    name.rsplit_once('-').map_or("", |(package, _)| package).into()
}

fn package_folder(source: &Path) -> Option<PathBuf> {
    source.ancestors().find(|it| it.join("Cargo.toml").is_file()).map(Path::to_owned)
}

fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

pub(super) fn children(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path())
}

pub(super) fn modified(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|it| it.modified()).ok()
}

/// The time of the last change of any kind, which no program can set back.
pub(super) fn changed(path: &Path) -> Option<SystemTime> {
    let found = path.metadata().ok()?;
    let since_1970 = Duration::new(found.ctime().try_into().ok()?, found.ctime_nsec() as u32);
    SystemTime::UNIX_EPOCH.checked_add(since_1970)
}
