"""Tasks whose results must equal plain Python's."""

import array
import dataclasses
import os
import pickle
import random
import shutil
import struct
import sys
import tarfile
import tempfile
from pathlib import Path

import kiln


def sizes():
    numbers = array.array("L", [1, 2**40])
    seeds = (0.25, -1.0, -3.7, 1e300, float("inf"), 5, "a")
    return [
        min(sys.maxsize, 3 << 30),
        struct.pack("4sLbP", b"MESH", 2**40, 1, 2).hex(),
        [struct.Struct(it).size for it in ("l", "<l", "bn")],
        pickle.loads(pickle.dumps(numbers[1:])).tobytes().hex(),
        isinstance(numbers[1:], array.array),
        [str(hash(it)) for it in (2**40, -1, True, 2**70, -0.1, (), (3, (-4, 0.5)))],
        [random.Random(it).randrange(1000) for it in seeds],
    ]


@kiln.task
async def sizes_in_task():
    return sizes()


@kiln.task(caps=["read", "write"])
async def modes():
    blob, work = kiln.Blob.from_bytes(b""), Path(tempfile.mkdtemp())
    kiln.Tree.from_paths({"engine": kiln.Executable(blob), "launch": blob, "data": blob}).download(work / "in")
    shutil.copytree(work / "in", work / "out")
    (work / "out/launch").chmod(0o750)
    (work / "out/key").touch(0o600)
    with tarfile.open(work / "a.tar", "w") as tar:
        tar.add(work / "out", "game")
    with tarfile.open(work / "a.tar") as tar:
        assert [it.mode for it in tar] == [0o755, 0o644, 0o755, 0o600, 0o750] and work.stat().st_mode == 0o40700
        tar.extractall(work, filter="data")
    assert [os.access(work / "game" / it, os.X_OK) for it in ("data", "engine")] == [False, True]
    entries = await kiln.Tree.from_path(work / "game").entries()
    return [name for name, it in entries.items() if isinstance(it, kiln.Executable)]


@kiln.task(caps=["read", "write"])
async def links():
    blob, link = kiln.Blob.from_bytes(b""), kiln.Symlink
    contents = {"d/a.png": blob, "d/up": link(".."), "alias": link("d"), "e/b.png": link("../alias/a.png")}
    tree = kiln.Tree.from_paths(contents)
    assert [it.path for it in tree.glob("**/*.png") + tree.glob("alias/*.png")] == ["d/a.png", "e/b.png", "alias/a.png"]
    assert list(await tree.files()) == ["alias/a.png", "d/a.png", "e/b.png"]
    assert "alias/a.png" in tree and await tree.file("e/b.png") == blob
    refused = []
    for target in ("../a.png", "/a.png", "none", "bad.png"):
        try:
            kiln.Tree.from_paths({"bad.png": link(target)}).glob("*.png")
        except kiln.DataError as error:
            refused.append("`bad.png`" in str(error))
    return refused


@dataclasses.dataclass
class Texture:
    scale: float
    quality = "low"


@kiln.task
async def name(texture: Texture, seen: list[int] = [], ending: str = "") -> str:  # noqa: B006
    return f"{texture.quality}@{texture.scale}x{seen}{ending}"


@kiln.task(caps=["spawn"])
async def arguments(scale: float):
    Texture.quality = "high"
    name.function.__defaults__[0].append(1)
    return [str(scale), await name(Texture(2), ending=".png")]
