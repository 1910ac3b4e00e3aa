//! What a result may replace or remove.

use std::{fs, io::Write, path::Path};

use rustix::process::Signal;

use super::Site;
use crate::harness::wait_until;

/// A WASI program that renames `old` to `new`, and removes `dead`.
const TIDY: &str = r#"(module
  (import "wasi_snapshot_preview1" "path_rename" (func $mv (param i32 i32 i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "path_unlink_file" (func $rm (param i32 i32 i32) (result i32)))
  (memory (export "memory") 1) (data (i32.const 0) "oldnewdead")
  (func (export "_start")
    (drop (call $mv (i32.const 3) (i32.const 0) (i32.const 3) (i32.const 3) (i32.const 3) (i32.const 3)))
    (drop (call $rm (i32.const 3) (i32.const 6) (i32.const 4)))))"#;

impl Site {
    fn exists(&self, name: &str) -> bool {
        Path::new(&self.path(name)).exists()
    }

    /// Runs a script on `src`, and writes its work back in place.
    fn exec_in_place(&self, script: &str) -> (bool, String) {
        let words =
            ["exec", "--image", &self.image, "--dir", "src::/src", "--cwd", "/src", "-o", "."];
        self.run(env!("CARGO_BIN_EXE_kiln"), &[&words[..], &["sh", "-c", script]].concat())
    }

    /// Runs the user's `script` after the files have been sent, and before `line`'s result is written.
    fn build_beside(&self, line: &str, more_edges: &str, script: &str) -> (bool, String) {
        self.describe(&format!(
            "build first: do\n  line = touch first\n\
             build out: do first ../src/version\n  line = sleep 3; {line}; touch out\n{more_edges}"
        ));
        self.write("src/version", "1");
        let mut running = self.start_kiln(&[]);
        wait_until("the first step has ended", || running.stderr().contains("[1/"));
        running.signal(Signal::STOP);
        assert!(self.run("sh", &["-c", script]).0);
        running.signal(Signal::CONT);
        (running.finish().0, running.stderr())
    }
}

#[test]
fn a_deleted_file_stays_deleted_and_nothing_follows_the_step_that_edited_it() {
    let site = Site::start();
    ["src/log", "src/inbox/take"].iter().for_each(|it| site.write(it, "mine"));
    let (succeeded, said) = site.build_beside(
        "cp -r ../src/inbox ../src/archive; echo more >>../src/log",
        "build tidy: do out\n  line = rm -r ../src/inbox; touch tidy",
        "rm src/log",
    );
    assert!(!succeeded && said.contains("src/log was changed during the build"), "{said}");
    assert!(!site.exists("src/log") && site.exists("src/inbox/take"));
}

#[test]
fn a_folder_that_is_moved_in_outlives_a_step_that_had_emptied_the_place() {
    let site = Site::start();
    ["src/site/old", "../drafts/thesis"].iter().for_each(|it| site.write(it, "mine"));
    let built =
        site.build_beside("rm -r ../src/site; mkdir ../src/site", "", "mv ../drafts src/site");
    assert!(
        built.0 && site.exists("src/site/drafts/thesis") && !site.exists("src/site/old"),
        "{built:?}"
    );
}

#[test]
fn an_output_that_was_once_edited_is_shown_to_its_step_from_then_on() {
    let site = Site::start();
    site.describe("build words: do ../src/word\n  line = cat ../src/word >>words");
    site.write("src/word", "a");
    site.kiln(&[]);
    site.write("build/words", "mine ");
    for word in ["b", "c"] {
        site.write("src/word", word);
        site.kiln(&[]);
    }
    assert_eq!(site.read("build/words"), "mine bc");
}

#[test]
fn a_step_that_removes_its_old_output_or_keeps_notes_on_it_does_as_under_ninja() {
    let site = Site::start();
    site.describe(
        "build flag: do ../src/a\n  line = rm -f flag; [ `cat ../src/a` = 2 ] || touch flag\n\
         build pack: do ../src/a ../src/b\n  line = for it in a b; do \
           cmp -s ../src/$$it $$it || { cat ../src/$$it >>pack; cp ../src/$$it .; }; done",
    );
    site.write("src/b", "b");
    for text in ["1", "2"] {
        site.write("src/a", text);
        site.kiln(&[]);
    }
    assert_eq!((site.exists("build/flag"), &*site.read("build/pack")), (false, "1b2"));
}

#[test]
fn a_file_that_is_open_for_writing_is_not_replaced() {
    let site = Site::start();
    site.write("src/log", "1");
    let mut log = fs::File::options().append(true).open(site.path("src/log")).unwrap();
    site.describe("build out: do || ../src/log\n  line = printf 2 >>../src/log; touch out");
    site.kiln(&[]);
    assert!(site.exec_in_place("cat <>log").0, "it was only read");
    assert!(site.exec_in_place("printf x >>log").1.contains("log is open for writing"));
    log.write_all(b"3").unwrap();
    assert_eq!(site.read("src/log"), "123");
}

#[test]
fn exec_removes_in_place_what_its_program_removed() {
    let site = Site::start();
    let tool = site.cluster.write("tidy.wasm", wat::parse_str(TIDY).unwrap());
    let wasi =
        |out| site.run(env!("CARGO_BIN_EXE_kiln"), &["exec", "--dir", "src::/", "-o", out, &tool]);
    for is_native in [true, false] {
        ["src/old", "src/dead", "other/dead"].iter().for_each(|it| site.write(it, "mine"));
        assert!(wasi("other").0 && site.exists("other/dead") && site.exists("src/dead"));
        let ran = if is_native { site.exec_in_place("mv old new; rm dead") } else { wasi("src") };
        assert!(ran.0 && !site.exists("src/old") && !site.exists("src/dead"), "{ran:?}");
        fs::remove_file(site.path("src/new")).unwrap();
    }
}

#[test]
fn exec_replaces_no_file_that_a_mounted_symlink_leads_to() {
    let site = Site::start();
    ["history", "src/a"].iter().for_each(|it| site.write(it, "mine"));
    std::os::unix::fs::symlink("../history", site.path("src/history")).unwrap();
    assert!(site.exec_in_place("echo more >>history").1.contains("a mounted symlink leads"));
    assert_eq!(site.read("history"), "mine");
}

#[test]
fn sources_on_another_file_system_are_moved_and_edited() {
    let (site, far) = (Site::start(), tempfile::tempdir_in("/dev/shm").unwrap());
    let top = far.path().to_str().unwrap();
    ["notes/a", "b"].iter().for_each(|it| _ = site.cluster.write(&format!("{top}/{it}"), it));
    site.describe(&format!(
        "build out: do\n  line = mv {top}/notes {top}/shelf; printf 2 >>{top}/b; touch out"
    ));
    site.kiln(&["--dir", top]);
    let read = |name| fs::read_to_string(far.path().join(name)).unwrap();
    assert_eq!(["shelf/a", "b"].map(read), ["notes/a", "b2"]);
    assert_eq!(far.path().read_dir().unwrap().count(), 2);
}

#[test]
fn an_output_that_a_step_adds_to_keeps_what_earlier_builds_put_there() {
    let site = Site::start();
    site.describe("build out: do ../src/inbox\n  line = cat ../src/inbox >>out");
    for text in ["first ", "second"] {
        site.write("src/inbox", text);
        site.kiln(&[]);
    }
    assert_eq!(site.read("build/out"), "first second");
}
