//! What a step's command says: whether the step may go to the farm, and which files and folders it names.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Read,
};

use kiln_command::{Known, commands_in};
use parking_lot::Mutex;

use super::{
    paths::{self, HOME, has},
    sharing::TRIPWIRE,
};
use crate::project::Step;

/// Each would only pass a compile on to a cache or a server. The farm does that job.
const LAUNCHERS: &str = "ccache distcc icecc sccache";
/// CMake begins a link with this.
const NOTHING: &str = ": && ";
/// A compiler searches the folder that follows one of these for headers.
const SEARCH_FLAGS: [&str; 6] =
    ["-I", "-isystem", "-iquote", "-idirafter", "--include-dir", "--sysroot"];
/// A linker searches these for libraries.
const LIBRARY_FLAGS: [&str; 3] = ["-L", "-rpath-link", "-rpath"];
/// A compiler or a linker reads the file that follows one of these. Build files seldom declare it.
const FILE_FLAGS: [&str; 11] = [
    "--dynamic-list",
    "--retain-symbols-file",
    "--script",
    "--version-script",
    "-T",
    "-fprofile-instr-use",
    "-fsanitize-ignorelist",
    "-imacros",
    "-include-pch",
    "-include",
    "-specs",
];
/// With a flag that begins so, an output holds paths that must lead somewhere on this machine.
const KEEPS_PATHS: [&str; 6] =
    ["--coverage", "-emit-pch", "-fmodule", "-fprofile", "-ftest-coverage", "-rpath"];
/// A path after one of these is only searched, read or written.
const ONLY_OPENS: &str = "-I -MF -MQ -MT -idirafter -imacros -include -iquote -isystem -o";
/// The sources of these can read any variable.
const READ_VARIABLES: &str = "nasm rustc yasm";

/// What [`behind_ccache`] has said of each program. Thousands of steps name the same few.
static BEHIND_CCACHE: Mutex<BTreeMap<String, Option<String>>> = Mutex::new(BTreeMap::new());

/// How far a step is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It only compiles, links or archives. It goes by no file's time or mode, and by no variable but
    /// the known ones. It replaces its old outputs unseen. So checkouts and users share its results.
    Compile,
    /// `--remote` names it, and it may do anything.
    Named,
}

/// A step's command, as far as its words tell.
pub struct Command {
    /// What the farm runs.
    pub line: String,
    /// What is known of it, if it runs only known programs.
    pub known: Option<Known>,
    /// Its simple commands, with the words of their response files. Each has its working folder.
    commands: Vec<(String, Vec<String>)>,
}

/// The paths that a command names. They are absolute, but may lead through symlinks.
#[derive(Default)]
pub struct Named {
    /// Folders of headers.
    pub searched: Vec<String>,
    /// Folders of libraries.
    pub library_folders: Vec<String>,
    /// What follows each `-l`.
    pub libraries: Vec<String>,
    /// Files that a flag names, and libraries that are named by their paths.
    pub files: Vec<String>,
    /// Working folders.
    pub folders: Vec<String>,
}

impl Named {
    /// Where each `-l` may lead, outside the system's folders.
    pub fn library_paths(&self) -> Vec<String> {
        let names = self.libraries.iter().flat_map(|name| match name.strip_prefix(':') {
            Some(file) => vec![file.to_owned()],
            None => vec![format!("lib{name}.so"), format!("lib{name}.a")],
        });
        names
            .flat_map(|name| self.library_folders.iter().map(move |it| paths::join(it, &name)))
            .collect()
    }
}

impl Command {
    pub fn of(step: Step, build_folder: &str) -> Self {
        Self::of_line(without_launcher(&step.command.line), step, build_folder)
    }

