//! What a step on this machine makes from a private file stays here, though nothing names that file.

use std::{fs, os::unix::fs::PermissionsExt};

use super::{
    Site, build, remove,
    sending::{mark, stored},
    site,
};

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
    let names = ["src/public", "deep/er/a.key", "closed", "vault/in/notes", "../.ssh/id_rsa"];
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
    let mut running = site.start_kiln(&["--list-files", "--dir", &site.path("src")]);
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
fn what_ninja_made_is_sent_only_if_the_project_has_nothing_private() {
    let site = site();
    describe(&site, "a", "cat ../src/a.key >a.h || echo plain >a.h");
    assert!(site.ninja(&["a.h"]).0);
    assert_eq!(build(&site, &[]), [1, 0, 0]);

    let marks = mark(&site, &["src/a.key"]);
    remove(&site, "build/a.h");
    site.let_the_clock_tick();
    assert!(site.ninja(&["a.h"]).0);
    let mut running = site.start_kiln(&[]);
    assert!(running.finish().0 && running.stderr().contains("while Kiln was not watching"));
    assert!(stored(&site, &marks).is_empty());
}

#[test]
#[should_panic = "the key was stored"]
fn an_undeclared_file_that_ninja_made_from_a_key_stays_here() {
    let site = site();
    let marks = mark(&site, &["src/a.key"]);
    site.write("src/a.sh", "mkdir inc; cat ../src/a.key >inc/a.h; touch stamp");
    site.describe(
        "rule here\n  command = sh $in\nbuild stamp: here ../src/a.sh\n\
        build a.copy: do\n  line = cat inc/a.h >a.copy",
    );
    assert!(site.ninja(&["stamp"]).0);
    build(&site, &["--dir", &site.path("build")]);
    assert!(stored(&site, &marks).is_empty(), "the key was stored");
}

#[test]
fn an_object_that_ninja_compiled_is_sent_unless_its_source_embeds_files() {
    let site = site();
    site.write("src/a.key", "key");
    site.write("src/plain.s", ".byte 1\n");
    site.write("src/embeds.s", ".incbin \"../src/a.key\"\n");
    site.describe(
        "rule as\n  command = as $in -o $out\nbuild plain.o: as ../src/plain.s\n\
        build embeds.o: as ../src/embeds.s\nbuild one: do plain.o\n  line = cat plain.o >one\n\
        build two: do embeds.o\n  line = cat embeds.o >two",
    );
    assert!(site.ninja(&["plain.o", "embeds.o"]).0);
    assert_eq!([build(&site, &["one"]), build(&site, &["two"])], [[1, 0, 0], [0, 0, 1]]);
}
