//! What steps see of the user's machine.

use std::{fs, os::unix::fs::symlink};

use super::Site;

#[test]
fn what_a_step_missed_is_named_with_the_way_to_add_it() {
    let site = Site::start();
    let diary = site.cluster.write("home/diary", "private");
    site.write("src/a", "a");
    site.write("src/.kilnignore", "big\n");
    site.write("src/big/data", "ignored");
    for (path, missed) in
        [(diary.clone(), diary.clone()), (site.path("src/big/data"), site.path("src/big"))]
    {
        site.describe(&format!("build out: do ../src/a\n  line = cp {path} out"));
        let said = site.kiln_fails(&[]);
        assert!(said.contains(&format!("add it with `--dir {missed}`")), "{said}");
        assert_eq!(site.kiln(&["--dir", &missed]), (1, 1));
        assert_eq!(site.read("build/out"), fs::read_to_string(path).unwrap());
    }

    site.describe(&format!("build out: do\n  line = cp {diary} out || echo default >out"));
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0 && running.stderr().contains(&format!("`--dir {diary}`")));
    assert_eq!(site.read("build/out"), "private");
}

#[test]
fn steps_that_need_a_repository_or_write_elsewhere_run_here() {
    let site = Site::start();
    let prefix = site.cluster.path("prefix");
    site.write("src/.git/HEAD", "one");
    site.write("src/a", "a");
    site.describe(&format!(
        "build version: do ../src/a\n  line = cp ../src/.git/HEAD version || touch version\n\
         build copy: do version\n  line = cp version copy\n\
         build shipped: do copy\n  line = mkdir -p {prefix}; cp copy {prefix}; touch shipped"
    ));
    for version in ["one", "two"] {
        site.write("src/.git/HEAD", version);
        assert_eq!(site.kiln(&[]), (3, 3));
        assert_eq!(fs::read_to_string(format!("{prefix}/copy")).unwrap(), version);
        site.assert_settled();
    }
}

#[test]
fn what_a_step_leaves_in_tmp_is_there_afterwards() {
    let (site, place) = (Site::start(), tempfile::tempdir_in("/tmp").unwrap());
    fs::remove_dir(&place).unwrap();
    site.describe(&format!("build out: do\n  line = mkdir {}; touch out", place.path().display()));
    assert_eq!((site.kiln(&[]), place.path().exists()), ((1, 1), true));
}

#[test]
fn a_source_is_found_through_symlinks_and_without_its_private_neighbours() {
    let site = Site::start();
    let home = site.cluster.path("home");
    site.cluster.write("home/logo", "logo ");
    site.cluster.write("home/diary", "private");
    site.cluster.write("disk/art/map", "map ");
    symlink("../disk", format!("{home}/link")).unwrap();
    site.describe(&format!(
        "build out: do {home}/logo {home}/link/art/map\n\
         \x20 line = cd {home}; (cat logo link/art/map; echo * $$GIVEN $$KILN_CLUSTER) >project/build/out"
    ));
    assert_eq!(site.kiln(&["--env", "GIVEN=1"]), (1, 1));
    assert_eq!(site.read("build/out"), "logo map link logo project 1\n");
}

#[test]
fn a_checkout_elsewhere_shares_results_only_if_asked_to() {
    let site = Site::start();
    let build = |name: &str, maps: bool| {
        let top = site.path(name);
        site.write(&format!("{name}/src/a"), "a");
        let edge = format!("build out: do {top}/src/a\n  line = ls {top}/src/a >out\n");
        site.write(&format!("{name}/build/build.ninja"), &[super::RULE, &edge].concat());
        let args = ["-C", &format!("{top}/build"), "--map-path", &format!("{top}::/game")];
        let ran = site.kiln(&args[..if maps { 4 } else { 2 }]).0;
        (ran, site.read(&format!("{name}/build/out")))
    };
    assert_eq!(build("ada", true), (1, "/game/src/a\n".into()));
    assert_eq!(build("bob", true), (0, "/game/src/a\n".into()));
    assert_eq!(build("bob", false), (1, site.path("bob/src/a\n")));
}

/// Builds with a script that prints `~/settings`, if it finds that at `path`.
fn assert_script_finds_settings(path: &str) {
    let site = Site::start();
    let settings = site.cluster.write("home/settings", "mine");
    site.describe("build out: do ../src/make.sh\n  line = sh ../src/make.sh >out");
    site.write("src/make.sh", &format!("top=~; [ -f {path} ] && cat {path} || echo default"));
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0, "{}", running.stderr());
    assert_eq!(site.read("build/out"), "mine", "the step saw less than it would here");
    assert!(running.stderr().contains(&format!("`--dir {settings}`")), "{}", running.stderr());
}

#[test]
fn a_missed_path_that_only_a_script_spells_out_is_named() {
    assert_script_finds_settings("~/settings");
}

/// See `journal/bugs/ninja-computed-path-missed-silently.md`.
#[test]
#[should_panic(expected = "the step saw less than it would here")]
fn a_missed_path_that_a_script_puts_together_is_named() {
    assert_script_finds_settings("$top/settings");
}

#[test]
fn clang_is_told_to_leave_times_out_of_precompiled_headers_only() {
    let site = Site::start();
    let edge =
        |name| format!("build {name}: do\n  line = echo \"$$CCC_OVERRIDE_OPTIONS\" >{name}\n");
    site.describe(&["a.pch", "a.o"].map(edge).concat());
    site.kiln(&[]);
    assert_eq!(site.read("build/a.pch"), "# +-Xclang +-fno-pch-timestamp\n");
    assert_eq!(site.read("build/a.o"), "\n");
}

#[test]
fn settings_and_keys_beside_a_source_are_not_sent() {
    let site = Site::start();
    for name in ["a", ".env.local", ".envrc", "id_rsa"] {
        site.write(&format!("src/{name}"), "text");
    }
    site.describe("build out: do ../src/a\n  line = ls -A ../src >out");
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "a\n");
}
