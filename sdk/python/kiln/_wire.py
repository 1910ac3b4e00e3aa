"""Kiln's MessagePack, which docs/sdk.md describes under "Other languages".

It carries *plain* values: None, bool, int, float, str, bytes, list, Map, Blob, Tree and Mounted.
`_values` turns the rest into those.
"""

from __future__ import annotations

import struct
from typing import Any

from . import _host, _project
from ._objects import ELSEWHERE, Blob, Object, Tree

MARKERS = ("$blob", "$tree", "$task", "$some", "$int", "$map")
# MessagePack never uses this byte. Only a request to `_runner` has it.
MOUNTED = 0xC1
NIL, FALSE, TRUE, FLOAT64, UINT64 = 0xC0, 0xC2, 0xC3, 0xCB, 0xCF
# For each type, the layout of the number or the length that follows each first byte, shortest first.
UNSIGNED = {0xCC: "B", 0xCD: "H", 0xCE: "I", UINT64: "Q"}
SIGNED = {0xD0: "b", 0xD1: "h", 0xD2: "i", 0xD3: "q"}
FLOATS = {0xCA: "f", FLOAT64: "d"}
TEXT = {0xD9: "B", 0xDA: "H", 0xDB: "I"}
BYTES = {0xC4: "B", 0xC5: "H", 0xC6: "I"}
ARRAY = {0xDC: "H", 0xDD: "I"}
MAP = {0xDE: "H", 0xDF: "I"}
LAYOUTS = {
    first: struct.Struct(">" + layout)
    for table in (UNSIGNED, SIGNED, FLOATS, TEXT, BYTES, ARRAY, MAP)
    for first, layout in table.items()
}
# Small lengths are in the first byte itself, added to these.
SHORT_MAP, SHORT_ARRAY, SHORT_TEXT = 0x80, 0x90, 0xA0


class Map(list[tuple[Any, Any]]):
    """A map's pairs. Its keys may be lists, which a dict's cannot."""


class HandleText:
    """A handle that its sender had as text, such as a word of a command line. It may be read as either."""

    def __init__(self, handle: Object) -> None:
        self.handle = handle


class Mounted:
    """An input of a native task. `name` is a `File`'s path, and `path` is where the task finds it."""

    # Whether the task takes it as a `File`, whose blob must not change when the task writes at its path.
    is_file = False
    # Where it is mounted. `path` leads there.
    mount = ""

    def __init__(self, object: Object, name: str | None, path: str = "", source: str | None = None) -> None:
        self.object = object
        self.name = name
        self.path = path
        # Where the object is read from, if not at `path`.
        self.source = source

    def open(self, root: str, working_folder: str) -> None:
        """Readies it in the native task, where `root` stands for `/`."""
        from ._outside import OnDisk

        self.object._id = OnDisk(root + (self.source or self.path), isinstance(self.object, Tree))
        self.path = (root + self.path).removeprefix(working_folder + "/")


def mounted_in(plain: Any) -> list[Mounted]:
    if isinstance(plain, list | tuple):
        return [it for part in plain for it in mounted_in(part)]
    return [plain] if isinstance(plain, Mounted) else []


def encode(plain: Any) -> _host.Sent:
    writer = Writer()
    writer.write(plain)
    return bytes(writer.out), _host.pack([*writer.indexes]), b""


def encode_arguments(plain: Any, sends_origins: bool) -> _host.Sent:
    """The table ends with objects to which the value does not refer: the trees that its files came from, and the code.

    `_looks` needs those trees to tell what was beside a file.
    """
    writer = Writer()
    writer.write(plain)
    origins: dict[_host.Id, None] = {}
    for it in writer.objects:
        origin = getattr(it, "_origin", None)
        if isinstance(it, Tree):
            _project.know_tree(it._id)
        elif origin and sends_origins and _project.IS_WASM and len(origins) < _project.MAX_KNOWN_TREES:
            origins |= _project.known_trees if origin == ELSEWHERE else {origin[0]._id: None}
    ids = [*writer.indexes, *(it for it in origins if it not in writer.indexes)]
    return bytes(writer.out), _host.pack(ids if _project.code is None else [*ids, _project.code]), b""


def decode(received: _host.Received, is_from_task: bool = False) -> Any:
    """An object that `is_from_task` may have been found beside other files."""
    reader = Reader(received, is_from_task)
    plain = reader.read()
    if reader.at < len(reader.data):
        raise ValueError(f"the value failed its sender's check: {reader.read()}")
    return plain


