#!/usr/bin/env python3
"""Has a build of Kiln archive two pinned jobs whose commands printed much, and packs the cluster up.

Usage: make_printed.py KILN

It writes FORMAT-printed.tar.xz beside this script, which crates/cli/tests/cluster/upgrades.rs opens.
WASI_RUSTC names a compiler for wasm32-wasip1, if `rustc` is not one.
Format 13 did not keep such output with its job. One job's has been collected, and the other's has not yet.
"""

import os
import re
import subprocess
import time
from typing import Any

from make_cluster import ARCHIVE_EVERY_MS, CENTURY_MS, Recording, main, wait_until

TOOL = """fn main() {
    let word = std::env::args().nth(1).unwrap();
    (0..10_000).for_each(|line| println!("{word} {line}"));
}"""
RUSTC_FLAGS = "- --target wasm32-wasip1 -Copt-level=z -Clto -Cstrip=symbols -o tool.wasm".split()


def record(recording: Recording) -> dict[str, Any]:
    kiln = recording.kiln
    subprocess.run([os.environ.get("WASI_RUSTC", "rustc"), *RUSTC_FLAGS], input=TOOL, text=True, cwd=recording.root, check=True)
    module, tool = (kiln("put", f"{it}.wasm", "--label", it)["handle"] for it in ("tasks", "tool"))

    def restart(inner_objects_ms: int) -> None:
        kiln("cluster", "down")
        for config in recording.root.glob("cluster/config/*/node.toml"):
            text = re.sub(r"hold_ms = \d+", "hold_ms = 2000", config.read_text())
            config.write_text(re.sub(r"inner_objects_ms = \d+", f"inner_objects_ms = {inner_objects_ms}", text))
        kiln("cluster", "up")

    def cook(word: str) -> dict[str, str]:
        job = kiln("run", module, "cook", tool, word, "--name", word)["job"]
        kiln("pin", job)
        time.sleep(3 * ARCHIVE_EVERY_MS / 1000)
        return {"job": job, "stdout": kiln("join", kiln("tasks", job)["tasks"][1]["task"])["result"]["stdout"]}

    def is_gone(facts: dict[str, str]) -> bool:
        # Each read holds it for a period more.
        time.sleep(12)
        try:
            kiln("get", facts["stdout"], "--in", facts["job"], "-o", "outputs")
        except RuntimeError:
            return True
        (recording.root / "outputs").unlink()
        return False

    restart(1000)
    gone = cook("gone")
    wait_until(lambda: is_gone(gone))
    restart(CENTURY_MS)
    return {"gone": gone, "kept": cook("kept")}


if __name__ == "__main__":
    main(__doc__, "printed.rs", record, "printed")
