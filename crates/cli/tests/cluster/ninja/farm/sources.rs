//! A file is uploaded only if Git tracks it or the user has named it, and never if it is private.

use std::{fs, os::unix::fs::chown};

use super::{
    RULES, Site, build, remove,
    sending::{mark, stored},
    site, tally,
    tools::{build_with_own_tools, start_with_own_tools},
};
use crate::harness::Running;

const KEY: &str = "Zq81xKvw0Lp3TmeR";

#[track_caller]
fn run(site: &Site, script: &str) {
    let (succeeded, said) = site.run("sh", &["-ec", script]);
    assert!(succeeded, "{script}: {said}");
}

/// Whether `--list-files` succeeded, and all that it printed.
fn list(site: &Site, args: &[&str]) -> (bool, String) {
    let common = ["ninja", "-C", &site.path("build"), "--list-files"];
    let mut running =
        Running::start(site.surround(&mut site.cluster.command(&[&common, args].concat())));
    let (succeeded, printed) = running.finish();
    (succeeded, printed + &running.stderr())
}

/// Those of `names` that a build with these options would send.
#[track_caller]
fn listed<'a>(site: &Site, args: &[&str], names: &[&'a str]) -> Vec<&'a str> {
    let (succeeded, said) = list(site, args);
    assert!(succeeded && said.contains("cannot foresee"), "{said}");
    names.iter().copied().filter(|it| said.contains(&format!("/{it}\n"))).collect()
}

/// Has these headers, which Git does not know, and a compile that may include any of them.
fn site_with(untracked: &[&str]) -> Site {
    let site = Site::without_cluster();
    untracked.iter().for_each(|it| _ = site.cluster.write(&site.path(it), KEY));
    site.write("src/a.c", "int a;");
    site.describe("build a.o: do ../src/a.c\n  line = cc -I. -I.. -I../../other -c ../src/a.c");
    site
}

#[test]
fn only_the_nearest_checkout_says_which_files_are_sources() {
    let all =
        ["new.h", "overlooked.h", "filtered.h", "build/made.h", "deps/made.h", "deps/own.h", "a.c"];
    let site = site_with(&all[..6]);
    site.write("deps/CMakeLists.txt", "");
    site.write(".gitattributes", "filtered.h filter=redact");
    run(
        &site,
        "git add overlooked.h filtered.h deps/made.h; git update-index --skip-worktree overlooked.h",
    );
    run(&site, "cd deps; git init -q; git add own.h");
    assert_eq!(listed(&site, &[], &all), ["deps/own.h", "a.c"]);
    run(&site, "git add new.h");
    assert_eq!(listed(&site, &[], &all), ["new.h", "deps/own.h", "a.c"]);
    // Git cannot read this, and nothing stands in for it.
    fs::write(site.path(".git"), "gitdir: gone").unwrap();
    assert_eq!(listed(&site, &[], &all), ["deps/own.h"]);
    assert_eq!(listed(&site, &["--upload=**"], &all), all);
}

#[test]
fn options_send_just_what_they_name() {
    let all = ["build/gen/a.h", "build/gen/private/key.h", "build/key.h", "new.h", "other/b.h"];
    let site = site_with(&[&all[..4], &["../other/b.h"]].concat());
    let home = site.cluster.path("home");
    for (option, expected) in [
        ("--upload=gen/*.h", &all[..1]),
        ("--upload=/key.h", &all[2..3]),
        ("--upload=../new.h", &all[3..4]),
        ("--upload=*.h", &all[..4]),
        (&format!("--dir={home}"), &all[3..]),
    ] {
        assert_eq!(listed(&site, &[option], &all), expected, "{option}");
    }
    assert_eq!(listed(&site, &["--upload=**", "--upload=!key.h"], &all), [all[0], all[3], all[4]]);
}

#[test]
fn no_option_and_no_place_of_the_build_folder_gets_round_an_ignore_file() {
    let all = ["vendor/sdk/a.h", "vendor/key.h", "build/key.h", "a.c"];
    let site = site_with(&all[..3]);
    site.write(".kilnignore", "vendor/\nbuild/");
    assert_eq!(listed(&site, &["--upload=**", "--upload=*.h"], &all), ["a.c"]);
    let (succeeded, said) = list(&site, &["--dir", &site.path("vendor/sdk")]);
    assert!(!succeeded && said.contains(".kilnignore excludes"), "{said}");
    site.write("../.kilnignore", "project/");
    assert_eq!(listed(&site, &["--upload=**"], &all), [""; 0]);
    site.write(".kilnignore", "./key.h");
    let (succeeded, said) = list(&site, &[]);
    assert!(!succeeded && said.contains(".kilnignore: line 1"), "{said}");
}

