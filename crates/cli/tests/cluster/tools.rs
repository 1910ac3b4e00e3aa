//! WASI commands on real nodes, from a shell and from a task.

use std::{
    fs,
    io::{Seek, Write},
    os::unix::fs::{MetadataExt, symlink},
    process::Stdio,
    sync::LazyLock,
    time::{Duration, UNIX_EPOCH},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, Running, text, wait_until},
    observation::await_records,
    trace::{events, starts, traced},
};

static TOOL: LazyLock<String> = LazyLock::new(|| kiln_test_modules::FILES_TOOL.into());
static TASKS: LazyLock<String> = LazyLock::new(|| kiln_test_modules::FILES_TASKS.into());

/// Starts the tool with the test's `src` folder at `/src`.
fn exec(cluster: &Cluster, flags: &[&str], steps: &[&str]) -> Running {
    let dir = format!("--dir={}::/src", cluster.path("src"));
    Running::start(cluster.command(&["exec", &dir]).args(flags).arg(&*TOOL).args(steps))
}

#[test]
fn exec_has_the_programs_streams_and_code_and_adds_its_files_to_a_folder() {
    let cluster = Cluster::start();
    let (source, out) = (cluster.write("src/a", "text"), cluster.path("out"));
    let (kept, outside) = (cluster.write("out/src/kept", "old"), cluster.write("outside/b", "old"));
    symlink(cluster.path("outside"), cluster.path("out/linked")).unwrap();
    let dir = format!("{}::/src", cluster.path("src"));
    let steps = ["name", "env", "append /src/a -more", "mkdir linked", "write linked/b new"];
    let mut exec = cluster.command(&["exec", "--dir", &dir, "--env", "A=b c", "-o", &out, &TOOL]);
    exec.args(steps).args(["write /tmp/c scratch", "warn --json", "exit 3"]);
    // The symlink is the user's, so it is neither followed nor replaced.
    assert_eq!(exec.stdin(Stdio::null()).output().unwrap().status.code(), Some(1));
    assert_eq!(fs::read_to_string(&outside).unwrap(), "old");
    assert!(!fs::exists(cluster.path("out/src/a")).unwrap(), "a refused run has written a file");
    fs::remove_file(cluster.path("out/linked")).unwrap();
    let ran = exec.output().unwrap();
    assert_eq!(String::from_utf8_lossy(&ran.stderr), "--json\n");
    assert_eq!(String::from_utf8_lossy(&ran.stdout), "tool.wasm\n[(\"A\", \"b c\")]\n");
    assert_eq!(ran.status.code(), Some(3));
    let files = [source, format!("{out}/src/a"), kept, outside, format!("{out}/linked/b")];
    assert_eq!(
        files.map(|it| fs::read_to_string(it).unwrap()),
        ["text", "text-more", "old", "old", "new"]
    );
    assert_eq!(fs::read_dir(out).unwrap().count(), 2);
}

