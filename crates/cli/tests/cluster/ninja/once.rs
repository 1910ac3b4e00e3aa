//! Steps that act on this machine run once in a build, and what they did stays.

use super::Site;

/// `out` runs too soon, and again once `late` has made a file that it finds by a pattern.
const REPEATED: &str = "build first: do\n  line = touch first\n\
    build here: do first\n  line = touch here\n  pool = console\n\
    build late: do here\n  line = echo >../src/a.part; touch late\n\
    build out: do ../src/a\n  line = echo ../src/*.part >out\n";

#[test]
fn a_deployment_waits_for_a_step_that_has_to_run_again() {
    let site = Site::start();
    site.write("src/a", "");
    site.describe(&format!(
        "{REPEATED}build deploy: do out\n  line = cat out >>~/deployed\n  pool = console"
    ));
    site.kiln(&[]);
    assert_eq!(site.read("../deployed"), "../src/a.part\n");
}

/// Gives what a build said, in which a deployment cannot wait since another step follows it.
fn deploy_early(site: &Site) -> String {
    site.write("src/a", "");
    site.describe(&format!(
        "{REPEATED}build deploy: do out\n  line = cat out >>~/deployed\n  pool = console\n\
         build after: do deploy\n  line = touch after"
    ));
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0, "{}", running.stderr());
    running.stderr()
}

#[test]
fn a_deployment_is_not_repeated_when_its_input_is_made_again() {
    let site = Site::start();
    let said = deploy_early(&site);
    assert_eq!(site.read("../deployed").lines().count(), 1);
    assert!(said.contains("out was made again after deploy had run"), "{said}");
}

/// `docs/known-issues.md` has this.
#[test]
#[should_panic = "it ran too soon"]
fn a_deployment_that_others_follow_comes_after_an_undeclared_maker() {
    let site = Site::start();
    deploy_early(&site);
    assert_eq!(site.read("../deployed"), "../src/a.part\n", "it ran too soon");
}

#[test]
fn a_deployment_is_not_repeated_for_what_the_next_target_changes() {
    let site = Site::start();
    for change in ["echo signed >>app", "echo 2 >../src/a"] {
        site.build_app(&format!(
            "build deploy: do app ../src/a\n  line = cat app ../src/a >>~/deployed\n  pool = console\n\
             build between: do deploy\n  line = :\n  pool = console\n\
             build prepare: do\n  line = :\n  pool = console\n\
             build next: do app prepare\n  line = {change}\n  pool = console\n\
             build last: do next\n  line = :\n  pool = console"
        ));
        site.write("../deployed", "");
        site.kiln(&["between", "last"]);
        assert_eq!(site.read("../deployed"), "1\n1\n", "{change}");
    }
}

#[test]
fn what_a_program_saved_stays_even_if_it_failed_or_was_sent_back() {
    let site = Site::start();
    for (ending, succeeds) in [("exit 1\n  pool = console", false), ("echo >~/played", true)] {
        site.build_app(&format!("build play: do app\n  line = echo mine >>app; {ending}"));
        for text in ["1\nmine\n", "1\nmine\nmine\n"] {
            assert_eq!(site.start_kiln(&["play"]).finish().0, succeeds);
            site.kiln(&[]);
            assert_eq!(site.read("build/app"), text, "{ending}");
        }
    }
}

#[test]
fn a_target_may_tidy_a_generated_source_without_depending_on_it() {
    let site = Site::start();
    for pool in ["", "console"] {
        site.build_app(&format!(
            "build ../src/made: do ../src/a\n  line = cp ../src/a ../src/made\ndefault ../src/made\n\
             build format: do\n  line = echo tidy >../src/made\n  pool = {pool}"
        ));
        site.kiln(&["format"]);
        site.kiln(&[]);
        assert_eq!(site.read("src/made"), "tidy\n", "{pool}");
    }
}

#[test]
fn a_console_step_waits_for_what_another_step_here_has_made_stale() {
    let site = Site::start();
    for pool in ["", "console"] {
        _ = std::fs::remove_dir_all(site.path(""));
        ["src/version", "src/header"].iter().for_each(|it| site.write(it, "1"));
        site.describe(&format!(
            "build fetch: do ../src/version\n  line = cp ../src/version ../src/header; touch fetch\n  pool = {pool}\n\
             build app: do\n  line = cp ../src/header app\n\
             build pack: do app ../src/version\n  line = cp app pack\n  pool = console"
        ));
        site.kiln(&["--local", "fetch"]);
        site.edit("src/version", "2");
        site.kiln(&["--local", "fetch"]);
        assert_eq!(site.read("build/pack"), "2", "{pool}");
    }
}

/// `docs/known-issues.md` has this.
#[test]
#[should_panic = "it is stale"]
fn any_step_here_waits_for_what_another_has_made_stale() {
    let site = Site::start();
    ["src/version", "src/header"].iter().for_each(|it| site.write(it, "1"));
    site.describe(
        "build fetch: do ../src/version\n  line = cp ../src/version ../src/header; touch fetch\n\
         build app: do\n  line = cp ../src/header app\n\
         build pack: do app ../src/version\n  line = cp app pack",
    );
    site.kiln(&["--local", "fetch", "--local", "pack"]);
    site.edit("src/version", "2");
    site.kiln(&["--local", "fetch", "--local", "pack"]);
    assert_eq!(site.read("build/pack"), "2", "it is stale");
}
