"""Tasks for the tests in mod.rs. Most check themselves, and a failed assertion fails the test."""

import asyncio
import collections
import dataclasses
import enum
import importlib
import json
import math
import random
import sys
import uuid
import zlib
from pathlib import Path
from typing import Literal, NamedTuple

import kiln


@kiln.task
async def add(a: int, b: int = 1) -> int:
    return a + b


@kiln.task(caps=["spawn"])
async def joins(count: int):
    spawned = await asyncio.gather(*[kiln.spawn(add(n)) for n in range(count)])
    called = await asyncio.gather(*[add(n, b=2) for n in range(count)])
    async with asyncio.TaskGroup() as group:
        grouped = [group.create_task(add(n, 3)) for n in range(count)]
    return [sum(spawned), sum(called), sum(it.result() for it in grouped), await add(4)]


@kiln.task(caps=["clock"])
async def nap(seconds: float):
    await asyncio.sleep(seconds)


@kiln.task
async def divide(by: int):
    return 1 // by


@kiln.task(caps=["spawn", "clock"])
async def cancels():
    slow = kiln.spawn(nap(3600))
    try:
        async with asyncio.timeout(0.05):
            await slow
    except TimeoutError:
        assert slow.cancelled()
    sibling = kiln.spawn(nap(3600))
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(asyncio.wait_for(sibling, None))
            group.create_task(divide(0))
    except* kiln.TaskError as failed:
        code = failed.exceptions[0].code
    return [slow.cancelled(), sibling.cancelled(), code, await asyncio.wait_for(add(1), 3600)]


@kiln.task(caps=["spawn"])
async def passes_a_failure_up():
    async with asyncio.TaskGroup() as group:
        group.create_task(divide(0))


class Quality(enum.Enum):
    DRAFT = 1
    FINAL = 2


class Size(NamedTuple):
    width: int
    height: int


@dataclasses.dataclass(frozen=True)
class Settings:
    quality: Quality
    size: Size
    tags: frozenset[str] = frozenset()
    by_tile: dict[tuple[int, int], Path | None] = dataclasses.field(default_factory=dict)
    mode: Literal["a", "b"] = "a"


@kiln.task
async def echo(value):
    return value


@kiln.task
async def echo_settings(settings: Settings) -> Settings:
    return settings


@kiln.task(caps=["spawn"])
async def values():
    edges = [sign * 2**bits + step for sign in (1, -1) for bits in (5, 7, 8, 15, 16, 31, 32, 63, 64, 99) for step in (-1, 0)]
    sized = [make(n) for n in (0, 15, 16, 31, 32, 255, 256) for make in (bytes, "é".__mul__, lambda n: [0] * n)]
    marked = [{"$blob": 0}, {"$map": {"$int": "1"}}, {"$some": None}, dict.fromkeys(range(20, 0, -1))]
    for value in (None, True, -0.0, math.inf, edges, sized, marked):
        assert repr(await echo(value)) == repr(value)
    assert math.isnan(await echo(math.nan))
    settings = Settings(Quality.FINAL, Size(1, 2), frozenset("xyz"), {(0, 1): Path("a/b"), (1, 0): None})
    arrived = await echo_settings(settings)
    assert arrived == settings and type(arrived.size) is Size
    loop = []
    loop.append(loop)
    refused = []
    for value in ({"a": [print]}, (1, 2), collections.Counter("a"), settings, loop):
        try:
            echo(value)
        except TypeError as error:
            refused.append(str(error))
    return refused


@kiln.task(caps=["read", "write"], cache=True)
async def shout(source: kiln.Blob) -> kiln.Blob:
    return kiln.Blob.from_bytes((await source.read()).upper())


@kiln.task(caps=["spawn", "read", "write", "publish"])
async def shout_all(folder: kiln.Tree) -> int:
    files = await folder.files()
    shouted = await asyncio.gather(*map(shout, files.values()))
    kiln.publish("loud", kiln.Tree.from_paths(dict(zip(files, shouted, strict=True))))
    return len(files)


