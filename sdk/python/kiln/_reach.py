"""Bounds what a top-level statement can assign or change, without running it. `_skipping` uses this.

Two names can share an object only if some statement mentioned both, or called code that does. So each
statement joins all the names that it mentions into one `Group`. A name whose value is a constant, such
as a number or `math.sqrt`, joins nothing. A group that has met anything whose other names are not known
here, such as `os.environ`, is *unbounded*.
"""

from __future__ import annotations

import builtins
import re
import sys
import typing
from collections.abc import Iterator
from opcode import opname
from pathlib import PurePosixPath
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

from . import _project

# A module's globals.
Names = dict[str, Any]

SCALARS = (type(None), type(...), bool, int, float, complex, str, bytes, range, re.Pattern)
# These libraries change only their arguments, files, or what is logged.
STATELESS = set(
    """abc array base64 binascii bisect builtins cmath collections colorsys contextlib copy dataclasses datetime
    enum fnmatch fractions functools genericpath glob hashlib heapq io itertools json kiln logging math
    operator pathlib posixpath re shutil statistics string struct subprocess textwrap time typing warnings
    zlib""".split()
)
REFLECTIVE = (globals, locals, vars, eval, exec, __import__)
LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_FROM_DICT_OR_GLOBALS")
ABSENT = object()


class Group:
    """Names that may share objects, and the code that those objects may run."""

    def __init__(self) -> None:
        self.members: dict[tuple[int, str], Names] = {}
        self.codes: dict[int, tuple[CodeType, Names]] = {}
        self.is_unbounded = False


# By the id of a module's globals, and a name in them.
groups: dict[tuple[int, str], Group] = {}


class Reach(Group):
    """All that a statement can touch, if it starts now. `dormant` names a function that it only defines."""

    def __init__(self, statement: CodeType, names: Names, dormant: str | None = None) -> None:
        super().__init__()
        self.names = names
        self.assigned: dict[tuple[int, str], Names] = {}
        self.old_values: dict[tuple[int, str], object] = {}
        self.imports: list[str] = []
        self.seen: set[int] = set()
        self.scan(statement, names, "STORE_NAME DELETE_NAME".split())
        for code in nested(statement):
            if code.co_name == dormant:
                self.codes[id(code)] = code, names
            else:
                self.add_code(code, names)

    def add_code(self, code: CodeType, names: Names) -> None:
        if id(code) not in self.seen:
            self.seen.add(id(code))
            self.codes[id(code)] = code, names
            self.scan(code, names, [])
            for inner in nested(code):
                self.add_code(inner, names)

    def scan(self, code: CodeType, names: Names, stores: list[str]) -> None:
        steps = list(instructions(code))
        for at, (operation, name) in enumerate(steps):
            if operation in ("STORE_GLOBAL", "DELETE_GLOBAL", *stores):
                self.assigned[id(names), name] = names
                self.old_values[id(names), name] = names.get(name, ABSENT)
            elif operation == "IMPORT_NAME":
                self.imports.append(name)
            elif operation in LOADS and name != "__annotations__":
                # `config.SIZE` reaches one of that module's names, and not the rest.
                holder = names
                while isinstance(holder.get(name), ModuleType) and steps[at + 1][0] == "LOAD_ATTR":
                    at += 1
                    holder, name = holder[name].__dict__, steps[at][1]
                self.add_name(holder, name, is_changed=steps[at + 1][0] in ("STORE_ATTR", "DELETE_ATTR"))

    def add_name(self, names: Names, name: str, is_changed: bool = False) -> None:
        value, group = names.get(name, ABSENT), groups.get((id(names), name))
        if value is ABSENT and group is None:
            # It is a builtin, or is not defined yet, or its module's `__getattr__` makes it.
            is_reflective = any(vars(builtins).get(name) is it for it in REFLECTIVE)
            self.is_unbounded |= is_reflective or ("__getattr__" in names and names["__name__"] != "kiln")
        elif is_constant(value):
            self.is_unbounded |= is_changed
        elif is_plain_function(value) and value.__globals__ is not self.names and not is_changed:
            self.add_code(value.__code__, value.__globals__)
        elif group is None:
            self.is_unbounded = True
        elif id(group) not in self.seen:
            self.seen.add(id(group))
            self.members |= group.members
            self.is_unbounded |= group.is_unbounded
            for code, holder in group.codes.values():
                self.add_code(code, holder)

    def join(self) -> None:
        """Records that the statement has run."""
        for key, names in self.assigned.items():
            value = names.get(key[1], ABSENT)
            if value is not self.old_values[key]:
                groups.pop(key, Group()).members.pop(key, None)
                if not is_constant(value):
                    self.members[key] = names
        self.is_unbounded |= bool(self.imports)
        groups.update(dict.fromkeys(self.members, self))


def nested(code: CodeType) -> list[CodeType]:
    return [it for it in code.co_consts if isinstance(it, CodeType)]


def instructions(code: CodeType) -> Iterator[tuple[str, str]]:
    """Each one's operation, and the name that it takes, if any. `dis` is ten times slower."""
    high = 0
    for number, low in zip(code.co_code[::2], code.co_code[1::2], strict=True):
        operation, argument = opname[number], high | low
        high = argument << 8 if operation == "EXTENDED_ARG" else 0
        if operation not in ("CACHE", "EXTENDED_ARG"):
            index = argument >> (operation in ("LOAD_GLOBAL", "LOAD_ATTR"))
            yield operation, code.co_names[index] if index < len(code.co_names) else ""


def is_stateless(module: object) -> bool:
    package = str(module).partition(".")[0]
    # Many have a half in C, such as `_struct`.
    return (package.lstrip("_") if package in sys.stdlib_module_names else package) in STATELESS


def is_constant(value: Any) -> bool:
    """Whether nothing that an async task can see is changed through `value`."""
    kind = type(value)
    if kind in (tuple, frozenset):
        return all(is_constant(it) for it in value)
    if kind is FunctionType:
        return is_stateless(value.__globals__.get("__name__")) and not value.__closure__
    if kind is BuiltinFunctionType or issubclass(kind, type):
        return is_stateless(value.__module__) and not any(value is it for it in REFLECTIVE)
    if kind.__module__ == "typing":
        return is_constant(typing.get_args(value))
    return kind in SCALARS or value is sys.version_info or (issubclass(kind, PurePosixPath) and is_constant(kind))


def is_plain_function(value: Any) -> bool:
    """Whether it is the user's own, and holds nothing but its code."""
    return (
        type(value) is FunctionType
        and _project.path_of(value.__code__.co_filename) is not None
        and not (value.__closure__ or vars(value))
        and is_constant((value.__defaults__, *(value.__kwdefaults__ or {}).values()))
    )
