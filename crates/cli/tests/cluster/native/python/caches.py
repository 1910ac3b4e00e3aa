"""Items that read their inputs through a cache, whose keys are paths."""

import functools
from pathlib import Path

import kiln

PARENT = {"caps": ["spawn", "read", "write"], "grants": ["native"]}


@functools.cache
def load(path: Path) -> str:
    return path.read_text()


@kiln.task(image="plain")
def read(file: Path) -> str:
    return load(file)


@kiln.task(image="plain")
def count_loads(_: int, model: Path, folder: Path) -> int:
    assert load(model) + load(folder / "inner") == "ab"
    return load.cache_info().misses


@kiln.task(**PARENT)
async def texts() -> str:
    blobs = [kiln.Blob.from_bytes(it) for it in (b"a", b"b", b"a", b"c")]
    return "".join(await read.map([kiln.File("scene", it) for it in blobs]) + await read.map(blobs))


@kiln.task(**PARENT)
async def load_counts() -> list[int]:
    folder = kiln.Tree.from_paths({"inner": kiln.Blob.from_bytes(b"b")})
    return await count_loads.map(range(3), kiln.Blob.from_bytes(b"a"), folder)
