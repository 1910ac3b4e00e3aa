"""Calls a native task: gathers items into batches, and starts a command for each. `_runner` is the other end.

A batch succeeds even if some of its items fail, so that the others' results are reused. But a failure
may be bad luck, and is never reused. So the failed items run again in a *strict* batch, which fails if
any of them does. A batch that exceeds a limit is halved until the item to blame is alone. If an item changes
a file that the others could see, the batch ends there, and each of the rest runs alone.
"""

from __future__ import annotations

import asyncio
import functools
import hashlib
import sys
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

from . import _home, _looks, _project, _values, _wire
from ._calls import Call
from ._commands import Output, command_call, ending_of, image_named
from ._errors import TaskError
from ._objects import FOLDER, Blob, File, Object, Tree, entries_of, nested
from ._strays import misplaced_output
from ._tasks import NativeFunction
from ._watch import INPUTS, MOUNT, NATIVE_MOUNT, RESULTS, SDK, WORK

# This puts only the SDK's folder on `sys.path`, and runs its `__main__.py`.
PYTHON = ["python3", "-Bs", SDK]
# With a fixed seed, a set has the same order in each run.
ENV = {"HOME": "/tmp", "PYTHONHASHSEED": "0", "PYTHONUTF8": "1"}
ENV |= {"KILN_IN_TASK": "1", "PYTHONDONTWRITEBYTECODE": "1"}
# glibc would give each item's arrays back to the kernel, and fault them in again for the next. It raises
# these two thresholds as far by itself, but only after it has freed a block of 32 MiB.
ENV |= {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(64 << 20)}
# One item may be to blame for these, or fewer items may avoid them.
CRASHES = ("memory_limit", "time_limit", "write_limit", "misuse", "oversized_arguments")
# The blobs of `File`s are read here, where no task writes.
SOURCES = "/.kiln-files"
NAMED_FAILURES = 10
FORWARDED_BYTES = 4 << 10


@dataclass(eq=False)
class Item:
    name: str | None
    # Each argument's name, and what `_values.send_native` gave for it.
    plain: list[tuple[str, Any]]
    retries_left: int = 0
    # Its files and folders, as its last batch placed them.
    inputs: list[_wire.Mounted] = field(default_factory=list)
    result: Any = None
    error: TaskError | None = None
    has_run: bool = False


class Crash(TaskError):
    """The whole batch ended while it was working on an item."""


def call_once(function: NativeFunction[Any], arguments: dict[str, Any]) -> Call[Any]:
    first = next(iter(arguments.values()), None)
    item = Item(first.path if isinstance(first, File) else None, sent(function, arguments.items()))

    def finish(output: Output) -> Any:
        read_results(function, [item], output)
        if item.error:
            raise item.error
        return item.result

    call = batch_call(function, [item], True, finish)
    call._retries = function.settings["retries"]
    return call


def sent(function: NativeFunction[Any], arguments: Iterable[tuple[str, Any]]) -> list[tuple[str, Any]]:
    return [(name, _values.send_native(function.place(name), it, function.hint(name))) for name, it in arguments]


async def call_for_each(
    function: NativeFunction[Any],
    values: Iterable[Any],
    args: tuple[Any, ...],
    keywords: dict[str, Any],
    return_exceptions: bool,
) -> list[Any]:
    if isinstance(values, str | bytes | Object | File):
        raise TypeError(f"`map` takes a list, such as `tree.glob('**/*.png')`, not one {type(values).__name__}")
    if isinstance(values, Mapping):
        if not all(isinstance(it, Blob) for it in values.values()):
            raise TypeError("a dict for `map` has blobs by their paths, as `tree.files()` gives; otherwise pass a list")
        values = [File(path, blob) for path, blob in values.items()]
    (first, _), *others = function.bind((None, *args), keywords).items()
    shared = sent(function, others)
    place, hint = function.place(first), function.hint(first)
    items, keyed = [], []
    for index, value in enumerate(values):
        plain = _values.send_native(place, value, hint)
        items.append(Item(name_of(value, index), [(first, plain), *shared], function.settings["retries"]))
        keyed.append((key_of(plain), items[-1]))
    await settle_all(function, batches(keyed, function.settings["batch"], 0))
    errors = [it.error for it in items if it.error]
    if errors and not return_exceptions:
        raise summary(function, errors, len(items))
    return [it.error or it.result for it in items]


