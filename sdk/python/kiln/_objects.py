"""Blobs and trees: the files and folders that Kiln stores."""

from __future__ import annotations

import fnmatch
import os
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Final, Literal, NoReturn, Self, TypeVar

from . import _host, _project

# The most that one call may read or write.
STEP_BYTES = 4 << 20
# A page of a folder's entries is shorter than this only at the folder's end.
PAGE_LENGTH = 1024
LARGEST = 2**64 - 1
FILE, EXECUTABLE, FOLDER, SYMLINK = range(4)
# A folder that the host has not been asked to make yet. Each name has a `_host.Content` or another of these.
Folder = dict[str, Any]
# The origin of an object that another task or a client found.
ELSEWHERE: Final = "elsewhere"
# Linux follows this many in one path.
MAX_SYMLINKS = 40


class Object:
    """What blobs and trees have in common. Two are equal if their contents are."""

    __slots__ = ("_id", "_origin")
    _id: _host.Id
    # The tree and the path at which it was found. An object that this task made lacks this.
    _origin: tuple[Tree, str] | Literal["elsewhere"]

    def __init__(self, *_: NoReturn) -> None:
        raise TypeError("make a blob with `Blob.from_bytes`, and a tree with `Tree.from_paths`")

    @classmethod
    def _held(cls, id: _host.Id) -> Self:
        held = cls.__new__(cls)
        held._id = id
        return held

    def __str__(self) -> str:
        """The handle, which `kiln get` takes. The task now depends on the whole object."""
        return _host.describe(self._id)

    def __repr__(self) -> str:
        # A debugging aid must not change when a result is reused, so this shows no handle.
        return f"<kiln.{type(self).__name__}>"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Object) and (self._id == other._id or self._digest() == other._digest())

    def __hash__(self) -> int:
        return hash(self._digest())

    def _digest(self) -> str:
        return _host.digest(self._id)

    def size(self) -> int:
        """The length of a blob, or the total of a tree's files, in bytes."""
        return _host.length(self._id, LARGEST)

    def download(self, path: str | os.PathLike[str]) -> None:
        """Writes it at `path`, as `kiln get` does. A task has a file system of its own, and needs `read` for this."""
        _host.save(whole_path(path), self._id)
        if _project.IS_WASM:
            _project.downloads.add(whole_path(path))


class Blob(Object):
    """A stored file."""

    __slots__ = ()

    @classmethod
    def from_bytes(cls, data: bytes | bytearray | memoryview) -> Blob:
        """Stores `data`. Needs `write`."""
        view = memoryview(data).cast("B")
        writer = _host.create()
        for start in range(0, len(view), STEP_BYTES):
            _host.write(writer, bytes(view[start : start + STEP_BYTES]))
        return cls._held(_host.finish(writer))

    @classmethod
    def from_path(cls, path: str | os.PathLike[str]) -> Blob:
        """Copies a file as it is now. In a task, this needs `write`."""
        # The host's own look at the path is not among those that `_files` sees.
        os.stat(path)
        return cls._held(_host.store_file(whole_path(path)))

    async def read(self, start: int = 0, end: int | None = None) -> bytes:
        """The bytes from `start` up to `end`, or up to the blob's end if that is sooner. Needs `read`."""
        return self.read_bytes(start, end)

    def read_bytes(self, start: int = 0, end: int | None = None) -> bytes:
        """The same as `read`, for code that is not async."""
        if start < 0 or (end is not None and end < 0):
            raise ValueError("a position in a blob cannot be negative")
        end = _host.length(self._id, LARGEST if end is None else min(end, LARGEST))
        pieces = []
        for at in range(start, end, STEP_BYTES):
            pieces += _host.read(self._id, at, min(end, at + STEP_BYTES))
        return b"".join(pieces)


@dataclass(frozen=True)
class File:
    """A blob with a relative path, which is the name that a native task sees."""

    path: str
    blob: Blob

    def __post_init__(self) -> None:
        if not isinstance(self.path, str) or not {"", ".", ".."}.isdisjoint(self.path.split("/")):
            raise ValueError(
                f"a File's path is a str of names joined by `/`, as in 'props/stone.png', not {self.path!r}"
            )


@dataclass(frozen=True)
class Executable:
    """A file of a tree that has its executable bit set."""

    blob: Blob


@dataclass(frozen=True)
class Symlink:
    """A symlink in a tree."""

    target: str


