//! Checks that a command which reads like a compile was one, by the files that it found.
//!
//! No run can show that its random seeds have left no trace in its result. Compilers are trusted in that,
//! and a name does not make a program a compiler. So its bytes are looked at, and so are the files from
//! which it takes more flags.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, LazyLock},
};

use aho_corasick::AhoCorasick;
use kiln_command::Known;
use kiln_native::{Command, Reached};
use kiln_sandbox::Host;
use kiln_types::{Handle, Object};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{AttemptHost, NoResult};

/// Each has a program load code, or take flags that no word or file shows.
const HIDDEN_FLAGS: [&str; 4] = ["CCC_OVERRIDE_OPTIONS", "GCC_SPECS", "LD_AUDIT", "LD_PRELOAD"];
const PIECE_BYTES: u64 = 4 << 20;
/// No mark is longer.
const OVERLAP_BYTES: u64 = 64;
const MAX_OPTIONS_BYTES: u64 = 64 << 20;
/// When a node has judged this many programs, it forgets them.
const MAX_PROGRAMS: usize = 4096;

static MARKS: LazyLock<AhoCorasick> =
    LazyLock::new(|| AhoCorasick::new(Known::MARKS).expect("the marks are few and short"));
/// What each program is. That follows from its bytes, so a node reads each once.
static PROGRAMS: LazyLock<Mutex<HashMap<Handle, Arc<OnceCell<bool>>>>> =
    LazyLock::new(Mutex::default);

/// Whether `compile` ran only real compilers and compiled programs, and loaded no plugin.
pub(super) async fn is_real(
    host: &AttemptHost,
    command: &Command,
    compile: &Known,
    reached: &Reached,
) -> Result<bool, NoResult> {
    if command.env.iter().any(|(name, value)| HIDDEN_FLAGS.contains(&&**name) && !value.is_empty())
    {
        return Ok(false);
    }
    // A compiler finds its assembler, its linker and its own files of flags by their names.
    let found =
        || reached.files.iter().map(|it| &it.name).chain(reached.symlinks.iter().map(|it| &it.0));
    let tools = files_called(reached, found().filter(|it| Known::is_in_toolchain(it)));
    for file in tools.iter().filter(|it| it.is_executable) {
        if !is_marked(host, &file.object).await? {
            return Ok(false);
        }
    }
    for file in files_called(reached, &compile.programs).iter().filter(|it| it.is_executable) {
        if !is_compiled(host, &file.object).await? {
            return Ok(false);
        }
    }
    // One that it did not find is a stream, or something that it wrote itself.
    let is_found = |it| !files_called(reached, [it]).is_empty();
    let implied = found().filter(|it| *it == "specs" || it.ends_with(".cfg"));
    for file in files_called(reached, compile.files_of_options.iter().chain(implied)) {
        let len_bytes = file.object.handle.len_bytes;
        if len_bytes > MAX_OPTIONS_BYTES
            || Known::may_load_foreign_code(&host.read(&file.object, 0..len_bytes).await?.concat())
        {
            return Ok(false);
        }
    }
    Ok(compile.files_of_options.iter().all(is_found))
}

/// The files that have the last name of one of these paths, or a name that symlinks lead to from those.
fn files_called<'a>(
    reached: &'a Reached,
    paths: impl IntoIterator<Item = &'a String>,
) -> Vec<&'a kiln_native::ReachedFile> {
    let mut targets = HashMap::<_, Vec<_>>::new();
    for (name, target) in &reached.symlinks {
        targets.entry(name.as_str()).or_default().push(target);
    }
    let (mut names, mut unfollowed) = (HashSet::new(), Vec::from_iter(paths));
    while let Some(name) = unfollowed.pop().and_then(|it| it.rsplit('/').next()) {
        names.insert(name);
        unfollowed.extend(targets.remove(name).unwrap_or_default());
    }
    reached.files.iter().filter(|it| names.contains(it.name.as_str())).collect()
}

/// Whether it is no script.
async fn is_compiled(host: &AttemptHost, file: &Object) -> Result<bool, NoResult> {
    let start = 0..Known::PROGRAM_START.len() as u64;
    Ok(file.handle.len_bytes >= start.end
        && host.read(file, start).await?.concat() == Known::PROGRAM_START)
}

/// Whether it is a compiled program with one of [`Known::MARKS`].
async fn is_marked(host: &AttemptHost, file: &Object) -> Result<bool, NoResult> {
    let verdict = {
        let mut programs = PROGRAMS.lock();
        if programs.len() >= MAX_PROGRAMS {
            programs.clear();
        }
        programs.entry(file.handle).or_default().clone()
    };
    let search = async || {
        let len_bytes = if is_compiled(host, file).await? { file.handle.len_bytes } else { 0 };
        // Text comes after code, so the search begins at the end.
        for piece in (0..len_bytes.div_ceil(PIECE_BYTES)).rev() {
            let start = piece * PIECE_BYTES;
            let end = len_bytes.min(start + PIECE_BYTES + OVERLAP_BYTES);
            if MARKS.is_match(&host.read(file, start..end).await?.concat()) {
                return Ok(true);
            }
        }
        Ok(false)
    };
    verdict.get_or_try_init(search).await.copied()
}