@kiln.task(caps=["read", "write"])
async def objects():
    data = bytes(range(251)) * 40_000
    blob = kiln.Blob.from_bytes(data)
    assert await blob.read() == data and await blob.read(5, 9) == data[5:9] and blob.size() == len(data)
    small = kiln.Blob.from_bytes(b"")
    many = {f"many/{n:04}": small for n in range(2048)}
    tree = kiln.Tree.from_paths({"run": kiln.Executable(blob), "link": kiln.Symlink("run"), **many})
    assert await tree.files() == {"link": blob, **many, "run": blob} and await tree.file("run") == blob
    assert await tree.get("link") == kiln.Symlink("run") and await tree.get("none") is None
    assert [it.path for it in tree.glob("**/r?n") + tree.glob("many/000[01]")] == ["run", "many/0000", "many/0001"]
    both = kiln.Tree.merge([tree, kiln.Tree.from_paths({"many/new": blob, "run": kiln.Executable(blob)})])
    assert len(both.glob("many/*")) == 2049
    try:
        kiln.Tree.merge([tree, kiln.Tree.from_paths({"many/0007": blob})])
    except ValueError as error:
        assert "many/0007" in str(error)
        small.download("/tmp/small")
        assert kiln.Blob.from_path("/tmp/small") == small
        return list(await tree.entries())


@kiln.task
async def stopped(by: str):
    def überschreiten():
        kiln.Blob.from_bytes(b"")

    def hoard():
        bytes(1 << 30)

    def spin():
        while True:
            pass

    {"write": überschreiten, "memory": hoard, "time": spin}[by]()


@kiln.task(caps=["spawn", "read", "write"])
async def call_rust(module: kiln.Blob, tool: kiln.Blob, text: kiln.Blob):
    tree = kiln.Tree.from_paths({"a": text})
    assert await kiln.call(module, "parse", "12") == 12
    try:
        await kiln.call(module, "parse", "twelve")
    except kiln.TaskError as error:
        assert "not a number" in str(error)
    picked = await kiln.call(module, "pick_file", tree, "a", returns=kiln.Blob)
    printed = await kiln.command(tool, ["tool", "cat /src/a"], mounts={"/src": tree}, cache="shared")
    return [(await it.read()).decode().strip() for it in (text, picked, printed.check().stdout)]


@kiln.task(caps=["read", "write"])
async def for_rust(text: kiln.Blob | None, names: list[tuple[int, str]], at: int = 0) -> tuple[str, kiln.Blob]:
    return names[at][1], kiln.Blob.from_bytes((await text.read()).upper())


@kiln.task
async def peek(secret: kiln.Blob):
    importlib.import_module("_kiln").mount("/secret", secret._id)


@kiln.task(caps=["spawn"])
async def pass_as_code(secret: kiln.Tree):
    importlib.import_module("_kiln").spawn(json.dumps(add.declaration), (b"\x91\x01", secret._id.to_bytes(4, "little"), b""))


@kiln.task(caps=["log"])
async def draw():
    print("drawing", end="")
    drawn = [random.randrange(2**60), str(uuid.uuid4())]
    random.seed(7)
    assert random.random() == random.Random(7).random()
    return [drawn, list(set("abcdefgh"))]


@kiln.task(cache=True)
async def no_draw():
    return zlib.decompress(zlib.compress(b"same")).decode()


@kiln.task
async def deep():
    def recurse():
        recurse()

    class Deep:
        def __repr__(self):
            return repr(Deep())

    nested = []
    for _ in range(100_000):
        nested = [nested]
    caught = 0
    for call in (recurse, lambda: repr(Deep()), lambda: json.loads("[" * 100_000), lambda: json.dumps(nested), lambda: repr(nested)):
        try:
            call()
        except RecursionError:
            caught += 1
    return caught


@kiln.task
async def missing_modules():
    missing = []
    for name in sorted(sys.stdlib_module_names - {"antigravity", "this"}):
        try:
            # A task's own line would fail it, even with this `try`.
            name.startswith("_") or eval(f"importlib.import_module({name!r})")
        except ImportError:
            missing.append(name)
    return " ".join(missing)


@kiln.task(caps=["spawn", "clock"])
async def race(count: int):
    """Each call depends on chance and on the order in which the earlier ones ended."""
    order = []

    async def one(n):
        await add(n, random.randrange(1000))
        order.append(n)
        await add(n, len(order) + 1000)

    await asyncio.gather(*map(one, range(count)))
    # The test cancels this child.
    await asyncio.gather(nap(3600), return_exceptions=True)
    return sorted(order)
