//! The permissions that steps see and leave.

use super::Site;

fn sh(site: &Site, script: &str) -> String {
    let (succeeded, said) = site.run("sh", &["-ec", script]);
    assert!(succeeded, "{said}");
    said
}

#[test]
fn a_copy_has_the_permissions_of_its_source() {
    let site = Site::start();
    site.write("src/a", "text");
    sh(&site, "chmod 440 src/a");
    site.describe(
        "build out: do ../src/a\n  line = cp ../src/a out\n\
         build key: do\n  line = echo made >key; chmod 640 key\n\
         build copy: do key\n  line = cp key copy",
    );
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
}

#[test]
fn all_of_a_mode_that_a_step_sets_comes_back() {
    let site = Site::start();
    site.write("src/old/a", "text");
    site.describe(
        "build shut/a: do\n  line = chmod 700 shut; : >shut/a\n\
         build odd: do\n  line = : >odd; chmod 2755 odd; mkdir -m 1777 all; chmod 750 ../src/old",
    );
    assert!(site.assert_same_as_ninja(&[]));
}

#[test]
fn an_old_output_keeps_its_mode_unless_its_step_sets_one() {
    let site = Site::start();
    for mode in ["666", "644", "640", "u+r", "644", "444", "755"] {
        let clear = if mode == "u+r" { ":" } else { "rm -f out" };
        site.describe(&format!(
            "build out: do\n  line = {clear}; echo {mode} >out; chmod {mode} out"
        ));
        assert!(site.assert_same_as_ninja(&[]), "{mode}");
    }
}

#[test]
fn a_step_has_the_users_umask_and_a_compile_is_shared_all_the_same() {
    let site = Site::with_image(|root| {
        std::fs::copy(root.join("bin/cp"), root.join("bin/cc")).unwrap();
    });
    let build = |umask| {
        site.write("src/a", "text");
        site.describe(
            "build a.o: do ../src/a\n  line = /bin/cc ../src/a a.o\n\
             build open shut: do\n  line = : >open; : >shut; chmod 755 open",
        );
        let kiln = env!("CARGO_BIN_EXE_kiln");
        let said =
            sh(&site, &format!("umask {umask}; chmod -R =rwX .; {kiln} ninja --json -C build"));
        (said, sh(&site, "cd build; stat -c %a a.o open shut; cd ..; rm -r src build"))
    };
    assert_eq!(build("022").1, "644\n755\n644\n");
    let (said, modes) = build("077");
    assert_eq!(modes, "600\n755\n600\n");
    assert!(said.contains(r#""reused":1"#), "{said}");
}

#[test]
fn a_write_protected_file_stops_a_step_only_if_it_would_here() {
    let site = Site::start();
    site.write("src/a", "text");
    sh(&site, "chmod 444 src/a");
    site.describe("build out: do ../src/a\n  line = cp ../src/a out && echo more >>out");
    site.assert_same_as_ninja(&[]);
}

#[test]
fn a_folder_that_a_step_protects_comes_back_protected() {
    let site = Site::start();
    site.write("build/old/file", "");
    site.describe(
        "build out: do\n  line = mkdir -p new/in; :>new/in/a; :>old/b; chmod -R a-w new old; :>out",
    );
    site.assert_same_as_ninja(&[]);
    site.assert_settled();
}
