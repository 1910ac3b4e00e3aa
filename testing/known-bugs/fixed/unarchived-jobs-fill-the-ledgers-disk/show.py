"""While one of three nodes' stores is full, finished jobs of a dozen users fill the ledger's disks, and the shard stops for good.

It needs root, to mount small disks in a namespace of its own. In the control, that node has room.
"""

import json
import os
import shutil
import subprocess
import time

from harness.base import Inconclusive
from harness.local import LocalCluster


class SmallDisks(LocalCluster):
    namespaces = ("--mount",)

    def ask(self, *args, limit=60):
        """The command's JSON, or None if it was still waiting after `limit` seconds."""
        done = self.kiln("--json", *args, check=False, limit=limit)
        try:
            return None if done.returncode == 124 else json.loads(done.stdout)
        except ValueError:
            return {"error": {"code": "not_json", "message": (done.stdout + done.stderr)[-300:]}}

    def submit(self, *args):
        answer = self.ask("submit", self.module, *args, limit=120)
        if not answer or "job" not in answer:
            raise Inconclusive(f"the submit failed: {answer}")
        return answer["job"]


def run(cluster, is_control):
    cluster.module = cluster.build()
    disks = [os.path.join(cluster.tmp, f"disk{i}") for i in range(3)]
    try:
        for disk in disks:
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "none", disk], check=True)
        return on_disks(cluster, disks, is_control)
    finally:
        cluster.kill()
        for disk in disks:
            subprocess.run(["umount", "-l", disk])


def on_disks(cluster, disks, is_control):
    folders = [f'--set=n{i}:dir="{disk}/node"' for i, disk in enumerate(disks)]
    settings = ["--set=store.hold_ms=2000", "--set=history.archive_every_ms=3000"]
    settings += [] if is_control else [f"--set=n2:disk_bytes={6 << 20}"]
    cluster.up("--nodes", 3, "--slots", 2, "--shards", 1, "--disk-budget", "180MiB", *settings, *folders)
    cluster.module, filler, pins = cluster.ask("put", cluster.module)["handle"], os.path.join(cluster.tmp, "filler"), []
    for size in [1 << 20] * 6 + [1 << 17] * 10 + [1 << 13] * 15:  # More than n2 has room for, except in the control.
        with open(filler, "wb") as file:
            file.write(os.urandom(size))
        pins.append(cluster.ask("put", filler)["handle"])
    free_mib = lambda: [shutil.disk_usage(disk).free >> 20 for disk in disks]
    waiting, refused = [], []
    for user in range(16):  # One after another, so that only one job runs at a time.
        job = cluster.ask("submit", cluster.module, "gather", 400 if user else 900, "--user", f"u{user}", limit=10)
        answer = job and "job" in job and cluster.ask("join", job["job"], limit=5 if waiting else 15)
        print(f"u{user}: {answer and answer.get('state')}; free MiB {free_mib()}", flush=True)
        if min(free_mib()) <= 5:
            break
        if job and not is_control and "other users' jobs" in str(job.get("error")):
            refused.append(user)  # This must succeed later.
            continue
        if job and job.get("error"):
            return 1, f"BUG: a user who has no other job was refused: {str(job)[:200]}"
        if answer and answer.get("state") != "succeeded":
            return 1, f"BUG: a correct job did not succeed: {str(answer)[:200]}"
        if not answer and job and not is_control and "ledger_space" in str(cluster.ask("why", job["job"], limit=10)):
            waiting.append(job["job"])
        elif not answer:
            break
        time.sleep(1)
    else:
        return once_there_is_room(cluster, pins, waiting, refused, free_mib)
    if min(free_mib()) > 5:
        raise Inconclusive(f"a job did not end, with {free_mib()} MiB free")
    time.sleep(10)
    unpinned = cluster.ask("--timeout", "15s", "unpin", pins[0], limit=30)
    deleted = cluster.ask("--timeout", "10s", "delete", "--all", "--user", "u0", limit=20)
    if all(not it or it.get("error") for it in (unpinned, deleted)):
        return 1, f"BUG: the ledger filled the disks at job {user + 1}, and neither `unpin` nor `delete` works: {str(unpinned)[:200]}"
    return 1, f"BUG: the ledger filled the disks at job {user + 1}, though the shard came back"


def once_there_is_room(cluster, pins, waiting, refused, free_mib):
    """Unpins and deletes what is in the way. Each command must work, and each job that waited or was refused must then succeed."""

    def failure(*args):
        answer = cluster.ask(*args)
        return (answer is None or answer.get("error")) and f"BUG: `{args[0]}` does not work: {str(answer)[:200]}"

    finished = [it["job"] for it in cluster.ask("jobs", "-n", 100)["jobs"] if it["job"] not in waiting]
    for command in [("unpin", it) for it in pins] + [("delete", it) for it in finished]:
        if line := failure(*command):
            return 1, line
    count, deadline = len(waiting) + len(refused), time.monotonic() + 120
    while waiting:  # Their records may not fit in the store either.
        if time.monotonic() > deadline or min(free_mib()) <= 5:
            return 1, f"BUG: {len(waiting)} jobs still wait, with {free_mib()} MiB free"
        for job in cluster.ask("jobs", "-n", 100)["jobs"]:
            if job["job"] in waiting and job["state"] != "running":
                if job["state"] != "succeeded":
                    return 1, f"BUG: a job that waited for room has {job['state']}"
                waiting.remove(job["job"])
                if line := failure("delete", job["job"]):
                    return 1, line
        time.sleep(1)
    for user in refused:
        job = cluster.submit("gather", 400, "--user", f"u{user}")
        if line := failure("join", job) or failure("delete", job):
            return 1, line
    return 0, f"HELD: no disk was filled and every job succeeded, {count} of them only once others had been deleted"


SmallDisks.show(run)