    /// The same, for a line that stands in for the step's own.
    pub fn of_line(line: String, step: Step, build_folder: &str) -> Self {
        let (mut commands, mut folder) = (Vec::new(), build_folder.to_owned());
        for words in commands_in(&line).unwrap_or_else(|| vec![rough_words(&line)]) {
            if let [cd, to] = &words[..]
                && cd == "cd"
            {
                folder = paths::join(&folder, to);
            }
            // A response file may name others, and even itself.
            let (mut all, mut read, mut index) = (words, BTreeSet::new(), 0);
            while let Some(word) = all.get(index) {
                index += 1;
                let next = all.get(index).map(String::as_str).filter(|_| word == "--config");
                let file =
                    Known::file_of_options(word).or(next).filter(|it| read.insert(it.to_string()));
                let text = match file {
                    None => continue,
                    _ if file == step.response_file() => step.response().into(),
                    Some(path) => {
                        String::from_utf8_lossy(&read_if_file(&paths::join(&folder, path)))
                            .into_owned()
                    }
                };
                all.extend(commands_in(&text).map_or_else(|| rough_words(&text), |it| it.concat()));
            }
            commands.push((folder.clone(), all));
        }
        Self { known: Known::line(&line), line, commands }
    }

    pub fn words(&self) -> impl Iterator<Item = &str> + Clone {
        self.commands.iter().flat_map(|it| &it.1).map(String::as_str)
    }

    /// Each word, with the flags that `-Wl,` and the like pass on apart.
    fn flags(words: &[String]) -> impl Iterator<Item = &str> {
        let words = words.iter().filter(|it| !has("-Xclang -Xlinker", it));
        words.flat_map(|word| {
            let is_list = ["-Wl,", "-Wa,", "-Wp,"].iter().any(|it| word.starts_with(it));
            word.split(move |it| is_list && it == ',').skip(usize::from(is_list))
        })
    }

    /// Whether it is one program and its arguments, so that more can be put after them.
    pub fn is_simple(&self) -> bool {
        self.known.is_some()
            && self.commands.len() == 1
            && !self.line.trim_end().ends_with([';', '&', ')'])
    }

    pub fn is_compile(&self) -> bool {
        self.known.as_ref().is_some_and(|it| it.is_compile() && it.is_repeatable())
            && !self.words().any(Known::loads_foreign_code)
    }

    /// Whether it starts a compiler, a linker or an archiver by name, whatever else it does.
    pub fn has_compiler(&self) -> bool {
        self.commands.iter().any(|(_, words)| Known::starts_compiler(words))
    }

    /// Whether it has a compile or a link among its words, as after `time` or a wrapper of the project's own.
    pub fn passes_compile_on(&self) -> bool {
        let is_tool = |it: &str| !it.contains('=') && Known::is_in_toolchain(paths::split(it).1);
        self.commands.iter().any(|(_, words)| {
            words.iter().skip_while(|it| !is_tool(it)).any(|it| it == "-c" || it == "-o")
        })
    }

    /// Whether it runs only plain tools, such as `cp` and `cat`, whose files follow from what they read.
    pub fn is_plain(&self) -> bool {
        let is_program = |it: &String| {
            super::variables::find_program(it, &super::variables::search_path())
                .is_some_and(|it| begins_with(&it, Known::PROGRAM_START) == Some(true))
        };
        self.known.is_some() && !self.has_compiler() && self.program_paths().iter().all(is_program)
    }

    /// The folders that it searches for headers, if it only compiles and looks for no program in them.
    pub fn header_folders(&self) -> Vec<String> {
        let is_plain =
            self.words().any(|it| it == "-c") && !self.words().any(|it| it.starts_with("-B"));
        if is_plain { self.named().searched } else { Vec::new() }
    }

    /// The flag with which it builds for the processor that it runs on.
    pub fn native_flag(&self) -> Option<&str> {
        let is_native = |it: &&str| {
            (it.ends_with("=native") || it.contains("=native+")) && !it.starts_with("-D")
                || *it == "-xHost"
        };
        self.words().find(is_native)
    }

