"""Calls a native task: gathers items into batches, and starts a command for each. `_runner` is the other end.

A batch succeeds even if some of its items fail, so that the others' results are reused. But a failure
may be bad luck, and is never reused. So the failed items run again in a *strict* batch, which fails if
any of them does. A batch that crashes is halved until the item that crashed it is alone. If an item
changes a global, the batch ends there, and each of the rest runs alone.

Items share their caches, whose keys are often paths. So in one batch, a path always has the same contents,
and an input that several items are given has the same path for each, though each has its own copy.
"""

from __future__ import annotations

import asyncio
import hashlib
import re
import sys
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from . import _beside, _host, _project, _values, _wire
from ._calls import Call
from ._commands import Output, command_call, ending_of, image_named
from ._errors import TaskError
from ._objects import FOLDER, Blob, File, Object, Tree, entries_of, nested
from ._tasks import NativeFunction

# This puts only the SDK's folder on `sys.path`, and runs its `__main__.py`.
PYTHON = ["python3", "-Bs", f"{_project.NATIVE_MOUNT}/.kiln/sdk"]
# With a fixed seed, a set has the same order in each run.
ENV = {"HOME": "/tmp", "USER": "kiln", "PYTHONHASHSEED": "0", "PYTHONUTF8": "1"}
# glibc would give each item's arrays back to the kernel, and fault them in again for the next. It raises
# these two thresholds as far by itself, but only after it has freed a block of 32 MiB.
ENV |= {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(64 << 20)}
# One item may be to blame for these, or fewer items may avoid them.
CRASHES = ("memory_limit", "time_limit", "write_limit", "misuse", "oversized_arguments")
NAMED_FAILURES = 10
FORWARDED_BYTES = 4 << 10


@dataclass(eq=False)
class Item:
    name: str | None
    # The arguments, as `_values.send_native` gave them.
    plain: list[Any]
    result: Any = None
    error: TaskError | None = None
    has_run: bool = False


class Crash(TaskError):
    """Python ended while it was working on an item."""


def call_once(function: NativeFunction[Any], arguments: dict[str, Any]) -> Call[Any]:
    plain = [_values.send_native(function.place(name), it, function.hint(name)) for name, it in arguments.items()]
    first = next(iter(arguments.values()), None)
    item = Item(first.path if isinstance(first, File) else None, plain)

    def finish(output: Output) -> Any:
        read_results(function, [item], output)
        if item.error:
            raise item.error
        return item.result

    return batch_call(function, [item], True, finish)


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
    shared = [_values.send_native(function.place(name), it, function.hint(name)) for name, it in others]
    place, hint = function.place(first), function.hint(first)
    items, keyed = [], []
    for index, value in enumerate(values):
        plain = _values.send_native(place, value, hint)
        items.append(Item(name_of(value, index), [plain, *shared]))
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

    agreeing, others = split_by_paths(items)
    if others:
        return await settle_apart(agreeing, others)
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
    failed = [it for it in items if it.error and not is_strict]
    await asyncio.gather(*(settle(function, [it], True) for it in items if not it.has_run))
    return failed


def split_by_paths(items: list[Item]) -> tuple[list[Item], list[Item]]:
    """The items that agree about which file is at each path, and the others."""
    known: dict[str, _host.Id] = {}
    agreeing, others = [], []
    for item in items:
        files = {it.name: it.object._id for it in reversed(_wire.mounted_in(item.plain)) if it.name}
        if all(known.get(path, id) == id for path, id in files.items()):
            known |= files
            agreeing.append(item)
        else:
            others.append(item)
    return agreeing, others


