#!/usr/bin/env python3
"""Makes a part of the farm's build, and sets the bytes that a replay moved against their targets.

    locality.py workload release --nodes 100 --seed 5 --salt 1 > warm.json
    kiln bench replay warm.json --compute sleep --json > replay.json
    locality.py judge warm.json replay.json --nodes 100

The workload has the profile's tasks, stored data and everyday jobs for each node, and its files are of
full size. With 1,000 nodes it is the one that generate.py prints. Exits with 1 if an answer is wrong.
"""

import argparse
import itertools
import json
import random
import sys
from dataclasses import replace
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "target/python"))

import check
import generate

FARM_NODES, SLOTS = 1_000, 6


class SmallStudio(generate.Studio):
    def __init__(self, args):
        self.share, whole = args.nodes / FARM_NODES, generate.PROFILES[args.profile]
        profile = replace(
            whole,
            tasks=round(args.tasks * self.share),
            background_per_s=whole.background_per_s * self.share,
        )
        super().__init__(profile, args.seed, (args.seed << 12) + args.salt)

    def blob(self, name, full_bytes):
        return super().blob(name, full_bytes * self.share)


def workload(args):
    studio = SmallStudio(args)
    generate.WORKLOADS[args.name](studio)
    rng = random.Random(f"{args.seed}/{args.salt}")
    for job in studio.jobs if args.jitter else ():
        generate.jitter(job["root"], rng, args.jitter)
    return {"name": args.name, "objects": studio.objects, "jobs": studio.jobs}


def descendants(task):
    yield task
    for child in itertools.chain.from_iterable(task["stages"]):
        yield from descendants(child)


class Scales(check.Oracle):
    """Opens files as the oracle does, but gives their lengths in place of their hashes."""

    def file(self, name, path):
        tree = self.objects[name]
        if path not in tree["files"]:
            return self.file(tree["base"], path) if "base" in tree else None
        return tree["files"][path] and (tree["files"][path][0], tree["files"][path][2])

    def read_bytes(self, task):
        """What the task reads of the workload's objects. Children's outputs are not counted."""
        opened = self.opened(**task["compiles"]) if "compiles" in task else []
        return sum(length for *_, length in task["reads"]) + sum(opened)


def judge(args):
    load, report = json.load(args.workload), json.load(args.replay)
    verdict = check.check(load, report, args.nodes * SLOTS)
    if verdict["wrong"]:
        sys.exit(f"wrong, missing or impossibly fast: {verdict['wrong'][:10]}")
    tasks = [task for job in load["jobs"] for task in descendants(job["root"])]
    read_bytes = sum(map(Scales(load["objects"]).read_bytes, tasks))
    out_bytes, largest = sum(task["out_bytes"] for task in tasks), verdict["largest_job"]
    return {
        "read_gb": round(read_bytes / 1e9, 2),
        "written_gb": round(out_bytes / 1e9, 2),
        "moved_gb": round(report["bytes_moved"] / 1e9, 2),
        # The targets are 25 warm and 60 cold.
        "percent_of_reads": round(100 * (report["bytes_moved"] - 2 * out_bytes) / read_bytes, 1),
        "latency_s": round(largest["latency_ms"] / 1e3, 1),
        "to_free_farm": round(largest["latency_ms"] / largest["free_farm_ms"], 3),
        "to_bound": round(largest["latency_ms"] / largest["bound_ms"], 3),
        "everyday_p99_ms": verdict.get("other_jobs_over_bound_ms", {}).get("p99"),
        "node_cpu_s": round(report["node_cpu_ms"] / 1e3, 1),
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    making, judging = commands.add_parser("workload"), commands.add_parser("judge")
    making.add_argument("name", choices=generate.WORKLOADS)
    making.add_argument("--profile", choices=("farm", "thousand"), default="farm")
    making.add_argument("--seed", type=int, default=1)
    making.add_argument("--salt", type=int, default=0)
    making.add_argument("--tasks", type=int, default=generate.Profile.tasks, help="on 1,000 nodes")
    making.add_argument("--jitter", type=float, default=0)
    judging.add_argument("workload", type=argparse.FileType())
    judging.add_argument("replay", type=argparse.FileType())
    for command, action in (making, workload), (judging, judge):
        command.add_argument("--nodes", type=int, default=FARM_NODES, help=f"of {SLOTS} slots")
        command.set_defaults(action=action)
    args = parser.parse_args()
    print(json.dumps(args.action(args), separators=(",", ":")))


if __name__ == "__main__":
    main()
