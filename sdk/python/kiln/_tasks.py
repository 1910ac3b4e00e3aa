"""Declaring tasks, and spawning and joining them."""

from __future__ import annotations

import asyncio
import functools
import inspect
import json
from collections.abc import Awaitable, Callable, Coroutine, Generator, Iterable
from typing import Any, Literal, get_args, overload

import _kiln

from . import _project, _values, _wire
from ._loop import Loop

Cap = Literal["spawn", "read", "write", "publish", "log", "clock"]
CAPS = get_args(Cap)


class TaskError(Exception):
    """A child failed, was cancelled or was refused."""

    def __init__(self, task: str, code: str, message: str, backtrace: list[str]) -> None:
        super().__init__(f"`{task}` failed: {message}")
        self.code = code
        """Why, as a word that does not change, such as `error`, `cancelled` or `time_limit`."""
        self.backtrace = backtrace
        """Where the child failed, innermost call first."""


class TaskFunction[**P, T]:
    """A function under `@kiln.task`. Calling it makes a `Call`, and runs nothing."""

    def __init__(self, function: Callable[P, Awaitable[T]], settings: dict[str, Any]) -> None:
        if not inspect.iscoroutinefunction(function):
            raise TypeError(f"`@kiln.task` goes on an `async def`, and {function!r} is not one")
        if function.__qualname__ != function.__name__:
            raise TypeError(
                f"the task `{function.__qualname__}` must be at the top level of its file, "
                "where another machine can find it"
            )
        self.function = function
        self.name = f"{function.__module__}.{function.__name__}"
        self.signature = inspect.signature(function)
        if any(it.kind in (it.VAR_POSITIONAL, it.VAR_KEYWORD) for it in self.signature.parameters.values()):
            raise TypeError(f"the task `{self.name}` cannot take *args or **kwargs; take a list or a dict")
        self.settings = settings
        functools.update_wrapper(self, function, updated=())

    def __call__(self, *args: P.args, **keywords: P.kwargs) -> Call[T]:
        self.check_name()
        try:
            bound = self.signature.bind(*args, **keywords)
        except TypeError as error:
            raise TypeError(f"`{self.name}`: {error}") from None
        bound.apply_defaults()
        plain = [_values.send(self.place(name), it, self.hint(name)) for name, it in bound.arguments.items()]
        return Call(self, _wire.encode(plain, last=_project.code))

    def check_name(self) -> None:
        """A child finds its function by name, so it would run whichever has that name now."""
        if _project.defined(self.name) is not self:
            raise TypeError(
                f"`{self.name}` now names something other than this task; give each task a name of its own, "
                "and put `@kiln.task` above any other decorator"
            )

    @functools.cached_property
    def declaration(self) -> str:
        """What the host takes in place of a name, since the interpreter lists no tasks."""
        return json.dumps({"name": self.name, **self.settings})

    def hint(self, name: str) -> Any:
        return _values.hints_of(self.function).get(name, Any)

    def place(self, name: str) -> str:
        return f"in the result of `{self.name}`, value" if name == "return" else f"in a call of `{self.name}`, {name}"

    async def run(self, plain: list[Any]) -> _kiln.Sent:
        """Runs the function in this task. A command line may leave out arguments that have defaults."""
        bound = self.signature.bind_partial()
        for name, it in zip(self.signature.parameters, plain, strict=False):
            bound.arguments[name] = _values.receive(self.place(name), it, self.hint(name))
        result = await self.function(*bound.args, **bound.kwargs)
        return _wire.encode(_values.send(self.place("return"), result, self.hint("return")))


class Call[T](Coroutine[Any, Any, T]):
    """A task's function and its arguments. Awaiting it spawns the task and joins it.

    It is a coroutine, so `asyncio.gather` and `TaskGroup.create_task` take it.
    """

    def __init__(self, function: TaskFunction[..., T], args: _kiln.Sent) -> None:
        self.function = function
        self.args = args

    def __await__(self) -> Generator[Any, None, T]:
        return spawn(self).__await__()

    @functools.cached_property
    def steps(self) -> Coroutine[Any, Any, T]:
        async def join() -> T:
            return await self

        return join()

    def send(self, value: Any, /) -> Any:
        return self.steps.send(value)

    def throw(self, *error: Any) -> Any:
        return self.steps.throw(*error)

    def close(self) -> None:
        self.steps.close()


