#!/usr/bin/env python3
"""Times native commands plainly and on a local cluster, in turn, and compares what they leave.

    native.py [--rounds N] [compiles] [short] [tiny] [empty]

Each of the first three is a Ninja file of like steps, which keep every core busy. Processor time is the
whole machine's, so nothing else should run on it. It needs g++, ninja, and all that `--native` does.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SORT = "void f(std::vector<int> &v) { std::sort(v.begin(), v.end()); }"
# How many steps, their command, and their source.
BUILDS = {
    "compiles": (256, "g++ -O2 -c $in -o $out", f"#include <bits/stdc++.h>\n{SORT}"),
    "short": (1024, "g++ -O2 -c $in -o $out", "#include <vector>\n"),
    "tiny": (2000, "cp $in $out", ""),
}
EMPTY_RUNS = 50


def run(*command: object) -> str:
    done = subprocess.run(
        [*map(str, command)], stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    if done.returncode:
        sys.exit(f"{command} failed:\n{done.stdout[-900:]}{done.stderr[-900:]}")
    return done.stdout.strip()


def busy_s() -> float:
    ticks = [*map(int, Path("/proc/stat").read_text().split()[1:8])]
    return (sum(ticks) - sum(ticks[3:5])) / os.sysconf("SC_CLK_TCK")


def timed(*command: object) -> tuple[float, float]:
    """Gives its wall time and the machine's processor time."""
    start_s, start_busy_s = time.monotonic(), busy_s()
    run(*command)
    return time.monotonic() - start_s, busy_s() - start_busy_s


class Build:
    def __init__(self, parent: Path, name: str) -> None:
        self.folder = parent / name
        count, command, source = BUILDS[name]
        (self.folder / "src").mkdir(parents=True)
        lines = [f"rule step\n  command = {command}"]
        for index in range(count):
            text = f"{source}\nlong salt = {time.time_ns()};\n"
            (self.folder / f"src/{index}.cc").write_text(text)
            lines.append(f"build out/{index}.o: step src/{index}.cc")
        (self.folder / "build.ninja").write_text("\n".join(lines) + "\n")

    def make(self, *tool: object) -> tuple[float, float]:
        shutil.rmtree(self.folder / "out", ignore_errors=True)
        return timed(*tool, "-C", self.folder)

    def outputs(self) -> dict[str, bytes]:
        return {it.name: it.read_bytes() for it in (self.folder / "out").iterdir()}


@contextmanager
def cluster(kiln: str, folder: Path, nodes: int) -> Iterator[str]:
    """Starts one with a slot for each core, and gives this machine's image."""
    os.environ["KILN_CLUSTER"] = str(folder)
    slots = -(-len(os.sched_getaffinity(0)) // nodes)
    size = ["--nodes", nodes, "--slots", slots]
    run(kiln, "cluster", "up", "--dir", folder, "--native", *size)
    try:
        yield run(kiln, "image", "capture")
    finally:
        run(kiln, "cluster", "down", "--dir", folder)


def compare(build: Build, kiln: str, image: str) -> None:
    wall_s, used_s = build.make("ninja")
    expected = build.outputs()
    our_wall_s, our_used_s = build.make(kiln, "ninja", "--no-cache", "--remote=*", "--upload=**", "--drop-env", "--image", image)
    if build.outputs() != expected:
        sys.exit(f"{build.folder.name}: the outputs differ from Ninja's")
    print(
        f"{build.folder.name}: {our_wall_s:.2f} s to {wall_s:.2f} ({our_wall_s / wall_s:.2f}x);",
        f"processor {our_used_s:.1f} to {used_s:.1f} ({our_used_s / used_s:.2f}x)",
        flush=True,
    )


def time_empty(kiln: str, image: str) -> None:
    command = [kiln, "exec", "--no-cache", "--image", image, "/bin/true"]
    walls_s, used_s = zip(*(timed(*command) for _ in range(EMPTY_RUNS)))
    print(
        f"empty: a median of {statistics.median(walls_s) * 1e3:.1f} ms;",
        f"processor {statistics.mean(used_s) * 1e3:.0f} ms",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    release = Path(__file__).resolve().parent.parent / "target/release/kiln"
    parser.add_argument("names", nargs="*", default=[*BUILDS, "empty"])
    parser.add_argument("--kiln", default=str(release))
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        builds = {it: Build(Path(folder), it) for it in args.names if it != "empty"}
        with cluster(args.kiln, Path(folder, "cluster"), args.nodes) as image:
            for name in args.names:
                for _ in range(args.rounds):
                    if name in builds:
                        compare(builds[name], args.kiln, image)
                    else:
                        time_empty(args.kiln, image)


if __name__ == "__main__":
    main()
