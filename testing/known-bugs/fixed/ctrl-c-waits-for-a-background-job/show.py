#!/usr/bin/env python3
"""See README.md. --control: Ninja builds instead."""

import os
import re
import shutil
import subprocess
import signal
import time
from pathlib import Path

from harness.base import KILN, say, sh, until
from harness.local import LocalCluster


def start(cluster, *programs):
    """Starts the cluster, and gives a root with these programs. That only spares capturing all of /usr."""
    os.umask(0o022)
    image = Path(cluster.path("image"))
    for name in "bin", "lib", "lib64":
        (image / "usr" / name).mkdir(parents=True)
        (image / name).symlink_to(f"usr/{name}")
    for path in (shutil.which(it, path="/usr/bin:/bin") for it in programs):
        for file in [
            path,
            *re.findall(
                r"(/\S+) \(", subprocess.check_output(["ldd", path], text=True)
            ),
        ]:
            (image / file[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, image / file[1:])
    cluster.up("--native", "--nodes", 1, "--slots", 2, "--disk-budget", "1GiB")
    cluster.env.update(PATH="/usr/bin:/bin", HOME=cluster.path("home"))
    cluster.write("home/.gitconfig", "[user]\nname = a\nemail = a@example.com\n")
    return str(image)


def shell(cluster, line):
    sh("sh", "-ec", line, cwd=cluster.path("p"), env=cluster.env)


def begin(cluster, line):
    """Makes a project with one step, and gives the arguments that build it, but for the folder."""
    image = start(cluster, "sh", "git", "touch", "sleep", "cp", "tar")
    cluster.write(
        "p/build/build.ninja", f"rule do\n  command = {line}\nbuild out: do ../in\n"
    )
    for name, text in {
        "in": "",
        "lib/a.c": "first\n",
        ".gitignore": "build*\nlib\nversion.h\n",
    }.items():
        cluster.write(f"p/{name}", text)
    shell(
        cluster,
        "tar cf lib.tar lib; rm -r lib; git init -q; git add .; git commit -qm 1",
    )
    return ["ninja", "--image", image, "-C"]


def commit(cluster, work=":"):
    time.sleep(1.5)
    shell(cluster, f"{work}; git commit -qm more --allow-empty; sleep 0.1")


def run(cluster, is_control):
    build = begin(
        cluster, "git describe --always >$out && { sleep 8 & touch started; sleep 7; }"
    )
    child = subprocess.Popen(
        [*(["ninja", "-C"] if is_control else [KILN, *build]), cluster.path("p/build")],
        env=cluster.env,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    until("the step", 100, lambda: os.path.exists(cluster.path("p/build/started")))
    time.sleep(0.3)
    os.killpg(child.pid, signal.SIGINT)
    began = time.monotonic()
    say("it exited with", child.wait(60))
    seconds = time.monotonic() - began
    return int(seconds > 4), f"it ended {seconds:.0f} s after Ctrl-C"


LocalCluster.show(run)
