"""Runs the `kiln` program for a client or a test. crates/cli/src/python/client.rs is the other end.

That program alone reads and writes the user's files, and computes handles, so `Tree.from_path` and `download`
have the guards of `kiln put` and `kiln get`. None of Kiln's threads live in an application such as Maya or Blender.
"""

from __future__ import annotations

import functools
import json
import os
import shutil
import subprocess
import sysconfig
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO, Any

from ._outside import COPY_BYTES, EXECUTABLE, FILE, FOLDER, SYMLINK, Content, Held, InMemory

# A smaller snapshot is kept in memory, so that thousands of them need no descriptors.
LARGE_SNAPSHOT_BYTES = 16 << 20
HARD_LINKS = ".kiln-hard-links"


class ClientError(Exception):
    """The cluster could not be reached, or refused a request, or a file could not be read or written."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
        """Why, as a word that does not change, such as `no_quorum` or `forbidden`."""


def program() -> str:
    # The wheel has the program, and an application that embeds Python may not have that on its PATH.
    folders = [Path(__file__).parent.parent / "bin", sysconfig.get_path("scripts"), os.environ.get("PATH", "")]
    found = shutil.which("kiln", path=os.pathsep.join(map(str, folders)))
    if found is None:
        raise ClientError("io", "the `kiln` program is not on your PATH")
    return found


def run(command: list[str], request: Any = None, spool: Spool | None = None, timeout_s: float | None = None) -> Any:
    """Gives the reply. `command` begins with the program, and has `--json`."""
    try:
        ended = subprocess.run(
            command,
            input=json.dumps(request),
            capture_output=True,
            encoding="utf-8",
            timeout=timeout_s,
            pass_fds=[spool.file.fileno()] if spool else [],
        )
    except subprocess.TimeoutExpired:
        raise TimeoutError(f"the job has not ended after {timeout_s} s, and goes on") from None
    if not ended.stdout:
        raise ClientError("other", ended.stderr.strip() or f"`kiln` ended with exit code {ended.returncode}")
    reply = json.loads(ended.stdout)
    if ended.returncode != 0:
        raise ClientError(reply["error"]["code"], reply["error"]["message"])
    return reply


def ask(start: Sequence[str] | None, words: list[str], request: Any = None, spool: Spool | None = None) -> Any:
    """`start` is the program and the options that choose a cluster, if the request needs one."""
    return run([*(start or [program()]), "--json", "python-client", *words], request, spool)


class Spool:
    """A file with no name, which carries bytes to and from the program. Nothing else can change it."""

    def __init__(self) -> None:
        self.file: IO[bytes] = tempfile.TemporaryFile()
        self.path = f"/dev/fd/{self.file.fileno()}"
        # The cluster of the stored objects that have been described.
        self.start: Sequence[str] | None = None
        weakref.finalize(self, self.file.close)

    def read(self, offset: int, size: int) -> bytes:
        steps = range(0, size, COPY_BYTES)
        return b"".join(os.pread(self.file.fileno(), min(COPY_BYTES, size - at), offset + at) for at in steps)

    def describe(self, held: Held, by_handle: bool = False) -> dict[str, Any]:
        """What `Description` in crates/cli/src/python/objects.rs reads. `by_handle` copies no bytes that have one."""
        rows = list(self.rows("", FOLDER if held.is_tree else FILE, held, by_handle))
        self.file.flush()
        return {"spool": self.path, "rows": rows}

    def rows(self, name: str, case: int, held: Any, by_handle: bool) -> Iterator[dict[str, Any]]:
        entry = {"name": name, "executable": case == EXECUTABLE}
        if case == SYMLINK:
            yield {"kind": "symlink", "name": name, "to": held}
        elif isinstance(held, Stored):
            self.start = held.start
            yield {"kind": "stored", **entry, "handle": held.handle, "source": held.source}
        elif by_handle and held.handle:
            yield {"kind": "stored", **entry, "handle": held.handle, "source": {"root": held.handle, "path": ""}}
        elif case == FOLDER:
            yield {"kind": "start", "name": name}
            for inner, content in sorted({**held.entries(), **held.unlisted}.items()):
                yield from self.rows(inner, content[0], content[1], by_handle)
            yield {"kind": "end"}
        else:
            yield {"kind": "file", **entry, "offset": self.file.tell(), "size": held.size()}
            for at in range(0, held.size(), COPY_BYTES):
                self.file.write(held.read(at, min(at + COPY_BYTES, held.size())))


class Spooled(Held):
    """A file of a large snapshot."""

    is_tree = False

    def __init__(self, spool: Spool, offset: int, length: int) -> None:
        self.spool, self.offset, self.length = spool, offset, length

    def read(self, start: int, end: int) -> bytes:
        return self.spool.read(self.offset + start, end - start)

    def size(self) -> int:
        return self.length


class Stored(Held):
    """An object in a cluster. One that is inside a tree can be found only by its `path` from that tree's `root`."""

    handle: str

    def __init__(self, start: Sequence[str], handle: str, root: str, path: str) -> None:
        self.start = start
        self.handle = handle
        self.is_tree = handle.startswith("tree")
        self.source = {"root": root, "path": path}

    @functools.cached_property
    def listing(self) -> dict[str, Content]:
        root, prefix = self.source["root"], self.source["path"] and self.source["path"] + "/"
        return {
            name: (case, it if case == SYMLINK else Stored(self.start, it, root, prefix + name))
            for name, case, it in ask(self.start, ["list"], self.source)
        }

    def entries(self) -> dict[str, Content]:
        return self.listing

    def read(self, start: int, end: int) -> bytes:
        return bytes.fromhex(ask(self.start, ["read", str(start), str(end)], self.source))

    def size(self) -> int:
        return int(self.handle.split("-")[2])


def snapshot(path: str, honours_ignore_files: bool) -> Held:
    """A copy of what `kiln put` would store."""
    spool = Spool()
    rows = ask(None, ["snapshot", *["--no-ignore"] * (not honours_ignore_files), path, spool.path], None, spool)
    is_large = os.fstat(spool.file.fileno()).st_size > LARGE_SNAPSHOT_BYTES
    folders: list[tuple[str, dict[str, Content]]] = [("", {})]
    held: Held
    for row in rows:
        if row["kind"] == "start":
            folders.append((row["name"], {}))
        elif row["kind"] == "symlink":
            folders[-1][1][row["name"]] = SYMLINK, row["to"]
        elif row["kind"] == "file":
            place = row["offset"], row["size"]
            held = Spooled(spool, *place) if is_large else InMemory(spool.read(*place))
            held.handle = row["handle"]
            folders[-1][1][row["name"]] = EXECUTABLE if row["executable"] else FILE, held
        else:
            name, entries = folders.pop()
            held = InMemory(entries)
            held.handle = row["handle"]
            held.unlisted = {HARD_LINKS: entries.pop(HARD_LINKS)} if HARD_LINKS in entries else {}
            folders[-1][1][name] = FOLDER, held
    return held


def handle_of(held: Held) -> str:
    if held.handle is None:
        spool = Spool()
        held.handle = str(ask(None, ["handle"], spool.describe(held, by_handle=True), spool))
    return held.handle


def get(held: Held, path: str) -> None:
    """Writes it as `kiln get` does."""
    os.makedirs(os.path.dirname(path.rstrip("/")), exist_ok=True)
    spool = Spool()
    description = spool.describe(held)
    ask(spool.start, ["get", path], description, spool)
