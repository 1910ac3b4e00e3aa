#!/usr/bin/env python3
"""If two keys of a `HashSet` share a name, a cached task that passes it on depends on all of every other key's tree too.

Usage: show.py KILN [--control]. Exits 1 if the bug shows, 0 if the promise held, 2 if the run proved nothing.
In the control all names differ.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time

KILN = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv[2:]
WORK = os.path.realpath(tempfile.mkdtemp(prefix="kiln-show-"))
CLUSTER = os.path.join(WORK, "cluster")
ENV = dict(os.environ, KILN_CLUSTER=CLUSTER, XDG_STATE_HOME=os.path.join(WORK, "state"), KILN_WEB="off")
ENV.setdefault("CARGO_BUILD_JOBS", "4")
for name in ("KILN_CREDENTIAL", "CARGO_TARGET_DIR", "RUSTFLAGS"):
    ENV.pop(name, None)
os.chdir(WORK)


class Unproven(Exception):
    pass


def call(*args, timeout=900, check=True, cwd=None):
    done = subprocess.run(list(map(str, args)), env=ENV, cwd=cwd, capture_output=True, text=True,
                          errors="replace", timeout=timeout, stdin=subprocess.DEVNULL)
    if check and done.returncode != 0:
        raise Unproven(f"`{' '.join(map(str, args))[-200:]}` failed: {done.stderr[-600:]!r}")
    return done


def kiln(*args, **more):
    return call(KILN, *args, **more)


def write(path, text):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "w") as file:
        file.write(text)


def up(*more):
    kiln("cluster", "up", "--dir", CLUSTER, "--nodes", 3, "--slots", 2, "--memory", "2GiB", "--disk-budget", "1GiB", *more)


def project(source, more=""):
    """Makes the project `guest`, with this as its only source file."""
    kiln("new", "guest")
    write("guest/Cargo.toml", '[package]\nname = "guest"\nversion = "0.1.0"\nedition = "2024"\n[dependencies]\n'
          'kiln-sdk = { path = "vendor/kiln/crates/sdk" }\n' + more + '\n[workspace]\nexclude = ["vendor", "counting"]\n')
    write("guest/src/lib.rs", source)


def run(*args):
    """Runs a job, and gives what `--json` printed."""
    return json.loads(kiln("--json", "run", "--no-fetch", *args, check=False).stdout)


SOURCE = """
use kiln::{Result, Tree};
use std::collections::HashSet;
#[derive(serde::Serialize, serde::Deserialize, PartialEq, Eq)] pub struct Package { name: String, files: Tree }
impl std::hash::Hash for Package { fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) { self.name.hash(hasher) } }
#[kiln::task(cache)] async fn count(all: HashSet<Package>) -> usize { all.len() }
#[kiln::task(caps(spawn, read), cache)] async fn build(tree: Tree, names: Vec<String>) -> Result<usize> {
    let mut all = HashSet::new();
    for (at, name) in names.into_iter().enumerate() { all.insert(Package { name, files: tree.folder(&at.to_string()).await? }); }
    count(all).await
}
"""


def main():
    project(SOURCE, 'serde = { version = "1", features = ["derive"] }')
    kiln("build", "guest", "-o", "m.wasm")
    up()
    write("t/0/file", "one")
    write("t/1/file", "two")
    attempts = []
    for edit in range(4):
        write("t/2/unused", str(edit))
        job = run("m.wasm", "build", "t", json.dumps(["a", "b" if CONTROL else "a", "c"]))
        if job.get("result") != 3:
            raise Unproven(job)
        attempts.append(job["attempts"])
        time.sleep(1)
    return int(all(attempts)), f"attempts in four jobs that differ only in a file that nobody reads: {attempts}"


try:
    code, line = main()
except Exception as error:
    code, line = 2, f"proved nothing: {error!r}"
finally:
    if os.path.isdir(CLUSTER):
        kiln("cluster", "down", "--dir", CLUSTER, check=False)
    os.chdir("/")
    shutil.rmtree(WORK, ignore_errors=True)
print(["held: ", "BUG: ", ""][code] + line)
sys.exit(code)
