"""A job needs sixteen times its user's quota, and goes on after its first `over_quota`. The control stops there."""

from harness.base import Inconclusive
from harness.local import LocalCluster

PROMPT_S = 45


def run(cluster: LocalCluster, control: bool) -> tuple[int, str]:
    guest = cluster.build()
    cluster.up("--nodes", 3, "--slots", 2, "--memory", "2GiB", "--disk-budget", "2GiB")
    cluster.kiln("cluster", "add-user", "ada", "-o", cluster.path("ada"))
    cluster.kiln("quota", "ada", "60MB")
    job = cluster.json("submit", guest, "release", "false" if control else "true", user="ada")["job"]
    done = cluster.kiln("join", job, user="ada", check=False, limit=PROMPT_S)
    if "storage quota" in done.stderr:
        return 0, "HELD: it failed for its quota"
    why = cluster.kiln("why", job).stdout
    if done.returncode != 124 or "quota" not in why:
        raise Inconclusive(done.stderr[-500:] + why)
    return 1, f"BUG: it still waits for its quota after {PROMPT_S} s"


LocalCluster.show(run)
