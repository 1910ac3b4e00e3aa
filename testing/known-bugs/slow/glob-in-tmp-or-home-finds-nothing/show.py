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
from pathlib import Path
import kiln

@kiln.task(image="art")
def count(pattern: str, listing: bool) -> int:
    return len(list(Path("/tmp").glob(pattern))) if listing else int(Path("/tmp", pattern.replace("*", "1")).exists())

@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def build(pattern: str, listing: bool) -> list[int]:
    return [await count(pattern, listing), len(list(Path("/tmp").glob(pattern)))]
"""


def main():
    set_up(native=True)
    write({"pipeline.py": TASKS})
    frame = Path(f"/tmp/{TMP.name}-frame-1.txt")
    frame.write_text("a")
    try:
        done = run(
            KILN,
            "run",
            "pipeline.py",
            "build",
            f"{TMP.name}-frame-*.txt",
            str(not CONTROL).lower(),
            check=False,
        )
    finally:
        frame.unlink()
    if done.returncode:
        return (
            (0, "HELD: refused") if "your machine" in done.stderr else (2, done.stderr)
        )
    got = "".join(done.stdout.split())
    return (
        (0, "HELD")
        if got == "[1,1]"
        else (
            1,
            f"BUG: a native and an async task counted {got}, and plain Python counts 1",
        )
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
