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
BEGAN = now()


class Inconclusive(Exception):
    """The script could not set up what it is meant to test."""


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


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


def has_bytes(paths, mark):
    """Whether any of these files, which may go at any moment, contains `mark`."""

    def has(path):
        try:
            return mark in Path(path).read_bytes()
        except OSError:
            return False

    return any(map(has, paths))


class Scratch:
    """A temporary folder, and an environment in which `kiln` finds nothing of the user's."""

    # The flags for `unshare`, if the script must have namespaces of its own. That needs root.
    namespaces = ()

    @classmethod
    def show(cls, run, *args, **more):
        """Exits with the code that `run(cluster, is_control)` returns beside its last line, or with 2 if it raises."""
        if cls.namespaces and not os.environ.get("SHOW_UNSHARED"):
            os.execvpe("unshare", ["unshare", *cls.namespaces, sys.executable, *sys.argv], {**os.environ, "SHOW_UNSHARED": "1"})
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        cluster = cls(*args, **more)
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

    def build(self, source=None):
        """Builds a guest in Rust, by default from the `guest.rs` beside the script, and returns its path."""
        sh(KILN, "new", self.path("guest"))
        self.write("guest/src/lib.rs", source or Path(sys.argv[0]).with_name("guest.rs").read_text())
        return self._compile()

    def build_c(self, source, entrypoints):
        self.write("guest/guest.c", source)
        self.write("guest/entrypoints.json", entrypoints)
        return self._compile()

    def _compile(self):
        # The user's own cache has the compilers.
        env = {name: value for name, value in os.environ.items() if name not in ("CARGO_TARGET_DIR", "RUSTFLAGS")}
        sh(KILN, "build", self.path("guest"), "-o", self.path("guest.wasm"), env={"CARGO_BUILD_JOBS": "4", **env})
        shutil.rmtree(self.path("guest"))
        return self.path("guest.wasm")

    def close(self):
        shutil.rmtree(self.tmp, ignore_errors=True)
