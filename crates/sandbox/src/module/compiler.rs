//! Starts the child process that parses a module, and decides whose fault it is if that fails.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Read, Seek, Write},
    os::unix::process::ExitStatusExt,
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use kiln_types::{Manifest, Refusal};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    process::Signal,
};

use super::{
    bad_module,
    child::{CompilerReply, CompilerRequest},
};

/// The longest reply that is read from the child. A manifest comes from at most 1 MiB of JSON, and
/// its encoding here is not much longer.
const MAX_REPLY_BYTES: u64 = 4 << 20;
/// The child limits its own processor time. If its wall-clock time reaches this multiple of that
/// limit, it is stuck or starved of processors, and the module is not to blame.
const MAX_SLOWDOWN: u32 = 6;
/// The compiler's memory use grows with its threads and its limit does not, so the threads are
/// capped.
const MAX_THREADS: usize = 16;
const EMPTY_COMPONENT: &[u8] = b"\0asm\x0d\0\x01\0";
const CRASHED: &str =
    "checking or compiling it takes too much memory or stack, or crashes the compiler";

/// Where modules are parsed and compiled.
#[derive(Clone, Debug)]
pub enum Compiler {
    /// In a child process that is bounded in memory and time. This is its program and first
    /// arguments. It must pass the remaining arguments to [`compile_main`](super::compile_main).
    Child(OsString, Vec<OsString>),
    /// In this process, which a module can then crash. Only for tests and fuzzers.
    InProcess,
}

impl Compiler {
    /// Validates a module without compiling it. Blocks. The outer error is this machine's fault,
    /// and the inner one the module's.
    pub fn inspect(&self, wasm: &[u8]) -> io::Result<Result<Manifest, Refusal>> {
        self.run(&CompilerRequest::Inspect, wasm, || {})
    }

    /// Runs `request` in the child. It blocks, and calls `while_waiting` several times a second.
    pub(super) fn run(
        &self,
        request: &CompilerRequest,
        wasm: &[u8],
        mut while_waiting: impl FnMut(),
    ) -> io::Result<CompilerReply> {
        let mut ran = self.run_once(request, wasm, &mut while_waiting);
        // Reading the debug information may be what crashed it, and a module can run without that.
        if let (Ok(None), Some(plainer)) = (&ran, request.without_lines()) {
            ran = self.run_once(&plainer, wasm, &mut while_waiting);
        }
        match ran {
            Ok(Some(verdict)) => return Ok(verdict),
            Ok(None) => {}
            Err(error) => return self.check(request).and(Err(died(error))),
        }
        // The child crashed. That is the module's fault only if this machine can handle a harmless
        // module, and would have given the child its full memory limit. A failed allocation aborts
        // the child in the same way whether the limit or the machine refused it.
        self.check(request)?;
        self.check(&CompilerRequest::InspectWithMemory(request.limits(wasm.len()).memory_bytes))
            .map_err(died)?;
        Ok(Err(bad_module(CRASHED)))
    }

    /// Whether this machine can serve such a request for a module that is harmless.
    pub(super) fn check(&self, request: &CompilerRequest) -> io::Result<()> {
        let verdict = self.run_once(request, EMPTY_COMPONENT, || {})?;
        verdict.map(drop).ok_or_else(|| io::Error::other("the compiler crashes on any module"))
    }

    /// Runs the child once. Returns `None` if it crashed.
    fn run_once(
        &self,
        request: &CompilerRequest,
        wasm: &[u8],
        while_waiting: impl FnMut(),
    ) -> io::Result<Option<CompilerReply>> {
        let Self::Child(program, args) = self else { return request.serve(wasm).map(Some) };
        // Use in-memory files, because a pipe could block the node.
        let input = memory_file(wasm)?;
        let mut output = memory_file(&[])?;
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let child = Command::new(program)
            .args(args)
            .args(request.to_args())
            .env("RAYON_NUM_THREADS", threads.to_string())
            // Otherwise the allocator reserves 1 GiB at a time, which the child's limit counts as used.
            .env("MIMALLOC_ARENA_RESERVE", "64MiB")
            .stdin(input)
            .stdout(output.try_clone()?)
            .stderr(Stdio::null())
            .spawn()?;
        let max_wait = Duration::from_secs(request.limits(wasm.len()).processor_s) * MAX_SLOWDOWN;
        let status = wait(child, max_wait, while_waiting)?;
        let mut reply = Vec::new();
        output.rewind()?;
        output.take(MAX_REPLY_BYTES).read_to_end(&mut reply)?;
        verdict(status, &reply)
    }
}

/// The compiler did not finish with a module, on a machine where it does with a harmless one.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct CompilerDied(io::Error);

fn died(error: io::Error) -> io::Error {
    io::Error::other(CompilerDied(error))
}

fn memory_file(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("kiln-module", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file)
}

fn wait(
    mut child: Child,
    max_wait: Duration,
    mut while_waiting: impl FnMut(),
) -> io::Result<ExitStatus> {
    let began = Instant::now();
    while began.elapsed() < max_wait {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        while_waiting();
        let pause = began.elapsed() / 16;
        thread::sleep(pause.clamp(Duration::from_micros(500), Duration::from_millis(100)));
    }
    child.kill()?;
    child.wait()?;
    Err(io::Error::other(format!("the compiler did not end in {max_wait:?}")))
}

fn verdict(status: ExitStatus, reply: &[u8]) -> io::Result<Option<CompilerReply>> {
    match status.signal().and_then(Signal::from_named_raw) {
        None if status.success() => postcard::from_bytes(reply).map(Some).map_err(io::Error::other),
        Some(Signal::XCPU) => Ok(Some(Err(bad_module("checking or compiling it takes too long")))),
        Some(Signal::ABORT | Signal::SEGV) => Ok(None),
        _ => {
            let said = String::from_utf8_lossy(reply);
            Err(io::Error::other(format!("the compiler ended with {status}: {said:.500}")))
        }
    }
}
