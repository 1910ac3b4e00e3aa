"""`@kiln.task`, and the two kinds of function that it makes."""

from __future__ import annotations

import functools
import inspect
import os
from collections.abc import Awaitable, Callable, Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Generic, Literal, NewType, ParamSpec, TypeVar, get_args, overload

from . import _host, _project, _values, _wire
from ._errors import TaskError
from ._objects import Blob, Tree

if TYPE_CHECKING:
    from ._calls import Call

P = ParamSpec("P")
T = TypeVar("T")
Cap = Literal["spawn", "read", "write", "publish", "log", "clock", "native", "join"]
Cache = bool | Literal["shared"]
CAPS = get_args(Cap)
DEFAULT_BATCH = 50

Out = NewType("Out", Path)
"""The type hint of a native task's parameter that is an empty folder for its outputs. Callers leave it out."""


class Function(Generic[T]):
    """What both kinds of task have."""

    def __init__(self, function: Callable[..., Any], settings: dict[str, Any]) -> None:
        if function.__qualname__ != function.__name__:
            raise TypeError(
                f"the task `{function.__qualname__}` must be at the top level of its file, "
                "where another machine can find it"
            )
        self.function = function
        self.name = f"{function.__module__}.{function.__name__}"
        self.settings = settings
        kinds = {it.kind for it in self.whole_signature.parameters.values()}
        if kinds & {inspect.Parameter.VAR_POSITIONAL, inspect.Parameter.VAR_KEYWORD}:
            raise TypeError(f"the task `{self.name}` cannot take *args or **kwargs; take a list or a dict")
        self.file_version = None if _project.IS_WASM else file_version(function)
        if not _project.is_in_task:
            # A client's script has not reached its own work yet, so its classes are as a task will import them.
            _values.remember_classes_below(top_folder(function))
        functools.update_wrapper(self, function, updated=())  # type: ignore[arg-type]

    @functools.cached_property
    def whole_signature(self) -> inspect.Signature:
        return inspect.signature(self.function)

    @functools.cached_property
    def signature(self) -> inspect.Signature:
        """The parameters that a caller gives."""
        return self.whole_signature

    @functools.cached_property
    def declaration(self) -> dict[str, Any]:
        """What the host takes in place of a name, since the interpreter lists no tasks."""
        return {"name": self.name, **self.settings}

    def check_name(self) -> None:
        """A child finds its function by name, so it would run whichever has that name now."""
        if _project.defined(self.name) is not self:
            raise TypeError(
                f"`{self.name}` now names something other than this task; give each task a name of its own, "
                "and put `@kiln.task` above any other decorator"
            )

    def bind(self, args: tuple[Any, ...], keywords: Mapping[str, Any]) -> dict[str, Any]:
        """A call's arguments by name. The task itself computes its defaults, in its own Python."""
        self.check_name()
        try:
            bound = self.signature.bind(*args, **keywords)
        except TypeError as error:
            raise TypeError(f"`{self.name}`: {error}") from None
        return bound.arguments

    def hint(self, name: str) -> Any:
        return _values.hints_of(self.function).get(name, Any)

    def hint_for_caller(self, name: str) -> Any:
        """The type in which a parameter or the result passes between WebAssembly tasks."""
        return self.hint(name)

    def place(self, name: str) -> str:
        return f"in the result of `{self.name}`, value" if name == "return" else f"in a call of `{self.name}`, {name}"

    def encode(self, arguments: Mapping[str, Any]) -> _host.Sent:
        """They go as a list, or by name if one that has a default is left out before another."""
        plain = [_values.send_argument(self.place(it), arguments[it], self.hint_for_caller(it)) for it in arguments]
        has_gap = list(arguments) != list(self.signature.parameters)[: len(arguments)]
        sent = _wire.Map(zip(arguments, plain, strict=True)) if has_gap else plain
        return _wire.encode_arguments(sent, "native" in self.declaration["grants"] + self.declaration["caps"])

    def decode(self, result: _host.Received) -> T:
        plain = _wire.decode(result, is_from_task=True)
        value: T = _values.receive(self.place("return"), plain, self.hint_for_caller("return"))
        return value

    def start(self, bound: inspect.BoundArguments) -> Awaitable[T]:
        raise NotImplementedError

    async def run(self, args: _host.Received) -> _host.Sent:
        """Runs as this WebAssembly task. A caller may leave out arguments that have defaults."""
        plain, names = _wire.decode(args, is_from_task=True), self.signature.parameters
        is_named = isinstance(plain, _wire.Map)
        if not isinstance(plain, list) or len(plain) > len(names) or (is_named and dict(plain).keys() - names.keys()):
            raise TypeError(f"`{self.name}` takes {self.signature}, and was given other arguments")
        for tree in (id for id, is_tree in args[1] if is_tree):
            _project.know_tree(tree)
        bound = self.signature.bind_partial()
        for name, it in plain if is_named else zip(names, plain, strict=False):
            bound.arguments[name] = _values.receive(self.place(name), it, self.hint_for_caller(name))
        result = await self.start(bound)
        return _wire.encode(_values.send(self.place("return"), result, self.hint_for_caller("return")))


