"""A job's tasks each write a temporary blob that fits in the quota, and keep nothing. The control has fewer tasks."""

from harness.base import Inconclusive
from harness.local import LocalCluster


def run(cluster: LocalCluster, control: bool) -> tuple[int, str]:
    guest = cluster.build()
    cluster.up("--nodes", 3, "--slots", 2, "--memory", "2GiB", "--disk-budget", "2GiB", "--set=store.hold_ms=10000")
    cluster.kiln("cluster", "add-user", "ada", "-o", cluster.path("ada"))
    cluster.kiln("quota", "ada", "30MiB")
    done = cluster.kiln("run", "--no-fetch", guest, "many", 12 if control else 24, 20, user="ada", check=False)
    said = [line for line in done.stderr.splitlines() if line.startswith(("failed", "succeeded", "error"))]
    if done.returncode == 0:
        return 0, f"HELD: {said}"
    if "storage quota" not in done.stderr:
        raise Inconclusive(done.stderr[-500:])
    return 1, f"BUG: {said}"


LocalCluster.show(run)
