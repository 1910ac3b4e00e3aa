//! The one list of programs that are known to bear Kiln's short cuts.
//!
//! None of them goes by files' times, so they may be shown times that derive from bytes, and share
//! results between checkouts. Any other program is shown the real ones. To leave a program out costs
//! only reuse. `journal/file-times.md` has the designs that guessed instead.

use crate::commands_in;

/// Compilers, assemblers, linkers and their helpers. A target may come before the name, and a version after.
const COMPILERS: &str = "as c++ cc clang clang++ clang-cl clang-scan-deps cpp f95 flang flang-new \
    g++ gcc gdc gfortran icc icpc icpx icx ifort ifx ld ld.bfd ld.gold ld.lld ldc2 lld mold nasm \
    nvcc ranlib rustc tcc wasm-ld yasm";
/// GCC starts these, and an assembler and a linker.
const GCC_HELPERS: &str = "cc1 cc1plus collect2 f951 lto-wrapper lto1";
/// Any other target has at least two parts, as `arm-none-eabi` has.
const SHORT_TARGETS: &str = "avr gcc llvm musl";
/// Each runs the rest of its arguments.
const LAUNCHERS: &str = "ccache env exec";
/// These make a compiler or a linker load a plugin or run another program, which may do anything.
const FOREIGN_CODE: &str = "--load --load-pass-plugin --plugin -fpass-plugin -fplugin -load \
    -load-pass-plugin -plugin -wrapper";
const SHELLS: &str = "bash dash sh";
/// What generators put around a compiler. These read no file's bytes.
const CHORES: &str = ": cd exit mkdir rm set true";
const CMAKE_CHORES: &str = "cmake_ninja_depends cmake_symlink_executable cmake_symlink_library \
    make_directory remove rm";
const PLAIN: &str = "cat chmod cmp dd echo false head ln printf sleep tail tee tr wc";
/// These are plain with no other flags than those given here.
const PLAIN_WITH: [(&str, &str); 4] =
    [("cp", "LPRTfr"), ("ls", "1ARad"), ("mv", "Tf"), ("touch", "c")];
const CMAKE_PLAIN: &str = "cmake_ninja_dyndep cmake_transform_depfile copy copy_if_different touch";
/// A shell looks for no file of these names.
const BUILT_IN: &str = ": cd echo exec exit false printf set true";

/// The tools of a WASI build of LLVM, which takes one's name as its first argument.
const LLVM_TOOLS: &str = "ar clang clang++ ranlib wasm-ld";
/// These give the same bytes in every run.
const STEADY_DEVICES: &str = "null shm stderr stdin stdout zero";

/// Of a shell's own variables, these differ from run to run.
const UNSTEADY_VARIABLES: &str =
    "BASHPID BASH_MONOSECONDS EPOCHREALTIME EPOCHSECONDS RANDOM SECONDS SRANDOM";

/// A command that runs only known programs, to judge by their names.
#[derive(Debug, Default)]
pub struct Known {
    /// As the command names them. The caller should see to it that none is a script.
    pub programs: Vec<String>,
    /// The files from which its compilers read more flags. The caller should see to it that none has a
    /// flag that [`Self::loads_foreign_code`].
    pub files_of_options: Vec<String>,
    has_compiler: bool,
    has_plain_tool: bool,
    has_changed_folder: bool,
    is_in_shell: bool,
    is_unsteady: bool,
    has_variable: bool,
}

impl Known {
    /// How a native program begins, unless it is a script.
    pub const PROGRAM_START: &[u8] = b"\x7fELF";

    /// Each real program of a toolchain has one of these in its bytes: the name of a variable, an option
    /// or a library of its own. A program that only has such a tool's name has none.
    pub const MARKS: [&str; 17] = [
        "COLLECT_GCC",
        "GCC_EXEC_PREFIX",
        "CCC_OVERRIDE_OPTIONS",
        "libclang-cpp",
        "clang-scan-deps",
        "flang-new",
        "whole-archive",
        "defsym",
        "ranlib",
        "CCACHE_",
        "INTEL_LICENSE_FILE",
        "NASMENV",
        "librustc_driver",
        "ldc2.conf",
        "nvcc.profile",
        "tcc version",
        "yasm --help",
    ];

