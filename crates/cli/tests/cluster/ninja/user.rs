//! Steps that go by their user's variables, name or rights.

use std::fs;

use super::Site;

impl Site {
    /// Builds with one more variable, and gives what was said.
    #[track_caller]
    fn kiln_with(&self, variable: &str) -> String {
        let words = [variable, env!("CARGO_BIN_EXE_kiln"), "ninja", "-C", "build"];
        let (succeeded, said) = self.run("env", &words);
        assert!(succeeded, "{said}");
        said
    }
}

#[test]
fn a_step_that_names_a_variable_of_the_users_has_it() {
    let site = Site::start();
    site.write("src/stamp.sh", "echo ${NUMBER:-0} >$1");
    site.describe(
        "build a: do ../src/stamp.sh\n  line = sh ../src/stamp.sh a\n\
         build b: do\n  line = echo $$NUMBER >b\n\
         build c: do\n  line = echo NUMBER $$UNSET $${KILN_CLUSTER:-cluster} >c",
    );
    let said = site.kiln_with("NUMBER=7");
    let made = ["build/a", "build/b", "build/c"].map(|it| site.read(it));
    assert_eq!(made, ["7\n", "7\n", "NUMBER cluster\n"]);
    assert!(said.contains("--env NUMBER"), "{said}");
    site.assert_settled();
}

#[test]
fn what_is_made_from_a_secret_variable_is_not_sent() {
    let site = Site::start();
    site.describe(
        "build a: do\n  line = echo $$API_TOKEN >a\n\
         build b: do a\n  line = echo `cat a` $${KILN_CLUSTER:+here} >b",
    );
    site.kiln_with("API_TOKEN=sword-fish");
    assert_eq!(site.read("build/b"), "sword-fish here\n");
}

#[test]
fn a_variable_of_the_image_keeps_its_step_on_the_cluster() {
    let site = Site::with_image(|root| {
        let folder = root.join(kiln_format::image::FOLDER);
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(kiln_format::image::ENV), "SDK=image\0").unwrap();
    });
    site.describe("build out: do\n  line = echo $$SDK >out");
    site.kiln_with("SDK=mine");
    assert_eq!(site.read("build/out"), "image\n");
}

#[test]
fn an_install_is_staged_in_a_scratch_folder_too() {
    let site = Site::start();
    for (name, scratch) in [("a", "/tmp"), ("b", "/dev/shm")] {
        site.describe(&format!(
            "build {name}: do\n  line = mkdir -p $$DESTDIR/live; echo >$$DESTDIR/live/app"
        ));
        let stage = tempfile::tempdir_in(scratch).unwrap();
        fs::remove_dir(&stage).unwrap();
        site.kiln_with(&format!("DESTDIR={}", stage.path().display()));
        assert!(stage.path().join("live/app").exists(), "{scratch}");
    }
}

#[test]
fn a_step_has_its_users_name_and_groups_and_the_name_of_the_machine() {
    let site = Site::with_image(|root| {
        kiln_test_modules::write_image(root, &["chgrp", "id", "uname", "whoami"]).unwrap();
        fs::create_dir_all(root.join("etc")).unwrap();
        fs::write(root.join("etc/passwd"), "kiln:x:1000:1000::/tmp:/bin/sh\n").unwrap();
    });
    site.write("build/group", "");
    site.write("build/group", &site.run("id", &["-gn"]).1);
    site.describe(
        "build user: do\n  line = whoami >user\nbuild host: do\n  line = uname -n >host\n\
         build number: do\n  line = id -u >number\n\
         build shared: do\n  line = touch shared; chgrp `cat group` shared",
    );
    assert!(site.compare_with_ninja(&[]).0);
    site.describe("build out: do\n  line = echo `uname` $${KILN_CLUSTER:-cluster} >out");
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "Linux cluster\n");
}

/// `docs/known-issues.md` has this.
#[test]
#[should_panic = "it lacked the variable"]
fn a_variable_that_no_script_spells_out_is_read() {
    let site = Site::start();
    site.describe("build out: do\n  line = end=BER; eval echo \\$$NUM$$end >out");
    site.kiln_with("NUMBER=7");
    assert_eq!(site.read("build/out"), "7\n", "it lacked the variable");
}
