//! Compiles a module into the cache, in a process of its own. That keeps the compiler's memory,
//! its threads and its crashes out of the node.

use std::{
    ffi::OsString,
    io::{self, Read, Write},
    os::unix::process::ExitStatusExt,
    path::Path,
    process::{Command, ExitCode, Stdio},
};

use kiln_types::{Handle, Refusal};
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use wasmtime::component::Component;

use super::{bad_module, cache::Cached, inspect};
use crate::{Config, engine, guest::Linked};

/// The exit code that says that standard output holds a [`Refusal`], as JSON.
const REFUSED: u8 = 65;
const MAX_PROCESSOR_S: u64 = 1800;
const MAX_HEAP_BYTES: u64 = 16 << 30;

/// The outer error is this machine's fault, and the inner one the module's.
type Compiled = io::Result<Result<(), Refusal>>;

pub(super) fn compile(config: &Config, module: Handle, wasm: &[u8]) -> Compiled {
    let Some((program, args)) = config.compiler.split_first() else {
        return compile_here(&config.cache_dir, module, wasm);
    };
    let mut child = Command::new(program)
        .args(args)
        .arg(std::path::absolute(&config.cache_dir)?)
        .arg(module.to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    // If this fails, the exit status says why.
    let _ = child.stdin.take().map(|mut stdin| stdin.write_all(wasm));
    let output = child.wait_with_output()?;
    let gave_up = [Signal::ABORT, Signal::XCPU].map(|signal| Some(signal.as_raw()));
    match output.status.code() {
        Some(0) => Ok(Ok(())),
        Some(code) if code == i32::from(REFUSED) => {
            Ok(Err(serde_json::from_slice(&output.stdout)?))
        }
        None if gave_up.contains(&output.status.signal()) => {
            Ok(Err(bad_module("the compiler crashed on it, or ran out of time or memory")))
        }
        _ => Err(io::Error::other(format!("the compiler ended with {}", output.status))),
    }
}

fn compile_here(cache_dir: &Path, module: Handle, wasm: &[u8]) -> Compiled {
    let engine = engine::new(1).map_err(io::Error::other)?;
    let build = || {
        let manifest = inspect(wasm)?;
        let component = Component::from_binary(&engine, wasm).map_err(bad_module)?;
        Linked::new(&component).map_err(bad_module)?;
        Ok((component.serialize().map_err(bad_module)?, manifest))
    };
    match build() {
        Ok((code, manifest)) => {
            Cached::new(cache_dir, &engine, module).install(&code, manifest).map(Ok)
        }
        Err(refusal) => Ok(Err(refusal)),
    }
}

/// The body of the compiler's process. `args` are those that follow [`Config::compiler`].
pub fn compile_main(args: impl IntoIterator<Item = OsString>) -> ExitCode {
    for (resource, limit) in [(Resource::Cpu, MAX_PROCESSOR_S), (Resource::Data, MAX_HEAP_BYTES)] {
        // This fails only if the limit is lower already.
        let _ = setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit + 1) });
    }
    serve(&args.into_iter().collect::<Vec<_>>()).unwrap_or_else(|error| {
        eprintln!("cannot compile the module: {error}");
        ExitCode::FAILURE
    })
}

fn serve(args: &[OsString]) -> io::Result<ExitCode> {
    let [cache_dir, module] = args else {
        return Err(io::Error::other("expected a cache folder and a handle"));
    };
    let module: Handle = module.to_string_lossy().parse().map_err(io::Error::other)?;
    let mut wasm = Vec::new();
    io::stdin().read_to_end(&mut wasm)?;
    if wasm.len() as u64 != module.len_bytes {
        return Err(io::Error::other("its bytes were cut short"));
    }
    match compile_here(cache_dir.as_ref(), module, &wasm)? {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(refusal) => {
            io::stdout().write_all(&serde_json::to_vec(&refusal)?)?;
            Ok(REFUSED.into())
        }
    }
}
