//! Commands and Rust tasks have the same files, clocks and randomness, under the same limits.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use kiln_sandbox::Sandbox;
use kiln_test_modules::{FILES_TASKS, FILES_TOOL};
use kiln_types::{
    Cap, Caps, FailureKind, Item, Object, Outcome, Payload, Spec, Stopped, TreeEntry,
};
use serde::{Deserialize, Serialize};

use crate::fake::{Farm, Mention, failure, module, object, until, value};

static TOOL: LazyLock<Bytes> = LazyLock::new(|| module(FILES_TOOL));
static TASKS: LazyLock<Bytes> = LazyLock::new(|| module(FILES_TASKS));
const SOURCES: Mention = Mention::Tree(0);

pub async fn spec(farm: &Farm, wasm: &Bytes, name: &str, args: impl Serialize, text: &str) -> Spec {
    let module = farm.store.put(wasm.clone());
    let item = Item::File { object: farm.store.put(text.to_owned()), executable: false };
    let objects = vec![farm.store.put_tree(vec![TreeEntry { name: "a".into(), item }])];
    let value = rmp_serde::to_vec_named(&args).unwrap().into();
    let (loaded, args) = (farm.load(&module).await, Payload { value, objects, tasks: Vec::new() });
    loaded.unwrap().manifest().spec(name, module, args, Caps::all()).unwrap()
}

/// The tool, with `text` in `/src/a`.
async fn command(farm: &Farm, steps: &[&str], text: &str) -> Spec {
    spec(farm, &TOOL, "tool", (steps, ["KEY=value"], (), [("/src", SOURCES)]), text).await
}

/// The same steps in a Rust task.
async fn task(farm: &Farm, steps: &[&str]) -> Spec {
    spec(farm, &TASKS, "script", (SOURCES, steps), "text").await
}

pub async fn run(farm: &Farm, spec: Spec) -> Outcome {
    farm.host().run(spec).await.unwrap()
}

fn text(farm: &Farm, blob: &Object) -> String {
    String::from_utf8(farm.store.bytes(blob).unwrap().into()).unwrap()
}

/// A command's exit code, standard output and standard error.
pub async fn output(farm: &Farm, spec: Spec) -> (u32, String, String) {
    #[derive(Deserialize)]
    struct Output {
        code: u32,
    }
    let outcome = run(farm, spec).await;
    let Output { code } = value(outcome.clone());
    (code, text(farm, &outcome.objects()[0]), text(farm, &outcome.objects()[1]))
}

#[tokio::test]
async fn a_command_and_a_task_see_the_same_files_and_none_of_the_hosts() {
    let farm = Farm::new();
    let steps = [
        "cat /src/a",
        "append src/a -more",
        "write /tmp/b scratch",
        "mv /tmp/b /src/b",
        "ls /src",
        "len /src/a",
        "ls /",
        "cat /etc/passwd",
        "cat /src/../../etc/passwd",
        "print end",
    ];
    let lines =
        ["text", r#"["a", "b"]"#, "9", r#"["src", "tmp"]"#, "NotFound", "PermissionDenied", "end"];
    assert_eq!(output(&farm, command(&farm, &steps, "text").await).await.1, lines.join("\n"));
    let host = farm.host();
    let stored = object(host.run(task(&farm, &steps).await).await.unwrap());
    assert_eq!(host.record.lock().lines, lines);
    let Item::File { object, .. } = farm.store.lookup(&stored, "a").unwrap().item else { panic!() };
    assert_eq!(text(&farm, &object), "text-more");
}

#[tokio::test]
async fn an_exit_code_or_a_crash_is_a_result_that_keeps_the_streams() {
    let farm = Farm::new();
    let exits = command(&farm, &["name", "env", "warn oops", "exit 3"], "").await;
    assert_eq!(
        output(&farm, exits).await,
        (3, "tool\n[(\"KEY\", \"value\")]\n".into(), "oops\n".into())
    );
    let (code, stdout, stderr) = output(&farm, command(&farm, &["name", "abort"], "").await).await;
    assert_eq!((code, &*stdout), (134, "tool\n"));
    assert!(stderr.contains("crashed") && stderr.contains("at tool::"), "{stderr}");
}

#[tokio::test]
async fn a_bad_pointer_is_a_crash_at_any_depth_and_not_a_stack_overflow() {
    let farm = Farm::new();
    let descend = async |depth: u32, frame_bytes: u32, address: u32| {
        let program = format!(
            r#"(module (memory (export "memory") 2) (global $sp (mut i32) (i32.const 65536))
                (func $descend (param $left i32)
                    (global.set $sp (i32.sub (global.get $sp) (i32.const {frame_bytes})))
                    (i32.store (global.get $sp) (i32.const 0))
                    (if (local.get $left)
                        (then (call $descend (i32.sub (local.get $left) (i32.const 1)))))
                    (drop (i32.load (i32.const {address}))))
                (func (export "_start") (call $descend (i32.const {depth}))))"#
        );
        let (wasm, none) = (wat::parse_str(program).unwrap().into(), [(); 0]);
        spec(&farm, &wasm, "tool", (none, none, (), none), "").await
    };
    for (depth, address) in [(60, 0x4000_0000), (3, 0xffff_fff0)] {
        assert_eq!(output(&farm, descend(depth, 16, address).await).await.0, 134);
    }
    let overflow = failure(run(&farm, descend(100, 1024, 0).await).await);
    assert_eq!(overflow.kind, FailureKind::StackOverflow);
}