def name_of(value: Any, index: int) -> str:
    if isinstance(value, File):
        return value.path
    return f"item {index}" if isinstance(value, Object) else f"item {index}, {value!r:.80}"


def key_of(plain: Any) -> int:
    """A number for an item that stays the same when a file in it is edited."""

    def steady(it: Any) -> Any:
        if isinstance(it, _wire.Mounted):
            return it.name or str(it.object)
        return [steady(part) for part in it] if isinstance(it, list | tuple) else it

    return int.from_bytes(hashlib.sha1(repr(steady(plain)).encode()).digest()[:8])


def batches(keyed: list[tuple[int, Item]], size: int, bit: int) -> list[list[Item]]:
    """Halves the items by their keys' bits until each part is small enough. So a new item disturbs only its own part."""
    if len(keyed) <= size or bit == 64:
        items = [item for _, item in sorted(keyed, key=lambda it: it[0])]
        return [items[at : at + size] for at in range(0, len(items), size)]
    halves = [[it for it in keyed if it[0] >> bit & 1 == side] for side in (0, 1)]
    return [batch for half in halves for batch in batches(half, size, bit + 1)]


async def settle_all(function: NativeFunction[Any], batches: list[list[Item]]) -> None:
    """Gives each item its result or its error."""
    size, doubtful, unsettled_count = function.settings["batch"], list[Item](), len(batches)

    async def settle_batch(items: list[Item]) -> None:
        nonlocal unsettled_count
        failed = await settle(function, items, function.settings["cache"] is False)
        doubtful.extend(failed)
        unsettled_count -= 1
        # Failed items share a Python, which runs beside the last batch. After an edit, that is the edited one.
        while len(doubtful) >= size or (doubtful and unsettled_count <= 1):
            group.create_task(settle(function, doubtful[:size], True))
            del doubtful[:size]

    async with asyncio.TaskGroup() as group:
        for batch in batches:
            group.create_task(settle_batch(batch))


async def settle(function: NativeFunction[Any], items: list[Item], is_strict: bool) -> list[Item]:
    """Runs a batch, and gives the items whose errors may have been reused."""

    async def settle_apart(*parts: list[Item]) -> list[Item]:
        failures = await asyncio.gather(*(settle(function, it, is_strict) for it in parts))
        return [it for part in failures for it in part]

    is_strict = is_strict or len(items) == 1
    for item in items:
        item.has_run = False
    try:
        await batch_call(function, items, is_strict, lambda output: read_results(function, items, output))
    except TaskError as error:
        if len(items) > 1 and (isinstance(error, Crash) or error.code in CRASHES):
            middle = len(items) // 2
            return await settle_apart(items[:middle], items[middle:])
        for item in items:
            item.error = TaskError(function.name, error.code, error.message, error.backtrace, item.name)
        return []
    failed = [it for it in items if it.has_run and it.error]
    again = [it for it in failed if is_strict and it.retries_left]
    for item in again:
        item.retries_left -= 1
    later = [[it] for it in items if not it.has_run] + [again] * bool(again)
    await asyncio.gather(*(settle(function, it, True) for it in later))
    return [] if is_strict else failed


