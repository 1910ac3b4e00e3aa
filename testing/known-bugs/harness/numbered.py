"""Farms whose nodes have their own names as labels, for scripts that follow where packs are kept."""

import glob
import json
import os
import random
import signal
import subprocess
import tempfile

from .base import KILN, Inconclusive, Scratch, has_bytes, sh

# For guests: bytes that start with a mark, which `holders` can look for.
NOISE = """
fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut x = seed.wrapping_mul(0x9E3779B97F4A7C15) | 1;
    let mut next = || { x ^= x << 13; x ^= x >> 7; x ^= x << 17; x.to_le_bytes() };
    let mut bytes = format!("<<mark {seed}>>").into_bytes();
    bytes.extend((0..len / 8).flat_map(|_| next()));
    bytes
}
"""


class NumberedFarm(Scratch):
    """Nodes n0.. as separate processes, each on a machine of its own. With `isolated`, each has a network
    namespace on a private bridge, so that links can be cut (that needs root, `ip` and `nsenter`)."""

    def __init__(self, count, settings=(), isolated=False, plan=()):
        super().__init__()
        self.n, self.settings, self.plan, self.nodes, self.node_env = count, settings, plan, {}, {}
        self.ns = [f"kshow{os.getpid()}-{i}" for i in range(count + 1)] if isolated else []

    def up(self):
        if self.ns:
            hub = self.ns[-1]
            for ns in self.ns:
                sh("ip", "netns", "add", ns)
            sh("ip", "-n", hub, "link", "add", "br0", "up", "type", "bridge")
            for i, ns in enumerate(self.ns):
                sh("ip", "-n", hub, "link", "add", f"v{i}", "type", "veth", "peer", "name", "eth", "address", self.mac(i), "netns", ns)
                sh("ip", "-n", hub, "link", "set", f"v{i}", "master", "br0", "up")
                sh("ip", "-n", ns, "addr", "add", f"192.0.2.{i + 1}/24", "dev", "eth")
                for link in "lo", "eth":
                    sh("ip", "-n", ns, "link", "set", link, "up")
            addresses = [f"192.0.2.{i + 1}:7400" for i in range(self.n)]
        else:
            net = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}"
            addresses = [f"{net}.{i + 1}:7400" for i in range(self.n)]
        sets = [s for i in range(self.n) for s in (f'n{i}:listen="{addresses[i]}"', f'n{i}:labels=["n{i}"]', f'n{i}:dir="{self.data(i)}"')]
        sh(
            KILN,
            "cluster",
            "plan",
            "--dir",
            f"{self.tmp}/c",
            "--slots",
            4,
            "--disk",
            "1GiB",
            "--memory",
            "2GiB",
            *self.plan,
            *[f"--set={s}" for s in [*sets, *self.settings]],
            *[f"n{i}={a}" for i, a in enumerate(addresses)],
        )
        for i in range(self.n):
            self.start(i)
        self.must("cluster", "bootstrap")
        self.must("cluster", "wait")

    def mac(self, i):
        return f"02:00:00:00:00:{i + 1:02x}"

    def data(self, i):
        return f"{self.tmp}/n{i}/data"

    def enter(self, i):
        return ["nsenter", f"--net=/run/netns/{self.ns[i]}"] if self.ns else []

    def start(self, i):
        with open(f"{self.tmp}/n{i}.log", "a") as log:
            command = [*self.enter(i), KILN, "node", "--config", f"{self.tmp}/c/config/n{i}/node.toml"]
            self.nodes[i] = subprocess.Popen(command, stdout=log, stderr=log, env={**self.env, **self.node_env})

    def kill(self, i, how=signal.SIGKILL):
        node = self.nodes.pop(i)
        node.send_signal(how)
        node.wait()

    def cut(self, these, those, heal=False):
        """Silently loses all that these and those send each other. The clients are host number `n`."""
        for a, b in [pair for this in these for that in those for pair in ((this, that), (that, this))]:
            sh(
                "ip",
                "-n",
                self.ns[a],
                "neigh",
                "replace",
                f"192.0.2.{b + 1}",
                "dev",
                "eth",
                "nud",
                "permanent",
                "lladdr",
                self.mac(b if heal else 250),
            )

    def kiln(self, *args, limit=150):
        """Runs one client, and returns its exit code and its JSON."""
        command = [*self.enter(self.n), KILN, "--cluster", f"{self.tmp}/c", "--json", *map(str, args)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=limit, env=self.env, cwd=self.tmp)
        except subprocess.TimeoutExpired:
            return None, {"error": "no answer"}
        try:
            return done.returncode, json.loads(done.stdout)
        except ValueError:
            return done.returncode, {"text": done.stdout + done.stderr[-400:]}

    def must(self, *args, **more):
        code, out = self.kiln(*args, **more)
        if code != 0:
            raise Inconclusive(f"kiln {' '.join(map(str, args[:2]))} failed: {out}")
        return out

    def holders(self, mark):
        """The nodes whose packs have these bytes."""
        return {i for i in range(self.n) if has_bytes(glob.glob(f"{self.data(i)}/store/packs-v*/*"), mark)}

    def get(self, handle, **more):
        """Returns {path: bytes}, with "" for a blob, or the error as a string."""
        with tempfile.TemporaryDirectory(dir=self.tmp) as d:
            code, out = self.kiln("get", handle, "-o", f"{d}/o", **more)
            if code != 0:
                return json.dumps(out)
            paths = [f"{d}/o"] if os.path.isfile(f"{d}/o") else [f"{r}/{f}" for r, _, fs in os.walk(f"{d}/o") for f in fs]
            return {p[len(d) + 3 :]: open(p, "rb").read() for p in paths}

    def close(self):
        for node in list(self.nodes):
            self.kill(node)
        for ns in self.ns:
            subprocess.run(["ip", "netns", "del", ns], stderr=subprocess.DEVNULL)
        super().close()
