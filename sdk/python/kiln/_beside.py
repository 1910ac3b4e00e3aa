"""Tells when a task has looked for a file that is beside its script on the user's machine.

Only Python files go to the cluster, so such a look would get a false answer. `_files` sees each look of an
async task, and the sandbox lists those of a native one. Both ask `problem_with` about them.
"""

from __future__ import annotations

import functools
import zlib

from . import _project

# A task starts in a folder in here, which stands for the script's folder and for the user's working folder.
# It is deep so that `..` is noticed.
WORK = "/work/_/_"
# The inputs that have no path of their own are in a folder for each item. `item` there links to the current one.
INPUTS = "/in"
ADVICE = "Kiln sends only a script's Python files, so pass that file or folder as an argument"
SCRATCH_ADVICE = f"{ADVICE}; for scratch files use `tempfile`"


@functools.cache
def local_paths() -> bytes:
    """`local_paths` in crates/python/src/project.rs makes this."""
    try:
        with open(f"{_project.MOUNT}/.kiln-local-paths", "rb") as file:
            return file.read()
    except FileNotFoundError:
        return b""


def is_local(key: str) -> bool:
    wanted, at = zlib.crc32(key.encode(errors="surrogateescape")).to_bytes(4), -1
    while (at := local_paths().find(wanted, at + 1)) > 0 and at % 4:
        pass
    return at >= 0


def problem_with(path: str, is_listing: bool) -> str | None:
    """`path` is a folder that was listed, or else the shortest part of a path that was not found."""
    names = path.split("/")[1:]
    top = {"project": _project.MOUNT, "work": f"{WORK}/0"}.get(names[0])
    if top is None:
        return None
    inside = names[top.count("/") :]
    if not inside and is_listing:
        what = "its working folder" if names[0] == "work" else "its script's folder"
        return f"the task listed {what}, which lacks the files of your machine. {SCRATCH_ADVICE}"
    if not inside or names[1 : top.count("/") - 1] != top.split("/")[2:-1]:
        return f"the task looked for `{names[-1]}` in a folder above its own. {ADVICE}"
    relative = "/".join(inside)
    if is_listing:
        is_short = names[0] == "project" and is_local(f"{relative}/*")
        return f"the task listed `{relative}`, which has more files on your machine. {ADVICE}" if is_short else None
    if is_local(relative) or any(is_local("/".join(inside[:end]) + "/") for end in range(1, len(inside))):
        return f"the task looked for `{relative}`, which is beside its script on your machine. {SCRATCH_ADVICE}"
    if names[0] == "work" and is_local(f"./{inside[0]}"):
        return f"the task looked for `{relative}`, and your working folder has `{inside[0]}`. {SCRATCH_ADVICE}"
    return None
