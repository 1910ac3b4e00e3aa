//! The environment variables that steps get on the cluster. `docs/ninja.md` lists them.
//!
//! A result is reused only under the same variables, so none that names a user is passed on.

use std::{collections::BTreeMap, env, fs, os::unix::fs::MetadataExt};

use kiln_command::MAX_SOCKETS;
use kiln_format::times::LIST_TIMES;

use crate::{
    error::{Error, Result},
    paths::{self, Resolver},
};

/// These change what compilers and linkers make.
const PASSED_ON: [&str; 11] = [
    "COMPILER_PATH",
    "CPATH",
    "CPLUS_INCLUDE_PATH",
    "C_INCLUDE_PATH",
    "GCC_EXEC_PREFIX",
    "LD_RUN_PATH",
    "LIBRARY_PATH",
    "PKG_CONFIG_PATH",
    "PYTHONHASHSEED",
    "PYTHONPATH",
    "SOURCE_DATE_EPOCH",
];
/// Steps have their own, or these describe only the shell and the terminal that Kiln runs in.
const NOT_MISSED: &str = "CLICOLOR CLICOLOR_FORCE COLORTERM COLUMNS IFS LANGUAGE LD_LIBRARY_PATH \
    LINES NO_COLOR OLDPWD PATH PS1 PS2 PS4 PWD SHELL SHLVL TERM _";
/// Likewise for the names that begin so: the locale's, and Kiln's own settings.
const NOT_MISSED_STARTS: [&str; 2] = ["LC_", "KILN_"];
/// Caches that compiles filled would be of no use afterwards.
const FIXED: [(&str, &str); 6] = [
    ("CCACHE_DISABLE", "1"),
    ("HOME", STEP_HOME),
    ("LANG", "C.UTF-8"),
    ("PYTHONDONTWRITEBYTECODE", "1"),
    ("TMPDIR", SCRATCH),
    (CACHE_HOME, SCRATCH),
];

/// What a step looks for in this folder, it would have looked for in its user's home.
pub const STEP_HOME: &str = "/.kiln-home";
/// Likewise for its user's `$XDG_CACHE_HOME`, which need not be `~/.cache`.
pub const STEP_CACHE: &str = "/.kiln-cache";
/// The sandbox observes nothing here, so the random names of temporary files are in no result.
pub const SCRATCH: &str = "/dev/shm";
/// An empty folder at the front of `PATH`. What a step looks for there, it looked for in `PATH`.
pub const SEARCH_MARKER: &str = "/.kiln-path";
const USUAL_PATH: [&str; 6] =
    ["/usr/local/sbin", "/usr/local/bin", "/usr/sbin", "/usr/bin", "/sbin", "/bin"];

/// A step that waits for a server would never end. One that tries less often goes on, and shows what
/// else it reads.
const SOCKET_COUNT: &str = "32";
pub const STAGING: &str = "DESTDIR";
const CACHE_HOME: &str = "XDG_CACHE_HOME";
pub const LIBRARY_PATH: &str = "LD_LIBRARY_PATH";

pub type Variables = BTreeMap<String, String>;

/// All but the two search paths, unless they are among `requested`. Each of those is `NAME` or `NAME=VALUE`.
pub fn variables(requested: &[String]) -> Result<Variables> {
    let mut variables = Variables::from(FIXED.map(|(name, value)| (name.into(), value.into())));
    for variable in PASSED_ON.into_iter().chain(requested.iter().map(String::as_str)) {
        let (name, value) = match variable.split_once('=').ok_or_else(|| env::var(variable)) {
            Ok((name, value)) => (name, value.into()),
            Err(Ok(value)) => (variable, value),
            Err(Err(env::VarError::NotPresent)) => continue,
            Err(Err(_)) => return Err(Error::Refused(format!("${variable} is not UTF-8"))),
        };
        variables.insert(name.into(), value);
    }
    Ok(variables)
}

/// What one step gets on top of those. Only a compile can do without its user's cache, and without
/// the times that it leaves on its files.
pub fn variables_for(is_compile: bool, common: &Variables) -> Vec<(String, String)> {
    let cache = (common[CACHE_HOME] == SCRATCH).then_some((CACHE_HOME, STEP_CACHE));
    let own = [(LIST_TIMES, "1"), (MAX_SOCKETS, SOCKET_COUNT)]
        .into_iter()
        .chain(cache)
        .filter(|_| !is_compile);
    // Without this, a staged install would be a real one. It makes no step stale.
    let staging = env::var(STAGING).ok().filter(|_| !is_compile && !common.contains_key(STAGING));
    let own = own.chain(staging.as_deref().map(|it| (STAGING, it)));
    own.map(|(name, value)| (name.into(), value.into())).collect()
}

/// The names of the variables that a step has on this machine, and lacks on the cluster.
pub fn kept_back(common: &Variables) -> impl Iterator<Item = String> {
    env::vars_os().filter_map(|it| it.0.into_string().ok()).filter(|name| {
        !common.contains_key(name)
            && name != STAGING
            && !NOT_MISSED.split(' ').any(|it| it == name)
            && !NOT_MISSED_STARTS.iter().any(|it| name.starts_with(it))
    })
}

/// The folders of this process's `PATH`.
pub fn local_path() -> Vec<String> {
    let path = env::var("PATH").unwrap_or(USUAL_PATH.join(":"));
    path.split(':').map(|it| if it.is_empty() { "." } else { it }.into()).collect()
}

/// The place of the program that this process's `PATH` finds for `name`.
pub fn find_program(name: &str) -> Option<String> {
    let is_program = |it: fs::Metadata| it.is_file() && it.mode() & 0o111 != 0;
    let folders = local_path().into_iter().filter(|it| it.starts_with('/'));
    let mut paths = folders.map(|it| paths::join(&it, name));
    paths.find(|it| fs::metadata(it).is_ok_and(is_program)).map(|it| Resolver::new("/").place(&it))
}

/// The folders of [`LIBRARY_PATH`]. Every program searches them as it starts.
pub fn local_libraries() -> Vec<String> {
    let path = env::var(LIBRARY_PATH).unwrap_or_default();
    path.split_terminator(':').map(String::from).collect()
}

/// The `PATH` of steps, given those folders of this machine's that they can see. The usual ways of
/// listing the system's folders all give the same one.
pub fn search_path(visible: &[&str]) -> String {
    let is_usual = |it: &&str| USUAL_PATH.contains(it) || it.ends_with("/games");
    let first_bin = visible.iter().find(|it| it.ends_with("/bin"));
    let is_usual = visible.iter().all(is_usual) && first_bin == Some(&"/usr/local/bin");
    [&[SEARCH_MARKER][..], if is_usual { &USUAL_PATH[..] } else { visible }].concat().join(":")
}
