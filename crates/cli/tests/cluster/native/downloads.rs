//! `kiln exec -o` adds and replaces files. It moves and removes none, and breaks no link.

use std::{fs, io::Write, os::unix::fs::MetadataExt, process::Command};

use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::Farm;

impl Farm {
    /// Empties `src`, and then runs `script` there on this machine.
    fn prepare(&self, script: &str) {
        let (mut shell, script) = (Command::new("sh"), format!("rm -rf ./* ../other; {script}"));
        let status = shell.args(["-ec", &script]).current_dir(self.cluster.path("src")).status();
        assert!(status.unwrap().success());
    }

    /// Runs `script` with `src` in place. Gives whether that succeeded, and what it said.
    fn in_place(&self, script: &str) -> (bool, String) {
        let mut running = self.sh(&["-o", &self.cluster.path("")], script);
        (running.finish().0, running.stderr().replace(&self.cluster.path("src/"), ""))
    }

    /// The text of each of these files in `src`.
    fn texts(&self, names: &str) -> String {
        let read = |it| fs::read_to_string(self.cluster.path(&format!("src/{it}"))).expect(it);
        names.split(' ').map(read).collect()
    }
}

const FILES: &str = "mkdir d e; printf a >a; printf b >b; printf f >d/f; printf g >e/g";

fn listed(paths: &str) -> String {
    let line = |it| format!("kiln: the program removed or moved {it}, which is still here\n");
    paths.split_whitespace().map(line).collect()
}

#[test]
fn what_a_program_removes_or_moves_stays_and_is_listed() {
    let farm = Farm::start("--nodes 1");
    for (script, paths, names, texts) in [
        ("mv a new; rm b", "a b", "a b new", "aba"),
        ("mv d x", "d", "d/f x/f", "ff"),
        ("rm -r d; mkdir d; printf n >d/n", "d/f", "d/f d/n", "fn"),
        ("mv a t; mv b a; mv t b", "", "a b", "ba"),
        ("rm a; printf n >a", "", "a", "n"),
    ] {
        farm.prepare(FILES);
        assert_eq!(farm.in_place(script), (true, listed(paths)), "{script}");
        assert_eq!(farm.texts(names), texts, "{script}");
    }

    farm.prepare(FILES);
    let dir = format!("--dir={}::/src", farm.cluster.path("src"));
    let mut wasi = farm.cluster.command(&["exec", &dir, "-o", ".", kiln_test_modules::FILES_TOOL]);
    wasi.args(["mv /src/d /src/x", "rm /src/a", "mv /src/e/g /src/b", "exit 3"]);
    let ran = wasi.current_dir(farm.cluster.path("")).output().unwrap();
    assert_eq!(ran.status.code(), Some(3));
    assert_eq!(String::from_utf8_lossy(&ran.stderr), listed("src/a src/d src/e/g"));
    assert_eq!(farm.texts("a b d/f x/f e/g"), "agffg");
}

#[test]
fn a_file_and_a_folder_never_take_each_others_place() {
    let farm = Farm::start("--nodes 1");
    for script in ["rm a; mkdir a", "rm -r d; :>d", "rm -r d; ln -s e d", "rm a; mv d a"] {
        farm.prepare(FILES);
        let (succeeded, said) = farm.in_place(&format!("printf n >b; {script}"));
        assert!(!succeeded && said.contains("is in the way"), "{script}: {said}");
        assert_eq!(farm.texts("a b d/f"), "abf", "{script}");
    }
}

#[test]
fn nothing_is_written_if_a_hard_link_could_miss_a_change_or_get_one_that_it_should_not() {
    let farm = Farm::start("--nodes 1");
    let state = || {
        let it = fs::metadata(farm.cluster.path("other")).unwrap();
        (it.mode(), it.modified().unwrap(), it.nlink(), farm.texts("a b"))
    };
    let prepare = format!("{FILES}; printf a >twin; touch -d @1000 a; ln a ../other");
    for script in [
        "echo more >>a",
        "printf new >a; rm a",
        "printf new >n; mv n a",
        "mv a n",
        "chmod 600 a",
        "ln a n",
        "ln -f twin a",
        "cat a >n; mv n a",
    ] {
        farm.prepare(&prepare);
        let (before, (succeeded, said)) = (state(), farm.in_place(&format!(":>b; {script}")));
        assert!(!succeeded && said.contains("hard link"), "{script}: {said}");
        assert_eq!(state(), before, "{script}");
    }
    let before = state();
    assert_eq!(farm.in_place(":>>a; cat a >copy"), (true, String::new()));
    assert_eq!(state(), before);
}

