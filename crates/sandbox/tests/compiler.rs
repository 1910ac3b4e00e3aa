//! Compiles in a subprocess, which is this same program with the argument `compile`.
#![allow(clippy::unwrap_used, reason = "tests")]

use std::{env, process::ExitCode};

use bytes::Bytes;
use kiln_sandbox::{Compiler, Module, ModuleLoadError, Sandbox, SandboxConfig, UserKey};
use kiln_types::{Handle, ObjectKind, Stopped};
use libtest_mimic::{Arguments, Trial};

fn main() -> ExitCode {
    if env::args().nth(1).is_some_and(|argument| argument == "compile") {
        return kiln_sandbox::compile_main(env::args_os().skip(2));
    }
    let test = Trial::test("the_compilers_exit_says_whose_fault_a_failure_is", || {
        the_compilers_exit_says_whose_fault_a_failure_is();
        Ok(())
    });
    libtest_mimic::run(&Arguments::from_args(), vec![test]).exit_code()
}

#[tokio::main(flavor = "current_thread")]
async fn the_compilers_exit_says_whose_fault_a_failure_is() {
    let tiny = wat::parse_str(include_str!("tiny.wat")).unwrap();
    let real = || Compiler::Child(env::current_exe().unwrap().into(), vec!["compile".into()]);
    let shell = |script: &str| Compiler::Child("sh".into(), vec!["-c".into(), script.into()]);
    let run_real =
        format!("exec '{}' compile \"$0\" \"$@\"", env::current_exe().unwrap().display());

    assert_eq!(load(real(), &tiny).await.unwrap().manifest().entrypoints[0].name, "tiny");
    let refused = load(real(), &tiny[..100]).await.err().unwrap();
    assert!(
        matches!(refused, ModuleLoadError::Refused(_)) && refused.to_string().contains("malformed")
    );
    for signal in ["ABRT", "SEGV", "XCPU"] {
        // It ends so on this module, and is the real compiler for one that is empty.
        let script = format!(
            "ulimit -c 0; [ $(stat -Lc %s /dev/stdin) -le 8 ] || kill -{signal} $$; {run_real}"
        );
        let crashed = load(shell(&script), &tiny).await;
        assert!(matches!(crashed, Err(ModuleLoadError::Refused(_))), "{signal}");
    }
    // A panic aborts a release build, as this does while the debug information is wanted.
    let crashes_on_lines = format!("ulimit -c 0; [ \"$3\" = false ] || kill -ABRT $$; {run_real}");
    let crashes_on_lines =
        format!("[ $(stat -Lc %s /dev/stdin) -le 8 ] && {run_real}; {crashes_on_lines}");
    assert!(load(shell(&crashes_on_lines), &tiny).await.is_ok());
    let (always_crashes, has_no_memory) =
        ("ulimit -c 0; kill -ABRT $$", &format!("ulimit -d 100000; {run_real}"));
    let has_memory_only_for_an_empty_module = &format!(
        "ulimit -c 0; ulimit -d 400000; [ $(stat -Lc %s /dev/stdin) -le 8 ] || kill -ABRT $$; {run_real}"
    );
    let sick = [always_crashes, has_no_memory, has_memory_only_for_an_empty_module];
    for script in ["kill -KILL $$", "exit 1", "exit 0"].into_iter().chain(sick) {
        assert!(
            matches!(load(shell(script), &tiny).await, Err(ModuleLoadError::Io(_))),
            "{script}"
        );
    }
    let is_killed_for_this_module =
        &format!("[ $(stat -Lc %s /dev/stdin) -le 8 ] || kill -KILL $$; {run_real}");
    for (script, is_death) in [
        (is_killed_for_this_module.as_str(), true),
        (has_memory_only_for_an_empty_module, true),
        ("kill -KILL $$", false),
    ] {
        let error = load(shell(script), &tiny).await.err().unwrap();
        assert_eq!(error.is_compiler_death(), is_death, "{script}");
    }
}

async fn load(compiler: Compiler, wasm: &[u8]) -> Result<Module, ModuleLoadError<Stopped>> {
    let cache = tempfile::tempdir().unwrap();
    let config = SandboxConfig {
        cache_dir: cache.path().into(),
        cache_bytes: kiln_sandbox::MAX_CACHE_BYTES,
        compiler,
        canonical_nans: false,
        threads: 1,
        max_guests: 8,
        memory_bytes: 1 << 30,
    };
    let handle = Handle { kind: ObjectKind::Blob, len_bytes: wasm.len() as u64, hash: [0; 32] };
    Sandbox::new(config).load(UserKey(0), handle, async { Ok(Bytes::copy_from_slice(wasm)) }).await
}
