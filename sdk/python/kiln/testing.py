"""Runs a pipeline in this process, as under pytest, with no cluster.

    def test_build():
        assert "stone.dds" in kiln.testing.run(build, Path("tests/art"))

Values are encoded and capabilities are checked as on a cluster. Native tasks run in new processes of this
Python, in the same batches, so the packages that they import must be installed. Time passes only when
all tasks are waiting, so an hour's timeout takes no time. Nothing is reused, and no limit on memory or time applies.
"""

from __future__ import annotations

import asyncio
import contextvars
import itertools
import json
import os
import subprocess
import sys
import tempfile
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeVar

from . import _home, _host, _outside, _program, _project, _wire
from ._client import arguments_from_outside, project_of
from ._errors import TaskError, report
from ._loop import new_loop
from ._native import ENV, PYTHON
from ._objects import Blob, Content, Symlink, Tree
from ._tasks import CAPS, Function
from ._watch import INPUTS, RESULTS, WORK

__all__ = ["run"]

T = TypeVar("T")
MAX_PAYLOAD_BYTES = 64 << 10
HANDLE_BYTES = 48
START_BATCH = "import sys; from kiln._runner import main_in_test; main_in_test(*sys.argv[1:])"


def run(function: Function[T], /, *args: Any, published: dict[str, Blob | Tree] | None = None, **keywords: Any) -> T:
    """Runs a task and all below it, and gives its result or raises `TaskError`.

    Give a `Path` for a parameter that is a `Blob` or a `Tree`. What the job publishes is put in `published`.
    """
    if not isinstance(function, Function):
        raise TypeError("`run` takes a function under `@kiln.task`, and then its arguments, as in `run(build, art)`")
    sent = function.encode(arguments_from_outside(function, args, keywords, hold))
    job = Job()

    async def submit() -> T:
        from ._calls import Call

        return await Call(function.name, (json.dumps(function.declaration), sent), function.decode)

    context, top = contextvars.copy_context(), Attempt(job, "the test", set(CAPS), set(CAPS))
    context.run(_outside.attempt.set, top)
    former_root, _project.root = _project.root, os.path.dirname(function.function.__code__.co_filename)
    if function.file_version:
        _project.root = str(project_of(function)[0])
    # A notebook's own loop is running already.
    outer_loop = asyncio._get_running_loop()
    asyncio._set_running_loop(None)
    _project.is_in_test = True
    try:
        result: T = context.run(new_loop().run_until_complete, submit())
    except TaskError as error:
        raise error.with_traceback(None) from None
    finally:
        asyncio._set_running_loop(outer_loop)
        _project.root, _project.is_in_test = former_root, False
        _project.known_trees.clear()
        _home.facts_in_test.clear()
    if published is not None:
        published.update(top.outputs())
    return result


def hold(path: str) -> _outside.Held:
    """Notes what is beside a file, as `add_arguments` in crates/python/src/home.rs does."""
    folder, name = os.path.split(path)
    if os.path.isfile(path) and os.access(folder, os.R_OK):
        _home.facts_in_test |= {f"given {name}", "listed <", *(f"has </{it}" for it in os.listdir(folder))}
    return _program.snapshot(path, True)


@dataclass
class Job:
    """All tasks share one event loop. So these are the ends and the timers of all of them."""

    now_ns: int = 0
    ids: itertools.count[int] = field(default_factory=itertools.count)
    ends: list[tuple[int, _host.Received | None, _host.Failure | None]] = field(default_factory=list)
    timers: dict[int, int] = field(default_factory=dict)
    running: dict[int, asyncio.Task[_host.Received]] = field(default_factory=dict)


class Failed(BaseException):
    """Ends a task, which fails even if it catches this. Its arguments are a code and a message."""


