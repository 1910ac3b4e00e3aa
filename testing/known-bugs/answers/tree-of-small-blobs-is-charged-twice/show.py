#!/usr/bin/env python3
"""A tree of small blobs that fits its quota is refused, since its spilled blobs are charged twice.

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
use serde::{Deserialize, Serialize};
fn noise(seed: u64) -> Vec<u8> {
    let mut x = (seed * 2 + 1).wrapping_mul(0x9E3779B97F4A7C15);
    (0..4000).map(|_| { x ^= x << 13; x ^= x >> 7; x ^= x << 17; (x >> 24) as u8 }).collect()
}
#[kiln::task(caps(write))] async fn t() -> kiln::Result<kiln::Tree> {
    kiln::Tree::from_paths((0..2500).map(|it| (it.to_string(), kiln::Blob::from_bytes(&noise(it)).unwrap())))
}
"""


def main():
    project(SOURCE, 'serde = { version = "1", features = ["derive"] }\nserde_json = "1"')
    kiln("build", "guest", "-o", "m.wasm")
    up()
    kiln("cluster", "add-user", "ada", "-o", "ada")
    kiln("quota", "ada", "15MB")
    job = run("--cluster", "ada", "--memory", "512MiB" if CONTROL else "16MiB", "m.wasm", "t")
    if job.get("state") != "succeeded" and "quota" not in json.dumps(job):
        raise Unproven(job)
    return int(job.get("state") != "succeeded"), f"a tree of 10 MB under a quota of 15 MB: {json.dumps(job)[:330]}"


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
