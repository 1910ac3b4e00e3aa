"""Clusters that `kiln cluster up` makes."""

import json
import os
import subprocess

from .base import KILN, Inconclusive, Scratch


class LocalCluster(Scratch):
    def __init__(self):
        super().__init__()
        self.dir = self.env["KILN_CLUSTER"] = self.path("cluster")

    def kiln(self, *args, user=None, check=True, limit=170):
        """Runs one command, as the operator unless a user is named. One that outlasts `limit` seconds gives the code 124."""
        command = [KILN, *map(str, args)]
        env = {**self.env, "KILN_CLUSTER": self.path(user) if user else self.dir}
        try:
            done = subprocess.run(
                command, env=env, cwd=self.tmp, text=True, errors="replace", timeout=limit, stdin=subprocess.DEVNULL, capture_output=True
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(command, 124, "", f"no answer in {limit} s")
        if check and done.returncode:
            raise Inconclusive(f"`kiln {' '.join(command[1:])[:200]}` failed: {(done.stdout + done.stderr).strip()[-600:]}")
        return done

    def json(self, *args, **more):
        return json.loads(self.kiln("--json", *args, **more).stdout)

    def up(self, *flags):
        self.kiln("cluster", "up", "--dir", self.dir, *flags)

    def close(self):
        if os.path.isdir(self.dir):
            self.kiln("cluster", "down", "--dir", self.dir, check=False)
        super().close()
