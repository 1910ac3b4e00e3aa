#!/usr/bin/env python3
"""Prints a small workload of an awkward shape. They are for tests, not for timing."""

import argparse
import itertools
import json
import random
import sys
from dataclasses import replace

import generate

salts = itertools.count(1)


def task(reads=(), stages=(), cpu_ms=0, out_bytes=0, **more):
    fields = {"reads": list(reads), "stages": list(stages), "cpu_ms": cpu_ms}
    return {**fields, "out_bytes": out_bytes, "salt": next(salts), **more}


def job(name, root, at_ms=0, **more):
    return {"id": name, "user": f"user-{len(name) % 3}", "at_ms": at_ms, "root": root, **more}


def blob(name, size, seed, **more):
    return {"id": name, "bytes": size, "seed": seed, **more}


def edges(_size):
    """zero-length things, equal siblings, chains of bases, sizes at limits, jobs out of order"""
    size = 9_000_001
    objects = [
        blob("c", size, 1, base="b", edits=[[50, 0, 7], [90, 300_000, 8], [size - 5, 5, 9]]),
        blob("b", size, 1, base="a", edits=[[0, 100, 5], [99, 2, 6], [4_000_000, 3_000_000, 4]]),
        blob("a", size, 1),
        blob("same-as-a", size, 2, base="a"),
        blob("empty", 0, 3),
        blob("small", 10, 2**64 - 1),
        blob("unread", 5_000, 4),
    ]
    sizes = (0, 1, 4_096, 4_097, 262_144, 262_145, 5_000_001)
    twin = task([["small", 3, 4]], cpu_ms=2.5, out_bytes=70_000)
    nothing = [["empty", 0, 0], ["a", size, 0], ["a", 5, 0]]
    roots = {
        "nothing": task(nothing, [[], [task(salt=0)], []], reads_children=True, salt=2**64 - 1),
        "whole-objects": task([[name, 0, size] for name in ("c", "b", "a", "same-as-a")]),
        "outputs": task(stages=[[task(out_bytes=n) for n in sizes]], reads_children=True),
        "twins": task(stages=[[twin, twin, twin], [twin]], reads_children=True, out_bytes=9),
        "twin-alone": twin,
        "computes": task(stages=[[task(cpu_ms=120)], [task(cpu_ms=80)]], cpu_ms=100),
    }
    jobs = [job(name, root, 30.5 - 5 * index) for index, (name, root) in enumerate(roots.items())]
    return objects, jobs + [job("ends-before-its-cancel", task(), cancel_at_ms=3_600_000)]


def includes(_size):
    """compiles in trees with shadowed, deleted, missing and circular includes, and odd paths"""
    chain = {f"deep/d{n}.h": [n % 3, n, [f"d{n + 1}.h"]] for n in range(2_000)}
    files = {
        "src/a.cpp": [5_000, 1, ["x.h", "gone.h", "sub", "../src/a.cpp", "x.h/y.h", "x.h", "d0.h"]],
        "src/empty.cpp": [0, 2, []],
        "src.cpp": [5_000_001, 3, ["sub/y.h", "x.h"]],
        "first/sub/y.h": [70_000, 4, ["x.h", "sub/y.h"]],
        "first-not/x.h": [1, 5, []],
        "second/x.h": [10, 6, ["sub/y.h"]],
        "second/gone.h": [10, 7, []],
        "second/sub": [10, 8, []],
        **chain,
    }
    objects = [
        {"id": "c", "base": "b", "files": {"second/gone.h": [11, 7, []], "first/sub/y.h": None}},
        {"id": "b", "base": "a", "files": {"first/x.h": [3, 9, []], "second/gone.h": None}},
        {"id": "a", "files": files},
        {"id": "none", "files": {}},
        *(blob(f"o{n}", 9, n) for n in range(300)),
    ]
    search = ["nowhere", "first", "", "second", "deep"]

    def units(tree):
        paths = ("src/a.cpp", "src/empty.cpp", "src.cpp")
        unit = lambda path: {"tree": tree, "path": path, "search": search}
        return [task(compiles=unit(path), salt=7, out_bytes=50) for path in paths]

    # With this many inputs, a task's trees travel inside another.
    crowded = task([[f"o{n}", 0, 9] for n in range(300)], [units("c")])
    root = task(stages=[units("a"), units("b"), units("c"), [crowded]], reads_children=True)
    return objects, [job("includes", root), job("alone", units("b")[0])]


