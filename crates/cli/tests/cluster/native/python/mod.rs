//! Native Python tasks, the client and the examples. These use this machine's `python3`.

mod differential;
mod images;
mod surroundings;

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
    texts_with_settings(&cluster);
    let run = |call: &str| run(&cluster, &format!("{HERE}/sidecars.py"), call);
    for how in ["true here", "false here", "false above", "false below", "false renamed"] {
        let said = run(&format!("outcomes {} {how}", cluster.path("texts"))).ok()["result"].take();
        assert_says(&said[0], &["missed `a/a.json`", "as an argument"]);
        assert_eq!(said[1], "False", "{how}");
    }
    let alone = |path| run(&format!("has_settings {} false", cluster.path(path)));
    assert_says(&alone("texts/a/a.txt").fails("error"), &["missed `a.json`"]);
    assert_eq!(alone("texts/b/b.txt").ok()["result"], false);
    let test = "import kiln, sidecars, sys\nfor how in (False, 'here'), (True, 'here'), (False, 'below'):\n \
        missed, absent = kiln.testing.run(sidecars.outcomes, sys.argv[1], *how)\n \
        assert 'missed `a/a.json`' in missed and absent == 'False', (missed, absent)";
    python(&cluster, HERE, "".as_ref(), &["-c", test, &cluster.path("texts")]);
}

#[test]
fn a_native_task_cannot_miss_a_file_beside_a_tree_or_a_blob() {
    let cluster = start("--nodes 1");
    let texts = texts_with_settings(&cluster);
    for by_program in [false, true] {
        run(
            &cluster,
            &format!("{HERE}/sidecars.py"),
            &format!("beside_unnamed {texts} {by_program}"),
        )
        .ok();
    }
    let test = "import kiln, sidecars, sys\n\
        for it in False, True: kiln.testing.run(sidecars.beside_unnamed, sys.argv[1], it)\n\
        assert not kiln.testing.run(sidecars.has_settings, sys.argv[1] + '/b/b.txt', False)\n\
        try: sys.exit(f\"{kiln.testing.run(sidecars.has_settings, sys.argv[1] + '/a/a.txt', False)}\")\n\
        except kiln.TaskError as error: assert 'missed `a.json`' in str(error), error";
    python(&cluster, HERE, "".as_ref(), &["-c", test, &texts]);
}

fn texts_with_settings(cluster: &Cluster) -> String {
    for it in words("a/a.txt a/a.json b/b.txt") {
        cluster.write(&format!("texts/{it}"), "");
    }
    cluster.path("texts")
}

#[test]
fn an_item_sees_nothing_that_another_changed() {
    let cluster = start("--nodes 1");
    let run =
        |call: &str| run(&cluster, &format!("{HERE}/neighbours.py"), call).ok()["result"].take();
    assert_eq!(run("inputs"), json!(["a! b!", "a! b!", "a! b!"]));
    let places = "global list default attribute generator random seed late cache package umask \
        /tmp/count /tmp/tmp_count/a /tmp/.cache/count /dev/shm/count";
    assert_eq!(run(&format!("counts {}", words(places).join(","))), json!({}));
    assert_eq!(starts(&cluster, "neighbours.count"), 15, "none of those ends a batch");
    assert_eq!(run("counts /var/tmp/count,/etc/count,script,shmget,semget,msgget"), json!({}));
    assert_eq!(run("draws"), 6);
}

#[test]
fn native_tasks_get_their_arguments_and_give_their_outputs_as_in_plain_python() {
    let (cluster, script) = (start("--nodes 1"), format!("{HERE}/plain.py"));
    for task in words("arguments outputs late_outputs misplaced_outputs other_pythons") {
        run(&cluster, &script, task).ok();
    }
    let test = "import kiln, plain as it\n\
        for task in (it.arguments, it.outputs, it.late_outputs, it.misplaced_outputs): kiln.testing.run(task)\n\
        it.Texture.quality, it.Late.level = 'set by the client', 2\n\
        assert kiln.connect().submit(it.level_of, it.Late()).result() == 2\n\
        assert kiln.connect().submit(it.describe, it.Texture('a')).result().startswith('set by the client')";
    python(&cluster, HERE, "".as_ref(), &["-c", test]);
}

#[test]
fn a_native_tasks_exception_or_crash_is_retried() {
    let cluster = start("--nodes 1");
    let mut before = 0;
    for (call, tries) in [("false false", 3), ("true false", 3), ("false true", 4)] {
        run(&cluster, &format!("{HERE}/plain.py"), &format!("retried {call}")).ok();
        let now = starts(&cluster, "plain.fail");
        assert_eq!(now - std::mem::replace(&mut before, now), tries, "{call}");
    }
}

