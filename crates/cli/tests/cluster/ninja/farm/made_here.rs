//! What a step makes on this machine is never uploaded. The farm has it only if it makes the same bytes.

use std::{fs, os::unix::fs::PermissionsExt};

use rustix::process::Signal;

use super::{
    RULES, Site, build, remove,
    sending::{mark, stored},
    site,
};
use crate::harness::{Running, wait_until};

/// `made` comes from a script here, and `copy` from that, on the farm if it may go there.
fn describe(site: &Site, name: &str, script: &str) {
    site.write(&format!("src/{name}.sh"), script);
    site.describe(&format!(
        "rule here\n  command = sh $in\nbuild {name}.h: here ../src/{name}.sh\n\
        build {name}.copy: do {name}.h\n  line = cat {name}.h >{name}.copy"
    ));
}

#[test]
fn what_a_script_makes_from_a_private_file_is_never_stored() {
    let site = site();
    let names = [
        "src/public",
        "deep/er/a.key",
        "closed",
        "vault/in/notes",
        "../.ssh/id_rsa",
        "../keys/sign.key",
    ];
    let marks = mark(&site, &names);
    fs::set_permissions(site.path("closed"), PermissionsExt::from_mode(0o600)).unwrap();
    site.write(".kilnignore", "vault/");
    for (index, path) in names.iter().enumerate() {
        let name = format!("n{index}");
        describe(&site, &name, &format!("cat ../{path} >{name}.h"));
        let expected = if index == 0 { [1, 0, 0] } else { [0, 0, 1] };
        assert_eq!(build(&site, &[]), expected, "{path}");
        remove(&site, &format!("build/{name}.copy"));
        assert_eq!(build(&site, &["--no-cache"]), expected, "{path}, in a later build");
    }
    assert_eq!(stored(&site, &marks), ["src/public"]);
}

#[test]
fn it_spreads_to_undeclared_files_and_to_their_readers_until_they_are_made_anew() {
    let site = site();
    let marks = mark(&site, &["src/a.key"]);
    describe(&site, "a", "cat ../src/a.key >a.h; cat a.h >../src/side.h");
    assert_eq!(build(&site, &[]), [0, 0, 1]);
    let mut running = site.start_kiln(&["--list-files"]);
    let listed = running.finish().1;
    assert!(listed.contains("a.sh") && !listed.contains("side.h"), "{listed}");

    site.let_the_clock_tick();
    site.write("src/a.sh", "cat a.copy >a.h");
    assert_eq!(build(&site, &[]), [0, 0, 1]);
    site.let_the_clock_tick();
    site.write("src/a.sh", "echo plain >a.h");
    remove(&site, "build/a.copy");
    assert_eq!(build(&site, &[]), [1, 0, 0]);
    assert!(stored(&site, &marks).is_empty());
}

#[test]
fn a_key_is_followed_through_links() {
    let site = site();
    let marks = mark(&site, &["src/a.key", "../dotfiles/one"]);
    fs::create_dir_all(site.path("../.ssh")).unwrap();
    std::os::unix::fs::symlink("../dotfiles/one", site.path("../.ssh/id_rsa")).unwrap();
    for (name, script) in [("a", "ln ../src/a.key a.h"), ("b", "cat ../../.ssh/id_rsa >b.h")] {
        describe(&site, name, script);
        assert_eq!(build(&site, &[]), [0, 0, 1], "{script}");
    }
    assert!(stored(&site, &marks).is_empty());
}

#[test]
fn a_script_that_only_follows_a_private_step_is_private() {
    let site = site();
    let marks = mark(&site, &["src/a.key"]);
    site.write("src/a.sh", "mkdir t; cat ../src/a.key >t/scratch; touch stamp");
    site.write("src/b.sh", "cat t/scratch >b.h");
    site.describe(
        "rule here\n  command = sh $in\nbuild stamp: here ../src/a.sh\n\
        build b.h: here ../src/b.sh || stamp\nbuild b.copy: do b.h\n  line = cat b.h >b.copy",
    );
    assert_eq!(build(&site, &[]), [0, 0, 1]);
    assert!(stored(&site, &marks).is_empty());
}

#[test]
fn an_output_stays_here_after_a_touch_or_once_its_source_is_ignored() {
    let site = site();
    let marks = mark(&site, &["../.ssh/id_rsa", "src/notes"]);
    describe(&site, "a", "cat ../../.ssh/id_rsa >a.h");
    assert!(site.start_kiln(&["a.h"]).finish().0);
    site.let_the_clock_tick();
    let made = fs::read(site.path("build/a.h")).unwrap();
    fs::write(site.path("build/a.h"), made).unwrap();
    assert_eq!(build(&site, &[]), [0, 0, 1]);

    describe(&site, "b", "cat ../src/notes >b.h");
    assert!(site.start_kiln(&["b.h"]).finish().0);
    site.write(".kilnignore", "notes");
    assert_eq!(build(&site, &[]), [0, 0, 1]);
    assert!(stored(&site, &marks).is_empty());
}

