#!/usr/bin/env python3
"""Submits jobs of five empty tasks at a steady rate, to show whether anything grows without end.

    soak.py --seconds 600 --tasks-per-s 8300 --profile thousand

Other flags are run.py's. Prints a JSON line for each tenth of the run, and one for all of it.
Latencies are a whole job's, from when it was due to its join, and only of those that succeeded.
Under overload that includes its wait to be admitted, which ends at the client's --timeout. `accepted_p99_ms` leaves the wait out.
Every answer is checked. A job that the cluster turned away as overloaded is `refused`, and is no fault.

    soak.py --seconds 60 --cpus 0-1      several times more than those nodes can do
    soak.py --cluster PLAN --keep DIR    on a cluster that is up already; slowest.py can read what DIR keeps
    soak.py --compute sleep --cpu-ms 100 --tasks-per-s 3000 --calm-seconds 60    ten times what 24 slots can do

With --calm-seconds, jobs then come at a fiftieth of the rate, and a line for each 5 s shows how soon latency recovers.
"""

import argparse
import collections
import json
import subprocess
import sys
from pathlib import Path

import run  # first, since it finds blake3

import check
import local
import scale

JOB_TASKS, PARTS = 5, 10
CALM_PART, CALM_LINE_S = 50, 5


def arrivals_ms(from_s: float, seconds: float, tasks_per_s: float) -> list[float]:
    job_count = int(seconds * tasks_per_s / JOB_TASKS)
    return [1e3 * (from_s + seconds * number / job_count) for number in range(job_count)]


def write_workload(path, arrivals, cpu_ms=0):
    """Returns each job's digest. The jobs themselves are too many to keep."""
    digests = []
    with path.open("w") as file:
        file.write('{"name": "soak", "objects": [], "jobs": [')
        for number, at_ms in enumerate(arrivals):
            job = scale.job(number, scale.parent(JOB_TASKS - 1), at_ms)
            for child in job["root"]["stages"][0]:
                child["cpu_ms"] = cpu_ms
            # An oracle knows a task by its address, which a later job's may have once this one is freed.
            digests.append(check.Oracle([]).digest(job["root"]).hex())
            file.write(("," if number else "") + json.dumps(job))
        file.write("]}")
    return digests


def sizes(nodes):
    """The largest node's memory, and the largest folder of replicas."""
    pages = (int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) for node in nodes)
    ledgers = [Path(node["dir"], "ledger") for node in nodes]
    ledgers = [it for it in ledgers if it.exists() and any(it.iterdir())]
    return max(pages) * 4096 // 10**6, max(map(local.size_bytes, ledgers)) // 10**6


def fate(job, digest):
    if job["state"] == "succeeded":
        return "right" if job["digest"] == digest else "wrong"
    return "refused" if job.get("error_code") == "overloaded" else "failed"


def summary(jobs, digests, samples):
    fates = [fate(job, digest) for job, digest in zip(jobs, digests, strict=True)]
    counts = collections.Counter(fates)
    latencies = sorted(job["latency_ms"] for job in jobs if job["state"] == "succeeded") or [0]
    # Older builds do not say when a job was accepted.
    once_accepted = sorted(
        job["latency_ms"] - job["accepted_ms"] for job in jobs if job["state"] == "succeeded" and "accepted_ms" in job
    )
    errors = (job.get("error") for job, its_fate in zip(jobs, fates) if its_fate == "failed")
    return {
        "check": "WRONG" if counts["wrong"] else "FAILED" if counts["failed"] else "ok",
        **counts,
        **({"first_error": next(errors)} if counts["failed"] else {}),
        "p50_ms": round(latencies[len(latencies) // 2], 1),
        "p99_ms": round(latencies[len(latencies) * 99 // 100], 1),
        "max_ms": round(latencies[-1]),
        "accepted_p99_ms": round(once_accepted[len(once_accepted) * 99 // 100], 1) if once_accepted else None,
        "memory_mb": max((memory for memory, _ in samples), default=None),
        "ledger_mb": max((ledger for _, ledger in samples), default=None),
    }


def sample_gap_s(seconds: float) -> float:
    return min(2, seconds / PARTS / 2)


def on_new_cluster(args, folder, seconds):
    with local.Cluster(args, folder / "cluster") as cluster:

        def sample(ended):
            nodes, samples = cluster.nodes(), []
            while not ended.wait(sample_gap_s(seconds)):
                samples.append(sizes(nodes))
            return samples

        cluster.up()
        cluster.replay(folder / "compile.json")
        return cluster.replay(folder / "soak.json", sample)


def on_running_cluster(args, folder, plan):
    for name in "compile", "soak":
        command = [args.kiln, "bench", "replay", folder / f"{name}.json", "--cluster", plan, "--json"]
        with (folder / "report.json").open("w") as report:
            subprocess.run(command + args.replay_flag, stdout=report)
    return json.loads((folder / "report.json").read_text()) | {"meanwhile": []}


def results(words):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--seconds", type=float, default=603)
    parser.add_argument("--tasks-per-s", type=float, default=8_300)
    parser.add_argument("--cpu-ms", type=float, default=0, help="of each of a job's four children")
    parser.add_argument("--calm-seconds", type=int, default=0)
    parser.add_argument("--cluster", help="the folder of a cluster that is up")
    own, rest = parser.parse_known_args(words)
    args = run.parse_args([*rest, "--replay-flag=--give-up"])
    steady = arrivals_ms(0, own.seconds, own.tasks_per_s)
    calm = arrivals_ms(own.seconds, own.calm_seconds, own.tasks_per_s / CALM_PART)
    with local.scratch(args.keep) as folder:
        digests = write_workload(folder / "soak.json", steady + calm, own.cpu_ms)
        write_workload(folder / "compile.json", [0])
        if own.cluster:
            report = on_running_cluster(args, folder, own.cluster)
        else:
            report = on_new_cluster(args, folder, own.seconds)
    job_count, samples = len(steady), report["meanwhile"]
    samples = samples[: round(own.seconds / sample_gap_s(own.seconds))] if calm else samples
    columns = report["jobs"][:job_count], digests[:job_count], samples
    for part in range(PARTS):
        slices = (it[len(it) * part // PARTS : len(it) * (part + 1) // PARTS] for it in columns)
        yield {"tasks": job_count * JOB_TASKS * (part + 1) // PARTS, **summary(*slices)}
    for from_s in range(0, own.calm_seconds, CALM_LINE_S):
        part = slice(*(job_count + len(calm) * it // own.calm_seconds for it in (from_s, from_s + CALM_LINE_S)))
        yield {"calm_from_s": from_s, **summary(report["jobs"][part], digests[part], [])}
    tasks = job_count * JOB_TASKS
    cpu_us = round(1e3 * report["node_cpu_ms"] / tasks)
    whole = {"cluster": own.cluster or f"{args.nodes}x{args.slots}", "tasks": tasks, **summary(*columns)}
    yield whole | {"task_cpu_us": cpu_us} | {key: report[key] for key in report if key == "threads"}


if __name__ == "__main__":
    sys.exit(not run.print_as_json(results(sys.argv[1:])))