@dataclass
class Attempt:
    """What `_outside` asks for the calls that only a task can make."""

    job: Job
    name: str
    caps: set[str]
    grantable: set[str]
    # These three are of its latest try.
    children: dict[int, Attempt] = field(default_factory=dict)
    published: dict[str, Blob | Tree] = field(default_factory=dict)
    denial: Failed | None = None
    ending: Literal["succeeded", "failed"] | None = None

    def need(self, cap: str, call: str) -> None:
        if cap not in self.caps and not self.denial:
            self.denial = Failed(
                "denied",
                f"`{self.name}` called `{call}`, which needs the `{cap}` capability; add it to the task's `caps`",
            )
        if self.denial:
            raise self.denial

    def outputs(self) -> dict[str, Blob | Tree]:
        """The names published below it, by the rule of `names_staged_under` in crates/ledger/src/job.rs."""
        names: dict[str, Blob | Tree] = {}
        unvisited, failed = [self], deque[Attempt]()
        while unvisited or failed:
            if unvisited and unvisited[-1].ending == "failed":
                failed.append(unvisited.pop())
                continue
            attempt = unvisited.pop() if unvisited else failed.popleft()
            if attempt.ending == "succeeded":
                for name, it in attempt.published.items():
                    names.setdefault(name, it)
            unvisited += [it for it in attempt.children.values() if it.ending]
        return dict(sorted(names.items()))

    def spawn(self, entrypoint: str, args: _host.Sent, module: _host.Id | None = None, *options: Any) -> int:
        self.need("spawn", "spawn")
        if (size := size_of(args)) > MAX_PAYLOAD_BYTES:
            raise _host.Refused(
                "oversized_arguments", f"the arguments take {size} bytes, and the limit is {MAX_PAYLOAD_BYTES}", []
            )
        if module is None:
            declared = json.loads(entrypoint)
        elif _wire.decode(received(args))[0][: len(PYTHON)] == PYTHON:
            declared = {"name": entrypoint, "caps": ["read", "write", "native"], "retries": options[3]}
        else:
            raise _host.Refused(
                "bad_module", "`kiln.testing` runs only Python tasks; replace this call in the test", []
            )
        grantable = {*declared["caps"], *declared.get("grants", [])}
        for cap in sorted(grantable - self.grantable):
            raise _host.Refused(
                "missing_capability",
                f"`{declared['name']}` needs the `{cap}` capability; add it to the `grants` of `{self.name}`",
                [],
            )
        if declared.get("cache") and "publish" in grantable:
            raise _host.Refused("cached_publisher", f"`{declared['name']}` may publish, so it cannot be cached", [])
        id = next(self.job.ids)
        child = Attempt(self.job, declared["name"], set(declared["caps"]), grantable)
        steps = child.run(received(args), module is not None, declared.get("retries", 0))
        self.job.running[id] = asyncio.create_task(steps)
        self.job.running[id].add_done_callback(lambda task: self.on_end(id, task))
        self.children[id] = child
        return id

    async def run(self, args: _host.Received, is_native: bool, retries: int) -> _host.Received:
        _outside.attempt.set(self)
        while True:
            self.children, self.published, self.denial = {}, {}, None
            try:
                if is_native:
                    return received(contextvars.Context().run(run_command, self.name, args))
                function = _project.defined(self.name)
                assert isinstance(function, Function)
                result = await function.run(args)
                if self.denial:
                    raise self.denial
                if (size := size_of(result)) > MAX_PAYLOAD_BYTES:
                    raise Failed(
                        "misuse",
                        f"the result takes {size} bytes and the limit is {MAX_PAYLOAD_BYTES}; write it to a blob",
                    )
                self.ending = "succeeded"
                return received(result)
            except (Exception, BaseExceptionGroup, Failed, SystemExit) as raised:
                if (retries := retries - 1) < 0:
                    self.ending, error = "failed", self.denial or raised
                    message, *frames = report(error)
                    raise _host.Refused(
                        *(error.args if isinstance(error, Failed) else ("error", message)), frames
                    ) from None
            finally:
                for id in self.children:
                    self.stop(id)

    def on_end(self, id: int, task: asyncio.Task[_host.Received]) -> None:
        del self.job.running[id]
        if task.cancelled():
            self.job.ends.append((id, None, ("cancelled", "cancelled", [])))
        elif error := task.exception():
            self.job.ends.append((id, None, error.args))
        else:
            self.job.ends.append((id, task.result(), None))

    def stop(self, id: int) -> None:
        if id in self.job.running:
            self.job.running[id].cancel()

    def cancel(self, id: int) -> None:
        self.job.timers.pop(id, None)
        self.stop(id)

    def wait(self, timeout_ns: int | None) -> list[tuple[int, _host.Received | None, _host.Failure | None]]:
        job = self.job
        if job.ends:
            return [job.ends.pop(0)]
        if timeout_ns is not None:
            return []
        if not job.timers:
            raise RuntimeError("a task would wait for ever: it awaits no child and no timer")
        id = min(job.timers, key=job.timers.__getitem__)
        job.now_ns = job.timers.pop(id)
        return [(id, None, None)]

    def start_timer(self, duration_ns: int) -> int:
        self.need("clock", "start_timer")
        id = next(self.job.ids)
        self.job.timers[id] = self.job.now_ns + duration_ns
        return id

    def monotonic_ns(self) -> int:
        self.need("clock", "monotonic_ns")
        return self.job.now_ns

    def publish(self, name: str, held: _host.Id) -> None:
        self.need("publish", "publish")
        self.published[name] = (Blob, Tree)[held.is_tree]._held(held)