class Task[T](asyncio.Future[T]):
    """A child that has been spawned. Awaiting it gives its result, or raises `TaskError`."""

    def __init__(self, call: Call[T]) -> None:
        loop = asyncio.get_running_loop()
        assert isinstance(loop, Loop)
        super().__init__(loop=loop)
        self.function = call.function
        try:
            self.id = _kiln.spawn(call.function.declaration, call.args)
        except _kiln.Refused as refused:
            self.end(None, refused.args)
        else:
            loop.children[self.id] = self.end

    def cancel(self, msg: Any = None) -> bool:
        """Cancels the child, and returns once nothing below it can start."""
        if not self.done():
            _kiln.cancel(self.id)
        return super().cancel(msg)

    def end(self, result: _kiln.Received | None, failure: _kiln.Failure | None) -> None:
        if self.cancelled():
            return
        if failure:
            return self.set_exception(TaskError(self.function.name, *failure))
        assert result
        try:
            place, hint = self.function.place("return"), self.function.hint("return")
            self.set_result(_values.receive(place, _wire.decode(result), hint))
        except Exception as error:
            self.set_exception(error)


def spawn[T](call: Call[T]) -> Task[T]:
    """Starts a child at once, as in `kiln.spawn(cook(png))`. Needs `spawn`."""
    if not isinstance(call, Call):
        raise TypeError(
            "`kiln.spawn` takes a call of a function under `@kiln.task`, as in `kiln.spawn(cook(png))`, "
            f"not {type(call).__name__}"
        )
    return Task(call)


class Decorator:
    """What `kiln.task(...)` gives."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self.settings = settings

    def __call__[**P, T](self, function: Callable[P, Awaitable[T]]) -> TaskFunction[P, T]:
        return TaskFunction(function, self.settings)


@overload
def task[**P, T](function: Callable[P, Awaitable[T]], /) -> TaskFunction[P, T]: ...
@overload
def task(
    *,
    caps: Iterable[Cap] = (),
    grants: Iterable[Cap] = (),
    cache: bool = False,
    retries: int = 0,
    labels: Iterable[str] = (),
    memory_bytes: int | None = None,
    time_s: float | None = None,
) -> Decorator: ...
def task(
    function: Any = None,
    /,
    *,
    caps: Iterable[Cap] = (),
    grants: Iterable[Cap] = (),
    cache: bool = False,
    retries: int = 0,
    labels: Iterable[str] = (),
    memory_bytes: int | None = None,
    time_s: float | None = None,
) -> Any:
    """Makes an `async def` at the top level of a file into a task. docs/python.md has the settings."""
    if not isinstance(cache, bool):
        raise TypeError(f"`cache` is True or False, not {cache!r}")
    decorator = Decorator(
        {
            "caps": names("caps", caps, CAPS),
            "grants": names("grants", grants, CAPS),
            "labels": names("labels", labels, None),
            "cache": cache,
            "retries": count("retries", retries),
            "memory_bytes": None if memory_bytes is None else count("memory_bytes", memory_bytes),
            "time_ms": None if time_s is None else count("time_s", time_s, 1000),
        }
    )
    return decorator if function is None else decorator(function)


def names(setting: str, given: Iterable[str], known: tuple[str, ...] | None) -> list[str]:
    if isinstance(given, str):
        raise TypeError(f"`{setting}` is a list, as in `{setting}=[{given!r}]`")
    given = list(given)
    for name in given:
        if known and name not in known:
            raise ValueError(f"{name!r} in `{setting}` is not a capability; they are {', '.join(known)}")
    return given


def count(setting: str, given: float, scale: int = 1) -> int:
    if not isinstance(given, int | float) or not 0 <= given * scale < 2**64:
        raise ValueError(f"`{setting}` is a number from 0 up, not {given!r}")
    return round(given * scale)
