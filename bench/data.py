#!/usr/bin/env python3
"""Measures how Kiln stores and moves large objects, and prints one RESULT line for each figure.

    data.py blob tree pack locality --nodes 8 --scale 0.05     on a fresh local cluster
    data.py hot --nodes 200 --slots 6 --set store.spread_fan_out=0
    KILN_CLUSTER=D data.py blob tree pack locality             on a running one, at full size
    KILN_CLUSTER=D data.py spread --sink HOST                  with `data.py sink` running on HOST
    data.py memory                                             on each machine, afterwards

blob      stores a generated 40 GB blob, and reads it back
tree      the same for 40 GB in 500,000 files, and then again with 1% of the files changed
pack      stores an 8 GB blob, and then again with ten small inserts
edits     stores a 200 MB file 1,500 times with ten small edits each, and keeps only the newest;
          with --files, a folder of that size
file      `kiln put` of a real 8 GB file, beside writing it to this disk three times
folder    `kiln put` of a real folder of 8 GB in 500,000 files, beside the same
reput     `kiln put` of 500,000 small files again, unchanged and with one changed, beside `find`
refetch   `kiln run` of a job that publishes 1 GB in 20,000 files, into a folder that has last time's
cost      processor seconds a gigabyte: to put a real 8 GB file, get it, and have every node read it
real      puts the folder --source, gets it back, and has every node read it as one archive
repair    stores 8 GB, runs the command --lose, which must kill a rack, and times the repair
overlap   generate.py's `sources`, and a build of the tree with 1% edited that starts during it
locality  tasks that each read 64 MB of their own, with half the slots free
hot       generate.py's `hot`
spread    every node reads all of a cold 1 GB blob, beside one plain TCP copy of it to --sink

Each figure unpins what it stored and, with --drain, waits until that has been collected.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

BENCH = Path(__file__).resolve().parent
sys.path.append(str(BENCH.parent / "target/python"))  # where `cargo xtask` installs blake3

import check
import threads
from edits import Editor

MB, GB = 10**6, 10**9
BLOCK = os.urandom(4 << 20)
PUBLISHER = """
#[kiln::task(caps(publish))]
async fn copy(files: kiln::Tree) -> kiln::Result<()> {
    kiln::publish("files", &files)
}

