//! A step that Ninja would not run, and that Kiln runs from its own doubt, costs the user nothing.

use std::{fs, path::Path, time::Duration};

use super::Site;
use crate::harness::wait_until;

impl Site {
    /// Edits a file, later than any write before it.
    pub(super) fn edit(&self, name: &str, text: &str) {
        assert!(self.run("sleep", &["0.05"]).0);
        self.write(name, text);
    }

    /// Has Kiln doubt every step in each way, after a first build by Ninja, and checks after each.
    #[track_caller]
    fn doubt(&self, args: &[&str], check: impl Fn()) {
        for way in
            ["after Ninja", "another variable", "no memory", "another variable", "as at first"]
        {
            if way == "no memory" {
                fs::remove_dir_all(self.cluster.path("cache")).unwrap();
            }
            let more = if way == "another variable" { &["--env", "A=1"][..] } else { &[] };
            self.kiln(&[args, more].concat());
            check();
            assert!(self.ninja(&["-n"]).1.contains("no work to do"), "{way}");
        }
    }
}

#[test]
fn unpacked_sources_keep_their_edits() {
    let site = Site::start();
    let cases = [
        ("../third", "", ""),
        ("third", "", ""),
        ("third", "console", ""),
        ("third", "", "cat ../src/.git/HEAD"),
    ];
    for (folder, pool, more) in cases {
        _ = fs::remove_dir_all(site.path(""));
        ["src/lib/a", "src/lib/b", "src/url", "src/.git/HEAD"]
            .iter()
            .for_each(|it| site.write(it, "upstream"));
        site.describe(&format!(
            "build stamp: do ../src/url\n  pool = {pool}\n  \
               line = rm -rf {folder}; cp -r ../src/lib {folder}; touch stamp; {more}"
        ));
        assert!(site.ninja(&[]).0);
        let [edited, added] = ["a", "mine"].map(|it| format!("build/{folder}/{it}"));
        let check = || assert_eq!([site.read(&edited), site.read(&added)], ["mine"; 2]);
        [&edited, &added].iter().for_each(|it| site.edit(it, "mine"));
        site.doubt(&[], check);
        site.edit(&format!("build/{folder}/b"), "later");
        site.kiln(&[]);
        check();
        assert_eq!(site.read(&format!("build/{folder}/b")), "later");
        site.assert_settled();

        site.edit("src/url", "another");
        site.kiln(&[]);
        assert!(!Path::new(&site.path(&added)).exists(), "Ninja would have unpacked it again");
    }
}

#[test]
fn no_patch_is_applied_twice() {
    let site = Site::start();
    let patches = [
        "echo more >>../src/a",
        "read x <../src/a; echo more $$x >../src/a",
        "cmp ../src/a ../src/b && echo new >../src/a",
    ];
    for (patch, args) in
        patches.into_iter().flat_map(|it| [(it, &[][..]), (it, &["--local", "stamp"])])
    {
        _ = fs::remove_dir_all(site.path(""));
        ["src/a", "src/b"].iter().for_each(|it| site.write(it, "old\n"));
        site.describe(&format!(
            "build stamp: do ../src/b\n  line = {patch} && touch stamp\n\
             build out: do stamp\n  line = cp ../src/a out"
        ));
        assert!(site.ninja(&[]).0);
        let expected = site.contents();
        site.doubt(args, || assert_eq!(site.contents(), expected, "{patch}"));
        site.assert_settled();
    }
}

#[test]
fn an_undeclared_input_renews_undeclared_outputs_and_repeats_no_patch() {
    let site = Site::start();
    ["src/a", "src/b", "src/patched"].iter().for_each(|it| site.write(it, "old\n"));
    site.describe(
        "build stamp: do ../src/b\n  line = cp ../src/a ../src/copy; mkdir -p gen; \
           (dd if=/dev/urandom count=1; cat ../src/a) >gen/dated; \
           echo more >>../src/patched; touch stamp",
    );
    assert!(site.ninja(&[]).0);
    for text in ["after Ninja", "after Kiln"] {
        site.edit("src/a", text);
        site.kiln(&[]);
        assert_eq!([site.read("src/copy"), site.read("src/patched")], [text, "old\nmore\n"]);
        assert!(fs::read(site.path("build/gen/dated")).unwrap().ends_with(text.as_bytes()));
        site.assert_settled();
    }
}

#[test]
fn a_stale_step_that_cannot_run_twice_fails_each_build_until_the_user_has_chosen() {
    change_the_input_of_a_patch(true);
}

#[test]
fn a_stale_patch_that_only_ninja_has_run_fails_the_build_too() {
    change_the_input_of_a_patch(false);
}

