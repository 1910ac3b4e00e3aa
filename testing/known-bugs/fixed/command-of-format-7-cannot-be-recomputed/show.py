"""A job is live through the upgrade from format 7, and then loses both copies of a command's output, which has a file's time in it.
OLD_KILN names the program of b2310fb. In the control the output has no time. GUEST_WASM may name the guest, already built."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import harness.base
import harness.farm
from harness.base import KILN, Inconclusive, has_bytes, say, sh, until
from harness.farm import Farm, machines

NODES = "abcdefgh"


def use(program: str) -> None:
    harness.base.KILN = harness.farm.KILN = program


def build_archiver(farm: Farm) -> str:
    """It needs clang, and uses Rust's linker."""
    libraries = subprocess.check_output(["rustc", "--print", "target-libdir"], text=True).strip()
    sh("clang", "--target=wasm32", "-c", Path(sys.argv[0]).with_name("archiver.c"), "-o", farm.path("archiver.o"))
    sh(Path(libraries).parent / "bin/gcc-ld/wasm-ld", farm.path("archiver.o"), "-o", farm.path("archiver.wasm"))
    return farm.path("archiver.wasm")


def run(farm: Farm, control: bool) -> tuple[int, str]:
    use(os.path.abspath(os.environ["OLD_KILN"]))
    guest, archiver = os.environ.get("GUEST_WASM") or farm.build(), build_archiver(farm)
    labels = [f'--set={it}:labels=["{it}"]' for it in NODES]
    farm.up(machines(NODES), "--shards", 1, "--replicas", 3, "--set=store.patience_ms=3000", *labels)
    job = farm.must("submit", "--label", "b", guest, "release", archiver, "false" if control else "true")["job"]
    until("the command", 120, lambda: any(it["state"] == "succeeded" for it in farm.must("tasks", job)["tasks"]))
    farm.kill(*NODES)

    use(KILN)
    stores = {it: Path(farm.path(it, "data", "store")) for it in NODES}
    holders = [it for it in NODES if has_bytes(stores[it].rglob("*"), b"THE ARCHIVE")]
    if len(holders) != 2:
        raise Inconclusive(f"the output is on {holders}")
    for it in holders:
        shutil.rmtree(stores[it])
    farm.start(*NODES)
    farm.must("put", guest, "--reread")
    farm.must("put", archiver, "--reread")
    _, out, err = farm.kiln("join", job, limit=240)
    say([(it["entrypoint"], it["state"], len(it["attempts"])) for it in farm.must("tasks", job)["tasks"]])
    if out.get("result") == 50_000:
        return 0, "HELD: the output was made again, and the job succeeded"
    if "different result" not in str(out):
        raise Inconclusive(f"the join gave {out} {err[-300:]}")
    return 1, f"BUG: the job failed: {out['error']['message']}"


Farm.show(run)