class Tree(Object):
    """A stored folder. Looking into it needs `read`."""

    __slots__ = ("_folder",)
    _folder: Folder

    @classmethod
    def _unmade(cls, folder: Folder) -> Tree:
        """A tree that gets its id when that is first needed. Most outputs of `map` are only ever merged."""
        tree = cls.__new__(cls)
        tree._folder = folder
        return tree

    if not TYPE_CHECKING:

        def __getattr__(self, name):
            if name != "_id":
                raise AttributeError(f"'Tree' object has no attribute {name!r}", name=name, obj=self)
            self._id = make_folder(self._folder)
            return self._id

    @classmethod
    def from_paths(cls, contents: Mapping[str, Content | File]) -> Tree:
        """Makes a tree, with the folders that the paths need. Needs `write`."""
        return cls._held(make_folder(nested((path, to_host(it)) for path, it in contents.items())))

    @classmethod
    def from_path(cls, path: str | os.PathLike[str]) -> Tree:
        """Copies a folder as it is now. In a task, this needs `write`. Outside one, `.kilnignore` applies."""
        os.scandir(path).close()
        return cls._held(_host.store_folder(whole_path(path)))

    @classmethod
    def merge(cls, trees: Iterable[Tree]) -> Tree:
        """One tree with the files of all these. No two may have different files at one path. Needs `write`."""
        trees = list(trees)
        for it in trees:
            if isinstance(it, Exception):
                raise it
            if not isinstance(it, Tree):
                raise TypeError(f"`Tree.merge` takes trees, not {type(it).__name__}")
        return cls._held(merged([getattr(it, "_folder", None) or it._id for it in trees], ""))

    async def get(self, path: str) -> Content | None:
        """What is at a path of names joined by `/`. It follows symlinks, except one that is the last name."""
        return self.find(path)

    def find(self, path: str) -> Content | None:
        """The same as `get`, for code that is not async."""
        found = self._entry(path)
        if found is None and "/" in path:
            above, _, name = path.rpartition("/")
            folder = self._followed(above)[1]
            found = folder._entry(name) if isinstance(folder, Tree) else None
        return self._with_origin(path, found)

    def _with_origin(self, path: str, found: Found) -> Found:
        if isinstance(it := blob_of(found) or found, Object):
            it._origin = self, path
        return found

    def _entry(self, path: str) -> Content | None:
        found = _host.lookup(self._id, path)
        return None if found is None else from_host(found)

    def _followed(self, path: str) -> tuple[str, Content | None]:
        """The path without symlinks at which `path` ends, and what is there. It raises if that is outside."""
        walked: list[tuple[str, Content | None]] = [("", self)]
        names, link_count = path.split("/")[::-1], 0
        while names:
            name, (_, folder) = names.pop(), walked[-1]
            if not isinstance(folder, Tree):
                return path, None
            found = None if name in ("", ".", "..") else folder._entry(name)
            link_count += isinstance(found, Symlink)
            if (name == ".." and len(walked) == 1) or (isinstance(found, Symlink) and found.target.startswith("/")):
                raise _host.DataError(
                    f"the symlink at `{path}` leads out of its tree; give a folder that has its target too, "
                    "replace it with a copy, or list it in .kilnignore"
                )
            if link_count > MAX_SYMLINKS:
                raise _host.DataError(f"the symlink at `{path}` leads round in a circle")
            if isinstance(found, Symlink):
                names += found.target.split("/")[::-1]
            elif name == "..":
                walked.pop()
            elif name not in ("", "."):
                walked.append((name, found))
        return "/".join(name for name, _ in walked[1:]), walked[-1][1]

    def _target(self, path: str) -> tuple[str, Content]:
        real, found = self._followed(path)
        if found is None:
            raise _host.DataError(f"the symlink at `{path}` leads to nothing in its tree")
        return real, found

    def __contains__(self, path: str) -> bool:
        return self.find(path) is not None

    def glob(self, pattern: str) -> list[File]:
        """The files that match a pattern such as `**/*.png`, in order of path.

        As in `pathlib`, symlinks are followed, but `**` enters none. One that matches and leaves the tree is an error.
        """
        found = self._found(self._matching(self, pattern.removeprefix("./").split("/"), ""))
        return [File(path, found[path]) for path in sorted(found)]

    def _matching(self, folder: Tree, pattern: list[str], prefix: str) -> Iterator[tuple[str, Blob]]:
        first, *rest = pattern
        if first == "**":
            yield from self._matching(folder, rest or ["*"], prefix)
            rest = pattern
        # A task that has listed a folder runs again when anything is added there.
        if {"*", "?", "["}.isdisjoint(first):
            entries: dict[str, Content | None] = {first: folder._entry(first)}
        else:
            entries = dict(folder._entries())
        for name in fnmatch.filter(entries, first):
            content = entries[name]
            if isinstance(content, Symlink) and first != "**":
                content = (self._followed if rest else self._target)(prefix + name)[1]
            if rest and isinstance(content, Tree):
                yield from self._matching(content, rest, f"{prefix}{name}/")
            elif not rest and (blob := blob_of(content)):
                yield prefix + name, blob

    async def file(self, path: str) -> Blob:
        """The file at `path`. It raises FileNotFoundError if there is none."""
        found = self.find(path)
        blob = blob_of(self._followed(path)[1] if isinstance(found, Symlink) else found)
        if blob is None:
            raise FileNotFoundError(f"the tree has no file at {path!r}")
        blob._origin = self, path
        return blob

    async def entries(self) -> dict[str, Content]:
        """What this one folder holds, in order of name."""
        return {name: self._with_origin(name, it) for name, it in self._entries()}

    async def files(self) -> dict[str, Blob]:
        """Every file below this folder by its path, in order of name. A symlink that leaves it is an error."""
        return self._found(self._files(self, "", [""]))

    def _found(self, files: Iterable[tuple[str, Blob]]) -> dict[str, Blob]:
        found = dict(files)
        for path, blob in found.items():
            blob._origin = self, path
        return found

    def _entries(self) -> Iterator[tuple[str, Content]]:
        return ((name, from_host(content)) for name, content in entries_of(self._id))

    def _files(self, folder: Tree, prefix: str, entered: list[str]) -> Iterator[tuple[str, Blob]]:
        """`entered` has the real paths of the folders that lead here. A link back to one of them adds no file."""
        for name, content in folder._entries():
            real = f"{entered[-1]}/{name}".removeprefix("/")
            if isinstance(content, Symlink):
                real, content = self._target(prefix + name)
            if isinstance(content, Tree) and real not in entered:
                yield from self._files(content, f"{prefix}{name}/", [*entered, real])
            elif blob := blob_of(content):
                yield prefix + name, blob


