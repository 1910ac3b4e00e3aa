#!/usr/bin/env python3
"""A node's own limit on processes fails a correct native command, with a false reason and no second try.

usage: show.py KILN [--control]. Exit 1: broken. 0: held. 2: could not try.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def run(*args, cwd=None, check=False):
    return subprocess.run(
        args, cwd=cwd, check=check, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100
    )


def make_image(*programs):
    """A root file system with only these programs and their libraries."""
    for program in programs:
        path = shutil.which(program)
        for source, target in [(path, f"/bin/{program}")] + [
            (it, it) for it in re.findall(r"/\S+", run("ldd", path).stdout)
        ]:
            os.makedirs(os.path.dirname(f"{HOME}/image{target}"), exist_ok=True)
            shutil.copy(source, f"{HOME}/image{target}")
    return f"{HOME}/image"


def make_cgroup():
    """A cgroup for the nodes, below this process's own, as a service or a container has."""
    global CGROUP
    own = re.search(r"^\d+:pids:(.*)$", Path("/proc/self/cgroup").read_text(), re.M)
    if not own:
        raise RuntimeError("this needs the pids controller of cgroup v1")
    CGROUP = Path(tempfile.mkdtemp(prefix="kiln-show-", dir="/sys/fs/cgroup/pids" + own[1]))
    return ["sh", "-c", f'echo $$ > {CGROUP}/cgroup.procs && exec "$@"', "sh"]


def remove_cgroup():
    for _ in range(100):
        if CGROUP and CGROUP.exists():
            time.sleep(0.1)
            run("find", str(CGROUP), "-depth", "-type", "d", "-delete")


CGROUP = None


def show(control):
    command = [KILN, "exec", "--image", make_image("sh", "sleep"), "sh", "-c"]
    run(*command, "sleep 0", check=True)
    limit = CGROUP / "pids.max"
    if not control:
        # As when other commands have most of the service's TasksMax. It ends at the first refusal.
        limit.write_text(str(int((CGROUP / "pids.current").read_text()) + 100))
    script = "i=0; while [ $i -lt 300 ]; do sleep 2 & i=$((i+1)); done; wait; echo done"
    done = subprocess.Popen(
        [*command, script], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    while done.poll() is None and "max" not in run("sh", "-c", f"grep -h 'max [1-9]' {CGROUP}/*/pids.events").stdout:
        time.sleep(0.005)
    limit.write_text("max")
    printed = done.communicate(timeout=100)[0]
    said = [it for it in printed.splitlines() if it.startswith("error")] or printed.strip()
    return int(done.returncode != 0), f"a command of 301 processes exited {done.returncode}: {said}"


if __name__ == "__main__":
    KILN, HOME = os.path.abspath(sys.argv[1]), os.path.realpath(tempfile.mkdtemp(prefix="kiln-show-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    for name in [it for it in os.environ if it.startswith("KILN_")]:
        del os.environ[name]
    os.environ.update(
        HOME=HOME, KILN_CLUSTER=f"{HOME}/cluster", XDG_STATE_HOME=f"{HOME}/state", XDG_CACHE_HOME=f"{HOME}/cache"
    )
    os.umask(0o022)
    try:
        try:
            run(
                *make_cgroup(),
                KILN,
                "cluster",
                "up",
                "--native",
                "--slots",
                "1",
                "--disk-budget",
                "1500MiB",
                "--memory",
                "4GiB",
                check=True,
            )
            code, saw = show("--control" in sys.argv)
        finally:
            run(KILN, "cluster", "down")
            remove_cgroup()
    except Exception as error:
        code, saw = 2, f"could not try: {error!r}"
    finally:
        shutil.rmtree(HOME, ignore_errors=True)
    print(saw)
    sys.exit(code)
