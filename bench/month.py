#!/usr/bin/env python3
"""Runs a month in a few minutes on a local cluster, to show whether disk, memory and latency level off.

    month.py --plot docs/month.svg

Kiln's periods are shortened to fit, by ordinary settings. Each day has a new snapshot of the sources and of
a texture pack, a build of them, small jobs of many users, and a node that is killed and restarted. Each week
begins with a build that can reuse nothing. The first two nodes are never restarted, so that a leak would show.

Every answer is checked, and each day a job of every earlier day is joined again: it must give what it gave for
seven days, and then say that it has expired. Prints a JSON line for each day, and then how the last week compares
with the one before. Other flags are run.py's. Exits with 1 if an answer is wrong or a figure is still growing.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import run  # first, since it finds blake3

import check
import generate
import local
import plot
from generate import KB, MB

KEEP_DAYS, STEADY_NODES = 7, 2
BUILD_TASKS, COOKS, SMALL_JOBS, PACK_BYTES = 400, 40, 300, 16 * MB
# Caches take whatever room there is, so the disks are small enough to fill within the month.
DISK_BYTES, REUSE_BYTES = 160 * MB, 16 * MB
# A figure has levelled off if its last week is within this much of the week before.
LEVEL_WITHIN = 1.1
PANELS = {
    "Disk, MB on all nodes": {"folders_mb": "all", "copies_mb": "copies", "ledger_mb": "ledgers"},
    "Memory, MB": {"steady_replica_mb": "a replica", "largest_mb": "largest node"},
    "Packs on all nodes": {"packs": "copies"},
    "Small jobs, ms": {"small_p50_ms": "median", "small_p99_ms": "p99"},
    "Builds, ms": {"build_ms": "the day's"},
    "Looking at an old build, ms": {"join_ms": "kiln join", "why_ms": "kiln why"},
    "The machine's load average": {"load": "all processes"},
}
# Times depend on whatever else the machine is doing, so they are only reported.
SIZES = ("folders_mb", "copies_mb", "steady_replica_mb", "largest_mb", "packs")


def settings(day_ms):
    return [
        f"history.keep_ms={KEEP_DAYS * day_ms}",
        f"history.inner_objects_ms={day_ms}",
        f"history.archive_every_ms={day_ms // 8}",
        f"store.hold_ms={day_ms // 6}",
        f"store.scrub_pause_ms={day_ms}",
        f"disk_bytes={DISK_BYTES}",
        f"reuse_bytes={REUSE_BYTES}",
    ]


def workloads(seed, day_s):
    """Yields each day's. Its first job is the build."""
    studio = generate.Studio(replace(generate.PROFILES["box"], tasks=BUILD_TASKS, data=0.002), seed, 0)
    rng, (files, root) = studio.rng, generate.source_tree(studio)
    pack = {"id": "first-pack", "bytes": PACK_BYTES, "seed": seed}
    edited = {**pack, "id": "pack", "base": "first-pack", "edits": []}
    piece_bytes = PACK_BYTES // COOKS
    cooks = [studio.task(1, 20 * KB, [["pack", at * piece_bytes, piece_bytes]]) for at in range(COOKS)]
    leaves = [unit for group in root["stages"][0] for unit in group["stages"][0]] + cooks
    root["stages"][0].append(studio.task(0.2, 300 * KB, stages=[cooks], reads_children=True))
    for day in range(sys.maxsize):
        for path in rng.sample(sorted(files), len(files) // 200):
            files[path][1] = rng.getrandbits(48)
        for _ in range(4):
            edited["edits"].append([rng.randrange(PACK_BYTES - MB), 100 * KB, rng.getrandbits(48)])
        for leaf in leaves if day % 7 == 0 else ():
            leaf["salt"] = next(studio.salts)
        studio.jobs = []
        studio.job("build", "release", root)
        for number in range(SMALL_JOBS):
            units = [studio.task(0.05, 5 * KB) for _ in range(rng.randint(1, 7))]
            user = f"user-{studio.popular(range(generate.USERS))}"
            at_ms = 1e3 * day_s * (0.2 + 0.3 * number / SMALL_JOBS)
            studio.job(str(number), user, studio.task(0.05, KB, stages=[units]), at_ms)
        yield {"name": f"day-{day}", "objects": [*studio.objects, pack, edited], "jobs": studio.jobs}


class Month:
    def __init__(self, cluster, folder, day_s):
        self.cluster, self.file, self.day_s = cluster, folder / "day.json", day_s
        # For each day's build and one of its small jobs: its id, when it was submitted, and what a join gave.
        self.joined, self.pins, self.faults = [], set(), []

    def ask(self, *words):
        """A command's JSON, even if it fails, and how many milliseconds it took."""
        command, began = [self.cluster.args.kiln, *words, "--json"], time.monotonic()
        printed = subprocess.run(command, env=self.cluster.env, capture_output=True).stdout
        return json.loads(printed), round(1e3 * (time.monotonic() - began))

    def build(self, workload):
        self.file.write_text(json.dumps(workload))
        began, oracle = time.monotonic(), check.Oracle(workload["objects"])
        reports = self.cluster.replay(self.file)["jobs"]
        for job, report in zip(workload["jobs"], reports, strict=True):
            if report.get("digest") != oracle.digest(job["root"]).hex():
                self.faults.append(f"{workload['name']}: {report}")
        self.joined += [(it["job"], began, self.ask("join", it["job"])[0]) for it in reports[:2]]
        small = sorted(report["latency_ms"] for report in reports[1:])
        return {
            "build_ms": round(reports[0]["latency_ms"]),
            "reused": reports[0]["tasks_reused"],
            "small_p50_ms": round(small[len(small) // 2], 1),
            "small_p99_ms": round(small[len(small) * 99 // 100], 1),
        }

    def unpin_yesterdays(self):
        """A put's pin lasts for a real day."""
        pins = {pin["handle"] for pin in self.ask("pins")[0]["pins"]}
        for handle in self.pins & pins:
            self.ask("unpin", handle)
        self.pins = pins - self.pins

    def look_back(self):
        """Time counts only while a shard has a leader, so jobs may be kept a little longer, but never less."""
        expired_count = 0
        for job, began, first in self.joined:
            again = self.ask("join", job)[0]
            age, code = (time.monotonic() - began) / self.day_s, again.get("error", {}).get("code")
            expired_count += code == "job_expired"
            is_right = {
                None: again.get("result") == first["result"] and age < 1.5 * KEEP_DAYS,
                "job_expired": age > KEEP_DAYS,
                "unknown_task": age > 2 * KEEP_DAYS,
            }
            if not is_right.get(code):
                self.faults.append(f"after {age:.1f} days, {job} gave {again}")
        builds = self.joined[::2]
        job, _, first = next(it for it in builds if time.monotonic() - it[1] < 6 * self.day_s)
        self.check_kept(job, first)
        join_ms, why_ms = self.ask("join", job)[1], self.ask("why", job)[1]
        return {"expired": expired_count, "join_ms": join_ms, "why_ms": why_ms}

    def check_kept(self, job, first):
        """A build's inner tasks must all be there, and its output must be readable."""
        output = next(it for it in first["result"] if isinstance(it, str) and it.startswith("blob"))
        tasks = self.ask("tasks", job)[0]
        fetched = self.ask("get", output, "-o", self.file.with_name("output"))[0]
        self.file.with_name("output").unlink(missing_ok=True)
        if len(tasks.get("tasks", ())) != first["tasks"] or "error" in fetched:
            self.faults.append(f"{job} is not whole: {tasks.get('error')}, {fetched}")

    def sizes(self):
        nodes, stores = self.cluster.nodes(), self.ask("storage")[0]["nodes"]
        pages = [int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) for node in nodes]
        on_disk = lambda part: sum(used_bytes(Path(node["dir"], part)) for node in nodes) // MB
        return {
            "folders_mb": on_disk("."),
            "ledger_mb": on_disk("ledger"),
            "reuse_mb": on_disk("reuse"),
            "copies_mb": sum(it.get("durable_bytes", 0) for it in stores) // MB,
            "packs": sum(it.get("packs", 0) for it in stores),
            "steady_replica_mb": pages[0] * 4096 // MB,
            "largest_mb": max(pages) * 4096 // MB,
            "load": round(os.getloadavg()[0]),
        }

    def restart_a_node(self, day):
        others = self.cluster.nodes()[STEADY_NODES:]
        os.kill(others[day % len(others)]["pid"], signal.SIGKILL)
        time.sleep(self.day_s / 50)
        self.cluster.up()


def used_bytes(folder):
    """Holes in files do not count."""
    du = subprocess.run(["du", "-sB1", folder], capture_output=True).stdout
    return int(du.split()[0]) if du else 0


def growth(days):
    """For each figure, the median of the last week over that of the week before."""
    median = lambda week, key: statistics.median(day[key] for day in week) or 1
    keys = (key for panel in PANELS.values() for key in panel)
    return {key: round(median(days[-7:], key) / median(days[-14:-7], key), 2) for key in keys}


def draw(days):
    width, height, rows = plot.WIDTH, plot.HEIGHT, (len(PANELS) + 1) // 2
    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{width * 1.5}" height="{height * rows * 0.75}"'
    yield f' viewBox="0 0 {2 * width} {rows * height}">'
    for at, (title, names) in enumerate(PANELS.items()):
        series = {name: {day["day"]: [day[key]] for day in days} for key, name in names.items()}
        yield f'<g transform="translate({at % 2 * width} {at // 2 * height})">'
        yield from plot.draw(series, "day", title)
        yield "</g>"
    yield "</svg>"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--days", type=int, default=30, help="at least 14")
    parser.add_argument("--day-s", type=float, default=14)
    parser.add_argument("--plot", type=Path, help="an SVG file to write")
    own, rest = parser.parse_known_args()
    shortened = [f"--set={it}" for it in settings(round(1e3 * own.day_s))]
    args, days = run.parse_args(["--nodes=5", "--slots=4", "--compute=sleep", *shortened, *rest]), []
    with local.scratch(args.keep) as folder, local.Cluster(args, folder / "cluster") as cluster:
        cluster.up()
        month = Month(cluster, folder, own.day_s)
        for day, workload in zip(range(1, own.days + 1), workloads(args.seed, own.day_s)):
            began = time.monotonic()
            figures = {"day": day, **month.build(workload), **month.look_back(), **month.sizes()}
            month.unpin_yesterdays()
            month.restart_a_node(day)
            days.append(figures | {"busy_s": round(time.monotonic() - began, 1)})
            print(json.dumps(days[-1]), flush=True)
            time.sleep(max(0, began + own.day_s - time.monotonic()))
    if own.plot:
        own.plot.write_text("\n".join(draw(days)) + "\n")
    grown = growth(days)
    growing = [key for key in SIZES if grown[key] > LEVEL_WITHIN]
    print(json.dumps({"seed": args.seed, "faults": month.faults, "growing": growing, "growth": grown}))
    return bool(month.faults or growing)


if __name__ == "__main__":
    sys.exit(main())
