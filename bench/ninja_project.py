#!/usr/bin/env python3
"""Times `kiln ninja` and its rivals on any project, and compares the files that they leave.

    ninja_project.py --edit llvm/lib/Support/Path.cpp --target llc \\
        --configure 'cmake -G Ninja -S llvm -B "$BUILD" -DCMAKE_BUILD_TYPE=Release'

Each ROW is CASE:TOOL, and they run in turn, at one path, so that their outputs can be equal.

    cold, empty   builds in a new folder; say `empty` if the tool has built the same before
    same, edit    builds again with nothing changed, or with one source edited and then put back
    error         the same, with a mistake in --header, until the build has failed
    clean         builds again after `ninja -t clean`
    sample        runs some of the folder's commands again on this machine, and compares their outputs

The tools are kiln, kiln-no-cache, ninja, ccache, and for CMake: distcc, pump and icecream.
`rivals.sh` starts the daemons of the last three. Given --hosts, ccache sends its misses to distcc.
"""

import argparse
import hashlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

CORES = len(os.sched_getaffinity(0))
USUAL_ROWS = "cold:kiln same:kiln edit:kiln empty:kiln cold:ninja same:ninja edit:ninja".split()
LAUNCHERS = {"ccache": "ccache", "distcc": "distcc", "pump": "distcc", "icecream": "icecc"}
Hashes = dict[str, str]


