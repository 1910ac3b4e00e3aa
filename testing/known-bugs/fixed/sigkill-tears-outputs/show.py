#!/usr/bin/env python3
"""SIGKILL while `kiln run` moves its outputs into place leaves neither the old ones nor the new.

    show.py KILN [--control]

In the control, the signal comes during the download.
Exits 1 if the bug shows, 0 if the promise held, and 2 if nothing was proved.
"""
import os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

KILN = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv[2:]
TMP = Path(tempfile.mkdtemp(prefix="kiln-show-")).resolve()
ENV = dict(os.environ, KILN_CLUSTER=str(TMP / "cluster"), KILN_WEB="off", XDG_STATE_HOME=str(TMP / "state"))
ENV.setdefault("CARGO_BUILD_JOBS", "4")
ENV.pop("KILN_CREDENTIAL", None)
BUILD_ENV = dict(ENV)  # builds find the installed compilers; all else has indexes of its own
ENV["XDG_CACHE_HOME"] = str(TMP / "cache")


class Inconclusive(Exception):
    pass


def kiln(*args, check=True, env=None, timeout=170, **more):
    done = subprocess.run([KILN, *map(str, args)], env=env or ENV, cwd=TMP, stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=timeout, **more)
    if check and done.returncode:
        raise Inconclusive(f"kiln {args[0]} failed: {done.stderr[-400:]!r}")
    return done


def cluster_up():
    kiln("cluster", "up", "--dir", TMP / "cluster", "--nodes", 3, "--slots", 2, "--memory", "2GiB", "--disk-budget", "1GiB")


def write(path, data):
    path = TMP / path
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data if isinstance(data, bytes) else data.encode())
    return path


SAME = """
#include <stdlib.h>
#include "module.h"
// Returns its one argument, a tree.
bool exports_module_run(module_string_t *name, module_received_t *args, module_sent_t *result, module_error_t *error) {
  *result = (module_sent_t){.value = {args->value.ptr + 1, args->value.len - 1}};
  result->objects.ptr = malloc(sizeof *result->objects.ptr);
  result->objects.ptr[0] = args->objects.ptr[0].id;
  result->objects.len = 1;
  return true;
}
"""


def build_same():
    """`kiln run same.wasm same DIR -o OUT` copies DIR, through the cluster, to OUT/result."""
    write("same/same.c", SAME)
    write("same/entrypoints.json", '{"name": "same", "params": [{"name": "it", "shape": "Tree"}]}')
    kiln("build", "same", "-o", "same.wasm", env=BUILD_ENV, timeout=900)


def snapshot(folder):
    return {str(it.relative_to(folder)): it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def main():
    build_same()
    cluster_up()
    # The new build replaces 100 levels by 100 others, of 20 files each.
    for version in ["old", "new"]:
        for level in range(100):
            for index in range(20):
                write(f"{version}/{version}{level}/f{index}", f"{version} {level} {index}")
    old, new = snapshot(TMP / "old"), snapshot(TMP / "new")
    out, result, seen, rounds, began = TMP / "kiln-out", TMP / "kiln-out/result", [], 0, time.time()
    while not seen and rounds < 5 and time.time() - began < 110:
        kiln("run", "same.wasm", "same", "old")
        before = result.stat().st_mtime_ns
        command = subprocess.Popen([KILN, "run", "same.wasm", "same", "new"], env=ENV, cwd=TMP, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        # The signal comes as the first output changes; in the control, during the download.
        is_time = lambda: any(out.glob(".kiln-get-*/*")) if CONTROL else result.stat().st_mtime_ns != before
        while command.poll() is None and not is_time() and time.time() - began < 150:
            time.sleep(0.0005)
        command.send_signal(signal.SIGKILL)
        status = command.wait(30)
        rounds += 1
        now = snapshot(result)
        if now not in (old, new):
            torn = sum(len(os.listdir(it)) < 20 for it in result.iterdir())
            seen.append(f"exit {status}, {len(now.keys() & old.keys())} old and {len(now.keys() & new.keys())} new files, {torn} folders part-deleted")
    if seen:
        return 1, f"BUG: {len(seen)} of {rounds} interrupted runs left neither the 2000 old files nor the 2000 new: {'; '.join(seen)}"
    return 0, f"HELD: each of {rounds} interrupted runs left all the old outputs or all the new"


try:
    code, line = main()
except (Inconclusive, subprocess.TimeoutExpired, OSError) as error:
    code, line = 2, f"INCONCLUSIVE: {error}"
finally:
    if (TMP / "cluster").exists():
        subprocess.run([KILN, "cluster", "down", "--dir", str(TMP / "cluster")], env=ENV, capture_output=True)
    shutil.rmtree(TMP, ignore_errors=True)
print(line)
sys.exit(code)
