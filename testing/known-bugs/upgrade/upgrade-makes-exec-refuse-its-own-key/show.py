#!/usr/bin/env python3
"""`kiln exec --key` is repeated, unchanged, after the upgrade.
OLD_KILN names the last release's program. --control: the first run is by the new release too."""
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

KILN, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv[2:]
TOP = Path(tempfile.mkdtemp(prefix="kiln-show-")).resolve()
ENV = {"PATH": "/usr/bin:/bin", "HOME": f"{TOP}/home", "KILN_CLUSTER": f"{TOP}/cluster", "KILN_WEB": "off"}


def run(*words, cwd=TOP, must=True, env=None, timeout=100):
    if env is None:
        env = {}
    done = subprocess.run([*map(str, words)], cwd=cwd, env=ENV | env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout)
    print("$", *words, "\n" + (done.stdout + done.stderr)[-1500:], end="", flush=True)
    if must and done.returncode:
        raise RuntimeError(f"{words[:3]} exited with {done.returncode}")
    return done


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    return folder


def make_image(*programs):
    """A root with these programs of this machine. That only spares capturing all of /usr."""
    for name in "bin", "lib", "lib64":
        (TOP / "image/usr" / name).mkdir(parents=True)
        (TOP / "image" / name).symlink_to(f"usr/{name}")
    for path in (shutil.which(it, path=ENV["PATH"]) for it in programs):
        for file in [path, *re.findall(r"(/\S+) \(", subprocess.check_output(["ldd", path], text=True))]:
            (TOP / "image" / file[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, TOP / "image" / file[1:])
    return TOP / "image"


def up(*flags):
    run(KILN, "cluster", "up", "--nodes", 1, "--slots", 2, "--disk-budget", "1GiB", *flags)


def show():
    first = KILN if CONTROL else os.path.abspath(os.environ["OLD_KILN"])
    write(TOP / "in", {"a": "hello\n"})
    command = ["--json", "exec", "--image", make_image("cat"), "--dir", "in::/in", "--key", "nightly", "cat", "/in/a"]
    run(first, "cluster", "up", "--nodes", 1, "--slots", 2, "--disk-budget", "1GiB", "--native")
    before = json.loads(run(first, *command).stdout)
    run(first, "cluster", "down")
    run(KILN, "cluster", "up")
    after = json.loads(run(KILN, *command, must=False).stdout)
    return after.get("job") != before["job"], f"job {before['job']}, and then {after}"


try:
    os.umask(0o022)
    (TOP / "home").mkdir()
    is_broken, saw = show()
    code, saw = int(is_broken), ("BROKEN: " if is_broken else "held: ") + saw
except Exception as error:
    code, saw = 2, f"could not try: {error!r}"
finally:
    subprocess.run([KILN, "cluster", "down"], env=ENV, capture_output=True)
    shutil.rmtree(TOP, ignore_errors=True)
print(saw)
sys.exit(code)
