#!/usr/bin/env python3
"""Prints what each leader on this machine takes while the cluster is idle, and what the other nodes do.

    idle.py --cluster DIR                on a cluster that `kiln cluster up` made
    idle.py --cluster PLAN --data DATA   on each machine that farm.sh has started
"""

import argparse
import json
import os
import statistics
import time
from pathlib import Path

import machine


def processor_s(pid: int) -> float:
    """Reads the process's own clock, whose id is what clock_getcpuclockid(3) gives on Linux."""
    return time.clock_gettime(~pid << 3 | 2)


def own_mb(pid: int) -> float:
    """Leaves out the program's code, which every node on the machine shares."""
    resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[1:3])
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE") / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    machine.add_arguments(parser)
    parser.add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    leaders = [shard["leader"] for shard in machine.kiln(args, "status")["shards"]]
    pids = machine.pids(args)
    # Other machines may still be asking the leaders the same.
    time.sleep(args.seconds / 3)
    before = {name: (time.monotonic(), processor_s(pid)) for name, pid in pids.items()}
    time.sleep(args.seconds)
    rows = {
        name: {
            "cores": round((processor_s(pid) - before[name][1]) / (time.monotonic() - before[name][0]), 4),
            "mb": round(own_mb(pid), 1),
            "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        }
        for name, pid in pids.items()
    }
    for name in sorted(rows.keys() & set(leaders)):
        print(json.dumps({"leads": [shard for shard, it in enumerate(leaders) if it == name], **rows.pop(name)}))
    if rows:
        median = {key: statistics.median_low(it[key] for it in rows.values()) for key in ("cores", "mb", "descriptors")}
        print(json.dumps({"others": len(rows), **median}))


if __name__ == "__main__":
    main()
