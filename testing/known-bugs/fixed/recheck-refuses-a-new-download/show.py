#!/usr/bin/env python3
"""See README.md. --control: the outputs are removed first, so nothing is rechecked."""

import http.server
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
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


class Server(http.server.BaseHTTPRequestHandler):
    """Notes each request. `/copy/A/B` copies a file of the build folder, as a build daemon might."""

    def do_GET(self):
        words = self.path.split("/")[1:]
        with (TOP / "requests").open("a") as log:
            print(words[0], file=log)
        if words[0] == "copy":
            shutil.copyfile(*(TOP / "project/build" / it.replace(":", "/") for it in words[1:]))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(f"{words[0]}\n".encode())


EDGES = """rule do
  command = $line
build stamp: do ../src/a
  line = mkdir -p lib && curl -sf @U/`cat ../src/v` -o lib/x && touch stamp
"""
SCRIPT = """
build() { "$KILN" ninja -C build >&2; }
edit() { sleep 2; echo "$2" >"$1"; }
build; edit src/v two
if $CONTROL; then rm build/stamp; fi
build || echo failed
cat build/lib/x
"""


def show():
    image = make_image(*"sh curl touch cat cp mkdir ln tar date flock".split())
    up("--native")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    edges = EDGES.replace("@U", f"http://127.0.0.1:{server.server_port}")
    project = write(TOP / "project", {"src/a": "a\n", "src/v": "one\n", "build/build.ninja": edges})
    env = {"KILN": KILN, "KILN_NINJA_IMAGE": str(image), "CONTROL": str(CONTROL).lower()}
    saw, wanted = " ".join(run("sh", "-ec", SCRIPT, cwd=project, env=env).stdout.split()), "two"
    return saw != wanted, f"wanted {wanted!r}, and saw {saw!r}"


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
