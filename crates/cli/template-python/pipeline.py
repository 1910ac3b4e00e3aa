"""Tasks that start others. They run as WebAssembly. Try `kiln run pipeline.py build texts`."""

import kiln
from counting import count_words


@kiln.task(caps=["spawn", "read", "write", "log"], grants=["native"])
async def build(texts: kiln.Tree) -> kiln.Tree:
    return kiln.Tree.merge(await count_words.map(texts.glob("**/*.txt")))
