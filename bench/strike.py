#!/usr/bin/env python3
"""Makes a fault in this machine's nodes, at a set time into the next large job. Start it on every machine before the job.

    strike.py kill job-leader --cluster PLAN --data DATA --after-s 5
    strike.py kill job-leader --drain --cluster PLAN --data DATA
    strike.py kill all --cluster PLAN --data DATA      on a rack's machines, or a pool's
    strike.py pause plain --count 2 --cluster PLAN --data DATA --after-s 5 --pause-s 30

`job-leader` leads the large job's shard, and a `plain` node has no replica and is no relay. It prints whom it struck, and when.
"""

import argparse
import contextlib
import json
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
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


@contextlib.contextmanager
def draining_follower(args: argparse.Namespace, shard: Any, record: dict[str, Any]) -> Iterator[None]:
    """The block begins once the shard's replicas have begun to change, and ends with the drain."""
    replicas = before = {it["node"] for it in shard["replicas"]}
    follower, began_s = min(before - {shard["leader"]}), time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        drain = pool.submit(machine.kiln, args, "cluster", "drain", follower, "--grace", "1s")
        while replicas == before and not drain.done():
            replicas = {it["node"] for it in machine.kiln(args, "status")["shards"][shard["shard"]]["replicas"]}
        yield
        record |= {"replicas": sorted(replicas), "drain": drain.result(), "drain_s": time.monotonic() - began_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=("kill", "pause"))
    parser.add_argument("victim", choices=("job-leader", "plain", "relay", "all"))
    machine.add_arguments(parser)
    parser.add_argument("--count", type=int, default=1, help="how many plain nodes or relays of this machine")
    parser.add_argument("--after-s", type=float, default=5, help="from the job's submit to the fault")
    parser.add_argument("--drain", action="store_true", help="first begins to drain a follower of the job's shard")
    parser.add_argument("--pause-s", type=float, default=30)
    parser.add_argument("--timeout-s", type=float, default=300, help="for the job to begin")
    args = parser.parse_args()
    status, pids = machine.kiln(args, "status"), machine.pids(args)
    shards, relays = status["shards"], {node["name"] for node in status["nodes"] if node["relay"]}
    hosts = {replica["node"] for shard in shards for replica in shard["replicas"]}
    fit = relays if args.victim == "relay" else pids.keys() - hosts - relays
    names = list(pids) if args.victim == "all" else [name for name in pids if name in fit][: args.count]
    if args.victim == "job-leader":
        names = [shard["leader"] for shard in shards if shard["leader"] in pids]
    if not names:
        return
    job = await_large_job(args)
    shard = shards[int(job["job"][:8], 16) % len(shards)]
    if args.victim == "job-leader":
        names = list({shard["leader"]} & set(names))
    time.sleep(max(0, args.after_s - job["elapsed_ms"] / 1e3))
    if not names:
        return
    record = {"fault": args.fault, "nodes": names}
    with draining_follower(args, shard, record) if args.drain else contextlib.nullcontext():
        record["unix_s"] = time.time()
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
