#!/usr/bin/env python3
"""Upgrades a busy cluster from one build to another, kills nodes before and midway, and checks that nothing is lost.

Usage: under_load.py OLD_KILN NEW_KILN [SEED]

It needs both builds, so CI does not run it. Run it before a release.
"""

import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from make_cluster import Recording, is_alive, wait_until

NODES = [f"n{index}" for index in range(5)]
CLIENT_COUNT = 4


@dataclass
class Build:
    """One upload and one job, as far as the cluster has confirmed them."""

    name: str
    text: str
    tree: str
    job: Optional[str] = None
    result: Optional[str] = None


class Upgrade:
    def __init__(self, old: Path, new: Path, root: Path, seed: int) -> None:
        self.old, self.new, self.root = Recording(old, root), Recording(new, root), root
        self.client, self.random = self.old, random.Random(seed)
        self.builds: list[Build] = []
        self.is_over = False
        self.pids: dict[str, int] = {}

    def submit_builds(self, client: int) -> None:
        for number in range(10**9):
            if self.is_over:
                return
            name, text = f"{client}-{number}", os.urandom(20_000).hex()
            (self.root / "files" / name).mkdir(parents=True)
            (self.root / "files" / name / "a").write_text(text)
            kiln = self.client.kiln
            try:
                build = Build(name, text, kiln("put", f"files/{name}", "--timeout", "3s")["handle"])
                self.builds.append(build)
                call = ["tasks.wasm", "report", build.tree, '["a","a","a"]', "false"]
                build.job = kiln("submit", *call, "--timeout", "3s")["job"]
                if number % 2:
                    build.result = kiln("join", str(build.job), "--timeout", "3s")["result"]
            except RuntimeError:
                # What was not confirmed is not promised.
                time.sleep(0.1)

    def check(self, build: Build) -> None:
        self.new.kiln("get", build.tree, "-o", f"files/{build.name}-got")
        assert (self.root / f"files/{build.name}-got/a").read_text() == build.text, build.name
        if build.job:
            ended = self.new.kiln("join", build.job)
            # A job that was live at the upgrade has the children of two tries.
            assert build.result in (None, ended["result"]) and 4 <= ended["tasks"] <= 7, ended
            for handle, expected in (ended["result"], build.text.upper() * 3), (ended["log"], "reported"):
                self.new.kiln("get", handle, "-o", f"files/{build.name}-{handle}")
                assert expected in (self.root / f"files/{build.name}-{handle}").read_text(), ended

    def start(self, release: Recording, name: str) -> "subprocess.Popen[bytes]":
        command = [str(release.binary), "node", "--config", str(self.root / f"cluster/config/{name}/node.toml")]
        with open(self.root / f"cluster/logs/{name}.log", "a") as log:
            node = subprocess.Popen(command, stdout=log, stderr=log)
        self.pids[name] = node.pid
        return node

    def stop(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        os.kill(self.pids[name], how)
        wait_until(lambda: not is_alive(self.pids[name]))

    def wait_for_builds(self, count: int) -> None:
        def joined() -> int:
            return sum(it.result is not None for it in self.builds)

        goal = joined() + count
        wait_until(lambda: joined() >= goal)

    def replace_nodes(self) -> None:
        absent, *others = self.random.sample(NODES, len(NODES))
        self.stop(absent)
        self.wait_for_builds(20)
        ballast = self.old.kiln("submit", "tasks.wasm", "ballast", "300")["job"]
        for name in others:
            self.stop(name, self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        for name in others:
            self.start(self.new, name)
            time.sleep(self.random.random())
            self.stop(name)
            self.start(self.new, name)
        self.client = self.new
        for name in self.random.choices(others, k=3):
            time.sleep(self.random.random() / 2)
            self.stop(name)
            self.start(self.new, name)
        self.wait_for_builds(20)
        assert 301 <= self.new.kiln("join", ballast)["tasks"] <= 601
        # The absent node then needs a snapshot in the new format.
        for _ in range(8):
            self.new.kiln("run", "tasks.wasm", "ballast", "100", "--no-fetch")
        self.start(self.new, absent)
        self.wait_for_builds(20)

    def run(self) -> None:
        shape = "--nodes 5 --slots 2 --shards 2 --replicas 4 --memory 1GiB --disk-budget 5GiB".split()
        made = self.old.kiln("cluster", "up", *shape, "--set=history.archive_every_ms=2000")
        self.pids = {it["name"]: it["pid"] for it in made["nodes"]}
        facts = self.old.fill("ada")
        clients = [threading.Thread(target=self.submit_builds, args=[it]) for it in range(CLIENT_COUNT)]
        for client in clients:
            client.start()
        try:
            self.old.kiln("run", "tasks.wasm", "ballast", "200", "--no-fetch")
            self.wait_for_builds(40)
            self.replace_nodes()
        finally:
            self.is_over = True
            for client in clients:
                client.join()
        self.new.kiln("cluster", "wait", *NODES)
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(self.check, self.builds))
        self.new.kiln("cancel", self.new.kiln("tasks", facts["live"][0])["tasks"][-1]["task"])
        assert self.new.kiln("join", facts["live"][0])["tasks"] in (4, 7)
        # The old client marked this output folder.
        call = ["tasks.wasm", "report", "files/ada", '["a","b"]', "false", "-o", "outputs/ada"]
        # No result from before random bytes were secret is reused, so only the second run reuses any.
        self.new.kiln("run", *call, user="users/ada")
        assert self.new.kiln("run", *call, user="users/ada")["tasks_reused"] == 2
        self.stop("n0")
        assert self.start(self.old, "n0").wait(30) != 0, "the old release opened an upgraded folder"
        print(f"{len(self.builds)} uploads and {sum(bool(it.job) for it in self.builds)} jobs are whole")


def main() -> None:
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    old, new = (Path(it).resolve() for it in sys.argv[1:3])
    with tempfile.TemporaryDirectory() as root:
        upgrade = Upgrade(old, new, Path(root).resolve(), int(sys.argv[3]) if sys.argv[3:] else 0)
        upgrade.old.build_tasks()
        try:
            upgrade.run()
        except BaseException:
            for log in sorted(Path(root).glob("cluster/logs/*")):
                print(log.name, *log.read_text().splitlines()[-25:], sep="\n")
            raise
        finally:
            upgrade.new.kiln("cluster", "down")


if __name__ == "__main__":
    main()
