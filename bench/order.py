#!/usr/bin/env python3
"""Simulates orders in which a large job's tasks could start, to show what each could gain at best.

    generate.py release --profile thousand --background-per-s 2000 > busy.json
    order.py busy.json --slots 6000 [--after EARLIER.json]

Only compute takes time. Small jobs go first, as fair shares make them, but preempt nothing.
"""

import argparse
import heapq
import itertools
import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "target/python"))

import check

ORDERS = {
    "as spawned": lambda task: 0,
    "most bytes first": lambda task: -sum(length for *_, length in task["reads"]),
    "largest read first": lambda task: -max((length for *_, length in task["reads"]), default=0),
    "longest first, to the second": lambda task: -(task["cpu_ms"] // 1000),
}


def learned_orders(root, earlier_root):
    """The orders that an earlier build of the same shape makes possible."""
    own_ms, path_ms = {}, {}

    def span_ms(task):
        return task["cpu_ms"] + sum(max(map(span_ms, stage), default=0) for stage in task["stages"])

    def visit(task, earlier, after_ms):
        own_ms[id(task)], path_ms[id(task)] = earlier["cpu_ms"], span_ms(earlier) + after_ms
        after_ms += earlier["cpu_ms"]
        for stage, earlier_stage in zip(reversed(task["stages"]), reversed(earlier["stages"])):
            for child, earlier_child in zip(stage, earlier_stage):
                visit(child, earlier_child, after_ms)
            after_ms += max(map(span_ms, earlier_stage), default=0)

    visit(root, earlier_root, 0)
    return {
        "longest last time, to the second": lambda task: -(own_ms[id(task)] // 1000),
        "longest path last time": lambda task: -path_ms[id(task)],
        "the same, to the second": lambda task: -(path_ms[id(task)] // 1000),
    }


def simulate(jobs, large, slots, order, patience_ms):
    """Each job's latency. A small job's task goes first once it has waited for `patience_ms`."""
    events, tickets, latency = [], itertools.count(), {}
    small_queue, large_queue, now, free = [], [], 0.0, slots

    def at(time, action):
        heapq.heappush(events, (time, next(tickets), action))

    def advance(job, task, stage, done):
        if stage == len(task["stages"]):
            queue, rank = (large_queue, order(task)) if job is large else (small_queue, now)
            rank = -float("inf") if task["stages"] else rank
            return heapq.heappush(queue, (rank, next(tickets), task["cpu_ms"], done))
        left = itertools.count(len(task["stages"][stage]), -1)

        def child_done():
            if not next(left):
                advance(job, task, stage + 1, done)

        for child in task["stages"][stage]:
            advance(job, child, 0, child_done)
        child_done()

    def finish(done):
        nonlocal free
        free += 1
        done()

    for job in jobs:
        record = lambda job=job: latency.update({job["id"]: now - job["at_ms"]})
        at(job["at_ms"], lambda job=job, record=record: advance(job, job["root"], 0, record))
    while events:
        now, _, action = heapq.heappop(events)
        action()
        while free and (small_queue or large_queue):
            is_due = small_queue and small_queue[0][0] + patience_ms <= now
            *_, cpu_ms, done = heapq.heappop(small_queue if is_due else large_queue or small_queue)
            free -= 1
            at(now + cpu_ms, lambda done=done: finish(done))
    return latency


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=argparse.FileType())
    parser.add_argument("--slots", type=int, required=True)
    parser.add_argument("--after", type=argparse.FileType(), help="the same with another --salt")
    args = parser.parse_args()
    jobs = json.load(args.workload)["jobs"]
    large = max(jobs, key=lambda job: check.count_tasks(job["root"]))
    free_farm_ms = check.free_farm_ms(jobs, args.slots)[large["id"]]
    bounds = {job["id"]: check.bound_ms(job["root"], args.slots) for job in jobs if job is not large}
    orders, bound_ms = dict(ORDERS), check.bound_ms(large["root"], args.slots)
    if args.after:
        earlier = next(job for job in json.load(args.after)["jobs"] if job["id"] == large["id"])
        orders |= learned_orders(large["root"], earlier["root"])
    trials = [(name, 0) for name in orders] + [("as spawned", ms) for ms in (1e3, 4e3, 8e3)]
    for name, patience_ms in trials:
        latency = simulate(jobs, large, args.slots, orders[name], patience_ms)
        delays = sorted(latency[id] - own_ms for id, own_ms in bounds.items()) or [0]
        took_ms, p99_ms = latency[large["id"]], delays[len(delays) * 99 // 100]
        ratios = f"{took_ms / free_farm_ms:.2f}x the free farm, {took_ms / bound_ms:.3f}x the bound"
        print(f"{name:33} patience {patience_ms:4.0f} ms: {ratios}, small p99 {p99_ms:.0f} ms")


if __name__ == "__main__":
    main()
