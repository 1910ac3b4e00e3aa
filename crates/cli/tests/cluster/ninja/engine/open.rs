//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use super::Folder;

#[test]
#[should_panic = "the key would be sent"]
fn a_key_that_a_script_writes_into_a_tracked_file_stays_here() {
    let folder = Folder::for_kiln(
        "rule cc\n  command = cc -c $in\nbuild a.o: cc a.c\nbuild keys: do\n  line = cp .env key.h",
    );
    ["a.c", "key.h"].iter().for_each(|it| folder.write(it, "placeholder"));
    assert!(folder.shell("git init && git add a.c key.h").output().unwrap().status.success());
    folder.write(".env", "key");
    assert!(folder.build("keys").0);
    let listed = String::from_utf8(folder.output("--list-files").stdout).unwrap();
    assert!(!listed.contains("key.h"), "the key would be sent");
}

#[test]
#[should_panic = "the key would be sent"]
fn what_a_script_makes_from_a_secret_that_it_does_not_name_stays_here_under_upload_all() {
    let folder = Folder::for_kiln(
        "rule cc\n  command = cc -c $in\nbuild a.o: cc a.c | key.h\nbuild key.h: do\n  line = sh make-key",
    );
    folder.write("a.c", "");
    folder.write("make-key", "cp .env key.h");
    folder.write(".env", "key");
    assert!(folder.build("key.h").0);
    let listed = String::from_utf8(folder.output("--list-files --upload=**").stdout).unwrap();
    assert!(listed.contains("a.c"));
    assert!(!listed.lines().any(|it| it.ends_with("key.h")), "the key would be sent");
}
