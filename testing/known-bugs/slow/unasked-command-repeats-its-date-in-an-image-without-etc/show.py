#!/usr/bin/env python3
"""See README.md. Run it in a PID namespace of its own.

Usage: show.py KILN [--control]
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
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
import kiln

@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def stamp(image: kiln.Tree) -> list[str]:
    lines = ["printf '%(%T)T'", "echo __TIME__ | /usr/bin/gcc -E -P -nostdinc - | cat"]
    outputs = [(await kiln.command(image, ["bash", "-c", it])).check() for it in lines]
    return [(await it.stdout.read()).decode().strip() for it in outputs]
"""


def main():
    set_up(native=True)
    write(
        {"pipeline.py": TASKS, "image/etc/hostname" if CONTROL else "image/readme": "a"}
    )
    for program in (
        "/bin/bash",
        "/bin/cat",
        "/usr/bin/gcc",
        run("gcc", "-print-prog-name=cc1").stdout.strip(),
    ):
        run(
            "cp",
            "-L",
            "--parents",
            program,
            *[it for it in run("ldd", program).stdout.split() if it[0] == "/"],
            "image",
        )
    first = run(KILN, "--json", "run", "pipeline.py", "stamp", "image").stdout
    time.sleep(3)
    second = run(KILN, "--json", "run", "pipeline.py", "stamp", "image").stdout
    first, second = (__import__("json").loads(it)["result"] for it in (first, second))
    is_old = any(a == b for a, b in zip(first, second))
    return int(
        is_old
    ), f"{'BUG' if is_old else 'HELD'}: {first}, and over 3 s later {second}"


try:
    code, line = main()
except (Inconclusive, subprocess.TimeoutExpired, OSError) as error:
    code, line = 2, f"INCONCLUSIVE: {error}"
finally:
    subprocess.run([KILN, "cluster", "down"], env=ENV, capture_output=True)
    shutil.rmtree(TMP, ignore_errors=True)
print(line)
sys.exit(code)
