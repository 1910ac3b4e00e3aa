"""Decides whether a top-level statement may be skipped, without running it. `_skipping` uses this.

It may if it can get at nothing that is both changeable and still in use afterwards. So whatever it
mentions must be a lost name, a constant, or a function of the user's that it only calls, and whose
code obeys the same rule. A list, a dict, a set or a function will also do if it has just one name and
nothing else refers to it, since that name can be lost with the statement. Anything else is refused.
"""

from __future__ import annotations

import builtins
import functools
import inspect
import re
import sys
import typing
from collections.abc import Callable
from opcode import opname
from pathlib import PurePosixPath
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from . import _project
from ._tasks import task

# A module's globals.
Names = dict[str, Any]
# Code and its globals, by the code's id.
Codes = dict[int, tuple[CodeType, Names]]

SCALARS = (type(None), type(...), bool, int, float, complex, str, bytes, range, re.Pattern)
# These libraries change only their arguments, or files, which `_files` watches.
STATELESS = set(
    """abc array base64 binascii bisect builtins cmath collections colorsys copy dataclasses datetime enum
    fnmatch fractions functools genericpath hashlib heapq itertools json math operator pathlib posixpath re
    statistics string struct textwrap typing zlib""".split()
)
STATEFUL_BUILTINS = set(
    "__import__ breakpoint delattr dir eval exec getattr globals input locals print setattr vars".split()
)
# Others, such as `__globals__` and `__class__`, lead from a constant to what is not one.
HARMLESS_DUNDERS = ("__version__", "__name__", "__init__")
ABSENT = object()


class Unbounded(Exception):
    """Its message says what the statement does, as in "uses `log`"."""


class Mention(NamedTuple):
    # "read", "call", "change" for setting an attribute, "assign", "assign here" or "import".
    use: str
    name: str
    # What is then read from it, as in `config.SIZE`.
    attributes: tuple[str, ...] = ()


class Lost(NamedTuple):
    """Why a name cannot be used. `codes` is what calling it would have run."""

    message: str
    package: str
    codes: Codes


class Reach:
    """Scans code that a statement of the file with the globals `home` could run."""

    def __init__(self, home: Names, is_absent: Callable[[str], bool]) -> None:
        self.home, self.is_absent = home, is_absent
        # The names of `home` that must be lost.
        self.doomed: set[str] = set()
        self.codes: Codes = {}

    def add_codes(self, codes: Codes) -> None:
        unseen = [it for key, it in codes.items() if key not in self.codes]
        self.codes |= codes
        for code, names in unseen:
            self.scan(code, names, is_top_level=False)

    def scan(self, code: CodeType, names: Names, is_top_level: bool) -> None:
        for use, name, attributes in mentions(code):
            if use == "import":
                if not (is_stateless(name) or self.is_absent(name)):
                    raise Unbounded(f"imports `{name or '.'}`")
            elif use in ("assign", "assign here") and is_top_level:
                self.doomed.add(name)
            elif use == "assign":
                raise Unbounded(f"sets the global `{name}`")
            elif use != "assign here":
                self.add_name(names, use, name, attributes)
        self.add_codes({id(it): (it, names) for it in code.co_consts if isinstance(it, CodeType)})

    def add_name(self, names: Names, use: str, name: str, attributes: tuple[str, ...]) -> None:
        if attributes and isinstance(names.get(name), ModuleType):
            # `config.SIZE` reaches one of that module's names, and not the rest.
            return self.add_name(names[name].__dict__, use, attributes[0], attributes[1:])
        if name in STATEFUL_BUILTINS and name not in names:
            raise Unbounded(f"calls `{name}`")
        if lost := lost_in(names, name):
            return self.add_codes(lost.codes)
        if name not in names and "__getattr__" in names:
            raise Unbounded(f"uses `{name}`")
        is_called = use == "call" and not attributes
        if names is self.home and name in names and not is_called and self.is_sole(names[name]):
            return self.doomed.add(name)
        value: Any = names.get(name, vars(builtins).get(name))
        if is_called and is_plain_function(value):
            return self.add_codes({id(value.__code__): (value.__code__, value.__globals__)})
        if use == "change":
            raise Unbounded(f"changes `{name}`")
        if not (is_constant(value) or (attributes and is_constant(stored_attribute(value, attributes[0])))):
            raise Unbounded(f"uses `{name}`, which is not a constant")

    def is_sole(self, value: Any) -> bool:
        """Whether only one name or container refers to it, and so on for all that it holds."""
        # The other two are this function's parameter, and the argument of `getrefcount`.
        if sys.getrefcount(value) != 3:
            return False
        if is_plain_function(value):
            self.add_codes({id(value.__code__): (value.__code__, value.__globals__)})
            return True
        if type(value) is dict:
            return all(is_constant(it) and (is_constant(value[it]) or self.is_sole(value[it])) for it in value)
        if type(value) is list:
            return all(is_constant(value[at]) or self.is_sole(value[at]) for at in range(len(value)))
        return type(value) is set and all(is_constant(it) for it in value)


