#!/usr/bin/env python3
"""Has a build of Kiln run parents with timers, cancels and retries, stops it midway, and packs the cluster up.

Usage: make_live_jobs.py KILN

It writes FORMAT-live-jobs.tar.xz beside this script, which crates/cli/tests/cluster/upgrades.rs opens.
Run it with the last release, when a new format changes how parents restart.
"""

import signal
import time
from typing import Any

from make_cluster import Recording, main, wait_until

# The nodes must be stopped within this time.
WAIT_MS = 12_000
FOREVER_MS = 1_000_000


def record(recording: Recording) -> dict[str, Any]:
    kiln = recording.kiln
    module = kiln("put", "tasks.wasm", "--label", "tasks")["handle"]
    kiln("run", module, "race", "0", str(FOREVER_MS))
    until_ms = int(time.time() * 1000) + WAIT_MS

    def submit(task_count: int, *call: object) -> list[str]:
        job = kiln("submit", module, *map(str, call))["job"]
        wait_until(lambda: len(kiln("tasks", job)["tasks"]) >= task_count)
        return [it["task"] for it in kiln("tasks", job)["tasks"]]

    jobs = {
        "retried": submit(2, "retried", until_ms),
        "timer_wins": submit(3, "race", FOREVER_MS, WAIT_MS),
        "child_wins": submit(3, "race", WAIT_MS, FOREVER_MS),
        "nested": submit(5, "nested", WAIT_MS),
        "leaf": submit(1, "nap", WAIT_MS),
        "cancelled_step": submit(2, "tolerant", WAIT_MS),
    }
    wait_until(lambda: len(kiln("tasks", jobs["retried"][0])["tasks"][0]["attempts"]) > 1)
    kiln("cancel", jobs["cancelled_step"][1])
    stamp = kiln("join", jobs["timer_wins"][1])["result"]
    recording.stop("n2", signal.SIGTERM)
    for name in "n0", "n1":
        recording.stop(name, signal.SIGKILL)
    assert time.time() * 1000 < until_ms, "the jobs may have ended; try again on a quieter machine"
    return {"jobs": jobs, "stamp": stamp}


if __name__ == "__main__":
    main(__doc__, "live_jobs.rs", record, "live-jobs")
