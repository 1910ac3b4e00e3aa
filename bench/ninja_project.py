#!/usr/bin/env python3
"""Times `ninja` and `kiln ninja` on one machine, on any project, and compares the files that they leave.

    ninja_project.py --edit llvm/lib/Support/Path.cpp --target llc \\
        --configure 'cmake -G Ninja -S llvm -B "$BUILD" -DCMAKE_BUILD_TYPE=Release'

Both build at one path, so that their outputs can be equal. The edited file is put back afterwards.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

REPEATS = 3
Figures = dict[str, list[float]]


def busy_s() -> float:
    """The processor time that the whole machine has used."""
    user, nice, system, _, _, irq, softirq = map(
        int, Path("/proc/stat").read_text().split()[1:8]
    )
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


class Project:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.build = args, folder / "build"
        self.env = {
            **os.environ,
            "BUILD": str(self.build),
            "KILN_CLUSTER": str(folder / "cluster"),
        }
        self.figures: Figures = {}

    def run(self, *command: object) -> str:
        done = subprocess.run(
            [*map(str, command)],
            env=self.env,
            capture_output=True,
            text=True,
            errors="replace",
        )
        if done.returncode:
            sys.exit(f"{command} failed:\n{done.stdout[-3000:]}{done.stderr[-3000:]}")
        return done.stdout

    def time(self, row: str, *command: object) -> None:
        start_s, start_busy_s = time.monotonic(), busy_s()
        self.run(*command)
        self.figures.setdefault(row, []).append(round(time.monotonic() - start_s, 2))
        print(
            f"{row}: {self.figures[row][-1]} s, {busy_s() - start_busy_s:.1f} s of processor time",
            flush=True,
        )

    def configure(self) -> None:
        shutil.rmtree(self.build, ignore_errors=True)
        self.run("sh", "-c", self.args.configure)

    def make(self, row: str, tool: Sequence[str]) -> None:
        self.time(row, *tool, "-C", self.build, *self.args.target)

    def outputs(self) -> dict[str, bytes]:
        """The hash of each file that a step other than the generator has made."""
        targets = self.run(
            "ninja", "-C", self.build, "-t", "targets", "all"
        ).splitlines()
        rules = dict(line.rsplit(": ", 1) for line in targets)
        made = (
            name
            for name, rule in rules.items()
            if rule not in ("phony", "RERUN_CMAKE", "REGENERATE_BUILD")
        )
        files = {name: self.build / name for name in made}
        return {
            name: hashlib.sha256(file.read_bytes()).digest()
            for name, file in files.items()
            if file.is_file()
        }

    def measure(self, name: str, tool: Sequence[str]) -> dict[str, bytes]:
        """Builds cold, with nothing changed, and after edits. Returns the outputs of the first and the last."""
        self.configure()
        self.make(f"cold, {name}", tool)
        outputs, original = self.outputs(), self.args.edit.read_bytes()
        for _ in range(REPEATS):
            self.make(f"nothing changed, {name}", tool)
        try:
            for turn in range(REPEATS):
                self.args.edit.write_bytes(
                    original
                    + f"\nextern int edited;\nint edited = {turn + 1};\n".encode()
                )
                self.make(f"one source edited, {name}", tool)
        finally:
            self.args.edit.write_bytes(original)
        return outputs | {
            f"{name} (edited)": digest for name, digest in self.outputs().items()
        }

    def measure_kiln(self) -> dict[str, bytes]:
        kiln, cluster = self.args.kiln, self.env["KILN_CLUSTER"]
        self.run(
            kiln,
            "cluster",
            "up",
            "--dir",
            cluster,
            "--native",
            "--nodes",
            self.args.nodes,
        )
        try:
            self.time("first capture", kiln, "image", "capture")
            outputs = self.measure("kiln", [kiln, "ninja"])
            for _ in range(REPEATS):
                self.configure()
                self.make("empty folder, kiln", [kiln, "ninja"])
            if not self.outputs().items() <= outputs.items():
                sys.exit("a build from reused results has other files")
            return outputs
        finally:
            self.run(kiln, "cluster", "down", "--dir", cluster)

    def measure_ccache(self) -> None:
        self.env |= {
            f"CMAKE_{language}_COMPILER_LAUNCHER": "ccache" for language in ("C", "CXX")
        }
        self.env["CCACHE_DIR"] = str(self.build.with_name("ccache"))
        for row in ["cold, ccache"] + REPEATS * ["empty folder, ccache"]:
            self.configure()
            self.make(row, ["ninja"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--configure",
        required=True,
        help="a shell line that generates the folder $BUILD",
    )
    parser.add_argument(
        "--edit", required=True, type=Path, help="a C or C++ source to append to"
    )
    parser.add_argument("--target", action="append", default=[])
    parser.add_argument(
        "--kiln",
        default=str(Path(__file__).resolve().parent.parent / "target/release/kiln"),
    )
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument(
        "--ccache", action="store_true", help="also time Ninja with ccache; for CMake"
    )
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        project = Project(args, Path(folder))
        ours, theirs = project.measure_kiln(), project.measure("ninja", ["ninja"])
        if args.ccache:
            project.measure_ccache()
    differing = sorted({name for name, _ in ours.items() ^ theirs.items()})
    print(
        json.dumps(
            {**project.figures, "files": len(theirs), "differing": len(differing)}
        )
    )
    if differing:
        sys.exit(f"these differ from Ninja's: {differing[:10]}")


if __name__ == "__main__":
    main()
