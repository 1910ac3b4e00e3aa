"""When nodes stand still in turn, as on a starved machine, a healthy one is taken for lost and its finished task runs again.

In the control, only the replicas stand still.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.base import Inconclusive, now
from harness.crowded import CrowdedCluster

LONGEST_STALL_S = 15
# A WASI command that sleeps for 2 s and prints 1 MiB of random bytes. A result of that size needs a copy on another node.
PRINT = bytes.fromhex(
    "0061736d0100000001120360000060047f7f7f7f017f60027f7f017f026c0316776173695f736e617073686f745f70726576696577310b706f6c6c5f6f6e656f"
    "6666000116776173695f736e617073686f745f70726576696577310866645f7772697465000116776173695f736e617073686f745f70726576696577310a7261"
    "6e646f6d5f6765740002030201000503010011071302066d656d6f72790200065f737461727400030a4f014d004110410136020041184280a8d6b90737030041"
    "0041c000410141f80010001a418002418080c00010021a418001418002360200418401418080c0003602004101418001410141f80010011a0b"
)


def send(nodes: list[subprocess.Popen], number: signal.Signals) -> None:
    for node in nodes:
        node.send_signal(number)
        if number == signal.SIGSTOP:
            os.waitpid(node.pid, os.WUNTRACED)


def count(farm: CrowdedCluster, event: str) -> int:
    return Path(farm.path("trace")).read_text().count(f'"event":"{event}"')


def awaits_a_node(farm: CrowdedCluster) -> bool:
    job = farm.json("jobs")["jobs"][0]["job"]
    return farm.json("tasks", job)["tasks"][0]["state"] == "queued"


def run(farm: CrowdedCluster, control: bool) -> tuple[int, str]:
    *replicas, worker = farm.set_up("--nodes 4 --shards 1 --replicas 3 --slots 0 --set n3:slots=1", ["n0", "n1", "n2", "n3"]).values()
    module = farm.write("print.wasm", PRINT)
    for _ in range(3):
        starts, stops, offers = (count(farm, it) for it in ("start", "stop", "offer"))
        command = ThreadPoolExecutor().submit(farm.kiln, "exec", "--no-cache", module)
        farm.events("start", starts + 1)
        send(replicas, signal.SIGSTOP)
        farm.events("stop", stops + 1)
        if not control:
            send([worker], signal.SIGSTOP)
        # If this script was itself held up, the result is stored already.
        was_in_time = count(farm, "offer") == offers
        send(replicas, signal.SIGCONT)
        began = now()
        if was_in_time and not control:
            while now() - began < LONGEST_STALL_S and not awaits_a_node(farm):
                time.sleep(0.2)
        send([worker], signal.SIGCONT)
        stall_s = now() - began
        command.result()
        if was_in_time:
            runs = count(farm, "start") - starts
            return int(runs > 1), f"runs of a task whose node stood still for {stall_s:.1f} s after it had finished: {runs}"
    raise Inconclusive("the task always finished before the replicas were stopped")


CrowdedCluster.show(run)
