//! `run-wasi compile TOOL.wasm TOOL.cwasm`, and then `run-wasi TOOL.cwasm [PATH::GUEST]... -- ARG...`.
//!
//! This is what Kiln is compared with: no preemption, no limits and no record of what is read.

use std::{env, fs, process::ExitCode};

use wasmtime::{Config, Engine, Linker, Module, Result, Store, bail};
use wasmtime_wasi::{FsPerms, I32Exit, WasiCtxBuilder, p1};

fn main() -> Result<ExitCode> {
    let words: Vec<_> = env::args().skip(1).collect();
    // clang overflows the default stack on one of glslang's files.
    let engine = Engine::new(Config::new().max_wasm_stack(1 << 20))?;
    match words.split(|word| word == "--").collect::<Vec<_>>()[..] {
        [[verb, wasm, native]] if verb == "compile" => {
            fs::write(native, engine.precompile_module(&fs::read(wasm)?)?)?;
            Ok(ExitCode::SUCCESS)
        }
        [[native, folders @ ..], args] => run(&engine, native, folders, args),
        _ => bail!("usage: run-wasi TOOL.cwasm [PATH::GUEST]... -- ARG..."),
    }
}

fn run(engine: &Engine, native: &str, folders: &[String], args: &[String]) -> Result<ExitCode> {
    let mut wasi = WasiCtxBuilder::new();
    wasi.allow_blocking_current_thread(true).inherit_stdio().args(args);
    for folder in folders {
        let (path, guest_path) = folder.split_once("::").unwrap_or((folder, folder));
        wasi.preopened_dir(path, guest_path, FsPerms::ReadWrite)?;
    }
    let mut linker = Linker::new(engine);
    p1::add_to_linker_sync(&mut linker, |wasi| wasi)?;
    // SAFETY: the benchmark passes only files that `run-wasi compile` wrote.
    let module = unsafe { Module::deserialize_file(engine, native)? };
    let mut store = Store::new(engine, wasi.build_p1());
    let instance = linker.instantiate(&mut store, &module)?;
    match instance.get_typed_func::<(), ()>(&mut store, "_start")?.call(&mut store, ()) {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(error) => Ok(ExitCode::from(error.downcast::<I32Exit>()?.0 as u8)),
    }
}