Content = Blob | Executable | Tree | Symlink
Found = TypeVar("Found", bound=Content | None)


def publish(name: str, output: Blob | Tree) -> None:
    """Makes `output` an output of the job, at the relative path `name`. Needs `publish`."""
    if not isinstance(output, Object):
        raise TypeError(f"an output is a Blob or a Tree, not {type(output).__name__}")
    _host.publish(name, output._id)


def whole_path(path: str | os.PathLike[str]) -> str:
    """Like `abspath`, but `..` after a symlink leads where it does for the kernel."""
    before, dots, rest = f"/{os.fspath(path)}/".rpartition("/../")
    if not dots:
        return os.path.abspath(path)
    return os.path.normpath(f"{os.path.realpath((before + dots)[1:], strict=True)}/{rest}")


def blob_of(content: Content | None) -> Blob | None:
    if isinstance(content, Executable):
        return content.blob
    return content if isinstance(content, Blob) else None


def entries_of(tree: _host.Id) -> list[tuple[str, _host.Content]]:
    page = _host.entries(tree, None)
    entries = list(page)
    while len(page) == PAGE_LENGTH:
        page = _host.entries(tree, page[-1][0])
        entries += page
    return entries


def merged(trees: list[Any], prefix: str) -> _host.Id:
    """Each of `trees` is an id or a `Folder`."""
    if len(trees) == 1:
        return make_folder(trees[0]) if isinstance(trees[0], dict) else trees[0]
    by_name: dict[str, list[_host.Content]] = {}
    for tree in trees:
        for name, content in tree.items() if isinstance(tree, dict) else entries_of(tree):
            by_name.setdefault(name, []).append((FOLDER, content) if isinstance(content, dict) else content)
    entries = []
    for name, contents in by_name.items():
        first = contents[0]
        if all(case == FOLDER for case, _ in contents):
            first = FOLDER, merged([it for _, it in contents], f"{prefix}{name}/")
        elif any(it[0] != first[0] or from_host(it) != from_host(first) for it in contents[1:]):
            raise ValueError(f"two of the trees to merge have different things at {prefix + name!r}")
        entries.append((name, first))
    return _host.make_tree(entries)


def nested(contents: Iterable[tuple[str, _host.Content]]) -> Folder:
    top: Folder = {}
    for path, content in contents:
        *folders, name = path.split("/")
        folder = top
        for it in folders:
            folder = folder.setdefault(it, {})
            if not isinstance(folder, dict):
                break
        if not isinstance(folder, dict) or name in folder:
            raise ValueError(f"of two paths in a tree, one is inside the other: see {path!r}")
        folder[name] = content
    return top


def make_folder(folder: Folder) -> _host.Id:
    return _host.make_tree(
        [(name, (FOLDER, make_folder(it)) if isinstance(it, dict) else it) for name, it in folder.items()]
    )


def from_host(content: _host.Content) -> Content:
    case, value = content
    if case == SYMLINK:
        return Symlink(value)
    if case == FOLDER:
        return Tree._held(value)
    return Executable(Blob._held(value)) if case == EXECUTABLE else Blob._held(value)


def to_host(content: Content | File) -> _host.Content:
    match content:
        case Blob():
            return FILE, content._id
        case File():
            return FILE, content.blob._id
        case Executable(Blob() as blob):
            return EXECUTABLE, blob._id
        case Tree():
            return FOLDER, content._id
        case Symlink(str(target)):
            return SYMLINK, target
    raise TypeError(f"a tree holds blobs and trees, not {type(content).__name__}; see `Blob.from_bytes`")
