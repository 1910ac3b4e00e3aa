"""SIGKILL while `kiln run` moves its outputs into place leaves neither the old ones nor the new.

In the control, the signal comes during the download.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness.base import KILN
from harness.local import LocalCluster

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


def snapshot(folder):
    return {str(it.relative_to(folder)): it.read_bytes() for it in folder.rglob("*") if it.is_file()}


def run(farm, control):
    module, top = farm.build_c(SAME, '{"name": "same", "params": [{"name": "it", "shape": "Tree"}]}'), Path(farm.tmp)
    farm.up("--nodes", 3, "--slots", 2, "--memory", "2GiB", "--disk-budget", "1GiB")
    # The new build replaces 100 levels by 100 others, of 20 files each.
    for version in ["old", "new"]:
        for level in range(100):
            for index in range(20):
                farm.write(f"{version}/{version}{level}/f{index}", f"{version} {level} {index}")
    old, new = snapshot(top / "old"), snapshot(top / "new")
    out, result, seen, rounds, began = top / "kiln-out", top / "kiln-out/result", [], 0, time.time()
    while not seen and rounds < 5 and time.time() - began < 110:
        farm.kiln("run", module, "same", "old")
        before = result.stat().st_mtime_ns
        command = subprocess.Popen(
            [KILN, "run", module, "same", "new"], env=farm.env, cwd=top, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        # The signal comes as the first output changes; in the control, during the download.
        is_time = lambda before=before: any(out.glob(".kiln-get-*/*")) if control else result.stat().st_mtime_ns != before
        while command.poll() is None and not is_time() and time.time() - began < 150:
            time.sleep(0.0005)
        command.send_signal(signal.SIGKILL)
        status = command.wait(30)
        rounds += 1
        left = snapshot(result)
        if left not in (old, new):
            torn = sum(len(os.listdir(it)) < 20 for it in result.iterdir())
            seen.append(
                f"exit {status}, {len(left.keys() & old.keys())} old and {len(left.keys() & new.keys())} new files, {torn} folders part-deleted"
            )
    if seen:
        return 1, f"BUG: {len(seen)} of {rounds} interrupted runs left neither the 2000 old files nor the 2000 new: {'; '.join(seen)}"
    return 0, f"HELD: each of {rounds} interrupted runs left all the old outputs or all the new"


LocalCluster.show(run)
