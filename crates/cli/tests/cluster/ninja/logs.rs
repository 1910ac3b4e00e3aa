//! What Kiln writes in Ninja's logs vouches for no more than happened.

use std::path::Path;

use rustix::process::Signal;

use super::{EVERYTHING_REMOTE, Site};
use crate::harness::wait_until;

#[test]
fn an_interrupted_generator_leaves_no_half_of_its_output() {
    let site = Site::start();
    site.describe(
        "build out: do\n  line = echo half >out; kill -INT $$PPID; exec sleep 60\n  generator = 1",
    );
    assert!(site.kiln_fails(&[]).contains("interrupted"));
    assert!(!Path::new(&site.path("build/out")).exists());
}

#[test]
fn a_source_that_is_saved_while_its_step_runs_on_the_farm_is_built_again() {
    let site = Site { flags: EVERYTHING_REMOTE, ..Site::start() };
    site.write("src/a", "old");
    site.describe("build out: do ../src/a\n  line = cp ../src/a out; sleep 2");
    let running = site.start_kiln(&[]);
    wait_until("the step runs beside its job's root", || site.cluster.running() > 1);
    running.signal(Signal::STOP);
    site.write("src/a", "new");
    running.signal(Signal::CONT);
    running.ok();
    assert!(site.ninja(&[]).0);
    assert_eq!(site.read("build/out"), "new");
}

#[test]
fn ninja_accepts_the_log_for_commands_of_every_length() {
    let site = Site::start();
    let edge = |len| format!("build o{len}: do\n  line = {:<len$}o{len}\n", "touch");
    site.describe(&String::from_iter((6..110).map(edge)));
    site.kiln(&[]);
    site.assert_settled();
}
