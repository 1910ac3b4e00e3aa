//! What `get`, `run`, `exec` and `put` do to the user's own files, and when they are signalled.

use std::{
    ffi::OsStr,
    fs::{self, Permissions},
    io::{Read, Write, pipe},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt, chown, symlink},
    },
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use kiln_test_modules::FILES_TOOL;
use rustix::{
    io::ioctl_fionbio,
    process::{Pid, Signal, kill_process},
};
use serde_json::Value;

use crate::{
    harness::{Cluster, PROBES, Running, noise, text, wait_until, words},
    objects::flip_bytes_in_large_files,
};

fn one_node() -> Cluster {
    Cluster::start_with("--nodes 1 --slots 2")
}

/// A command that runs in the test's own folder, with indexes of its own.
pub fn here(cluster: &Cluster, args: &[&str]) -> Command {
    let mut command = cluster.command(args);
    command.current_dir(cluster.path("")).env("XDG_CACHE_HOME", cluster.path("cache"));
    command
}

fn succeeds(cluster: &Cluster, args: &[&str]) -> bool {
    Running::start(&mut here(cluster, args)).finish().0
}

fn read(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.path(name)).unwrap()
}

fn names(folder: &str) -> Vec<String> {
    let entries = fs::read_dir(folder).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn a_path_through_a_folder_that_is_missing_gets_past_no_guard() {
    let cluster = one_node();
    cluster.write("game/src/lib.rs", "mine");
    assert!(!succeeds(
        &cluster,
        &["run", &PROBES, "publish_text", "src/a", "b", "-o", "x/../game"]
    ));
    assert!(!succeeds(&cluster, &["new", "y/../game"]));
    assert_eq!(names(&cluster.path("game")), ["src"]);
    assert_eq!(read(&cluster, "game/src/lib.rs"), "mine");
}

#[test]
fn the_mark_of_an_output_folder_is_neither_followed_nor_planted() {
    let cluster = one_node();
    let notes = cluster.write("notes", "mine");
    fs::create_dir(cluster.path("out")).unwrap();
    symlink(notes, cluster.path("out/.kiln-outputs")).unwrap();
    assert!(!succeeds(&cluster, &["run", &PROBES, "publish_text", "a", "b", "-o", "out"]));
    assert_eq!(read(&cluster, "notes"), "mine");

    cluster.write("game/main.c", "mine");
    assert!(!succeeds(
        &cluster,
        &["exec", "-o", ".", FILES_TOOL, "mkdir game", "write game/.kiln-outputs x"]
    ));
    assert_eq!(names(&cluster.path("game")), ["main.c"]);
}

#[test]
fn an_output_folder_may_be_moved_or_restored_but_a_copy_of_its_mark_marks_no_other() {
    let cluster = one_node();
    let run =
        |out| succeeds(&cluster, &["run", &PROBES, "publish_text", "assets/a", "b", "-o", out]);
    let shell = |script| {
        let status =
            Command::new("sh").args(["-ec", script]).current_dir(cluster.path("")).status();
        assert!(status.unwrap().success());
    };
    cluster.write("game/assets/hero", "mine");
    assert!(run("out"));
    shell("cp -a out/. game; cp -a out cached; mv out moved; mv cached out");
    assert!(!run("game") && run("moved") && run("out"));
    assert!(!succeeds(&cluster, &["exec", "-o", "game", FILES_TOOL, "write .kiln-outputs forged"]));
    assert_eq!(read(&cluster, "game/assets/hero"), "mine");
}

#[test]
fn exec_writes_no_note_of_its_own_to_a_pipe() {
    let cluster = Cluster::unmade();
    cluster.kiln(&words("cluster up --nodes 1 --disk-budget 2GiB --memory 6GiB")).ok();
    let ran = cluster.command(&["exec", "--memory", "5GiB", FILES_TOOL, "warn theirs"]).output();
    assert_eq!(String::from_utf8_lossy(&ran.unwrap().stderr), "theirs\n");
}

#[test]
fn an_output_may_be_inside_a_tree_that_is_an_output_too() {
    let cluster = one_node();
    cluster.write("in/sub/file", "text");
    symlink(cluster.path("in/sub"), cluster.path("in/link")).unwrap();
    let publish = |names| succeeds(&cluster, &["run", &PROBES, "publish_under_each", names, "in"]);
    assert!(publish(r#"["game", "game/sub/more"]"#));
    assert_eq!(names(&cluster.path("kiln-out/game/sub")), ["file", "more"]);
    assert_eq!(read(&cluster, "kiln-out/game/sub/more/sub/file"), "text");
    assert!(!publish(r#"["game", "game/link/more"]"#) && !publish(r#"["game", "game/sub"]"#));
    assert_eq!(names(&cluster.path("in/sub")), ["file"]);
}

#[test]
fn an_output_that_clashes_with_another_keeps_no_third_from_being_written() {
    let cluster = one_node();
    cluster.write("in/file", "text");
    let names = r#"["game", "game/file/more", "report"]"#;
    let ran =
        here(&cluster, &["run", &PROBES, "publish_under_each", names, "in"]).output().unwrap();
    assert!(!ran.status.success());
    assert!(String::from_utf8_lossy(&ran.stderr).contains("game/file/more"));
    let written = ["kiln-out/game/file", "kiln-out/report/file"].map(|it| read(&cluster, it));
    assert_eq!(written, ["text"; 2]);
}

#[test]
fn an_output_that_holds_a_file_named_like_the_mark_can_be_written_again() {
    let cluster = one_node();
    let write_mark = ["exec", "--json", FILES_TOOL, "mkdir old", "write old/.kiln-outputs text"];
    let files = text(&Running::start(&mut here(&cluster, &write_mark)).ok()["files"]);
    for _ in 0..2 {
        assert!(succeeds(&cluster, &["run", &PROBES, "publish_under_each", r#"["game"]"#, &files]));
        assert_eq!(read(&cluster, "kiln-out/game/old/.kiln-outputs"), "text");
    }
}

#[test]
fn a_run_saves_the_users_files_that_an_output_displaces_and_none_of_its_own() {
    let cluster = one_node();
    let run = |name: &str, text: &str| {
        ["in/a", "in/sub/b"].iter().for_each(|it| _ = cluster.write(it, text));
        let (names, tree) = (format!(r#"["{name}"]"#), cluster.put(&cluster.path("in")));
        let mut running = Running::start(&mut here(
            &cluster,
            &["run", &PROBES, "publish_under_each", &names, &tree],
        ));
        assert!(running.finish().0, "{}", running.stderr());
        assert_eq!(read(&cluster, &format!("kiln-out/{name}/a")), text);
        let said = running.stderr();
        let copies = said.lines().filter_map(|it| it.split_once("it is saved as "));
        Vec::from_iter(copies.map(|it| fs::read_to_string(it.1).unwrap()))
    };
    for (name, text) in [("game", "1"), ("other", "2"), ("game", "3"), ("other", "4")] {
        assert_eq!(run(name, text), [""; 0]);
    }
    cluster.write("kiln-out/game/a", "my edit");
    cluster.write("kiln-out/game/saves/1", "my game");
    assert_eq!(run("game", "3"), ["my edit", "my game"]);
    assert_eq!(names(&cluster.path("kiln-out/game")), ["a", "sub"]);
    assert_eq!(run("game", "5"), [""; 0]);
}

#[test]
fn exec_writes_into_a_subfolder_that_is_a_mount() {
    let cluster = one_node();
    cluster.write("volume/old", "old");
    let steps = ["append at/old +", "mkdir at/new", "write at/new/file text", "write beside text"];
    let exec = [&["exec", "--json", "--dir", "at", "-o", ".", FILES_TOOL][..], &steps].concat();
    if with_mounts(&cluster, r#"mount --bind volume at; "$@""#, &exec).is_some() {
        let written = ["volume/old", "volume/new/file", "beside"].map(|it| read(&cluster, it));
        assert_eq!(written, ["old+", "text", "text"]);
        assert_eq!(names(&cluster.path("volume")), ["new", "old"]);
    }
}

#[test]
fn exec_refuses_a_mount_above_the_root_before_it_asks_a_cluster() {
    let place = Cluster::unmade();
    let refused = here(&place, &["exec", "--dir", "../src", FILES_TOOL]).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("--dir ../src::/in"), "{said}");
}

#[test]
fn exec_does_not_replace_a_file_that_was_hidden_from_the_program() {
    let cluster = one_node();
    cluster.write("at/.kilnignore", "*.log");
    cluster.write("at/build.log", "old");
    let exec = |step| {
        let exec = ["exec", "--dir", "at", "-o", ".", FILES_TOOL, "write at/beside text", step];
        here(&cluster, &exec).output().unwrap().status.success()
    };
    assert!(!exec("write at/build.log new"));
    assert_eq!(read(&cluster, "at/build.log"), "old");
    assert_eq!(names(&cluster.path("at")), [".kilnignore", "build.log"]);
    assert!(exec("write at/build.log old") && exec("write at/other.log new"));
}

#[test]
fn exec_knows_a_hidden_file_in_a_mount_whose_path_goes_up_and_down() {
    let cluster = one_node();
    cluster.write("tools/any", "");
    cluster.write("at/.kilnignore", "*.log");
    cluster.write("at/build.log", "old");
    let exec = |step| {
        let exec = ["exec", "--dir", "tools/../at", "-o", ".", FILES_TOOL, step];
        here(&cluster, &exec).output().unwrap().status.success()
    };
    assert!(!exec("write at/build.log new"));
    assert_eq!(read(&cluster, "at/build.log"), "old");
    assert!(exec("write at/other.log new"));
}

#[test]
fn exec_knows_a_hidden_file_below_a_nested_mount() {
    let cluster = one_node();
    cluster.write("other/any", "");
    cluster.write("at/.kilnignore", "*.log");
    cluster.write("at/sub/build.log", "old");
    let exec = |nested| {
        let step = "write at/sub/build.log new";
        succeeds(&cluster, &["exec", "--dir", "at", "--dir", nested, "-o", ".", FILES_TOOL, step])
    };
    assert!(!exec("other::at/sub"));
    assert_eq!(read(&cluster, "at/sub/build.log"), "old");
    assert!(exec("at/sub/build.log"), "a file that is named on its own is shown");
}

#[test]
fn exec_refuses_a_variable_that_it_cannot_pass_on() {
    let place = Cluster::unmade();
    let mut exec = here(&place, &["exec", "--env", "NAME", FILES_TOOL, "env"]);
    let refused = exec.env("NAME", OsStr::from_bytes(b"caf\xe9")).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("NAME is not UTF-8"), "{said}");
}

#[test]
fn exec_waits_for_pipes_that_do_not_block() {
    let cluster = one_node();
    let ((input, mut producer), (mut consumer, output)) = (pipe().unwrap(), pipe().unwrap());
    ioctl_fionbio(&input, true).and(ioctl_fionbio(&output, true)).unwrap();
    let bytes = noise(4 << 20);
    let mut exec = cluster.command(&["exec", FILES_TOOL, "copy-input"]);
    let mut child = exec.stdin(input).stdout(output).spawn().unwrap();
    drop(exec);
    // This end is slow, so that the other finds its input empty and its output full.
    let pause = || std::thread::sleep(Duration::from_millis(5));
    for piece in bytes.chunks(1 << 16) {
        producer.write_all(piece).unwrap();
        pause();
    }
    drop(producer);
    let mut copied = Vec::new();
    while (&mut consumer).take(1 << 16).read_to_end(&mut copied).unwrap() > 0 {
        pause();
    }
    assert!(child.wait().unwrap().success() && copied == bytes);
}

#[test]
fn a_run_neither_moves_nor_empties_a_mount_inside_a_folder_that_it_would_remove() {
    let cluster = one_node();
    let tree = |step: &str| {
        let exec = ["exec", "--json", FILES_TOOL, step];
        text(&Running::start(&mut here(&cluster, &exec)).ok()["files"])
    };
    let (old, new) = (tree("write old text"), tree("write new text"));
    let run = |tree| ["run", &PROBES, "publish_under_each", r#"["game"]"#, tree];
    assert!(succeeds(&cluster, &run(&old)));
    cluster.write("at/kept", "text");
    let script = r#"mkdir -p kiln-out/game/stale/media; mount --bind at kiln-out/game/stale/media
        if "$@" > said 2>&1; then exit 1; fi"#;
    if with_mounts(&cluster, script, &run(&new)).is_some() {
        assert!(read(&cluster, "said").contains("unmount"), "{}", read(&cluster, "said"));
        assert_eq!(names(&cluster.path("at")), ["kept"]);
        assert_eq!(names(&cluster.path("kiln-out/game")), ["old", "stale"]);
    }
}

#[test]
fn a_run_that_fills_a_mount_puts_back_what_it_removed_there() {
    let cluster = one_node();
    let tree = |step: &str| {
        let exec = ["exec", "--json", FILES_TOOL, step];
        text(&Running::start(&mut here(&cluster, &exec)).ok()["files"])
    };
    let (old, new) = (tree("write old text"), tree(&format!("write new {}", "x".repeat(50_000))));
    let run = |tree| ["run", &PROBES, "publish_under_each", r#"["game"]"#, tree];
    assert!(succeeds(&cluster, &run(&old)));
    let script = r#"mount -t tmpfs -o size=32k none at; cp -a kiln-out/game/. at
        mount --bind at kiln-out/game; if "$@" > said 2>&1; then exit 1; fi; cp -a at after"#;
    if with_mounts(&cluster, script, &run(&new)).is_some() {
        assert!(read(&cluster, "said").contains("No space left"), "{}", read(&cluster, "said"));
        assert_eq!(names(&cluster.path("after")), ["old"]);
    }
}

#[test]
fn exec_puts_back_what_it_replaced_on_a_mount_that_fills() {
    let cluster = one_node();
    cluster.write("at/.keep", "");
    let large = format!("write at/z {}", "x".repeat(50_000));
    let steps = ["append at/a +", "write at/b text", &large];
    let exec = [&["exec", "--json", "--dir", "at", "-o", ".", FILES_TOOL][..], &steps].concat();
    let script = r#"mount -t tmpfs -o size=32k none at; printf old > at/a
        if "$@" > said 2>&1; then exit 1; fi; cp -a at after"#;
    if with_mounts(&cluster, script, &exec).is_some() {
        assert!(read(&cluster, "said").contains("No space left"), "{}", read(&cluster, "said"));
        assert_eq!(names(&cluster.path("after")), ["a"]);
        assert_eq!(read(&cluster, "after/a"), "old");
    }
}

#[test]
fn what_a_program_renames_stays_as_private_as_it_was() {
    let cluster = one_node();
    let names = ["key", "other", "public", "vault/note", "plain"];
    names.into_iter().for_each(|name| _ = cluster.write(&format!("src/{name}"), "old"));
    let modes = [("key", 0o600), ("other", 0o600), ("vault", 0o700), ("vault/note", 0o640)];
    for (name, mode) in modes.into_iter().chain([("public", 0o644), ("plain", 0o644)]) {
        let path = cluster.path(&format!("src/{name}"));
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }
    let steps = [
        "mv src/key src/between",
        "append src/between +",
        "mv src/between src/key.bak",
        "mv src/other src/public",
        "mv src/vault src/safe",
    ];
    for out in ["out", "."] {
        let exec = ["exec", "--dir", "src", "-o", out, FILES_TOOL];
        assert!(succeeds(&cluster, &[&exec[..], &steps].concat()));
        let mode_of =
            |name| fs::metadata(cluster.path(&format!("{out}/src/{name}"))).unwrap().mode();
        let modes = ["key.bak", "public", "safe", "safe/note"].map(|it| mode_of(it) & 0o777);
        assert_eq!(modes, [0o600, 0o600, 0o700, 0o640], "in {out}");
    }
}

#[test]
fn exec_and_get_keep_the_modes_of_files() {
    let cluster = one_node();
    let modes = [("src/secret", 0o600), ("script", 0o700)];
    for (name, mode) in modes {
        fs::set_permissions(cluster.write(name, "old"), Permissions::from_mode(mode)).unwrap();
    }
    let mode_of = |name: &str| fs::metadata(cluster.path(name)).unwrap().mode() & 0o777;
    for out in ["out", "."] {
        let exec = ["exec", "--dir", "src", "--dir", "script", "-o", out, FILES_TOOL];
        assert!(succeeds(
            &cluster,
            &[&exec[..], &["append src/secret +", "append script +"]].concat()
        ));
        for (name, mode) in modes.map(|(name, mode)| (format!("{out}/{name}"), mode)) {
            assert_eq!((read(&cluster, &name), mode_of(&name)), ("old+".into(), mode), "{name}");
        }
    }
    assert!(succeeds(
        &cluster,
        &["get", &cluster.put(&cluster.path("script")), "-o", "src/secret"]
    ));
    assert_eq!(mode_of("src/secret"), 0o600);
}

#[test]
fn exec_moves_nothing_if_a_symlink_or_a_folder_is_in_the_way() {
    let cluster = one_node();
    let shared = cluster.write("shared/a.c", "mine");
    symlink("shared", cluster.path("src")).unwrap();
    symlink(&shared, cluster.path("main.c")).unwrap();
    for step in ["write src/a.o new", "append main.c +", "write shared new"] {
        let exec = ["exec", "--dir", "src", "--dir", "main.c", "-o", ".", FILES_TOOL];
        assert!(!succeeds(&cluster, &[&exec[..], &["write first new", step]].concat()), "{step}");
        assert!(["src", "main.c"].iter().all(|it| Path::new(&cluster.path(it)).is_symlink()));
        assert!(!Path::new(&cluster.path("first")).exists());
        assert_eq!(names(&cluster.path("shared")), ["a.c"]);
        assert_eq!(read(&cluster, "shared/a.c"), "mine");
    }
}

#[test]
fn a_get_neither_replaces_nor_follows_a_symlink() {
    let cluster = one_node();
    let blob = cluster.put(&cluster.write("new", "new"));
    symlink(cluster.write("old", "old"), cluster.path("link")).unwrap();
    assert!(!succeeds(&cluster, &["get", &blob, "-o", "link"]));
    assert!(Path::new(&cluster.path("link")).is_symlink() && read(&cluster, "old") == "old");
}

#[test]
fn a_get_that_is_hung_up_on_leaves_nothing_and_the_next_removes_what_a_killed_one_left() {
    let cluster = Cluster::start();
    let stuck = cluster.put(&cluster.write("large", noise(2 << 20)));
    // A get of it waits for the node that is down, which might have a good copy.
    let dirs = ["n0", "n1"].map(|name| cluster.node(name).dir.unwrap());
    cluster.kill("n2");
    dirs.iter().for_each(|dir| flip_bytes_in_large_files(&dir.join("store")));
    let (out, target) = (cluster.path("out"), cluster.path("out/target"));
    fs::create_dir(&out).unwrap();
    for (signal, left_count) in [(Signal::HUP, 0), (Signal::KILL, 1)] {
        // The test itself may have been started under `nohup`.
        let reset = "import os, signal, sys; signal.signal(1, signal.SIG_DFL); os.execv(sys.argv[1], sys.argv[1:])";
        let mut get =
            wrapped(&["python3", "-c", reset], &cluster.command(&["get", &stuck, "-o", &target]));
        let mut get = Running::start(&mut get);
        wait_until("it has begun", || !names(&out).is_empty());
        get.signal(signal);
        assert!(!get.finish().0);
        assert_eq!(names(&out).len(), left_count);
    }
    cluster.up();
    cluster.kiln(&["get", &cluster.put(&cluster.write("small", "text")), "-o", &target]).ok();
    assert_eq!(names(&out), ["target"]);
}

/// `kiln build -o` writes its file in the same way, but under this limit it cannot check the module.
#[test]
fn a_file_that_cannot_be_written_whole_is_removed() {
    let cluster = one_node();
    let job = text(&cluster.run("varying 1").ok()["job"]);
    let limited = ["sh", "-c", r#"trap "" XFSZ; ulimit -f 0; exec "$@""#, "sh"];
    let ran = wrapped(&limited, &here(&cluster, &["trace", &job, "-o", "trace"])).output().unwrap();
    assert!(String::from_utf8_lossy(&ran.stderr).contains("cannot write trace"), "{ran:?}");
    assert!(!Path::new(&cluster.path("trace")).exists());
}

/// `command`, as the last arguments of `wrapper`.
pub fn wrapped(wrapper: &[&str], command: &Command) -> Command {
    let mut outer = Command::new(wrapper[0]);
    outer.args(&wrapper[1..]).arg(command.get_program()).args(command.get_args());
    outer.current_dir(command.get_current_dir().unwrap_or(".".as_ref()));
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => outer.env(name, value),
            None => outer.env_remove(name),
        };
    }
    outer
}

fn job_count(cluster: &Cluster, state: &str) -> usize {
    cluster.kiln(&["jobs", "--state", state]).ok()["jobs"].as_array().unwrap().len()
}

fn start_piped(cluster: &Cluster, args: &[&str]) -> Child {
    cluster.command(args).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

#[test]
fn a_signal_ends_an_exec_that_waits_for_its_input_or_for_its_reader() {
    let cluster = one_node();
    let mut reads = start_piped(&cluster, &["exec", FILES_TOOL, "copy-input"]);
    wait_until("it has run without its input", || job_count(&cluster, "failed") > 0);
    let mut prints = start_piped(&cluster, &["exec", FILES_TOOL, "repeat 200000 print 0123456789"]);
    prints.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    for exec in [&mut reads, &mut prints] {
        kill_process(Pid::from_child(exec), Signal::TERM).unwrap();
        wait_until("it ends", || exec.try_wait().unwrap().is_some());
        assert!(!exec.wait().unwrap().success());
    }
}

#[test]
fn two_signals_at_once_still_cancel_the_job() {
    let cluster = one_node();
    for round in 1..=5 {
        let mut run = cluster.run("spin");
        wait_until("its job is accepted", || run.stderr().contains("job "));
        // Signals of one kind could be merged, and while it is stopped it acts on neither.
        [Signal::STOP, Signal::TERM, Signal::INT, Signal::CONT]
            .into_iter()
            .for_each(|it| run.signal(it));
        assert!(!run.finish().0);
        wait_until("the job is cancelled", || {
            cluster.running() == 0 && job_count(&cluster, "cancelled") >= round
        });
    }
}

#[test]
fn a_key_finds_the_same_exec_however_fast_its_input_comes() {
    let cluster = one_node();
    let args = ["exec", "--key", "once", FILES_TOOL, "copy-input"];
    let mut late = start_piped(&cluster, &args);
    wait_until("it has run without its input", || job_count(&cluster, "failed") > 0);
    late.stdin.take().unwrap().write_all(b"text").unwrap();
    assert_eq!(late.wait_with_output().unwrap().stdout, b"text");

    let (input, mut producer) = pipe().unwrap();
    producer.write_all(b"text").unwrap();
    drop(producer);
    assert_eq!(cluster.command(&args).stdin(input).output().unwrap().stdout, b"text");
}

#[test]
fn braces_are_plain_in_an_ignore_file_and_a_folder_that_one_excludes_is_refused() {
    let cluster = one_node();
    cluster.write("in/.kilnignore", "{a}.key\nprivate/\n");
    ["in/{a}.key", "in/a.key", "in/private/keys/b"]
        .iter()
        .for_each(|name| _ = cluster.write(name, ""));
    cluster.kiln(&["get", &cluster.put(&cluster.path("in")), "-o", &cluster.path("out")]).ok();
    assert_eq!(names(&cluster.path("out")), [".kilnignore", "a.key"]);
    for folder in ["in/private", "in/private/keys"] {
        assert!(!succeeds(&cluster, &["put", folder]));
        assert!(succeeds(&cluster, &["put", "--no-ignore", folder]));
    }
}

#[test]
fn an_ignore_file_that_was_saved_so_that_it_would_match_nothing_is_refused() {
    let cluster = one_node();
    let utf_16 = Vec::from_iter("\u{feff}secret\r\n".encode_utf16().flat_map(u16::to_le_bytes));
    for (rules, cause) in [
        (&utf_16[..], "UTF-16"),
        (b"other\rsecret\r", "carriage returns"),
        (br"Art\raw", "line 1"),
        (b"a\n./secret.txt", "line 2"),
    ] {
        cluster.write("in/.kilnignore", rules);
        let (succeeded, said) = cluster.kiln(&["put", &cluster.path("in")]).finish();
        assert!(!succeeded && said.contains(".kilnignore") && said.contains(cause), "{said}");
    }
}

#[test]
fn an_ignore_file_that_a_stranger_left_in_a_shared_folder_above_does_not_count() {
    let cluster = one_node();
    let rules = cluster.write("tmp/.kilnignore", "*.c\n");
    cluster.write("tmp/in/a.c", "text");
    fs::set_permissions(cluster.path("tmp"), Permissions::from_mode(0o1777)).unwrap();
    let stored_bytes = || cluster.kiln(&["put", &cluster.path("tmp/in")]).ok()["bytes"].take();
    assert_eq!(stored_bytes(), 0);
    match chown(rules, Some(54321), None) {
        Ok(()) => assert_eq!(stored_bytes(), 4),
        Err(error) => eprintln!("only root can test the rest: {error}"),
    }
}

/// Makes `in`, which is worth an index, and waits until its times can be trusted.
fn write_settled(cluster: &Cluster) {
    cluster.write("in/large", noise(2 << 20));
    let put = || Running::start(&mut here(cluster, &["put", "in", "--json"])).ok();
    wait_until("nothing is read", || put()["read_bytes"] == 0);
    fs::remove_dir_all(cluster.path("cache")).unwrap();
}

/// Runs `script`, in which `"$@"` is a put of `at`, with mounts of its own. Returns each put's
/// report, or `None` if this machine does not allow such mounts.
fn puts_with_mounts(cluster: &Cluster, script: &str) -> Option<Vec<Value>> {
    with_mounts(cluster, script, &["put", "at", "--json"])
}

pub fn with_mounts(cluster: &Cluster, script: &str, args: &[&str]) -> Option<Vec<Value>> {
    let script = format!("mkdir -p at layers; {script}");
    let command = here(cluster, args);
    let ran = wrapped(&["unshare", "-Urm", "sh", "-ec", &script, "sh"], &command).output().ok()?;
    let errors = String::from_utf8_lossy(&ran.stderr);
    if errors.starts_with("unshare:") || errors.starts_with("mount:") {
        eprintln!("nothing was tested: {errors}");
        return None;
    }
    assert!(ran.status.success(), "{errors}");
    Some(
        serde_json::Deserializer::from_slice(&ran.stdout).into_iter().map(Result::unwrap).collect(),
    )
}

/// An overlay hides whether a file is being written or mapped, and what file system is below it.
#[test]
fn files_on_an_overlay_are_read_every_time() {
    let cluster = one_node();
    write_settled(&cluster);
    let script = r#"mount -t tmpfs none layers; mkdir layers/upper layers/work
        mount -t overlay -o lowerdir=in,upperdir=layers/upper,workdir=layers/work none at
        "$@"; "$@""#;
    let Some(puts) = puts_with_mounts(&cluster, script) else { return };
    assert_eq!(puts[1]["read_bytes"], puts[1]["bytes"]);
}

/// The second mount could be of another image, with the same device, inodes and times.
#[test]
fn files_are_read_again_once_their_file_system_has_been_mounted_again() {
    let cluster = one_node();
    write_settled(&cluster);
    let script = r#"mount --bind -o ro in at; "$@"; umount at; mount --bind -o ro in at; "$@""#;
    let Some(puts) = puts_with_mounts(&cluster, script) else { return };
    assert_eq!(puts[1]["read_bytes"], puts[1]["bytes"]);
}

/// Puts the clock 20 minutes ahead, and refuses leases, as the kernel does for another user's file.
const CLOCK_AHEAD_AND_NO_LEASES: &str = "
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 20 * 60;
    return result;
}
int fcntl(int file, int command, long argument) {
    if (command == 1024) return errno = EACCES, -1;
    return syscall(SYS_fcntl, file, command, argument);
}
";

#[test]
fn no_clock_makes_a_file_trusted_that_may_be_open_for_writing() {
    let cluster = one_node();
    write_settled(&cluster);
    let shim = library(&cluster, CLOCK_AHEAD_AND_NO_LEASES);
    let put =
        || Running::start(here(&cluster, &["put", "in", "--json"]).env("LD_PRELOAD", &shim)).ok();
    let (first, second) = (put(), put());
    assert_eq!(
        (text(&second["handle"]), &second["read_bytes"]),
        (text(&first["handle"]), &first["bytes"])
    );
}

/// Compiles C, for `LD_PRELOAD`.
pub fn library(cluster: &Cluster, source: &str) -> String {
    let (source, path) = (cluster.write("shim.c", source), cluster.path("shim.so"));
    let compiled = Command::new("cc").args(["-shared", "-fPIC", "-o", &path, &source]).status();
    assert!(compiled.unwrap().success());
    path
}

/// The TLS library's destructor makes a thread abort that is still connecting.
#[test]
fn a_command_exits_without_running_destructors_beside_its_threads() {
    let cluster = one_node();
    let aborts = "#include <stdlib.h>\n__attribute__((destructor)) void end(void) { abort(); }";
    let mut jobs = cluster.command(&["jobs", "--json"]);
    Running::start(jobs.env("LD_PRELOAD", library(&cluster, aborts))).ok();
}

#[test]
fn a_handle_keeps_hard_links() {
    let cluster = one_node();
    fs::hard_link(cluster.write("in/a", "1"), cluster.path("in/b")).unwrap();
    assert!(succeeds(&cluster, &["get", &cluster.put(&cluster.path("in")), "-o", "out"]));
    cluster.write("out/a", "2");
    assert_eq!(read(&cluster, "out/b"), "2", "they are two files");
    assert_eq!(fs::read_dir(cluster.path("out")).unwrap().count(), 2);
}

#[test]
fn a_handle_depends_only_on_the_links_inside_its_folder() {
    let cluster = one_node();
    let put = |name| cluster.put(&cluster.path(name));
    let link = |to| fs::hard_link(cluster.path("in/sub/a"), cluster.path(to)).unwrap();
    // This is enough for the folder to get an index.
    let text = "x".repeat(1 << 20);
    let [_, second] = ["in/sub/a", "in/sub/b"].map(|name| cluster.write(name, &text));
    let of_copies = put("in");
    link("outside");
    assert_eq!(put("in"), of_copies);

    fs::remove_file(&second).unwrap();
    link("in/sub/b");
    let (of_links, of_part) = (put("in"), put("in/sub"));
    assert_ne!(of_links, of_copies);
    link("in/c");
    assert_eq!(put("in/sub"), of_part);
    assert!(succeeds(&cluster, &["get", &put("in"), "-o", "out"]));
    assert_eq!((put("out"), put("out/sub")), (put("in"), of_part));

    fs::remove_file(cluster.path("in/c")).unwrap();
    assert_eq!(put("in"), of_links);
    fs::remove_file(&second).and_then(|()| fs::write(&second, text)).unwrap();
    assert_eq!(put("in"), of_copies);
}
