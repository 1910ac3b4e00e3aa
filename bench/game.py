#!/usr/bin/env python3
"""Times examples/game on Kiln and on its rivals, from the command to the outputs on disk. Prints a JSON line a row.

  kiln     cold, and then with nothing, one source, one header and one texture changed
  faults   cold, with one node killed and another frozen midway; the outputs must equal those of `kiln`
  plain    as `kiln`: the same Wasm tools, which ninja runs on local files
  native   as `plain`, but with a native clang and lld
  ccache   as `native`, and then from an empty build folder with a full cache
  distcc   as `native`, through DISTCC_HOSTS or else a server on this machine

With no rows it only sets up. The rivals need Debian's ninja-build, clang-22, lld-22, ccache and distcc.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
import zlib
from pathlib import Path

from game_ninja import Graph
from local import say

ROOT = Path(__file__).resolve().parent.parent
OUTPUTS = ("scummvm.wasm", "assets.tar")
EDITED = {
    "source": "programs/scummvm/engines/sky/logic.cpp",
    "header": "programs/scummvm/engines/sky/logic.h",
    "texture": "assets/textures/data/core/images/units/elves-wood/archer.png",
}
DISTCC_PORT = 13632


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if done.returncode:
        raise RuntimeError(f"{command} failed: {done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


def busy_s():
    """The processor time of this whole machine."""
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def timed(build):
    began_s, was_busy_s = time.monotonic(), busy_s()
    tasks = build()
    return {"s": round(time.monotonic() - began_s, 2), "cpu_s": round(busy_s() - was_busy_s), "ran": tasks}


def new_image(side=72):
    def chunk(kind, data):
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))

    pixels = b"".join(b"\0" + random.randbytes(4 * side) for _ in range(side))
    header = chunk(b"IHDR", struct.pack(">IIBBBBB", side, side, 8, 6, 0, 0, 0))
    return b"\x89PNG\r\n\x1a\n" + header + chunk(b"IDAT", zlib.compress(pixels)) + chunk(b"IEND", b"")


def new_contents(path):
    """The constant reaches the linked program, so no stage can stop early."""
    constant = f"#pragma once\n__attribute__((used)) static const int edit_{path.suffix[1:]} = {random.getrandbits(30)};\n"
    return new_image() if path.suffix == ".png" else constant.encode() + path.read_bytes()


class Bench:
    def __init__(self, args):
        self.args, self.work = args, args.work.resolve()
        self.checkout, self.tools, self.out = self.work / "checkout", self.work / "tools", self.work / "out"
        self.module, self.cluster = self.work / "game.wasm", args.cluster or self.work / "cluster"

    def kiln(self, *words):
        return json.loads(run(self.args.kiln, "--cluster", self.cluster, "--json", *words, stdin=subprocess.DEVNULL))

    def set_up(self, with_rivals):
        if not self.checkout.exists():
            run(ROOT / "examples/game/fetch.py", self.checkout)
        if not self.module.exists():
            run(self.args.kiln, "build", "--release", ROOT / "examples/game", "-o", self.module)
        if with_rivals and not (self.tools / "llvm.cwasm").exists():
            self.tools.mkdir(exist_ok=True)
            run("cargo", "build", "--release", "--target-dir", self.work / "rust", cwd=ROOT / "bench/game/run-wasi")
            shutil.copy(self.work / "rust/release/run-wasi", self.tools)
            run(self.args.kiln, "build", "--release", ROOT / "bench/game/cook", "--bin", "cook", "-o", self.tools / "cook.wasm")
            for wasm in (self.tools / "cook.wasm", self.checkout / "clang/llvm.wasm"):
                run(self.tools / "run-wasi", "compile", wasm, self.tools / f"{wasm.stem}.cwasm")

    def rebuilds(self, build):
        """The edits add up, and are undone at the end."""
        originals = {name: (self.checkout / path).read_bytes() for name, path in EDITED.items()}
        try:
            report = {"nothing": timed(build)}
            for name, path in EDITED.items():
                (self.checkout / path).write_bytes(new_contents(self.checkout / path))
                report[name] = timed(build)
            return report
        finally:
            for name, path in EDITED.items():
                (self.checkout / path).write_bytes(originals[name])

    def check(self):
        """Each output must equal the first of its name that was built in --work."""
        for name in OUTPUTS:
            digest, first = hashlib.sha256((self.out / name).read_bytes()).hexdigest(), self.work / f"{name}.sha256"
            if not first.exists():
                first.write_text(digest)
            assert digest == first.read_text(), f"{name} differs from an earlier build's"

    @contextlib.contextmanager
    def warm_cluster(self):
        """Its nodes have compiled clang and the pipeline, and have seen no sources or assets."""
        args = self.args
        shutil.rmtree(self.out, ignore_errors=True)
        if not args.cluster:
            self.kiln("cluster", "up", f"--nodes={args.nodes}", f"--slots={args.jobs // args.nodes}", "--disk-budget=16GiB")
        try:
            self.kiln("run", "--no-fetch", self.module, "program", self.checkout / "clang", self.empty_program())
            yield
        finally:
            if not args.cluster:
                self.kiln("cluster", "down")
                shutil.rmtree(self.cluster)

    def empty_program(self):
        """It has enough files to reach every node."""
        folder, commands = self.work / "empty", []
        folder.mkdir(exist_ok=True)
        for n in range(4 * self.args.jobs):
            (folder / f"{n}.cpp").write_text("#include <vector>\n" + ("int main() {}\n" if n == 0 else ""))
            file, output = f"/src/{n}.cpp", f"/obj/{n}.o"
            commands.append({"file": file, "output": output, "arguments": ["clang++", "-c", file, "-o", output]})
        (folder / "compile_commands.json").write_text(json.dumps(commands))
        return folder

    def build_on_kiln(self):
        report = self.kiln("run", self.module, "release", self.checkout, "-o", self.out)
        return report["attempts"]

    def row_kiln(self):
        with self.warm_cluster():
            cold = timed(self.build_on_kiln)
            self.check()
            self.check_that_the_game_is_found()
            return {"cold": cold, **self.rebuilds(self.build_on_kiln)}

    def check_that_the_game_is_found(self):
        run("tar", "xf", self.out / "assets.tar", "data", cwd=self.work)
        command = [f"--dir={self.work}/data::/data", self.out / "scummvm.wasm", "--detect", "--path=/data"]
        said = run(self.args.kiln, "--cluster", self.cluster, "exec", *command, stdin=subprocess.DEVNULL)
        assert "Beneath a Steel Sky" in said, said

    def row_faults(self):
        assert all((self.work / f"{name}.sha256").exists() for name in OUTPUTS), "run the row `kiln` first"
        with self.warm_cluster():
            nodes = json.loads((self.cluster / "cluster.json").read_text())["nodes"]
            killed, frozen = random.sample(nodes, 2)
            at_s = self.args.fault_after_s
            steps = [(at_s, killed, signal.SIGKILL), (at_s + 30, frozen, signal.SIGSTOP), (at_s + 60, frozen, signal.SIGCONT)]
            timers = [threading.Timer(at_s, os.kill, [node["pid"], number]) for at_s, node, number in steps]
            for timer in timers:
                timer.start()
            try:
                cold = timed(self.build_on_kiln)
                assert not timers[1].is_alive(), "the build ended before the faults"
            finally:
                for timer in timers:
                    timer.join()
            self.check()
            return {"cold": cold, "killed": killed["name"], "frozen": frozen["name"]}

    def ninja(self, native, **env):
        """Empties the build folder, and gives a function that builds in it."""
        shutil.rmtree(self.out, ignore_errors=True)
        self.out.mkdir()
        Graph(self.checkout, self.tools, native).write(self.out)
        env = {**os.environ, "NINJA_STATUS": "[ran] ", **env}
        return lambda: run("ninja", f"-j{self.args.jobs}", cwd=self.out, env=env).count("[ran] ")

    def row_plain(self):
        build = self.ninja(None)
        return {"cold": timed(build), **self.rebuilds(build)}

    def row_native(self, *launcher, **env):
        build = self.ninja([*launcher, "clang++-22"], **env)
        return {"cold": timed(build), **self.rebuilds(build)}

    def row_ccache(self):
        cache = self.work / "ccache"
        shutil.rmtree(cache, ignore_errors=True)
        report = self.row_native("ccache", CCACHE_DIR=str(cache))
        return {**report, "full_cache": timed(self.ninja(["ccache", "clang++-22"], CCACHE_DIR=str(cache)))}

    def row_distcc(self):
        # Otherwise distcc would add a target of its own, and hide its failures by compiling here.
        env = {"DISTCC_NO_REWRITE_CROSS": "1", "DISTCC_FALLBACK": "0"}
        if "DISTCC_HOSTS" in os.environ:
            return self.row_native("distcc", **env)
        flags = f"--listen=127.0.0.1 --allow=127.0.0.1 --port={DISTCC_PORT} --jobs={self.args.jobs} --enable-tcp-insecure"
        with subprocess.Popen(["distccd", "--daemon", "--no-detach", *flags.split()], start_new_session=True) as server:
            try:
                time.sleep(1)
                return self.row_native("distcc", DISTCC_HOSTS=f"127.0.0.1:{DISTCC_PORT}/{self.args.jobs}", **env)
            finally:
                os.killpg(server.pid, signal.SIGTERM)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW")
    parser.add_argument("--kiln", type=Path, default=ROOT / "target/release/kiln")
    parser.add_argument("--work", type=Path, default=ROOT / "target/game")
    parser.add_argument("--cluster", type=Path, help="a running cluster that has never built the game; default: a local one")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="slots in all, and ninja's -j")
    parser.add_argument("--fault-after-s", type=float, default=30, help="when to kill; the freeze is 30 s later, for 30 s")
    parser.add_argument("--runs", type=int, default=1)
    args = parser.parse_args()
    bench = Bench(args)
    bench.set_up(with_rivals=not args.rows or not {"kiln", "faults"}.issuperset(args.rows))
    for row in args.rows * args.runs:
        say(row)
        print(json.dumps({"row": row, **getattr(bench, f"row_{row}")()}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
