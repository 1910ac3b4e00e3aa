"""Turns Python's values into the plain ones of `_wire`, and back by their type hints.

A value arrives as it was sent, or its sender raises an error that says why it would not. To check
that, the sender reads back what it is about to send, and compares the two.
"""

from __future__ import annotations

import contextlib
import dataclasses
import enum
import functools
import sys
import types
import typing
from collections import abc
from pathlib import Path, PurePath
from typing import Any

from . import _project
from ._objects import Blob, File, Object, Tree
from ._wire import HandleText, Map, Mounted

SCALARS = (type(None), bool, int, float, str, bytes)
# What a value with each of these hints is built as.
COLLECTIONS: dict[Any, Any] = {
    **{it: list for it in (list, abc.Sequence, abc.MutableSequence, abc.Iterable, abc.Collection)},
    **{it: set for it in (set, abc.Set, abc.MutableSet)},
    frozenset: frozenset,
}
MAPPINGS = (dict, abc.Mapping, abc.MutableMapping)
ALLOWED = (
    "None, bool, int, float, str, bytes, list, tuple, set, dict, a dataclass, an Enum, a Path, a Blob, a Tree or a File"
)

# The key of the class attributes that go with a dataclass's fields.
CLASS_STATE = "$class"

hints_of = functools.cache(typing.get_type_hints)
# The attributes of each of the user's dataclasses once its file had been imported.
imported_classes: dict[type, dict[str, object]] = {}


class Misfit(TypeError):
    """A value cannot pass between tasks, or does not fit its hint."""

    def __init__(self, problem: str) -> None:
        super().__init__(problem)
        self.place = ""

    def __str__(self) -> str:
        return f"{self.place} {self.args[0]}"


def inside(place: str, convert: abc.Callable[..., Any], *args: Any) -> Any:
    """Calls `convert`, and adds `place` to where a misfit is said to be."""
    try:
        return convert(*args)
    except Misfit as misfit:
        misfit.place = place + misfit.place
        raise


class FlatFile(Map):
    """The plain form of a `File`."""


class FlatInstance(Map):
    """The plain form of a dataclass's instance."""

    kind: type


def send_argument(place: str, value: Any, hint: Any) -> Any:
    """The same as `send`, with the class attributes that this task has set."""
    return with_place(place, checked, value, lambda it: with_class_state(flatten(it)), hint)


def send(place: str, value: Any, hint: Any) -> Any:
    """The plain form of `value`, which `receive` is sure to turn into an equal value of the same type."""
    return with_place(place, checked, value, flatten, hint)


def send_native(place: str, value: Any, hint: Any) -> Any:
    """The same for a native task, which may take a file or a folder as a `Path`."""
    if type(value) is File and hint in (Path, Any):
        return Mounted(value.blob, value.path)
    return with_place(place, checked, value, lambda it: mounted(with_class_state(flatten(it))), hint)


def send_untyped(place: str, value: Any) -> Any:
    """The plain form of `value`, for a receiver whose types are not known here."""
    return with_place(place, flatten, value)


def checked(value: Any, to_plain: abc.Callable[[Any], Any], hint: Any) -> Any:
    plain = to_plain(value)
    compare(value, restore(plain, hint))
    return plain


def with_place(place: str, convert: abc.Callable[..., Any], *args: Any) -> Any:
    try:
        return inside(place, convert, *args)
    except RecursionError:
        raise TypeError(f"{place} contains itself, or is nested too deeply") from None
    except Misfit as misfit:
        raise TypeError(str(misfit)) from None


def receive(place: str, plain: Any, hint: Any) -> Any:
    return with_place(place, restore, plain, hint)


def remember_classes(values: abc.Iterable[object]) -> None:
    for it in values:
        if isinstance(it, type) and dataclasses.is_dataclass(it) and it not in imported_classes:
            imported_classes[it] = class_state(it)


def remember_classes_below(folder: str) -> None:
    """Remembers those of the modules that have been imported from a folder, and that are not of installed packages."""
    for module in list(sys.modules.values()):
        # Asking a lazy module for an attribute would import it.
        names = object.__getattribute__(module, "__dict__") if isinstance(module, types.ModuleType) else {}
        if (file := str(names.get("__file__"))).startswith(folder + "/") and "/site-packages/" not in file:
            remember_classes(list(names.values()))


