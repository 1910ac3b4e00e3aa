#!/usr/bin/env python3
"""Counts what the nodes do for each task of a replay: system calls, socket writes, fsyncs and so on.

    cost.py release --profile thousand --nodes 200 --tasks 4000
    cost.py chain warm                  only the last run is counted
    cost.py tiny warm -- record -g -o tiny.data    runs that `perf` command in place of counting

It takes run.py's arguments, checks every answer as that does, and needs `perf` and the right to use
tracepoints. Counts vary far less than times do on a busy machine.
"""

import argparse
import os
import subprocess
import sys
import threading
from pathlib import Path

import run
from local import Cluster, scratch

CALLS = "syscalls:sys_enter_"
COUNTS = {
    "system_calls": ["raw_syscalls:sys_enter"],
    "socket_writes": [f"{CALLS}writev", f"{CALLS}sendto"],
    "fsyncs": [f"{CALLS}fsync", f"{CALLS}fdatasync"],
    "connections": [f"{CALLS}connect"],
    "context_switches": ["context-switches"],
    "page_faults": ["page-faults"],
}


class WatchedCluster(Cluster):  # type: ignore[misc]
    """Its nodes descend from a `perf` that counts only during `count_until`."""

    def __init__(self, args: argparse.Namespace, folder: Path, perf_words: list[str]) -> None:
        super().__init__(args, folder)
        self.perf_words = perf_words

    def kiln(self, *words: object, cpus: str | None = None) -> bytes:
        if words[:2] != ("cluster", "up"):
            return bytes(super().kiln(*words, cpus=cpus))
        orders, self.orders = os.pipe()
        perf = ["perf", *self.perf_words, "--delay=-1", f"--control=fd:{orders}", "--"]
        stay = ["sh", "-c", '"$@" >&2 && echo up && cat', "-", *(["taskset", "-c", cpus] if cpus else [])]
        command = [*perf, *stay, self.args.kiln, *map(str, words)]
        pipe = subprocess.PIPE
        self.perf = subprocess.Popen(command, env=self.env, stdin=pipe, stdout=pipe, pass_fds=[orders])
        if not (self.perf.stdout and self.perf.stdout.readline()):
            sys.exit("the cluster did not start under `perf`")
        return b""

    def count_until(self, ended: threading.Event) -> None:
        os.write(self.orders, b"enable\n")
        ended.wait()
        os.write(self.orders, b"disable\n")


def per_task(table: str, task_count: int) -> dict[str, float]:
    rows = [line.split(",") for line in table.splitlines()]
    totals = {row[2]: int(row[0]) for row in rows if row[0].isdigit()}
    return {name: round(sum(totals[it] for it in COUNTS[name]) / task_count, 2) for name in COUNTS}


def main() -> None:
    split = [*sys.argv, "--"].index("--")
    args, own_words = run.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    with scratch(args.keep) as folder:
        *earlier, (label, workload, rebuilt) = run.write_workloads(args, folder)
        events, table = ",".join(it for each in COUNTS.values() for it in each), folder / "counts"
        words = own_words or ["stat", "-x,", "-e", events, "-o", str(table)]
        with WatchedCluster(args, folder / "cluster", words) as cluster:
            cluster.up()
            for _, path, _ in earlier:
                cluster.replay(path)
            report = cluster.replay(workload, cluster.count_until)
            cluster.perf.communicate()
        verdict = run.check_deeply(workload, report, args.nodes * args.slots, rebuilt)
        figures = run.figures(report, verdict)
        figures |= {} if own_words else per_task(table.read_text(), figures["tasks"])
    print("RESULT", f"run={label}", *(f"{key}={it}" for key, it in figures.items() if it is not None))
    sys.exit(0 if run.is_right(figures) else 1)


if __name__ == "__main__":
    main()
