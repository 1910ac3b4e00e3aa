//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use super::Site;

#[test]
#[should_panic = "out\"] differ"]
fn a_listing_has_ninjas_log() {
    let site = Site::start();
    site.describe("build a: do\n  line = touch a\nbuild out: do a\n  line = echo .*_log >out");
    site.assert_same_as_ninja(&[]);
}

#[test]
#[should_panic = "out\"] differ"]
fn an_encoded_path_of_home_is_the_real_one() {
    let site = Site::start();
    site.describe("build out: do\n  line = echo ~ | dd conv=ucase status=none >out");
    site.assert_same_as_ninja(&[]);
}

#[test]
#[should_panic = "it was taken for an edit"]
fn what_ninja_wrote_for_another_build_folder_is_no_edit() {
    let site = Site::start();
    site.write("src/a", "");
    site.describe("build stamp: do ../src/a\n  line = cp flags ../src/copy; touch stamp");
    site.write("other/build.ninja", &site.read("build/build.ninja"));
    site.write("build/flags", "1");
    site.kiln(&[]);
    site.edit("other/flags", "2");
    assert!(site.run("ninja", &["-C", "other"]).0);
    site.edit("build/flags", "3");
    assert!(site.start_kiln(&[]).finish().0, "it was taken for an edit");
}

#[test]
#[should_panic = "the removal was missed"]
fn a_step_that_asks_git_follows_a_removal_after_ninja() {
    let site = Site::start();
    ["src/a", "src/extra", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "x"));
    site.describe("build out: do ../src/a\n  line = cat ../src/.git/HEAD ../src/extra >out || :");
    assert!(site.ninja(&[]).0 && site.run("sh", &["-c", "sleep 0.05; rm src/extra"]).0);
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "x", "the removal was missed");
}

#[test]
#[should_panic = "the edit was missed"]
fn a_step_that_asks_git_follows_the_files_that_git_reads() {
    let site = Site::start();
    site.write("build/.git/index", "tracked");
    site.describe("build out: do\n  line = name=`cat .git/index` && cp $$name out");
    for text in ["clean", "dirty"] {
        site.edit("build/tracked", text);
        site.kiln(&[]);
        assert_eq!(site.read("build/out"), text, "the edit was missed");
    }
}

#[test]
#[should_panic = "the edit was missed"]
fn an_edit_while_ninja_runs_a_patch_is_noticed() {
    let site = Site::start();
    ["src/a", "src/b", "src/input"].iter().for_each(|it| site.write(it, "old\n"));
    site.describe(
        "build stamp: do ../src/b\n  line = cat ../src/input >>../src/a; \
           until [ -e go ]; do sleep 0.01; done; touch stamp",
    );
    let user = "ninja -C build & while cmp -s src/a src/b; do sleep 0.01; done; \
                echo new >src/input; touch build/go; wait $!";
    assert!(site.run("sh", &["-c", user]).0);
    let succeeded = site.start_kiln(&[]).finish().0;
    assert!(!succeeded || site.read("src/a").contains("new"), "the edit was missed");
}

#[test]
#[should_panic = "it was cancelled"]
fn a_running_step_may_finish_after_a_failure_however_many_wait() {
    let site = Site::start();
    let edge = |it| format!("build out{it}: do\n  line = sleep 60; touch out{it}\n");
    let edges = String::from_iter((0..70).map(edge));
    site.describe(&format!(
        "build bad: do\n  line = exit 1\nbuild last: do bad\n  line = :\n{edges}"
    ));
    site.kiln_fails(&[]);
    assert!(site.run("sh", &["-c", "ls build/out*"]).0, "it was cancelled");
}
#[test]
#[should_panic = "Ninja unpacked over the edit"]
fn ninja_keeps_an_edit_after_a_build_that_was_killed_between_rechecks() {
    let site = Site::start();
    site.edit_both_ends("cmp pack ../src/version || sleep $${CCACHE_DISABLE}00; UNPACK");
    let mut running = site.start_kiln(&[]);
    crate::harness::wait_until("the first recheck is written", || {
        site.read("build/pack") == "new" && running.stderr().contains("[1/")
    });
    running.signal(rustix::process::Signal::KILL);
    assert!(!running.finish().0 && site.ninja(&[]).0);
    assert_eq!(site.read("build/lib/a"), "mine", "Ninja unpacked over the edit");
}

#[test]
#[should_panic = "the time was missed"]
fn a_side_output_follows_a_comparison_of_times() {
    let site = Site::start();
    site.write("src/a", "");
    site.edit("src/b", "");
    site.describe("build stamp: do\n  line = ls -t ../src/a ../src/b >order; touch stamp");
    site.kiln(&[]);
    site.edit("src/a", "");
    site.kiln(&[]);
    assert!(site.read("build/order").starts_with("../src/a"), "the time was missed");
}
