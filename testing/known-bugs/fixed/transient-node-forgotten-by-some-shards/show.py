#!/usr/bin/env python3
"""The only node with some label is transient, and reboots while a job is live. `kiln status` may still list it, and the documents say that
tasks can wait for it. But most jobs that spawn such a task now fail with `no_eligible_node`, depending on their shard.
The control has one shard, not eight.

    show.py KILN [--control]

It builds a guest with `kiln build`. Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

now = time.monotonic
BEGAN = now()


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


class Trouble(Exception):
    pass


class Farm:
    """A farm made as docs/operating.md says, on loopback. Each node is a process, and a `machine` of its own."""

    def __init__(self, kiln):
        self.bin, self.tmp = os.path.abspath(kiln), tempfile.mkdtemp(prefix="kiln-show-")
        self.dir, self.procs = f"{self.tmp}/farm", {}
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("KILN_")}
        self.env.update(KILN_WEB="off", XDG_CACHE_HOME=f"{self.tmp}/cache", TOKIO_WORKER_THREADS="2")

    def build(self, source):
        """Builds the guest, unless GUEST_WASM names it already built."""
        if built := os.environ.get("GUEST_WASM"):
            return built
        subprocess.run([self.bin, "new", f"{self.tmp}/guest"], check=True, capture_output=True)
        with open(f"{self.tmp}/guest/src/lib.rs", "w") as f:
            f.write(source)
        subprocess.run(
            [self.bin, "build", f"{self.tmp}/guest", "-o", f"{self.tmp}/guest.wasm"], check=True, capture_output=True
        )
        return f"{self.tmp}/guest.wasm"

    def kiln(self, *args, user=None, limit=90):
        """Runs one command. Returns its exit code (None if it had not ended after `limit` seconds) and its JSON."""
        command = [self.bin, "--cluster", user or self.dir, "--json", *map(str, args)]
        try:
            p = subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, text=True, env=self.env, timeout=limit
            )
        except subprocess.TimeoutExpired:
            return None, {}
        try:
            return p.returncode, json.loads(p.stdout)
        except ValueError:
            return p.returncode, {"text": p.stdout + p.stderr}

    def must(self, *args, **more):
        code, out = self.kiln(*args, **more)
        if code != 0:
            raise Trouble(f"`kiln {' '.join(map(str, args))[:200]}` gave {code}: {out}")
        return out

    def up(self, names, *flags, disk="500MiB"):
        def address():
            with socket.socket() as s:
                s.bind((f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{random.randrange(2, 255)}", 0))
                return "%s:%d" % s.getsockname()

        at = {it: address() for it in names}
        each = [
            f"--set={it}:{key}" for it in names for key in (f'labels=["{it}"]', f'machine="{it}"', f'listen="{at[it]}"')
        ]
        self.must(
            "cluster",
            "plan",
            *[f"{it}={at[it]}" for it in names],
            "--slots",
            4,
            "--memory",
            "2GiB",
            "--disk",
            disk,
            f'--set=module_cache="{self.tmp}/modules"',
            *each,
            *flags,
        )
        for it in names:
            shutil.copytree(f"{self.dir}/config/{it}", f"{self.tmp}/{it}")
        self.start(*names)
        self.must("cluster", "bootstrap")
        self.must("cluster", "wait")

    def start(self, *names):
        for it in names:
            with open(f"{self.tmp}/{it}.log", "a") as log:
                self.procs[it] = subprocess.Popen(
                    [self.bin, "node", "--config", f"{self.tmp}/{it}/node.toml"], stdout=log, stderr=log, env=self.env
                )

    def stop(self, *names, how=signal.SIGKILL):
        for it in names:
            self.procs[it].send_signal(how)
        for it in names:
            self.procs.pop(it).wait()

    def tasks(self, job):
        return self.must("tasks", job)["tasks"]


def until(what, seconds, test):
    deadline = now() + seconds
    while not (value := test()):
        if now() > deadline:
            raise Trouble(f"gave up waiting for {what}")
        time.sleep(0.3)
    return value


def main(run):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    farm = Farm(sys.argv[1])
    try:
        code, verdict = run(farm, "--control" in sys.argv)
    except Exception as why:
        traceback.print_exc()
        code, verdict = 2, f"TROUBLE: {why!r}"
    finally:
        farm.stop(*list(farm.procs))
        shutil.rmtree(farm.tmp, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)


GUEST = r"""
use kiln::{Result, time};
#[kiln::task]
async fn bake() -> Result<u64> { Ok(7) }
#[kiln::task(caps(spawn, clock))]
async fn level(wait_s: u64) -> Result<u64> {
    time::timer(std::time::Duration::from_secs(wait_s)).await;
    bake().label("gpu").await
}
"""


def run(farm, control):
    module = farm.build(GUEST)
    farm.up(["a", "b", "c", "gpu"], "--shards", 1 if control else 8, "--set=gpu:transient=true", disk="2GiB")
    live = farm.must("submit", "--label", "a", module, "level", 600)["job"]
    farm.stop("gpu")
    time.sleep(22)
    say("status lists", [it["name"] for it in farm.must("status")["nodes"]])
    jobs = [farm.must("submit", module, "level", 0)["job"] for _ in range(16)]
    time.sleep(3)
    farm.start("gpu")
    ends = [farm.kiln("join", it)[1] for it in jobs]
    if farm.tasks(live)[0]["ended_ms"] is not None or not all("state" in it for it in ends):
        raise Trouble(f"no job was live, or a join failed: {ends}")
    failed = [it["error"]["message"] for it in ends if it.get("result") != 7]
    if not failed:
        return 0, "HELD: all 16 jobs waited for the node, and succeeded"
    return 1, f"BUG: {len(failed)} of 16 equal jobs failed, though a job was live throughout: {failed[0]}"


main(run)