def busy_s() -> float:
    """The processor time that the whole machine has used."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def hash_of(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


class Project:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder, self.build = args, folder, folder / "build"
        self.env = {**os.environ, "BUILD": str(self.build), "KILN_CLUSTER": args.cluster or str(folder / "cluster")}
        self.has_differed = False

    def run(self, *command: object, tool: str = "", must_fail: bool = False) -> str:
        env = self.env | self.variables(tool)
        done = subprocess.run([*map(str, command)], env=env, capture_output=True, text=True, errors="replace")
        if bool(done.returncode) != must_fail:
            sys.exit(f"{command} exited with {done.returncode}:\n{done.stdout[-3000:]}{done.stderr[-3000:]}")
        # A rival that falls back to this machine says so only in passing.
        said = [line for line in done.stdout.splitlines() if line.startswith(("distcc[", "ICECC["))]
        said += [line for line in done.stderr.splitlines() if line.lower().startswith("warning")]
        if said:
            print(f"{len(said)} warnings, such as:", *said[:3], sep="\n  ")
        return done.stdout

    def variables(self, tool: str) -> dict[str, str]:
        # Meson takes ccache by itself, unless it is told which compilers to use.
        if tool not in LAUNCHERS:
            return {"CC": os.environ.get("CC", "cc"), "CXX": os.environ.get("CXX", "c++")}
        options = ",cpp,lzo" if tool == "pump" else self.args.distcc_options
        hosts = " ".join(f"{host}/{self.args.jobs_each}{options}" for host in self.args.hosts)
        variables = {f"CMAKE_{language}_COMPILER_LAUNCHER": LAUNCHERS[tool] for language in ("C", "CXX")}
        variables["DISTCC_HOSTS"] = f"--localslots={CORES} --localslots_cpp={4 * CORES} --randomize {hosts}"
        variables["DISTCC_MAX_DISCREPANCY"] = "1000"
        # Otherwise it compiles again here whatever gave a warning.
        variables["ICECC_CARET_WORKAROUND"] = "0"
        variables["CCACHE_DIR"] = str(self.folder / "ccache")
        return variables | ({"CCACHE_PREFIX": "distcc", "CCACHE_DEPEND": "1"} if hosts else {})

    def command(self, case: str, tool: str) -> list[object]:
        if tool.startswith("kiln"):
            cache = ["--no-cache"] if tool == "kiln-no-cache" else []
            return [self.args.kiln, "ninja", "--json", "--upload=**", "--drop-env", *cache]
        is_spread = tool in LAUNCHERS and self.args.hosts and (tool, case) != ("ccache", "empty")
        jobs = ["-j", len(self.args.hosts) * self.args.jobs_each] if is_spread else []
        return [*(["distcc-pump"] if tool == "pump" else []), "ninja", *jobs]

    def make(self, case: str, tool: str) -> None:
        start_s, start_busy_s = time.time(), busy_s()
        # Pump's include server never looks again for a header that was missing.
        if tool == "pump" and self.args.pump_first:
            headers = [name for name in self.outputs() if re.search(self.args.pump_first, name)]
            self.run(*self.command(case, tool), "-C", self.build, *headers, tool=tool)
        said = self.run(*self.command(case, tool), "-C", self.build, *self.args.target, tool=tool, must_fail=case == "error")
        row = {"row": f"{case}:{tool}", "s": round(time.time() - start_s, 3), "began": round(start_s)}
        row["processor_s"] = round(busy_s() - start_busy_s, 1)
        print(json.dumps(row | (json.loads(said) if tool.startswith("kiln") else {})), flush=True)

    def outputs(self) -> list[str]:
        """Those of all steps but the generator."""
        rules = (line.rsplit(": ", 1) for line in self.run("ninja", "-C", self.build, "-t", "targets", "all").splitlines())
        return [name for name, rule in rules if rule not in ("phony", "RERUN_CMAKE", "REGENERATE_BUILD")]

    def made(self) -> list[str]:
        return [name for name in self.outputs() if (self.build / name).is_file()]

    def compare(self, state: str, tool: str) -> None:
        """Compares the outputs with those that the first tool left from the same sources."""
        names, first = self.made(), self.folder / f"{state}.json"
        with ThreadPoolExecutor(CORES) as pool:
            hashes = dict(pool.map(lambda name: (name, hash_of(self.build / name)), names))
        if first.exists():
            other, expected = json.loads(first.read_text())
            self.report(f"{tool} against {other}", hashes, expected)
        else:
            first.write_text(json.dumps([tool, hashes]))

    def report(self, what: str, hashes: Hashes, expected: Hashes) -> None:
        differing = sorted({name for name, _ in hashes.items() ^ expected.items()})
        self.has_differed |= bool(differing)
        print(f"{what}: {len(differing)} of {len(hashes)} files differ", *differing[:6], flush=True)

    def cold(self, tool: str, case: str = "cold") -> None:
        shutil.rmtree(self.build, ignore_errors=True)
        self.run("sh", "-c", self.args.configure, tool=tool)
        self.make(case, tool)
        self.compare("unedited", tool)

    def empty(self, tool: str) -> None:
        self.cold(tool, "empty")

    def same(self, tool: str) -> None:
        for _ in range(self.args.repeats):
            self.make("same", tool)

    def edit(self, tool: str) -> None:
        original = self.args.edit.read_bytes()
        try:
            for turn in range(self.args.repeats):
                self.args.edit.write_bytes(original + f"\nextern int edited;\nint edited = {turn + 1};\n".encode())
                self.make("edit", tool)
            self.compare("edited", tool)
        finally:
            self.args.edit.write_bytes(original)
        self.run(*self.command("edit", tool), "-C", self.build, *self.args.target, tool=tool)

    def error(self, tool: str) -> None:
        original, stat = self.args.header.read_bytes(), self.args.header.stat()
        try:
            for turn in range(self.args.repeats):
                self.args.header.write_bytes(original + f"\nmistake {turn};\n".encode())
                self.make("error", tool)
        finally:
            self.args.header.write_bytes(original)
            os.utime(self.args.header, ns=(stat.st_atime_ns, stat.st_mtime_ns))

    def clean(self, tool: str) -> None:
        for _ in range(self.args.repeats):
            self.run("ninja", "-C", self.build, "-t", "clean")
            self.make("clean", tool)
        self.compare("unedited", tool)

    def sample(self, tool: str) -> None:
        made = set(self.made())
        steps = json.loads(self.run("ninja", "-C", self.build, "-t", "compdb", "-x"))
        steps = [step for step in random.sample(steps, len(steps)) if step["output"] in made]
        # Only compiles can run side by side, since none reads what another writes.
        for kind, are_compiles, at_once in (("compiles", True, CORES), ("other steps", False, 1)):
            chosen = [step for step in steps if step["output"].endswith(".o") == are_compiles]
            self.report(f"{tool} against {kind} here, from {len(chosen)}", *self.run_again(chosen, at_once))

    def run_again(self, steps: list[dict[str, str]], at_once: int) -> tuple[Hashes, Hashes]:
        before, after, end_s = {}, {}, time.monotonic() + self.args.sample_s

        def run(step: dict[str, str]) -> None:
            if time.monotonic() < end_s:
                name, script = step["output"], step["command"].encode()
                before[name] = hash_of(self.build / name)
                done = subprocess.run("sh", input=script, cwd=self.build, env=self.env, capture_output=True)
                after[name] = "failed" if done.returncode else hash_of(self.build / name)

        with ThreadPoolExecutor(at_once) as pool:
            list(pool.map(run, steps))
        return before, after

    @contextmanager
    def cluster(self) -> Iterator[None]:
        if self.args.cluster:
            yield
            return
        kiln, folder = self.args.kiln, self.env["KILN_CLUSTER"]
        self.run(kiln, "cluster", "up", "--dir", folder, "--native", "--nodes", self.args.nodes)
        try:
            yield
        finally:
            self.run(kiln, "cluster", "down", "--dir", folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", default=USUAL_ROWS, metavar="ROW")
    parser.add_argument("--configure", required=True, help="a shell line that generates the folder $BUILD")
    parser.add_argument("--edit", required=True, type=Path, help="a C or C++ source to append to")
    parser.add_argument("--header", type=Path, help="a header that many sources include, for `error`")
    parser.add_argument("--repeats", type=int, default=3, help="how often to time all cases but cold and empty")
    parser.add_argument("--target", action="append", default=[])
    parser.add_argument("--folder", type=Path, help="where to keep the build and its hashes for a later call")
    parser.add_argument("--kiln", default=str(Path(__file__).resolve().parent.parent / "target/release/kiln"))
    parser.add_argument("--cluster", help="a running cluster's folder; otherwise one is started here")
    parser.add_argument("--nodes", type=int, default=3, help="the size of that one")
    parser.add_argument("--hosts", type=str.split, default=[], help="the rivals' machines, with spaces between")
    parser.add_argument("--jobs-each", type=int, default=5, help="how many compiles the rivals send to each")
    parser.add_argument("--distcc-options", default=",lzo", help="what follows each host")
    parser.add_argument("--pump-first", help="a pattern for the generated headers, which pump mode needs first")
    parser.add_argument("--sample-s", type=float, default=30, help="how long to sample each kind of step")
    args = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as scratch:
        project = Project(args, (args.folder or Path(scratch)).resolve())
        project.folder.mkdir(parents=True, exist_ok=True)
        with project.cluster():
            for case, tool in (row.split(":") for row in args.rows):
                getattr(project, case)(tool)
    sys.exit("some outputs differ" if project.has_differed else 0)


if __name__ == "__main__":
    main()
