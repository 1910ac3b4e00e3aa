"""A fresh local cluster to replay on, and the faults that can be made in it meanwhile."""

import collections
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import threads

SLOW_PERIOD_S, SLOW_BY = 0.02, 10
# The last two are the widest job's: the node of its root, and the leader of its shard.
VICTIMS = ("random", "leader", "busiest", "plain", "holder", "root", "job-leader")


def say(message):
    print(f"bench: {message}", file=sys.stderr, flush=True)


def boot_s():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def size_bytes(folder):
    du = subprocess.run(["du", "-sb", folder], capture_output=True).stdout
    return int(du.split()[0]) if du else 0


def send(number, pids):
    for pid in pids:
        os.kill(pid, number)


class Cluster:
    """It is stopped and deleted however the block ends. `args` are run.py's."""

    def __init__(self, args, folder, traced=False):
        self.args, self.folder = args, folder
        self.env = {**os.environ, "KILN_CLUSTER": str(folder)}
        self.victim = args.kill or args.pause or args.slow or args.churn
        self.trace = folder.with_name("attempts.jsonl")
        self.traced = traced or self.victim in ("root", "job-leader")
        # Of the last replay, on the trace's clock.
        self.ingested_s, self.woken_s, self.disturbed = 0, 0, []

    def kiln(self, *words, cpus=None):
        command = [*(["taskset", "-c", cpus] if cpus else []), self.args.kiln, *map(str, words)]
        return subprocess.run(command, env=self.env, check=True, stdout=subprocess.PIPE).stdout

    def up(self):
        args = self.args
        flags = ["--nodes", args.nodes, "--slots", args.slots]
        flags += ["--shards", args.shards] if args.shards else []
        flags += ['--set=labels=["odd"]', '--set=n1:labels=["even"]'] if args.apart else []
        flags += [f"--set={setting}" for setting in args.set]
        if self.traced:
            flags.append(f'--set=attempt_trace="{self.trace}"')
        flags = [] if self.folder.exists() else flags
        self.kiln("cluster", "up", "--dir", self.folder, *flags, cpus=args.cpus)

    def nodes(self):
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def pids(self):
        return {node["name"]: node["pid"] for node in self.nodes()}

    def status(self):
        return json.loads(self.kiln("status", "--json"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.folder.exists():
            self.kiln("cluster", "down", "--dir", self.folder)
            if self.args.keep:
                for log in self.folder.glob("logs/*"):
                    shutil.copy(log, self.args.keep)
            shutil.rmtree(self.folder)

    def events(self):
        return map(json.loads, self.trace.read_text().split("\n")[:-1])

    def widest_root(self):
        """The id and the node of the root that has spawned most, once it has spawned a few."""
        while True:
            events = self.events()
            spawns = [it for it in events if it["event"] == "spawn" and "/" not in it["task"]]
            roots = collections.Counter((it["task"], it["node"]) for it in spawns)
            if max(roots.values(), default=0) > 10:
                return roots.most_common(1)[0][0]
            time.sleep(0.05)

    def choose(self):
        """The names of the nodes to disturb: one of the kind asked for, and any others."""
        status, victim = self.status(), self.victim
        nodes = [node for node in status["nodes"] if node["up"]]
        random.shuffle(nodes)
        if victim in ("root", "job-leader"):
            job, name = self.widest_root()
            leader = status["shards"][int(job[:8], 16) % len(status["shards"])]["leader"]
            name = name if victim == "root" else leader
        merit = {
            "leader": lambda node: node["leader"],
            "plain": lambda node: not node["leader"],
            "busiest": lambda node: node["running"],
            "holder": lambda node: size_bytes(self.folder / "nodes" / node["name"] / "store"),
            "random": lambda node: 0,
        }.get(victim, lambda node: node["name"] == name)
        nodes.sort(key=merit, reverse=True)
        return [node["name"] for node in nodes[: self.args.victims]]

    def disturb(self, ended):
        """Makes the fault, unless the replay ends first. Returns what it did."""
        args = self.args
        if not self.victim or not args.slow and ended.wait(args.after_s):
            return None
        names = self.disturbed = self.choose()
        if ended.is_set():
            return None
        kind = next(kind for kind in ("kill", "pause", "slow", "churn") if getattr(args, kind))
        fault = f"{kind}:{self.victim}:{'+'.join(names[:3])}"
        with self.draining_beside(names[0]) if args.drain else contextlib.nullcontext():
            if ended.is_set():
                return None
            say(fault)
            getattr(self, kind)(self.pids_of(names), ended)
        return fault

    @contextlib.contextmanager
    def draining_beside(self, leader: str) -> Iterator[None]:
        """Drains a follower of `leader`. The block begins once that shard's replicas have begun to change,
        and ends when the drain has succeeded."""
        shard = next(it for it in self.status()["shards"] if it["leader"] == leader)
        before = {it["node"] for it in shard["replicas"]}
        follower = min(before - {leader})
        say(f"drain:{follower}")
        with ThreadPoolExecutor(1) as pool:
            drain = pool.submit(self.kiln, "cluster", "drain", follower, "--grace", "1s")
            replicas = before
            while replicas == before and not drain.done():
                replicas = {it["node"] for it in self.status()["shards"][shard["shard"]]["replicas"]}
            say(f"replicas of shard {shard['shard']}: {sorted(before)}, and now {sorted(replicas)}")
            yield
            drain.result()

    def pids_of(self, names):
        pids = self.pids()
        return [pids[name] for name in names]

    def kill(self, pids, _ended):
        send(signal.SIGKILL, pids)

    def pause(self, pids, ended):
        send(signal.SIGSTOP, pids)
        ended.wait(self.args.pause_s)
        send(signal.SIGCONT, pids)
        self.woken_s = boot_s()

    def slow(self, pids, ended):
        """Lets them run for only a tenth of the time."""
        while not ended.is_set():
            send(signal.SIGSTOP, pids)
            time.sleep(SLOW_PERIOD_S * (1 - 1 / SLOW_BY))
            send(signal.SIGCONT, pids)
            time.sleep(SLOW_PERIOD_S / SLOW_BY)

    def churn(self, pids, ended):
        """Kills them and brings them back, and then others, again and again."""
        while not ended.is_set():
            send(signal.SIGKILL, pids)
            ended.wait(1)
            self.up()
            ended.wait(self.args.after_s)
            pids = self.pids_of(self.choose())

    def replay(self, workload, meanwhile=None):
        """Returns the report. `meanwhile` is called with an event that is set at the end."""
        args, ended, sides, began_unix_s = self.args, threading.Event(), {}, None
        command = [args.kiln, "bench", "replay", workload, "--compute", args.compute, "--json"]
        command += ["--apart"] if args.apart else []
        follow = lambda ended: threads.follow(self.pids().values(), ended)
        wanted = {
            "fault": self.victim and (lambda ended: self.disturb(ended) or "too-late"),
            "threads": args.threads and follow,
            "meanwhile": meanwhile,
        }
        with tempfile.TemporaryFile() as output, ThreadPoolExecutor(len(wanted)) as pool:
            process = subprocess.Popen(
                command + args.replay_flag, env=self.env, stdout=output, stderr=subprocess.PIPE
            )
            deadline = threading.Timer(args.timeout_s, process.kill)
            deadline.start()
            try:
                for line in process.stderr:
                    if line.strip() == b"ingested":
                        self.ingested_s, began_unix_s = boot_s(), time.time()
                        sides = {key: pool.submit(it, ended) for key, it in wanted.items() if it}
                    sys.stderr.buffer.write(line)
                    sys.stderr.flush()
                process.wait()
            finally:
                ended.set()
                deadline.cancel()
                process.kill()
            output.seek(0)
            printed = output.read()
        # A replay whose jobs failed exits non-zero, but its report still says which.
        if not printed or process.returncode < 0:
            raise subprocess.CalledProcessError(process.returncode, command)
        report = {**json.loads(printed), "began_unix_s": began_unix_s}
        return {**report, **{key: side.result() for key, side in sides.items()}}


@contextlib.contextmanager
def scratch(keep=None):
    """A folder for one run. The system's own may be in memory, where an fsync costs nothing."""
    for fatal in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(fatal, lambda number, _: sys.exit(128 + number))
    parent = keep or Path(__file__).resolve().parent.parent / "target/bench"
    parent.mkdir(parents=True, exist_ok=True)
    with contextlib.nullcontext(keep) if keep else tempfile.TemporaryDirectory(dir=parent) as made:
        yield Path(made).resolve()
