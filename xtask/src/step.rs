//! Runs one command, and says what it was and how long it took.

use std::{
    io,
    path::Path,
    process::{Command, ExitStatus},
    time::Instant,
};

use crate::Result;

/// Its output is shown as it comes.
pub fn run(command: &mut Command) -> Result {
    timed(command, Command::status)
}

/// For a step that runs beside others: its output is shown in one piece, when it ends.
pub fn run_aside(command: &mut Command) -> Result {
    timed(command, |command| {
        let output = command.output()?;
        let _whole = io::stderr().lock();
        eprint!("{}", String::from_utf8_lossy(&output.stderr));
        print!("{}", String::from_utf8_lossy(&output.stdout));
        Ok(output.status)
    })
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
    let began = Instant::now();
    let status = execute(command).map_err(|error| format!("{step} did not start: {error}"))?;
    eprintln!("xtask: {step} took {} s", began.elapsed().as_secs());
    if status.success() { Ok(()) } else { Err(format!("{step} failed ({status})")) }
}