class TaskFunction(Function[T], Generic[P, T]):
    """An `async def` under `@kiln.task`. Calling it makes a `Call`, and runs nothing."""

    def __init__(self, function: Callable[P, Awaitable[T]], settings: dict[str, Any]) -> None:
        if not inspect.iscoroutinefunction(function):
            raise TypeError(
                f"`@kiln.task` goes on an `async def`, and {function!r} is not one; "
                'a plain `def` runs in your own Python, and needs `@kiln.task(image="NAME")`'
            )
        super().__init__(function, settings)

    def __call__(self, *args: P.args, **keywords: P.kwargs) -> Call[T]:
        return self.call(self.encode(self.bind(args, keywords)))

    def start(self, bound: inspect.BoundArguments) -> Awaitable[T]:
        started: Awaitable[T] = self.function(*bound.args, **bound.kwargs)
        return started

    @functools.cached_property
    def call(self) -> Callable[[_host.Sent], Call[T]]:
        import json

        from ._calls import Call

        declaration = json.dumps(self.declaration)
        return lambda args: Call(self.name, (declaration, args), self.decode)


class NativeFunction(Function[T]):
    """A plain `def` under `@kiln.task(image=...)`. Calling it makes a `Call`, and runs nothing."""

    def __init__(self, function: Callable[..., Any], settings: dict[str, Any]) -> None:
        if inspect.iscoroutinefunction(function) or inspect.isgeneratorfunction(function):
            raise TypeError("a task with an `image` is a plain `def`; only an `async def` task can await others")
        super().__init__(function, settings)

    @functools.cached_property
    def out(self) -> str | None:
        """The name of the parameter that is for outputs."""
        return next((it for it in self.whole_signature.parameters if self.hint(it) is Out), None)

    @functools.cached_property
    def signature(self) -> inspect.Signature:
        given = [it for it in self.whole_signature.parameters.values() if it.name != self.out]
        return self.whole_signature.replace(parameters=given)

    @functools.cached_property
    def declaration(self) -> dict[str, Any]:
        """A client or a Rust task calls it through a WebAssembly task, which only starts the command."""
        return {"name": self.name, "caps": ["spawn", "read", "write", "log"], "grants": ["native"]}

    @functools.cached_property
    def gives_out(self) -> bool:
        return self.out is not None and self.hint("return") in (Any, type(None))

    def hint_for_caller(self, name: str) -> Any:
        if name == "return":
            return Tree if self.gives_out else self.hint(name)
        return _values.with_objects_for_paths(self.hint(name))

    def __call__(self, *args: Any, **keywords: Any) -> Call[T]:
        from ._native import call_once

        return call_once(self, self.bind(args, keywords))

    def start(self, bound: inspect.BoundArguments) -> Awaitable[T]:
        return self(*bound.args, **bound.kwargs)

    @overload
    async def map(
        self,
        items: Iterable[Any] | Mapping[str, Blob],
        /,
        *args: Any,
        return_exceptions: Literal[False] = False,
        **keywords: Any,
    ) -> list[T]: ...
    @overload
    async def map(
        self, items: Iterable[Any] | Mapping[str, Blob], /, *args: Any, return_exceptions: bool, **keywords: Any
    ) -> list[T | TaskError]: ...
    async def map(self, items: Iterable[Any], /, *args: Any, return_exceptions: bool = False, **keywords: Any) -> Any:
        """Calls the function with each item as its first argument, in batches, and gives the results in order.

        If any item fails, this raises `TaskError` once all have run. With `return_exceptions`, an item's
        `TaskError` takes the place of its result instead.
        """
        from ._native import call_for_each

        return await call_for_each(self, items, args, keywords, return_exceptions)


def top_folder(function: Callable[..., Any]) -> str:
    file = Path(inspect.unwrap(function).__code__.co_filename).absolute()
    depth = function.__module__.count(".") + (file.stem == "__init__")
    return str(file.parents[min(depth, len(file.parents) - 1)])


