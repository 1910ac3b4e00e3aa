"""Adds the shared libraries that an image's files need, so that each file loads those that it loads at home.

Most libraries go in `/lib`, which is on the image's `LD_LIBRARY_PATH` and so is searched first. But if two libraries
have one name, neither may be there. Those, and the libraries that need them, are *bound*: each goes in the folder
where its user's run path finds it, or else in the loader's default folder, which is searched last.
"""

from __future__ import annotations

import filecmp
import functools
import os
import re
import struct
import subprocess
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from files import Plan, fail, start_of

FIRST_FOLDER = "/lib"
# A task has its own of these, which hide the image's.
HIDDEN_FOLDERS = ("/tmp/", "/dev/", "/proc/")
ELF_64_LITTLE_ENDIAN = b"\x7fELF\2\1"
PT_LOAD, PT_DYNAMIC = 1, 2
DT_NEEDED, DT_STRTAB, DT_RPATH, DT_RUNPATH = 1, 5, 15, 29

# The libraries that one file loads on this machine, by name.
Loaded = dict[str, Path]


def add_with_libraries(plan: Plan, programs: list[Path], note: Callable[[str], None]) -> dict[str, str]:
    """Adds `programs` too, and gives the symlinks that they need. `note` is told each path that the loader tried."""
    targets = {place: it for place, it in plan.items() if isinstance(it, Path) and is_loadable(it)}
    loaded = ask_loader([*targets.values(), *(it.resolve() for it in programs)], note)
    bound = bound_names(loaded, list(targets.values()))
    links = {}
    for program in programs:
        place = f"/bin/{program.name}"
        if bound & loaded[program.resolve()].keys():
            # It is deep, so that `$ORIGIN/../lib` is the program's own too.
            links[place] = place = f"/programs/{program.name}/_/_/_/{program.name}"
        plan[place] = targets[place] = program.resolve()
    last_folder = default_folder(loaded)
    for place, source in targets.items():
        add_for(plan, place, source, loaded[source], bound, last_folder)
    return links


def is_loadable(path: Path) -> bool:
    return (".so" in path.name or os.access(path, os.X_OK)) and start_of(path, 6) == ELF_64_LITTLE_ENDIAN


def ask_loader(files: list[Path], note: Callable[[str], None]) -> dict[Path, Loaded]:
    # It fails for a static program, which needs nothing. It names each file only if it is given several.
    ended = subprocess.run(["ldd", *files, os.devnull], capture_output=True, env=os.environ | {"LD_DEBUG": "libs"})
    printed = os.fsdecode(ended.stdout)
    for path in re.findall(r"(?:trying file|search cache)=(.*)", printed + os.fsdecode(ended.stderr)):
        note(str(Path(path).absolute()))
    loaded: dict[Path, Loaded] = defaultdict(dict)
    for file, lines in re.findall(r"^(\S.*):\n((?:[\t ].*\n)*)", printed, re.MULTILINE):
        for name, path in re.findall(r"^\t(?:(\S+) => )?(.*/.*) \(0x", lines, re.MULTILINE):
            note(str(Path(path).absolute()))
            loaded[Path(file)][name or path] = Path(path).absolute()
    return loaded


def bound_names(loaded: dict[Path, Loaded], own_files: list[Path]) -> set[str]:
    builds = defaultdict(set)
    for libraries in loaded.values():
        for name, path in libraries.items():
            builds[name].add(path)
    # A package may open its own library by name, which the loader cannot foresee.
    for path in own_files:
        if path.name in builds:
            builds[path.name].add(path)
    bound = {name for name, (first, *others) in builds.items() if not all(is_same(first, it) for it in others)}
    needs = {name: {need for it in paths for need in dynamic_strings(it)[DT_NEEDED]} for name, paths in builds.items()}
    while more := {name for name, needed in needs.items() if needed & bound} - bound:
        bound |= more
    return bound


def default_folder(loaded: dict[Path, Loaded]) -> str:
    """The C library is in a folder that the loader searches unasked."""
    folders = (str(it["libc.so.6"].parent) for it in loaded.values() if "libc.so.6" in it)
    return next((it for it in folders if it != FIRST_FOLDER), "/usr/lib")


def add_for(plan: Plan, place: str, source: Path, loaded: Loaded, bound: set[str], last_folder: str) -> None:
    """Follows one file's needs in the loader's order."""
    # The loader itself is named by its whole path, and so may a library be.
    plan.update({name: path for name, path in loaded.items() if name.startswith("/")})
    unplaced = dict(loaded)
    users: list[tuple[str, Path, dict[str, str]]] = [(place, source, {})]
    for user_place, user, inherited in users:
        folders = inherited | run_path(user_place, user)
        for name in dynamic_strings(user)[DT_NEEDED]:
            if not (library := unplaced.pop(name, None)):
                continue
            target = os.path.join(folders.get(os.path.realpath(library.parent), last_folder), name)
            if name not in bound and not is_same(plan.get(target), library):
                target = f"{FIRST_FOLDER}/{name}"
            is_shadowed = name in bound and target.startswith((*HIDDEN_FOLDERS, f"{FIRST_FOLDER}/{name}"))
            if is_shadowed or not is_same(plan.setdefault(target, library), library):
                fail(
                    f"{source} needs {library}, and an image cannot keep that apart from another library of the "
                    "same name; give it an image of its own, or link it with a run path that begins with $ORIGIN"
                )
            users.append((target, library, folders))


def run_path(place: str, source: Path) -> dict[str, str]:
    """Each folder of this machine where a file looks for libraries, and the one where it will look in the image."""
    strings = dynamic_strings(source)
    entries = ":".join(strings[DT_RUNPATH] or strings[DT_RPATH]).replace("${ORIGIN}", "$ORIGIN").split(":")
    folders: dict[str, str] = {}
    for entry in (it for it in entries if it.startswith(("/", "$ORIGIN"))):
        here, there = (entry.replace("$ORIGIN", os.path.dirname(it)) for it in (source, place))
        folders.setdefault(os.path.realpath(here), os.path.normpath(there))
    return folders


def is_same(one: Path | bytes | None, other: Path) -> bool:
    return isinstance(one, Path) and (one.samefile(other) or filecmp.cmp(one, other, shallow=False))


@functools.cache
def dynamic_strings(path: Path) -> dict[int, list[str]]:
    """The names that an ELF file needs and its run paths, by their tags."""
    import mmap

    strings: dict[int, list[str]] = {DT_NEEDED: [], DT_RPATH: [], DT_RUNPATH: []}
    if start_of(path, 6) != ELF_64_LITTLE_ENDIAN:
        return strings
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        try:
            start, size, count = struct.unpack_from("<Q14xHH", data, 32)
            segments = [struct.unpack_from("<I4xQQ8xQ", data, start + size * it) for it in range(count)]
            section = b"".join(data[at : at + length] for kind, at, _, length in segments if kind == PT_DYNAMIC)
            entries = list(struct.iter_unpack("<qQ", section))
        except struct.error:
            # The loader cannot read it either.
            return strings
        table = dict(entries).get(DT_STRTAB, -1)
        for kind, offset, address, length in segments:
            if kind == PT_LOAD and address <= table < address + length:
                for tag, value in entries:
                    if tag in strings:
                        at = table - address + offset + value
                        strings[tag].append(os.fsdecode(data[at : data.find(b"\0", at)]))
    return strings
