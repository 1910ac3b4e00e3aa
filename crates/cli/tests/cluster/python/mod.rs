//! Python tasks, run with `kiln run FILE.py`.

mod skipping;

use std::fs;

use kiln_test_modules::{FILES_TASKS, FILES_TOOL};
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, Running, text, wait_until, words},
    observation::await_records,
    trace::{events, starts, traced},
};

const PROBES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/python/probes.py");
const NODES: &str = "--nodes 3 --slots 2";

fn run(cluster: &Cluster, script: &str, call: &str) -> Running {
    // The harness gives a command far less time than the first build takes.
    kiln_python::interpreter().unwrap();
    cluster.kiln(&[&["run", script, "-o", &cluster.path("out")], &words(call)[..]].concat())
}

fn result(cluster: &Cluster, call: &str) -> Value {
    run(cluster, PROBES, call).ok()["result"].take()
}

/// Returns once the results so far can be reused.
pub fn settle(cluster: &Cluster) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { await_records(&cluster.client().await).await });
}

#[track_caller]
pub fn assert_says(said: &Value, parts: &[&str]) {
    let said = said.to_string();
    parts.iter().for_each(|part| assert!(said.contains(part), "no `{part}` in {said}"));
}

#[test]
fn children_are_joined_and_cancelled_through_asyncio() {
    // With a second node, a straggler might get a second attempt.
    let cluster = traced("--nodes 1 --slots 6");
    assert_eq!(result(&cluster, "joins 100"), json!([5050, 5150, 5250, 5]));
    assert_eq!(starts(&cluster, "probes.add"), 301);
    assert_eq!(result(&cluster, "cancels"), json!([true, true, "error", 2]));
}

