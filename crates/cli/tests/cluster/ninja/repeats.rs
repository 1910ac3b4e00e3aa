//! Steps that run again, because a later job made a file that nothing foretold.

use super::Site;

/// Its second step runs on this machine, and so its third in a second job.
const MAKER: &str = "build first: do\n  line = touch first\n\
    build here: do first\n  line = echo here >>log; touch here\n  pool = console\n\
    build late: do here\n  line = echo late >>log; echo part >../src/a.part; touch late\n";

/// Compares Kiln with a Ninja that is told the order, where `edges` has `AFTER`.
#[track_caller]
fn compare(edges: &str) -> Site {
    let site = Site::start();
    let [expected, found] = [true, false].map(|is_ninja| {
        _ = std::fs::remove_dir_all(site.path(""));
        site.write("src/count", "0\n");
        site.write("src/old/file", "old\n");
        site.describe(
            &[MAKER, &edges.replace("AFTER", if is_ninja { "late" } else { "" })].concat(),
        );
        if is_ninja {
            assert!(site.ninja(&["-j1"]).0)
        } else {
            _ = site.kiln(&[])
        }
        let files = site.contents().into_iter().filter(|it| !it.0.ends_with("build.ninja"));
        Vec::from_iter(files.map(|(path, it)| (path, it.0, String::from_utf8(it.1).unwrap())))
    });
    assert_eq!(found, expected);
    site
}

#[track_caller]
fn check(edges: &str) {
    compare(edges).assert_settled();
}

#[test]
fn a_repeat_loses_no_file_that_it_cannot_make_again() {
    compare(
        "build out: do ../src/count AFTER\n  line = cp ../src/old/file kept; echo >side; \
             [ -d k ] || { mkdir k; echo >k/a; }; echo ../src/*.part >out\n\
         build removes: do out\n  line = rm -f ../src/old/file; touch removes\n\
         build adds: do out\n  line = cp k/a k/b; touch adds\n\
         build hides: do || out\n  line = chmod 600 side; touch hides",
    );
}

#[test]
#[should_panic = "left == right"]
fn a_step_that_listed_too_soon_has_its_effects_once() {
    check(
        "build out: do || ../src/count AFTER\n  \
           line = echo out >>log; n=`cat ../src/count`; echo $$((n + 1)) >../src/count; \
             cat ../src/*.part >out; mkdir made && cp ../src/old/file made && rm -r ../src/old\n\
         build last: do out\n  line = echo last >>log; cp out last\n\
         build other: do out\n  line = echo other >>other.log; cp out other",
    );
}

#[test]
#[should_panic = "left == right"]
fn a_listing_in_passing_keeps_the_order_of_a_log_and_what_was_made_from_side_files() {
    check(
        "build out: do ../src/count AFTER\n  line = echo out >>log; echo ../src/*; echo >side; touch out\n\
         build last: do out\n  line = echo last >>log; cp out last\n\
         build user: do || out\n  line = echo user >>user.log; echo user: side >user.d; cp side user\n  \
           depfile = user.d",
    );
}

#[test]
fn a_step_of_this_machine_follows_one_that_runs_again() {
    check(
        "build out: do ../src/count AFTER\n  line = echo ../src/*.part >out\n\
         build copy: do out\n  line = cp out copy\n  pool = console",
    );
}

#[test]
fn a_step_is_undone_although_an_unordered_one_has_overwritten_its_file() {
    let count = "n=`cat ../src/count`; echo $$((n + 1)) >../src/count";
    check(&format!(
        "build out: do || ../src/count AFTER\n  line = {count}; echo ../src/*.part >out\n\
         build other: do late\n  line = {count}; touch other"
    ));
}
