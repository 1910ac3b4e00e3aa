"""Tasks whose results must equal plain Python's."""

import array
import dataclasses
import datetime
import decimal
import fractions
import itertools
import math
import os
import pickle
import random
import shutil
import struct
import sys
import tarfile
import tempfile
import time
import zlib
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
        [str(hash(it)) for it in HASHED],
        [repr(it) for it in {*HASHED, *((n, n / 7) for n in range(50)), *(n << 40 for n in range(50))}],
        len({2**70, 2.0**70, decimal.Decimal(2**70), fractions.Fraction(2**70)}),
        [memoryview(bytes(range(16))).cast(it).tolist() for it in "lLnNP"],
        [numbers.typecode, memoryview(numbers) == memoryview(array.array("Q", numbers))],
        *dates(),
    ]


@dataclasses.dataclass(frozen=True)
class Cell:
    x: int
    y: int


HASHED = [Cell(3, 4), frozenset({1, 2}), fractions.Fraction(1, 3), decimal.Decimal("-1.7e-30"), range(9), 1.5 + 2j, "é"]


def dates():
    moments = [(2020, 1, 5, 15, 4, 9, 6, 5, 0), (987, 12, 31, 0, 0, 0, 0, 365, -1), (2027, 1, 1, 12, 59, 61, 4, 1, 0)]
    flags = ["", *"-_0^#", "^#", "_0", "0-"]
    for code in "aAbBcCdDeFgGhHIjklmMnpPrRStTuUVwWxXyYZ%":
        formats = (f"%{flag}{width}{code}" for flag, width in itertools.product(flags, ["", "1", "12"]))
        text = "|".join(formats)
        yield [time.strftime(text, it) for it in moments]
    yield time.strftime("%Ey %Od %s %z %f %q é %", moments[0])
    yield datetime.datetime(2020, 1, 5, 15).strftime("build %b %-d, %l:%M%P %f")


def sines():
    return zlib.crc32(repr([math.sin(it / 7) for it in range(2000)]).encode())


@kiln.task
async def sines_in_task():
    return sines()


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
