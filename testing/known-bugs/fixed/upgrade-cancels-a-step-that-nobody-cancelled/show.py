#!/usr/bin/env python3
"""A user cancels one of two uploads. After an upgrade the other is cancelled too.
OLD_KILN names the binary of de893528. In the control the farm has the new release all along, and restarts in the same way.

    show.py KILN [--control]

Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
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
import traceback

now = time.monotonic
BEGAN = now()


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


class Trouble(Exception):
    pass


class Farm:
    """A farm made as docs/operating.md says, on loopback. Each node is a process, and a `machine` of its own."""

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

    def up(self, names, *flags, disk="500MiB"):
        def address():
            with socket.socket() as s:
                s.bind((f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{random.randrange(2, 255)}", 0))
                return "%s:%d" % s.getsockname()

        at = {it: address() for it in names}
        each = [
            f"--set={it}:{key}" for it in names for key in (f'labels=["{it}"]', f'machine="{it}"', f'listen="{at[it]}"')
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
#![allow(unused_imports, dead_code)]
use futures::future::{Either, join_all, select};
use kiln::{Blob, Result, Task, time};
use std::{cell::Cell, collections::HashSet, time::{Duration, Instant, SystemTime}};
fn ms(n: u64) -> Duration { Duration::from_millis(n) }
fn wall() -> u64 { SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 }
fn said<T>(it: Result<T>) -> String { it.map_or_else(|e| e.kind().code().to_string(), |_| "ok".into()) }
/// Gives the time at which it ended.
#[kiln::task(caps(clock), labels("a"))]
async fn cook(takes_ms: u64) -> u64 { time::timer(ms(takes_ms)).await; wall() }
#[kiln::task(caps(clock), labels("a"))]
async fn stamp() -> u64 { wall() }
#[kiln::task(caps(clock, write, publish), labels("a"))]
async fn upload(name: String, takes_ms: u64) -> Result<()> {
    time::timer(ms(takes_ms)).await;
    kiln::publish(&name, &Blob::from_bytes(name.as_bytes())?)?;
    Ok(())
}
#[kiln::task(caps(spawn), grants(clock, write, publish), labels("d"))]
async fn ship() -> Vec<String> {
    join_all([("large", 6000), ("small", 0)].map(|(name, takes_ms)| async move {
        _ = cook(takes_ms).await;
        said(upload(name.into(), 4000).await)
    })).await
}
"""


def upgrade(farm, *names):
    """Restarts all the nodes together, as docs/operating.md says."""
    farm.stop(*"abcd", how=signal.SIGTERM)
    farm.bin = os.path.abspath(sys.argv[1])
    farm.start(*names)


def begin(farm, control):
    if not control:
        farm.bin = os.path.abspath(os.environ["OLD_KILN"])
    module = farm.build(GUEST)
    farm.up("abcd")
    return module


def run(farm, control):
    job = farm.must("submit", begin(farm, control), "ship")["job"]

    def named(name):
        return [it for it in farm.tasks(job) if it["entrypoint"] == name]

    farm.must("cancel", until("the small upload", 90, lambda: named("upload"))[0]["task"])
    if len(named("upload")) != 1:
        raise Trouble("the large upload began too soon")
    upgrade(farm, *"abc")
    until("both cooks", 90, lambda: all(it["state"] in ("succeeded", "cancelled") for it in named("cook")))
    farm.start("d")
    _, out = farm.kiln("join", job)
    if not control and "error" in out:
        # A job of an earlier format cannot be replayed, and a new try could repeat the cancelled step.
        why, uploads = out["error"]["message"], [it["state"] for it in named("upload")]
        is_right = "upgraded" in why and "a client has cancelled" in why and uploads == ["cancelled"]
        seen = f"the job failed with {why!r}, and its uploads are {uploads}"
        return (0, f"HELD: {seen}") if is_right else (1, f"BUG: {seen}")
    seen = f"the large and the small upload gave {out['result']}, and the job published {list(out['published'])}"
    return (0, f"HELD: {seen}") if out["result"] == ["ok", "cancelled"] else (1, f"BUG: {seen}")


main(run)
