#!/usr/bin/env python3
"""See README.md. --control: Ninja builds instead."""

import os
import re
import shutil
import subprocess
import signal
import time
from pathlib import Path

from harness.base import KILN, say, until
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


def run(cluster, is_control):
    image = start(cluster, "sh", "touch")
    cluster.write("p/build/build.ninja", "rule do\n  command = timeout 9 sleep 9 & touch started; sleep 9\nbuild out: do\n")
    child = subprocess.Popen(
        [*(["ninja"] if is_control else [KILN, "ninja", "--image", image, "--local", "out"]), "-C", cluster.path("p/build")],
        env=cluster.env,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    until("the step", 100, lambda: os.path.exists(cluster.path("p/build/started")))
    time.sleep(0.5)
    os.killpg(child.pid, signal.SIGINT)
    began = time.monotonic()
    say("it exited with", child.wait(60))
    seconds = time.monotonic() - began
    return int(seconds > 4), f"it ended {seconds:.0f} s after Ctrl-C"


LocalCluster.show(run)