class Writer:
    def __init__(self) -> None:
        self.out = bytearray()
        self.indexes: dict[_host.Id, int] = {}
        self.objects: list[Object] = []

    def write(self, plain: Any) -> None:
        match plain:
            case None:
                self.out.append(NIL)
            case bool():
                self.out.append(TRUE if plain else FALSE)
            case int() if -32 <= plain < 128:
                self.out.append(plain & 0xFF)
            case int() if -(2**63) <= plain < 2**64:
                self.number(SIGNED if plain < 0 else UNSIGNED, plain)
            case int():
                self.marked("$int", str(plain))
            case float():
                self.out += struct.pack(">Bd", FLOAT64, plain)
            case str():
                data = plain.encode()
                self.length(TEXT, len(data), SHORT_TEXT, 32)
                self.out += data
            case bytes():
                self.number(BYTES, len(plain))
                self.out += plain
            case Object():
                self.objects.append(plain)
                index = self.indexes.setdefault(plain._id, len(self.indexes))
                self.marked("$blob" if isinstance(plain, Blob) else "$tree", index)
            case Mounted():
                self.out.append(MOUNTED)
                self.write([isinstance(plain.object, Tree), plain.name, plain.path, plain.source])
            case Map():
                if len(plain) == 1 and plain[0][0] in MARKERS:
                    self.marker("$map")
                self.length(MAP, len(plain), SHORT_MAP, 16)
                for key, value in plain:
                    self.write(key)
                    self.write(value)
            case _:
                self.length(ARRAY, len(plain), SHORT_ARRAY, 16)
                for item in plain:
                    self.write(item)

    def marker(self, marker: str) -> None:
        self.out.append(SHORT_MAP + 1)
        self.write(marker)

    def marked(self, marker: str, plain: Any) -> None:
        self.marker(marker)
        self.write(plain)

    def length(self, table: dict[int, str], length: int, short: int, short_below: int) -> None:
        if length < short_below:
            self.out.append(short + length)
        else:
            self.number(table, length)

    def number(self, table: dict[int, str], number: int) -> None:
        bits = (~number).bit_length() + 1 if number < 0 else number.bit_length()
        first = next(it for it in table if bits <= 8 * LAYOUTS[it].size)
        self.out.append(first)
        self.out += LAYOUTS[first].pack(number)


class Reader:
    def __init__(self, received: _host.Received, is_from_task: bool) -> None:
        self.is_from_task = is_from_task
        self.data, self.objects, _ = received
        self.at = 0

    def take(self, count: int) -> bytes:
        self.at += count
        if self.at > len(self.data):
            raise ValueError("the value is cut short")
        return self.data[self.at - count : self.at]

    def read(self, is_escaped: bool = False) -> Any:
        first = self.take(1)[0]
        if first < SHORT_MAP or first >= 0xE0:
            return first if first < SHORT_MAP else first - 0x100
        if first in (NIL, FALSE, TRUE):
            return None if first == NIL else first == TRUE
        if first == MOUNTED:
            is_tree, *places = self.read()
            return Mounted((Blob, Tree)[is_tree]._held(None), *places)
        if first < NIL:
            number = first & (0x0F if first < SHORT_TEXT else 0x1F)
        elif first in LAYOUTS:
            (number,) = LAYOUTS[first].unpack(self.take(LAYOUTS[first].size))
        else:
            raise ValueError(f"the value has a MessagePack type that Kiln does not use, {first:#x}")
        if first < SHORT_ARRAY or first in MAP:
            return self.map(number, is_escaped)
        if first < SHORT_TEXT or first in ARRAY:
            return [self.read() for _ in range(number)]
        if first < NIL or first in TEXT:
            return self.take(number).decode()
        return self.take(number) if first in BYTES else number

    def map(self, length: int, is_escaped: bool) -> Any:
        pairs = Map()
        for _ in range(length):
            key = self.read()
            if length == 1 and not is_escaped and key in MARKERS:
                return self.marked(key)
            pairs.append((key, self.read()))
        return pairs

    def marked(self, marker: str) -> Any:
        is_text = self.data[self.at : self.at + 1] == bytes([UINT64])
        inner = self.read(is_escaped=marker == "$map")
        match marker:
            case "$int":
                return int(inner)
            case "$blob" | "$tree":
                id, kind = self.objects[inner]
                handle = (Blob, Tree)[kind]._held(id)
                if self.is_from_task:
                    handle._origin = ELSEWHERE
                return HandleText(handle) if is_text else handle
            case "$task":
                raise ValueError("a Python task cannot be given a Task; give it the task's result")
        return inner
