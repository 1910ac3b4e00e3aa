//! Predicts which of this machine's tools, headers and libraries a build's steps will look at.
//!
//! It asks each compiler where it searches, and follows the names in each new file: a source's includes, a
//! program's libraries and a script's interpreter. That is only a forecast. A step that misses a file is not
//! accepted, and goes again with that file, so a wrong forecast costs only time or space.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Read,
    process::{self, Stdio},
};

use ahash::AHashSet;
use memchr::memmem;
use object::{
    Endianness, ReadCache,
    elf::{DT_NEEDED, DT_RPATH, DT_RUNPATH, DT_SONAME, FileHeader64},
    read::elf::{Dyn, FileHeader},
};

use super::{
    command::{Command, is_library},
    list::is_source,
    mirror::Stamp,
    paths::{self, has, names_in},
    variables::{self, USUAL_PATH},
};

/// What the shell, the loader and the C library read as nearly any program starts. A last `/` takes a
/// folder's entries too.
const ALWAYS: &str = "/bin/sh /etc/debian_version /etc/ld.so.cache /etc/ld.so.conf /etc/ld.so.conf.d/ \
    /etc/ld.so.preload /etc/os-release /usr/lib/locale/C.utf8/ /usr/lib/locale/C.utf8/LC_MESSAGES/ \
    /usr/lib/locale/locale-archive /usr/share/locale/locale.alias /etc/selinux /etc/ssl \
    /sys/devices/system/cpu /sys/fs/selinux";
const LOADER_FOLDERS: &str = "/lib /lib64 /usr/lib /usr/lib64 /usr/local/lib";
/// These compilers say where they search.
const DRIVERS: &str = "c++ cc clang clang++ g++ gcc";
/// Flags that begin so change where a compiler searches, or what it links.
const TELLING_FLAGS: [&str; 13] = [
    "--gcc-toolchain=",
    "--rtlib=",
    "--sysroot=",
    "--target=",
    "-flto",
    "-fopenmp",
    "-fsanitize=",
    "-fuse-ld=",
    "-m32",
    "-pthread",
    "-shared",
    "-static",
    "-stdlib=",
];
/// A linker script that stands for a library is no longer.
const SCRIPT_BYTES: u64 = 4096;
/// A larger source is data.
const SOURCE_BYTES: u64 = 4 << 20;

/// What each compiler has said, by the question and the compiler's stamp.
pub type Answers = BTreeMap<String, String>;

/// Names, and the folders in which they are looked for.
#[derive(Default)]
struct Search {
    names: AHashSet<String>,
    folders: AHashSet<String>,
}

#[derive(Clone, Copy)]
enum Sought {
    Header,
    Library,
    Program,
}

#[derive(Default)]
pub struct Toolchain {
    searches: [Search; 3],
    /// The paths that have been predicted since [`Self::take_paths`]. Most do not exist.
    paths: Vec<String>,
    /// The programs and flags that have been dealt with.
    seen: AHashSet<String>,
    earlier_answers: Answers,
    pub answers: Answers,
}

impl Toolchain {
    pub fn new(earlier_answers: Answers) -> Self {
        let mut this = Self { earlier_answers, ..Self::default() };
        ALWAYS.split(' ').for_each(|it| this.add_path(it));
        let lists = names_in("/etc/ld.so.conf.d").map(|it| format!("/etc/ld.so.conf.d/{it}"));
        let listed = String::from_iter(lists.filter_map(|it| fs::read_to_string(it).ok()));
        for folder in LOADER_FOLDERS.split(' ').chain(listed.lines()) {
            this.add_folder(Sought::Library, folder);
        }
        this.add_name(Sought::Library, "gconv/gconv-modules.cache");
        for folder in USUAL_PATH.split(':').chain(variables::search_path().split(':')) {
            this.add_folder(Sought::Program, folder);
        }
        this
    }

    pub fn take_paths(&mut self) -> Vec<String> {
        std::mem::take(&mut self.paths)
    }

    /// Predicts what a command needs, besides the programs that it names. It asks the command's compiler
    /// only if `may_ask`.
    pub fn add_command(&mut self, command: &Command, may_ask: bool) {
        let named = command.named();
        named.searched.iter().for_each(|it| self.add_folder(Sought::Header, it));
        named.library_folders.iter().for_each(|it| self.add_folder(Sought::Library, it));
        named.libraries.iter().for_each(|it| self.add_library(it));
        for program in command.program_paths() {
            if may_ask && is_driver(&program) {
                self.add_compiler(&program, command);
            } else if is_named(&program, "ar ranlib") && self.seen.insert(program.clone()) {
                // GNU's archiver loads each plugin that is installed, and `gcc-ar` starts it.
                let folders =
                    Vec::from_iter(self.searches[Sought::Library as usize].folders.clone());
                folders.iter().for_each(|it| self.add_path(&paths::join(it, "bfd-plugins/")));
                self.add_name(Sought::Program, "ar");
            }
        }
    }