#[test]
fn the_names_of_a_file_are_replaced_all_together_or_not_at_all() {
    let farm = Farm::start("--nodes 1");
    for (script, outcome) in [
        ("printf 2 >>a", (true, "1212", 2)),
        ("rm a; printf 2 >a", (true, "21", 1)),
        ("rm a", (true, "11", 2)),
        ("printf 2 >>a; rm a", (false, "11", 2)),
    ] {
        farm.prepare("printf 1 >a; ln a b");
        let succeeded = farm.in_place(script).0;
        let name_count = fs::metadata(farm.cluster.path("src/b")).unwrap().nlink();
        assert_eq!((succeeded, &*farm.texts("a b"), name_count), outcome, "{script}");
    }
}

#[test]
fn a_file_that_is_open_for_writing_is_not_replaced() {
    let farm = Farm::start("--nodes 1");
    let path = farm.cluster.write("src/log", "1");
    let mut log = fs::File::options().append(true).open(path).unwrap();
    assert!(farm.in_place("cat <>log").0, "it was only read");
    assert!(farm.in_place("printf x >>log").1.contains("log is open for writing"));
    log.write_all(b"2").unwrap();
    assert_eq!(farm.texts("log"), "12");
}

#[test]
fn a_file_that_a_mounted_symlink_leads_to_is_not_replaced() {
    let farm = Farm::start("--nodes 1");
    farm.prepare("printf mine >../history; ln -s ../history history");
    assert!(farm.in_place("echo more >>history").1.contains("a mounted symlink leads"));
    assert_eq!(farm.texts("history"), "mine");
}

#[test]
fn a_file_with_extended_attributes_is_never_replaced() {
    let farm = Farm::start("--nodes 1");
    farm.prepare(FILES);
    let paths = ["a", "d", "d/f"].map(|it| farm.cluster.path(&format!("src/{it}")));
    paths.iter().for_each(|it| setxattr(it, "user.tag", b"x", XattrFlags::empty()).unwrap());
    for script in ["echo >>a", "mv b a", "ln -f b a; rm b; echo >>a", "rm a; ln -s b a"] {
        let (succeeded, said) = farm.in_place(script);
        assert!(!succeeded && said.contains("extended attributes"), "{script}: {said}");
    }
    assert_eq!(farm.in_place("mv d x; mkdir y; mv x/f y; :>>a"), (true, listed("d")));
    assert_eq!(farm.texts("a b d/f y/f"), "abff");
    assert!(paths.iter().all(|it| getxattr(it, "user.tag", &mut [0u8; 1]) == Ok(1)));
}

#[test]
fn a_copy_that_would_lack_its_originals_extended_attributes_is_refused() {
    let farm = Farm::start("--nodes 1");
    farm.prepare(FILES);
    for tagged in ["src/a", "src/d"] {
        setxattr(farm.cluster.path(tagged), "user.tag", b"x", XattrFlags::empty()).unwrap();
    }
    for script in ["cp -a a new", "cp -a d new", "cat a >/dev/null; cp -a a d/new"] {
        let (succeeded, said) = farm.in_place(script);
        assert!(!succeeded && said.contains("asked for the extended"), "{script}: {said}");
    }
    assert_eq!(farm.in_place("cp a new; cp -a b d/new; cp -a e copied"), (true, String::new()));
    assert_eq!(farm.texts("new d/new copied/g"), "abg");
}

