#!/usr/bin/env python3
"""A cached result is not reused if its job was deleted just after it ended.

    show.py KILN [--control]

In the control, the first upload stays pinned.
Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""
import glob, json, os, shutil, subprocess, sys, tempfile, time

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
    kiln("cluster", "up", "--dir", CLUSTER, "--nodes", 3, "--slots", 2, "--memory", "1GiB", "--disk-budget", "1GiB",
         "--set", "store.hold_ms=1500", "--set", "history.archive_every_ms=3600000")


def run(*args):
    """Runs a job, and gives what `--json` printed."""
    return json.loads(kiln("--json", "run", "--no-fetch", *args, check=False).stdout)


SOURCE = """
use kiln::{Result, Tree};
#[kiln::task(caps(read, write), cache)]
async fn wrap(tree: Tree) -> Result<Tree> { Tree::from_paths([("file", tree.file("a").await?)]) }
"""


def put(path):
    return json.loads(kiln("--json", "put", path).stdout)["handle"]


def wrap(tree):
    job = run("m.wasm", "wrap", tree)
    if job.get("state") != "succeeded":
        raise Unproven(job)
    return job


def is_stored(mark):
    for path in glob.glob(f"{CLUSTER}/**/store/packs-v*/*", recursive=True):
        try:
            with open(path, "rb") as file:
                if mark in file.read():
                    return True
        except OSError:
            pass
    return False


def main():
    project(SOURCE)
    kiln("build", "guest", "-o", "m.wasm")
    up()
    os.mkdir("in")
    # Now and then a round finds the result all the same.
    for number in 1, 2, 3:
        data = os.urandom(1_000_000)
        with open("in/a", "wb") as file:
            file.write(data)
        write("in/b", os.urandom(25_000).hex())
        first = put("in")
        put("in/b")  # This keeps the upload's pack, which is then pruned instead of being archived whole.
        kiln("delete", wrap(first)["job"])
        if not is_stored(data[:32]):
            raise Unproven("the upload is in no pack")
        if not CONTROL:
            kiln("unpin", first)
            deadline = time.monotonic() + 50
            while is_stored(data[:32]):
                if time.monotonic() > deadline:
                    raise Unproven("the upload was not pruned")
                time.sleep(0.2)
        write("in/b", "other")
        if wrap(put("in"))["tasks_reused"] != 1:
            return 1, f"the task ran again in round {number}"
    return 0, "the result was reused in each of three rounds"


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
