//! Files that have several names, in a build's sources and between its steps.

use std::{fs, os::unix::fs::MetadataExt};

use super::Site;

#[test]
fn steps_see_and_leave_hard_links() {
    let site = Site::start();
    site.write("src/a", "1");
    fs::hard_link(site.path("src/a"), site.path("src/b")).unwrap();
    site.describe(
        "build linked: do ../src/a
  line = ln -f ../src/a linked && echo > ../src/new
build made: do
  line = printf 1 > x && ln x y && ln x z && touch made
build parted: do made
  line = rm z && cp x z && touch parted
build seen: do parted linked ../src/a ../src/b
  line = test ../src/a -ef ../src/b && printf 2 >> x && cat y z > seen",
    );
    let source_time = || fs::metadata(site.path("src/a")).unwrap().modified().unwrap();
    let before = source_time();
    site.kiln(&[]);
    assert_eq!(site.read("build/seen"), "121");
    let inode = |name| fs::metadata(site.path(name)).unwrap().ino();
    assert_eq!(
        ["build/linked", "src/b", "build/y"].map(inode),
        ["src/a", "src/a", "build/x"].map(inode)
    );
    assert_eq!(source_time(), before);
    site.assert_settled();
}

#[test]
fn a_step_sees_a_hard_link_between_the_source_folder_and_the_build_folder() {
    let site = Site::start();
    site.write("src/a", "1");
    site.describe("build seen: do ../src/a b\n  line = test ../src/a -ef b; echo $$? > seen");
    fs::hard_link(site.path("src/a"), site.path("build/b")).unwrap();
    site.kiln(&[]);
    assert_eq!(site.read("build/seen"), "0\n", "they are two files");
    site.assert_settled();
}

#[test]
fn a_step_sees_a_link_to_a_source_that_an_earlier_step_made() {
    let site = Site::start();
    site.write("src/a", "1");
    site.describe(
        "build b: do ../src/a\n  line = ln ../src/a b\n\
         build seen: do b\n  line = cat ../src/a b; test ../src/a -ef b; echo $$? >seen",
    );
    site.kiln(&[]);
    assert_eq!(site.read("build/seen"), "0\n");
    site.assert_settled();
}

#[test]
fn a_step_is_stale_when_only_links_have_changed() {
    let site = Site::start();
    ["src/a", "src/b", "spare"].into_iter().for_each(|name| site.write(name, "1"));
    site.describe("build seen: do\n  line = cat ../src/a ../src/b; test ../src/a -ef ../src/b; echo $$? >seen");
    let built = || (site.kiln(&[]), site.assert_settled(), site.read("build/seen")).2;
    assert_eq!(built(), "1\n");
    assert!(site.run("ln", &["-f", "src/a", "src/b"]).0);
    assert_eq!(built(), "0\n");
    fs::rename(site.path("spare"), site.path("src/b")).unwrap();
    assert_eq!(built(), "1\n");
}

#[test]
fn a_symlink_that_a_step_gives_two_names_is_one_here() {
    let site = Site::start();
    site.describe("build out: do\n  line = ln -s nowhere a; ln -P a b; :>out");
    site.kiln(&[]);
    assert_eq!(std::fs::symlink_metadata(site.path("build/a")).unwrap().nlink(), 2);
}

#[test]
fn a_steps_write_reaches_a_name_that_was_not_sent() {
    let site = Site::start();
    site.write("build/log", "1");
    std::fs::hard_link(site.path("build/log"), site.cluster.path("other")).unwrap();
    site.describe("build out: do\n  line = printf 2 >>log; :>out");
    site.kiln(&[]);
    assert_eq!(std::fs::read_to_string(site.cluster.path("other")).unwrap(), "12");
}
