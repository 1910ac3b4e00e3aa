"""Kiln's SDK for Python. docs/python.md is its manual."""

from _kiln import DataError

from ._objects import Blob, Executable, Symlink, Tree, publish
from ._tasks import Call, Task, TaskError, TaskFunction, spawn, task

__all__ = [
    "Blob",
    "Call",
    "DataError",
    "Executable",
    "Symlink",
    "Task",
    "TaskError",
    "TaskFunction",
    "Tree",
    "publish",
    "spawn",
    "task",
]