def file_version(function: Callable[..., Any]) -> tuple[int, int] | None:
    """What tells a client that a task's file has been edited since it was imported. A notebook's cell has none."""
    try:
        status = os.stat(inspect.unwrap(function).__code__.co_filename)
    except OSError:
        return None
    return status.st_mtime_ns, status.st_size


class Decorator:
    """What `kiln.task(...)` gives."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self.settings = settings

    def __call__(self, function: Callable[P, Awaitable[T]]) -> TaskFunction[P, T]:
        return TaskFunction(function, self.settings)


class NativeDecorator:
    """What `kiln.task(image=...)` gives."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self.settings = settings

    @overload
    def __call__(self, function: Callable[..., None]) -> NativeFunction[Tree]: ...
    @overload
    def __call__(self, function: Callable[..., T]) -> NativeFunction[T]: ...
    def __call__(self, function: Callable[..., Any]) -> NativeFunction[Any]:
        return NativeFunction(function, self.settings)


@overload
def task(function: Callable[P, Awaitable[T]], /) -> TaskFunction[P, T]: ...
@overload
def task(
    *,
    caps: Iterable[Cap] = (),
    grants: Iterable[Cap] = (),
    cache: Cache = False,
    retries: int = 0,
    labels: Iterable[str] = (),
    memory_bytes: int | None = None,
    time_s: float | None = None,
) -> Decorator: ...
@overload
def task(
    *,
    image: str,
    cache: Cache = True,
    batch: int = DEFAULT_BATCH,
    cores: int = 1,
    retries: int = 0,
    labels: Iterable[str] = (),
    memory_bytes: int | None = None,
    time_s: float | None = None,
) -> NativeDecorator: ...
def task(function: Any = None, /, **settings: Any) -> Any:
    """Makes a function at the top level of a file into a task. docs/python.md has the settings."""
    is_native = "image" in settings
    own = ["image", "batch", "cores"] if is_native else ["caps", "grants"]
    known = [*own, "cache", "retries", "labels", "memory_bytes", "time_s"]
    for name in settings.keys() - known:
        raise TypeError(
            f"a task {'with' if is_native else 'without'} an `image` has no setting `{name}`; it has {', '.join(known)}"
        )
    decorator: Callable[[Any], Any]
    if is_native:
        decorator = NativeDecorator(native_settings(**settings))
    else:
        decorator = Decorator(wasm_settings(**settings))
    return decorator if function is None else decorator(function)


def wasm_settings(
    caps: Iterable[str] = (), grants: Iterable[str] = (), cache: Cache = False, **rest: Any
) -> dict[str, Any]:
    # Kiln sees all that a WebAssembly task does, so it shares each result that it can without being told.
    is_cached = checked_cache(cache) is not False
    return {
        "caps": names("caps", caps, CAPS),
        "grants": names("grants", grants, CAPS),
        "cache": is_cached,
        **limits(**rest),
    }


def native_settings(
    image: str, cache: Cache = True, batch: int = DEFAULT_BATCH, cores: int = 1, **rest: Any
) -> dict[str, Any]:
    if not isinstance(image, str):
        raise TypeError(f"`image` is the NAME of a table [tool.kiln.images.NAME] in pyproject.toml, not {image!r}")
    sizes = {"batch": count("batch", batch, least=1), "cores": count("cores", cores, least=1)}
    return {"image": image, "cache": checked_cache(cache), **sizes, **limits(**rest)}


def limits(
    retries: int = 0, labels: Iterable[str] = (), memory_bytes: int | None = None, time_s: float | None = None
) -> dict[str, Any]:
    return {
        "labels": names("labels", labels, None),
        "retries": min(count("retries", retries), 2**32 - 1),
        "memory_bytes": None if memory_bytes is None else count("memory_bytes", memory_bytes),
        "time_ms": None if time_s is None else count("time_s", time_s, scale=1000),
    }


def checked_cache(cache: Cache) -> Cache:
    if not isinstance(cache, bool) and cache != "shared":
        raise TypeError(f'`cache` is True, False or "shared", not {cache!r}')
    return cache


def names(setting: str, given: Iterable[str], known: tuple[str, ...] | None) -> list[str]:
    if isinstance(given, str):
        raise TypeError(f"`{setting}` is a list, as in `{setting}=[{given!r}]`")
    given = list(given)
    for name in given:
        if known and name not in known:
            raise ValueError(f"{name!r} in `{setting}` is not a capability; they are {', '.join(known)}")
    return given


def count(setting: str, given: float, least: int = 0, scale: int = 1) -> int:
    if not isinstance(given, int | float) or not least <= given * scale < 2**64:
        raise ValueError(f"`{setting}` is a number from {least} up, not {given!r}")
    return round(given * scale)
