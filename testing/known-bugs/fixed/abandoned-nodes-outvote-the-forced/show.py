"""Two of four replicas are forced. The other two return as one of the first gets an old disk and one is paused, and jobs are lost.

In the control, the two return one at a time while the shard has a leader.
"""

import os
import re
import shutil
import signal
import time

from harness.base import Inconclusive, say, until
from harness.farm import WASM, BridgedFarm, code_of, machines


def run(farm, control):
    farm.up(machines("abcd"), "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]

    def submit(seconds=10):
        return farm.kiln("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=seconds)[1].get("job")

    def listed():
        return {it["job"] for it in farm.must("jobs", "--limit", 1000, timeout=30)["jobs"]}

    farm.must("join", until("a first job", 30, submit))
    farm.signal(signal.SIGSTOP, "a")
    shutil.copytree(f"{farm.tmp}/a/data/ledger", f"{farm.tmp}/old")
    farm.signal(signal.SIGCONT, "a")
    farm.kill("c", "d")
    time.sleep(4)
    code, forced, said = farm.kiln("cluster", "force-recover", "a", "b", timeout=10)
    if code != 0:
        raise Inconclusive(forced)
    if forced.get("fence") != ["c", "d"] or "Stop those nodes" not in said:
        return 1, "BUG: the operator was not asked to fence c and d"
    accepted = {until("a job", 20, submit) for _ in range(3)}
    for job in accepted:
        farm.must("join", job, timeout=20)
    say(f"a and b were forced, and {len(accepted)} jobs were accepted and joined")
    # The control fences them as it was asked to. Otherwise they may accept doomed jobs, but must erase nothing.
    for name in "cd" if control else "":
        shutil.rmtree(f"{farm.tmp}/{name}/data")

    say("now b is paused, a gets its old disk, and c and d are up")
    farm.signal(signal.SIGSTOP, "b")
    farm.kill("a")
    shutil.rmtree(f"{farm.tmp}/a/data/ledger")
    os.rename(f"{farm.tmp}/old", f"{farm.tmp}/a/data/ledger")
    farm.start(*"acd")
    job = submit(20)
    say("with b paused, a job was", "accepted" if job else "not accepted")
    if job and control:
        return 1, "BUG: a job was accepted without b, although c and d had been fenced"
    farm.signal(signal.SIGCONT, "b")
    time.sleep(6)
    say("problems:", farm.status(10).get("problems"))
    # a's old disk has cost the new generation one of its two replicas, so it is forced again.
    code, forced, _ = farm.kiln("cluster", "force-recover", "b", timeout=10)
    if named := re.search(r"--accept-loss ([^`]*)`", str(forced)):
        if control:
            return 1, "BUG: something is at risk, although c and d had been fenced"
        farm.must("cluster", "force-recover", "b", "--accept-loss", named[1])
    if not (lost := accepted - listed()):
        return 0, "HELD: every accepted job is there"
    return (
        1,
        f"BUG: {len(lost)} of {len(accepted)} accepted jobs are gone, and `join` gives {code_of(farm.kiln('join', min(lost), timeout=5)[1])}",
    )


BridgedFarm.show(run)
