"""Runs one batch of a native task, in the user's own Python. `_native` is the other end.

No item sees another. Each has a process of its own, forked before any of the user's code has run, and a working
folder of its own. Its outputs are taken once it has exited, and then the scratch folders are emptied. If it has
changed any other file, the batch ends there, and the caller starts a new sandbox for each item that is left.

The request is on standard input. The objects in the items' results go in `RESULTS`, and the rest in its file `results`.
"""

from __future__ import annotations

import contextlib
import faulthandler
import functools
import gc
import io
import marshal
import os
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Any, NoReturn

from . import _item, _project, _watch, _wire
from ._preload import preload
from ._watch import INPUTS, ITEM, RESULTS, WORK

MAX_LIFTED = 32
QUOTED_BYTES = 3000
SCRATCH_FOLDERS = ("/tmp", "/dev/shm")
# A change in any other folder of `/` would reach the next item.
UNSHARED = ("tmp", "dev", "proc", ITEM[1:])
# The calls with `SHM_INFO`, `SEM_INFO` and `MSG_INFO`, and which `int` of each answer is the number in use.
IPC_COUNTS = [("shmctl", (0, 14), 0), ("semctl", (0, 0, 19), 7), ("msgctl", (0, 12), 0)]


def main() -> NoReturn:
    """Only the sandbox runs this, since it empties `/tmp` and kills every other process."""
    assert os.path.isdir(_watch.NATIVE_MOUNT)
    # Some code finds its data files from here.
    sys.argv[:] = [f"{_watch.MOUNT}/task"]
    # Each Python that the task starts finds `sitecustomize` there, which sets it up like this one.
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [_watch.SDK, os.environ.get("PYTHONPATH")]))
    os.mkdir(ITEM)
    _watch.install_natively()
    run_batch("", None)


def main_in_test(root: str, folder: str, name: str) -> NoReturn:
    """`root` is a folder that stands for `/`, and `folder` is the one from which the task `name` is imported."""
    from ._tracer import trace_descendants

    _project.root = folder
    os.mkdir(root + ITEM)
    os.environ["TMPDIR"] = f"{root}{ITEM}/tmp"

    def note(kind: str, path: str) -> None:
        if path.startswith((f"{root}{WORK}/", f"{root}{INPUTS}/")):
            with io.FileIO(root + _watch.NOTES, "a") as file:
                file.write(os.fsencode(f"{kind} {path.removeprefix(root)}\0"))

    def note_look(kind: str, path: str) -> None:
        # A Python that the item starts lists that folder for its imports, which it does not do on a cluster.
        if not (kind == "listing" and os.path.dirname(path) == root + WORK):
            note(kind, path)

    def note_listing(event: str, args: tuple[Any, ...]) -> None:
        if event in ("os.listdir", "os.scandir") and not isinstance(args[0], int):
            note("listing", os.path.abspath(os.fsdecode(args[0] or ".")))

    trace_descendants(note_look)
    sys.addaudithook(note_listing)
    _watch.note = lambda kind, path: note(kind, path) if kind == "path" else None
    _watch.watch_paths()
    run_batch(root, name)


def run_batch(root: str, name: str | None) -> NoReturn:
    # A crash in a package then shows the Python lines that led to it.
    faulthandler.enable()
    sent_name, is_strict, items = _wire.decode((sys.stdin.buffer.read(), [], []))
    name = name or sent_name
    if len(items) > 1:
        preload(name.rpartition(".")[0])
    # `native_sdk` in crates/python/src/images.rs turns the collector off, since imports leave little garbage.
    gc.freeze()
    gc.enable()
    os.mkdir(root + RESULTS)
    first_notes, outcomes = take_notes(root), []
    for index, plain in enumerate(items):
        prepare(root, index, plain)
        is_watched = not root and index + 1 < len(items)
        before = shared_state() if is_watched else None
        outcome = run_apart(name, root, index, plain)
        changed = {it[0] for it in before ^ shared_state()} if before else None
        outcomes.append([*collect(outcome, root, index), first_notes + take_notes(root)])
        if changed:
            print(f"`{name}` changed {min(changed)}, so each item runs in a sandbox of its own; use `tempfile`")
            break
        for folder in [root + ITEM, *SCRATCH_FOLDERS * is_watched]:
            empty(folder)
    Path(f"{root}{RESULTS}/results").write_bytes(_wire.encode(outcomes)[0])
    errors = [lines for lines, *_ in outcomes if lines and is_strict]
    for lines in errors:
        print(*lines, sep="\n    at ", file=sys.stderr)
    sys.stdout.flush()
    sys.stderr.flush()
    # Nothing of the user's has run in this process, so it has nothing to finish.
    os._exit(bool(errors))


def prepare(root: str, index: int, plain: Any) -> None:
    if root:
        os.mkdir(os.environ["TMPDIR"])
    # The item's first write in a folder of its own would otherwise count as a change to the one above.
    os.utime(f"{root}{WORK}/{index}")
    if any(it.path.startswith(INPUTS) for it in _wire.mounted_in(plain)):
        link = Path(f"{root}{INPUTS}/item")
        link.unlink(missing_ok=True)
        link.symlink_to(str(index))
        os.utime(link)


