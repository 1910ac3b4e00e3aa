//! Chooses the files that go to the cluster with `kiln run FILE.py`.
//!
//! A script often lies in a folder with much else, such as a home folder. So a module or a package
//! beside it goes only if its name is a word in a file that goes. That takes no parser, and covers
//! imports inside functions and `importlib.import_module("name")`. A file too many costs no reuse,
//! since a task depends only on the files that it imports.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use walkdir::{DirEntry, WalkDir};

use crate::images::{self, Image};

/// A script, and the Python files that it may import.
#[derive(Debug)]
pub struct Project {
    /// The name by which the script is imported.
    pub module: String,
    /// The contents of each file, by its path from the script's folder.
    pub files: BTreeMap<PathBuf, Vec<u8>>,
    /// What else is in those folders, so that a task which looks for any of it can be refused.
    pub local_paths: Vec<u8>,
    /// The images of `pyproject.toml` whose names are in those files.
    pub images: BTreeMap<String, Image>,
}

impl Project {
    /// Reads `script`, and the modules and packages beside it that it may import.
    pub fn read(script: &Path) -> Result<Self> {
        // As in Python, the folder of a symlink's target is the one that imports are found in.
        let script = script.canonicalize().with_context(|| unreadable(script))?;
        Self::read_in(script.parent().context("a script is a file")?, &script)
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
        while let Some(path) = unread.pop() {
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
        let local_paths = local_paths(folder, &files)?;
        Ok(Self { module: module.into(), files, local_paths, images })
    }
}

/// Checksums of four bytes, which `sdk/python/kiln/_beside.py` searches, so that no name is sent. For each
/// folder that has some of `files`, they are of each `PATH` in it, of `PATH/` if all of that is left
/// out, and of `FOLDER/*` if anything below the folder is left out. They are also of `./NAME` for each
/// name in this process's working folder, where plain Python would look for a relative path.
fn local_paths(top: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) -> Result<Vec<u8>> {
    let folders = BTreeSet::from_iter(files.keys().flat_map(|it| it.ancestors().skip(1)));
    let mut keys = BTreeSet::new();
    let mut add = |path: &Path, ending: &str| {
        let key = [path.as_os_str().as_encoded_bytes(), ending.as_bytes()].concat();
        keys.insert(crc32fast::hash(&key).to_be_bytes());
    };
    for folder in &folders {
        let here = top.join(folder);
        for entry in fs::read_dir(&here).with_context(|| unreadable(&here))? {
            let path = folder.join(entry?.file_name());
            if path.ends_with("__pycache__") {
                continue;
            }
            add(&path, "");
            if !files.contains_key(&path) && !folders.contains(path.as_path()) {
                add(&path, "/");
                folder.ancestors().for_each(|it| add(it, "/*"));
            }
        }
    }
    // A working folder that is gone, or closed to this user, is no reason to refuse a script.
    for entry in fs::read_dir(".").into_iter().flatten().flatten() {
        add(&entry.path(), "");
    }
    Ok(keys.into_iter().flatten().collect())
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
        ("my-job.py", "\u{feff}from art import cook  # Not in a venv.\r\n"),
    ];
    let others =
        ["art/stone.png", "art/.old/cook.py", "private.py", "venv/pyvenv.cfg", "venv/a.py"];
    for (path, text) in wanted.into_iter().chain(others.map(|path| (path, ""))) {
        let path = folder.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    let project = Project::read(&folder.path().join("my-job.py")).unwrap();
    assert_eq!(project.module, "my-job");
    assert_eq!(project.files, wanted.map(|(path, text)| (path.into(), text.into())).into());
}
