"""The calls of `_host` outside a WebAssembly task: in a native task, a client or a test.

An object's id here is the object itself, which never changes. On the user's machine, `_program` reads and
writes the files and computes the handles. A native task has no such program, and only its own files.
"""

from __future__ import annotations

import os
import stat
from collections.abc import Mapping
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .testing import Attempt

__all__ = (
    "DataError Refused cancel create describe digest entries finish length lookup make_tree monotonic_ns pack publish "
    "read save spawn start_timer store_file store_folder wait write"
).split()

FILE, EXECUTABLE, FOLDER, SYMLINK = range(4)
PAGE_LENGTH = 1024
COPY_BYTES = 4 << 20
# A case, and then an object or a symlink's target.
Content = tuple[int, Any]


class DataError(OSError):
    """An object could not be read or written."""


class Refused(Exception):
    pass


# Whether this is a native task, or a Python that one has started.
is_native = "KILN_IN_TASK" in os.environ
# The task that `kiln.testing` is running, if any.
attempt: ContextVar[Attempt | None] = ContextVar("attempt", default=None)


class Held:
    """A blob or a tree."""

    is_tree: bool
    # It is computed when it is first needed.
    handle: str | None = None
    # A tree's table of hard links, which counts towards its handle.
    unlisted: Mapping[str, Content] = {}

    def read(self, start: int, end: int) -> bytes:
        raise NotImplementedError

    def entries(self) -> dict[str, Content]:
        raise NotImplementedError

    def size(self) -> int:
        return sum(it.size() for case, it in self.entries().values() if case != SYMLINK)


class InMemory(Held):
    def __init__(self, contents: bytes | dict[str, Content]) -> None:
        self.contents: Any = contents
        self.is_tree = isinstance(contents, dict)

    def read(self, start: int, end: int) -> bytes:
        return bytes(self.contents[start:end])

    def entries(self) -> dict[str, Content]:
        return self.contents  # type: ignore[no-any-return]

    def size(self) -> int:
        return super().size() if self.is_tree else len(self.contents)


class OnDisk(Held):
    """A native task's input, which is read only as far as it is needed."""

    def __init__(self, path: str, is_tree: bool) -> None:
        self.path = path
        self.is_tree = is_tree

    def read(self, start: int, end: int) -> bytes:
        with open(self.path, "rb") as file:
            file.seek(start)
            return file.read(end - start)

    def entries(self) -> dict[str, Content]:
        return {name: self.content(f"{self.path}/{name}") for name in os.listdir(self.path)}

    def size(self) -> int:
        return super().size() if self.is_tree else os.path.getsize(self.path)

    @staticmethod
    def content(path: str) -> Content:
        mode = os.lstat(path).st_mode
        if stat.S_ISLNK(mode):
            return SYMLINK, os.readlink(path)
        if stat.S_ISDIR(mode):
            return FOLDER, OnDisk(path, True)
        return EXECUTABLE if mode & stat.S_IXUSR else FILE, OnDisk(path, False)


def copied(held: Held) -> InMemory:
    if not held.is_tree:
        return InMemory(held.read(0, held.size()))
    return InMemory(
        {name: (case, it if case == SYMLINK else copied(it)) for name, (case, it) in held.entries().items()}
    )


def write_in_scratch(held: Held, path: str) -> None:
    """Writes it where nothing is the user's, so this has none of the guards of `kiln get`."""
    if not held.is_tree:
        with open(path, "wb") as file:
            for at in range(0, held.size(), COPY_BYTES):
                file.write(held.read(at, min(at + COPY_BYTES, held.size())))
        return
    os.makedirs(path, exist_ok=True)
    for name, (case, it) in held.entries().items():
        if case == SYMLINK:
            os.symlink(it, f"{path}/{name}")
        else:
            write_in_scratch(it, f"{path}/{name}")
        if case == EXECUTABLE:
            os.chmod(f"{path}/{name}", 0o755)


def need(cap: str, call: str) -> None:
    if running := attempt.get():
        running.need(cap, call)


def pack(ids: list[Held]) -> list[Held]:
    return ids


def describe(held: Held) -> str:
    if is_native:
        raise DataError("a native task cannot compute a handle; ask in its caller, or hash the bytes with `hashlib`")
    from ._program import handle_of

    return handle_of(held)


def digest(held: Held) -> str:
    if not is_native:
        return describe(held)
    import hashlib

    if not held.is_tree:
        return hashlib.sha256(held.read(0, held.size())).hexdigest()
    rows = [(name, case, it if case == SYMLINK else digest(it)) for name, (case, it) in held.entries().items()]
    return "tree " + hashlib.sha256(repr(sorted(rows)).encode()).hexdigest()


def length(held: Held, at_most: int) -> int:
    return min(held.size(), at_most)


def read(blob: Held, start: int, end: int) -> list[bytes]:
    need("read", "read")
    return [blob.read(start, end)]


def lookup(tree: Held, path: str) -> Content | None:
    need("read", "lookup")
    found: Content | None = (FOLDER, tree)
    if "\0" in path or not {"", ".", ".."}.isdisjoint(path.split("/")):
        raise DataError(f"`{path}` is not a relative path without `.` or `..`")
    for name in path.split("/"):
        found = found[1].entries().get(name) if found and found[0] == FOLDER else None
    return found


def entries(tree: Held, after: str | None) -> list[tuple[str, Content]]:
    need("read", "entries")
    later = [it for it in tree.entries().items() if after is None or it[0] > after]
    return sorted(later, key=lambda it: it[0])[:PAGE_LENGTH]


def create() -> list[bytes]:
    need("write", "create")
    return []


def write(writer: list[bytes], data: bytes) -> None:
    writer.append(data)


def finish(writer: list[bytes]) -> Held:
    return InMemory(b"".join(writer))


def make_tree(contents: list[tuple[str, Content]]) -> Held:
    need("write", "make_tree")
    for name, _ in contents:
        if name in ("", ".", "..") or "\0" in name:
            raise DataError(f"{name!r} cannot be a name in a tree")
    return InMemory(dict(contents))


def store_file(path: str) -> Held:
    need("write", "store_file")
    return stored(path, False)


def store_folder(path: str) -> Held:
    need("write", "store_folder")
    return stored(path, True)


def stored(path: str, is_tree: bool) -> Held:
    if is_native:
        return copied(OnDisk(path, is_tree))
    from ._program import snapshot

    if os.path.isdir(path) != is_tree:
        raise DataError(f"{path} is a folder; use `Tree.from_path`")
    # An ignore file is about what leaves the user's machine, so it does not apply to a task's own files.
    return snapshot(path, honours_ignore_files=attempt.get() is None)


def save(path: str, held: Held) -> None:
    need("read", "mount")
    if is_native:
        return write_in_scratch(copied(held), path)
    from ._program import get

    get(held, path)


def in_test(call: str) -> Any:
    def forward(*args: Any) -> Any:
        running = attempt.get()
        if running is None:
            raise RuntimeError(f"only an `async def` task can {call}")
        return getattr(running, call)(*args)

    return forward


spawn, cancel, wait, publish, start_timer, monotonic_ns = map(
    in_test, ["spawn", "cancel", "wait", "publish", "start_timer", "monotonic_ns"]
)
