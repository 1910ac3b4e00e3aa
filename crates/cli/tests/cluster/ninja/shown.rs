//! What steps see of the user's machine.

use std::{
    fs,
    os::unix::fs::symlink,
    time::{Duration, UNIX_EPOCH},
};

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
        let (succeeded, said) = site.compare_with_ninja(&[]);
        assert!(succeeded && said.contains(&format!("add it with `--dir {missed}`")), "{said}");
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
         \x20 line = cd {home}; (cat logo link/art/map; echo $$GIVEN $$KILN_CLUSTER) >project/build/out"
    ));
    assert_eq!(site.kiln(&["--env", "GIVEN=1"]), (1, 1));
    assert_eq!(site.read("build/out"), "logo map 1\n");

    site.describe(&format!("build out: do {home}/logo\n  line = ls {home} >out"));
    let said = site.compare_with_ninja(&[]).1;
    assert!(said.contains("diary, which exists here but was not sent"), "{said}");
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

#[test]
fn a_step_finds_a_mapped_file_by_the_real_path_that_a_generator_wrote() {
    let site = Site::start();
    site.write("src/a", "a");
    site.write("build/list", &site.path("src/a"));
    site.describe("build out: do ../src/a\n  line = cat `cat list` >out || echo default >out");
    let mapping = ["--map-path", &format!("{}::/game", site.project)];
    assert_eq!((site.kiln(&mapping), &*site.read("build/out")), ((1, 1), "a"));
    assert_eq!(site.kiln(&mapping), (0, 1));
}

/// An open bug. CMake writes such a path into the header that it precompiles.
#[test]
#[should_panic = "the step did not find it"]
fn a_real_path_is_found_though_the_mapped_project_is_in_shared_memory() {
    let (mut site, top) = (Site::start(), tempfile::tempdir_in("/dev/shm").unwrap());
    site.project = format!("{}/project", top.path().display());
    site.write("src/a", "a");
    site.write("build/list", &site.path("src/a"));
    site.describe("build out: do list\n  line = cat `cat list` >out || :");
    site.kiln(&["--map-path", &format!("{}::/game", site.project)]);
    assert_eq!(site.read("build/out"), "a", "the step did not find it");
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

    site.cluster.write("home/settings", "added");
    let mut running = site.start_kiln(&["--dir", &settings]);
    assert!(running.finish().0 && !running.stderr().contains("warning"), "{}", running.stderr());
    assert_eq!(site.read("build/out"), "added");
}

#[test]
fn a_missed_path_that_only_a_script_spells_out_is_named() {
    assert_script_finds_settings("~/settings");
}

#[test]
fn a_missed_path_that_a_script_puts_together_is_named() {
    assert_script_finds_settings("$top/settings");
}

#[test]
fn a_file_in_tmp_is_missed_from_when_it_appears_although_nothing_spells_it_out() {
    let (site, file) = (Site::start(), tempfile::NamedTempFile::new_in("/tmp").unwrap());
    let (path, name) = (file.path().display(), file.path().file_name().unwrap().display());
    fs::remove_file(&file).unwrap();
    site.describe(&format!(
        "build out: do\n  line = top=tmp; cat /$$top/{name} >out || echo default >out"
    ));
    assert_eq!((site.kiln(&[]), &*site.read("build/out")), ((1, 1), "default\n"));
    site.assert_settled();
    fs::write(&file, "mine").unwrap();
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0 && running.stderr().contains(&format!("`--dir {path}`")));
    assert_eq!(site.read("build/out"), "mine");
}

#[test]
fn what_a_step_leaves_at_home_is_there_afterwards() {
    let site = Site::start();
    site.describe("build out: do\n  line = echo shipped >out; cp out ~/game");
    site.kiln(&[]);
    assert_eq!(fs::read_to_string(site.cluster.path("home/game")).unwrap(), "shipped\n");
}

#[test]
fn a_step_that_reads_all_that_it_compares_sees_real_times_even_of_what_was_just_made() {
    let site = Site::start();
    site.describe(
        "build made: do ../src/a\n  line = cp ../src/a made\n\
         build both: do made\n  line = cp -u made side; cat made side >both\n\
         build last: do both\n  line = cp both last",
    );
    for text in (0..12).map(|it| it.to_string()) {
        site.write("src/a", &text);
        assert_eq!((site.kiln(&[]), site.read("build/last")), ((3, 3), text.repeat(2)));
    }
    site.assert_settled();
}

#[test]
fn a_step_that_reads_all_that_it_compares_sees_real_times_after_ninja_too() {
    let site = Site::start();
    site.describe("build both: do ../src/a\n  line = cp -u ../src/a side; cat ../src/a side >both");
    site.write("src/a", "first");
    assert!(site.ninja(&[]).0);
    for text in (0..8).map(|it| it.to_string()) {
        _ = fs::remove_dir_all(site.cluster.path("cache"));
        let side = fs::File::open(site.path("build/side")).unwrap();
        side.set_modified(UNIX_EPOCH).unwrap();
        site.write("src/a", &text);
        site.kiln(&[]);
        assert_eq!(site.read("build/both"), text.repeat(2));
    }
}

#[test]
fn a_step_that_compares_its_stamp_with_a_folder_sees_which_is_newer() {
    let site = Site::start();
    site.describe(
        "build out: do ../src/a\n  line = test list -nt ../src/art || ls ../src/art >list; touch out",
    );
    for name in ["1", "2", "3"] {
        site.write(&format!("src/art/{name}"), "");
        site.write("src/a", name);
        site.kiln(&[]);
        assert_eq!(site.read("build/list").lines().last(), Some(name));
        site.assert_settled();
    }
}

#[test]
fn a_step_that_compares_two_sources_sees_which_is_newer_in_each_checkout() {
    let site = Site::start();
    site.describe("build out: do ../src/a\n  line = (cd ../src; ls -t) >out");
    for (seconds, name) in (1..).zip(["a", "b", "a", "b"]) {
        site.write(&format!("src/{name}"), name);
        let file = fs::File::open(site.path(&format!("src/{name}"))).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
        _ = fs::remove_dir_all(site.cluster.path("cache"));
        site.kiln(&[]);
        assert_eq!(site.read("build/out").lines().next(), Some(name));
    }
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
fn a_copy_of_a_folder_is_made_here_until_all_that_is_private_in_it_is_added() {
    let site = Site::start();
    let block = |label| format!("-----BEGIN {label}-----\nAAAA\n-----END {label}-----\n");
    site.write("src/a", "a");
    site.write("src/data/ca.pem", &block("CERTIFICATE"));
    site.write("src/data/pair.pem", &["CERTIFICATE", "PRIVATE KEY"].map(block).concat());
    site.write("src/data/.env", "private");
    site.describe(
        "build out: do ../src/a\n  line = cp -r ../src/data .; ls -A data >out; rm -r data",
    );
    let (data, settings) = (site.path("src/data"), site.path("src/data/.env"));
    let options = ["--dir", &data, "--dir", &settings];
    for (count, unsent) in [(0, [false, true, true]), (2, [false, false, true]), (4, [false; 3])] {
        let mut running = site.start_kiln(&options[..count]);
        assert!(running.finish().1.contains(r#""ran":1"#), "{}", running.stderr());
        let is_named = |name| running.stderr().contains(&format!("`--dir {data}/{name}`"));
        assert_eq!(["ca.pem", "pair.pem", ".env"].map(is_named), unsent);
        assert_eq!(site.read("build/out").lines().count(), 3);
    }
}
