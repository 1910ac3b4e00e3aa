#!/usr/bin/env python3
"""Carries pinned objects, and finished jobs' results and logs, out of a cluster in disk format 2 or 4.

    carry.py --old-kiln OLD/kiln --old-cluster OLD_DIR --kiln kiln --cluster NEW_DIR carried.jsonl

Both clusters must be running, and the old one is only read. Each line of the list says what became of one pin or job.
Run it again, with the same list, to go on after an interruption or a failure. It exits 0 only if nothing is left behind,
so the last run needs an old cluster that has all its disks, and that nobody is using.
"""
from __future__ import annotations

import argparse
import filecmp
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

Json = Any
HANDLE = re.compile(r"(blob|tree)-[0-9a-f]{64}-[0-9]+")
# The old `kiln logs` says this, and exits 0.
UNREAD_LOG = re.compile("cannot read its log|has its log, and does not answer")
ENDED = {"succeeded", "reused", "failed", "cancelled"}
ALL_JOBS = "1000000000"
AT_ONCE = 4
# A second apart. The old cluster needs a moment to copy what has just been written.
LOOKS_AT_PACKS = 30


class NotCarried(Exception):
    """Says why one pin or job is left behind."""


@dataclass(frozen=True)
class Cluster:
    kiln: str
    folder: Path
    credential: Path | None = None

    def run(self, *args: str | Path, stdout: Any = subprocess.PIPE) -> subprocess.CompletedProcess[str]:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("KILN_")}
        environment.update(KILN_CLUSTER=str(self.folder), KILN_WEB="off")
        if self.credential:
            environment["KILN_CREDENTIAL"] = str(self.credential)
        return subprocess.run([self.kiln, *args], env=environment, stdin=subprocess.DEVNULL, stdout=stdout,
                              stderr=subprocess.PIPE, encoding="utf-8", errors="replace")

    def ask(self, command: str, *args: str | Path) -> Json:
        done = self.run(command, "--json", *args)
        if done.returncode:
            raise NotCarried(f"`kiln {command}` on {self.folder}: {done.stdout.strip() or done.stderr.strip()}")
        return json.loads(done.stdout)

    def save(self, path: Path, *args: str) -> None:
        with path.open("wb") as file:
            done = self.run(*args, stdout=file)
        if done.returncode or UNREAD_LOG.search(done.stderr):
            raise NotCarried(f"`kiln {args[0]}` on {self.folder}: {done.stderr.strip()}")

    def keep(self, path: Path, label: str, left_ms: int | None = None) -> str:
        """Stores and pins what is at `path`, and gives its handle."""
        handle: str = self.ask("put", "--no-ignore", "--reread", f"--label={label}", path)["handle"]
        self.pin(handle, label, left_ms)
        return handle

    def pin(self, handle: str, label: str, left_ms: int | None = None) -> None:
        """It never shortens a pin, and an empty label leaves the one that is there."""
        self.ask("pin", handle, f"--label={label}", *([] if left_ms is None else [f"--for={max(left_ms, 1)}ms"]))

    def can_read_every_pack(self) -> bool:
        packs = self.ask("status").get("packs")
        return bool(packs) and packs["unreadable"] == 0


def is_same(a: Path, b: Path) -> bool:
    """Compares all that a tree holds: names, bytes, links' targets and the executable bit."""
    if a.is_symlink() or b.is_symlink():
        return a.is_symlink() and b.is_symlink() and os.readlink(a) == os.readlink(b)
    if a.is_dir() and b.is_dir():
        names = sorted(os.listdir(a))
        return names == sorted(os.listdir(b)) and all(is_same(a / name, b / name) for name in names)
    return not (a.stat().st_mode ^ b.stat().st_mode) & 0o100 and filecmp.cmp(a, b, shallow=False)


