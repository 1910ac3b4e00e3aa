//! Chooses the files that go to the cluster with `kiln run FILE.py`.
//!
//! A script often lies in a folder with much else, such as a home folder. So a module or a package
//! beside it goes only if its name is a word in a file that goes. That takes no parser, and covers
//! imports inside functions and `importlib.import_module("name")`. A file too many costs no reuse,
//! since a task depends only on the files that it imports. What a `.kilnignore` lists never goes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail};
use kiln_files::Ignores;
use walkdir::{DirEntry, WalkDir};

use crate::{
    Home,
    images::{self, Image},
};

/// Code can go on without a module only if it has one of these words.
const CATCHERS: [&str; 3] = ["except", "find_spec", "suppress"];

/// A script, and the Python files that it may import.
#[derive(Debug)]
pub struct Project {
    /// The name by which the script is imported.
    pub module: String,
    /// The contents of each file, by its path from the script's folder.
    pub files: BTreeMap<PathBuf, Vec<u8>>,
    /// What else this machine has, so that a task which misses any of it can be refused.
    pub home: Home,
    /// The images of `pyproject.toml` whose names are in those files.
    pub images: BTreeMap<String, Image>,
}

impl Project {
    /// Reads `script`, and the modules and packages beside it that it may import.
    pub fn read(script: &Path) -> Result<Self> {
        // As in Python, the folder of a symlink's target is the one that imports are found in.
        let script = script.canonicalize().with_context(|| unreadable(script))?;
        let mut project = Self::read_in(script.parent().context("a script is a file")?, &script)?;
        // Starting Python takes 20 ms, and a task that cannot catch a failed import fails anyway.
        let catches =
            |it: &Vec<u8>| CATCHERS.iter().any(|word| String::from_utf8_lossy(it).contains(word));
        if project.files.values().any(catches) {
            project.home.add_default_python();
        }
        Ok(project)
    }

    /// The same for a script that may be in one of the packages of `folder`.
    pub fn read_in(folder: &Path, script: &Path) -> Result<Self> {
        let name = script.file_name().and_then(|it| it.to_str()?.strip_suffix(".py"));
        let module = name.filter(|it| !it.is_empty() && !it.contains('.')).with_context(|| {
            format!("Python cannot import {}; give it a name like pipeline.py", script.display())
        })?;
        let (mut files, mut words) = (BTreeMap::<PathBuf, _>::new(), BTreeSet::new());
        let mut unread = vec![script.to_owned()];
        let package = script.parent().and_then(|it| it.strip_prefix(folder).ok()?.iter().next());
        unread.extend(package.iter().flat_map(|it| files_named(folder, &it.to_string_lossy())));
        let mut ignores = Ignores::default();
        while let Some(path) = unread.pop() {
            match ignores.exclusion(&path)? {
                Some(why) if path == script => bail!("{why}, so the script cannot be sent"),
                Some(_) => continue,
                None => {}
            }
            let contents = fs::read(&path).with_context(|| unreadable(&path))?;
            for word in String::from_utf8_lossy(&contents).split(|it| !is_in_name(it)) {
                if is_name(word) && words.insert(word.to_owned()) {
                    unread.extend(files_named(folder, word));
                }
            }
            files.insert(path.strip_prefix(folder)?.into(), contents);
        }
        let mut images = images::declared(folder)?;
        images
            .retain(|name, _| files.values().any(|it| String::from_utf8_lossy(it).contains(name)));
        Ok(Self { module: module.into(), home: Home::of(folder, &files), files, images })
    }

    /// Refuses a module or a package that has one of these names, as `check_names` in
    /// `sdk/python/kiln/_project.py` does for `kiln run`.
    pub fn check_names(&self, reserved: &[String]) -> Result<()> {
        let files =
            reserved.iter().flat_map(|it| [format!("{it}.py"), format!("{it}/__init__.py")]);
        match files.into_iter().find(|it| self.files.contains_key(Path::new(it))) {
            Some(file) => {
                bail!("{file} has the name of one of Python's own modules, or of Kiln's; rename it")
            }
            None => Ok(()),
        }
    }
}

/// The files of the module or package called `name`. What cannot be listed cannot be imported.
fn files_named(folder: &Path, name: &str) -> impl Iterator<Item = PathBuf> + use<> {
    let may_be_imported = |entry: &DirEntry| {
        let is_environment = || entry.path().join("pyvenv.cfg").exists();
        !entry.file_type().is_dir()
            || entry.file_name().to_str().is_some_and(is_name) && !is_environment()
    };
    let package = WalkDir::new(folder.join(name)).follow_links(true).into_iter();
    let package = package.filter_entry(may_be_imported).flatten().map(DirEntry::into_path);
    let paths = package.chain([folder.join(format!("{name}.py"))]);
    paths.filter(|path| path.extension() == Some("py".as_ref()) && path.is_file())
}

fn is_in_name(character: char) -> bool {
    character == '_' || character.is_alphanumeric()
}

fn is_name(word: &str) -> bool {
    word.starts_with(|it: char| !it.is_numeric()) && word.chars().all(is_in_name)
}

fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

#[test]
fn only_the_python_that_a_script_may_import_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let wanted = [
        ("art/cook.py", "import helper"),
        ("art/deep/more.py", ""),
        ("helper.py", "import_module('late')"),
        ("late.py", "import helper"),
        ("my-job.py", "\u{feff}from art import cook  # Not in a venv.\r\nimport keys"),
    ];
    let others =
        ["art/stone.png", "art/.old/cook.py", "private.py", "venv/pyvenv.cfg", "venv/a.py"];
    for (path, text) in wanted.into_iter().chain(others.map(|path| (path, ""))) {
        let path = folder.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    for (path, text) in [("keys.py", ""), ("art/keys.py", ""), (".kilnignore", "keys.py")] {
        fs::write(folder.path().join(path), text).unwrap();
    }
    let project = Project::read(&folder.path().join("my-job.py")).unwrap();
    assert_eq!(project.module, "my-job");
    assert_eq!(project.files, wanted.map(|(path, text)| (path.into(), text.into())).into());
}
