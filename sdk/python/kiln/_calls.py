"""Spawning and joining children."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar, overload

from . import _host, _values, _wire
from ._errors import TaskError
from ._loop import Loop
from ._objects import Blob

T = TypeVar("T")


class Call(Coroutine[Any, Any, T]):
    """A task that has been described, and not yet spawned. Awaiting it spawns the task and joins it.

    It is a coroutine, so `asyncio.gather` and `TaskGroup.create_task` take it.
    """

    # How often it is spawned again if its result says that it failed, as a native task's can.
    _retries = 0

    def __init__(
        self, name: str, child: tuple[Any, ...], decode: Callable[[_host.Received], T], item: str | None = None
    ) -> None:
        self._name = name
        # The arguments of `_host.spawn`.
        self._child = child
        self._decode = decode
        self._item = item

    def __await__(self) -> Generator[Any, None, T]:
        return spawn(self).__await__()

    @functools.cached_property
    def _steps(self) -> Coroutine[Any, Any, T]:
        async def join() -> T:
            return await self

        return join()

    def send(self, value: Any, /) -> Any:
        return self._steps.send(value)

    def throw(self, *error: Any) -> Any:
        return self._steps.throw(*error)

    def close(self) -> None:
        self._steps.close()


class Task(asyncio.Future[T]):
    """A child that has been spawned. Awaiting it gives its result, or raises `TaskError`."""

    def __init__(self, call: Call[T]) -> None:
        loop = asyncio._get_running_loop()
        if not isinstance(loop, Loop):
            raise RuntimeError(
                "only an `async def` task can start another; outside one, use `kiln.connect().submit(function, ...)` "
                "or `kiln.testing.run(function, ...)`"
            )
        super().__init__(loop=loop)
        self._call, self._retries_left, self._children = call, call._retries, loop.children
        self._start()

    def _start(self) -> None:
        try:
            self._id = _host.spawn(*self._call._child)
        except _host.Refused as refused:
            self._end(None, refused.args)
        else:
            self._children[self._id] = self._end

    def cancel(self, msg: Any = None) -> bool:
        """Cancels the child, and returns once nothing below it can start."""
        if not self.done():
            _host.cancel(self._id)
        return super().cancel(msg)

    def _end(self, result: _host.Received | None, failure: _host.Failure | None) -> None:
        if self.cancelled():
            return
        if failure:
            return self.set_exception(TaskError(self._call._name, *failure, item=self._call._item))
        assert result
        try:
            self.set_result(self._call._decode(result))
        except Exception as error:
            if not (isinstance(error, TaskError) and self._retries_left):
                return self.set_exception(error)
            self._retries_left -= 1
            self._start()


def spawn(call: Call[T]) -> Task[T]:
    """Starts a child at once, as in `kiln.spawn(cook(png))`. Needs `spawn`."""
    if not isinstance(call, Call):
        raise TypeError(
            "`kiln.spawn` takes a call of a function under `@kiln.task`, as in `kiln.spawn(cook(png))`, "
            f"not {type(call).__name__}; for `map` or any other coroutine, use `asyncio.create_task`"
        )
    return Task(call)


@overload
def call(module: Blob, entrypoint: str, /, *args: Any, returns: type[T]) -> Call[T]: ...
@overload
def call(module: Blob, entrypoint: str, /, *args: Any, returns: Any = Any) -> Call[Any]: ...
def call(module: Blob, entrypoint: str, /, *args: Any, returns: Any = Any) -> Call[Any]:
    """A call of a task in a module that `kiln build` made from Rust or C. `returns` is its result's type hint."""
    if not isinstance(module, Blob):
        raise TypeError(f"a module is a Blob that holds what `kiln build` made, not {type(module).__name__}")
    plain = _values.send_untyped(f"in a call of `{entrypoint}`, arguments", args)

    def decode(result: _host.Received) -> Any:
        return _values.receive(f"in the result of `{entrypoint}`, value", _wire.decode(result, True), returns)

    return Call(entrypoint, (entrypoint, _wire.encode(plain), module._id), decode)
