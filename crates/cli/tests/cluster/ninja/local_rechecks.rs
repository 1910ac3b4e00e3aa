//! Steps that are rechecked on this machine.

use std::{
    fs,
    time::{Duration, Instant},
};

use super::{Site, rechecks::saved};
use crate::harness::wait_until;

/// Ninja's log does not tell a folder that a step made from one that was made just before.
const SOURCES_AGE: Duration = Duration::from_millis(200);

#[test]
fn a_step_that_gives_up_on_the_cluster_writes_over_no_edit_after_ninja() {
    let site = Site::start();
    ["src/a", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "upstream"));
    site.describe(
        "build stamp: do ../src/a\n  line = cp ../src/.git/HEAD ../src/vendored && touch stamp",
    );
    assert!(site.ninja(&[]).0);
    for text in ["mine", "mine again"] {
        site.edit("src/vendored", text);
        for _ in 0..2 {
            let mut running = site.start_kiln(&[]);
            let succeeded = running.finish().0;
            assert_eq!(site.read("src/vendored"), text, "the edit was replaced");
            assert!(!succeeded && running.stderr().contains("src/vendored were undone"));
        }
        site.edit("build/stamp", "");
        site.kiln(&[]);
        assert_eq!(site.read("src/vendored"), text);
        site.assert_settled();
    }
}

#[test]
fn a_file_that_a_step_here_always_writes_keeps_an_edit_and_one_that_it_reads_keeps_a_save() {
    let site = Site::start();
    ["src/a", "src/version", "src/notes"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build pack: do ../src/version\n  line = cp ../src/a pack\n\
         build stamp: do pack\n  line = cat ../src/notes; cp pack ../src/copy; \
           touch began; until [ -e go ]; do sleep 0.01; done; touch stamp\n  pool = console",
    );
    site.write("build/go", "");
    site.kiln(&[]);
    ["src/a", "src/notes"].iter().for_each(|it| site.edit(it, "new"));
    ["build/go", "build/began"].iter().for_each(|it| fs::remove_file(site.path(it)).unwrap());
    let running = site.start_kiln(&[]);
    wait_until("it has begun", || fs::exists(site.path("build/began")).unwrap());
    ["src/notes", "build/go"].iter().for_each(|it| site.write(it, "saved"));
    running.ok();
    assert_eq!([site.read("src/copy"), site.read("src/notes")], ["new", "saved"]);
    site.edit("src/copy", "mine");
    site.write("src/a", "newer");
    site.start_kiln(&[]).finish();
    assert_eq!(site.read("src/copy"), "mine", "the edit was replaced");
}

#[test]
fn a_repository_in_unpacked_sources_stays() {
    let site = Site::start();
    for clone in ["", "mkdir lib/.git; cp pack lib/.git/HEAD;"] {
        _ = fs::remove_dir_all(site.path(""));
        ["src/a", "src/version"].iter().for_each(|it| site.write(it, "old"));
        site.describe(&format!(
            "build pack: do ../src/version\n  line = cp ../src/a pack\n\
             build stamp: do pack\n  line = rm -rf lib; mkdir lib; cp pack lib; {clone} touch stamp\n  pool = console",
        ));
        assert!(site.ninja(&[]).0);
        site.edit("build/lib/.git/commit", "mine");
        site.write("src/a", "new");
        for _ in 0..2 {
            let mut running = site.start_kiln(&[]);
            let succeeded = running.finish().0;
            let commit = site.path("build/lib/.git/commit");
            assert!(fs::exists(commit).unwrap(), "the commit was removed");
            assert!(!succeeded && running.stderr().contains("lib/.git"));
            assert_eq!(site.read("build/lib/.git/commit"), "mine");
            assert!(clone.is_empty() || site.read("build/lib/.git/HEAD") == "old");
        }
    }
}

#[test]
fn a_clone_in_which_nobody_has_worked_is_made_again() {
    let site = Site::start();
    ["src/a", "src/version"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build pack: do ../src/version\n  line = cp ../src/a pack\nbuild stamp: do pack\n  \
           line = rm -rf lib; mkdir -p lib/.git; cp pack lib/.git/HEAD; touch stamp\n  pool = console",
    );
    site.kiln(&[]);
    for text in ["new", "newer"] {
        site.edit("build/lib/.git/index", "as after `git status`");
        site.write("src/a", text);
        site.kiln(&[]);
        assert_eq!(site.read("build/lib/.git/HEAD"), text);
    }
}

