"""Farms whose shard is changing its replicas."""

import json
import os
import shutil
import signal
import threading
import time

from .base import Inconclusive, now, say, sh, until
from .farm import WASM, BridgedFarm, code_of, machines


class DrainingFarm(BridgedFarm):
    """Three replicas, one of which is to be drained, and a spare."""

    def set_up(self):
        """Returns the leader, the replica that stays, the one to drain and the spare."""
        self.up(machines("abcd"), "--shards", 1, "--replicas", 3)
        self.tool = self.must("put", self.file(WASM))["handle"]
        for _ in range(20):
            self.submit(os.urandom(1000).hex())
        leader, old = self.leaders()[0], self.members()
        (stays, drained), (new,) = [it for it in old if it != leader], set("abcd") - set(old)
        say(f"{leader} leads, {stays} stays, {drained} is drained, {new} is the spare")
        time.sleep(4)
        return leader, stays, drained, new

    def call(self, tag):
        return self.tool, "_start", json.dumps([tag]), "[]", "null", "[]"

    def submit(self, tag):
        return self.job(*self.call(tag))

    def members(self):
        return next(iter(self.replicas(5)), [])

    def back_up(self, name):
        self.signal(signal.SIGSTOP, name)
        sh("cp", "-a", self.path(name, "data"), self.path("backup"))
        self.signal(signal.SIGCONT, name)

    def restore(self, name):
        self.wipe(name)
        os.rename(self.path("backup"), self.path(name, "data"))

    def begin_drain(self, leader, drained, new):
        """Returns while the spare catches up. Its link is slow until `speed_up`, which leaves time for a fault."""
        link = ["dev", f"v{self.machine[new]}", "root"]
        sh("tc", "qdisc", "add", *link, "tbf", "rate", "1mbit", "burst", "4kb", "limit", "1mb")
        drain = threading.Thread(target=self.kiln, args=("cluster", "drain", drained), daemon=True)
        drain.start()
        deadline = now() + 30
        while "replacing a replica" not in self.log(leader):
            if now() > deadline:
                raise Inconclusive("the drain did not begin")
            time.sleep(0.003)
        time.sleep(0.07)

    def speed_up(self, new):
        sh("tc", "qdisc", "change", "dev", f"v{self.machine[new]}", "root", "tbf", "rate", "1gbit", "burst", "1mb", "limit", "1mb")

    def pause_in_drain(self):
        """Sets up, backs up the replica that stays, and pauses that as the drain begins. Returns what `set_up` does."""
        leader, stays, drained, new = self.set_up()
        self.back_up(stays)
        time.sleep(2)
        self.begin_drain(leader, drained, new)
        self.signal(signal.SIGSTOP, stays)
        self.speed_up(new)
        return leader, stays, drained, new

    def join_jobs(self):
        jobs = [self.submit(f"job {i}") for i in range(3)]
        say("accepted and joined:", jobs)
        return jobs

    def use_old_disk(self, stays, drained, new, control, wait_s):
        """With the old leader cut off, waits for the change to end, runs jobs, and gives `stays` its backup."""
        self.kill_clients()
        try:
            until("the new leader to end the change", wait_s, lambda: any("erasing a replica" in self.log(it) for it in (new, drained)))
        except Inconclusive:
            say("the change has not ended, so the newcomer is the one to be paused")
        is_undone = "erasing a replica" in self.log(new)
        say("the change was", "undone" if is_undone else "finished", "; replicas:", self.members())
        jobs = self.join_jobs()

        away = drained if is_undone else new
        self.kill(stays)
        self.signal(signal.SIGSTOP, away)
        if not control:
            self.restore(stays)
        self.heal()
        self.start(stays)
        return self.judge(jobs, away)

    def judge(self, jobs, away, timeout=10):
        """Joins the jobs while `away` is paused, and again once it has woken."""
        code, answer, _ = self.kiln("join", jobs[0], timeout=timeout)
        say(f"with {away} paused, join says:", code, str(answer)[:300])
        if code_of(answer) == "unknown_task":
            say("a new job:", self.submit("later"))
        self.signal(signal.SIGCONT, away)
        time.sleep(10)
        if not self.status(5).get("nodes"):
            # Nodes and clients can refuse the stale leader for good, since they have seen a later one.
            say("all four are up, and no command works; restarting all")
            self.stop(*"abcd")
            self.start(*"abcd")
        answers = [self.kiln("join", job, timeout=20) for job in jobs]
        say("with all up:", [code_of(it[1]) for it in answers], self.members(), self.status().get("problems"))
        if all(it[0] == 0 for it in answers) and code_of(answer) != "unknown_task":
            return 0, "HELD: no job was lost"
        if any(code_of(it[1]) == "unknown_task" for it in answers):
            return 1, "BUG: jobs that were accepted and joined are unknown after one old disk"
        raise Inconclusive(str(answers)[:500])


def split_while_growing(farm, control):
    """Splits the farm into a, d and b, c while d catches up. Returns the jobs that b and c then accept."""
    farm.up(machines("abc"), "--shards", 1, "--set=adds_fourth_replica=true")
    if farm.leaders() != ["a"]:
        raise Inconclusive("a does not lead")
    tool, accepted = farm.must("put", farm.file(WASM))["handle"], set()

    def submit(*args, timeout=10):
        code, out, _ = farm.kiln("submit", tool, "_start", json.dumps(args), "[]", "null", "[]", timeout=timeout)
        if code == 0:
            accepted.add(out["job"])

    for _ in range(40):
        submit(os.urandom(1500).hex())
    farm.invite("d", 4)
    farm.procs["b"].send_signal(signal.SIGSTOP)
    shutil.copytree(f"{farm.tmp}/b/data/ledger", f"{farm.tmp}/old")
    farm.procs["b"].send_signal(signal.SIGCONT)
    # A slow link stands in for a large ledger: d takes a second or two to catch up.
    sh("tc", "qdisc", "add", "dev", "v4", "root", "tbf", "rate", "600kbit", "burst", "5k", "latency", "5s")
    farm.start("d")
    deadline = now() + 30
    while "adding a fourth" not in farm.log("a"):
        if now() > deadline:
            raise Inconclusive("no fourth replica was added")
        time.sleep(0.01)
    time.sleep(0.15)
    if control:
        farm.kill("d")
    for m in (2, 3):
        farm.nft(m, "add rule ip f i ip saddr { 192.0.2.1, 192.0.2.4 } drop\n")
    for m in (1, 4):
        farm.nft(m, "add rule ip f i ip saddr { 192.0.2.2, 192.0.2.3 } drop\n")
    say("a and d are cut off from b and c, while d catches up")
    sh("tc", "qdisc", "change", "dev", "v4", "root", "tbf", "rate", "1gbit", "burst", "1m", "latency", "5s")
    time.sleep(5)
    if control:
        farm.start("d")
    accepted.clear()
    for _ in range(3):
        submit()
    if not accepted:
        raise Inconclusive("b and c accepted no job")
    for job in accepted:
        farm.must("join", job, timeout=20)
    say(f"{len(accepted)} jobs were accepted and joined; the leader is {farm.leaders()}")
    return accepted, submit


def verdict(farm, accepted):
    lost = accepted - {it["job"] for it in farm.must("jobs", "--limit", 1000, timeout=30)["jobs"]}
    if not lost:
        return 0, "HELD: every accepted job is there"
    return (
        1,
        f"BUG: {len(lost)} of {len(accepted)} accepted jobs are gone, and `join` gives {code_of(farm.kiln('join', min(lost), timeout=5)[1])}",
    )
