#!/usr/bin/env python3
"""Processor time in Kiln against native, for real crates and tools. Prints one line a row.

Crates time themselves, natively and in a task. A tool's time in Kiln is all that its node uses
meanwhile, with the tool compiled and its inputs stored. The `clang` row needs Debian's `clang-22`,
and both tools need `npm`. What is downloaded or built stays in --work.
"""

import argparse
import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from local import say

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "examples/game"))
import packages

CRATES = ["png", "lanczos", "bc1", "bc7", "blake3", "powf"]
CRATES_WITH_C = ["zstd", "oxipng"]
ESBUILD_VERSION, BUNDLED = "0.27.2", "three@0.170.0"
# What ScummVM's `configure` would write for a 32-bit target with no optional libraries.
SCUMMVM_CONFIG = """#pragma once
#define SCUMM_LITTLE_ENDIAN
#define USE_RGB_COLOR
#define USE_HIGHRES
typedef unsigned char byte, uint8; typedef signed char int8;
typedef unsigned short uint16; typedef short int16;
typedef unsigned uint, uint32, uintptr; typedef int int32, intptr;
typedef unsigned long long uint64; typedef long long int64;
"""


def output(*command, cwd=None):
    done = subprocess.run([str(word) for word in command], cwd=cwd, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command} failed: {done.stdout[-1000:]}{done.stderr[-2000:]}")
    return done.stdout


def children_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def spent(clock, work):
    began = clock()
    work()
    return clock() - began


def npm(work, package):
    """Gives the folder that the package is unpacked in."""
    folder = work / re.sub(r"\W", "-", package)
    if not (folder / "package").exists():
        folder.mkdir(parents=True, exist_ok=True)
        output("tar", "xf", output("npm", "pack", "--silent", package, cwd=folder).strip(), cwd=folder)
    return folder / "package"


def unpacked(work, name):
    """Gives the folder of one of the packages that examples/game pins."""
    if not (work / name).exists():
        packages.unpack(name, work / name)
    return work / name