    /// Judges a program and its arguments.
    pub fn command(words: &[String]) -> Option<Self> {
        let mut known = Self::default();
        known.add(words).map(|()| known)
    }

    /// Judges a WASI program by its name, which is `command` if `kiln exec` was given its handle.
    pub fn wasi_command(name: &str, args: &[String]) -> Option<Self> {
        let has_tools = name == "command" || name.starts_with("llvm");
        match args.first() {
            Some(tool) if has_tools && has(LLVM_TOOLS, tool) => Self::command(args),
            _ => Self::command(&[&[name.trim_end_matches(".wasm").into()], args].concat()),
        }
    }

    /// Judges a shell's command line.
    pub fn line(line: &str) -> Option<Self> {
        let mut known = Self::default();
        known.add_line(line).map(|()| known)
    }

    /// Whether it does nothing but compile, link or archive. What it makes then owes nothing that
    /// matters to the clock, to chance or to a cache.
    pub fn is_compile(&self) -> bool {
        self.has_compiler && !self.has_plain_tool
    }

    /// Whether it compiles nothing, and may move a folder or a symlink. Those have no derived times by
    /// which to find their real ones.
    pub fn only_moves(&self) -> bool {
        !self.has_compiler && self.programs.iter().any(|it| it.rsplit('/').next() == Some("mv"))
    }

    /// Whether it can see neither the clock nor chance, so that anybody's result for it will do.
    pub fn is_repeatable(&self) -> bool {
        // A plain tool's variable may name a device. A link's is usually `$ORIGIN`.
        !self.is_unsteady && (self.is_compile() || !self.has_variable)
    }

    /// Whether these words start a compiler, a linker or an archiver, whatever they ask of it.
    pub fn starts_compiler(words: &[String]) -> bool {
        let names =
            words.iter().filter(|it| !it.contains('=')).filter_map(|it| it.rsplit('/').next());
        let mut names = names.skip_while(|it| has(LAUNCHERS, it));
        match names.next() {
            Some(name) if has(SHELLS, name) => {
                Self::command(words).is_some_and(|it| it.has_compiler)
            }
            name => name.is_some_and(|it| is_tool(it, COMPILERS) || is_tool(it, "ar")),
        }
    }

    /// Whether a program of this name is a compiler, a linker or an archiver, or is started by one.
    pub fn is_in_toolchain(name: &str) -> bool {
        // An old C library calls its loader `ld-2.27.so`.
        !name.contains(".so")
            && (is_tool(name, COMPILERS) || is_tool(name, "ar") || has(GCC_HELPERS, name))
    }

    /// Whether a file of options names a plugin or a wrapper, or another such file.
    pub fn may_load_foreign_code(options: &[u8]) -> bool {
        let text = String::from_utf8_lossy(options).replace(['"', '\'', '\\'], "");
        let mut flags = text.split(|it: char| it.is_whitespace() || it == ':');
        flags.any(|it| Self::loads_foreign_code(it) || Self::file_of_options(it).is_some())
    }

    /// The response file, specs file or file of settings that an argument of a compiler names.
    pub fn file_of_options(arg: &str) -> Option<&str> {
        ["@", "-Wl,@", "-specs=", "--specs=", "--config="]
            .iter()
            .find_map(|it| arg.strip_prefix(it))
    }

    /// Whether this argument of a compiler or a linker names a plugin or a wrapper.
    pub fn loads_foreign_code(arg: &str) -> bool {
        // `-Wl,` and the like pass a list of flags on.
        let mut flags = arg.split(',').filter_map(|it| it.split('=').next());
        !arg.starts_with("-D") && flags.any(|it| has(FOREIGN_CODE, it))
    }

    /// Whether a path through a symlink to `target` may end at a random device, or at the clock.
    pub fn may_lead_to_chance(target: &str) -> bool {
        target == "/" || is_unsteady(target)
    }

