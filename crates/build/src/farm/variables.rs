//! The environment of steps on the farm.
//!
//! Variables often hold secrets, so a step gets only those on a list, and what `--env` names. It gets their
//! real values, and all others are unset. A compiler reads no other. The sandbox cannot see a program read a
//! variable, so a step that `--remote` names goes only if none is withheld, or if the user has said with
//! `--drop-env` that it needs none of those. Even then it runs here if it plainly does: if it has read such
//! a name, or if one of its scripts has a way to reach variables without naming them.

use std::{collections::BTreeMap, env, fs, os::unix::fs::MetadataExt, sync::LazyLock};

use aho_corasick::AhoCorasick;
use kiln_command::{Identity, LIST_UNREAD, MAX_SOCKETS, OWN_SCRATCH};
use kiln_format::times::LIST_TIMES;
use regex_automata::meta::Regex;

use super::{
    command::Kind,
    paths::{self, has},
};
use crate::error::{Error, Result};

/// Lists of folders in which compilers look for headers.
pub const HEADER_PATHS: &str = "CPATH CPLUS_INCLUDE_PATH C_INCLUDE_PATH OBJCPLUS_INCLUDE_PATH \
    OBJC_INCLUDE_PATH";
/// Other lists of folders.
pub const OTHER_PATHS: &str = "COMPILER_PATH LD_LIBRARY_PATH LD_RUN_PATH LIBRARY_PATH PYTHONPATH";
/// The rest of what changes the work of compilers, assemblers, linkers and archivers.
const FOR_COMPILERS: &str = "AS_SECURE_LOG_FILE CCC_OVERRIDE_OPTIONS CC_LOG_DIAGNOSTICS \
    CC_LOG_DIAGNOSTICS_FILE CC_PRINT_HEADERS CC_PRINT_HEADERS_FILE CC_PRINT_OPTIONS \
    CC_PRINT_OPTIONS_FILE CL CLANG_NO_DEFAULT_CONFIG COLLECT_NO_DEMANGLE CUDA_PATH \
    DEB_BUILD_MAINT_OPTIONS DEB_BUILD_OPTIONS DEPENDENCIES_OUTPUT DFLAGS GCC_COMPARE_DEBUG \
    GCC_EXEC_PREFIX GCC_SPECS GNUTARGET HIP_PATH ICCCFG ICPCCFG ICPXCFG ICXCFG IFORTCFG IFXCFG INCLUDE \
    LDEMULATION LD_AUDIT LD_PRELOAD LIB LLD_REPRODUCE MACOSX_DEPLOYMENT_TARGET NASMENV \
    NVCC_APPEND_FLAGS NVCC_CCBIN NVCC_PREPEND_FLAGS POSIXLY_CORRECT ROCM_PATH RUSTC_BOOTSTRAP SDKROOT \
    SOURCE_DATE_EPOCH SUNPRO_DEPENDENCIES ZERO_AR_DATE _CL_";
/// Named steps get these too, and the locale's. They are settings, which shells and libraries mention.
const FOR_NAMED: &str = "COLORTERM COLUMNS DESTDIR DISPLAY EDITOR HOME HOSTNAME LANG LANGUAGE LINES \
    LOGNAME MAIL NO_COLOR PAGER PKG_CONFIG_PATH PYTHONHASHSEED PYTHONHOME SHELL TERM TMPDIR TZ USER \
    VIRTUAL_ENV VISUAL XDG_CACHE_HOME XDG_CONFIG_HOME XDG_DATA_DIRS XDG_DATA_HOME";
/// Those of them that differ between users and terminals.
const PERSONAL: &str = "COLORTERM COLUMNS DISPLAY EDITOR HOME HOSTNAME LINES LOGNAME MAIL PAGER SHELL TERM \
    TMPDIR USER VISUAL XDG_CACHE_HOME XDG_CONFIG_HOME XDG_DATA_HOME";
/// Each step has its own, from its shell or from [`Variables::of`].
const ALWAYS_SET: &str = "CCACHE_DISABLE OLDPWD PATH PWD PYTHONDONTWRITEBYTECODE SHLVL _";
/// These would lead the image's programs to this machine's libraries.
const NOT_FOR_AN_IMAGE: &str = "LD_AUDIT LD_LIBRARY_PATH LD_PRELOAD PYTHONHOME";

