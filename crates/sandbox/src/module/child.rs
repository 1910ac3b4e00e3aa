//! The child process that parses a module. It reads the module from standard input, and writes the
//! module's manifest, or the reason for refusing it, to standard output.

use std::{
    ffi::OsString,
    fs,
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
    thread,
};

use kiln_types::{Manifest, Refusal};
use rustix::process::{
    Resource, Rlimit, Signal, getpriority_process, set_parent_process_death_signal,
    setpriority_process, setrlimit,
};

use super::{
    bad_module,
    cache::{MAX_CODE_BYTES, write_draft},
    compile::compile,
    dwarf::has_debug_information,
    inspect,
};
use crate::engine;

/// The parser's stack, which is half the size of a node's thread stacks. A module whose types are
/// too deep for a node to link therefore overflows this stack first, and is refused.
const STACK_BYTES: usize = 1 << 20;
/// A machine that cannot give the child this much memory cannot compile any module.
const LEAST_MEMORY_BYTES: u64 = 128 << 20;
const PIECE_BYTES: usize = 64 << 20;
/// The child inherits the niceness of the store's threads. Adding this gives it the niceness of
/// guests.
const COMPILER_NICENESS: i32 = 2;

/// The module's manifest, or the reason for refusing it.
pub(super) type CompilerReply = Result<Manifest, Refusal>;

/// What the child is asked to do.
pub(super) enum CompilerRequest {
    Inspect,
    /// Also writes the native code and its line table to the file at `path`.
    Compile {
        path: PathBuf,
        canonical_nans: bool,
        /// Whether to read the debug information, if it has any.
        with_lines: bool,
    },
    /// Inspects only after making sure that the machine would give the child this much memory.
    InspectWithMemory(u64),
}

/// The child's resource limits. Real modules take about a tenth of the time, and half of the
/// memory.
pub(super) struct CompilerLimits {
    pub(super) processor_s: u64,
    pub(super) memory_bytes: u64,
}

impl CompilerRequest {
    pub(super) fn to_args(&self) -> Vec<OsString> {
        match self {
            Self::Inspect => vec!["inspect".into()],
            Self::Compile { path, canonical_nans, with_lines } => {
                let [nans, lines] = [canonical_nans, with_lines].map(|it| it.to_string().into());
                vec!["compile".into(), path.into(), nans, lines]
            }
            Self::InspectWithMemory(bytes) => vec!["inspect".into(), bytes.to_string().into()],
        }
    }

    fn from_args(args: &[OsString]) -> io::Result<Self> {
        match args {
            [verb] if verb == "inspect" => Ok(Self::Inspect),
            [verb, bytes] if verb == "inspect" => {
                let bytes = bytes.to_string_lossy().parse().map_err(io::Error::other)?;
                Ok(Self::InspectWithMemory(bytes))
            }
            [verb, path, nans, lines] if verb == "compile" => Ok(Self::Compile {
                path: path.into(),
                canonical_nans: nans == "true",
                with_lines: lines == "true",
            }),
            _ => Err(io::Error::other("expected `inspect [BYTES]` or `compile FILE NANS LINES`")),
        }
    }

    /// The same request without the debug information, unless it has left that out already.
    pub(super) fn without_lines(&self) -> Option<Self> {
        let &Self::Compile { ref path, canonical_nans, with_lines: true } = self else {
            return None;
        };
        Some(Self::Compile { path: path.clone(), canonical_nans, with_lines: false })
    }

    /// The limits for this request. They grow with the module's size, so that a small module cannot
    /// cost as much as the largest tool.
    pub(super) fn limits(&self, module_bytes: usize) -> CompilerLimits {
        let mib = module_bytes as u64 >> 20;
        let (processor_s, memory_mib) = match self {
            Self::Inspect | Self::InspectWithMemory(_) => (5 + mib / 2, 512 + 8 * mib),
            Self::Compile { .. } => (120 + 15 * mib, 2048 + 64 * mib),
        };
        CompilerLimits { processor_s, memory_bytes: memory_mib << 20 }
    }

    /// Carries the request out. The outer error is this machine's fault, and the inner one is the
    /// module's.
    pub(super) fn serve(&self, wasm: &[u8]) -> io::Result<CompilerReply> {
        let Self::Compile { path, canonical_nans, with_lines } = self else {
            return Ok(inspect(wasm));
        };
        let with_lines = *with_lines && has_debug_information(wasm);
        let engine = engine::for_compiling(*canonical_nans, with_lines);
        match compile(&engine.map_err(io::Error::other)?, wasm, with_lines) {
            Ok(compiled) if compiled.code.len() as u64 > MAX_CODE_BYTES => {
                Ok(Err(bad_module(format!("its code is over {} MiB", MAX_CODE_BYTES >> 20))))
            }
            Ok(compiled) => write_draft(path, &compiled).map(|()| Ok(compiled.manifest)),
            Err(refusal) => Ok(Err(refusal)),
        }
    }
}

/// The body of the child process. `args` are those that follow the [`Compiler`](super::Compiler)'s
/// own command.
pub fn compile_main(args: impl IntoIterator<Item = OsString>) -> ExitCode {
    match run(&Vec::from_iter(args)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            _ = write!(io::stdout(), "{error}");
            ExitCode::FAILURE
        }
    }
}

fn run(args: &[OsString]) -> io::Result<()> {
    let request = CompilerRequest::from_args(args)?;
    let mut wasm = Vec::new();
    io::Read::read_to_end(&mut io::stdin(), &mut wasm)?;
    check_memory(match request {
        CompilerRequest::InspectWithMemory(bytes) => bytes,
        _ => LEAST_MEMORY_BYTES,
    })?;
    confine(&request, request.limits(wasm.len()));
    let parser = thread::Builder::new().stack_size(STACK_BYTES);
    let served = parser.spawn(move || request.serve(&wasm))?.join();
    let verdict = served.unwrap_or_else(|_panic| std::process::abort())?;
    io::stdout().write_all(&postcard::to_stdvec(&verdict).map_err(io::Error::other)?)?;
    io::stdout().flush()
}

/// Checks that the kernel would grant this much memory, by mapping it in pieces as an allocator
/// would. The memory is never touched, so this costs nothing.
fn check_memory(size_bytes: u64) -> io::Result<()> {
    let mut pieces = Vec::new();
    for _ in 0..size_bytes.div_ceil(PIECE_BYTES as u64) {
        pieces.push(memmap2::MmapMut::map_anon(PIECE_BYTES).map_err(|error| {
            let mib = size_bytes >> 20;
            io::Error::other(format!("this machine cannot give it {mib} MiB of memory: {error}"))
        })?);
    }
    Ok(())
}

/// Applies the limits to this process. A step fails only if a tighter limit is already in force, so
/// errors are ignored.
fn confine(
    request: &CompilerRequest,
    CompilerLimits { processor_s, memory_bytes }: CompilerLimits,
) {
    let limits =
        [(Resource::Cpu, processor_s), (Resource::Data, memory_bytes), (Resource::Core, 0)];
    for (resource, limit) in limits {
        _ = setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit + 1) });
    }
    _ = set_parent_process_death_signal(Some(Signal::KILL));
    // If the machine runs out of memory, the kernel should end this process and not the node.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    if let (CompilerRequest::Compile { .. }, Ok(priority)) = (request, getpriority_process(None)) {
        _ = setpriority_process(None, priority + COMPILER_NICENESS);
    }
}
