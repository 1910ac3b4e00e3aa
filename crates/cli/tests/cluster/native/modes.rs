//! The permissions that a command sees and leaves.

use std::process::Command;

use super::Farm;

fn here(folder: &str, script: &str) -> String {
    let ran = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    String::from_utf8(ran.stdout).unwrap()
}

#[test]
fn a_command_leaves_the_modes_that_it_would_here() {
    let farm = Farm::start("--nodes 1");
    let (top, src) = (farm.cluster.path(""), farm.cluster.path("src"));
    let prepare =
        "rm -rf *; mkdir open; echo 1 >public; echo 2 >open/a; echo 3 >tool; chmod +x tool
                   umask 077; mkdir keys; echo 4 >token; echo 5 >keys/a";
    let describe = "find . -printf '%p %m\n' | sort";
    for script in [
        "cp token copy; cp -r keys copies; mv token moved; mv keys safe",
        "mv token t; mv public token; mv t public; mv keys k; mv open keys; mv k open",
        "umask 077; : >made; mkdir shut; chmod 644 token; chmod a-x tool; chmod 1750 open; chmod 711 .",
    ] {
        let expected = here(&src, &format!("({prepare}); {script}; {describe}"));
        here(&src, &format!("chmod 755 .; {prepare}"));
        farm.printed(&["-o", &top], script);
        // What it moved is also still under its old name.
        let left = here(&src, describe);
        assert!(expected.lines().all(|it| left.lines().any(|own| own == it)), "{script}: {left}");
    }
}

#[test]
fn a_file_that_is_mounted_alone_has_its_own_mode() {
    let farm = Farm::start("--nodes 1");
    let mount = format!("--dir={}::/file", farm.cluster.write("file", ""));
    for (mode, expected) in [("644", "w"), ("555", "x")] {
        here(&farm.cluster.path(""), &format!("chmod {mode} file"));
        let script = "for it in w x; do if [ -$it /file ]; then printf $it; fi; done";
        assert_eq!(farm.printed(&[&mount], script), expected);
    }
}

#[test]
fn links_and_renames_work_in_a_write_protected_folder() {
    let farm = Farm::start("--nodes 1");
    here(&farm.cluster.path("src"), "mkdir -p d/e; printf 1 >d/a; ln d/a d/e/b; chmod 555 d d/e");
    assert_eq!(farm.printed(&[], "printf 2 >>d/a; mv d z; cat z/e/b"), "12");
}

#[test]
fn a_file_that_is_made_private_while_a_program_moves_it_stays_private() {
    check_stays_private("mv a b; cat");
}

#[test]
fn a_file_that_is_made_private_while_a_program_sets_its_mode_stays_private() {
    check_stays_private("chmod 755 a; cat");
}

#[test]
fn a_file_that_loses_its_executable_bit_while_a_program_edits_it_does_not_get_it_back() {
    assert_eq!(after_chmod_meanwhile(0o755, 0o644, "echo more >>a; cat"), (true, 0o644));
}

fn check_stays_private(script: &str) {
    assert_eq!(after_chmod_meanwhile(0o644, 0o600, script), (false, 0o600));
}

/// Changes the mode of `a` while the script runs. Gives whether the command succeeded, and the last mode.
fn after_chmod_meanwhile(first: u32, second: u32, script: &str) -> (bool, u32) {
    use std::{fs, os::unix::fs::PermissionsExt, process::Stdio};
    let farm = Farm::start("--nodes 1");
    let file = farm.cluster.write("src/a", "text");
    fs::set_permissions(&file, fs::Permissions::from_mode(first)).unwrap();
    let mut shell = farm.shell(&["-o", &farm.cluster.path("")], script);
    let mut child = shell.stdin(Stdio::piped()).spawn().unwrap();
    let has_run = || farm.cluster.kiln(&["jobs"]).ok().to_string().contains("\"failed\"");
    crate::harness::wait_until("it waits for its input", has_run);
    fs::set_permissions(&file, fs::Permissions::from_mode(second)).unwrap();
    (child.wait().unwrap().success(), fs::metadata(file).unwrap().permissions().mode() & 0o777)
}
