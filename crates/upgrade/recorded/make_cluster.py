#!/usr/bin/env python3
"""Has a build of Kiln write a small cluster with some of everything in it, and packs that up.

Usage: make_cluster.py KILN

It writes FORMAT-cluster.tar.xz beside this script, which crates/cli/tests/cluster/upgrades.rs opens.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Optional

HERE = Path(__file__).resolve().parent
CENTURY_MS = 100 * 365 * 24 * 3600 * 1000
ARCHIVE_EVERY_MS = 4000
SETTINGS = [
    f"history.keep_ms={CENTURY_MS}",
    f"history.inner_objects_ms={CENTURY_MS}",
    f"history.archive_every_ms={ARCHIVE_EVERY_MS}",
    # Otherwise results are reused only on the kind of processor that made them.
    "canonical_nans=true",
]
SMALL_PROFILE = '[profile.release]\nopt-level = "z"\nlto = true\nstrip = true\n\n[workspace]'


class Recording:
    """A cluster that is being written, in `root`."""

    def __init__(self, binary: Path, root: Path) -> None:
        self.binary, self.root = binary, root

    def kiln(self, *args: str, user: str = "cluster") -> Any:
        env = {**os.environ, "KILN_CLUSTER": user, "XDG_STATE_HOME": str(self.root / "state")}
        env.pop("KILN_CREDENTIAL", None)
        command = [str(self.binary), "--json", *args]
        done = subprocess.run(command, cwd=self.root, env=env, capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(f"{args}: {done.stdout}{done.stderr}")
        return json.loads(done.stdout)

    def build_tasks(self, source: str = "tasks.rs") -> None:
        self.kiln("new", "project")
        shutil.copy(HERE / source, self.root / "project/src/lib.rs")
        manifest = self.root / "project/Cargo.toml"
        text = re.sub(r"(?s)\[profile\.release\].*\[workspace\]", SMALL_PROFILE, manifest.read_text())
        manifest.write_text(re.sub(r"(?m)^counting = .*\n", "", text))
        self.kiln("build", "project", "--release", "-o", "tasks.wasm")

    def start(self) -> None:
        shape = "--nodes 3 --slots 2 --shards 2 --memory 1GiB --disk-budget 2GiB".split()
        self.kiln("cluster", "up", *shape, *(f"--set={it}" for it in SETTINGS))
        self.kiln("cluster", "renew", "--valid-for", "100years")

    def fill(self, user: str) -> dict[str, Any]:
        """Stores some of everything for a new user, and returns what a test should find."""
        revoked = f"{user}-revoked"
        for name in user, revoked:
            self.kiln("cluster", "add-user", name, "--valid-for", "100years", "-o", f"users/{name}")
        self.kiln("cluster", "revoke", revoked)
        self.kiln("quota", user, "123MiB")
        folder = self.root / "files" / user
        folder.mkdir(parents=True)
        for name in "abcd":
            (folder / name).write_text(f"{user}'s file {name}\n" * 500)

        def kiln(*args: str) -> Any:
            return self.kiln(*args, user=f"users/{user}")

        tree = kiln("put", f"files/{user}", "--label", "files")["handle"]
        module = kiln("put", "tasks.wasm", "--label", "tasks")["handle"]
        kiln("pin", tree, "--label", "kept")
        live = kiln("submit", module, "report", tree, '["c","d"]', "true")["job"]
        wait_until(lambda: len(kiln("tasks", live)["tasks"]) == 4)
        failed = kiln("submit", module, "fail")["job"]
        report = [module, "report", tree, '["a","b"]', "false", "--key", "nightly"]
        finished = kiln("run", *report, "-o", f"outputs/{user}")["job"]
        children = [it["task"] for it in kiln("tasks", live)["tasks"]]
        return {"user": user, "tree": tree, "finished": finished, "failed": failed, "live": children}

    def force_snapshots(self) -> None:
        module = self.kiln("put", "tasks.wasm", "--label", "tasks")["handle"]
        while len(list(self.root.glob("cluster/nodes/*/ledger/*.snapshot"))) < 6:
            job = self.kiln("run", module, "ballast", "30", "--no-fetch")["job"]
            self.kiln("delete", job)

    def stop(self, name: str, how: signal.Signals) -> None:
        nodes = json.loads((self.root / "cluster/cluster.json").read_text())["nodes"]
        pid = next(it["pid"] for it in nodes if it["name"] == name)
        os.kill(pid, how)
        wait_until(lambda: not is_alive(pid))

    def pack(self, facts: Any, name: str, only: str) -> Path:
        format_ = next(self.root.glob("cluster/nodes/n0/format-v*")).name[len("format-v") :]
        released = re.search(r"FORMAT_VERSION (\d+)", (HERE / "released.txt").read_text())
        path = HERE / f"{format_}-{name}.tar.xz"
        if path.exists() and released and int(format_) <= int(released[1]):
            sys.exit(f"format {format_} has been released, so its cluster stays as it is")
        (self.root / "facts.json").write_text(json.dumps(facts, indent=2))
        # `kiln cluster up` finds a folder that has moved, so these need not say where it was.
        for file in self.root.glob("**/cluster.json"):
            file.write_text(file.read_text().replace(str(self.root), "/moved"))
        # An output folder's mark and a client's indexes hold only for the very inodes that they were made for.
        for left_out in "outputs", "state", "project", "cluster/logs", "cluster/modules":
            shutil.rmtree(self.root / left_out, ignore_errors=True)
        files = sorted({self.root / "facts.json", *filter(Path.is_file, (self.root / only).rglob("*"))})
        for file in files:
            for own in self.root, Path.home():
                assert f"{own}/".encode() not in file.read_bytes(), f"{file} names {own}"
        with tarfile.open(path, "w:xz") as archive:
            for file in files:
                archive.add(file, file.relative_to(self.root), filter=anonymous)
        return path


def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def is_alive(pid: int) -> bool:
    try:
        # Its first thread may have ended while the others still have its files open, and so its folder locked.
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text() or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


def record(recording: Recording) -> list[dict[str, Any]]:
    # All of Ada's is in the snapshots, with her finished jobs archived. All of Eve's is in the logs.
    facts = [recording.fill("ada")]
    time.sleep(3 * ARCHIVE_EVERY_MS / 1000)
    recording.force_snapshots()
    facts.append(recording.fill("eve"))
    # One node stops cleanly, and misses all of Ivy's. The others are killed.
    recording.stop("n2", signal.SIGTERM)
    facts.append(recording.fill("ivy"))
    # Reusable results are saved in the background.
    time.sleep(2)
    for name in "n0", "n1":
        recording.stop(name, signal.SIGKILL)
    return facts


def main(
    usage: Optional[str], source: str, write: Callable[[Recording], Any], name: str, only: str = ""
) -> None:
    if len(sys.argv) != 2:
        sys.exit(usage)
    with tempfile.TemporaryDirectory() as root:
        recording = Recording(Path(sys.argv[1]).resolve(), Path(root).resolve())
        recording.build_tasks(source)
        try:
            recording.start()
            facts = write(recording)
        finally:
            recording.kiln("cluster", "down")
        path = recording.pack(facts, name, only)
        print(f"wrote {path.name}, {path.stat().st_size // 1000} kB")


if __name__ == "__main__":
    main(__doc__, "tasks.rs", record, "cluster")
