//! What a native command is given, and what comes back.

use std::{fs, io::Write, process::Stdio};

use serde_json::json;

use super::Farm;
use crate::harness::{Cluster, text, wait_until};

#[test]
fn a_farm_with_no_native_node_says_how_to_get_one() {
    let farm = Farm::of(Cluster::start_with("--nodes 1"));
    let from_shell = farm.sh(&["--json"], "true").fails("no_eligible_node");
    assert!(text(&from_shell["error"]["message"]).contains("--native"));
    let mut from_task = farm.task(&[], "run_native", "true");
    assert!(!from_task.finish().0 && from_task.stderr().contains("--native"));
    assert!(!farm.cluster.kiln(&["cluster", "up", "--native"]).finish().0);
}

#[test]
fn exec_has_the_programs_streams_code_and_files() {
    let farm = Farm::start("--nodes 3 --slots 2");
    let (source, out) = (farm.cluster.write("src/a", "text"), farm.cluster.path("out"));
    let script = "echo $A $(nproc); echo -more >> a; mkdir -p b/empty b.c; ln -s ../a b/link; \
                  head -c 3000000 /dev/urandom > b.c/large; echo > /tmp/c; echo warning >&2; exit 3";
    let flags = ["--env", "A=b c", "--cores", "2", "-o", &out];
    let ran = farm.shell(&flags, script).stdin(Stdio::null()).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&ran.stderr), "warning\n");
    assert_eq!((&ran.stdout[..], ran.status.code()), (&b"b c 2\n"[..], Some(3)));
    let texts = [source, format!("{out}/src/b/link")].map(|it| fs::read_to_string(it).unwrap());
    assert_eq!(texts, ["text", "text-more\n"]);
    assert_eq!(fs::metadata(format!("{out}/src/b.c/large")).unwrap().len(), 3_000_000);
    assert!(fs::exists(format!("{out}/src/b/empty")).unwrap());
    assert_eq!(fs::read_dir(out).unwrap().count(), 1);

    let code = |script| farm.shell(&[], script).output().unwrap().status.code().unwrap();
    assert_eq!(["kill -9 $$", "exec absent"].map(code), [137, 127]);
}

