"""A farm on this machine: real nodes with replicas, in four network namespaces, and thousands of stand-ins."""

from __future__ import annotations

import argparse
import collections
import json
import os
import re
import resource
import subprocess
import time
from collections.abc import Collection, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import failover
import namespaces

MACHINES = 4
FIRST_PORT = 7000
BASE_ADDRESS = "10.128.0.1:7000"
DESCRIPTORS_PER_STAND_IN = 130
PER_THREAD = 10
SETTLE_S = 18


class Farm:
    """Each node with a replica has a process, and shares its machine's cores with one for each other shard."""

    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self.args, self.scratch, self.cluster = args, scratch, scratch / "cluster"
        self.logs = scratch / "logs"
        self.logs.mkdir()
        self.env = {**os.environ, "KILN_CLUSTER": str(self.cluster), "HOME": str(scratch)}
        cores, each = sorted(os.sched_getaffinity(0)), args.replica_cores
        machines = [namespaces.Machine(it, cores[it * each :][:each] or cores) for it in range(MACHINES)]
        os.sched_setaffinity(0, cores[MACHINES * each :] or cores)
        self.machines = {f"r{at}-{shard}": it for at, it in enumerate(machines) for shard in range(args.shards)}
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
        self.per_process = min(15, descriptors // DESCRIPTORS_PER_STAND_IN // PER_THREAD) * PER_THREAD
        self.ready_at = 0.0
        # The most that any node with a replica had during the latest `make_ready`.
        self.peak_descriptors = 0
        self.relays: list[str] = []
        self.replicas: dict[str, subprocess.Popen[str]] = {}
        # Each process of stand-ins, by the number of its first.
        self.stand_ins: dict[int, subprocess.Popen[str]] = {}

    def kiln(self, *words: object) -> Any:
        command = [self.args.kiln, *map(str, words), "--json"]
        return json.loads(subprocess.run(command, env=self.env, capture_output=True).stdout)

    def create(self) -> None:
        ports = {name: FIRST_PORT + int(name.split("-")[1]) for name in self.machines}
        nodes = [f"{name}={machine.address}:{ports[name]}" for name, machine in self.machines.items()]
        shape = ["--slots", 0, "--shards", self.args.shards, "--replicas-on", ",".join(self.machines)]
        shape += ["--disk", "2GiB", "--set", f"module_cache={self.scratch / 'modules'}"]
        shape += [f"--set={it}" for it in self.args.set]
        self.kiln("cluster", "plan", "--dir", self.cluster, *shape, *nodes)
        self.start_replicas()
        if error := self.kiln("cluster", "bootstrap", "--dir", self.cluster).get("error"):
            raise SystemExit(error)

    def start(self, name: str, command: list[Any]) -> subprocess.Popen[str]:
        with (self.logs / f"{name}.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stderr=log, env=self.env, text=True)

    def start_replicas(self) -> None:
        for name, machine in self.machines.items():
            if name not in self.replicas:
                limit = ["prlimit", f"--nofile={self.args.descriptors}"]
                node = [self.args.kiln, "node", "--config", self.cluster / "config" / name / "node.toml"]
                self.replicas[name] = self.start(name, [*machine.prefix, *limit, *node])

    def start_stand_ins(self) -> None:
        for first in set(range(0, self.args.nodes, self.per_process)) - self.stand_ins.keys():
            program = ["chrt", "--batch", 0, Path(self.args.kiln).with_name("kiln-stand-ins")]
            flags = ["--cluster", self.cluster, "--data", self.scratch / "data", "--base-address", BASE_ADDRESS]
            flags += ["--first", first, "--count", min(self.per_process, self.args.nodes - first)]
            flags += ["--per-thread", PER_THREAD, "--slots", self.args.slots]
            self.stand_ins[first] = self.start(f"from-s{first}", [*program, *flags])

    def kill(self, replicas: list[str], firsts: list[int]) -> None:
        processes = [*map(self.replicas.pop, replicas), *map(self.stand_ins.pop, firsts)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def kill_all(self) -> None:
        self.kill(list(self.replicas), list(self.stand_ins))

    def tell(self, verb: str, stand_in: str) -> set[str]:
        """Has a stand-in's process `kill` or `start` its thread, and returns the names of all on that."""
        first = int(stand_in[1:]) // PER_THREAD * PER_THREAD
        print(verb, first, file=self.stand_ins[first - first % self.per_process].stdin, flush=True)
        return {f"s{first + it}" for it in range(PER_THREAD)}

    def make_ready(self, limit_s: float = 90) -> float | None:
        """Starts every process that is down, and returns how long it took until all nodes were ready."""
        began, running_count = time.monotonic(), len(self.replicas) + len(self.stand_ins)
        self.start_replicas()
        self.start_stand_ins()
        self.peak_descriptors = 0
        while time.monotonic() < began + limit_s:
            time.sleep(0.5)
            counts = (len(os.listdir(f"/proc/{it.pid}/fd")) for it in self.replicas.values())
            self.peak_descriptors = max(self.peak_descriptors, *counts)
            nodes = self.kiln("status").get("nodes", [])
            self.relays = [it["name"] for it in nodes if it.get("relay")]
            if sum(it["ready"] for it in nodes) == self.args.nodes + len(self.machines):
                if len(self.replicas) + len(self.stand_ins) > running_count:
                    self.ready_at = time.monotonic()
                return round(time.monotonic() - began, 1)
        return None

    def leaders(self) -> list[str]:
        return [shard["leader"] for shard in self.kiln("status")["shards"]]

    def settle(self, limit_s: float = 30) -> None:
        """Waits until the latest start has died down, and the leaders have spread over the machines again."""
        time.sleep(max(0, self.ready_at + SETTLE_S - time.monotonic()))
        deadline = time.monotonic() + limit_s
        while time.monotonic() < deadline:
            if len({self.machines.get(it) for it in self.leaders()}) == min(MACHINES, self.args.shards):
                break
            time.sleep(2)
        self.make_ready()

    def log_sizes(self) -> dict[Path, int]:
        return {log: log.stat().st_size for log in self.logs.iterdir()}

    def lines(self, since: dict[Path, int], struck: Collection[str] = ()) -> Iterator[str]:
        for log in (it for it in self.logs.glob("*.log") if it.stem not in struck):
            yield from log.read_bytes()[since.get(log, 0) :].decode(errors="replace").splitlines()

    def times_of(self, since: dict[Path, int], words: str) -> list[float]:
        stamps = (line.split()[0].replace("Z", "+00:00") for line in self.lines(since) if words in line)
        return [datetime.fromisoformat(it).timestamp() for it in stamps]

    def symptoms(self, since: dict[Path, int], struck: set[str]) -> dict[str, int]:
        """Counts the logs' new lines, but for those by or about the nodes that are named in `struck`."""
        addresses = {it["address"] for it in self.kiln("status").get("nodes", []) if it["name"] in struck}
        counts: collections.Counter[str] = collections.Counter()
        for line in self.lines(since, struck):
            if addresses.isdisjoint(re.findall(r"(?:address|leader)=(\S+)", line)):
                counts.update(name for name, words in failover.SYMPTOMS.items() if words in line)
        return dict(counts)
