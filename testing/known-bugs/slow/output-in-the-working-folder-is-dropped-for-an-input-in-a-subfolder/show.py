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
def cook(png: Path, out: kiln.Out) -> None:
    # As texconv does without `-o`.
    Path(png.stem + ".dds").write_text(png.read_text().upper())

@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def build(art: kiln.Tree) -> kiln.Tree:
    return kiln.Tree.merge(await cook.map(art.glob("**/*.png")))
"""


def main():
    set_up(native=True)
    write(
        {
            "pipeline.py": TASKS,
            "art/stone.png" if CONTROL else "art/props/stone.png": "a",
        }
    )
    done = run(KILN, "run", "pipeline.py", "build", "art", check=False)
    if done.returncode:
        return (
            0 if "stone.dds" in done.stderr else 2
        ), f"HELD: refused: {done.stderr[:300]!r}"
    files = sorted(
        it.name
        for it in (HERE / "kiln-out").rglob("*")
        if it.is_file() and it.name[0] != "."
    )
    return (
        (0, f"HELD: {files}")
        if "stone.dds" in files
        else (1, f"BUG: the job succeeded with {files}")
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
