"""Checks what the items of a native task looked for and did not find."""

from __future__ import annotations

import contextlib
import itertools
import os
import re
from collections.abc import Iterator

from . import _home, _objects, _project
from ._host import DataError
from ._objects import Blob, Tree, entries_of
from ._watch import INPUTS, PROJECT_TOP, WORK, WORK_TOP, is_near
from ._wire import Mounted

ALONE = "A `File` arrives alone, so pass that file or its folder as an argument too; for scratch files use `tempfile`"
APART = (
    "A `{}` arrives alone, so pass the folder that has both. If nothing beside it matters, pass a new tree, as in "
    "`kiln.Tree.from_paths(dict(name=it))`; for scratch files use `tempfile`"
)


def wrong_looks(
    inputs: list[list[Mounted]], notes: list[bytes], observed: bytes, watched_folders: list[str]
) -> dict[int | None, str]:
    """The problems by the index of the item that had them, or by None if that is not known.

    Each item has its `inputs` and its `notes` from `_watch`. `observed` is the sandbox's list for the whole batch,
    which had an empty folder at each of `watched_folders`.
    """
    problems: dict[int | None, str] = {}
    judged: dict[str, str | None] = {}
    # A note has the whole path, where the sandbox has only its start.
    explained, probed = set[str](), set[str]()
    for index, text in enumerate(notes):
        for note in os.fsdecode(text).split("\0")[:-1]:
            kind, _, what = note.partition(" ")
            if note not in judged:
                judged[note] = _home.problem_with(kind, what)
                (probed if kind == "import's-path" else explained).update(starts_of(what))
            problem = judged[note] or (kind == "path" and missed_neighbour(inputs[index], index, what, "path"))
            if problem:
                problems.setdefault(index, problem)
    system_tops = {it.split("/")[1] for it in watched_folders}
    tops = "|".join([PROJECT_TOP[1:], WORK_TOP[1:], INPUTS[1:], *system_tops]).encode()
    # crates/command/FORMAT.md has the format.
    for letter, raw in re.findall(rb"\0([ml])((?:%s)/[^\0]*|[^/\0]+)(?=\0)" % tops, observed):
        path, kind = "/" + os.fsdecode(raw), "listing" if letter == b"l" else "start"
        folder, _, inside = path.removeprefix(f"{WORK}/").removeprefix(f"{INPUTS}/").partition("/")
        owner = int(folder) if folder.isdecimal() and int(folder) < len(inputs) else None
        # A listing shows all that an image's folder has, and an input's folder is compared with its tree below.
        is_judged = is_near(path) and not (owner is not None and inside)
        is_explained = path in explained and not is_near(path)
        if path.split("/")[1] in system_tops:
            # Python's own miss on the way to some other file says nothing about what is at this path.
            missed = "import's-path" if is_explained or path in probed else "program's-path"
            problem = _home.problem_with("listing" if kind == "listing" else missed, path)
        elif path.startswith(INPUTS) or is_explained or (kind == "listing" and not is_judged):
            problem = None
        else:
            problem = _home.problem_with(kind, path)
        if problem:
            problems.setdefault(owner, problem)
        # Any item may have looked above the folders of all their inputs.
        for index in [owner] if owner is not None else range(len(inputs) * path.startswith(INPUTS)):
            if problem := missed_neighbour(inputs[index], index, path, kind):
                problems.setdefault(index, problem)
    for name in re.findall(rb"\0mvenv/bin/([^/\0]+)(?=\0)", observed):
        is_found = re.search(rb"\0[fs]bin/%s\0" % re.escape(name), observed)
        if not is_found and (problem := _home.problem_with("program", os.fsdecode(name))):
            problems.setdefault(None, problem)
    return problems


def wrong_looks_in_test(inputs: list[list[Mounted]], notes: list[bytes]) -> dict[int | None, str]:
    """Under `kiln.testing`, all else is on this machine. So the notes are only of looks near inputs."""
    problems: dict[int | None, str] = {}
    for index, text in enumerate(notes):
        traced = [it for it in inputs[index] if is_traced(it)]
        for note in os.fsdecode(text).split("\0")[:-1]:
            kind, _, path = note.partition(" ")
            problem = _home.problem_near_script(path, True) if note == f"listing {WORK}/{index}" else None
            if problem := problem or missed_neighbour(traced, index, path, kind):
                problems.setdefault(index, problem)
    return problems


def is_traced(it: Mounted) -> bool:
    if not (it.name and isinstance(it.object, Blob)):
        return True
    return _home.is_fact("given", it.name) or any(origins_of(it.object, it.name))


