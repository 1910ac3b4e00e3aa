"""Blobs and trees: the files and folders that Kiln stores."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NoReturn, Self

import _kiln

# The most that one call may read or write.
STEP_BYTES = 4 << 20
# A page of a folder's entries is shorter than this only at the folder's end.
PAGE_LENGTH = 1024
LARGEST = 2**64 - 1
FILE, EXECUTABLE, FOLDER, SYMLINK = range(4)


class Object:
    """What blobs and trees have in common. Two are equal if their contents are."""

    __slots__ = ("_id",)
    _id: int

    def __init__(self, *_: NoReturn) -> None:
        raise TypeError("make a blob with `Blob.from_bytes`, and a tree with `Tree.from_paths`")

    @classmethod
    def _held(cls, id: int) -> Self:
        held = cls.__new__(cls)
        held._id = id
        return held

    def __str__(self) -> str:
        """The handle, which `kiln get` takes. The task now depends on the whole object."""
        return _kiln.describe(self._id)

    def __repr__(self) -> str:
        # A debugging aid must not change when a result is reused, so this shows no handle.
        return f"<kiln.{type(self).__name__}>"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Object) and (self._id == other._id or str(self) == str(other))

    def __hash__(self) -> int:
        return hash(str(self))

    def size(self) -> int:
        """The length of a blob, or the total of a tree's files, in bytes."""
        return _kiln.length(self._id, LARGEST)


class Blob(Object):
    """A stored file."""

    __slots__ = ()

    @classmethod
    def from_bytes(cls, data: bytes | bytearray | memoryview) -> Blob:
        """Stores `data`. Needs `write`."""
        view = memoryview(data).cast("B")
        writer = _kiln.create()
        for start in range(0, len(view), STEP_BYTES):
            _kiln.write(writer, bytes(view[start : start + STEP_BYTES]))
        return cls._held(_kiln.finish(writer))

    async def read(self, start: int = 0, end: int | None = None) -> bytes:
        """The bytes from `start` up to `end`, or up to the blob's end if that is sooner. Needs `read`."""
        if start < 0 or (end is not None and end < 0):
            raise ValueError("a position in a blob cannot be negative")
        end = _kiln.length(self._id, LARGEST if end is None else min(end, LARGEST))
        pieces = []
        for at in range(start, end, STEP_BYTES):
            pieces += _kiln.read(self._id, at, min(end, at + STEP_BYTES))
        return b"".join(pieces)


@dataclass(frozen=True)
class Executable:
    """A file of a tree that has its executable bit set."""

    blob: Blob


@dataclass(frozen=True)
class Symlink:
    """A symlink in a tree. Kiln never follows one."""

    target: str


class Tree(Object):
    """A stored folder. Looking into it needs `read`."""

    __slots__ = ()

    @classmethod
    def from_paths(cls, contents: Mapping[str, Content]) -> Tree:
        """Makes a tree, with the folders that the paths need. Needs `write`."""
        top: dict[str, Any] = {}
        for path, content in contents.items():
            *folders, name = path.split("/")
            folder = top
            for it in folders:
                folder = folder.setdefault(it, {})
                if not isinstance(folder, dict):
                    break
            if not isinstance(folder, dict) or name in folder:
                raise ValueError(f"of two paths in a tree, one is inside the other: see {path!r}")
            folder[name] = to_host(content)
        return cls._held(make_folder(top))

    async def get(self, path: str) -> Content | None:
        """What is at a path of names joined by `/`. It does not list the tree."""
        found = _kiln.lookup(self._id, path)
        return None if found is None else from_host(found)

    async def file(self, path: str) -> Blob:
        """The file at `path`. It raises FileNotFoundError if there is none."""
        blob = blob_of(await self.get(path))
        if blob is None:
            raise FileNotFoundError(f"the tree has no file at {path!r}")
        return blob

    async def entries(self) -> dict[str, Content]:
        """What this one folder holds, in order of name."""
        return dict(self._entries())

    async def files(self) -> dict[str, Blob]:
        """Every file below this folder by its path, in order of name. It leaves out symlinks."""
        return dict(self._files(""))

    def _entries(self) -> Iterator[tuple[str, Content]]:
        after = None
        while True:
            page = _kiln.entries(self._id, after)
            yield from ((name, from_host(content)) for name, content in page)
            if len(page) < PAGE_LENGTH:
                return
            after = page[-1][0]

    def _files(self, prefix: str) -> Iterator[tuple[str, Blob]]:
        for name, content in self._entries():
            if isinstance(content, Tree):
                yield from content._files(f"{prefix}{name}/")
            elif blob := blob_of(content):
                yield prefix + name, blob


Content = Blob | Executable | Tree | Symlink


def publish(name: str, output: Blob | Tree) -> None:
    """Makes `output` an output of the job, at the relative path `name`. Needs `publish`."""
    if not isinstance(output, Object):
        raise TypeError(f"an output is a Blob or a Tree, not {type(output).__name__}")
    _kiln.publish(name, output._id)


def blob_of(content: Content | None) -> Blob | None:
    if isinstance(content, Executable):
        return content.blob
    return content if isinstance(content, Blob) else None


def make_folder(folder: dict[str, Any]) -> int:
    return _kiln.make_tree(
        [(name, (FOLDER, make_folder(it)) if isinstance(it, dict) else it) for name, it in folder.items()]
    )


def from_host(content: _kiln.Content) -> Content:
    case, value = content
    if isinstance(value, str):
        return Symlink(value)
    if case == FOLDER:
        return Tree._held(value)
    return Executable(Blob._held(value)) if case == EXECUTABLE else Blob._held(value)


def to_host(content: Content) -> _kiln.Content:
    match content:
        case Blob():
            return FILE, content._id
        case Executable(Blob() as blob):
            return EXECUTABLE, blob._id
        case Tree():
            return FOLDER, content._id
        case Symlink(str(target)):
            return SYMLINK, target
    raise TypeError(f"a tree holds blobs and trees, not {type(content).__name__}; see `Blob.from_bytes`")
