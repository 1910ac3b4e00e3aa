#!/usr/bin/env python3
"""See README.md. --control: the build folders are side by side."""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from harness.base import say, sh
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
    header = cluster.path("p/version.h")
    build = begin(cluster, f"git describe --always >{header} && cp {header} $out")
    other = "build2" if is_control else "builds/release"
    shell(cluster, f"mkdir builds; touch builds/in; cp -r build {other}")
    codes = []
    for _ in range(3):
        for folder in "build", other:
            done = cluster.kiln(*build, f"p/{folder}", check=False)
            say(done.stderr)
            codes.append(done.returncode)
        commit(cluster)
    return int(any(codes)), f"the builds exited with {codes}"


LocalCluster.show(run)
