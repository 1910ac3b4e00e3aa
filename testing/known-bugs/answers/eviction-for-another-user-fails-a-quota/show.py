#!/usr/bin/env python3
"""Another user's use of memory makes a task that fits its quota fail with over_quota.

    show.py KILN [--control]     Exit: 1 the bug shows, 0 the promise held, 2 the run proved nothing.

In the control, the other user's tasks are small.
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
    cluster.up("--nodes", 1, "--slots", 4, "--memory", "256MiB", "--disk-budget", "2GiB")
    cluster.tool("--cluster", cluster.dir, "quota", "ada", "64MiB")
    cluster.ask("join", cluster.submit("other", 1, 0, "--user", "bob"))  # Has the module compiled.
    job = cluster.submit("cook", 210, "--user", "ada")
    for _ in range(2):
        time.sleep(5)
        cluster.ask("join", cluster.submit("other", 1 if is_control else 120, 1, "--user", "bob"))
    answer = cluster.ask("join", job)
    fates = [it["fate"] for it in cluster.tasks(job)[0]["attempts"]]
    if answer and "quota" in str(answer.get("error")):
        return 1, f"BUG: a task that writes 40 MiB of a quota of 64 failed, after attempts {fates}: {answer['error']['message'][:150]}"
    if not answer or answer.get("error"):
        raise Inconclusive(f"the job gave {answer}")
    return 0, f"HELD: the job succeeded, after attempts {fates}"


if __name__ == "__main__":
    run(show)