#[kiln::task(caps(read), cache)]
async fn first_len(files: kiln::Tree) -> kiln::Result<usize> {
    Ok(files.file("0/0/file-1.h").await?.bytes().await?.len())
}
"""


class Kiln:
    def __init__(self, args, folder):
        self.args, self.folder, self.env = args, folder, dict(os.environ)
        self.peak_mb = self.cpu_s = 0

    def __call__(self, *words):
        """Runs a command, notes its peak memory, and returns its JSON."""
        command = [self.args.kiln, *map(str, words), "--json"]
        with subprocess.Popen(command, env=self.env, stdout=subprocess.PIPE) as process:
            printed = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        if process.returncode:
            sys.exit(f"data.py: {command} failed: {printed.decode()}")
        self.peak_mb = round(usage.ru_maxrss * 1024 / MB)
        self.cpu_s = round(usage.ru_utime + usage.ru_stime, 2)
        return json.loads(printed)

    def put(self, full_bytes, *flags):
        size = round(full_bytes * self.args.scale)
        return self("bench", "put", "--bytes", size, "--seed", self.args.seed, *flags)

    def replay(self, workload):
        path = self.folder / "workload.json"
        path.write_text(json.dumps(workload))
        report = self("bench", "replay", path, "--compute", "sleep")
        if check.check(workload, report, self.slots())["wrong"]:
            sys.exit("data.py: the replay's answer is wrong")
        return report

    def slots(self):
        return sum(node["slots"] for node in self("status")["nodes"] if node["up"])

    def pins(self):
        return {pin["handle"] for pin in self("pins")["pins"]}

    def stored_bytes(self):
        return sum(node["durable_bytes"] for node in self("storage")["nodes"])


def stored(kiln, put):
    return {
        "gb": round(put["bytes"] / GB, 2),
        "put_mb_s": round(put["bytes"] / MB / put["put_s"]),
        "check_mb_s": round(put["bytes"] / MB / put["check_s"]),
        "client_peak_mb": kiln.peak_mb,
    }


def resent(put):
    return {"edit_sent_percent": round(100 * put["sent_bytes"] / put["bytes"], 2)}


def blob(kiln):
    return stored(kiln, kiln.put(40 * GB, "--check"))


def tree(kiln):
    files = ("--files", kiln.args.files or round(500_000 * kiln.args.scale), "--check")
    first = stored(kiln, kiln.put(40 * GB, *files))
    return {"files": files[1], **first, **resent(kiln.put(40 * GB, *files, "--changed-percent", 1))}


def pack(kiln):
    first = stored(kiln, kiln.put(8 * GB, "--check"))
    return {**first, **resent(kiln.put(8 * GB, "--check", "--inserts", 10))}


def edits(kiln):
    """Gives what is stored as a multiple of three copies of the file. Garbage lasts some periods of
    the collector, so set store.hold_ms to what a few uploads take, as it is at a studio."""
    path, size = kiln.folder / "edited", round(200 * MB * kiln.args.scale)
    kiln.env["XDG_CACHE_HOME"], before = f"{kiln.folder}/cache", kiln.stored_bytes()
    editor = Editor(kiln, path, size, kiln.args.edit_bytes, kiln.args.files)
    editor.upload()
    began, ratios, sent_bytes = time.monotonic(), [], 0
    for _ in range(kiln.args.uploads):
        sent_bytes += editor.upload()
        ratios.append((kiln.stored_bytes() - before) / (3 * size))
    upload_s = (time.monotonic() - began) / len(ratios)
    kiln("get", editor.handle, "-o", kiln.folder / "copy")
    if subprocess.run(["diff", "-rq", path, kiln.folder / "copy"]).returncode:
        sys.exit("data.py: the newest file came back wrong")
    tenth = max(1, len(ratios) // 10)
    peaks = (max(ratios[at : at + tenth]) for at in range(0, len(ratios), tenth))
    return {
        "peak_by_tenth": ",".join(f"{peak:.2f}" for peak in peaks),
        "edit_sent_percent": round(100 * sent_bytes / size / len(ratios), 2),
        "upload_s": round(upload_s, 2),
    }


def write_blocks(path, count, block):
    with path.open("wb") as out:
        for _ in range(count):
            out.write(block())
        os.fsync(out.fileno())


def put_beside_disk(kiln, make):
    """Times three copies written straight to this disk, and then a put of what `make` makes."""
    block_count = round(8 * GB * kiln.args.scale / len(BLOCK))
    copies = [kiln.folder / f"copy-{number}" for number in range(3)]
    writers = [
        threading.Thread(target=write_blocks, args=(path, block_count, lambda: BLOCK))
        for path in copies
    ]
    began = time.monotonic()
    for step in (threading.Thread.start, threading.Thread.join):
        list(map(step, writers))
    disk_s = time.monotonic() - began
    list(map(Path.unlink, copies))
    with tempfile.TemporaryDirectory(dir=kiln.folder) as source:
        make(Path(source) / "source", block_count)
        os.sync()
        began = time.monotonic()
        put = kiln("put", Path(source) / "source")
        put_s = time.monotonic() - began
    return {
        "put_mb_s": round(put["bytes"] / MB / put_s),
        "three_copies_mb_s": round(block_count * len(BLOCK) / MB / disk_s),
        "client_cpu_s": kiln.cpu_s,
        "client_peak_mb": kiln.peak_mb,
    }


def write_random(path, block_count):
    write_blocks(path, block_count, lambda: os.urandom(len(BLOCK)))


def file(kiln):
    return put_beside_disk(kiln, write_random)


def timed(action):
    began = time.monotonic()
    action()
    return round(time.monotonic() - began, 2)


def reput(kiln):
    """Gives three runs of each. The edits keep the file's size and its modification time."""
    with tempfile.TemporaryDirectory(dir=kiln.folder) as scratch:
        kiln.env["XDG_CACHE_HOME"], source = f"{scratch}/cache", Path(scratch) / "source"
        count = kiln.args.files or round(500_000 * kiln.args.scale)
        paths = [source / f"{n // 2_500}/{n // 25 % 100}/file-{n}.h" for n in range(count)]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(random.randrange(2_000)))
        command = ["find", source, "-printf", "%s %T@"]
        find = lambda: subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        handles = []
        put = lambda: handles.append(kiln("put", source)["handle"])
        first_s, runs = timed(put), {"find_s": [], "unchanged_s": [], "one_changed_s": []}
        project, module, peaks = Path(scratch) / "project", f"{scratch}/module.wasm", [kiln.peak_mb]
        kiln("new", project)
        (project / "src/lib.rs").write_text(PUBLISHER)
        kiln("build", project, "-o", module)
        rebuild = lambda: kiln("run", module, "first_len", handles[-1])
        rebuild()
        for path in random.sample([it for it in paths[::97] if it.stat().st_size > 8], 3):
            runs["find_s"].append(timed(find))
            runs["unchanged_s"].append(timed(put))
            old = path.stat()
            path.write_bytes(os.urandom(old.st_size))
            os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))
            time.sleep(0.1)
            runs["one_changed_s"].append(timed(put))
            peaks.append(kiln.peak_mb)
            runs.setdefault("rebuild_s", []).append(timed(rebuild))
            if handles[-3] != handles[-2] or handles[-2] == handles[-1]:
                sys.exit("data.py: a put gave the wrong handle")
    figures = {name: ",".join(map(str, times)) for name, times in runs.items()}
    figures |= {"first_peak_mb": peaks[0], "client_peak_mb": max(peaks[1:])}
    return {"files": count, "first_s": first_s, **figures}