#[test]
fn exec_waits_for_standard_input_only_if_the_program_reads_it() {
    let cluster = Cluster::start();
    let start = |step| {
        let mut exec = cluster.command(&["exec", &TOOL, "print start-", step]);
        exec.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut ignores = start("print end");
    wait_until("it ends with its input still open", || ignores.try_wait().unwrap().is_some());
    assert_eq!(ignores.wait_with_output().unwrap().stdout, b"start-end");

    let jobs =
        || cluster.kiln(&["jobs", "--state", "failed"]).ok()["jobs"].as_array().unwrap().len();
    let (before, mut reads) = (jobs(), start("copy-input"));
    wait_until("it has run without its input", || jobs() > before);
    reads.stdin.take().unwrap().write_all(b"late").unwrap();
    assert_eq!(reads.wait_with_output().unwrap().stdout, b"start-late");
}

#[test]
fn a_command_is_reused_until_something_that_it_read_or_failed_to_find_changes() {
    let cluster = Cluster::start();
    cluster.write("src/read", "one");
    cluster.write("src/opened", "one");
    let steps = ["cat /src/read", "open /src/opened", "open /src/missing", "write /src/out x"];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let run = |flags: &[&str]| {
        let report = exec(&cluster, &[&["--json"], flags].concat(), &steps).ok();
        runtime.block_on(await_records(&client));
        (report["reused"] == true, String::from_utf8(cluster.get(&report["stdout"])).unwrap())
    };
    assert_eq!(run(&[]), (false, "one\nNotFound\n".into()));
    for (changed, is_reused, stdout) in [
        ("src/unrelated", true, "one\nNotFound\n"),
        ("src/opened", true, "one\nNotFound\n"),
        ("src/read", false, "three\nNotFound\n"),
        ("src/missing", false, "three\n"),
    ] {
        cluster.write(changed, "three");
        assert_eq!(run(&[]), (is_reused, stdout.into()), "{changed}");
    }
    assert!(!run(&["--no-cache"]).0);
}

#[test]
fn exec_leaves_input_that_the_program_does_not_read_and_a_key_takes_a_file_for_a_pipe() {
    let cluster = Cluster::start_with("--nodes 1");
    let mut list = fs::File::open(cluster.write("list", "text")).unwrap();
    let run = |step, input: Stdio| {
        let mut exec = cluster.command(&["exec", "--key", step, &TOOL, step]);
        exec.stdin(input).output().unwrap().stdout
    };
    let mut unkeyed = cluster.command(&["exec", &TOOL, "name"]);
    assert!(unkeyed.stdin(list.try_clone().unwrap()).output().unwrap().status.success());
    assert_eq!(list.stream_position().unwrap(), 0);

    assert_eq!(run("copy-input", list.into()), b"text");
    let (input, mut producer) = std::io::pipe().unwrap();
    producer.write_all(b"text").unwrap();
    drop(producer);
    assert_eq!(run("copy-input", input.into()), b"text");
}

#[test]
fn a_key_finds_a_job_that_was_given_its_input_from_the_start() {
    let cluster = Cluster::start_with("--nodes 1");
    let list = cluster.write("list", "text");
    let run = |key, step| {
        let mut exec = cluster.command(&["exec", "--json", "--key", key, &TOOL, step]);
        let ran = exec.stdin(fs::File::open(&list).unwrap()).output().unwrap();
        serde_json::from_slice::<Value>(&ran.stdout).unwrap()
    };
    let job = run("first", "copy-input")["job"].clone();
    assert_eq!(run("first-with-input", "copy-input")["job"], job);
    assert_eq!(run("first-with-input", "name")["error"]["code"], "key_in_use");
}

const AS_COMPILER: [&str; 2] = ["--argv0", "clang"];

/// Whether the command was reused, and what it printed.
fn reused_and_printed(cluster: &Cluster, flags: &[&str], steps: &[&str]) -> (bool, String) {
    let mut running = exec(cluster, &[&["--json"], flags].concat(), steps);
    let report: Value = serde_json::from_str(&running.finish().1).unwrap();
    (report["reused"] == true, String::from_utf8(cluster.get(&report["stdout"])).unwrap())
}

#[test]
fn a_time_follows_a_files_bytes_only_for_a_compiler() {
    let cluster = Cluster::start_with("--nodes 1");
    let write = |name: &str, text, time_s| {
        let file = fs::File::open(cluster.write(&format!("src/{name}"), text)).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
    };
    let run = |flags: &[&str], steps: &[&str]| reused_and_printed(&cluster, flags, steps);
    write("a", "3", 100);
    write("b", "3", 200);
    let compile = ["cat /src/a", "cat /src/b", "time /src/b"];
    let (_, first) = run(&AS_COMPILER, &compile);
    assert!(run(&[], &compile).1.contains("200"));
    assert_eq!(run(&[], &["newer /src/a /src/b"]).1, "false\n");
    write("a", "3", 300);
    assert_eq!(run(&[], &["newer /src/a /src/b"]).1, "true\n");
    assert_eq!(run(&AS_COMPILER, &compile), (true, first.clone()));
    write("b", "5", 200);
    assert_ne!(run(&AS_COMPILER, &compile).1.lines().last(), first.lines().last());
    let steps = ["time /src/b", "write /src/c x", "newer /src/c /src/a"];
    let (_, real) = run(&["--times", "real"], &steps);
    assert!(real.contains("200") && real.ends_with("true\n"), "{real}");
}

#[test]
fn a_wasi_program_is_never_shown_another_time_for_a_file_from_before_1970() {
    let cluster = Cluster::start_with("--nodes 1");
    for (name, earlier_s) in [("a", 100), ("b", 200)] {
        let file = fs::File::open(cluster.write(&format!("src/{name}"), "")).unwrap();
        file.set_modified(UNIX_EPOCH - Duration::from_secs(earlier_s)).unwrap();
    }
    let mut running = exec(&cluster, &[], &["newer /src/a /src/b"]);
    assert_eq!(running.finish(), (false, String::new()));
    assert!(running.stderr().contains("/src/a is dated before 1970"), "{}", running.stderr());
    assert!(exec(&cluster, &["--times=content"], &["cat /src/a"]).finish().0);
}

#[test]
fn a_compiler_that_checks_a_record_of_a_time_is_reused_in_another_checkout() {
    let cluster = Cluster::start_with("--nodes 1");
    let files = ["header", "other"].map(|it| cluster.write(&format!("src/{it}"), it));
    let run = |steps: &[&str]| reused_and_printed(&cluster, &AS_COMPILER, steps);
    let (_, made) = run(&["cat /src/header", "time /src/header"]);
    cluster.write("src/record", made.lines().last().unwrap());
    let checks = ["check-time /src/header /src/record", "print fresh"];
    for is_reused in [false, true] {
        assert_eq!(run(&checks), (is_reused, "fresh".into()));
        files.iter().for_each(|it| fs::File::open(it).unwrap().set_modified(UNIX_EPOCH).unwrap());
    }
    cluster.write("src/header", "edited");
    assert_eq!(run(&checks).1, "");
}

#[test]
fn a_program_that_reads_its_rules_first_is_told_which_file_is_newer() {
    let cluster = Cluster::start_with("--nodes 1");
    let [_, source, _] = ["rules", "a", "b"].map(|it| cluster.write(&format!("src/{it}"), it));
    let answers = [UNIX_EPOCH, UNIX_EPOCH + Duration::from_secs(1 << 32)].map(|time| {
        fs::File::open(&source).unwrap().set_modified(time).unwrap();
        reused_and_printed(&cluster, &[], &["cat /src/rules", "newer /src/a /src/b"]).1
    });
    assert_eq!(answers, ["rules\nfalse\n", "rules\ntrue\n"], "the order was arbitrary");
}

#[test]
fn a_command_draws_its_own_id_for_an_input_that_it_does_not_read() {
    let cluster = Cluster::start_with("--nodes 1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    cluster.write("src/rules", "rules");
    let [one, two] = ["one", "two"].map(|text| {
        cluster.write("src/a", text);
        let (_, id) = reused_and_printed(&cluster, &["--cache"], &["cat /src/rules", "random"]);
        runtime.block_on(await_records(&client));
        id
    });
    assert_ne!(one, two, "they share an id");
}

#[test]
fn a_failure_is_reused_only_if_the_program_never_read_the_clock() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("src/a", "text");
    for (steps, is_reused) in
        [(["name", "exit 7"], true), (["day", "exit 7"], false), (["day", "exit 0"], true)]
    {
        let runs = [(); 2].map(|()| reused_and_printed(&cluster, &["--cache"], &steps).0);
        assert_eq!(runs, [false, is_reused], "{steps:?}");
    }
}

#[test]
fn a_cached_task_draws_its_own_ids_for_each_input_and_its_maps_cost_it_no_reuse() {
    let cluster = Cluster::start_with("--nodes 1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let draw = |text, wants_id, flags: &[&str]| {
        cluster.write("src/a", text);
        let call = ["run", &*TASKS, "draw", &cluster.path("src"), wants_id];
        let report = cluster.kiln(&[&call, flags].concat()).ok();
        runtime.block_on(await_records(&client));
        (report["result"][0].clone(), report["result"][1].clone())
    };
    let [one, two, again] = ["one", "two", "one"].map(|text| draw(text, "true", &[]));
    assert!(one == again && one.0 == two.0 && one.1 != two.1, "{one:?} {two:?} {again:?}");
    let fresh = [(); 2].map(|()| draw("one", "true", &["--no-cache"]));
    assert!(fresh[0].0 != fresh[1].0 && fresh[0].1 != fresh[1].1, "{fresh:?}");

    draw("one", "false", &[]);
    cluster.write("src/a", "two");
    let report = cluster.kiln(&["run", &*TASKS, "draw", &cluster.path("src"), "false"]).ok();
    assert_eq!(report["tasks_reused"], 1, "{report}");
}

/// This is an open bug: see journal/randomness.md.
#[test]
#[should_panic(expected = "it ran again")]
fn a_map_that_seeds_itself_costs_a_task_no_reuse() {
    let cluster = Cluster::start_with("--nodes 1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let [_, report] = ["one", "two"].map(|text| {
        cluster.write("src/a", text);
        let call = ["run", &*TASKS, "count_with_ahash", &cluster.path("src"), r#"["a"]"#];
        let report = cluster.kiln(&call).ok();
        runtime.block_on(await_records(&client));
        report
    });
    assert_eq!(report["tasks_reused"], 1, "it ran again");
}

#[test]
fn a_tasks_command_repeats_its_draws_only_if_the_task_asks_for_reuse() {
    let cluster = Cluster::start_with("--nodes 1");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(cluster.client());
    let distinct_draws = |asks| {
        let draws = [(); 2].map(|()| {
            let drawn = cluster.kiln(&["run", &*TASKS, "draw_twice", &TOOL, asks]).ok();
            runtime.block_on(await_records(&client));
            [0, 1].map(|it| drawn["result"][it].to_string())
        });
        std::collections::BTreeSet::from_iter(draws.concat()).len()
    };
    assert_eq!(["true", "false"].map(distinct_draws), [1, 4]);
}

#[test]
fn a_tasks_command_draws_new_bytes_in_each_job() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("src/a", "text");
    let call =
        ["run", "--no-fetch", &*TASKS, "run_all", &TOOL, &cluster.path("src"), r#"[["random"]]"#];
    let mut drawn = std::collections::HashSet::new();
    // A result is recorded a moment after its job has ended.
    for _ in 0..50 {
        assert!(
            drawn.insert(cluster.kiln(&call).ok()["result"].to_string()),
            "it drew the same bytes"
        );
    }
}

#[test]
fn a_task_runs_many_commands_and_gets_the_same_results_when_a_node_is_killed() {
    let cluster = Cluster::start_with("--nodes 4 --slots 2");
    cluster.write("src/a", "text");
    let run_on = |cluster: &Cluster, scripts: Value| {
        let call = [&*TASKS, "run_all", &TOOL, &cluster.path("src"), &scripts.to_string()];
        cluster.kiln(&[&["run", "--no-fetch"], &call[..]].concat())
    };
    let run_all = |scripts| run_on(&cluster, scripts);
    let surroundings =
        run_all(json!([["name", "env", "copy-input", "cat /etc/input", "day"]])).ok();
    assert_eq!(surroundings["result"][0][0], "tool\n[(\"KEY\", \"value\")]\ninputinput\n10957\n");
    let failed = run_all(json!([["warn no-such-header", "exit 2"]])).fails("error");
    assert!(text(&failed["error"]["message"]).ends_with("exit code 2\nno-such-header"), "{failed}");

    // The last step keeps the job going for long enough to be caught running.
    let script = |index| {
        json!([
            format!("append /src/a {index}"),
            "random",
            "fill /src/b 4",
            "repeat 100000 open /src/a"
        ])
    };
    let scripts = || Value::from_iter((0..64).map(script));
    // The calm run has a cluster of its own, so that nothing of it is reused.
    let other = Cluster::start_with("--nodes 1 --slots 8");
    other.write("src/a", "text");
    let (calm, troubled) = (run_on(&other, scripts()).ok(), run_all(scripts()));
    let mut busiest = String::new();
    wait_until("a node is running commands", || {
        let node = cluster.status().nodes.into_iter().max_by_key(|node| node.running).unwrap();
        busiest = node.name;
        node.running > 1
    });
    cluster.kill(&busiest);
    let troubled = troubled.ok();
    for index in 0..64 {
        let [troubled, calm] = [&troubled, &calm].map(|it| &it["result"][index]);
        assert_eq!((text(&troubled[0]).len(), &troubled[1]), (text(&calm[0]).len(), &calm[1]));
        assert_ne!(troubled[0], calm[0], "two jobs drew the same bytes");
    }
}

#[test]
fn a_hole_takes_no_memory_on_the_node_and_no_disk_here() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("src/a", "text");
    let flags = ["--json", "--memory", "32MiB", "-o", &cluster.path("out")];
    exec(&cluster, &flags, &["grow /disc 64", "append /disc end", "grow /blank 1"]).ok();
    let disc = cluster.path("out/disc");
    assert!(fs::metadata(&disc).unwrap().blocks() * 512 < 1 << 20);
    assert!(fs::read(disc).unwrap() == [&vec![0; 64 << 20][..], b"end"].concat());
    assert!(fs::read(cluster.path("out/blank")).unwrap() == vec![0; 1 << 20]);

    let mut too_large = exec(&cluster, &[], &["grow /disc 9000000"]);
    assert!(!too_large.finish().0 && too_large.stderr().contains("wrote over"));
}

