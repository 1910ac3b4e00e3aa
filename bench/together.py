#!/usr/bin/env python3
"""Prints a workload in which several large jobs, or one and many small ones, start together.

    together.py commits --tasks 5000 > commits.json && run.py commits.json
"""

import argparse
import json
import sys
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import generate

Workload = dict[str, Any]


def made_by(build: Callable[[generate.Studio], None], args: argparse.Namespace, background_per_s: float = 0) -> Workload:
    profile = replace(generate.PROFILES[args.profile], tasks=args.tasks, background_per_s=background_per_s)
    studio = generate.Studio(profile, args.seed, (args.seed << 12) + args.salt)
    build(studio)
    return {"objects": studio.objects, "jobs": studio.jobs}


def side_by_side(first: Workload, second: Workload, args: argparse.Namespace) -> Workload:
    """The second workload must have all of the first's objects."""
    later = [job | {"user": "second", "at_ms": args.after_ms} for job in second["jobs"]]
    return {"objects": second["objects"], "jobs": first["jobs"] + later}


def commits(args: argparse.Namespace) -> Workload:
    """two users' releases, of snapshots that differ in 1% of their sources"""
    return side_by_side(made_by(generate.release, args), made_by(generate.commit, args), args)


def trees(args: argparse.Namespace) -> Workload:
    """the same for `sources`, where tasks find their headers in a tree"""
    return side_by_side(made_by(generate.sources, args), made_by(generate.sources_commit, args), args)


def unrelated(args: argparse.Namespace) -> Workload:
    """two releases that make the same calls, of snapshots that have nothing in common"""
    first, second = made_by(generate.release, args), json.dumps(made_by(generate.release, args))
    for blob in first["objects"]:
        second = second.replace(f'"{blob["id"]}"', f'"other-{blob["id"]}"')
    other = json.loads(second)
    objects = first["objects"] + [blob | {"seed": blob["seed"] + 1} for blob in other["objects"]]
    return side_by_side(first, {"objects": objects, "jobs": [other["jobs"][0] | {"id": "other"}]}, args)


def first_wave(args: argparse.Namespace) -> Workload:
    """a release of tasks of at most 4 s, beside three times the usual everyday jobs for its first 6 s"""

    def shorten(task: Workload) -> Workload:
        stages = [[shorten(child) for child in stage] for stage in task["stages"]]
        return task | {"cpu_ms": min(task["cpu_ms"], 4_000), "stages": stages}

    workload = made_by(generate.release, args, background_per_s=250)
    jobs = [job | {"root": shorten(job["root"])} for job in workload["jobs"] if job["at_ms"] < 6_000]
    return workload | {"jobs": jobs}


def cold_reads(args: argparse.Namespace) -> Workload:
    """tasks of 1 s with reads of the studio's full size, from 400 MB, beside 20 small jobs a second for 3 s"""
    studio = generate.Studio(generate.PROFILES["farm"], args.seed, (args.seed << 12) + args.salt)
    snapshot = studio.blob("snapshot", 400 * generate.MB)
    headers = studio.files(snapshot, 500, 200 * generate.KB)

    def units(count: int, cpu_ms: int) -> list[Workload]:
        def reads() -> list[Any]:
            return [*studio.files(snapshot, 1, 500 * generate.KB), *(studio.popular(headers) for _ in range(8))]

        return [studio.task(0, 150 * generate.KB, reads()) | {"cpu_ms": cpu_ms} for _ in range(count)]

    groups = [studio.task(stages=[units(60, 1_000)]) for _ in range(args.tasks // 60)]
    studio.job("release", "release", studio.task(stages=[groups]))
    for number in range(60):
        root = studio.task(0, generate.KB, stages=[units(studio.rng.randint(1, 3), 50)])
        studio.job(f"everyday-{number}", f"user-{number}", root, 50 * number)
    return {"objects": studio.objects, "jobs": studio.jobs}


SHAPES = {shape.__name__.replace("_", "-"): shape for shape in (commits, trees, unrelated, first_wave, cold_reads)}


def main() -> None:
    epilog = "\n".join(f"{name:12} {shape.__doc__}" for name, shape in SHAPES.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--profile", choices=generate.PROFILES, default="box")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--salt", type=int, default=0)
    parser.add_argument("--tasks", type=int, default=20_000, help="in each large job")
    parser.add_argument("--after-ms", type=int, default=0, help="from the first large job to the second")
    args = parser.parse_args()
    json.dump({"name": args.shape, **SHAPES[args.shape](args)}, sys.stdout, separators=(",", ":"))


if __name__ == "__main__":
    main()