fn change_the_input_of_a_patch(is_after_kiln: bool) {
    let site = Site::start();
    let pause = if is_after_kiln { "" } else { "sleep 0.02; " };
    for patch in ["read x <a; echo `cat input` $$x >a", "cmp a b && echo `cat input` old >a"] {
        _ = fs::remove_dir_all(site.path(""));
        ["src/a", "src/b", "src/input"].iter().for_each(|it| site.write(it, "old\n"));
        site.describe(&format!(
            "build stamp: do ../src/b\n  line = (cd ../src; cp input copy; {pause}{patch}) && touch stamp"
        ));
        let began = std::time::Instant::now();
        assert!(site.ninja(&[]).0);
        if is_after_kiln {
            site.kiln(&[]);
        } else {
            // Ninja's log dates a step's end only to within its duration, and a tick of the clock.
            std::thread::sleep(began.elapsed() + Duration::from_millis(30));
        }
        site.edit("src/input", "new\n");
        for _ in 0..2 {
            assert!(
                site.kiln_fails(&[]).contains("remove stamp to run the step in full, or touch")
            );
        }
        site.edit("build/stamp", "");
        site.kiln(&[]);
        assert_eq!([site.read("src/a"), site.read("src/copy")], ["old old\n", "old\n"]);
        site.assert_settled();
    }
}

impl Site {
    /// Has Ninja pack and unpack a file. Then edits both that, which nothing declares, and the result.
    pub(super) fn edit_both_ends(&self, unpack: &str) {
        self.edit_both_ends_after(Duration::ZERO, unpack);
    }

    /// The same, in sources that are `age` old when Ninja starts.
    pub(super) fn edit_both_ends_after(&self, age: Duration, unpack: &str) {
        _ = fs::remove_dir_all(self.path(""));
        ["src/a", "src/version", "src/.git/HEAD"].iter().for_each(|it| self.write(it, "old"));
        self.describe(&format!(
            "build pack: do ../src/version\n  line = cp ../src/a pack\nbuild alias: phony pack\n\
             build stamp: do alias\n  line = {}",
            unpack.replace("UNPACK", "rm -rf lib; mkdir lib; cp pack lib/a; touch stamp")
        ));
        std::thread::sleep(age);
        assert!(self.ninja(&[]).0);
        self.edit("build/lib/a", "mine");
        self.write("src/a", "new");
    }
}

/// The text of the copy whose path follows `words`, at the end of a line.
#[track_caller]
pub(super) fn saved(said: &str, words: &str) -> String {
    let copy = said.split(words).nth(1).and_then(|it| it.lines().next());
    fs::read_to_string(copy.expect(said)).unwrap()
}

#[test]
fn what_follows_a_recheck_is_only_rechecked_in_later_builds_too() {
    let site = Site::start();
    site.edit_both_ends("UNPACK");
    site.kiln(&["pack"]);
    assert!(site.ninja(&[]).0);
    assert_eq!(site.read("build/lib/a"), "mine", "Ninja unpacked over the edit");
    for _ in 0..2 {
        assert!(site.kiln_fails(&[]).contains("build/lib/a"));
        assert_eq!(site.read("build/lib/a"), "mine");
        fs::remove_dir_all(site.cluster.path("cache")).unwrap();
    }
    site.kiln_fails(&["no-such-target"]);
    assert!(site.ninja(&[]).0 && site.read("build/lib/a") == "mine");
    fs::remove_file(site.path("build/stamp")).unwrap();
    assert!(site.ninja(&[]).0 && site.read("build/lib/a") == "new");
}

#[test]
fn a_step_on_this_machine_unpacks_over_no_edit_until_its_output_is_removed() {
    let site = Site::start();
    for unpack in ["UNPACK\n  pool = console", "set -e; cat ../src/.git/HEAD; UNPACK"] {
        site.edit_both_ends(unpack);
        for _ in 0..2 {
            assert!(site.kiln_fails(&[]).contains("build/lib/a"));
            assert_eq!(site.read("build/lib/a"), "mine");
        }
        fs::remove_file(site.path("build/stamp")).unwrap();
        site.kiln(&[]);
        assert_eq!(site.read("build/lib/a"), "new");
        site.assert_settled();
    }
}

#[test]
fn an_undeclared_input_that_breaks_a_step_fails_the_build_and_leaves_ninja_as_it_was() {
    let site = Site::start();
    ["src/a", "src/script"].iter().for_each(|it| site.write(it, "echo good"));
    site.describe("build out: do ../src/a\n  line = sh ../src/script >out");
    assert!(site.ninja(&[]).0);
    for _ in ["after Ninja", "after Kiln"] {
        site.edit("src/script", "echo bad; exit 1");
        site.kiln_fails(&[]);
        assert!(site.ninja(&[]).0 && site.read("build/out") == "good\n");
        site.edit("src/script", "echo good");
        site.kiln(&[]);
    }
}