class Bench:
    """One node with one slot. Each row is a function that gives seconds natively and in Kiln."""

    def __init__(self, binary, work, cluster):
        self.binary, self.work, self.cluster, self.module = binary, work, cluster, None

    def kiln(self, command, *args):
        return json.loads(output(self.binary, "--cluster", self.cluster, "--json", command, *args))

    def node_s(self):
        pid = json.loads((self.cluster / "cluster.json").read_text())["nodes"][0]["pid"]
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def put(self, path):
        return self.kiln("put", path)["handle"]

    def task(self, *call):
        return self.kiln("run", "--no-fetch", self.module, *call)["result"]

    def build_crates(self):
        """Gives the cases that this Kiln can build."""
        project = self.project = self.work / ("crates" + re.sub(r"\W", "-", str(self.binary)))
        shutil.copytree(HERE / "speed", project, dirs_exist_ok=True)
        output(self.binary, "new", "--sdk-only", project)
        cases, wasm = CRATES + CRATES_WITH_C, project / "speed.wasm"
        # Earlier versions have no such flag, and always build so.
        release = ["--release"] if "--release" in output(self.binary, "build", "--help") else []
        build = [self.binary, "build", *release, project, "-o", wasm]
        try:
            output(*build)
        except RuntimeError as error:
            say(f"leaving out the crates with C inside: {str(error)[-300:]}")
            cases, manifest = CRATES, project / "Cargo.toml"
            manifest.write_text(manifest.read_text().replace('default = ["c"]', ""))
            output(*build)
        output("cargo", "build", "--release", "--bin", "native", cwd=project)
        self.module = self.put(wasm)
        return cases

    def crate(self, case):
        return lambda: (float(output(self.project / "target/release/native", case)), self.task("run", case))

    def lookups(self):
        folder = self.work / "headers"
        for n in range(10_000):
            path = folder / f"engine-{n % 20}/part-{n // 20 % 10}/file-{n // 200}.h"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"// {n}\n")
        tree = self.put(folder)
        self.task("lookups", tree)
        return lambda: self.task("lookups", tree)

    def tool(self, wasm, mounts, calls):
        """`calls` has the native command, and the arguments in Kiln, of each run of the tool."""
        module, flags = self.put(wasm), [f"--dir={self.put(path)}::{at}" for at, path in mounts.items()]

        def in_kiln(args):
            self.kiln("exec", "--no-cache", *flags, module, *args)

        def time_both(native, args):
            return spent(children_s, lambda: output(*native)), spent(self.node_s, lambda: in_kiln(args))

        def row():
            times = [time_both(native, args) for native, args in calls]
            return tuple(map(sum, zip(*times)))

        in_kiln(calls[0][1])
        return row

    def clang(self):
        package, src = unpacked(self.work, "clang"), unpacked(self.work, "scummvm")
        (src / "config.h").write_text(SCUMMVM_CONFIG)
        usr = package / "usr"
        if not usr.exists():
            with tarfile.open(package / "gen/llvm-resources.tar") as resources:
                resources.extractall(usr)
        native = ["clang++-22", "--target=wasm32-wasip1", f"--sysroot={usr}", f"-resource-dir={usr}"]

        def args(root, file, out):
            flags = "-O2 -std=c++11 -w -fno-exceptions -DHAVE_CONFIG_H -DPOSIX".split()
            return [*flags, f"-I{root}", f"-I{root}/engines", "-c", f"{root}/{file}", "-o", out]

        files = sorted(str(path.relative_to(src)) for path in (src / "engines").rglob("*.cpp"))[7::100]
        calls = [([*native, *args(src, it, self.work / "a.o")], ["clang++", *args("/src", it, "/a.o")]) for it in files]
        calls = [call for call in calls if subprocess.run(call[0], capture_output=True).returncode == 0]
        say(f"clang compiles {len(calls)} of ScummVM's files")
        return self.tool(package / "gen/llvm.core.wasm", {"/usr": usr, "/src": src}, calls)

    def esbuild(self):
        wasm = npm(self.work, f"@esbuild/wasi-preview1@{ESBUILD_VERSION}") / "esbuild.wasm"
        native = npm(self.work, f"@esbuild/linux-x64@{ESBUILD_VERSION}") / "bin/esbuild"
        src, flags = npm(self.work, BUNDLED) / "src", ["--bundle", "--minify", "--log-level=error"]
        natively = ["env", "GOMAXPROCS=1", native, src / "Three.js", *flags, f"--outfile={self.work}/a.js"]
        return self.tool(wasm, {"/src": src}, [(natively, ["/src/Three.js", *flags, "--outfile=/a.js"])] * 3)


def report(bench, rows, runs):
    if set(rows) - {"clang", "esbuild"}:
        buildable = bench.build_crates()
        rows = [row for row in rows if row not in CRATES_WITH_C or row in buildable]
    for name in rows:
        row = bench.crate(name) if name in CRATES + CRATES_WITH_C else getattr(bench, name)()
        results = [row() for _ in range(runs)]
        if name == "lookups":
            print(f"{name:8}", *(f"{first:.2f} us, again {again:.2f};" for first, again in results), flush=True)
        else:
            print(f"{name:8}", *(f"{kiln / native:.2f}x ({kiln:.2f} s);" for native, kiln in results), flush=True)


def main():
    every = [*CRATES, *CRATES_WITH_C, "lookups", "clang", "esbuild"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=every, help=f"default: {' '.join(every)}")
    parser.add_argument("--kiln", type=Path, default=HERE.parent / "target/release/kiln")
    parser.add_argument("--work", type=Path, default=HERE.parent / "target/speed")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the node")
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.work) as folder:
        bench = Bench(args.kiln.resolve(), args.work.resolve(), Path(folder).resolve() / "cluster")
        shape = ["--nodes=1", "--slots=1", "--memory=4GiB", "--disk-budget=4GiB"]
        bench.kiln("cluster", "up", *shape, *(f"--set={setting}" for setting in args.set))
        try:
            report(bench, args.rows, args.runs)
        finally:
            bench.kiln("cluster", "down")


if __name__ == "__main__":
    main()