#[test]
fn the_projects_files_are_read_at_the_top_that_the_generator_recorded_and_only_if_they_are_yours() {
    let all = ["build/config.h", "build/key.h"];
    let site = site_with(&all);
    for stray in [".kiln-remote", "../.kiln-remote", "build/.kiln-remote"] {
        site.write(stray, "--upload=**");
    }
    let cache = format!("CMAKE_HOME_DIRECTORY:INTERNAL={}\n", site.path("src"));
    site.write("build/CMakeCache.txt", &cache);
    assert_eq!(listed(&site, &[], &all), [""; 0]);
    site.write("src/.kiln-remote", "--upload=**");
    site.write("src/.kilnignore", "key.h");
    assert_eq!(listed(&site, &[], &all), ["build/config.h"]);
    chown(site.path("src/.kiln-remote"), Some(54321), None).unwrap();
    assert_eq!(listed(&site, &[], &all), [""; 0]);
    assert!(list(&site, &[]).1.contains("another user owns it"));
}

#[test]
fn a_project_without_git_is_told_the_one_line_that_sends_it() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let site = Site { project: format!("{}/project", folder.path().display()), ..site() };
    site.write("src/a.c", "int a;");
    site.describe("build a.o: do ../src/a.c\n  line = cc -c ../src/a.c");
    remove(&site, ".git");
    let running = start_with_own_tools(&site, "build");
    let said = said_by(running, [0, 0, 1]);
    assert!(said.contains("1 step was kept") && said.contains("src/a.c\n"), "{said}");
    fs::write(site.path("build/.kiln-remote"), suggested(&said)).unwrap();
    remove(&site, "build/a.o");
    assert_eq!(tally(&build_with_own_tools(&site, "build")), [1, 0, 0]);
}

#[test]
fn uploading_everything_sends_what_a_script_made_but_nothing_made_from_a_private_file() {
    let site = site();
    let marks = mark(&site, &["src/listed.bin", "src/a.key", "../outside"]);
    site.write(".kilnignore", "listed.bin");
    site.write("src/a.s", ".incbin \"../src/listed.bin\"\n");
    site.describe(
        "rule here\n  command = $line\nrule far\n  command = cat $in >$out\n\
        build a.o: here ../src/a.s\n  line = as ../src/a.s -o a.o\n\
        build a: here a.o\n  line = cat a.o >a\n\
        build b: here\n  line = cat ../src/a.key >b\n\
        build c: here\n  line = cat ../../outside >c\n\
        build a2: far a\nbuild b2: far b\nbuild c2: far c",
    );
    assert!(site.ninja(&["a", "b", "c"]).0);
    assert_eq!(build(&site, &["--remote=far", "--upload=**"]), [1, 0, 2]);
    assert_eq!(stored(&site, &marks), ["../outside"]);
}

#[test]
fn uploading_everything_leaves_out_all_that_a_doubtful_step_may_have_written() {
    let all =
        ["fetched.h", "loose.h", "later.h", "deps.h", "wrapped.h", "a.i", "plain.h", "config.h"];
    let site = site_with(&[]);
    all.iter().for_each(|it| site.write(&format!("build/{it}"), KEY));
    site.write("api.key", KEY);
    site.describe(
        "build a.o: do ../src/a.c\n  line = cc -I. -c ../src/a.c\n\
        build new.key: do\n  line = sh fetch\n\
        build fetched.h: do new.key\n  line = sh gen\n\
        build target: do\n  line = sh gen ../api.key loose.h\n\
        build later.h: do || target\n  line = sh gen loose.h\n\
        build deps.h: do\n  line = sh gen\n  depfile = deps.d\n\
        build wrapped.h: do\n  line = ./wrap cc -c ../src/a.c\n\
        build plain.h: do || a.o\n  line = sh gen config.h",
    );
    assert_eq!(listed(&site, &["--upload=**", "a.o"], &all), ["plain.h", "config.h"]);
}

#[test]
fn an_exclusion_holds_for_a_tracked_file_and_beside_another_option() {
    let site = site_with(&[]);
    site.write("src/key.h", KEY);
    let all = ["a.c", "key.h"];
    assert_eq!(listed(&site, &[], &all), all);
    assert_eq!(listed(&site, &["--upload=!key.h"], &all), ["a.c"]);
    let list = "unset KILN_NINJA_IMAGE; KILN_NINJA_UPLOAD='!key.h' \"$0\" ninja -C build --list-files '--upload=*.h'";
    let said = site.run("sh", &["-c", list, env!("CARGO_BIN_EXE_kiln")]).1;
    assert!(said.contains("/a.c\n") && !said.contains("/key.h\n"), "{said}");
}

