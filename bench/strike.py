#!/usr/bin/env python3
"""Makes a fault in this machine's nodes, at a set time into the next large job. Start it on every machine before the job.

    strike.py kill job-leader --cluster PLAN --data DATA --after-s 5
    strike.py pause plain --count 2 --cluster PLAN --data DATA --after-s 5 --pause-s 30

`job-leader` leads the large job's shard, and a `plain` node has no replica. It prints whom it struck, and when.
"""

import argparse
import json
import os
import signal
import time
from typing import Any

import machine

LARGE_JOB_TASKS = 100
# Each look connects to every leader, from every machine that has a possible victim.
LOOK_EVERY_S = 2


def await_large_job(args: argparse.Namespace) -> Any:
    deadline = time.monotonic() + args.timeout_s
    while time.monotonic() < deadline:
        for job in machine.kiln(args, "jobs", "--limit", "500").get("jobs", []):
            if job["tasks"] - job["ended"] >= LARGE_JOB_TASKS:
                return job
        time.sleep(LOOK_EVERY_S)
    raise SystemExit("no large job began")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=("kill", "pause"))
    parser.add_argument("victim", choices=("job-leader", "plain"))
    machine.add_arguments(parser)
    parser.add_argument("--count", type=int, default=1, help="how many plain nodes of this machine")
    parser.add_argument("--after-s", type=float, default=5, help="from the job's submit to the fault")
    parser.add_argument("--pause-s", type=float, default=30)
    parser.add_argument("--timeout-s", type=float, default=300, help="for the job to begin")
    args = parser.parse_args()
    shards, pids = machine.kiln(args, "status")["shards"], machine.pids(args)
    hosts = {replica["node"] for shard in shards for replica in shard["replicas"]}
    names = [name for name in pids if name not in hosts][: args.count]
    if args.victim == "job-leader":
        names = [shard["leader"] for shard in shards if shard["leader"] in pids]
    if not names:
        return
    job = await_large_job(args)
    if args.victim == "job-leader":
        names = list({shards[int(job["job"][:8], 16) % len(shards)]["leader"]} & set(names))
    time.sleep(max(0, args.after_s - job["elapsed_ms"] / 1e3))
    if not names:
        return
    record = {"fault": args.fault, "nodes": names, "unix_s": time.time()}
    for name in names:
        os.kill(pids[name], signal.SIGKILL if args.fault == "kill" else signal.SIGSTOP)
    if args.fault == "pause":
        try:
            time.sleep(args.pause_s)
        finally:
            for name in names:
                os.kill(pids[name], signal.SIGCONT)
        record["woken_unix_s"] = time.time()
    print(json.dumps(record))


if __name__ == "__main__":
    main()