    /// Whether it runs `ar` on an archive that it has not removed.
    pub fn updates_archive(&self) -> bool {
        let is_ar = |program: &str| paths::split(program).1.split('-').any(|it| it == "ar");
        let (mut removed, mut fresh_count) = (Vec::<&String>::new(), 0);
        for (_, words) in &self.commands {
            let name = words.first().map_or("", |it| paths::split(it).1);
            if name == "rm" || name == "cmake" && words.iter().any(|it| has("remove rm", it)) {
                removed.extend(words);
            }
            let mut words = words.iter().skip_while(|it| it.contains('=') || *it == "env");
            if words.next().is_some_and(|it| is_ar(it)) {
                match words.skip(1).find(|it| !it.starts_with('-')) {
                    Some(archive) if removed.contains(&archive) => fresh_count += 1,
                    _ => return true,
                }
            }
        }
        // Any other is behind a launcher or in another shell.
        self.programs().filter(|it| is_ar(it)).count() > fresh_count
    }

    /// Whether it makes or uses a precompiled header of clang's, which records its sources' times.
    pub fn has_dated_header(&self) -> bool {
        let is_clang = self.programs().any(|it| it.contains("clang"));
        self.words().any(|it| it.ends_with(".pch") || is_clang && it.ends_with(".gch"))
    }

    pub fn sources_read_variables(&self) -> bool {
        self.programs().any(|it| has(READ_VARIABLES, paths::split(it).1))
    }

    /// The programs that it starts: each as a name, or as an absolute path.
    pub fn program_paths(&self) -> Vec<String> {
        let locate = |folder: &str, it: &str| match it.contains('/') {
            true => paths::join(folder, it),
            false => it.to_owned(),
        };
        match (&self.known, self.commands.first()) {
            (Some(known), Some((folder, _))) => {
                known.programs.iter().map(|it| locate(folder, it)).collect()
            }
            _ => {
                let commands = self.commands.iter();
                commands
                    .filter_map(|(folder, words)| Some(locate(folder, words.first()?)))
                    .collect()
            }
        }
    }

    fn programs(&self) -> impl Iterator<Item = &str> {
        self.known.iter().flat_map(|it| &it.programs).map(String::as_str)
    }

    /// Every path that its words could stand for, from any of its working folders.
    pub fn possible_paths(&self) -> BTreeSet<String> {
        let folders = BTreeSet::from_iter(self.commands.iter().map(|it| &it.0));
        // The line also has the redirections, and each word may be a script for another shell.
        let texts = self.words().chain([&*self.line]);
        let pieces = texts.flat_map(|it| it.split(|it| " \t\n=,:;<>|&()`\"'@".contains(it)));
        let quoted = ['"', '\''].into_iter().flat_map(|it| self.line.split(it).skip(1).step_by(2));
        let words = BTreeSet::from_iter(pieces.chain(quoted).chain(self.words()));
        let mut paths = BTreeSet::new();
        for word in words.into_iter().filter(|it| !it.is_empty() && !it.starts_with('-')) {
            let below_home =
                ["~/", "$HOME/", "${HOME}/"].iter().find_map(|it| word.strip_prefix(it));
            match below_home.zip(HOME.as_deref()) {
                Some((path, home)) => paths.extend(expand(&paths::join(home, path))),
                None => paths.extend(folders.iter().flat_map(|it| expand(&paths::join(it, word)))),
            }
        }
        paths
    }

