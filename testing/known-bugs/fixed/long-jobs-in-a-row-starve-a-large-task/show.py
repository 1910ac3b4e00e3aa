"""A large task of 4 s never runs while another user runs jobs of 8 s, one after another.

In the control, the other user's tasks belong to one job.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.base import Inconclusive, now
from harness.farm import Farm, machines


def run(farm, control):
    module = farm.build()
    farm.up(machines("abc"), "--shards", 1, f"--set=memory_bytes={256 << 20}", "--set=a:slots=0", "--set=b:slots=0", "--set=c:slots=4")
    farm.must("cluster", "wait")
    module = farm.must("put", module)["handle"]
    submit = lambda user, mib, script: farm.must("submit", module, "act", script, 0, "--user", user, "--memory", f"{mib}MiB")["job"]
    task, done, ended = "hold 110 work 8000", [], []

    def stream():
        if control:
            submit("bob", 16, f"spawn 1 - 120 [ {task} ] all 0 " * 40)
        while not done and not control:
            ended.append(farm.must("join", submit("bob", 120, task)))

    with ThreadPoolExecutor(1) as pool:
        try:
            pool.submit(stream)
            time.sleep(3)
            job, began = submit("ada", 240, "hold 230 work 4000"), now()
            code, out, _ = farm.kiln("join", job, limit=170)
        finally:
            done.append(True)
    if code == 0:
        return 0, f"HELD: the large task ended within {now() - began:.0f} s"
    if code is not None:
        raise Inconclusive(out)
    farm.must("join", job, limit=40)  # it runs once the others stop
    return 1, f"BUG: a task of 4 s had not ended after 170 s, in which {len(ended)} jobs of 8 s did; it ran when they stopped"


Farm.show(run)