#[test]
fn two_hard_links_are_one_file() {
    let cluster = Cluster::start_with("--nodes 1");
    fs::hard_link(cluster.write("src/a", "1"), cluster.path("src/b")).unwrap();
    let (_, printed) = reused_and_printed(&cluster, &[], &["append /src/a 2", "cat /src/b"]);
    assert_eq!(printed, "12\n", "they are two files");

    let steps = ["append /src/a 2", "cat /src/b"];
    assert!(exec(&cluster, &["-o", &cluster.path("out")], &steps).finish().0);
    cluster.write("out/src/a", "3");
    assert_eq!(fs::read_to_string(cluster.path("out/src/b")).unwrap(), "3");

    let over_b = format!("--dir={}::/src/b", cluster.write("other", "4"));
    assert_eq!(reused_and_printed(&cluster, &[&over_b], &steps).1, "4\n");
    fs::remove_file(cluster.path("src/b")).unwrap();
    cluster.write("src/b", "1");
    assert_eq!(reused_and_printed(&cluster, &[], &steps), (false, "1\n".into()));
}

#[test]
fn hard_links_hold_in_a_handle_between_mounts_and_in_a_folder_that_has_moved() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("src/y/keep", "");
    let first = cluster.write("src/x/a", "1");
    for other in ["src/y/b", "outside"] {
        fs::hard_link(&first, cluster.path(other)).unwrap();
    }
    let handle = format!("--dir={}::/in", cluster.put(&cluster.path("src")));
    let file = format!("--dir={}::/file", cluster.path("outside"));
    let printed = |steps: &[&str]| reused_and_printed(&cluster, &[&handle, &file], steps).1;
    assert_eq!(printed(&["append /in/y/b 2", "cat /in/x/a", "cat /src/x/a"]), "12\n1\n");
    assert_eq!(printed(&["append /file 2", "cat /src/y/b"]), "12\n");

    let steps = ["mv /src/y /src/z", "append /src/x/a 2"];
    assert!(exec(&cluster, &["-o", &cluster.path("out")], &steps).finish().0);
    assert_eq!(fs::read_to_string(cluster.path("out/src/z/b")).unwrap(), "12");
    cluster.write("out/src/x/a", "3");
    assert_eq!(fs::read_to_string(cluster.path("out/src/z/b")).unwrap(), "3");
}