#[tokio::test]
async fn files_output_and_sleep_count_against_the_tasks_limits() {
    let farm = Farm::new();
    let limited = async |steps| {
        let mut spec = command(&farm, steps, &"x".repeat(1 << 20)).await;
        spec.options.limits.memory_bytes = 32 << 20;
        spec.options.limits.time = Duration::from_secs(2);
        run(&farm, spec).await
    };
    for steps in
        [&["warn last-words", "fill /tmp/a 40"], &["warn last-words", "forever cat /src/a"]]
    {
        let failure = failure(limited(steps).await);
        assert_eq!(failure.kind, FailureKind::MemoryLimit);
        assert!(failure.message.ends_with("last-words"), "{failure}");
    }
    assert!(matches!(limited(&["fill /tmp/a 20", "fill /tmp/a 20"]).await, Outcome::Succeeded(_)));
    assert_eq!(failure(limited(&["name", "sleep 9000000"]).await).kind, FailureKind::TimeLimit);
}

#[tokio::test]
async fn a_file_that_is_lost_fails_the_task_and_is_never_shown_as_missing() {
    let farm = Farm::new();
    let spec = command(&farm, &["cat /src/a"], "soon lost").await;
    farm.store.lose(&farm.store.put("soon lost"));
    assert!(failure(run(&farm, spec).await).message.contains("could not be read"));
}

#[tokio::test]
async fn a_command_that_only_calls_wasi_can_be_stopped() {
    let farm = Farm::new();
    let host = farm.host();
    let run = tokio::spawn(host.run(command(&farm, &["forever grow /tmp/a 500"], "").await));
    until(|| host.record.lock().checkpoint_count > 100).await;
    host.record.lock().is_stopped = true;
    assert_eq!(run.await.unwrap(), Err(Stopped));
}

#[tokio::test]
async fn each_draw_gives_other_bytes() {
    let farm = Farm::new();
    let steps = ["head /dev/urandom 64", "print (and)", "head /dev/urandom 64"];
    let (_, printed, _) = output(&farm, command(&farm, &steps, "").await).await;
    let (first, second) = printed.split_once("(and)").unwrap();
    assert_ne!(first, second);
}

/// A module in C, or of format 7's SDK, does not point out its draw for hash tables, and neither
/// does this one.
#[tokio::test]
async fn a_cached_parent_that_is_silent_about_its_tables_draws_other_bytes_for_another_input() {
    let farm = Farm::new();
    let draw = async |text| {
        let mut spec = Spec { caps: Caps::all(), ..command(&farm, &["random"], text).await };
        spec.options.cache = true;
        output(&farm, spec).await.1
    };
    assert_ne!(draw("one").await, draw("two").await, "they share a seed");
}

#[tokio::test]
async fn randomness_repeats_for_one_task_and_for_cached_tasks_with_equal_arguments() {
    let farm = Farm::new();
    let draw = async |host: std::sync::Arc<crate::fake::FakeHost>, cache, text| {
        let mut spec = command(&farm, &["random"], text).await;
        spec.options.cache = cache;
        object(host.run(spec).await.unwrap())
    };
    assert_eq!(draw(farm.host(), true, "one").await, draw(farm.host(), true, "one").await);
    assert_ne!(draw(farm.host(), true, "one").await, draw(farm.host(), true, "two").await);
    assert_ne!(draw(farm.host(), false, "one").await, draw(farm.host(), false, "one").await);
    let attempt = || crate::fake::FakeHost::new(farm.clone(), kiln_types::JobId([1; 16]).root());
    assert_eq!(draw(attempt(), false, "one").await, draw(attempt(), false, "one").await);
}

