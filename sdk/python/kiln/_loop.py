"""The event loop of a task. When nothing is ready to run, it waits in the host, and gives up its slot.

All that it does follows from what the host reports, so a task that starts again takes the same course.
Its timers are the host's, so the cluster's log decides each race between a child and a timeout.
"""

from __future__ import annotations

import asyncio
import math
import sys
import traceback
from collections import deque
from collections.abc import Callable
from contextvars import Context
from typing import Any, NoReturn, TypeVarTuple

from . import _host

# Callbacks that keep scheduling others must not starve children and timers.
TURNS_BETWEEN_POLLS = 64
LONGEST_WAIT_S = 2**31

Args = TypeVarTuple("Args")


class Timer(asyncio.TimerHandle):
    """A callback that waits for the host's timer `id`."""

    id: int


class Loop(asyncio.AbstractEventLoop):
    def __init__(self) -> None:
        self.ready: deque[asyncio.Handle] = deque()
        self.timers: dict[int, Timer] = {}
        # What to call when each child ends.
        self.children: dict[int, Callable[[_host.Received | None, _host.Failure | None], None]] = {}

    def run_until_complete(self, future: Any) -> Any:
        if asyncio._get_running_loop():
            raise RuntimeError("a task's event loop is running already; use `await`")
        asyncio._set_running_loop(self)
        try:
            main = self.create_task(future)
            turns_since_heard = 0
            while not main.done():
                # One end's callbacks run before the next end is heard of, or that could overtake it.
                turns_since_heard += 1
                if not self.ready or turns_since_heard >= TURNS_BETWEEN_POLLS:
                    self.hear_from_host()
                    turns_since_heard = 0
                for _ in range(len(self.ready)):
                    handle = self.ready.popleft()
                    if not handle.cancelled():
                        handle._run()
            return main.result()
        finally:
            asyncio._set_running_loop(None)

    def hear_from_host(self) -> None:
        if not self.children and not self.timers:
            if self.ready:
                return
            raise RuntimeError("the task would wait for ever: it awaits no child and no timer")
        for task, result, failure in _host.wait(0 if self.ready else None):
            if task in self.timers:
                self.ready.append(self.timers.pop(task))
            else:
                self.children.pop(task)(result, failure)

    def time(self) -> float:
        return _host.monotonic_ns() / 1e9

    def call_soon(
        self, callback: Callable[[*Args], object], *args: *Args, context: Context | None = None
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, args, self, context)
        self.ready.append(handle)
        return handle

    def call_at(
        self, when: float, callback: Callable[[*Args], object], *args: *Args, context: Context | None = None
    ) -> asyncio.TimerHandle:
        timer = Timer(when, callback, args, self, context)
        timer.id = _host.start_timer(math.ceil(min(max(when - self.time(), 0), LONGEST_WAIT_S) * 1e9))
        self.timers[timer.id] = timer
        return timer

    def call_later(
        self, delay: float, callback: Callable[[*Args], object], *args: *Args, context: Context | None = None
    ) -> asyncio.TimerHandle:
        return self.call_at(self.time() + delay, callback, *args, context=context)

    def _timer_handle_cancelled(self, handle: asyncio.TimerHandle) -> None:
        if isinstance(handle, Timer) and self.timers.pop(handle.id, None) is not None:
            _host.cancel(handle.id)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        return asyncio.Task(coro, loop=self, **options)

    def run_in_executor(self, executor: Any, func: Callable[[*Args], object], *args: *Args) -> NoReturn:
        raise RuntimeError("a task has no threads; call the function directly, or make it a task of its own")

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        print(context["message"], file=sys.stderr)
        if error := context.get("exception"):
            traceback.print_exception(error)

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False


def new_loop() -> Loop:
    # The rest of an event loop's methods are for sockets, processes and threads.
    return Loop()  # type: ignore[abstract]