#[test]
fn a_command_that_exceeds_a_limit_keeps_what_it_printed() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("src/a", "text");
    let mut running = exec(&cluster, &["--memory", "32MiB"], &["cat /src/a", "fill /tmp/a 40"]);
    assert!(running.finish().1.starts_with("text"), "its output was dropped");
}

#[test]
fn each_signal_that_ends_a_client_cancels_its_command() {
    let cluster = traced("--nodes 1 --slots 1");
    cluster.write("src/a", "text");
    for (index, signal) in [Signal::USR1, Signal::USR2, Signal::ALARM].into_iter().enumerate() {
        let mut running = exec(&cluster, &[], &["sleep 1000000"]);
        wait_until("it starts", || starts(&cluster, "tool.wasm") > index);
        running.signal(signal);
        assert!(!running.finish().0 && running.stderr().contains("cancelled"), "{signal:?}");
    }
}

#[test]
fn a_command_stops_within_two_seconds_of_ctrl_c_whatever_call_it_is_in() {
    let cluster = traced("--nodes 1 --slots 1");
    cluster.write("src/a", "text");
    let steps =
        ["forever fill /tmp/a 900", "grow /disc 60000", "forever open /src/a", "sleep 1000000"];
    for (index, step) in steps.into_iter().enumerate() {
        let mut running = exec(&cluster, &[], &[step]);
        wait_until("it starts", || starts(&cluster, "tool.wasm") > index);
        let interrupted = UNIX_EPOCH.elapsed().unwrap();
        running.signal(Signal::INT);
        assert!(!running.finish().0 && running.stderr().contains("cancelled"));
        wait_until("it stops", || events(&cluster, "stop", "tool.wasm").len() > index);
        let stopped_ns = events(&cluster, "stop", "tool.wasm")[index]["unix_ns"].as_u64().unwrap();
        let late = Duration::from_nanos(stopped_ns).saturating_sub(interrupted);
        assert!(late < Duration::from_secs(2), "`{step}` stopped {late:?} after Ctrl-C");
    }
}

