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

#[test]
fn a_depfile_may_name_a_path_that_is_not_utf8() {
    let site = Site::start();
    site.write("src/a", "");
    let touch = || assert!(site.run("sh", &["-c", r"touch src/caf$(printf '\351\377').h"]).0);
    touch();
    site.describe(
        "build out: do\n  line = echo out: ../src/caf*.h >out.d; touch out\n  depfile = out.d\n  deps = gcc",
    );
    for _ in 0..2 {
        assert_eq!(site.kiln(&[]), (1, 1));
        assert_eq!((site.kiln(&[]), site.work_left().len()), ((0, 1), 0));
        site.let_the_clock_tick();
        touch();
    }
}