#[test]
fn both_kinds_of_task_follow_sys_path_and_fail_if_they_miss_what_this_machine_has() {
    let cluster = start("--nodes 1");
    declare_image(&cluster);
    let studio = cluster.path("studio");
    for (path, text) in [
        ("studio/local_settings.py", ""),
        ("project/limits.py", "SIDE = 1"),
        ("project/console/limits.py", "SIDE = 2"),
        ("project/unsent.py", ""),
        ("project/keys.py", ""),
        ("project/.kilnignore", "keys.py"),
    ] {
        cluster.write(path, text);
    }
    for head in ["@kiln.task\nasync def", "@kiln.task(image='plain')\ndef"] {
        let look = |it: &str| {
            let source = format!(
                "import importlib.util, os, sys, kiln\n\
                 sys.path.insert(0, os.path.dirname(__file__) + '/console')\n\
                 import limits\nSTUDIO = '{studio}'\nhas = lambda it: bool(importlib.util.find_spec(it))\n\
                 {head} look():\n try: return {it}\n except Exception: return 'the defaults'\n"
            );
            let script = cluster.write("project/job.py", source);
            prepare(&script);
            let mut command = cluster.command(&["run", &script, "look", "--json"]);
            // The folders above the working folder count too, so they must not depend on the checkout's place.
            command.current_dir(cluster.path("project"));
            Running::start(command.env("QUALITY", "high").env("PYTHONPATH", &studio))
        };
        for (it, name) in [
            ("os.getenv('QUALITY')", "`QUALITY`"),
            ("eval('__import__(\"os\").getenv(it)', {'it': 'QUALITY'})", "`QUALITY`"),
            (
                "__import__('collections').ChainMap(os.environ, {}).get('quality'.upper())",
                "`QUALITY`",
            ),
            ("__import__('string').Template('$QUALITY').safe_substitute(os.environ)", "`QUALITY`"),
            ("__import__('zipfile').is_zipfile('/etc/' + 'group')", "/etc/group"),
            ("dict(os.environ).get('QUALITY')", "went through `os.environ`"),
            ("os.path.exists(STUDIO + '/local_settings.py')", "local_settings.py"),
            ("open('/etc/' + 'group').read()", "/etc/group"),
            ("has('local_settings')", "'local_settings'"),
            ("sys.path.append(STUDIO) or __import__('local_settings')", "local_settings"),
            ("has('un' + 'sent')", "`unsent"),
            ("__import__('keys')", "`keys"),
        ] {
            assert_says(&look(it).fails("error"), &[name]);
        }
        let absent = "[limits.SIDE, os.getenv('UNSET'), os.path.exists(STUDIO + '/none'), has('nopy')] + [] * len({**os.environ})";
        assert_eq!(look(absent).ok()["result"], json!([2, null, false, false]));
    }
}

#[test]
fn a_native_task_computes_its_own_defaults_after_an_optional_import() {
    let cluster = start("--nodes 1");
    declare_image(&cluster);
    let source = "import kiln\ntry:\n import ctypes\n BEST = 'xz'\nexcept ImportError:\n BEST = 'zip'\n\
        @kiln.task(image='plain')\ndef pack(codec: str = BEST) -> str: return codec\n\
        @kiln.task\nasync def best() -> str: return BEST\n";
    let script = cluster.write("job.py", source);
    assert_eq!(run(&cluster, &script, "pack").ok()["result"], "xz");
    assert_says(&run(&cluster, &script, "best").fails("error"), &["cannot use `BEST`"]);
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

#[test]
fn an_async_task_sees_what_a_skipped_package_that_is_all_python_did_to_the_standard_library() {
    assert_eq!(level_after_importing("__init__.py"), 10);
}

/// An open bug, which `docs/known-issues.md` describes. This passes only while the bug is there.
#[test]
fn an_async_task_misses_what_a_skipped_package_with_native_code_does_to_the_standard_library() {
    assert_eq!(level_after_importing("fast.so"), 30, "if this is fixed, make it an ordinary test");
}

/// The root logger's level in an async task, after a skipped import of a package that sets it and has this file.
fn level_after_importing(file: &str) -> serde_json::Value {
    let cluster = start("--nodes 1");
    let venv = cluster.path("venv");
    python(&cluster, HERE, "".as_ref(), &["-m", "venv", "--without-pip", &venv]);
    let package = packages_in(venv.as_ref()).join("studio");
    fs::create_dir(&package).unwrap();
    fs::write(package.join(file), "").unwrap();
    fs::write(package.join("__init__.py"), "import logging\nlogging.root.setLevel(10)").unwrap();
    cluster.write("pyproject.toml", "[tool.kiln.images.art]\nvenv = 'venv'");
    let source = "import logging, kiln, studio\n@kiln.task(image='art')\ndef cook(): pass\n\
        @kiln.task\nasync def level(): return logging.root.level\n";
    run(&cluster, &cluster.write("job.py", source), "level").ok()["result"].take()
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
