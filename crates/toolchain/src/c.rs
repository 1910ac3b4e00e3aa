//! Builds C files into a module, from nothing of Kiln's but `sdk/wit/kiln.wit`.
//!
//! These are the steps of `wit-bindgen c`, `clang` and `wasm-tools component new`.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use wasm_encoder::{ComponentSection, CustomSection};
use wit_bindgen_core::{Files, wit_parser::Resolve};

use crate::{
    BuiltModule, CompilerMessages, Error, WIT, adapter::component, io_error, setup::CCompiler,
};

/// Lists a C project's entrypoints, as the SDK's macro does a crate's.
pub(crate) const ENTRYPOINTS_FILE: &str = "entrypoints.json";

pub(crate) fn build(folder: &Path, messages: CompilerMessages) -> Result<BuiltModule, Error> {
    let work = tempfile::tempdir().map_err(io_error(env::temp_dir()))?;
    let (work, core) = (work.path(), work.path().join("core.wasm"));
    write_bindings(work)?;
    let mut sources = files_in(folder, &["c"])?;
    let (compiler, mut objects) = (CCompiler::set_up()?, files_in(work, &["o"])?);
    // Assertions name their files, so these folders' names would otherwise be in the module.
    let hidden = [folder, work].map(|it| format!("-ffile-prefix-map={}=.", it.display()));
    for (number, source) in sources.iter().chain(&files_in(work, &["c"])?).enumerate() {
        let object = work.join(format!("{number}.o"));
        let mut clang = compiler.clang();
        clang.args(["-c", "-O2"]).args(&hidden).arg("-I").arg(work).arg(source);
        messages.compile(clang.arg("-o").arg(&object), |_| None)?;
        objects.push(object);
    }
    messages.compile(compiler.linker(&objects).arg("-o").arg(&core), |_| None)?;
    let mut wasm = component(&fs::read(&core).map_err(io_error(&core))?)?;
    let entrypoints = folder.join(ENTRYPOINTS_FILE);
    let bytes = fs::read(&entrypoints).map_err(io_error(&entrypoints))?;
    let data = kiln_types::saved_text(&bytes).map_err(io_error(&entrypoints))?.as_bytes().into();
    CustomSection { name: "kiln.entrypoints".into(), data }.append_to_component(&mut wasm);
    sources.extend(files_in(folder, &["h"])?.into_iter().chain([entrypoints]));
    Ok(BuiltModule { wasm, sources })
}

/// Writes `module.h`, `module.c`, and an object file that describes the world.
pub fn write_bindings(folder: &Path) -> Result<(), Error> {
    let mut resolve = Resolve::new();
    let mut files = Files::default();
    let package = resolve.push_str("kiln.wit", WIT);
    let world = package.and_then(|package| resolve.select_world(&[package], Some("module")));
    let mut generator = wit_bindgen_c::Opts::default().build();
    let generated = world.and_then(|world| generator.generate(&mut resolve, world, &mut files));
    generated.expect("the boundary is part of this program, and a test builds against it");
    files
        .iter()
        .try_for_each(|(name, bytes)| fs::write(folder.join(name), bytes))
        .map_err(io_error(folder))
}

/// The files with these extensions, sorted by name so that equal sources give an equal module.
fn files_in(folder: &Path, extensions: &[&str]) -> Result<Vec<PathBuf>, Error> {
    let paths = fs::read_dir(folder).map_err(io_error(folder))?.flatten().map(|entry| entry.path());
    // An editor's lock file is a symlink that leads nowhere.
    let is_wanted = |path: &PathBuf| {
        extensions.iter().any(|it| path.extension() == Some(it.as_ref())) && path.exists()
    };
    let mut paths: Vec<_> = paths.filter(is_wanted).collect();
    paths.sort();
    Ok(paths)
}
