#!/usr/bin/env python3
"""An untagged enum whose handles all arrive as they were sent is refused as if one had been taken for a struct.

Usage: show.py KILN [--control]. Exits 1 if the bug shows, 0 if the promise held, 2 if the run proved nothing.
The control puts `Single` first.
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
use kiln::{Blob, Result};
use serde::{Deserialize, Serialize};
#[derive(Serialize, Deserialize)] #[serde(untagged)] pub enum Step { VARIANTS }
#[kiln::task] async fn pass(step: Step) -> Step { step }
#[kiln::task(caps(spawn, write))] async fn parent() -> Result<String> {
    let (input, tool) = (Blob::from_bytes(b"input")?, Blob::from_bytes(b"tool")?);
    let step = kiln::Call::<Plain>::named("pass", &(Plain { input, tool },)).await?;
    Ok(if (step.input, step.tool) == (input, tool) { "it arrived whole" } else { "it changed" }.into())
}
#[derive(Serialize, Deserialize)] pub struct Plain { input: Blob, tool: Blob }
"""


def main():
    source = SOURCE.replace("VARIANTS", ", ".join([
        "Batch { input: Vec<serde_json::Value>, tool: Blob, jobs: u32 }",
        "Single { input: serde_json::Value, tool: Blob }"][::-1 if CONTROL else 1]))
    project(source, 'serde = { version = "1", features = ["derive"] }\nserde_json = "1"')
    kiln("build", "guest", "-o", "m.wasm")
    up()
    jobs = [run("m.wasm", "parent") for _ in range(3)]
    said = [job.get("result") or job["error"]["message"] for job in jobs]
    if all(it == "it arrived whole" for it in said):
        return 0, str(said[0])
    if all("would take a handle for a struct" in it for it in said):
        return 1, f"three jobs of three gave: {said[0]}"
    raise Unproven(said)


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
