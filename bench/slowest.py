#!/usr/bin/env python3
"""Says what a replay's slowest jobs waited for. The cluster must still be up.

    KILN_CLUSTER=PLAN slowest.py WORKLOAD REPORT [--count 20] [--kiln BINARY]

It leaves out the largest jobs, and ranks the rest by their time over their bound. It asks `kiln why` about a sample of the
slowest 2%, and about as many at the median. `outside` is the time before the ledger had the job, and after its end.
Last comes the critical path of the largest job that ended last, with when each step began and all of its time.
"""

import argparse
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor

import run  # first, since it finds blake3

import check

PARTS = "outside", "queueing", "fetching", "compute", "storing", "restarts", "commits", "other"
UNLIMITED_SLOTS = 1 << 30


def ranked(workload, report):
    """Each job's report, with when it was due and its bound, the slowest last."""
    jobs = []
    for job, result in zip(workload["jobs"], report["jobs"], strict=True):
        if result["state"] == "succeeded":
            bound_ms = check.bound_ms(job["root"], UNLIMITED_SLOTS)
            jobs.append(result | {"at_ms": job["at_ms"], "over_ms": result["latency_ms"] - bound_ms})
    return sorted(jobs, key=lambda job: job["over_ms"])


def critical_path(kiln, job):
    """`None` if the ledger has let go of the job's tasks."""
    why = subprocess.run([kiln, "why", "--json", job["job"]], capture_output=True)
    return json.loads(why.stdout or "{}").get("critical_path")


def explain(kiln, job):
    """Where the job's time over its bound went, if that is known."""
    path = critical_path(kiln, job)
    if not path:
        return None
    split = path["split_ms"] | {"outside": job["latency_ms"] - path["total_ms"]}
    split["compute"] -= job["latency_ms"] - job["over_ms"]
    return job | split


def print_row(name, row):
    print(f"{name:>9}", *(f"{row.get(key, 0):9.0f}" for key in ("over_ms", *PARTS)), row.get("job", "")[:8])


def print_path(kiln, job):
    for step in (critical_path(kiln, job) or {}).get("steps", []):
        began_ms = min((begin for begin, _ in step["stretches_ms"]), default=0)
        print_row(round(began_ms), step["split_ms"] | {"over_ms": sum(step["split_ms"].values()), "outside": 0})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=argparse.FileType())
    parser.add_argument("report", type=argparse.FileType())
    parser.add_argument("--count", type=int, default=20, help="how many of the slowest")
    parser.add_argument("--kiln", default=run.BENCH.parent / "target/release/kiln")
    args = parser.parse_args()
    jobs = ranked(json.load(args.workload), json.load(args.report))
    sizes = [job["tasks"] for job in jobs]
    least_large = max(max(sizes), 2 * statistics.median(sizes))
    large = [job for job in jobs if job["tasks"] >= least_large or len(jobs) == 1]
    jobs = [job for job in jobs if job not in large]
    slowest = jobs[-max(args.count, len(jobs) // 50) :]
    groups = {"slowest": slowest[:: len(slowest) // args.count or 1], "median": jobs[len(jobs) // 2 :][: args.count]}
    print(*(f"{name:>9}" for name in ("at_ms", "over_ms", *PARTS)))
    with ThreadPoolExecutor(8) as pool:
        for name, group in groups.items():
            rows = list(filter(None, pool.map(lambda job: explain(args.kiln, job), group)))
            for row in sorted(rows, key=lambda row: row["at_ms"]) if name == "slowest" else ():
                print_row(round(row["at_ms"]), row)
            if rows:
                print_row(name, {key: statistics.mean(row.get(key, 0) for row in rows) for key in ("over_ms", *PARTS)})
    if large:
        print_path(args.kiln, max(large, key=lambda job: job["at_ms"] + job["latency_ms"]))


if __name__ == "__main__":
    main()
