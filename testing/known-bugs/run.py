#!/usr/bin/env python3
"""Runs the scripts that show Kiln's open bugs. Each is a test that is expected to fail.

    run.py target/debug/kiln                     all of them
    run.py target/debug/kiln 'other/k34-*' -v    one, with all that it prints
    run.py target/debug/kiln --fixed NAME        after a fix; exits 0 only if the promise held
    run.py target/debug/kiln --fixed --control   with each trigger left out

The open bugs are races, so one that does not show is reported and is no failure. Some must also win a race to set
their bug up, so the run fails only if over a third prove nothing. With `--fixed`, it fails if any does.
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
    """Returns the script's verdict and what it printed."""
    modules = os.pathsep.join(filter(None, [str(HERE), os.environ.get("PYTHONPATH")]))
    environment = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1", "PYTHONPATH": modules}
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
    # Python and `unshare` exit with 1 too. A script that gives its verdict may have survived a thread's crash.
    said = output.strip().removesuffix(f"\nverdict: {child.returncode}") or "it printed nothing"
    has_crashed = "Traceback (most recent call last)" in said or said.startswith("unshare:")
    if has_crashed and said == output.strip():
        return UNCLEAR, said
    return {0: HELD, 1: SHOWN}.get(child.returncode, UNCLEAR), said


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kiln", type=os.path.abspath)
    parser.add_argument("names", nargs="*", default=KINDS, help="folders, or patterns for them")
    parser.add_argument("--fixed", action="store_true")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("-v", "--verbose", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 3))
    args = parser.parse_intermixed_args()

    def is_chosen(name):
        return any(fnmatch.fnmatch(name, it) or name.startswith(f"{it}/") for it in args.names)

    def run(name):
        began = time.monotonic()
        verdict, output = show(HERE / name / "show.py", args.kiln, ["--control"] * args.control)
        said = output if args.verbose or verdict == UNCLEAR else output.splitlines()[-1][:300]
        print(f"{name} {verdict} ({time.monotonic() - began:.0f} s): {said}", flush=True)
        return verdict

    names = sorted(filter(is_chosen, (str(it.parent.relative_to(HERE)) for it in HERE.rglob("show.py"))))
    with ThreadPoolExecutor(args.jobs) as pool:
        counts = collections.Counter(pool.map(run, names))
    print(f"Of {len(names)} scripts: " + "; ".join(f"{counts[it]} {it}" for it in (SHOWN, HELD, UNCLEAR)))
    return int(not names or 3 * counts[UNCLEAR] > len(names) or (args.fixed and counts[HELD] < len(names)))


if __name__ == "__main__":
    sys.exit(main())