def endless(_size):
    """jobs that end only because they are cancelled"""
    return [], [
        job("at-once", task(cpu_ms=3_600_000), cancel_at_ms=0),
        job("nested", task(stages=[[task(stages=[[task(cpu_ms=3_600_000)]])]]), cancel_at_ms=1_500),
    ]


def occupied(size):
    """`size` ten-minute tasks, cancelled after 22 s, beside the everyday jobs of a `release`"""
    studio = generate.Studio(replace(generate.PROFILES["box"], tasks=1), seed=1, salt=1)
    generate.release(studio)
    root = task(stages=[[task(cpu_ms=600_000) for _ in range(size)]])
    everyday = [{**it, "at_ms": it["at_ms"] + 1_000} for it in studio.jobs[1:]]
    return studio.objects[:1], [job("occupied", root, cancel_at_ms=22_000), *everyday]


def crowd(size):
    """`size` jobs at once, each of one task that computes for two seconds"""
    return [], [job(f"crowd-{number}", task(cpu_ms=2_000)) for number in range(size)]


def wide(size):
    """one parent with `size` children"""
    return [], [job("wide", task(stages=[[task(out_bytes=n % 3) for n in range(size)]]))]


def deep(size):
    """`size` tasks, each the child of the last"""
    root = task([["a", 0, 1_000]])
    for level in range(size - 1):
        root = task([["a", level % 1_000, 1]], [[root]], out_bytes=40, reads_children=True)
    return [blob("a", 1_000, 1)], [job("deep", root)]


def staged(size):
    """one parent with `size` stages"""
    stages = [[task(out_bytes=5)] for _ in range(size)]
    return [], [job("staged", task(stages=stages, reads_children=True))]


def scattered(size):
    """tasks of 20 x `size` reads, over `size` objects; 1,500 are too many to pass as arguments"""
    rng = random.Random(1)
    objects = [blob(f"o{n}", 300 if n % 50 else 300_000, n) for n in range(size)]

    def reads(among):
        picked = rng.choices(among, k=20 * size)
        return [[it["id"], rng.randrange(it["bytes"] - 99), rng.randrange(99)] for it in picked]

    children = [task(reads(objects)), task(stages=[[task(reads(objects[:1]))]])]
    return objects, [job("scattered", task(reads(objects), [children]))]


def handfuls(size):
    """`size` children that each read 300 objects, for which their parent must write each a tree"""
    rng, objects = random.Random(1), [blob(f"o{n}", 6_000, n) for n in range(1_000)]
    children = [task([[it["id"], 0, 10] for it in rng.sample(objects, 300)]) for _ in range(size)]
    return objects, [job("handfuls", task(stages=[children]))]


def small(name):
    def shape(size):
        box = generate.PROFILES["box"]
        profile = replace(box, median_ms=1, data=0.0005, tasks=size, background_per_s=20)
        studio = generate.Studio(profile, seed=1, salt=1)
        generate.WORKLOADS[name](studio)
        return studio.objects, [it for it in studio.jobs if it["at_ms"] < 2_000]

    shape.__name__ = name
    shape.__doc__ = f"generate.py's `{name}`, with `size` short tasks and little data"
    return shape


SHAPES = [edges, includes, endless, occupied, crowd, wide, deep, staged, scattered, handfuls]
BUILDS = "release", "rebuild", "commit", "sources", "sources-commit"
SHAPES += [small(name) for name in BUILDS]
SHAPES = {it.__name__: it for it in SHAPES}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:15} {shape.__doc__}" for name, shape in SHAPES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("size", type=int, nargs="?", default=1_500)
    args = parser.parse_args()
    objects, jobs = SHAPES[args.shape](args.size)
    sys.setrecursionlimit(1_000_000)
    json.dump({"name": args.shape, "objects": objects, "jobs": jobs}, sys.stdout)


if __name__ == "__main__":
    main()
