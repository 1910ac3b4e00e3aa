"""Fails an async task that asks about a file, if the answer could differ from plain Python's.

crates/python/guest/files.c calls `allows` before each look at a path. The answer is in doubt for a file
beside the script, and for one that a skipped statement could have written.
"""

from __future__ import annotations

import os

from . import _beside, _project
from ._errors import doom

# WASI's flags for opening a path. Making a folder has the last.
CREATE, FOLDER, EXCLUSIVE, TRUNCATE, NEW_FOLDER = (1 << it for it in range(5))
WORKING_FOLDER = f"{_beside.WORK}/0"
# The standard library looks for its sources and for tables in these.
SYSTEM_FOLDERS = ("/python", "/etc", "/usr", "/dev")

has_written = False
# The first skipped statement that could have written a file, and the package that it needs.
skipped: str | None = None


def enter() -> None:
    with _project.unwatched():
        os.makedirs(WORKING_FOLDER)
        os.chdir(WORKING_FOLDER)


def allows(path: str, flags: int) -> bool:
    global has_written
    if not _project.is_watched:
        return True
    has_written |= bool(flags & (CREATE | NEW_FOLDER))
    if flags & NEW_FOLDER or (flags & CREATE and flags & (EXCLUSIVE | TRUNCATE)):
        return True
    with _project.unwatched():
        problem = problem_with(os.path.normpath("/" + path.lstrip("/")), bool(flags & FOLDER))
    if problem:
        doom(problem)
    return not problem


def problem_with(path: str, is_listing: bool) -> str | None:
    folder = path
    while not os.path.lexists(folder):
        path, folder, is_listing = folder, os.path.dirname(folder), False
    if folder == path and not is_listing:
        return None
    if problem := _beside.problem_with(path, is_listing):
        return problem
    # The task has made every other folder since.
    is_old = folder in ("/", "/tmp", WORKING_FOLDER) or folder.startswith("/project/")
    # A syntax error looks for its source, under a name such as `<unknown>`.
    if skipped and is_old and path not in SYSTEM_FOLDERS and not path.endswith(">"):
        shown = path.removeprefix(WORKING_FOLDER + "/")
        return (
            f"an async task cannot look for files at `{shown}`, since {skipped}, and could have written there; "
            "use `tempfile.mkdtemp()`, or move that statement into a function that your native tasks call"
        )
    return None
