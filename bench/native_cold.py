#!/usr/bin/env python3
"""Times nodes' first compile from an image against their second: on one node, and then on all at once.

    LAN_SET=native=true LAN_RATE=1gbit LAN_ROUND_TRIP_MS=4 bench/slow-lan.sh bench/native_cold.py

The image has this machine's g++ and headers. A few nodes hold copies of it, so the figures are medians.
"""

import glob
import os
import re
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from native import run, timed

RELEASE = Path(__file__).resolve().parent.parent / "target/release/kiln"
KILN = os.environ.get("LAN_KILN", RELEASE)
NODES = int(os.environ.get("LAN_NODES", 32))
ALONE = 3
SOURCE = (
    "#include <iostream>\n#include <map>\n#include <vector>\nstd::map<int, int> m;\n"
)


def store_image(root: Path) -> str:
    compiler = run("g++", "-print-prog-name=cc1plus")
    programs = ["/usr/bin/g++", "/usr/bin/as", compiler]
    libraries = {*re.findall(r"(/\S+) \(", run("ldd", *programs))}
    headers = ["/usr/include", *glob.glob(f"{Path(compiler).parent}/include*")]
    run("cp", "-L", "--parents", *programs, *libraries, root)
    run("cp", "-a", "--parents", *headers, root)
    (root / "usr/a.cc").write_text(SOURCE)
    return run(KILN, "image", "capture", "--root", root)


def total_mb(metric: str) -> float:
    samples = re.findall(rf"^kiln_store_{metric}{{.* (\d+)$", run(KILN, "metrics"), re.M)
    return sum(map(int, samples)) / 1e6


def main() -> None:
    with tempfile.TemporaryDirectory() as root:
        os.chmod(root, 0o755)
        image = store_image(Path(root))

    def compile_on(node: int) -> float:
        flags = ["--no-cache", "--label", f"n{node}", "--image", image]
        return timed(KILN, "exec", *flags, "g++", "-O2", "-c", "/usr/a.cc")[0]

    metrics = "fetched_bytes_total", "unread_bytes"
    for nodes, at_once in (range(ALONE), 1), (range(ALONE, NODES), NODES - ALONE):
        before_mb = [*map(total_mb, metrics)]
        with ThreadPoolExecutor(at_once) as pool:
            cold_s, warm_s = ([*pool.map(compile_on, nodes)] for _ in range(2))
        fetched_mb, unread_mb = (
            (total_mb(it) - mb) / len(nodes) for it, mb in zip(metrics, before_mb)
        )
        print(
            f"{at_once} at once: cold {statistics.median(cold_s):.2f} s, at most {max(cold_s):.2f};",
            f"warm {statistics.median(warm_s):.2f}; {fetched_mb:.0f} MB a node, {unread_mb:.0f} unread",
        )


if __name__ == "__main__":
    main()
