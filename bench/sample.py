#!/usr/bin/env python3
"""Prints this machine's counts of processor, network and disk use, as a JSON line twice a second, for where.py.

    sample.py --data DATA --link eth0 > NAME.jsonl       on each machine that farm.sh has started, until it is killed

Every fourth line also has the processor time of the nodes' threads, by their names.
"""

import argparse
import collections
import itertools
import json
import os
import time
from pathlib import Path

import machine
import threads

PERIOD_S, THREADS_EVERY = 0.5, 4
STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


def counts(link: str) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    seconds = {state: int(it) / os.sysconf("SC_CLK_TCK") for state, it in zip(STATES, ticks)}
    statistics = Path("/sys/class/net", link, "statistics")
    disks = [it.read_text().split() for it in Path("/sys/block").glob("*/stat") if (it.parent / "device").exists()]
    return seconds | {
        "unix_s": round(time.time(), 3),
        "sent": int((statistics / "tx_bytes").read_text()),
        "received": int((statistics / "rx_bytes").read_text()),
        "disk_busy_s": max((int(it[9]) for it in disks), default=0) / 1e3,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="the folder that `farm.sh start` was given")
    parser.add_argument("--link", required=True, help="the network interface that the nodes use")
    args = parser.parse_args()
    time.sleep(1)  # A node that has only just been started does not look like one yet.
    pids = list(machine.pids(args).values())
    before = threads.sample(pids)
    totals: dict[str, float] = collections.defaultdict(float)
    for number in itertools.count():
        line: dict[str, object] = {**counts(args.link)}
        if number % THREADS_EVERY == 0:
            now = threads.sample(pids)
            for task, (name, (run_ns, *_)) in now.items():
                totals[name] += (run_ns - before.get(task, (name, [0]))[1][0]) / 1e9
            before = now
            line["threads"] = {name: round(it, 2) for name, it in totals.items()}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
