#!/usr/bin/env python3
"""Upgrades a busy cluster to the next release node by node, kills one midway, and checks that no command fails.

Usage: rolling.py OLD_KILN NEW_KILN [SEED]

Old clients work throughout, and new ones from the time that the replicas are upgraded. It needs both builds, and
root for native commands, so CI does not run it. Run it before a release.
"""

import os
import re
import signal
import subprocess
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Callable

from make_cluster import Recording, is_alive, wait_until
from under_load import Build, Upgrade, main

NODES = [f"n{index}" for index in range(8)]
BUILD_FILE = """\
rule shout
  command = tr a-z A-Z < $in > $out
rule join
  command = cat $in > $out
build b: shout a
build c: join b a
"""


class RollingUpgrade(Upgrade):
    def run_tasks(self, client: Recording, name: str, text: str) -> None:
        build = Build(name, text, client.kiln("put", f"files/{name}")["handle"])
        build.job = client.kiln("submit", "tasks.wasm", "report", build.tree, '["a","a","a"]', "false")["job"]
        build.result = client.kiln("join", str(build.job))["result"]
        client.kiln("get", str(build.result), "-o", f"files/{name}-report")
        assert (self.root / f"files/{name}-report").read_text() == text.upper() * 3
        for view in "tasks", "why":
            client.kiln(view, str(build.job))
        self.builds.append(build)

    def run_commands(self, client: Recording, name: str, text: str) -> None:
        folder = self.root / "files" / name
        (folder / "build.ninja").write_text(BUILD_FILE)
        client.kiln("ninja", "-C", str(folder), "--image", self.image)
        assert (folder / "c").read_text() == text.upper() + text
        copy = ["--dir", f"{folder}::/w", "-o", f"{folder}-out", "/bin/cp", "/w/a", "/w/d"]
        client.kiln("exec", "--image", self.image, *copy)
        assert (self.root / f"files/{name}-out/w/d").read_text() == text

    def keep_busy(self, work: Callable[[Recording, str, str], None], client: Recording) -> int:
        count = 0
        while not self.is_over:
            count += 1
            name, text = os.urandom(6).hex(), os.urandom(20_000).hex()
            (self.root / "files" / name).mkdir(parents=True)
            (self.root / "files" / name / "a").write_text(text)
            work(client, name, text)
        return count

    def restart(self, names: list[str], how: signal.Signals) -> None:
        for name in names:
            os.kill(self.pids[name], how)
        wait_until(lambda: not any(is_alive(self.pids[name]) for name in names))
        for name in names:
            self.start(self.new, name)
        self.new.kiln("cluster", "wait", *names, "--timeout", "2m")

    def run_on(self, node: str) -> None:
        """Other nodes would hide one that can run nothing, so this leaves the scheduler no choice."""
        for client in self.old, self.new:
            text = os.urandom(20_000).hex()
            (self.root / "files" / node).mkdir(exist_ok=True)
            (self.root / "files" / node / "a").write_text(text)
            job = client.kiln("submit", "--label", node, "tasks.wasm", "shout", f"files/{node}", "a")["job"]
            wait_until(partial(self.has_ended, job))
            client.kiln("get", client.kiln("join", job)["result"], "-o", f"files/{job}")
            assert (self.root / "files" / job).read_text() == text.upper()
            copy = ["--dir", f"files/{node}::/w", "-o", f"files/{job}-out", "/bin/cp", "/w/a", "/w/d"]
            client.kiln("exec", "--label", node, "--image", self.image, *copy)
            assert (self.root / f"files/{job}-out/w/d").read_text() == text

    def has_ended(self, job: str) -> bool:
        return self.new.kiln("tasks", job)["tasks"][0]["state"] in ("succeeded", "failed")

    def upgrade_workers(self, workers: list[str]) -> None:
        for done, name in enumerate(workers):
            self.wait_for_builds(10)
            versions = {it["name"]: it["wire_version"] for it in self.new.kiln("status")["nodes"]}
            assert {it for it in NODES if versions[it] < max(versions.values())} == set(workers[done:]), versions
            if done == len(workers) // 2:
                self.restart([self.new.kiln("status")["shards"][0]["leader"]], signal.SIGKILL)
                self.stop(workers[-1])
                self.start(self.old, workers[-1])
                self.new.kiln("cluster", "wait", workers[-1], "--timeout", "2m")
            self.run_on(name)
            self.restart([name], signal.SIGTERM)

    def run(self) -> None:
        shape = "--nodes 8 --slots 2 --shards 1 --replicas 3 --memory 8GiB --disk-budget 60GiB --native".split()
        shape += [f'--set={it}:labels=["{it}"]' for it in NODES]
        self.pids = {it["name"]: it["pid"] for it in self.old.kiln("cluster", "up", *shape)["nodes"]}
        self.image = self.make_image()
        replicas = [it["node"] for it in self.old.kiln("status")["shards"][0]["replicas"]]
        workers = [it for it in self.random.sample(NODES, len(NODES)) if it not in replicas]
        kinds = self.run_tasks, self.run_commands
        with ThreadPoolExecutor() as pool:
            loads: list[Future[int]] = [pool.submit(self.keep_busy, it, self.old) for it in kinds]
            try:
                self.wait_for_builds(20)
                self.restart(replicas, signal.SIGTERM)
                loads += [pool.submit(self.keep_busy, it, self.new) for it in kinds]
                self.upgrade_workers(workers)
                self.wait_for_builds(20)
            finally:
                self.is_over = True
                counts = [it.result() for it in loads]
            list(pool.map(self.check, self.builds))
        assert all(counts), counts
        wait_until(lambda: all(it.kiln("status")["health"] == "healthy" for it in (self.old, self.new)))
        print(f"no command failed; rounds of tasks and of commands, by old clients and then new: {counts}")

    def make_image(self) -> str:
        """Stores the few programs that the commands run, with their libraries."""
        programs = ["/bin/sh", "/bin/cp", "/bin/cat", "/usr/bin/tr"]
        libraries = re.findall(r"(/\S+) \(", subprocess.check_output(["ldd", *programs], text=True))
        (self.root / "image").mkdir()
        subprocess.run(["cp", "--parents", "-L", *programs, *set(libraries), self.root / "image"], check=True)
        return str(self.old.kiln("put", "image")["handle"])


if __name__ == "__main__":
    main(RollingUpgrade, __doc__)
