#!/usr/bin/env python3
"""Cancels a large job, and checks each of its attempts against the deadlines, from the nodes' trace.

    cancel.py --profile thousand
    cancel.py --profile thousand --pause plain --victims 10 --after-s 5

The flags are run.py's. Times count from the acknowledgement. Nothing may start after it, and
everything must stop within 2 s, or 10 s on a paused node. Such a node runs no guest, but can record
a stop only once it wakes, so it always has 2 s from then.

On a farm that `TRACE=1 farm.sh` started, the traces are on its machines. So the first command prints a line, and the second
takes that on each machine, with what strike.py printed there. Their clocks must agree.

    cancel.py --profile thousand --cluster PLAN
    cancel.py --judge LOGS LINE [STRUCK]
"""

import argparse
import json
import math
import sys
import time
from pathlib import Path

import run  # first, since it finds blake3

import local

REACHABLE_S, UNREACHABLE_S = 2, 10


def attempts(events, clock="boot_ns"):
    """For each attempt: its node, and when it started and stopped."""
    starts, stops = {}, {}
    for event in events:
        times = {"start": starts, "stop": stops}.get(event["event"], {})
        times[event["node"], event["task"], event["attempt"]] = event[clock] / 1e9
    return [(key[0], start_s, stops.get(key, math.inf)) for key, start_s in starts.items()]


def judge(spans, paused, acknowledged_s, woken_s):
    near = [stop_s for node, _, stop_s in spans if node not in paused]
    far = [stop_s for node, _, stop_s in spans if node in paused and stop_s > acknowledged_s]
    late = sum(start_s > acknowledged_s for _, start_s, _ in spans)
    late += sum(it > acknowledged_s + REACHABLE_S for it in near)
    late += sum(it > max(acknowledged_s + UNREACHABLE_S, woken_s + REACHABLE_S) for it in far)
    since_ms = lambda at_s: round(1e3 * (at_s - acknowledged_s), 0)
    figures = {
        "check": f"LATE({late})" if late else "ok",
        "attempts": len(spans),
        "last_start_ms": since_ms(max(start_s for _, start_s, _ in spans)),
        "last_stop_ms": since_ms(max(near)) if near else None,
    }
    if far:
        figures |= {"paused_attempts": len(far), "woken_ms": since_ms(woken_s)}
        figures |= {"paused_stop_ms": since_ms(max(far))}
    elif paused:
        figures["fault"] = "too-late"
    return figures


def judge_machine(logs: str, line: str, struck: str = "") -> dict:
    cancel, fault = json.loads(line), json.loads(struck or "{}")
    lines = (it for path in Path(logs).glob("*.trace") for it in path.read_text().split("\n")[:-1])
    spans = attempts((json.loads(it) for it in lines if cancel["job"] in it), "unix_ns")
    if not spans:
        return {"check": "NO ATTEMPTS"}
    return judge(spans, fault.get("nodes", []), cancel["acknowledged_unix_s"], fault.get("woken_unix_s", 0))


def cancel_on_farm(args: argparse.Namespace, workload: Path) -> dict:
    report = local.Cluster(args, args.cluster).replay(workload)
    [job], [wanted] = report["jobs"], json.loads(workload.read_text())["jobs"]
    wrong = run.check_deeply(workload, report, args.nodes * args.slots)["wrong"]
    return {
        "check": f"WRONG({len(wrong)})" if wrong else "ok",
        "job": job["job"],
        "cancel_ack_ms": round(job["cancel_ack_ms"]),
        "acknowledged_unix_s": report["began_unix_s"] + (wanted["cancel_at_ms"] + job["cancel_ack_ms"]) / 1e3,
    }


def results(words):
    if words[:1] == ["--judge"]:
        yield judge_machine(*words[1:])
        return
    args = run.parse_args(["cancel", *words])
    with local.scratch(args.keep) as folder:
        [(_, workload, _)] = run.write_workloads(args, folder)
        if args.cluster:
            yield cancel_on_farm(args, workload)
            return
        with local.Cluster(args, folder / "cluster", traced=True) as cluster:
            cluster.up()
            report = cluster.replay(workload)
            # Long enough to see any attempt that is late, whether it starts or stops.
            time.sleep(UNREACHABLE_S + REACHABLE_S)
            spans = attempts(cluster.events())
        [job], [wanted] = report["jobs"], json.loads(workload.read_text())["jobs"]
        wrong = run.check_deeply(workload, report, args.nodes * args.slots)["wrong"]
    acknowledged_s = cluster.ingested_s + (wanted["cancel_at_ms"] + job["cancel_ack_ms"]) / 1e3
    yield {
        "cluster": f"{args.nodes}x{args.slots}",
        "seed": args.seed,
        "cancel_ack_ms": round(job["cancel_ack_ms"]),
        **({"fault": report["fault"]} if "fault" in report else {}),
        **judge(spans, cluster.disturbed, acknowledged_s, cluster.woken_s),
        **({"check": f"WRONG({len(wrong)})"} if wrong else {}),
    }


if __name__ == "__main__":
    sys.exit(not run.print_as_json(results(sys.argv[1:])))
