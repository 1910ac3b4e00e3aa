#!/usr/bin/env python3
"""See README.md. --control: the files have no attributes."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from harness.base import say
from harness.local import LocalCluster


def start(cluster, *programs):
    """Starts the cluster, and gives a root with these programs. That only spares capturing all of /usr."""
    os.umask(0o022)
    image = Path(cluster.path("image"))
    for name in "bin", "lib", "lib64":
        (image / "usr" / name).mkdir(parents=True)
        (image / name).symlink_to(f"usr/{name}")
    for path in (shutil.which(it, path="/usr/bin:/bin") for it in programs):
        for file in [path, *re.findall(r"(/\S+) \(", subprocess.check_output(["ldd", path], text=True))]:
            (image / file[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, image / file[1:])
    cluster.up("--native", "--nodes", 1, "--slots", 2, "--disk-budget", "1GiB")
    cluster.env.update(PATH="/usr/bin:/bin", HOME=cluster.path("home"))
    cluster.write("home/.gitconfig", "[user]\nname = a\nemail = a@example.com\n")
    return str(image)


LINES = (
    "mv d n; rm n/x; echo 1 >>log",
    "mv d n; rm -r n/s; mkdir out",
    "mv d n; sed -i s/x/y/ n/x; echo 1 >>log",
    "mv d old; mkdir d; echo 1 >d/x; rm -r old",
    "mv a a.bak; sed s/a/b/ a.bak >a; rm a.bak; echo 1 >>log",
)


def run(cluster, is_control):
    image, refused = start(cluster, "sh", "mv", "rm", "mkdir", "sed"), 0
    for number, line in enumerate(LINES):
        for name in "a", "log", "d/x", "d/y", "d/s/z":
            cluster.write(f"p{number}/work/{name}", name)
        for path in [] if is_control else Path(cluster.path(f"p{number}/work")).rglob("*"):
            os.setxattr(path, "user.tag", b"same")
        mount = ["--dir", f"p{number}/work::/work", "--cwd", "/work", "-o", f"p{number}"]
        done = cluster.kiln("exec", "--image", image, *mount, "--", "sh", "-ec", line, check=False)
        say(line, "->", done.returncode, done.stderr[-250:])
        refused += "extended attributes" in done.stderr
    return int(refused > 0), f"{refused} of {len(LINES)} commands were refused"


LocalCluster.show(run)
