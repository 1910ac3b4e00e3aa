#!/usr/bin/env python3
"""On a busy machine, a cancelled guest keeps its slot for longer than 2 s.

Usage: show.py KILN [--control]. Exits 1 if the bug shows, 0 if the promise held, 2 if the run proved nothing.
The control has no rivals for the processor.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

KILN = os.path.abspath(sys.argv[1])
RIVAL_COUNT = 0 if "--control" in sys.argv[2:] else 100
WORK = os.path.realpath(tempfile.mkdtemp(prefix="kiln-show-"))
ENV = dict(os.environ, KILN_CLUSTER=f"{WORK}/cluster", XDG_STATE_HOME=f"{WORK}/state", KILN_WEB="off")
ENV.pop("KILN_CREDENTIAL", None)
CHILDREN = []
# A WASI command that loops for ever.
SPIN = bytes.fromhex("0061736d01000000010401600000030201000503010001071302066d656d6f72790200065f737461727400000a0901070003400c000b0b")


def kiln(*args):
    return subprocess.run([KILN, *map(str, args)], env=ENV, cwd=WORK, capture_output=True, text=True, timeout=200, check=True).stdout


def start(*command):
    CHILDREN.append(subprocess.Popen(command, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return CHILDREN[-1]


def set_up(flags, names):
    """Gives the nodes `names`, as children of this script: Linux may compare priorities only within a session."""
    with open(f"{WORK}/spin.wasm", "wb") as file:
        file.write(SPIN)
    kiln("cluster", "up", "--dir", "cluster", "--set", f'attempt_trace="{WORK}/trace"', *flags.split())
    kiln("cluster", "down", "--dir", "cluster")
    nodes = {it: start(KILN, "node", "--config", f"{WORK}/cluster/config/{it}/node.toml") for it in names}
    time.sleep(3)
    kiln("cluster", "up", "--dir", "cluster")
    return nodes


def events(kind, count):
    """Waits for this many lines of one kind in the nodes' trace."""
    for _ in range(600):
        with open(f"{WORK}/trace") as file:
            lines = [it for it in (json.loads(it) for it in file if it.endswith("\n")) if it["event"] == kind]
        if len(lines) >= count:
            return lines
        time.sleep(0.1)
    raise TimeoutError(f"no {kind}")


def crowd(node):
    """Has the node's guests share one processor with busy programs of the usual priority. Its other threads keep the rest."""
    everywhere = os.sched_getaffinity(0)
    processor = {sorted(everywhere)[os.getpid() % len(everywhere)]}
    crowded = []
    for thread in map(int, os.listdir(f"/proc/{node.pid}/task")):
        with contextlib.suppress(OSError), open(f"/proc/{node.pid}/task/{thread}/comm") as name:
            if name.read() == "kiln-guest\n":
                os.sched_setaffinity(thread, processor)
                crowded.append(thread)
    assert crowded, "no thread runs guests"
    for _ in range(RIVAL_COUNT):
        # Each ends by itself if this script is killed.
        os.sched_setaffinity(start("sh", "-c", f"while kill -0 {os.getpid()}; do :; done").pid, processor)
    time.sleep(2)


def main():
    node = set_up("--nodes 1 --slots 4", ["n0"])["n0"]
    for _ in range(4):
        start(KILN, "exec", "--no-cache", f"{WORK}/spin.wasm")
    events("start", 4)
    jobs = [it["job"] for it in json.loads(kiln("--json", "jobs"))["jobs"]]
    crowd(node)
    for job in jobs:
        kiln("cancel", job)
    acknowledged = time.time()
    took_s = max(it["unix_ns"] for it in events("stop", len(jobs))) / 1e9 - acknowledged
    return took_s, f"the last guest stopped {took_s:.1f} s after the last acknowledgement"


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with contextlib.suppress(PermissionError):
    os.setsid()
try:
    took_s, line = main()
    code = int(took_s > 2)
except Exception as error:
    code, line = 2, f"proved nothing: {error!r} {getattr(error, 'stderr', '')}"
finally:
    for child in CHILDREN:
        child.kill()
    for child in CHILDREN:
        child.wait()
    with contextlib.suppress(subprocess.SubprocessError):
        kiln("cluster", "down", "--dir", "cluster")
    shutil.rmtree(WORK, ignore_errors=True)
print(["held: ", "BUG: ", ""][code] + line)
sys.exit(code)