#[test]
fn what_the_user_does_during_a_recheck_to_a_file_that_is_not_the_steps_stays() {
    let site = Site::start();
    let with_git = "rm src/code; echo popped >src/code; echo >src/.git/ORIG_HEAD";
    for (more, user) in
        [("", "rm src/code; echo popped >src/code"), ("cp pack ../src/h;", with_git)]
    {
        site.edit_both_ends_after(SOURCES_AGE, &format!(
            "{more} cmp pack ../src/version || {{ touch began; until [ -e go ]; do sleep 0.01; done; }}; \
             touch stamp\n  pool = console"
        ));
        site.write("src/code", "older");
        let running = site.start_kiln(&[]);
        wait_until("it has begun", || fs::exists(site.path("build/began")).unwrap());
        assert!(site.run("sh", &["-c", &format!("{user}; touch build/go")]).0);
        running.ok();
        assert_eq!(site.read("src/code"), "popped\n");
    }
}

#[test]
fn a_script_that_unpacks_over_an_edit_among_the_sources_has_it_put_back() {
    let site = Site::start();
    site.write("../unpack", "echo >../src/.git/index; for f in a b; do rm -f ../src/lib-$f; cp pack ../src/lib-$f; done");
    site.edit_both_ends_after(SOURCES_AGE, "sh ~/unpack; touch stamp\n  pool = console");
    site.edit("src/lib-a", "mine");
    assert!(site.kiln_fails(&[]).contains("src/lib-a were undone"));
    assert_eq!(site.read("src/lib-a"), "mine");
}

#[test]
fn what_any_earlier_run_here_wrote_is_no_edit() {
    let site = Site::start();
    ["src/a", "src/version"].iter().for_each(|it| site.write(it, "0"));
    site.describe(
        "build pack: do ../src/version\n  line = cp ../src/a pack\nbuild stamp: do pack\n  \
           line = touch stamp; read v _ <pack; [ $$v = \"`cat ../src/live`\" ] || { rm -f ../src/live; echo $$v >../src/live; }\n  \
           pool = console",
    );
    for text in ["1", "2", "2 again", "3", "4", "5"] {
        site.edit("src/a", text);
        site.kiln(&[]);
        assert_eq!(site.read("src/live").trim(), &text[..1]);
    }
}

#[test]
fn a_folder_that_is_moved_into_unpacked_sources_or_in_their_place_is_an_edit() {
    let site = Site::start();
    let moves = [("mv fork build/lib", "fork/a"), ("rm -r build/lib; mv fork build/lib", "a")];
    for ((line, file), pool) in [(moves[0], "console"), (moves[1], "console"), (moves[1], "")] {
        _ = fs::remove_dir_all(site.path(""));
        ["src/a", "src/version", "fork/a"].iter().for_each(|it| site.write(it, it));
        site.describe(&format!(
            "build pack: do ../src/version\n  line = sleep 0.5; cp ../src/a pack\nbuild stamp: do pack\n  \
               line = rm -rf lib; mkdir lib; cp pack lib/a; touch stamp\n  pool = {pool}",
        ));
        assert!(site.ninja(&[]).0);
        site.edit("src/a", "new");
        assert!(site.run("sh", &["-c", line]).0);
        site.start_kiln(&[]).finish();
        let text = fs::read_to_string(site.path(&format!("build/lib/{file}")));
        assert_eq!(text.ok().as_deref(), Some("fork/a"), "{line} {pool}");
    }
}

/// Edits `name` while the last of `edges` waits, and then has its maker rechecked here. Gives what
/// that build said.
fn edit_during_a_step(site: &Site, edges: &str, name: &str) -> String {
    _ = fs::remove_dir_all(site.path(""));
    ["src/a", "src/version"].iter().for_each(|it| site.write(it, "old"));
    let wait = "touch began; until [ -e go ]; do sleep 0.01; done\n  pool = console";
    site.describe(&format!(
        "build pack: do ../src/version\n  line = cp ../src/a pack\n{edges} {wait}"
    ));
    let running = site.start_kiln(&[]);
    wait_until("it has begun", || fs::exists(site.path("build/began")).unwrap());
    [name, "build/go"].iter().for_each(|it| site.write(it, "mine"));
    running.ok();
    site.edit("src/a", "new");
    let mut running = site.start_kiln(&["out"]);
    running.finish();
    running.stderr()
}

const EDITS_DURING_STEPS: [(&str, &str); 2] = [
    (
        "build out: do pack\n  line = rm -rf lib; mkdir lib; cp pack lib/a; cp pack out;",
        "build/lib/a",
    ),
    (
        "build out: do pack\n  line = cp pack out\n  pool = console\nbuild play: do out\n  line =",
        "build/out",
    ),
];

