"""Bounds what a top-level statement can assign or change, without running it. `_skipping` uses this.

Two names can share an object only if some statement mentioned both, or called code that does. So each
statement joins all the names that it mentions into one `Group`. A name whose value is a constant, such
as a number or `math.sqrt`, joins nothing. A group that has met anything whose other names are not known
here, such as `os.environ`, is *unbounded*.
"""

from __future__ import annotations

import functools
import re
import sys
import typing
from opcode import opname
from pathlib import PurePosixPath
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

from . import _project

# A module's globals.
Names = dict[str, Any]
# Code and its globals, by the code's id.
Codes = dict[int, tuple[CodeType, Names]]

SCALARS = (type(None), type(...), bool, int, float, complex, str, bytes, range, re.Pattern)
# These libraries change only their arguments, files, or what is logged.
STATELESS = set(
    """abc array base64 binascii bisect builtins cmath collections colorsys contextlib copy dataclasses datetime
    enum fnmatch fractions functools genericpath glob hashlib heapq io itertools json kiln logging math
    operator pathlib posixpath re shutil statistics string struct subprocess textwrap time typing warnings
    zlib""".split()
)
REFLECTIVE = ("globals", "locals", "vars", "eval", "exec", "__import__")
USES = {
    **dict.fromkeys(["LOAD_NAME", "LOAD_GLOBAL", "LOAD_FROM_DICT_OR_GLOBALS"], "read"),
    **dict.fromkeys(["STORE_GLOBAL", "DELETE_GLOBAL"], "assign"),
    **dict.fromkeys(["STORE_NAME", "DELETE_NAME"], "assign here"),
    "IMPORT_NAME": "import",
}
ABSENT = object()


class Group:
    """Names that may share objects, and the code that those objects may run."""

    def __init__(self) -> None:
        self.members: dict[tuple[int, str], Names] = {}
        self.codes: Codes = {}
        self.is_unbounded = False


# By the id of a module's globals, and a name in them.
groups: dict[tuple[int, str], Group] = {}


class Reach(Group):
    """All that a statement can touch, if it starts now. One that only defines a function runs no code."""

    def __init__(self, statement: CodeType, names: Names, runs_code: bool) -> None:
        super().__init__()
        self.names, self.runs_code = names, runs_code
        self.assigned: dict[tuple[int, str], Names] = {}
        self.old_values: dict[tuple[int, str], object] = {}
        self.imports: list[str] = []
        self.seen: set[int] = set()
        self.scan(statement, names, is_top_level=True)

    def add_codes(self, codes: Codes) -> None:
        unseen = [codes[it] for it in codes.keys() - self.codes.keys()] if self.runs_code else []
        self.codes |= codes
        for code, names in unseen:
            self.scan(code, names, is_top_level=False)

    def scan(self, code: CodeType, names: Names, is_top_level: bool) -> None:
        for use, name, *attributes in mentions(code):
            if use == "import":
                self.imports.append(name)
            elif use == "assign" or (use == "assign here" and is_top_level):
                self.assigned[id(names), name] = names
                self.old_values[id(names), name] = names.get(name, ABSENT)
            elif use != "assign here":
                # `config.SIZE` reaches one of that module's names, and not the rest.
                holder = names
                while attributes and isinstance(holder.get(name), ModuleType):
                    holder, name = holder[name].__dict__, attributes.pop(0)
                self.add_name(holder, name, is_changed=use == "change" and not attributes)
        self.add_codes({id(it): (it, names) for it in code.co_consts if isinstance(it, CodeType)})

    def add_name(self, names: Names, name: str, is_changed: bool) -> None:
        value, group = names.get(name, ABSENT), groups.get((id(names), name))
        if value is ABSENT and group is None:
            # It is a builtin, or is not defined yet, or its module's `__getattr__` makes it.
            self.is_unbounded |= name in REFLECTIVE or ("__getattr__" in names and names["__name__"] != "kiln")
        elif is_constant(value):
            self.is_unbounded |= is_changed
        elif is_plain_function(value) and value.__globals__ is not self.names and not is_changed:
            self.add_codes({id(value.__code__): (value.__code__, value.__globals__)})
        elif group is None:
            self.is_unbounded = True
        elif id(group) not in self.seen:
            self.seen.add(id(group))
            self.members |= group.members
            self.is_unbounded |= group.is_unbounded
            self.add_codes(group.codes)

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


@functools.cache
def mentions(code: CodeType) -> set[tuple[str, ...]]:
    """Each is a use, a name, and the attributes that are then read from it. "change" sets an attribute of that."""
    found: list[list[str]] = []
    high, is_reading = 0, False
    # `dis` is ten times slower.
    for number, low in zip(code.co_code[::2], code.co_code[1::2], strict=True):
        operation, argument = opname[number], high | low
        high = argument << 8 if operation == "EXTENDED_ARG" else 0
        if operation in USES:
            found.append([USES[operation], code.co_names[argument >> (operation == "LOAD_GLOBAL")]])
            is_reading = USES[operation] == "read"
        elif is_reading and operation == "LOAD_ATTR":
            found[-1].append(code.co_names[argument >> 1])
        elif is_reading and operation not in ("CACHE", "EXTENDED_ARG"):
            found[-1][0] = "change" if operation in ("STORE_ATTR", "DELETE_ATTR") else "read"
            is_reading = False
    return {tuple(it) for it in found if it[1] != "__annotations__"}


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
        return is_stateless(value.__module__) and value.__name__ not in REFLECTIVE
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
