#!/usr/bin/env python3
"""A parent takes many seconds to join children that have all ended, since each recall gives its slot away.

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
use kiln::{Result, time};
use std::time::Duration;
#[kiln::task(memory = "16 MiB")] async fn report(_number: u32, len: usize) -> String { "x".repeat(len) }
#[kiln::task(caps(clock), memory = "16 MiB")] async fn other(_number: u32) { time::sleep(Duration::from_millis(30)) }
/// How many milliseconds it takes to join children that have ended, while others are queued.
#[kiln::task(caps(spawn, clock))]
async fn parent(len: usize) -> Result<u64> {
    let reports = Vec::from_iter((0..5000).map(|it| kiln::spawn(report(it, len))));
    reports[4999].clone().await?;
    time::timer(Duration::from_secs(2)).await;
    let _others = Vec::from_iter((0..8000).map(|it| kiln::spawn(other(it))));
    time::sleep(Duration::from_millis(300));
    let start = time::monotonic();
    for task in reports { task.await?; }
    Ok((time::monotonic() - start).as_millis() as u64)
}
"""


def main():
    project(SOURCE)
    kiln("build", "guest", "-o", "guest.wasm")
    kiln("cluster", "up", "--dir", CLUSTER, "--nodes", 4, "--slots", 2, "--shards", 1, "--disk-budget", "1GiB")
    took_ms = result("guest.wasm", "parent", 200 if CONTROL else 2000)
    return int(took_ms > 5_000), f"joining 5,000 children that had ended took {took_ms} ms"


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
