#!/usr/bin/env python3
"""Times a pool of transient nodes on a fresh local cluster, and prints one line of JSON.

    pool.py join --nodes 1000    they all join by one token, while tasks wait for them
    pool.py loss --nodes 1000    a release, and one whose transient third is killed at its peak

Flags that it does not know go to run.py, whose `thousand` profile it uses. It exits with 1 if an
answer is wrong, a node is missing, or the farm is not healthy afterwards.
"""

import argparse
import collections
import contextlib
import dataclasses
import heapq
import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import generate
import run
from local import Cluster, boot_s, scratch, send

Json = dict[str, Any]
PATIENCE_S = 180
# Each machine of a pool runs these two commands when it boots.
BOOT = '"$0" cluster join -o "$1" --address "$2" --set listen="$2" && exec "$0" node --config "$1/node.toml"'


def seconds_until(holds: Callable[[], bool], since_s: float) -> "float | None":
    while not holds():
        if boot_s() - since_s > PATIENCE_S:
            return None
        time.sleep(0.5)
    return round(float(boot_s()) - since_s, 1)


def is_healthy(cluster: Any, node_count: int) -> bool:
    status = cluster.status()
    return bool(status["health"] == "healthy" and len(status["nodes"]) == node_count)


def write_sleepers(path: Path, count: int) -> None:
    """A workload of one job, whose `count` tasks each keep a slot for long enough that all nodes get some."""

    def task(cpu_ms: int, children: "list[Json]") -> Json:
        salt = random.getrandbits(48)
        return {"reads": [], "stages": [children], "cpu_ms": cpu_ms, "out_bytes": 5_000, "salt": salt}

    root = task(0, [task(20_000, []) for _ in range(count)])
    job = {"id": "sleepers", "user": "release", "at_ms": 0, "root": root}
    path.write_text(json.dumps({"name": "sleepers", "objects": [], "jobs": [job]}))


