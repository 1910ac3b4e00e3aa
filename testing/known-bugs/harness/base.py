"""A script's arguments, its temporary folder and its verdict."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

KILN = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv[2:]
now = time.monotonic


class Inconclusive(Exception):
    """The script could not set up what it is meant to test."""


def sh(*args, **more):
    done = subprocess.run(list(map(str, args)), capture_output=True, text=True, **more)
    if done.returncode:
        raise Inconclusive(f"{args[:3]} failed: {done.stderr[-600:]}")


def until(what, seconds, test, every=0.3):
    deadline = now() + seconds
    while not (value := test()):
        if now() > deadline:
            raise Inconclusive(f"gave up waiting for {what}")
        time.sleep(every)
    return value


class Scratch:
    """A temporary folder, and an environment in which `kiln` finds nothing of the user's."""

    @classmethod
    def show(cls, run):
        """Exits with the code that `run(cluster, is_control)` returns beside its last line, or with 2 if it raises."""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        cluster = cls()
        try:
            code, line = run(cluster, CONTROL)
        except Exception as error:
            traceback.print_exc()
            code, line = 2, f"INCONCLUSIVE: {error!r}"
        finally:
            cluster.close()
        print(line, f"verdict: {code}", sep="\n", flush=True)
        os._exit(code)  # Some of its threads may still wait for the cluster.

    def __init__(self):
        self.tmp = os.path.realpath(tempfile.mkdtemp(prefix="kiln-show-"))
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("KILN_")}
        self.env.update(KILN_WEB="off", XDG_CACHE_HOME=self.path("cache"), XDG_STATE_HOME=self.path("state"))

    def path(self, *names):
        return os.path.join(self.tmp, *names)

    def write(self, name, data):
        path = Path(self.tmp, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data if isinstance(data, bytes) else data.encode())
        return str(path)

    def build(self):
        """Builds the `guest.rs` beside the script, and returns the module's path."""
        sh(KILN, "new", self.path("guest"))
        self.write("guest/src/lib.rs", Path(sys.argv[0]).with_name("guest.rs").read_text())
        # The user's own cache has the compilers.
        env = {name: value for name, value in os.environ.items() if name not in ("CARGO_TARGET_DIR", "RUSTFLAGS")}
        sh(KILN, "build", self.path("guest"), "-o", self.path("guest.wasm"), env={"CARGO_BUILD_JOBS": "4", **env})
        shutil.rmtree(self.path("guest"))
        return self.path("guest.wasm")

    def close(self):
        shutil.rmtree(self.tmp, ignore_errors=True)