#[test]
fn a_command_fails_if_it_leaves_extended_attributes() {
    let farm = Farm::start("--nodes 1");
    let source = "#include <sys/xattr.h>
        int main(int count, char **words) { return setxattr(words[1], \"user.tag\", \"x\", 1, 0); }";
    farm.prepare(&format!("{FILES}; echo '{source}' | cc -x c - -o tag"));
    for (script, path) in [(":>n; ./tag n", "/src/n"), ("./tag a", "/src/a"), ("./tag d", "/src/d")]
    {
        let mut running = farm.sh(&[], script);
        let (succeeded, said) = (running.finish().0, running.stderr());
        assert!(!succeeded && said.contains(&format!("user.tag on {path}")), "{script}: {said}");
    }
    farm.printed(&[], ":>/tmp/n; ./tag /tmp/n; cp -a a d e");
}

/// The text of the copy that a command says it has saved.
fn saved_text(said: &str) -> String {
    fs::read_to_string(said.trim().split_once("it is saved as ").expect(said).1).unwrap()
}

#[test]
fn a_file_that_another_mount_hid_is_not_replaced() {
    let farm = Farm::start("--nodes 1");
    farm.prepare(FILES);
    let file = farm.cluster.write("release/f", "release");
    let (folder, out) = (farm.cluster.path("release"), farm.cluster.path(""));
    let handle = farm.cluster.put(&folder);
    for over in [folder + "::/src/d", file + "::/src/d/f", handle + "::/src/d"] {
        let mut running = farm.sh(&["--dir", &over, "-o", &out], "echo more >>d/f");
        assert!(!running.finish().0 && running.stderr().contains("another mount hid"), "{over}");
        assert_eq!(farm.texts("d/f"), "f");
    }
}

#[test]
fn a_file_that_the_program_was_not_shown_at_its_path_is_refused_or_saved_unless_kiln_wrote_it() {
    let farm = Farm::start("--nodes 1");
    farm.prepare("printf 'ini\\nout\\n' >.kilnignore; mkdir out; for it in ini a out/a; do printf $it >$it; done");
    farm.cluster.write("elsewhere/a", "elsewhere/a");
    let run = |out: &str, script: &str| {
        let mut running = farm.sh(&["-o", &farm.cluster.path(out)], script);
        (running.finish().0, running.stderr())
    };
    let (succeeded, said) = run("src", "printf new >/ini");
    assert!(!succeeded && said.contains(".kilnignore hid") && farm.texts("ini") == "ini", "{said}");
    for (out, old) in [("src", "a"), ("src/out", "out/a"), ("elsewhere", "elsewhere/a")] {
        assert_eq!(saved_text(&run(out, "printf 1 >/a").1), old);
        assert_eq!(run(out, "printf 2 >/a"), (true, String::new()), "{out}");
        assert_eq!(fs::read_to_string(farm.cluster.path(&format!("{out}/a"))).unwrap(), "2");
    }
    farm.prepare("");
    for script in ["printf 1 >/ini", "printf 2 >/ini"] {
        assert_eq!(run("src", script), (true, String::new()));
    }
}

#[test]
fn a_wasi_programs_times_variables_and_scratch_files_count_as_a_native_programs_do() {
    let farm = Farm::start("--nodes 1");
    farm.prepare(FILES);
    let dir = format!("--dir={}::/src", farm.cluster.path("src"));
    let run = |flags: &[&str], out: &str, steps: &[&str]| {
        let mut wasi = farm.cluster.command(&["exec", &dir, "-o", &farm.cluster.path(out)]);
        let ran = wasi.args(flags).arg(kiln_test_modules::FILES_TOOL).args(steps).output().unwrap();
        assert!(ran.status.success());
        String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap()
    };
    assert_eq!(run(&[], "", &["date /src/a 1000", "date /src/d 2000"]), "");
    let time = |it| fs::metadata(farm.cluster.path(it)).unwrap().mtime();
    assert_eq!(["src/a", "src/d"].map(time), [1000, 2000]);

    let variables = run(&["--env=A=1", "--env=B=2", "--env=A=3"], "", &["env"]);
    assert_eq!(variables.trim(), r#"[("A", "3"), ("B", "2")]"#);

    run(&[], "src", &["write /level first"]);
    assert_eq!(
        saved_text(&run(&[], "src", &["mv /src/level /tmp/old", "write /level new"])),
        "first"
    );
}