def carry_object(old: Cluster, new: Cluster, handle: str, label: str, left_ms: int | None = None) -> str:
    """Gives its handle in the new cluster. An equal handle proves that it is whole; otherwise it is read back."""
    with tempfile.TemporaryDirectory(prefix="kiln-carry-") as scratch:
        sent, arrived = Path(scratch, "sent"), Path(scratch, "arrived")
        old.ask("get", handle, "-o", sent)
        carried = new.keep(sent, label, left_ms)
        if carried != handle:
            new.ask("get", carried, "-o", arrived)
            if not is_same(sent, arrived):
                raise NotCarried(f"{handle} was stored as {carried}, which lacks a name that Kiln keeps for itself")
        return carried


def handles_in(value: Json) -> Iterator[str]:
    if isinstance(value, str) and HANDLE.fullmatch(value):
        yield value
    elif isinstance(value, list):
        for item in value:
            yield from handles_in(item)
    elif isinstance(value, dict):
        yield from handles_in([*value, *value.values()])


def carry_pin(old: Cluster, new: Cluster, pin: Json, before: Json) -> Json:
    """`before` is its line of an earlier run, if any. That saves the copying only if the new cluster can still pin it."""
    handle, label = pin["handle"], pin.get("label") or pin["handle"]
    if before:
        with suppress(NotCarried):
            new.pin(before["handles"][handle], label, pin["left_ms"])
            return before
    return {"handles": {handle: carry_object(old, new, handle, label, pin["left_ms"])}}


def carry_job(old: Cluster, new: Cluster, job: Json, before: Json) -> Json:
    """Pins each object that a join of the job gives, and a folder with all that the old commands say of it."""
    name = job["job"]
    if job["state"] not in ENDED:
        raise NotCarried("it has not ended; wait for it, or cancel it")
    # The join of a job that failed exits 1, and prints its outcome all the same.
    joined = old.run("join", "--json", name)
    outcome = json.loads(joined.stdout or "{}")
    if "state" not in outcome or (joined.returncode and outcome["state"] == "succeeded"):
        raise NotCarried(f"`kiln join` on {old.folder}: {joined.stdout.strip() or joined.stderr.strip()}")
    # A job that was deleted, and submitted again with its key, has the same id.
    ending = json.dumps([outcome.get(it) for it in ["state", "result", "published"]], sort_keys=True)
    digest = hashlib.sha256(ending.encode()).hexdigest()
    if before and before.get("outcome") == digest:
        with suppress(NotCarried):
            for handle in before["handles"].values():
                new.pin(handle, "")
            new.pin(before["record"], f"job {name}")
            return before
    handles, missing = {}, []
    # The handle of its log is left out. The old `kiln get` does not find it, and `kiln logs` has the text.
    for handle in sorted(set(handles_in([outcome.get("result"), outcome.get("published")]))):
        try:
            handles[handle] = carry_object(old, new, handle, f"output of job {name}")
        except NotCarried as why:
            missing.append(str(why))
    with tempfile.TemporaryDirectory(prefix="kiln-carry-") as scratch:
        folder = Path(scratch)
        (folder / "join.json").write_text(joined.stdout, encoding="utf-8")
        (folder / "handles.json").write_text(json.dumps(handles))
        old.save(folder / "tasks.json", "tasks", "--json", name)
        old.save(folder / "log.txt", "logs", name)
        record = new.keep(folder, f"job {name}")
    if missing:
        raise NotCarried(f"its record is {record}, but: {'; '.join(missing)}")
    return {"record": record, "handles": handles, "outcome": digest}


def list_pins(old: Cluster) -> dict[str, Json]:
    return {f"pin {it['handle']} of {it.get('by', 'everyone')}": it for it in old.ask("pins")["pins"]}


def list_jobs(old: Cluster) -> tuple[dict[str, Json], bool]:
    """Also says whether that is surely all. The old `kiln jobs` passes over records that it cannot read, in silence."""
    was_whole = old.can_read_every_pack()
    listed = old.ask("jobs", "-n", ALL_JOBS)
    return {f"job {it['job']}": it for it in listed["jobs"]}, was_whole and old.can_read_every_pack() and not listed.get("incomplete")


