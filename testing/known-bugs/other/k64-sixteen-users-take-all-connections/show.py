"""Sixteen users who each keep to their limit on connections leave none for a seventeenth.

The control has fifteen.
"""

import resource
from concurrent.futures import ThreadPoolExecutor

from harness.base import Inconclusive
from harness.local import LocalCluster
from harness.wire import Wire

USER_CONNECTIONS = 512


def connect(credential: str, node: dict) -> list[Wire]:
    """Opens as many idle connections as one user may have."""
    return [Wire(credential, node["address"], node["wire_version"]) for _ in range(USER_CONNECTIONS)]


def run(farm: LocalCluster, control: bool) -> tuple[int, str]:
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if descriptors < 12_000:
        raise Inconclusive("with so few descriptors, a node closes idle connections first")
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    farm.up("--nodes", 1, "--shards", 1, "--slots", 1)
    node = farm.json("status")["nodes"][0]
    users = [f"user{it}" for it in range(15 if control else 16)]
    for user in [*users, "late"]:
        farm.kiln("cluster", "add-user", user, "-o", farm.path(user))
    with ThreadPoolExecutor(4) as pool:
        held = list(pool.map(lambda user: connect(farm.path(user, "credential.pem"), node), users))
    done = farm.kiln("--json", "--timeout", "3s", "jobs", user="late", check=False)
    said = " ".join((done.stdout or done.stderr).split())
    if done.returncode and "too_many_connections" not in said:
        raise Inconclusive(said)
    return int(done.returncode != 0), f"beside {sum(map(len, held))} idle connections, another user's `kiln jobs` said: {said}"


LocalCluster.show(run)
