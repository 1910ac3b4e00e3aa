#!/usr/bin/env python3
"""Kills a release's leader while the replicas are short of processors and descriptors, as they are on a much larger farm.

    failover.py target/release/kiln                      1,000 nodes, which need 32 idle cores
    failover.py target/release/kiln --descriptors 3300 --keep logs/

It replays a release four times on one local cluster: cold, warm, with its leader killed, and once more with no new fault.
For each it prints a JSON line with the times, the most descriptors that a replica's node held, and counts from the nodes' logs.
It exits with 0 if every answer is right, and the kill adds at most 3 s to the release and 2 s to everyday jobs' p99.
Without a warm run to compare with, it judges only the answers.
"""

from __future__ import annotations

import argparse
import collections
import contextlib
import dataclasses
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import run  # noqa: F401 (first, since it finds blake3)

import check
import generate

KILL_AFTER_S = 5
GIVE_UP_AFTER_S = 240
BRIEF_TASK_MS, BRIEF_ARRIVALS_MS, BRIEF_DATA_PART = 3_000, 10_000, 0.1
RUNS = ("cold", "warm", "killed", "afterwards")
# What is counted in the logs. Lines about the killed node are left out.
SYMPTOMS = {
    "nodes_lost": "lost a node",
    "leaderships": "kiln_shard::leader: leading",
    "lapses": "no longer leading",
    "quarantines": "a node is sick",
    "detours": "by way of another node",
    "out_of_descriptors": "Too many open files",
}


def shorten(jobs: list[Any]) -> list[Any]:
    """Cuts the long tasks short, so that no delay can hide behind one, and leaves out the late jobs."""

    def cut(task: Any) -> Any:
        stages = [list(map(cut, stage)) for stage in task["stages"]]
        return {**task, "stages": stages, "cpu_ms": min(task["cpu_ms"], BRIEF_TASK_MS)}

    return [{**it, "root": cut(it["root"])} for it in jobs if it["at_ms"] < BRIEF_ARRIVALS_MS]


