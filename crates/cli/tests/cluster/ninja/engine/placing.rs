//! Which steps go to the farm, and how the loop takes in their results.

use serde_json::Value;

use super::{super::Site, Folder};
use crate::harness::wait_until;

/// How many steps were sent to a cluster that is not there.
#[track_caller]
fn count_sent(folder: &Folder, args: &str) -> Value {
    folder.start(&format!("--json {args}")).ok()["fell_back"].take()
}

#[test]
fn patterns_name_rules_programs_and_outputs_and_local_wins() {
    // No output is ever made, so every build runs all three.
    let folder = Folder::for_kiln(
        "rule other\n  command = true\nbuild a.inc: do\n  line = cd . && /bin/ls\n\
        build sub/b.inc: do\nbuild c: other",
    );
    let cases = [
        ("", 0),
        ("--remote oth*", 1),
        ("--remote ls", 1),
        ("--remote ./c", 1),
        ("--remote '*.inc'", 2),
        ("--remote '/*.inc' --remote sub", 1),
        ("--remote '*' --local 'sub/*'", 2),
    ];
    for (args, count) in cases {
        assert_eq!(count_sent(&folder, &format!("--strategy remote {args}")), count, "{args}");
    }
    assert_eq!(count_sent(&folder, "--strategy local --remote '*'"), 0);
    assert!(folder.shell("git init ..").output().unwrap().status.success());
    folder.write("../.kiln-remote", "\u{feff}*.inc\r\n# other\r\n\r\n");
    assert_eq!(count_sent(&folder, "--strategy remote"), 2);
    folder.write("../.kiln-remote", "[a");
    assert!(
        String::from_utf8_lossy(&folder.output("").stderr).contains(".kiln-remote: the pattern")
    );
}

#[test]
fn much_work_is_sent_and_falls_back_but_one_edit_never_connects() {
    let edges = (0..20).map(|it| format!("build {it}: do {it}.in\n  line = touch {it}\n"));
    let folder = Folder::for_kiln(&String::from_iter(edges));
    (0..20).for_each(|it| _ = folder.scratch.write(&format!("build/{it}.in"), ""));
    let mut running = folder.start("-j 2 --remote do");
    assert!(running.finish().0);
    let last = "20 ran, 0 reused; 20 ran here, 20 fell back (--explain says why)\n";
    assert!(running.stderr().ends_with(last), "{}", running.stderr());
    folder.write("7.in", "");
    assert_eq!(count_sent(&folder, "-j 2 --remote do"), 0);
    folder.write("7.in", "");
    let said = folder.output("--remote do --strategy remote --explain").stderr;
    assert!(String::from_utf8_lossy(&said).contains("7 runs here: "));
}

#[test]
fn after_an_edit_of_a_header_the_quickest_of_its_users_is_not_sent() {
    let edges = (0..20).map(|it| format!("build {it}: do all.h\n  line = touch {it}\n"));
    let folder = Folder::for_kiln(&String::from_iter(edges));
    folder.write("all.h", "");
    assert_eq!(count_sent(&folder, "-j 2 --remote do"), 20);
    // Each step is to seem to have taken a second, but for one.
    let log = folder.read(".ninja_log");
    let lines = log.lines().map(|line| match line.splitn(3, '\t').nth(2) {
        Some(rest) => format!("0\t{}\t{rest}\n", if rest.contains("\t7\t") { 900 } else { 1000 }),
        None => format!("{line}\n"),
    });
    folder.write(".ninja_log", &String::from_iter(lines));
    folder.write("all.h", "");
    let said = String::from_utf8(folder.output("-j 2 --remote do --explain").stderr).unwrap();
    assert!(said.contains("19 fell back") && !said.contains("\n7 runs here"), "{said}");
}

#[test]
fn a_compile_for_an_image_fails_rather_than_use_this_machines_compiler() {
    let folder = Folder::for_kiln("rule cc\n  command = cc -c a.c -o a.o\nbuild a.o: cc a.c");
    folder.write("a.c", "");
    let said = String::from_utf8(folder.output("--image ..").stderr).unwrap();
    assert!(said.contains("--local") && !folder.has("a.o"), "{said}");
    let said = String::from_utf8(folder.output("--image .. --local cc --quiet").stderr).unwrap();
    assert!(said.contains("1 ran here outside the image") && folder.has("a.o"), "{said}");
}

#[test]
fn steps_here_and_on_the_farm_overlap_and_ninja_then_has_no_work() {
    let site = Site::start();
    site.write("src/in", "text");
    site.describe(
        "build here: do\n  line = until [ -e far2 ]; do sleep 0.01; done; touch here\n\
        build far1: do ../src/in\n  line = cp ../src/in far1\n\
        build between: do far1\n  line = cp far1 between\n\
        build far2: do between\n  line = cp between far2",
    );
    let report = site.start_kiln(&["-j2", "--remote", "far*"]).ok();
    assert_eq!((&report["ran"], &report["remote"]), (&4.into(), &2.into()));
    assert_eq!(site.read("build/far2"), "text");
    site.assert_settled();
}

#[test]
fn a_source_that_is_saved_during_a_remote_step_is_not_lost() {
    let site = Site::start();
    site.write("src/in", "old");
    site.describe("build out: do ../src/in\n  line = cat ../src/in >out; sleep 2\n  restat = 1");
    let running = site.start_kiln(&["--remote", "do"]);
    wait_until("the job has begun", || site.cluster.running() > 0);
    site.write("src/in", "new");
    running.ok();
    assert!(site.ninja(&[]).0);
    assert_eq!(site.read("build/out"), "new");
}
