"""Runs one attempt at a WebAssembly task. crates/python/guest/main.c calls `run`."""

from __future__ import annotations

import importlib
import json
import sys
import typing
from pathlib import PurePath
from types import ModuleType
from typing import Any

from . import _files, _host, _linux, _project, _skipping, _values
from ._errors import fatal_errors, report
from ._loop import new_loop
from ._objects import Blob, File, Tree
from ._tasks import Function, task

# What the command line calls each of these types.
SHAPES: dict[Any, str] = {Blob: "Blob", Tree: "Tree", str: "String", bool: "bool", File: "kiln.File"}
WARM_UP_RUNS = 20
WARM_UP = b"""
import asyncio, kiln

def double(n):
    return 2 * n

@kiln.task(caps=["spawn"])
async def add(a: int, b: list[int]) -> int:
    await asyncio.sleep(0)
    return a + double(sum(b))
"""


def run(entrypoint: str, args: _host.Received) -> tuple[_host.Sent, None] | tuple[None, list[bytes]]:
    """Gives the task's result, or else its error's message and then its backtrace."""
    try:
        _project.mount(args[1][-1][0])
        _files.enter()
        _project.is_watched = True
        function = _project.defined(entrypoint)
        if not isinstance(function, Function):
            raise LookupError(f"`{entrypoint}` is not a function under `@kiln.task`")
        result = new_loop().run_until_complete(function.run(args))
        if fatal_errors:
            raise fatal_errors[0]
        return result, None
    except BaseException as error:
        _project.is_watched = False
        return None, [line.encode() for line in report(next(iter(fatal_errors), error))]
    finally:
        sys.stdout.flush()
        sys.stderr.flush()


@task
async def declare(module: str, name: str | None) -> dict[str, Any]:
    """Says how to call the task `name` of a script, or all of them, and names the others.

    The client has no Python to ask.
    """
    with _project.unwatched():
        _project.check_names()
    members = vars(importlib.import_module(module))
    # This says why, if the task is lost.
    _project.defined(f"{module}.{name}")
    tasks = {key: it for key, it in members.items() if isinstance(it, Function)}
    return {key: describe(it) if name in (key, None) else None for key, it in tasks.items()}


def describe(function: Function[Any]) -> dict[str, Any]:
    function.check_name()
    params = function.signature.parameters.values()
    required = [index + 1 for index, it in enumerate(params) if it.default is it.empty]
    return {
        "declaration": json.dumps(function.declaration),
        "params": [{"name": it.name, "shape": shape(function.hint_for_caller(it.name))} for it in params],
        "required_count": max(required, default=0),
    }


def shape(hint: Any) -> str:
    kind, args = _values.unwrap(hint)
    if kind is list and args:
        return f"Vec<{shape(args[0])}>"
    if kind is typing.Union and type(None) in args:
        return f"Option<{shape(typing.Union[tuple(it for it in args if it is not type(None))])}>"
    if kind is typing.Union and {File, Tree} <= set(args):
        return "kiln.Path"
    if kind is typing.Literal and all(isinstance(it, str) for it in args):
        return "String"
    if isinstance(kind, type) and issubclass(kind, PurePath):
        return "PathBuf"
    return SHAPES.get(kind) or str(getattr(kind, "__name__", "Any"))


def warm_up() -> None:
    """Does before the snapshot what would otherwise be slow the first time in each task."""
    importlib.import_module("kiln._native")
    # Python rewrites code as it learns what that does, and each page that a task rewrites is copied.
    for _ in range(WARM_UP_RUNS):
        module = sys.modules["warm_up"] = ModuleType("warm_up")
        _skipping.execute(WARM_UP, "warm_up", module)
        new_loop().run_until_complete(module.add.run((b"\x92\x01\x91\x01", [], [])))
        json.dumps(describe(module.add))
    del sys.modules["warm_up"]
    _files.install()
    _linux.install()
