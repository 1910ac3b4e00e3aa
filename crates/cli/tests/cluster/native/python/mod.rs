//! Native Python tasks, the client and the examples. These use this machine's `python3`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use kiln_python::Project;
use serde_json::json;

use super::files_in;
use crate::{
    harness::{Cluster, Running, text, wait_until, words},
    python::{LOOKS, TRUE_LOOKS, assert_says, looker, settle},
    trace::{events, starts, traced},
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/native/python");

fn start(nodes: &str) -> Cluster {
    traced(&format!("--native --set memory_bytes=8589934592 --slots 2 {nodes}"))
}

/// Makes the interpreter and the images first, which may take longer than the harness gives a command.
fn prepare(script: &str) -> Vec<PathBuf> {
    kiln_python::interpreter().unwrap();
    let images = Project::read(script.as_ref()).unwrap().images;
    Vec::from_iter(images.values().map(|it| it.make().unwrap()))
}

fn run(cluster: &Cluster, script: &str, call: &str) -> Running {
    prepare(script);
    cluster.kiln(&[&["run", script, "-o", &cluster.path("out")], &words(call)[..]].concat())
}

fn parent(cluster: &Cluster, call: &str) -> Running {
    run(cluster, &format!("{HERE}/parents.py"), call)
}

/// Runs this machine's Python, with the SDK, `packages` and the `kiln` under test.
fn python(cluster: &Cluster, folder: &str, packages: &Path, args: &[&str]) {
    let kiln = cluster.command(&[]);
    let programs = Path::new(kiln.get_program()).parent().unwrap().display();
    let mut command = Command::new("python3");
    command.arg("-B").args(args).current_dir(folder);
    command.envs(kiln.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    command.env("PYTHONPATH", format!("{ROOT}/sdk/python:{}", packages.display()));
    let mut running = Running::start(&mut command);
    assert!(running.finish().0, "{}", running.stderr());
}

#[test]
fn only_the_batches_whose_files_or_imports_changed_run_again_for_any_user() {
    let cluster = start("--nodes 1");
    let copy = |name: &str, more: &str| {
        let source = fs::read_to_string(format!("{HERE}/{name}")).unwrap();
        cluster.write(&format!("project/{name}"), source + more)
    };
    let [script, ..] =
        ["parents.py", "leaves.py", "pyproject.toml", "requirements.txt"].map(|it| copy(it, ""));
    (0..20)
        .for_each(|it| _ = cluster.write(&format!("texts/{}/{it}.txt", it % 2), format!("t{it}")));
    let mut before = 0;
    let mut batches_run_by = |user| {
        run(&cluster, &script, &format!("shout_all {} --user {user}", cluster.path("texts"))).ok();
        settle(&cluster);
        let now = starts(&cluster, "leaves.shout");
        now - std::mem::replace(&mut before, now)
    };
    assert_eq!(batches_run_by("ada"), 4);
    assert_eq!(fs::read(cluster.path("out/result/1/19.loud")).unwrap(), b"T19!");
    cluster.write("texts/new.txt", "new");
    assert_eq!(batches_run_by("ada"), 1);
    cluster.write("texts/0/0.txt", "edited");
    assert_eq!(batches_run_by("ada"), 1);
    assert_eq!(fs::read(cluster.path("out/result/0/0.loud")).unwrap(), b"EDITED!");
    copy("parents.py", "import helper");
    cluster.write("project/helper.py", "");
    assert_eq!(batches_run_by("bob"), 0);
    copy("leaves.py", "# An edit.");
    assert_eq!(batches_run_by("bob"), 4);
}

#[test]
fn an_item_that_raises_crashes_or_exhausts_memory_fails_alone_and_is_named() {
    let cluster = start("--nodes 1");
    for (name, text) in [("a", "good"), ("b", "bad"), ("c", "crash"), ("d", "good")] {
        cluster.write(&format!("texts/{name}.txt"), text);
    }
    let texts = cluster.path("texts");
    let outcomes = parent(&cluster, &format!("outcomes {texts}")).ok()["result"].take();
    assert_eq!([&outcomes[0], &outcomes[3]], ["ok", "ok"]);
    assert_says(&outcomes[1], &["failed on b.txt: ValueError", "leaves.py:19, in shout: raise"]);
    assert_says(&outcomes[2], &["failed on c.txt", "Segmentation fault", "line 17 in shout"]);
    let failed = parent(&cluster, &format!("shout_all {texts}")).fails("error");
    assert_says(
        &failed["error"],
        &["failed on b.txt", "2 of 4 items failed; the others are c.txt"],
    );
    assert_eq!(parent(&cluster, "greedy").ok()["result"], json!([1, "memory_limit", 4]));
}

#[test]
fn a_failed_item_runs_again_each_time_and_its_batch_does_not() {
    let cluster = start("--nodes 1");
    cluster.write("texts/a.txt", "good");
    cluster.write("texts/b.txt", "bad");
    let runs = [(); 2].map(|()| {
        parent(&cluster, &format!("outcomes {}", cluster.path("texts"))).ok();
        settle(&cluster);
        starts(&cluster, "leaves.shout")
    });
    assert_eq!(runs, [2, 3]);
}

#[test]
fn a_command_line_calls_a_native_task_and_mistakes_get_advice() {
    let cluster = start("--nodes 1");
    let text = cluster.write("note.txt", "soft");
    run(&cluster, &format!("{HERE}/leaves.py"), &format!("shout {text} ?")).ok();
    assert_eq!(fs::read(cluster.path("out/result/note.loud")).unwrap(), b"SOFT?");
    assert_eq!(parent(&cluster, &format!("command {text}")).ok()["result"], "soft.10000");

    let said = parent(&cluster, "misuses").ok()["result"].take();
    assert_says(&said[0], &["no image called 'nowhere'", "[tool.kiln.images.nowhere]"]);
    assert_says(&said[1], &["`leaves.square`, n must be int"]);
    let failed = parent(&cluster, "database").fails("error");
    assert_says(&failed, &["`sqlite3` exists only in native tasks", "in database"]);

    declare_image(&cluster);
    let leaf = "import kiln\n@kiln.task(image='plain')\ndef f() -> int: return 1\n";
    for (top, parts) in [
        ("import nopy", ["No module named 'nopy'", "lock file"]),
        ("import nopy, os\nif nopy.FAST: os.chdir('/')", ["needs nopy", "job.py:2"]),
    ] {
        let script = cluster.write("job.py", format!("{top}\n{leaf}"));
        assert_says(&run(&cluster, &script, "f").fails("error"), &parts);
    }
    let nested = cluster.write("nested.txt", "-r requirements.txt");
    let refused = cluster.kiln(&["image", "python", &nested]).fails("other");
    assert_says(&refused, &["has `-r requirements.txt`", "use `venv`"]);
}

/// Lets the scripts in the cluster's folder use the image `plain`.
fn declare_image(cluster: &Cluster) {
    for name in ["pyproject.toml", "requirements.txt"] {
        fs::copy(format!("{HERE}/{name}"), cluster.path(name)).unwrap();
    }
}

#[test]
fn a_native_task_cannot_miss_a_file_beside_its_script() {
    let cluster = start("--nodes 1");
    declare_image(&cluster);
    let head = "@kiln.task(image='plain')\ndef";
    let look = |it| run(&cluster, &looker(&cluster, head, it), "look");
    let in_c = ("__import__('ctypes').CDLL(None).access(b'settings.json', 0)", "settings.json");
    for (it, name) in LOOKS.into_iter().chain([in_c]) {
        assert_says(&look(it).fails("error"), &[name, "as an argument"]);
    }
    assert_eq!(look(TRUE_LOOKS).ok()["result"], json!([false, false, 1, ["b"]]));
    let at_import = looker(&cluster, &format!("os.path.exists('settings.json')\n{head}"), "1");
    assert_says(&run(&cluster, &at_import, "look").fails("error"), &["settings.json"]);
}

#[test]
fn a_native_task_cannot_miss_a_file_beside_its_input() {
    let cluster = start("--nodes 1");
    words("a/a.txt a/a.json b/b.txt")
        .iter()
        .for_each(|it| _ = cluster.write(&format!("texts/{it}"), ""));
    for by_listing in [false, true] {
        let call = format!("outcomes {} {by_listing}", cluster.path("texts"));
        let said = run(&cluster, &format!("{HERE}/sidecars.py"), &call).ok()["result"].take();
        assert_says(&said[0], &["missed `a/a.json`", "as an argument"]);
        assert_eq!(said[1], "False");
    }
}

#[test]
fn an_item_sees_no_change_that_another_made_to_an_input_or_a_global() {
    let cluster = start("--nodes 1");
    let run = |call: &str| run(&cluster, &format!("{HERE}/neighbours.py"), call).ok();
    assert_eq!(run("inputs")["result"], json!(["a! b!", "a! b!", "a! b!"]));
    assert_eq!(run("counts")["result"], json!([1, 1, 1]));
    assert_eq!(starts(&cluster, "neighbours.count"), 1, "`functools.cache` ends no batch");
    for place in words("global list default attribute generator random seed file late") {
        assert_eq!(run(&format!("counts {place}"))["result"], json!([1, 1, 1]), "{place}");
    }
}

#[test]
fn a_cache_that_is_keyed_by_an_inputs_path_is_right_and_loads_each_input_once() {
    let cluster = start("--nodes 1");
    let run = |call| run(&cluster, &format!("{HERE}/caches.py"), call).ok()["result"].take();
    assert_eq!([run("texts"), run("load_counts")], [json!("abacabac"), json!([2, 2, 2])]);
}

#[test]
fn an_image_of_a_virtual_environment_follows_edits_to_its_packages() {
    let cluster = start("--nodes 1");
    let venv = cluster.path("venv");
    python(&cluster, HERE, "".as_ref(), &["-m", "venv", "--without-pip", &venv]);
    for value in ["1", "2"] {
        fs::write(packages_in(venv.as_ref()).join("mine.py"), format!("print({value})")).unwrap();
        let mut make = cluster.command(&["image", "python", &venv, "--json"]);
        let image = Running::start(make.env("XDG_CACHE_HOME", cluster.path("cache"))).ok();
        let exec = ["exec", "--image", &text(&image["handle"]), "python", "-c", "import mine"];
        assert_eq!(Running::start(&mut cluster.command(&exec)).finish().1.trim(), value);
    }
}

fn packages_in(venv: &Path) -> PathBuf {
    venv.join("lib").read_dir().unwrap().next().unwrap().unwrap().path().join("site-packages")
}

#[test]
fn the_client_and_the_test_host_give_the_same_answers() {
    let cluster = start("--nodes 3");
    prepare(&format!("{HERE}/client.py"));
    cluster.write("texts/a.txt", "one");
    cluster.write("texts/deep/b.txt", "two");
    fs::create_dir(cluster.path("out")).unwrap();
    python(
        &cluster,
        HERE,
        "".as_ref(),
        &["client.py", &cluster.path("texts"), &cluster.path("out")],
    );
}

#[test]
fn outside_a_task_objects_are_snapshots_with_the_handles_and_guards_of_put_and_get() {
    let (cluster, script) = (start("--nodes 1"), format!("{HERE}/objects.py"));
    prepare(&script);
    fs::create_dir(cluster.path("work")).unwrap();
    python(&cluster, &cluster.path("work"), "".as_ref(), &[&script]);
}

#[test]
fn a_new_project_passes_its_test_and_runs() {
    let cluster = start("--nodes 1");
    let project = cluster.path("my project");
    cluster.kiln(&["new", "--python", &project]).ok();
    let test = "import test_pipeline; test_pipeline.test_each_text_is_counted()";
    python(&cluster, &project, "".as_ref(), &["-c", test]);
    prepare(&format!("{project}/pipeline.py"));
    let mut command = cluster.command(&words("run pipeline.py build texts --json"));
    Running::start(command.current_dir(&project)).ok();
    let counts = fs::read_to_string(format!("{project}/kiln-out/result/kiln.counts")).unwrap();
    assert!(counts.starts_with("3 the\n"), "{counts}");
}

#[test]
fn the_guide_works_as_it_is_written() {
    let cluster = start("--nodes 1");
    let packages =
        packages_in(&prepare(&format!("{ROOT}/examples/python/pipeline.py"))[0].join("venv"));
    let guide = fs::read_to_string(format!("{ROOT}/docs/python-guide.md")).unwrap();
    let parts = Vec::from_iter(guide.split("```"));
    let (mut file_count, mut script) = (0, String::new());
    for pair in parts.chunks_exact(2) {
        let (language, code) = pair[1].split_once('\n').unwrap();
        match pair[0].trim_end().strip_suffix("`:") {
            _ if language == "sh" => script += code,
            Some(before) => {
                cluster.write(&format!("guide/{}", before.rsplit('`').next().unwrap()), code);
                file_count += 1;
            }
            None => panic!("nothing runs {code}"),
        }
    }
    assert_eq!(file_count, 6);
    // pytest is not installed, and would do no more than this.
    let script =
        script.replace("pytest", "python3 -c 'import test_pipeline as it; it.test_build()'");
    let folder = cluster.path("guide");
    python(
        &cluster,
        &folder,
        &packages,
        &[&format!("{ROOT}/examples/python/paint.py"), "art", "3"],
    );
    python(
        &cluster,
        &folder,
        &packages,
        &["-c", "import os, sys; os.execlp('sh', 'sh', '-ec', sys.argv[1])", &script],
    );
    let [by_command, by_client] =
        ["kiln-out/result", "cooked"].map(|it| files_in(&format!("{folder}/{it}")));
    assert!(by_command.contains_key("bark/0000.dds") && by_command == by_client);
}

#[test]
fn the_example_cooks_the_same_bytes_as_one_process_though_nodes_are_killed() {
    let cluster = start("--nodes 5");
    let example = format!("{ROOT}/examples/python");
    let script = format!("{example}/pipeline.py");
    let packages = packages_in(&prepare(&script)[0].join("venv"));
    let (art, expected) = (cluster.path("art"), cluster.path("expected"));
    python(&cluster, &example, &packages, &["paint.py", &art, "410"]);
    cluster.write("art/broken.png", "not an image");
    let cook_here = format!(
        "import kiln, pathlib, pipeline, test_pipeline\n\
         test_pipeline.test_good_images_are_cooked_beside_a_bad_one(pathlib.Path('{}'))\n\
         kiln.testing.run(pipeline.build, '{art}').download('{expected}')",
        cluster.path("tested")
    );
    python(&cluster, &example, &packages, &["-c", &cook_here]);

    assert_eq!(files_in(&expected).len(), 410 + 7);
    let contents =
        |top: &str| Vec::from_iter(files_in(top).into_iter().map(|(path, it)| (path, it.1)));
    let started = |name| match cluster.dir.join("trace").exists() {
        true => events(&cluster, "start", name),
        false => Vec::new(),
    };
    for victim in ["textures.cook", "pipeline.build"] {
        // Each run must be right. One that ended before its kill proves too little, so another follows.
        wait_until("a kill has interrupted it", || {
            let before = started("textures.cook").len();
            let mut job = run(&cluster, &script, &format!("build {art} --no-cache"));
            wait_until("it cooks", || started("textures.cook").len() > before || job.has_ended());
            let killed = started(victim).pop().unwrap();
            cluster.kill(&text(&killed["node"]));
            let report = job.ok();
            cluster.up();
            assert!(contents(&cluster.path("out/result")) == contents(&expected));
            fs::remove_dir_all(cluster.path("out")).unwrap();
            let log = String::from_utf8(cluster.get(&report["log"])).unwrap();
            assert!(log.contains("failed on broken.png: PIL.UnidentifiedImageError"), "{log}");
            started(victim).iter().filter(|it| it["task"] == killed["task"]).count() > 1
        });
    }
}
