//! Compiles in a subprocess, which is this same program with the argument `compile`.
#![allow(clippy::unwrap_used, reason = "tests")]

use std::{env, ffi::OsString, process::ExitCode};

use bytes::Bytes;
use kiln_sandbox::{Config, LoadError, Module, Sandbox};
use kiln_types::{Handle, Kind, Stopped};

fn main() -> ExitCode {
    if env::args().nth(1).is_some_and(|argument| argument == "compile") {
        return kiln_sandbox::compile_main(env::args_os().skip(2));
    }
    the_compilers_exit_says_whose_fault_a_failure_is();
    ExitCode::SUCCESS
}

#[tokio::main(flavor = "current_thread")]
async fn the_compilers_exit_says_whose_fault_a_failure_is() {
    let tiny = wat::parse_str(include_str!("tiny.wat")).unwrap();
    let real = || vec![env::current_exe().unwrap().into(), "compile".into()];
    let shell = |script: &str| vec!["sh".into(), "-c".into(), script.into()];

    assert_eq!(load(real(), &tiny).await.unwrap().manifest().entrypoints[0].name, "tiny");
    let refused = load(real(), &tiny[..100]).await.err().unwrap();
    assert!(matches!(refused, LoadError::Refused(_)) && refused.to_string().contains("malformed"));
    let crashed = load(shell("ulimit -c 0; kill -ABRT $$"), &tiny).await;
    assert!(matches!(crashed, Err(LoadError::Refused(_))));
    for script in ["kill -KILL $$", "exit 1", "exit 0"] {
        assert!(matches!(load(shell(script), &tiny).await, Err(LoadError::Io(_))), "{script}");
    }
}

async fn load(compiler: Vec<OsString>, wasm: &[u8]) -> Result<Module, LoadError<Stopped>> {
    let cache = tempfile::tempdir().unwrap();
    let config = Config { cache_dir: cache.path().into(), compiler, threads: 1, max_guests: 8 };
    let handle = Handle { kind: Kind::Blob, len_bytes: wasm.len() as u64, hash: [0; 32] };
    Sandbox::new(config).load(handle, async { Ok(Bytes::copy_from_slice(wasm)) }).await
}
