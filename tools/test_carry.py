#!/usr/bin/env python3
"""Fills a cluster of each OLD binary, carries it into one of KILN, stops the old one, and reads everything back.

    test_carry.py KILN [OLD]...

With no OLD, KILN plays that part too. Builds of d42fcdc and bdb6977 write formats 2 and 4.
"""
import json
import os
import shutil
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from carry import Cluster, is_same

TASKS = """
use kiln::{Blob, Result, Tree};

#[kiln::task(caps(write, log))]
async fn part(number: u8) -> Result<Blob> {
    kiln::log!("part {number}");
    Blob::from_bytes(&vec![number; 100_000])
}

#[kiln::task(caps(spawn, read, write, publish, log))]
async fn whole(fails: bool) -> Result<Vec<Blob>> {
    kiln::log!("the root");
    let (one, two) = (kiln::spawn(part(1)).await?, kiln::spawn(part(2)).await?);
    assert!(!fails, "as was asked");
    kiln::publish("game", &Tree::from_paths([("bin/one", one)])?)?;
    Ok(vec![two, Blob::from_bytes(b"small")?])
}
"""


def start(kiln, folder, stack):
    cluster = Cluster(kiln, folder)
    stack.callback(cluster.run, "cluster", "down", "--dir", folder)
    cluster.ask("cluster", "up", "--dir", folder, "--nodes", "3", "--slots", "1", "--disk-budget", "2GiB")
    return cluster


def write_sources(folder):
    (folder / "empty").mkdir(parents=True)
    for name, data in {".kilnignore": b"*.o\n", "a.o": os.urandom(3_000_000), "-x y\n": b"", "run": b"#!/bin/sh"}.items():
        (folder / name).write_bytes(data)
    (folder / "run").chmod(0o755)
    (folder / "link").symlink_to("/nowhere")


def carry(old, new, listing):
    command = [sys.executable, Path(__file__).with_name("carry.py"), "--old-kiln", old.kiln, "--old-cluster", old.folder,
               "--kiln", new.kiln, "--cluster", new.folder, listing]
    return subprocess.run(command).returncode


def check_later_runs(kiln, old_kiln, tmp, stack):
    old, rehearsal, new = start(old_kiln, tmp / "old", stack), start(kiln, tmp / "trial", stack), start(kiln, tmp / "new", stack)
    (tmp / "file").write_bytes(os.urandom(50_000))
    handle, listing = old.ask("put", tmp / "file")["handle"], tmp / "carried.jsonl"

    def pins():
        return [(it["handle"], it["left_ms"] is None) for it in new.ask("pins")["pins"]]

    assert carry(old, rehearsal, listing) == carry(old, new, listing) == 0 and pins() == [(handle, False)]
    old.ask("pin", handle)
    assert carry(old, new, listing) == 0 and pins() == [(handle, True)]

    old.ask("cluster", "add-user", "ada", "-o", tmp / "ada")
    assert carry(Cluster(old_kiln, tmp / "ada"), new, listing) == 1

    # Any pack that is missing may have held jobs' records.
    old.ask("cluster", "down", "--dir", old.folder)
    for store in old.folder.glob("nodes/*/store"):
        shutil.rmtree(store)
    old.ask("cluster", "up", "--dir", old.folder)
    assert carry(old, new, listing) == 1


def check(kiln, old_kiln, tmp, stack):
    old, new = start(old_kiln, tmp / "old", stack), start(kiln, tmp / "new", stack)
    write_sources(tmp / "sources")
    everything = ["--no-ignore"] if "--no-ignore" in old.run("put", "--help").stdout else []
    tree = old.ask("put", *everything, tmp / "sources")["handle"]
    blob = old.ask("put", tmp / "sources/a.o")["handle"]
    old.ask("pin", tree)
    old.ask("new", tmp / "project")
    (tmp / "project/src/lib.rs").write_text(TASKS)
    good, bad = [json.loads(old.run("run", "--json", "--no-fetch", tmp / "project", "whole", it).stdout) for it in ["false", "true"]]
    assert (good["state"], bad["state"]) == ("succeeded", "failed")

    listing = tmp / "carried.jsonl"
    label = ["--label", "mine"] if "--label" in old.run("pin", "--help").stdout else []
    old.ask("pin", good["result"][0], *label)
    assert carry(old, new, listing) == 0
    count = len(listing.read_text().splitlines())
    os.truncate(listing, listing.stat().st_size // 2)
    assert carry(old, new, listing) == 0
    old.ask("cluster", "down", "--dir", old.folder)

    carried = {it["what"]: it for it in map(json.loads, listing.read_text().splitlines())}
    assert len(carried) == count
    handles = {was: now for it in carried.values() for was, now in it["handles"].items()}
    pins = {it["handle"]: it for it in new.ask("pins")["pins"]}

    def get(handle):
        new.ask("get", handle, "-o", tmp / handle)
        assert handle in pins
        return tmp / handle

    assert is_same(get(handles[tree]), tmp / "sources") and pins[handles[tree]]["left_ms"] is None
    assert is_same(get(handles[blob]), tmp / "sources/a.o") and pins[handles[blob]]["left_ms"] > 23 * 3600_000
    assert [get(handles[it]).read_bytes() for it in good["result"]] == [b"\2" * 100_000, b"small"]
    assert (get(handles[good["published"]["game"]]) / "bin/one").read_bytes() == b"\1" * 100_000
    assert not label or pins[handles[good["result"][0]]]["label"] == "mine"
    for job in [good, bad]:
        record = get(carried[f"job {job['job']}"]["record"])
        joined, log = json.loads((record / "join.json").read_text()), (record / "log.txt").read_text()
        assert (joined["state"], joined.get("result")) == (job["state"], job.get("result"))
        assert all(it in log for it in ["the root", "part 1", "part 2"]) and ("as was asked" in json.dumps(joined)) == (job is bad)
        assert len(json.loads((record / "tasks.json").read_text())["tasks"]) == 3
    print(f"{old_kiln}: all was carried; {sum(was != now for was, now in handles.items())} of {len(handles)} handles changed")


if __name__ == "__main__":
    kiln, *olds = map(os.path.abspath, sys.argv[1:])
    for old_kiln in olds or [kiln]:
        for test in [check, check_later_runs]:
            with ExitStack() as stack:
                test(kiln, old_kiln, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)
