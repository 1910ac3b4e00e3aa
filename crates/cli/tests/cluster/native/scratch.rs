//! Programs that leave something which no result keeps.

use std::fs;

use super::Farm;

#[test]
fn a_file_that_a_program_puts_in_a_scratch_folder_is_kept_and_named() {
    let farm = Farm::start("--nodes 1");
    let file = farm.cluster.write("src/takes/art", "the only copy");
    let flags = ["-o", &farm.cluster.path("")];
    for script in ["cat takes/art >/tmp/art && rm takes/art", "mv takes /dev/shm"] {
        let mut running = farm.sh(&flags, script);
        let (succeeded, said) = (running.finish().0, running.stderr());
        assert!(succeeded && said.contains("which is still here"), "{script}: {said}");
        assert_eq!(fs::read_to_string(&file).unwrap(), "the only copy");
    }
    for script in [
        "mv takes/art /tmp",
        "mkdir -p /tmp/a/b; cat takes/art takes/art >/tmp/a/b/packed",
        "cat >/tmp/art",
    ] {
        let input = fs::File::open(farm.cluster.write("src/takes/art", script)).unwrap();
        let mut shell = farm.shell(&flags, &format!("{script}; printf new >takes/art"));
        let said = String::from_utf8(shell.stdin(input).output().unwrap().stderr).unwrap();
        let (_, copy) = said.trim().split_once("it is saved as ").expect(script);
        assert_eq!([copy, &file].map(|it| fs::read_to_string(it).unwrap()), [script, "new"]);
    }
}

#[test]
fn litter_that_cannot_be_a_copy_of_a_file_does_not_keep_it_from_being_replaced() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/in", "new");
    for script in [
        "cp in /tmp; cat in >out",
        "cp in /dev/shm; for it in out; do rm $it; cp in $it; done",
        "mkdir /tmp/a; : >/tmp/a/lock; cp out /tmp; rm /tmp/out; cp in out",
    ] {
        let file = farm.cluster.write("src/out", "old");
        farm.printed(&["-o", &farm.cluster.path("")], script);
        assert_eq!(fs::read_to_string(&file).unwrap(), "new");
    }
}

#[test]
fn a_folder_that_is_mounted_over_a_scratch_folder_keeps_what_is_moved_there() {
    let farm = Farm::start("--nodes 1");
    fs::create_dir(farm.cluster.path("empty")).unwrap();
    for scratch in ["tmp", "dev/shm"] {
        let file = farm.cluster.write("src/art", "the only copy");
        let dir = format!("--dir={}::/{scratch}", farm.cluster.path("empty"));
        farm.printed(&[&dir, "-o", &farm.cluster.path("")], &format!("mv art /{scratch}"));
        let moved = fs::read_to_string(farm.cluster.path(&format!("{scratch}/art"))).unwrap();
        assert_eq!((&*moved, fs::exists(file).unwrap()), ("the only copy", true));
    }
}

#[test]
fn a_fifo_that_cannot_be_fetched_is_named() {
    let farm = Farm::start("--nodes 1");
    let flags = ["-o", &farm.cluster.path("out")];
    farm.printed(&flags, "mkfifo /tmp/pipe");
    let mut running = farm.sh(&flags, "mkfifo pipe; echo >file");
    assert!(!running.finish().0 && running.stderr().contains("/src/pipe"));
    assert!(!fs::exists(farm.cluster.path("out/src/file")).unwrap());
    let said = running.stderr();
    let files = said.split("`kiln get ").nth(1).and_then(|it| it.split(' ').next()).unwrap();
    farm.cluster.kiln(&["get", files, "-o", &farm.cluster.path("rest")]).ok();
    assert!(fs::exists(farm.cluster.path("rest/src/file")).unwrap());
}

#[test]
fn renames_work_in_and_out_of_shared_memory() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("in/old/a", "text");
    let dir = format!("--dir={}::/dev/shm/in", farm.cluster.path("in"));
    // If `mv` has to copy, a descriptor stays on the old file.
    let script = "cd /dev/shm; exec 3>>in/old/a 4>made; mv in/old in/new; mv made /src
        echo 3 >&3; echo 4 >&4; cat in/new/a /src/made";
    assert_eq!(farm.printed(&[&dir], script), "text3\n4\n");
}

#[test]
fn a_file_with_a_name_in_shared_memory_keeps_both_when_it_is_written() {
    let farm = Farm::start("--nodes 1");
    fs::hard_link(farm.cluster.write("in/a", "1"), farm.cluster.path("src/a")).unwrap();
    let dir = format!("--dir={}::/dev/shm/in", farm.cluster.path("in"));
    assert_eq!(farm.printed(&[&dir], "printf 2 >>a; cat a /dev/shm/in/a"), "1212");
}
