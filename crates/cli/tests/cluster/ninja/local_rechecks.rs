//! Steps that are rechecked on this machine.

use std::fs;

use super::Site;
use crate::harness::wait_until;

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the edit was replaced"]
fn a_step_that_gives_up_on_the_cluster_writes_over_no_edit_after_ninja() {
    let site = Site::start();
    ["src/a", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "upstream"));
    site.describe(
        "build stamp: do ../src/a\n  line = cp ../src/.git/HEAD ../src/vendored && touch stamp",
    );
    assert!(site.ninja(&[]).0);
    site.edit("src/vendored", "mine");
    site.kiln(&[]);
    assert_eq!(site.read("src/vendored"), "mine", "the edit was replaced");
    site.assert_settled();
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the commit was removed"]
fn a_repository_in_unpacked_sources_stays() {
    let site = Site::start();
    ["src/a", "src/version"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build pack: do ../src/version\n  line = cp ../src/a pack\n\
         build stamp: do pack\n  line = rm -rf lib; mkdir lib; cp pack lib; touch stamp\n  pool = console",
    );
    assert!(site.ninja(&[]).0);
    site.edit("build/lib/.git/commit", "mine");
    site.write("src/a", "new");
    let mut running = site.start_kiln(&[]);
    let succeeded = running.finish().0;
    assert!(fs::exists(site.path("build/lib/.git/commit")).unwrap(), "the commit was removed");
    assert!(!succeeded && running.stderr().contains("lib/.git"));
    assert_eq!(site.read("build/lib/.git/commit"), "mine");
}

#[test]
fn a_recheck_here_leaves_what_a_full_run_would() {
    change_a_private_input(|_| {});
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "out runs on this machine"]
fn a_step_that_rewrites_a_file_that_it_names_is_settled_at_once() {
    change_a_private_input(Site::assert_settled);
}

fn change_a_private_input(check_each_build: fn(&Site)) {
    let site = Site::start();
    site.write("src/a", "");
    site.describe(
        "build out: do ../src/a\n  line = set -e; v=`cat ../src/.env`; rm -rf gen; mkdir -p gen/$$v; \
           echo $$v >gen/$$v/f; chmod 750 gen/$$v gen/$$v/f; ln gen/$$v/f gen/hard; \
           ln -s $$v gen/soft; echo $$v >~/installed; echo $$v >out",
    );
    for text in ["one", "two", "three"] {
        site.edit("src/.env", text);
        site.kiln(&[]);
        assert_eq!(site.read("../installed").trim(), text);
        assert!(site.run("test", &["build/gen/hard", "-ef", "build/gen/soft/f"]).0);
        check_each_build(&site);
    }
    site.assert_settled();
    let rechecked = site.contents();
    fs::remove_file(site.path("build/out")).unwrap();
    assert!(site.ninja(&[]).0);
    assert_eq!(rechecked, site.contents());
}

/// Whether any process has `word` among its arguments.
fn is_running(word: &str) -> bool {
    let lines = fs::read_dir("/proc").unwrap().flat_map(|it| fs::read(it?.path().join("cmdline")));
    lines.into_iter().any(|line| line.split(|&it| it == 0).any(|it| it == word.as_bytes()))
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the edit was away"]
fn an_edit_is_in_its_place_while_the_step_that_removes_it_runs() {
    let site = Site::start();
    let pause = format!("1.0{}", std::process::id());
    site.edit_both_ends(&format!(
        "UNPACK; cmp pack ../src/version || ! mkdir paused || \
         for i in `seq 60`; do sleep {pause}; done\n  pool = console"
    ));
    let mut running = site.start_kiln(&[]);
    wait_until("it has unpacked", || is_running(&pause));
    let during = site.read("build/lib/a");
    running.signal(rustix::process::Signal::INT);
    assert!(!running.finish().0 && site.ninja(&[]).0);
    assert_eq!([during, site.read("build/lib/a")], ["mine"; 2], "the edit was away");
}

#[test]
fn a_machine_with_no_namespaces_can_recheck() {
    let site = Site::start();
    ["src/a", "src/.env"].iter().for_each(|it| site.write(it, "old"));
    site.describe("build out: do ../src/a\n  line = cp ../src/.env out");
    let kiln = || {
        let line = r#"echo 0 >/proc/sys/user/max_user_namespaces && exec "$0" ninja -C build"#;
        site.run("unshare", &["-Ur", "sh", "-c", line, env!("CARGO_BIN_EXE_kiln")])
    };
    assert!(site.ninja(&[]).0 && kiln().0);
    site.edit("src/.env", "new");
    let (succeeded, said) = kiln();
    assert!(succeeded && site.read("build/out") == "new", "{said}");
    fs::remove_file(site.path("build/out")).unwrap();
    assert!(kiln().0 && site.read("build/out") == "new");
}

#[test]
fn a_project_below_another_users_folders_can_be_rechecked() {
    let mut site = Site::start();
    site.project = site.cluster.path("home/theirs/too/project");
    ["src/a", "src/.env"].iter().for_each(|it| site.write(it, "old"));
    // Only root can give them away. For others, the folders above the test's are root's already.
    site.run("chown", &["1234:1234", "..", "../.."]);
    site.describe("build out: do ../src/a\n  line = cp ../src/.env out");
    site.kiln(&[]);
    site.edit("src/.env", "new");
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "new");
}
