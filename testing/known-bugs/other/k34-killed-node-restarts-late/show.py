"""On a busy machine, the tasks of a killed node restart later than 2 s.

The control has no rivals for the processor.
"""

import time

from harness.base import Inconclusive
from harness.crowded import CrowdedCluster


def run(farm, control):
    nodes = farm.set_up("--nodes 8 --slots 0 --set n6:slots=4 --set n7:slots=4", ["n6", "n7"])
    names = farm.spin(4)
    victim = max(names, key=names.count)
    farm.crowd(nodes[victim], 0 if control else 300)
    killed = time.time()
    nodes[victim].kill()
    try:
        starts = farm.events("start", 4 + names.count(victim))
    except Inconclusive:
        return 1, "its tasks had not restarted a minute after the kill"
    took_s = max(it["unix_ns"] for it in starts) / 1e9 - killed
    return int(took_s > 2), f"its tasks had restarted {took_s:.1f} s after the kill"


CrowdedCluster.show(run)
