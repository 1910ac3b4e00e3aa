"""Items that look for settings beside their inputs."""

from pathlib import Path

import kiln


@kiln.task(image="plain")
def has_settings(text: Path, by_listing: bool) -> bool:
    return any(text.parent.glob("*.json")) if by_listing else text.with_suffix(".json").exists()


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
