#!/usr/bin/env python3
"""Runs rows of docs/performance.md on this machine, checks them, and prints a JSON line a run.

    table.py release tiny --runs 3
    table.py thousand --nodes 200        flags that it does not know go to run.py

Each run has a fresh cluster, and the next seed. Exits with 1 if any answer is wrong.
"""

import argparse
import sys
import time
from pathlib import Path

import run  # first, since it finds blake3

import cancel
import local
import scale
import soak
import threads

SHOWN = (
    "row run system cluster shards seed check tasks latency_ms ratio to_bound everyday_p99_ms cancel_ack_ms "
    "p50_ms p99_ms max_ms memory_mb ledger_mb task_cpu_us ready_s cores pss_mb most_pss_mb fault "
    "attempts last_start_ms last_stop_ms paused_attempts woken_ms paused_stop_ms moved_mb "
    "node_cpu_s threads target_ms rework_tasks"
).split()
THOUSAND = "--profile thousand"
HINTS = ("", "--replay-flag=--no-hints")
IDLE_S = 10


def replays(*commands):
    """A row of run.py's commands."""

    def row(flags):
        for command in commands:
            yield from run.results(run.parse_args(command.split() + flags))

    return row


def shapes(*runs):
    """A row of scale.py's shapes: each a shape, its size, and run.py's flags."""

    def row(flags):
        for shape, size, *more in map(str.split, runs):
            with local.scratch() as folder:
                paths = {folder / "compile.json": ("wide", 100)}
                paths[folder / f"{shape}-{size}.json"] = shape, int(size)
                for path, workload in paths.items():
                    with path.open("w") as file:
                        scale.write(*workload, file)
                _, result = run.results(run.parse_args([*map(str, paths), *more, *flags]))
            # Many jobs that begin together are timed by the last.
            yield result | ({"latency_ms": result["last_ms"]} if shape == "jobs" else {})

    return row


def script(module, command):
    return lambda flags: module.results(command.split() + flags)


def idle(flags):
    args = run.parse_args(THOUSAND.split() + flags)
    with local.scratch() as folder, local.Cluster(args, folder / "cluster") as cluster:
        began = time.monotonic()
        cluster.up()
        ready_s, pids = time.monotonic() - began, cluster.pids().values()
        before_s, began = threads.used_s(pids), time.monotonic()
        time.sleep(IDLE_S)
        elapsed_s = time.monotonic() - began
        cores = (threads.used_s(pids) - before_s) / elapsed_s
        rollups = (Path(f"/proc/{pid}/smaps_rollup").read_text().split() for pid in pids)
        pss_mb = [int(words[words.index("Pss:") + 1]) * 1024 / 1e6 for words in rollups]
        down = sum(not node["up"] for node in cluster.status()["nodes"])
    yield {
        "cluster": f"{args.nodes}x{args.slots}",
        "check": f"DOWN({down})" if down else "ok",
        "ready_s": round(ready_s, 1),
        "cores": round(cores, 2),
        "pss_mb": round(sum(pss_mb) / len(pss_mb), 1),
        "most_pss_mb": round(max(pss_mb), 1),
    }


ROWS = {
    "release": replays("release warm rebuild again"),
    "commit": replays("release commit", "release restart commit"),
    "sources": replays("sources sources-commit unread", "sources restart sources-commit"),
    "no-cache": replays("release --replay-flag=--no-cache", "sources --replay-flag=--no-cache"),
    "old-snapshot": replays(f"sources {'edit ' * 20} unread --tasks 1000"),
    "tiny": replays("tiny warm chain"),
    "apart": replays("tiny warm chain --apart"),
    "ray": replays("release tiny chain --system kiln ray"),
    "thousand": replays(f"release warm {THOUSAND}"),
    "thousand-large": replays(f"release warm {THOUSAND} --tasks 100000"),
    "thousand-busy": replays(f"release warm {THOUSAND} --background-per-s 2000"),
    "order": replays(*(f"release warm restart warm {THOUSAND} --jitter 0.2 {it}" for it in HINTS)),
    "order-sources": replays(f"sources warm {THOUSAND} --jitter 0.2"),
    "kill": replays("release", *(f"release --kill {it}" for it in ("root", "holder", "job-leader"))),
    "cut-off": replays("release --pause job-leader --pause-s 30"),
    "slow": replays("release --nodes 7", "release --slow plain", "release --slow job-leader"),
    "churn": replays("release --churn random --after-s 3"),
    "cancel": script(cancel, THOUSAND),
    "cancel-cut-off": script(cancel, f"{THOUSAND} --pause plain --victims 10 --after-s 5"),
    "small-jobs": script(soak, THOUSAND),
    "soak": script(soak, "--profile box"),
    "overload": script(soak, "--profile box --cpus 0-1 --seconds 100 --tasks-per-s 30000"),
    "wide": shapes(*(f"wide {size}" for size in (50_000, 100_000, 200_000))),
    "deep": shapes(*(f"deep {size}" for size in (250, 500, 1_000))),
    "beside-wide": shapes("beside 75000"),
    "one-job": shapes("broad 400 --nodes 24 --slots 1 --shards 1"),
    "shards": shapes(*(f"jobs 400 --nodes 24 --slots 1 --shards {it}" for it in (1, 2, 4, 8))),
    "nodes": replays(*(f"release {THOUSAND} --nodes {it}" for it in (125, 250, 500, 1_000))),
    "idle": idle,
}


def results(args, flags):
    for name in args.rows:
        for seed in range(args.seed, args.seed + args.runs):
            for result in ROWS[name]([f"--seed={seed}", *flags]):
                result = {"row": name, **result}
                yield {key: result[key] for key in SHOWN if key in result}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("rows", nargs="+", choices=ROWS, metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--runs", type=int, default=1, help="of each row")
    parser.add_argument("--seed", type=int, default=1, help="of the first")
    sys.exit(not run.print_as_json(results(*parser.parse_known_args())))


if __name__ == "__main__":
    main()
