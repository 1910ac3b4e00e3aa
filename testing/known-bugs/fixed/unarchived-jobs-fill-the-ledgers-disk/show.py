#!/usr/bin/env python3
"""While one of three nodes' stores is full, finished jobs of a dozen users fill the ledger's disks, and the shard stops for good.

    show.py KILN [--control]     Exit: 1 the bug shows, 0 the promise held, 2 the run proved nothing.

It needs root, to mount small disks in a namespace of its own. In the control, that node has room.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time


class Inconclusive(Exception):
    pass


class Cluster:
    """A cluster on this machine, in a temporary folder of its own."""

    def __init__(self, kiln):
        self.kiln, self.tmp = os.path.abspath(kiln), tempfile.mkdtemp(prefix="kiln-show-")
        self.dir, self.module = os.path.join(self.tmp, "cluster"), os.path.join(self.tmp, "guest.wasm")

    def tool(self, *args):
        done = subprocess.run([self.kiln, *map(str, args)], capture_output=True, text=True, timeout=900)
        if done.returncode:
            raise Inconclusive(f"kiln {args[0]} failed: {done.stderr.strip()[-300:]!r}")

    def build(self, source):
        project = os.path.join(self.tmp, "guest")
        self.tool("new", project)
        shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), source), os.path.join(project, "src", "lib.rs"))
        self.tool("build", project, "-o", self.module)

    def up(self, *args):
        self.tool("cluster", "up", "--dir", self.dir, *args)

    def ask(self, *args, limit=60):
        """The command's JSON, or None if it was still waiting after `limit` seconds."""
        command = [self.kiln, "--cluster", self.dir, "--json", *map(str, args)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=limit)
        except subprocess.TimeoutExpired:
            return None
        try:
            return json.loads(done.stdout)
        except ValueError:
            return {"error": {"code": "not_json", "message": (done.stdout + done.stderr)[-300:]}}

    def submit(self, *args):
        answer = self.ask("submit", self.module, *args, limit=120)
        if not answer or "job" not in answer:
            raise Inconclusive(f"the submit failed: {answer}")
        return answer["job"]

    def tasks(self, job):
        answer = self.ask("tasks", job)
        if not answer or "tasks" not in answer:
            raise Inconclusive(f"the tasks could not be listed: {answer}")
        return answer["tasks"]

    def until(self, what, holds, limit=60):
        deadline = time.monotonic() + limit
        while time.monotonic() < deadline:
            if found := holds():
                return found
            time.sleep(0.2)
        raise Inconclusive(f"gave up waiting until {what}")

    def pids(self, node=""):
        """The processes of this cluster's nodes, or of one of them."""
        config = os.path.join(os.path.realpath(self.dir), "config", node, "").encode()
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                with open(f"/proc/{pid}/cmdline", "rb") as file:
                    words = file.read().split(b"\0")
            except OSError:
                continue
            if b"node" in words and any(word.startswith(config) for word in words):
                yield int(pid)

    def kill(self, node="", how=signal.SIGKILL):
        for pid in list(self.pids(node)):
            try:
                os.kill(pid, how)
            except ProcessLookupError:
                pass

    def close(self):
        self.kill()
        time.sleep(0.5)
        shutil.rmtree(self.tmp, ignore_errors=True)


def run(show):
    if len(sys.argv) < 2:
        sys.exit("usage: show.py KILN [--control]")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(sys.argv[1])
    try:
        code, line = show(cluster, "--control" in sys.argv[2:])
    except (Inconclusive, subprocess.TimeoutExpired) as reason:
        code, line = 2, f"INCONCLUSIVE: {reason}"
    finally:
        cluster.close()
    print(line)
    sys.exit(code)


def show(cluster, is_control):
    cluster.build("guest.rs")
    disks = [os.path.join(cluster.tmp, f"disk{i}") for i in range(3)]
    try:
        for disk in disks:
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "none", disk], check=True)
        return on_disks(cluster, disks, is_control)
    finally:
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
            refused.append(user)  # An open bug, with a test of its own. The job must succeed later.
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


if __name__ == "__main__":
    if "KILN_SHOW_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "KILN_SHOW_UNSHARED": "1"})
    run(show)
