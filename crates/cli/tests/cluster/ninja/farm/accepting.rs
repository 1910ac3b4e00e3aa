//! A result is used only if its step saw what it would have seen here, and changed only its outputs.

use std::{fs, os::unix::fs::MetadataExt};

use super::{RULES, build, remove, site, tools::build_with_own_tools};
use crate::harness::wait_until;

#[test]
fn a_compile_is_reused_by_what_it_read_in_a_cleaned_folder_too() {
    let site = site();
    site.write("src/a.c", "cat ../src/a.h >$1; echo side >a.dwo; [ -e app/app.h ] || :");
    site.write("src/a.h", "one");
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c | ../src/a.h\n  flags = -c -I."));
    assert_eq!(build(&site, &[]), [1, 0, 0]);
    // Its old outputs, a header that it did not read and a program named like a folder do not count.
    fs::copy("/bin/sh", site.path("build/app")).unwrap();
    site.write("src/other.h", "");
    for (text, is_reused) in [("two", 0), ("one", 1)] {
        site.let_the_clock_tick();
        site.write("src/a.h", text);
        assert_eq!((build(&site, &[]), &*site.read("build/a.o")), ([1, is_reused, 0], text));
    }
    ["build/a.o", "build/a.dwo"].iter().for_each(|it| remove(&site, it));
    assert_eq!((build(&site, &[]), &*site.read("build/a.dwo")), ([1, 1, 0], "side\n"));
    remove(&site, "build/a.o");
    assert_eq!(build(&site, &["--no-cache"]), [1, 0, 0]);
    site.assert_settled();
}

#[test]
fn a_compile_that_saw_or_did_anything_else_is_refused_with_the_reason_and_leaves_nothing() {
    let site = site();
    site.write("src/notes.txt", "");
    site.write("../far.txt", "");
    let cases = [
        ("[ -e ../../far.txt ]; :", "home/far.txt, which is not sent"),
        ("ls ../src", "src/notes.txt, which is not sent"),
        ("echo >../src/new.h", "src/new.h, which is not one of its outputs"),
        ("rm ../src/a.c", "it removed"),
        ("exit 3", "it exited with 3"),
    ];
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c"));
    for (script, reason) in cases {
        site.write("src/a.c", &format!("echo >$1; {script}"));
        let (before, said) = (site.contents(), site.kiln_fails(&[]));
        assert!(said.contains(reason) && site.contents() == before, "{script}: {said}");
    }
}

#[test]
fn a_compile_that_asks_for_the_date_sees_real_times_and_is_never_reused() {
    let site = site();
    site.write("src/a.c", "date -r ../src/a.c +%s >$1");
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c"));
    let time = fs::metadata(site.path("src/a.c")).unwrap().mtime();
    for _ in 0..2 {
        let report = site.start_kiln(&[]).ok();
        assert_eq!((&report["ran"], site.read("build/a.o")), (&1.into(), format!("{time}\n")));
        remove(&site, "build/a.o");
    }
}

#[test]
fn a_result_from_a_header_that_has_since_been_saved_is_not_used() {
    let site = site();
    site.write("src/a.c", "cat ../src/a.h >$1; [ $(cat $1) = new ] || sleep 5");
    site.write("src/a.h", "old");
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c"));
    let running = site.start_kiln(&[]);
    wait_until("the job has begun", || site.cluster.running() > 0);
    site.write("src/a.h", "new");
    running.ok();
    assert_eq!(site.read("build/a.o"), "new");
}

#[test]
fn reading_the_output_of_a_step_that_is_not_followed_gets_a_warning() {
    let site = site();
    site.write("src/a.c", "cat made.h >$1");
    site.describe(&format!(
        "{RULES}build made.h: do\n  line = touch made.h\nbuild a.o: cc ../src/a.c\n  flags = -I.\n\
        build b.o: cc ../src/a.c || made.h\n  flags = -I."
    ));
    for (target, warns) in [("b.o", false), ("a.o", true)] {
        let mut running = site.start_kiln(&[target]);
        assert!(running.finish().0);
        assert_eq!(running.stderr().contains("build/made.h, but"), warns, "{}", running.stderr());
    }
}

#[test]
fn checkouts_share_what_does_not_keep_their_paths_and_depfiles_have_real_ones() {
    let mut site = site();
    for (checkout, reused) in [("one", 0), ("two", 1)] {
        site.project = site.cluster.path(&format!("home/{checkout}"));
        let (source, data) = (site.path("src/a.c"), site.path("data"));
        site.write("src/a.c", r#"echo "$3" >$1; echo "$1: $0" >$1.d"#);
        site.describe(&format!(
            "{RULES}  depfile = $out.d\nbuild a.o: cc {source}\n  flags = -c\n\
            build b.o: cc {source}\n  flags = -c -DDATA={data}"
        ));
        let mapping = format!("{}::/src", site.project);
        assert_eq!(build(&site, &["--map-path", &mapping]), [2, reused, 0]);
        assert_eq!(site.read("build/a.o.d"), format!("a.o: {source}\n"));
        assert_eq!(site.read("build/b.o"), format!("-DDATA={data}\n"));
    }
}

#[test]
fn steps_that_go_by_this_processor_or_run_other_code_are_not_sent() {
    let site = site();
    site.write("src/a.c", "");
    for flags in ["-march=native", "-fplugin=./draw.so", "-Wl,-plugin,draw.so", "-DWHO=$$HOME"] {
        site.describe(&format!(
            "rule cc\n  command = cc -E $in {flags} >$out || :\nbuild a.i: cc ../src/a.c"
        ));
        assert!(site.kiln_fails(&[]).contains("unless --local names it"), "{flags}");
        assert_eq!(build_with_own_tools(&site, "build")["job"], serde_json::Value::Null, "{flags}");
        remove(&site, "build/a.i");
    }
}

#[test]
fn a_compile_for_an_image_gets_the_files_that_it_asks_for_and_keeps_its_side_files() {
    let site = site();
    site.write("src/a.c", "cat ../blob.txt >$1; echo line >>a.report; echo >listing; rm -f a.gcda");
    site.write("blob.txt", "blob");
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c\n  flags = -Wa,-a=listing"));
    for report in ["line\n", "line\nline\n"] {
        site.write("build/a.gcda", "counts");
        assert_eq!(build(&site, &[]), [1, 0, 0]);
        assert_eq!([site.read("build/a.o"), site.read("build/a.report")], ["blob", report]);
        assert!(!site.contents().keys().any(|it| it.ends_with(".gcda")));
        remove(&site, "build/a.o");
    }
}