    pub fn named(&self) -> Named {
        let mut named = Named::default();
        for (folder, words) in &self.commands {
            named.folders.push(folder.clone());
            let mut flags = Self::flags(words);
            while let Some(flag) = flags.next() {
                let mut value_of = |names: &[&str]| {
                    let value = names.iter().find_map(|it| flag.strip_prefix(it))?;
                    if value.is_empty() {
                        flags.next()
                    } else {
                        Some(value.trim_start_matches('='))
                    }
                };
                if let Some(path) = value_of(&SEARCH_FLAGS) {
                    named.searched.push(paths::join(folder, path));
                } else if let Some(list) = value_of(&LIBRARY_FLAGS) {
                    let list = list.split(':').filter(|it| !it.is_empty() && !it.contains('$'));
                    named.library_folders.extend(list.map(|it| paths::join(folder, it)));
                } else if let Some(path) = value_of(&FILE_FLAGS).or(flag.strip_prefix('@')) {
                    named.files.push(paths::join(folder, path));
                } else if let Some(name) = flag.strip_prefix("-l") {
                    named.libraries.push(name.into());
                } else if !flag.starts_with('-') && is_library(flag) {
                    named.files.push(paths::join(folder, flag));
                }
            }
        }
        named
    }

    /// Whether it makes the same program if `folder` has another path, but for the names of sources in
    /// `__FILE__` and in debug information.
    pub fn may_move(&self, folder: &str, response: &str) -> bool {
        let mentions = |text: &str| text.contains(folder);
        let is_object = self.words().any(|it| it == "-c");
        let keeps_paths = self.commands.iter().flat_map(|it| Self::flags(&it.1)).any(|flag| {
            // A run path that is relative to the program is the same in every checkout.
            KEEPS_PATHS.iter().any(|it| flag.starts_with(it) && (*it != "-rpath" || is_object))
                || flag.ends_with(".gch")
        });
        let only_opens = |word: &str| {
            let before = word.split(folder).next().unwrap_or_default();
            let is_prefix_map = before.starts_with("-f") && before.ends_with("-prefix-map=");
            is_object && (before.is_empty() || has(ONLY_OPENS, before) || is_prefix_map)
        };
        let is_redefined = |word: &str| {
            let name = word.split_once('=').filter(|it| it.0.starts_with("-D")).map(|it| it.0);
            name.is_some_and(|name| self.words().any(|it| it == format!("{name}={TRIPWIRE}")))
        };
        !keeps_paths
            && !mentions(response)
            && self.words().filter(|it| mentions(it)).all(|it| only_opens(it) || is_redefined(it))
    }
}

/// Whether it is named as an object or a library is, perhaps with a version.
pub fn is_library(path: &str) -> bool {
    has("a o so", paths::ending(path.trim_end_matches(|it: char| it.is_ascii_digit() || it == '.')))
}

/// What a shell would make of an absolute path that may be a pattern.
fn expand(path: &str) -> Vec<String> {
    if !path.contains(['*', '?', '[']) {
        return vec![path.into()];
    }
    let (folder, name) = paths::split(path);
    let Ok(glob) = globset::Glob::new(name).map(|it| it.compile_matcher()) else {
        return Vec::new();
    };
    let matches =
        |it: &String| glob.is_match(it) && (!it.starts_with('.') || name.starts_with('.'));
    let found = expand(folder).into_iter().flat_map(|folder| {
        Vec::from_iter(paths::names_in(&folder).filter(matches).map(|it| paths::join(&folder, &it)))
    });
    found.collect()
}

/// For text that is more than simple commands.
fn rough_words(text: &str) -> Vec<String> {
    text.split_whitespace().map(|it| it.trim_matches(['"', '\'']).into()).collect()
}

/// To open a FIFO would hang.
pub fn read_if_file(path: &str) -> Vec<u8> {
    let is_file = fs::metadata(path).is_ok_and(|it| it.is_file());
    is_file.then(|| fs::read(path).ok()).flatten().unwrap_or_default()
}

/// Whether the file at `path` begins with these bytes. `None` if there is no such file.
pub fn begins_with(path: &str, bytes: &[u8]) -> Option<bool> {
    fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    let mut start = Vec::new();
    fs::File::open(path).ok()?.take(bytes.len() as u64).read_to_end(&mut start).ok()?;
    Some(start == bytes)
}

