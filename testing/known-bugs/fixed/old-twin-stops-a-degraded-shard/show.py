"""An old machine that boots while another replica is away stops the shard, and stopping it again does not help.

In the control, the old machine stays off.
"""

import shutil
import time

from harness.base import Inconclusive, say
from harness.farm import WASM, BridgedFarm, code_of, machines


def run(farm, control):
    farm.up(machines("abc"), "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]

    def works(seconds):
        return farm.kiln("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=seconds)[0] == 0

    farm.stop("c")
    shutil.copytree(f"{farm.tmp}/c", f"{farm.tmp}/new")
    farm.readdress("new", 9)
    farm.confirm_move("new")
    farm.start("new")
    farm.must("cluster", "wait")
    farm.kill("b")
    if not works(20):
        raise Inconclusive("no job was accepted with b away")
    if not control:
        farm.start("c")
        time.sleep(5)
        say("the old machine is up; a submit works:", works(5))
        farm.stop("c")
    time.sleep(3)
    if works(30):
        return 0, "HELD: the shard carries on"
    status = farm.status(5)
    say(status.get("problems"))
    if code_of(status) != "no_quorum":
        raise Inconclusive(status)
    return 1, "BUG: the old machine has been stopped again, and the two replicas that never stopped have no quorum"


BridgedFarm.show(run)
