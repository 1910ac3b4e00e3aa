"""Random races between children and timeouts in a task's event loop, which must all go as a simple model says.

The host is a script: each child ends at a fixed time, and the parent hears of ends in order, however long it has
been busy. A restarted parent is told the same again, so its run is checked to repeat exactly.
"""

import asyncio
import random

from kiln import _host, _loop
from kiln._calls import Call, spawn

SEEDS = 3_000
SECOND_NS = 10**9


class Host:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.now_ns = 0
        self.ends = {}
        self.timers = set()
        self.calls = []

    def add(self, kind, duration_ns):
        self.calls.append((kind, duration_ns))
        self.ends[len(self.calls)] = self.now_ns + duration_ns
        return len(self.calls)

    def spawn(self, seconds):
        return self.add("spawn", seconds * SECOND_NS)

    def start_timer(self, duration_ns):
        self.timers.add(id := self.add("timer", duration_ns))
        return id

    def cancel(self, id):
        self.calls.append(("cancel", id))
        if id in self.timers:
            del self.ends[id]

    def monotonic_ns(self):
        return self.now_ns

    def wait(self, timeout_ns):
        """Only a poll gives several ends, and a timer's comes alone."""
        if timeout_ns is None:
            self.now_ns = max(self.now_ns, min(self.ends.values()))
        batch = []
        for id in sorted((it for it in self.ends if self.ends[it] <= self.now_ns), key=self.ends.get):
            if batch and (timeout_ns is None or id in self.timers or batch[0] in self.timers):
                break
            batch.append(id)
        for id in batch:
            del self.ends[id]
        return [(id, (b"", [], []), None) for id in batch]


def work(choose, children, depth):
    """Gives a function that awaits some of the children, and the second at which it is done."""
    shape = choose.randrange(6) if depth else 0
    if shape < 2:
        child, second = choose.choice(children)
        return lambda: asyncio.shield(child), second
    parts, seconds = zip(*(work(choose, children, depth - 1) for _ in range(choose.randint(2, 4))), strict=True)

    async def in_turn():
        for part in parts:
            await part()

    async def in_a_group():
        async def join(part):
            await part()

        async with asyncio.TaskGroup() as group:
            for part in parts:
                group.create_task(join(part))

    async def first():
        await next(asyncio.as_completed([part() for part in parts]))

    joins = {2: lambda: asyncio.gather(*(part() for part in parts)), 3: in_turn, 4: in_a_group}
    return (joins[shape], max(seconds)) if shape in joins else (first, min(seconds))


async def race(host, start, done_s, limit_s, uses_wait_for):
    """Gives whether the work was in time, and whether it should have been."""
    is_right = done_s < host.now_ns / SECOND_NS + limit_s
    try:
        if uses_wait_for:
            await asyncio.wait_for(start(), limit_s)
        else:
            async with asyncio.timeout(limit_s):
                await start()
    except TimeoutError:
        return False, is_right
    return True, is_right


async def fidget():
    while True:
        await asyncio.sleep(0)


async def parent(host):
    choose, answers = host.random, []
    children = [(spawn(Call("child", (it,), lambda _: None)), it) for it in choose.choices(range(1, 12), k=5)]
    for _ in range(3):
        # Each round begins on a whole second, and each limit ends between two.
        host.now_ns += -host.now_ns % SECOND_NS
        limits = [choose.randrange(8) + 0.5 for _ in range(choose.randint(1, 4))]
        races = asyncio.gather(*(race(host, *work(choose, children, 2), it, choose.randrange(2)) for it in limits))
        for _ in range(choose.randrange(3)):
            await asyncio.sleep(0)
        busy_s = choose.choice([0, 3, 20])
        host.now_ns += busy_s * SECOND_NS
        # Time stands still while a task only yields, so all must have ended before one does that.
        spinner = asyncio.create_task(fidget()) if busy_s == 20 and choose.randrange(2) else None
        if spinner and not host.timers & host.ends.keys():
            spinner.cancel()
        answers += await races
        if spinner:
            spinner.cancel()
    return answers


def run(seed):
    host = Host(seed)
    for name in "spawn", "start_timer", "cancel", "monotonic_ns", "wait":
        setattr(_host, name, getattr(host, name))
    loop = _loop.new_loop()
    # A parent may return while some of its coroutines still wait.
    loop.call_exception_handler = lambda _context: None
    return loop.run_until_complete(parent(host)), host.calls


def main():
    counts = {False: 0, True: 0}
    for seed in range(SEEDS):
        answers, calls = run(seed)
        assert all(given == right for given, right in answers), (seed, answers)
        assert run(seed) == (answers, calls), f"seed {seed} does not repeat"
        for given, _ in answers:
            counts[given] += 1
    assert min(counts.values()) > SEEDS // 2, counts


if __name__ == "__main__":
    main()