def class_state(kind: type) -> dict[str, object]:
    """A text for each attribute that could be sent, and any other itself."""
    state = {name: it for base in reversed(kind.__mro__) for name, it in vars(base).items() if name[:2] != "__"}
    for name, it in state.items():
        with contextlib.suppress(Misfit, RecursionError):
            state[name] = repr(flatten(it))
    return state


def with_class_state(plain: Any) -> Any:
    """Adds to each dataclass's instance the class attributes that are no longer as they were imported."""
    if not (isinstance(plain, list | tuple) and (imported_classes or not _project.is_in_task)):
        return plain
    rebuilt: Any = type(plain)(with_class_state(it) for it in plain)
    if isinstance(plain, FlatInstance) and not (plain.kind in imported_classes or _project.is_in_task):
        # The client defined it after its last task, so any simple attribute may have been set since.
        fields, state = dict(plain), class_state(plain.kind).items()
        kept = (it for it in state if it[0] in fields or type(getattr(plain.kind, it[0], ...)) not in SCALARS)
        imported_classes[plain.kind] = dict(kept)
    if isinstance(plain, FlatInstance) and plain.kind in imported_classes:
        former = imported_classes[plain.kind]
        changed = Map(
            (name, send(f"the class attribute `{name}`", getattr(plain.kind, name), Any))
            for name, it in class_state(plain.kind).items()
            if not (it is former.get(name) or (isinstance(it, str) and it == former.get(name)))
        )
        rebuilt += [(CLASS_STATE, changed)] * bool(changed)
    return rebuilt


def mounted(plain: Any) -> Any:
    if isinstance(plain, FlatFile):
        return Mounted(plain[1][1], plain[0][1])
    if isinstance(plain, list | tuple):
        return type(plain)(mounted(it) for it in plain)
    return Mounted(plain, None) if isinstance(plain, Object) else plain


def with_objects_for_paths(hint: Any) -> Any:
    """A native task's hint, with each `Path` as what is passed for it."""
    kind, args = unwrap(hint)
    if isinstance(kind, type) and issubclass(kind, PurePath):
        return File | Tree | Blob | kind
    if args and (kind in (typing.Union, tuple) or kind in COLLECTIONS or kind in MAPPINGS):
        return kind[tuple(with_objects_for_paths(it) for it in args)]
    return hint


def flatten(value: Any) -> Any:
    if type(value) in SCALARS or isinstance(value, Object):
        return value
    if type(value) is File:
        return FlatFile([("path", value.path), ("blob", value.blob)])
    if isinstance(value, enum.Enum):
        return value.name
    if isinstance(value, PurePath):
        return str(value)
    if isinstance(value, dict):
        return Map((inside(".keys()", flatten, k), inside(f"[{k!r}]", flatten, v)) for k, v in value.items())
    if isinstance(value, list | tuple | set | frozenset):
        return [inside(f"[{index}]", flatten, it) for index, it in enumerate(in_order(value))]
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        fields = FlatInstance((name, inside(f".{name}", flatten, it)) for name, it in fields_of(value).items())
        fields.kind = type(value)
        return fields
    advice = f"use {ALLOWED}"
    if isinstance(value, abc.Awaitable):
        advice = "await it first"
    elif type(value).__module__ == "numpy":
        advice = "convert it with `.tolist()`, or save it to a file"
    raise Misfit(f"is of type {type(value).__qualname__}, which cannot pass between tasks; {advice}")


def in_order(items: abc.Collection[Any]) -> abc.Collection[Any]:
    """Sorts a set, so that equal ones encode alike."""
    return sorted(items, key=sort_key) if isinstance(items, set | frozenset) else items


def sort_key(value: Any) -> Any:
    """Puts any two values in order, whatever their types."""

    def key(plain: Any) -> Any:
        if isinstance(plain, list | tuple):
            return "list", [key(it) for it in plain]
        if isinstance(plain, int | float):
            return "number", plain
        if isinstance(plain, Object):
            return type(plain).__name__, plain._digest()
        return type(plain).__name__, plain if isinstance(plain, bytes) else str(plain)

    return key(flatten(value))


def fields_of(instance: Any) -> dict[str, Any]:
    return {field.name: getattr(instance, field.name) for field in dataclasses.fields(instance)}