def starts_of(path: str) -> list[str]:
    return list(itertools.accumulate(path.split("/"), "{}/{}".format))


def missed_neighbour(inputs: list[Mounted], index: int, path: str, kind: str) -> str | None:
    """Says so if the place that an input came from may have what the item did not find at `path`, or in that folder."""
    path = path.replace(f"{INPUTS}/item/", f"{INPUTS}/{index}/")
    # A `File` that is in `INPUTS` has a folder of its own there.
    own_folders = tuple(it.mount.removesuffix(f"/{it.name}") + "/" for it in inputs)
    is_outside = path.startswith(INPUTS) and path != f"{INPUTS}/item" and not f"{path}/".startswith(own_folders)
    for it in inputs:
        if is_outside and not it.name and (problem := missed_beside_unnamed(it, path, kind == "listing")):
            return problem
        top = it.mount.removesuffix(it.name or "")
        if not (it.name and path.startswith(top) and isinstance(it.object, Blob)):
            continue
        inside = path.removeprefix(top)
        origins = list(origins_of(it.object, it.name))
        for tree, at in origins:
            for there in same_place(inside, it.name, at):
                if missed := missed_in(tree, there, inside, kind == "listing", inputs):
                    return f"the task missed `{missed}`, which is in its input's tree. {ALONE}"
        if origins or getattr(it.object, "_origin", None) != _objects.ELSEWHERE:
            continue
        if _home.is_fact("given", it.name):
            if kind != "listing" and _home.may_exist(f"</{inside}"):
                return f"the task missed `{inside}`, which is beside its input on your machine. {ALONE}"
        # Programs look for settings of their own in the working folder, and making a file misses it first.
        elif kind != "start" or inside.startswith(os.path.splitext(it.name)[0] + "."):
            return f"the task looked for `{inside}`, and Kiln cannot tell what was beside `{it.name}`. {ALONE}"
    return None


def missed_beside_unnamed(it: Mounted, path: str, is_listing: bool) -> str | None:
    """A `Blob` or a `Tree` has a number for its name. Nothing is beside one that the calling task made."""
    origin, (top, number) = getattr(it.object, "_origin", None), os.path.split(it.mount)
    if origin is None:
        return None
    kind = type(it.object).__name__
    if isinstance(origin, tuple) and path.startswith(top + "/") and not is_listing:
        (tree, at), inside = origin, path.removeprefix(top + "/")
        folder, name = os.path.split(at)
        places = (os.path.join(folder, inside.replace(number, it)) for it in (number, name, os.path.splitext(name)[0]))
        with contextlib.suppress(DataError):
            missed = next((it for it in places if it in tree), None)
            return missed and f"the task missed `{missed}`, which is beside its input `{at}`. {APART.format(kind)}"
    what = "listed the folder that has" if is_listing else f"looked for `{os.path.basename(path)}` outside"
    return f"the task {what} one of its inputs, and Kiln cannot tell what was there. {APART.format(kind)}"


def origins_of(blob: Blob, name: str) -> Iterator[tuple[Tree, str]]:
    """The trees that a file may have come from, and its path in each."""
    origin = getattr(blob, "_origin", None)
    if isinstance(origin, tuple):
        yield origin
    elif origin == _objects.ELSEWHERE:
        trees = map(Tree._held, _project.known_trees)
        yield from ((tree, name) for tree in trees if _objects.blob_of(tree.find(name)) == blob)


def same_place(path: str, name: str, at: str) -> set[str]:
    """Where `path` would be, if the file `name` were still at `at`."""
    there = os.path.normpath(os.path.join(os.path.dirname(at), os.path.relpath(f"/{path}", f"/{name}/..")))
    stem, former_stem = (os.path.splitext(it)[0] for it in (name, at))
    renamed = [former_stem + path.removeprefix(stem)] if path.startswith(stem + ".") else []
    return {it for it in (there, *renamed) if it.split("/")[0] != ".."}


def missed_in(tree: Tree, there: str, inside: str, is_listing: bool, inputs: list[Mounted]) -> str | None:
    found = tree if there == "." else tree.find(there)
    if not is_listing:
        return there if found else None
    names = (it.name for it in inputs if it.name and it.name.startswith(f"{inside}/"))
    given = {it.removeprefix(f"{inside}/").partition("/")[0] for it in names}
    listed = entries_of(found._id) if isinstance(found, Tree) else []
    return next((f"{there}/{name}" for name, _ in listed if name not in given), None)
