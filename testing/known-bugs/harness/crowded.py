"""Local clusters whose guests share one processor with many busy programs."""

import contextlib
import json
import os
import subprocess
import time

from .base import KILN, Inconclusive, until
from .local import LocalCluster

# A WASI command that loops for ever.
SPIN = bytes.fromhex("0061736d01000000010401600000030201000503010001071302066d656d6f72790200065f737461727400000a0901070003400c000b0b")


class CrowdedCluster(LocalCluster):
    def __init__(self):
        super().__init__()
        self.children = []
        with contextlib.suppress(PermissionError):
            os.setsid()

    def start(self, *command):
        self.children.append(subprocess.Popen(command, env=self.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        return self.children[-1]

    def set_up(self, flags, names):
        """Gives the nodes `names`, as children of this script: Linux may compare priorities only within a session."""
        self.up("--set", f'attempt_trace="{self.path("trace")}"', *flags.split())
        self.kiln("cluster", "down", "--dir", self.dir)
        nodes = {it: self.start(KILN, "node", "--config", f"{self.dir}/config/{it}/node.toml") for it in names}
        time.sleep(3)
        self.up()
        return nodes

    def spin(self, count):
        """Starts this many endless jobs, and returns the names of their nodes."""
        module = self.write("spin.wasm", SPIN)
        for _ in range(count):
            self.start(KILN, "exec", "--no-cache", module)
        return [it["node"] for it in self.events("start", count)]

    def events(self, kind, count):
        """Waits for this many lines of one kind in the nodes' trace."""

        def read():
            with open(self.path("trace")) as file:
                lines = [it for it in (json.loads(it) for it in file if it.endswith("\n")) if it["event"] == kind]
            return len(lines) >= count and lines

        return until(f"{count} attempts to {kind}", 60, read, every=0.1)

    def crowd(self, node, rival_count):
        """Has the node's guests share one processor with busy programs of the usual priority. Its other threads keep the rest."""
        everywhere = os.sched_getaffinity(0)
        processor = {sorted(everywhere)[os.getpid() % len(everywhere)]}
        crowded = []
        for thread in map(int, os.listdir(f"/proc/{node.pid}/task")):
            with contextlib.suppress(OSError), open(f"/proc/{node.pid}/task/{thread}/comm") as name:
                if name.read() == "kiln-guest\n":
                    os.sched_setaffinity(thread, processor)
                    crowded.append(thread)
        if not crowded:
            raise Inconclusive("no thread runs guests")
        for _ in range(rival_count):
            # Each ends by itself if this script is killed.
            os.sched_setaffinity(self.start("sh", "-c", f"while kill -0 {os.getpid()}; do :; done").pid, processor)
        time.sleep(2)

    def close(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        super().close()