#[tokio::test]
async fn without_capabilities_the_clock_is_simulated_and_printing_is_dropped_with_a_note() {
    let farm = Farm::new();
    let real = command(&farm, &["day"], "").await;
    let simulated = command(&farm, &["sleep 9000000", "day"], "").await;
    let simulated = Spec { caps: real.caps.without(Cap::Clock), ..simulated };
    assert!(output(&farm, real).await.1.as_str() > "20000");
    assert_eq!(output(&farm, simulated).await.1, "10957\n");

    let (host, steps) = (farm.host(), ["sleep 9000000", "warn secret", "print secret"]);
    value::<()>(
        host.run(spec(&farm, &TASKS, "script_without_caps", (steps,), "").await).await.unwrap(),
    );
    let lines = &host.record.lock().lines;
    assert!(matches!(&lines[..], [note] if note.contains("add `log`")), "{lines:?}");
}

#[tokio::test]
async fn tempfile_and_anyhow_work() {
    let farm = Farm::new();
    let sign =
        async |name| run(&farm, spec(&farm, &TASKS, "sign", (SOURCES, name), "text").await).await;
    assert_eq!(text(&farm, &object(sign("a").await)), "text a");
    assert!(failure(sign("b").await).message.starts_with("no such source: No such file"));
    let parsed = run(&farm, spec(&farm, &TASKS, "parse", ("x",), "").await).await;
    assert_eq!(failure(parsed).message, "not a number: invalid digit found in string");
}

#[tokio::test]
async fn what_cannot_work_names_the_crate_and_the_way_out() {
    let farm = Farm::new();
    for (step, advice) in [
        ("thread", "`files` tried to start a thread"),
        ("temp-dir", "`files` called `std::env::temp_dir`"),
        ("connect", "`files` may have tried to use a socket"),
        ("exit 0", "return from it instead"),
    ] {
        let failure = failure(run(&farm, task(&farm, &[step]).await).await);
        assert!(failure.message.contains(advice), "{failure:?}");
    }
}

#[tokio::test]
async fn arguments_that_are_not_a_commands_fail_it_with_the_reason() {
    let farm = Farm::new();
    let none: [&str; 0] = [];
    for (mounts, reason) in [
        (&[("/src", Mention::Tree(1))][..], "not in their table"),
        (&[("/src", Mention::Blob(0))], "not in their table"),
        (&[("/src", SOURCES), ("src/", SOURCES)], "something is there already"),
        (&[("/src", SOURCES), ("/src/a/b", SOURCES)], "a file is where a folder should be"),
        (&[("../src", SOURCES)], "out of the root"),
    ] {
        let spec = spec(&farm, &TOOL, "tool", (none, none, (), mounts), "").await;
        let failure = failure(run(&farm, spec).await);
        assert!(
            failure.kind == FailureKind::Misuse && failure.message.contains(reason),
            "{failure}"
        );
    }
}

