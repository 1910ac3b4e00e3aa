//! Build files that no generator would write.

use std::fs;

use super::Site;

#[test]
fn all_that_steps_do_comes_back() {
    let site = Site::start();
    for name in ["src/a b", "src/notes", "src/old/deep/file", "build/litter"] {
        site.write(name, "text\n");
    }
    site.describe(
        "build deep/copy | twin: do ../src/a$ b\n  line = cp '../src/a b' deep/copy; ln -s deep/copy twin\n\
         build tool: do deep/copy\n  line = echo : >tool; chmod +x tool; mkdir -m 750 empty; touch key; chmod 400 key; \
            echo >extra\n\
         build tidy: do tool\n  line = rm -r litter extra ../src/old; echo more >>../src/notes; \
           echo stripped >>tool; touch tidy\n\
         build one: do\n  line = echo run >>log; touch one\n\
         build two: do\n  line = echo run >>log; touch two\n\
         build ../gen/list: do tidy\n  line = ls deep >../gen/list\n\
         build deep/late: do ../gen/list\n  line = cat late.rsp >deep/late\n\
         \x20 rspfile = late.rsp\n  rspfile_content = long words\n\
         build kept: do\n  line = echo 'kept: ../src/a\\ b' >kept.d; touch kept\n  depfile = kept.d\n\
         build shown: do kept\n  line = echo hello; touch shown\n  pool = console\n\
         build last: do shown\n  line = cp shown last",
    );
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
}

#[test]
fn a_failed_step_leaves_its_files_and_runs_again() {
    let site = Site::start();
    site.describe(
        "build bad: do\n  line = echo half >bad; echo oops; exit 3\n\
         \x20 rspfile = bad.rsp\n  rspfile_content = words\n\
         build after: do bad\n  line = touch after\n\
         build good: do\n  line = touch good",
    );
    assert!(!site.assert_same_as_ninja(&["-k", "0"]));
    let said = site.kiln_fails(&[]);
    assert!(said.contains("FAILED: bad\n") && said.contains("\noops\n"), "{said}");

    site.describe("build a: do ../src/gone\n  line = touch a");
    assert!(site.kiln_fails(&[]).contains("'../src/gone', needed by 'a', is missing"));
}

#[test]
fn a_dyndep_file_adds_inputs_and_outputs() {
    let site = Site::start();
    site.write("src/dd", "ninja_dyndep_version = 1\nbuild out | side: dyndep | module\n");
    site.describe(
        "build dd: do ../src/dd\n  line = cp ../src/dd dd\n\
         build module: do\n  line = echo module >module\n\
         build out: do || dd\n  line = cp module out; cp module side\n  dyndep = dd\n\
         default out",
    );
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
    fs::remove_file(site.path("build/side")).unwrap();
    assert!(site.assert_same_as_ninja(&[]));
}

#[test]
fn a_step_that_ninja_always_runs_is_never_reused() {
    let site = Site::start();
    site.describe(
        "build force: phony\n\
         build forced: do force\n  line = touch forced\n\
         build follower: do forced\n  line = touch follower\n\
         build never: do\n  line = true\n\
         build version: do force\n  line = [ -f version ] || echo 1 >version\n  restat = 1\n\
         build user: do version\n  line = cp version user",
    );
    assert_eq!([site.kiln(&[]), site.kiln(&[]), site.kiln(&[])], [(5, 5), (4, 5), (4, 5)]);
}

#[test]
fn a_step_ends_with_the_newest_undeclared_output_of_an_unordered_step() {
    let site = Site::start();
    site.describe(
        "pool turns\n  depth = 1\n\
         build out: do ../src/a\n  line = cp side out\n  pool = turns\n\
         build stamp: do ../src/a\n  line = cp ../src/a side; touch stamp\n  pool = turns\n\
         build last: do out\n  line = cp out last",
    );
    for text in ["one", "two"] {
        site.write("src/a", text);
        site.kiln(&[]);
        assert_eq!(site.read("build/last"), text);
    }
}

