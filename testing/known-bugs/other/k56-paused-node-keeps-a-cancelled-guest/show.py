"""A cancelled guest on a paused node is not stopped within 10 s, but only when the node wakes.

The control does not pause the node.
"""

import os
import signal
import time

from harness.crowded import CrowdedCluster

LIMIT_S = 10


def run(farm: CrowdedCluster, control: bool) -> tuple[int, str]:
    worker = farm.set_up("--nodes 4 --shards 1 --replicas 3 --slots 0 --set n3:slots=1", ["n3"])["n3"]
    farm.spin(1)
    job = farm.json("jobs")["jobs"][0]["job"]
    if not control:
        worker.send_signal(signal.SIGSTOP)
        os.waitpid(worker.pid, os.WUNTRACED)
    farm.kiln("cancel", job)
    acknowledged = time.time()
    time.sleep(LIMIT_S + 1)
    worker.send_signal(signal.SIGCONT)
    took_s = farm.events("stop", 1)[-1]["unix_ns"] / 1e9 - acknowledged
    return int(took_s > LIMIT_S), f"the guest stopped {took_s:.1f} s after the acknowledgement"


CrowdedCluster.show(run)
