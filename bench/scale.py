#!/usr/bin/env python3
"""Prints a workload of empty tasks in one shape, to show how time grows with its size.

    scale.py wide 200000     one parent and that many children
    scale.py deep 1000       a chain of parents
    scale.py jobs 400        that many jobs of 500 tasks, all at once
    scale.py broad 400       the same tasks in one job
    scale.py beside 75000    one such parent, beside 1,000 jobs of five tasks a second
    scale.py cook 1999       `broad`, beside 100 jobs of five tasks a second for 30 s
"""

import itertools
import json
import random
import sys

import odd

odd.salts = itertools.count(random.getrandbits(48))


def parent(child_count):
    return odd.task(stages=[[odd.task() for _ in range(child_count)]])


def job(number, root, at_ms=0):
    return odd.job(str(number), root, at_ms, user=f"user-{number % 100}")


def wide(count):
    return [job(0, parent(count), 0) | {"id": "wide", "user": "release"}]


def deep(count):
    root = odd.task()
    for _ in range(count):
        root = odd.task(stages=[[root]])
    return [job(0, root)]


def jobs(count):
    return [job(number, parent(499)) for number in range(count)]


def broad(count):
    return [job(0, odd.task(stages=[[parent(499) for _ in range(count)]]))]


def beside(count):
    return wide(count) + [job(number, parent(4), number) for number in range(5_000)]


def cook(count: int) -> list[dict]:
    small = [job(number, parent(4), 10 * number) for number in range(1, 3_000)]
    return [broad(count)[0] | {"user": "release"}, *small]


SHAPES = {shape.__name__: shape for shape in (wide, deep, jobs, broad, beside, cook)}


def write(shape, size, file):
    sys.setrecursionlimit(100_000)
    json.dump({"name": shape, "objects": [], "jobs": SHAPES[shape](size)}, file)


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in SHAPES:
        sys.exit(__doc__)
    write(sys.argv[1], int(sys.argv[2]), sys.stdout)