#[test]
fn an_edited_output_is_saved_before_it_is_made_again() {
    let site = Site::start();
    site.describe("build out: do\n  line = echo made >out");
    for (args, text) in [(&[][..], "mine"), (&["--local", "out"], "mine too")] {
        site.kiln(args);
        site.write("build/out", text);
        let mut running = site.start_kiln(args);
        assert!(running.finish().0);
        assert_eq!(saved(&running.stderr(), "the old file is now "), text);
        assert_eq!(site.read("build/out"), "made\n");
    }
}

#[test]
fn a_change_by_a_target_that_is_not_wanted_is_noticed() {
    let site = Site::start();
    ["src/a", "src/table"].iter().for_each(|it| site.write(it, "old\n"));
    site.describe(
        "build app: do ../src/a\n  line = cp ../src/table app; echo >side\n\
         build update: do app\n  line = echo new >../src/table\n\
         build tidy: do app\n  line = rm side\ndefault app",
    );
    for target in ["update", "tidy"] {
        site.kiln(&[target]);
        site.kiln(&[]);
        assert_eq!([site.read("build/app"), site.read("build/side")], ["new\n", "\n"]);
    }
}

#[test]
fn a_step_that_only_makes_a_folder_outside_does_not_have_it_unpacked_again() {
    let site = Site::start();
    site.write("src/lib/a", "upstream");
    site.describe(
        "build made: do\n  line = mkdir -p ~/third; touch made\n\
         build stamp: do made ../src/lib/a\n  line = rm -r ~/third; cp -r ../src/lib ~/third; touch stamp",
    );
    fs::create_dir(site.path("../third")).unwrap();
    site.kiln(&[]);
    site.edit("../third/mine", "mine");
    site.doubt(&[], || assert_eq!(site.read("../third/mine"), "mine"));
}

/// Saves a private file that has `old`, after a step has read it and before that ends.
fn check_a_save_during_a_local_step(text: &str) {
    let site = Site::start();
    ["src/a", "src/.env"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build out: do ../src/a\n  line = cat ../src/.env >out && \
           until [ `cat ../src/.env` != old ]; do sleep 0.01; done",
    );
    let running = site.start_kiln(&[]);
    let out = site.path("build/out");
    wait_until("it has read the file", || fs::read(&out).is_ok_and(|it| it == b"old"));
    site.write("src/.env", text);
    running.ok();
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), text, "the save was missed");
}

#[test]
fn a_file_that_is_saved_while_a_step_runs_here_makes_that_stale() {
    check_a_save_during_a_local_step("new");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the save was missed"]
fn a_line_that_is_added_while_a_step_runs_here_makes_that_stale() {
    check_a_save_during_a_local_step("older");
}

#[test]
fn a_check_that_ninja_ran_fails_once_its_undeclared_input_is_broken() {
    let site = Site::start();
    site.write("src/check", "true");
    site.describe("build stamp: do\n  line = sh ../src/check && touch stamp");
    assert!(site.ninja(&[]).0);
    site.write("src/check", "false");
    let later = std::time::SystemTime::now() + Duration::from_secs(5);
    std::fs::File::open(site.path("src/check")).unwrap().set_modified(later).unwrap();
    site.kiln_fails(&[]);
}

#[test]
fn a_stamp_that_is_newer_than_the_log_says_is_no_reason_to_unpack_again() {
    let site = Site::start();
    site.write("src/a", "upstream");
    site.describe("build stamp: do ../src/a\n  line = mkdir -p lib; cp ../src/a lib; touch stamp");
    assert!(site.ninja(&[]).0);
    site.edit("build/lib/a", "mine");
    assert!(site.run("touch", &["-d", "1 hour", "build/stamp"]).0);
    site.kiln(&["--local", "stamp"]);
    assert_eq!(site.read("build/lib/a"), "mine");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "it was patched twice"]
fn a_step_on_this_machine_repeats_no_patch_when_its_input_has_changed() {
    let site = Site::start();
    site.edit_both_ends("echo more >>../src/patched; touch stamp\n  pool = console");
    site.start_kiln(&[]).finish();
    assert_eq!(site.read("src/patched"), "more\n", "it was patched twice");
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "the variable was missed"]
fn a_patch_follows_a_new_variable() {
    let site = Site::start();
    site.write("src/a", "old\n");
    site.describe("build stamp: do || ../src/a\n  line = echo $$A >>../src/a; touch stamp");
    site.kiln(&["--env", "A=1"]);
    let succeeded = site.start_kiln(&["--env", "A=2"]).finish().0;
    assert!(!succeeded || site.read("src/a").contains('2'), "the variable was missed");
}

#[test]
fn edits_stay_although_a_later_step_has_passed_over_them_or_they_only_cut_a_file_short() {
    let site = Site::start();
    ["src/lib/a", "src/lib/b"].iter().for_each(|it| site.write(it, "upstream"));
    site.describe(
        "build s/unpack: do ../src/lib/a\n  line = rm -rf lib; cp -r ../src/lib lib; touch s/unpack\n\
         build s/prepare: do s/unpack\n  line = chmod -R u+w lib; touch s/prepare",
    );
    site.kiln(&[]);
    let edits = [("build/lib/a", "mine"), ("build/lib/b", "up"), ("build/lib/new", "mine")];
    edits.iter().for_each(|it| site.edit(it.0, it.1));
    site.doubt(&[], || edits.iter().for_each(|it| assert_eq!(site.read(it.0), it.1)));
    site.assert_settled();
}

#[test]
fn what_another_target_has_put_in_an_output_is_saved_before_that_is_made_again() {
    let site = Site::start();
    site.write("src/seed", "old\n");
    site.describe(
        "build db: do\n  line = cp ../src/seed db\nbuild play: do db\n  line = echo mine >db\ndefault db",
    );
    site.kiln(&["play"]);
    site.edit("src/seed", "new\n");
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0);
    assert_eq!(saved(&running.stderr(), "the old file is now "), "mine\n");
    assert_eq!(site.read("build/db"), "new\n");
}

