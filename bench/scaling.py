#!/usr/bin/env python3
"""Shows whether a job's cost grows faster than its work, on a fresh cluster of three nodes.

    scaling.py grow:300 grow:3000 deep:1000 gather:2000 nest:300 cancel:2000

Each argument is an entrypoint of scaling/lib.rs and its count. Exits with 1 if an answer is wrong.
"""

import argparse
import json
import shutil
import sys
import time
from pathlib import Path

import run
import threads
from local import Cluster, scratch


def build(cluster: Cluster, folder: Path) -> Path:
    cluster.kiln("new", folder / "guest")
    shutil.copy(run.BENCH / "scaling/lib.rs", folder / "guest/src/lib.rs")
    cluster.kiln("build", folder / "guest", "-o", folder / "scaling.wasm")
    return folder / "scaling.wasm"


def answer_of(cluster: Cluster, module: Path, entrypoint: str, count: int) -> object:
    job = json.loads(cluster.kiln("--json", "submit", module, entrypoint, count))["job"]
    return json.loads(cluster.kiln("--json", "join", job))["result"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("jobs", nargs="+")
    parser.add_argument("--kiln", default=run.BENCH.parent / "target/release/kiln")
    parser.add_argument("--module", type=Path, help="scaling/lib.rs, already built")
    args, all_right = parser.parse_args(), True
    shape = run.parse_args(["--nodes=3", "--slots=4", f"--kiln={args.kiln}"])
    with scratch() as folder, Cluster(shape, folder / "cluster") as cluster:
        module = args.module or build(cluster, folder)
        cluster.up()
        answer_of(cluster, module, "gather", 30)
        pids = cluster.pids().values()
        for entrypoint, count in (job.split(":") for job in args.jobs):
            began_s, used_s = time.monotonic(), threads.used_s(pids)
            is_right = answer_of(cluster, module, entrypoint, int(count)) == int(count)
            took_s, cpu_s = time.monotonic() - began_s, threads.used_s(pids) - used_s
            figures = f"seconds={took_s:.2f} node_cpu_s={cpu_s:.2f} each_us={cpu_s / int(count) * 1e6:.0f}"
            print(f"RESULT {entrypoint}:{count} check={'ok' if is_right else 'WRONG'} {figures}", flush=True)
            all_right &= is_right
    sys.exit(0 if all_right else 1)


if __name__ == "__main__":
    main()