    fn add_compiler(&mut self, program: &str, command: &Command) {
        let is_telling = |it: &&str| TELLING_FLAGS.iter().any(|flag| it.starts_with(flag));
        let flags = Vec::from_iter(command.words().filter(is_telling));
        let is_link = !command.words().any(|it| it == "-c");
        let source = command.words().find(|it| !it.starts_with('-') && is_source(it));
        let language = source.map(|it| if has("S c s", paths::ending(it)) { "c" } else { "c++" });
        if !self.seen.insert(format!("{program} {flags:?} {is_link} {language:?}")) {
            return;
        }
        self.ask(program, &[&flags[..], &["-print-search-dirs"]].concat());
        if let Some(language) = language.or((!is_link).then_some("c++")) {
            self.ask(program, &[&flags[..], &["-v", "-E", "-x", language, "/dev/null"]].concat());
            self.add_name(Sought::Program, "as");
            // By this file, clang knows an installation of GCC.
            self.add_name(Sought::Library, "crtbegin.o");
        }
        if is_link {
            self.ask(program, &[&flags[..], &["-###", "/dev/null"]].concat());
            let linker = flags.iter().find_map(|it| it.strip_prefix("-fuse-ld="));
            self.add_name(Sought::Program, &linker.map_or("ld".into(), |it| format!("ld.{it}")));
            // GCC looks for these at every link.
            ["nm", "strip"].into_iter().for_each(|it| self.add_name(Sought::Program, it));
            if flags.iter().any(|it| it.starts_with("-flto")) {
                ["as", "lto1", "make"]
                    .into_iter()
                    .for_each(|it| self.add_name(Sought::Program, it));
            }
        }
    }

    /// Runs a compiler with arguments that make it describe itself, and takes every path that it mentions.
    fn ask(&mut self, program: &str, args: &[&str]) {
        let Some(program) = variables::find_program(program, &variables::search_path()) else {
            return;
        };
        let stamp = rustix::fs::stat(&program).ok().as_ref().map(Stamp::of);
        let question = format!("{program} {args:?} {stamp:?}");
        let answer = self.earlier_answers.get(&question).cloned().unwrap_or_else(|| {
            let mut compiler = process::Command::new(&program);
            // This keeps the user's variables from making it write a depfile.
            compiler.args(args).env_clear().env("PATH", variables::search_path());
            let said = compiler.current_dir("/").stdin(Stdio::null()).output();
            String::from_utf8_lossy(&said.map_or(Vec::new(), |it| [it.stdout, it.stderr].concat()))
                .into()
        });
        for line in answer.lines().filter(|it| !it.starts_with("Configured with")) {
            let folders = match line.split_once(": =") {
                Some(("programs", list)) => Some((Sought::Program, list)),
                Some((_, list)) => Some((Sought::Library, list)),
                None => line
                    .strip_prefix(' ')
                    .filter(|it| !it.contains(' '))
                    .map(|it| (Sought::Header, it)),
            };
            if let Some((sought, list)) = folders {
                list.split(':').for_each(|it| self.add_folder(sought, it));
            } else {
                self.add_words(line);
            }
        }
        self.answers.insert(question, answer);
    }

    /// Takes the paths and the libraries in a linker's command or script.
    fn add_words(&mut self, text: &str) {
        for word in text.split(|it: char| it.is_whitespace() || "\"(),:=".contains(it)) {
            if let Some(folder) = word.strip_prefix("-L") {
                self.add_folder(Sought::Library, folder);
            } else if let Some(name) = word.strip_prefix("-l") {
                self.add_library(name);
            } else if word.starts_with('/') {
                self.paths.push(word.into());
            } else if is_library(word) {
                self.add_name(Sought::Library, word);
            }
        }
    }

