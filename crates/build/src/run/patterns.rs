//! The globs of `--local`, `--remote` and `.kiln-remote`, and the steps that they name.

use std::{path::Path, sync::Arc};

use kiln_ninja::canonical;

use crate::{
    error::{Error, Result},
    globs::Globs,
    project::Step,
};

/// Each of these runs the program that follows it.
const LAUNCHERS: [&str; 6] = ["env", "exec", "ccache", "sccache", "distcc", "icecc"];

#[derive(Clone)]
pub struct Patterns {
    build_folder: String,
    all: Arc<Globs>,
    /// Those that also name all the outputs below a folder that they match.
    for_folders: Arc<Globs>,
}

impl Patterns {
    /// For steps that may go to the farm. A plain word names a rule or a program, and must not let out
    /// every step that writes below a folder of that name.
    pub fn to_send(patterns: &[String], build_folder: &str) -> Result<Self> {
        Self::new(patterns, build_folder, |it| it.contains('/'))
    }

    /// For steps that must stay here.
    pub fn to_keep(patterns: &[String], build_folder: &str) -> Result<Self> {
        Self::new(patterns, build_folder, |_| true)
    }

    fn new(
        patterns: &[String],
        build_folder: &str,
        is_for_folders: fn(&&String) -> bool,
    ) -> Result<Self> {
        let globs = |is_taken: fn(&&String) -> bool| {
            let globs = Globs::new(patterns.iter().filter(is_taken), build_folder, Some("/"));
            globs.map(Arc::new).map_err(Error::Refused)
        };
        let (all, for_folders) = (globs(|_| true)?, globs(is_for_folders)?);
        Ok(Self { build_folder: build_folder.into(), all, for_folders })
    }

    /// Whether a pattern matches a step's rule, one of its outputs, or a program's path or name.
    pub fn name(&self, step: Step) -> bool {
        let build_folder = Path::new(&self.build_folder);
        let whole = |path: &str| canonical(&build_folder.join(path).to_string_lossy());
        let is_named = |path: &str| self.all.verdict(whole(path).as_ref(), false);
        let is_in_named_folder = |path: &str| {
            let path = whole(path);
            let folders = Path::new(&path).ancestors().skip(1);
            let mut folders = folders.take_while(|it| !build_folder.starts_with(it));
            folders.find_map(|it| self.for_folders.verdict(it, true))
        };
        let is_output = |it: &str| is_named(it).or_else(|| is_in_named_folder(it)) == Some(true);
        !self.all.is_empty()
            && (is_named(step.rule()) == Some(true)
                || step.outputs().any(is_output)
                || programs(&step.command.line).iter().any(|it| is_named(it) == Some(true)))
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

#[test]
fn a_line_names_each_program_that_it_starts() {
    assert_eq!(programs("cd /b && A=1 /b/bin/x-tblgen -o a"), ["cd", "/b/bin/x-tblgen"]);
    assert_eq!(programs("/usr/bin/ccache cc -c a.c"), ["/usr/bin/ccache", "cc"]);
    assert_eq!(programs("meson --internal exe --capture a -- gen b"), ["gen", "meson"]);
    assert_eq!(programs("gen $(git describe)"), ["gen", "git"]);
}
