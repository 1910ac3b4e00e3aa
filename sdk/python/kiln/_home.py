"""Says whether something that a task missed may be on the user's machine, where plain Python would have found it.

Only Python files go to the cluster, with checksums of facts about the rest. crates/python/src/home.rs lists the
facts. Each is looked up alone, so a cached task depends only on those that it asked for.
"""

from __future__ import annotations

import functools
import glob
import os
import re
import sys
import zlib

from . import _project
from ._watch import FACTS, INPUTS, ITEM, MOUNT, PROJECT_TOP, WORK, WORK_TOP, is_near, sent_value

ADVICE = "Kiln sends only a script's Python files, so pass that file or folder as an argument"
SCRATCH_ADVICE = f"{ADVICE}; for scratch files use `tempfile`"
# What is in these belongs to the machine that runs the task.
OWN_FOLDERS = ("/dev/", "/proc/", "/sys/", "/var/tmp/", f"{INPUTS}/", f"{ITEM}/", "/python/", "/venv/", "/bin/")
# Programs look in these for their own optional files.
SYSTEM_FOLDERS = "bin dev etc gnu home lib lib32 lib64 libx32 nix opt proc root run sbin snap sys tmp usr var".split()
# The C library looks here for shared libraries and locales, and the image has all that it needs.
C_LIBRARY = re.compile(r".*/lib(64)?|/usr/(lib.*|share|share/locale.*)")
# A package works without its cache, and has time zones of its own.
DISPENSABLE = re.compile(r"/tmp/\.cache(/.*)?|.*/zoneinfo(/.*)?")
# These say where a process runs: its terminal, screen, locale, processors, folders and Python. A task has its own.
SURROUNDINGS = re.compile(
    r"TERM(_.*)?|COLORTERM|COLUMNS|LINES|(NO|FORCE)_COLOR|CLICOLOR(_FORCE)?|PAGER|SHELL|CI|(WAYLAND_)?DISPLAY"
    r"|MPLBACKEND|LANG(UAGE)?|LC_.*|.*_NUM_THREADS|HOME|PATH|PWD|TMPDIR|TE?MP|XDG_.*|PYTHON.*|VIRTUAL_ENV|CONDA_.*"
)
WINDOWS_MODULES = "_msi _overlapped _scproxy _winapi _wmi msilib msvcrt nt winreg winsound".split()
IMAGE_PACKAGES = ("venv/lib/*/site-packages", "usr/lib/*/*-packages", "usr/local/lib/*/*-packages")


# `kiln.testing` has no project's tree, and notes here what is beside its arguments.
facts_in_test: set[str] = set()


def is_fact(kind: str, what: str) -> bool:
    return f"{kind} {what}" in facts_in_test if _project.is_in_test else is_sent(f"{kind} {what}")


@functools.cache
def is_sent(fact: str) -> bool:
    with _project.unwatched():
        return os.path.lexists(f"{FACTS}/{zlib.crc32(os.fsencode(fact)):08x}")


def quoted_system_folders() -> list[str]:
    """The folders of the paths that the sources quote and that the user's machine has."""
    folders = (sent_value("folders") or "").split("\0")[:-1] if _project.IS_WASM else []
    return [it for it in folders if it.split("/")[1] in {*SYSTEM_FOLDERS} - {"dev", "proc", "sys", "tmp"}]


def may_exist(key: str) -> bool:
    """`key` is an absolute path, or one that begins with a sign for a folder, such as `@` for the script's."""
    while "/" in key:
        folder = key.rpartition("/")[0]
        if not key.endswith("/..") and is_fact("listed", folder) and not is_fact("has", key):
            return False
        if key.startswith("/") and is_fact("absent", key):
            return False
        key = folder
    return True


def keys_of(path: str) -> list[str]:
    """What a task's path stands for on the user's machine. A native task's home folder is `/tmp`."""
    if f"{path}/".startswith(PROJECT_TOP + "/"):
        return ["@" if path == MOUNT else f"@/{os.path.relpath(path, MOUNT)}"]
    if path.startswith(WORK + "/"):
        inside = path.removeprefix(WORK + "/").partition("/")[2]
        return [f"{it}/{inside}".rstrip("/") for it in "@."]
    if f"{path}/".startswith(WORK_TOP + "/"):
        return [f"{it}/{os.path.relpath(path, f'{WORK}/0')}" for it in "@."]
    if path.startswith("/tmp/"):
        return [path] * is_fact("listed", "/tmp") + ["~" + path.removeprefix("/tmp")] * is_fact("listed", "~")
    return [] if f"{path}/".startswith(OWN_FOLDERS) else [path]


