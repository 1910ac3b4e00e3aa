"""Parents that check their native tasks against what plain Python would do."""

import asyncio
import atexit
import dataclasses
import os
import sys
import threading
import time
from pathlib import Path

import kiln

PARENT = {"caps": ["spawn", "read", "write", "log"], "grants": ["native"]}
OPEN_FILES = []
if "KILN_IN_TASK" in os.environ:
    Path("gamma").write_text("2.2")


def file(path, text=b""):
    return kiln.File(path, kiln.Blob.from_bytes(text))


async def error_of(call):
    [error] = await asyncio.gather(call, return_exceptions=True)
    assert isinstance(error, kiln.TaskError), error
    return str(error)


@dataclasses.dataclass
class Texture:
    name: str
    quality = "low"


@kiln.task(image="plain")
def describe(texture: Texture, platform: str = sys.platform, scale: float = 1.5) -> str:
    return f"{texture.quality} {platform} {scale} {Path('gamma').read_text()}"


@kiln.task(image="plain")
def graded(quality: str) -> Texture:
    Texture.quality = quality
    return Texture("stone")


@kiln.task(image="plain")
def rewrite(text: kiln.File, tree: kiln.Tree) -> bytes:
    Path(text.path).write_text("changed")
    try:
        return bytes("./a" in tree)
    except kiln.DataError:
        return text.blob.read_bytes()


@kiln.task(**PARENT)
async def arguments() -> None:
    assert await describe(Texture("stone"), scale=2) == "low linux 2 2.2"
    assert await rewrite(file("a", b"given"), kiln.Tree.from_paths({"a": file("a")})) == b"given"
    Texture.quality = "high"
    assert await describe(Texture("stone")) == "high linux 1.5 2.2"
    await graded("the child's")
    assert Texture.quality == "high"


@kiln.task(image="plain")
def flat(png: Path, out: kiln.Out) -> tuple[list[str], kiln.Tree]:
    before = os.listdir(out)
    (out / png.name).touch()
    return before, kiln.Tree.from_path(out)


@kiln.task(image="plain")
def deep(png: Path, makes_folder: bool, out: kiln.Out) -> None:
    target = out / png.with_suffix(".dds")
    if makes_folder:
        target.parent.mkdir(parents=True)
    target.touch()


@kiln.task(**PARENT)
async def outputs() -> None:
    before, tree = await flat(file("a/b/stone.png"))
    assert (before, list(await tree.entries())) == ([], ["stone.png"])
    for makes_folder in (False, True):
        assert list(await (await deep(file("a/b/stone.png"), makes_folder)).files()) == ["a/b/stone.dds"]


@kiln.task(image="plain")
def finish_late(how: str, out: kiln.Out) -> None:
    import subprocess

    def write():
        time.sleep(0.1)
        (out / how).write_text("done")

    class Finalized:
        def __del__(self, file=open, path=str(out / how)):
            with file(path, "w") as it:
                it.write("done")

    match how:
        case "thread":
            threading.Thread(target=write).start()
        case "atexit":
            atexit.register(write)
        case "unclosed":
            OPEN_FILES.append(open(out / how, "w"))
            OPEN_FILES[0].write("done")
        case "finalizer":
            OPEN_FILES.append(Finalized())
        case "process":
            code = "import sys, time; time.sleep(0.1); open(sys.argv[1], 'w').write('done')"
            subprocess.Popen([sys.executable, "-c", code, out / how])


@kiln.task(**PARENT)
async def late_outputs() -> None:
    ways = ["thread", "atexit", "unclosed", "finalizer", "process"]
    files = await kiln.Tree.merge(await finish_late.map(ways)).files()
    assert {path: it.read_bytes() for path, it in files.items()} == dict.fromkeys(ways, b"done")


@kiln.task(image="plain")
def compare(old: Path, new: Path, how: str, out: kiln.Out) -> None:
    if how != "forgotten":
        (out / "index").touch()
    if how == "joined":
        (out / new.with_suffix(".report")).touch()
    else:
        Path({"by text": os.path.join(out, new), "forgotten": old, "right": out / old}[how]).with_suffix(".r").touch()


@kiln.task(image="plain")
def with_manifest(source: Path, how: str, out: kiln.Out) -> None:
    (out / "manifest").touch()
    for it in sorted(source.rglob("*.png")) if source.is_dir() else [source]:
        open(it, "r+b").close()
        targets = {"joined": os.path.join(out, it), "whole": Path(out, it.resolve()), "right": out / it.name}
        Path(targets.get(how, it)).with_suffix(".png" if how == "over" else ".dds").write_text("cooked")


@kiln.task(**PARENT)
async def misplaced_outputs() -> None:
    png, deep_png = file("stone.png", b"raw"), file("props/stone.png", b"raw")
    folder = kiln.Tree.from_paths({deep_png.path: deep_png})
    for source, how, said in [
        (folder, "joined", "`stone.dds` inside"),
        (folder, "over", "`stone.png` inside"),
        (png.blob, "joined", "`0.dds` beside"),
        (png, "whole", "`stone.dds` beside"),
        (deep_png, "beside", "`stone.dds` beside"),
    ]:
        assert said in await error_of(with_manifest(source, how)), how
    for it in await with_manifest.map([folder, png.blob, png, deep_png], "right"):
        assert len(await it.files()) == 2
    pair = file("props/stone.png", b"old"), file("props/stone.png", b"new")
    assert "would leave `out`" in await error_of(compare(*pair, "joined"))
    for how in ("by text", "forgotten"):
        assert "`stone.r` beside an input" in await error_of(compare(*pair, how))
    assert list(await (await compare(*pair, "right")).files()) == ["index", "props/stone.r"]


def double(n):
    return 2 * n


@kiln.task(image="plain")
def start_pythons(n: int) -> list[int]:
    import importlib.metadata
    import multiprocessing
    import subprocess

    list(importlib.metadata.distributions())
    calls = [["-m", "json.tool"], ["-c", f"import plain; print(plain.double({n}))"]]
    printed = [subprocess.check_output([sys.executable, *it], input=b"%d" % n) for it in calls]
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return [*map(int, printed), pool.apply(double, [n])]


@kiln.task(**PARENT)
async def other_pythons() -> None:
    assert await start_pythons.map([1, 2]) == [[1, 2, 2], [2, 4, 4]]


@kiln.task(image="plain", retries=2)
def fail(crashes: bool) -> None:
    if crashes:
        os.abort()
    raise OSError("bad luck")


@kiln.task(**PARENT)
async def retried(crashes: bool, in_batch: bool) -> None:
    await error_of(fail.map([False, True]) if in_batch else fail(crashes))


@kiln.task
async def level_of(it: "Late") -> int:
    return it.level


@dataclasses.dataclass
class Late:
    level = 1
