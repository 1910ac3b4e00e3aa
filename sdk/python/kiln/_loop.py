"""The event loop of a task. When nothing is ready to run, it waits in the host, and gives up its slot.

All that it does follows from what the host reports, so a task that starts again takes the same course.
It reads the clock only while there is a timer, so only a task that sets one needs `clock`.
"""

from __future__ import annotations

import asyncio
import heapq
import itertools
import math
import sys
import traceback
from collections import deque
from collections.abc import Callable
from contextvars import Context
from typing import Any, NoReturn

import _kiln

# Callbacks that keep scheduling others must not starve children and timers.
TURNS_BETWEEN_POLLS = 64
LONGEST_WAIT_S = 2**31

type OnEnd = Callable[[_kiln.Received | None, _kiln.Failure | None], None]


class Loop(asyncio.AbstractEventLoop):
    def __init__(self) -> None:
        self.ready: deque[asyncio.Handle] = deque()
        # The number keeps timers with one deadline in the order in which they were set.
        self.timers: list[tuple[float, int, asyncio.TimerHandle]] = []
        self.numbers = itertools.count()
        # What to call when each child ends.
        self.children: dict[int, OnEnd] = {}

    def run_until_complete(self, future: Any) -> Any:
        if asyncio._get_running_loop():
            raise RuntimeError("a task's event loop is running already; use `await`")
        asyncio._set_running_loop(self)
        try:
            main = self.create_task(future)
            for turn in itertools.count(1):
                if not self.ready or turn % TURNS_BETWEEN_POLLS == 0:
                    self.hear_from_host()
                for _ in range(len(self.ready)):
                    handle = self.ready.popleft()
                    if not handle.cancelled():
                        handle._run()
                if main.done():
                    break
            return main.result()
        finally:
            asyncio._set_running_loop(None)

    def hear_from_host(self) -> None:
        while self.timers and self.timers[0][2].cancelled():
            heapq.heappop(self.timers)
        timeout_ns = None
        if self.ready:
            timeout_ns = 0
        elif self.timers:
            timeout_ns = math.ceil(min(max(self.timers[0][0] - self.time(), 0), LONGEST_WAIT_S) * 1e9)
        elif not self.children:
            raise RuntimeError("the task would wait for ever: it awaits no child and no timer")
        if self.children or timeout_ns:
            for task, result, failure in _kiln.wait(timeout_ns):
                self.children.pop(task)(result, failure)
        now = self.time() if self.timers else 0
        while self.timers and self.timers[0][0] <= now:
            timer = heapq.heappop(self.timers)[2]
            if not timer.cancelled():
                # What a task does after a deadline depends on timing, and might not happen again.
                _kiln.forbid_reuse()
                self.ready.append(timer)

    def time(self) -> float:
        return _kiln.monotonic_ns() / 1e9

    def call_soon[*Args](
        self, callback: Callable[[*Args], object], *args: *Args, context: Context | None = None
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, args, self, context)
        self.ready.append(handle)
        return handle

    def call_at[*Args](
        self, when: float, callback: Callable[[*Args], object], *args: *Args, context: Context | None = None
    ) -> asyncio.TimerHandle:
        timer = asyncio.TimerHandle(when, callback, args, self, context)
        heapq.heappush(self.timers, (when, next(self.numbers), timer))
        return timer

    def call_later[*Args](
        self, delay: float, callback: Callable[[*Args], object], *args: *Args, context: Context | None = None
    ) -> asyncio.TimerHandle:
        return self.call_at(self.time() + delay, callback, *args, context=context)

    def _timer_handle_cancelled(self, handle: asyncio.TimerHandle) -> None:
        """It is dropped once it is the next to fire."""

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        return asyncio.Task(coro, loop=self, **options)

    def run_in_executor[*Args](self, executor: Any, func: Callable[[*Args], object], *args: *Args) -> NoReturn:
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
