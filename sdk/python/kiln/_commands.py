"""Runs existing programs as tasks. docs/tools.md describes a command's arguments and its result."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self, TypeVar

from . import _host, _project, _wire
from ._calls import Call
from ._errors import TaskError
from ._objects import Blob, Object, Tree
from ._tasks import Cache, checked_cache, count, limits

T = TypeVar("T")
QUOTED_BYTES = 3000
MAX_NAME_BYTES = 128
# Longer lists of arguments go in a blob, since all of a task's arguments may take only 64 KiB.
LONG_LIST_BYTES = 24 << 10


@dataclass(frozen=True)
class Output:
    """What a program left."""

    code: int
    stdout: Blob
    stderr: Blob
    files: Tree
    """The files that it made or changed outside `/tmp`: `/src/a.o` is at `src/a.o`."""
    _observed: Blob | None = None

    def check(self, name: str = "the program") -> Self:
        """Raises `TaskError`, with the end of standard error, unless the exit code is zero. Needs `read`."""
        if self.code != 0:
            raise TaskError(name, "error", ending_of(self), [])
        return self


def ending_of(output: Output) -> str:
    tail = output.stderr.read_bytes(max(output.stderr.size() - QUOTED_BYTES, 0))
    return f"it ended with exit code {output.code}\n{tail.decode(errors='replace')}".rstrip()


def command(
    module: Blob | Tree | str,
    args: Sequence[str],
    *,
    mounts: Mapping[str, Blob | Tree] | None = None,
    env: Mapping[str, str] | None = None,
    stdin: Blob | None = None,
    cwd: str = "/",
    cores: int = 1,
    cache: Cache | None = None,
    retries: int = 0,
    labels: Iterable[str] = (),
    memory_bytes: int | None = None,
    time_s: float | None = None,
) -> Call[Output]:
    """A call of a program, whose name is the first of `args`.

    `module` is a Blob with a WASI program, or else an image: a Tree, or a name from pyproject.toml.
    Without `cache`, its result is reused only if it surely owes nothing to the clock or to chance.
    """
    if isinstance(args, str) or not args or not all(isinstance(it, str) for it in args):
        raise TypeError('`args` is a list of strings that begins with the program, as in ["tar", "-x"]')
    module = image_named(module) if isinstance(module, str) else module
    for it in [module, *(mounts or {}).values()]:
        if not isinstance(it, Object):
            raise TypeError(f"a program, an image or a mount is a Blob or a Tree, not {type(it).__name__}")
    cache = None if cache is None else checked_cache(cache)
    settings = {"cwd": cwd, "cores": count("cores", cores, least=1), "cache": cache}
    settings |= limits(retries, labels, memory_bytes, time_s)
    name = args[0].rpartition("/")[2]
    return command_call(name, module, list(args), env or {}, stdin, mounts or {}, settings, lambda output: output)


def image_named(name: str) -> Tree:
    image = Tree._held(_project.code).find(f".kiln/images/{name}") if _project.IS_WASM else Tree.from_paths({})
    if not isinstance(image, Tree):
        raise LookupError(
            f"there is no image called {name!r}; add this to a pyproject.toml beside the script, "
            f'or in a folder above it:\n[tool.kiln.images.{name}]\nlock = "requirements.txt"  # or: venv = ".venv"'
        )
    return image


def command_call(
    name: str,
    module: Blob | Tree,
    args: list[str],
    env: Mapping[str, str],
    stdin: Blob | None,
    mounts: Mapping[str, Object],
    settings: Mapping[str, Any],
    finish: Callable[[Output], T],
    item: str | None = None,
) -> Call[T]:
    placed: list[list[object]] = [[path, it] for path, it in mounts.items()]
    if isinstance(module, Tree):
        placed.append(["/", module])
    else:
        args = args[1:]
    more = _wire.Map([("cwd", settings.get("cwd", "/")), ("cores", settings["cores"])])
    if settings["cache"] == "shared":
        more.append(("shared", True))
    if settings["cache"] is None:
        more.append(("unasked", True))
    if settings.get("observes"):
        more.append(("observes", True))
    lists = {"more_args": args, "more_env": [f"{key}={value}" for key, value in sorted(env.items())]}
    for key, words in lists.items():
        if any("\0" in it for it in words):
            raise ValueError("an argument or a variable has a NUL in it")
        if len(text := "".join(f"{it}\0" for it in words).encode()) > LONG_LIST_BYTES:
            more.append((key, Blob.from_bytes(text)))
            lists[key] = []
    sent = _wire.encode([*lists.values(), stdin, placed, False, None, more])
    options = [settings[it] for it in ("labels", "memory_bytes", "time_ms", "retries")]

    def decode(result: _host.Received) -> T:
        fields = dict(_wire.decode(result))
        observed = fields.get("observed")
        return finish(Output(fields["code"], fields["stdout"], fields["stderr"], fields["files"], observed))

    shown = name.encode()[:MAX_NAME_BYTES].decode(errors="ignore")
    return Call(name, (shown, sent, module._id, *options, settings["cache"] is not False), decode, item)
