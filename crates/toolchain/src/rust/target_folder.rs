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

/// It is there from the start of a build until its sources have been examined again.
const BUILDING_FILE: &str = "kiln-building";
const LOCK_FILE: &str = "kiln.lock";
const SOURCES_FILE: &str = "kiln-sources-2.json";

/// What is known of each file that Cargo has read.
type Sources = BTreeMap<PathBuf, Source>;
/// Its hash, its status change time, and since when it has had those bytes.
type Source = (String, Option<SystemTime>, Option<SystemTime>);

/// Each file that the compiler says it has read, and when each compilation that read it began.
type Compiled = BTreeMap<PathBuf, Vec<SystemTime>>;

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
        folder.forget_interrupted_build().map_err(io_error(&folder.path))?;
        folder.forget_if_backdated().map_err(io_error(&folder.path))?;
        folder.forget_stale_script_runs().map_err(io_error(&folder.path))?;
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

    /// Runs a `build`, and notes which sources changed meanwhile. Even one that fails leaves crates
    /// that it has compiled.
    pub(super) fn during<T>(&self, build: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        File::create(self.path.join(BUILDING_FILE)).map_err(io_error(&self.path))?;
        let built = build();
        // This notes what each script that has just run watches.
        self.stale_script_runs();
        self.note_sources(&self.compiled_sources()).map_err(io_error(&self.path))?;
        built
    }

    /// Examines each compiled source, and records since when it has been as it is.
    fn note_sources(&self, compiled: &Compiled) -> io::Result<Sources> {
        let (mut known, building) = (self.sources(), self.path.join(BUILDING_FILE));
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        let (now, was_building) = (modified(file.path()), building.exists());
        let examined = modified(&self.path.join(SOURCES_FILE));
        let sources = Sources::from_iter(compiled.keys().filter_map(|path| {
            // What was compiled from a file that is away still counts when another takes its place.
            let Some(hash) = hash_of(path) else { return known.remove_entry(path) };
            let changed = changed(path);
            let since = match known.remove(path) {
                None => changed,
                // Its own times may be old, if its folder has been swapped for another.
                Some((old, ..)) if old != hash && changed <= examined => now,
                // The compiler may have read other bytes between two changes.
                Some((old, at, _)) if old != hash || at != changed && was_building => changed,
                Some((.., since)) => since,
            };
            Some((path.clone(), (hash, changed, since)))
        }));
        io::Write::write_all(&mut file, &serde_json::to_vec(&sources)?)?;
        file.persist(self.path.join(SOURCES_FILE))?;
        if was_building {
            fs::remove_file(building)?;
        }
        Ok(sources)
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

    fn compiled_sources(&self) -> Compiled {
        let mut sources = Compiled::new();
        for profile in self.profiles() {
            let begun =
                |it: PathBuf| (name_and_hash(&it).1, modified(&it.join("invoked.timestamp")));
            let begun = BTreeMap::from_iter(children(&profile.join(".fingerprint")).map(begun));
            let folders = children(&profile.join("build")).chain([profile.join("deps")]);
            for (path, hash) in folders.flat_map(|it| self.sources_listed_in(&it)) {
                sources.entry(path).or_default().extend(begun.get(&hash).copied().flatten());
            }
        }
        sources
    }

    /// The sources that the compiler's rules in `folder` name, each with the hash of its crate.
    fn sources_listed_in(&self, folder: &Path) -> Vec<(PathBuf, String)> {
        let mut sources = Vec::new();
        for rules in children(folder).filter(|it| it.extension() == Some("d".as_ref())) {
            let text = fs::read_to_string(&rules).unwrap_or_default();
            let hash = name_and_hash(&rules.with_extension("")).1;
            let names = text.lines().filter_map(|line| line.strip_suffix(':'));
            let paths = names.map(|name| self.workspace.join(name.replace("\\ ", " ")));
            sources.extend(paths.filter(|it| self.is_source(it)).map(|it| (it, hash.clone())));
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
        // Without its fingerprint it would run again too, but its crate would not be compiled.
        self.stale_script_runs().iter().try_for_each(|run| fs::remove_file(run.join("output")))
    }

    fn stale_script_runs(&self) -> Vec<PathBuf> {
        let has_changed = |(run, roots): &(PathBuf, BTreeSet<PathBuf>)| {
            roots.iter().any(|root| is_stale(run, root, &self.path))
        };
        self.local_script_runs().into_iter().filter(has_changed).map(|(run, _)| run).collect()
    }

    /// Where Cargo keeps each run of a local script, with the folders of the packages of its name.
    fn local_script_runs(&self) -> Vec<(PathBuf, BTreeSet<PathBuf>)> {
        let mut roots = BTreeMap::<String, BTreeSet<PathBuf>>::new();
        for compiled in children(&self.path.join("release/build")) {
            let sources = self.sources_listed_in(&compiled);
            let folders = sources.iter().filter_map(|(source, _)| package_folder(source));
            roots.entry(name_and_hash(&compiled).0).or_default().extend(folders);
        }
        let runs = self.profiles().into_iter().flat_map(|it| children(&it.join("build")));
        let roots_of = |run: &Path| roots.get(&name_and_hash(run).0).filter(|it| !it.is_empty());
        runs.filter_map(|run| roots_of(&run).map(|it| (run, it.clone()))).collect()
    }

    /// Nobody has noted what an interrupted build read. So Cargo must compile again the local crates
    /// that it began, and run again the local scripts that it ran.
    fn forget_interrupted_build(&self) -> io::Result<()> {
        let Some(began) = modified(&self.path.join(BUILDING_FILE)) else { return Ok(()) };
        let is_recent = |it: &PathBuf| modified(&it.join("invoked.timestamp")) >= Some(began);
        for profile in self.profiles() {
            let folders = children(&profile.join("build")).chain([profile.join("deps")]);
            let sources = folders.flat_map(|it| self.sources_listed_in(&it));
            let local = BTreeSet::from_iter(sources.map(|(_, hash)| hash));
            let crates = children(&profile.join(".fingerprint")).filter(is_recent);
            crates
                .filter(|it| local.contains(&name_and_hash(it).1))
                .try_for_each(|it| remove(&it))?;
        }
        let runs = self.local_script_runs().into_iter().map(|(run, _)| run).filter(is_recent);
        runs.map(|it| it.join("output")).filter(|it| it.exists()).try_for_each(fs::remove_file)
    }

    /// Cargo notices only a file that is newer than its last build. So it must build everything
    /// again if an older one has taken a source's place, as after `mv lib.rs.bak lib.rs`.
    fn forget_if_backdated(&self) -> io::Result<()> {
        let compiled = self.compiled_sources();
        let is_backdated = |(path, (.., since)): (PathBuf, Source)| {
            compiled[&path]
                .iter()
                .any(|&begun| modified(&path) <= Some(begun) && Some(begun) < since)
        };
        if self.note_sources(&compiled)?.into_iter().any(is_backdated) {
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

/// Cargo names what it makes for a package or a crate, and for a hash of how it is built.
fn name_and_hash(path: &Path) -> (String, String) {
    let whole = path.file_name().unwrap_or_default().to_string_lossy();
    let (name, hash) = whole.rsplit_once('-').unwrap_or_default();
    (name.into(), hash.into())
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