/// An empty folder at the front of a compile's `PATH`. What is looked for there is a program's name.
pub const SEARCH_MARKER: &str = "/.kiln-path";
/// A compile's time zone, which no image has. Only one that formats a date looks for it.
pub const CLOCK_MARKER: &str = "/.kiln-clock";
/// Compiles get this `PATH` while it finds what the user's does, so that users share their results.
pub const USUAL_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
/// A shorter name turns up in any large program by chance.
const TELLING_NAME_BYTES: usize = 5;

/// How scripts reach their variables. The second group matches if what follows is one name, spelt out.
static WAYS_IN: LazyLock<Regex> = LazyLock::new(|| {
    let ways = concat!(
        r"\b(?:environb?|getenvb?|expandvars|process\.env|ENVIRON|compgen|eval|printenv)\b|[$%]ENV\b",
        r"|\bENV[\[.]|\$\{!|\b(?:env|set|export|export -p|declare -x)\s*[|)>`]",
    );
    let name = r#"(?:\.get|get|fetch)?[\[(]?["']\w+["']\s*[\]),]|\{["']?\w+["']?\}|\.[A-Z_0-9]+\b"#;
    Regex::new(&format!("(?-u)({ways})({name})?")).expect("the pattern is well formed")
});

pub struct Variables {
    /// What every step gets of the user's.
    common: BTreeMap<String, String>,
    /// What named steps get besides.
    for_named: BTreeMap<String, String>,
    is_image_given: bool,
    /// The names of the user's other variables.
    withheld: Vec<String>,
    finder: AhoCorasick,
}

impl Variables {
    /// Each of `requested` is `NAME` or `NAME=VALUE`.
    pub fn new(requested: &[String], is_image_given: bool, build_folder: &str) -> Result<Self> {
        let (mut common, mut for_named, mut withheld) =
            <(BTreeMap<_, _>, BTreeMap<_, _>, Vec<_>)>::default();
        for (name, value) in env::vars_os() {
            let Ok(name) = name.into_string() else { continue };
            let is_common =
                [HEADER_PATHS, OTHER_PATHS, FOR_COMPILERS].iter().any(|it| has(it, &name))
                    || requested.contains(&name);
            // A compiler records the working folder as the shell spells it.
            let is_alias = name == "PWD"
                && value != build_folder
                && fs::canonicalize(&value).is_ok_and(|it| it.as_os_str() == build_folder);
            match value.into_string() {
                _ if is_image_given
                    && has(NOT_FOR_AN_IMAGE, &name)
                    && !requested.contains(&name) => {}
                Ok(value) if is_common || is_alias => _ = common.insert(name, value),
                Ok(value) if has(FOR_NAMED, &name) || name.starts_with("LC_") => {
                    for_named.insert(name, value);
                }
                Err(_) if is_common => return Err(Error::Refused(format!("${name} is not UTF-8"))),
                _ if has(ALWAYS_SET, &name) || name.is_empty() => {}
                _ => withheld.push(name),
            }
        }
        let given = requested.iter().filter_map(|it| it.split_once('='));
        common.extend(given.map(|(name, value)| (name.into(), value.into())));
        withheld.retain(|it| !common.contains_key(it));
        let finder = AhoCorasick::new(&withheld).map_err(|it| Error::Refused(it.to_string()))?;
        Ok(Self { common, for_named, is_image_given, withheld, finder })
    }

    /// The folders in those of the variables in `names` that steps get.
    pub fn folders<'a>(&'a self, names: &'a str) -> impl Iterator<Item = &'a str> {
        let values =
            names.split(' ').filter_map(|it| self.common.get(it).or(self.for_named.get(it)));
        values.flat_map(|it| it.split(':'))
    }

