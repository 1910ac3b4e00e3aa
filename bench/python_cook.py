#!/usr/bin/env python3
"""Times the cook of examples/python on Kiln and on Ray in turn, on the same cores, and checks that their bytes agree.

It also times a small job after an edit, and a tiny Python task. It needs root, numpy, Pillow and Ray:

    pip install -r examples/python/requirements.lock -r bench/requirements-ray.txt
    bench/python_cook.py --cores 4
"""

import argparse
import filecmp
import functools
import json
import math
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# The same work as the example's pipeline.py. The time and the processor time leave out Ray's start.
ON_RAY = """
import fcntl, socket, struct, sys
from pathlib import Path

# This has a network of its own, whose loopback is down at first.
fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 1))
import ray
from textures import texture

@ray.remote
def cook(png: Path, out: Path) -> None:
    out.parent.mkdir(parents=True, exist_ok=True)
    out.write_bytes(texture(png))

ray.init(num_cpus=int(sys.argv[3]), include_dashboard=False, log_to_driver=False)
print(flush=True), input()
art, out = Path(sys.argv[1]), Path(sys.argv[2])
for it in [cook.remote(png, out / png.relative_to(art).with_suffix(".dds")) for png in art.glob("**/*.png")]:
    try:
        ray.get(it)
    except ray.exceptions.RayTaskError as error:
        print(error, file=sys.stderr)
print(flush=True), input()
"""
# The least that any runtime could take: the conversion alone, in a process for each core, with nothing written.
BARE = """
import sys
from pathlib import Path
from textures import texture

for png in sorted(Path("art").glob("*/*.png"))[int(sys.argv[1]) :: int(sys.argv[2])]:
    texture(png)
"""
SMALL = """
import asyncio
import kiln

@kiln.task
async def add(a: int, b: int) -> int:
    return a + b + {edit}

@kiln.task(caps=["spawn"])
async def total(count: int) -> int:
    return sum(await asyncio.gather(*(add(n, 0) for n in range(count))))
"""
TINY_COUNT = 2000
CORRUPT_COUNT = 5

figures: dict[str, list[tuple[float, float]]] = defaultdict(list)
# For each kind of cook, the seconds at which each of its runs reached each of `MOMENTS`.
moments: dict[str, list[list[float]]] = defaultdict(list)
MOMENTS = "submitted, first batch began, half ended, 90% ended, last ended, job ended, fetched"


def processor_s(tops: list[int]) -> float:
    """What these processes and all below them have used, including those that have ended."""
    rows = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        rows[int(stat.parent.name)] = int(fields[1]), sum(map(int, fields[11:15]))
    below = set(tops)
    while more := {pid for pid, (parent, _) in rows.items() if parent in below} - below:
        below |= more
    return sum(rows[pid][1] for pid in below if pid in rows) / os.sysconf("SC_CLK_TCK")


def timed(name: str, daemons: list[int], work: Callable[[], Any]) -> Any:
    before_s, began = processor_s([os.getpid(), *daemons]) - time.process_time(), time.monotonic()
    result = work()
    took_s = time.monotonic() - began
    figures[name].append((took_s, processor_s([os.getpid(), *daemons]) - time.process_time() - before_s))
    return result


def assert_same(left: Path, right: Path) -> None:
    names = [sorted(it.relative_to(top) for it in top.glob("**/*.dds")) for top in (left, right)]
    assert names[0] and names[0] == names[1]
    assert all(filecmp.cmp(left / it, right / it, shallow=False) for it in names[0])


def on_bare_cores(project: Path, cores: int) -> None:
    env = {**os.environ, "PYTHONPATH": f"{ROOT}/sdk/python", "OPENBLAS_NUM_THREADS": "1"}
    commands = [[sys.executable, "-c", BARE, str(index), str(cores)] for index in range(cores)]
    for it in [subprocess.Popen(command, cwd=project, env=env) for command in commands]:
        assert it.wait() == 0


def moments_of(listing: Any, began_s: float, took_s: float) -> list[float]:
    """`listing` is from `kiln tasks`, and `began_s` is when the command began, by the wall clock."""
    attempts = [attempt for task in listing["tasks"][1:] for attempt in task["attempts"]]
    ends = sorted(it["ended_ms"] for it in attempts)
    shares = [ends[math.ceil(len(ends) * share) - 1] for share in (0.5, 0.9, 1)]
    times_ms = [0, min(it["began_ms"] for it in attempts), *shares, listing["job"]["elapsed_ms"]]
    return [(listing["job"]["submitted_unix_ms"] + it) / 1000 - began_s for it in times_ms] + [took_s]


