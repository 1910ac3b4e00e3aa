"""A leader is cut off just as it finishes a drain's change of voters, and the next leader undoes the change. One old disk then loses accepted jobs.
In the control the node restarts with its own disk.
"""

import signal
import time

from harness.membership import DrainingFarm


def run(farm, control):
    leader, stays, drained, new = farm.pause_in_drain()
    time.sleep(0.5)
    # The joint membership is committed, and waits in the socket of `stays`. The leader hears that one's answer, but can send nothing more.
    others = [stays, drained, new, "client"]
    for it in others:
        farm.drop(leader, it)
    farm.signal(signal.SIGCONT, stays)
    time.sleep(0.7)
    for it in others:
        farm.drop(it, leader)
    return farm.use_old_disk(stays, drained, new, control, wait_s=40)


DrainingFarm.show(run)
