#!/usr/bin/env python3
"""While a machine's nodes name two racks, a drain moves pinned data into one real rack. The control leaves node.toml alone.

show.py KILN [--control] [--repair | --no-drain]
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

now = time.monotonic
BEGAN = now()


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


class Inconclusive(Exception):
    pass


class Farm:
    """A farm made as docs/operating.md says. Each machine is an address on loopback."""

    def __init__(self, kiln):
        self.bin, self.tmp = (
            os.path.abspath(kiln),
            tempfile.mkdtemp(prefix="kiln-show-"),
        )
        self.dir, self.procs, self.address = f"{self.tmp}/farm", {}, {}
        self.net = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}"
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("KILN_")}
        self.env.update(
            KILN_WEB="off",
            XDG_CACHE_HOME=f"{self.tmp}/cache",
            XDG_STATE_HOME=f"{self.tmp}/state",
        )

    def place(self, name, machine=None):
        host = f"{self.net}.{machine or len(self.address) + 1}"
        with socket.socket() as it:
            it.bind((host, 0))
            self.address[name] = f"{host}:{it.getsockname()[1]}"
        return f"{name}={self.address[name]}"

    def kiln(self, *args, timeout=30, dir=None, limit=None, text=False):
        """Runs one command. Returns its exit code (None if it did not end), its JSON and its standard error."""
        command = [
            self.bin,
            "--cluster",
            dir or self.dir,
            *["--json"] * (not text),
            "--timeout",
            f"{timeout}s",
            *map(str, args),
        ]
        try:
            done = subprocess.run(
                command,
                capture_output=True,
                text=True,
                errors="replace",
                env=self.env,
                cwd=self.tmp,
                stdin=subprocess.DEVNULL,
                timeout=limit or timeout + 30,
            )
        except subprocess.TimeoutExpired as late:
            return None, {}, (late.stderr or b"").decode()
        if text:
            return done.returncode, done.stdout, done.stderr
        try:
            return done.returncode, json.loads(done.stdout), done.stderr
        except ValueError:
            return done.returncode, {"text": done.stdout}, done.stderr

    def must(self, *args, **more):
        code, out, err = self.kiln(*args, **more)
        if code != 0:
            raise Inconclusive(
                f"`kiln {' '.join(map(str, args))[:200]}` failed: {out} {err[-600:]}"
            )
        return out

    def plan(self, names, *flags, machines=None):
        if machines is None:
            machines = {}
        nodes = [
            self.place(name, machines.get(name))
            if name not in self.address
            else f"{name}={self.address[name]}"
            for name in names
        ]
        listen = [f'--set={name}:listen="{self.address[name]}"' for name in names]
        self.must(
            "cluster",
            "plan",
            *nodes,
            "--slots",
            2,
            "--memory",
            "1GiB",
            "--disk",
            "1GiB",
            *listen,
            *flags,
        )
        for name in names:
            shutil.copytree(
                f"{self.dir}/config/{name}", f"{self.tmp}/{name}", dirs_exist_ok=True
            )

    def up(self, names, *flags, **more):
        self.plan(names, *flags, **more)
        self.start(*names)
        self.must("cluster", "bootstrap", timeout=60)

    def add(self, name, *flags, machine=None):
        token = self.must(
            "cluster",
            "invite",
            self.place(name, machine),
            f'--set=listen="{self.address[name]}"',
            *flags,
        )["token"]
        self.must("cluster", "join", token, "-o", f"{self.tmp}/{name}")
        self.start(name)

    def user(self, name, *flags):
        self.must("cluster", "add-user", name, "-o", f"{self.tmp}/user-{name}", *flags)
        return f"{self.tmp}/user-{name}"

    def start(self, *names):
        for name in names:
            with open(f"{self.tmp}/{name}.log", "a") as log:
                self.procs[name] = subprocess.Popen(
                    [self.bin, "node", "--config", f"{self.tmp}/{name}/node.toml"],
                    stdout=log,
                    stderr=log,
                    env=self.env,
                )

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            self.procs[name].send_signal(how)
        for name in names:
            self.procs.pop(name).wait()

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(f"{self.tmp}/{name}/data")

    def status(self, timeout=10):
        return self.kiln("status", timeout=timeout)[1]

    def replicas(self):
        return [
            "".join(sorted(str(it["node"]) for it in shard["replicas"]))
            for shard in self.status().get("shards", [])
        ]

    def put(self, data, *flags, **more):
        path = f"{self.tmp}/upload{random.getrandbits(48)}"
        with open(path, "wb") as file:
            file.write(data)
        try:
            return self.must("put", path, *flags, **more)["handle"]
        finally:
            os.remove(path)

    def get(self, handle, timeout=10, **more):
        """The object's bytes, or the error as a string."""
        path = f"{self.tmp}/download{random.getrandbits(48)}"
        code, out, err = self.kiln("get", handle, "-o", path, timeout=timeout, **more)
        if code != 0:
            return json.dumps(out.get("error", out or "no answer"))
        with open(path, "rb") as file:
            data = file.read()
        os.remove(path)
        return data

    def close(self):
        self.kill(*list(self.procs))
        shutil.rmtree(self.tmp, ignore_errors=True)