    /// Predicts what whoever reads or runs the file at `place` will look for next.
    pub fn add_file(&mut self, place: &str) {
        let is_text = is_source(place) || place.contains("/include/");
        let Ok(mut file) = File::open(place) else { return };
        let mut bytes = Vec::new();
        _ = file
            .by_ref()
            .take(if is_text { SOURCE_BYTES } else { SCRIPT_BYTES })
            .read_to_end(&mut bytes);
        if bytes.starts_with(&object::elf::ELFMAG) {
            _ = self.add_needed(paths::parent(place), &ReadCache::new(file));
        } else if let Some(rest) = bytes.strip_prefix(b"#!") {
            let line =
                String::from_utf8_lossy(rest.split(|&it| it == b'\n').next().unwrap_or(rest));
            line.split_whitespace().for_each(|it| self.add_name(Sought::Program, it));
        } else if is_text {
            for name in included(&bytes) {
                self.add_name(Sought::Header, name);
                self.paths.push(paths::join(paths::parent(place), name));
            }
        } else if is_library(place) && !bytes.starts_with(b"!<") {
            self.add_words(&String::from_utf8_lossy(&bytes));
        }
    }

    /// Takes the libraries that a program or a library in `folder` is linked to.
    fn add_needed(&mut self, folder: &str, file: &ReadCache<File>) -> object::Result<()> {
        let header = FileHeader64::<Endianness>::parse(file)?;
        let endian = header.endian()?;
        let sections = header.sections(endian, file)?;
        let Some((entries, strings)) = sections.dynamic(endian, file)? else { return Ok(()) };
        let strings = sections.strings(endian, file, strings)?;
        for entry in entries.iter().filter(|it| it.is_string(endian)) {
            let text = String::from_utf8_lossy(entry.string(endian, strings)?);
            match entry.tag(endian) {
                // What is linked to a library finds it by that name.
                DT_NEEDED | DT_SONAME => self.add_name(Sought::Library, &text),
                DT_RPATH | DT_RUNPATH => {
                    let list = text.replace("$ORIGIN", folder);
                    list.split(':').for_each(|it| self.add_folder(Sought::Library, it));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add_library(&mut self, name: &str) {
        ["so", "a"]
            .iter()
            .for_each(|it| self.add_name(Sought::Library, &format!("lib{name}.{it}")));
    }

    fn add_name(&mut self, sought: Sought, name: &str) {
        let Search { names, folders } = &mut self.searches[sought as usize];
        if !names.contains(name) {
            names.insert(name.into());
            self.paths.extend(folders.iter().map(|it| paths::join(it, name)));
        }
    }

    fn add_folder(&mut self, sought: Sought, folder: &str) {
        let Search { names, folders } = &mut self.searches[sought as usize];
        // A project has hundreds of its own, whose files are found by other means.
        if super::image::is_systems(folder) && !folders.contains(folder) {
            folders.insert(folder.into());
            self.paths.push(folder.into());
            self.paths.extend(names.iter().map(|it| paths::join(folder, it)));
        }
    }

    fn add_path(&mut self, path: &str) {
        self.paths.push(path.into());
        if path.ends_with('/') {
            self.paths.extend(names_in(path).map(|it| paths::join(path, &it)));
        }
    }
}

/// Whether a program is GCC or clang, by its name.
pub fn is_driver(program: &str) -> bool {
    is_named(program, DRIVERS) && !is_named(program, "ar cl nm ranlib scan")
}

/// A target may come before a tool's name, and a version after.
fn is_named(program: &str, names: &str) -> bool {
    paths::split(program).1.split('-').any(|it| has(names, it))
}

/// The names in a source's `#include` lines and `__has_include` tests, whatever conditions they are under.
fn included(source: &[u8]) -> impl Iterator<Item = &str> {
    const WORD: &[u8] = b"include";
    memmem::find_iter(source, WORD).filter_map(|at| {
        let rest = &source[at + WORD.len()..];
        let rest = rest.strip_prefix(b"_next").unwrap_or(rest).trim_ascii_start();
        let rest = rest.strip_prefix(b"(").unwrap_or(rest).trim_ascii_start();
        let name = rest.strip_prefix(b"<").or(rest.strip_prefix(b"\""))?;
        let end = name.iter().take(256).position(|it| b">\"\n".contains(it))?;
        str::from_utf8(&name[..end]).ok().filter(|it| !it.is_empty())
    })
}

#[test]
fn a_source_names_what_it_includes_and_what_it_tests_for() {
    let source = "#include <a/b.h>\n# include\t\"c.h\"\n#include_next<d>\n\
        #if __has_include ( <e> )\n#include NAME\n// include nothing\n";
    assert_eq!(Vec::from_iter(included(source.as_bytes())), ["a/b.h", "c.h", "d", "e"]);
}
