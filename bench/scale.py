#!/usr/bin/env python3
"""Prints a workload of empty tasks in one shape, to show how time grows with its size.

    scale.py wide 200000     one parent and that many children
    scale.py deep 1000       a chain of parents
    scale.py jobs 400        that many jobs of 500 tasks, all at once
"""

import itertools
import json
import random
import sys

SALTS = itertools.count(random.getrandbits(48))


def task(children=()):
    stages = [list(children)] if children else []
    return {"reads": [], "cpu_ms": 0, "out_bytes": 0, "stages": stages, "salt": next(SALTS)}


def wide(count):
    return [task([task() for _ in range(count)])]


def deep(count):
    root = task()
    for _ in range(count):
        root = task([root])
    return [root]


def jobs(count):
    return [root for _ in range(count) for root in wide(499)]


def main():
    shapes = {shape.__name__: shape for shape in (wide, deep, jobs)}
    if len(sys.argv) != 3 or sys.argv[1] not in shapes:
        sys.exit(__doc__)
    sys.setrecursionlimit(100_000)
    roots = enumerate(shapes[sys.argv[1]](int(sys.argv[2])))
    listed = [{"id": str(n), "user": f"user-{n}", "at_ms": 0, "root": root} for n, root in roots]
    json.dump({"name": sys.argv[1], "objects": [], "jobs": listed}, sys.stdout)


if __name__ == "__main__":
    main()