def until(what, seconds, test):
    deadline = now() + seconds
    while not (value := test()):
        if now() > deadline:
            raise Inconclusive(f"gave up waiting for {what}")
        time.sleep(0.3)
    return value


def main(run):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    farm = Farm(sys.argv[1])
    try:
        code, verdict = run(farm, "--control" in sys.argv)
    except Inconclusive as why:
        code, verdict = 2, f"INCONCLUSIVE: {why}"
    finally:
        farm.close()
    print(verdict)
    sys.exit(code)


def printer():
    """A WASI program that prints 20,000 bytes."""
    sized = lambda it: bytes([len(it)]) + it
    sections = {
        1: bytes.fromhex("0260047f7f7f7f017f600000"),
        2: b"\1" + sized(b"wasi_snapshot_preview1") + sized(b"fd_write") + b"\0\0",
        3: b"\1\1",
        5: b"\1\0\1",
        7: b"\2" + sized(b"memory") + b"\2\0" + sized(b"_start") + b"\0\1",
        10: b"\1" + sized(bytes.fromhex("00410141004101410010001a0b")),
        11: bytes.fromhex("010041000b")
        + sized(
            (8).to_bytes(4, "little") + (20_000).to_bytes(4, "little") + b"the game"
        ),
    }
    return b"\0asm\1\0\0\0" + b"".join(
        bytes([id]) + sized(body) for id, body in sections.items()
    )


OLD = os.environ.get("OLD_KILN")


def ups(farm):
    return sorted(it["name"] for it in farm.status().get("nodes", []) if it["up"])


def tail(farm, name, n=400):
    return open(f"{farm.tmp}/{name}.log").read()[-n:]


def run(farm, control):
    machines = dict(x=1, v=2, m1=3, m2=3, y=4, z=5, w=6)
    racks = dict(x="a", v="a", m1="a", m2="a", y="b", z="b", w="c")
    farm.up(
        list(machines),
        "--replicas",
        3,
        "--replicas-on",
        "x,z,w",
        "--set=w:disk_bytes=0",
        *[f'--set={n}:rack="{r}"' for n, r in racks.items()],
        machines=machines,
    )
    farm.must("cluster", "wait")

    def write(count):
        files = {
            farm.put(data): data
            for data in (random.randbytes(100_000) for _ in range(count))
        }
        for handle in files:
            farm.must("pin", handle)
        return files

    if not control:
        path = f"{farm.tmp}/m2/node.toml"
        text = open(path).read()
        assert 'rack = "a"' in text
        farm.stop("m2")
        open(path, "w").write(text.replace('rack = "a"', 'rack = "b"'))
        farm.start("m2")
        until(
            "the report",
            30,
            lambda: "not all in one rack" in str(farm.status().get("problems")),
        )
    files = write(40)
    time.sleep(3)
    if "--repair" in sys.argv:
        farm.kill("y")
        time.sleep(30)
        say("y has been dead for 30 s")
    elif "--no-drain" not in sys.argv:
        code, out, err = farm.kiln("cluster", "drain", "y", timeout=60)
        say("drain:", code, out, err[-200:])
        if code != 0:
            return 0, "HELD: the drain was refused"
        farm.stop("y")
        say("remove:", farm.kiln("cluster", "remove", "y"))
    say(farm.status().get("problems"))
    farm.kill("x", "v", "m1", "m2")
    say("rack a is lost")
    time.sleep(5)
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(8) as pool:
        got = dict(zip(files, pool.map(lambda it: farm.get(it, timeout=5), files)))
    lost = [it for it in files if got[it] != files[it]]
    say(farm.status().get("problems"))
    if not lost:
        return 0, "HELD"
    if len(lost) == len(files):
        raise Inconclusive(f"nothing can be read: {got[lost[0]]}")
    return (
        1,
        f"BUG: {len(lost)} of {len(files)} pinned files went with one rack: {got[lost[0]][:200]}",
    )


main(run)
