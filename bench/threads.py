"""Where a local cluster's threads spend their time, by name, from the kernel's own counts."""

import contextlib
import os
from collections import defaultdict
from pathlib import Path


def used_s(pids):
    """The processes' processor time, with that of their threads that have ended."""
    stats = (Path(f"/proc/{pid}/stat").read_text().split() for pid in pids)
    return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")


def sample(pids):
    """For each thread: its name, and nanoseconds run, nanoseconds kept waiting, and turns."""
    threads = {}
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")):
        with contextlib.suppress(OSError):
            counts = [int(count) for count in (task / "schedstat").read_text().split()]
            threads[task] = (task / "comm").read_text().strip(), counts
    return threads


def follow(pids, ended):
    """Returns `name:run_s/wait_s/turns,...` for the time until `ended` is set."""
    first = sample(pids)
    last = dict(first)
    # A thread's counts go with it when it ends.
    while not ended.wait(0.5):
        last.update(sample(pids))
    last.update(sample(pids))
    totals = defaultdict(lambda: [0, 0, 0])
    for task, (name, counts) in last.items():
        before = first.get(task, (name, [0, 0, 0]))[1]
        totals[name] = [total + new - old for total, new, old in zip(totals[name], counts, before)]
    return ",".join(
        f"{name}:{run_ns / 1e9:.1f}/{wait_ns / 1e9:.1f}/{turns}"
        for name, (run_ns, wait_ns, turns) in sorted(totals.items())
        if run_ns > 5e7
    )
