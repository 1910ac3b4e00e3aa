#!/usr/bin/env python3
"""See README.md. --control: no node is killed."""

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
import traceback

now = time.monotonic
BEGAN = now()


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


class Trouble(Exception):
    pass


def address():
    with socket.socket() as s:
        s.bind((f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{random.randrange(2, 255)}", 0))
        return "%s:%d" % s.getsockname()


class Farm:
    """A farm made as docs/operating.md says, on loopback. Each node is a process, on the `machine` that its first letter names."""

    def __init__(self, kiln):
        self.bin, self.tmp = os.path.abspath(kiln), tempfile.mkdtemp(prefix="kiln-show-")
        self.dir, self.procs = f"{self.tmp}/farm", {}
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("KILN_", "XDG_"))}
        self.env.update(KILN_WEB="off", HOME=self.tmp, XDG_CACHE_HOME=f"{self.tmp}/cache", TOKIO_WORKER_THREADS="2")

    def build(self, source):
        """Builds the guest, unless GUEST_WASM names it already built."""
        if built := os.environ.get("GUEST_WASM"):
            return built
        subprocess.run([self.bin, "new", f"{self.tmp}/guest"], check=True, capture_output=True)
        with open(f"{self.tmp}/guest/src/lib.rs", "w") as f:
            f.write(source)
        subprocess.run(
            [self.bin, "build", f"{self.tmp}/guest", "-o", f"{self.tmp}/guest.wasm"], check=True, capture_output=True
        )
        return f"{self.tmp}/guest.wasm"

    def kiln(self, *args, limit=90):
        """Runs one command. Returns its exit code (None if it had not ended after `limit` seconds) and its JSON."""
        command = [self.bin, "--cluster", self.dir, "--json", *map(str, args)]
        try:
            p = subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, text=True, env=self.env, timeout=limit
            )
        except subprocess.TimeoutExpired:
            return None, {}
        try:
            return p.returncode, json.loads(p.stdout)
        except ValueError:
            return p.returncode, {"text": p.stdout + p.stderr}

    def must(self, *args, **more):
        code, out = self.kiln(*args, **more)
        if code != 0:
            raise Trouble(f"`kiln {' '.join(map(str, args))[:200]}` gave {code}: {out}")
        return out

    def up(self, names, *flags, disk="500MiB", wait=True):
        at = {it: address() for it in names}
        each = [
            f"--set={it}:{key}"
            for it in names
            for key in (f'labels=["{it}"]', f'machine="{it[0]}"', f'listen="{at[it]}"')
        ]
        self.must(
            "cluster",
            "plan",
            *[f"{it}={at[it]}" for it in names],
            "--slots",
            4,
            "--memory",
            "2GiB",
            "--disk",
            disk,
            f'--set=module_cache="{self.tmp}/modules"',
            *each,
            *flags,
        )
        for it in names:
            shutil.copytree(f"{self.dir}/config/{it}", f"{self.tmp}/{it}")
        self.start(*names)
        self.must("cluster", "bootstrap")
        if wait:
            self.must("cluster", "wait")

    def start(self, *names):
        for it in names:
            with open(f"{self.tmp}/{it}.log", "a") as log:
                self.procs[it] = subprocess.Popen(
                    [self.bin, "node", "--config", f"{self.tmp}/{it}/node.toml"], stdout=log, stderr=log, env=self.env
                )

    def stop(self, *names, how=signal.SIGKILL):
        for it in names:
            self.procs[it].send_signal(how)
        for it in names:
            self.procs.pop(it).wait()

    def configure(self, name, line):
        with open(f"{self.tmp}/{name}/node.toml") as f:
            old = [it for it in f if not it.startswith(line.split()[0] + " ")]
        with open(f"{self.tmp}/{name}/node.toml", "w") as f:
            f.writelines([line + "\n", *old])

    def put(self, data):
        with open(f"{self.tmp}/upload", "wb") as f:
            f.write(data)
        return self.must("put", f"{self.tmp}/upload")["handle"]

    def tasks(self, job):
        return self.must("tasks", job)["tasks"]


def until(what, seconds, test):
    deadline = now() + seconds
    while not (value := test()):
        if now() > deadline:
            raise Trouble(f"gave up waiting for {what}")
        time.sleep(0.3)
    return value


def main(run):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    farm = Farm(sys.argv[1])
    try:
        code, verdict = run(farm, "--control" in sys.argv)
    except Exception as why:
        traceback.print_exc()
        code, verdict = 2, f"TROUBLE: {why!r}"
    finally:
        farm.stop(*list(farm.procs))
        shutil.rmtree(farm.tmp, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)


GUEST = r"""
use kiln::{Result, time};
use std::{future::{Future, poll_fn}, pin::pin, task::Poll, time::{Duration, SystemTime}};
fn ms(n: u64) -> Duration { Duration::from_millis(n) }
fn unix_ms() -> i64 { SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 }
/// Returns when it began.
#[kiln::task(caps(clock))]
async fn step(takes: u64) -> i64 { let began = unix_ms(); time::timer(ms(takes)).await; began }
/// Returns whether its 8 s timeout fired, and how long after the second step began the race ended.
#[kiln::task(caps(spawn, clock))]
async fn parent() -> Result<(bool, i64)> {
    let first = kiln::spawn(step(1));
    time::sleep(ms(12_000)); // Its own work.
    let second = kiln::spawn(step(2_000));
    let mut both = pin!(async { first.await?; second.await });
    let mut timeout = pin!(time::timer(ms(8_000)));
    let won = poll_fn(|cx| match both.as_mut().poll(cx) {
        Poll::Ready(it) => Poll::Ready(Some(it)),
        Poll::Pending => timeout.as_mut().poll(cx).map(|_| None),
    }).await;
    let ended = unix_ms();
    Ok(match won { Some(began) => (false, ended - began?), None => (true, ended - both.await?) })
}
"""


def run(farm, control):
    module = farm.build(GUEST)
    farm.up("abc", "--shards=1")
    farm.must("run", module, "step", 1, "--no-fetch")
    job = farm.must("submit", module, "parent")["job"]
    until("the first step", 40, lambda: farm.tasks(job)[1:])
    time.sleep(9)
    root = farm.tasks(job)[0]
    if not control:
        farm.stop(root["attempts"][-1]["node"])
    fired, after = farm.must("join", job)["result"]
    if fired and after < 4000:
        return 1, f"BUG: an 8 s timeout fired {after} ms after its step began"
    return 0, f"HELD: fired={fired}, after {after} ms"


main(run)
