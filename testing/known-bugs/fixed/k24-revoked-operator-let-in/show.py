"""Nodes that were down during a revocation serve the revoked operator while shard 0 is away.

In the control, shard 0 stays up.
Ported: `revoke` now fails while a shard is away. It is then run again with a bare majority of that shard, and the attack goes on.
"""

import os
import signal
import time

from harness.base import Inconclusive
from harness.farm import code_of
from harness.revoking import TwoShardFarm


def run(farm, control):
    zero, one, _, jobs = farm.set_up()
    eve = farm.user("eve", "--operator")
    farm.stop(*one, how=signal.SIGKILL)
    code, out, _ = farm.kiln("cluster", "revoke", "eve", timeout=15)
    if code != 0:
        if code_of(out) != "no_quorum":
            raise Inconclusive(out)
        farm.start(*one)
        farm.must("cluster", "wait")
        farm.stop(one[0], how=signal.SIGKILL)
        farm.must("cluster", "revoke", "eve")
        farm.stop(*one[1:], how=signal.SIGKILL)
        for name in one:  # as if none had got round to saving its own list
            if os.path.exists(path := f"{farm.tmp}/{name}/data/revocations.json"):
                os.remove(path)
    if not control:
        farm.stop(*zero, how=signal.SIGKILL)
    farm.start(*one)
    time.sleep(8)
    return farm.judge(jobs, eve, control)


TwoShardFarm.show(run)
