#!/usr/bin/env python3
"""See README.md. Run it in a PID namespace of its own.

Usage: show.py KILN [--control]
"""

import os
import shutil
import signal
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


def project(manifest, files):
    set_up(native=True)
    write(
        {
            **files,
            ".gitignore": "build\n.venv\n",
            "build/build.ninja": "rule do\n  command = $line\n" + manifest,
        }
    )
    for words in ("init -q", "add -A", "-c user.name=a -c user.email=a@b commit -qm a"):
        run("git", *words.split())
    time.sleep(1)


def start_build(*flags):
    words = [
        KILN,
        "ninja",
        "-C",
        "build",
        "--remote",
        "do",
        "--drop-env",
        "--explain",
        "--strategy",
        "remote",
        *flags,
    ]
    return subprocess.Popen(
        words,
        cwd=HERE,
        env=ENV,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def mine(wanted):
    """The processes with such a command line. Run this script in a PID namespace of its own."""
    found = []
    for it in Path("/proc").glob("[0-9]*"):
        try:
            if wanted((it / "cmdline").read_text().split("\0")):
                found.append(int(it.name))
        except OSError:
            pass
    return found


def await_sleep(seconds, count=1):
    for _ in range(600):
        if len(mine(lambda it: it[:2] == ["sleep", seconds])) >= count:
            return
        time.sleep(0.1)
    raise Inconclusive("the step did not start")


def kill_node():
    for it in mine(lambda it: "node" in it and any(str(TMP) in word for word in it)):
        os.kill(it, signal.SIGKILL)


def main():
    project(
        "build out: do\n  line = rm -rf ../site && mkdir ../site && sleep 6.01 && touch out\n",
        {"site/old.html": "old"},
    )
    write({"drafts/thesis.txt": "my only copy"})
    time.sleep(1)
    build = start_build("--timeout", "10s")
    await_sleep("6.01")
    (HERE / "drafts").rename(HERE / "site/drafts")
    if not CONTROL:
        # An editor does this with its swap file.
        write({"site/drafts/.thesis.txt.swp": ""})
        (HERE / "site/drafts/.thesis.txt.swp").unlink()
    kill_node()
    said = build.communicate(timeout=120)[0]
    if left := [str(it.relative_to(HERE)) for it in HERE.rglob("thesis.txt")]:
        return 0, f"HELD: {left}\n{said}"
    return (
        1,
        f"BUG: thesis.txt is nowhere, and the build exited with {build.returncode}\n{said}",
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