def unwrap(hint: Any) -> tuple[Any, tuple[Any, ...]]:
    """The class or the special form behind a hint, and its arguments."""
    # Python 3.11 has no `typing.TypeAliasType`.
    while isinstance(hint, typing.NewType) or type(hint).__name__ == "TypeAliasType":
        hint = hint.__supertype__ if isinstance(hint, typing.NewType) else hint.__value__
    origin = typing.get_origin(hint) or hint
    if origin is types.UnionType:
        origin = typing.Union
    elif origin is object or isinstance(origin, typing.TypeVar):
        origin = Any
    return type(None) if origin is None else origin, typing.get_args(hint)


def restore(plain: Any, hint: Any) -> Any:
    if type(plain) is hint and hint is not list:
        return plain
    kind, args = unwrap(hint)
    if kind is typing.Union:
        return restore_union(plain, hint, args)
    if isinstance(plain, Mounted):
        return restore_mounted(plain, kind)
    if isinstance(plain, HandleText):
        plain = str(plain.handle) if kind is str else plain.handle
    if isinstance(plain, Map):
        return restore_map(plain, kind, args)
    if isinstance(plain, list):
        return restore_list(plain, kind, args)
    if kind is Any or type(plain) is kind:
        return plain
    # As for a type checker, a hint of `float` allows an int, which stays one.
    if kind is float and type(plain) is int:
        return plain
    if kind is typing.Literal and any(type(plain) is type(it) and plain == it for it in args):
        return plain
    if isinstance(kind, type) and isinstance(plain, str):
        if issubclass(kind, enum.Enum) and plain in kind.__members__:
            return kind[plain]
        if issubclass(kind, PurePath):
            return kind(plain)
    raise wrong_type(plain, hint)


def restore_mounted(plain: Mounted, kind: Any) -> Any:
    if kind is Any or (isinstance(kind, type) and issubclass(kind, PurePath)):
        make: Any = Path if kind is Any else kind
        return make(plain.path)
    if kind is File and plain.name and isinstance(plain.object, Blob):
        plain.is_file = True
        return File(plain.name, plain.object)
    if kind is type(plain.object):
        return plain.object
    raise wrong_type(plain.object, kind)


def restore_union(plain: Any, hint: Any, choices: tuple[Any, ...]) -> Any:
    if type(plain) in SCALARS and type(plain) in choices:
        return plain
    choices = tuple(it for it in choices if it is not type(None))
    if len(choices) == 1:
        return restore(plain, choices[0])
    for choice in choices:
        try:
            return restore(plain, choice)
        except Misfit:
            pass
    raise wrong_type(plain, hint)


def restore_list(plain: list[Any], kind: Any, args: tuple[Any, ...]) -> Any:
    is_named = isinstance(kind, type) and issubclass(kind, tuple) and hasattr(kind, "_fields")
    if is_named:
        hints = [hints_of(kind).get(name, Any) for name in kind._fields]
    elif kind is tuple and args and args[-1] is not ...:
        hints = list(args)
    elif kind is tuple or kind is Any or kind in COLLECTIONS:
        hints = [args[0] if args else Any] * len(plain)
    else:
        raise wrong_type(plain, kind)
    if len(hints) != len(plain):
        raise Misfit(f"must have {len(hints)} items, and has {len(plain)}")
    items = [inside(f"[{index}]", restore, it, hints[index]) for index, it in enumerate(plain)]
    return kind(*items) if is_named else hashed(list if kind is Any else COLLECTIONS.get(kind, kind), items)


def restore_map(plain: Map, kind: Any, args: tuple[Any, ...]) -> Any:
    if isinstance(kind, type) and dataclasses.is_dataclass(kind):
        return restore_dataclass(plain, kind)
    if not (kind is Any or kind in MAPPINGS or typing.is_typeddict(kind)):
        raise wrong_type(plain, kind)
    key_hint, value_hint = args if kind in MAPPINGS and args else (Any, Any)
    hints = hints_of(kind) if typing.is_typeddict(kind) else {}
    pairs = []
    for key, value in plain:
        key = inside(".keys()", restore, key, key_hint)
        hint = hints.get(key, Any) if hints and isinstance(key, str) else value_hint
        pairs.append((key, inside(f"[{key!r}]", restore, value, hint)))
    return hashed(dict, pairs)


