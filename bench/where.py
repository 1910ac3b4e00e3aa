#!/usr/bin/env python3
"""Says where a release's time went on a farm of many machines, as the rows of a table.

    kiln tasks JOB --json > TASKS; kiln why JOB --json > WHY
    where.py WORKLOAD REPORT TASKS WHY --samples FOLDER --slots 6120

FOLDER has what sample.py printed on each machine, as MACHINE.jsonl. A node's name must be MACHINE-NUMBER, as farm.sh makes it.
It does not check the answers: check.py does.
"""

import argparse
import collections
import json
import statistics
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import run  # noqa: F401 (first, since it finds blake3)

import check

UNLIMITED_SLOTS = 1 << 30
Json = dict[str, Any]


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * share))]


def machine_of(attempt: Json) -> str:
    return str(attempt["node"]).rpartition("-")[0]


def last_on_each_machine(tasks: list[Json], when: Callable[[Json], float]) -> dict[str, Json]:
    return {machine_of(task["attempts"][-1]): task for task in sorted(tasks, key=when)}


def began_computing_ms(task: Json) -> float:
    """Exact for a task that fetches all that it needs before it computes, and otherwise a little late."""
    attempt = task["attempts"][-1]
    return float(attempt["ended_ms"] - attempt["phases_ms"]["compute"] - attempt["phases_ms"]["storing"])


def ended_ms(task: Json) -> float:
    return float(task["ended_ms"])


def seconds(parts: dict[str, float]) -> str:
    return ", ".join(f"{name} {ms / 1e3:.2f}" for name, ms in parts.items() if ms >= 5)


def print_phases(leaves: list[Json], parents: list[Json]) -> None:
    phases: list[tuple[str, list[Json], Callable[[Json], float]]] = [
        ("Leaves are spawned", leaves, lambda task: task["spawned_ms"]),
        ("Leaves have begun to compute", leaves, began_computing_ms),
        ("Leaves have ended", leaves, ended_ms),
        ("Parents have ended", parents, ended_ms),
    ]
    for name, tasks, when in phases:
        times = [when(it) / 1e3 for it in last_on_each_machine(tasks, when).values()]
        print(f"| {name}: half of the machines; 90%; the last, s |", end=" ")
        print("; ".join(f"{rank(times, share):.1f}" for share in (0.5, 0.9, 1)), "|")


def print_tasks(leaves: list[Json], slots: int, until_ms: float) -> None:
    """An attempt that spans `until_ms` is counted in proportion."""
    spent: dict[str, float] = collections.defaultdict(float)
    for attempt in (it for task in leaves for it in task["attempts"] if it["ended_ms"]):
        share = max(0, min(1, (until_ms - attempt["began_ms"]) / max(1, attempt["ended_ms"] - attempt["began_ms"])))
        for phase, ms in attempt["phases_ms"].items():
            spent[phase] += ms * share
    print(f"| Slots held by leaves, up to the 90% | {spent['compute'] / slots / until_ms:.0%} |")
    for phase in "queueing", "fetching", "storing":
        waits = [task["attempts"][-1]["phases_ms"][phase] for task in leaves]
        print(f"| A leaf's {phase} on its node: median; p99, ms | {rank(waits, 0.5):.0f}; {rank(waits, 0.99):.0f} |")
    waits = [task["attempts"][-1]["began_ms"] - task["spawned_ms"] for task in leaves]
    print(f"| From its spawn to its last assignment: median; p99, ms | {rank(waits, 0.5):.0f}; {rank(waits, 0.99):.0f} |")


def print_last(leaves: list[Json], after_ms: float) -> None:
    last = [it for it in last_on_each_machine(leaves, ended_ms).values() if ended_ms(it) >= after_ms]
    parts = [
        {"until spawned": it["spawned_ms"], "until assigned": it["attempts"][-1]["began_ms"] - it["spawned_ms"]}
        | it["attempts"][-1]["phases_ms"]
        for it in last
    ]
    means = {name: statistics.mean(it[name] for it in parts) for name in parts[0]}
    print(f"| The last leaf of each of the last {len(last)} machines, mean s | {seconds(means)} |")


