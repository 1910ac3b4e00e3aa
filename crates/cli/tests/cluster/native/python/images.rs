//! What goes into a Python image, and when it is made again.

use std::{fs, os::unix::fs::symlink, process::Command};

use serde_json::json;

use super::{HERE, ROOT, packages_in, run, start};
use crate::harness::{Cluster, Running, text};

/// With the folder in which `cargo xtask` installs uv.
fn search_path() -> String {
    format!("{ROOT}/target/tools/generators/bin:{}", std::env::var("PATH").unwrap())
}

/// Runs a script in the cluster's folder.
fn shell(cluster: &Cluster, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(cluster.path("")).env("PATH", search_path());
    let mut running = Running::start(command.env("XDG_CACHE_HOME", cluster.path("cache")));
    assert!(running.finish().0, "{script}: {}", running.stderr());
}

/// Gives the image's handle, and whether it had to be made.
fn image(cluster: &Cluster, source: &str, options: &[&str]) -> (String, bool) {
    let mut command = cluster.command(&["image", "python", &cluster.path(source), "--json"]);
    command.args(options).env("XDG_CACHE_HOME", cluster.path("cache")).env("PATH", search_path());
    let mut running = Running::start(&mut command);
    let (has_succeeded, printed) = running.finish();
    assert!(has_succeeded, "{}", running.stderr());
    let reply: serde_json::Value = serde_json::from_str(&printed).unwrap();
    (text(&reply["handle"]), running.stderr().contains("making an image"))
}

fn printed(cluster: &Cluster, image: &str, words: &[&str]) -> String {
    let mut running = Running::start(cluster.command(&["exec", "--image", image]).args(words));
    let (has_succeeded, printed) = running.finish();
    assert!(has_succeeded, "{}", running.stderr());
    printed.trim().into()
}

/// Builds `FOLDER/lib/libcolour.so`.
fn library(cluster: &Cluster, folder: &str, version: u32) {
    cluster
        .write(&format!("{folder}/lib/colour.c"), format!("int version() {{ return {version}; }}"));
    shell(cluster, &format!("cd {folder}/lib; cc -shared -fPIC colour.c -o libcolour.so"));
}

/// Builds `FOLDER/bin/FOLDER`, which prints the version of a library that it needs through another.
fn tool(cluster: &Cluster, folder: &str, version: u32, run_path: &str) -> String {
    library(cluster, folder, version);
    cluster.write("between.c", "int version(); int between() { return version(); }");
    cluster.write(
        "main.c",
        "#include <stdio.h>\nint between(); int main() { printf(\"%d\", between()); }",
    );
    let flags = format!("-L{folder}/lib '-Wl,-rpath,{run_path}' -Wl,-rpath-link,{folder}/lib");
    let script = format!(
        "mkdir {folder}/bin; cc -shared -fPIC between.c {flags} -lcolour -o {folder}/lib/libbetween.so
         cc main.c {flags} -lbetween -o {folder}/bin/{folder}"
    );
    shell(cluster, &script);
    cluster.path(&format!("{folder}/bin/{folder}"))
}

/// Puts a wheel of `studio` 1.0 in a folder, whose command `pipeline-export` prints `word`.
fn wheel(cluster: &Cluster, folder: &str, word: &str) {
    shell(cluster, &format!("python3 {HERE}/wheel_maker.py {folder} {word}"));
}

#[test]
fn each_program_and_package_keeps_its_own_library_of_a_shared_name() {
    let cluster = start("--nodes 1");
    let programs =
        [("one", 1), ("two", 2)].map(|(name, it)| tool(&cluster, name, it, "$ORIGIN/../lib"));
    tool(&cluster, "three", 3, "$ORIGIN");
    shell(
        &cluster,
        "python3 -m venv --without-pip venv; cp -r three/lib venv/lib/*/site-packages/",
    );
    cluster.write(
        "pyproject.toml",
        format!("[tool.kiln.images.art]\nvenv = 'venv'\nprograms = {programs:?}"),
    );
    let source = "import ctypes, subprocess, sysconfig, kiln\n@kiln.task(image='art')\ndef versions() -> list[int]:\n \
        own = ctypes.CDLL(sysconfig.get_path('platlib') + '/lib/libbetween.so').between()\n \
        return [int(subprocess.check_output([it])) for it in ('one', 'two')] + [own]";
    let script = cluster.write("job.py", source);
    assert_eq!(run(&cluster, &script, "versions").ok()["result"], json!([1, 2, 3]));
}

