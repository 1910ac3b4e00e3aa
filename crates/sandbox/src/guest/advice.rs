//! Adds advice to a failure that was caused by something that WASI lacks, such as threads. Rust's
//! own messages barely explain these.

use kiln_types::Failure;

const THREADS: &str = "tried to start a thread, and a task has only one. Turn off the crate's \
    feature for threads (often `parallel`, `rayon` or `multithread`), and use `kiln::spawn`";
const TEMP_DIR: &str = "called `std::env::temp_dir`, which Rust lacks for WASI. Use the path \
    `/tmp`, or the `tempfile` crate";
const PROCESS_ID: &str = "called `std::process::id`, and a task has none. Turn off the feature \
    that wants it, or use a random number";
const JAVASCRIPT: &str = "called JavaScript, and a task has none. Turn off the feature that wants \
    it (often `js` or `wasm-bindgen`)";
const UNSUPPORTED: &str = "may have tried to use a socket, a process or a thread, and a task has \
    none. Turn off the feature that wants it, pass data in as blobs and trees, and use \
    `kiln::spawn` or `kiln::process::Command`";

/// What to look for in a message or among a backtrace's frames, and what to say about it.
const PATTERNS: [(&str, &str); 10] = [
    ("failed to spawn thread", THREADS),
    ("ThreadPoolBuildError", THREADS),
    ("OS can't spawn worker thread", THREADS),
    ("paths/wasi.rs", TEMP_DIR),
    ("std::env::temp_dir", TEMP_DIR),
    ("no pids on this platform", PROCESS_ID),
    ("on non-wasm", JAVASCRIPT),
    ("Not supported (os error 58)", UNSUPPORTED),
    ("code: 58, kind: Unsupported", UNSUPPORTED),
    ("operation not supported on this platform", UNSUPPORTED),
];

/// Crates that only forward a call, and so are never named as the cause.
const RUNTIME_CRATES: [&str; 6] = ["std", "core", "alloc", "kiln", "rayon", "rayon_core"];

pub(super) fn with_advice(mut failure: Failure) -> Failure {
    let texts = || std::iter::once(&failure.message).chain(&failure.backtrace);
    let found = PATTERNS.iter().find(|(pattern, _)| texts().any(|text| text.contains(pattern)));
    // A failure that was passed up from a child already contains the advice.
    if let Some((_, advice)) = found.filter(|(_, advice)| !failure.message.contains(advice)) {
        // Inlining takes frames out of a backtrace, so where it panicked is better evidence.
        let krate = crate_that_panicked(&failure.message)
            .or_else(|| failure.backtrace.iter().find_map(|frame| crate_of(frame)));
        let who = krate.map_or("The task".into(), |krate| format!("The crate `{krate}`"));
        failure.message += &format!("\n{who} {advice}.");
    }
    failure
}

/// Cargo keeps a crate's sources in `registry/src/INDEX/NAME-VERSION`.
fn crate_that_panicked(message: &str) -> Option<&str> {
    let folder = message.lines().next()?.split_once("/registry/src/")?.1.split('/').nth(1)?;
    let (name, _) = folder.split_once('.')?.0.rsplit_once('-')?;
    (!name.starts_with("rayon")).then_some(name)
}

fn crate_of(frame: &str) -> Option<&str> {
    let (krate, _) = frame.trim_start_matches(['<', '&']).split_once("::")?;
    let is_name = krate.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
    (is_name && !krate.starts_with('_') && !RUNTIME_CRATES.contains(&krate)).then_some(krate)
}

#[test]
fn a_crate_that_was_inlined_is_named_by_where_it_panicked() {
    let message = "panicked at /home/ada/.cargo/registry/src/index-1/thread-pool-1.8.1/src/lib.rs:7:1:\n\
        called `Result::unwrap()` on an `Err` value: Os { code: 58, kind: Unsupported }";
    let backtrace = vec!["core::result::unwrap_failed".into(), "project::task".into()];
    let failure =
        with_advice(Failure { backtrace, ..Failure::new(kiln_types::FailureKind::Panic, message) });
    assert!(failure.message.contains("The crate `thread-pool` may have tried"), "{failure}");
    assert_eq!(with_advice(failure.clone()), failure);
}
