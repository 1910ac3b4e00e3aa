"""Items that look for settings beside their inputs."""

from pathlib import Path

import kiln


@kiln.task(image="plain")
def has_settings(text: Path, by_listing: bool) -> bool:
    return any(text.parent.glob("*.json")) if by_listing else text.with_suffix(".json").exists()


@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def outcomes(texts: kiln.Tree, by_listing: bool) -> list[str]:
    found = await has_settings.map(texts.glob("**/*.txt"), by_listing, return_exceptions=True)
    return [str(it) for it in found]
