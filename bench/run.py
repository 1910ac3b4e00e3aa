#!/usr/bin/env python3
"""Replays workloads on a fresh local cluster, checks them, and prints one RESULT line for each.

    run.py release commit warm again      four runs, one after another, on one `box` cluster
    run.py sources sources-commit --restart    with every node restarted between the two
    run.py release warm restart warm --jitter 0.2    with a restart before the last run only
    run.py sources edit edit unread       two commits to `sources`, then one that no task reads
    run.py release --profile thousand --tasks 100000
    run.py release --kill leader --after-s 5
    run.py tiny chain --system kiln ray   the same files on both
    run.py rush --profile thousand --cluster PLAN --why    on a farm that is up, with what jobs waited for

A workload is one of generate.py's names, a JSON file, `warm` (the last name again with a new salt)
`again` (the last file, unchanged), `edit` (`sources` with another 1% of its files changed) or
`unread` (`sources` with a file that no task reads). `restart` stops and starts every node. Only
Kiln's stable commands are used, so this script can measure any commit: see --kiln. Exits with 1 if an answer is wrong or a run fails.
"""

import argparse
import contextlib
import heapq
import json
import math
import random
import shutil
import statistics
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BENCH = Path(__file__).resolve().parent
sys.path.append(str(BENCH.parent / "target/python"))  # where `cargo xtask` installs blake3

import check
import generate
from edits import editing
from local import VICTIMS, Cluster, say, scratch

PROFILES = {"box": (8, 3, "burn"), "thousand": (1_000, 6, "sleep")}
# Each of these is the last run of another workload again, after a change.
REBUILDS = {"rebuild": "release", "commit": "release", "sources-commit": "sources"}
REBUILDS |= {"edit": "sources", "unread": "sources"}


