"""A copy of a whole farm takes over the original's shards.

In the control, the copy is not started.
"""

import os
import shutil
import time

from harness.base import Inconclusive
from harness.farm import Farm, code_of, machines


def run(farm, control):
    farm.up(machines("abcdef"), "--shards", 1)
    farm.must("cluster", "wait")
    farm.stop(*"abcdef")
    copies = [f"copy-{it}" for it in "abcdef"]
    for machine, (name, copy) in enumerate(zip("abcdef", copies), 11):
        shutil.copytree(f"{farm.tmp}/{name}", f"{farm.tmp}/{copy}")
        farm.readdress(copy, machine)
    farm.start(*"abcdef")
    farm.must("cluster", "wait")

    def put(number):
        with open(f"{farm.tmp}/{number}", "wb") as file:
            file.write(os.urandom(1_000_000))
        return farm.must("put", f"{farm.tmp}/{number}")["handle"]

    handles = [put(it) for it in range(8)]
    if not control:
        farm.start(*copies)
    time.sleep(30)
    status = farm.kiln("status", timeout=20)[1]
    if status.get("health") == "unavailable" and not control:
        return 1, f"BUG: the original is unavailable: {status['problems']}"
    addresses = [it["address"] for it in status["nodes"]]
    taken = sum(farm.address[copy] in addresses for copy in copies)
    answers = [farm.kiln("get", it, "-o", f"{farm.tmp}/{it}", timeout=8) for it in handles]
    lost = [code_of(out) for code, out, _ in answers if code != 0]
    if taken:
        return 1, f"BUG: {taken} copies took the places of the original's nodes, and {len(lost)} of 8 confirmed puts cannot be read: {lost}"
    if lost:
        raise Inconclusive(lost)
    return 0, "HELD: the original has all its nodes, and every put can be read"


Farm.show(run)
