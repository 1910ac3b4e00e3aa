"""Finds the files that an item with a `kiln.Out` left among its inputs, where they would be dropped.

Nothing tells a scratch file there from an output whose path has left `out`, as `os.path.join(out, folder)` does.
"""

from __future__ import annotations

import os
from collections.abc import Iterator

from ._objects import Content, Symlink, Tree, blob_of
from ._watch import INPUTS, WORK
from ._wire import Mounted


def misplaced_output(inputs: list[Mounted], index: int, left: Tree, is_out_empty: bool) -> str | None:
    """`left` has all that the batch made or opened for writing."""
    for path in strays(inputs, index, left, is_out_empty):
        is_inside = any(path.startswith(it.mount + "/") for it in inputs)
        place = "inside" if is_inside else "over" if any(path == it.mount for it in inputs) else "beside"
        return (
            f"the task wrote `{os.path.basename(path)}` {place} an input, where it would be dropped. Write outputs in "
            "the `kiln.Out` folder, and scratch files with `tempfile`. Joining an absolute path to `out` leaves `out`"
        )
    return None


def strays(inputs: list[Mounted], index: int, left: Tree, is_out_empty: bool) -> Iterator[str]:
    for path, content in files_at(left, f"{INPUTS}/{index}"):
        if not any(is_as_given(path, content, it) for it in inputs):
            yield path
    working_folder, mounts = f"{WORK}/{index}", {it.mount for it in inputs}
    for path, _ in files_at(left, working_folder):
        # The working folder itself is for scratch files too, so there only an input's namesakes count.
        starts = (
            os.path.dirname(it) + "/"
            if is_out_empty or os.path.dirname(it) != working_folder
            else os.path.splitext(it)[0]
            for it in mounts
        )
        if path not in mounts and any(map(path.startswith, starts)):
            yield path


def files_at(left: Tree, folder: str) -> Iterator[tuple[str, Content]]:
    top = left.find(folder[1:])
    unlisted = [(folder, top)] if isinstance(top, Tree) else []
    for prefix, tree in unlisted:
        for name, content in tree._entries():
            if isinstance(content, Tree):
                unlisted.append((f"{prefix}/{name}", content))
            else:
                yield f"{prefix}/{name}", content


def is_as_given(path: str, content: Content, input: Mounted) -> bool:
    """SQLite and `np.memmap` open a file for writing even if they only read it."""
    if path == input.mount:
        return blob_of(content) == input.object
    if not (isinstance(input.object, Tree) and path.startswith(input.mount + "/")):
        return False
    given = input.object._entry(path.removeprefix(input.mount + "/"))
    return given == content if isinstance(content, Symlink) else blob_of(given) == blob_of(content)