#[test]
fn a_new_mode_is_no_edit() {
    let site = Site::start();
    ["src/a", "src/b"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build stamp: do ../src/b\n  line = cp ../src/a ../src/copy; touch stamp\n\
         build mode: do stamp\n  line = sleep 0.1; chmod g+w ../src/copy; touch mode",
    );
    assert!(site.ninja(&[]).0);
    site.edit("src/a", "new");
    site.kiln(&[]);
    assert_eq!(site.read("src/copy"), "new");
}

#[test]
fn a_step_that_gave_up_on_the_cluster_is_not_run_here_for_nothing() {
    let site = Site::start();
    ["src/a", "src/b", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "old"));
    site.describe(
        "build out: do ../src/b\n  line = test -e ../src/HEAD; \
           cat ../src/.git/HEAD >out && cd ../src && rm a && cp b a",
    );
    assert!(site.ninja(&[]).0);
    site.edit("src/a", "mine");
    site.write("src/unrelated", "");
    site.kiln(&[]);
    assert_eq!(site.read("src/a"), "mine");
    site.edit("src/.git/HEAD", "new");
    assert!(site.kiln_fails(&[]).contains("src/a"));
    assert_eq!(site.read("src/a"), "mine");
}

#[test]
fn an_edit_to_a_patched_file_is_no_reason_to_patch_again_but_one_to_the_patch_is() {
    let site = Site::start();
    ["src/a", "src/b", "src/.git/HEAD"].iter().for_each(|it| site.write(it, "old\n"));
    site.write("src/x.patch", "cat .git/HEAD; cmp lib.c b && echo new >lib.c");
    site.write("src/lib.c", "old\n");
    site.describe(
        "build stamp/x-patch: do ../src/a\n  line = (cd ../src; sh x.patch) && touch stamp/x-patch",
    );
    assert!(site.ninja(&[]).0);
    for text in ["after Ninja", "after Kiln"] {
        site.edit("src/lib.c", text);
        site.kiln(&[]);
        site.assert_settled();
    }
    site.edit("src/x.patch", "cat .git/HEAD && echo newer >lib.c");
    assert!(site.kiln_fails(&[]).contains("a second time"));
    assert_eq!(site.read("src/lib.c"), "after Kiln");
}

#[test]
fn two_build_folders_can_write_the_same_files() {
    let site = Site::start();
    site.write("src/main", "");
    let edge = "build ../src/game: do ../src/main\n  line = cp flags ../src/game; cp ../src/art ../src/copy\n";
    for folder in ["debug", "release"] {
        site.write(&format!("{folder}/flags"), folder);
        site.write(&format!("{folder}/build.ninja"), &[super::RULE, edge].concat());
    }
    for (folder, art) in [("debug", "1"), ("release", "2"), ("debug", "3")] {
        site.write("src/art", art);
        site.kiln(&["-C", &site.path(folder)]);
        assert_eq!([site.read("src/game"), site.read("src/copy")], [folder, art]);
    }
}

#[test]
fn what_kiln_wrote_is_no_edit_once_its_cache_is_cleared() {
    let site = Site::start();
    site.write("src/b", "");
    site.describe("build stamp: do ../src/b\n  line = cp ../src/a ../src/copy; touch stamp");
    for text in ["1", "2", "3"] {
        site.edit("src/a", text);
        site.kiln(&[]);
        assert_eq!(site.read("src/copy"), text);
        fs::remove_dir_all(site.cluster.path("cache")).unwrap();
    }
}
