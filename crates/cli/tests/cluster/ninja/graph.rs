//! Kiln runs and orders all that Ninja would, and its logs vouch for no more than happened.

use std::{
    fs::File,
    path::Path,
    time::{Duration, SystemTime},
};

use rustix::process::Signal;

use super::Site;
use crate::harness::wait_until;

#[test]
fn a_local_step_follows_a_stamp_that_is_touched_again() {
    let site = Site::start();
    for (value, restat) in [("a", ""), ("b", ""), ("c", "1"), ("d", "1")] {
        site.describe(&format!(
            "build stamp: do\n  line = echo {value} >side; touch stamp\n  restat = {restat}\n\
             build out: do stamp\n  line = cp side out\n  pool = console"
        ));
        site.kiln(&[]);
        assert_eq!(site.read("build/out").trim(), value);
        site.assert_settled();
    }
}

#[test]
fn a_build_file_that_is_a_phony_of_a_stamp_is_read_again() {
    let site = Site::start();
    let edges = "build build.ninja: phony stamp\n\
        build stamp: do ../src/manifest\n  line = cp ../src/manifest build.ninja; touch stamp\n  generator = 1\n\
        build out: do\n  line = echo old >out";
    site.describe(edges);
    site.write("src/manifest", &site.read("build/build.ninja").replace("old", "new"));
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "new\n");
}

#[test]
fn a_local_step_waits_for_a_header_that_only_its_depfile_names() {
    let site = Site::start();
    site.describe(
        "build header: do ../src/a\n  line = cp ../src/a header\n\
         build out: do\n  line = cp header out; echo out: header >d\n  depfile = d\n  pool = console",
    );
    site.write("src/a", "old");
    site.kiln(&["header"]);
    site.kiln(&[]);
    site.write("src/a", "new");
    assert_eq!((site.kiln(&[]), &*site.read("build/out")), ((2, 2), "new"));
}

#[test]
fn a_dyndep_file_may_mention_steps_that_are_not_wanted() {
    let site = Site::start();
    site.write("src/dd", "ninja_dyndep_version = 1\nbuild a | m: dyndep\nbuild b: dyndep | m\n");
    site.describe(
        "build dd: do ../src/dd\n  line = cp ../src/dd dd\n\
         build a: do || dd\n  line = touch a m\n  dyndep = dd\n\
         build b: do || dd\n  line = cp m b\n  dyndep = dd",
    );
    assert!(site.assert_same_as_ninja(&["a"]));
}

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
fn a_killed_build_has_not_vouched_for_a_source_that_was_saved_as_its_step_ran() {
    let site = Site::start();
    site.write("src/a", "old");
    site.describe(
        "build first: do ../src/a\n  line = cp ../src/a first\n\
         build second: do first\n  line = sleep 2; touch second\n\
         build out: do second ../src/a\n  line = cp ../src/a out\n\
         build last: do out\n  line = sleep 999",
    );
    let mut running = site.start_kiln(&[]);
    wait_until("the first step has ended", || running.stderr().contains("[1/4]"));
    running.signal(Signal::STOP);
    site.write("src/a", "new");
    running.signal(Signal::CONT);
    wait_until("the third step has ended", || running.stderr().contains("[3/4]"));
    running.signal(Signal::KILL);
    running.finish();
    // Without the other edges, nothing but its own entry in the log makes the step stale.
    site.describe("build out: do ../src/a\n  line = cp ../src/a out");
    assert!(site.ninja(&[]).0);
    assert_eq!(site.read("build/out"), "new");
}

#[test]
fn an_input_that_was_dated_in_the_future_hides_no_later_edit_from_ninja() {
    let site = Site::start();
    for pool in ["", "console"] {
        site.describe(&format!(
            "build out: do ../src/a\n  line = cp ../src/a out\n  restat = 1\n  pool = {pool}"
        ));
        site.write("src/a", "old");
        let tomorrow = SystemTime::now() + Duration::from_hours(24);
        File::open(site.path("src/a")).unwrap().set_modified(tomorrow).unwrap();
        site.kiln(&[]);
        assert!(site.run("sh", &["-c", "sleep 0.02; printf new >src/a; ninja -C build"]).0);
        assert_eq!(site.read("build/out"), "new");
    }
}

#[test]
fn the_folder_for_ninjas_logs_is_made_before_any_step() {
    let site = Site::start();
    site.describe("builddir = logs\nbuild out: do\n  line = touch logs/mine out");
    assert!(site.assert_same_as_ninja(&[]));
}

#[test]
fn a_step_comes_after_a_local_one_whose_undeclared_output_it_reads() {
    let site = Site::start();
    site.describe(
        "build out: do\n  line = cat side >out || : >out\n\
         build first: do\n  line = : >first\n\
         build local: do first\n  line = echo made >side; : >local",
    );
    site.kiln(&["--local", "local"]);
    assert_eq!(site.read("build/out"), "made\n", "it ran too soon");
}

#[test]
fn a_depfile_may_name_a_phony_output() {
    let site = Site::start();
    site.describe(
        "build alias: phony ../src/a\n\
         build out: do\n  line = cp ../src/a out; echo out: alias >d\n  depfile = d",
    );
    site.write("src/a", "text");
    site.kiln(&[]);
    site.assert_settled();
}

#[test]
fn a_step_that_fails_to_link_across_the_sandboxs_mounts_runs_here() {
    let site = Site::start();
    site.write("src/a", "text");
    site.describe(
        "build out: do ../src/a\n  line = t=$${XDG_CACHE_HOME}/t; cp ../src/a $$t && ln $$t out",
    );
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "text");
}

#[test]
fn ninja_accepts_the_log_for_commands_of_every_length() {
    let site = Site::start();
    let edge = |len| format!("build o{len}: do\n  line = {:<len$}o{len}\n", "touch");
    site.describe(&String::from_iter((6..110).map(edge)));
    site.kiln(&[]);
    site.assert_settled();
}
