"""On a busy machine, a cancelled guest keeps its slot for longer than 2 s.

The control has no rivals for the processor.
"""

import time

from harness.crowded import CrowdedCluster


def run(farm, control):
    node = farm.set_up("--nodes 1 --slots 4", ["n0"])["n0"]
    farm.spin(4)
    jobs = [it["job"] for it in farm.json("jobs")["jobs"]]
    farm.crowd(node, 0 if control else 100)
    for job in jobs:
        farm.kiln("cancel", job)
    acknowledged = time.time()
    took_s = max(it["unix_ns"] for it in farm.events("stop", len(jobs))) / 1e9 - acknowledged
    return int(took_s > 2), f"the last guest stopped {took_s:.1f} s after the last acknowledgement"


CrowdedCluster.show(run)
