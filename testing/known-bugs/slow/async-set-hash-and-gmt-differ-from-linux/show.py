#!/usr/bin/env python3
"""See README.md. Run it in a PID namespace of its own.

Usage: show.py KILN [--control]
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

KILN, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv[2:]
TMP = Path(tempfile.mkdtemp(prefix="kiln-show-")).resolve()
HERE = TMP / "project"
ENV = {
    name: it
    for name, it in os.environ.items()
    if not name.startswith(("KILN_", "PYTHON"))
}
ENV |= {
    "KILN_CLUSTER": f"{TMP}/cluster",
    "KILN_WEB": "off",
    "XDG_STATE_HOME": f"{TMP}/state",
    "XDG_CACHE_HOME": f"{TMP}/cache",
}
ENV |= {"PATH": f"{TMP}/bin:{os.environ['PATH']}", "PYTHONDONTWRITEBYTECODE": "1"}


class Inconclusive(Exception):
    pass


def write(files):
    for name, text in files.items():
        (HERE / name).parent.mkdir(parents=True, exist_ok=True)
        (HERE / name).write_text(text)


def run(*words, check=True):
    done = subprocess.run(
        [*map(str, words)],
        cwd=HERE,
        env=ENV,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=150,
    )
    if check and done.returncode:
        raise Inconclusive(
            f"{words[:4]} failed: {(done.stdout + done.stderr)[-500:]!r}"
        )
    return done


def set_up(native):
    for folder in (HERE, TMP / "bin", TMP / "cache/kiln"):
        folder.mkdir(parents=True)
    (TMP / "bin/kiln").symlink_to(KILN)
    # Borrow the interpreter that is built already. Images and indexes are this run's own.
    for it in Path(
        os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "kiln"
    ).glob("*"):
        if it.name not in ("python-images", "indexes"):
            (TMP / "cache/kiln" / it.name).symlink_to(it)
    run(
        KILN,
        "cluster",
        "up",
        "--nodes",
        1,
        "--slots",
        3,
        "--memory",
        "17GiB",
        "--disk-budget",
        "8GiB",
        *["--native"] * native,
    )
    if native:
        run(sys.executable, "-m", "venv", "--without-pip", ".venv")
        write({"pyproject.toml": '[tool.kiln.images.art]\nvenv = ".venv"\n'})


TASKS = """
import collections.abc, random, sys, time
import kiln

class Tags(collections.abc.Set):
    def __init__(self, items): self.items = list(items)
    def __contains__(self, it): return it in self.items
    def __iter__(self): return iter(self.items)
    def __len__(self): return len(self.items)
    __hash__ = collections.abc.Set._hash

@kiln.task(caps=["clock"])
async def ask(control: bool) -> str:
    if control:
        return repr([frozenset([1, 2]) in {frozenset([1, 2])}, time.strftime("%H:%M GMT", time.gmtime(0)), sys.maxsize])
    return repr([Tags([1, 2]) in {frozenset([1, 2])}, time.strftime("%H:%M %Z", time.gmtime(0)), eval("sys.maxsize")])
"""
# What CPython 3.13 gives on 64-bit Linux.
WANTED = "[True, '00:00 GMT', 9223372036854775807]"


def main():
    set_up(native=False)
    write({"pipeline.py": TASKS})
    got = run(KILN, "run", "pipeline.py", "ask", str(CONTROL).lower()).stdout.strip()
    return (
        (0, f"HELD: {got}")
        if WANTED in got
        else (1, f"BUG: {got}, where Linux gives {WANTED}")
    )


try:
    code, line = main()
except (Inconclusive, subprocess.TimeoutExpired, OSError) as error:
    code, line = 2, f"INCONCLUSIVE: {error}"
finally:
    subprocess.run([KILN, "cluster", "down"], env=ENV, capture_output=True)
    shutil.rmtree(TMP, ignore_errors=True)
print(line)
sys.exit(code)
