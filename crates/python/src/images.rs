//! The images in which native tasks run: what `pyproject.toml` says of them, and making their folders.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    io::{self, Seek, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context as _, Result, bail, ensure};
use include_dir::{Dir, include_dir};
use kiln_files::Ignores;
use serde::Deserialize;

use crate::interpreter::{cache_name, sdk_files};

/// The Python program that makes an image.
static RECIPE: Dir = include_dir!("$CARGO_MANIFEST_DIR/image");
const SITE: &str = include_str!("../sitecustomize.py");
const SETTINGS_FILE: &str = "pyproject.toml";

/// One table `[tool.kiln.images.NAME]`. It has one of `lock`, `venv` and `handle`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Image {
    /// A `uv.lock`, or a file of requirements for pip.
    pub lock: Option<PathBuf>,
    /// A virtual environment.
    pub venv: Option<PathBuf>,
    /// A stored image that has `python3` on its `PATH`.
    pub handle: Option<String>,
    /// The Python that a lock file's packages are installed for. Default: `python3`.
    pub python: Option<PathBuf>,
    /// Other programs of this machine to put on the image's `PATH`.
    #[serde(default)]
    pub programs: Vec<String>,
    /// The folder at which its relative paths start.
    #[serde(skip)]
    pub folder: PathBuf,
}

#[derive(Default, Deserialize)]
struct Settings {
    #[serde(default)]
    tool: Tools,
}

#[derive(Default, Deserialize)]
struct Tools {
    kiln: Option<KilnSettings>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KilnSettings {
    #[serde(default)]
    images: BTreeMap<String, Image>,
}

/// The files of the folder that a native task's Python runs. Compiling them takes it 35 ms, so it uses
/// the image's compiled copy if that is of the same SDK.
pub fn native_sdk() -> impl Iterator<Item = (PathBuf, Vec<u8>)> {
    let start = format!(
        "import gc, os, sys\n\
         gc.disable()\n\
         if os.path.isdir('/{0}'): sys.path[0] = '/{0}'\n\
         from kiln._runner import main\n\
         main()\n",
        sdk_name()
    );
    let package =
        sdk_files().map(|(name, contents)| (Path::new("kiln").join(name), contents.into()));
    let others =
        [("__main__.py", start), ("sitecustomize.py", SITE.replace("KILN_SDK", &sdk_name()))];
    package.chain(others.map(|(name, text)| (name.into(), text.into())))
}

fn sdk_name() -> String {
    cache_name("kiln-sdk", sdk_files().flat_map(|(name, contents)| [name.as_bytes(), contents]))
}

/// The images of the nearest `pyproject.toml` that has a `[tool.kiln]`, in `folder` or above it.
pub(crate) fn declared(folder: &Path) -> Result<BTreeMap<String, Image>> {
    for folder in folder.ancestors() {
        let path = folder.join(SETTINGS_FILE);
        if !path.is_file() {
            continue;
        }
        let read = || anyhow::Ok(toml::from_str::<Settings>(&fs::read_to_string(&path)?)?);
        let settings = read().with_context(|| format!("cannot read {}", path.display()))?;
        let Some(KilnSettings { mut images }) = settings.tool.kiln else { continue };
        for (name, image) in &mut images {
            image.folder = folder.into();
            image
                .check(name)
                .with_context(|| format!("the image `{name}` in {}", path.display()))?;
        }
        return Ok(images);
    }
    Ok(BTreeMap::new())
}

impl Image {
    fn check(&self, name: &str) -> Result<()> {
        let is_plain = |it: char| it.is_alphanumeric() || "-_".contains(it);
        ensure!(
            !name.is_empty() && name.chars().all(is_plain),
            "name it with letters, digits, - and _"
        );
        let sources = [self.lock.is_some(), self.venv.is_some(), self.handle.is_some()];
        ensure!(
            sources.iter().filter(|it| **it).count() == 1,
            "give it one of `lock`, `venv` and `handle`"
        );
        ensure!(self.python.is_none() || self.lock.is_some(), "`python` goes only with `lock`");
        ensure!(
            self.programs.is_empty() || self.handle.is_none(),
            "`programs` cannot add to a `handle`"
        );
        Ok(())
    }