    fn note_text(&mut self, text: &str) {
        let mut paths = text.split(|it: char| it.is_whitespace() || "\"'=<>;&|()".contains(it));
        self.is_unsteady |= paths.any(is_unsteady)
            || text.split('$').skip(1).any(is_unsteady_expansion)
            || text.contains("build-id=uuid");
        self.has_variable |= text.contains('$');
    }

    fn add_line(&mut self, line: &str) -> Option<()> {
        self.is_in_shell = true;
        self.note_text(line);
        commands_in(line)?.iter().try_for_each(|words| self.add(words))
    }

    fn add(&mut self, mut words: &[String]) -> Option<()> {
        words.iter().for_each(|it| self.note_text(it));
        while let Some(program) = words.split_off_first() {
            if let Some((variable, _)) = program.split_once('=').filter(|it| !it.0.contains('/')) {
                // These would change which programs run.
                (variable != "PATH" && !variable.starts_with("LD_")).then_some(())?;
                continue;
            }
            let is_relative = program.contains('/') && !program.starts_with('/');
            if program.contains(['$', '*', '?', '~']) || is_relative && self.has_changed_folder {
                return None;
            }
            self.programs.extend((!has(BUILT_IN, program)).then(|| program.clone()));
            let name = program.rsplit('/').next()?;
            if !has(LAUNCHERS, name) {
                return self.add_program(name, words);
            }
        }
        Some(())
    }

    fn add_program(&mut self, name: &str, args: &[String]) -> Option<()> {
        let after = |flag| args.get(1).filter(|_| args[0] == flag);
        let cmake_has = |list| name == "cmake" && after("-E").is_some_and(|it| has(list, it));
        let is_plain = |it: &(&str, &str)| it.0 == name && has_only_flags(args, it.1);
        self.has_changed_folder |= name == "cd";
        self.is_unsteady |= name == "cd" && args == ["/"];
        if has(SHELLS, name) {
            // An outer shell would have put anything in place of a variable.
            let line = after("-c").filter(|it| !(self.is_in_shell && it.contains('$')))?;
            return self.add_line(line);
        } else if is_tool(name, COMPILERS) || is_tool(name, "ar") && only_archives(args) {
            (!args.iter().any(|it| Self::loads_foreign_code(it))).then_some(())?;
            let files = args.iter().filter_map(|it| Self::file_of_options(it));
            self.files_of_options.extend(files.map(String::from));
            self.has_compiler = true;
            // A procedural macro is a program too.
            self.is_unsteady |=
                name == "rustc" && args.iter().any(|it| it.contains('=') && it.ends_with(".so"));
        } else if has(PLAIN, name) || cmake_has(CMAKE_PLAIN) || PLAIN_WITH.iter().any(is_plain) {
            self.has_plain_tool = true;
        } else if !has(CHORES, name) && !cmake_has(CMAKE_CHORES) {
            return None;
        }
        Some(())
    }
}

fn has(list: &str, name: &str) -> bool {
    list.as_bytes().split(|&it| it == b' ').any(|it| it == name.as_bytes())
}

fn is_unsteady(path: &str) -> bool {
    let mut names = path.split('/').filter(|it| !["", ".", ".."].contains(it));
    match (names.next(), names.next()) {
        (Some("dev"), Some("random" | "urandom")) => true,
        (Some("dev"), name) if path.starts_with("../../") => {
            name.is_none_or(|it| it.contains(['*', '?', '[']))
        }
        (Some("dev"), Some(name)) if has(STEADY_DEVICES, name) => false,
        (top, _) => path.starts_with('/') && matches!(top, Some("dev" | "proc")),
    }
}

/// Whether what follows a `$` is anything but a variable that the command was given.
fn is_unsteady_expansion(text: &str) -> bool {
    let braced = text.strip_prefix('{');
    let text = braced.unwrap_or(text);
    let rest = text.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || it == '_');
    let name = &text[..text.len() - rest.len()];
    has(UNSTEADY_VARIABLES, name)
        || text.starts_with('[')
        || braced.is_some() && !rest.starts_with('}')
}

