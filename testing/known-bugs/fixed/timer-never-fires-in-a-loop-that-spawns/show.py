#!/usr/bin/env python3
"""See README.md. --control: only the first round spawns a child."""

from harness.local import LocalCluster


def run(cluster, is_control):
    module = cluster.build()
    cluster.up("--nodes", 1, "--slots", 4, "--disk-budget", "1GiB")
    rounds = cluster.run(module, "search", "false" if is_control else "true")["result"]
    return int(rounds > 15), f"a loop with a deadline of 2 s ran {rounds} rounds of 200 ms, of at most 50"


LocalCluster.show(run)