def run_apart(name: str, root: str, index: int, plain: Any) -> _item.Outcome:
    """As in a shell, an item ends when its process has exited and all that it started have closed their output."""
    sys.stdout.flush()
    reader, writer = os.pipe()
    result = os.memfd_create("result")
    if (child := os.fork()) == 0:
        for stream in (1, 2):
            os.dup2(writer, stream)
        os.close(reader)
        os.close(writer)
        _item.run(name, root, index, plain, result)
    os.close(writer)
    tail = b""
    while printed := os.read(reader, 1 << 16):
        sys.stdout.buffer.write(printed)
        sys.stdout.flush()
        tail = (tail + printed)[-QUOTED_BYTES:]
    os.close(reader)
    code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    if not root:
        end_other_processes()
    with open(result, "rb") as file:
        file.seek(0)
        if code == 0 and (written := file.read()):
            return marshal.loads(written)  # type: ignore[no-any-return]
    ending = f"it ended with exit code {code if code >= 0 else 128 - code}\n{tail.decode(errors='replace')}"
    return [ending.rstrip()], None, 0, None


def end_other_processes() -> None:
    with contextlib.suppress(ProcessLookupError):
        while True:
            os.kill(-1, signal.SIGKILL)
            time.sleep(0.001)


def shared_state() -> set[tuple[str, int]]:
    """The sandbox's root is an overlay. The first change below a folder copies that up, which changes its times."""
    folders = [*(it for it in os.listdir("/") if it not in UNSHARED), os.path.dirname(WORK)[1:], WORK[1:]]
    state = {(f"/{it}", os.lstat(f"/{it}").st_ctime_ns) for it in folders}
    state |= {(it, os.lstat(it).st_mode if os.path.lexists(it) else 0) for it in (*SCRATCH_FOLDERS, ITEM)}
    return state | {("System V's shared objects", shared_object_count())}


def shared_object_count() -> int:
    """Segments of memory, sets of semaphores and queues of messages outlive the process that made them."""
    if not (library := c_library()):
        # Without `ctypes` nothing tells, so each item counts as having changed them.
        return time.monotonic_ns()
    libc, info = library
    count = 0
    for call, arguments, field in IPC_COUNTS:
        getattr(libc, call)(*arguments, info)
        count += info[field]
    return count


@functools.cache
def c_library() -> tuple[Any, Any] | None:
    with contextlib.suppress(ImportError):
        import ctypes

        return ctypes.CDLL(None), (ctypes.c_int * 16)()
    return None


def empty(folder: str) -> None:
    for entry in list(os.scandir(folder)):
        if entry.is_dir(follow_symlinks=False):
            os.chmod(entry.path, 0o700)
            empty(entry.path)
            os.rmdir(entry.path)
        else:
            os.unlink(entry.path)


def take_notes(root: str) -> bytes:
    try:
        with open(os.open(root + _watch.NOTES, os.O_RDONLY | os.O_CREAT), "rb") as file:
            return file.read()
    finally:
        os.unlink(root + _watch.NOTES)


def collect(outcome: _item.Outcome, root: str, index: int) -> list[Any]:
    """Gives the lines of its error, its encoded result, the names of the objects in that, and whether `out` is empty.

    If its result is a folder whose files were lifted, it gives their paths and no value.
    """
    lines, value, object_count, made_folders = outcome
    out, kept = f"{root}{ITEM}/out", f"{root}{RESULTS}/{index}"
    if lines:
        return [lines, None, None, False]
    if made_folders is not None and not os.path.isdir(out):
        return [["the task removed its `kiln.Out` folder"], None, None, False]
    _item.remove_if_empty(out, made_folders or [])
    is_empty = made_folders is not None and not os.listdir(out)
    if value is not None:
        for number in range(object_count):
            os.rename(f"{root}{ITEM}/{number}", f"{kept}.{number}")
        return [None, value, [f"{index}.{it}" for it in range(object_count)], is_empty]
    if paths := lift_files(out, kept):
        return [None, None, paths, False]
    shutil.move(out, kept)
    return [None, _item.ONE_TREE, [str(index)], is_empty]


def lift_files(out: str, kept: str) -> list[str]:
    """Moves a few files straight into `RESULTS`, so that the caller lists one folder for the whole batch."""
    levels = list(os.walk(out))
    files = sorted(f"{folder}/{name}" for folder, _, names in levels for name in names)
    has_other = any(
        not folders + names or any(os.path.islink(f"{top}/{it}") for it in folders) for top, folders, names in levels
    )
    # A name that is not UTF-8 is left for the sandbox to refuse.
    if has_other or len(files) > MAX_LIFTED or not all(it.isprintable() for it in files):
        return []
    for folder, *_ in levels:
        os.chmod(folder, 0o700)
    for number, file in enumerate(files):
        os.rename(file, f"{kept}.{number}")
    return [it.removeprefix(out + "/") for it in files]
