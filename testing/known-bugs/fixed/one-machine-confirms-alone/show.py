"""An upload is confirmed while only one of a farm's two machines is up.

In the control, the second machine has been removed, so the upload must succeed.
"""

import os
import time

from harness.farm import BridgedFarm


def run(farm: BridgedFarm, control: bool) -> tuple[int, str]:
    farm.up({"a": 1, "b": 1, "c": 1, "d": 2}, "--shards", 1)
    farm.kill("d")
    time.sleep(8)
    if control:
        farm.must("cluster", "remove", "d")
    code, out, _ = farm.kiln("put", farm.file(os.urandom(500_000)), timeout=10)
    if (code == 0) != control:
        return 1, f"BUG: the upload gave {out}"
    problems = farm.status().get("problems")
    if not control:
        farm.start("d")
        farm.must("put", farm.file(os.urandom(500_000)))
    return 0, f"HELD: the upload gave {out}, and status said {problems}"


BridgedFarm.show(run)