#[test]
fn an_edit_during_a_step_here_is_saved_before_a_recheck_replaces_it() {
    let site = Site::start();
    for (edges, name) in EDITS_DURING_STEPS {
        let said = edit_during_a_step(&site, edges, name);
        assert_eq!(saved(&said, &format!("{name} is saved as ")), "mine");
    }
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the edit was replaced"]
fn an_edit_during_a_step_here_stays_in_its_place() {
    let (site, (edges, name)) = (Site::start(), EDITS_DURING_STEPS[0]);
    edit_during_a_step(&site, edges, name);
    assert_eq!(site.read(name), "mine", "the edit was replaced");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the link was removed"]
fn a_symlink_in_unpacked_sources_stays() {
    let site = Site::start();
    site.edit_both_ends_after(SOURCES_AGE, "UNPACK\n  pool = console");
    std::os::unix::fs::symlink("a", site.path("build/lib/link")).unwrap();
    site.kiln_fails(&[]);
    assert!(fs::read_link(site.path("build/lib/link")).is_ok(), "the link was removed");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "it came back"]
fn a_file_that_the_user_removes_during_a_recheck_stays_away() {
    let site = Site::start();
    site.edit_both_ends_after(
        SOURCES_AGE,
        "cmp pack ../src/version || { touch began; until [ -e go ]; do sleep 0.01; done; }; \
         touch stamp\n  pool = console",
    );
    let mut running = site.start_kiln(&[]);
    wait_until("it has begun", || fs::exists(site.path("build/began")).unwrap());
    assert!(site.run("sh", &["-c", "rm build/lib/a; touch build/go"]).0);
    running.finish();
    assert!(!fs::exists(site.path("build/lib/a")).unwrap(), "it came back");
}

#[test]
fn two_build_folders_can_make_the_same_undeclared_file_here() {
    let site = Site::start();
    ["src/a", "src/version"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build pack: do ../src/version\n  line = cp ../src/a pack\n\
         build stamp: do pack\n  line = cp pack ../src/h; touch stamp\n  pool = console",
    );
    site.write("other/build.ninja", &site.read("build/build.ninja"));
    site.kiln(&[]);
    assert!(site.run("sh", &["-c", "sleep 0.05; ninja -C other"]).0);
    site.edit("src/a", "new");
    site.kiln(&[]);
    assert_eq!(site.read("src/h"), "new");
}

/// Ninja's log dates the end of a step that has a full output only to within its duration, or a second.
fn edit_well_after(site: &Site, unpack: &str) {
    let began = Instant::now();
    site.edit_both_ends_after(SOURCES_AGE, unpack);
    std::thread::sleep(began.elapsed().min(Duration::from_secs(1)));
    site.edit("build/lib/a", "mine");
}

/// Steps that write an empty output and a full one, and then run `ending` if `pack` is new.
fn unpackers(ending: &str) -> [String; 2] {
    ["", "cat pack >stamp;"].map(|it| {
        format!("UNPACK; {it} cmp pack ../src/version || {{ {ending}; }}\n  pool = console")
    })
}

#[test]
fn ninja_keeps_an_edit_after_a_recheck_here_that_failed_or_was_interrupted() {
    let site = Site::start();
    let endings = ["exit 1", "kill -TERM $$PPID; exec sleep 60"];
    for unpack in endings.into_iter().flat_map(unpackers) {
        edit_well_after(&site, &unpack);
        let stamp = site.read("build/stamp");
        site.kiln_fails(&[]);
        let said = site.ninja(&["-n"]).1;
        assert!(said.contains("no work to do"), "Ninja would unpack over the edit: {said}");
        assert_eq!([site.read("build/lib/a"), site.read("build/stamp")], ["mine", &stamp]);
    }
}

#[test]
fn the_next_build_puts_back_what_a_killed_recheck_has_undone() {
    let site = Site::start();
    for unpack in unpackers("! mkdir killed || { rm -r lib; kill -KILL $$PPID; }") {
        edit_well_after(&site, &unpack);
        site.kiln_fails(&[]);
        for _ in 0..2 {
            site.start_kiln(&[]).finish();
            assert_eq!(site.read("build/lib/a"), "mine", "the edit was not put back");
        }
        assert!(site.ninja(&[]).0 && site.read("build/lib/a") == "mine");
    }
}

#[test]
fn what_is_saved_after_a_killed_recheck_stays() {
    let site = Site::start();
    site.edit_both_ends_after(
        SOURCES_AGE,
        "cmp pack ../src/version || kill -KILL $$PPID; touch stamp\n  pool = console",
    );
    site.kiln_fails(&[]);
    site.write("build/lib/a", "later");
    fs::remove_file(site.path("src/a")).unwrap();
    let mut running = site.start_kiln(&["../src/version"]);
    assert!(running.finish().0 && site.read("build/lib/a") == "later");
    assert!(!fs::exists(site.path("src/a")).unwrap());
    assert_eq!(saved(&running.stderr(), "build/lib/a is saved as "), "mine");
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
    running.signal(rustix::process::Signal::TERM);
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
