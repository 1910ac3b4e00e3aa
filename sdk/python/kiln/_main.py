"""Runs one attempt. crates/python/guest/main.c calls `run`."""

from __future__ import annotations

import asyncio
import importlib
import inspect
import json
import linecache
import sys
import traceback
import typing
from pathlib import PurePath
from typing import Any

import _kiln

from . import _project, _values, _wire
from ._loop import Loop
from ._objects import Blob, Tree
from ._tasks import TaskError, TaskFunction, task

# What the command line calls each of these types.
SHAPES: dict[Any, str] = {Blob: "Blob", Tree: "Tree", str: "String", bool: "bool"}


def run(entrypoint: str, args: _kiln.Received) -> tuple[_kiln.Sent, None] | tuple[None, list[bytes]]:
    """Gives the task's result, or else its error's message and then its backtrace."""
    try:
        _project.mount(args[1][-1][0])
        function = _project.defined(entrypoint)
        if not isinstance(function, TaskFunction):
            raise LookupError(f"`{entrypoint}` is not a function under `@kiln.task`")
        return new_loop().run_until_complete(function.run(_wire.decode(args))), None
    except BaseException as error:
        return None, [line.encode(errors="backslashreplace") for line in report(error)]
    finally:
        sys.stdout.flush()
        sys.stderr.flush()


def new_loop() -> Loop:
    # The rest of an event loop's methods are for sockets, processes and threads.
    return Loop()  # type: ignore[abstract]


@task
async def declare(module: str, name: str) -> dict[str, Any]:
    """Tells `kiln run` how to call the task `name` of a script. The client has no Python to ask."""
    _project.check_names()
    members = vars(importlib.import_module(module))
    tasks = {key: it for key, it in members.items() if isinstance(it, TaskFunction)}
    if name not in tasks:
        known = f"its tasks are {', '.join(tasks)}" if tasks else "put `@kiln.task` on an `async def`"
        raise LookupError(f"{module}.py has no task called `{name}`; {known}")
    function = tasks[name]
    function.check_name()
    params = function.signature.parameters.values()
    required = [index + 1 for index, it in enumerate(params) if it.default is it.empty]
    return {
        "declaration": function.declaration,
        "params": [{"name": it.name, "shape": shape(function.hint(it.name))} for it in params],
        "required_count": max(required, default=0),
    }


def shape(hint: Any) -> str:
    kind, args = _values.unwrap(hint)
    if kind is list and args:
        return f"Vec<{shape(args[0])}>"
    if kind is typing.Union and len(args) == 2 and type(None) in args:
        return f"Option<{shape(args[args[0] is type(None)])}>"
    if kind is typing.Literal and all(isinstance(it, str) for it in args):
        return "String"
    if isinstance(kind, type) and issubclass(kind, PurePath):
        return "PathBuf"
    return SHAPES.get(kind) or str(getattr(kind, "__name__", "Any"))


def report(error: BaseException) -> list[str]:
    """The message, and then the user's frames, innermost first. A child's come before this task's."""
    frames = frames_of(error)
    others = 0
    while isinstance(error, BaseExceptionGroup):
        others += len(error.exceptions) - 1
        error = error.exceptions[0]
        frames = frames_of(error) + frames
    if isinstance(error, TaskError):
        message, frames = str(error), error.backtrace + frames
    else:
        message = summary(error)
    if isinstance(error, ModuleNotFoundError):
        message += f". {_project.advice_for(error)}"
    if others:
        message += f"\n(and {others} more in the same group)"
    if cause := error.__cause__ or (None if error.__suppress_context__ else error.__context__):
        message += f"\nafter {summary(cause)}" + "".join(f"\n    at {it}" for it in frames_of(cause)[:1])
    return [message, *frames]


def summary(error: BaseException) -> str:
    lines = traceback.format_exception_only(error)
    if isinstance(error, SyntaxError):
        # Python puts the place first, and the first line is the one that lists of tasks show.
        lines.insert(0, lines.pop())
    return "".join(lines).rstrip().replace(f'"{_project.ROOT}/', '"')


def frames_of(error: BaseException) -> list[str]:
    frames = []
    for frame, line in traceback.walk_tb(error.__traceback__):
        file = frame.f_code.co_filename
        if file.startswith(_project.ROOT + "/"):
            source = linecache.getline(file, line).strip()
            frames.append(f"{file.removeprefix(_project.ROOT + '/')}:{line}, in {frame.f_code.co_name}: {source}")
    return frames[::-1]


def warm_up() -> None:
    """Does before the snapshot what would otherwise be slow the first time in each task."""
    _project.install()
    compile("import kiln", "warm_up", "exec")
    inspect.signature(warm_up)
    json.dumps(_values.receive("", _wire.decode((b"\x91\x01", [], [])), list[int]))
    new_loop().run_until_complete(asyncio.sleep(0))
