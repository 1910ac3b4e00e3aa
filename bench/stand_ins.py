#!/usr/bin/env python3
"""Puts thousands of stand-in nodes against real leaders, and measures them when idle and under faults.

    cargo build --release -p kiln-cli -p kiln-stand-ins
    TMPDIR=/dev/shm stand_ins.py target/release/kiln --nodes 6000 idle warm killed paused cut restart

It prints a JSON line for each run, and exits with 1 if an answer is wrong, a job fails or the farm is never ready.
A release has the shape and the times of `generate.py release`, but its tasks read nothing and each writes 5 KB.
A fault comes 5 s into the release, and `added_s` compares the release with the latest `warm`.
`nodes_lost` counts healthy nodes, once for each shard. A node logs at most about 1,000 lines of one kind at once.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import run  # noqa: F401 (first, since it finds blake3)

import check
import failover
import idle
import namespaces
from stand_in_farm import Farm

Record = dict[str, Any]
# It makes a fault, given the node that leads the release's shard, and yields the names of the nodes that it struck.
Fault = Callable[[Farm, str], contextlib.AbstractContextManager[set[str]]]

FAULT_AFTER_S, BRIEF_FAULT_AFTER_S = 5, 3
GIVE_UP_AFTER_S = 180
IDLE_S = 10
OUTPUT_BYTES = 5_000
# Seconds from the fault until the shard's new leader logs these words.
MILESTONES = {"elected_s": "kiln_shard::leader: leading", "back_s": "most nodes are back"}
RELEASE_TASKS = 20_000


def machine_of(farm: Farm, node: str) -> list[str]:
    return [name for name, machine in farm.machines.items() if machine is farm.machines[node]]


@contextlib.contextmanager
def killed(farm: Farm, leader: str) -> Iterator[set[str]]:
    """the release's leader is killed"""
    farm.kill([leader], [])
    yield {leader}


@contextlib.contextmanager
def paused(farm: Farm, leader: str) -> Iterator[set[str]]:
    """it stands still until the release has ended"""
    farm.replicas[leader].send_signal(signal.SIGSTOP)
    yield {leader}
    farm.replicas[leader].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def cut(farm: Farm, leader: str) -> Iterator[set[str]]:
    """its machine, which has a replica of every shard, is cut off"""
    farm.machines[leader].cut_off()
    yield set(machine_of(farm, leader))
    farm.machines[leader].reconnect()


@contextlib.contextmanager
def machine(farm: Farm, leader: str) -> Iterator[set[str]]:
    """every process of that machine is killed"""
    farm.kill(machine_of(farm, leader), [])
    yield set(machine_of(farm, leader))


@contextlib.contextmanager
def relay(farm: Farm, _leader: str) -> Iterator[set[str]]:
    """one relay is killed, with the nine stand-ins that share its thread"""
    name = farm.relays[0]
    yield farm.tell("kill", name)
    farm.tell("start", name)


@contextlib.contextmanager
def third(farm: Farm, _leader: str) -> Iterator[set[str]]:
    """a third of the stand-ins are killed"""
    firsts = sorted(farm.stand_ins)[::3]
    farm.kill([], firsts)
    yield {f"s{first + it}" for first in firsts for it in range(farm.per_process)}


FAULTS: dict[str, Fault] = {it.__name__: it for it in (killed, paused, cut, machine, relay, third)}
RUNS = {
    "idle": "what the costliest leader takes with no jobs",
    "warm": "a release with no fault",
    **{name: str(fault.__doc__) for name, fault in FAULTS.items()},
    "cancel": "`generate.py cancel`",
    "restart": "every process is killed and started again",
}


def measure_idle(farm: Farm) -> Record:
    pids = [farm.replicas[name].pid for name in farm.leaders()]
    others = [it.pid for it in farm.stand_ins.values()]
    before = {pid: idle.processor_s(pid) for pid in pids + others}
    time.sleep(IDLE_S)
    cores = {pid: (idle.processor_s(pid) - it) / IDLE_S for pid, it in before.items()}
    return {
        "leader_cores": [round(cores[pid], 2) for pid in pids],
        "leader_mb": [round(idle.own_mb(pid)) for pid in pids],
        "leader_descriptors": [len(os.listdir(f"/proc/{pid}/fd")) for pid in pids],
        "stand_ins_cores": round(sum(cores[pid] for pid in others), 1),
        "stand_ins_mb": round(sum(map(idle.own_mb, others))),
    }