#[test]
fn what_ninja_made_is_used_there_only_if_nothing_private_went_into_it() {
    let site = site();
    describe(&site, "a", "cat ../src/a.key >a.h || echo plain >a.h");
    assert!(site.ninja(&["a.h"]).0);
    assert_eq!(build(&site, &[]), [1, 0, 0]);

    let marks = mark(&site, &["src/a.key"]);
    remove(&site, "build/a.h");
    site.let_the_clock_tick();
    assert!(site.ninja(&["a.h"]).0);
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0 && running.stderr().contains("could not make the same"));
    assert!(stored(&site, &marks).is_empty());
}

/// `inc/a.h` is undeclared, and comes from a key far from the project. The script ends with `last`.
fn describe_undeclared(site: &Site, header: &str, last: &str) {
    let script = format!("mkdir -p inc; cat ../../keys/sign.key >{header}; touch stamp; {last}");
    site.write("src/a.sh", &script);
    site.describe(&format!(
        "rule here\n  command = sh $in\nbuild stamp: here ../src/a.sh\n\
        build a.copy: do\n  line = cat {header} >a.copy"
    ));
}

#[test]
fn an_undeclared_file_stays_here_whatever_ran_its_script() {
    let site = site();
    let marks = mark(&site, &["../keys/sign.key"]);
    let kill = || {
        let mut running = site.start_kiln(&["stamp"]);
        wait_until("the script has written", || fs::exists(site.path("build/stamp")).unwrap());
        running.signal(Signal::KILL);
        site.write("build/go", "");
        running.finish();
    };
    let ways: [(&str, &dyn Fn()); 4] = [
        ("", &|| assert!(site.ninja(&["stamp"]).0)),
        ("", &|| _ = site.kiln(&["--strategy", "local", "stamp"])),
        ("exit 1", &|| _ = site.kiln_fails(&["stamp"])),
        ("until [ -e go ]; do sleep 0.01; done", &kill),
    ];
    for (index, (last, make)) in ways.into_iter().enumerate() {
        for header in [format!("inc/{index}.h"), format!("../src/{index}.h")] {
            for name in ["stamp", "go", "a.copy"] {
                _ = fs::remove_file(site.path(&format!("build/{name}")));
            }
            describe_undeclared(&site, &header, last);
            make();
            assert_eq!(build(&site, &["a.copy"]), [0, 0, 1], "{header}");
            assert!(stored(&site, &marks).is_empty(), "{header}");
        }
    }
}

#[test]
fn an_output_stays_here_in_a_renamed_folder_and_if_no_edge_leads_to_its_key() {
    let site = site();
    let marks = mark(&site, &["../keys/sign.key"]);
    describe(&site, "a", "cat ../../keys/sign.key >../scratch; echo >a.h");
    assert!(site.start_kiln(&["a.h"]).finish().0);
    describe(&site, "b", "cat ../scratch >b.h");
    assert!(site.start_kiln(&["b.h"]).finish().0);
    assert_eq!(build(&site, &[]), [0, 0, 1]);

    remove(&site, "build/b.copy");
    fs::rename(site.path("build"), site.path("other")).unwrap();
    fs::remove_file(site.path("scratch")).unwrap();
    assert_eq!(build_in_other(&site, &[]), [0, 0, 1]);
    assert!(stored(&site, &marks).is_empty());
}

/// Builds in `other`, a second build folder beside `build`, and gives the same counts.
fn build_in_other(site: &Site, args: &[&str]) -> [u64; 3] {
    let folder = site.path("other");
    let common = ["ninja", "--json", "--remote=do", "--image", &site.image, "-C", &folder];
    let mut command = site.cluster.command(&[&common, args].concat());
    super::tally(&Running::start(site.surround(&mut command)).ok())
}

#[test]
fn an_undeclared_file_stays_here_when_another_build_folder_reads_it() {
    let site = site();
    let marks = mark(&site, &["../keys/sign.key"]);
    describe_undeclared(&site, "../src/side.h", "");
    site.write("other/build.ninja", &site.read("build/build.ninja"));
    site.kiln(&["stamp"]);
    assert_eq!(build_in_other(&site, &["a.copy"]), [0, 0, 1]);
    assert!(stored(&site, &marks).is_empty());
}

#[test]
fn the_farms_precompiled_header_replaces_only_one_whose_inputs_are_all_known() {
    let site = site();
    site.write("src/a.c", "int a;");
    site.write("src/all.h", "#include \"nested.h\"\n");
    for (flags, depfile, edit, expected) in [
        ("-MD -MF all.d", "depfile = all.d", None, [1, 0, 0]),
        ("", "", Some("int new_name = 1;"), [0, 0, 1]),
    ] {
        site.write("src/nested.h", "int old_name = 1;");
        site.describe(&format!(
            "build all.h.gch: do ../src/all.h\n  line = gcc {flags} -c ../src/all.h -o all.h.gch\n  {depfile}\n\
            build a.o: do ../src/a.c | all.h.gch\n  line = gcc -include all.h -c ../src/a.c -o a.o"
        ));
        assert!(site.ninja(&["all.h.gch"]).0);
        edit.inspect(|it| site.write("src/nested.h", it));
        assert_eq!(super::tally(&super::tools::build_with_own_tools(&site, "build")), expected);
        let object = fs::read(site.path("build/a.o")).unwrap();
        assert!(String::from_utf8_lossy(&object).contains("old_name"));
        remove(&site, "build/a.o");
    }
}