def batch_call(function: NativeFunction[Any], items: list[Item], is_strict: bool, finish: Any) -> Call[Any]:
    mounts: dict[str, Object] = {}
    empty = Tree.from_paths({})

    def placed(plain: Any, index: int) -> Any:
        """A file goes at its own path in the item's folder, unless another has that path. Items share no mount."""
        if not isinstance(plain, _wire.Mounted):
            return type(plain)(placed(it, index) for it in plain) if isinstance(plain, list | tuple) else plain
        inputs = items[index].inputs
        path = mount = f"{WORK}/{index}/{plain.name}"
        if plain.name is None or mounts.get(path, plain.object)._id != plain.object._id:
            name = f"{len(inputs)}/{plain.name}" if plain.name else len(inputs)
            path, mount = f"{INPUTS}/item/{name}", f"{INPUTS}/{index}/{name}"
        source = f"{SOURCES}/{index}-{len(inputs)}" if plain.is_file else None
        mounts.update(dict.fromkeys([mount, source or mount], plain.object))
        inputs.append(_wire.Mounted(plain.object, plain.name, path, source))
        inputs[-1].mount = mount
        return inputs[-1]

    for each in items:
        each.inputs = []
    request = [function.name, is_strict, [placed(item.plain, index) for index, item in enumerate(items)]]
    for index, each in enumerate(items):
        if not any(it.name for it in each.inputs):
            mounts[f"{WORK}/{index}"] = empty
    stdin = Blob.from_bytes(_wire.encode(request)[0])
    if _project.code is not None:
        mounts[MOUNT] = mounts[NATIVE_MOUNT] = Tree._held(_project.code)
    image, item = image_named(function.settings["image"]), items[0].name if len(items) == 1 else None
    mounts |= dict.fromkeys(watched_folders(function.settings["image"]), empty)
    # These are only for lists of tasks. An item's index is not among them, since it may change.
    names = [it.name for it in items[0].inputs if it.name][:1]
    words = [*PYTHON, *names, f"({len(items)} items)"] if len(items) > 1 else [*PYTHON, *names]
    settings = {**function.settings, "observes": True}
    return command_call(function.name, image, words, ENV, stdin, mounts, settings, finish, item)


@functools.cache
def watched_folders(image: str) -> list[str]:
    """The sandbox notes only the first missing name of a path. These are there, empty, so that it notes the last."""
    return [it for it in _home.quoted_system_folders() if it.split("/")[1] not in image_named(image)]


def read_results(function: NativeFunction[Any], items: list[Item], output: Output) -> None:
    only = items[0].name if len(items) == 1 else None
    out = output.files.find(RESULTS[1:])
    made = dict(entries_of(out._id)) if isinstance(out, Tree) else None
    if made is None or "results" not in made:
        # The runner makes that folder just before it starts the first item.
        raise (TaskError if made is None else Crash)(function.name, "error", ending_of(output), [], only)
    forward(output)
    place, hint = function.place("return"), function.hint_for_caller("return")
    outcomes = _wire.decode((Blob._held(made["results"][1]).read_bytes(), [], []))
    inputs, notes = [it.inputs for it in items], [it[-1] for it in outcomes]
    problems: dict[int | None, str] = {}
    if output._observed:
        watched = watched_folders(function.settings["image"])
        problems = _looks.wrong_looks(inputs, notes, output._observed.read_bytes(), watched)
    elif _project.is_in_test:
        problems = _looks.wrong_looks_in_test(inputs, notes)
    if None in problems:
        raise TaskError(function.name, "error", problems[None], [], only)
    has_left = function.out and (WORK[1:] in output.files or INPUTS[1:] in output.files)
    for index, (item, (lines, value, names, is_out_empty, _)) in enumerate(zip(items, outcomes, strict=False)):
        item.has_run = True
        problem = problems.get(index)
        if has_left and not (lines or problem):
            problem = misplaced_output(item.inputs, index, output.files, is_out_empty)
        if problem:
            lines = [problem, *(lines or [])[1:]]
        item.error = TaskError(function.name, "error", lines[0], lines[1:], item.name) if lines else None
        if not lines and value is None:
            item.result = Tree._unmade(nested((path, made[f"{index}.{n}"]) for n, path in enumerate(names)))
        elif not lines:
            objects = [(made[name][1], int(made[name][0] == FOLDER)) for name in names]
            item.result = _values.receive(place, _wire.decode((value, objects, [])), hint)


def forward(output: Output) -> None:
    """Copies the start of what a batch printed to the caller's log."""
    # A failed batch's standard error repeats the errors that the caller is given.
    for stream in (output.stdout, output.stderr) if output.code == 0 else (output.stdout,):
        if text := stream.read_bytes(0, FORWARDED_BYTES):
            print(text.decode(errors="replace").rstrip("\n"), file=sys.stderr)


def summary(function: NativeFunction[Any], errors: list[TaskError], total: int) -> TaskError:
    first, *rest = errors
    if not rest:
        return first
    names = ", ".join(str(it.item) for it in rest[:NAMED_FAILURES]) + (", ..." if rest[NAMED_FAILURES:] else "")
    message = f"{first.message}\n{len(errors)} of {total} items failed; the others are {names}"
    return TaskError(function.name, first.code, message, first.backtrace, first.item)
