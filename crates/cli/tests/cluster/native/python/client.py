"""Uses the client and `kiln.testing` on the same tasks, which must behave alike."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import kiln
import leaves
import parents


@kiln.task(caps=["read", "write", "publish", "log"])
async def measure(texts: kiln.Tree, keys: set[bytes]) -> tuple[int, set[bytes], kiln.Blob]:
    print("measuring")
    kiln.publish("copy", texts)
    return len(await texts.files()), keys, kiln.Blob.from_bytes(b"small")


@kiln.task(caps=["clock", "log"])
async def nap() -> None:
    print("asleep")
    await asyncio.sleep(3600)


@kiln.task(caps=["spawn", "clock", "log"])
async def impatient() -> bool:
    child = kiln.spawn(nap())
    await asyncio.wait([child], timeout=0.01)
    return child.cancel()


@kiln.task
async def pry(text: kiln.Blob) -> bytes:
    return await text.read()


@kiln.task
async def pry_quietly(text: kiln.Blob) -> int:
    return len(await asyncio.gather(text.read(), return_exceptions=True))


@kiln.task(caps=["spawn", "write", "publish", "clock"])
async def name(word: str, delay_s: float, below: str = "") -> None:
    """Publishes `word`, after a child has published `below` under two names. Then it fails, if there was a child."""
    if below:
        await name(below, 0)
    await asyncio.sleep(delay_s)
    for it in ("shared", word):
        kiln.publish(it, kiln.Blob.from_bytes(word.encode()))
    assert not below


@kiln.task(caps=["spawn"], grants=["write", "publish", "clock"])
async def rivals() -> None:
    await asyncio.gather(name("slow", 0.2), name("later", 0), name("failed", 0, "below"), return_exceptions=True)


def raised(kind, call, *args):
    try:
        call(*args)
    except kind as error:
        return error
    raise AssertionError(f"no {kind}")


def check(run, texts, out):
    loud = run(parents.shout_all, texts)
    assert "deep/b.loud" in loud and "b.loud" not in loud
    assert loud.find("a.loud").read_bytes() == b"ONE!" and loud.size() == 8
    loud.find("deep").download(out)
    assert (out / "b.loud").read_text() == "TWO!"
    count, keys, small = run(measure, loud.find("deep"), {b"\0", b"k"})
    assert (count, keys, small.read_bytes(1)) == (1, {b"\0", b"k"}, b"mall")
    assert run(leaves.shout, texts / "a.txt", "?").find("a.loud").read_bytes() == b"ONE?"
    assert run(parents.values) == ["same", "same", "inner"]
    assert run(impatient)
    error = raised(kiln.TaskError, run, leaves.shout, kiln.File("x/y.txt", kiln.Blob.from_bytes(b"bad")))
    assert "failed on x/y.txt: ValueError" in str(error) and error.backtrace[0].startswith("leaves.py:19"), error
    error = raised(kiln.TaskError, run, pry, texts / "a.txt")
    assert error.code == "denied" and error.backtrace[0].startswith("client.py:36, in pry"), error
    assert raised(kiln.TaskError, run, pry_quietly, texts / "a.txt").code == "denied"
    assert "must be" in str(raised(TypeError, run, pry, 7))


def is_public(job):
    listed = json.loads(subprocess.check_output(["kiln", "--json", "jobs"]))["jobs"]
    return next(it["public"] for it in listed if it["job"] == job.id)


def main(texts, out):
    client = kiln.connect()
    check(kiln.testing.run, texts, out / "tested")
    check(lambda *call: client.submit(*call).result(), texts, out / "submitted")

    published = {}
    kiln.testing.run(measure, texts, set(), published=published)
    job = client.options(key="once").submit(measure, texts, set())
    assert list(published) == list(job.published()) == ["copy"]
    assert client.options(key="once").submit(measure, texts, set()).id == job.id
    assert client.job(job.id).result()[:2] == [2, []]
    assert "measuring" in "".join(job.logs())

    published = {}
    kiln.testing.run(rivals, published=published)
    assert published == client.submit(rivals).published()
    assert sorted(published) == ["below", "later", "shared", "slow"] and published["shared"].read_bytes() == b"later"

    keyed = client.options(key="once", public=True, name="first")
    private = keyed.options(key=None, public=False, name="second").submit(measure, texts, set())
    assert private.id != job.id == client.job(job.id).id
    assert not is_public(private) and is_public(keyed.options(key="twice").submit(measure, texts, set()))
    found = client.job("second")
    assert client.options(name="second").submit(rivals).id != found.id == private.id

    job = client.submit(nap)
    assert "asleep" in next(job.logs(follow=True))
    raised(TimeoutError, job.wait, 0.1)
    job.cancel()
    assert job.wait() == raised(kiln.TaskError, job.result).code == "cancelled"
    raised(kiln.ClientError, client.job, "no such job")

    (out / "colorsys.py").write_text("")
    (out / "hider.py").write_text("import colorsys, kiln\n@kiln.task\nasync def luma(): pass")
    sys.path.append(str(out))
    assert "rename it" in str(raised(kiln.ClientError, client.submit, __import__("hider").luma))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
