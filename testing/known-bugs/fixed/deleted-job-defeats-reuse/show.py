"""A cached result is not reused if its job was deleted just after it ended.

In the control, the first upload stays pinned.
"""

import contextlib
import glob
import os

from harness.base import Inconclusive, has_bytes, until
from harness.local import LocalCluster

GUEST = """
use kiln::{Result, Tree};
#[kiln::task(caps(read, write), cache)]
async fn wrap(tree: Tree) -> Result<Tree> { Tree::from_paths([("file", tree.file("a").await?)]) }
"""


def is_reused(farm, module, control):
    data = os.urandom(1_000_000)
    put = lambda path: farm.json("put", path)["handle"]
    is_stored = lambda: has_bytes(glob.glob(f"{farm.dir}/**/store/packs-v*/*", recursive=True), data[:32])
    farm.write("in/a", data)
    farm.write("in/b", os.urandom(25_000).hex())
    first = put("in")
    put("in/b")  # This keeps the upload's pack, which is then pruned instead of being archived whole.
    farm.kiln("delete", farm.run(module, "wrap", first)["job"])
    until("the upload to be in a pack", 50, is_stored)
    if not control:
        farm.kiln("unpin", first)
        # A collector that met the job before it was deleted may keep the upload. The bug then does not show.
        with contextlib.suppress(Inconclusive):
            until("the upload to be pruned", 50, lambda: not is_stored(), every=0.2)
    farm.write("in/b", "other")
    return farm.run(module, "wrap", put("in"))["tasks_reused"] == 1


def run(farm, control):
    module = farm.build(GUEST)
    settings = ["--set=store.hold_ms=1500", "--set=history.archive_every_ms=3600000"]
    farm.up("--nodes", 3, "--slots", 2, "--memory", "1GiB", "--disk-budget", "1GiB", *settings)
    # Now and then a round finds the result all the same.
    for number in 1, 2, 3:
        if not is_reused(farm, module, control):
            return 1, f"BUG: the task ran again in round {number}"
    return 0, "HELD: the result was reused in each of three rounds"


LocalCluster.show(run)