#[test]
fn an_image_is_made_again_when_a_library_changes_and_only_then() {
    let cluster = start("--nodes 1");
    let program = tool(&cluster, "one", 1, &cluster.path("one/lib"));
    cluster.write("empty.txt", "");
    let make = || image(&cluster, "empty.txt", &["--program", &program]);
    let (first, _) = make();
    assert_eq!(printed(&cluster, &first, &["one"]), "1");
    cluster.write("elsewhere/empty.txt", "");
    assert_eq!(image(&cluster, "elsewhere/empty.txt", &["--program", &program]), (first, false));
    library(&cluster, "one", 2);
    assert_eq!(printed(&cluster, &make().0, &["one"]), "2");
}

#[test]
fn a_lock_that_does_not_fix_its_packages_is_resolved_again() {
    let cluster = start("--nodes 1");
    cluster.write("lock.txt", "--no-index\n--find-links wheels\nstudio==1.0\n");
    for word in ["old", "new"] {
        wheel(&cluster, "wheels", word);
        let (handle, _) = image(&cluster, "lock.txt", &[]);
        assert_eq!(printed(&cluster, &handle, &["pipeline-export"]), word);
        assert_eq!(image(&cluster, "lock.txt", &[]), (handle, false));
    }
}

#[test]
fn a_uv_lock_is_installed_from_the_indexes_that_it_names() {
    let cluster = start("--nodes 1");
    let index = |name: &str| {
        wheel(&cluster, &format!("{name}/studio"), name);
        format!("[[tool.uv.index]]\nname = '{name}'\nurl = 'file://{}'", cluster.path(name))
    };
    let settings = format!(
        "[project]\nname = 'game'\nversion = '0'\ndependencies = ['studio']\n\
         [tool.uv.sources]\nstudio = {{ index = 'own' }}\n{}\nexplicit = true\n{}\ndefault = true",
        index("own"),
        index("public")
    );
    cluster.write("game/pyproject.toml", settings);
    shell(&cluster, "cd game; uv lock --offline --python python3");
    let (handle, _) = image(&cluster, "game/uv.lock", &[]);
    assert_eq!(printed(&cluster, &handle, &["pipeline-export"]), "own");
}

#[test]
fn equal_environments_at_two_paths_give_one_image() {
    let cluster = start("--nodes 1");
    let [first, second] = ["first", "second runner"].map(|runner| {
        wheel(&cluster, &format!("'{runner}'"), "exported");
        let install = "python3 -m venv venv; venv/bin/python -m pip install --no-index ./*.whl";
        shell(
            &cluster,
            &format!("cd '{runner}'; {install}; pwd > $(echo venv/lib/*/site-packages)/own.pth"),
        );
        image(&cluster, &format!("{runner}/venv"), &[]).0
    });
    assert_eq!(first, second);
    assert_eq!(printed(&cluster, &second, &["pipeline-export"]), "exported");
}

#[test]
fn an_image_has_no_hook_and_no_private_file_of_a_linked_checkout() {
    let cluster = start("--nodes 1");
    shell(&cluster, "python3 -m venv --without-pip venv");
    for name in ["__init__.py", ".env", ".git/config", "sign.key"] {
        cluster.write(&format!("checkout/{name}"), "");
    }
    cluster.write(".kilnignore", "venv/\n*.key\n");
    cluster.write("venv/bin/postactivate", "#!/bin/sh\nexport TOKEN=secret");
    shell(&cluster, "chmod +x venv/bin/postactivate");
    let packages = packages_in(cluster.path("venv").as_ref());
    symlink(cluster.path("checkout"), packages.join("linked")).unwrap();
    fs::write(packages.join("licence.key"), "").unwrap();
    let look = "import linked, os; own = linked.__path__[0]\n\
        print(*(it for at in (own, own + '/..', '/venv/bin') for it in sorted(os.listdir(at))))";
    assert_eq!(
        printed(&cluster, &image(&cluster, "venv", &[]).0, &["python", "-c", look]),
        "__init__.py __pycache__ linked python python3"
    );
}