def generate(farm: Farm, name: str, salt: int) -> Any:
    def lighten(task: Any) -> None:
        task.update(reads=[], reads_children=False, out_bytes=min(task["out_bytes"], OUTPUT_BYTES))
        for stage in task["stages"]:
            for child in stage:
                lighten(child)

    tasks = farm.args.tasks or min(RELEASE_TASKS, farm.args.nodes * farm.args.slots * 10 // 3)
    flags = ["--profile", "thousand", "--tasks", tasks, "--seed", farm.args.seed, "--salt", salt]
    command = [sys.executable, str(Path(__file__).with_name("generate.py")), name, *map(str, flags)]
    workload = json.loads(subprocess.check_output(command))
    for job in workload["jobs"]:
        lighten(job["root"])
    is_brief = farm.args.brief and name == "release"
    return {**workload, "objects": [], "jobs": failover.shorten(workload["jobs"]) if is_brief else workload["jobs"]}


def shard_of(farm: Farm, job: str) -> int:
    return int(int(job[:8], 16) % farm.args.shards)


def replay(farm: Farm, workload: Any, fault: Fault | None) -> Record:
    path, leaders, sizes = farm.scratch / "workload.json", farm.leaders(), farm.log_sizes()
    path.write_text(json.dumps(workload))
    command = [farm.args.kiln, "bench", "replay", str(path), "--compute", "sleep", "--json"]
    with contextlib.ExitStack() as stack, (farm.logs / "report.json").open("w+") as output:
        child = subprocess.Popen(command, env=farm.env, stdout=output, stderr=subprocess.PIPE, text=True)
        stack.callback(child.kill)
        any(line.strip() == "ingested" for line in child.stderr or [])
        began, record, struck = time.monotonic(), Record(), set[str]()
        if fault:
            after_s = BRIEF_FAULT_AFTER_S if farm.args.brief else FAULT_AFTER_S
            time.sleep(after_s - 1)
            job = farm.kiln("jobs", "--user", "release", "--limit", 1)["jobs"][0]["job"]
            time.sleep(max(0, began + after_s - time.monotonic()))
            record["shard"] = shard_of(farm, job)
            fault_unix_s = time.time()
            struck = stack.enter_context(fault(farm, leaders[record["shard"]]))
        try:
            errors = child.communicate(timeout=GIVE_UP_AFTER_S)[1]
        except subprocess.TimeoutExpired:
            errors = f"it had not ended after {GIVE_UP_AFTER_S} s"
        output.seek(0)
        failed = {"failed": errors.strip()[-200:]}
        record |= failed if child.poll() != 0 else judge(farm, workload, json.load(output))
        for key, words in MILESTONES.items() if fault else ():
            if times := farm.times_of(sizes, f"{words} shard={record['shard']}"):
                record[key] = round(min(times) - fault_unix_s, 2)
        return record | farm.symptoms(sizes, struck)


def judge(farm: Farm, workload: Any, report: Any) -> Record:
    if wrong := check.check(workload, report, farm.args.nodes * farm.args.slots)["wrong"]:
        return {"failed": f"WRONG answers in {wrong[:3]}"}
    (_, large), *small = zip(workload["jobs"], report["jobs"])
    if large["cancel_ack_ms"]:
        return {"tasks": large["tasks"], "cancel_ack_ms": round(large["cancel_ack_ms"])}

    def p99_s(jobs: list[tuple[Any, Any]]) -> float | None:
        delays = sorted(result["latency_ms"] - check.bound_ms(job["root"], sys.maxsize) for job, result in jobs)
        return round(delays[len(delays) * 99 // 100] / 1e3, 2) if delays else None

    elsewhere = [it for it in small if shard_of(farm, it[1]["job"]) != shard_of(farm, large["job"])]
    return {
        "release_s": round(large["latency_ms"] / 1e3, 1),
        "extra_attempts": large["attempts"] - large["tasks"],
        "everyday_p99_s": p99_s(small),
        "other_shards_p99_s": p99_s(elsewhere),
    }


def records(farm: Farm) -> Iterator[Record]:
    warm_s = None
    for salt, name in enumerate(["start", *farm.args.runs]):
        record: Record = {"run": name, "nodes": farm.args.nodes}
        if name == "restart":
            farm.kill_all()
        sizes = farm.log_sizes()
        ready_s = farm.make_ready()
        if name in ("start", "restart"):
            replicas_s = round(sum(idle.processor_s(it.pid) for it in farm.replicas.values()))
            record |= {"peak_descriptors": farm.peak_descriptors, "replicas_processor_s": replicas_s}
            record |= farm.symptoms(sizes, set())
        if ready_s is None:
            yield record | {"failed": "the nodes were never all ready"}
            return
        if name in ("start", "restart"):
            record["ready_s"] = ready_s
        elif name == "idle":
            farm.settle()
            record |= measure_idle(farm)
        else:
            farm.settle()
            record |= replay(farm, generate(farm, "cancel" if name == "cancel" else "release", salt), FAULTS.get(name))
        if name == "warm":
            warm_s = record.get("release_s")
        elif warm_s and "release_s" in record:
            record["added_s"] = round(record["release_s"] - warm_s, 1)
        yield record | {"load": round(os.getloadavg()[0])}


def main() -> None:
    runs = "\n".join(f"{name:10} {text}" for name, text in RUNS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=runs, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kiln", type=os.path.abspath, help="kiln-stand-ins must be beside it")
    parser.add_argument("runs", nargs="+", choices=RUNS, metavar="RUN")
    parser.add_argument("--nodes", type=int, default=6_000, help="how many stand-ins")
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--tasks", type=int, help="in the release; default: 20,000, or fewer on a small farm")
    parser.add_argument("--brief", action="store_true", help="tasks of 3 s at most, and a fault after 3 s")
    parser.add_argument("--replica-cores", type=int, default=4, help="of each of the four machines with replicas")
    parser.add_argument("--descriptors", type=int, default=20_000, help="the limit of each node with a replica")
    parser.add_argument("--set", action="append", default=[], help="for the nodes with replicas")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="copies the logs there")
    args = parser.parse_args()
    namespaces.isolate_this_script()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    has_failed = False
    with tempfile.TemporaryDirectory() as scratch:
        farm = Farm(args, Path(scratch))
        try:
            farm.create()
            for record in records(farm):
                print(json.dumps(record), flush=True)
                has_failed |= "failed" in record
        finally:
            farm.kill_all()
            if args.keep:
                shutil.copytree(farm.logs, args.keep, dirs_exist_ok=True)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