fn is_tool(name: &str, list: &str) -> bool {
    let is_version = |it: &str| it.starts_with(|it: char| it.is_ascii_digit());
    let name = name.rsplit_once('-').filter(|it| is_version(it.1)).map_or(name, |it| it.0);
    let is_target = |it: &str| it.contains('-') || has(SHORT_TARGETS, it);
    let mut prefixes = list.split(' ').filter_map(|it| name.strip_suffix(it));
    prefixes.any(|it| it.is_empty() || it.strip_suffix('-').is_some_and(is_target))
}

/// With other letters, `ar` compares times, prints them or unpacks them.
fn only_archives(args: &[String]) -> bool {
    let is_plain = |letters: &str| letters.chars().all(|it| "-DSTcqrs".contains(it));
    args.first().is_some_and(|it| is_plain(it)) && has_only_flags(args, "DSTcqrs")
}

/// A variable may stand for any flag.
fn has_only_flags(args: &[String], letters: &str) -> bool {
    let mut flags = args.iter().filter_map(|it| it.strip_prefix('-')).flat_map(str::chars);
    flags.all(|it| letters.contains(it)) && !args.iter().any(|it| it.contains('$'))
}

#[test]
fn a_line_is_known_only_if_each_of_its_programs_is() {
    let compiles = [
        r#": && /usr/bin/c++ a.o -o make -Wl,-rpath,"\$ORIGIN" && :"#,
        "A=1 /usr/bin/ccache x86_64-linux-gnu-g++-12 '-DX=f(a;b)' -c a.c",
        ": && /opt/cmake -E rm -f a.a && ar qc a.a a.o && ranlib a.a && :",
        "rm -f a.a && gcc-ar csrDT a.a a.o",
        "sh -c 'cd a && cc b.c'",
        "clang a.o -loadable -Wl,-plugin-opt=O2",
    ];
    let plain = ["cat a b >c; touch d", "cp -r a b", "cc a.c && head /dev/urandom", ":"];
    let unknown = [
        "./build.sh gcc",
        "./build-gcc a.c",
        "env CC=/usr/bin/gcc ./build.sh",
        "PATH=. cc a.c",
        "cc a.o && cp -ru a b",
        "cp -p a b",
        "cp $flags a b",
        "touch -r a b",
        "ar ru a.a a.o",
        "ar -r -u a.a a.o",
        "cc `ls -t`",
        "gcc -wrapper ./script a.c",
        "gcc -fplugin=./draw.so -c a.c",
        "clang -Xclang -load -Xclang draw.so -c a.c",
        "cc a.o -Wl,-plugin,draw.so",
        "cd a && ./cc b.c",
        "cmake --build sub",
        "gen -MD -MF a.d",
        "sh script",
        r#"a='; make'; sh -c "cat $a""#,
    ];
    for (lines, expected) in [(&compiles[..], Some(true)), (&plain, Some(false)), (&unknown, None)]
    {
        for line in lines {
            assert_eq!(Known::line(line).map(|it| it.is_compile()), expected, "{line}");
        }
    }
}

#[test]
fn a_line_that_can_see_chance_or_the_clock_is_not_repeatable() {
    let is_repeatable = |line| Known::line(line).unwrap().is_repeatable();
    let steady = [
        "cc -I/a/dev/b -I../proc '-Wl,$ORIGIN' /dev/shm/a.c",
        "cat a >/dev/null",
        "cc -DCHANNEL=dev dev/*.c",
    ];
    let unsteady = [
        "head </dev/urandom",
        "dd if=/proc/uptime",
        "cd /dev; head random",
        "cd /; cd dev; head random",
        "echo $$",
        "cc -DKEY=$SRANDOM a.c",
        "cc -DKEY=${RANDOM} a.c",
        "cc -DKEY=${!name} a.c",
        "cc -Wl,--build-id=uuid a.o",
        "rustc --extern draw=libdraw.so a.rs",
    ];
    assert!(steady.into_iter().all(is_repeatable) && !unsteady.into_iter().any(is_repeatable));
}
