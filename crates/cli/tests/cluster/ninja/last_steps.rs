//! Targets that use what has been built: they run, sign, release or install it.

use super::Site;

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
