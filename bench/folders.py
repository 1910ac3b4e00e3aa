#!/usr/bin/env python3
"""Writes a deep folder of many small files, to time a task that lists or reads it.

    folders.py /dev/shm/tree 500000                 about 26,000 folders, as in a large source tree
    folders.py /dev/shm/tree 500000 --small         about 111,000
    kiln run testing/guests/probes count_files $(kiln put /dev/shm/tree)
"""

import argparse
import random
from pathlib import Path


def make(folder, file_count, small, rng):
    folder.mkdir(parents=True)
    own_count = min(file_count, max(1, int(rng.lognormvariate(2 if small else 3, 1))))
    if file_count - own_count < (3 if small else 40):
        own_count = file_count
    for number in range(own_count):
        path = folder / f"file_{number}_{rng.randrange(99999)}.cpp"
        path.write_bytes(rng.randbytes(rng.randint(50, 600)))
    left = file_count - own_count
    weights = [rng.random() ** 2 for _ in range(rng.randint(2, 9))]
    shares = [int(left * weight / sum(weights)) for weight in weights]
    shares[0] += left - sum(shares)
    for number, share in enumerate(shares):
        if share:
            make(folder / f"dir{number}", share, small, rng)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("files", type=int)
    parser.add_argument("--small", action="store_true", help="folders of four or five files")
    parser.add_argument("--seed", type=int, default=2)
    args = parser.parse_args()
    make(args.folder, args.files, args.small, random.Random(args.seed))
