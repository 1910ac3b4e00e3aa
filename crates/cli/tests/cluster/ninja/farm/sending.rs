//! Only what is on the allow-list leaves this machine, and nothing private does.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
};

use super::{RULES, Site, build, site};
use crate::harness::{Running, noise};

const MARK_BYTES: usize = 512;

/// Gives each of these files bytes of its own, which nothing can compress.
pub fn mark<'a>(site: &Site, names: &[&'a str]) -> Vec<(&'a str, Vec<u8>)> {
    let bytes = noise(MARK_BYTES * names.len());
    let marks = Vec::from_iter(names.iter().copied().zip(bytes.chunks(MARK_BYTES).map(Vec::from)));
    for (name, bytes) in &marks {
        site.cluster.write(&site.path(name), bytes);
        site.track(name);
    }
    marks
}

/// The files whose bytes are on some node's disk.
pub fn stored<'a>(site: &Site, marks: &[(&'a str, Vec<u8>)]) -> Vec<&'a str> {
    let mut unvisited =
        Vec::from_iter(["n0", "n1"].map(|it| site.cluster.node(it).dir.unwrap().join("store")));
    let mut packs = Vec::new();
    while let Some(path) = unvisited.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => unvisited.extend(entries.map(|it| it.unwrap().path())),
            Err(_) => packs.extend(fs::read(path)),
        }
    }
    let is_stored =
        |mark: &[u8]| packs.iter().any(|it| it.windows(32).any(|it| it == &mark[64..96]));
    marks.iter().filter(|it| is_stored(&it.1)).map(|it| it.0).collect()
}

#[test]
fn only_listed_files_that_are_not_private_are_stored_and_the_list_says_which() {
    let site = site();
    let sent = ["given/notes.txt", "inc/deep/b.hpp", "src/a.h", "src/declared.txt"];
    let kept =
        ["src/notes.txt", "elsewhere/c.h", "src/.hidden/d.h", "src/closed.h", "src/ignored.h"];
    let marks = mark(&site, &[&sent[..], &kept, &["given/id_rsa", "build/config.h"]].concat());
    fs::set_permissions(site.path("src/closed.h"), PermissionsExt::from_mode(0o600)).unwrap();
    // To name the build folder does not stop the build, and other lines still hold inside it.
    site.write(".kilnignore", "build/\r\nignored.h\r\nconfig.h\r\n");
    site.write("src/a.c", "echo >$1");
    site.describe(&format!(
        "{RULES}build a.o: cc ../src/a.c | ../src/declared.txt\n  flags = -I../inc -I. -DNOTES=../src/notes.txt"
    ));
    let dir = ["--dir", &site.path("given")];

    let mut list = site
        .cluster
        .command(&[&["ninja", "-C", &site.path("build"), "--list-files"], &dir[..]].concat());
    let printed = Running::start(site.surround(&mut list)).finish().1;
    let printed = Vec::from_iter(printed.lines().filter_map(|it| it.strip_prefix(&site.path(""))));
    assert_eq!(printed, [sent[0], sent[1], "src/a.c", sent[2], sent[3]]);
    assert_eq!(build(&site, &dir), [1, 0, 0]);
    assert_eq!(stored(&site, &marks), sent);
}

#[test]
fn what_is_made_from_a_private_file_stays_here_in_later_builds_too() {
    let site = site();
    let marks = mark(&site, &["src/a.key", "src/b.key", "src/c.key", "src/d.key", "src/public"]);
    site.write("src/seek", "cat ../src/d.key");
    site.describe(
        "rule here\n  command = $line\n\
        build a: here ../src/a.key\n  line = cat ../src/a* >a\n\
        build b: here\n  line = cat <../src/b.key >b\n\
        build c: here\n  line = cat ../src/c.$$(echo key) >c; printf 'c: ../src/c.%s' key >c.d\n  depfile = c.d\n  deps = gcc\n\
        build d: do ../src/seek\n  line = sh ../src/seek >d\n\
        build e: here ../src/public\n  line = cat ../src/public >e\n\
        rule far\n  command = cat $in >$out\n\
        build a2: far a\nbuild b2: far b\nbuild c2: far c\nbuild d2: far d\nbuild e2: far e",
    );
    assert_eq!(build(&site, &["--remote", "far"]), [1, 0, 5]);
    ["a2", "b2", "c2", "d2"].iter().for_each(|it| super::remove(&site, &format!("build/{it}")));
    assert_eq!(build(&site, &["--remote", "far"]), [0, 0, 4]);
    assert_eq!(stored(&site, &marks), ["src/public"]);
    assert_eq!(fs::read(site.path("build/d2")).unwrap(), marks[3].1);
}