def make_release(args: argparse.Namespace, salt: int) -> dict[str, Any]:
    profile = generate.PROFILES["thousand"]
    data = profile.data * (BRIEF_DATA_PART if args.brief else 1)
    profile = dataclasses.replace(profile, tasks=args.nodes * 10 // 3, data=data)
    studio = generate.Studio(profile, args.seed, (args.seed << 12) + salt)
    generate.release(studio)
    return {"name": "release", "objects": studio.objects, "jobs": shorten(studio.jobs) if args.brief else studio.jobs}


class Farm:
    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self.args, self.scratch, self.folder = args, scratch, scratch / "cluster"
        self.env = {**os.environ, "KILN_CLUSTER": str(self.folder), "HOME": str(scratch)}
        self.pids: dict[str, int] = {}
        # The address of each node that has a replica.
        self.hosts: dict[str, str] = {}
        self.killed: str | None = None

    def kiln(self, *words: object) -> Any:
        command = [self.args.kiln, *map(str, words), "--json"]
        return json.loads(subprocess.run(command, env=self.env, stdout=subprocess.PIPE).stdout)

    def up(self) -> None:
        shape = ["--nodes", self.args.nodes, "--slots", 1, "--shards", self.args.shards]
        started = self.kiln("cluster", "up", "--dir", self.folder, *shape, "--disk-budget", self.args.disk_budget)
        if "error" in started:
            raise SystemExit(started["error"])
        self.pids = {node["name"]: node["pid"] for node in started["nodes"]}
        replicas = [it for shard in self.kiln("status")["shards"] for it in shard["replicas"]]
        self.hosts = {it["node"]: it["address"] for it in replicas}

    def confine(self) -> None:
        """Gives the nodes with replicas a few cores of their own, and limits their descriptors."""
        cores, count = sorted(os.sched_getaffinity(0)), self.args.replica_cores
        others = cores[count:] or cores
        for name, pid in self.pids.items():
            allowed = cores[:count] if name in self.hosts else others
            subprocess.run(["taskset", "-acp", ",".join(map(str, allowed)), str(pid)], stdout=subprocess.DEVNULL)
            if name in self.hosts:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (self.args.descriptors,) * 2)
        os.sched_setaffinity(0, others)

    def attempts_by_leader(self) -> dict[str, int]:
        shards = self.kiln("status").get("shards", [])
        return {it["leader"]: it["tally"]["attempts_started"] for it in shards if it.get("tally")}

    def symptoms(self) -> collections.Counter[str]:
        logs = "".join(log.read_text(errors="replace") for log in self.folder.glob("logs/*"))
        if self.killed:
            logs = re.sub(rf".*(address|leader)={re.escape(self.hosts[self.killed])}\b.*", "", logs)
        return collections.Counter({name: logs.count(words) for name, words in SYMPTOMS.items()})

    @contextlib.contextmanager
    def counting(self, record: dict[str, Any]) -> Iterator[None]:
        """Adds what happened during the block to `record`."""
        before, ended, held = self.symptoms(), threading.Event(), [0]

        def sample() -> None:
            while not ended.wait(0.5):
                for name in self.hosts:
                    with contextlib.suppress(OSError):
                        held.append(len(os.listdir(f"/proc/{self.pids[name]}/fd")))

        threading.Thread(target=sample, daemon=True).start()
        yield
        ended.set()
        record |= {"most_descriptors": max(held), **(self.symptoms() - before)}

    def replay(self, label: str, salt: int, kills: bool = False) -> dict[str, Any]:
        """Returns the run's record, which has `failed` or else `release_s` and `everyday_p99_s`."""
        args, workload = self.args, self.scratch / "workload.json"
        workload.write_text(json.dumps(make_release(args, salt)))
        record: dict[str, Any] = {"run": label}
        command = [args.kiln, "bench", "replay", str(workload), "--compute", "sleep", "--json"]
        before = self.attempts_by_leader()
        with self.counting(record), tempfile.TemporaryFile() as output:
            child = subprocess.Popen(command, env=self.env, stdout=output, stderr=subprocess.PIPE, text=True)
            try:
                any(line.strip() == "ingested" for line in child.stderr or [])
                if kills:
                    time.sleep(KILL_AFTER_S)
                    now = self.attempts_by_leader()
                    self.killed = max(now, key=lambda name: now[name] - before.get(name, now[name]))
                    os.kill(self.pids[self.killed], signal.SIGKILL)
                    record |= {"killed": self.killed, "killed_at": time.strftime("%X", time.gmtime())}
                errors = child.communicate(timeout=GIVE_UP_AFTER_S)[1]
            except subprocess.TimeoutExpired:
                errors = f"it had not ended after {GIVE_UP_AFTER_S} s"
            finally:
                child.kill()
            output.seek(0)
            record |= {"failed": errors.strip()[-200:]} if child.wait() else self.judge(workload, json.load(output))
        print(json.dumps(record), flush=True)
        return record

    def judge(self, workload: Path, report: Any) -> dict[str, Any]:
        summary = check.check(json.loads(workload.read_text()), report, self.args.nodes)
        if summary["wrong"]:
            return {"failed": f"WRONG answers in {summary['wrong'][:3]}"}
        return {
            "release_s": round(summary["largest_job"]["latency_ms"] / 1e3, 1),
            "everyday_p99_s": round(summary["other_jobs_over_bound_ms"]["p99"] / 1e3, 1),
        }


def is_too_slow(runs: dict[str, dict[str, Any]]) -> bool:
    if "warm" not in runs or "killed" not in runs:
        return False
    warm, killed = runs["warm"], runs["killed"]
    worst_p99_s = max(killed["everyday_p99_s"], runs.get("afterwards", killed)["everyday_p99_s"])
    return bool(killed["release_s"] - warm["release_s"] > 3 or worst_p99_s - warm["everyday_p99_s"] > 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kiln", type=os.path.abspath)
    parser.add_argument("--nodes", type=int, default=1_000)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--replica-cores", type=int, default=2, help="the cores that all nodes with replicas share")
    parser.add_argument("--descriptors", type=int, default=4_400, help="the limit of each node with replicas")
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--brief", action="store_true", help="shorter tasks, less data, and everyday jobs for 10 s")
    parser.add_argument("--disk-budget", default="25GB")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="copies the nodes' logs there")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory() as scratch:
        farm = Farm(args, Path(scratch))
        try:
            farm.up()
            farm.confine()
            runs = {label: farm.replay(label, RUNS.index(label), kills=label == "killed") for label in args.runs}
        finally:
            if args.keep:
                shutil.copytree(farm.folder / "logs", args.keep, dirs_exist_ok=True)
            farm.kiln("cluster", "down", "--dir", farm.folder)
    sys.exit(any("failed" in it for it in runs.values()) or is_too_slow(runs))


if __name__ == "__main__":
    main()