def problem_with(kind: str, what: str) -> str | None:
    """Judges a note of `_watch`, a `listing` of a folder, or the `start` of a path, up to its first missing name."""
    match kind:
        case "variable" | "package's-variable" if is_set_at_home(what, kind == "variable"):
            return (
                f"the task read the variable `{what}`, which is set on your machine. Kiln sends no variables, "
                "so pass its value as an argument, or unset it"
            )
        case "variables" if is_fact("named variable", "*"):
            return (
                "the task went through `os.environ`, and its code names a variable that is set on your machine. "
                "Kiln sends no variables, so pass its value as an argument, or unset it"
            )
        case "module" if is_importable(what):
            error = ModuleNotFoundError(name=what)
            return f"No module named {what!r}, though your Python has it. {_project.advice_for(error)}"
        case "import":
            return problem_with_import(*what.rsplit("/", 1))
        case "path" | "listing" | "start" if is_near(what):
            return problem_near_script(what, kind == "listing")
        case "path" | "start" if (kind == "path" or what.count("/") > 1) and any(map(may_exist, keys_of(what))):
            return f"the task looked for `{what}`, which may be on your machine. {SCRATCH_ADVICE}"
        case "listing" if not what.startswith("/tmp") and what != "/" and any(map(may_exist, keys_of(what))):
            return f"the task listed `{what}`, which may have other files on your machine. {SCRATCH_ADVICE}"
        case "call's-path" if not DISPENSABLE.fullmatch(what) and any(map(may_exist, keys_of(what))):
            return f"a package that the task called looked for `{what}`, which may be on your machine. {SCRATCH_ADVICE}"
        case "call's-path" | "import's-path" if is_fact("named", what):
            return f"the task looked for `{what}`, which is on your machine. {SCRATCH_ADVICE}"
        case "program's-path" if is_fact("named", what) or (is_in_named(what) and not C_LIBRARY.fullmatch(what)):
            return f"the task looked for `{what}`, which is on your machine. {SCRATCH_ADVICE}"
        case "start" if what[1:] not in SYSTEM_FOLDERS and is_fact("has", what):
            return f"the task looked for something in `{what}`, which is on your machine. {SCRATCH_ADVICE}"
        case "program" if is_fact("program", what):
            return f"the task looked for `{what}`, which is on your PATH. Add it to the `programs` of the task's image"
    return None


def is_set_at_home(name: str, is_users_read: bool) -> bool:
    return is_fact("variable" if is_users_read or not SURROUNDINGS.fullmatch(name) else "named variable", name)


def is_in_named(path: str) -> bool:
    return is_fact("named", os.path.dirname(path)) and is_fact("has", path)


def problem_near_script(path: str, is_listing: bool) -> str | None:
    names, is_work = path.split("/")[1:], path.startswith(WORK_TOP)
    top = f"{WORK}/0" if is_work else MOUNT
    inside = names[top.count("/") :]
    if not inside and is_listing:
        what = "its working folder" if is_work else "its script's folder"
        return f"the task listed {what}, which lacks the files of your machine. {SCRATCH_ADVICE}"
    if not inside or not path.startswith(WORK + "/" if is_work else MOUNT + "/"):
        return f"the task looked for `{names[-1]}` in a folder above its own. {ADVICE}"
    relative = "/".join(inside)
    for key in filter(may_exist, keys_of(path)):
        if is_listing and (not is_fact("whole", key) or is_work):
            return f"the task listed `{relative}`, which has more files on your machine. {SCRATCH_ADVICE}"
        if not is_listing and key.startswith("@"):
            return f"the task looked for `{relative}`, which is beside its script on your machine. {SCRATCH_ADVICE}"
        if not is_listing:
            return f"the task looked for `{relative}`, and your working folder has `{inside[0]}`. {SCRATCH_ADVICE}"
    return None


def problem_with_import(folder: str, name: str) -> str | None:
    for key in keys_of(folder):
        if is_fact("listed", key):
            is_missed = is_fact("module", f"{key}/{name}")
        else:
            is_missed = name not in sys.stdlib_module_names and may_exist(key)
        if is_missed:
            return (
                f"the task looked for the module `{name}` in `{key.replace('@', '.', 1)}`, where your machine may "
                "have it. Kiln sends only the modules beside the script that are named in a file that it sends, "
                "and that no .kilnignore lists"
            )
    return None


def is_importable(module: str) -> bool:
    """An async task's `plain Python` has the packages of the project's images too."""
    if module in sys.stdlib_module_names:
        return module not in WINDOWS_MODULES
    with _project.unwatched():
        paths = (f"{folder}/{module}{ending}" for folder in package_folders() for ending in ("", ".py"))
        return any(map(os.path.lexists, paths)) or is_fact("importable", module)


@functools.cache
def package_folders() -> list[str]:
    return [it for pattern in IMAGE_PACKAGES for it in glob.glob(f"{MOUNT}/.kiln/images/*/{pattern}")]
