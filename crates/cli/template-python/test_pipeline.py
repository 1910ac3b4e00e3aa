from pathlib import Path

import kiln
from pipeline import build


def test_each_text_is_counted():
    counted = kiln.testing.run(build, Path(__file__).parent / "texts")
    [first] = counted.glob("kiln.counts")
    assert first.blob.read_bytes().startswith(b"3 the\n")
