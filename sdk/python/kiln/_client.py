"""Submits jobs from a script or a notebook.

    job = kiln.connect().submit(build, Path("art"))
    job.result().download("out")

Each call runs the `kiln` program, through `_program`.
"""

from __future__ import annotations

import copy
import inspect
import json
import os
import subprocess
import sys
import tempfile
import typing
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path, PurePath
from typing import Any, Generic, TypeVar

from . import _outside, _program, _project, _values, _wire
from ._errors import TaskError
from ._objects import Blob, File, Tree, whole_path
from ._program import ClientError, Stored
from ._tasks import Function, file_version

T = TypeVar("T")


def connect(
    cluster: str | os.PathLike[str] | None = None, *, credential: str | os.PathLike[str] | None = None
) -> Client:
    """A client of the cluster in this folder, or else in `$KILN_CLUSTER`, or else of the one that `kiln run` starts."""
    if _project.is_in_task:
        raise RuntimeError(
            'each task imports this file, and cannot connect; put this under `if __name__ == "__main__":`'
        )
    places = {"cluster": cluster, "credential": credential}
    return Client([_program.program(), *flags({name: it and whole_path(it) for name, it in places.items()})])


class Client:
    """What `kiln.connect` gives."""

    def __init__(self, words: list[str]) -> None:
        self._words = words
        self._options: dict[str, object] = {}

    def options(self, **options: object) -> Client:
        """A client whose jobs have these options of `kiln submit`, as in `options(name="nightly", no_cache=True)`.

        Each replaces this client's option of the same name, and `False` or `None` removes it.
        """
        client = copy.copy(self)
        client._options = self._options | {name.replace("-", "_"): copy.copy(it) for name, it in options.items()}
        return client

    def submit(self, function: Function[T], /, *args: Any, **keywords: Any) -> Job[T]:
        """Starts a job, which goes on even if this process ends. A `Path` for a `Blob` or a `Tree` is uploaded."""
        if not isinstance(function, Function):
            raise TypeError(
                "`submit` takes a function under `@kiln.task`, and then its arguments: `submit(build, art)`"
            )
        if function.file_version is None:
            raise TypeError(
                f"`{function.name}` is not in a file, where the cluster could find it; "
                "in a notebook, begin its cell with `%%writefile pipeline.py`, and import it from there"
            )
        folder, module, file = project_of(function)
        if file_version(function.function) != function.file_version:
            raise RuntimeError(f"{file} has changed since it was imported; reload it, as with `importlib.reload`")
        value, objects, _ = function.encode(arguments_from_outside(function, args, keywords, Unsent))
        declaration = {**function.declaration, "name": f"{module}.{function.function.__name__}"}
        spool = _program.Spool()
        request = {
            "folder": str(folder),
            "script": str(file),
            "declaration": json.dumps(declaration),
            "import_folders": [os.path.abspath(it) for it in sys.path],
            "reserved_names": [*sys.stdlib_module_names, "kiln"],
            "value": value.hex(),
            "objects": [it.path if isinstance(it, Unsent) else spool.describe(it) for it in objects],
        }
        reply = _program.ask(self._words, ["submit", *flags(self._options)], request, spool)
        return Job(self, reply["job"], function)

    def job(self, id: str, function: Function[T] | None = None) -> Job[T]:
        """The job that has this id, or that has this name now. Given its function, its result has that type."""
        return Job(self, self._run(["python-client", "find", id])["job"], function)

    def _run(self, words: list[str], timeout_s: float | None = None) -> Any:
        return _program.run([*self._words, "--json", *words], timeout_s=timeout_s)


