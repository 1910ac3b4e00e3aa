//! Runs one command, and says what it was and how long it took.

use std::{
    io,
    path::Path,
    process::{Command, ExitStatus},
    sync::{LazyLock, Mutex},
    time::Instant,
};

use crate::Result;

/// A failed step's error repeats this many lines from the end of each of its streams.
const REPEATED_LINES: usize = 30;
/// The timeline leaves out shorter steps.
const LEAST_SHOWN_S: u64 = 5;

static FIRST_STEP_BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
/// The second at which each step began, the one at which it ended, and its name.
static TIMELINE: Mutex<Vec<(u64, u64, String)>> = Mutex::new(Vec::new());

/// Lists the steps in the order in which they ended, which shows what the others waited for.
pub fn show_timeline() {
    eprintln!("xtask: began  ended   took, in seconds");
    for (began_s, ended_s, step) in TIMELINE.lock().expect("a step does not panic").iter() {
        eprintln!("xtask: {began_s:5}  {ended_s:5}  {:5}  {step:.150}", ended_s - began_s);
    }
}

/// Its output is shown as it comes.
pub fn run(command: &mut Command) -> Result {
    timed(command, Command::status)
}

/// For a step that may run beside others: its output is shown in one piece, when it ends. If it
/// fails, the error has the end of that output.
pub fn run_aside(command: &mut Command) -> Result {
    let mut ending = String::new();
    let ran = timed(command, |command| {
        let output = command.output()?;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        let _whole = io::stderr().lock();
        eprint!("{stderr}");
        print!("{stdout}");
        ending = last_lines(&stdout) + &last_lines(&stderr);
        Ok(output.status)
    });
    ran.map_err(|error| error + &ending)
}

fn last_lines(text: &str) -> String {
    let earlier_count = text.lines().count().saturating_sub(REPEATED_LINES);
    text.lines().skip(earlier_count).map(|line| format!("\n    {line}")).collect()
}

fn timed(
    command: &mut Command,
    execute: impl FnOnce(&mut Command) -> io::Result<ExitStatus>,
) -> Result {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> =
        [program].into_iter().chain(command.get_args()).map(|it| it.to_string_lossy()).collect();
    let folder = command.get_current_dir().unwrap_or(Path::new("."));
    let step = format!("`{}` in {}", words.join(" "), folder.display());
    eprintln!("xtask: {step}");
    let began_s = FIRST_STEP_BEGAN.elapsed().as_secs();
    let status = execute(command).map_err(|error| format!("{step} did not start: {error}"))?;
    let ended_s = FIRST_STEP_BEGAN.elapsed().as_secs();
    eprintln!("xtask: {step} took {} s", ended_s - began_s);
    if ended_s - began_s >= LEAST_SHOWN_S {
        TIMELINE.lock().expect("a step does not panic").push((began_s, ended_s, step.clone()));
    }
    if status.success() { Ok(()) } else { Err(format!("{step} failed ({status})")) }
}
