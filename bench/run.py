#!/usr/bin/env python3
"""Replays workloads on a fresh local cluster, checks them, and prints one RESULT line for each.

    run.py release warm rebuild again     four runs, one after another, on one `box` cluster
    run.py release --profile thousand --tasks 100000
    run.py release --kill leader --after-s 5
    run.py tiny chain --system kiln ray   the same files on both

A workload is one of generate.py's names, a JSON file, `warm` (the last name again with a new salt)
or `again` (the last file, unchanged). Only Kiln's stable commands are used, so this script can
measure any commit: see --kiln. Exits with 1 if an answer is wrong or a run fails.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BENCH = Path(__file__).resolve().parent
sys.path.append(str(BENCH.parent / "target/python"))  # where `cargo xtask` installs blake3

import check
import generate
import threads

PROFILES = {"box": (8, 3, "burn"), "thousand": (1_000, 6, "sleep")}
SLOW_PERIOD_S, SLOW_BY = 0.02, 10
VICTIMS = ("random", "leader", "busiest", "plain")


def say(message):
    print(f"run.py: {message}", file=sys.stderr, flush=True)


def write_workloads(args, folder):
    """Returns a label and a file for each run."""
    runs, name, salt, release_salt = [], None, -1, 0
    for number, label in enumerate(args.workloads):
        path = folder / f"{number}-{Path(label).stem}.json"
        if label in generate.WORKLOADS or (label == "warm" and name):
            # Workloads share tasks, so only a new salt keeps one from reusing another's results.
            name, salt = name if label == "warm" else label, salt + 1
            release_salt = salt if name == "release" else release_salt
            options = {
                "profile": args.profile,
                "seed": args.seed,
                "salt": release_salt if label == "rebuild" else salt,
                "tasks": args.tasks,
                "background-per-s": args.background_per_s,
            }
            flags = [f"--{key}={value}" for key, value in options.items() if value is not None]
            with path.open("w") as file:
                command = [sys.executable, BENCH / "generate.py", name, *flags]
                subprocess.run(command, stdout=file, check=True)
            label = f"{name}-warm" if label == "warm" else label
        elif label == "again" and runs:
            label, path = f"{runs[-1][0]}-again", runs[-1][1]
        else:
            label, path = Path(label).stem, Path(label).resolve(strict=True)
        runs.append((label, path))
    return runs


class Cluster:
    """A local Kiln cluster, which is stopped and deleted however the block ends."""

    def __init__(self, args, folder):
        self.args, self.folder = args, folder
        self.env = {**os.environ, "KILN_CLUSTER": str(folder)}

    def kiln(self, *words):
        command = [self.args.kiln, *map(str, words)]
        return subprocess.run(command, env=self.env, check=True, stdout=subprocess.PIPE).stdout

    def up(self):
        size = ("--nodes", self.args.nodes, "--slots", self.args.slots)
        sides = ('--set=labels=["odd"]', '--set=n1:labels=["even"]') if self.args.apart else ()
        self.kiln("cluster", "up", "--dir", self.folder, *size, *sides)

    def pids(self):
        listed = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return {node["name"]: node["pid"] for node in listed}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.folder.exists():
            self.kiln("cluster", "down", "--dir", self.folder)
            if self.args.keep:
                for log in self.folder.glob("logs/*"):
                    shutil.copy(log, self.args.keep)
            shutil.rmtree(self.folder)

    def choose(self, victim):
        """The name and process id of a node that is up."""
        nodes = [node for node in json.loads(self.kiln("status", "--json"))["nodes"] if node["up"]]
        if victim in ("leader", "plain"):
            nodes = [node for node in nodes if node["leader"] == (victim == "leader")]
        random.shuffle(nodes)
        node = max(nodes, key=lambda node: node["running"]) if victim == "busiest" else nodes[0]
        return node["name"], self.pids()[node["name"]]

    def slow_down(self, ended):
        """Lets one node run for only a tenth of the time, until the replay ends."""
        name, pid = self.choose(self.args.slow)
        while not ended.is_set():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(SLOW_PERIOD_S * (1 - 1 / SLOW_BY))
            os.kill(pid, signal.SIGCONT)
            time.sleep(SLOW_PERIOD_S / SLOW_BY)
        return f"slow:{self.args.slow}:{name}"

    def disturb(self, ended):
        """Kills or pauses a node, unless the replay ends first. Returns what it did."""
        args = self.args
        if args.slow:
            return self.slow_down(ended)
        if not (args.kill or args.pause) or ended.wait(args.after_s):
            return None
        name, pid = self.choose(args.kill or args.pause)
        if ended.is_set():
            return None
        os.kill(pid, signal.SIGKILL if args.kill else signal.SIGSTOP)
        fault = f"{'kill' if args.kill else 'pause'}:{args.kill or args.pause}:{name}"
        say(fault)
        if args.pause:
            ended.wait(args.pause_s)
            os.kill(pid, signal.SIGCONT)
        return fault

    def replay(self, workload):
        args, ended, fault = self.args, threading.Event(), None
        command = [args.kiln, "bench", "replay", workload, "--compute", args.compute, "--json"]
        command += ["--apart"] if args.apart else []
        with tempfile.TemporaryFile() as output, ThreadPoolExecutor(2) as pool:
            process = subprocess.Popen(
                command + args.replay_flag, env=self.env, stdout=output, stderr=subprocess.PIPE
            )
            deadline = threading.Timer(args.timeout_s, process.kill)
            deadline.start()
            try:
                for line in process.stderr:
                    sys.stderr.buffer.write(line)
                    sys.stderr.flush()
                    if line.strip() == b"ingested":
                        fault = pool.submit(self.disturb, ended)
                        if args.threads:
                            times = pool.submit(threads.follow, self.pids().values(), ended)
                process.wait()
            finally:
                ended.set()
                deadline.cancel()
                process.kill()
            output.seek(0)
            printed = output.read()
        # A replay whose jobs failed exits non-zero, but its report still says which.
        if not printed or process.returncode < 0:
            raise subprocess.CalledProcessError(process.returncode, command)
        report = json.loads(printed)
        if args.kill or args.pause or args.slow:
            report["fault"] = fault.result() or "too-late"
        if args.threads:
            report["threads"] = times.result()
        return report


def on_kiln(args, folder, workloads):
    with Cluster(args, folder / "cluster") as cluster:
        for number, workload in enumerate(workloads):
            if number == 0 or args.kill:
                cluster.up()
            yield cluster.replay(workload)


def on_ray(args, _folder, workloads):
    size = [f"--nodes={args.nodes}", f"--slots={args.slots}", f"--compute={args.compute}"]
    command = [sys.executable, BENCH / "ray_replay.py", *workloads, *size]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        deadline = threading.Timer(args.timeout_s * len(workloads), process.terminate)
        deadline.start()
        try:
            yield from map(json.loads, process.stdout)
            process.wait()
        finally:
            deadline.cancel()
            process.terminate()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)


SYSTEMS = {"kiln": on_kiln, "ray": on_ray}


def check_deeply(workload, report, slots):
    """check.py, with room for tasks that nest thousands deep."""
    sys.setrecursionlimit(1_000_000)
    threading.stack_size(512 << 20)
    with ThreadPoolExecutor(1) as pool:
        verdict = pool.submit(lambda: check.check(json.loads(workload.read_text()), report, slots))
        threading.stack_size(0)
        return verdict.result()


def figures(report, verdict):
    """What a RESULT line says of one run. Figures that the run lacks are left out."""

    def over(value, divisor, digits):
        return round(value / divisor, digits) if value is not None and divisor else None

    def known(key):
        return [job[key] for job in report["jobs"] if job.get(key) is not None]

    largest = verdict.get("largest_job", {})
    return {
        "check": f"WRONG({len(verdict['wrong'])})" if verdict["wrong"] else "ok",
        "latency_ms": over(largest.get("latency_ms"), 1, 1),
        "free_farm_ms": largest.get("free_farm_ms"),
        "ratio": over(largest.get("latency_ms"), largest.get("free_farm_ms"), 3),
        "everyday_p99_ms": verdict.get("other_jobs_over_bound_ms", {}).get("p99"),
        "cancel_ack_ms": over(max(known("cancel_ack_ms"), default=0) or None, 1, 1),
        "moved_mb": over(report.get("bytes_moved"), 1e6, 1),
        "busiest_mb": over(report.get("busiest_sender_bytes"), 1e6, 1),
        "node_cpu_s": over(report.get("node_cpu_ms"), 1e3, 1),
        "cached_before_mb": over(report.get("cached_bytes_after_ingest"), 1e6, 1),
        "tasks": sum(known("tasks")) if known("tasks") else None,
        "attempts": sum(known("attempts")) if known("attempts") else None,
        "reused": sum(known("tasks_reused")),
        "peak_slots": report.get("peak_slots_held"),
        "ingest_s": over(report.get("ingest_ms"), 1e3, 1),
        "fault": report.get("fault"),
        "threads": report.get("threads"),
    }


def measure(args, system, runs, folder, lines):
    """Adds a line to `lines` for each run. Returns whether every answer was right."""
    all_right = True
    with contextlib.closing(SYSTEMS[system](args, folder, [path for _, path in runs])) as reports:
        for number, report in enumerate(reports):
            label, workload = runs[number]
            (folder / f"{number}-{label}.{system}.json").write_text(json.dumps(report))
            verdict = check_deeply(workload, report, args.nodes * args.slots)
            if report.get("peak_slots_held_on_one_node", 0) > args.slots:
                verdict["wrong"].append("a node held more slots than it has")
            if verdict["wrong"]:
                say(f"wrong, missing or impossibly fast: {verdict['wrong'][:10]}")
            all_right &= not verdict["wrong"] and report.get("fault") != "too-late"
            fields = {
                "system": system,
                "run": label,
                "cluster": f"{args.nodes}x{args.slots}",
                "compute": args.compute,
                "seed": args.seed,
                **figures(report, verdict),
            }
            lines.append(" ".join(f"{k}={v}" for k, v in fields.items() if v is not None))
            say(lines[-1])
    return all_right


def parse_args():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("workloads", nargs="*", default=["release"])
    add("--system", nargs="+", choices=SYSTEMS, default=["kiln"])
    add("--profile", choices=generate.PROFILES, default="box")
    add("--nodes", type=int, help="default: the profile's")
    add("--slots", type=int, help="on each node; default: the profile's")
    add("--compute", choices=("burn", "sleep"), help="default: the profile's")
    add("--seed", type=int, default=random.randrange(1_000, 1_000_000), help="default: a new one")
    add("--tasks", type=int, help="see generate.py")
    add("--background-per-s", type=float, help="see generate.py")
    fault = parser.add_mutually_exclusive_group()
    fault.add_argument("--kill", choices=VICTIMS, help="a node in each run; restarted for the next")
    fault.add_argument("--pause", choices=VICTIMS, help="a node in each run")
    fault.add_argument("--slow", choices=VICTIMS, help="makes a node ten times slower in each run")
    add("--apart", action="store_true", help="runs each task on another node than its parent's")
    add("--threads", action="store_true", help="adds threads' seconds run, kept waiting, and turns")
    add("--after-s", type=float, default=5, help="from `ingested` to the fault")
    add("--pause-s", type=float, default=30, help="how long a pause lasts")
    add("--timeout-s", type=float, default=1_800, help="for one replay, ingest included")
    add("--kiln", default=BENCH.parent / "target/release/kiln", help="the binary to measure")
    add("--replay-flag", action="append", default=[], help="as in --replay-flag=--no-cache")
    add("--keep", type=Path, help="a folder in which to keep workloads, reports and nodes' logs")
    args = parser.parse_args()
    nodes, slots, compute = PROFILES.get(args.profile, PROFILES["thousand"])
    args.nodes, args.slots = args.nodes or nodes, args.slots or slots
    args.compute = args.compute or compute
    if "ray" in args.system and (args.kill or args.pause or args.slow):
        parser.error("faults can be made only in Kiln's nodes")
    if "kiln" in args.system and not shutil.which(args.kiln):
        parser.error(f"there is no {args.kiln}; run `cargo xtask build`")
    return args


def main():
    args, lines = parse_args(), []
    for fatal in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(fatal, lambda number, _: sys.exit(128 + number))
    # Not the system's temporary folder, which may be in memory, where an fsync costs nothing.
    scratch = BENCH.parent / "target/bench"
    scratch.mkdir(parents=True, exist_ok=True)
    if args.keep:
        args.keep.mkdir(parents=True, exist_ok=True)
    folder = args.keep.resolve() if args.keep else Path(tempfile.mkdtemp(dir=scratch))
    try:
        runs = write_workloads(args, folder)
        all_right = all([measure(args, system, runs, folder, lines) for system in args.system])
    except (subprocess.CalledProcessError, OSError) as error:
        say(error)
        all_right = False
    finally:
        if not args.keep:
            shutil.rmtree(folder, ignore_errors=True)
        for line in lines:
            print("RESULT", line)
    sys.exit(0 if all_right else 1)


if __name__ == "__main__":
    main()
