"""Native tasks. They run in your own Python, and can import what requirements.txt lists."""

from collections import Counter
from pathlib import Path

import kiln


@kiln.task(image="tools", cache="shared")
def count_words(text: Path, out: kiln.Out) -> None:
    counts = Counter(text.read_text(encoding="utf-8").lower().split())
    lines = [f"{count} {word}\n" for word, count in counts.most_common()]
    (out / text.with_suffix(".counts")).write_text("".join(lines), encoding="utf-8")
