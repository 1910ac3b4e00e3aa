//! Kiln is never stale, whatever the user and Ninja do between its builds, or during them.

use std::{fs, path::Path, time::UNIX_EPOCH};

use rustix::process::Signal;

use super::Site;
use crate::harness::{Running, wait_until};

#[test]
fn kiln_sees_the_changes_that_ninja_misses() {
    let site = Site::start();
    site.write("src/a", "a");
    site.write("src/b", "b");
    site.describe(
        "build all: do ../src/a\n  line = cat ../src/* >all\n\
         build copy: do all\n  line = cp all copy",
    );
    let built = || (site.kiln(&[]).0, site.read("build/copy"), site.assert_settled());
    assert!(site.ninja(&[]).0);
    site.write("src/b", "B");
    assert_eq!(built(), (2, "aB".into(), ()));
    site.write("src/c", "c");
    assert_eq!(built(), (2, "aBc".into(), ()));
    site.write("src/a", "A");
    fs::File::open(site.path("src/a")).unwrap().set_modified(UNIX_EPOCH).unwrap();
    assert_eq!(site.start_kiln(&["-n"]).ok()["ran"], 0);
    assert_eq!(built(), (2, "ABc".into(), ()));
    site.write("build/all", "xyz");
    assert_eq!(built(), (0, "ABc".into(), ()));
    site.write("src/a", "A");
    assert_eq!(built(), (0, "ABc".into(), ()));
    fs::remove_dir_all(site.cluster.path("cache")).unwrap();
    assert_eq!(built(), (0, "ABc".into(), ()));
}

#[test]
fn an_output_that_is_a_folder_leaves_ninja_no_work() {
    let site = Site::start();
    site.describe("build docs: do ../src/a\n  line = mkdir -p docs; touch docs");
    for text in ["old", "new"] {
        site.write("src/a", text);
        site.kiln(&[]);
        site.assert_settled();
    }
}

#[test]
fn a_step_that_reads_more_than_it_did_before_sees_that_too() {
    let site = Site::start();
    site.write("src/more/.new", "new");
    site.describe("build out: do ../src/script\n  line = (cd ../src; . ./script) >out");
    let cases = [
        ("echo", "\n"),
        ("cat more/.new || :", "new"),
        ("echo", "\n"),
        ("ls", "more\nscript\n"),
        ("ls -A more", ".new\n"),
    ];
    for (script, printed) in cases {
        site.write("src/script", script);
        let mut running = site.start_kiln(&[]);
        assert!(
            running.finish().0 && !running.stderr().contains("warning"),
            "{}",
            running.stderr()
        );
        assert_eq!(site.read("build/out"), printed);
    }
}

/// Starts a build whose second step has this command, and pauses the client after its first.
fn paused(site: &Site, command: &str) -> Running {
    site.write("src/a", "old");
    site.describe(&format!(
        "build first: do\n  line = touch first\nbuild out: do first ../src/a\n  line = {command}"
    ));
    let running = site.start_kiln(&[]);
    wait_until("the first step has ended", || running.stderr().contains('\n'));
    assert!(running.stderr().starts_with("[1/2]"), "{}", running.stderr());
    running.signal(Signal::STOP);
    running
}

#[test]
fn an_edit_during_a_build_is_kept_and_makes_the_step_stale_for_both_tools() {
    let site = Site::start();
    let running = paused(&site, "sleep 2; cp ../src/a out");
    site.write("src/a", "new");
    running.signal(Signal::CONT);
    running.ok();
    assert_eq!(site.read("build/out"), "old");
    assert!(site.ninja(&["-n"]).1.contains("[1/1]"));
    assert_eq!((site.kiln(&[]), &*site.read("build/out")), ((1, 2), "new"));

    fs::remove_file(site.path("build/first")).unwrap();
    let mut running = paused(&site, "sleep 2; echo formatted >>../src/a; touch out");
    site.write("src/a", "precious");
    running.signal(Signal::CONT);
    assert!(!running.finish().0 && running.stderr().contains("src/a was changed during the build"));
    assert_eq!(site.read("src/a"), "precious");
}

#[test]
fn ctrl_c_cancels_the_job_and_keeps_the_steps_that_ended() {
    let site = Site::start();
    let mut running = paused(&site, "[ `cat ../src/a` = new ] || sleep 999; cp ../src/a out");
    running.signal(Signal::INT);
    running.signal(Signal::CONT);
    assert!(!running.finish().0 && running.stderr().contains("interrupted"));
    wait_until("nothing runs", || site.cluster.running() == 0);
    assert_eq!(Path::new(&site.path("build")).read_dir().unwrap().count(), 3);
    site.write("src/a", "new");
    assert!(site.ninja(&["-n"]).1.contains("[1/1]"));
    assert_eq!(site.kiln(&[]), (1, 2));
    site.assert_settled();
}

#[test]
fn a_folder_that_is_swapped_for_an_older_one_during_a_build_makes_its_readers_stale() {
    let site = Site::start();
    for (line, expected) in [("cat ../src/a", "older"), ("ls ../src", "a\nb\n")] {
        site.write("older/a", "older");
        site.write("older/b", "");
        let running = paused(&site, &format!("sleep 2; {line} >out"));
        fs::rename(site.path("src"), site.path("newer")).unwrap();
        fs::rename(site.path("older"), site.path("src")).unwrap();
        running.signal(Signal::CONT);
        running.ok();
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), expected);
        site.assert_settled();
        fs::remove_dir_all(site.path("")).unwrap();
    }
}

#[test]
fn a_folder_that_is_swapped_above_a_file_that_was_sent_alone_makes_its_readers_stale() {
    let site = Site::start();
    site.write("../Documents/b", "newer");
    site.write("../older/b", "older");
    let running =
        paused(&site, "sleep 2; cat ../../Documents/b >out\nbuild x: phony ../../Documents/b");
    fs::rename(site.path("../Documents"), site.path("../newer")).unwrap();
    fs::rename(site.path("../older"), site.path("../Documents")).unwrap();
    running.signal(Signal::CONT);
    running.ok();
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "older");
}

#[test]
fn an_outside_file_is_seen_to_have_gone_since_ninja_ran() {
    let site = Site::start();
    site.write("../elsewhere/b", "old");
    site.describe("build out: do\n  line = sleep 0.05; cat ../../elsewhere/b >out; sleep 0.05");
    assert!(site.run("sh", &["-c", "sleep 0.05; ninja -C build"]).0);
    assert_eq!(site.read("build/out"), "old");
    fs::remove_dir_all(site.path("../elsewhere")).unwrap();
    assert_eq!((site.kiln(&[]), &*site.read("build/out")), ((1, 1), ""));
}

#[test]
fn a_step_that_looks_for_the_log_of_a_nested_build_settles() {
    let site = Site::start();
    site.write("build/sub/.ninja_log", "");
    site.describe("build out: do\n  line = test -f sub/.ninja_log; touch out");
    site.kiln(&[]);
    site.assert_settled();
}
