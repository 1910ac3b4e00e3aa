//! Takes from a compile the program that would only pass it on to a server.
//!
//! Meson adds sccache by itself. A step can reach no server, and the cluster does such a server's job.

use std::{borrow::Cow, fs::File, io::Read};

use kiln_command::Known;

use crate::environment::find_program;

const LAUNCHERS: [&str; 3] = ["distcc", "icecc", "sccache"];
/// CMake begins a link with this.
const NOTHING: &str = ": && ";

/// The line that the cluster runs in place of `line`.
pub fn without_launcher(line: &str) -> Cow<'_, str> {
    let (start, command) = line.split_at(if line.starts_with(NOTHING) { NOTHING.len() } else { 0 });
    match command.trim_start().split_once(' ') {
        Some((program, rest)) if is_launcher(program) && Known::line(rest).is_some() => {
            [start, rest].concat().into()
        }
        _ => line.into(),
    }
}

/// A script of such a name may do anything.
fn is_launcher(program: &str) -> bool {
    let place = match program.rsplit_once('/') {
        None if LAUNCHERS.contains(&program) => find_program(program),
        Some((_, name)) if program.starts_with('/') && LAUNCHERS.contains(&name) => {
            Some(program.into())
        }
        _ => None,
    };
    let mut start = [0; Known::PROGRAM_START.len()];
    place.is_some_and(|it| File::open(it).and_then(|mut it| it.read_exact(&mut start)).is_ok())
        && start == Known::PROGRAM_START
}
