#!/usr/bin/env python3
"""Replays workloads on a local Ray cluster, and prints README.md's JSON for each on one line.

Needs the packages in requirements-ray.txt. Each task is a Ray task, which spawns its own children.
Objects are blocks in Ray's object store, one copy each, dealt out over the nodes. A task takes the
blocks that it reads as arguments, so Ray places it near them, fetches them before it takes a slot,
and maps them without a copy. Workers are started before the clock is. Nothing is fsynced or
reused. Counters that Ray does not give are null.
"""

import argparse
import asyncio
import itertools
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"  # makes every node listen on loopback
os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parent)  # where workers find check.py

import numpy
import ray
from blake3 import blake3
from ray.cluster_utils import Cluster
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from check import Oracle, stream, word

BLOCK_BYTES = 16 << 20
INLINE_BYTES = 100 << 10  # Ray sends smaller results with the reply


def pieces(task):
    """Each part of the task's reads that lies in one block: the block's key, and a range in it."""
    for name, offset, length in task["reads"]:
        end = offset + length
        while offset < end:
            number, start = divmod(offset, BLOCK_BYTES)
            size = min(end - offset, BLOCK_BYTES - start)
            yield (name, number), start, start + size
            offset += size


def own_keys(task):
    return list(dict.fromkeys(key for key, _, _ in pieces(task)))


def keys_below(task):
    for child in itertools.chain.from_iterable(task["stages"]):
        yield from own_keys(child)
        yield from keys_below(child)


def spawn(task, refs, compute, output_is_read):
    """Returns a reference to the digest, with the output unless that is large and not wanted."""
    args = (task, {key: refs[key] for key in keys_below(task)}, compute)
    blocks = [refs[key] for key in own_keys(task)]
    if output_is_read or task["out_bytes"] < INLINE_BYTES:
        return run_together.remote(*args, *blocks)
    return run_apart.remote(*args, *blocks)[0]


def run(task, refs, compute, blocks):
    hasher, blocks = blake3(word(task["salt"])), dict(zip(own_keys(task), blocks))
    for key, start, end in pieces(task):
        hasher.update(blocks[key][start:end].data)
    reads_children = task.get("reads_children", False)
    for stage in task["stages"]:
        for digest, output in ray.get([spawn(it, refs, compute, reads_children) for it in stage]):
            hasher.update(digest)
            if reads_children:
                hasher.update(output)
    if task["cpu_ms"] and compute == "sleep":
        time.sleep(task["cpu_ms"] / 1000)
    elif task["cpu_ms"]:
        until = time.thread_time() + task["cpu_ms"] / 1000
        while time.thread_time() < until:
            sum(range(1_000))
    digest = hasher.digest()
    return digest, stream(digest, 0, task["out_bytes"])


@ray.remote
def run_together(task, refs, compute, *blocks):
    return run(task, refs, compute, blocks)


@ray.remote(num_returns=2)
def run_apart(task, refs, compute, *blocks):
    digest, output = run(task, refs, compute, blocks)
    return (digest, None), output


@ray.remote
def make_block(oracle, name, offset, length):
    return numpy.frombuffer(oracle.read(name, offset, length), numpy.uint8)


def ingest(objects, made):
    """Returns each block's reference by its key. `made` keeps blocks for later workloads."""
    oracle, refs = Oracle(objects), {}
    nodes = itertools.cycle(node["NodeID"] for node in ray.nodes())

    def recipe(blob):
        if "base" not in blob:
            return blob["seed"]
        return recipe(oracle.objects[blob["base"]]), json.dumps(blob.get("edits"))

    for blob in objects:
        source = recipe(blob)
        for number, offset in enumerate(range(0, blob["bytes"], BLOCK_BYTES)):
            span = offset, min(BLOCK_BYTES, blob["bytes"] - offset)
            if (source, span) not in made:
                where = NodeAffinitySchedulingStrategy(next(nodes), soft=False)
                maker = make_block.options(scheduling_strategy=where)
                made[source, span] = maker.remote(oracle, blob["id"], *span)
            refs[blob["id"], number] = made[source, span]
    if distinct := list(set(refs.values())):
        ray.wait(distinct, num_returns=len(distinct), fetch_local=False)
    return refs


def start_workers(slots):
    nap = {"reads": [], "stages": [], "cpu_ms": 200, "out_bytes": 0, "salt": 0}
    ray.get([spawn(nap, {}, "sleep", False) for _ in range(3 * slots)])


async def replay_jobs(jobs, refs, compute):
    began = time.monotonic()

    def now_ms():
        return 1000 * (time.monotonic() - began)

    async def cancel(job, root, result):
        await asyncio.sleep((job["cancel_at_ms"] - now_ms()) / 1000)
        ray.cancel(root, recursive=True)
        result["cancel_ack_ms"] = now_ms() - job["cancel_at_ms"]

    async def replay_job(job):
        result = {"id": job["id"], "digest": None, "cancel_ack_ms": 0}
        root = spawn(job["root"], refs, compute, False)
        canceller = "cancel_at_ms" in job and asyncio.create_task(cancel(job, root, result))
        try:
            result |= {"state": "succeeded", "digest": (await root)[0].hex()}
        except ray.exceptions.RayError as error:
            cancelled = isinstance(error, ray.exceptions.TaskCancelledError)
            result |= {"state": "cancelled" if cancelled else "failed", "error": str(error)}
        if canceller:
            canceller.cancel()
        return result | {"latency_ms": now_ms() - job["at_ms"], "attempts": None, "tasks_reused": 0}

    running = []
    for job in sorted(jobs, key=lambda job: job["at_ms"]):
        await asyncio.sleep((job["at_ms"] - now_ms()) / 1000)
        running.append(asyncio.create_task(replay_job(job)))
    return await asyncio.gather(*running)


def replay(workload, made, args):
    began = time.monotonic()
    refs = ingest(workload["objects"], made)
    ingest_ms = 1000 * (time.monotonic() - began)
    start_workers(args.nodes * args.slots)
    print("ingested", file=sys.stderr, flush=True)
    jobs = asyncio.run(replay_jobs(workload["jobs"], refs, args.compute))
    return {
        "ingest_ms": ingest_ms,
        "bytes_moved": None,
        "busiest_sender_bytes": None,
        "stored_bytes_after_ingest": sum(length for _, (_, length) in made),
        "peak_slots_held": None,
        "node_cpu_ms": None,
        "jobs": jobs,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", type=Path, help="replayed in turn on one cluster")
    parser.add_argument("--compute", choices=("burn", "sleep"), default="burn")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--slots", type=int, default=3, help="on each node")
    parser.add_argument("--store-bytes", type=int, default=3 * 10**9, help="memory on each node")
    args = parser.parse_args()
    # Ray and its processes print notices, and standard output is for the reports alone.
    reports = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with tempfile.TemporaryDirectory(prefix="ray", ignore_cleanup_errors=True) as folder:
        os.environ["RAY_TMPDIR"] = folder
        cluster, made = Cluster(), {}
        try:
            for _ in range(args.nodes):
                size = {"num_cpus": args.slots, "object_store_memory": args.store_bytes}
                cluster.add_node(**size, include_dashboard=False)
            ray.init(address=cluster.address, log_to_driver=False, logging_level="error")
            for path in args.workloads:
                report = replay(json.loads(path.read_text()), made, args)
                print(json.dumps(report), file=reports, flush=True)
        finally:
            ray.shutdown()
            cluster.shutdown()


if __name__ == "__main__":
    main()