def restore_dataclass(plain: Map, kind: Any) -> Any:
    fields = {field.name: field for field in dataclasses.fields(kind)}
    values = {}
    for name, value in dict(it for it in plain if it[0] == CLASS_STATE).get(CLASS_STATE, ()):
        if repr(value) != class_state(kind).get(name):
            setattr(kind, name, restore(value, Any))
    for name, value in (it for it in plain if it[0] != CLASS_STATE):
        if not isinstance(name, str) or name not in fields:
            raise Misfit(f"must be {kind.__qualname__}, which has no field {name!r}")
        values[name] = inside(f".{name}", restore, value, hints_of(kind)[name])
    try:
        instance = kind(**{name: it for name, it in values.items() if fields[name].init})
    except TypeError as error:
        raise Misfit(f"must be {kind.__qualname__}: {error}") from None
    for name, value in values.items():
        if not fields[name].init:
            object.__setattr__(instance, name, value)
    return instance


def hashed(build: Any, items: list[Any]) -> Any:
    try:
        return build(items)
    except TypeError:
        raise Misfit("has a key that needs a type hint, as in `dict[tuple[int, int], str]`") from None


def wrong_type(plain: Any, hint: Any) -> Misfit:
    wanted = hint.__qualname__ if isinstance(hint, type) else hint
    found = "a map" if isinstance(plain, Map) else "a list" if isinstance(plain, list) else repr(plain)[:80]
    return Misfit(f"must be {wanted}, as its type hint says, and is {found}")


def compare(sent: Any, arrives: Any) -> None:
    if sent is arrives or (isinstance(sent, File | Object) and isinstance(arrives, PurePath)):
        return
    if isinstance(sent, File) and arrives is sent.blob:
        return
    # A native task's `out` is of a subclass of Kiln's own.
    is_out = type(sent).__module__ == "kiln._item" and isinstance(arrives, Path)
    if type(sent) is not type(arrives) and not is_out:
        was, becomes = type(sent).__qualname__, type(arrives).__qualname__
        raise Misfit(
            f"is of type {was}, and would arrive as {becomes}; "
            f"give it a type hint that says {was}, or convert it to {becomes}"
        )
    if dataclasses.is_dataclass(sent) or isinstance(sent, tuple):
        compare_other_attributes(sent, arrives)
    if dataclasses.is_dataclass(sent):
        for name, value in fields_of(sent).items():
            inside(f".{name}", compare, value, getattr(arrives, name))
    elif isinstance(sent, dict) and len(sent) == len(arrives):
        for (key, value), (new_key, new_value) in zip(sent.items(), arrives.items(), strict=True):
            inside(".keys()", compare, key, new_key)
            inside(f"[{key!r}]", compare, value, new_value)
    elif isinstance(sent, list | tuple | set | frozenset) and len(sent) == len(arrives):
        for index, pair in enumerate(zip(in_order(sent), in_order(arrives), strict=True)):
            inside(f"[{index}]", compare, *pair)
    elif sent != arrives:
        raise Misfit(f"is {sent!r:.80}, and would arrive as {arrives!r:.80}")


def compare_other_attributes(sent: Any, arrives: Any) -> None:
    """Only fields are sent, so the constructor must make each other attribute again, as a comparable value."""
    fields = fields_of(sent) if dataclasses.is_dataclass(sent) else {}
    # `Box[int](...)` sets `__orig_class__`.
    for name in sorted((attributes_of(sent) | attributes_of(arrives)) - {*fields, "__orig_class__"}):
        try:
            value, remade = getattr(sent, name), getattr(arrives, name)
            flatten(value)
            compare(value, remade)
            is_remade = changeable_parts(value).isdisjoint(changeable_parts(remade))
        except (Misfit, AttributeError, RecursionError):
            is_remade = False
        if not is_remade:
            raise Misfit(f"has an attribute `{name}` that may not arrive as it is; make it a field, or a property")


def attributes_of(instance: object) -> set[str]:
    """Those in its `__dict__`, and its slots."""
    state: Any = object.__getstate__(instance)
    return {name for part in (state if isinstance(state, tuple) else [state]) for name in part or ()}


def changeable_parts(value: Any) -> set[int]:
    """Their ids. If two calls of a constructor share one, it is a global, which another task has its own copy of."""
    parts: abc.Iterable[Any]
    if dataclasses.is_dataclass(value):
        parts, is_fixed = fields_of(value).values(), value.__dataclass_params__.frozen  # type: ignore[union-attr]
    elif isinstance(value, dict | list | tuple | set | frozenset):
        parts, is_fixed = value.values() if isinstance(value, dict) else value, isinstance(value, tuple | frozenset)
    else:
        return set()
    return {it for part in parts for it in changeable_parts(part)} | (set() if is_fixed else {id(value)})