def refetch(kiln):
    """Gives three runs of each, and how many files each one wrote."""
    with tempfile.TemporaryDirectory(dir=kiln.folder) as scratch:
        kiln.env["XDG_CACHE_HOME"] = f"{scratch}/cache"
        project, source, out = (Path(scratch) / name for name in ("project", "source", "out"))
        kiln("new", project)
        (project / "src/lib.rs").write_text(PUBLISHER)
        count = kiln.args.files or round(20_000 * kiln.args.scale)
        paths = [source / f"{n // 100}/{n % 100}.o" for n in range(count)]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(50_000))
        stamps = lambda: {(it, it.stat().st_ctime_ns) for it in out.rglob("*.o")}

        def fetch():
            tree, before = kiln("put", source)["handle"], stamps()
            took_s = timed(lambda: kiln("run", project, "copy", tree, "-o", out))
            subprocess.run(["diff", "-r", source, out / "files"], check=True)
            return f"{took_s}s/{len(stamps() - before)}"

        fetch()
        unchanged, one_changed = [], []
        for path in random.sample(paths, 3):
            unchanged.append(fetch())
            path.write_bytes(os.urandom(50_000))
            one_changed.append(fetch())
    return {"files": count, "unchanged": ",".join(unchanged), "one_changed": ",".join(one_changed)}


