//! The globs of `--local`, `--remote` and `.kiln-remote`, and the steps that they name.

use std::{fs, path::Path};

use globset::{Glob, GlobSet, GlobSetBuilder};

use crate::{
    error::{At, Error, Result},
    project::{Project, Step},
};

/// A project commits this, with a pattern for `--remote` on each line.
const PROJECT_FILE: &str = ".kiln-remote";
/// The lines of it that are no patterns.
const SHARE_LINE: &str = "--share";
const CACHE_LINE: &str = "--cache=shared";
const UPLOAD_LINE: &str = "--upload=";
/// Each of these runs the program that follows it.
const LAUNCHERS: [&str; 6] = ["env", "exec", "ccache", "sccache", "distcc", "icecc"];

#[derive(Clone)]
pub struct Patterns(GlobSet);

impl Patterns {
    pub fn new<'a>(patterns: impl IntoIterator<Item = &'a String>) -> Result<Self> {
        let refuse = |error| Error::Refused(format!("a pattern for steps is wrong: {error}"));
        let mut set = GlobSetBuilder::new();
        for pattern in patterns {
            // An output such as `a[1].o` is also named by its own spelling, and `a.o` by `./a.o`.
            for text in [pattern, &globset::escape(&kiln_ninja::canonical(pattern))] {
                set.add(Glob::new(text).map_err(refuse)?);
            }
        }
        set.build().map(Self).map_err(refuse)
    }

    /// Whether a pattern matches a step's rule, one of its outputs, or a program's path or name.
    pub fn name(&self, step: Step) -> bool {
        let is_program = |path: String| {
            self.0.is_match(&path)
                || Path::new(&path).file_name().is_some_and(|it| self.0.is_match(it))
        };
        !self.0.is_empty()
            && (self.0.is_match(step.rule())
                || step.outputs().any(|it| self.0.is_match(it))
                || programs(&step.command.line).into_iter().any(is_program))
    }
}

/// The programs that a command line starts.
fn programs(line: &str) -> Vec<String> {
    let commands = kiln_command::commands_in(line).unwrap_or_else(|| {
        // A line with `$(...)` or the like cannot be split exactly. A wrong program only moves a step.
        let parts = line.split([';', '&', '|', '(', ')', '`', '\n']);
        parts.map(|it| it.split_whitespace().map(String::from).collect()).collect()
    });
    let mut programs = Vec::new();
    for words in commands {
        // Meson captures a program's output with `meson --internal exe ... -- PROGRAM`.
        if words.iter().any(|it| it == "--internal") {
            programs.extend(words.iter().skip_while(|it| *it != "--").nth(1).cloned());
        }
        let is_assignment =
            |word: &String| word.split_once('=').is_some_and(|it| !it.0.contains('/'));
        for word in words.into_iter().filter(|it| !is_assignment(it)) {
            let is_launcher = LAUNCHERS.iter().any(|it| Path::new(&word).ends_with(it));
            programs.push(word);
            if !is_launcher {
                break;
            }
        }
    }
    programs
}

/// What the project's file says.
#[derive(Default)]
pub struct Committed {
    /// Where it is, if there is one.
    pub folder: Option<String>,
    pub remote: Vec<String>,
    pub uploads: Vec<String>,
    pub shares: bool,
    pub declares_shared: bool,
}

/// Reads the project's file. That is at the top of a CMake or Meson project, or else in
/// the build folder or the nearest folder above it.
pub fn committed(project: &Project, build_file: &str) -> Result<Committed> {
    let top = project.top_folder(build_file);
    let folders = top.iter().map(Path::new).chain(Path::new(&project.folder).ancestors());
    let Some(path) = folders.map(|it| it.join(PROJECT_FILE)).find(|it| it.is_file()) else {
        return Ok(Committed::default());
    };
    let text = fs::read_to_string(&path).at(&path)?;
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim);
    let lines = lines.filter(|it| !it.is_empty() && !it.starts_with('#')).map(String::from);
    let (flags, remote): (Vec<_>, Vec<_>) = lines.partition(|it| it.starts_with("--"));
    let (uploads, flags): (Vec<_>, Vec<_>) =
        flags.into_iter().partition(|it| it.starts_with(UPLOAD_LINE));
    let uploads = uploads.iter().map(|it| it[UPLOAD_LINE.len()..].into()).collect();
    let refuse = |why: String| Error::Refused(format!("{}: {why}", path.display()));
    if let Some(flag) = flags.iter().find(|it| ![SHARE_LINE, CACHE_LINE].contains(&it.as_str())) {
        return Err(refuse(format!(
            "`{flag}` is no pattern, and the only options here are {SHARE_LINE}, {CACHE_LINE} and {UPLOAD_LINE}PATTERN"
        )));
    }
    Patterns::new(&remote).map_err(|error| refuse(error.to_string()))?;
    let folder = path.parent().and_then(Path::to_str).map(String::from);
    let [shares, declares_shared] =
        [SHARE_LINE, CACHE_LINE].map(|line| flags.iter().any(|it| it == line));
    Ok(Committed { folder, remote, uploads, shares, declares_shared })
}

#[test]
fn a_line_names_each_program_that_it_starts() {
    assert_eq!(programs("cd /b && A=1 /b/bin/x-tblgen -o a"), ["cd", "/b/bin/x-tblgen"]);
    assert_eq!(programs("/usr/bin/ccache cc -c a.c"), ["/usr/bin/ccache", "cc"]);
    assert_eq!(programs("meson --internal exe --capture a -- gen b"), ["gen", "meson"]);
    assert_eq!(programs("gen $(git describe)"), ["gen", "git"]);
}
