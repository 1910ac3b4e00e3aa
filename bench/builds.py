#!/usr/bin/env python3
"""Prints a build of another shape than `release`, so that Kiln is not tuned for that one alone.

On `box` each takes 5 to 20 s. On `thousand`, `layers` and `assets` take minutes.
"""

import argparse
import json
import sys

from generate import GB, KB, MB, PROFILES, USERS, Studio


class Builder(Studio):
    def __init__(self, profile, seed, salt):
        super().__init__(profile, seed, salt)
        self.tasks = min(400 * profile.slots, profile.tasks)
        self.headers = None

    def compile(self, compiles=1.0, out_bytes=24 * KB):
        if not self.headers:
            self.headers = self.files(self.blob("snapshot", 10 * GB), 1_000, 200 * KB)
        reads = self.files(self.objects[0], 1, 500 * KB)
        reads += [self.popular(self.headers) for _ in range(4)]
        return self.task(compiles, round(self.skewed(out_bytes)), reads)

    def link(self, *stages, out_bytes=100 * KB):
        return self.task(0.2, round(self.skewed(out_bytes)), stages=stages, reads_children=True)

    def library(self, count, **more):
        return self.link([self.compile(**more) for _ in range(count)])


def layers(b):
    """40 layers of libraries, each of which waits for the last"""
    return b.link(*([b.library(40) for _ in range(b.tasks // 1_600)] for _ in range(40)))


def tree(b):
    """a deep tree, a third of whose tasks are parents"""

    def grow(count):
        return b.compile() if count < 4 else b.link([grow((count - 1) // 3) for _ in range(3)])

    return grow(b.tasks * 2)


def short(b):
    """many tasks that are a tenth as long as a compile"""
    return b.link([b.library(100, compiles=0.1, out_bytes=6 * KB) for _ in range(b.tasks // 25)])


def files(b):
    """every source and header is an object of its own"""

    def file(name):
        blob = b.blob(name, b.skewed(400 * KB))
        return [blob["id"], 0, blob["bytes"]]

    headers = [file(f"header-{n}") for n in range(1_000)]

    def unit(name):
        return b.task(1, 24 * KB, [file(name)] + [b.popular(headers) for _ in range(8)])

    return b.link([b.link([unit(f"{g}-{n}") for n in range(50)]) for g in range(b.tasks // 50)])


def assets(b):
    """few tasks, that read and write megabytes"""
    pack = b.blob("pack", 40 * GB)

    def cook():
        return b.task(12, round(b.skewed(1 * MB)), b.files(pack, 1, 120 * MB))

    return b.link([b.link([cook() for _ in range(20)], out_bytes=4 * MB) for _ in range(b.tasks // 240)])


def critical(b):
    """a long chain of steps, spawned last, beside much other work"""
    steps = b.tasks // b.profile.slots // 2
    chain = b.link(*([b.compile()] for _ in range(max(steps, 4))))
    return b.link([b.library(60) for _ in range(b.tasks // 60)] + [chain])


def branches(b):
    """four users build at once, and nine tenths of their libraries are the same"""
    common = [b.library(60) for _ in range(b.tasks // 90)]
    for n in range(4):
        own = [b.library(60) for _ in range(len(common) // 9)]
        b.job(f"branch-{n}", f"user-{n}", b.link(common + own), at_ms=100 * n)


def rush(b):
    """hundreds of middling jobs within two seconds, and no large one"""
    for n in range(b.tasks // 40):
        root = b.link([b.library(b.rng.randint(1, 18)) for _ in range(b.rng.randint(1, 7))])
        b.job(f"job-{n}", f"user-{b.popular(range(USERS))}", root, b.rng.uniform(0, 2_000))


BUILDS = {it.__name__: it for it in (layers, tree, short, files, assets, critical, branches, rush)}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:9} {build.__doc__}" for name, build in BUILDS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("name", choices=BUILDS)
    parser.add_argument("--profile", choices=PROFILES, default="box")
    parser.add_argument("--seed", type=int, default=1, help="another seed: new data, new shape")
    parser.add_argument("--salt", type=int, default=0, help="another salt: same data, new tasks")
    args = parser.parse_args()
    builder = Builder(PROFILES[args.profile], args.seed, (args.seed << 12) + args.salt)
    if root := BUILDS[args.name](builder):
        builder.job(args.name, "release", root)
    workload = {"name": args.name, "objects": builder.objects, "jobs": builder.jobs}
    json.dump(workload, sys.stdout, separators=(",", ":"))


if __name__ == "__main__":
    main()
