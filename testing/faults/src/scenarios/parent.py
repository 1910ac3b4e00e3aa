"""The parent in python.rs. Each child's name says all that the parent has seen, so a wrong replay spawns new ones."""

import asyncio
import random
import zlib
from typing import Any

import kiln


@kiln.task(caps=["clock"], labels=["pair"])
async def nap(seconds: float, seen: int) -> None:
    await asyncio.sleep(seconds)


@kiln.task
async def rounds(audit: kiln.Blob, plan: Any, input: Any, count: int) -> Any:
    """Gives one report for all its steps, as a step does for its children."""
    # The scenario cancels this child, so the parent cannot end before its fault.
    gate = kiln.spawn(nap(3600, 0))
    seen: list[object] = []
    report: dict[str, Any] = {"outputs": [], "bundle": None, "failures": [], "complaints": []}

    def digest() -> int:
        return zlib.crc32(repr(seen).encode())

    async def step(path: str) -> None:
        joined = await kiln.call(audit, "step", f"{path}-{digest()}", plan, input)
        seen.append(path)
        for name in ("outputs", "failures", "complaints"):
            report[name] += joined[name]

    async def race() -> None:
        """The child and the timer are due at about the same time."""
        try:
            await asyncio.wait_for(nap(0.1, digest()), 0.1 + random.random() / 10)
            seen.append("child")
        except TimeoutError:
            seen.append("timer")

    async def abandon() -> None:
        """A group keeps its tasks in a set, so it cancels them in the order of their addresses."""

        async def wait(index: int) -> None:
            try:
                await nap(3600, digest() + index)
            finally:
                seen.append(index)

        try:
            async with asyncio.timeout(0.15), asyncio.TaskGroup() as group:
                for index in range(5):
                    group.create_task(wait(index))
        except TimeoutError:
            seen.append("abandoned")

    for index in range(count):
        await asyncio.gather(race(), abandon(), *(step(f"r{index}{it}") for it in "abc"))
    await asyncio.gather(gate, return_exceptions=True)
    return report
