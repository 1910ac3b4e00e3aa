"""Notices that an item of a batch has changed what the user's modules hold, which the next item would see.

A fingerprint is a checksum of a module's globals, and of all that they refer to. Pickle walks them, since
that sees inside arrays and random generators. Nothing is ever unpickled.
"""

from __future__ import annotations

import functools
import os
import pickle
import sys
import zlib
from types import FunctionType, GeneratorType, ModuleType
from typing import Any

from . import _project
from ._tasks import Function

CACHED_FUNCTION = type(functools.cache(int))
SHARED_GENERATORS = {"random": "_inst", "numpy.random.mtrand": "_rand"}


class Checksum:
    def __init__(self) -> None:
        self.value = 0

    def write(self, data: Any) -> None:
        self.value = zlib.crc32(data, self.value)


class Walker(pickle.Pickler):
    def reducer_override(self, it: Any) -> Any:
        """As the state of a new object, the parts may refer back to `it`."""
        if it is int:
            return NotImplemented
        return int, (id(it) if isinstance(it, ModuleType | FunctionType | type) else 0,), parts_of(it)


def parts_of(it: Any) -> object:
    if isinstance(it, ModuleType | CACHED_FUNCTION):
        # The author of a cache has declared that it changes no result.
        return None
    if isinstance(it, Function):
        return it.function
    if isinstance(it, staticmethod | classmethod):
        return it.__func__
    if isinstance(it, FunctionType):
        path = _project.path_of(it.__code__.co_filename)
        return (it.__defaults__, it.__kwdefaults__, vars(it), cells_of(it)) if path else None
    if isinstance(it, type):
        return named_parts(it) if is_own(sys.modules.get(it.__module__)) else None
    if isinstance(it, GeneratorType):
        return it.gi_frame and (it.gi_frame.f_lasti, dict(it.gi_frame.f_locals))
    try:
        reduced = it.__reduce_ex__(5)
        # The last two of five are iterators.
        return reduced if isinstance(reduced, str) else (reduced[1:3], [list(part or ()) for part in reduced[3:5]])
    except Exception:
        return repr(it), getattr(it, "__dict__", None)


def cells_of(function: FunctionType) -> list[object]:
    contents = []
    for cell in function.__closure__ or ():
        try:
            contents.append(cell.cell_contents)
        except ValueError:
            contents.append(None)
    return contents


def named_parts(holder: object) -> list[tuple[str, object]]:
    """Python itself adds such names as `__warningregistry__`, and a package's submodules."""
    return [it for it in vars(holder).items() if not (it[0].startswith("__") or isinstance(it[1], ModuleType))]


def fingerprint(module: ModuleType) -> int:
    checksum = Checksum()
    # A generator that nobody has seeded gives each item random numbers, whatever the last one drew.
    generators = SHARED_GENERATORS.items() if vars(module)["__loader__"].seeds else ()
    try:
        seeded = [getattr(sys.modules.get(library), name, None) for library, name in generators]
        Walker(checksum, protocol=5).dump((named_parts(module), seeded))
    except Exception:
        # What cannot be walked counts as changed.
        return int.from_bytes(os.urandom(8))
    return checksum.value


def is_own(module: object) -> bool:
    return type(module) is ModuleType and isinstance(vars(module).get("__loader__"), _project.Loader)


def scratch_files() -> set[tuple[str, int]]:
    """It leaves out the packages' caches, and the names that `tempfile` draws, which no other item knows."""
    names = [it for it in os.listdir("/tmp") if not it.startswith((".", "tmp"))]
    return {(it, os.lstat(f"/tmp/{it}").st_ctime_ns) for it in names}


class Baseline:
    """The state of the user's modules now, and of each later one when it has been imported."""

    def __init__(self) -> None:
        self.environment, self.scratch_files = dict(os.environ), scratch_files()
        self.fingerprints = {it: fingerprint(it) for it in list(sys.modules.values()) if is_own(it)}
        _project.on_imported = self.add

    def add(self, module: ModuleType) -> None:
        self.fingerprints[module] = fingerprint(module)

    def changed(self) -> str | None:
        for module, former in list(self.fingerprints.items()):
            if fingerprint(module) != former:
                return f"a global of `{module.__name__}`"
        if left := scratch_files() ^ self.scratch_files:
            return f"/tmp/{min(left)[0]}"
        return None if os.environ == self.environment else "`os.environ`"