#[test]
fn a_file_that_a_program_moves_to_its_scratch_folder_is_kept_and_named() {
    let cluster = Cluster::start_with("--nodes 1");
    let (file, flags) = (cluster.write("src/d/a", "the only copy"), ["-o", &cluster.path("")]);
    let mut running = exec(&cluster, &flags, &["mv /src/d/a /tmp/a"]);
    assert!(running.finish().0 && running.stderr().contains("src/d/a, which is still here"));
    assert_eq!(fs::read_to_string(&file).unwrap(), "the only copy");
    for steps in [
        &["mv /src/d /tmp/d", "mkdir /src/d", "write /src/d/a new"],
        &["cat /src/d/a", "write /tmp/a copy", "write /src/d/a new"],
    ] {
        fs::write(&file, steps[0]).unwrap();
        let mut running = exec(&cluster, &flags, steps);
        assert!(running.finish().0, "{}", running.stderr());
        let copy = running.stderr().trim().split_once("it is saved as ").unwrap().1.to_owned();
        assert_eq!([&copy, &file].map(|it| fs::read_to_string(it).unwrap()), [steps[0], "new"]);
    }
    fs::write(&file, "old").unwrap();
    assert!(exec(&cluster, &flags, &["write /tmp/a litter", "write /src/d/a new"]).finish().0);
    assert_eq!(fs::read_to_string(&file).unwrap(), "new");
}

