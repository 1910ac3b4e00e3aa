#!/usr/bin/env python3
"""Times `kiln jobs` among many kept jobs, and checks its answers.

    search.py KILN DIR --fill MODULE.wasm --count 1000000
    search.py KILN DIR --count 1000000 --restart

The first makes a local cluster in DIR and fills it. MODULE needs an entrypoint `nothing`, as the probes in
testing/guests have. Jobs are archived every 120 ms, so that segments are as small and as many as a week
of a studio's jobs makes them. With --restart, each search is timed once more as a new leader's first.
The cluster is left running.
"""

import argparse
import json
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

SHAPE = "--nodes 3 --slots 16 --shards 8 --disk-budget 24GiB --set history.archive_every_ms=120"
REPEATS = 9


def searches(count: int) -> dict[str, int]:
    """Each search, and how many jobs it must list."""
    return {
        "": 20,
        "--user ci --name presubmit/3 -n 1": 1,
        "--tag cl=1": 1,
        f"--tag cl={count // 2}": 1,
        "--name nightly*": 0,
        "--name *submit/4999 -n 5": 5,
        "--state failed": 0,
        "--user user7 --name edit-3": 20,
        "--until 2020-01-01": 0,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kiln", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--fill", type=Path)
    parser.add_argument("--restart", type=float, nargs="?", const=0, metavar="PAUSE_S")
    args = parser.parse_args()

    def kiln(line: str) -> Any:
        command = [args.kiln.resolve(), "--json", "--cluster", args.dir, *line.split()]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def time_ms(flags: str, expected: int) -> float:
        began = time.monotonic()
        found = len(kiln(f"jobs {flags}")["jobs"])
        assert found == expected, f"{flags}: {found} jobs"
        return 1e3 * (time.monotonic() - began)

    if args.fill:
        kiln(f"cluster up {SHAPE}")
        kiln(f"bench history {kiln(f'put {args.fill}')['handle']} nothing --count {args.count}")
    for flags, expected in searches(args.count).items():
        line = ""
        if args.restart is not None:
            kiln("cluster down")
            kiln("cluster up")
            time.sleep(args.restart)
            line = f"  first {time_ms(flags, expected):6.0f} ms"
        times = [time_ms(flags, expected) for _ in range(REPEATS)]
        print(f"{flags:36} median {statistics.median(times):5.0f} ms  worst {max(times):5.0f} ms{line}", flush=True)


if __name__ == "__main__":
    main()