/// Whether a command's program is a script. `None` if there is no such program yet.
pub fn is_script(program: &str) -> Option<bool> {
    let path = match program.contains('/') {
        true => program.into(),
        false => super::variables::find_program(program, &super::variables::search_path())?,
    };
    Some(!begins_with(&path, Known::PROGRAM_START)?)
}

fn without_launcher(line: &str) -> String {
    let (start, command) = line.split_at(if line.starts_with(NOTHING) { NOTHING.len() } else { 0 });
    match command.trim_start().split_once(' ') {
        Some((program, rest)) if is_launcher(program) && Known::line(rest).is_some() => {
            [start, rest].concat()
        }
        Some((program, rest)) => match BEHIND_CCACHE
            .lock()
            .entry(program.into())
            .or_insert_with(|| behind_ccache(program))
        {
            Some(compiler) => format!("{start}{compiler} {rest}"),
            None => line.into(),
        },
        None => line.into(),
    }
}

/// The compiler that ccache would start, if `program` leads to a symlink to ccache.
fn behind_ccache(program: &str) -> Option<String> {
    let is_ccache = |path: &str| fs::canonicalize(path).is_ok_and(|it| it.ends_with("ccache"));
    let name = paths::split(program).1;
    let path = super::variables::search_path();
    let is_located = program.starts_with('/') || name == program;
    (is_located && name != "ccache" && is_ccache(&super::variables::find_program(program, &path)?))
        .then_some(())?;
    let mut found = path.split(':').filter_map(|it| super::variables::find_program(name, it));
    found.find(|it| !is_ccache(it) && !it.contains([' ', '\'', '"', '$', '\\']))
}

/// A script of such a name may do anything.
fn is_launcher(program: &str) -> bool {
    has(LAUNCHERS, paths::split(program).1)
        && super::variables::find_program(program, &super::variables::search_path())
            .is_some_and(|it| begins_with(&it, Known::PROGRAM_START) == Some(true))
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn command(line: &str) -> Command {
        let commands = commands_in(line).unwrap().into_iter().map(|it| ("/p/b".into(), it));
        Command { line: line.into(), known: Known::line(line), commands: commands.collect() }
    }

    #[test]
    fn an_archive_is_updated_unless_it_is_removed_first() {
        let fresh =
            ["rm -f a.a && gcc-ar csrDT a.a a.o", "cmake -E rm -f a.a && ar qc a.a a.o", "cc a.c"];
        assert!(!fresh.iter().any(|it| command(it).updates_archive()));
        let old = [
            "ar rcs a.a a.o",
            "rm -f b.a && llvm-ar-18 -r -c a.a a.o",
            "A=1 ar rcs a.a a.o",
            "/bin/env ar rcs a.a a.o",
            "sh -c 'ar rcs a.a a.o'",
        ];
        assert!(old.iter().all(|it| command(it).updates_archive()));
    }

    #[test]
    fn a_folder_may_move_only_if_no_output_would_lead_to_it() {
        let may_move = |line| command(line).may_move("/p", "");
        assert!(may_move("cc -I/p/inc -isystem /p/x -c /p/a.c -o a.o") && may_move("cc a.o -o a"));
        let fixed = ["cc -DDATA=/p/data -c a.c", "cc a.o -Wl,-rpath,/p/b", "cc --coverage -c a.c"];
        assert!(!fixed.into_iter().any(may_move));
    }

    #[test]
    fn flags_name_folders_and_files_but_a_macro_does_not() {
        let line = "cc -I a -I/i -DKEY=k.a -Wl,--version-script,v.map -L. -lz x/liby.so.1.2 @more";
        let named = command(line).named();
        assert_eq!(named.searched, ["/p/b/a", "/i"]);
        assert_eq!(named.files, ["/p/b/v.map", "/p/b/x/liby.so.1.2", "/p/b/more"]);
        assert_eq!(
            (named.library_folders, named.libraries),
            (vec!["/p/b/.".into()], vec!["z".into()])
        );
    }
}