    /// Its root file system, which is made only if something has changed since the last time.
    pub fn make(&self) -> Result<PathBuf> {
        let mut exclusions = tempfile::tempfile()?;
        let python = match (&self.venv, &self.python) {
            (Some(venv), _) => {
                let venv = self.folder.join(venv);
                let is_venv = venv.join("pyvenv.cfg").is_file();
                ensure!(is_venv, "{} is not a virtual environment", venv.display());
                for path in excluded_in(&venv.canonicalize()?)? {
                    exclusions.write_all(&[path.as_os_str().as_bytes(), b"\0"].concat())?;
                }
                exclusions.rewind()?;
                venv.join("bin/python")
            }
            (_, Some(path)) if path.components().count() > 1 => self.folder.join(path),
            (_, name) => name.clone().unwrap_or("python3".into()),
        };
        let (recipe, sdk) = (tempfile::tempdir()?, sdk_name());
        for file in RECIPE.files() {
            fs::write(recipe.path().join(file.path()), file.contents())?;
        }
        fs::create_dir(recipe.path().join(&sdk))?;
        for (name, contents) in sdk_files() {
            fs::write(recipe.path().join(&sdk).join(name), contents)?;
        }
        let mut command = Command::new(&python);
        command.current_dir(&self.folder).stdin(exclusions).stderr(Stdio::inherit());
        let cache = kiln_toolchain::steps::cache_folder("python-images")?;
        command.arg("-IB").arg(recipe.path()).arg(cache).arg(sdk);
        if let Some(lock) = self.lock.as_ref().map(|it| self.folder.join(it)) {
            ensure!(lock.is_file(), "there is no file {}", lock.display());
            command.arg("--lock").arg(lock);
        }
        command.args(self.programs.iter().flat_map(|it| ["--program", it]));
        let ended = command.output().with_context(|| format!("cannot run {}", python.display()))?;
        let printed = String::from_utf8_lossy(&ended.stdout);
        match (ended.status.success(), printed.trim_end()) {
            (true, printed) => Ok(printed.lines().last().unwrap_or_default().into()),
            (false, "") => bail!("{} ended with {}", python.display(), ended.status),
            (false, why) => bail!("{why}"),
        }
    }
}

/// What `.kilnignore` files exclude in a virtual environment, and in the folders that are linked into it.
/// Each path is its real folder's and then its name. A line for the whole environment does not count, since the
/// user has named that as an image.
fn excluded_in(venv: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut ignores, mut excluded) = (Ignores::default(), Vec::new());
    let (mut unlisted, mut seen) = (vec![venv.to_owned()], HashSet::new());
    while let Some(folder) = unlisted.pop() {
        // What cannot be listed cannot be copied.
        let (Ok(folder), Ok(entries)) = (folder.canonicalize(), folder.read_dir()) else {
            continue;
        };
        if !seen.insert(folder.clone()) {
            continue;
        }
        for entry in entries {
            let entry = entry?;
            let (path, kind) = (folder.join(entry.file_name()), entry.file_type()?);
            let own =
                ignores.exclusion_at(&path, kind.is_dir() || kind.is_symlink() && path.is_dir())?;
            let target = kind.is_symlink().then(|| path.canonicalize().ok()).flatten();
            let targets = target.map(|it| ignores.exclusion(&it)).transpose()?.flatten();
            if own.iter().chain(&targets).any(|it| !venv.starts_with(&it.path)) {
                excluded.push(path);
            } else if kind.is_dir() || kind.is_symlink() {
                unlisted.push(path);
            }
        }
    }
    Ok(excluded)
}

#[test]
fn settings_are_found_above_the_script_and_a_slip_in_them_is_named() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path().join("tools");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join(SETTINGS_FILE), "[tool.ruff]\n").unwrap();
    let read = |table: &str| {
        let text = format!("\u{feff}[tool.kiln.images.art]\r\n{table}\r\n");
        fs::write(top.path().join(SETTINGS_FILE), text).unwrap();
        declared(&folder).map_err(|error| format!("{error:#}"))
    };
    let art = Image { venv: Some(".venv".into()), folder: top.path().into(), ..Image::default() };
    assert_eq!(read("venv = '.venv'").unwrap(), [("art".into(), art)].into());
    assert!(read("lokc = 'a'").unwrap_err().contains("unknown field `lokc`"));
    assert!(read("lock = 'a'\nvenv = 'b'").unwrap_err().contains("one of `lock`"));
}
