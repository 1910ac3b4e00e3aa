"""A busy shard's leader is cut off just as it undoes a drain. Its link returns for a moment, and the new leader takes it for a witness
although the undo is still in its log. One old disk then loses joined jobs. In the control the link stays until it has caught up.
"""

import os
import signal
import threading
import time

from harness.base import Inconclusive, now, say, sh, until
from harness.membership import DrainingFarm


def run(farm, control):
    leader, stays, drained, new = farm.pause_in_drain()
    # The joint membership is committed, and the leader waits 5 s for `stays`. Users submit jobs meanwhile.
    joint, accepted = now(), []

    def work():
        if farm.kiln("submit", *farm.call(os.urandom(30_000).hex()))[0] == 0:
            accepted.append(1)

    time.sleep(0.3)
    for _ in range(110):
        threading.Thread(target=work, daemon=True).start()
        time.sleep(0.028)
    time.sleep(max(0, joint + 4.3 - now()))

    # It is cut off just before it goes back to the old voters, so only its own log has that undo.
    def plug(state):
        sh("ip", "link", "set", f"v{farm.machine[leader]}", *(["master", "br0"] if state else ["nomaster"]))

    plug(False)
    say(f"{leader} is cut off, after {len(accepted)} submits in the joint membership")
    if len(accepted) < 50:
        raise Inconclusive("this machine submitted too few jobs in time")
    time.sleep(1.5)
    farm.kill_clients()
    farm.signal(signal.SIGCONT, stays)
    until("a new leader", 40, lambda: farm.leaders() not in ([], [None], [leader]))
    time.sleep(1.5)

    def has_ended():
        return "erasing a replica" in farm.log(drained)

    say(farm.leaders(), "leads; replicas:", farm.members())

    # The old leader returns for a moment. Its link is slow meanwhile, which leaves time to cut it while it catches up.
    link = ["dev", f"v{farm.machine[leader]}", "root"]
    sh("tc", "qdisc", "add", *link, "tbf", "rate", "1mbit", "burst", "4kb", "limit", "1mb")
    plug(True)
    deadline = now() + 30
    while not has_ended() and now() < deadline:
        time.sleep(0.01)
    say("the change has", "ended" if has_ended() else "not ended")
    if control:
        time.sleep(15)
    plug(False)
    sh("tc", "qdisc", "del", *link)
    say(f"{leader} is cut off again; replicas:", farm.members())
    jobs = farm.join_jobs()

    # The one bad disk.
    farm.kill(stays)
    farm.signal(signal.SIGSTOP, new)
    farm.restore(stays)
    # What was on its way to the old leader must not arrive after all, so its machine restarts, with its own disk.
    farm.kill(leader)
    plug(True)
    farm.start(stays, leader)
    return farm.judge(jobs, new, timeout=15)


DrainingFarm.show(run)
