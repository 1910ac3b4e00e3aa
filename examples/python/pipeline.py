"""Cooks a folder of art. This runs as WebAssembly, and editing it cooks nothing again."""

import kiln
from textures import cook


@kiln.task(caps=["spawn", "read", "write", "log"], grants=["native"])
async def build(art: kiln.Tree) -> kiln.Tree:
    """The textures that could be cooked. The log says what is wrong with the others."""
    cooked = await cook.map(art.glob("**/*.png"), return_exceptions=True)
    failures = [it for it in cooked if isinstance(it, kiln.TaskError)]
    if failures and len(failures) == len(cooked):
        raise failures[0]
    for failure in failures:
        print(failure)
    return kiln.Tree.merge(it for it in cooked if isinstance(it, kiln.Tree))
