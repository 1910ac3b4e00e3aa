"""Kiln's SDK for Python. docs/python.md is its manual."""

import importlib
from typing import TYPE_CHECKING

from ._errors import TaskError
from ._host import DataError
from ._objects import Blob, Executable, File, Symlink, Tree, publish
from ._tasks import NativeFunction, Out, TaskFunction, task

if TYPE_CHECKING:
    from . import testing
    from ._calls import Call, Task, call, spawn
    from ._client import Client, Job, connect
    from ._commands import Output, command
    from ._program import ClientError
else:
    # Each batch of a native task starts Python, and would otherwise spend 30 ms importing asyncio.
    _LATE = {
        "._calls": ["Call", "Task", "call", "spawn"],
        "._client": ["Client", "Job", "connect"],
        "._commands": ["Output", "command"],
        "._program": ["ClientError"],
    }

    def __getattr__(name):
        if name == "testing":
            return importlib.import_module(".testing", __name__)
        for module, names in _LATE.items():
            if name in names:
                globals()[name] = getattr(importlib.import_module(module, __name__), name)
                return globals()[name]
        raise AttributeError(
            f"module 'kiln' has no attribute {name!r}", name=name, obj=importlib.import_module(__name__)
        )


__all__ = [
    "Blob",
    "Call",
    "Client",
    "ClientError",
    "DataError",
    "Executable",
    "File",
    "Job",
    "NativeFunction",
    "Out",
    "Output",
    "Symlink",
    "Task",
    "TaskError",
    "TaskFunction",
    "Tree",
    "call",
    "command",
    "connect",
    "publish",
    "spawn",
    "task",
    "testing",
]