#[test]
fn all_that_a_step_did_too_soon_is_taken_back() {
    let site = Site::start();
    site.write("src/notes", "notes\n");
    site.write("src/old/file", "old\n");
    site.describe(
        "pool turns\n  depth = 1\n\
         build out: do\n  line = echo out >>log; cat *.part >out || \
           { rm -r ../src/old; echo oops >>../src/notes; mkdir litter; touch litter/x; }\n  pool = turns\n\
         build last: do out\n  line = echo last >>log; cp out last\n\
         build maker: do ../src/a\n  line = echo maker >>log; cp ../src/a `cat ../src/a`.part; touch maker\n  pool = turns",
    );
    site.write("src/a", "one");
    assert_eq!((site.kiln(&[]), &*site.read("build/last")), ((3, 3), "one"));
    assert_eq!(site.read("build/log"), "maker\nout\nlast\n");
    assert_eq!(site.read("src/notes") + &site.read("src/old/file"), "notes\nold\n");
    assert!(!fs::exists(site.path("build/litter")).unwrap());
    site.assert_settled();

    site.write("src/a", "two");
    assert_eq!((site.kiln(&[]), &*site.read("build/last")), ((3, 3), "onetwo"));
    assert_eq!(site.read("build/log"), "maker\nout\nlast\n".repeat(2));
    site.assert_settled();
}

#[test]
fn a_step_gets_an_unordered_output_among_the_sources_and_a_listing_in_passing_settles() {
    let site = Site::start();
    site.write("src/made", "checked in");
    site.describe(
        "build out: do ../src/a\n  line = cp ../src/made out; echo run >>log\n\
         build ../src/made: do ../src/a\n  line = sleep 0.2; cp ../src/a ../src/made\n\
         build lister: do\n  line = ls >/dev/null; touch lister",
    );
    for (text, runs) in [("one", 1), ("two", 2)] {
        site.write("src/a", text);
        site.kiln(&[]);
        assert_eq!(
            (&*site.read("build/out"), site.read("build/log")),
            (text, "run\n".repeat(runs))
        );
        site.assert_settled();
    }
}

#[test]
fn a_name_that_is_not_utf_8_comes_back_and_is_found() {
    let site = Site::start();
    site.describe(
        "build a: do\n  line = mkdir d; echo text >d/`printf 'caf\\351'`; touch a\n\
         build b: do a\n  line = cat d/`printf 'caf\\351'` >b || :\n\
         build c: do a\n  line = echo d/* >c",
    );
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
}

#[test]
fn what_follows_an_unchanged_restat_output_has_no_effect() {
    let site = Site::start();
    site.describe(
        "build same: do ../src/a\n  line = cat ../src/a; echo first >>log; test -e same || touch same\n  restat = 1\n\
         build out: do same\n  line = cp same out; echo run >>log",
    );
    for (text, ran, log) in [("one", 2, "first\nrun\n"), ("two", 1, "first\nrun\nfirst\n")] {
        site.write("src/a", text);
        assert_eq!((site.kiln(&[]), &*site.read("build/log")), ((ran, 2), log));
        site.assert_settled();
    }
}

#[test]
fn a_step_that_compares_times_sees_which_file_is_newer() {
    let site = Site::start();
    site.describe(
        "build stamp: do ../src/a\n  line = test side -nt ../src/a || cp ../src/a side; touch stamp",
    );
    // Each edit has an even chance of seeming older than the copy.
    for text in (0..40).map(|it| it.to_string()) {
        site.write("src/a", &text);
        site.kiln(&[]);
        assert_eq!(site.read("build/side"), text, "the copy is stale");
    }
}

#[test]
fn a_step_that_runs_out_of_memory_gets_more_and_begins_with_that_next_time() {
    let site = Site::start();
    site.describe(
        "build out: do ../src/a\n  line = dd if=/dev/zero of=/dev/null bs=2600M count=1 iflag=fullblock; cp ../src/a out",
    );
    for (text, task_count) in [("one", 3), ("two", 2)] {
        site.write("src/a", text);
        let report = site.start_kiln(&[]).ok();
        let tasks = site.cluster.kiln(&["tasks", report["job"].as_str().unwrap()]).ok();
        assert_eq!(tasks["tasks"].as_array().unwrap().len(), task_count);
        assert_eq!(site.read("build/out"), text);
    }
}

/// Gives the log of a step that reads the output of one that can only run after the first job.
fn log_of_a_reader_of_a_later_job(ending: &str) -> String {
    let site = Site::start();
    site.describe(&format!(
        "build first: do\n  line = touch first\n\
         build late: do first\n  line = echo late >late\n\
         build out: do\n  line = echo run >>log; cat late >out {ending}"
    ));
    site.kiln(&["--local", "late"]);
    assert_eq!(site.read("build/out"), "late\n");
    site.read("build/log")
}

#[test]
fn a_step_that_fails_without_the_output_of_a_later_job_waits_for_that() {
    assert_eq!(log_of_a_reader_of_a_later_job(""), "run\n");
}

#[test]
fn a_step_that_succeeds_without_the_output_of_a_later_job_has_its_effects_once() {
    assert_eq!(log_of_a_reader_of_a_later_job("|| :"), "run\n", "it had its effects twice");
}
