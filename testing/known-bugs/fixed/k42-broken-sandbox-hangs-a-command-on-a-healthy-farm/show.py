#!/usr/bin/env python3
"""The only node with a label can make no more mount namespaces, as when a policy lowers that limit or a leak uses it up.
Each node has a user namespace of its own, so the setting is its alone. --control: the limit stays."""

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


WAIT = 25


def show():
    command = KILN, "exec", "--image", make_image("echo"), "--label", "gpu", "echo"
    run(KILN, "cluster", "up", "--native", "--slots", 2, "--disk-budget", "1GiB", "--set", 'n2:labels=["gpu"]')
    run(KILN, "cluster", "down")
    nodes = [
        subprocess.Popen(
            ["unshare", "-r", KILN, "node", "--config", TOP / f"cluster/config/n{it}/node.toml"],
            env=ENV,
            stderr=open(TOP / f"n{it}.log", "w"),
        )
        for it in range(3)
    ]
    try:
        run(KILN, "cluster", "wait")
        run(*command, "before")
        if not CONTROL:
            assert os.readlink(f"/proc/{nodes[2].pid}/ns/user") != os.readlink("/proc/self/ns/user")
            run(
                "nsenter",
                "-U",
                "--preserve-credentials",
                "-t",
                nodes[2].pid,
                "sh",
                "-c",
                "echo 0 > /proc/sys/user/max_mnt_namespaces",
            )
        nodes.append(client := subprocess.Popen([*command, "after"], env=ENV, stdin=subprocess.DEVNULL))
        try:
            return False, f"the command ended with {client.wait(WAIT)}"
        except subprocess.TimeoutExpired:
            health = json.loads(run(KILN, "status", "--json", must=False).stdout)["health"]
            job = run(KILN, "jobs").stdout.splitlines()[1].split()[0]
            run(KILN, "tasks", job)
            why = " ".join(run(KILN, "why", job).stdout.split())
        given_up = (TOP / "n2.log").read_text().count("given up")
        return (
            health == "healthy",
            f"the command hangs after {WAIT} s and {given_up} attempts; status says {health}, and why says {why!r}",
        )
    finally:
        for node in nodes:
            node.kill()
            node.wait()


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