def edited(workload, number, is_read):
    """Makes `sources` build an edited tree. Each `number` gives another edit of the first tree."""
    files = next(it for it in workload["objects"] if it["id"] == "sources")["files"]
    changes = {"README": [1_000, number, []]}
    if is_read:
        paths = random.Random(number).sample(sorted(files), len(files) // 100)
        changes = {path: [files[path][0], number, files[path][2]] for path in paths}
    workload["objects"].append({"id": "edited", "base": "sources", "files": changes})
    job = next(it for it in workload["jobs"] if it["id"] == "sources")
    for group in job["root"]["stages"][0]:
        for unit in group["stages"][0]:
            unit["compiles"]["tree"] = "edited"
    return workload


def write_workloads(args, folder):
    """Returns for each run a label, a file, and the file of the build that it rebuilds, if any."""
    runs, name, salt, salts, files = [], None, -1, {}, {}
    for number, label in enumerate(args.workloads):
        path = folder / f"{number}-{Path(label).stem}.json"
        if label in generate.WORKLOADS or (label == "warm" and name):
            # Workloads share tasks, so only a new salt keeps one from reusing another's results.
            name, salt = name if label == "warm" else label, salt + 1
            salts[name] = salt
            options = {
                "profile": args.profile,
                "seed": args.seed,
                "salt": salts.get(REBUILDS.get(label), salt),
                "tasks": args.tasks,
                "jitter": args.jitter,
                "background-per-s": args.background_per_s,
            }
            flags = [f"--{key}={value}" for key, value in options.items() if value is not None]
            with path.open("w") as file:
                command = [sys.executable, BENCH / "generate.py", name, *flags]
                subprocess.run(command, stdout=file, check=True)
            label = f"{name}-warm" if label == "warm" else label
        elif label in ("edit", "unread") and "sources" in files:
            workload = json.loads(files["sources"].read_text())
            path.write_text(json.dumps(edited(workload, number, is_read=label == "edit")))
        elif label == "again" and runs:
            label, path = f"{runs[-1][0]}-again", runs[-1][1]
        else:
            label, path = Path(label).stem, Path(label).resolve(strict=True)
        runs.append((label, path, files.get(REBUILDS.get(label))))
        files[label.removesuffix("-warm")] = path
    return runs


def explained(args, cluster, workload, report):
    """With --why, has slowest.py print what the report's jobs waited for."""
    if args.why:
        command = [sys.executable, BENCH / "slowest.py", workload, "-", "--kiln", args.kiln, "--count=8"]
        subprocess.run(command, input=json.dumps(report), text=True, env=cluster.env)
    return report


def on_running_cluster(args, workloads):
    cluster = Cluster(args, args.cluster)
    for workload in workloads:
        yield explained(args, cluster, workload, cluster.replay(workload))


def on_kiln(args, folder, workloads):
    if args.cluster:
        yield from on_running_cluster(args, workloads)
        return
    with Cluster(args, folder / "cluster") as cluster:
        for number, workload in enumerate(workloads):
            restarts = args.restart or number in args.restarts
            if number and restarts:
                cluster.kiln("cluster", "down", "--dir", cluster.folder)
            if number == 0 or args.kill or restarts:
                cluster.up()
            with editing(cluster, folder / "edited") if args.edits else contextlib.nullcontext():
                report = cluster.replay(workload)
            yield explained(args, cluster, workload, report)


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


def fits_slots(workload, report, slots):
    """Whether so many slots could have done all jobs' computing between their submits and joins.

    It rests on the workload and the client's clock, and on nothing that nodes say of their slots.
    It gives all slots to the job that was joined first, which succeeds if any order does.
    """
    results, jobs = {it["id"]: it for it in report["jobs"]}, []
    for job in workload["jobs"]:
        result = results.get(job["id"], {})
        if result.get("state") == "succeeded" and not result.get("tasks_reused"):
            jobs.append((job["at_ms"], job["at_ms"] + result["latency_ms"], work_ms(job["root"]) / slots))
    now_ms, unfinished = 0, []
    for submit_ms, join_ms, length_ms in [*sorted(jobs), (math.inf, math.inf, 0)]:
        while unfinished and now_ms < submit_ms:
            due_ms, left_ms = heapq.heappop(unfinished)
            if now_ms + left_ms > due_ms:
                return False
            if now_ms + left_ms > submit_ms:
                heapq.heappush(unfinished, (due_ms, now_ms + left_ms - submit_ms))
            now_ms += left_ms
        now_ms = submit_ms
        heapq.heappush(unfinished, (join_ms, length_ms))
    return True


def work_ms(task):
    return task["cpu_ms"] + sum(work_ms(child) for stage in task["stages"] for child in stage)


def check_all(workload, report, slots, earlier):
    verdict = check.check(workload, report, slots, earlier)
    if not fits_slots(workload, report, slots):
        verdict["wrong"].append("the jobs together computed more than the slots allow")
    return verdict


def check_deeply(workload, report, slots, earlier=None):
    """check.py, with room for tasks that nest thousands deep."""
    sys.setrecursionlimit(1_000_000)
    threading.stack_size(512 << 20)
    with ThreadPoolExecutor(1) as pool:
        read = lambda path: path and json.loads(path.read_text())
        verdict = pool.submit(lambda: check_all(read(workload), report, slots, read(earlier)))
        threading.stack_size(0)
        return verdict.result()


def figures(report, verdict):
    """What a RESULT line says of one run. Figures that the run lacks are left out."""

    def over(value, divisor, digits):
        return round(value / divisor, digits) if value is not None and divisor else None

    def known(key):
        return [job[key] for job in report["jobs"] if job.get(key) is not None]

    largest = verdict.get("largest_job", {})
    last_large = verdict.get("last_large_job_ends", {})
    tasks = sum(known("tasks")) or None
    most = max(known("tasks"), default=0)
    large_ms = [job["latency_ms"] for job in report["jobs"] if last_large and job.get("tasks") == most]
    return {
        "check": f"WRONG({len(verdict['wrong'])})" if verdict["wrong"] else "ok",
        "latency_ms": over(largest.get("latency_ms"), 1, 1),
        "last_ms": over(max(known("latency_ms"), default=None), 1, 1),
        "free_farm_ms": largest.get("free_farm_ms"),
        "ratio": over(largest.get("latency_ms"), largest.get("free_farm_ms"), 3),
        "to_bound": over(largest.get("latency_ms"), largest.get("bound_ms"), 3),
        "last_large_ratio": over(last_large.get("at_ms"), last_large.get("free_farm_ms"), 3),
        "slowest_to_median": over(max(large_ms), statistics.median(large_ms), 3) if large_ms else None,
        "rework_ms": verdict.get("rework", {}).get("free_farm_ms"),
        "rework_tasks": verdict.get("rework", {}).get("tasks"),
        "everyday_p50_ms": verdict.get("other_jobs_over_bound_ms", {}).get("p50"),
        "everyday_p99_ms": verdict.get("other_jobs_over_bound_ms", {}).get("p99"),
        "cancel_ack_ms": over(max(known("cancel_ack_ms"), default=0) or None, 1, 1),
        "moved_mb": over(report.get("bytes_moved"), 1e6, 1),
        "never_read_mb": over(report.get("bytes_never_read"), 1e6, 1),
        "busiest_mb": over(report.get("busiest_sender_bytes"), 1e6, 1),
        "node_cpu_s": over(report.get("node_cpu_ms"), 1e3, 1),
        "task_cpu_us": over(report.get("node_cpu_ms"), (tasks or 0) / 1e3, None),
        "cached_before_mb": over(report.get("cached_bytes_after_ingest"), 1e6, 1),
        "tasks": tasks,
        "attempts": sum(known("attempts")) if known("attempts") else None,
        "attempts_per_task": over(sum(known("attempts")) or None, tasks, 3),
        "reused": sum(known("tasks_reused")),
        "peak_slots": report.get("peak_slots_held"),
        "ingest_s": over(report.get("ingest_ms"), 1e3, 1),
        "fault": report.get("fault"),
        "threads": report.get("threads"),
    }


def measure(args, system, runs, folder):
    """Yields the figures of each run."""
    latencies_ms = {}
    with contextlib.closing(SYSTEMS[system](args, folder, [run[1] for run in runs])) as reports:
        for number, report in enumerate(reports):
            label, workload, earlier = runs[number]
            (folder / f"{number}-{label}.{system}.json").write_text(json.dumps(report))
            verdict = check_deeply(workload, report, args.nodes * args.slots, earlier)
            if verdict["wrong"]:
                say(f"wrong, missing or impossibly fast: {verdict['wrong'][:10]}")
            fields = {
                "system": system,
                "run": label,
                "cluster": f"{args.nodes}x{args.slots}",
                "shards": args.shards,
                "compute": args.compute,
                "seed": args.seed,
                **figures(report, verdict),
            }
            latencies_ms[workload] = fields["latency_ms"]
            if fields["rework_ms"] is not None and latencies_ms.get(earlier):
                fields["target_ms"] = round(fields["rework_ms"] + 0.04 * latencies_ms[earlier])
            yield {key: value for key, value in fields.items() if value is not None}


def results(args):
    with scratch(args.keep) as folder:
        runs = write_workloads(args, folder)
        for system in args.system:
            yield from measure(args, system, runs, folder)


def is_right(result):
    return result["check"] == "ok" and result.get("fault") != "too-late"


def print_as_json(results):
    """Returns whether every answer was right."""
    all_right = True
    for result in results:
        print(json.dumps(result, separators=(",", ":")), flush=True)
        all_right &= is_right(result)
    return all_right


def parse_args(words=None):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("workloads", nargs="*", default=["release"])
    add("--system", nargs="+", choices=SYSTEMS, default=["kiln"])
    add("--profile", choices=generate.PROFILES, default="box")
    add("--nodes", type=int, help="default: the profile's")
    add("--slots", type=int, help="on each node; default: the profile's")
    add("--shards", type=int, help="default: Kiln's own choice")
    add("--cluster", type=Path, help="the folder of a cluster that is up, to use in place of a fresh one")
    add("--why", action="store_true", help="also prints what the largest and the slowest jobs waited for")
    add("--cpus", help="confines the nodes to these processors, as in 0-1")
    add("--compute", choices=("burn", "sleep"), help="default: the profile's")
    add("--seed", type=int, default=random.randrange(1_000, 1_000_000), help="default: a new one")
    add("--tasks", type=int, help="see generate.py")
    add("--background-per-s", type=float, help="see generate.py")
    add("--jitter", type=float, help="see generate.py")
    add("--restart", action="store_true", help="stops and starts every node between the runs")
    fault = parser.add_mutually_exclusive_group()
    fault.add_argument("--kill", choices=VICTIMS, help="a node in each run; restarted for the next")
    fault.add_argument("--pause", choices=VICTIMS, help="a node in each run")
    fault.add_argument("--slow", choices=VICTIMS, help="makes a node ten times slower in each run")
    fault.add_argument("--churn", choices=VICTIMS, help="kills and restarts a node, again and again")
    add("--drain", action="store_true", help="drains a follower of the victim, a leader, as the fault comes")
    add("--victims", type=int, default=1, help="how many nodes a fault hits")
    add("--apart", action="store_true", help="runs each task on another node than its parent's")
    add("--edits", action="store_true", help="uploads an edited 200 MB file each second meanwhile")
    add("--set", action="append", default=[], help="for `kiln cluster up`")
    add("--threads", action="store_true", help="adds threads' seconds run, kept waiting, and turns")
    add("--after-s", type=float, default=5, help="from `ingested` to the fault")
    add("--pause-s", type=float, default=30, help="how long a pause lasts")
    add("--timeout-s", type=float, default=1_800, help="for one replay, ingest included")
    add("--kiln", default=BENCH.parent / "target/release/kiln", help="the binary to measure")
    add("--replay-flag", action="append", default=[], help="as in --replay-flag=--no-cache")
    add("--keep", type=Path, help="a folder in which to keep workloads, reports and nodes' logs")
    args = parser.parse_args(words)
    # The numbers of the runs that follow a restart.
    places = [at for at, word in enumerate(args.workloads) if word == "restart"]
    args.restarts = {at - earlier for earlier, at in enumerate(places)}
    args.workloads = [word for word in args.workloads if word != "restart"]
    nodes, slots, compute = PROFILES.get(args.profile, PROFILES["thousand"])
    args.nodes, args.slots = args.nodes or nodes, args.slots or slots
    args.compute = args.compute or compute
    if args.drain and not (args.kill or args.pause or "").endswith("leader"):
        parser.error("--drain goes with --kill or --pause of a leader")
    if "ray" in args.system and (args.kill or args.pause or args.slow or args.churn):
        parser.error("faults can be made only in Kiln's nodes")
    if "kiln" in args.system and not shutil.which(args.kiln):
        parser.error(f"there is no {args.kiln}; run `cargo xtask build`")
    if args.cluster:
        if args.kill or args.pause or args.slow or args.churn or args.restart or args.restarts or args.threads:
            parser.error("with --cluster the nodes are elsewhere; strike.py makes faults there")
        nodes = [it for it in Cluster(args, args.cluster).status()["nodes"] if it["up"] and it["slots"]]
        if len({it["slots"] for it in nodes}) != 1:
            parser.error("the cluster's nodes that have slots must have equally many")
        args.nodes, args.slots = len(nodes), nodes[0]["slots"]
    return args


def main():
    lines, all_right = [], True
    try:
        for result in results(parse_args()):
            lines.append(" ".join(f"{key}={value}" for key, value in result.items()))
            say(lines[-1])
            all_right &= is_right(result)
    except (subprocess.CalledProcessError, OSError) as error:
        say(error)
        all_right = False
    finally:
        for line in lines:
            print("RESULT", line)
    sys.exit(0 if all_right else 1)


if __name__ == "__main__":
    main()
