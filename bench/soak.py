#!/usr/bin/env python3
"""Runs rounds of empty tasks on a fresh local cluster, to show whether anything grows without end.

Each round is one wide job and many small ones. After each, prints the tasks so far, the round's
latencies, the largest node's memory and the largest ledger folder.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WIDE_TASKS, SMALL_JOBS, SMALL_JOBS_PER_S = 75_000, 5_000, 1_000


def workload(salts):
    def task(children=0):
        stages = [[task() for _ in range(children)]] if children else []
        return {"reads": [], "cpu_ms": 0, "out_bytes": 0, "stages": stages, "salt": next(salts)}

    jobs = [{"id": "wide", "user": "release", "at_ms": 0, "root": task(WIDE_TASKS - 1)}]
    for n in range(SMALL_JOBS):
        at_ms = 1000 * n // SMALL_JOBS_PER_S
        jobs.append({"id": str(n), "user": f"user-{n % 100}", "at_ms": at_ms, "root": task(4)})
    return {"name": "soak", "objects": [], "jobs": jobs}


def resident_mb(node):
    return int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) * 4096 // 10**6


def ledger_mb(node):
    du = subprocess.run(["du", "-sb", f"{node['dir']}/ledger"], capture_output=True).stdout
    return int(du.split()[0]) // 10**6 if du else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=5_000_000)
    parser.add_argument("--kiln", default=ROOT / "target/release/kiln")
    args, salts, done = parser.parse_args(), itertools.count(), 0
    with tempfile.TemporaryDirectory(dir=ROOT / "target") as folder:
        cluster, file = Path(folder, "cluster"), Path(folder, "soak.json")

        def kiln(*words):
            command = [args.kiln, "--cluster", cluster, *words]
            return subprocess.run(command, check=True, capture_output=True).stdout

        try:
            kiln("cluster", "up", "--nodes=8", "--slots=3")
            nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
            while done < args.tasks:
                file.write_text(json.dumps(workload(salts)))
                wide, *small = json.loads(kiln("bench", "replay", file, "--json"))["jobs"]
                done += sum(job["tasks"] for job in [wide, *small])
                small_ms = sorted(job["latency_ms"] for job in small)
                print(
                    f"RESULT tasks={done} wide_ms={wide['latency_ms']:.0f}",
                    f"small_p99_ms={small_ms[len(small) * 99 // 100]:.0f}",
                    f"memory_mb={max(map(resident_mb, nodes))} ledger_mb={max(map(ledger_mb, nodes))}",
                    flush=True,
                )
        finally:
            kiln("cluster", "down")


if __name__ == "__main__":
    main()