    /// A step's variables. A compile gets the user's `PATH` only if it `needs_own_path`, and may ask
    /// for the date unnoticed only if it `reads_clock`. A step that `reads_variables` gets the user's settings.
    pub fn of(
        &self,
        kind: Kind,
        needs_own_path: bool,
        reads_clock: bool,
        reads_variables: bool,
    ) -> Vec<(String, String)> {
        let mut all = BTreeMap::<String, String>::new();
        let mut set = |name: &str, value: &str| _ = all.insert(name.into(), value.into());
        match kind {
            _ if self.is_image_given => {}
            Kind::Compile if !needs_own_path => {
                set("PATH", &format!("{SEARCH_MARKER}:{USUAL_PATH}"))
            }
            _ => set("PATH", &search_path()),
        }
        // A cache that a step filled would be of no use afterwards.
        set("CCACHE_DISABLE", "1");
        match kind {
            Kind::Compile => {
                ["HOME", "TMPDIR"].into_iter().for_each(|it| set(it, OWN_SCRATCH));
                set("LANG", "C.UTF-8");
            }
            Kind::Named => {
                // The first use of the network spoils the result, so the step need not wait for it.
                ["PYTHONDONTWRITEBYTECODE", LIST_TIMES, LIST_UNREAD, MAX_SOCKETS]
                    .into_iter()
                    .for_each(|it| set(it, "1"));
                // A captured image sets a locale, which the user may not have.
                if !self.is_image_given {
                    set("LANG", "");
                }
            }
        }
        if reads_variables {
            all.extend(self.for_named.clone());
        }
        all.extend(self.common.clone());
        if kind == Kind::Compile && !reads_clock {
            all.insert("TZ".into(), format!(":{CLOCK_MARKER}"));
        }
        all.into_iter().collect()
    }

    /// The names of the variables that a named step would lack. Kiln's own are not for steps.
    pub fn lacked(&self) -> impl Iterator<Item = &str> {
        self.withheld.iter().map(String::as_str).filter(|it| !it.starts_with("KILN_"))
    }

    /// Whether a step that is declared shared goes without this variable.
    pub fn is_personal(&self, name: &str) -> bool {
        PERSONAL.split_whitespace().any(|it| it == name) && !self.common.contains_key(name)
    }

    /// The words with which a script could reach a withheld variable that it does not name.
    pub fn unnamed_in(&self, script: &[u8]) -> Option<String> {
        let mut found = WAYS_IN.captures_iter(script).filter(|_| !self.withheld.is_empty());
        let way = found.find(|it| it.get_group(2).is_none())?.get_group(1)?;
        Some(String::from_utf8_lossy(&script[way.range()]).into())
    }

    /// The name of a withheld variable, if `bytes` have one.
    pub fn withheld_in(&self, bytes: &[u8]) -> Option<&str> {
        let is_in_name = |it: &u8| it.is_ascii_alphanumeric() || *it == b'_';
        let is_binary = bytes.contains(&0);
        let found = self.finder.find_overlapping_iter(bytes).find(|found| {
            let (before, after) = (bytes[..found.start()].last(), bytes.get(found.end()));
            match is_binary {
                // A linker runs strings together, and Rust does not end them.
                true if found.len() >= TELLING_NAME_BYTES => true,
                true => before == Some(&0) && after == Some(&0),
                false => !before.is_some_and(is_in_name) && !after.is_some_and(is_in_name),
            }
        });
        found.map(|it| &*self.withheld[it.pattern()])
    }

    /// The name of a withheld variable that a shell would expand in `line`.
    pub fn expanded_in(&self, line: &str) -> Option<&str> {
        let begins_word = |at: usize| {
            !line[..at].ends_with(|it: char| it.is_alphanumeric() || "._-+/".contains(it))
        };
        let after = |word| {
            line.match_indices(word)
                .filter(|it| begins_word(it.0))
                .map(|(at, it): (usize, &str)| &line[at + it.len()..])
        };
        let is_bare = |rest: &str| {
            rest.trim_start_matches([' ', '\t']).starts_with([';', '&', '|', '\n', '-'])
        };
        // A shell puts `$HOME` for a tilde, and a `TZ` of the command's own would hide its use of the date.
        if after("~").next().is_some() || after("cd").any(|it| !it.starts_with('-') && is_bare(it))
        {
            return Some("HOME");
        } else if after("TZ=").next().is_some() {
            return Some("TZ");
        }
        let names = line.split('$').skip(1).map(|it| it.trim_start_matches('{'));
        let mut names =
            names.filter_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_').next());
        names.find_map(|name| {
            let lacked = self.withheld.iter().chain(self.for_named.keys()).map(String::as_str);
            // A compile has its own values for these, whether the user has them or not.
            let own = ALWAYS_SET.split(' ').chain(["HOME", "LANG", "TMPDIR", "TZ"]);
            lacked.chain(own).find(|it| *it == name)
        })
    }
}

