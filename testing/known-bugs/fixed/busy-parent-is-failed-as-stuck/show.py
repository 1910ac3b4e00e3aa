#!/usr/bin/env python3
"""A user cancels `docs`. Its parent is retried, spawns another step, and is busy for 13 s before it calls `docs` again. The job is failed.
In the control it is busy for 6 s.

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


def address():
    with socket.socket() as s:
        s.bind(
            (
                f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{random.randrange(2, 255)}",
                0,
            )
        )
        return "%s:%d" % s.getsockname()


class Farm:
    """A farm made as docs/operating.md says, on loopback. Each node is a process, on the `machine` that its first letter names."""

    def __init__(self, kiln):
        self.bin, self.tmp = (
            os.path.abspath(kiln),
            tempfile.mkdtemp(prefix="kiln-show-"),
        )
        self.dir, self.procs = f"{self.tmp}/farm", {}
        self.env = {
            k: v for k, v in os.environ.items() if not k.startswith(("KILN_", "XDG_"))
        }
        self.env.update(
            KILN_WEB="off",
            HOME=self.tmp,
            XDG_CACHE_HOME=f"{self.tmp}/cache",
            TOKIO_WORKER_THREADS="2",
        )

    def build(self, source):
        """Builds the guest, unless GUEST_WASM names it already built."""
        if built := os.environ.get("GUEST_WASM"):
            return built
        subprocess.run(
            [self.bin, "new", f"{self.tmp}/guest"], check=True, capture_output=True
        )
        with open(f"{self.tmp}/guest/src/lib.rs", "w") as f:
            f.write(source)
        subprocess.run(
            [self.bin, "build", f"{self.tmp}/guest", "-o", f"{self.tmp}/guest.wasm"],
            check=True,
            capture_output=True,
        )
        return f"{self.tmp}/guest.wasm"

    def kiln(self, *args, limit=90):
        """Runs one command. Returns its exit code (None if it had not ended after `limit` seconds) and its JSON."""
        command = [self.bin, "--cluster", self.dir, "--json", *map(str, args)]
        try:
            p = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                env=self.env,
                timeout=limit,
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
                    [self.bin, "node", "--config", f"{self.tmp}/{it}/node.toml"],
                    stdout=log,
                    stderr=log,
                    env=self.env,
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
use std::time::{Duration, SystemTime};
fn ms(n: u64) -> Duration { Duration::from_millis(n) }
fn unix_ms() -> u64 { SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 }
/// A passing fault: an attempt that began before `at` fails then.
async fn hiccup(began: u64, at: u64) -> Result<()> {
    if began < at { time::timer(ms(at.saturating_sub(unix_ms()) + 50)).await; "a passing fault".parse::<u8>()?; }
    Ok(())
}
#[kiln::task(caps(clock))]
async fn step(name: String, takes: u64, _stamp: u64) -> String { time::timer(ms(takes)).await; name }
#[kiln::task(caps(spawn, clock), retries = 1)]
async fn busy(at: u64, works: u64) -> Result<String> {
    let began = unix_ms();
    let report = kiln::spawn(step("report".into(), 1, began));
    time::timer(ms(works)).await;
    let docs = step("docs".into(), 600_000, 0).await.unwrap_or("no docs".into());
    hiccup(began, at).await?;
    Ok(format!("{}, {docs}", report.await?))
}
"""


def run(farm, control):
    module = farm.build(GUEST)
    farm.up("abc", "--shards=1")
    farm.must("run", module, "step", "warm", 1, 1, "--no-fetch")
    works = 6000 if control else 13000
    job = farm.must("submit", module, "busy", int(time.time() * 1000) + 5000, works)[
        "job"
    ]
    farm.must("cancel", until("docs", 40, lambda: farm.tasks(job)[2:])[0]["task"])
    out = farm.kiln("join", job)[1]
    return (
        (0, "HELD")
        if out.get("result") == "report, no docs"
        else (1, f"BUG: {out['failure']['message']}")
    )


main(run)