def size_of(sent: _host.Sent) -> int:
    return len(sent[0]) + HANDLE_BYTES * len(sent[1])


def received(sent: _host.Sent) -> _host.Received:
    return sent[0], [(it, it.is_tree) for it in sent[1]], []


def run_command(name: str, args: _host.Received) -> _host.Sent:
    """Runs a batch of a native task, in a temporary folder that stands for its root."""
    _, _, stdin, mounts, *_ = _wire.decode(args)
    request = stdin.read_bytes()
    function = _project.defined(_wire.decode((request, [], []))[0])
    assert isinstance(function, Function)
    if function.file_version is None:
        raise TypeError(f"`{name}` is not in a file; in a notebook, begin its cell with `%%writefile`, and import it")
    folder, module, _ = project_of(function)
    paths = [str(folder), str(Path(__file__).parent.parent), *map(os.path.abspath, sys.path)]
    env = {**os.environ, **ENV, "HOME": str(Path.home()), "PYTHONPATH": os.pathsep.join(paths)}
    with tempfile.TemporaryDirectory() as scratch:
        root = os.path.realpath(scratch)
        for path, it in mounts:
            os.makedirs(os.path.dirname(root + path), exist_ok=True)
            _outside.write_in_scratch(it._id, root + path)
        before = inputs_below(root)
        command = [sys.executable, "-Pc", START_BATCH, root, str(folder), f"{module}.{function.function.__name__}"]
        ended = subprocess.run(command, input=request, capture_output=True, env=env)
        files = {path: content_of(f"{root}/{path}") for path, _ in inputs_below(root) - before}
        if os.path.isdir(root + RESULTS):
            files[RESULTS[1:]] = Tree._held(_outside.copied(_outside.OnDisk(root + RESULTS, True)))
    streams = [("stdout", Blob.from_bytes(ended.stdout)), ("stderr", Blob.from_bytes(ended.stderr))]
    return _wire.encode(_wire.Map([("code", ended.returncode), *streams, ("files", Tree.from_paths(files))]))


def content_of(path: str) -> Content:
    return Symlink(os.readlink(path)) if os.path.islink(path) else Blob.from_bytes(Path(path).read_bytes())


def inputs_below(root: str) -> set[tuple[str, int]]:
    """The files in the items' folders, and when each last changed."""
    levels = (it for top in (WORK, INPUTS) for it in os.walk(root + top))
    files = (f"{folder}/{name}" for folder, _, names in levels for name in names)
    kept = (it for it in files if os.path.isfile(it) or os.path.islink(it))
    return {(os.path.relpath(it, root), os.lstat(it).st_ctime_ns) for it in kept}
