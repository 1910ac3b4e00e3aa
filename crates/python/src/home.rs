//! Facts about the user's machine, by which a task tells what was not sent from what is absent.
//!
//! `sdk/python/kiln/_home.py` asks for them. Only a checksum of each is sent. A path in a fact is
//! absolute, or begins with `@` for the script's folder, `.` for the working folder, `~` for the home
//! folder, or `<` for the folder of any file that is an argument.
//!
//! | Fact | Meaning |
//! |---|---|
//! | `listed FOLDER` | There is a `has` for each name in it, and a `module` for each that Python could import. |
//! | `whole FOLDER` | All that is below it was sent. |
//! | `named PATH`, `absent PATH` | The sources quote this path, or one below it, and it exists or does not. |
//! | `program NAME` | They quote it, and it is on the `PATH`. |
//! | `importable NAME`, `variable NAME` | The user's Python has this module, or this variable. |
//! | `named variable NAME` | The sources quote it, or its start up to a `_`. There is also one for `*` if there is any. |
//! | `given NAME` | A file of this name is an argument. |
//!
//! A few things that are no secret are sent whole, each as a file that a task reads when it needs it.
//!
//! | File | Contents |
//! |---|---|
//! | `USER`, `LOGNAME` | The variable, if it is set. If neither is, `login` has the account's name. |
//! | `mime.types` | The tables that Python's `mimetypes` reads. |
//! | `folders` | The deepest folders of the `named` paths, each followed by a NUL. |

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ffi::{OsStr, OsString},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

/// A larger folder is not listed, so a task that misses something in it fails.
const MAX_LISTED: usize = 20_000;
/// `MOUNT` in `sdk/python/kiln/_watch.py` has this many folders above it.
const FOLDERS_ABOVE: usize = 4;
/// A native task has values of its own for these, and the shell sets the last.
const USUAL_VARIABLES: [&str; 6] = ["HOME", "LANG", "LD_LIBRARY_PATH", "PATH", "PYTHONPATH", "_"];
/// Packages look for optional files in these.
const LISTED_IN_SYSTEM: [&str; 7] =
    ["/etc", "/opt", "/tmp", "/usr", "/usr/local", "/usr/local/share", "/usr/share"];
/// `knownfiles` of Python's `mimetypes`, in which a later table overrides an earlier.
const MIME_TABLES: [&str; 8] = [
    "/etc/mime.types",
    "/etc/httpd/mime.types",
    "/etc/httpd/conf/mime.types",
    "/etc/apache/mime.types",
    "/etc/apache2/mime.types",
    "/usr/local/lib/netscape/mime.types",
    "/usr/local/etc/httpd/conf/mime.types",
    "/usr/local/etc/mime.types",
];
const LISTED_AT_HOME: [&str; 4] = ["", "/.cache", "/.config", "/.local/share"];

/// What a task may ask about the user's machine.
#[derive(Debug, Default)]
pub struct Home {
    checksums: BTreeSet<u32>,
    /// The contents of each file that is sent whole, by its name.
    pub files: BTreeMap<&'static str, Vec<u8>>,
}

impl Home {
    /// `files` are those that are sent, by their paths from the script's folder `top`.
    pub(crate) fn of(top: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) -> Self {
        let mut home = Self::default();
        home.add_project(top, files);
        for up in (1..=FOLDERS_ABOVE).map(|count| vec![".."; count].join("/")) {
            home.list(format!("@/{up}"), &top.join(&up));
            home.list(format!("./{up}"), up.as_ref());
        }
        for (key, folder) in [(".", "."), ("", "/")] {
            home.list(key, folder.as_ref());
        }
        for folder in LISTED_IN_SYSTEM {
            home.list(folder, folder.as_ref());
        }
        home.add_user();
        let tables = Vec::from_iter(MIME_TABLES.iter().flat_map(fs::read));
        home.files.insert("mime.types", tables.join(&b'\n'));
        for inside in LISTED_AT_HOME {
            let mut folder = env::var_os("HOME").unwrap_or("/nonexistent".into());
            folder.push(inside);
            home.list(format!("~{inside}"), folder.as_ref());
        }
        env::vars_os().for_each(|(name, _)| home.add("variable", name));
        home.add_import_folders(env::split_paths(&env::var_os("PYTHONPATH").unwrap_or_default()));
        let texts = Vec::from_iter(files.values().map(|it| String::from_utf8_lossy(it)));
        home.add_quoted(&texts.iter().flat_map(|it| quoted(it)).collect());
        home
    }

