"""Runs one batch of a native task, in the user's own Python. `_native` is the other end.

The request is on standard input, and each item has a working folder in `_beside.WORK`. It leaves the objects
in each item's result under `/out`, and the values and errors in `/out/results`.
"""

from __future__ import annotations

import contextlib
import faulthandler
import gc
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from . import _outside, _project, _values, _wire
from ._beside import INPUTS, WORK
from ._errors import report
from ._objects import Object, Tree
from ._tasks import NativeFunction

MAX_LIFTED = 32


def main() -> None:
    # A crash in a package then shows the Python lines that led to it.
    faulthandler.enable()
    _project.install()
    _outside.is_native = True
    # Some code finds its data files from here.
    sys.argv[:] = [f"{_project.MOUNT}/task"]
    sys.exit(run_batch(sys.stdin.buffer.read(), "", start_collecting))


def start_collecting() -> None:
    """`native_sdk` in crates/python/src/images.rs turns the collector off, since imports leave little garbage."""
    gc.freeze()
    gc.enable()


def run_batch(request: bytes, root: str, on_imported: Callable[[], None] = lambda: None) -> int:
    """Gives the exit code. `root` is a folder that stands for `/`, or is empty."""
    name, is_strict, items = _wire.decode((request, [], []))
    failure, outcomes = None, []
    os.chdir(f"{root}{WORK}/top")
    try:
        function = _project.defined(name)
        if not isinstance(function, NativeFunction):
            raise LookupError(f"`{name}` is not a function under `@kiln.task(image=...)`")
    except BaseException as error:
        failure = report(error)
    on_imported()
    os.mkdir(f"{root}/out")
    if failure is None:
        assert isinstance(function, NativeFunction)
        outcomes = run_items(function, items, root)
    Path(f"{root}/out/results").write_bytes(_wire.encode([failure, outcomes])[0])
    errors = [failure] if failure else [lines for lines, *_ in outcomes if lines and is_strict]
    for lines in errors:
        print(*lines, sep="\n    at ", file=sys.stderr)
    return int(bool(errors))


def run_items(function: NativeFunction[Any], items: list[list[Any]], root: str) -> list[list[Any]]:
    """Stops after an item that has changed what the next would start with."""
    if len(items) == 1 or not _project.is_in_task:
        return [run_item(function, index, plain, root) for index, plain in enumerate(items)]
    from ._state import Baseline

    baseline, outcomes = Baseline(), list[list[Any]]()
    for index, plain in enumerate(items):
        if index and (changed := baseline.changed()):
            advice = "use `functools.cache` for what is loaded once, and `tempfile` for scratch files"
            print(f"`{function.name}` changed {changed}, so each item runs in a Python of its own; {advice}")
            break
        outcomes.append(run_item(function, index, plain, root))
    return outcomes


def run_item(function: NativeFunction[Any], index: int, plain: list[Any], root: str) -> list[Any]:
    """Gives the lines of its error, or else its encoded result and the names of the objects in that.

    If its result is a folder whose files were lifted, it gives their paths and no value.
    """
    folder, out = f"{root}{WORK}/{index}", f"{root}/out/{index}"
    try:
        mounted = _wire.mounted_in(plain)
        if any(it.path.startswith(INPUTS) for it in mounted):
            link = Path(f"{root}{INPUTS}/item")
            link.unlink(missing_ok=True)
            link.symlink_to(str(index))
        for it in mounted:
            it.open(root, folder)
        os.chdir(folder)
        bound = function.whole_signature.bind_partial()
        for name, it in zip(function.signature.parameters, plain, strict=True):
            bound.arguments[name] = _values.receive(function.place(name), it, function.hint(name))
        # So `out / png.with_suffix(".dds")` can be written at once.
        prepared = {os.path.dirname(it.name) for it in mounted if it.name and function.out} - {""}
        if function.out:
            bound.arguments[function.out] = Path(out)
            os.mkdir(out)
            for path in prepared:
                os.makedirs(f"{out}/{path}", exist_ok=True)
        result = function.function(*bound.args, **bound.kwargs)
        remove_if_empty(out, prepared)
        return [None, *store(function, result, out)]
    except KeyboardInterrupt:
        raise
    except BaseException as error:
        return [report(error), None, None]


def remove_if_empty(out: str, folders: set[str]) -> None:
    for path in sorted(folders, reverse=True):
        with contextlib.suppress(OSError):
            while path:
                os.rmdir(f"{out}/{path}")
                path = os.path.dirname(path)


def lift_files(out: str) -> list[str]:
    """Moves a few files up beside their folder, so that the caller lists one folder for the whole batch."""
    levels = list(os.walk(out, topdown=False))
    files = sorted(f"{folder}/{name}" for folder, _, names in levels for name in names)
    has_other = any(
        not folders + names or any(os.path.islink(f"{top}/{it}") for it in folders) for top, folders, names in levels
    )
    # A name that is not UTF-8 is left for the sandbox to refuse.
    if has_other or len(files) > MAX_LIFTED or not all(it.isprintable() for it in files):
        return []
    for number, file in enumerate(files):
        os.rename(file, f"{out}.{number}")
    for folder, *_ in levels:
        os.rmdir(folder)
    return [it.removeprefix(out + "/") for it in files]


def store(function: NativeFunction[Any], result: Any, out: str) -> tuple[bytes | None, list[str]]:
    if function.gives_out:
        if result is not None:
            raise TypeError(
                f"`{function.name}` returned a value, and its callers get its `kiln.Out` folder; to give them both, "
                "add a type hint such as `-> tuple[int, kiln.Tree]`, and return `kiln.Tree.from_path(out)` too"
            )
        if paths := lift_files(out):
            return None, paths
        return _wire.encode(Tree._held(out))[0], [os.path.basename(out)]
    plain = _values.send(function.place("return"), result, function.hint("return"))
    value, ids, _ = _wire.encode(plain)
    names = [f"{os.path.basename(out)}.{number}" for number in range(len(ids))]
    for name, id in zip(names, ids, strict=True):
        Object._held(id).download(f"{os.path.dirname(out)}/{name}")
    return value, names