#[test]
fn a_folder_that_is_mounted_at_the_root_has_no_scratch_folder() {
    let cluster = Cluster::start_with("--nodes 1");
    let (src, dir) = (cluster.path("src"), format!("--dir={}::/", cluster.path("src")));
    cluster.write("src/.kilnignore", "tmp/\n");
    let exec = |steps: &[&str]| {
        let mut command = cluster.command(&["exec", &dir, "-o", &src, &TOOL]);
        assert!(Running::start(command.args(steps)).finish().0);
    };
    exec(&["write /tmp/a brief", "rm /tmp/a"]);
    assert!(!fs::exists(cluster.path("src/tmp")).unwrap());
    for name in ["absent", "ignored"] {
        exec(&["mkdir tmp", &format!("write tmp/{name} text")]);
        assert!(fs::exists(cluster.path(&format!("src/tmp/{name}"))).unwrap(), "{name}");
    }
}

#[test]
fn a_moved_file_keeps_its_time_and_an_edited_one_its_other_names() {
    let cluster = Cluster::start_with("--nodes 1");
    let (flags, time) = (["-o", &cluster.path("")], UNIX_EPOCH + Duration::from_secs(1000));
    fs::File::open(cluster.write("src/d/a", "text")).unwrap().set_modified(time).unwrap();
    assert!(exec(&cluster, &flags, &["mv /src/d /src/e", "write /src/e/b new"]).finish().0);
    let [moved, new] = ["src/e/a", "src/e/b"]
        .map(|it| fs::metadata(cluster.path(it)).unwrap().modified().unwrap());
    assert!(moved == time && new.elapsed().unwrap() < Duration::from_secs(3600));
    fs::hard_link(cluster.path("src/e/a"), cluster.path("other")).unwrap();
    let mut running = exec(&cluster, &flags, &["append /src/e/a more"]);
    assert!(!running.finish().0 && running.stderr().contains("hard link"));
}

#[test]
fn a_compile_that_reads_the_clock_is_not_reused() {
    let cluster = Cluster::start_with("--nodes 1");
    cluster.write("src/a", "text");
    for (step, is_reused) in [("name", true), ("day", false)] {
        let runs = [(); 2].map(|()| reused_and_printed(&cluster, &AS_COMPILER, &[step]).0);
        assert_eq!(runs, [false, is_reused], "{step}");
    }
}