#[test]
fn a_variable_is_sent_only_on_request_and_a_step_that_names_another_runs_here() {
    let site = site();
    site.write("src/script", "echo ${RELEASE_TOKEN:-none}");
    site.describe(
        "build named: do ../src/script\n  line = sh ../src/script >named\n\
        build all: do\n  line = env >all",
    );
    let build = |args: &[&str]| {
        let common = [
            "ninja",
            "--json",
            "--remote",
            "do",
            "--image",
            &site.image,
            "-C",
            &site.path("build"),
        ];
        let mut command = site.cluster.command(&[&common, args].concat());
        super::tally(
            &Running::start(site.surround(&mut command).env("RELEASE_TOKEN", "t0k3n")).ok(),
        )
    };
    assert_eq!(build(&[]), [0, 0, 2]);
    assert!(site.read("build/named") == "t0k3n\n" && site.read("build/all").contains("t0k3n"));
    super::remove(&site, "build/named");
    assert_eq!(build(&["--env", "RELEASE_TOKEN"]), [1, 0, 0]);
    assert_eq!(site.read("build/named"), "t0k3n\n");
}

#[test]
fn generated_headers_of_any_ending_follow_the_first_that_a_compile_misses() {
    let site = site();
    let names = Vec::from_iter((0..12).map(|it| format!("gen/{it}.tbl"))).join(" ");
    site.write("src/a.c", &format!("set -e; for it in {names}; do cat $it; done >$1"));
    site.describe(&format!(
        "{RULES}rule here\n  command = touch $out\nbuild {names}: here\nbuild a.o: cc ../src/a.c || {names}"
    ));
    assert_eq!(build(&site, &[]), [1, 0, 0]);
}

#[test]
fn the_list_has_no_made_file_whatever_its_step_names_and_nothing_behind_a_private_link() {
    let site = site();
    site.write("src/a.c", "");
    site.write("keys/my key", "");
    site.write("sdk/closed.h", "");
    site.write("../.netrc", "");
    site.write(".kilnignore", "my key\nvendor/\n");
    symlink("sdk", site.path("vendor")).unwrap();
    symlink("src/a.c", site.path(".env")).unwrap();
    let cases = [
        "cat ../src/a.c",
        "cat ../keys/*",
        "cat '../keys/my key'",
        "cd .. && cat <.env",
        "cat ~/.netrc",
        "cat ../deleted.key",
        "cat ../vendor/closed.h",
    ];
    site.describe("build made.c: do\n  line = echo >made.c; echo >made.h");
    build(&site, &["--local", "do"]);
    for line in cases {
        site.describe(&format!(
            "{RULES}build made.c: do\n  line = {line}\nbuild objects/a.o: cc ../src/a.c || made.c\n  flags = -I. -I../vendor"
        ));
        let mut list = site.cluster.command(&["ninja", "-C", &site.path("build"), "--list-files"]);
        let printed = Running::start(site.surround(&mut list)).finish().1;
        let has = ["made.c", "made.h", "closed.h", "a.c"].map(|it| printed.contains(it));
        assert_eq!(has, [false, false, false, true], "{line}");
    }
}

#[test]
fn a_response_file_is_sent_though_a_step_beside_it_reads_a_key() {
    let site = site();
    site.write("src/a.c", "cat a.rsp >$1");
    site.write("src/a.key", "");
    site.describe(&format!(
        "{RULES}  rspfile = a.rsp\n  rspfile_content = text\nbuild a.o: cc ../src/a.c\n\
        build a.sig: do ../src/a.key\n  line = touch a.sig"
    ));
    assert_eq!((build(&site, &[]), &*site.read("build/a.o")), ([1, 0, 1], "text"));
}
