#!/usr/bin/env python3
"""Counts how often each compile runs when several users build one commit at once, each with an edit.

The compiler is a shell and each source a script that sleeps, so one machine can stand for a large farm.
It prints a row for each --kiln, in turn.
"""

import argparse
import json
import random
import re
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def run(*command: object) -> str:
    return subprocess.run([*map(str, command)], check=True, stdout=subprocess.PIPE, text=True).stdout


def write_image(folder: Path) -> None:
    for name, program in ("sh", "/bin/sh"), ("cc", "/bin/sh"), ("sleep", "/bin/sleep"):
        libraries = re.findall(r"(/\S+) \(", run("ldd", program))
        for source, path in [(program, f"/bin/{name}"), *zip(libraries, libraries, strict=True)]:
            (folder / path[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, folder / path[1:])
    # Users share only the results of a program that looks like a real compiler.
    with (folder / "bin/cc").open("ab") as compiler:
        compiler.write(b"COLLECT_GCC")


def write_checkout(top: Path, user: int, args: argparse.Namespace) -> None:
    times, edges = random.Random(args.seed), "rule cc\n  command = cc $in $out -c\n"
    (top / "src").mkdir(parents=True)
    (top / "build").mkdir()
    for index in range(args.compiles):
        sleep_s = min(times.lognormvariate(0, 0.5), 4) * args.compile_s
        edit = f"-{user}" if args.unrelated or index == user else ""
        (top / f"src/{index}.c").write_text(f"sleep {sleep_s:.2f}; echo {index}{edit} >$1\n")
        edges += f"build {index}.o: cc ../src/{index}.c\n"
    (top / "build/build.ninja").write_text(edges)


def measure(kiln: str, folder: Path, args: argparse.Namespace) -> dict[str, object]:
    cluster = folder / "cluster"

    def build(user: int) -> tuple[float, int]:
        top, start_s = folder / f"checkout{user}", time.monotonic()
        options = ["--cluster", folder / f"user{user}", "--image", image, "--map-path", f"{top}::/src"]
        report = json.loads(run(kiln, "ninja", "--json", "--upload=**", "-C", top / "build", *options))
        for index in range(args.compiles):
            edit = f"-{user}" if args.unrelated or index == user else ""
            assert (top / f"build/{index}.o").read_text() == f"{index}{edit}\n"
        return time.monotonic() - start_s, report["ran"]

    room = ["--slots", args.slots // 4, "--set", f"memory_bytes={args.slots << 32}"]
    run(kiln, "cluster", "up", "--dir", cluster, "--native", "--nodes", 4, *room)
    try:
        image = folder / "image"
        write_image(image)
        for user in range(args.users):
            run(kiln, "cluster", "add-user", "--dir", cluster, "-o", folder / f"user{user}", f"user{user}")
            write_checkout(folder / f"checkout{user}", user, args)
        with ThreadPoolExecutor(args.users) as pool:
            times_s, counts = zip(*pool.map(build, range(args.users)), strict=True)
    finally:
        run(kiln, "cluster", "down", "--dir", cluster)
    return {"runs": sum(counts), "mean_s": round(sum(times_s) / args.users, 1), "last_s": round(max(times_s), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kiln", action="append", required=True, help="a program to measure; may be repeated")
    parser.add_argument("--users", type=int, default=8)
    parser.add_argument("--compiles", type=int, default=128)
    parser.add_argument("--slots", type=int, default=40, help="the whole farm's")
    parser.add_argument("--compile-s", type=float, default=7, help="the median compile's time")
    parser.add_argument("--unrelated", action="store_true", help="every source differs, so every wait is in vain")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    for kiln in args.kiln:
        with tempfile.TemporaryDirectory() as folder:
            print(json.dumps({"kiln": kiln} | measure(kiln, Path(folder), args)), flush=True)


if __name__ == "__main__":
    main()
