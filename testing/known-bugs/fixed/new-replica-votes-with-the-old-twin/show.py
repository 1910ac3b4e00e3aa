"""A replica that was made after a node moved knows no claims, leads with the old twin, and joined jobs are lost.

In the control, b keeps its disk when it restarts.
"""

import shutil
import signal
import time

from harness.base import Inconclusive, say
from harness.farm import WASM, BridgedFarm, code_of, machines


def run(farm, control):
    farm.up(machines("abc"), "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]

    def submit():
        return farm.must("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=20)["job"]

    submit()
    # c's machine stands still, as a suspended VM does, and its disk is copied to a new one.
    farm.place("new", 9)
    old = farm.procs["c"]
    old.send_signal(signal.SIGSTOP)
    for it in "a", "b", "new", "client":
        farm.cut("c", it)
    shutil.copytree(f"{farm.tmp}/c", f"{farm.tmp}/new")
    farm.readdress("new", 9)
    farm.confirm_move("new")
    farm.start("new")
    farm.must("cluster", "wait")
    farm.stop("b")
    if not control:
        farm.wipe("b")
    farm.start("b")
    farm.must("cluster", "wait")
    if (leader := farm.leaders()[0]) == "b":
        raise Inconclusive("b leads")
    say(f"c has moved, b is back, {leader} leads, and status says {farm.status()['health']}")
    time.sleep(2)
    farm.heal()
    for it in "b", "c":
        for other in "a", "new", "client":
            farm.cut(it, other)
    old.send_signal(signal.SIGCONT)
    say("the old machine wakes, on b's side of a partition")
    time.sleep(20)
    confirmed = {submit() for _ in range(5)}
    for job in confirmed:
        farm.must("join", job, timeout=30)
    say("five jobs were accepted and joined on a's side")
    farm.kill("c")
    farm.heal()
    time.sleep(15)
    lost = confirmed - {it["job"] for it in farm.must("jobs", timeout=30)["jobs"]}
    if not lost:
        return 0, "HELD: every accepted job is there"
    code, out, _ = farm.kiln("join", min(lost), timeout=10)
    if code_of(out) != "unknown_task":
        raise Inconclusive(out)
    return 1, f"BUG: {len(lost)} jobs that were joined are gone, and `join` gives unknown_task"


BridgedFarm.show(run)
