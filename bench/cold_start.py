#!/usr/bin/env python3
"""Simulates a cold `farm` release with the time that its fetches take, to compare ways of starting it.

    cold_start.py --seeds 12

All fetches share one pipe, as they share the machines' processors. Its speed, the cost of a read and
the times at which parents spawn are set to match one run on 1,020 nodes (journal/cold-start.md).
Everyday jobs are left out.
"""

import argparse
import collections
import heapq
import itertools
import math
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

import locality
import locality_model

NODES, STEP_S = 1_000, 0.01
PIPE_BYTES_S, FETCH_BYTES_S, BYTES_PER_READ = 7.5e9, 60e6, 150_000
# A leader looks up few tasks a second until nine tenths of the parents have spawned, and then many.
BUSY_LOOKUPS_S, LOOKUPS_S = 3_000, 30_000
# From a spawn until its lookup may end, and from the root's last child to the join, besides compute.
LOOKUP_S, ENDING_S = 0.1, 0.4
SHARED = "code is shared"
# When parents spawn, as quantiles 0, 0.1, 0.5, 0.9 and 1.
SPAWNS_S = {"each machine compiles": (0.55, 0.75, 1.4, 1.85, 2.8), SHARED: (0.55, 0.75, 0.95, 1.1, 1.3)}
PACES_UNTIL_S = 2.5
QUANTILES = (0, 0.1, 0.5, 0.9, 1)


@dataclass(frozen=True)
class Design:
    name: str
    spawns: str = "each machine compiles"
    # How many times smaller a task may be than the one that it overtakes.
    overtakes: float = 16
    # Whether children take only as large a part of the slots as that of the parents that have spawned.
    paces: bool = False
    looks_up_largest_first: bool = False
    # A task suspends one that is this many times smaller.
    suspends: float = math.inf


DESIGNS = [
    Design("as it was"),
    Design("shared code", SHARED),
    Design("ordered lookups", looks_up_largest_first=True),
    Design("overtaking by 4x", overtakes=4),
    Design("overtaking by 2x", overtakes=2),
    Design("no overtaking", overtakes=0),
    Design("suspending", suspends=3),
    Design("pacing", paces=True),
    Design("shared, ordered", SHARED, looks_up_largest_first=True),
    Design("shared, ordered, 4x", SHARED, looks_up_largest_first=True, overtakes=4),
    Design("shared, ordered, 2x", SHARED, looks_up_largest_first=True, overtakes=2),
    Design("those and suspending", SHARED, looks_up_largest_first=True, overtakes=2, suspends=3),
    Design("those and pacing", SHARED, looks_up_largest_first=True, overtakes=2, paces=True),
]


@dataclass(eq=False)
class Task:
    plan: dict[str, Any]
    group: int
    steps: int
    near: dict[int, int]
    node: int = -1
    left_s: float = 0
    ends_s: float = math.inf


def size_steps(size: float) -> int:
    return int(4 * math.log2(max(1, size)))


def draw(quantiles: tuple[float, ...], rng: random.Random) -> float:
    share = rng.random()
    at = next(at for at, it in enumerate(QUANTILES) if it > share)
    part = (share - QUANTILES[at - 1]) / (QUANTILES[at] - QUANTILES[at - 1])
    return quantiles[at - 1] + part * (quantiles[at] - quantiles[at - 1])


