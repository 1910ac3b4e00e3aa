#!/usr/bin/env python3
"""See README.md. --control: curl does not retry."""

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
    done = subprocess.run(
        [*map(str, words)],
        cwd=cwd,
        env=ENV | env,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
    )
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
    image = make_image(*"sh curl".split())
    up("--native")
    import functools
    import http.server
    import threading

    write(TOP / "www", {"d": "data"})
    server = http.server.HTTPServer(
        ("127.0.0.1", 0), functools.partial(http.server.SimpleHTTPRequestHandler, directory=TOP / "www")
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()
    line = f"curl -s {'' if CONTROL else '--retry 10 --retry-all-errors'} http://127.0.0.1:{server.server_port}/d -o o"
    p = write(TOP / "project", {"in": "", "build/build.ninja": f"rule do\n  command = {line}\nbuild o: do ../in\n"})
    try:
        run(KILN, "ninja", "--image", image, "-C", "build", cwd=p, timeout=70)
    except subprocess.TimeoutExpired:
        return True, "a download of four bytes had not ended after 70 s"
    return (p / "build/o").read_text() != "data", "it ended"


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
