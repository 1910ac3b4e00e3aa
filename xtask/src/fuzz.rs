//! `cargo xtask fuzz`: runs one of the `fuzz_*` tests under libFuzzer, and renews its kept corpus.
//!
//! It needs a C++ compiler, for libFuzzer itself, and no nightly Rust.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use crate::{Result, cargo, root, step::run};

/// Each target, and the test program that has its test.
const TARGETS: &[(&str, &str)] = &[
    ("modules", "--package kiln-sandbox --test sandbox"),
    ("protocol_wire", "--package kiln-protocol --lib"),
    ("objects_wire", "--package kiln-objects --lib"),
    ("store_wire", "--package kiln-store --lib"),
    ("kv_wire", "--package kiln-kv --lib"),
    ("consensus_wire", "--package kiln-consensus --lib"),
    ("ninja", "--package kiln-ninja --lib"),
    ("records", "--package kiln-format --lib"),
    ("observations", "--package kiln-observation --lib"),
    ("packs", "--package kiln-format --lib"),
    ("segments", "--package kiln-disk --lib"),
    ("replica_files", "--package kiln-consensus --lib"),
    ("snapshots", "--package kiln-shard --lib"),
    ("shard_handlers", "--package kiln-shard --test shard"),
    ("wasi_calls", "--package kiln-wasi --test files"),
    ("wasi_files", "--package kiln-wasi --test files"),
];

const RUSTFLAGS: &str = "--cfg tokio_unstable --cfg fuzzing -Cpasses=sancov-module \
    -Cllvm-args=-sanitizer-coverage-level=3 -Cllvm-args=-sanitizer-coverage-inline-8bit-counters \
    -Cllvm-args=-sanitizer-coverage-pc-table -Cllvm-args=-sanitizer-coverage-trace-compares";
/// Later flags override these.
const DEFAULT_FLAGS: [&str; 3] = ["-max_total_time=300", "-max_len=4096", "-timeout=30"];
/// Merging favours short inputs and puts them first, so this drops only the longest.
const MAX_CORPUS_BYTES: usize = 64 << 10;

pub fn fuzz(target: &str, flags: &[&str]) -> Result {
    let Some((_, program)) = TARGETS.iter().find(|(name, _)| *name == target) else {
        let names = Vec::from_iter(TARGETS.iter().map(|(name, _)| *name));
        return Err(format!("name one of these targets: {}", names.join(", ")));
    };
    let folder = root().join("target/fuzz/work").join(target);
    let (found, merged) = (folder.join("found"), folder.join("merged"));
    let corpus = root().join(format!("testing/fuzz/corpus/{target}.hex"));
    let failed = |error: io::Error| format!("in {}: {error}", folder.display());
    _ = fs::remove_dir_all(&merged);
    [&found, &merged].into_iter().try_for_each(fs::create_dir_all).map_err(failed)?;
    unpack(&corpus, &found).map_err(failed)?;
    let fuzzer = write_script(&folder, &build(program)?, target).map_err(failed)?;
    let fuzzer = || {
        let mut command = Command::new(&fuzzer);
        command.current_dir(&folder);
        command
    };

    let mut search = fuzzer();
    search.env("KILN_LIBFUZZER_SEEDS", &found).args(DEFAULT_FLAGS).args(flags).arg(&found);
    run(&mut search).map_err(|error| {
        format!("{error}\nOnce it is fixed, add the input to {} as hex.", corpus.display())
    })?;
    // An input is kept only if it reaches an edge that no shorter one does.
    run(fuzzer().args(["-merge=1", "-use_counters=0", "-max_len=4096"]).args([&merged, &found]))?;
    pack(&merged, &corpus).map_err(failed)
}

/// Gives the path of the test program.
fn build(program: &str) -> std::result::Result<PathBuf, String> {
    // Naming the host as the target keeps these flags from build scripts.
    let words = format!("test --no-run --message-format=json-render-diagnostics {program}");
    let mut command = cargo(&format!("{words} --target=host-tuple --config=profile.dev.debug=0"));
    command.env("RUSTFLAGS", RUSTFLAGS).env("CARGO_TARGET_DIR", root().join("target/fuzz"));
    let output = command.env("CARGO_INCREMENTAL", "0").stderr(io::stderr()).output();
    let messages = output.map_err(|error| format!("cargo: {error}"))?.stdout;
    let messages = String::from_utf8_lossy(&messages);
    let path = messages.rsplit_once(r#""executable":""#).and_then(|(_, it)| it.split('"').next());
    path.map(PathBuf::from).ok_or_else(|| "the fuzzer did not build".into())
}

/// Makes the test look like an ordinary libFuzzer program, which can start copies of itself.
fn write_script(folder: &Path, program: &Path, target: &str) -> io::Result<PathBuf> {
    let (path, program) = (folder.join("fuzzer"), program.display());
    let script = format!(
        "#!/bin/sh\nexport KILN_LIBFUZZER_ARGS=\"$(printf '%s\\n' \"$0\" \"$@\")\"\n\
         exec '{program}' fuzz_{target} --nocapture --test-threads=1\n"
    );
    fs::write(&path, script)?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).map(|()| path)
}

fn unpack(corpus: &Path, folder: &Path) -> io::Result<()> {
    for (index, line) in fs::read_to_string(corpus).unwrap_or_default().lines().enumerate() {
        let byte = |at| line.get(at..at + 2).and_then(|pair| u8::from_str_radix(pair, 16).ok());
        let input: Vec<_> = (0..line.len()).step_by(2).filter_map(byte).collect();
        fs::write(folder.join(format!("kept-{index}")), input)?;
    }
    Ok(())
}

fn pack(folder: &Path, corpus: &Path) -> io::Result<()> {
    let mut inputs = BTreeSet::new();
    for entry in fs::read_dir(folder)? {
        let input = fs::read(entry?.path())?;
        inputs.insert((input.len(), input));
    }
    let mut lines = String::new();
    for (_, input) in &inputs {
        if lines.len() / 2 + input.len() <= MAX_CORPUS_BYTES {
            lines.extend(input.iter().map(|byte| format!("{byte:02x}")).chain(["\n".into()]));
        }
    }
    eprintln!("xtask: kept {} of {} inputs", lines.lines().count(), inputs.len());
    fs::write(corpus, lines)
}
