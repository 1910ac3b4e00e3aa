"""Native tasks for the tests in mod.rs. WebAssembly has neither `ctypes` nor `sqlite3`."""

import ctypes
import sqlite3
from dataclasses import dataclass
from pathlib import Path

import kiln

WORD_BYTES = ctypes.sizeof(ctypes.c_int32) * 2


@kiln.task(image="plain", cache="shared", batch=8)
def shout(text: Path, out: kiln.Out, ending: str = "") -> None:
    words = text.read_text()
    if words == "crash":
        ctypes.string_at(0)
    if words == "bad":
        raise ValueError("that is no text")
    (out / text.with_suffix(".loud")).write_text(words.upper() + ending)


@dataclass
class Survey:
    names: list[str]
    sizes: tuple[int, int]
    copy: kiln.Blob
    notes: kiln.Tree


@kiln.task(image="plain")
def survey(pair: tuple[Path, Path], folder: Path, raw: kiln.Blob, out: kiln.Out) -> Survey:
    print("surveying")
    (out / "sum").write_text(str(sqlite3.connect(":memory:").execute("select 1 + ?", [WORD_BYTES]).fetchone()[0]))
    names = [it.name for it in pair] + sorted(it.name for it in folder.iterdir())
    sizes = (len(pair[0].read_bytes()), len(pair[1].read_bytes()))
    return Survey(names, sizes, kiln.Blob.from_bytes(raw.read_bytes() * 2), kiln.Tree.from_path(out))


@kiln.task(image="plain", batch=4, memory_bytes=200 << 20)
def square(n: int) -> int:
    return len(b"x" * (1 << 30)) if n < 0 else n * n


@kiln.task(image="plain")
def litter(count: int, out: kiln.Out) -> None:
    """Makes that many files, or else an empty folder."""
    (out / "sub").mkdir()
    for n in range(count):
        (out / f"sub/{n}").write_text(str(n))
        (out / f"sub/{n}").chmod(0o755)


@kiln.task(image="nowhere")
def lost() -> int:
    return 0
