#!/usr/bin/env python3
"""Runs the preview 1 tests of WebAssembly/wasi-testsuite on a cluster, through `kiln exec`.

    git clone --branch prod/testsuite-base https://github.com/WebAssembly/wasi-testsuite
    KILN_CLUSTER=DIR bench/wasi_testsuite.py wasi-testsuite [--kiln target/release/kiln]

It fails if a test fails that has no reason below, or passes although it has one.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

EXCEPTIONS = {
    "sock_shutdown-invalid_fd": "it expects descriptor 3 to be closed when nothing is mounted, "
    "but a command always has a root folder to write its output in",
}


def run(kiln, test):
    """Gives what went wrong, or None."""
    settings = test.with_suffix(".json")
    expected = json.loads(settings.read_text()) if settings.exists() else {}
    if unknown := set(expected) - {"args", "env", "root", "exit_code", "stdout", "stderr"}:
        return f"this script does not know the settings {sorted(unknown)}"
    command = [kiln, "exec", "--no-cache", "--time-limit=60s"]
    if root := expected.get("root"):
        command += ["--dir", f"{test.parent / root}::/"]
    for name, value in expected.get("env", {}).items():
        command += ["--env", f"{name}={value}"]
    command += [test, *expected.get("args", [])]
    ran = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    got = {"exit_code": ran.returncode, "stdout": ran.stdout, "stderr": ran.stderr}
    expected.setdefault("exit_code", 0)
    if any(value != expected.get(name, value) for name, value in got.items()):
        return f"exit code {ran.returncode}\n{ran.stdout}{ran.stderr}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("suite", type=Path, help="a copy of the suite that has its .wasm files")
    parser.add_argument("--kiln", default="kiln")
    args = parser.parse_args()
    tests = sorted(args.suite.glob("tests/*/testsuite/wasm32-wasip1/*.wasm"))
    if not tests:
        sys.exit(f"{args.suite} has no built tests; they are on the branch prod/testsuite-base")
    with ThreadPoolExecutor(4) as pool:
        problems = list(pool.map(lambda test: run(args.kiln, test), tests))
    failed = excepted = 0
    for test, problem in zip(tests, problems):
        reason = EXCEPTIONS.get(test.stem)
        if problem and reason:
            excepted += 1
            print(f"excepted {test.stem}: {reason}")
        elif problem or reason:
            failed += 1
            print(f"FAILED {test.stem}: {problem or 'it passes, so remove its exception'}")
    print(f"{len(tests) - failed - excepted} passed, {failed} failed, {excepted} skipped")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
