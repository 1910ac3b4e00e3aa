"""Runs one item of a native task, in a process that `_runner` has forked for it."""

from __future__ import annotations

import atexit
import contextlib
import gc
import io
import itertools
import marshal
import os
import sys
from collections.abc import Iterable
from pathlib import PosixPath
from typing import Any, NoReturn, Self

from . import _project, _values, _wire
from ._errors import report
from ._objects import Object, Tree
from ._preload import is_plain, reseed
from ._tasks import NativeFunction
from ._watch import INPUTS, ITEM, WORK

ONE_TREE = _wire.encode(Tree._held(None))[0]
# The lines of its error, its value unless that is `out`, the number of objects in that, and `OutPath.made` or None.
Outcome = tuple[list[str] | None, bytes | None, int, list[str] | None]


class OutPath(PosixPath):
    """`out`, and the paths that come from it. It starts empty, yet `out / png` can be written at once."""

    top = ""
    inputs = INPUTS + "/"
    # The folders of the item's files. Each is made when a path inside it is first spelled.
    wanted: set[str] = set()
    # Those that were, and that the task has not asked for itself. They are removed if they stay empty.
    made: list[str] = []

    def joinpath(self, *parts: Any) -> Self:
        joined = super().joinpath(*parts)
        if str(joined).startswith(self.inputs):
            raise ValueError(
                f"{joined} is an input's absolute path, so joining it to `out` would leave `out`; use its `name`, "
                "or `relative_to`"
            )
        folder = os.path.dirname(joined).removeprefix(self.top + "/")
        missing = []
        while joined.is_absolute() and folder in self.wanted and not os.path.lexists(f"{self.top}/{folder}"):
            missing.append(folder)
            folder = os.path.dirname(folder)
        for it in reversed(missing):
            with contextlib.suppress(OSError):
                os.mkdir(f"{self.top}/{it}")
                self.made.append(it)
        return joined

    def __truediv__(self, part: Any) -> Self:
        return self.joinpath(part) if isinstance(part, str | os.PathLike) else NotImplemented

    def mkdir(self, mode: int = 0o777, parents: bool = False, exist_ok: bool = False) -> None:
        if is_made := (folder := str(self).removeprefix(self.top + "/")) in self.made:
            self.made.remove(folder)
        super().mkdir(mode, parents, exist_ok or is_made)


def run(name: str, root: str, index: int, plain: Any, result: int) -> NoReturn:
    """Writes its `Outcome` to the descriptor `result`, and exits."""
    process, last_module, descriptors = os.getpid(), next(reversed(sys.modules)), os.listdir("/proc/self/fd")
    reseed()
    outcome: Outcome
    try:
        outcome = call(name, root, index, plain)
    except BaseException as error:
        if os.getpid() != process:
            raise
        outcome = report(error), None, 0, None
    # Python does these two things first when it exits.
    if threading := sys.modules.get("threading"):
        threading._shutdown()
    atexit._run_exitfuncs()
    if os.getpid() == process:
        with io.FileIO(result, "w", closefd=False) as file:
            file.write(marshal.dumps(outcome))
    if has_more_to_finish(imported_after(last_module), descriptors):
        sys.exit(0)
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(0)


def imported_after(module: str) -> list[str]:
    """A set of all the modules' names would write to each name's page, which a forked process must then copy."""
    return list(itertools.takewhile(module.__ne__, reversed(sys.modules)))


def has_more_to_finish(modules: list[str], descriptors: list[str]) -> bool:
    """Whether the rest of Python's exit could do more than free memory. That takes 20 ms with numpy."""
    # The collector lists only the objects that were made since the fork.
    return (
        os.listdir("/proc/self/fd") != descriptors
        or (sys.stdout, sys.stderr) != (sys.__stdout__, sys.__stderr__)
        or sys.stdout.closed
        or sys.stderr.closed
        or not all(is_plain(it) or _project.is_own(sys.modules[it]) for it in modules)
        or any(has_finalizer(it) for it in gc.get_objects() if hasattr(type(it), "__del__"))
    )


def has_finalizer(it: object) -> bool:
    return not (type(it).__module__ == "_io" and getattr(it, "closed", False))


def call(name: str, root: str, index: int, plain: Any) -> Outcome:
    folder, out = f"{root}{WORK}/{index}", f"{root}{ITEM}/out"
    mounted = _wire.mounted_in(plain)
    for it in mounted:
        it.open(root, folder)
    os.chdir(folder)
    last_module = next(reversed(sys.modules))
    function = _project.defined(name)
    for module in filter(_project.is_own, [sys.modules[it] for it in imported_after(last_module)]):
        _values.remember_classes(vars(module).values())
    if not isinstance(function, NativeFunction):
        raise LookupError(f"`{name}` is not a function under `@kiln.task(image=...)`")
    bound = function.whole_signature.bind_partial()
    for key, it in plain:
        bound.arguments[key] = _values.receive(function.place(key), it, function.hint(key))
    if function.out:
        os.mkdir(out)
        OutPath.top, OutPath.inputs = out, f"{root}{INPUTS}/"
        OutPath.wanted = {str(up) for it in mounted if it.name for up in PosixPath(it.name).parents} - {"."}
        bound.arguments[function.out] = OutPath(out)
    result = function.function(*bound.args, **bound.kwargs)
    made = OutPath.made if function.out else None
    if function.gives_out:
        if result is not None:
            raise TypeError(
                f"`{function.name}` returned a value, and its callers get its `kiln.Out` folder; to give them both, "
                "add a type hint such as `-> tuple[int, kiln.Tree]`, and return `kiln.Tree.from_path(out)` too"
            )
        return None, None, 0, made
    value, ids, _ = _wire.encode(_values.send(function.place("return"), result, function.hint("return")))
    for number, id in enumerate(ids):
        Object._held(id).download(f"{root}{ITEM}/{number}")
    return None, value, len(ids), made


def remove_if_empty(out: str, folders: Iterable[str]) -> None:
    for path in sorted(folders, reverse=True):
        with contextlib.suppress(OSError):
            os.rmdir(f"{out}/{path}")