def batch_call(function: NativeFunction[Any], items: list[Item], is_strict: bool, finish: Any) -> Call[Any]:
    mounts: dict[str, Object] = {}
    numbers: dict[_host.Id, int] = {}
    copies = Counter[tuple[int, int]]()
    empty = Tree.from_paths({})

    def placed(plain: Any, index: int) -> Any:
        """A file goes at its own path in the item's folder, unless another has that path. Items share no mount."""
        if isinstance(plain, _wire.Mounted):
            path = mount = f"{_beside.WORK}/{index}/{plain.name}"
            if plain.name is None or mounts.get(path, plain.object)._id != plain.object._id:
                number = numbers.setdefault(plain.object._id, len(numbers))
                copies[index, number] += 1
                name = f"{number}-{copies[index, number]}" + (f"/{plain.name}" if plain.name else "")
                path, mount = f"{_beside.INPUTS}/item/{name}", f"{_beside.INPUTS}/{index}/{name}"
            mounts[mount] = plain.object
            return _wire.Mounted(plain.object, plain.name, path)
        return type(plain)(placed(it, index) for it in plain) if isinstance(plain, list | tuple) else plain

    request = [function.name, is_strict, [placed(item.plain, index) for index, item in enumerate(items)]]
    # The sandbox lists what was looked for only in a folder that is mounted.
    mounts[f"{_beside.WORK}/top"] = empty
    for index, each in enumerate(items):
        if not any(it.name for it in _wire.mounted_in(each.plain)):
            mounts[f"{_beside.WORK}/{index}"] = empty
    stdin = Blob.from_bytes(_wire.encode(request)[0])
    if _project.code is not None:
        mounts[_project.MOUNT] = mounts[_project.NATIVE_MOUNT] = Tree._held(_project.code)
    image, item = image_named(function.settings["image"]), items[0].name if len(items) == 1 else None
    # These are only for lists of tasks. An item's index is not among them, since it may change.
    names = [it.name for it in _wire.mounted_in(items[0].plain) if it.name][:1]
    words = [*PYTHON, *names, f"({len(items)} items)"] if len(items) > 1 else [*PYTHON, *names]
    settings = {**function.settings, "observes": True}
    return command_call(function.name, image, words, ENV, stdin, mounts, settings, finish, item)


def read_results(function: NativeFunction[Any], items: list[Item], output: Output) -> None:
    problems = wrong_looks(items, output)
    if None in problems:
        raise TaskError(function.name, "error", problems[None], [], items[0].name if len(items) == 1 else None)
    out = output.files.find("out")
    made = dict(entries_of(out._id)) if isinstance(out, Tree) else None
    if made is None or "results" not in made:
        # The runner makes `out` only once it has imported the task.
        kind = TaskError if made is None else Crash
        raise kind(function.name, "error", ending_of(output), [], items[0].name if len(items) == 1 else None)
    forward(output)
    place, hint = function.place("return"), function.hint_for_caller("return")
    failure, outcomes = _wire.decode((Blob._held(made["results"][1]).read_bytes(), [], []))
    if failure:
        raise TaskError(function.name, "error", failure[0], failure[1:])
    for index, (item, (lines, value, names)) in enumerate(zip(items, outcomes, strict=False)):
        item.has_run = True
        if index in problems:
            lines = [problems[index], *(lines or [])[1:]]
        item.error = TaskError(function.name, "error", lines[0], lines[1:], item.name) if lines else None
        if not lines and value is None:
            item.result = Tree._unmade(nested((path, made[f"{index}.{n}"]) for n, path in enumerate(names)))
        elif not lines:
            objects = [(made[name][1], int(made[name][0] == FOLDER)) for name in names]
            item.result = _values.receive(place, _wire.decode((value, objects, [])), hint)


def wrong_looks(items: list[Item], output: Output) -> dict[int | None, str]:
    """What `_beside` finds wrong, by the index of the item that did it, or by None if that is not known."""
    observed = output._observed.read_bytes() if output._observed else b""
    problems: dict[int | None, str] = {}
    # "From other clients" in docs/native.md has the format.
    for letter, raw in re.findall(rb"\0([ml])((?:project|work)(?:/[^\0]*)?)(?=\0)", observed):
        path = "/" + raw.decode()
        folder, _, inside = path.removeprefix(f"{_beside.WORK}/").partition("/")
        index = int(folder) if folder.isdecimal() and int(folder) < len(items) else None
        problem = _beside.problem_with(path, letter == b"l")
        if not problem and index is not None and inside:
            problem = missed_neighbour(items[index], inside, letter == b"l")
        if problem:
            problems.setdefault(index, problem)
    return problems


def missed_neighbour(item: Item, path: str, is_listing: bool) -> str | None:
    """Says so if the tree that an input came from has what the item did not find, at `path` or in that folder."""
    inputs = {it.name: getattr(it.object, "_origin", (None, None)) for it in _wire.mounted_in(item.plain) if it.name}
    for tree in {id(tree): tree for name, (tree, at) in inputs.items() if tree and at == name}.values():
        found = tree.find(path)
        missed = [path] if found and not is_listing else []
        if is_listing and isinstance(found, Tree):
            given = {it.removeprefix(f"{path}/").partition("/")[0] for it in inputs if it.startswith(f"{path}/")}
            missed = [f"{path}/{name}" for name, _ in entries_of(found._id) if name not in given]
        if missed:
            return (
                f"the task missed `{missed[0]}`, which is in its input's tree. A `File` arrives alone, "
                "so pass that file or the tree as an argument too; for scratch files use `tempfile`"
            )
    return None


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