def cost(kiln):
    """Needs a local cluster, since it asks the kernel what the nodes have used."""
    nodes = json.loads((kiln.folder / "cluster/cluster.json").read_text())["nodes"]
    pids = [node["pid"] for node in nodes]

    def timed(*words):
        before_s = threads.used_s(pids)
        return kiln(*words), threads.used_s(pids) - before_s, kiln.cpu_s

    source, copy = kiln.folder / "source", kiln.folder / "copy"
    write_random(source, round(8 * GB * kiln.args.scale / len(BLOCK)))
    put, put_nodes_s, put_client_s = timed("put", source)
    _, get_nodes_s, get_client_s = timed("get", put["handle"], "--output", copy)
    read, read_nodes_s, _ = timed("bench", "spread", put["handle"])
    list(map(Path.unlink, (source, copy)))
    gb = put["bytes"] / GB
    figures = {
        "gb": gb,
        "put_client_s_gb": put_client_s / gb,
        "put_nodes_s_gb": put_nodes_s / gb,
        "get_client_s_gb": get_client_s / gb,
        "get_nodes_s_gb": get_nodes_s / gb,
        "moved_gb": read["bytes_moved"] / GB,
        "moved_nodes_s_gb": read_nodes_s / (read["bytes_moved"] / GB),
    }
    return {key: round(value, 2) for key, value in figures.items()}