#[test]
fn an_images_copy_of_the_project_is_never_read() {
    let mut site = site();
    let image = site.cluster.path("image");
    for name in ["common/x.h", "common/gone.h"] {
        site.cluster.write(&format!("{image}{}", site.path(name)), "old");
    }
    site.image = site.cluster.put(&image);
    site.write("src/a.c", "cat ../common/x.h >$1; ! [ -e ../common/gone.h ]");
    site.write("common/x.h", "new");
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c"));
    assert_eq!(build(&site, &[]), [1, 0, 0]);
    assert_eq!(site.read("build/a.o"), "new");
}

#[test]
fn a_compile_for_an_image_gets_the_projects_files_wherever_it_is_built() {
    let folder = tempfile::tempdir_in("/var/tmp").unwrap();
    let site = Site { project: format!("{}/project", folder.path().display()), ..site() };
    site.write("src/a.c", "cat ../../common/x.h >$1");
    site.write("common/x.h", "text");
    site.write("out/release/build.ninja", &format!("{RULES}build a.o: cc ../../src/a.c\n"));
    assert_eq!(build(&site, &["-C", &site.path("out/release")]), [1, 0, 0]);
    assert_eq!(site.read("out/release/a.o"), "text");
}

#[track_caller]
fn said_by(mut running: Running, expected: [u64; 3]) -> String {
    assert!(running.finish().0, "{}", running.stderr());
    let said = running.stderr();
    assert_eq!(tally(&running.ok()), expected, "{said}");
    said
}

/// The lines that a build has said to commit.
fn suggested(said: &str) -> String {
    let lines = said.lines().map(str::trim).filter(|it| it.starts_with("--upload="));
    Vec::from_iter(lines).join("\n")
}

/// `configure` writes `config.h` and `more.h`, which both compiles need, and `key.h`, which neither does.
fn check_configured(site: &Site, configure: &str) {
    site.write("any.h.in", "#define VALUE \"@VALUE@\"\n");
    let source = "#include \"config.h\"\n#undef VALUE\n#include \"more.h\"\n";
    ["a.c", "b.c"].iter().for_each(|it| site.write(it, source));
    run(site, &format!("{configure} -Dpassword=1234"));
    let headers = ["config.h", "more.h", "key.h"];
    assert_eq!(listed(site, &[], &headers), [""; 0]);
    let said = said_by(start_with_own_tools(site, "build"), [0, 0, 3]);
    assert!(
        said.contains("3 steps were kept") && said.contains(&site.path(".kiln-remote")),
        "{said}"
    );
    assert_eq!(suggested(&said), "--upload=/config.h\n--upload=/more.h");

    site.write(".kiln-remote", &suggested(&said));
    assert!(site.ninja(&["-t", "clean"]).0);
    assert_eq!(listed(site, &[], &headers), headers[..2]);
    assert_eq!(suggested(&said_by(start_with_own_tools(site, "build"), [3, 0, 0])), "");
}

#[test]
fn what_cmake_wrote_stays_here_until_the_suggested_lines_are_committed() {
    let site = site();
    let lists = "cmake_minimum_required(VERSION 3.20)\nproject(game C)\n\
        configure_file(any.h.in config.h)\nconfigure_file(any.h.in more.h)\n\
        set(VALUE ${password})\nconfigure_file(any.h.in key.h)\n\
        include_directories(${CMAKE_BINARY_DIR})\nadd_library(game SHARED a.c b.c)\n";
    site.write("CMakeLists.txt", lists);
    check_configured(&site, "cmake -GNinja -Bbuild");
}

#[test]
fn what_meson_wrote_stays_here_until_the_suggested_lines_are_committed() {
    let site = site();
    site.write("meson_options.txt", "option('password', type: 'string')");
    let build = "project('game', 'c')\n\
        foreach name, value : {'config': '', 'more': '', 'key': get_option('password')}\n\
          configure_file(input: 'any.h.in', output: name + '.h', configuration: {'VALUE': value})\n\
        endforeach\nshared_module('game', 'a.c', 'b.c')\n";
    site.write("meson.build", build);
    check_configured(&site, "meson setup build");
}