def check_nothing_else(old: Cluster, jobs: dict[str, Json], pins: dict[str, Json]) -> None:
    """Fails unless `jobs` and `pins` are all that the old cluster has now."""
    for _ in range(LOOKS_AT_PACKS):
        jobs_now, is_all = list_jobs(old) if old.can_read_every_pack() else ({}, False)
        if is_all:
            break
        time.sleep(1)
    else:
        raise NotCarried("the old cluster cannot read some packs, so it may have jobs that it does not list; "
                         "see its `kiln status`, bring its disks back, and run this again")

    def lasts(pin: Json) -> float:
        return float("inf" if pin["left_ms"] is None else pin["left_ms"])

    fresh = [what for what, it in list_pins(old).items() if what not in pins or lasts(it) > lasts(pins[what])]
    fresh += jobs_now.keys() - jobs.keys()
    if fresh:
        raise NotCarried(f"{len(fresh)} pins and jobs were made or extended meanwhile, such as {fresh[0]}; run this again")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--old-kiln", required=True, help="the binary that the old cluster runs")
    parser.add_argument("--old-cluster", required=True, type=Path, help="its folder, with an operator's credential")
    parser.add_argument("--kiln", default="kiln", help="the new binary")
    parser.add_argument("--cluster", required=True, type=Path, help="the new cluster's folder")
    parser.add_argument("--credential", action="append", default=[], metavar="USER=FILE",
                        type=lambda text: text.partition("=")[::2],
                        help="pins this user's things as theirs, with a credential of the new cluster; the rest become the operator's")
    parser.add_argument("list", type=Path, help="the file that lists what has been carried")
    return parser.parse_args()


def carried_before(path: Path) -> dict[str, Json]:
    """Also cuts off a last line that an interruption left unfinished."""
    lines = path.read_bytes().split(b"\n")[:-1] if path.exists() else []
    with path.open("ab") as file:
        file.truncate(sum(len(line) + 1 for line in lines))
    return {it["what"]: it for it in map(json.loads, lines)}


def main() -> int:
    args = parse_arguments()
    old, new = Cluster(args.old_kiln, args.old_cluster), Cluster(args.kiln, args.cluster)
    as_user = {user: replace(new, credential=Path(file)) for user, file in args.credential}
    new.ask("pins")
    try:
        old.ask("cluster", "users")
    except NotCarried as why:
        raise NotCarried(f"only an operator of the old cluster is shown everything: {why}") from None
    (jobs, _), pins = list_jobs(old), list_pins(old)
    done, left_count = carried_before(args.list), 0
    # Pins come last, so that an object that a job also returned ends up with its pin's label.
    stages: list[tuple[Callable[[Cluster, Cluster, Json, Json], Json], str, dict[str, Json]]]
    stages = [(carry_job, "user", jobs), (carry_pin, "by", pins)]
    with ThreadPoolExecutor(AT_ONCE) as pool, args.list.open("a") as listing:
        try:
            for carry, owner, items in stages:
                started = {pool.submit(carry, old, as_user.get(it.get(owner), new), it, done.get(what)): what
                           for what, it in items.items()}
                for future in as_completed(started):
                    what = started[future]
                    try:
                        if future.result() != done.get(what):
                            print(json.dumps({"what": what, **future.result()}), file=listing, flush=True)
                    except NotCarried as why:
                        left_count += 1
                        print(f"left behind: {what}: {why}", file=sys.stderr)
        finally:
            pool.shutdown(cancel_futures=True)
    count = len(jobs) + len(pins)
    print(f"{count - left_count} of {count} pins and jobs are carried, and listed in {args.list}", file=sys.stderr)
    check_nothing_else(old, jobs, pins)
    return 1 if left_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (NotCarried, OSError) as error:
        sys.exit(f"carry.py: {error}")