def change(lines: list[Json], from_s: float, until_s: float) -> Json:
    """How the counts grew between the samples that are nearest to two times."""
    first, last = (min(lines, key=lambda it: abs(it["unix_s"] - at)) for at in (from_s, until_s))
    return {key: last[key] - first.get(key, 0) for key in last if key != "threads"}


def print_machines(name: str, machines: list[list[Json]], from_s: float, until_s: float) -> None:
    changes = [change(lines, from_s, until_s) for lines in machines]
    states = {"programs": ("user", "nice"), "kernel": ("system", "irq", "softirq"), "disk": ("iowait",)}
    states |= {"taken by the host": ("steal",), "idle": ("idle",)}
    spent = {state: sum(it[key] for it in changes for key in keys) for state, keys in states.items()}
    print(f"| {name}: processors |", ", ".join(f"{state} {s / sum(spent.values()):.0%}" for state, s in spent.items()), "|")
    sent = [it["sent"] / it["unix_s"] / 1e6 for it in changes]
    disk = [it["disk_busy_s"] / it["unix_s"] for it in changes]
    print(f"| {name}: MB/s sent; disk busy, median and most |", end=" ")
    print(f"{rank(sent, 0.5):.0f} and {max(sent):.0f}; {rank(disk, 0.5):.0%} and {max(disk):.0%} |")
    by_thread: dict[str, float] = collections.defaultdict(float)
    for lines in machines:
        counted = [it["threads"] | {"unix_s": it["unix_s"]} for it in lines if "threads" in it]
        for thread, s in change(counted, from_s, until_s).items():
            by_thread[thread] += s * (thread != "unix_s")
    by_thread["other programs"] = spent["programs"] + spent["kernel"] - sum(by_thread.values())
    most = sorted(by_thread.items(), key=lambda it: -it[1])[:7]
    print(f"| {name}: processor seconds by thread |", ", ".join(f"{thread} {s:.0f}" for thread, s in most if s >= 0.5), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in "workload", "report", "tasks", "why":
        parser.add_argument(name, type=lambda path: json.loads(Path(path).read_text()))
    parser.add_argument("--samples", type=Path, required=True)
    parser.add_argument("--slots", type=int, required=True, help="in the whole cluster")
    args = parser.parse_args()
    (release, result), *others = zip(args.workload["jobs"], args.report["jobs"])
    bound_ms, took_ms = check.bound_ms(release["root"], args.slots), result["latency_ms"]
    print(f"| The release; its bound, s | {took_ms / 1e3:.1f}; {bound_ms / 1e3:.1f} ({took_ms / bound_ms:.2f}x) |")
    over = [it["latency_ms"] - check.bound_ms(job["root"], UNLIMITED_SLOTS) for job, it in others] or [0]
    print(f"| Everyday jobs over their bounds: median; p99, ms | {rank(over, 0.5):.0f}; {rank(over, 0.99):.0f} |")
    print(f"| The critical path, s | {seconds(args.why['critical_path']['split_ms'])} |")

    tasks = [it for it in args.tasks["tasks"] if it["attempts"]]
    has_children = {it["parent"] for it in tasks}
    leaves = [it for it in tasks if it["index"] not in has_children]
    print_phases(leaves, [it for it in tasks if it["index"] in has_children])
    most_ms = rank(map(ended_ms, last_on_each_machine(leaves, ended_ms).values()), 0.9)
    print_tasks(leaves, args.slots, most_ms)
    print_last(leaves, most_ms)

    samples = {it.stem: list(map(json.loads, it.read_text().splitlines()[:-1])) for it in args.samples.glob("*.jsonl")}
    workers = {machine_of(it["attempts"][-1]) for it in tasks}
    from_s = args.report["began_unix_s"]
    for name, works in ("Workers", True), ("Replicas' machines", False):
        if machines := [lines for it, lines in samples.items() if (it in workers) == works]:
            print_machines(f"{name}, first 5 s", machines, from_s, from_s + 5)
            print_machines(f"{name}, up to the 90%", machines, from_s, from_s + most_ms / 1e3)


if __name__ == "__main__":
    main()
