"""Items that change what the others of their batch start with."""

import functools
import logging
import os
import random
from pathlib import Path

import kiln

PARENT = {"caps": ["spawn", "read", "write", "log"], "grants": ["native"]}
TOTAL, SEEN, NUMBERS, RANDOM = 0, {"a": []}, (it for it in (1, 2, 3)), random.Random(7)
UNSEEDED = random.Random()


class Counter:
    total = 0


@functools.cache
def cached() -> list[int]:
    return []


def grown(items: list[int]) -> int:
    items.append(0)
    return len(items)


def with_default(items=[]) -> int:  # noqa: B006
    return grown(items)


@kiln.task(image="plain")
def count(place: str) -> int:
    """Gives 1 in a new process."""
    global TOTAL
    match place:
        case "global":
            return (TOTAL := TOTAL + 1)
        case "list":
            return grown(SEEN["a"])
        case "default":
            return with_default()
        case "attribute":
            Counter.total += 1
            return Counter.total
        case "generator":
            return next(NUMBERS)
        case "random":
            return int(RANDOM.random() == random.Random(7).random())
        case "seed":
            import seeded

            return int(seeded.random.random() == random.Random(7).random())
        case "cache":
            return grown(cached())
        case "package":
            return grown(logging.root.filters)
        case "umask":
            return int(os.umask(0o077) == 0o022)
        case "shmget" | "semget" | "msgget":
            import ctypes

            # These flags make it only if it does not exist.
            return int(getattr(ctypes.CDLL(None), place)(7, *[1] * (place != "msgget"), 0o3600) >= 0)
        case "late":
            import parents

            return grown(parents.PARENT["grants"]) - 1
    path = Path(__file__).with_name("count") if place == "script" else Path(place)
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "a") as file:
        file.write("a")
        return file.tell()


@kiln.task(image="plain")
def draw(_: int) -> list[float]:
    return [UNSEEDED.random(), random.random()]


@kiln.task(image="plain")
def exclaim(file: Path, folder: Path) -> str:
    paths = file, folder / "inner"
    for it in paths:
        it.write_text(it.read_text() + "!")
    return " ".join(it.read_text() for it in paths)


@kiln.task(**PARENT)
async def inputs() -> list[str]:
    folder = kiln.Tree.from_paths({"inner": kiln.Blob.from_bytes(b"b")})
    return await exclaim.map([kiln.Blob.from_bytes(b"a")] * 3, folder)


@kiln.task(**PARENT)
async def counts(places: str) -> dict[str, list[int]]:
    """The places at which an item saw another."""
    found = {it: await count.map([it] * 3) for it in places.split(",")}
    return {place: it for place, it in found.items() if it != [1, 1, 1]}


@kiln.task(**PARENT)
async def draws() -> int:
    return len({it for pair in await draw.map(range(3)) for it in pair})