def folder(kiln):
    def make(root, block_count):
        count = kiln.args.files or round(500_000 * kiln.args.scale)
        for number in range(count):
            path = root / f"{number // 100}/{number % 100}"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(block_count * len(BLOCK) // count))

    return put_beside_disk(kiln, make)


def real(kiln: Kiln) -> dict[str, float]:
    """Gives bytes as shares of the files' own. Equal files would count as compression, so give it none."""
    source, copy, before = kiln.args.source, kiln.folder / "copy", kiln.stored_bytes()
    began = time.monotonic()
    put = kiln("put", "--no-ignore", source)
    put_s, put_cpu_s = time.monotonic() - began, kiln.cpu_s
    stored_share = (kiln.stored_bytes() - before) / 3 / put["bytes"]
    get_s = timed(lambda: kiln("get", put["handle"], "--output", copy))
    subprocess.run(["diff", "-rq", "--no-dereference", source, copy], check=True)
    archive = shutil.make_archive(str(copy), "tar", copy)
    shutil.rmtree(copy)
    whole = kiln("put", archive)
    read = kiln("bench", "spread", whole["handle"])
    figures = {
        "mb": put["bytes"] / MB,
        "stored_share": stored_share,
        "moved_share": read["bytes_moved"] / max(1, read["readers"] - 3) / whole["bytes"],
        "put_s": put_s,
        "put_client_cpu_s": put_cpu_s,
        "get_s": get_s,
        "spread_s": read["slowest_s"],
    }
    return {key: round(value, 3) for key, value in figures.items()}


def repair(kiln: Kiln) -> dict[str, float]:
    """`copying_s` runs from the first new copy to the last, so it leaves out store.repair_delay_ms."""

    def wait_for(holds: Callable[[], bool]) -> float:
        while not holds():
            time.sleep(0.1)
        return time.monotonic()

    def short() -> int:
        return (kiln("status")["packs"] or {"short": -1})["short"]

    def by_node(figure: str) -> list[int]:
        return [node.get(figure) or 0 for node in kiln("storage")["nodes"]]

    def held_bytes() -> int:
        return sum(by_node("durable_bytes"))

    size = round(8 * GB * kiln.args.scale / kiln.args.parts)
    seeds = range(kiln.args.seed, kiln.args.seed + kiln.args.parts)
    handles = [kiln("bench", "put", "--bytes", size, "--seed", seed)["handle"] for seed in seeds]
    lost_at = wait_for(lambda: short() == 0)
    subprocess.run(kiln.args.lose, shell=True, check=True, env=kiln.env)
    wait_for(lambda: short() > 0)
    before, held_before = held_bytes(), by_node("durable_bytes")
    began, ended = wait_for(lambda: held_bytes() > before), wait_for(lambda: short() == 0)
    copied_mb = (held_bytes() - before) / MB
    sent, received = by_node("sent_bytes"), [now - then for now, then in zip(by_node("durable_bytes"), held_before)]
    kiln("get", handles[0], "--output", kiln.folder / "copy")
    figures = {
        "nodes_left": sum(node["up"] for node in kiln("status")["nodes"]),
        "copied_mb": copied_mb,
        "sent_mb": sum(sent) / MB,
        "most_sent_mb": max(sent) / MB,
        "most_received_mb": max(received) / MB,
        "total_s": ended - lost_at,
        "copying_s": ended - began,
        "mb_s": copied_mb / (ended - began),
    }
    return {key: round(value, 1) for key, value in figures.items()}


def overlap(kiln: Kiln) -> dict[str, float]:
    """Gives the share of the second build's tasks that run, by its start as a share of the first's time."""

    def run(seed: int, at_ms: float) -> tuple[float, float]:
        tasks = str(round(20_000 * kiln.args.scale))
        flags = ["sources", "--profile", kiln.args.profile, "--seed", str(seed), "--tasks", tasks]
        printed = subprocess.check_output([sys.executable, BENCH / "generate.py", *flags])
        workload = json.loads(printed)
        files = workload["objects"][0]["files"]
        edited = [path for path in files if path.endswith(".cpp")][::100]
        edits = {path: [files[path][0], seed, files[path][2]] for path in edited}
        workload["objects"].append({"id": "branch", "base": "sources", "files": edits})
        second = json.loads(json.dumps(workload["jobs"][0]).replace('"sources"', '"branch"'))
        workload["jobs"].append({**second, "at_ms": at_ms})
        first, second = kiln.replay(workload)["jobs"]
        return first["latency_ms"], (first["attempts"] + second["attempts"]) / int(tasks) - 1

    both_ms, together = run(kiln.args.seed, 0)
    figures = {"run_percent_at_0": round(100 * together, 1)}
    for percent in (25, 50, 75, 300):
        _, share = run(kiln.args.seed + 1000 * percent, both_ms / 2 * percent / 100)
        figures[f"run_percent_at_{percent}"] = round(100 * share, 1)
    return figures


def locality(kiln):
    """Whatever was not on a task's node has to move, so the bytes moved bound it from above."""
    count = kiln.slots() // 2
    task = {"reads": [], "stages": [], "cpu_ms": 1000, "out_bytes": 0, "salt": kiln.args.seed}
    readers = [{**task, "reads": [["data", n * 64 * MB, 64 * MB]]} for n in range(count)]
    data = {"id": "data", "bytes": count * 64 * MB, "seed": kiln.args.seed}
    job = {"id": "job", "user": "ada", "at_ms": 0, "root": {**task, "stages": [readers]}}
    report = kiln.replay({"name": "locality", "objects": [data], "jobs": [job]})
    local = 1 - report["bytes_moved"] / data["bytes"]
    return {"tasks": count, "local_percent": round(100 * local, 1)}


def moved(report):
    return {
        "moved_mb": round(report["bytes_moved"] / MB),
        "busiest_mb": round(report["busiest_sender_bytes"] / MB, 1),
        "busiest_percent": round(100 * report["busiest_sender_bytes"] / report["bytes_moved"], 1),
    }


def hot(kiln):
    flags = ["hot", "--profile", kiln.args.profile, "--seed", str(kiln.args.seed)]
    printed = subprocess.check_output([sys.executable, BENCH / "generate.py", *flags])
    report = kiln.replay(json.loads(printed))
    return {**moved(report), "latency_ms": round(report["jobs"][0]["latency_ms"])}


def spread(kiln):
    put = kiln.put(GB)
    report = kiln("bench", "spread", put["handle"])
    figures = {"mb": round(put["bytes"] / MB), "readers": report["readers"], **moved(report)}
    figures |= {key: round(report[key], 2) for key in ("median_s", "slowest_s")}
    if kiln.args.sink:
        copy_s = min(copy_to_sink(kiln.args, put["bytes"]) for _ in range(3))
        figures |= {"copy_s": round(copy_s, 2), "ratio": round(report["slowest_s"] / copy_s, 2)}
    return figures


def copy_to_sink(args, size):
    began = time.monotonic()
    with socket.create_connection((args.sink, args.sink_port)) as line:
        for start in range(0, size, len(BLOCK)):
            line.sendall(memoryview(BLOCK)[: size - start])
        line.shutdown(socket.SHUT_WR)
        line.recv(1)
    return time.monotonic() - began


def sink(args):
    """Discards whatever it is sent, until it is killed."""
    buffer = bytearray(len(BLOCK))
    with socket.create_server(("", args.sink_port)) as server:
        while True:
            with server.accept()[0] as line:
                while line.recv_into(buffer):
                    pass


def node_peak_mb(folder=""):
    """The most memory that any node on this machine has had, its guests' included."""
    peaks = [0]
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            words = (process / "cmdline").read_text().split("\0")
            if words[0].endswith("kiln") and words[1] == "node" and folder in " ".join(words):
                peaks.append(int((process / "status").read_text().split("VmHWM:")[1].split()[0]))
    return round(max(peaks) * 1024 / MB)


FIGURES = blob, tree, pack, edits, file, folder, reput, refetch, cost, locality, hot, spread
FIGURES = {it.__name__: it for it in (*FIGURES, real, repair, overlap)}


@contextlib.contextmanager
def cluster(kiln):
    args, folder = kiln.args, kiln.folder / "cluster"
    if not args.nodes:
        yield
        return
    kiln.env["KILN_CLUSTER"] = str(folder)
    size = ["--nodes", args.nodes, "--slots", args.slots]
    try:
        kiln("cluster", "up", "--dir", folder, *size, *(f"--set={it}" for it in args.set))
        yield
    finally:
        kiln("cluster", "down", "--dir", folder)


def measure(kiln, name):
    pins, stored_bytes = kiln.pins(), kiln.stored_bytes()
    figures = FIGURES[name](kiln)
    if kiln.args.nodes:
        figures["node_peak_mb"] = node_peak_mb(str(kiln.folder))
    print("RESULT", name, *(f"{key}={value}" for key, value in figures.items()), flush=True)
    for handle in kiln.pins() - pins:
        kiln("unpin", handle)
    deadline = time.monotonic() + 900
    while kiln.args.drain and kiln.stored_bytes() > stored_bytes + 50 * MB:
        if time.monotonic() > deadline:
            sys.exit("data.py: the data was not collected; does a retained job refer to it?")
        time.sleep(1)
    kiln.args.seed += 1


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("figures", nargs="+", choices=[*FIGURES, "sink", "memory"])
    add("--scale", type=float, default=1, help="of the sizes above")
    add("--files", type=int, help="in the tree; default: 500,000 times the scale")
    add("--uploads", type=int, default=1_500, help="for `edits`")
    add("--edit-bytes", type=int, default=100, help="of each edit, for `edits`")
    add("--source", type=Path, help="a folder of real files, for `real`")
    add("--parts", type=int, default=1, help="how many uploads `repair` makes")
    add("--lose", metavar="COMMAND", help="for `repair`")
    add("--nodes", type=int, help="starts a local cluster; default: use KILN_CLUSTER")
    add("--slots", type=int, default=3, help="of each node of a local cluster")
    add("--set", action="append", default=[], help="for `kiln cluster up`")
    add("--profile", default="thousand", help="for `hot` and `overlap`")
    add("--seed", type=int, default=random.randrange(1_000, 1_000_000), help="default: a new one")
    add("--drain", action="store_true", help="quick if the nodes have store.hold_ms=5000")
    add("--sink", metavar="HOST", help="where `data.py sink` runs")
    add("--sink-port", type=int, default=7399)
    add("--kiln", default=BENCH.parent / "target/release/kiln", help="the binary to measure")
    args = parser.parse_args()
    if args.figures == ["sink"]:
        return sink(args)
    if args.figures == ["memory"]:
        return print(f"RESULT memory node_peak_mb={node_peak_mb()}")
    # Not the system's temporary folder, which may be in memory, where an fsync costs nothing.
    scratch = BENCH.parent / "target/bench"
    scratch.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        kiln = Kiln(args, Path(folder))
        with cluster(kiln):
            for name in args.figures:
                measure(kiln, name)


if __name__ == "__main__":
    main()
