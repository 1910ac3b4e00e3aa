#!/usr/bin/env python3
"""Runs the scripts that show Kiln's open bugs. Each is a test that is expected to fail.

    run.py target/debug/kiln                     all of them
    run.py target/debug/kiln progress '*/users-*' --jobs 4
    run.py target/debug/kiln --fixed other/NAME  exits 0 only if the promise held
    run.py target/debug/kiln --fixed --control   the same, with each trigger left out

Many are races, so one that does not show is reported and is no failure. Many need root, for network namespaces and mounts.
"""
import argparse
import collections
import fnmatch
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
HELD, SHOWN, UNCLEAR = "did not show", "failed, as expected", "proved nothing"
KINDS = ["data", "answers", "security", "progress", "other"]
LIMIT_S = 420
STOP_S = 60


def show(script, kiln, flags):
    """Returns the script's verdict and its last line."""
    environment = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1"}
    child = subprocess.Popen([sys.executable, script, kiln, *flags], env=environment, text=True, errors="replace",
                             stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        output = child.communicate(timeout=LIMIT_S)[0]
    except subprocess.TimeoutExpired:
        child.send_signal(signal.SIGINT)  # Lets it stop its nodes.
        try:
            child.communicate(timeout=STOP_S)
        except subprocess.TimeoutExpired:
            child.kill()
        return UNCLEAR, f"no answer in {LIMIT_S} s"
    has_crashed = child.returncode and ("Traceback (most recent call last)" in output or output.startswith("unshare:"))
    verdict = UNCLEAR if has_crashed else {0: HELD, 1: SHOWN}.get(child.returncode, UNCLEAR)
    return verdict, (output.strip().splitlines() or ["it printed nothing"])[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kiln", type=os.path.abspath)
    parser.add_argument("names", nargs="*", default=KINDS, help="folders, or patterns for them")
    parser.add_argument("--fixed", action="store_true")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 3))
    args = parser.parse_intermixed_args()

    def is_chosen(name):
        return any(fnmatch.fnmatch(name, it) or name.startswith(f"{it}/") for it in args.names)

    def run(name):
        began = time.monotonic()
        verdict, line = show(HERE / name / "show.py", args.kiln, ["--control"] * args.control)
        print(f"{name} {verdict} ({time.monotonic() - began:.0f} s): {line[:300]}", flush=True)
        return verdict

    names = sorted(filter(is_chosen, (str(it.parent.relative_to(HERE)) for it in HERE.rglob("show.py"))))
    with ThreadPoolExecutor(args.jobs) as pool:
        counts = collections.Counter(pool.map(run, names))
    print(f"Of {len(names)} open bugs: " + "; ".join(f"{counts[it]} {it}" for it in (SHOWN, HELD, UNCLEAR)))
    if args.fixed:
        return 0 if names and counts[HELD] == len(names) else 1
    # If none of them proves anything, the fault is in the set-up.
    return 1 if names and counts[UNCLEAR] == len(names) else 0


if __name__ == "__main__":
    sys.exit(main())
