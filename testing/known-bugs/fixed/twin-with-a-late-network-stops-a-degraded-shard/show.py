"""A copy of a node starts 5 s before its network, while another replica is down. It makes way, but joins all the same, and the serving process exits once the copy is stopped.

In the control, the copy's network is up from the start.
"""

import shutil
import signal
import time

from harness.base import say
from harness.farm import WASM, BridgedFarm, code_of


def run(farm, control):
    farm.up({"a": 1, "b": 2, "c": 3}, "--shards", 1)
    tool = farm.must("put", farm.file(WASM))["handle"]

    def submit():
        return code_of(farm.kiln("submit", tool, "_start", "[]", "[]", "null", "[]", timeout=15)[1]) or "a job"

    farm.signal(signal.SIGSTOP, "c")
    shutil.copytree(f"{farm.tmp}/c", f"{farm.tmp}/copy")
    farm.signal(signal.SIGCONT, "c")
    farm.readdress("copy", 7)
    farm.kill("b")
    for name in [] if control else "abc":
        farm.cut(name, "copy")
    farm.start("copy")
    time.sleep(5)
    farm.heal()
    time.sleep(8)
    if "may be a copy" not in farm.log("copy"):
        return 1, "BUG: the copy started"
    say("the copy has refused to start; submit gives", submit(), farm.status().get("problems"))
    farm.stop("copy")
    say("the copy has been stopped, as status advises")
    time.sleep(15)
    if (code := farm.procs["c"].poll()) is not None:
        say(f"c exited with {code}, and is started again as its unit would")
        farm.start("c")
        time.sleep(3)
    if (answer := submit()) == "a job":
        return 0, "HELD: the shard carried on"
    return 1, f"BUG: the shard stopped, and submit gives {answer}"


BridgedFarm.show(run)