/// What a named step gets besides, if it may be any program: the user's ids and processors. A result that
/// has these is of no use to anybody else.
pub fn identity() -> (String, String) {
    let identity = Identity {
        user: rustix::process::getuid().as_raw(),
        group: rustix::process::getgid().as_raw(),
        cores: rustix::thread::sched_getaffinity(None).map_or(1, |it| it.count()),
    };
    identity.variable()
}

/// This process's `PATH`, without the folders in which ccache stands in for compilers.
pub fn search_path() -> String {
    let is_ccaches = |it: &&str| {
        let folder = it.trim_end_matches('/').trim_end_matches("/bin");
        has("/usr/lib/ccache /usr/lib64/ccache /usr/local/lib/ccache", folder)
    };
    let path = env::var("PATH").unwrap_or(USUAL_PATH.into());
    Vec::from_iter(path.split(':').filter(|it| !is_ccaches(it))).join(":")
}

/// Where a shell would find `program`, given that `PATH`. Relative folders in it are passed over.
pub fn find_program(program: &str, path: &str) -> Option<String> {
    let is_program = |it: fs::Metadata| it.is_file() && it.mode() & 0o111 != 0;
    let folders = path.split(':').filter(|it| it.starts_with('/'));
    folders.map(|it| paths::join(it, program)).find(|it| fs::metadata(it).is_ok_and(is_program))
}

/// Whether the user's `PATH` and the usual one find the same file for `name`.
pub fn is_found_as_usual(name: &str) -> bool {
    let own = search_path();
    let folder = |path| fs::canonicalize(paths::parent(&find_program(name, path)?)).ok();
    own.split(':').all(|it| it.starts_with('/')) && folder(&own) == folder(USUAL_PATH)
}

#[test]
fn a_script_may_read_variables_only_by_names_that_it_spells_out() {
    let mut variables = Variables::new(&[], false, "/").unwrap();
    variables.withheld.push("GAME_MODE".into());
    let spelt = [
        "#!/usr/bin/env python3\nos.environ['A'], os.environ.get('B', 1), os.getenv(\"C\")",
        "set -e; export A=$B; env A=1 cat",
        "$ENV{A} ENV['B'] ENV.fetch('C') process.env.D ENVIRON[\"E\"]",
    ];
    let unnamed = [
        "os.environ['GAME_' + name]",
        "os.getenv(name)",
        "for name in os.environ:",
        "eval echo \\$${prefix}_MODE",
        "echo ${!name}",
        "env | grep GAME",
        "keys %ENV",
        "$ENV{$name}",
    ];
    for (scripts, is_found) in [(&spelt[..], false), (&unnamed, true)] {
        scripts.iter().for_each(|it| {
            assert_eq!(variables.unnamed_in(it.as_bytes()).is_some(), is_found, "{it}")
        });
    }
}

#[test]
fn a_line_that_a_shell_would_expand_otherwise_on_the_farm_is_noticed() {
    let variables = Variables::new(&[], false, "/").unwrap();
    for line in
        ["CPATH=~/a cc", "CPATH=/a:~/a cc", "cc\t~/a.c", "cd && cc", "cd -; cc", "cc -I$OLDPWD"]
    {
        assert!(variables.expanded_in(line).is_some(), "{line}");
    }
    for line in ["cc -DV=1.0~rc a.c~", "cd /a && cc -o cd-rom -Wl,$ORIGIN"] {
        assert_eq!(variables.expanded_in(line), None, "{line}");
    }
}
