//! Targets that use what has been built: they run, sign, release or install it.

use super::Site;
use crate::harness::wait_until;

const POOLS: [&str; 2] = ["", "console"];

impl Site {
    /// Builds `app`, in a new project that has these edges too.
    pub(super) fn build_app(&self, edges: &str) {
        _ = std::fs::remove_dir_all(self.path(""));
        self.write("src/a", "1\n");
        self.describe(&format!(
            "build app: do ../src/a\n  line = cp ../src/a app\n{edges}\ndefault app"
        ));
        self.kiln(&[]);
    }
}

#[test]
fn what_a_later_target_has_put_in_an_output_stays_until_that_is_stale() {
    let site = Site::start();
    for pool in POOLS {
        site.build_app(&format!("build play: do app\n  line = echo mine >>app\n  pool = {pool}"));
        for (target, text) in
            [("play", "1\nmine\n"), ("app", "1\nmine\n"), ("play", "1\nmine\nmine\n")]
        {
            site.kiln(&[target]);
            assert_eq!(site.read("build/app"), text, "{target} {pool}");
        }
        site.edit("src/a", "2\n");
        site.kiln(&[]);
        assert_eq!(site.read("build/app"), "2\n");
    }
}

#[test]
fn a_source_that_changes_during_a_release_is_left_for_the_next_build() {
    let site = Site::start();
    for change in ["rm ../src/a", "echo 2 >../src/a"] {
        site.build_app(&format!(
            "build release: do app\n  line = cat app >>~/released; {change}\n  pool = console"
        ));
        site.write("../released", "");
        site.kiln(&["release"]);
        assert_eq!([site.read("../released"), site.read("build/app")], ["1\n"; 2]);
    }
    site.kiln(&[]);
    assert_eq!(site.read("build/app"), "2\n");
}

#[test]
fn a_staged_install_leaves_the_live_folder_alone() {
    let site = Site::start();
    site.build_app("build put: do app\n  line = mkdir -p $${DESTDIR}live; cp app $${DESTDIR}live");
    site.write("build/live/app", "in use");
    let words = ["DESTDIR=stage/", env!("CARGO_BIN_EXE_kiln"), "ninja", "-C", "build", "put"];
    assert!(site.run("env", &words).0);
    assert_eq!(site.read("build/live/app"), "in use");
    assert_eq!(site.read("build/stage/live/app"), "1\n");
}

#[test]
fn a_test_that_declares_nothing_finds_real_paths_under_map_path() {
    let site = Site::start();
    let mapping = format!("{}::/src", site.project);
    site.write("src/a", "a");
    site.describe(&format!(
        "build list: do ../src/a\n  line = ls {} >list\ndefault list\n\
         build test: do\n  line = cat `cat list` >>~/tested\n  pool = console",
        site.path("src/a")
    ));
    ["list", "test"].iter().for_each(|it| _ = site.kiln(&["--map-path", &mapping, it]));
    assert_eq!(site.read("../tested"), "a");
    assert_eq!(site.kiln(&["--map-path", &mapping]), (0, 1));
}

#[test]
fn a_build_beside_a_running_program_is_not_taken_for_its_work() {
    let site = Site::start();
    site.build_app(
        "build packed: do\n  line = cp ../src/asset packed\nbuild play: do packed\n  \
           line = touch ~/began; until [ -e ~/quit ]; do sleep 0.01; done\n  pool = console",
    );
    site.write("src/asset", "old");
    let playing = site.start_kiln(&["play"]);
    wait_until("it has begun", || std::fs::exists(site.path("../began")).unwrap());
    site.edit("src/asset", "an experiment");
    site.kiln(&["packed"]);
    site.write("../quit", "");
    playing.ok();
    site.edit("src/asset", "old");
    site.kiln(&["packed"]);
    assert_eq!(site.read("build/packed"), "old");
}

#[test]
fn ctrl_c_reaches_a_step_here_once_and_it_may_take_its_time() {
    let site = Site::start();
    // The terminal sends it to a console step too.
    for (pool, others) in [("", ""), ("console", "$$$$")] {
        site.build_app(&format!(
            "build play: do\n  line = trap 'sleep 2.5; echo saved >>../src/a; exit' INT; \
               kill -INT $$PPID {others}; while :; do sleep 0.01; done\n  pool = {pool}"
        ));
        site.kiln_fails(&["--local", "play", "play"]);
        assert_eq!(site.read("src/a"), "1\nsaved\n");
    }
}

#[test]
fn ctrl_c_ends_a_job_that_a_step_here_has_left_in_the_background() {
    let site = Site::start();
    site.build_app(
        "build play: do\n  line = (kill -INT $$PPID; sleep 30; echo late >>../src/a) & wait",
    );
    site.kiln_fails(&["--local", "play", "play"]);
    assert_eq!(site.read("src/a"), "1\n");
}