#[test]
fn a_core_module_that_is_not_a_command_is_refused_with_the_reason() {
    const START: &str = r#"(func (export "_start"))"#;
    for (imports, reason) in [
        (
            r#"(import "env" "memory" (memory 1 1 shared)) (import "wasi" "thread-spawn" (func))"#,
            "threads",
        ),
        (r#"(import "env" "emscripten_memcpy" (func))"#, "`emscripten_memcpy` from `env`"),
        (r#"(import "wasi_snapshot_preview1" "fd_close" (func))"#, "another type"),
        (r#"(import "wasi_snapshot_preview1" "fd_close" (memory 1))"#, "another type"),
        (r#"(import "wasi_snapshot_preview1" "proc_exit" (func (param i32)))"#, "export `memory`"),
    ] {
        let wasm = wat::parse_str(format!("(module {imports} {START})")).unwrap();
        let refusal = Sandbox::inspect(&wasm).unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

/// The host writes in place between the two bytes that a component names, so they must be checked.
#[tokio::test]
async fn a_component_cannot_lend_the_host_more_than_its_memory() {
    let farm = Farm::new();
    let lend = async |bounds: [u32; 4], address: u32| {
        let args = (bounds, address);
        run(&farm, spec(&farm, &TASKS, "lend", args, "").await).await
    };
    assert_eq!(value::<u32>(lend([1 << 19, 1, (1 << 19) + 15, 1], 8).await), 0);
    assert_eq!(value::<u32>(lend([1 << 19, 1, (1 << 19) + 15, 1], 9).await), 21);
    for bounds in
        [[0, 1, u32::MAX, 1], [1 << 30, 1, 1 << 30, 1], [9, 1, 8, 1], [0, 0, 8, 1], [0, 1, 8, 0]]
    {
        assert_eq!(failure(lend(bounds, 0).await).kind, FailureKind::Misuse, "{bounds:?}");
    }
}

#[tokio::test]
async fn a_backtrace_uses_a_modules_names_unless_one_is_so_long_that_copying_it_would_stall() {
    let farm = Farm::new();
    for (name_bytes, is_named) in [(1_000, true), (80_000, false)] {
        let name = "n".repeat(name_bytes);
        let text = format!(
            r#"(module (memory (export "memory") 1) (func ${name} (export "_start") call 0))"#
        );
        let wasm = wat::parse_str(text).unwrap().into();
        let no_words: [&str; 0] = [];
        let args = (no_words, no_words, (), [("/src", SOURCES)]);
        let outcome = run(&farm, spec(&farm, &wasm, "tool", args, "").await).await;
        let shown = format!("{outcome:?}");
        assert_eq!(shown.contains("nnnnnnnn"), is_named, "{shown}");
        assert_eq!(shown.contains("function 0"), !is_named, "{shown}");
    }
}

#[tokio::test]
async fn deleted_files_count_for_neither_the_task_nor_its_node() {
    let farm = Farm::new();
    for steps in [&["fill /tmp/a 20", "rm /tmp/a", "allocate 20"][..], &["churn /src 150000"]] {
        let mut spec = command(&farm, steps, "").await;
        spec.options.limits.memory_bytes = 32 << 20;
        assert_eq!(output(&farm, spec).await, (0, String::new(), String::new()));
    }
    let host = farm.host();
    host.run(command(&farm, &["fill /tmp/a 100", "rm /tmp/a"], "").await).await.unwrap();
    assert!(host.record.lock().memory_bytes < 20 << 20);
}

#[tokio::test]
async fn the_node_counts_a_native_stack_at_its_deepest_and_only_for_the_guest_that_grew_it() {
    let farm = Farm::on(Sandbox::new(crate::fake::config()));
    let memory_after = async |depth: u32| {
        let program = format!(
            r#"(module
                (import "wasi_snapshot_preview1" "poll_oneoff"
                    (func $poll (param i32 i32 i32 i32) (result i32)))
                (memory (export "memory") 1)
                (func $dive (param $left i32) (result i32)
                    (if (i32.eqz (local.get $left)) (then (return (i32.const 0))))
                    (i32.add (call $dive (i32.sub (local.get $left) (i32.const 1))) (local.get $left)))
                (func (export "_start")
                    (drop (call $dive (i32.const {depth})))
                    ;; Sleeps for 20 ms.
                    (i32.store (i32.const 16) (i32.const 1))
                    (i64.store (i32.const 24) (i64.const 20000000))
                    (drop (call $poll (i32.const 0) (i32.const 48) (i32.const 1) (i32.const 96)))))"#
        );
        let (wasm, none, host) = (wat::parse_str(program).unwrap().into(), [(); 0], farm.host());
        let outcome = host.run(spec(&farm, &wasm, "tool", (none, none, (), none), "").await).await;
        assert!(matches!(outcome, Ok(Outcome::Succeeded(_))), "{outcome:?}");
        host.record.lock().memory_bytes
    };
    // Where the kernel gives stacks huge pages, they take as much at any depth.
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    let (deep, shallow) = (memory_after(20_000).await, memory_after(1).await);
    assert!(deep > shallow + (192 << 10), "{deep} {shallow}");
}

#[tokio::test]
async fn a_program_with_the_imports_of_gos_runtime_has_its_mounts_named_with_a_final_slash() {
    let farm = Farm::new();
    let other = r#"
        (import "wasi_snapshot_preview1" "random_get" (func (param i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "clock_time_get" (func (param i32 i64 i32) (result i32)))"#;
    let go = &*format!(
        r#"{other}
        (import "wasi_snapshot_preview1" "poll_oneoff" (func (param i32 i32 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "sched_yield" (func (result i32)))"#
    );
    for (imports, path, descriptor, name) in [
        (go, "/src", 4, "/src/"),
        (other, "/src", 4, "/src"),
        (go, ".", 3, "/"),
        (go, "./", 3, "/"),
        (other, ".", 3, "."),
    ] {
        // It exits with twice the length of its mount's name, plus the first byte of that.
        let program = format!(
            r#"(module
            (import "wasi_snapshot_preview1" "fd_prestat_get" (func $get (param i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "fd_prestat_dir_name"
                (func $name (param i32 i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
            {imports}
            (memory (export "memory") 1)
            (func (export "_start")
                (drop (call $get (i32.const {descriptor}) (i32.const 0)))
                (drop (call $name (i32.const {descriptor}) (i32.const 16) (i32.load (i32.const 4))))
                (call $exit (i32.add (i32.shl (i32.load (i32.const 4)) (i32.const 1))
                    (i32.load8_u (i32.const 16))))))"#
        );
        let (wasm, none) = (wat::parse_str(program).unwrap().into(), [(); 0]);
        let spec = spec(&farm, &wasm, "tool", (none, none, (), [(path, SOURCES)]), "").await;
        let expected = 2 * name.len() + usize::from(name.as_bytes()[0]);
        assert_eq!(output(&farm, spec).await.0 as usize, expected, "{imports} at {path}");
    }
}
