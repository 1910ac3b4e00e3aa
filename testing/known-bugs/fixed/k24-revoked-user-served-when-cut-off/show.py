"""Nodes that are cut off from shard 0 go on serving a revoked user.

In the control, shard 0 stays up.
Ported: `revoke` now fails while a shard is away. It is then run again with a bare majority of that shard, and the attack goes on.
"""

import signal
import time

from harness.base import Inconclusive
from harness.farm import code_of
from harness.revoking import TwoShardFarm


def run(farm, control):
    zero, one, ada, jobs = farm.set_up()
    farm.signal(signal.SIGSTOP, *one)
    time.sleep(15)  # until their sessions have ended
    code, out, _ = farm.kiln("cluster", "revoke", "ada", timeout=15)
    if code != 0:
        if code_of(out) != "no_quorum":
            raise Inconclusive(out)
        farm.signal(signal.SIGCONT, *one[1:])
        farm.must("cluster", "revoke", "ada")
        farm.signal(signal.SIGSTOP, *one[1:])
    if not control:
        farm.stop(*zero, how=signal.SIGKILL)
    farm.signal(signal.SIGCONT, *one)
    time.sleep(12)
    return farm.judge(jobs, ada, control)


TwoShardFarm.show(run)
