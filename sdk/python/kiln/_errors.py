"""Turns an exception into the message and the backtrace of a failed task."""

from __future__ import annotations

import sys
from types import TracebackType

from . import _project


class FatalError(Exception):
    """Fails an async task even if it is caught. If a missing `package` is to blame, `_skipping` may take it back."""

    __module__ = "kiln"

    def __init__(self, message: str, package: str | None) -> None:
        super().__init__(message)
        self.package = package


fatal_errors: list[FatalError] = []


def doom(message: str, package: str | None = None) -> None:
    """Fails the task when it ends, with the lines that are running now."""
    import traceback

    lines = None
    for frame, line in traceback.walk_stack(sys._getframe()):
        lines = TracebackType(lines, frame, frame.f_lasti, line)
    fatal_errors.append(FatalError(message, package).with_traceback(lines))


class TaskError(Exception):
    """A task failed, was cancelled or was refused."""

    def __init__(self, task: str, code: str, message: str, backtrace: list[str], item: str | None = None) -> None:
        # A client calls a native task through another of the same name.
        is_named = message.startswith(f"`{task}` failed")
        super().__init__(message if is_named else f"`{task}` failed{'' if item is None else f' on {item}'}: {message}")
        self.code = code
        """Why, as a word that does not change, such as `error`, `cancelled` or `time_limit`."""
        self.message = message
        """What went wrong, without the task's name."""
        self.backtrace = backtrace
        """Where the task failed, innermost call first."""
        self.item = item
        """The name of the input on which a native task failed."""
        if backtrace:
            self.add_note("\n".join(f"    at {it}" for it in backtrace))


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
    return [it.encode(errors="backslashreplace").decode() for it in (message, *frames)]


def summary(error: BaseException) -> str:
    import traceback

    lines = traceback.format_exception_only(error)
    if isinstance(error, SyntaxError):
        # Python puts the place first, and the first line is the one that lists of tasks show.
        lines.insert(0, lines.pop())
    return "".join(lines).rstrip().replace(f'"{_project.root}/', '"')


def frames_of(error: BaseException) -> list[str]:
    import linecache
    import traceback

    frames = []
    for frame, line in traceback.walk_tb(error.__traceback__):
        if path := _project.path_of(frame.f_code.co_filename):
            source = linecache.getline(frame.f_code.co_filename, line).strip()
            frames.append(f"{path}:{line}, in {frame.f_code.co_name}: {source}")
    return frames[::-1]
