#!/usr/bin/env python3
"""A cached task whose JSON argument holds a tree in a flattened struct or tagged enum runs again after any edit.

Usage: show.py KILN [--control]. Exits 1 if the bug shows, 0 if the promise held, 2 if the run proved nothing.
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


def call(*args, timeout=600, check=True, cwd=None):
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


def project(source, more=""):
    """Makes the project `guest`, with this as its only source file."""
    kiln("new", "guest")
    write("guest/Cargo.toml", '[package]\nname = "guest"\nversion = "0.1.0"\nedition = "2024"\n[dependencies]\n'
          'kiln-sdk = { path = "vendor/kiln/crates/sdk" }\n' + more + '\n[workspace]\nexclude = ["vendor", "counting"]\n')
    write("guest/src/lib.rs", source)


def up():
    kiln("cluster", "up", "--dir", CLUSTER, "--nodes", 3, "--slots", 2, "--memory", "1GiB", "--disk-budget", "1GiB")


def run(*args):
    """Runs a job, and gives what `--json` printed."""
    return json.loads(kiln("--json", "run", "--no-fetch", *args, check=False).stdout)


def result(*args):
    job = run(*args)
    if job.get("state") != "succeeded":
        raise Unproven(job)
    return job["result"]


SOURCE = """
use kiln::{Result, Tree};
#[derive(serde::Serialize, serde::Deserialize)] struct Common { source: Tree }
#[derive(serde::Serialize, serde::Deserialize)] struct Options { level: u32, FLATTEN common: Common }
#[kiln::task(cache, caps(read))]
async fn t(options: Options) -> Result<String> {
    Ok(std::fs::read_to_string(kiln::fs::mount(&options.common.source)?.join("used"))?)
}
"""


def main():
    project(SOURCE.replace("FLATTEN", "" if CONTROL else "#[serde(flatten)]"), 'serde = { version = "1", features = ["derive"] }')
    kiln("build", "guest", "-o", "m.wasm")
    up()
    write("data/used", "same")
    reused = []
    for edit in range(4):
        write("data/unread", f"edit {edit}")
        common = {"source": kiln("put", "data").stdout.strip()}
        job = run("m.wasm", "t", json.dumps({"level": 1, **({"common": common} if CONTROL else common)}))
        if job.get("result") != "same" or "tasks_reused" not in job:
            raise Unproven(job)
        reused.append(bool(job["tasks_reused"]))
        time.sleep(2)
    return int(not any(reused[1:])), f"reused, after each of three edits to a file that it never read: {reused[1:]}"


try:
    code, line = main()
except Exception as error:
    code, line = 2, f"proved nothing: {error!r}"
finally:
    for folder in (CLUSTER, os.path.join(WORK, "state", "kiln", "local")):
        if os.path.isdir(folder):
            kiln("cluster", "down", "--dir", folder, check=False)
    os.chdir("/")
    shutil.rmtree(WORK, ignore_errors=True)
print(["held: ", "BUG: ", ""][code] + line)
sys.exit(code)
