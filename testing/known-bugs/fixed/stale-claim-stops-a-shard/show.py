"""A spare node remembers a leader's old address, and the shard stops when it goes to replace a dead replica.

In the control, the node restarts at the same address.
"""

import signal
import time

from harness.base import Inconclusive, now, say, until
from harness.farm import WASM, BridgedFarm, code_of, machines


def run(farm, control):
    farm.up(machines("abc"), "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]

    def members():
        return sorted(it["node"] for it in farm.status()["shards"][0]["replicas"] if it.get("voter", True))

    def works(seconds):
        return farm.kiln("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=seconds)[0] == 0

    def restart(name, how=None):
        farm.stop(name, how=how)
        farm.start(name)
        farm.must("cluster", "wait")

    # d shares a's machine, so the shard keeps three replicas.
    farm.add("d", 1)
    farm.must("cluster", "drain", "a")
    farm.must("cluster", "undrain", "a")
    say("replicas:", members())
    restart("c")
    farm.must("cluster", "drain", "d")
    farm.must("cluster", "undrain", "d")
    say("c has restarted, and d has had a replica for a while; now:", members())
    farm.stop("c")
    if not control:
        farm.readdress("c", 9)
        farm.confirm_move("c")
    farm.start("c")
    farm.must("cluster", "wait")
    for turn in range(36):
        if (leader := until("a leader", 20, lambda: farm.leaders()[0])) == "c":
            break
        # Two nodes can hand the shard back and forth for ever. After a kill, any may win.
        restart(leader, None if turn < 12 else signal.SIGKILL)
    else:
        raise Inconclusive("c never led")
    say("c leads; health:", farm.status()["health"], members())
    if not works(10):
        raise Inconclusive("no job was accepted")
    farm.kill("a")
    say("a is dead")
    end = now() + 52
    while now() < end:
        if not works(5):
            break
        time.sleep(1)
    if works(25):
        return 0, f"HELD: the shard carries on, with {members()}"
    status = farm.status(5)
    say(status.get("problems"))
    if code_of(status) != "no_quorum":
        raise Inconclusive(status)
    return 1, "BUG: one node of four died, and the shard stopped when it went to replace that replica"


BridgedFarm.show(run)