class Job(Generic[T]):
    """A job in a cluster."""

    def __init__(self, client: Client, id: str, function: Function[T] | None) -> None:
        self.id = id
        """What `kiln join`, `kiln tasks` and `Client.job` take."""
        self._client = client
        self._function = function
        self._ending: Any = None

    def __repr__(self) -> str:
        return f"<kiln.Job {self.id}>"

    def wait(self, timeout_s: float | None = None) -> typing.Literal["succeeded", "failed", "cancelled"]:
        """Waits for it to end, and says how it did. After `timeout_s` this raises TimeoutError."""
        self._ending = self._ending or self._client._run(["python-client", "join", self.id], timeout_s=timeout_s)
        return self._ending["state"]  # type: ignore[no-any-return]

    def result(self, timeout_s: float | None = None) -> T:
        """Waits for its result. If it fails or is cancelled, this raises `TaskError`."""
        ending = self._success(timeout_s)
        objects = [Stored(self._client._words, it, it, "") for it in ending["objects"]]
        received = (bytes.fromhex(ending["value"]), [(it, int(it.is_tree)) for it in objects], list[int]())
        if self._function:
            return self._function.decode(received)
        return _values.receive("the result", _wire.decode(received), Any)  # type: ignore[no-any-return]

    def published(self, timeout_s: float | None = None) -> dict[str, Blob | Tree]:
        """Waits likewise, and gives what it published, by name."""
        handles = self._success(timeout_s)["published"]
        stored = {name: Stored(self._client._words, it, it, "") for name, it in handles.items()}
        return {name: Tree._held(it) if it.is_tree else Blob._held(it) for name, it in stored.items()}

    def cancel(self) -> None:
        """Cancels it, and returns once nothing more of it will start."""
        self._client._run(["cancel", self.id])

    def logs(self, follow: bool = False) -> Iterator[str]:
        """The lines that its tasks have printed. With `follow`, they come until the job ends."""
        command = [*self._client._words, "logs", self.id, *["--follow"] * follow]
        with (
            tempfile.TemporaryFile("w+", encoding="utf-8") as errors,
            subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=errors, encoding="utf-8", errors="replace"
            ) as running,
        ):
            assert running.stdout
            try:
                yield from (line.removesuffix("\n") for line in running.stdout)
                if running.wait() != 0:
                    errors.seek(0)
                    raise ClientError("other", errors.read().strip())
            finally:
                running.kill()

    def _success(self, timeout_s: float | None) -> Any:
        if self.wait(timeout_s) != "succeeded":
            raise TaskError(self._function.name if self._function else self.id, *self._ending["failure"])
        return self._ending


class Unsent(_outside.Held):
    """A path that `submit` uploads before it returns. So it needs no snapshot, and an index saves reading it."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.is_tree = os.path.isdir(path)


def flags(options: Mapping[str, object]) -> list[str]:
    words = []
    for name, given in options.items():
        flag = "--" + name.replace("_", "-")
        for it in given if isinstance(given, list | tuple) else [given]:
            words += [] if it is None or it is False else [flag if it is True else f"{flag}={it}"]
    return words


def project_of(function: Function[Any]) -> tuple[Path, str, Path]:
    """The folder in which a task's imports are found, its module's name there, and its file."""
    file = Path(inspect.unwrap(function.function).__code__.co_filename).absolute()
    spec = getattr(sys.modules.get(function.function.__module__), "__spec__", None)
    # A script has no spec.
    module = spec.name if spec else file.stem
    return file.parents[module.count(".") + (file.stem == "__init__")], module, file


def arguments_from_outside(
    function: Function[Any], args: tuple[Any, ...], keywords: dict[str, Any], hold: Callable[[str], _outside.Held]
) -> dict[str, Any]:
    given = function.bind(args, keywords)
    return {name: opened(it, function.hint_for_caller(name), hold) for name, it in given.items()}


def opened(value: Any, hint: Any, hold: Callable[[str], _outside.Held]) -> Any:
    """Turns each path that stands where the hint has a `Blob`, a `Tree` or a `File` into one."""
    kind, args = _values.unwrap(hint)
    choices = [_values.unwrap(it) for it in args] if kind is typing.Union else [(kind, args)]
    kinds = [it for it, _ in choices]
    is_path = isinstance(value, PurePath) or (isinstance(value, str) and str not in kinds)
    if is_path and {Blob, Tree, File} & set(kinds):
        os.stat(value)
        held = hold(whole_path(value))
        if held.is_tree:
            return Tree._held(held)
        return File(Path(value).name, Blob._held(held)) if File in kinds else Blob._held(held)
    for kind, args in choices:
        if type(value) is dict and kind in _values.MAPPINGS and args:
            return {key: opened(it, args[1], hold) for key, it in value.items()}
        if type(value) is tuple and kind is tuple and len(args) == len(value) and ... not in args:
            return tuple(opened(*it, hold) for it in zip(value, args, strict=True))
        if type(value) in (list, tuple) and (kind is tuple or kind in _values.COLLECTIONS) and args:
            return type(value)(opened(it, args[0], hold) for it in value)
    return value
