"""Their parents."""

import asyncio

import kiln
import leaves

PARENT = {"caps": ["spawn", "read", "write", "log"], "grants": ["native"]}


@kiln.task(**PARENT)
async def shout_all(texts: kiln.Tree) -> kiln.Tree:
    return kiln.Tree.merge(await leaves.shout.map(texts.glob("**/*.txt"), ending="!"))


@kiln.task(**PARENT)
async def outcomes(texts: kiln.Tree) -> list[str]:
    results = await leaves.shout.map(await texts.files(), return_exceptions=True)
    return [f"{it} at {it.backtrace}" if isinstance(it, kiln.TaskError) else "ok" for it in results]


@kiln.task(**PARENT)
async def values() -> list[str]:
    short, long = kiln.Blob.from_bytes(b"a"), kiln.Blob.from_bytes(b"abc")
    pair = kiln.File("x/same", short), kiln.File("x/same", long)
    found = await kiln.spawn(leaves.survey(pair, kiln.Tree.from_paths({"inner": short}), long))
    assert (found.sizes, await found.copy.read()) == ((1, 3), b"abcabc")
    assert await (await found.notes.file("sum")).read() == b"9"
    assert await leaves.square.map([3, 3, 4] * 3) == [9, 9, 16] * 3 and await leaves.square.map([]) == []
    empty, few, many = await leaves.litter.map([0, 2, 40])
    assert await (await empty.get("sub")).entries() == {} and kiln.Tree.merge([few, empty, many]) == many
    assert few == kiln.Tree.from_paths({f"sub/{n}": kiln.Executable(kiln.Blob.from_bytes(b"%d" % n)) for n in (0, 1)})
    return found.names


@kiln.task(**PARENT)
async def greedy() -> list[int | str]:
    return [getattr(it, "code", it) for it in await leaves.square.map([1, -1, 2], return_exceptions=True)]


@kiln.task(**PARENT)
async def misuses() -> list[str]:
    async def lost():
        await leaves.lost()

    async def wrong_type():
        await leaves.square.map(["3"])

    return [str(it) for it in await asyncio.gather(lost(), wrong_type(), return_exceptions=True)]


@kiln.task
async def database() -> None:
    leaves.sqlite3.connect(":memory:")


@kiln.task(**PARENT)
async def command(text: kiln.Blob) -> str:
    code = "import os, sys; open('copy', 'w').write(sys.stdin.read() + os.environ['END'] + str(len(sys.argv)))"
    args = ["python3", "-c", code, *["an-argument"] * 9999]
    folder = {"/work": kiln.Tree.from_paths({})}
    output = await kiln.command("plain", args, stdin=text, env={"END": "."}, mounts=folder, cwd="/work")
    return (await (await output.check().files.file("work/copy")).read()).decode()
