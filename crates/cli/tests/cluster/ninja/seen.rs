//! Steps for which the cluster differs from the user's machine, and inputs that are not files' bytes.

use std::{fs, os::unix::fs::symlink};

use super::Site;

/// Its `src` has the programs `cc`, `online` and `sccache`. The last two fail without a socket.
fn site_with_mocks() -> Site {
    let site = Site::start();
    site.write("src/mock.c", include_str!("mock.c"));
    site.write("src/a", "");
    let (succeeded, said) =
        site.run("sh", &["-ec", "cd src; cc -o cc mock.c; cp cc online; cp cc sccache"]);
    assert!(succeeded, "{said}");
    site
}

#[test]
fn a_step_that_is_refused_a_socket_runs_here_whether_or_not_it_fails() {
    let site = site_with_mocks();
    site.describe(
        "build quiet: do ../src/a\n  line = (../src/online && echo data) >quiet; true\n\
         build loud: do ../src/a\n  line = ../src/online && echo data >loud\n\
         build copy: do quiet\n  line = cp quiet copy",
    );
    assert!(site.assert_same_as_ninja(&[]));
    assert_eq!(site.read("build/copy"), "data\n");
    site.assert_settled();
}

#[test]
fn a_step_that_waits_for_the_network_ends() {
    let site = site_with_mocks();
    site.describe("build out: do ../src/a\n  line = until ../src/online; do :; done; echo >out");
    assert!(site.assert_same_as_ninja(&[]));
}

#[test]
fn what_ninja_downloaded_is_neither_emptied_nor_fetched_again() {
    let site = site_with_mocks();
    site.describe("build out: do ../src/a\n  line = (../src/online && echo $$$$) >out; true");
    assert!(site.ninja(&[]).0);
    let downloaded = site.read("build/out");
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), downloaded);
}

#[test]
fn a_compile_behind_sccache_runs_on_the_cluster_and_is_reused() {
    let site = site_with_mocks();
    let sccache = site.path("src/sccache");
    site.describe(&format!("build out: do ../src/a\n  line = {sccache} ../src/cc ../src/a >out"));
    for ran in [1, 0] {
        assert_eq!((site.kiln(&[]), &*site.read("build/out")), ((ran, 1), "cluster"));
        site.assert_settled();
        fs::remove_file(site.path("build/out")).unwrap();
    }
    fs::write(sccache, "#!/bin/sh\necho script").unwrap();
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "script\n");
}

#[test]
fn a_compile_of_the_timestamp_macro_sees_the_real_time() {
    let site = site_with_mocks();
    site.write("src/a", "char *saved = __TIMESTAMP__;");
    site.describe("build out: do ../src/a\n  line = ../src/cc ../src/a >out");
    for seconds in [1_000_000, 2_000_000] {
        assert!(site.run("touch", &["-d", &format!("@{seconds}"), "src/a"]).0);
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), format!("cluster {seconds}"));
        fs::remove_file(site.path("build/out")).unwrap();
    }
}

#[test]
fn a_listing_is_stale_when_a_name_becomes_another_kind_of_thing() {
    let site = Site::with_image(|it| kiln_test_modules::write_image(it, &["find"]).unwrap());
    let level = site.path("src/art/level");
    ["src/a", "src/art/other"].iter().for_each(|it| site.write(it, ""));
    site.describe("build out: do ../src/a\n  line = find ../src/art -type f -name 'l*' >out");
    let assert_finds = |expected: &str| {
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), expected);
        site.assert_settled();
    };
    symlink("other", &level).unwrap();
    assert_finds("");
    for name in ["src/art/level", "src/art/level/lake"] {
        fs::remove_file(&level).unwrap();
        site.write(name, "");
        assert_finds(&format!("../{name}\n"));
    }
}

#[test]
fn a_step_is_stale_when_only_the_mode_or_the_time_of_an_undeclared_input_changes() {
    let site = Site::with_image(|it| kiln_test_modules::write_image(it, &["stat"]).unwrap());
    ["src/a", "src/b"].iter().for_each(|it| site.write(it, "text"));
    site.describe("build out: do ../src/a\n  line = stat -c '%a %Y' ../src/b >out");
    site.kiln(&[]);
    for (program, flag) in [("chmod", "666"), ("touch", "-d@1000")] {
        assert!(site.run(program, &[flag, "src/b"]).0);
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), site.run("stat", &["-c", "%a %Y", "src/b"]).1);
        site.assert_settled();
    }
}

