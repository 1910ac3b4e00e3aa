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
#[should_panic = "unknown target"]
fn a_header_with_a_caret_builds_an_object_that_includes_it() {
    let folder = Folder::for_kiln(
        "build a.o: do\n  line = touch a.o; echo a.o: a.h >a.d\n  depfile = a.d\n  deps = gcc",
    );
    folder.write("a.h", "");
    assert!(folder.build("").0);
    let ran = folder.output("a.h^");
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
}

#[test]
#[should_panic = "two ran at once"]
fn a_jobserver_with_no_spare_slot_lets_one_step_run_at_a_time() {
    let line = "line = mkdir lock && sleep 2 && rmdir lock";
    let folder = Folder::for_kiln(&format!("build a: do\n  {line}\nbuild b: do\n  {line}"));
    let script = "mkfifo slots; exec 3<>slots; MAKEFLAGS=--jobserver-auth=fifo:slots \"$@\"";
    assert!(folder.shell(script).output().unwrap().status.success(), "two ran at once");
}

#[test]
#[should_panic = "it ran again"]
fn in_a_folder_of_ninja_1_11_a_step_that_touches_its_input_runs_once() {
    let folder = Folder::for_kiln("build out: do in\n  line = sleep 0.1; touch in out");
    folder.write("in", "");
    folder.write(".ninja_log", "# ninja log v5\n");
    assert!(folder.build("").0);
    assert!(folder.build("").1.is_empty(), "it ran again");
}
