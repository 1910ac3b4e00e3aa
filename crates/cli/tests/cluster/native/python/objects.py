"""Blobs and trees outside a task. It runs in an empty folder, which is also its TMPDIR."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import kiln
from client import raised


@kiln.task
async def same(it: kiln.Tree) -> kiln.Tree:
    return it


@kiln.task
async def same_file(it: kiln.Blob) -> kiln.Blob:
    return it


def on_cluster(*call):
    return kiln.connect().submit(*call).result()


def write(files):
    for path, data in files.items():
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).write_bytes(data)


def paths(tree):
    return [it.path for it in tree.glob("**")]


def a_snapshot_is_what_kiln_put_stores():
    write({".kilnignore": b"*.key", "art/a": b"a", "art/a.key": b"secret", "art/d/large": os.urandom(17 << 20)})
    os.link("art/a", "art/d/a")
    os.symlink("a", "art/link")
    os.chmod("art/a", 0o755)
    tree = kiln.Tree.from_path("art")
    assert str(tree) == subprocess.check_output(["kiln", "put", "art"], text=True).strip()
    assert "a.key" not in tree and tree.find("d/large").read_bytes(5, 9) == Path("art/d/large").read_bytes()[5:9]
    for run in (on_cluster, kiln.testing.run):
        assert {run(same, tree), run(same, Path("art"))} == {tree}
    assert on_cluster(same_file, Path("art/a")) == kiln.Blob.from_bytes(b"a") != kiln.Blob.from_bytes(b"b")
    tree.download("copy")
    assert sorted(os.listdir("copy")) == ["a", "d", "link"] and os.access("copy/a", os.X_OK)


def a_result_outlives_its_input():
    write({"scenes/a": b"work"})
    kiln.testing.run(same_file, Path("scenes/a")).download("scenes/a")
    result = kiln.testing.run(same, Path("scenes"))
    shutil.rmtree("scenes")
    result.download("scenes")
    assert Path("scenes/a").read_bytes() == b"work"


def a_made_tree_arrives_whole_and_replaces_no_folder():
    write({".kilnignore": b"*.dds", "cooked/a.dds": b"painted"})
    blob = kiln.Blob.from_bytes(b"cooked")
    made = kiln.Tree.from_paths({".kilnignore": kiln.Blob.from_bytes(b"*"), "a.dds": blob})
    mixed = kiln.Tree.merge([made, on_cluster(same, kiln.Tree.from_paths({"a.dds": blob, "d/b": blob}))])
    arrived = on_cluster(same, mixed)
    assert arrived == mixed and paths(arrived) == [".kilnignore", "a.dds", "d/b"]
    for tree in (made, mixed, arrived):
        assert "is there already" in str(raised(kiln.ClientError, tree.download, "cooked"))
    assert os.listdir("cooked") == ["a.dds"] and Path("cooked/a.dds").read_bytes() == b"painted"
    mixed.download("new")
    assert Path("new/a.dds").read_bytes() == Path("new/d/b").read_bytes() == b"cooked"


def two_dots_lead_where_they_do_for_the_kernel():
    write({"game/tools/a": b"", "game/art/stone": b"", "art/private": b""})
    os.symlink("game/tools", "tools")
    for tree in (kiln.Tree.from_path("tools/../art"), on_cluster(same, Path("tools/../art"))):
        assert paths(tree) == ["stone"]
    tree.download("tools/../cooked")
    assert os.listdir("game/cooked") == ["stone"]


if __name__ == "__main__":
    top = os.getcwd()
    for check in (
        a_snapshot_is_what_kiln_put_stores,
        a_result_outlives_its_input,
        a_made_tree_arrives_whole_and_replaces_no_folder,
        two_dots_lead_where_they_do_for_the_kernel,
    ):
        tempfile.tempdir = tempfile.mkdtemp(dir=top)
        os.chdir(tempfile.tempdir)
        check()