#[test]
fn standard_input_is_waited_for_only_if_the_program_reads_it() {
    let farm = Farm::start("--nodes 1");
    let start = |script| {
        farm.shell(&[], script).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut ignores = start("echo done");
    wait_until("it ends with its input still open", || ignores.try_wait().unwrap().is_some());
    assert_eq!(ignores.wait_with_output().unwrap().stdout, b"done\n");
    // The last goes by the size of a file, as `wc` does.
    let by_size = "if [ -f /dev/stdin ]; then set -- $(ls -Ll /dev/stdin); printf $5; else cat; fi";
    for (input, script, stdout) in [
        ("one", "cat || echo failed", "one"),
        ("two", "cat || echo failed", "two"),
        ("three", "head -c 1", "t"),
        ("four", by_size, "four"),
        (&"five".repeat(50_000), "[ -p /dev/stdin ] && cat", &"five".repeat(50_000)),
        ("six\nseven", "read first; cat /dev/stdin", "seven"),
    ] {
        let mut reads = start(script);
        reads.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        assert_eq!(reads.wait_with_output().unwrap().stdout, stdout.as_bytes());
    }
    assert_eq!(printed_from(&farm, &farm.cluster.write("input", "four"), by_size), b"4");
    assert_eq!(printed_from(&farm, "/dev/null", "[ -c /dev/stdin ] && printf none"), b"none");
}

fn printed_from(farm: &Farm, input: &str, script: &str) -> Vec<u8> {
    farm.shell(&[], script).stdin(fs::File::open(input).unwrap()).output().unwrap().stdout
}

#[test]
fn a_program_sees_that_its_input_is_a_file_before_it_reads_it() {
    let farm = Farm::start("--nodes 1");
    let input = farm.cluster.write("input", "text");
    let stdout =
        printed_from(&farm, &input, "if [ -s /dev/stdin ]; then cat; else printf none; fi");
    assert_ne!(stdout, b"none", "it took the file for a pipe");
    assert_eq!(stdout, b"text");
}

#[test]
fn a_program_that_never_reads_its_input_can_tell_rewind_and_measure_it() {
    let farm = Farm::start("--nodes 1");
    let source = r#"#include <stdio.h>
        #include <sys/ioctl.h>
        #include <unistd.h>
        int main(int n, char **args) {
            int fd = dup(0);
            if (*args[1] == 'm') ioctl(fd, FIONREAD, &n);
            else n = lseek(fd, 0, *args[1] == 't' ? SEEK_CUR : SEEK_SET);
            printf("%d", n);
        }"#;
    let args = [farm.cluster.write("ask.c", source), "-o".into(), farm.cluster.path("src/ask")];
    assert!(std::process::Command::new("gcc").args(args).status().unwrap().success());
    let input = fs::File::open(farm.cluster.write("input", "1\n2\n3\n")).unwrap();
    for (script, stdout) in [
        ("./ask measure", "6"),
        ("read line", ""),
        ("./ask tell", "2"),
        ("./ask measure", "4"),
        ("./ask rewind", "0"),
        ("cat", "1\n2\n3\n"),
    ] {
        let output =
            farm.shell(&["--cache"], script).stdin(input.try_clone().unwrap()).output().unwrap();
        assert_eq!(output.stdout, stdout.as_bytes(), "{script}: {output:?}");
    }
}

#[test]
fn commands_share_the_position_in_a_file_that_is_their_input() {
    let farm = Farm::start("--nodes 1");
    let input = fs::File::open(farm.cluster.write("input", "1\n2\n3\n")).unwrap();
    for (script, stdout) in [
        ("echo unread", "unread\n"),
        ("[ -f /dev/stdin ] && echo file", "file\n"),
        ("read line; echo $line", "1\n"),
        ("cat /dev/stdin", "1\n2\n3\n"),
        ("read line; echo $line", "2\n"),
        ("cat", "3\n"),
        ("cat", ""),
    ] {
        let output =
            farm.shell(&["--cache"], script).stdin(input.try_clone().unwrap()).output().unwrap();
        assert!(
            output.status.success() && output.stdout == stdout.as_bytes(),
            "{script}: {output:?}"
        );
    }
    let other = fs::File::open(farm.cluster.write("other", "4")).unwrap();
    let report =
        farm.shell(&["--json", "--cache"], "echo unread").stdin(other).output().unwrap().stdout;
    assert!(String::from_utf8(report).unwrap().contains(r#""reused":true"#));
}

#[test]
fn a_folder_can_be_mounted_wherever_people_build() {
    let farm = Farm::start("--nodes 1");
    let out = farm.cluster.path("out");
    let places = ["/tmp/t/build", "/dev/shm/build", "/bin/more", "/linked/sdk", "../relative"];
    let dirs = places.map(|place| {
        let folder = farm.cluster.path(&format!("other/{place}"));
        farm.cluster.write(&format!("{folder}/a"), "x");
        format!("--dir={folder}::{place}")
    });
    let flags = Vec::from_iter(dirs.iter().map(String::as_str).chain(["-o", &out]));
    let script = format!("for p in {}; do cat $p/a; echo > $p/b; done", places.join(" "));
    assert_eq!(farm.printed(&flags, &script), "xxxxx");
    for place in ["tmp/t/build", "dev/shm/build", "bin/more", "opt/real/sdk", "relative"] {
        assert!(fs::exists(format!("{out}/{place}/b")).unwrap(), "{place}");
    }
}

#[test]
fn a_command_has_its_images_variables_and_a_line_of_any_usual_length() {
    let mut farm = Farm::start("--nodes 1");
    farm.cluster.write("image/.kiln-image/env", "A=image\0B=image\0");
    farm.image = farm.cluster.put(&farm.cluster.path("image"));
    let long = "x".repeat(100_000);
    let script = format!("L={long}; echo $A $B ${{#C}} ${{#L}} /.kiln*");
    let printed = farm.printed(&["--env=B=mine", &format!("--env=C={long}")], &script);
    assert_eq!(printed, "image mine 100000 100000 /.kiln*\n");
}

#[test]
fn a_task_learns_what_a_command_removed_and_looked_for_even_if_that_failed() {
    let farm = Farm::start("--nodes 1");
    for name in ["src/read", "src/gone/a", "src/listed/a", "src/unseen"] {
        farm.cluster.write(name, "text");
    }
    let script = "cat read absent/a; echo listed/* $# > new; rm -r gone; exit 2";
    let result = farm.task(&[], "run_native", script).ok()["result"].take();
    assert_eq!((&result["code"], &result["stdout"]), (&json!(2), &json!("text")));
    assert_eq!(
        (&result["files"], &result["removed"]),
        (&json!(["src", "src/new"]), &json!(["src/gone"]))
    );
    let observed = Vec::from_iter(result["observed"].as_array().unwrap().iter().map(text));
    for row in ["File bin/cat", "File src/read", "Missing src/absent", "Listed src/listed"] {
        assert!(observed.iter().any(|it| it == row), "{row} is not in {observed:?}");
    }
    assert!(!observed.iter().any(|it| it.contains("unseen")));

    let counted = farm.task(&[], "run_native", "echo $#").ok();
    assert_eq!(counted["result"]["stdout"], "9999\n");
    farm.task(&["--allow", "spawn,read,write"], "run_native", "true").fails("missing_capability");
}

#[test]
fn a_command_that_meets_a_limit_fails_whatever_its_shell_does_and_keeps_what_it_printed() {
    let farm = Farm::start("--nodes 1");
    for (flag, excess, code) in [
        ("--memory=32MiB", "(x=$(head -c 300000000 /dev/urandom))", "memory_limit"),
        ("--memory=32MiB", "head -c 300000000 /dev/zero > /tmp/a", "memory_limit"),
        ("--time-limit=3s", "sleep 100", "time_limit"),
        ("--memory=32MiB", "truncate -s 100T hole", "write_limit"),
    ] {
        let script = format!("echo out; echo err >&2; {excess}; true");
        let [mut plain, as_json] = [&[flag][..], &[flag, "--json"]].map(|it| farm.sh(it, &script));
        as_json.fails(code);
        assert_eq!(plain.finish(), (false, "out\n".into()));
        assert!(plain.stderr().starts_with("err\n"), "{}", plain.stderr());
    }
}
