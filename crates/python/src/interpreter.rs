//! Builds the interpreter in two stages, each cached under a hash of all that goes into it.
//!
//! 1. `cpython.sh` compiles CPython into libraries, which takes minutes and seldom changes.
//! 2. Those are linked with `guest/`, the standard library and the SDK, and started for a snapshot.
//!    That takes seconds, and happens again after any edit to the SDK or to `kiln.wit`.

use std::{
    fs::{self, File},
    io::Write as _,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context as _, Result, anyhow};
use include_dir::{Dir, include_dir};
use kiln_toolchain::steps::{CCompiler, component, once, output, write_bindings};
use walkdir::WalkDir;
use wasm_encoder::{ComponentSection as _, CustomSection};

use crate::snapshot;

const CPYTHON_SCRIPT: &str = include_str!("../cpython.sh");
static GUEST: Dir = include_dir!("$CARGO_MANIFEST_DIR/guest");
static SDK: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../sdk/python/kiln");
/// The Rust that decides the module's bytes.
const BUILDER: [&str; 2] = [include_str!("interpreter.rs"), include_str!("snapshot.rs")];

/// The C library's functions that `guest/` stands in front of.
const WRAPPED: &str = "sbrk write stat lstat fstat fstatat __wasi_path_open __wasi_path_create_directory \
    __wasi_path_filestat_get __wasi_path_filestat_set_times __wasi_fd_filestat_get __wasi_fd_filestat_set_times";

const MODULE_FILE: &str = "python.wasm";
/// The one entrypoint of an interpreter. See `Manifest::is_interpreter` in `kiln-types`.
const ENTRYPOINTS: &str = r#"{"name": "*.*"}"#;
/// C's own stack, which is in linear memory and so counts against each task's limit.
const STACK_BYTES: usize = 2 << 20;

/// The path of the module that runs every Python task. Unless it was installed with this program, it
/// is built the first time that any process of this user asks for it.
pub fn interpreter() -> Result<PathBuf> {
    let program = std::env::current_exe()?;
    let installed = program.ancestors().nth(2).map(|prefix| prefix.join(installed_path()));
    if let Some(installed) = installed.filter(|it| it.is_file()) {
        return Ok(installed);
    }
    let built = once(&interpreter_name(), |folder| {
        let mut file = File::create(folder.join(MODULE_FILE))?;
        file.write_all(&build_interpreter()?)?;
        anyhow::Ok(file.sync_all()?)
    });
    let advice = "Python's interpreter could not be built. That takes apt-get, a C compiler, make \
        and xz (on Debian, `apt-get install build-essential`), and pip and npm";
    Ok(built.context(advice)?.join(MODULE_FILE))
}

/// Where the wheel and the archive have the interpreter, below the folder whose `bin` has this program.
pub fn installed_path() -> PathBuf {
    format!("share/kiln/{}.wasm", interpreter_name()).into()
}

/// The name and the contents of each file of the package `kiln`.
pub(crate) fn sdk_files() -> impl Iterator<Item = (&'static str, &'static [u8])> {
    sources(&SDK)
}

fn interpreter_name() -> String {
    let cpython = cpython_name();
    let files = sources(&GUEST).chain(sources(&SDK));
    let files = files.flat_map(|(name, contents)| [name.as_bytes(), contents]);
    let texts = BUILDER.into_iter().chain([kiln_toolchain::WIT, &cpython]).map(str::as_bytes);
    cache_name("python", texts.chain(files))
}

/// Runs the second stage, even if its result is cached.
pub fn build_interpreter() -> Result<Vec<u8>> {
    build(&CCompiler::set_up()?, &cpython()?)
}

/// The folder of the first stage, which is run unless its result is cached.
pub fn cpython() -> Result<PathBuf> {
    let compiler = CCompiler::set_up()?;
    Ok(once(&cpython_name(), |folder| {
        let script = ["-c", CPYTHON_SCRIPT, "cpython.sh"];
        output(Command::new("bash").args(script).arg(folder).args(compiler.programs()))
    })?)
}

fn cpython_name() -> String {
    cache_name("cpython", [&CCompiler::recipe(), CPYTHON_SCRIPT].into_iter().map(str::as_bytes))
}

pub(crate) fn cache_name<'a>(stage: &str, recipe: impl Iterator<Item = &'a [u8]>) -> String {
    let mut hasher = blake3::Hasher::new();
    recipe.for_each(|part| _ = hasher.update(blake3::hash(part).as_bytes()));
    format!("{stage}-{}", &hasher.finalize().to_hex()[..16])
}

/// The C and Python files of a folder, in order of name, without whatever tools have left there.
fn sources<'a>(folder: &'a Dir) -> impl Iterator<Item = (&'a str, &'a [u8])> {
    let files = folder.files().filter_map(|it| Some((it.path().to_str()?, it.contents())));
    files.filter(|(name, _)| name.ends_with(".py") || name.ends_with(".c"))
}

fn build(compiler: &CCompiler, cpython: &Path) -> Result<Vec<u8>> {
    let work = tempfile::tempdir()?;
    let work = work.path();
    write_bindings(work)?;
    sources(&GUEST).try_for_each(|(name, contents)| fs::write(work.join(name), contents))?;
    fs::write(work.join("library.bin"), library(&cpython.join("stdlib"))?)?;

    let mut clang = compiler.clang();
    clang.current_dir(work).args(["-c", "-std=c23", "-O2", "-DNDEBUG", "-Wall", "-Werror", "-I"]);
    clang.arg(cpython.join("include")).arg("-I").arg(cpython.join("include/internal"));
    let units = ["main", "host", "backtrace", "files", "modes", "module"];
    output(clang.args(units.map(|it| format!("{it}.c"))))?;
    let objects = units.iter().chain(&["module_component_type"]);
    let objects = Vec::from_iter(objects.map(|it| PathBuf::from(format!("{it}.o"))));
    let libraries = ["python3.13", "mpdec", "expat", "Hacl_Hash_SHA2", "z"];
    let libraries = libraries.map(|name| cpython.join(format!("lib/lib{name}.a")));
    let mut linker = compiler.linker(&[&objects[..], &libraries].concat());
    linker.current_dir(work).args(["-z", &format!("stack-size={STACK_BYTES}"), "-o", "core.wasm"]);
    output(linker.args(WRAPPED.split_whitespace().map(|it| format!("--wrap={it}"))))?;

    let started = snapshot::take(&fs::read(work.join("core.wasm"))?);
    let mut wasm = component(&started.map_err(|error| anyhow!("{error:?}"))?)?;
    let (name, data) = ("kiln.entrypoints".into(), ENTRYPOINTS.as_bytes().into());
    CustomSection { name, data }.append_to_component(&mut wasm);
    Ok(wasm)
}

/// The standard library and the SDK, for `guest/boot.py` to import from. Each file is its path and
/// then its compressed contents, and each of those follows its length in four bytes.
fn library(stdlib: &Path) -> Result<Vec<u8>> {
    let mut library = Vec::new();
    let mut add = |path: &str, contents: &[u8]| {
        for part in [path.as_bytes(), &miniz_oxide::deflate::compress_to_vec_zlib(contents, 6)] {
            library.extend((part.len() as u32).to_le_bytes().iter().chain(part));
        }
    };
    for entry in WalkDir::new(stdlib).sort_by_file_name() {
        let path = entry?.into_path();
        if path.is_file() {
            add(&path.strip_prefix(stdlib)?.to_string_lossy(), &fs::read(&path)?);
        }
    }
    sources(&SDK).for_each(|(name, contents)| add(&format!("kiln/{name}"), contents));
    Ok(library)
}