#[test]
fn a_step_that_asks_git_follows_its_index_its_settings_and_every_ref() {
    let site = Site::start();
    ["src/a", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "1"));
    site.describe(
        "build out: do ../src/a\n  line = (cd ../src/.git && \
         cat HEAD index config refs/*/*/* modules/*/HEAD) >out 2>/dev/null; true",
    );
    site.kiln(&[]);
    let parts = "index config refs/tags/v/1 refs/tags/v/2 refs/tags/v/2 modules/lib/HEAD";
    for (number, part) in parts.split(' ').enumerate() {
        let text = format!("<{number}>");
        site.write(&format!("src/.git/{part}"), &text);
        site.kiln(&[]);
        assert!(site.read("build/out").contains(&text), "{part}");
    }
    site.assert_settled();
}

#[test]
fn a_step_that_stores_the_path_of_home_stores_the_real_one() {
    let site = Site::start();
    site.describe(
        "build file: do\n  line = echo ~/sdk >file\n\
         build cache: do\n  line = echo $$XDG_CACHE_HOME >cache\n\
         build link: do\n  line = ln -s ~/sdk sdk; touch link",
    );
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
}

#[test]
fn a_local_step_is_given_no_mapped_path() {
    let site = Site::start();
    ["src/a", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "a"));
    let mapping = format!("{}::/game", site.project);
    // The reader is known to be local at once, only in a later build, or only once it has been tried.
    for (first, ending) in [
        ("out", "\n  pool = console"),
        ("copy", "\n  pool = console"),
        ("out", " <../src/.git/HEAD"),
    ] {
        _ = fs::remove_dir_all(site.path("build"));
        _ = fs::remove_dir_all(site.cluster.path("cache"));
        site.describe(&format!(
            "build list: do ../src/a\n  line = ls {} >list\n\
             build copy: do list\n  line = cp list copy\n\
             build out: do copy\n  line = cat `cat copy` >out{ending}",
            site.path("src/a")
        ));
        [first, "out"].iter().for_each(|it| _ = site.kiln(&["--map-path", &mapping, it]));
        assert_eq!(site.read("build/out"), "a");
        assert_eq!(site.kiln(&["--map-path", &mapping]), (0, 3));
        assert!(site.ninja(&["-n"]).1.contains("no work to do"));
    }
}

#[test]
fn a_step_finds_pythons_cache_and_only_an_import_does_without_its_files() {
    let site = Site::start();
    ["src/a.py", "src/__pycache__/a.x.pyc"].iter().for_each(|it| site.write(it, "text"));
    site.describe(
        "build list: do ../src/a.py\n  line = ls ../src >list\n\
         build all: do ../src/a.py\n  line = cp -r ../src all\n\
         build one: do ../src/a.py\n  line = cat ../src/__pycache__/a.x.pyc >one; true",
    );
    assert!(site.assert_same_as_ninja(&[]));
    site.describe(
        "build out: do ../src/a.py\n  line = ls ../src; \
         cat ../src/a.py ../src/__pycache__/a.x.pyc; echo $${KILN_CLUSTER:-cluster} >out",
    );
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "cluster\n");
    fs::remove_dir_all(site.path("src/__pycache__")).unwrap();
    site.assert_settled();
}

#[test]
fn a_step_can_read_ninjas_log() {
    let site = Site::start();
    site.describe(
        "build first: do\n  line = touch first\n\
         build out: do first\n  line = cat .ninja_log >out; true",
    );
    site.kiln(&[]);
    assert!(site.read("build/out").contains("first"));
    site.assert_settled();
}

#[test]
fn a_step_that_needed_this_machine_follows_the_inputs_that_it_gains() {
    let site = Site::start();
    ["src/a", "src/__pycache__/a.pyc"].iter().for_each(|it| site.write(it, ""));
    site.describe("build out: do ../src/a\n  line = ls -R ../src >out");
    site.kiln(&[]);
    for name in ["first", "second"] {
        site.write(&format!("src/new/{name}"), "");
        site.kiln(&[]);
        assert!(site.read("build/out").contains(name));
    }
    site.assert_settled();
}
