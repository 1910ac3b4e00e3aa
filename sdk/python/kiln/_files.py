"""Fails an async task that misses a file, a module or a variable, if the answer could differ from plain Python's.

crates/python/guest/files.c calls `allows` before each look at a path. The answer is in doubt for a file
of the user's machine, and for one that a skipped statement could have written.
"""

from __future__ import annotations

import os
import sys

from . import _home, _project, _watch
from ._errors import doom

# WASI's flags for opening a path. Making a folder has the last.
CREATE, FOLDER, EXCLUSIVE, TRUNCATE, NEW_FOLDER = (1 << it for it in range(5))
WORKING_FOLDER = f"{_watch.WORK}/0"
# The standard library looks for its sources and for tables in these.
SYSTEM_FOLDERS = ("/python", "/etc", "/usr", "/dev")

has_written = False
# The first skipped statement that could have written a file, and the package that it needs.
skipped: str | None = None


def install() -> None:
    from ._skipping import Loader

    _watch.note, _watch.probe, _watch.Loader = note, probe, Loader
    _watch.install()


def enter() -> None:
    with _project.unwatched():
        os.makedirs(WORKING_FOLDER)
        os.chdir(WORKING_FOLDER)


def probe(kind: int, path: str) -> bool:
    with _project.unwatched():
        return _watch.is_a(kind, path)


def note(kind: str, what: str) -> None:
    if _project.is_watched and (problem := _home.problem_with(kind, what)):
        doom(problem, what if kind == "module" else None)


def allows(path: str, flags: int) -> bool:
    global has_written
    if not _project.is_watched:
        return True
    has_written |= bool(flags & (CREATE | NEW_FOLDER))
    if flags & NEW_FOLDER or (flags & CREATE and flags & (EXCLUSIVE | TRUNCATE)):
        return True
    kind = _watch.kind_of_miss(sys._getframe(1))
    with _project.unwatched():
        problem = problem_with(os.path.normpath("/" + path.lstrip("/")), bool(flags & FOLDER), kind)
    if problem:
        doom(problem)
    return not problem


def is_downloaded(path: str) -> bool:
    return path != "/" and (path in _project.downloads or is_downloaded(os.path.dirname(path)))


def problem_with(path: str, is_listing: bool, kind: str) -> str | None:
    folder = start = path
    while not os.path.lexists(folder):
        start, folder, is_listing = folder, os.path.dirname(folder), False
    if (folder == path and not is_listing) or is_downloaded(folder):
        return None
    if kind == "path" or _watch.is_near(path):
        kind = "listing" if is_listing else "path"
    elif is_listing:
        kind = "import's-path"
    if problem := _home.problem_with(kind, path):
        return problem
    # The task has made every other folder since.
    is_old = folder in ("/", "/tmp", WORKING_FOLDER) or folder.startswith(_watch.PROJECT_TOP + "/")
    # A syntax error looks for its source, under a name such as `<unknown>`.
    if skipped and is_old and start not in SYSTEM_FOLDERS and not start.endswith(">"):
        shown = start.removeprefix(WORKING_FOLDER + "/")
        return (
            f"an async task cannot look for files at `{shown}`, since {skipped}, and could have written there; "
            "use `tempfile.mkdtemp()`, or move that statement into a function that your native tasks call"
        )
    return None
