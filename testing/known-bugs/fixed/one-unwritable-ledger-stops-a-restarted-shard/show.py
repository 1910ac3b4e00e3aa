#!/usr/bin/env python3
"""After a power cut, the old leader's ledger comes back read-only. The two good replicas of the three elect nobody.

    show.py KILN [--control]

In the control, no write is in flight at the power cut. It needs root, `ip`, `nft`, `unshare` and `nsenter`.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

now = time.monotonic
BEGAN = now()


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


def sh(*args, input=None):
    subprocess.run(list(map(str, args)), check=True, stdout=subprocess.DEVNULL, input=input, text=True)


class Inconclusive(Exception):
    pass


# A WASI program that does nothing.
WASM = bytes.fromhex(
    "0061736d01000000010401600000030201000503010001071302066d656d6f72790200065f737461727400000a040102000b"
)


class Farm:
    """A farm made as docs/operating.md says. Each machine is a network namespace on a private bridge."""

    def __init__(self, kiln):
        self.bin, self.tmp = os.path.abspath(kiln), tempfile.mkdtemp(prefix="kiln-show-")
        self.dir, self.procs, self.machine, self.made, self.clients = (
            f"{self.tmp}/farm",
            {},
            {"client": 250},
            set(),
            set(),
        )
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("KILN_", "XDG_"))}
        self.env.update(KILN_WEB="off", HOME=self.tmp, XDG_CACHE_HOME=f"{self.tmp}/cache", TOKIO_WORKER_THREADS="2")
        os.makedirs("/run/netns", exist_ok=True)
        sh("mount", "-t", "tmpfs", "none", "/run/netns")
        sh("ip", "link", "add", "br0", "up", "type", "bridge")
        self.host(250)

    def host(self, m):
        if m in self.made:
            return
        self.made.add(m)
        sh("ip", "netns", "add", f"m{m}")
        sh("ip", "link", "add", f"v{m}", "type", "veth", "peer", "name", "eth", "netns", f"m{m}")
        sh("ip", "link", "set", f"v{m}", "master", "br0", "up")
        sh(
            "ip",
            "-n",
            f"m{m}",
            "-batch",
            "-",
            input=f"addr add 192.0.2.{m}/24 dev eth\nlink set lo up\nlink set eth up\n",
        )
        self.nft(m, "add table ip f\nadd chain ip f i { type filter hook input priority 0; }\n")

    def enter(self, m):
        return ["nsenter", f"--net=/run/netns/m{m}"]

    def nft(self, m, text):
        sh(*self.enter(m), "nft", "-f", "-", input=text)

    def place(self, name, m=None):
        self.machine[name] = m = m or len(self.made)
        self.host(m)
        return f"{name}=192.0.2.{m}:7400"

    def kiln(self, *args, timeout=60, dir=None):
        """Runs one command. Returns its exit code (None if it did not end), its JSON and its standard error."""
        command = [
            *self.enter(250),
            self.bin,
            "--cluster",
            dir or self.dir,
            "--json",
            "--timeout",
            f"{timeout}s",
            *map(str, args),
        ]
        p = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=self.env
        )
        self.clients.add(p)
        try:
            (out, err), code = p.communicate(timeout=timeout + 15), p.returncode
        except subprocess.TimeoutExpired:
            p.kill()
            (out, err), code = p.communicate(), None
        self.clients.discard(p)
        try:
            return code, json.loads(out), err
        except ValueError:
            return code, {"text": out}, err

    def must(self, *args, **more):
        code, out, err = self.kiln(*args, **more)
        if code != 0:
            raise Inconclusive(f"`kiln {' '.join(map(str, args))[:200]}` failed: {out} {err[-300:]}")
        return out

    def plan(self, names, *flags, disk="500MiB"):
        self.must("cluster", "plan", *map(self.place, names), "--slots", 2, "--memory", "1GiB", "--disk", disk, *flags)
        for name in names:
            shutil.copytree(f"{self.dir}/config/{name}", f"{self.tmp}/{name}", dirs_exist_ok=True)
        self.start(*names)

    def up(self, names, *flags, **more):
        self.plan(names, *flags, **more)
        self.must("cluster", "bootstrap")
        self.tool = self.must("put", self.file(WASM))["handle"]

    def start(self, *names):
        for name in names:
            with open(f"{self.tmp}/{name}.log", "a") as log:
                command = [
                    *self.enter(self.machine[name]),
                    self.bin,
                    "node",
                    "--config",
                    f"{self.tmp}/{name}/node.toml",
                ]
                self.procs[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)

    def send(self, how, *names):
        for name in names:
            self.procs[name].send_signal(how)

    def stop(self, *names, how=signal.SIGTERM):
        self.send(how, *names)
        for name in names:
            self.procs.pop(name).wait()

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def status(self, timeout=20):
        return self.kiln("status", timeout=timeout)[1]

    def shards(self, timeout=20):
        return [
            (it.get("leader"), sorted(r["node"] for r in it.get("replicas", [])))
            for it in self.status(timeout).get("shards", [])
        ]

    def job(self, seconds=20, size=8):
        """Submits a job and joins it. Returns its id, or None."""
        job = self.kiln(
            "submit",
            self.tool,
            "_start",
            json.dumps(["x" + os.urandom(size).hex()]),
            "[]",
            "null",
            "[]",
            timeout=seconds,
        )[1].get("job")
        return job if job and self.kiln("join", job, timeout=seconds)[0] == 0 else None

    def file(self, data):
        fd, path = tempfile.mkstemp(dir=self.tmp)
        with open(fd, "wb") as out:
            out.write(data)
        return path

    def close(self):
        for p in list(self.clients):
            p.kill()
        self.kill(*list(self.procs))
        shutil.rmtree(self.tmp, ignore_errors=True)


def until(what, seconds, test, pause=0.3):
    deadline = now() + seconds
    while not (value := test()):
        if now() > deadline:
            raise Inconclusive(f"gave up waiting for {what}")
        time.sleep(pause)
    return value


def code_of(answer):
    return answer.get("error", {}).get("code")


def main(run):
    if not os.environ.get("SHOW_UNSHARED"):
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "SHOW_UNSHARED": "1"}
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    farm = Farm(sys.argv[1])
    try:
        code, verdict = run(farm, "--control" in sys.argv)
    except Exception as why:
        code, verdict = 2, f"INCONCLUSIVE: {why!r}"
    finally:
        farm.close()
    print(verdict, flush=True)
    os._exit(code)


def run(farm, control):
    farm.up("abc", "--shards", 1)
    job = until("a first job", 30, farm.job)
    farm.must("cluster", "wait", *"abc")
    leader = farm.shards()[0][0]
    followers = [it for it in "abc" if it != leader]
    time.sleep(3)
    if control:
        farm.kill(leader)
        time.sleep(1)
    # The followers lose power a second before the leader, which logs one more entry.
    farm.kill(*followers)
    if not control:
        threading.Thread(
            target=farm.kiln, args=("quota", "operator", "1TiB"), kwargs={"timeout": 1}, daemon=True
        ).start()
        threading.Thread(target=farm.job, args=(1,), daemon=True).start()
        time.sleep(1)
        farm.kill(leader)
    ledger = f"{farm.tmp}/{leader}/data/ledger"
    sh("mount", "--bind", "-o", "ro", ledger, ledger)
    try:
        farm.start(*"abc")
        code, answer, _ = farm.kiln("join", job, timeout=60)
    finally:
        sh("umount", "-l", ledger)
    if code == 0:
        return 0, "HELD: the two good replicas carry on"
    if code_of(answer) != "no_quorum" or any(it.poll() is not None for it in farm.procs.values()):
        raise Inconclusive(answer)
    say(answer["error"]["message"])
    return 1, "BUG: all three nodes are up and in reach, two with good disks, and the shard has had no leader for 60 s"


main(run)