def describe(group: int, plans: list[dict[str, Any]], farm: Any) -> list[Task]:
    """Sizes siblings as node/hints/primary_input.rs does, and finds their holders."""
    tasks, log_sum = [], 0.0
    for count, plan in enumerate(plans, 1):
        size = max(read[2] for read in plan["reads"])
        log_sum += math.log2(size)
        steps = size_steps(max(size, 2 ** (log_sum / count)))
        least = min(1 << 20, max(128 << 10, sum(read[2] for read in plan["reads"]) // 8))
        held: collections.Counter[int] = collections.Counter()
        for read in (read for read in plan["reads"] if read[2] >= least):
            for holders, length in farm.pieces(*read):
                held.update(dict.fromkeys(holders, length))
        tasks.append(Task(plan, group, steps, {node: min(steps, size_steps(it)) for node, it in held.most_common(8)}))
    return tasks


class Build:
    def __init__(self, design: Design, farm: Any) -> None:
        self.design, self.farm, self.tickets = design, farm, itertools.count()
        self.queues: dict[int | None, list[tuple[int, int, Task]]] = collections.defaultdict(list)
        self.free = dict.fromkeys(range(NODES), locality.SLOTS)
        self.started, self.allowed = 0, math.inf
        self.suspended: dict[int, list[Task]] = collections.defaultdict(list)
        self.smallest: list[tuple[int, int, Task]] = []
        # Each fetch ends when `served`, which is what any one fetch has been given so far, reaches its key.
        self.fetching: list[tuple[float, int, Task]] = []
        self.computing: list[tuple[float, int, Task]] = []
        self.served = self.moved = self.now_s = 0.0

    def enqueue(self, task: Task) -> None:
        ticket = next(self.tickets)
        for queue, steps in (None, task.steps), *task.near.items():
            heapq.heappush(self.queues[queue], (-steps, ticket, task))

    def first(self, node: int | None) -> Task | None:
        queue = self.queues[node]
        while queue and queue[0][2].node >= 0:
            heapq.heappop(queue)
        return queue[0][2] if queue else None

    def place(self) -> None:
        while (head := self.first(None)) and self.started < self.allowed:
            if self.free:
                node = next((it for it in head.near if it in self.free), None)
                node = max(self.free, key=self.free.__getitem__) if node is None else node
                self.free[node] -= 1
                if not self.free[node]:
                    del self.free[node]
                other = self.first(node) if head.near and self.design.overtakes else None
                is_close = other and other.steps + size_steps(self.design.overtakes) >= head.steps
                self.start(other if other and is_close else head, node)
            elif victim := self.victim_for(head):
                victim.left_s, victim.ends_s = victim.ends_s - self.now_s, math.inf
                self.suspended[victim.node].append(victim)
                self.start(head, victim.node)
            else:
                return

    def victim_for(self, head: Task) -> Task | None:
        while self.smallest and self.smallest[0][0] + 4 * math.log2(self.design.suspends) <= head.steps:
            victim = heapq.heappop(self.smallest)[2]
            if self.now_s < victim.ends_s < math.inf:
                return victim
        return None

    def start(self, task: Task, node: int) -> None:
        self.started += 1
        task.node, task.left_s, cost = node, task.plan["cpu_ms"] / 1e3, 0
        for read in map(tuple, task.plan["reads"]):
            far = sum(length for holders, length in self.farm.pieces(*read) if node not in holders)
            if far and read not in self.farm.caches[node]:
                self.farm.caches[node].add(read)
                self.moved += far
                cost += far + BYTES_PER_READ
        heapq.heappush(self.fetching, (self.served + cost, next(self.tickets), task))

    def compute(self, task: Task) -> None:
        task.ends_s = self.now_s + task.left_s
        heapq.heappush(self.computing, (task.ends_s, next(self.tickets), task))
        heapq.heappush(self.smallest, (task.steps, next(self.tickets), task))

    def step(self) -> None:
        self.now_s += STEP_S
        self.served += STEP_S * min(FETCH_BYTES_S, PIPE_BYTES_S / max(1, len(self.fetching)))
        while self.fetching and self.fetching[0][0] <= self.served:
            self.compute(heapq.heappop(self.fetching)[2])
        while self.computing and self.computing[0][0] <= self.now_s:
            ends_s, _, task = heapq.heappop(self.computing)
            if ends_s == task.ends_s and self.suspended[task.node]:
                self.compute(self.suspended[task.node].pop(0))
            elif ends_s == task.ends_s:
                self.free[task.node] = self.free.get(task.node, 0) + 1
        self.place()


def simulate(design: Design, seed: int) -> tuple[float, float, list[int]]:
    """The release's time against its bound, the input bytes moved, and the fetches under way at each second."""
    shape = SimpleNamespace(name="release", nodes=NODES, seed=seed, profile="farm", tasks=20_000, salt=0, jitter=0)
    workload, rng = locality.workload(shape), random.Random(seed)
    farm = locality_model.Farm(NODES, locality_model.lay_out(workload["objects"], NODES, rng), "overtaking")
    root = workload["jobs"][0]["root"]
    groups = [describe(at, it["stages"][0], farm) for at, it in enumerate(root["stages"][0])]
    spawns = sorted(((draw(SPAWNS_S[design.spawns], rng) + LOOKUP_S, at) for at in range(len(groups))), reverse=True)
    build, fetches = Build(design, farm), []
    lookups: list[tuple[int, int, Task]] = []
    while spawns or lookups or build.fetching or build.computing:
        while spawns and spawns[-1][0] <= build.now_s:
            for task in groups[spawns.pop()[1]]:
                heapq.heappush(lookups, (-task.steps * design.looks_up_largest_first, next(build.tickets), task))
        rate = BUSY_LOOKUPS_S if len(spawns) > len(groups) / 10 else LOOKUPS_S
        for _ in range(min(len(lookups), round(rate * STEP_S))):
            build.enqueue(heapq.heappop(lookups)[2])
        is_pacing = design.paces and spawns and build.now_s < PACES_UNTIL_S
        build.allowed = NODES * locality.SLOTS * (1 - len(spawns) / len(groups)) if is_pacing else math.inf
        build.step()
        fetches.append(len(build.fetching))
    tasks = [(it, (root["stages"][0][it.group]["cpu_ms"] + root["cpu_ms"]) / 1e3) for group in groups for it in group]
    took_s = max(it.ends_s + after_s for it, after_s in tasks) + ENDING_S
    bound_s = max(it.plan["cpu_ms"] / 1e3 + after_s for it, after_s in tasks)
    return took_s / bound_s, build.moved, fetches[:: round(1 / STEP_S)][1:7]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=30106)
    parser.add_argument("--seeds", type=int, default=12, help="how many")
    args = parser.parse_args()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with ProcessPoolExecutor(6) as pool:
        for design in DESIGNS:
            ratios, moved, fetches = zip(*pool.map(simulate, itertools.repeat(design), seeds))
            print(f"{design.name:30} {statistics.mean(ratios):.3f}x, at worst {max(ratios):.3f}x,", end=" ")
            print(f"{statistics.mean(moved) / 1e9:.1f} GB; the first seed: {ratios[0]:.3f}x, fetching {fetches[0]}", flush=True)


if __name__ == "__main__":
    main()