def lost_in(names: Names, name: str) -> Lost | None:
    """A name that has been assigned again is no longer lost."""
    return None if name in names else getattr(names.get("__builtins__"), "lost", {}).get(name)


def stored_attribute(holder: object, name: str) -> object:
    """An attribute, as in `DEFAULTS.side`, if reading it runs none of the user's code."""
    runs_code = isinstance(inspect.getattr_static(type(holder), "__getattribute__"), FunctionType)
    value = ABSENT if runs_code else inspect.getattr_static(holder, name, ABSENT)
    return ABSENT if callable(value) else value


@functools.cache
def mentions(code: CodeType) -> list[Mention]:
    found: list[Mention] = []
    high, is_reading, is_callee = 0, False, False
    # `dis` is ten times slower.
    for number, low in zip(code.co_code[::2], code.co_code[1::2], strict=True):
        operation, argument = opname[number], high | low
        high = argument << 8 if operation == "EXTENDED_ARG" else 0
        if operation in ("CACHE", "EXTENDED_ARG"):
            continue
        if operation == "LOAD_ATTR":
            name = code.co_names[argument >> 1]
            if name.startswith("__") and name not in HARMLESS_DUNDERS:
                raise Unbounded(f"uses `{name}`")
            if is_reading:
                found[-1], is_callee = found[-1]._replace(attributes=(*found[-1].attributes, name)), bool(argument & 1)
            continue
        if is_reading and operation in ("STORE_ATTR", "DELETE_ATTR"):
            found[-1] = found[-1]._replace(use="change")
        elif is_reading and (is_callee or operation == "PUSH_NULL"):
            found[-1] = found[-1]._replace(use="call")
        is_reading = operation in ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_FROM_DICT_OR_GLOBALS")
        is_callee = operation == "LOAD_GLOBAL" and bool(argument & 1)
        if is_reading:
            found.append(Mention("read", code.co_names[argument >> (operation == "LOAD_GLOBAL")]))
        elif operation in ("STORE_GLOBAL", "DELETE_GLOBAL"):
            found.append(Mention("assign", code.co_names[argument]))
        elif operation in ("STORE_NAME", "DELETE_NAME"):
            found.append(Mention("assign here", code.co_names[argument]))
        elif operation == "IMPORT_NAME":
            found.append(Mention("import", code.co_names[argument]))
    return [it for it in dict.fromkeys(found) if it.name != "__annotations__"]


def is_stateless(module: object) -> bool:
    package = str(module).partition(".")[0]
    # Many have a half in C, such as `_struct`.
    return (package.lstrip("_") if package in sys.stdlib_module_names else package) in STATELESS


def is_constant(value: Any) -> bool:
    """Whether nothing that an async task can see is changed through `value`."""
    kind = type(value)
    if kind in (tuple, frozenset):
        return all(is_constant(it) for it in value)
    if kind is FunctionType and (value.__module__ == "_struct" or value is hash):
        # `_linux` wraps these.
        return True
    if kind is FunctionType:
        return value is task or (is_stateless(value.__globals__.get("__name__")) and not value.__closure__)
    if kind is BuiltinFunctionType:
        return is_stateless(value.__module__) and value.__name__ not in STATEFUL_BUILTINS
    if issubclass(kind, type):
        return is_stateless(value.__module__) or value.__module__ in ("kiln._linux", "kiln._objects")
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
