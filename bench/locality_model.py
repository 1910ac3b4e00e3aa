#!/usr/bin/env python3
"""Simulates where the `farm` release's tasks run, and accounts for the input bytes that move.

    locality_model.py --nodes 1000 --seeds 3

Only compute takes time, caches never evict, no task waits for a node, and everyday jobs are left out.
Outputs are not counted: wherever tasks run, each output moves once to its second holder, and
once to the parent that reads it.
"""

import argparse
import collections
import heapq
import random
import statistics
from types import SimpleNamespace

import locality

PACK_BYTES, HALF_STRIPE_PACKS, SCATTER_PACKS, SCATTER_NODES = 2 << 20, 32, 512, 48
# What a range's first and last chunks add to it, on average.
ROUNDING_BYTES = 45_000
SPAWNS_PER_NODE_S, NODES_PER_MACHINE = 12, 10
# How many holders of a task are known, for ranges of what least size, and whether it may overtake.
DESIGNS = {"in order": (3, 1 << 20, False), "overtaking": (8, 128 << 10, True)}


def lay_out(objects, nodes, rng):
    """Each pack's three holders, as objects/client/layout.rs chooses them."""
    holders = {}
    for blob in objects:
        ring = rng.sample(range(nodes), nodes)
        for pack in range(blob["bytes"] // PACK_BYTES + 1):
            stripe = pack // HALF_STRIPE_PACKS
            scattered = pack // SCATTER_PACKS * SCATTER_NODES + rng.randrange(SCATTER_NODES)
            holders[blob["id"], pack] = {ring[at % nodes] for at in (stripe, stripe + 1, ~scattered)}
    return holders


class Farm:
    def __init__(self, nodes, holders, design):
        self.nodes, self.holders = nodes, holders
        self.near_count, self.min_range_bytes, self.overtakes = DESIGNS[design]
        self.caches, self.last_runs = collections.defaultdict(set), {}

    def pieces(self, name, offset, length):
        for pack in range(offset // PACK_BYTES, (offset + length - 1) // PACK_BYTES + 1):
            start, end = max(offset, pack * PACK_BYTES), min(offset + length, (pack + 1) * PACK_BYTES)
            yield self.holders[name, pack], end - start

    def rank(self, key, task):
        """A task's length, and what it counts for on each node that is near it."""
        if key in self.last_runs:
            node, length = self.last_runs[key]
            return length, {node: length}
        held, bits = collections.Counter(), max(read[2] for read in task["reads"]).bit_length()
        for read in (read for read in task["reads"] if read[2] >= self.min_range_bytes):
            for holders, length in self.pieces(*read):
                held.update(dict.fromkeys(holders, length))
        return bits, {n: min(bits, it.bit_length()) for n, it in held.most_common(self.near_count)}

    def read(self, node, task, moved):
        for number, read in enumerate(map(tuple, task["reads"])):
            far = sum(length for holders, length in self.pieces(*read) if node not in holders)
            if far and read not in self.caches[node]:
                moved["headers" if number else "sources" if task["reads"][1:] else "textures"] += far
                moved["rounding"] += ROUNDING_BYTES
                machine = self.caches["machine", node // NODES_PER_MACHINE]
                moved["(already on the machine)"] += far + ROUNDING_BYTES if read in machine else 0
                self.caches[node].add(read)
                machine.add(read)

    def build(self, groups):
        """Returns the build's time, and the bytes moved by cause."""
        tasks = {(at, group): it for group, _ in enumerate(groups) for at, it in children(groups, group)}
        events = [(n / SPAWNS_PER_NODE_S / self.nodes, key, None) for n, key in enumerate(sorted(tasks))]
        free, is_warm, end = dict.fromkeys(range(self.nodes), locality.SLOTS), bool(self.last_runs), 0
        waiting, queues, moved = {}, collections.defaultdict(list), collections.Counter()

        def first(queue):
            while queue and queue[0][1] not in waiting:
                heapq.heappop(queue)
            return queue[0][1] if queue else None

        def choose(head):
            length, near = waiting[head]
            node = next((it for it in near if it in free), None)
            node = max(free, key=free.get) if node is None else node
            other = first(queues[node]) if self.overtakes and near else None
            is_close = other and waiting[other][0] >= (length // 2 if is_warm else length - 4)
            return other if is_close else head, node

        while events:
            now, key, node = heapq.heappop(events)
            if node is None:
                waiting[key] = length, near = self.rank(key, tasks[key])
                for queue, rank in ("all", length), *near.items():
                    heapq.heappush(queues[queue], (-rank, key))
            else:
                free[node] = free.get(node, 0) + 1
                end = max(end, now + groups[key[1]]["cpu_ms"] / 1e3)
            while free and waiting:
                key, node = choose(first(queues["all"]))
                del waiting[key]
                free[node] -= 1
                if not free[node]:
                    del free[node]
                self.read(node, tasks[key], moved)
                took_s = tasks[key]["cpu_ms"] / 1e3
                self.last_runs[key] = node, int(took_s + 1)
                heapq.heappush(events, (now + took_s, key, node))
        return end, moved


def children(groups, group):
    return enumerate(groups[group]["stages"][0])


def cold_and_warm(nodes, design, seed):
    shape = {"profile": "farm", "tasks": 20_000, "salt": 0, "jitter": 0}
    workload = locality.workload(SimpleNamespace(name="release", nodes=nodes, seed=seed, **shape))
    farm = Farm(nodes, lay_out(workload["objects"], nodes, random.Random(seed)), design)
    return [farm.build(workload["jobs"][0]["root"]["stages"][0]) for _ in range(2)]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=locality.FARM_NODES)
    parser.add_argument("--seeds", type=int, default=3, help="how many to take the mean of")
    args = parser.parse_args()
    for design in DESIGNS:
        seeds = [cold_and_warm(args.nodes, design, seed + 1) for seed in range(args.seeds)]
        for label, runs in zip(("cold", "warm"), zip(*seeds)):
            times, moved = zip(*runs)
            total = sum(moved, collections.Counter())
            causes = [f"{cause} {total[cause] / args.seeds / 1e9:.2f}" for cause in sorted(total)]
            print(f"{design}, {label}: {statistics.mean(times):.1f} s; GB of", ", ".join(causes))


if __name__ == "__main__":
    main()