    /// The names under which the facts are stored.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.checksums.iter().map(|it| format!("{it:08x}"))
    }

    /// Adds the modules in these folders of the user's `sys.path`.
    pub fn add_import_folders(&mut self, folders: impl IntoIterator<Item = PathBuf>) {
        for folder in folders {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let name = entry.file_name();
                let folder = Some(&*name).filter(|_| entry.path().is_dir());
                module_in(&name).or(folder).into_iter().for_each(|it| self.add("importable", it));
            }
        }
    }

    /// Adds the modules of the `python3` on the `PATH`, if there is one.
    pub(crate) fn add_default_python(&mut self) {
        let mut python = Command::new("python3");
        python.args(["-c", "import sys; print(*sys.path[1:], sep='\\n')"]).stdin(Stdio::null());
        let printed = python.output().map(|it| it.stdout).unwrap_or_default();
        self.add_import_folders(String::from_utf8_lossy(&printed).lines().map(PathBuf::from));
    }

    /// Adds what is beside each of these that is a file, since a task is given that file alone.
    pub fn add_arguments<P: AsRef<Path>>(&mut self, paths: impl IntoIterator<Item = P>) {
        let paths = paths.into_iter().filter_map(|it| std::path::absolute(it).ok());
        let files = Vec::from_iter(paths.filter(|it| it.is_file()));
        let folders = BTreeSet::from_iter(files.iter().filter_map(|it| it.parent()));
        if folders.into_iter().all(|it| self.list("<", it).is_some()) {
            files.iter().filter_map(|it| it.file_name()).for_each(|it| self.add("given", it));
        }
    }

    fn add_user(&mut self) {
        let names = ["LOGNAME", "USER"];
        let values = names.map(|it| Some((it, env::var_os(it)?.into_encoded_bytes())));
        if values.iter().all(Option::is_none) {
            let printed = Command::new("id").arg("-un").output().map(|it| it.stdout);
            self.files.insert("login", printed.unwrap_or_default().trim_ascii().into());
        }
        self.files.extend(values.into_iter().flatten());
    }

    fn add(&mut self, kind: &str, what: impl AsRef<OsStr>) {
        let fact = [kind.as_bytes(), b" ", what.as_ref().as_encoded_bytes()].concat();
        self.checksums.insert(crc32fast::hash(&fact));
    }

    /// Gives the names, unless the folder cannot be listed.
    fn list(&mut self, key: impl AsRef<OsStr>, folder: &Path) -> Option<Vec<OsString>> {
        let entries = fs::read_dir(folder).ok()?.take(MAX_LISTED + 1);
        let mut names: Vec<_> =
            entries.map(|it| Some(it.ok()?.file_name())).collect::<Option<_>>()?;
        if names.len() > MAX_LISTED {
            return None;
        }
        names.retain(|it| it != "__pycache__");
        let inside = |name: &OsStr| OsString::from_iter([key.as_ref(), "/".as_ref(), name]);
        for name in &names {
            self.add("has", inside(name));
            let is_package =
                || is_identifier(name) && folder.join(name).join("__init__.py").exists();
            if let Some(module) = module_in(name).or_else(|| is_package().then_some(name)) {
                self.add("module", inside(module));
            }
        }
        self.add("listed", key);
        Some(names)
    }

    fn add_project(&mut self, top: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) {
        let folders = BTreeSet::from_iter(files.keys().flat_map(|it| it.ancestors().skip(1)));
        let key = |folder: &Path| Path::new("@").join(folder).components().collect::<PathBuf>();
        let mut whole = folders.clone();
        for folder in &folders {
            let names = self.list(key(folder), &top.join(folder));
            let is_sent = |name: &OsString| {
                let path = folder.join(name);
                files.contains_key(&path) || folders.contains(path.as_path())
            };
            if !names.is_some_and(|names| names.iter().all(is_sent)) {
                folder.ancestors().for_each(|it| _ = whole.remove(it));
            }
        }
        whole.into_iter().for_each(|it| self.add("whole", key(it)));
        self.add_import_folders([top.into()]);
    }

    fn add_quoted(&mut self, texts: &BTreeSet<&str>) {
        let mut folders = BTreeSet::new();
        for path in texts.iter().filter(|it| it.len() > 1 && it.starts_with('/')) {
            let path = Path::new(path).components().collect::<PathBuf>();
            let is_absent = |it: &&Path| {
                it.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
            };
            if let Some(absent) = path.ancestors().take_while(is_absent).last() {
                self.add("absent", absent);
            } else {
                self.add("named", &path);
                self.list(&path, &path);
                let folder = path.ancestors().find(|it| it.is_dir() && it.parent().is_some());
                folders
                    .extend(folder.filter(|it| it.iter().all(|it| it != "..")).map(Path::to_owned));
            }
        }
        let deepest = folders.iter().filter(|&it| {
            folders.range::<PathBuf, _>(it..).nth(1).is_none_or(|next| !next.starts_with(it))
        });
        let deepest = deepest.flat_map(|it| [it.as_os_str().as_encoded_bytes(), b"\0"].concat());
        self.files.insert("folders", deepest.collect());
        for name in env::vars_os().filter_map(|it| it.0.into_string().ok()) {
            let starts = name.match_indices('_').filter(|it| it.0 > 1).map(|it| &name[..=it.0]);
            if !USUAL_VARIABLES.contains(&&*name)
                && starts.chain([&*name]).any(|it| texts.contains(it))
            {
                self.add("named variable", &name);
                self.add("named variable", "*");
            }
        }
        let words = BTreeSet::from_iter(texts.iter().filter_map(|it| it.split(' ').next()));
        for folder in env::split_paths(&env::var_os("PATH").unwrap_or_default()) {
            let names =
                fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.file_name());
            let named = names.filter(|it| it.to_str().is_some_and(|it| words.contains(it)));
            named.for_each(|it| self.add("program", it));
        }
    }
}

/// What is between any two quotes on a line. A text too many only adds a true fact.
fn quoted(source: &str) -> impl Iterator<Item = &str> {
    source.lines().flat_map(|line| {
        let inner = line.split_once(['"', '\'']).and_then(|it| it.1.rsplit_once(['"', '\'']));
        inner.into_iter().flat_map(|it| it.0.split(['"', '\'']))
    })
}

/// The module that a file of this name is.
fn module_in(name: &OsStr) -> Option<&OsStr> {
    let (stem, rest) = name.to_str()?.split_once('.')?;
    (matches!(rest, "py" | "pyc" | "so") || rest.ends_with(".so")).then_some(stem.as_ref())
}

fn is_identifier(name: &OsStr) -> bool {
    name.to_str().is_some_and(|it| it.chars().all(|it| it == '_' || it.is_alphanumeric()))
}
