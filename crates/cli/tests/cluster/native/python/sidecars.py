"""Items that look for settings beside their inputs."""

from pathlib import Path

import kiln


@kiln.task(image="plain")
def has_settings(text: Path, by_listing: bool) -> bool:
    return any(text.parent.glob("*.json")) if by_listing else text.with_suffix(".json").exists()


@kiln.task(image="plain")
def has_beside(it: Path, name: str, by_program: bool) -> bool:
    import subprocess
    import sys

    path = it.with_suffix(name) if name.startswith(".") and "/" not in name else it / name
    if by_program:
        return subprocess.call([sys.executable, "-ISc", "import os, sys; os.stat(sys.argv[1])", path]) == 0
    return path.exists()


@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def beside_unnamed(texts: kiln.Tree, by_program: bool) -> None:
    """`texts` has `a/a.txt`, `a/a.json` and `b/b.txt`."""
    a, b = (await texts.entries()).values()
    art = kiln.Tree.from_paths({"hero/common": kiln.Symlink("../common"), "hero.cfg": a, "common": b})
    for it, name, said in [
        (await texts.file("a/a.txt"), ".json", "missed `a/a.json`"),
        ((await a.entries())["a.txt"], ".json", "missed `a.json`"),
        (await art.get("hero"), ".cfg", "missed `hero.cfg`"),
        (await art.get("hero"), "common/b.txt", "missed `common"),
        (a, "../b", "missed `b`"),
        (a, "../../above", "cannot tell"),
        (texts, ".cfg", "cannot tell"),
        (await texts.file("b/b.txt"), ".json", "False"),
        (a, "../c", "False"),
        (texts, "none", "False"),
        (art, ".cfg", "False"),
    ]:
        [answer] = await has_beside.map([it], name, by_program, return_exceptions=True)
        assert said in str(answer), (name, answer)


@kiln.task(caps=["read"])
async def find(texts: kiln.Tree) -> list[kiln.File]:
    return texts.glob("**/*.txt")


@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def ask(files: list[kiln.File], by_listing: bool) -> list[str]:
    return [str(it) for it in await has_settings.map(files, by_listing, return_exceptions=True)]


@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def outcomes(texts: kiln.Tree, by_listing: bool, finder: str) -> list[str]:
    files = await find(texts) if finder == "below" else texts.glob("**/*.txt")
    if finder == "renamed":
        files = [kiln.File("new.txt", it.blob) for it in files]
    return await (ask if finder == "above" else ask.function)(files, by_listing)