def join(args: argparse.Namespace, folder: Path) -> Json:
    workload, steady_count = folder / "sleepers.json", 8
    write_sleepers(workload, 2 * args.nodes * args.slots)
    with Cluster(args, folder / "cluster") as cluster, contextlib.ExitStack() as stack:
        shards = args.shards or max(2, args.nodes // 250)
        cluster.kiln("cluster", "up", "--nodes", steady_count, "--slots", 1, "--shards", shards)
        shared = [f"attempt_trace={cluster.trace}", f"module_cache={cluster.folder}/modules", *args.set]
        flags = [f"--slots={args.slots}", f"--limit={args.nodes}", *(f"--set={it}" for it in shared)]
        token = cluster.kiln("cluster", "add-pool", "spot", "--memory=1GiB", "--disk=1MiB", *flags)
        log = stack.enter_context((cluster.folder / "logs/pool.log").open("a"))
        net, env = random.randrange(1, 250), {**cluster.env, "KILN_JOIN_TOKEN": token.decode()}

        def boot_all(_ended: threading.Event) -> Json:
            seconds_until(lambda: cluster.status()["pools"][0]["wanted_nodes"] >= args.nodes, boot_s())
            began_s = boot_s()
            for number in range(args.nodes):
                address = f"127.{net}.{number // 250}.{number % 250 + 1}:9400"
                command = ["sh", "-c", BOOT, args.kiln, folder / f"pool/{number}", address]
                node = stack.enter_context(subprocess.Popen(command, env=env, stdout=log, stderr=log))
                stack.callback(node.kill)
            launched_s, count = round(boot_s() - began_s, 1), steady_count + args.nodes
            ready_s = seconds_until(lambda: sum(it["ready"] for it in cluster.status()["nodes"]) == count, began_s)
            return {"began_s": began_s, "launched_s": launched_s, "all_ready_s": ready_s}

        report = cluster.replay(workload, boot_all)
        figures: Json = report["meanwhile"]
        began_s, first_starts_s = figures.pop("began_s"), dict[str, float]()
        for event in cluster.events():
            first_starts_s.setdefault(event["node"], event["boot_ns"] / 1e9 - began_s)
        wrong = run.check_deeply(workload, report, steady_count + args.nodes * args.slots)["wrong"]
        is_well = seconds_until(lambda: is_healthy(cluster, steady_count + args.nodes), boot_s()) is not None
    return figures | {
        "all_working_s": round(max(first_starts_s.values()), 1),
        "nodes_that_worked": len(first_starts_s),
        "ok": not wrong and is_well and len(first_starts_s) == args.nodes,
    }


def kill_at_peak(cluster: Any, ended: threading.Event) -> Json:
    """Kills the transient nodes once nine tenths of all slots are taken, or the number taken has begun to fall."""
    pids, most = cluster.pids(), 0
    while not ended.wait(0.1):
        status = cluster.status()
        running, slots = status["capacity"]["running"], status["capacity"]["slots"]
        most = max(most, running)
        if running >= 0.9 * slots or running < 0.9 * most and most >= slots / 3:
            victims = [node for node in status["nodes"] if node["transient"]]
            doomed = [pids[node["name"]] for node in victims]
            send(signal.SIGSTOP if cluster.args.silently else signal.SIGKILL, doomed)
            at_s = boot_s()
            if cluster.args.silently:
                ended.wait()
                send(signal.SIGKILL, doomed)
            return {"at_s": at_s, "attempts_lost": sum(node["running"] for node in victims)}
    sys.exit("the release ended before it had filled a third of the slots; raise --tasks")


def ideal_ms(root: Json, slots: int, kill_ms: float, slots_left: int) -> float:
    """A job's time on a farm with one queue and no overhead, if at `kill_ms` all but `slots_left` vanish, and
    the tasks that they ran start again. A step is a task's computing, or the end of one of its stages."""
    lengths_ms: list[float] = []
    followers: list[list[int]] = []
    unmet: list[int] = []

    def add_step(length_ms: float, after: "list[int]") -> int:
        for earlier in after:
            followers[earlier].append(len(unmet))
        lengths_ms.append(length_ms)
        followers.append([])
        unmet.append(len(after))
        return len(unmet) - 1

    def add_task(task: Json, after: int) -> int:
        for stage in filter(None, task["stages"]):
            after = add_step(0, [add_task(child, after) for child in stage])
        return add_step(task["cpu_ms"], [after])

    add_task(root, add_step(0, []))
    running, ready = [(0.0, 0)], collections.deque[int]()
    while running:
        if slots > slots_left and running[0][0] > kill_ms:
            now_ms, lost = kill_ms, set(random.Random(0).sample(running, len(running) * (slots - slots_left) // slots))
            ready.extendleft(step for _, step in lost)
            running, slots = sorted(set(running) - lost), slots_left
        else:
            now_ms, ended = heapq.heappop(running)
            for step in followers[ended]:
                unmet[step] -= 1
                if not unmet[step] and lengths_ms[step]:
                    ready.append(step)
                elif not unmet[step]:
                    heapq.heappush(running, (now_ms, step))
        while ready and len(running) < slots:
            heapq.heappush(running, (now_ms + lengths_ms[ready[0]], ready.popleft()))
    return now_ms


def write_release(args: argparse.Namespace, folder: Path, salt: int) -> Path:
    changes = {key: getattr(args, key) for key in ("data", "tasks", "background_per_s")}
    changes = {key: value for key, value in changes.items() if value is not None}
    studio = generate.Studio(dataclasses.replace(generate.PROFILES[args.profile], **changes), args.seed, salt)
    generate.release(studio)
    path = folder / f"release-{salt}.json"
    path.write_text(json.dumps({"name": "release", "objects": studio.objects, "jobs": studio.jobs}))
    return path


def loss(args: argparse.Namespace, folder: Path) -> Json:
    workloads = [write_release(args, folder, salt) for salt in range(3)]
    steady_count = args.nodes - args.nodes // 3
    with Cluster(args, folder / "cluster") as cluster:
        flags = [f"--set={it}" for it in args.set] + ([f"--shards={args.shards}"] if args.shards else [])
        cluster.kiln("cluster", "up", "--nodes", args.nodes, "--slots", args.slots, "--transient", args.nodes // 3, *flags)
        reports = [cluster.replay(it) for it in workloads[:2]]
        reports.append(cluster.replay(workloads[2], lambda ended: kill_at_peak(cluster, ended)))
        kill, after = reports[2]["meanwhile"], cluster.status()
        forgotten_s = seconds_until(lambda: len(cluster.status()["nodes"]) == steady_count, kill["at_s"])
    verdicts = [run.check_deeply(*it, args.nodes * args.slots) for it in zip(workloads, reports)]
    if any(it["wrong"] for it in verdicts):
        return {"wrong": [it["wrong"][:10] for it in verdicts], "ok": False}
    cold_s, whole_s, killed_s = (it["largest_job"]["latency_ms"] / 1e3 for it in verdicts)
    kill_ms, slots = (kill["at_s"] - cluster.ingested_s) * 1e3, args.nodes * args.slots
    jobs, largest = json.loads(workloads[2].read_text())["jobs"], verdicts[2]["largest_job"]
    release = next(it for it in jobs if it["id"] == largest["id"])
    ideal = (release["root"], slots, kill_ms - release["at_ms"])
    explained_s = (ideal_ms(*ideal, steady_count * args.slots) - ideal_ms(*ideal, slots)) / 1e3
    seconds = {"cold_s": cold_s, "whole_s": whole_s, "killed_s": killed_s, "kill_at_s": kill_ms / 1e3}
    seconds |= {"explained_s": explained_s, "unexplained_s": killed_s - whole_s - explained_s}
    return {name: round(value, 2) for name, value in seconds.items()} | {
        "attempts_lost": kill["attempts_lost"],
        "problems_after": after["problems"],
        "forgotten_by_s": forgotten_s,
        "ok": after["health"] == "healthy" and forgotten_s is not None,
    }


def main() -> None:
    measures = {"join": join, "loss": loss}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--data", type=float, help="the release's share of a studio's data; default: 0.025")
    parser.add_argument("--silently", action="store_true", help="freezes the nodes, so that no connection closes")
    own, rest = parser.parse_known_args()
    args = run.parse_args(["--profile=thousand", *rest])
    args.data, args.silently = own.data, own.silently
    with scratch(args.keep) as folder:
        figures = measures[own.measure](args, folder)
    print(json.dumps({"run": own.measure, "nodes": args.nodes, "slots": args.slots, **figures}))
    sys.exit(0 if figures["ok"] else 1)


if __name__ == "__main__":
    main()