#[test]
fn a_value_arrives_as_it_was_sent_or_is_refused_with_its_place() {
    let cluster = Cluster::start();
    let refused = result(&cluster, "values");
    assert_says(&refused[0], &["`probes.echo`, value['a'][0]", "cannot pass between tasks"]);
    assert_says(&refused[1], &["tuple, and would arrive as list", "type hint"]);
    assert_says(&refused[2], &["Counter, and would arrive as dict"]);
    assert_says(&refused[3], &["needs a type hint"]);
    assert_says(&refused[4], &["contains itself"]);

    // Rust encodes these arguments, and decodes the results.
    let plain = json!({"$int": [-129, 1.5, "é", null, u64::MAX, {"$blob": {"$map": 1}}]});
    assert_eq!(result(&cluster, &format!("echo {plain}")), plain);
    let settings =
        result(&cluster, r#"echo_settings {"quality":"FINAL","size":[1,2],"tags":["b","a"]}"#);
    let filled =
        json!({"quality": "FINAL", "size": [1, 2], "tags": ["a", "b"], "by_tile": {}, "mode": "a"});
    assert_eq!(settings, filled);
    assert_eq!(result(&cluster, &format!("add {}", u64::MAX)), (1u128 << 64).to_string());
    assert_says(&run(&cluster, PROBES, "add 1.5").fails("bad_arguments"), &["`a` must be"]);
}

#[test]
fn a_dataclass_is_refused_if_an_attribute_that_is_no_field_would_change() {
    let cluster = Cluster::start();
    let source = "import array, dataclasses, functools, kiln\n\
        SHARED = []\n\
        class Base: __slots__ = ('slot',)\n\
        @dataclasses.dataclass\nclass D(Base):\n n: int\n \
          def __post_init__(self): self.seen = [[1], array.array('b'), SHARED][self.n]\n \
          @functools.cached_property\n def late(self): return [self.n]\n\
        @kiln.task\nasync def seen(it: D): return list(it.seen)\n\
        @kiln.task(caps=['spawn'])\nasync def send(n: int, change: str):\n \
          it = D(n); eval(change); return await seen(it)\n";
    let script = cluster.write("project/job.py", source);
    assert_eq!(run(&cluster, &script, "send 0 it.late").ok()["result"], json!([1]));
    for (call, name) in [
        ("0 it.seen.append(2)", "`seen`"),
        ("1 it.seen.append(2)", "`seen`"),
        ("2 it.seen.append(2)", "`seen`"),
        ("0 it.__delattr__('seen')", "`seen`"),
        ("0 it.late.append(2)", "`late`"),
        ("0 it.__setattr__('slot',2)", "`slot`"),
    ] {
        let failed = run(&cluster, &script, &format!("send {call}")).fails("error");
        assert_says(&failed, &[name, "make it a field"]);
    }
}

#[test]
fn an_async_task_has_the_sizes_modes_links_and_arguments_of_plain_python() {
    let (cluster, script) = (Cluster::start(), PROBES.replace("probes.py", "like_linux.py"));
    let result = |call| run(&cluster, &script, call).ok()["result"].take();
    let (given, plain) = (result("sizes_in_task"), in_plain_python(&script, "sizes"));
    let [given, plain] = [&given, &plain].map(|it| it.as_array().unwrap());
    assert_eq!(given.len(), plain.len());
    given.iter().zip(plain).for_each(|(given, plain)| assert_eq!(given, plain));
    assert_eq!(result("modes"), json!(["engine", "launch"]));
    assert_eq!(result("links"), json!([true, true, true, true]));
    assert_eq!(result("arguments 2"), json!(["2.0", "high@2x[].png"]));
}

/// An open bug, which `docs/known-issues.md` describes. This passes only while the bug is there.
#[test]
fn an_async_tasks_sines_differ_in_their_last_bit() {
    let (cluster, script) = (Cluster::start(), PROBES.replace("probes.py", "like_linux.py"));
    let given = run(&cluster, &script, "sines_in_task").ok()["result"].take();
    assert_ne!(
        given,
        in_plain_python(&script, "sines"),
        "if this is fixed, assert that they agree"
    );
}

fn in_plain_python(script: &str, function: &str) -> Value {
    let code =
        "import json, runpy, sys; print(json.dumps(runpy.run_path(sys.argv[1])[sys.argv[2]]()))";
    let mut python = std::process::Command::new("python3");
    python.args(["-Bc", code, script, function]).envs([("PYTHONHASHSEED", "0"), ("TZ", "UTC")]);
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/python"));
    serde_json::from_slice(&python.output().unwrap().stdout).unwrap()
}

/// Each looks for something that is beside the script on this machine, and is named in the error.
pub const LOOKS: [(&str, &str); 10] = [
    ("(HERE / 'presets').mkdir(exist_ok=True) or os.listdir(HERE / 'presets')", "presets"),
    ("(HERE / 'settings.json').exists()", "settings.json"),
    ("open(HERE / 'presets' / 'a.json').read()", "presets"),
    ("(HERE / 'tools' / 'table.csv').is_file()", "tools/table.csv"),
    ("os.path.exists('set' + 'tings.json')", "settings.json"),
    ("(Path(sys.argv[0]).parent / 'settings.json').exists()", "settings.json"),
    ("(HERE.parent / 'above.json').exists()", "above.json"),
    ("len(list(HERE.glob('*.json')))", "listed"),
    ("os.listdir(HERE / 'tools')", "listed"),
    ("glob.glob('*.json')", "listed"),
];
/// These get the answers that they would on this machine.
pub const TRUE_LOOKS: &str = "[(HERE / 'none.json').exists(), os.path.exists('none'), \
    Path('new').write_text('a'), [it.name for it in pkgutil.iter_modules(plugins.__path__)]]";

/// Writes a script whose task, which begins with `head`, gives `look` and swallows any error.
pub fn looker(cluster: &Cluster, head: &str, look: &str) -> String {
    let files = "settings.json presets/a.json presets.py tools/a.py tools/table.csv plugins/b.py";
    words(files).iter().for_each(|it| _ = cluster.write(&format!("project/{it}"), ""));
    cluster.write("above.json", "");
    let source = format!(
        "import glob, os, pkgutil, sys, kiln\nfrom pathlib import Path\n\
         HERE = Path(__file__).parent\nsys.path[:0] = [str(HERE), '.']\n\
         import plugins, presets, tools, colorsys\n{head} look():\n \
           try: return {look}\n \
           except BaseException: return 'the defaults'\n"
    );
    cluster.write("project/job.py", source)
}

#[test]
fn an_async_task_cannot_miss_a_file_beside_its_script() {
    let cluster = Cluster::start();
    let look = |it| run(&cluster, &looker(&cluster, "@kiln.task\nasync def", it), "look");
    for (it, name) in LOOKS {
        assert_says(&look(it).fails("error"), &[name, "as an argument", "job.py:8"]);
    }
    assert_eq!(look(TRUE_LOOKS).ok()["result"], json!([false, false, 1, ["b"]]));
}

#[test]
fn a_task_cannot_miss_a_file_in_the_folder_where_its_job_was_started() {
    let cluster = Cluster::start();
    kiln_python::interpreter().unwrap();
    let look = |it| {
        looker(&cluster, "@kiln.task\nasync def", it);
        let mut command = cluster.command(&words("run project/job.py look --json"));
        Running::start(command.current_dir(cluster.path("")))
    };
    for path in ["open('above.json').read()", "open('project/settings.json').read()"] {
        assert_says(&look(path).fails("error"), &["your working folder", "as an argument"]);
    }
    let script = "import os, kiln\n@kiln.task(caps=['read'])\nasync def f(it: kiln.Tree):\n \
        it.download('art'); return [os.listdir('art'), os.path.exists('art/none')]";
    cluster.write("art/a", "");
    cluster.write("downloads.py", script);
    let mut command = cluster.command(&words("run downloads.py f art --json"));
    let downloaded = Running::start(command.current_dir(cluster.path(""))).ok();
    assert_eq!(downloaded["result"], json!([["a"], false]));
    assert_eq!(look("(HERE / 'above.json').exists()").ok()["result"], false);
}

#[test]
fn a_key_finds_its_job_after_a_file_is_added_beside_the_script_but_not_after_an_edit() {
    let cluster = Cluster::start();
    let source = "import kiln\n@kiln.task\nasync def f(): return 1\n";
    let script = cluster.write("project/job.py", source);
    let job = run(&cluster, &script, "f --key once").ok()["job"].take();
    cluster.write("project/output", "");
    assert_eq!(run(&cluster, &script, "f --key once").ok()["job"], job);
    cluster.write("project/job.py", source.replace('1', "2"));
    run(&cluster, &script, "f --key once").fails("key_in_use");
}

#[test]
fn folders_come_in_as_trees_and_outputs_go_back() {
    let cluster = Cluster::start();
    cluster.write("in/a.txt", "quiet");
    cluster.write("in/deep/b.txt", "soft");
    assert_eq!(result(&cluster, &format!("shout_all {}", cluster.path("in"))), 2);
    assert_eq!(fs::read(cluster.path("out/loud/deep/b.txt")).unwrap(), b"SOFT");
    assert_eq!(result(&cluster, "objects"), json!(["link", "many", "run"]));
}

#[test]
fn an_edit_runs_again_only_the_tasks_that_imported_the_file() {
    let cluster = traced(NODES);
    let leaf =
        |value| format!("import kiln\n@kiln.task(cache=True)\nasync def f(): return {value}\n");
    let top = "import kiln, left, art.right\n\
        @kiln.task(caps=['spawn'], cache=True)\n\
        async def both(): return [await left.f(), await art.right.f()]\n";
    let script = cluster.write("project/my-job.py", top);
    cluster.write("project/left.py", leaf("1"));
    cluster.write("project/art/right.py", leaf("__import__('helper').N"));
    let mut before = [0; 3];
    for (file, source, wanted, ran) in [
        ("helper.py", "N = 2".into(), [1, 2], [1, 1, 1]),
        ("art/unused.py", String::new(), [1, 2], [0, 0, 0]),
        ("helper.py", "N = 3".into(), [1, 3], [1, 0, 1]),
        ("left.py", format!("\u{feff}{}", leaf("4").replace('\n', "\r\n")), [4, 3], [1, 1, 0]),
        ("my-job.py", format!("{top}@kiln.task\nasync def new(): pass"), [4, 3], [1, 0, 0]),
    ] {
        cluster.write(&format!("project/{file}"), source);
        assert_eq!(run(&cluster, &script, "both").ok()["result"], json!(wanted));
        settle(&cluster);
        let now = ["my-job.both", "left.f", "art.right.f"].map(|it| starts(&cluster, it));
        assert_eq!([0, 1, 2].map(|it| now[it] - before[it]), ran, "after an edit to {file}");
        before = now;
    }
}

#[test]
fn a_failure_shows_the_users_lines_and_says_what_to_do() {
    let cluster = Cluster::start();
    let failed = run(&cluster, PROBES, "passes_a_failure_up").fails("error");
    assert_says(
        &failed,
        &["`probes.divide` failed: ZeroDivisionError", "in divide: return 1 // by"],
    );
    assert_says(&run(&cluster, PROBES, "nothing").fails("unknown_entrypoint"), &["one of: add, "]);
    cluster.write("bad/queue.py", "");
    for (source, parts) in [
        ("\nimport numpy", ["numpy has native code", "job.py:2, in <module>: import numpy"]),
        ("import requests", ["No module named 'requests'", "what pip has installed"]),
        ("def f(:", ["SyntaxError", "line 1"]),
        ("import queue", ["queue.py", "rename it"]),
        ("import kiln\n@kiln.task\ndef f(): pass", ["`async def`", "job.py:2"]),
        ("import kiln\nkiln.task(caps=['raed'])", ["'raed'", "read, write"]),
    ] {
        let script = cluster.write("bad/job.py", source);
        assert_says(&run(&cluster, &script, "f").fails("error"), &parts);
    }
}

#[test]
fn a_task_that_the_host_stops_shows_the_users_lines_too() {
    let cluster = Cluster::start();
    let stopped =
        |call: &str, code| run(&cluster, PROBES, call).fails(code)["error"]["backtrace"].take();
    // On a slow machine, a short limit can pass before the task has reached its loop.
    let mut spun =
        (0..6).map(|it| stopped(&format!("stopped time --time-limit {}s", 1 << it), "time_limit"));
    for (backtrace, frame) in [
        (stopped("stopped write", "denied"), "in überschreiten"),
        (stopped("stopped memory --memory 64MiB", "memory_limit"), "in hoard"),
        (spun.find(|it| it.to_string().contains("in spin")).unwrap_or_default(), "in spin"),
    ] {
        assert_says(&backtrace[0], &["probes.py:", frame]);
        assert_says(&backtrace[1], &["in stopped"]);
    }
}

#[test]
fn python_and_rust_call_each_other_and_python_runs_wasi_programs() {
    let (cluster, text) = (Cluster::start(), "quiet");
    let file = cluster.write("a.txt", text);
    assert_eq!(
        result(&cluster, &format!("call_rust {FILES_TASKS} {FILES_TOOL} {file}")),
        json!([text, text, text])
    );
    let from_rust = |task| {
        cluster.kiln(&["run", "--no-fetch", FILES_TASKS, "call_python", PROBES, task, &file])
    };
    let result = from_rust("for_rust").ok()["result"].take();
    assert_eq!((&result[0], cluster.get(&result[1])), (&json!("one"), b"QUIET".into()));
    assert_says(&from_rust("nothing").fails("error"), &["no task called `nothing`"]);
    assert_says(&from_rust("add").fails("error"), &["`add`", "a must be int"]);
}

#[test]
fn without_read_a_task_can_read_its_own_code_and_nothing_else() {
    let cluster = Cluster::start();
    let secret = cluster.write("secrets/key", "secret");
    assert_eq!(result(&cluster, "add 1 2 --allow none"), 3);
    assert_says(&run(&cluster, PROBES, &format!("peek {secret}")).fails("denied"), &["`read`"]);
    let smuggle = format!("pass_as_code {}", cluster.path("secrets"));
    assert_says(&run(&cluster, PROBES, &smuggle).fails("error"), &["needs the `read` capability"]);
    run(&cluster, PROBES, "joins 1 --allow none").fails("missing_capability");
}

#[test]
fn a_key_finds_the_same_job_and_only_that_job_is_listed() {
    let cluster = Cluster::start();
    let job = || run(&cluster, PROBES, "add 1 --key once").ok()["job"].take();
    assert_eq!(job(), job());
    let listed = cluster.kiln(&["jobs"]).ok().to_string();
    assert!(listed.contains("probes.add") && !listed.contains("declare"), "{listed}");
}

#[test]
fn jobs_draw_their_own_numbers_and_importing_random_costs_no_sharing() {
    let cluster = Cluster::start();
    let [first, second] = [(); 2].map(|()| run(&cluster, PROBES, "draw").ok());
    assert_eq!(cluster.get(&first["log"]).trim_ascii(), b"drawing");
    let (first, second) = (&first["result"], &second["result"]);
    assert!(first[0][0] != second[0][0] && first[0][1] != second[0][1], "{first} {second}");
    assert_eq!(first[1], second[1], "a set's order");
    let reused = |user| {
        settle(&cluster);
        run(&cluster, PROBES, &format!("no_draw --user {user}")).ok()
    };
    assert_eq!(["ada", "bob"].map(|user| reused(user)["tasks_reused"].take()), [0, 1]);
}

#[test]
fn deep_recursion_can_be_caught_and_the_manual_lists_the_missing_modules() {
    let cluster = Cluster::start();
    assert_eq!(result(&cluster, "deep"), 5);
    let manual = include_str!("../../../../../docs/python.md").replace('\n', " ");
    let missing = text(&result(&cluster, "missing_modules")).replace(' ', "`, `");
    assert!(manual.contains(&format!("lacks `{missing}`.")), "`{missing}`");
}

#[test]
fn the_manuals_example_runs() {
    let cluster = Cluster::start();
    let manual = include_str!("../../../../../docs/python.md");
    let example = manual.split("```python\n").nth(1).unwrap().split("```").next().unwrap();
    let script = cluster.write("pipeline.py", example);
    cluster.write("notes/a.txt", "quiet");
    run(&cluster, &script, &format!("shout_all {}", cluster.path("notes"))).ok();
    assert_eq!(fs::read(cluster.path("out/result/a.txt")).unwrap(), b"QUIET");
}

#[test]
fn a_parent_whose_node_is_killed_finds_the_children_that_it_had_started() {
    let cluster = traced(NODES);
    let job = run(&cluster, PROBES, "race 20");
    let is_traced = || cluster.dir.join("trace").exists();
    wait_until("the last child runs", || is_traced() && starts(&cluster, "probes.nap") > 0);
    cluster.kill(&text(&events(&cluster, "start", "probes.race")[0]["node"]));
    wait_until("it starts again", || starts(&cluster, "probes.race") > 1);
    cluster.kiln(&["cancel", &text(&events(&cluster, "start", "probes.nap")[0]["task"])]).ok();
    let report = job.ok();
    assert_eq!((&report["result"], &report["tasks"]), (&json!(Vec::from_iter(0..20)), &json!(42)));
}