#[test]
fn a_generated_header_reaches_a_compile_through_a_chain_of_replays() {
    let site = site();
    site.write("src/a.c", "cat declared.h side.h >$1");
    site.write("src/words", "words");
    // The image has no `tr`, so that step is replayed with this machine's tools.
    site.describe(&format!(
        "{RULES}rule here\n  command = $line\n\
        build first: here ../src/words\n  line = tr w W <../src/words >first\n\
        build declared.h: here first\n  line = cat list >declared.h\n  rspfile = list\n  rspfile_content = Words\n\
        build stamp: here first\n  line = cat first >side.h; touch stamp\n\
        build headers: phony declared.h stamp\nbuild a.o: cc ../src/a.c || headers"
    ));
    assert_eq!((build(&site, &[]), &*site.read("build/a.o")), ([1, 0, 0], "WordsWords"));

    // A later build knows what the farm has made, and replays nothing.
    remove(&site, "build/a.o");
    let job = crate::harness::text(&site.start_kiln(&[]).ok()["job"]);
    assert!(!site.cluster.kiln(&["tasks", &job]).ok().to_string().contains("(replay)"));
}

#[test]
fn a_source_that_is_saved_between_two_builds_is_sent_whichever_tool_ran_the_first() {
    let site = site();
    site.write("src/a", "first");
    // The log has the time of its output, which says little of when it began and ended.
    site.describe("build out: do ../src/a\n  line = sleep 0.2; cat ../src/a >out\n  restat = 1");
    let tools: [&dyn Fn(); 3] =
        [&|| assert!(site.ninja(&[]).0), &|| _ = site.kiln(&["--local", "do"]), &|| {
            _ = site.kiln(&[])
        }];
    for (index, tool) in tools.into_iter().enumerate() {
        tool();
        site.let_the_clock_tick();
        site.write("src/a", &index.to_string());
        for _ in 0..2 {
            assert_eq!(build(&site, &["--no-cache"]), [1, 0, 0], "{index}");
            remove(&site, "build/out");
        }
    }
}

#[test]
fn a_step_that_is_kept_here_is_not_replayed_and_only_upload_sends_its_output() {
    let site = site();
    site.write("src/a.c", "cat a.h >$1");
    site.describe(&format!(
        "{RULES}build a.h: do\n  line = echo 1 >a.h\nbuild a.o: cc ../src/a.c | a.h"
    ));
    let said = site.kiln_fails(&["--local", "a.h"]);
    assert!(said.contains("may run only here") && said.contains("--upload"), "{said}");
    assert_eq!(build(&site, &["--local", "a.h", "--upload", "*.h"]), [1, 0, 0]);
    remove(&site, "build/a.o");
    site.write(".kiln-remote", "--upload=a.h");
    assert_eq!(build(&site, &["--local", "a.h", "--no-cache"]), [1, 0, 0]);
}

#[test]
fn a_named_step_may_replace_an_output_that_was_made_here_but_runs_here_to_read_it() {
    let site = site();
    let marks = mark(&site, &["src/a.key"]);
    for (line, expected) in [("echo new >out", [1, 0, 0]), ("echo new >>out", [0, 0, 1])] {
        site.describe("build out: do\n  line = cat ../src/a.key >out");
        site.kiln(&["--local", "do"]);
        site.describe(&format!("build out: do\n  line = {line}"));
        assert_eq!(build(&site, &[]), expected, "{line}");
    }
    assert_eq!(fs::read(site.path("build/out")).unwrap(), [&marks[0].1, &b"new\n"[..]].concat());
    assert!(stored(&site, &marks).is_empty());
}

#[test]
fn an_object_that_ninja_compiled_is_used_there_unless_it_embeds_a_key() {
    let site = site();
    let marks = mark(&site, &["src/a.key"]);
    site.write("src/plain.s", ".byte 1\n");
    site.write("src/embeds.s", ".incbin \"../src/a.key\"\n");
    site.describe(
        "rule as\n  command = as $in -o $out\nbuild plain.o: as ../src/plain.s\n\
        build embeds.o: as ../src/embeds.s\nbuild one: do plain.o\n  line = cat plain.o >one\n\
        build two: do embeds.o\n  line = cat embeds.o >two",
    );
    assert!(site.ninja(&["plain.o", "embeds.o"]).0);
    assert_eq!([build(&site, &["one"]), build(&site, &["two"])], [[1, 0, 0], [0, 0, 1]]);
    assert!(stored(&site, &marks).is_empty());
}