def on_ray(project: Path, cores: int) -> None:
    command = ["unshare", "--net", sys.executable, "-c", ON_RAY, f"{project}/art", f"{project}/by-ray", str(cores)]
    env = {**os.environ, "PYTHONPATH": f"{project}:{ROOT}/sdk/python", "RAY_TMPDIR": str(project.parent)}
    env |= {"RAY_USAGE_STATS_ENABLED": "0", "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}
    with subprocess.Popen(
        command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as ray:

        def step() -> None:
            assert ray.stdin and ray.stdout
            ray.stdin.write(b"\n")
            ray.stdin.flush()
            ray.stdout.readline()

        assert ray.stdout and ray.stdout.readline(), "Ray did not start"
        timed("Ray, cold", [], step)
        step()


def on_kiln(args: argparse.Namespace, project: Path) -> None:
    def kiln(*words: str) -> Any:
        command = [args.kiln, *words, "--json", f"--cluster={project}/cluster"]
        ended = subprocess.run(command, cwd=project, capture_output=True, text=True)
        assert ended.returncode == 0, ended.stderr
        return json.loads(ended.stdout)

    def cook(name: str, *flags: str) -> Any:
        began_s = time.time()
        report = timed(name, nodes, lambda: kiln("run", "pipeline.py", "build", "art", *flags))
        moments[name].append(moments_of(kiln("tasks", report["job"]), began_s, figures[name][-1][0]))
        return report

    slots = str(-(-args.cores // args.nodes))
    up = kiln("cluster", "up", "--native", f"--nodes={args.nodes}", f"--slots={slots}", "--disk-budget=6GiB")
    nodes = [it["pid"] for it in up["nodes"]]
    try:
        # As Ray's packages are installed already, the image is stored, and the interpreter compiled.
        (project / "none").mkdir()
        timed("Kiln, first job of a cluster", nodes, lambda: kiln("run", "pipeline.py", "build", "none", "--no-fetch"))
        cook("Kiln, cold")
        assert_same(project / "kiln-out/result", project / "by-ray")
        for png in sorted(project.glob("art/stone/*.png"))[:3]:
            time.sleep(2)
            shutil.copyfile(next(project.glob("art/moss/*.png")), png)
            cook("Kiln, after one edit")
        time.sleep(2)
        report = cook("Kiln, a colleague", "--user=colleague", "--no-fetch")
        print(f"a colleague reused {report['tasks_reused']} of {report['tasks']} tasks", file=sys.stderr)
        for edit in range(6):
            (project / "small.py").write_text(SMALL.format(edit=edit))
            report = timed(
                "Kiln, from an edit to a small job's result", nodes, lambda: kiln("run", "small.py", "total", "4")
            )
            assert report["result"] == 6 + 4 * edit
        timed(
            f"Kiln, {TINY_COUNT} tiny tasks",
            nodes,
            lambda: kiln("run", "small.py", "total", str(TINY_COUNT), "--memory=512MiB"),
        )
    finally:
        kiln("cluster", "down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kiln", default=ROOT / "target/release/kiln")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--count", type=int, default=2100, help="how many textures")
    parser.add_argument("--batch", type=int, default=50, help="the most textures in a batch")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-args.cores :])
    for _ in range(args.runs):
        with tempfile.TemporaryDirectory() as scratch:
            project = Path(shutil.copytree(ROOT / "examples/python", f"{scratch}/project"))
            source = project / "textures.py"
            source.write_text(re.sub(r"batch=\d+", f"batch={args.batch}", source.read_text()))
            seed = str(time.time_ns())
            subprocess.run([sys.executable, "paint.py", "art", str(args.count), seed], cwd=project, check=True)
            for index in range(CORRUPT_COUNT):
                (project / f"art/corrupt-{index}.png").write_text(seed)
            timed("The conversion alone", [], functools.partial(on_bare_cores, project, args.cores))
            on_ray(project, args.cores)
            on_kiln(args, project)
    print("median (least-most) of seconds, and of processor seconds")
    for name, runs in figures.items():
        columns = [f"{statistics.median(it):6.2f} ({min(it):.2f}-{max(it):.2f})" for it in zip(*runs, strict=True)]
        print(f"{name:44}", *columns)
    print(f"median seconds until: {MOMENTS}")
    for name, reached in moments.items():
        print(f"{name:24}", *(f"{statistics.median(it):5.2f}" for it in zip(*reached, strict=True)))


if __name__ == "__main__":
    main()
